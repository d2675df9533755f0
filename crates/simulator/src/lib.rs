//! A deterministic simulation of a whole cluster, which runs the production state machines of the
//! acceptor, the writer, the controller and the gateway.
//!
//! A seed decides everything about a run: the cluster's shape, the workload, each delay and each
//! fault. [`run_seed`] sets the cluster up, runs clients and an operator under faults while it
//! checks safety, heals everything, and then checks liveness. `docs/simulator.md` lists the checks.

mod checks;
mod cluster;
mod coverage;
#[cfg(test)]
mod deposed_writer;
mod faults;
#[cfg(test)]
mod handoff_model;
mod link_matrix;
mod network;
mod nodes;
#[cfg(test)]
mod planted_bugs;
#[cfg(test)]
mod recovery_times;
mod runtime;
mod scenario;
mod statement;
mod workload;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Duration;

use cluster::{Cluster, Phase, get_cluster};
pub use coverage::{Coverage, Event};
pub use link_matrix::{Activity, Impairment, LinkCase, run_link_seed};
use runtime::{sleep, spawn, trace};
use scenario::Scenario;
use tenure_protocol::Role;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The result of one seed.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The first check that failed. Its text begins with the check's name and a colon.
    pub violation: Option<String>,
    pub coverage: Coverage,
    pub simulated_time: Duration,
    /// Empty unless the run was traced.
    pub trace: Vec<String>,
}

/// The results of a range of seeds.
#[derive(Debug, Default)]
pub struct Summary {
    pub seed_count: u64,
    /// Each failed seed with its violation, in the order of seeds.
    pub failures: Vec<(u64, String)>,
    pub coverage: Coverage,
    pub simulated_time: Duration,
}

/// Runs `seed` on the current thread. Tracing does not change the run.
pub fn run_seed(seed: u64, is_traced: bool) -> Report {
    run_simulation(seed, is_traced, Scenario::draw, run_scenario())
}

fn run_simulation(
    seed: u64,
    is_traced: bool,
    draw_scenario: impl FnOnce() -> Scenario,
    main: impl Future<Output = ()> + 'static,
) -> Report {
    runtime::start(seed, is_traced);
    let cluster = Cluster::install(draw_scenario());
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| runtime::run_until_complete(main))) {
        let text = (panic.downcast_ref::<String>().map(String::as_str))
            .or(panic.downcast_ref::<&str>().copied());
        runtime::report_violation(format!("panic: {}", text.unwrap_or("no message")));
    }
    let (coverage, simulated_time) = (cluster.coverage.take(), runtime::get_time());
    let (violation, trace) = runtime::finish();
    Cluster::uninstall();
    Report {
        violation,
        coverage,
        simulated_time,
        trace,
    }
}

/// Runs `seeds` on `thread_count` threads, and starts none after `max_failure_count` have failed.
pub fn run_seeds(
    run_seed: fn(u64, bool) -> Report,
    seeds: Range<u64>,
    thread_count: usize,
    max_failure_count: usize,
) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    let lock = || shared.lock().expect("no thread panics with the lock");
    let take_seed = || {
        let (seeds, summary) = &mut *lock();
        (summary.failures.len() < max_failure_count).then(|| seeds.next())?
    };
    let run_thread = || {
        while let Some(seed) = take_seed() {
            let report = run_seed(seed, false);
            let summary = &mut lock().1;
            summary.seed_count += 1;
            summary.simulated_time += report.simulated_time;
            (summary.failures).extend(report.violation.map(|violation| (seed, violation)));
            for (event, count) in report.coverage {
                *summary.coverage.entry(event).or_default() += count;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(run_thread);
        }
    });
    let mut summary = std::mem::take(&mut lock().1);
    summary.failures.sort();
    summary
}

async fn start_cluster() {
    let cluster = get_cluster();
    trace!("{:?}", cluster.scenario);
    let (late_nodes, first_nodes): (Vec<_>, Vec<_>) =
        cluster.nodes.iter().partition(|(node, role)| {
            cluster.scenario.has_late_zone
                && *role == Role::Acceptor
                && cluster.get_zone(*node) == Some(2)
        });
    for &(node, _) in &first_nodes {
        nodes::start_process(node);
    }
    spawn(nodes::controller::run_raft());
    spawn(network::run_keepalive());
    while cluster.incarnations.borrow().len() < first_nodes.len() {
        sleep(POLL_INTERVAL).await;
    }
    workload::create_databases().await;
    for (node, _) in late_nodes {
        nodes::start_process(node);
    }
}

async fn run_scenario() {
    start_cluster().await;
    let cluster = get_cluster();
    cluster.set_phase(Phase::Active);
    spawn(workload::run_operator());
    spawn(faults::inject_random_faults());
    sleep(cluster.scenario.duration).await;
    while cluster.faults.is_gateway_isolated.get() {
        sleep(POLL_INTERVAL).await;
    }

    trace!("healing");
    cluster.set_phase(Phase::Healed);
    cluster.oracle.check_histories();
    sleep(POLL_INTERVAL).await;
    checks::liveness::check_liveness().await;
}
