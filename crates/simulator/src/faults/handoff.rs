//! Makes a writer renew past a handoff's term with only a recovering majority.

use std::time::Duration;

use tenure_protocol::Role;

use super::restart_node;
use crate::cluster::{Phase, get_cluster};
use crate::coverage::{Event, record_event};
use crate::nodes::{kill_process, start_process};
use crate::runtime::random::{choose, draw_duration};
use crate::runtime::{NodeIndex, ProcessState, run_with_timeout, sleep, spawn, spawn_on, trace};

const RENEWAL_TIME: Duration = Duration::from_secs(3);

/// Either `node` has just requested the term, whose grant is then lost. Or it has received the term,
/// can commit only on the restarting and the unreachable acceptor, and then dies.
pub fn restart_acceptor(node: NodeIndex, event: Event) {
    let cluster = get_cluster();
    let mut acceptors = cluster.list_nodes(Role::Acceptor);
    let [restarting, unreachable] = [(); 2].map(|()| {
        let node = choose(&acceptors);
        acceptors.retain(|other| *other != node);
        node
    });
    let Some(outdated_logs) = (cluster.disks.borrow().get(&restarting)).map(|it| it.logs.clone())
    else {
        return;
    };
    trace!("fault RestartInHandoff on {restarting}, without {unreachable}");
    let candidate = Some(node).filter(|_| event == Event::FinalStateReceived);
    let mut writers = cluster.list_nodes(Role::Compute);
    writers.retain(|writer| Some(*writer) != candidate);
    let cut_links = Vec::from_iter(writers.iter().map(|writer| (*writer, unreachable)));
    let controllers = cluster.list_nodes(Role::Controller).into_iter();
    let directions: Vec<_> = match candidate {
        Some(_) => (controllers.chain(acceptors).chain(writers))
            .map(|peer| (node, peer))
            .collect(),
        None => controllers.map(|controller| (controller, node)).collect(),
    };
    cluster.network.block(&directions);
    cluster.network.block(&cut_links);
    spawn_on(NodeIndex::ENVIRONMENT, async move {
        sleep(draw_duration(10_000, 300_000)).await;
        if candidate.is_some() {
            spawn(restart_node(node, ProcessState::PoweredOff));
        }
        if restarting.has_process() && cluster.faults.reserve_damage(&[restarting]) {
            kill_process(restarting, ProcessState::Exited);
            if let Some(disk) = cluster.disks.borrow_mut().get_mut(&restarting) {
                disk.lose_power();
                disk.logs = outdated_logs;
            }
            start_process(restarting);
            record_event(Event::RestartedInHandoff);
        }
        // The candidate's delayed messages must not arrive before the writer has renewed.
        let delay = candidate.map_or(draw_duration(10_000, 300_000), |_| RENEWAL_TIME);
        run_with_timeout(delay, cluster.wait_for_phase(Phase::Healed)).await;
        cluster.network.unblock(&directions);
        run_with_timeout(RENEWAL_TIME, cluster.wait_for_phase(Phase::Healed)).await;
        cluster.network.unblock(&cut_links);
    });
}
