//! Impairs the links between one node and the nodes of one role, and checks that clients get their
//! normal latency back in time while the fault lasts, and that a notice names the link.

mod case;
mod clients;

use std::rc::Rc;
use std::time::Duration;

use tenure_controller::catalog::{
    Command, DatabaseCommand, HandoffRequest, HandoffRequester, HandoffState,
};
use tenure_protocol::{DatabaseId, Role};

pub use self::case::{Activity, Impairment, LinkCase};
use self::clients::{Clients, hold_write_lock};
use crate::cluster::{Phase, get_cluster};
use crate::network::Slowdown;
use crate::runtime::random::{draw_bool, draw_duration, draw_integer};
use crate::runtime::{NodeIndex, check, get_time, sleep, spawn, spawn_on, trace};
use crate::{Report, run_simulation, start_cluster};

/// How long service must stay normal after the limit.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
/// Enough to wake a database and take its write lock.
const LOCK_DELAY: Duration = Duration::from_millis(50);
const WAKE_INTERVAL: Duration = Duration::from_secs(1);

/// Runs `seed` on the current thread. Consecutive seeds cycle through [`LinkCase::list_all`].
pub fn run_link_seed(seed: u64, is_traced: bool) -> Report {
    let cases = LinkCase::list_all();
    let case = cases[(seed % cases.len() as u64) as usize];
    let mut report = run_simulation(seed, is_traced, || case.build_scenario(), run_case(case));
    report.violation = report.violation.map(|text| format!("{text}, in {case:?}"));
    report
}

async fn run_case(case: LinkCase) {
    start_cluster().await;
    let cluster = get_cluster();
    cluster.set_phase(Phase::Active);
    let (node, peers) = choose_nodes(case);
    let mut gateways = cluster.list_nodes(Role::Gateway);
    gateways.retain(|gateway| *gateway != node || !case.isolates_gateway());
    let (clients, databases) = (
        Rc::new(Clients::default()),
        cluster.databases.borrow().clone(),
    );
    if case.activity != Activity::Wake {
        for &gateway in &gateways {
            spawn_on(
                gateway,
                clients.clone().repeat_commits(databases[0], case.activity),
            );
            spawn_on(gateway, clients.clone().repeat_logins(databases[0]));
        }
    }
    sleep(Duration::from_millis(draw_integer(2000..=2200))).await;

    if case.isolates_gateway() && case.peer_role == Role::Compute && case.impairment.is_cut() {
        spawn_on(node, hold_write_lock(databases[0]));
        sleep(LOCK_DELAY).await;
    }
    let is_handoff = matches!(case.activity, Activity::HandoffFrom | Activity::HandoffTo);
    if is_handoff {
        spawn(request_handoff(databases[0]));
        if draw_bool(70) {
            sleep(draw_duration(500, 8_000)).await;
        }
    }
    trace!("fault {:?} on {node}", case.impairment);
    peers
        .iter()
        .for_each(|peer| impair_link(node, *peer, case.impairment));
    let limit = case.impairment.get_recovery_limit();
    clients.expect_normal_latency_from(get_time() + limit);
    if case.activity == Activity::Wake {
        for (index, (database, gateway)) in
            databases.iter().zip(gateways.iter().cycle()).enumerate()
        {
            spawn_on(
                *gateway,
                clients
                    .clone()
                    .log_in_after(WAKE_INTERVAL * index as u32, *database),
            );
        }
    }
    sleep(limit).await;
    check_notices(case, node, &peers);
    sleep(OBSERVATION_TIME).await;
    clients.check_progress();
    cluster.raft.read_catalog(|catalog| {
        for database in catalog.iter_entries() {
            let (handoffs, term) = (&database.handoffs, database.newest_term);
            // A node that is cut off from all other compute nodes has nowhere to hand off to.
            let may_fail = (case.role, case.peer_role) == (Role::Compute, Role::Compute);
            let is_completed = handoffs
                .iter()
                .any(|it| it.state == HandoffState::Completed);
            check!(
                !is_handoff || is_completed || may_fail,
                "recovery: {handoffs:?}"
            );
            check!(term.0 <= 5 && handoffs.len() <= 3, "flapping: {database:?}");
        }
    });
}

/// The first compute node gets the first wake, and the second one the handoff.
fn choose_nodes(case: LinkCase) -> (NodeIndex, Vec<NodeIndex>) {
    let cluster = get_cluster();
    let list_nodes = |role| {
        let mut nodes = cluster.list_nodes(role);
        nodes.sort_by_key(|node| *node != cluster.raft.get_leader_node());
        if (role, case.activity) == (Role::Compute, Activity::HandoffTo) {
            nodes.swap(0, 1);
        }
        nodes
    };
    let node = list_nodes(case.role)[0];
    let peers = list_nodes(case.peer_role)
        .into_iter()
        .filter(|peer| *peer != node);
    (
        node,
        peers
            .take(if case.has_one_peer { 1 } else { usize::MAX })
            .collect(),
    )
}

fn impair_link(node: NodeIndex, peer: NodeIndex, impairment: Impairment) {
    let network = &get_cluster().network;
    let directions = [(node, peer), (peer, node)];
    let slow_down = |delay_ms, loss_percent| {
        let delay = Duration::from_millis(delay_ms);
        network.set_slowdown(
            &directions,
            Some(Slowdown {
                delay,
                loss_percent,
            }),
        );
    };
    match impairment {
        Impairment::Cut => network.block(&directions),
        Impairment::CutOutbound => network.block(&directions[..1]),
        Impairment::CutInbound => network.block(&directions[1..]),
        Impairment::Slow { round_trip_ms } => slow_down(round_trip_ms / 2, 0),
        Impairment::Lossy { round_trip_ms } => slow_down(round_trip_ms / 2, 10),
    }
}

fn check_notices(case: LinkCase, node: NodeIndex, peers: &[NodeIndex]) {
    let raft = &get_cluster().raft;
    let notices = raft.list_notices();
    let names_node = |notice: &String, node: &NodeIndex| notice.contains(node.get_id().as_str());
    let names_link =
        |notice| names_node(notice, &node) && peers.iter().any(|it| names_node(notice, it));
    let is_down = raft.read_catalog(|catalog| !catalog.get_nodes()[&node.get_id()].is_up());
    let is_link_used = case.role.calls(case.peer_role) || case.peer_role.calls(case.role);
    check!(
        notices.iter().all(names_link) && (is_down || !notices.is_empty()) == is_link_used,
        "notice: the fault of {node} has the notices {notices:?}"
    );
}

async fn request_handoff(database: DatabaseId) {
    let command = DatabaseCommand::RequestHandoff(HandoffRequest::new(HandoffRequester::Operator));
    let raft = &get_cluster().raft;
    while raft
        .propose(Command::Database(database, command.clone()))
        .await
        .is_none()
    {}
}
