//! When uploads happen, what they release, and what they do when the object store fails.

use std::time::Duration;

use bytes::Bytes;
use tenure_page_server::{Config, open_object_store};
use tenure_protocol::messages::page_server::{
    IMPORT_LSN, PageServerError, PageServerRequest, PageServerResponse,
};
use tenure_protocol::{DatabaseId, Lsn};

use crate::support::acceptor::Health;
use crate::support::reference::Reference;
use crate::support::store::WriteFault;
use crate::support::{
    Cluster, DATABASE, OBSERVATION_PERIOD, TEST_TIMEOUT, create_config, wait_until,
};

pub fn create_eager_config() -> Config {
    Config {
        upload_interval: Duration::ZERO,
        ..create_config()
    }
}

#[tokio::test]
async fn size_and_age_each_trigger_an_upload() {
    let by_size = Config {
        upload_size: 10_000,
        ..create_config()
    };
    let by_age = Config {
        upload_interval: Duration::from_millis(100),
        ..create_config()
    };
    for config in [by_size, by_age] {
        let cluster = Cluster::start().await;
        let server = cluster.start_server(config).await;
        server
            .attach_database(cluster.controller.issue_generation())
            .await
            .unwrap();
        cluster.commit_records(DATABASE, &Reference::new(1).generate_records(200));
        cluster.wait_for_trim(Lsn(1)).await;
    }
}

#[tokio::test]
async fn a_follower_drops_the_records_that_were_uploaded() {
    let cluster = Cluster::start().await;
    let (uploader, follower) = (
        cluster.start_server(create_config()).await,
        cluster.start_server(create_eager_config()).await,
    );
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(100));
    follower.check_state(&reference, Lsn(100)).await.unwrap();
    uploader
        .flush_database(cluster.controller.issue_generation(), Lsn(100))
        .await
        .unwrap();
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    follower.wait_for_upload(Lsn(100)).await;
    follower.check_history(&reference, 1).await;
    assert_eq!(follower.store.get_counters().write_count, 0);
}

/// Counterexample 3: upload, trim, power loss. A write that is not yet durable is lost with the
/// power, so nothing may have been trimmed for it.
#[tokio::test]
async fn nothing_is_trimmed_until_the_layer_and_the_index_are_durable() {
    for suspended_path in ["layers", "indexes"] {
        let cluster = Cluster::start().await;
        let generation = cluster.controller.issue_generation();
        let server = cluster.start_server(create_eager_config()).await;
        server
            .store
            .set_write_fault(WriteFault::Suspend(suspended_path));
        let mut reference = Reference::new(1);
        cluster.commit_records(DATABASE, &reference.generate_records(100));
        server.attach_database(generation).await.unwrap();
        server.store.wait_for_fault().await;
        let flush = tokio::time::timeout(
            OBSERVATION_PERIOD,
            server.flush_database(generation, Lsn(100)),
        );
        assert!(flush.await.is_err());
        assert_eq!(cluster.get_max_trim_lsn(), Lsn::ZERO);
        assert_eq!(cluster.list_objects("7/indexes").await, []);
        // The suspended upload blocks neither ingest nor reads.
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        server.check_history(&reference, 9).await;

        drop(server);
        let server = cluster.start_server(create_config()).await;
        server.flush_database(generation, Lsn(110)).await.unwrap();
        server.check_history(&reference, 9).await;
        wait_until("no orphan is left", async || {
            cluster.list_objects("7/layers").await.len() == 1
        })
        .await;
    }
}

/// Counterexample 3, continued: an acknowledged write is durable only if the store syncs it, and
/// the store shows that setting nowhere but in its debug output.
#[test]
fn a_directory_store_syncs_its_writes() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_object_store(directory.path().join("new/objects").to_str().unwrap()).unwrap();
    assert!(format!("{store:?}").contains("fsync: true"), "{store:?}");
}

#[test]
fn an_unsupported_store_location_is_refused() {
    for location in ["", "ftp://host/path", "s3://"] {
        let error = open_object_store(location).unwrap_err();
        assert!(
            error.to_string().contains("neither a directory nor"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn uploads_continue_without_a_controller_but_release_nothing() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_eager_config()).await;
    server
        .attach_database(cluster.controller.issue_generation())
        .await
        .unwrap();
    cluster.controller.set_down(true);
    let mut reference = Reference::new(1);
    for _ in 0..3 {
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        server.wait_for_upload(reference.get_end_lsn()).await;
    }
    assert_eq!(cluster.get_max_trim_lsn(), Lsn::ZERO);
    assert_eq!(server.store.get_counters().delete_count, 0);
    cluster.controller.set_down(false);
    cluster.wait_for_trim(Lsn(30)).await;
    wait_until("one index is left", async || {
        cluster.list_objects("7/indexes").await.len() == 1
    })
    .await;
}

#[tokio::test]
async fn an_acceptor_that_was_down_is_trimmed_when_it_returns() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    cluster.acceptors[0].set_health(Health::Down);
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(10));
    server
        .flush_database(cluster.controller.issue_generation(), Lsn(10))
        .await
        .unwrap();
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    cluster.acceptors[0].set_health(Health::Up);
    cluster.wait_for_trim(Lsn(10)).await;
}

#[tokio::test]
async fn a_flush_outlasts_failed_and_ambiguous_writes() {
    for fault in [
        WriteFault::Fail("layers"),
        WriteFault::Fail("indexes"),
        WriteFault::LoseResponse("indexes"),
    ] {
        let cluster = Cluster::start().await;
        let server = cluster.start_server(create_config()).await;
        let mut reference = Reference::new(1);
        cluster.commit_records(DATABASE, &reference.generate_records(100));
        server.store.set_write_fault(fault);
        let end_fault = async {
            server.store.wait_for_fault().await;
            assert_eq!(cluster.get_max_trim_lsn(), Lsn::ZERO);
            server.store.set_write_fault(WriteFault::None);
        };
        tokio::join!(
            server.flush_database(cluster.controller.issue_generation(), Lsn(100)),
            end_fault
        )
        .0
        .unwrap();
        cluster.wait_for_trim(Lsn(100)).await;
        cluster
            .start_server(create_config())
            .await
            .check_history(&reference, 9)
            .await;
    }
}

#[tokio::test]
async fn ingest_pauses_at_the_memory_limit_for_the_large_database_only() {
    let cluster = Cluster::start().await;
    let mut server = cluster
        .start_server(Config {
            memory_limit: 200_000,
            ..create_config()
        })
        .await;
    server.store.set_write_fault(WriteFault::Suspend("layers"));
    server
        .attach_database(cluster.controller.issue_generation())
        .await
        .unwrap();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(2000));
    wait_until("ingest pauses", async || {
        server.get_progress().await.ingested_lsn > Lsn::ZERO && cluster.count_subscriptions() == 0
    })
    .await;
    server.store.wait_for_fault().await;
    cluster.commit_records(DATABASE, &reference.generate_records(100));
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(server.get_progress().await.ingested_lsn <= Lsn(2000));

    let mut small_reference = Reference::new(2);
    server.source = cluster.get_source(DatabaseId(8));
    for _ in 0..2 {
        cluster.commit_records(DatabaseId(8), &small_reference.generate_records(5));
        server.check_history(&small_reference, 1).await;
        tokio::time::sleep(OBSERVATION_PERIOD).await;
    }

    server.source = cluster.get_source(DATABASE);
    server.store.set_write_fault(WriteFault::None);
    server.check_history(&reference, 100).await;
}

#[tokio::test]
async fn delete_removes_every_object_of_one_database() {
    let cluster = Cluster::start().await;
    let mut server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    let mut reference = Reference::new(1);
    let records = reference.generate_records(50);
    for database in [DATABASE, DatabaseId(70)] {
        server.source = cluster.get_source(database);
        cluster.commit_records(database, &records);
        server.flush_database(generation, Lsn(50)).await.unwrap();
    }
    for _ in 0..2 {
        server
            .call(PageServerRequest::Delete {
                name: "deleted".into(),
                database: DATABASE,
                pinned_nonces: Vec::new(),
            })
            .await
            .unwrap();
    }
    // A delayed request writes nothing.
    let source = cluster.get_source(DATABASE);
    let late_flush = PageServerRequest::Flush {
        source,
        generation,
        lsn: Lsn::ZERO,
        is_log_end: false,
    };
    assert!(server.call(late_flush).await.is_err());
    assert_eq!(cluster.list_objects("7").await, []);
    server.check_history(&reference, 7).await;
}

#[tokio::test]
async fn an_import_outlasts_a_slow_object_store() {
    let cluster = Cluster::start().await;
    let config = Config {
        wait_timeout: OBSERVATION_PERIOD,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    let path = cluster.directory.path().join("source.db");
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute_batch("CREATE TABLE items (id)").unwrap();
    let pages = Bytes::from(std::fs::read(path).unwrap());
    let request = PageServerRequest::ImportPages {
        database: DATABASE,
        first_page_number: 1,
        pages: pages.clone(),
    };
    server.call(request).await.unwrap();

    server.store.set_write_fault(WriteFault::Suspend("layers"));
    let finish_import = async || server.call(PageServerRequest::FinishImport(DATABASE)).await;
    for _ in 0..2 {
        assert_eq!(finish_import().await, Ok(PageServerResponse::InProgress));
    }
    server.store.set_write_fault(WriteFault::None);
    let is_done = async || finish_import().await.unwrap() == PageServerResponse::Done;
    wait_until("the import is durable", is_done).await;
    let reader = cluster.start_server(create_config()).await;
    let actual = reader.get_pages(vec![1, 2], IMPORT_LSN, IMPORT_LSN).await;
    assert_eq!(actual.unwrap().concat(), pages);
}

#[tokio::test]
async fn delete_waits_for_the_write_of_a_failed_import() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let path = cluster.directory.path().join("source.db");
    let sql = "CREATE TABLE items AS SELECT randomblob(24 << 20)";
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute_batch(sql).unwrap();
    let contents = Bytes::from(std::fs::read(path).unwrap());
    server.store.set_write_fault(WriteFault::Suspend("layers"));
    for index in 0..5 {
        let request = PageServerRequest::ImportPages {
            database: DATABASE,
            first_page_number: index as u32 * 1024 + 1,
            pages: contents.slice(index << 22..(index + 1) << 22),
        };
        server.call(request).await.unwrap();
    }
    server.store.wait_for_fault().await;
    let result = server.call(PageServerRequest::FinishImport(DATABASE)).await;
    assert!(matches!(result, Err(PageServerError::InvalidRequest(_))));

    let mut deletion = std::pin::pin!(server.call(PageServerRequest::Delete {
        name: "deleted".into(),
        database: DATABASE,
        pinned_nonces: Vec::new(),
    }));
    let early_result = tokio::time::timeout(OBSERVATION_PERIOD, &mut deletion).await;
    assert!(early_result.is_err(), "{early_result:?}");
    server.store.set_write_fault(WriteFault::None);
    deletion.await.unwrap();
    // The other writes are the location record, the join marker and the tombstone.
    assert_eq!(server.store.get_counters().write_count, 4);
    assert_eq!(cluster.list_objects("7").await, []);
}

#[tokio::test]
async fn collection_deletes_what_a_paused_predecessor_wrote_late() {
    let cluster = Cluster::start().await;
    let predecessor = cluster.start_server(create_config()).await;
    let successor = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    predecessor
        .store
        .set_write_fault(WriteFault::Suspend("layers"));
    let stale_flush = predecessor.flush_database(cluster.controller.issue_generation(), Lsn(50));
    let take_over = async {
        predecessor.store.wait_for_fault().await;
        let generation = cluster.controller.issue_generation();
        successor.flush_database(generation, Lsn(50)).await.unwrap();
        let collection = successor.collect_garbage(generation, TEST_TIMEOUT * 10);
        collection.await.unwrap();
        predecessor.store.set_write_fault(WriteFault::None);
        generation
    };
    let generation = tokio::select! {
        result = stale_flush => panic!("the suspended flush returned {result:?}"),
        generation = take_over => generation,
    };
    let has_orphans = async || cluster.list_objects("7").await.len() == 4;
    wait_until("both have a layer and an index", has_orphans).await;

    let collection = successor.collect_garbage(generation, TEST_TIMEOUT * 10);
    collection.await.unwrap();
    assert_eq!(cluster.list_objects("7").await.len(), 2);
    successor.check_history(&reference, 7).await;
}

#[tokio::test]
async fn only_the_first_upload_of_a_generation_lists_objects() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_eager_config()).await;
    let generation = cluster.controller.issue_generation();
    server.attach_database(generation).await.unwrap();
    let mut reference = Reference::new(1);
    for _ in 0..12 {
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        cluster.wait_for_trim(reference.get_end_lsn()).await;
    }
    let has_one_index = async || cluster.list_objects("7/indexes").await.len() == 1;
    wait_until("the old indexes are deleted", has_one_index).await;
    // The location records, the load, the uploader's start, its first index, and its search for orphans.
    assert_eq!(server.store.get_counters().list_count, 5);
}

#[tokio::test]
async fn reads_pass_the_memory_limit_while_the_store_refuses_writes() {
    let cluster = Cluster::start().await;
    let config = Config {
        memory_limit: 64 << 10,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    server.store.set_write_fault(WriteFault::Fail("layers"));
    let generation = cluster.controller.issue_generation();
    server.attach_database(generation).await.unwrap();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(500));
    wait_until("ingest pauses", async || {
        server.get_progress().await.ingested_lsn > Lsn::ZERO && cluster.count_subscriptions() == 0
    })
    .await;
    for _ in 0..2 {
        cluster.commit_records(DATABASE, &reference.generate_records(300));
        server.check_history(&reference, 37).await;
    }
    for first_index in 0..3 {
        let acceptors = cluster.acceptors.iter().cycle().skip(first_index);
        for (acceptor, health) in acceptors.zip([Health::Up, Health::Down, Health::Stalled]) {
            acceptor.set_health(health);
        }
        server.check_state(&reference, Lsn(1100)).await.unwrap();
    }
    assert!(server.get_progress().await.ingested_lsn <= Lsn(500));
}
