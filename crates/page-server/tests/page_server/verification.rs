//! A page server writes only to a store that it has verified, and verifies a write that reports a failure.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tenure_page_server::Config;
use tenure_protocol::messages::controller::StoreEvidence;
use tenure_protocol::messages::page_server::{PageServerRequest, StoreWrite};
use tenure_protocol::{DatabaseId, Lsn};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::store::WriteFault;
use crate::support::{Cluster, DATABASE, create_config, wait_until};

async fn write_tombstone(server: &TestServer) -> Result<(), String> {
    let request = PageServerRequest::WriteTombstone {
        database: DATABASE,
        name: "shop".into(),
        access_record: None,
    };
    server
        .call(request)
        .await
        .map(drop)
        .map_err(|error| error.to_string())
}

#[tokio::test]
async fn store_that_takes_no_probe_is_not_accepted_beside_another_page_server() {
    let (original, copy) = (Cluster::start().await, Cluster::start().await);
    let accepted = original.start_server(create_config()).await;
    write_tombstone(&accepted).await.unwrap();
    copy.controller.set_evidence(StoreEvidence {
        page_servers: vec![accepted.get_peer()],
        ..StoreEvidence::default()
    });
    let server = copy.start_server(create_config()).await;
    for (fault, expected) in [
        (WriteFault::Fail("probe"), "injected failure"),
        (WriteFault::None, "another copy"),
    ] {
        server.store.set_write_fault(fault);
        let error = write_tombstone(&server).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn fence_of_a_restore_succeeds_although_the_response_to_its_write_is_lost() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    server
        .store
        .set_write_fault(WriteFault::LoseResponse("indexes"));
    let request = PageServerRequest::FenceStoredDatabase {
        database: DATABASE,
        version: None,
    };
    server.call(request).await.unwrap();
    assert_eq!(server.store.get_counters().fault_count, 1);
}

#[tokio::test]
async fn rollback_during_the_write_of_an_index_trims_nothing() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(50));
    server.store.set_write_fault(WriteFault::Suspend("indexes"));
    let roll_back_store = async {
        server.store.wait_for_fault().await;
        for path in cluster.list_objects("7/layers").await {
            cluster.store.delete(&path).await.unwrap();
        }
        server.store.set_write_fault(WriteFault::None);
        wait_until("the page server reports the rollback", async || {
            server
                .list_notices()
                .concat()
                .contains("replaced by a copy")
        })
        .await;
    };
    tokio::select! {
        Ok(()) = server.flush_database(generation, Lsn(50)) => panic!("a lost layer was confirmed"),
        () = roll_back_store => {}
    }
    assert_eq!(cluster.get_max_trim_lsn(), Lsn::ZERO);
    assert_eq!(cluster.list_objects("7/indexes").await, []);
}

#[tokio::test]
async fn hung_reads_of_the_last_uploaded_database_block_no_other_write() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(5));
    server.flush_database(generation, Lsn(5)).await.unwrap();
    *server.store.hung_prefix.lock() = Some("7".into());
    write_tombstone(&server).await.unwrap();
}

/// A test's page server runs no periodic exchange.
#[tokio::test]
async fn write_without_a_validation_is_reported_to_the_leader() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    wait_until("the leader has the write", async || {
        write_tombstone(&server).await.unwrap();
        cluster.controller.get_last_write() == Some(StoreWrite::Tombstone(DATABASE))
    })
    .await;
}

/// Uploads some records of the returned reference, and then deletes the database's objects.
async fn upload_and_roll_back(cluster: &Cluster, server: &TestServer) -> Reference {
    let (generation, mut reference) = (cluster.controller.issue_generation(), Reference::new(1));
    cluster.commit_records(DATABASE, &reference.generate_records(5));
    server.flush_database(generation, Lsn(5)).await.unwrap();
    for path in cluster.list_objects("7").await {
        cluster.store.delete(&path).await.unwrap();
    }
    reference
}

#[tokio::test]
async fn slow_listing_hides_no_rollback() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    upload_and_roll_back(&cluster, &server).await;
    *server.store.list_delay.lock() = Some(Duration::from_secs(3));
    let error = write_tombstone(&server).await.unwrap_err();
    assert!(error.contains("replaced by a copy"), "{error}");
}

#[tokio::test]
async fn rollback_is_detected_while_only_bundles_are_written() {
    let cluster = Cluster::start().await;
    // The next layer is due only after `TEST_TIMEOUT`.
    let config = Config {
        upload_interval: Duration::from_secs(2),
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    let mut reference = upload_and_roll_back(&cluster, &server).await;
    cluster.commit_records(DATABASE, &reference.generate_records(1));
    let has_notice = async || {
        server
            .list_notices()
            .concat()
            .contains("replaced by a copy")
    };
    wait_until("the page server reports the rollback", has_notice).await;
}

/// Replaces the server's last index with one of a later generation, as another uploader would.
async fn supersede_last_index(list_delay: Option<Duration>) -> (Cluster, TestServer) {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(5));
    server.flush_database(generation, Lsn(5)).await.unwrap();
    *server.store.list_delay.lock() = list_delay;
    for path in cluster.list_objects("7/indexes").await {
        let new_path = path.as_ref().replace("indexes/1-", "indexes/2-").into();
        assert_ne!(path, new_path);
        cluster.store.rename(&path, &new_path).await.unwrap();
    }
    (cluster, server)
}

#[tokio::test]
async fn superseded_index_is_no_lost_write() {
    let (_cluster, server) = supersede_last_index(None).await;
    assert_eq!(write_tombstone(&server).await, Ok(()));
}

/// Only a listing tells it from a rollback, so writes fail until one succeeds.
#[tokio::test]
async fn superseded_index_is_no_lost_write_while_listings_hang() {
    let (_cluster, server) = supersede_last_index(Some(Duration::from_secs(600))).await;
    let error = write_tombstone(&server).await.unwrap_err();
    assert!(error.contains("timed out"), "{error}");
    *server.store.list_delay.lock() = None;
    assert_eq!(write_tombstone(&server).await, Ok(()));
}

#[tokio::test]
async fn hung_listings_hide_no_rollback() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    upload_and_roll_back(&cluster, &server).await;
    *server.store.list_delay.lock() = Some(Duration::from_secs(600));
    write_tombstone(&server).await.unwrap_err();
    *server.store.list_delay.lock() = None;
    let error = write_tombstone(&server).await.unwrap_err();
    assert!(error.contains("replaced by a copy"), "{error}");
}

#[tokio::test]
async fn hung_reads_of_one_database_do_not_block_the_verification() {
    let cluster = Cluster::start().await;
    let uploader = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(5));
    uploader.flush_database(generation, Lsn(5)).await.unwrap();
    for path in cluster.list_objects("7/indexes").await {
        let copy_path = path.as_ref().replacen('7', "8", 1).into();
        cluster.store.copy(&path, &copy_path).await.unwrap();
    }
    cluster.controller.set_evidence(StoreEvidence {
        recent_uploads: vec![(DATABASE, Lsn(5)), (DatabaseId(8), Lsn(5))],
        ..StoreEvidence::default()
    });
    let server = cluster.start_server(create_config()).await;
    *server.store.hung_prefix.lock() = Some("8".into());
    write_tombstone(&server).await.unwrap();
}
