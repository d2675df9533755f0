//! The cluster versions that this process has learned of, and the one that it uses.
//!
//! Controllers on empty directories start a new cluster at their build's newest version. That
//! version must not spread in a cluster that is still being upgraded.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};

use parking_lot::Mutex;
use tenure_protocol::ClusterVersion;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommittedVersion {
    pub version: ClusterVersion,
    /// 0 stands for every cluster.
    pub cluster_id: u64,
}

impl CommittedVersion {
    /// What a process uses until it learns of a commit.
    pub const INITIAL: Self = Self::new(ClusterVersion::OLDEST_SUPPORTED, 0);

    pub const fn new(version: ClusterVersion, cluster_id: u64) -> Self {
        Self {
            version,
            cluster_id,
        }
    }
}

#[derive(Default)]
struct State {
    /// 0 until the node has registered. It uses the newest version of any cluster meanwhile.
    cluster_id: u64,
    versions_by_cluster: BTreeMap<u64, ClusterVersion>,
}

impl State {
    fn find_current(&self) -> CommittedVersion {
        self.find_version(self.cluster_id)
    }

    fn find_version(&self, cluster_id: u64) -> CommittedVersion {
        let applies = |id: u64| cluster_id == 0 || id == 0 || id == cluster_id;
        (self.versions_by_cluster.iter())
            .filter(|(id, _)| applies(**id))
            .map(|(id, version)| CommittedVersion::new(*version, *id))
            .max_by_key(|committed| committed.version)
            .unwrap_or(CommittedVersion::INITIAL)
    }
}

pub(crate) struct KnownVersions {
    state: Mutex<State>,
    /// These two let each message avoid the lock.
    version: AtomicU16,
    update_count: AtomicU64,
}

impl KnownVersions {
    pub fn new() -> Self {
        Self {
            state: Mutex::default(),
            version: CommittedVersion::INITIAL.version.0.into(),
            update_count: AtomicU64::default(),
        }
    }

    pub fn get_version(&self) -> ClusterVersion {
        ClusterVersion(self.version.load(Ordering::Acquire))
    }

    pub fn get_update_count(&self) -> u64 {
        self.update_count.load(Ordering::Relaxed)
    }

    pub fn get_current(&self) -> CommittedVersion {
        self.state.lock().find_current()
    }

    pub fn find_version(&self, cluster_id: u64) -> ClusterVersion {
        self.state.lock().find_version(cluster_id).version
    }

    pub fn get_cluster_id(&self) -> u64 {
        self.state.lock().cluster_id
    }

    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.update_state(|state| state.cluster_id = cluster_id);
    }

    pub fn record_commit(&self, committed: CommittedVersion) {
        // A controller passes through older versions while it applies its log.
        if committed.version < ClusterVersion::OLDEST_SUPPORTED {
            return;
        }
        self.update_state(|state| {
            let version = (state.versions_by_cluster.entry(committed.cluster_id))
                .or_insert(committed.version);
            *version = committed.version.max(*version);
        });
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        let previous = state.find_current();
        update(&mut state);
        let current = state.find_current();
        if current != previous {
            self.update_count.fetch_add(1, Ordering::Relaxed);
            self.version.store(current.version.0, Ordering::Release);
        }
        if current.version != previous.version {
            tracing::info!("using cluster version {}", current.version);
        }
    }
}
