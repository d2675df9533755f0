//! Work finishes although the object store is slow or misreports a write.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{DatabaseId, Lsn};

use crate::support::reference::Reference;
use crate::support::store::WriteFault;
use crate::support::{
    Cluster, DATABASE, OBSERVATION_PERIOD, create_config, create_diskless_config, wait_until,
};

#[tokio::test]
async fn uploads_finish_although_every_index_write_reports_a_failure() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    server
        .store
        .set_write_fault(WriteFault::LoseResponse("indexes"));
    for record_count in [10, 0] {
        cluster.commit_records(DATABASE, &reference.generate_records(record_count));
        let generation = cluster.controller.issue_generation();
        server.flush_database(generation, Lsn(10)).await.unwrap();
    }
    let has_one_index = async || cluster.list_objects("7/indexes").await.len() == 1;
    wait_until("the older indexes are deleted", has_one_index).await;
}

#[tokio::test]
async fn a_repeated_branch_accepts_the_index_of_its_failed_attempt() {
    let cluster = Cluster::start().await;
    let mut server = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    let generation = cluster.controller.issue_generation();
    server.flush_database(generation, Lsn(10)).await.unwrap();
    let request = PageServerRequest::CreateBranch {
        database: DatabaseId(8),
        ancestor: DATABASE,
        lsn: Lsn(5),
    };
    server
        .store
        .set_write_fault(WriteFault::LoseResponse("indexes"));
    server.call(request.clone()).await.unwrap_err();
    server.store.set_write_fault(WriteFault::None);
    server.call(request).await.unwrap();
    server.source = cluster.get_source(DatabaseId(8));
    server.check_state(&reference, Lsn(5)).await.unwrap();
}

#[tokio::test]
async fn a_read_outlasts_its_timeout_while_bytes_arrive() {
    let cluster = Cluster::start().await;
    let uploader = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    let generation = cluster.controller.issue_generation();
    uploader.flush_database(generation, Lsn(10)).await.unwrap();
    let config = Config {
        wait_timeout: Duration::from_millis(500),
        ..create_config()
    };
    let reader = cluster.start_server(config).await;
    *reader.store.chunk_delay.lock() = Some(Duration::from_millis(100));
    let is_read = async || reader.get_pages(vec![1], Lsn(10), Lsn(10)).await.is_ok();
    wait_until("a read succeeds", is_read).await;
}

#[tokio::test]
async fn a_merge_outlasts_the_generation_that_began_it() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_diskless_config()).await;
    let mut reference = Reference::new(1);
    *server.store.chunk_delay.lock() = Some(Duration::from_millis(5));
    // Each round adds a layer, and only a merge makes one garbage.
    let mut layer_count = 0;
    wait_until("a merge has replaced some layers", async || {
        let generation = cluster.controller.issue_generation();
        cluster.commit_records(DATABASE, &reference.generate_records(1));
        server
            .collect_garbage(generation, Duration::ZERO)
            .await
            .unwrap();
        server
            .flush_database(generation, reference.get_end_lsn())
            .await
            .unwrap();
        layer_count += 1;
        cluster.list_objects("7/layers").await.len() < layer_count
    })
    .await;
    let reader = cluster.start_server(create_config()).await;
    reader
        .check_state(&reference, reference.get_end_lsn())
        .await
        .unwrap();
}

#[tokio::test]
async fn a_long_listing_that_misses_the_current_index_is_repeated() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let (generation, mut reference) = (cluster.controller.issue_generation(), Reference::new(1));
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    server.flush_database(generation, Lsn(10)).await.unwrap();
    let current_path = cluster.list_objects("7/indexes").await.pop();
    let paths = Vec::from_iter((1..=501).map(|sequence| format!("7/indexes/0-{sequence}").into()));
    for paths in paths.chunks(64) {
        let writes = paths
            .iter()
            .map(|path| cluster.store.put(path, "outdated".into()));
        futures::future::try_join_all(writes).await.unwrap();
    }
    let other = cluster.start_server(create_config()).await;
    other.attach_database(generation).await.unwrap();
    other.wait_for_upload(Lsn(10)).await;
    *other.store.unlisted_path.lock() = current_path;
    let request = PageServerRequest::CreateBranch {
        database: DatabaseId(8),
        ancestor: DATABASE,
        lsn: Lsn(10),
    };
    other.call(request).await.unwrap();
    assert_eq!(*other.store.unlisted_path.lock(), None);
}

#[tokio::test]
async fn a_lost_layer_blocks_neither_collections_nor_uploads() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let (generation, mut reference) = (cluster.controller.issue_generation(), Reference::new(1));
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    server.flush_database(generation, Lsn(10)).await.unwrap();
    let path = cluster.list_objects("7/layers").await.remove(0);
    cluster.store.delete(&path).await.unwrap();
    let collection = server.collect_garbage(generation, Duration::from_hours(1));
    assert!(!collection.await.unwrap().is_complete);
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    server.flush_database(generation, Lsn(20)).await.unwrap();
}

#[tokio::test]
async fn a_log_is_not_sealed_below_its_uploads() {
    let cluster = Cluster::start().await;
    let mut builder = RecordBuilder::new(0, 1);
    builder.add_page(1, None, &[1; PAGE_SIZE]);
    cluster.commit_records(DATABASE, &vec![builder.finish(); 3]);
    for (lsn, is_accepted) in [(3, true), (2, false), (0, false)] {
        let server = cluster.start_server(create_config()).await;
        let request = PageServerRequest::Flush {
            source: server.source.clone(),
            generation: cluster.controller.issue_generation(),
            lsn: Lsn(lsn),
            is_log_end: true,
        };
        assert_eq!(server.call(request).await.is_ok(), is_accepted, "LSN {lsn}");
    }
}

const OTHER_DATABASE_COUNT: u64 = 2000;

/// Each ends in 0.
fn iter_other_ids() -> impl Iterator<Item = DatabaseId> {
    (1..=OTHER_DATABASE_COUNT).map(|index| DatabaseId(index * 10))
}

#[tokio::test]
async fn read_overtakes_the_index_loads_that_no_request_waits_for() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(3));
    *server.store.list_delay.lock() = Some(Duration::from_hours(1));
    let count_listings = || server.store.get_counters().list_count;
    let initial_count = count_listings();
    let sources = iter_other_ids()
        .chain([DATABASE])
        .map(|id| cluster.get_source(id));
    let request = PageServerRequest::GetProgress(sources.collect());
    server.call(request).await.unwrap();
    wait_until("a load starts", async || count_listings() > initial_count).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    let listing_count = count_listings();
    assert!(
        listing_count < OTHER_DATABASE_COUNT / 2,
        "{listing_count} listings"
    );

    *server.store.list_delay.lock() = Some(Duration::from_millis(500));
    server.get_startup_image(Lsn(3)).await.unwrap();
    assert!(count_listings() < OTHER_DATABASE_COUNT);
}

#[tokio::test]
async fn flush_overtakes_the_uploads_of_quiet_databases() {
    let cluster = Cluster::start().await;
    let config = Config {
        upload_interval: Duration::from_millis(100),
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    server
        .store
        .set_write_fault(WriteFault::Suspend("0/indexes"));
    let records = Reference::new(1).generate_records(1);
    let generation = cluster.controller.issue_generation();
    for id in iter_other_ids().chain([DATABASE]) {
        cluster.commit_records(id, &records);
        let source = cluster.get_source(id);
        server
            .call(PageServerRequest::Attach { source, generation })
            .await
            .unwrap();
    }
    server.store.wait_for_fault().await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    server.flush_database(generation, Lsn(1)).await.unwrap();
    let upload_count = server.store.get_counters().fault_count;
    assert!(
        upload_count < OTHER_DATABASE_COUNT / 2,
        "{upload_count} uploads"
    );
}
