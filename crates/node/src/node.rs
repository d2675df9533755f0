//! One process's identity in the cluster.

mod hung_syncs;
mod other_cluster;
mod registration;
mod store_link;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use metrics_exporter_prometheus::PrometheusHandle;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tenure_protocol::messages::controller::{ControllerError, ControllerRequest};
use tenure_protocol::messages::links::{LinkCheckService, NetworkPath, PingService};
use tenure_protocol::messages::probe::{
    LiveGateways, NodeLoad, Probe, ProbeResponse, ProbeService, TrustDiskResponse, TrustDiskService,
};
use tenure_protocol::{
    Build, CatalogId, ClusterVersion, NodeId, Peer, Revision, Role, ServiceKind, UnsupportedVersion,
};
use tenure_rpc::{ClusterSecret, Incoming, Listener};
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use self::hung_syncs::SyncTimer;
use crate::build::get_build;
use crate::links::Links;
use crate::monitoring::{install_recorder, serve_monitoring};
use crate::{
    ControllerClient, NodeError, NodeOptions, NodeSockets, OperatorChannel, register_listener,
};

/// Clones share their state, on any thread.
#[derive(Clone, Debug)]
pub struct Node {
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    options: NodeOptions,
    role: Role,
    peer: Peer,
    secret: ClusterSecret,
    incarnation: watch::Sender<Option<Revision>>,
    /// Unlike `incarnation`, it outlasts a refusal.
    last_incarnation: Mutex<Revision>,
    /// The catalog that recorded the latest registration.
    catalog_id: Arc<Mutex<Option<CatalogId>>>,
    live_gateways: watch::Sender<LiveGateways>,
    /// The incarnation that the latest probe expected.
    probed_incarnation: watch::Sender<Revision>,
    links: Arc<Links>,
    leader_path: Arc<Mutex<Option<NetworkPath>>>,
    is_recovering: AtomicBool,
    store_answered_at: Mutex<Option<Instant>>,
    operator_channel: OperatorChannel,
    is_draining: AtomicBool,
    is_stopping: AtomicBool,
    is_disk_hung: AtomicBool,
    is_disk_full: AtomicBool,
    /// Set while another process has this node's id.
    has_successor: AtomicBool,
    /// Set by each probe from this node's own cluster.
    is_probed_by_own_cluster: AtomicBool,
    has_served_database: AtomicBool,
    /// The build of a replaced process that still serves sessions, if it is older than this one.
    predecessor_build: Mutex<Option<Build>>,
    /// Set while a process of an unknown build may take over from this one.
    is_being_replaced: AtomicBool,
    load_source: OnceLock<Arc<dyn LoadSource>>,
    recorder: Option<PrometheusHandle>,
}

/// What a process needs to continue another's incarnation without registering.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeState {
    incarnation: Option<Revision>,
    build: Option<Build>,
    cluster_version: Option<ClusterVersion>,
    catalog_id: Option<CatalogId>,
    live_gateways: LiveGateways,
    is_draining: bool,
}

/// Supplies the load that probes report.
pub trait LoadSource: std::fmt::Debug + Send + Sync {
    fn measure_load(&self) -> NodeLoad;
}

impl Node {
    pub async fn bind(
        options: &NodeOptions,
        role: Role,
    ) -> Result<(Self, NodeListener), NodeError> {
        let sockets = NodeSockets::bind(options).await?;
        let node = Self::new(options, role, &sockets)?;
        Ok((node.clone(), node.start_listener(&sockets)?))
    }

    /// Returns a node that accepts no connection before [`Self::start_listener`].
    pub fn new(
        options: &NodeOptions,
        role: Role,
        sockets: &NodeSockets,
    ) -> Result<Self, NodeError> {
        let secret = options.read_secret()?;
        let local_address = sockets.node.local_addr().map_err(NodeError::Socket)?;
        let recorder = sockets.monitoring.is_some().then(install_recorder);
        let address = match &options.advertise {
            Some(address) => address.into(),
            None if local_address.ip().is_unspecified() => {
                return Err(NodeError::MissingAdvertise(options.listen.clone()));
            }
            None => local_address.to_string().into(),
        };
        let shared = Arc::new(Shared {
            options: options.clone(),
            role,
            peer: Peer {
                id: options.node_id.as_str().into(),
                address,
            },
            links: Links::new(&secret),
            leader_path: Arc::default(),
            secret,
            incarnation: watch::Sender::default(),
            last_incarnation: Mutex::default(),
            catalog_id: Arc::default(),
            live_gateways: watch::Sender::default(),
            probed_incarnation: watch::Sender::default(),
            operator_channel: OperatorChannel::default(),
            store_answered_at: Mutex::default(),
            is_recovering: AtomicBool::new(role == Role::Acceptor),
            is_draining: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            is_disk_hung: AtomicBool::new(false),
            is_disk_full: AtomicBool::new(false),
            has_successor: AtomicBool::new(false),
            is_probed_by_own_cluster: AtomicBool::new(false),
            has_served_database: AtomicBool::new(false),
            predecessor_build: Mutex::default(),
            is_being_replaced: AtomicBool::new(false),
            load_source: OnceLock::new(),
            recorder: recorder.transpose()?,
        });
        Ok(Self { shared })
    }

    pub fn start_listener(&self, sockets: &NodeSockets) -> Result<NodeListener, NodeError> {
        let mut tasks = JoinSet::new();
        let rounds = Arc::clone(self.get_links()).run_rounds();
        tasks.spawn(async { match rounds.await {} });
        if let (Some(socket), Some(recorder)) = (&sockets.monitoring, &self.shared.recorder) {
            let listener = register_listener(socket)?;
            tasks.spawn(serve_monitoring(listener, recorder.clone(), self.clone()));
        }
        Ok(NodeListener {
            listener: Listener::new(register_listener(&sockets.node)?, self.get_secret().clone()),
            node: self.clone(),
            tasks,
        })
    }

    pub fn export_state(&self) -> NodeState {
        NodeState {
            incarnation: self.get_incarnation(),
            build: Some(self.get_oldest_build()),
            cluster_version: Some(self.shared.secret.get_cluster_version()),
            catalog_id: self.get_catalog_id(),
            live_gateways: self.shared.live_gateways.borrow().clone(),
            is_draining: self.is_draining(),
        }
    }

    pub fn import_state(&self, state: NodeState) -> Result<(), UnsupportedVersion> {
        if let Some(catalog_id) = state.catalog_id {
            self.shared.secret.set_cluster_id(catalog_id.cluster_id);
        }
        if let Some(version) = state.cluster_version {
            get_build().versions.check_version(version)?;
            self.shared.secret.raise_cluster_version(version);
        }
        *self.shared.catalog_id.lock() = state.catalog_id;
        let is_older = |build: &Build| build.versions.newest < get_build().versions.newest;
        *self.shared.predecessor_build.lock() = state.build.filter(is_older);
        self.set_incarnation(state.incarnation);
        self.bind_to_cluster();
        self.shared.live_gateways.send_replace(state.live_gateways);
        (self.shared.is_draining).store(state.is_draining, Ordering::SeqCst);
        Ok(())
    }

    /// The replaced process has no session left, so its build no longer limits the cluster version.
    pub fn clear_predecessor_build(&self) {
        *self.shared.predecessor_build.lock() = None;
    }

    /// While it is set, probes report no version above the cluster's, since the successor may be a
    /// rollback.
    pub fn set_being_replaced(&self, is_being_replaced: bool) {
        (self.shared.is_being_replaced).store(is_being_replaced, Ordering::SeqCst);
    }

    /// Call it after [`Self::set_being_replaced`]. It returns once this node has the cluster's version, and
    /// that cannot rise during the replacement.
    pub async fn confirm_cluster_version(&self) -> Result<(), ControllerError> {
        if self.shared.secret.get_cluster_version() < get_build().versions.newest {
            // The leader answers a gateway only once the catalog has its reported build.
            let client = self.create_controller_client();
            client.call(&ControllerRequest::GetCatalogId).await?;
        }
        Ok(())
    }

    fn get_reported_build(&self) -> Build {
        let mut build = self.get_oldest_build();
        if self.shared.is_being_replaced.load(Ordering::SeqCst) {
            let (versions, version) = (build.versions, self.shared.secret.get_cluster_version());
            build.versions.newest = version.clamp(versions.oldest, versions.newest);
        }
        build
    }

    fn get_oldest_build(&self) -> Build {
        let predecessor_build = self.shared.predecessor_build.lock();
        predecessor_build.as_ref().unwrap_or(get_build()).clone()
    }

    pub fn get_peer(&self) -> &Peer {
        &self.shared.peer
    }

    pub fn get_secret(&self) -> &ClusterSecret {
        &self.shared.secret
    }

    /// Returns a client with its own connections. Each shard creates one.
    pub fn create_controller_client(&self) -> ControllerClient {
        let mut client =
            ControllerClient::new(&self.shared.options.controllers, &self.shared.secret);
        client.catalog_id = Arc::clone(&self.shared.catalog_id);
        client.latest_path = Arc::clone(&self.shared.leader_path);
        client.links = Some(Arc::clone(self.get_links()));
        client
    }

    /// Returns `None` until this node has registered.
    pub fn get_catalog_id(&self) -> Option<CatalogId> {
        *self.shared.catalog_id.lock()
    }

    pub fn get_operator_channel(&self) -> &OperatorChannel {
        &self.shared.operator_channel
    }

    pub fn get_incarnation(&self) -> Option<Revision> {
        *self.shared.incarnation.borrow()
    }

    fn set_incarnation(&self, incarnation: Option<Revision>) {
        if let Some(incarnation) = incarnation {
            *self.shared.last_incarnation.lock() = incarnation;
        }
        self.shared
            .secret
            .set_incarnation(incarnation.unwrap_or_default());
        self.shared.incarnation.send_replace(incarnation);
    }

    pub fn watch_incarnation(&self) -> watch::Receiver<Option<Revision>> {
        self.shared.incarnation.subscribe()
    }

    /// Follows the controller's list of gateways.
    pub fn watch_live_gateways(&self) -> watch::Receiver<LiveGateways> {
        self.shared.live_gateways.subscribe()
    }

    pub fn get_links(&self) -> &Arc<Links> {
        &self.shared.links
    }

    /// Sets what probes report. An acceptor starts as recovering, and other roles do not.
    pub fn set_recovering(&self, is_recovering: bool) {
        self.shared
            .is_recovering
            .store(is_recovering, Ordering::Relaxed);
    }

    /// Sets what probes report.
    pub fn set_disk_full(&self, is_full: bool) {
        self.shared.is_disk_full.store(is_full, Ordering::Relaxed);
    }

    /// Only the first call has an effect.
    pub fn set_load_source(&self, source: Arc<dyn LoadSource>) {
        let _ = self.shared.load_source.set(source);
    }

    /// Returns whether the newest probe said that this node is draining.
    pub fn is_draining(&self) -> bool {
        self.shared.is_draining.load(Ordering::SeqCst)
    }

    /// Fails the readiness check from now on, because the process is about to exit.
    pub fn mark_stopping(&self) {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
    }

    pub fn is_stopping(&self) -> bool {
        self.shared.is_stopping.load(Ordering::SeqCst)
    }

    /// Returns the reason why this node should get no new work, if there is one.
    pub(crate) fn check_readiness(&self) -> Result<(), &'static str> {
        if self.get_incarnation().is_none() {
            Err("not registered")
        } else if self.has_successor() {
            Err("superseded by another process")
        } else if self.shared.is_disk_hung.load(Ordering::SeqCst) {
            Err("waiting for its disk")
        } else if self.shared.is_recovering.load(Ordering::Relaxed) {
            Err("recovering")
        } else if self.is_stopping() {
            Err("stopping")
        } else if self.is_draining() {
            Err("draining")
        } else if self.get_links().is_cut_off_from_all_peers() {
            Err("cut off from every compute node")
        } else {
            Ok(())
        }
    }

    /// Ignores a probe for a node that had this address before.
    fn apply_probe(
        &self,
        Probe {
            live_gateways,
            is_draining,
            recipient,
            link_plan,
            directory,
        }: Probe,
    ) {
        if let Some((id, incarnation)) = recipient {
            if id != self.shared.peer.id {
                return;
            }
            self.shared.probed_incarnation.send_replace(incarnation);
            if let Some(directory) = directory {
                self.get_links().set_directory(directory);
            }
            if let Some(plan) = link_plan {
                self.get_links().set_plan(plan);
            }
        }
        self.shared.live_gateways.send_if_modified(|current| {
            let is_newer = live_gateways.revision > current.revision;
            if is_newer {
                *current = live_gateways;
                self.shared.is_draining.store(is_draining, Ordering::SeqCst);
            }
            is_newer
        });
    }

    fn answer_probe(&self, probe: Probe) -> ProbeResponse {
        self.apply_probe(probe);
        ProbeResponse {
            incarnation: self
                .get_incarnation()
                .filter(|_| !self.shared.is_disk_hung.load(Ordering::SeqCst)),
            is_disk_full: self.shared.is_disk_full.load(Ordering::Relaxed),
            is_recovering: self.shared.is_recovering.load(Ordering::Relaxed),
            load: self
                .shared
                .load_source
                .get()
                .map(|source| source.measure_load()),
            notices: self.shared.operator_channel.list_notices(),
            abnormal_links: self.list_abnormal_links(),
            scheduling_delay: self.get_links().get_scheduling_delay(),
            build: self.get_reported_build(),
            directory_revision: (self.get_links().get_directory_revision())
                .min(self.shared.live_gateways.borrow().revision),
        }
    }

    fn trust_disk(&self, id: &NodeId) -> TrustDiskResponse {
        match *id == self.shared.peer.id {
            true => self.shared.operator_channel.trust_disk(),
            false => TrustDiskResponse::OtherNode,
        }
    }
}

/// Dropping it closes the port and ends the probes, so the node counts as dead.
#[derive(Debug)]
pub struct NodeListener {
    listener: Listener,
    node: Node,
    tasks: JoinSet<()>,
}

impl NodeListener {
    /// Returns the next connection that is for the role itself. Cancellation loses none.
    pub async fn accept(&mut self) -> Incoming {
        loop {
            let incoming = self.listener.accept().await;
            let (node, connections) = (self.node.clone(), &mut self.tasks);
            while connections.try_join_next().is_some() {}
            match incoming.get_service() {
                ServiceKind::Probe => {
                    let is_own_cluster = !incoming.is_from_other_cluster();
                    let answer_probe = move |probe| {
                        (node.shared.is_probed_by_own_cluster)
                            .fetch_or(is_own_cluster, Ordering::Relaxed);
                        std::future::ready(node.answer_probe(probe))
                    };
                    connections.spawn(incoming.serve_calls::<ProbeService, _>(answer_probe));
                }
                ServiceKind::TrustDisk => {
                    let trust_disk = move |id| std::future::ready(node.trust_disk(&id));
                    connections.spawn(incoming.serve_calls::<TrustDiskService, _>(trust_disk));
                }
                ServiceKind::Ping => {
                    let answer_ping =
                        move |()| std::future::ready(node.get_links().get_scheduling_delay());
                    connections.spawn(incoming.serve_calls::<PingService, _>(answer_ping));
                }
                ServiceKind::LinkCheck => {
                    let check_links = move |peers| Arc::clone(node.get_links()).check_links(peers);
                    connections.spawn(incoming.serve_calls::<LinkCheckService, _>(check_links));
                }
                ServiceKind::Relay => drop(connections.spawn(incoming.serve_relay())),
                // A restore calls the other services across clusters, so they check each request.
                service @ (ServiceKind::Append
                | ServiceKind::LogFeed
                | ServiceKind::Session
                | ServiceKind::Handoff
                | ServiceKind::ComputeControl
                | ServiceKind::GatewayControl)
                    if incoming.is_from_other_cluster() =>
                {
                    tracing::debug!(?service, "refused a node of another cluster");
                }
                // Raft decides by itself which process is a controller, and which of them leads.
                _ if node.shared.role != Role::Controller && node.has_successor() => {}
                _ => return incoming,
            }
        }
    }
}
