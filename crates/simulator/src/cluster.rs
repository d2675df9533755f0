//! What a run's nodes share: the network, the disks, the catalog's log and the object store.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use tenure_protocol::{DatabaseId, Revision, Role};

use crate::checks::Oracle;
use crate::coverage::Coverage;
use crate::faults::FaultState;
use crate::network::Network;
use crate::nodes::acceptor::Disk;
use crate::nodes::controller::Raft;
use crate::runtime::{NodeIndex, Signal};
use crate::scenario::Scenario;

thread_local! {
    static CLUSTER: RefCell<Option<Rc<Cluster>>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// Nodes register, and the databases are created.
    Setup,
    /// Faults, the operator and clients run.
    Active,
    /// Every fault is undone, and clients finish.
    Healed,
}

pub struct Cluster {
    pub scenario: Scenario,
    pub network: Network,
    pub raft: Raft,
    pub oracle: Oracle,
    pub faults: FaultState,
    pub coverage: RefCell<Coverage>,
    pub databases: RefCell<Vec<DatabaseId>>,
    pub disks: RefCell<BTreeMap<NodeIndex, Disk>>,
    /// The uploaded prefix of each log.
    pub object_store: RefCell<BTreeMap<DatabaseId, Vec<Bytes>>>,
    /// What each registered process answers to a probe.
    pub incarnations: RefCell<BTreeMap<NodeIndex, Revision>>,
    pub nodes: Vec<(NodeIndex, Role)>,
    phase: Cell<Phase>,
    phase_changed: Signal,
}

pub fn get_cluster() -> Rc<Cluster> {
    CLUSTER.with_borrow(|cluster| cluster.clone().expect("a run is in progress"))
}

impl Cluster {
    /// Creates the current thread's cluster. No process runs yet.
    pub fn install(scenario: Scenario) -> Rc<Self> {
        let counts = [
            (Role::Controller, 3),
            (Role::Acceptor, scenario.acceptor_count),
            (Role::PageServer, 2),
            (Role::Compute, scenario.compute_count),
            (Role::Gateway, 2),
        ];
        let create_nodes = |(role, count): (Role, u64)| {
            (1..=count).map(move |number| (NodeIndex::create(&format!("{role}-{number}")), role))
        };
        let cluster = Rc::new(Self {
            network: Network::new(scenario.latency_us),
            scenario,
            raft: Raft::default(),
            oracle: Oracle::default(),
            faults: FaultState::default(),
            coverage: RefCell::default(),
            databases: RefCell::default(),
            disks: RefCell::default(),
            object_store: RefCell::default(),
            incarnations: RefCell::default(),
            nodes: counts.into_iter().flat_map(create_nodes).collect(),
            phase: Cell::new(Phase::Setup),
            phase_changed: Signal::default(),
        });
        CLUSTER.set(Some(cluster.clone()));
        cluster
    }

    pub fn uninstall() {
        CLUSTER.take();
    }

    pub fn list_nodes(&self, role: Role) -> Vec<NodeIndex> {
        let nodes = self.nodes.iter().filter(|(_, other)| *other == role);
        nodes.map(|(node, _)| *node).collect()
    }

    pub fn get_role(&self, node: NodeIndex) -> Option<Role> {
        let entry = self.nodes.iter().find(|(other, _)| *other == node);
        entry.map(|(_, role)| *role)
    }

    /// The nodes of each role are assigned to zones round-robin.
    pub fn get_zone(&self, node: NodeIndex) -> Option<u64> {
        let nodes = self.list_nodes(self.get_role(node)?);
        let index = nodes.iter().position(|other| *other == node)?;
        (index as u64).checked_rem(self.scenario.zone_count)
    }

    pub fn count_zones(&self, nodes: impl IntoIterator<Item = NodeIndex>) -> usize {
        BTreeSet::from_iter(nodes.into_iter().filter_map(|node| self.get_zone(node))).len()
    }

    /// Returns whether the acceptors other than `excluded` are in at least three zones.
    pub fn has_three_zones(&self, excluded: Option<NodeIndex>) -> bool {
        let acceptors = self.list_nodes(Role::Acceptor).into_iter();
        self.count_zones(acceptors.filter(|node| Some(*node) != excluded)) >= 3
    }

    pub fn is_deleted(&self, database: DatabaseId) -> bool {
        (self.raft).read_catalog(|catalog| catalog.get_database(database).is_none())
    }

    pub fn is_active(&self) -> bool {
        self.phase.get() == Phase::Active
    }

    pub fn set_phase(&self, phase: Phase) {
        self.phase.set(phase);
        self.phase_changed.notify_all();
    }

    pub async fn wait_for_phase(&self, phase: Phase) {
        let is_reached = || self.phase.get() >= phase;
        self.phase_changed.wait_until(is_reached).await;
    }
}
