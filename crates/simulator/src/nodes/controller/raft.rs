//! Models Raft as a linearizable log of commands.
//!
//! Commands commit in order, after a delay, while the leader has a quorum. A new leader starts with
//! empty planners, and commits a random prefix of its predecessor's pending commands, whose
//! proposers never learn the outcome. The predecessor plans on from its outdated catalog a while.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use tenure_controller::catalog::{Catalog, Command, Outcome, Placement};
use tenure_protocol::Role;

use super::leader::Leader;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::runtime::random::{choose, draw_duration, draw_integer};
use crate::runtime::{NodeIndex, Signal, run_with_timeout, sleep, spawn_on, trace};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

struct Proposal {
    command: Command,
    placement: Option<Placement>,
    sender: oneshot::Sender<Outcome>,
}

#[derive(Default)]
pub struct Raft {
    leader: RefCell<Option<Rc<Leader>>>,
    proposals: RefCell<VecDeque<Proposal>>,
    is_election_requested: Cell<bool>,
    successor: Cell<Option<NodeIndex>>,
    changed: Signal,
}

impl Raft {
    pub(super) fn get_leader(&self) -> Rc<Leader> {
        let leader = self.leader.borrow().clone();
        leader.expect("the first election precedes every other task")
    }

    pub fn get_leader_node(&self) -> NodeIndex {
        self.get_leader().node
    }

    /// Reads the committed catalog.
    pub fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        reader(&self.get_leader().catalog.borrow())
    }

    /// Returns what the Admin API shows for all nodes.
    pub fn list_notices(&self) -> Vec<String> {
        let leader = self.get_leader();
        let (catalog, detector) = (leader.catalog.borrow(), leader.detector.borrow());
        catalog
            .get_nodes()
            .iter()
            .flat_map(|node| detector.list_notices(node))
            .collect()
    }

    pub(super) fn transfer_leadership(&self, successor: NodeIndex) {
        record_event(Event::LeadershipTransferred);
        self.successor.set(Some(successor));
        self.request_election();
    }

    pub fn request_election(&self) {
        self.is_election_requested.set(true);
        self.changed.notify_all();
    }

    /// Returns `None` if the leader changes first. The command may then have committed or not.
    pub async fn propose(&self, command: Command) -> Option<Outcome> {
        let (leader, mut attempt_count) = (self.get_leader(), 0);
        loop {
            attempt_count += 1;
            let reservation =
                self.read_catalog(|catalog| leader.placer.reserve_nodes(catalog, &command));
            let (sender, receiver) = oneshot::channel();
            self.proposals.borrow_mut().push_back(Proposal {
                command: command.clone(),
                placement: reservation.get_placement().cloned(),
                sender,
            });
            self.changed.notify_all();
            match reservation.finish_attempt(receiver.await.ok()?, attempt_count) {
                Some(outcome) => return Some(outcome),
                None if leader.is_deposed.get() => return None,
                None => record_event(Event::PlacementOutdated),
            }
        }
    }

    fn commit_proposal(&self) -> Option<(Outcome, oneshot::Sender<Outcome>)> {
        let Proposal {
            command,
            placement,
            sender,
        } = self.proposals.borrow_mut().pop_front()?;
        let leader = self.get_leader();
        let previous = leader.catalog.borrow().clone();
        let revision = previous.get_revision().next();
        let outcome = (leader.catalog.borrow_mut()).apply_with_placement(
            revision,
            command.clone(),
            placement.as_ref(),
        );
        trace!("revision {revision}: {command:?} => {outcome:?}");
        if outcome.is_ok() {
            let (oracle, catalog) = (&get_cluster().oracle, leader.catalog.borrow());
            oracle.check_catalog_change(&previous, &catalog, &command);
        }
        leader.schedule_consequences(&command);
        Some((outcome, sender))
    }

    fn elect_leader(&self) {
        let mut nodes = get_cluster().list_nodes(Role::Controller);
        nodes.retain(|node| can_reach_majority(*node));
        if nodes.is_empty() {
            return;
        }
        let mut catalog = Catalog::default();
        if let Some(previous) = self.leader.take() {
            catalog.clone_from(&previous.catalog.borrow());
            previous.is_deposed.set(true);
            spawn_on(NodeIndex::ENVIRONMENT, async move {
                sleep(draw_duration(1_000, 2_000_000)).await;
                previous.step_down();
            });
        }
        let successor = self.successor.take().filter(|node| nodes.contains(node));
        let node = successor.unwrap_or_else(|| choose(&nodes));
        trace!("{node} leads");
        self.leader.replace(Some(Leader::start(node, catalog)));
        self.is_election_requested.set(false);
        record_event(Event::LeaderChanged);
        let pending_count = self.proposals.borrow().len();
        for _ in 0..draw_integer(0..=pending_count as u64) {
            self.commit_proposal();
            record_event(Event::ProposalOutcomeLost);
        }
        self.proposals.take();
    }
}

pub(super) fn can_reach_majority(node: NodeIndex) -> bool {
    node.is_running() && !list_reachable_peers(node).is_empty()
}

pub(super) fn draw_quorum_round_trip(node: NodeIndex) -> Duration {
    let (network, peers) = (
        &get_cluster().network,
        list_reachable_peers(node).into_iter(),
    );
    let extra_round_trips = peers.map(|peer| network.draw_extra_round_trip(node, peer));
    network.draw_delay() * 2 + extra_round_trips.min().unwrap_or_default()
}

fn list_reachable_peers(node: NodeIndex) -> Vec<NodeIndex> {
    let cluster = get_cluster();
    let mut peers = cluster.list_nodes(Role::Controller);
    peers.retain(|&peer| {
        peer != node && peer.is_running() && cluster.network.has_round_trip(node, peer)
    });
    peers
}

/// Elects the first leader at once, and returns the task that commits and re-elects.
pub fn run_raft() -> impl Future<Output = ()> {
    let cluster = get_cluster();
    cluster.raft.elect_leader();
    async move {
        let raft = &cluster.raft;
        let needs_election = || raft.is_election_requested.get() || !raft.get_leader().has_quorum();
        loop {
            let has_work = || needs_election() || !raft.proposals.borrow().is_empty();
            run_with_timeout(HEARTBEAT_INTERVAL, raft.changed.wait_until(has_work)).await;
            let batch_size = raft.proposals.borrow().len();
            if needs_election() {
                sleep(draw_duration(50_000, 1_000_000)).await;
                if needs_election() {
                    raft.elect_leader();
                }
            } else if batch_size > 0 {
                let sync_time = draw_duration(100, cluster.scenario.max_sync_time_us);
                sleep(draw_quorum_round_trip(raft.get_leader_node()) + sync_time).await;
                for _ in (0..batch_size).take_while(|_| !needs_election()) {
                    if let Some((outcome, sender)) = raft.commit_proposal() {
                        // The proposer may have timed out.
                        let _ = sender.send(outcome);
                    }
                }
            }
        }
    }
}
