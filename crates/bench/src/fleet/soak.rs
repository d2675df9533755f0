//! Wakes, writes, moves and stops databases at a steady rate, and samples every resource that could leak.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand_distr::Exp1;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep_until};

use super::FleetReport;
use super::nodes::LocalCluster;
use super::population::Population;
use super::role_usage::read_role_usage;
use super::wake_burst::visit_database;
use crate::handoff::run_handoff;
use crate::resources::read_directory_size;
use crate::{Error, Target};

const HANDOFF_TIMEOUT: Duration = Duration::from_secs(30);

type Sample = BTreeMap<String, f64>;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The length of the run
    #[arg(long = "duration", value_name = "SECONDS", default_value_t = 1800)]
    duration_s: u32,
    /// Each client visits the filled database that was visited longest ago
    #[arg(long, value_name = "N", default_value_t = 18_000, value_parser = clap::value_parser!(u32).range(1..))]
    wakes_per_minute: u32,
    /// Every Nth client hands its database off, and writes again
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..))]
    handoff_every: u64,
    /// Kill a random node at this interval. `tenure up` restarts it [default: never]
    #[arg(long = "kill-interval", value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    kill_interval_s: Option<u32>,
    /// The interval of the samples, each of which is a line of JSON on the standard error
    #[arg(long = "sample-interval", value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    sample_interval_s: u32,
}

struct ClientResult {
    index: usize,
    first_row_wait: Option<Duration>,
    /// `None` if it requested no handoff.
    handoff: Option<Result<(), Error>>,
}

pub async fn run_soak(
    cluster: &LocalCluster,
    population: &Arc<Population>,
    options: &Options,
) -> Result<FleetReport, Error> {
    population.check_filled_count(1)?;
    let start = Instant::now();
    // Its own task, since a sample blocks this one. Dropping the set aborts it.
    let mut load = JoinSet::new();
    load.spawn(run_clients(
        cluster.target.clone(),
        Arc::clone(population),
        options.clone(),
        start,
    ));
    let mut samples = Vec::new();
    for elapsed_s in 1..=options.duration_s {
        sleep_until(start + Duration::from_secs(elapsed_s.into())).await;
        if elapsed_s % options.sample_interval_s == 0 {
            let sample = block_in_place(|| read_sample(cluster))?;
            eprintln!(
                "{}",
                serde_json::json!({"elapsed_s": elapsed_s, "sample": sample})
            );
            samples.push(sample);
        }
        if (options.kill_interval_s).is_some_and(|interval_s| elapsed_s % interval_s == 0) {
            let processes = cluster.list_processes()?;
            let id = &processes[rand::random_range(0..processes.len())].id;
            eprintln!(
                "{}",
                serde_json::json!({"elapsed_s": elapsed_s, "killed": id})
            );
            cluster.kill_nodes(|node| node.id == *id)?;
        }
    }
    let mut report = load.join_all().await.remove(0);
    if let Some(last) = samples.last() {
        let middle = &samples[(samples.len() - 1) / 2];
        for (name, value) in last {
            report.add_number(
                format!("middle_{name}"),
                middle.get(name).copied().unwrap_or(0.0),
            );
            report.add_number(format!("final_{name}"), *value);
        }
    }
    Ok(report)
}

async fn run_clients(
    target: Target,
    population: Arc<Population>,
    options: Options,
    start: Instant,
) -> FleetReport {
    let filled_count = population
        .members
        .iter()
        .filter(|it| it.row_count > 0)
        .count();
    let mut unused_indexes = VecDeque::from_iter(0..filled_count);
    let (mut clients, mut results) = (JoinSet::<ClientResult>::new(), Vec::new());
    let (mut report, target) = (FleetReport::default(), Arc::new(target));
    let mean_interval = Duration::from_mins(1) / options.wakes_per_minute;
    let (mut arrival, mut arrival_count) = (start, 0);
    while arrival < start + Duration::from_secs(options.duration_s.into()) {
        sleep_until(arrival).await;
        while let Some(result) = clients.try_join_next() {
            let result = result.expect("clients do not panic");
            unused_indexes.push_back(result.index);
            results.push(result);
        }
        arrival_count += 1;
        let handoff_target =
            (arrival_count % options.handoff_every == 0).then(|| Arc::clone(&target));
        match unused_indexes.pop_front() {
            Some(index) => drop(clients.spawn(run_client(
                Arc::clone(&population),
                index,
                arrival,
                handoff_target,
            ))),
            None => report.add_errors("not_sent", 1, "every filled database has a client"),
        }
        arrival += mean_interval.mul_f64(rand::rng().sample(Exp1));
    }
    results.extend(clients.join_all().await);

    let waits = Vec::from_iter(results.iter().filter_map(|it| it.first_row_wait));
    report.add_number("served_clients", waits.len() as f64);
    report.add_latency("connect_to_first_row", waits);
    let mut handoff_count = 0.0;
    for result in results.into_iter().filter_map(|it| it.handoff) {
        match result {
            Ok(()) => handoff_count += 1.0,
            Err(error) => report.add_errors("handoff", 1, &error.to_string()),
        }
    }
    report.add_number("handoffs", handoff_count);
    report
}

async fn run_client(
    population: Arc<Population>,
    index: usize,
    arrival: Instant,
    handoff_target: Option<Arc<Target>>,
) -> ClientResult {
    let visit = visit_database(Arc::clone(&population), index, arrival, 0).await;
    let mut handoff = None;
    if let Some((target, mut connection)) = handoff_target.zip(visit.connection) {
        handoff = Some(move_database(&target, &population.members[index].name).await);
        let _ = population.record_result(population.write_counter(index, &mut connection).await);
    }
    ClientResult {
        index,
        first_row_wait: visit.first_row_wait,
        handoff,
    }
}

async fn move_database(target: &Target, name: &str) -> Result<(), Error> {
    let (admin, path) = (
        target.get_admin()?,
        format!("/v1/databases/{name}/handoffs"),
    );
    let status = run_handoff(admin, &path, &serde_json::json!({}), HANDOFF_TIMEOUT).await?;
    match status["state"] == "completed" {
        true => Ok(()),
        false => Err(Error::Scenario(status.to_string())),
    }
}

fn read_sample(cluster: &LocalCluster) -> Result<Sample, Error> {
    let mut sample = Sample::new();
    for (role, usage) in read_role_usage(cluster)? {
        sample.insert(format!("{role}_mib"), usage.resident_mib.round());
        sample.insert(format!("{role}_threads"), usage.thread_count as f64);
        sample.insert(format!("{role}_descriptors"), usage.descriptor_count as f64);
    }
    let processes = cluster.list_processes()?.into_iter();
    let node_directories = processes.filter_map(|node| Some((node.role, node.data_dir?)));
    let shared_directories =
        ["logs", "object-store"].map(|name| (name.to_owned(), cluster.data_dir.join(name)));
    for (name, path) in node_directories.chain(shared_directories) {
        *sample.entry(format!("{name}_disk_kib")).or_default() +=
            (read_directory_size(&path) >> 10) as f64;
    }
    Ok(sample)
}
