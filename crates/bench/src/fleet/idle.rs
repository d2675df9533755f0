//! Measures what doing nothing costs: with every database stopped, with some awake, and with many
//! sessions on those. Child processes hold the sessions, since each has its own descriptor limit.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::FleetReport;
use super::nodes::LocalCluster;
use super::population::Population;
use super::role_usage::{RoleUsage, read_role_usage};
use crate::Error;
use crate::connection::Connection;

const SESSIONS_PER_PROCESS: usize = 15_000;
const CONNECT_CONCURRENCY: usize = 16;
/// A writer frees its idle memory within this time.
const SETTLE_TIME: Duration = Duration::from_secs(12);
const CPU_WINDOW: Duration = Duration::from_secs(5);
const READY_LINE: &str = "connected";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Databases to wake
    #[arg(long = "awake", value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    awake_count: u32,
    /// Sessions in all. Each gateway needs a descriptor for each of its share
    #[arg(long = "sessions", value_name = "N", default_value_t = 100_000)]
    session_count: usize,
}

/// Sessions `start..end`, dealt in turn to the first `awake_count` databases.
#[derive(Clone, Debug, clap::Args)]
pub struct Share {
    awake_count: usize,
    start: usize,
    end: usize,
}

pub async fn measure_costs(
    cluster: &LocalCluster,
    population: &Population,
    options: &Options,
) -> Result<FleetReport, Error> {
    let awake_count = options.awake_count as usize;
    population.check_filled_count(awake_count)?;
    // An allocator would reuse what earlier runs have freed, and hide the cost.
    cluster
        .restart_roles(&["compute", "gateway", "page-server"])
        .await?;
    let mut report = FleetReport::default();
    report.add_number(
        "stopped_cpu_percent",
        cluster.measure_cpu_percent(CPU_WINDOW).await?,
    );
    let stopped_memory = read_role_usage(cluster)?;
    for (role, usage) in &stopped_memory {
        report.add_number(format!("stopped_{role}_mib"), usage.resident_mib);
        report.add_number(
            format!("stopped_{role}_descriptors"),
            usage.descriptor_count as f64,
        );
    }

    let create_share = |start, end: usize| Share {
        awake_count,
        start,
        end: end.min(start + SESSIONS_PER_PROCESS),
    };
    let start_holders = |start, end| {
        let starts = (start..end).step_by(SESSIONS_PER_PROCESS);
        try_join_all(starts.map(|start| start_holder(cluster, create_share(start, end))))
    };
    let _first_sessions = open_sessions(population, &create_share(0, awake_count)).await?;
    let mut holders = start_holders(SESSIONS_PER_PROCESS, awake_count).await?;
    sleep(SETTLE_TIME).await;
    report.add_number(
        "awake_cpu_percent",
        cluster.measure_cpu_percent(CPU_WINDOW).await?,
    );
    let awake_memory = read_role_usage(cluster)?;
    add_memory_growth(
        &mut report,
        "awake_database",
        &stopped_memory,
        &awake_memory,
        awake_count,
    );
    if options.session_count <= awake_count {
        return stop_holders(holders).await.map(|()| report);
    }

    let start = Instant::now();
    holders.extend(start_holders(awake_count, options.session_count).await?);
    report.add_number("connect_s", start.elapsed().as_secs_f64());
    sleep(SETTLE_TIME).await;
    report.add_number(
        "sessions_cpu_percent",
        cluster.measure_cpu_percent(CPU_WINDOW).await?,
    );
    let added_count = options.session_count - awake_count;
    add_memory_growth(
        &mut report,
        "session",
        &awake_memory,
        &read_role_usage(cluster)?,
        added_count,
    );
    stop_holders(holders).await.map(|()| report)
}

async fn stop_holders(holders: Vec<Child>) -> Result<(), Error> {
    for mut holder in holders {
        // Waiting closes the holder's standard input.
        if !holder.wait().await?.success() {
            return Err(Error::Scenario(
                "a process that held sessions failed".into(),
            ));
        }
    }
    Ok(())
}

fn add_memory_growth(
    report: &mut FleetReport,
    unit: &str,
    before: &BTreeMap<String, RoleUsage>,
    after: &BTreeMap<String, RoleUsage>,
    count: usize,
) {
    for ((role, after), before) in after.iter().zip(before.values()) {
        let growth_kib = (after.resident_mib - before.resident_mib) * 1024.0 / count as f64;
        report.add_number(format!("{unit}_{role}_kib"), growth_kib);
    }
}

/// Returns once the child's sessions are open.
async fn start_holder(cluster: &LocalCluster, share: Share) -> Result<Child, Error> {
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(["fleet", "--data-dir"])
        .arg(&cluster.data_dir)
        .arg("hold");
    command.args([share.awake_count, share.start, share.end].map(|value| value.to_string()));
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true);
    let mut child = command.spawn()?;
    let output = BufReader::new(child.stdout.as_mut().expect("it is piped"));
    match output.lines().next_line().await?.as_deref() {
        Some(READY_LINE) => Ok(child),
        _ => Err(Error::Scenario(format!(
            "cannot open sessions {} to {}",
            share.start, share.end
        ))),
    }
}

pub async fn hold_sessions(population: &Population, share: &Share) -> Result<FleetReport, Error> {
    population.check_filled_count(share.awake_count.max(1))?;
    let sessions = open_sessions(population, share).await?;
    println!("{READY_LINE}");
    tokio::io::stdin().read_to_end(&mut Vec::new()).await?;
    // Each session must have survived.
    let check_session = async |(index, mut connection)| {
        let id = population.choose_order(index);
        let result = population.read_order(index, id, &mut connection).await;
        result.map_err(|failure| population.convert_failure("read", index, failure))
    };
    let checks = stream::iter(sessions).map(check_session);
    checks
        .buffer_unordered(CONNECT_CONCURRENCY)
        .try_collect::<()>()
        .await?;
    Ok(FleetReport::default())
}

/// Returns each session, which has run one read, with its database's index.
async fn open_sessions(
    population: &Population,
    share: &Share,
) -> Result<Vec<(usize, Connection)>, Error> {
    let open_session = async |number: usize| {
        let index = number % share.awake_count.max(1);
        let connect_and_read = async {
            let gateway_index = number + number / share.awake_count.max(1);
            let mut connection = population.connect_to_database(index, gateway_index).await?;
            // The same row for every session, so that no cached page counts as session memory.
            population.read_order(index, 1, &mut connection).await?;
            Ok((index, connection))
        };
        (connect_and_read.await)
            .map_err(|failure| population.convert_failure("connect to", index, failure))
    };
    let sessions = stream::iter(share.start..share.end).map(open_session);
    sessions
        .buffer_unordered(CONNECT_CONCURRENCY)
        .try_collect()
        .await
}
