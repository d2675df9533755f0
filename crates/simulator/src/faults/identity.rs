//! Faults after which an address or an open connection leads to another process than is meant.

use tenure_protocol::Role;

use super::wait_for_undo;
use crate::cluster::{Phase, get_cluster};
use crate::coverage::{Event, record_event};
use crate::nodes::acceptor::{Acceptor, run_acceptor};
use crate::nodes::{kill_process, start_process};
use crate::runtime::random::{choose, draw_duration};
use crate::runtime::{NodeIndex, ProcessState, run_with_timeout, spawn, spawn_on};

pub async fn supersede_acceptor(node: NodeIndex) {
    let cluster = get_cluster();
    let predecessor = node.get_server::<Acceptor>();
    let Some(predecessor) = predecessor.filter(|it| !it.is_superseded.get()) else {
        return;
    };
    if cluster.faults.reserve_damage(&[node]) {
        predecessor.is_superseded.set(true);
        cluster.disks.borrow_mut().insert(node, Default::default());
        spawn_on(node, run_acceptor());
        record_event(Event::AcceptorSuperseded);
        let duration = draw_duration(2_000_000, 16_000_000);
        run_with_timeout(duration, cluster.wait_for_phase(Phase::Healed)).await;
        predecessor.close_connections();
    }
}

pub fn swap_addresses(node: NodeIndex) {
    let acceptors = get_cluster().list_nodes(Role::Acceptor);
    let other = choose(&acceptors);
    if acceptors.contains(&node) && node != other && node.has_process() && other.has_process() {
        node.swap_address(other);
        record_event(Event::AddressesSwapped);
        for node in [node, other] {
            kill_process(node, ProcessState::Exited);
            spawn(async move {
                wait_for_undo().await;
                start_process(node);
            });
        }
    }
}
