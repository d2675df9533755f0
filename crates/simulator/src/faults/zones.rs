//! Faults of every node in a zone.

use std::time::Duration;

use futures::future::join_all;
use tenure_protocol::Role;

use super::{FaultKind, partition_nodes, pause_node_until, stop_node_until};
use crate::cluster::{Phase, get_cluster};
use crate::coverage::{Event, record_event};
use crate::nodes::{kill_process, start_process};
use crate::runtime::random::{choose, draw_bool, draw_duration, draw_integer};
use crate::runtime::{NodeIndex, ProcessState, run_with_timeout, sleep, trace};

/// Returns a zone with its nodes and all other nodes, or `None` if the cluster has no zones.
fn choose_zone() -> Option<(u64, Vec<NodeIndex>, Vec<NodeIndex>)> {
    let cluster = get_cluster();
    let zone = cluster.get_zone(choose(&cluster.list_nodes(Role::Acceptor)))?;
    let nodes = cluster.nodes.iter().map(|(node, _)| *node);
    let (inside, outside) = nodes.partition(|node| cluster.get_zone(*node) == Some(zone));
    Some((zone, inside, outside))
}

/// Returns whether the outage lasts until the zone's acceptors expire, and its duration.
fn draw_outage() -> (bool, Duration) {
    match draw_bool(70) {
        true => (
            true,
            get_cluster().scenario.replace_after + draw_duration(1_500_000, 3_000_000),
        ),
        false => (false, draw_duration(10_000, 2_000_000)),
    }
}

async fn wait_for_return(duration: Duration) {
    run_with_timeout(duration, get_cluster().wait_for_phase(Phase::Healed)).await;
}

/// Interrupts one or more zones in sequence, and may then destroy one.
pub async fn interrupt_zones() {
    let cluster = get_cluster();
    if cluster.scenario.zone_count == 0 || cluster.faults.is_zone_interrupted.replace(true) {
        return;
    }
    for _ in (0..draw_integer(1..=3)).take_while(|_| cluster.is_active()) {
        interrupt_zone().await;
        sleep(draw_duration(1_000, 1_000_000)).await;
    }
    cluster.faults.is_zone_interrupted.set(false);
    if cluster.is_active() && cluster.scenario.faults.contains(&FaultKind::DestroyZone) {
        destroy_zone().await;
    }
}

async fn interrupt_zone() {
    let Some((zone, inside, outside)) = choose_zone() else {
        return;
    };
    let (is_expiring, duration) = draw_outage();
    trace!("zone {zone} is away for {duration:?}");
    let stop_node =
        |node: &_| stop_node_until(*node, ProcessState::PoweredOff, wait_for_return(duration));
    let pause_node = |node: &_| pause_node_until(*node, wait_for_return(duration));
    match draw_integer(0..=2) {
        0 => drop(join_all(inside.iter().map(stop_node)).await),
        1 => drop(join_all(inside.iter().map(pause_node)).await),
        _ => partition_nodes(&inside, &outside, wait_for_return(duration)).await,
    }
    if is_expiring && get_cluster().is_active() {
        get_cluster().faults.last_expired_zone.set(Some(zone));
        record_event(Event::ZoneExpired);
    }
}

/// It is within the fault model only once every log has been spread over three zones.
pub async fn destroy_zone() {
    let cluster = get_cluster();
    let is_promised =
        (cluster.databases.borrow().iter()).all(|id| cluster.oracle.zones.is_spread(*id));
    let Some((zone, mut nodes, _)) = choose_zone().filter(|_| is_promised) else {
        return;
    };
    let mut acceptors = cluster.list_nodes(Role::Acceptor);
    acceptors.retain(|node| nodes.contains(node));
    if !cluster.faults.reserve_damage(&acceptors) {
        return;
    }
    trace!("zone {zone} is destroyed");
    // The fault that has stopped any other node also restarts it.
    nodes.retain(|node| node.has_process());
    for node in &nodes {
        kill_process(*node, ProcessState::PoweredOff);
    }
    for node in acceptors {
        cluster.disks.borrow_mut().insert(node, Default::default());
    }
    record_event(match cluster.faults.last_expired_zone.get() {
        Some(other) if other != zone => Event::ZoneDestroyedAfterOutage,
        _ => Event::ZoneDestroyed,
    });
    wait_for_return(draw_outage().1).await;
    trace!("zone {zone} returns");
    nodes.into_iter().for_each(start_process);
}
