//! Quiet databases share their uploads, and a restore still finds every record.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::{
    PageServerError, PageServerRequest, PageServerResponse,
};
use tenure_protocol::{DatabaseId, Lsn, Revision};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
use crate::support::store::WriteFault;
use crate::support::{Cluster, DATABASE, OWNER, create_config, wait_until};

const DATABASES: [DatabaseId; 3] = [DATABASE, DatabaseId(8), DatabaseId(9)];
const LAYER_END_LSN: Lsn = Lsn(10);

fn create_bundling_config() -> Config {
    Config {
        upload_interval: Duration::from_millis(50),
        ..create_config()
    }
}

/// Databases with one layer each, on a page server that can write no further layer.
struct Fixture {
    cluster: Cluster,
    generation: Revision,
    references: [Reference; 3],
}

impl Fixture {
    async fn start() -> (Self, TestServer) {
        let cluster = Cluster::start().await;
        let mut server = cluster.start_server(create_bundling_config()).await;
        let generation = cluster.controller.issue_generation();
        let mut references = DATABASES.map(|id| Reference::new(id.0));
        for (id, reference) in DATABASES.into_iter().zip(&mut references) {
            server.source = cluster.get_source(id);
            cluster.commit_records(id, &reference.generate_records(10));
            server
                .flush_database(generation, LAYER_END_LSN)
                .await
                .unwrap();
        }
        server.store.set_write_fault(WriteFault::Suspend("layers"));
        (
            Self {
                cluster,
                generation,
                references,
            },
            server,
        )
    }

    /// Commits to every database, and returns the new records once a bundle has them.
    async fn commit_and_bundle(&mut self) -> Vec<Vec<bytes::Bytes>> {
        let logs = Vec::from_iter(self.references.iter_mut().map(|it| it.generate_records(5)));
        for (id, records) in DATABASES.into_iter().zip(&logs) {
            self.cluster.commit_records(id, records);
        }
        for record in logs.iter().flatten() {
            wait_until("a bundle has the record", async || {
                self.is_bundled(record).await
            })
            .await;
        }
        logs
    }

    async fn list_bundles(&self) -> Vec<Path> {
        let objects = self.cluster.store.list(Some(&"bundles".into()));
        objects
            .map_ok(|object| object.location)
            .try_collect()
            .await
            .unwrap()
    }

    async fn is_bundled(&self, record: &[u8]) -> bool {
        for path in self.list_bundles().await {
            if let Ok(object) = self.cluster.store.get(&path).await
                && object
                    .bytes()
                    .await
                    .unwrap()
                    .windows(record.len())
                    .any(|bytes| bytes == record)
            {
                return true;
            }
        }
        false
    }

    async fn wait_for_bundle_count(&self, count: usize) {
        wait_until("the other bundles are deleted", async || {
            self.list_bundles().await.len() == count
        })
        .await;
    }

    async fn recover_bundles(&self, server: &TestServer) -> Result<(), PageServerError> {
        for path in self.list_bundles().await {
            let name = path.filename().unwrap().to_owned();
            server.call(PageServerRequest::RecoverBundle(name)).await?;
        }
        Ok(())
    }

    /// Checks the databases from `first_index` on, with nothing but the object store.
    async fn check_recovery(&self, first_index: usize) {
        let mut server = self.cluster.start_server(create_config()).await;
        for _ in 0..2 {
            self.recover_bundles(&server).await.unwrap();
        }
        server.source.acceptors.clear();
        for (id, reference) in DATABASES
            .into_iter()
            .zip(&self.references)
            .skip(first_index)
        {
            server.source.database = id;
            server.check_history(reference, 1).await;
        }
    }
}

#[tokio::test]
async fn one_bundle_has_every_record_of_the_quiet_databases() {
    let (mut fixture, server) = Fixture::start().await;
    for _ in 0..3 {
        fixture.commit_and_bundle().await;
    }
    fixture.wait_for_bundle_count(1).await;
    drop(server);
    fixture.cluster.wait_for_trim(LAYER_END_LSN).await;
    assert_eq!(fixture.cluster.get_max_trim_lsn(), LAYER_END_LSN);
    fixture.check_recovery(0).await;
}

#[tokio::test]
async fn bundled_records_get_a_layer_later() {
    let (mut fixture, server) = Fixture::start().await;
    fixture.commit_and_bundle().await;
    server.store.set_write_fault(WriteFault::None);
    fixture.cluster.wait_for_trim(Lsn(15)).await;
    fixture.wait_for_bundle_count(0).await;
    fixture.check_recovery(0).await;
}

#[tokio::test]
async fn the_bundle_of_a_lost_page_server_stays_until_layers_have_all_of_it() {
    let (mut fixture, server) = Fixture::start().await;
    let logs = fixture.commit_and_bundle().await;
    drop(server);
    let mut successor = fixture.cluster.start_server(create_bundling_config()).await;
    for (id, records) in DATABASES.into_iter().zip(logs) {
        if id == DATABASES[2] {
            let list_count = successor.store.get_counters().list_count;
            let has_swept = async || successor.store.get_counters().list_count > list_count + 6;
            wait_until("a sweep has ended", has_swept).await;
            assert!(fixture.is_bundled(&records[4]).await);
        }
        successor.source = fixture.cluster.get_source(id);
        successor
            .flush_database(fixture.generation, Lsn(15))
            .await
            .unwrap();
    }
    fixture.wait_for_bundle_count(0).await;
}

#[tokio::test]
async fn a_bundle_extends_an_index_that_has_some_of_its_records() {
    let (mut fixture, server) = Fixture::start().await;
    fixture.commit_and_bundle().await;
    let other = fixture.cluster.start_server(create_config()).await;
    other
        .flush_database(fixture.generation, Lsn(15))
        .await
        .unwrap();
    fixture.commit_and_bundle().await;
    drop((server, other));
    fixture.check_recovery(0).await;
}

#[tokio::test]
async fn delete_removes_only_that_database_from_the_bundle_of_another_page_server() {
    let (mut fixture, server) = Fixture::start().await;
    let logs = fixture.commit_and_bundle().await;
    drop(server);
    let request = PageServerRequest::Delete {
        database: DATABASE,
        name: "deleted".into(),
        pinned_nonces: Vec::new(),
    };
    let other = fixture.cluster.start_server(create_config()).await;
    other.call(request).await.unwrap();
    let largest_record = logs[0].iter().max_by_key(|record| record.len()).unwrap();
    assert!(!fixture.is_bundled(largest_record).await);
    fixture.check_recovery(1).await;
}

#[tokio::test]
async fn a_bundle_that_lands_after_a_restore_is_not_recovered() {
    let (mut fixture, server) = Fixture::start().await;
    fixture.commit_and_bundle().await;
    drop(server);
    let mut owner = OWNER;
    owner.catalog.epoch = owner.catalog.epoch.next();
    fixture.cluster.set_owner(owner).await;
    let mut server = fixture.cluster.start_server(create_config()).await;
    server.catalog = owner.catalog;
    server.source.acceptors.clear();
    let version = Some((fixture.generation, 1));
    let request = PageServerRequest::FenceStoredDatabase {
        database: DATABASE,
        version,
    };
    server.call(request).await.unwrap();
    fixture.recover_bundles(&server).await.unwrap();
    server.wait_for_upload(LAYER_END_LSN).await;
    assert_eq!(server.get_progress().await.uploaded_lsn, LAYER_END_LSN);
}

#[tokio::test]
async fn a_corrupt_bundle_fails_the_recovery_by_name() {
    let (mut fixture, server) = Fixture::start().await;
    fixture.commit_and_bundle().await;
    fixture.wait_for_bundle_count(1).await;
    let path = fixture.list_bundles().await.remove(0);
    fixture
        .cluster
        .store
        .put(&path, "corrupt".into())
        .await
        .unwrap();
    let error = fixture.recover_bundles(&server).await.unwrap_err();
    assert_eq!(
        error,
        PageServerError::Storage(format!("{path} is corrupt"))
    );
}

#[tokio::test]
async fn many_deletions_read_a_bundle_once() {
    let (mut fixture, server) = Fixture::start().await;
    fixture.commit_and_bundle().await;
    fixture.wait_for_bundle_count(1).await;
    drop(server);
    let other = fixture.cluster.start_server(create_config()).await;
    for database in (100..110).map(DatabaseId) {
        let request = PageServerRequest::Delete {
            database,
            name: "deleted".into(),
            pinned_nonces: Vec::new(),
        };
        other.call(request).await.unwrap();
    }
    match other.call(PageServerRequest::GetStoreUsage).await {
        Ok(PageServerResponse::StoreUsage(usage)) => assert_eq!(usage.read_count, 1),
        response => panic!("unexpected {response:?}"),
    }
}
