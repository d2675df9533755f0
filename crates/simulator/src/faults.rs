//! Injects faults at random times, and right after the protocol steps whose windows are too short
//! for a random time to hit. Each fault is a task that undoes it later, at the latest on healing.
//!
//! Only one running acceptor at a time, or one of three zones, lacks data that it once had. Another
//! acceptor may be destroyed as well, which exceeds the fault model: a log may then wait forever, but
//! must stay safe.

mod handoff;
mod identity;
mod zones;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_protocol::Role;
use tenure_protocol::messages::controller::ControllerRequest;

use crate::cluster::{Phase, get_cluster};
use crate::coverage::{Event, record_event};
use crate::network::{Slowdown, break_connection, call_node};
use crate::nodes::{kill_process, start_process};
use crate::runtime::random::{choose, draw_bool, draw_duration};
use crate::runtime::{
    NodeIndex, ProcessState, get_current_node, run_with_timeout, sleep, spawn, spawn_on, trace,
};

/// Longer than the silence after which the controller revokes a gateway.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(70);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Pause,
    Kill,
    /// The process dies without closing its connections, and its unsynced writes may be lost.
    PowerLoss,
    /// Every node, or every node of one role, loses power.
    CorrelatedPowerLoss,
    /// An acceptor restarts on an empty, outdated or corrupt disk.
    DamageDisk,
    /// A zone loses power, pauses or is cut off, usually until its acceptors expire.
    InterruptZone,
    /// One of at least three zones loses every disk, and returns empty.
    DestroyZone,
    /// An acceptor never returns.
    DestroyAcceptor,
    /// An acceptor starts on an empty disk while its previous process keeps its connections.
    SupersedeAcceptor,
    /// Two acceptors restart at each other's address.
    SwapAddresses,
    /// Blocks one or both directions between a node and some others.
    Partition,
    /// Cuts a writer's node off with some gateways and acceptors, long enough for a failover.
    SplitCluster,
    /// A candidate serves briefly, unknown to its predecessor and the controllers, and then dies.
    LoseServingCandidate,
    /// In a handoff, an acceptor restarts on an outdated disk while the writer cannot reach another.
    RestartInHandoff,
    /// Cuts a gateway off from the controllers until they revoke it.
    IsolateGateway,
    /// Delays or loses the packets between a node and some others, for long enough to be noticed.
    SlowLinks,
    BreakConnection,
    DelayMessages,
    /// Loses and duplicates calls.
    DisruptCalls,
    /// Loses, duplicates and reorders messages between writers and acceptors.
    DisruptAppends,
    ChangeLeader,
    JumpClock,
    /// Clients cancel requests, or disconnect during them.
    InterruptRequest,
}

impl FaultKind {
    pub const ALL: &[Self] = &[
        Self::Pause,
        Self::Kill,
        Self::PowerLoss,
        Self::CorrelatedPowerLoss,
        Self::DamageDisk,
        Self::InterruptZone,
        Self::DestroyZone,
        Self::DestroyAcceptor,
        Self::SupersedeAcceptor,
        Self::SwapAddresses,
        Self::Partition,
        Self::SplitCluster,
        Self::LoseServingCandidate,
        Self::RestartInHandoff,
        Self::IsolateGateway,
        Self::SlowLinks,
        Self::BreakConnection,
        Self::DelayMessages,
        Self::DisruptCalls,
        Self::DisruptAppends,
        Self::ChangeLeader,
        Self::JumpClock,
        Self::InterruptRequest,
    ];
}

#[derive(Default)]
pub struct FaultState {
    pub destroyed_acceptor: Cell<Option<NodeIndex>>,
    /// The acceptors whose disks the last damage affected: one, or those of one zone.
    pub damaged_acceptors: RefCell<Vec<NodeIndex>>,
    /// The subset of `damaged_acceptors` that has yet to recover.
    unrecovered_acceptors: RefCell<Vec<NodeIndex>>,
    is_zone_interrupted: Cell<bool>,
    last_expired_zone: Cell<Option<u64>>,
    /// Set while a fault may outlast the scenario's duration.
    pub is_gateway_isolated: Cell<bool>,
}

impl FaultState {
    /// Returns false if another acceptor has yet to recover from its damage.
    fn reserve_damage(&self, nodes: &[NodeIndex]) -> bool {
        let is_covered = |node: &NodeIndex| nodes.contains(node) || !self.is_outdated(*node);
        let is_allowed = self.unrecovered_acceptors.borrow().iter().all(is_covered);
        if is_allowed {
            self.damaged_acceptors.replace(nodes.to_vec());
            self.unrecovered_acceptors.replace(nodes.to_vec());
        }
        is_allowed
    }

    pub fn record_recovery(&self, node: NodeIndex) {
        (self.unrecovered_acceptors.borrow_mut()).retain(|other| *other != node);
    }

    /// Returns whether the acceptor may lack data which it once had, and is not destroyed.
    pub fn is_outdated(&self, node: NodeIndex) -> bool {
        self.unrecovered_acceptors.borrow().contains(&node)
            && Some(node) != self.destroyed_acceptor.get()
    }
}

pub async fn inject_random_faults() {
    let cluster = get_cluster();
    let interval_us = cluster.scenario.max_fault_interval_us;
    while cluster.is_active() {
        sleep(draw_duration(interval_us / 64, interval_us)).await;
        spawn(inject_fault(choose_node()));
    }
}

/// Sometimes follows `event` with a fault of the current node or another.
pub fn inject_after_event(event: Event) {
    use Event::*;
    let cluster = get_cluster();
    if event == FinalStateReceived
        && cluster.is_active()
        && cluster
            .scenario
            .faults
            .contains(&FaultKind::LoseServingCandidate)
        && draw_bool(30)
    {
        return lose_serving_candidate(get_current_node());
    }
    if matches!(event, HandoffTermRequested | FinalStateReceived)
        && cluster.is_active()
        && cluster
            .scenario
            .faults
            .contains(&FaultKind::RestartInHandoff)
        && draw_bool(20)
    {
        return handoff::restart_acceptor(get_current_node(), event);
    }
    let can_pause = cluster.is_active() && cluster.scenario.faults.contains(&FaultKind::Pause);
    if event == LateReadFinished && can_pause && draw_bool(30) {
        // The read's transaction then stays in transit.
        let gateway = choose(&cluster.list_nodes(Role::Gateway));
        return spawn_on(NodeIndex::ENVIRONMENT, pause_node(gateway));
    }
    let percent = match event {
        FinalStateSent
        | FinalStateReceived
        | ThawRecordAppended
        | CandidateContested
        | LateTransactionMoved
        | SentTransactionCommitted => 200,
        HandoffTermIssued
        | Frozen
        | WriteLockMoved
        | WriterElected
        | ReelectedInPlace
        | WriterStopped
        | Woken
        | Sealed
        | FailedOver
        | JointMembershipEntered
        | JointMembershipCompleted
        | SealedMembershipSwapped
        | RecoveredFromLiveWriter
        | RecoveredByElection => 50,
        RecordAppended => 10,
        _ => 0,
    };
    if cluster.is_active() && draw_bool(percent * cluster.scenario.targeted_fault_percent / 100) {
        let node = Some(get_current_node()).filter(|it| *it != NodeIndex::ENVIRONMENT);
        let node = node.filter(|_| draw_bool(50)).unwrap_or_else(choose_node);
        let max_delay_us = cluster.scenario.latency_us * 8 + cluster.scenario.max_sync_time_us;
        spawn_on(NodeIndex::ENVIRONMENT, async move {
            if draw_bool(70) {
                sleep(draw_duration(10, max_delay_us)).await;
            }
            inject_fault(node).await;
        });
    }
}

/// Sometimes delivers `request` again so late that its sender may have restarted since.
pub fn inject_late_request(request: &ControllerRequest) {
    let (cluster, request) = (get_cluster(), request.clone());
    if cluster.scenario.faults.contains(&FaultKind::DisruptCalls) && draw_bool(5) {
        spawn_on(NodeIndex::ENVIRONMENT, async move {
            sleep(draw_duration(500_000, 8_000_000)).await;
            if cluster.is_active() {
                call_node(cluster.raft.get_leader_node(), request, Duration::ZERO).await;
            }
        });
    }
}

fn choose_node() -> NodeIndex {
    use Role::*;
    let cluster = get_cluster();
    let roles = [
        Compute, Compute, Compute, Acceptor, Acceptor, Acceptor, Gateway, Controller, PageServer,
    ];
    match choose(&roles) {
        Controller if draw_bool(70) => cluster.raft.get_leader_node(),
        Compute if draw_bool(70) => choose_writer_node(),
        role => choose(&cluster.list_nodes(role)),
    }
}

/// Returns the node of a writer or candidate, or any compute node if the database is stopped.
fn choose_writer_node() -> NodeIndex {
    let cluster = get_cluster();
    let database = choose(&cluster.databases.borrow());
    let nodes = cluster.raft.read_catalog(|catalog| {
        let instances = catalog
            .get_entry(database)?
            .get_assignment()?
            .iter_instances();
        Some(
            instances
                .map(|it| NodeIndex::from(&it.location.node.id))
                .collect(),
        )
    });
    choose(&nodes.unwrap_or_else(|| cluster.list_nodes(Role::Compute)))
}

async fn inject_fault(node: NodeIndex) {
    let cluster = get_cluster();
    let (network, faults) = (&cluster.network, &cluster.scenario.faults);
    if faults.is_empty() || !cluster.is_active() {
        return;
    }
    let kind = choose(faults);
    trace!("fault {kind:?} on {node}");
    match kind {
        FaultKind::Pause => pause_node(node).await,
        FaultKind::Kill => restart_node(node, ProcessState::Exited).await,
        FaultKind::PowerLoss => restart_node(node, ProcessState::PoweredOff).await,
        FaultKind::CorrelatedPowerLoss if draw_bool(30) => {
            let only_role = cluster.get_role(node).filter(|_| draw_bool(70));
            for &(node, role) in &cluster.nodes {
                if only_role.is_none_or(|only_role| only_role == role) {
                    spawn(restart_node(node, ProcessState::PoweredOff));
                }
            }
        }
        FaultKind::DamageDisk => damage_disk(choose(&cluster.list_nodes(Role::Acceptor))).await,
        FaultKind::InterruptZone => zones::interrupt_zones().await,
        FaultKind::DestroyZone => zones::destroy_zone().await,
        FaultKind::DestroyAcceptor => destroy_acceptor(node),
        FaultKind::SupersedeAcceptor => identity::supersede_acceptor(node).await,
        FaultKind::SwapAddresses => identity::swap_addresses(node),
        FaultKind::Partition => partition_nodes(&[node], &draw_peers(node), wait_for_undo()).await,
        FaultKind::SlowLinks => slow_down_links(node).await,
        FaultKind::SplitCluster => split_cluster().await,
        FaultKind::IsolateGateway if draw_bool(5) => isolate_gateway().await,
        FaultKind::BreakConnection => break_connection(node),
        FaultKind::DelayMessages => raise_percentage(&network.delay_percent).await,
        FaultKind::DisruptCalls => raise_percentage(&network.call_fault_percent).await,
        FaultKind::DisruptAppends => raise_percentage(&network.stream_fault_percent).await,
        FaultKind::ChangeLeader => cluster.raft.request_election(),
        FaultKind::JumpClock => node.advance_clock(draw_duration(10_000, 100_000_000)),
        _ => {}
    }
}

async fn pause_node(node: NodeIndex) {
    pause_node_until(node, wait_for_undo()).await;
}

async fn pause_node_until(node: NodeIndex, undo: impl Future) {
    if !node.is_running() {
        return;
    }
    trace!("{node} pauses");
    node.pause();
    let transition_count = node.get_transition_count();
    undo.await;
    if node.get_transition_count() == transition_count {
        trace!("{node} resumes");
        node.start();
    }
}

async fn wait_for_undo() {
    let cluster = get_cluster();
    let max_duration_us = cluster.scenario.max_fault_duration_us;
    let duration = draw_duration(max_duration_us / 64, max_duration_us);
    run_with_timeout(duration, cluster.wait_for_phase(Phase::Healed)).await;
}

async fn raise_percentage(percentage: &Cell<u64>) {
    percentage.set(choose(&[2, 10, 30]));
    wait_for_undo().await;
    percentage.set(0);
}

fn draw_peers(node: NodeIndex) -> Vec<NodeIndex> {
    let (cluster, percent) = (get_cluster(), choose(&[20, 50, 100]));
    let others = cluster.nodes.iter().map(|(other, _)| *other);
    others
        .filter(|it| *it != node && draw_bool(percent))
        .collect()
}

fn draw_directions(nodes: &[NodeIndex], others: &[NodeIndex]) -> Vec<(NodeIndex, NodeIndex)> {
    let (is_outbound, is_inbound) = choose(&[(true, false), (false, true), (true, true)]);
    let mut directions = Vec::new();
    for &node in nodes {
        for &other in others {
            directions.extend(is_outbound.then_some((node, other)));
            directions.extend(is_inbound.then_some((other, node)));
        }
    }
    directions
}

async fn slow_down_links(node: NodeIndex) {
    let (cluster, directions) = (get_cluster(), draw_directions(&[node], &draw_peers(node)));
    let slowdown = Slowdown {
        delay: draw_duration(1_000, 450_000),
        loss_percent: choose(&[0, 10]),
    };
    trace!("{slowdown:?}");
    cluster.network.set_slowdown(&directions, Some(slowdown));
    run_with_timeout(
        draw_duration(2_000_000, 8_000_000),
        cluster.wait_for_phase(Phase::Healed),
    )
    .await;
    cluster.network.set_slowdown(&directions, None);
}

async fn partition_nodes(nodes: &[NodeIndex], others: &[NodeIndex], undo: impl Future) {
    let (network, directions) = (&get_cluster().network, draw_directions(nodes, others));
    let describe = |(from, to): &(NodeIndex, NodeIndex)| format!("{from} -> {to}");
    trace!(
        "blocked {:?}",
        Vec::from_iter(directions.iter().map(describe))
    );
    network.block(&directions);
    undo.await;
    trace!(
        "unblocked {:?}",
        Vec::from_iter(directions.iter().map(describe))
    );
    network.unblock(&directions);
}

async fn split_cluster() {
    let cluster = get_cluster();
    let writer_node = choose_writer_node();
    let (mut minority, mut majority) = (Vec::new(), Vec::new());
    for &(node, role) in &cluster.nodes {
        let percent = match role {
            Role::Gateway => 50,
            Role::Acceptor => 25,
            _ => 0,
        };
        match node == writer_node || draw_bool(percent) {
            true => minority.push(node),
            false => majority.push(node),
        }
    }
    let duration = draw_duration(1_000_000, 8_000_000);
    let undo = run_with_timeout(duration, cluster.wait_for_phase(Phase::Healed));
    partition_nodes(&minority, &majority, undo).await;
}

fn lose_serving_candidate(node: NodeIndex) {
    let cluster = get_cluster();
    let others = [Role::Compute, Role::Controller].map(|role| cluster.list_nodes(role));
    let directions = Vec::from_iter(others.concat().into_iter().map(|other| (node, other)));
    trace!("fault LoseServingCandidate on {node}");
    cluster.network.block(&directions);
    spawn_on(NodeIndex::ENVIRONMENT, async move {
        sleep(draw_duration(2_000, 200_000)).await;
        spawn(restart_node(
            node,
            choose(&[ProcessState::Exited, ProcessState::PoweredOff]),
        ));
        sleep(Duration::from_secs(2)).await;
        cluster.network.unblock(&directions);
    });
}

async fn isolate_gateway() {
    let cluster = get_cluster();
    let is_isolated = &cluster.faults.is_gateway_isolated;
    if !is_isolated.replace(true) {
        let node = choose(&cluster.list_nodes(Role::Gateway));
        let mut others = cluster.list_nodes(Role::Controller);
        if draw_bool(50) {
            others.extend(cluster.list_nodes(Role::Compute));
        }
        partition_nodes(&[node], &others, sleep(LONG_FAULT_DURATION)).await;
        is_isolated.set(false);
    }
}

async fn restart_node(node: NodeIndex, state: ProcessState) {
    stop_node_until(node, state, wait_for_undo()).await;
}

async fn stop_node_until(node: NodeIndex, state: ProcessState, undo: impl Future) {
    let cluster = get_cluster();
    if !node.has_process() {
        return;
    }
    trace!("{node} stops: {state:?}");
    kill_process(node, state);
    if state == ProcessState::PoweredOff
        && let Some(disk) = cluster.disks.borrow_mut().get_mut(&node)
    {
        disk.lose_power();
    }
    undo.await;
    trace!("{node} restarts");
    start_process(node);
}

async fn damage_disk(node: NodeIndex) {
    let cluster = get_cluster();
    if !node.has_process() || !cluster.faults.reserve_damage(&[node]) {
        return;
    }
    kill_process(node, ProcessState::Exited);
    if let Some(disk) = cluster.disks.borrow_mut().get_mut(&node) {
        disk.lose_power();
        let event = choose(&[
            Event::DiskEmptied,
            Event::DiskRolledBack,
            Event::DiskCorrupted,
        ]);
        trace!("{node} stops: {event:?}");
        match event {
            Event::DiskEmptied => disk.logs.clear(),
            Event::DiskRolledBack => disk.logs = disk.backup.clone(),
            _ => disk.corrupt_records(),
        }
        record_event(event);
    }
    wait_for_undo().await;
    trace!("{node} restarts");
    start_process(node);
}

/// Needs a spare, without which the acceptor is only a node that is down for long.
fn destroy_acceptor(node: NodeIndex) {
    let cluster = get_cluster();
    let acceptors = cluster.list_nodes(Role::Acceptor);
    let is_first = cluster.faults.destroyed_acceptor.get().is_none();
    let has_spare =
        acceptors.len() > 3 && cluster.has_three_zones(Some(node)) == cluster.has_three_zones(None);
    if is_first && has_spare && acceptors.contains(&node) && node.has_process() {
        cluster.faults.destroyed_acceptor.set(Some(node));
        kill_process(
            node,
            choose(&[ProcessState::Exited, ProcessState::PoweredOff]),
        );
        record_event(Event::AcceptorDestroyed);
    }
}
