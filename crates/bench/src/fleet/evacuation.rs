//! Drains or kills nodes while each awake database has a session that writes.
//!
//! In a drain, that session commits each write only before the next, so it always has a transaction
//! open. Some databases also have a session that is idle in a transaction.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::FleetReport;
use super::nodes::{LocalCluster, NodeStatus};
use super::periodic_writes::{WriteSchedule, open_session, start_writes};
use super::population::Population;
use crate::Error;

const WRITE_INTERVAL: Duration = Duration::from_millis(200);
const WARMUP: Duration = Duration::from_secs(2);
const SETUP_CONCURRENCY: usize = 16;
const DATABASES_PER_IDLE_TRANSACTION: usize = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Databases to wake, over all compute nodes. Each writes five times a second
    #[arg(long = "awake", value_name = "N", default_value_t = 1000)]
    awake_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Drain,
    Kill,
    Restart,
}

pub async fn measure_fault(
    cluster: &LocalCluster,
    population: &Arc<Population>,
    options: &Options,
    fault: Fault,
) -> Result<FleetReport, Error> {
    population.check_filled_count(options.awake_count)?;
    let admin = cluster.target.get_admin()?;
    let (end_sender, end) = watch::channel(None);
    let schedule = WriteSchedule {
        interval: WRITE_INTERVAL,
        is_commit_deferred: fault == Fault::Drain,
        is_retried: false,
        end,
    };
    let sessions = start_writes(population, 0..options.awake_count, schedule).await?;
    let nodes = cluster.list_nodes().await?.into_iter();
    let node = (nodes
        .filter(|node| node.role == "compute")
        .max_by_key(|node| node.database_count))
    .ok_or_else(|| Error::Scenario("the cluster has no compute node".into()))?;
    let is_affected = async |index: usize| {
        let path = format!("/v1/databases/{}", population.members[index].name);
        let status = admin.call_api(Method::GET, &path, None).await?;
        Ok::<_, Error>((fault == Fault::Restart || status["node"] == *node.id).then_some(index))
    };
    let lookups = stream::iter(0..options.awake_count)
        .map(is_affected)
        .buffered(SETUP_CONCURRENCY);
    let affected: BTreeSet<usize> = lookups
        .try_collect::<Vec<_>>()
        .await?
        .into_iter()
        .flatten()
        .collect();
    let mut idle_transactions = Vec::new();
    if fault == Fault::Drain {
        for &index in affected.iter().step_by(DATABASES_PER_IDLE_TRANSACTION) {
            let connection = open_session(population, index).await?.1;
            let _ = population.record_result(
                connection
                    .execute_script("BEGIN; SELECT write_count FROM counter")
                    .await,
            );
            idle_transactions.push(connection);
        }
    }
    sleep(WARMUP).await;

    let mut report = FleetReport::default();
    report.add_number("affected_databases", affected.len() as f64);
    let drain_path = format!("/v1/nodes/{}/drain", node.id);
    let start = Instant::now();
    if fault == Fault::Drain {
        admin.call_api(Method::POST, &drain_path, None).await?;
        let is_drained = |status: &NodeStatus| status.id != node.id || status.database_count == 0;
        cluster
            .wait_for_nodes("the node is empty", is_drained)
            .await?;
        report.add_number("drain_s", start.elapsed().as_secs_f64());
        admin.call_api(Method::DELETE, &drain_path, None).await?;
    } else {
        cluster.kill_nodes(|process| fault == Fault::Restart || process.id == node.id)?;
    }
    let end_time = Instant::now();
    end_sender.send_replace(Some(end_time));
    let results = sessions.join_all().await;
    for connection in idle_transactions {
        let _ = population.record_result(
            connection
                .execute_script("SELECT write_count FROM counter; COMMIT")
                .await,
        );
    }

    let (mut recovery_times, mut affected_waits, mut other_waits) =
        (Vec::new(), Vec::new(), Vec::new());
    for (index, commits, _connection) in &results {
        let Some(last) = commits.last().filter(|commit| commit.sent_at >= end_time) else {
            let name = &population.members[*index].name;
            return Err(Error::Scenario(format!(
                "database {name} did not serve again"
            )));
        };
        let later_commits = commits.iter().filter(|commit| commit.completed_at >= start);
        let waits = later_commits.map(|commit| commit.completed_at - commit.scheduled_at);
        if affected.contains(index) {
            recovery_times.push(last.completed_at - start);
            affected_waits.extend(waits);
        } else {
            other_waits.extend(waits);
        }
    }
    if fault != Fault::Drain {
        report.add_latency("fault_to_next_commit", recovery_times);
    }
    report.add_latency("affected_writes", affected_waits);
    report.add_latency("other_writes", other_waits);
    Ok(report)
}
