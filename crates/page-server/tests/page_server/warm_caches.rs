//! Reads that the caches can answer do not depend on the object store.

use futures::future::select_all;
use object_store::ObjectStoreExt;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::{PageServerRequest, ReadClass};
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{DatabaseId, Lsn, Revision};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::{Cluster, DATABASE, OBSERVATION_PERIOD, create_config, wait_until};

/// They fill two parts.
const PAGE_COUNT: u32 = 5000;

fn create_page(number: PageNumber, lsn: u32) -> Vec<u8> {
    [(number * lsn).to_le_bytes(); PAGE_SIZE / 4].concat()
}

/// Uploads a layer that rewrites every page.
async fn upload_pages(cluster: &Cluster, uploader: &TestServer, generation: Revision, lsn: u32) {
    let mut builder = RecordBuilder::new(0, PAGE_COUNT);
    for number in 1..=PAGE_COUNT {
        builder.add_page(number, None, &create_page(number, lsn).try_into().unwrap());
    }
    cluster.commit_records(DATABASE, &[builder.finish()]);
    uploader
        .flush_database(generation, Lsn(lsn.into()))
        .await
        .unwrap();
}

/// Returns the number of requests to the store.
async fn check_pages(server: &TestServer, lsn: u32) -> u64 {
    let initial_count = server.store.get_counters().read_count;
    for first_number in 1..=50 {
        let page_numbers = Vec::from_iter((first_number..=PAGE_COUNT).step_by(50));
        let expected = Vec::from_iter(page_numbers.iter().map(|it| create_page(*it, lsn)));
        let pages = server.get_pages(page_numbers, Lsn(lsn.into()), Lsn(lsn.into()));
        assert!(pages.await.unwrap() == expected);
    }
    server.store.get_counters().read_count - initial_count
}

async fn keep_warm(server: &TestServer, is_busy: bool) {
    let request = PageServerRequest::KeepWarm((server.source.clone(), is_busy));
    server.call(request).await.unwrap();
}

async fn wait_for_disk_size(server: &TestServer, layer_count: u64) {
    let min_size = layer_count * u64::from(PAGE_COUNT) * PAGE_SIZE as u64;
    wait_until("the layers are cached", async || {
        server.get_disk_size() >= min_size
    })
    .await;
    // A part is readable just after its write.
    tokio::time::sleep(OBSERVATION_PERIOD).await;
}

#[tokio::test]
async fn a_cache_hit_does_not_wait_for_the_reads_of_a_stalled_store() {
    let cluster = Cluster::start().await;
    let (uploader, generation) = (
        cluster.start_server(create_config()).await,
        cluster.controller.issue_generation(),
    );
    upload_pages(&cluster, &uploader, generation, 1).await;
    let config = Config {
        max_running_read_count: 8,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    server.get_pages(vec![100], Lsn(1), Lsn(1)).await.unwrap();
    let branch_ids = Vec::from_iter((10..30).map(DatabaseId));
    for &database in &branch_ids {
        let (ancestor, lsn) = (DATABASE, Lsn(1));
        let request = PageServerRequest::CreateBranch {
            database,
            ancestor,
            lsn,
        };
        uploader.call(request).await.unwrap();
    }

    *server.store.hung_prefix.lock() = Some("7/layers".into());
    let read_uncached_page = |id| {
        server.call(PageServerRequest::GetPages {
            source: cluster.get_source(id),
            lsn: Lsn(1),
            last_written_lsn: Lsn(1),
            page_numbers: vec![4000],
            class: ReadClass::Miss,
        })
    };
    let ids = branch_ids.iter().copied().chain([DATABASE; 300]);
    let read_cached_page = async {
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        server.get_pages(vec![100], Lsn(1), Lsn(1)).await.unwrap()
    };
    tokio::select! {
        (result, ..) = select_all(ids.map(read_uncached_page).map(Box::pin)) => panic!("a stalled read ended first: {result:?}"),
        pages = read_cached_page => assert_eq!(pages, [create_page(100, 1)]),
    }
}

#[tokio::test]
async fn both_page_servers_of_an_awake_database_read_it_from_their_disks() {
    for is_busy in [false, true] {
        let cluster = Cluster::start().await;
        let config = Config {
            block_cache_size: 0,
            ..create_config()
        };
        let uploader = cluster.start_server(config.clone()).await;
        let follower = cluster.start_server(config).await;
        let generation = cluster.controller.issue_generation();
        upload_pages(&cluster, &uploader, generation, 1).await;
        keep_warm(&follower, is_busy).await;
        wait_for_disk_size(&follower, 1).await;
        // The store's owner, the index and each part.
        assert_eq!(follower.store.get_counters().read_count, 4);
        // The follower looks for the next index by itself.
        upload_pages(&cluster, &uploader, generation, 2).await;
        wait_for_disk_size(&follower, 2).await;
        for server in [&uploader, &follower] {
            *server.store.hung_prefix.lock() = Some("7/layers".into());
            check_pages(server, 2).await;
        }
    }
}

#[tokio::test]
async fn only_a_busy_database_may_fill_most_of_the_disk_cache() {
    let cluster = Cluster::start().await;
    let uploader = cluster.start_server(create_config()).await;
    upload_pages(
        &cluster,
        &uploader,
        cluster.controller.issue_generation(),
        1,
    )
    .await;
    let config = Config {
        disk_cache_size: 30 << 20,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    keep_warm(&server, false).await;
    wait_until("the smaller part is cached", async || {
        server.get_disk_size() > 0
    })
    .await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(server.get_disk_size() < 12 << 20);
    keep_warm(&server, true).await;
    wait_for_disk_size(&server, 1).await;
    assert_eq!(check_pages(&server, 1).await, 0);
}

#[tokio::test]
async fn a_failed_load_is_repeated() {
    let cluster = Cluster::start().await;
    let uploader = cluster.start_server(create_config()).await;
    upload_pages(
        &cluster,
        &uploader,
        cluster.controller.issue_generation(),
        1,
    )
    .await;
    let (path, hidden_path) = (
        cluster.list_objects("7/layers").await.remove(0),
        "hidden".into(),
    );
    cluster.store.rename(&path, &hidden_path).await.unwrap();
    let server = cluster.start_server(create_config()).await;
    keep_warm(&server, true).await;
    wait_until("the other part is cached", async || {
        server.get_disk_size() > 0
    })
    .await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    cluster.store.rename(&hidden_path, &path).await.unwrap();
    wait_for_disk_size(&server, 1).await;
}

#[tokio::test]
async fn the_startup_image_of_a_failover_needs_no_layer() {
    let (cluster, mut reference) = (Cluster::start().await, Reference::new(1));
    let config = Config {
        upload_size: 64 << 10,
        ..create_config()
    };
    let uploader = cluster.start_server(config).await;
    cluster.commit_records(DATABASE, &reference.generate_records(1000));
    uploader
        .attach_database(cluster.controller.issue_generation())
        .await
        .unwrap();
    uploader.wait_for_upload(Lsn(1)).await;
    drop(uploader);
    cluster.commit_records(DATABASE, &reference.generate_records(20));

    let server = cluster.start_server(create_config()).await;
    *server.store.hung_prefix.lock() = Some("7/layers".into());
    let image = server.get_startup_image(Lsn(1020)).await.unwrap();
    assert!(image.pages.len() > 1);
    for page in image.pages {
        assert!(page.data == reference.get_pages(Lsn(1020))[page.number as usize - 1][..]);
    }
}
