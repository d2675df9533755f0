//! A test cluster: three acceptors, a controller, an object store and any number of page servers.

pub mod acceptor;
pub mod controller;
pub mod reference;
pub mod server;
pub mod store;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tenure_page_server::{Config, open_object_store};
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::{CatalogId, DatabaseId, Epoch, Lsn, StoreOwner};
use tenure_rpc::ClusterSecret;

use acceptor::ScriptedAcceptor;
use controller::ScriptedController;
use server::TestServer;
use store::FaultyStore;

pub const DATABASE: DatabaseId = DatabaseId(7);
pub const OWNER: StoreOwner = StoreOwner {
    catalog: CatalogId {
        cluster_id: 1,
        epoch: Epoch::ZERO,
    },
    store_id: 2,
};
/// Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a test watches for something that must not happen.
pub const OBSERVATION_PERIOD: Duration = Duration::from_millis(300);
/// Set it to an `s3://` URL to run the tests against that store instead of a directory.
const OBJECT_STORE_VARIABLE: &str = "TENURE_TEST_OBJECT_STORE";
const SECRET: &str = "the secret of the test cluster";

pub fn create_secret() -> ClusterSecret {
    let secret = ClusterSecret::new(SECRET);
    secret.raise_cluster_version(tenure_protocol::version::ClusterVersion::NEWEST);
    secret
}

/// Uploads happen only on `Flush`, unless a test lowers a limit.
pub fn create_config() -> Config {
    Config {
        upload_interval: Duration::from_hours(1),
        wait_timeout: TEST_TIMEOUT,
        ..Config::default()
    }
}

/// The page server reads even its own layers from the object store.
pub fn create_diskless_config() -> Config {
    Config {
        disk_cache_size: 0,
        ..create_config()
    }
}

pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !is_satisfied().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, wait).await;
    assert!(result.is_ok(), "timed out waiting until {description}");
}

pub struct Cluster {
    pub directory: tempfile::TempDir,
    pub acceptors: Vec<ScriptedAcceptor>,
    pub controller: ScriptedController,
    pub store: Arc<dyn ObjectStore>,
    pub object_directory: Option<PathBuf>,
    /// How much older than it is each object appears to the page servers that start from now on.
    pub object_age: Duration,
}

impl Cluster {
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("secret"), SECRET).unwrap();
        let location = match std::env::var(OBJECT_STORE_VARIABLE) {
            Ok(url) => format!("{url}/{:016x}", rand::random::<u64>()),
            Err(_) => directory.path().join("objects").display().to_string(),
        };
        let store = open_object_store(&location).unwrap();
        let acceptors = futures::future::join_all((1..=3).map(ScriptedAcceptor::start)).await;
        let cluster = Self {
            directory,
            acceptors,
            controller: ScriptedController::start().await,
            store,
            object_age: Duration::ZERO,
            object_directory: Some(PathBuf::from(location)).filter(|path| path.is_dir()),
        };
        cluster.set_owner(OWNER).await;
        cluster
    }

    pub async fn set_owner(&self, owner: StoreOwner) {
        let (path, contents) = (StoreOwner::OBJECT_NAME.into(), owner.to_string());
        self.store.put(&path, contents.into()).await.unwrap();
    }

    /// Starts a page server with an empty disk and its own view of the object store's faults.
    pub async fn start_server(&self, config: Config) -> TestServer {
        TestServer::start(
            self,
            FaultyStore::new(Arc::clone(&self.store), self.object_age),
            config,
        )
        .await
    }

    pub fn get_source(&self, database: DatabaseId) -> LogSource {
        let acceptors = self
            .acceptors
            .iter()
            .map(|acceptor| acceptor.peer.clone())
            .collect();
        LogSource {
            database,
            acceptors,
        }
    }

    pub fn commit_records(&self, database: DatabaseId, records: &[Bytes]) {
        self.acceptors
            .iter()
            .for_each(|acceptor| acceptor.commit_records(database, records));
    }

    /// Returns the highest `Trim` that any acceptor has received.
    pub fn get_max_trim_lsn(&self) -> Lsn {
        self.acceptors
            .iter()
            .map(|acceptor| acceptor.get_trim_lsn(DATABASE))
            .max()
            .unwrap()
    }

    pub async fn wait_for_trim(&self, lsn: Lsn) {
        let is_trimmed = |acceptor: &ScriptedAcceptor| acceptor.get_trim_lsn(DATABASE) >= lsn;
        wait_until("every acceptor has trimmed", async || {
            self.acceptors.iter().all(is_trimmed)
        })
        .await;
    }

    pub fn count_subscriptions(&self) -> usize {
        self.acceptors
            .iter()
            .map(ScriptedAcceptor::count_subscriptions)
            .sum()
    }

    /// Returns the sorted paths of the databases' objects under `prefix`.
    pub async fn list_objects(&self, prefix: &str) -> Vec<Path> {
        let objects = self
            .store
            .list(Some(&prefix.into()))
            .map_ok(|object| object.location);
        let mut paths: Vec<_> = objects.try_collect().await.unwrap();
        paths.retain(|path: &Path| path.as_ref().starts_with(char::is_numeric));
        paths.sort();
        paths
    }
}
