//! A retry backs off, leaves a bounded amount behind, and posts a notice while it keeps failing.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rand::prelude::*;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::PageServerError;
use tenure_protocol::page::{PAGE_SIZE, ZERO_PAGE};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{DatabaseId, Lsn};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::store::WriteFault;
use crate::support::{
    Cluster, DATABASE, OBSERVATION_PERIOD, create_config, create_diskless_config, wait_until,
};
use crate::uploads::create_eager_config;

async fn wait_for_notice(server: &TestServer, expected: &str) {
    let is_posted = async || server.list_notices().iter().any(|it| it.contains(expected));
    wait_until(&format!("a notice says {expected:?}"), is_posted).await;
}

async fn wait_for_no_notice(server: &TestServer) {
    wait_until("no notice is left", async || {
        server.list_notices().is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_missing_index_is_reported_and_listed_rarely() {
    let cluster = Cluster::start().await;
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    let uploader = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    uploader.flush_database(generation, Lsn(10)).await.unwrap();
    cluster.wait_for_trim(Lsn(10)).await;
    let (path, moved_path) = (
        cluster.list_objects("7/indexes").await.remove(0),
        "moved".into(),
    );
    cluster.store.rename(&path, &moved_path).await.unwrap();

    let server = cluster.start_server(create_config()).await;
    server.get_progress().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let list_count = server.store.get_counters().list_count;
    assert!(list_count <= 25, "{list_count} listings");
    wait_for_notice(&server, "no index reaches LSN 10").await;

    cluster.store.rename(&moved_path, &path).await.unwrap();
    server.check_history(&reference, 1).await;
    wait_for_no_notice(&server).await;
}

#[tokio::test]
async fn failing_index_writes_leave_one_layer() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(100));
    server.store.set_write_fault(WriteFault::Fail("indexes"));
    let end_fault = async {
        let has_retried = async || server.store.get_counters().fault_count >= 8;
        wait_until("the write has been repeated", has_retried).await;
        assert_eq!(cluster.list_objects("7").await.len(), 1);
        wait_for_notice(&server, "cannot upload to the object store: database 7").await;
        // The location record, the join marker, the layer and the creation marker.
        assert_eq!(server.store.get_counters().write_count, 4);
        server.store.set_write_fault(WriteFault::None);
    };
    let flush = server.flush_database(cluster.controller.issue_generation(), Lsn(100));
    tokio::join!(flush, end_fault).0.unwrap();
    wait_for_no_notice(&server).await;
    let reader = cluster.start_server(create_config()).await;
    reader.check_history(&reference, 9).await;
}

#[tokio::test]
async fn a_failing_merge_is_reported_while_uploads_go_on() {
    let cluster = Cluster::start().await;
    // A merge would find the lost layer in the disk cache.
    let server = cluster.start_server(create_diskless_config()).await;
    let (generation, mut reference) = (cluster.controller.issue_generation(), Reference::new(1));
    for lsn in [10, 20, 30, 40, 50].map(Lsn) {
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        server.flush_database(generation, lsn).await.unwrap();
        if let [path] = &cluster.list_objects("7/layers").await[..] {
            cluster.store.delete(path).await.unwrap();
        }
    }
    wait_for_notice(&server, "cannot merge layers: database 7").await;
}

#[tokio::test]
async fn a_failing_deletion_is_reported_and_repeated_by_the_next_upload() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let (generation, mut reference) = (cluster.controller.issue_generation(), Reference::new(1));
    let mut upload_records = async || {
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        let lsn = reference.get_end_lsn();
        server.flush_database(generation, lsn).await.unwrap();
    };
    server.store.set_write_fault(WriteFault::FailDeletions);
    upload_records().await;
    upload_records().await;
    wait_for_notice(&server, "cannot delete from the object store: database 7").await;
    assert_eq!(cluster.list_objects("7/indexes").await.len(), 2);

    server.store.set_write_fault(WriteFault::None);
    upload_records().await;
    wait_for_no_notice(&server).await;
    assert_eq!(cluster.list_objects("7/indexes").await.len(), 1);
}

#[tokio::test]
async fn backlogs_do_not_all_start_their_transfers_at_once() {
    const LAYER_SIZE: usize = 10 << 20;
    let page_count = (LAYER_SIZE / PAGE_SIZE) as u32;
    let (mut builder, mut page) = (RecordBuilder::new(0, page_count), ZERO_PAGE);
    rand::rng().fill_bytes(&mut page);
    (1..=page_count).for_each(|number| _ = builder.add_page(number, None, &page));
    let records = [builder.finish()];

    let cluster = Cluster::start().await;
    let mut server = cluster.start_server(create_eager_config()).await;
    server.store.set_write_fault(WriteFault::Suspend("layers"));
    let generation = cluster.controller.issue_generation();
    let databases = (1..=8).map(DatabaseId);
    for database in databases.clone() {
        cluster.commit_records(database, &records);
        server.source = cluster.get_source(database);
        server.attach_database(generation).await.unwrap();
        server.get_pages(Vec::new(), Lsn(1), Lsn(1)).await.unwrap();
    }
    server.store.wait_for_fault().await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    let transfer_count = server.store.get_counters().fault_count;
    assert!(transfer_count <= 3, "{transfer_count} transfers");
    server.store.set_write_fault(WriteFault::None);
    for database in databases {
        server.source = cluster.get_source(database);
        server.wait_for_upload(Lsn(1)).await;
    }
}

#[tokio::test]
async fn a_writers_clock_far_ahead_does_not_keep_history() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    let next_year_us = tenure_node::get_unix_time_us() + 365 * 86_400_000_000;
    for lsn in [1, 2].map(Lsn) {
        let mut builder = RecordBuilder::new(next_year_us, 1);
        builder.add_page(1, None, &[lsn.0 as u8; PAGE_SIZE]);
        cluster.commit_records(DATABASE, &[builder.finish()]);
        server.flush_database(generation, lsn).await.unwrap();
    }
    let is_retained = async |retention| {
        server.collect_garbage(generation, retention).await.unwrap();
        server.get_pages(vec![1], Lsn(1), Lsn(1)).await.is_ok()
    };
    assert!(is_retained(Duration::from_hours(1)).await);
    wait_until("LSN 1 expires", async || !is_retained(Duration::ZERO).await).await;
}

#[tokio::test]
async fn a_collection_frees_a_full_store() {
    let cluster = Cluster::start().await;
    let Some(root) = cluster.object_directory.clone() else {
        // S3 has no capacity.
        return;
    };
    let config = Config {
        object_directory: Some(root.clone()),
        ..create_eager_config()
    };
    let server = cluster.start_server(config).await;
    let (generation, mut reference) = (cluster.controller.issue_generation(), Reference::new(1));
    for _ in 0..20 {
        cluster.commit_records(DATABASE, &reference.generate_records(200));
        let lsn = reference.get_end_lsn();
        server.flush_database(generation, lsn).await.unwrap();
    }
    server.detach_database(generation).await;
    wait_until("the merges have ended", async || {
        cluster.count_subscriptions() == 0
    })
    .await;

    server.store.fill_directory(root);
    server.attach_database(generation).await.unwrap();
    cluster.commit_records(DATABASE, &reference.generate_records(200));
    server.store.wait_for_fault().await;
    let collection = server.collect_garbage(generation, Duration::ZERO);
    collection.await.unwrap();
    let lsn = reference.get_end_lsn();
    cluster.wait_for_trim(lsn).await;
    server.check_state(&reference, lsn).await.unwrap();
}

#[tokio::test]
async fn a_replaced_uploader_stops_repeating_a_failed_write() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(10));
    server.store.set_write_fault(WriteFault::Fail("layers"));
    let [generation, _] = [(); 2].map(|()| cluster.controller.issue_generation());
    let result = server.flush_database(generation, Lsn(10)).await;
    assert_eq!(result, Err(PageServerError::StaleGeneration(generation)));
}
