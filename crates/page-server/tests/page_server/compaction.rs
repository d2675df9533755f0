//! Compaction, the archive and garbage collection keep read cost and space level.

use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use rand::prelude::*;
use rand::rngs::StdRng;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::{MAX_PAGES_PER_REQUEST, PageServerError};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::page::{Page, ZERO_PAGE};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{Lsn, Revision};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::{Cluster, DATABASE, create_config, wait_until};

async fn upload_layers(
    cluster: &Cluster,
    server: &TestServer,
    generation: Revision,
    reference: &mut Reference,
    layer_count: usize,
) {
    for _ in 0..layer_count {
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        server
            .flush_database(generation, reference.get_end_lsn())
            .await
            .unwrap();
    }
}

/// `Detach` lets merges and deletions finish before the database is unloaded.
async fn stop_database(cluster: &Cluster, server: &TestServer, generation: Revision) {
    server.detach_database(generation).await;
    wait_until("the database is unloaded", async || {
        cluster.count_subscriptions() == 0
    })
    .await;
}

#[tokio::test]
async fn read_cost_and_index_size_do_not_grow_with_history() {
    let cluster = Cluster::start().await;
    let generation = cluster.controller.issue_generation();
    let server = cluster
        .start_server(Config {
            max_inline_history_count: 8,
            ..create_config()
        })
        .await;
    let mut reference = Reference::new(1);
    // Each wake uploads one layer, so merges can only run after a `Flush`.
    for _ in 0..60 {
        upload_layers(&cluster, &server, generation, &mut reference, 1).await;
        stop_database(&cluster, &server, generation).await;
    }
    let [index_path] = &cluster.list_objects("7/indexes").await[..] else {
        panic!("expected one index");
    };
    let image = server.get_startup_image(Lsn(600)).await.unwrap();
    let image_size = (image.pages.len() * PAGE_SIZE) as u64;
    assert!(cluster.store.head(index_path).await.unwrap().size < image_size + 1000);
    for lsn in [Lsn(600), Lsn(333)] {
        let cold = cluster.start_server(create_config()).await;
        cold.get_pages(vec![1], lsn, lsn).await.unwrap();
        let read_count = cold.store.get_counters().read_count;
        assert!(read_count <= 12, "{read_count} reads at LSN {lsn}");
    }
    server.check_history(&reference, 1).await;
}

#[tokio::test]
async fn expired_history_is_deleted_and_the_rest_stays_readable() {
    let mut cluster = Cluster::start().await;
    cluster.object_age = Duration::from_hours(2);
    let generation = cluster.controller.issue_generation();
    let config = Config {
        max_inline_history_count: 2,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    let mut reference = Reference::new(1);
    reference.record_age = Duration::from_hours(2);
    upload_layers(&cluster, &server, generation, &mut reference, 40).await;
    reference.record_age = Duration::ZERO;
    upload_layers(&cluster, &server, generation, &mut reference, 8).await;
    let report = server
        .collect_garbage(generation, Duration::from_hours(1))
        .await;
    assert!(!report.unwrap().is_complete);
    stop_database(&cluster, &server, generation).await;

    assert!(cluster.list_objects("7/layers").await.len() < 30);
    let expected = PageServerError::NotRetained {
        lsn: Lsn(399),
        oldest_lsn: Lsn(400),
    };
    assert_eq!(
        server.check_state(&reference, Lsn(399)).await,
        Err(expected)
    );
    for lsn in 400..=480 {
        server.check_state(&reference, Lsn(lsn)).await.unwrap();
    }
}

#[tokio::test]
async fn a_follower_whose_layers_were_deleted_reloads_the_index() {
    let cluster = Cluster::start().await;
    let generation = cluster.controller.issue_generation();
    let uploader = cluster.start_server(create_config()).await;
    let follower = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    upload_layers(&cluster, &uploader, generation, &mut reference, 1).await;
    let first_layer = cluster.list_objects("7/layers").await.remove(0);
    follower.wait_for_upload(Lsn(10)).await;
    wait_until("the first layer is deleted", async || {
        let lsn = Lsn(reference.get_end_lsn().0 + 10);
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        // A follower that keeps up is never told that the log was trimmed.
        follower.get_pages(Vec::new(), lsn, lsn).await.unwrap();
        uploader.flush_database(generation, lsn).await.unwrap();
        uploader
            .collect_garbage(generation, Duration::ZERO)
            .await
            .unwrap();
        cluster.store.head(&first_layer).await.is_err()
    })
    .await;
    assert_eq!(follower.get_progress().await.uploaded_lsn, Lsn(10));
    follower
        .check_state(&reference, reference.get_end_lsn())
        .await
        .unwrap();
}

fn generate_page(seed: u32) -> Page {
    let mut page = ZERO_PAGE;
    StdRng::seed_from_u64(seed.into()).fill_bytes(&mut page);
    page
}

/// Its summary has two interior levels and three parts.
#[tokio::test]
async fn a_large_database_merges_and_wakes_with_few_bytes() {
    const PAGES_PER_RECORD: u32 = 2560;
    let cluster = Cluster::start().await;
    let generation = cluster.controller.issue_generation();
    let server = cluster.start_server(create_config()).await;
    for lsn in 1..=4 {
        let mut builder = RecordBuilder::new(0, lsn * PAGES_PER_RECORD);
        for number in (lsn - 1) * PAGES_PER_RECORD + 1..=lsn * PAGES_PER_RECORD {
            builder.add_page(number, None, &generate_page(number));
        }
        cluster.commit_records(DATABASE, &[builder.finish()]);
        server
            .flush_database(generation, Lsn(lsn.into()))
            .await
            .unwrap();
    }
    stop_database(&cluster, &server, generation).await;
    let report = server.collect_garbage(generation, Duration::ZERO).await;
    assert!(report.unwrap().is_complete);
    assert_eq!(cluster.list_objects("7/layers").await.len(), 3);

    let cold = cluster.start_server(create_config()).await;
    let image = cold.get_startup_image(Lsn(4)).await.unwrap();
    assert!(cold.store.get_counters().read_size < 32 << 10);
    for page_numbers in Vec::from_iter(1..=image.page_count).chunks(MAX_PAGES_PER_REQUEST) {
        let pages = cold
            .get_pages(page_numbers.to_vec(), Lsn(4), Lsn(4))
            .await
            .unwrap();
        let expected = page_numbers
            .iter()
            .map(|&number| Bytes::copy_from_slice(&generate_page(number)));
        assert!(expected.eq(pages));
    }
}

#[tokio::test]
async fn a_long_chain_costs_one_leaf() {
    let (cluster, mut reference) = (Cluster::start().await, Reference::new(1));
    cluster.commit_records(DATABASE, &reference.generate_records(8000));
    let server = cluster.start_server(create_config()).await;
    server
        .flush_database(cluster.controller.issue_generation(), Lsn(8000))
        .await
        .unwrap();
    let cold = cluster.start_server(create_config()).await;
    cold.wait_for_upload(Lsn(8000)).await;
    let index_size = cold.store.get_counters().read_size;
    let pages = cold.get_pages(vec![1], Lsn(7000), Lsn(7000)).await.unwrap();
    assert_eq!(pages, [&reference.get_pages(Lsn(7000))[0][..]]);
    assert!(server.store.get_counters().write_size > 2 << 20);
    assert!(cold.store.get_counters().read_size - index_size < 48 << 10);
}

#[tokio::test]
async fn a_delta_that_misses_its_checksum_is_never_served() {
    let cluster = Cluster::start().await;
    let mut records = Vec::new();
    // The second delta is against a page that the log never had.
    let mut changed_page = generate_page(2);
    changed_page[0] ^= 1;
    for (previous, current) in [
        (None, generate_page(1)),
        (Some(generate_page(2)), changed_page),
    ] {
        let mut builder = RecordBuilder::new(0, 1);
        builder.add_page(1, previous.as_ref(), &current);
        records.push(builder.finish());
    }
    cluster.commit_records(DATABASE, &records);
    let generation = cluster.controller.issue_generation();
    let server = cluster.start_server(create_config()).await;
    // The chain is in memory at first, then in a history layer, and then due for a merge.
    for lsn in (2..8).map(Lsn) {
        let result = server.get_pages(vec![1], lsn, lsn).await;
        assert!(
            matches!(&result, Err(PageServerError::Storage(message)) if message.contains("checksum")),
            "{result:?}"
        );
        server.flush_database(generation, lsn).await.unwrap();
        stop_database(&cluster, &server, generation).await;
        cluster.commit_records(DATABASE, &[RecordBuilder::new(0, 1).finish()]);
    }
}

#[tokio::test]
async fn a_single_expired_layer_is_replaced_by_its_summary() {
    let (cluster, mut reference) = (Cluster::start().await, Reference::new(1));
    let generation = cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &reference.generate_records(8000));
    let server = cluster.start_server(create_config()).await;
    server.flush_database(generation, Lsn(8000)).await.unwrap();
    for expected in [false, true] {
        let report = server.collect_garbage(generation, Duration::ZERO).await;
        assert_eq!(report.unwrap().is_complete, expected);
        stop_database(&cluster, &server, generation).await;
    }
    let [path] = &cluster.list_objects("7/layers").await[..] else {
        panic!("expected one layer");
    };
    let database_size = reference.get_pages(Lsn(8000)).len() * PAGE_SIZE;
    assert!(cluster.store.head(path).await.unwrap().size < database_size as u64 * 3 / 2);
    let cold = cluster.start_server(create_config()).await;
    cold.check_state(&reference, Lsn(8000)).await.unwrap();
}
