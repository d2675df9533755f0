//! Drains or kills nodes while each awake database has a session that writes.
//!
//! In a drain, that session commits each write only before the next, so it always has a transaction
//! open. Some databases also have a session that is idle in a transaction.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use reqwest::Method;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::FleetReport;
use super::nodes::{LocalCluster, NodeStatus};
use super::population::Population;
use crate::Error;
use crate::connection::Connection;

const WRITE_INTERVAL: Duration = Duration::from_millis(200);
const WARMUP: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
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

/// One committed write. Its wait counts from `scheduled_at`.
struct Commit {
    scheduled_at: Instant,
    sent_at: Instant,
    completed_at: Instant,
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
    let mut sessions = JoinSet::new();
    let connect = async |index| match population.connect_to_database(index, index).await {
        Ok(connection) => Ok((index, connection)),
        Err(failure) => Err(population.convert_failure("connect to", index, failure)),
    };
    let mut connections = stream::iter(0..options.awake_count)
        .map(connect)
        .buffered(SETUP_CONCURRENCY);
    while let Some((index, connection)) = connections.try_next().await? {
        sessions.spawn(write_periodically(
            Arc::clone(population),
            index,
            connection,
            fault == Fault::Drain,
            end.clone(),
        ));
    }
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
            let connection = connect(index).await?.1;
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

/// Writes until one that was sent after `end` has committed. Returns the session too, so that its
/// database does not stop while others recover.
async fn write_periodically(
    population: Arc<Population>,
    index: usize,
    connection: Connection,
    is_commit_deferred: bool,
    end: watch::Receiver<Option<Instant>>,
) -> (usize, Vec<Commit>, Option<Connection>) {
    let (mut commits, mut connection) = (Vec::new(), Some(connection));
    let mut scheduled_at = Instant::now() + WRITE_INTERVAL.mul_f64(rand::rng().random());
    loop {
        sleep_until(scheduled_at).await;
        let (sent_at, end_time) = (Instant::now(), *end.borrow());
        let write = async {
            let connection = match &mut connection {
                Some(connection) => connection,
                absent => absent.insert(population.connect_to_database(index, index).await?),
            };
            if is_commit_deferred {
                connection.execute_script("COMMIT; BEGIN").await?;
            }
            population.write_counter(index, connection).await
        };
        let result = population.record_result(write.await);
        match &result {
            Ok(()) => commits.push(Commit {
                scheduled_at,
                sent_at,
                completed_at: Instant::now(),
            }),
            Err(failure) if failure.is_session_usable() => {}
            Err(_) => connection = None,
        }
        if end_time.is_some_and(|end_time| result.is_ok() || sent_at >= end_time + RECOVERY_TIMEOUT)
        {
            if let Some(connection) = connection.as_ref().filter(|_| is_commit_deferred) {
                let _ = population.record_result(connection.execute_script("COMMIT").await);
            }
            return (index, commits, connection);
        }
        scheduled_at += WRITE_INTERVAL;
    }
}
