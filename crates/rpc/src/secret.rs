//! The cluster secret, and the keys that are derived from it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tenure_protocol::{ClusterVersion, NodeId, Revision, VersionRange};

use crate::known_versions::{CommittedVersion, KnownVersions};
use crate::tls::TlsIdentity;
use crate::used_peers::UsedPeers;
use crate::{CallerId, ProcessIdentity};

/// Which connections a node requires to use TLS. A connection uses it if either end requires it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TlsPolicy {
    #[default]
    BeyondLoopback,
    Always,
    Never,
}

/// The key that every node of a cluster shares, and what else this node's connections need: its
/// [`TlsPolicy`], its [`CallerId`] and its versions.
#[derive(Clone)]
pub struct ClusterSecret {
    key: Arc<[u8]>,
    pub(crate) tls_identity: TlsIdentity,
    tls_policy: TlsPolicy,
    pub(crate) caller: CallerId,
    /// It is 0 until the node has registered. Clones share it.
    incarnation: Arc<AtomicU64>,
    /// A connection closes once this has changed. Clones share it.
    connection_generation: Arc<AtomicU64>,
    pub(crate) versions: VersionRange,
    pub(crate) known_versions: Arc<KnownVersions>,
    pub(crate) used_peers: Arc<UsedPeers>,
    /// Each session connection that this node relays holds a weak reference. Clones share it.
    pub(crate) session_relay_token: Arc<()>,
}

impl ClusterSecret {
    pub fn new(secret: impl AsRef<[u8]>) -> Self {
        let seed = start_mac(secret.as_ref(), "tls key").finalize();
        Self {
            incarnation: Arc::default(),
            connection_generation: Arc::default(),
            versions: VersionRange::SUPPORTED,
            known_versions: Arc::new(KnownVersions::new()),
            used_peers: Arc::default(),
            session_relay_token: Arc::default(),
            key: secret.as_ref().into(),
            tls_identity: TlsIdentity::derive(&seed.into_bytes().into()),
            tls_policy: TlsPolicy::default(),
            caller: CallerId::default(),
        }
    }

    pub fn with_tls_policy(self, tls_policy: TlsPolicy) -> Self {
        Self { tls_policy, ..self }
    }

    /// Returns a key that only holders of the secret can compute, and that reveals nothing of it.
    pub fn derive_key(&self, purpose: &str, message: &[u8]) -> [u8; 32] {
        self.compute_mac(purpose, message)
            .finalize()
            .into_bytes()
            .into()
    }

    pub fn with_caller(self, caller: CallerId) -> Self {
        Self { caller, ..self }
    }

    pub fn with_versions(self, versions: VersionRange) -> Self {
        Self { versions, ..self }
    }

    pub(crate) fn requires_tls(&self, peer_address: SocketAddr) -> bool {
        match self.tls_policy {
            TlsPolicy::BeyondLoopback => !peer_address.ip().to_canonical().is_loopback(),
            TlsPolicy::Always => true,
            TlsPolicy::Never => false,
        }
    }

    /// Sets the cluster that later connections name. A cluster that is created anew may have the
    /// same key as its predecessor.
    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.known_versions.set_cluster_id(cluster_id);
    }

    pub(crate) fn get_cluster_id(&self) -> u64 {
        self.known_versions.get_cluster_id()
    }

    /// Sets the incarnation that later callers see.
    pub fn set_incarnation(&self, incarnation: Revision) {
        self.incarnation.store(incarnation.0, Ordering::Relaxed);
    }

    /// Returns the nodes that this process has sent its databases' traffic to since the previous call.
    pub fn take_used_peers(&self) -> Vec<NodeId> {
        self.used_peers.take_used()
    }

    /// Closes every open connection at its next keepalive.
    pub fn close_connections(&self) {
        self.connection_generation.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns whether this node relays a gateway's connection to another node.
    pub fn is_relaying_sessions(&self) -> bool {
        Arc::weak_count(&self.session_relay_token) > 0
    }

    pub(crate) fn get_connection_generation(&self) -> u64 {
        self.connection_generation.load(Ordering::Relaxed)
    }

    pub(crate) fn get_identity(&self) -> ProcessIdentity {
        ProcessIdentity {
            node: self.caller,
            cluster_id: self.get_cluster_id(),
            incarnation: Revision(self.incarnation.load(Ordering::Relaxed)),
        }
    }

    /// Makes every connection, also an open one, use the committed `version` if its peer can.
    pub fn raise_cluster_version(&self, version: ClusterVersion) {
        self.record_cluster_version(self.get_cluster_id(), version);
    }

    /// Like [`Self::raise_cluster_version`], for a cluster that this node is about to join.
    pub fn record_cluster_version(&self, cluster_id: u64, version: ClusterVersion) {
        (self.known_versions).record_commit(CommittedVersion::new(version, cluster_id));
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.known_versions.get_version()
    }

    /// Before a registration, [`Self::get_cluster_version`] may return the version of another cluster.
    pub fn find_cluster_version(&self, cluster_id: u64) -> ClusterVersion {
        self.known_versions.find_version(cluster_id)
    }

    pub(crate) fn compute_mac(&self, purpose: &str, message: &[u8]) -> Hmac<Sha256> {
        start_mac(&self.key, purpose).chain_update(message)
    }
}

/// No `purpose` is a prefix of another, so a value for one is useless for the others.
fn start_mac(key: &[u8], purpose: &str) -> Hmac<Sha256> {
    Hmac::<Sha256>::new_from_slice(key)
        .expect("HMAC accepts a key of any length")
        .chain_update(purpose)
}

impl std::fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ClusterSecret")
            .field("tls_policy", &self.tls_policy)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_policy_exempts_only_loopback() {
        let secret = ClusterSecret::new("a secret");
        let requires_tls = |address: &str| secret.requires_tls(address.parse().unwrap());
        let loopback = ["127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"];
        assert_eq!(loopback.map(requires_tls), [false; 3]);
        let remote = ["192.0.2.1:1", "[2001:db8::1]:1", "[::ffff:192.0.2.1]:1"];
        assert_eq!(remote.map(requires_tls), [true; 3]);
    }
}
