//! Measures throughput, latency and CPU per commit over one window of a running load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::cpu::{measure_cpu_usage, read_cpu_time};
use crate::{Load, LoadResult, Percentiles, Process, Target, Wait};

pub struct CommitMeasurement {
    window_ns: Range<u64>,
    commit_count: u64,
    server_usage: BTreeMap<String, Duration>,
    client_usage: Duration,
}

#[derive(Debug, Serialize)]
pub struct CommitReport {
    pub commit_count: u64,
    pub commits_per_second: f64,
    /// Of the transactions that arrived in the window and committed.
    pub latency: Option<Percentiles>,
    /// See [`LoadResult::compute_abort_fraction`].
    pub abort_fraction: f64,
    /// Of all server processes. `None` when none is known, or nothing committed.
    pub cpu_us_per_commit: Option<f64>,
    pub cpu_us_per_commit_by_role: BTreeMap<String, f64>,
    /// Of the load generator, which the total excludes.
    pub client_cpu_us_per_commit: Option<f64>,
}

/// The CPU time includes that of `other_processes`.
pub async fn measure_commits(
    load: &Load,
    target: &Target,
    other_processes: &[Process],
    duration: Duration,
) -> CommitMeasurement {
    let read_client_time = || read_cpu_time(std::process::id()).unwrap_or_default();
    // The server samples enclose the window, so any error is against the server.
    let window = async {
        let (start_ns, initial_count, initial_client_time) = (
            load.get_time_ns(),
            load.get_commit_count(),
            read_client_time(),
        );
        tokio::time::sleep(duration).await;
        (
            start_ns..load.get_time_ns(),
            load.get_commit_count() - initial_count,
            read_client_time() - initial_client_time,
        )
    };
    let ((window_ns, commit_count, client_usage), server_usage) =
        measure_cpu_usage(target, other_processes, window).await;
    CommitMeasurement {
        window_ns,
        commit_count,
        server_usage,
        client_usage,
    }
}

impl CommitMeasurement {
    pub fn create_report(self, result: &LoadResult) -> CommitReport {
        let Self {
            window_ns,
            commit_count,
            server_usage,
            client_usage,
        } = self;
        let get_us_per_commit = |time: Duration| {
            (commit_count > 0).then(|| time.as_secs_f64() * 1e6 / commit_count as f64)
        };
        let by_role: BTreeMap<_, _> = server_usage
            .into_iter()
            .filter_map(|(role, time)| Some((role, get_us_per_commit(time)?)))
            .collect();
        let committed = result
            .waits
            .get_scheduled_in(window_ns.clone())
            .iter()
            .filter(|wait| wait.is_committed);
        CommitReport {
            commit_count,
            commits_per_second: commit_count as f64 * 1e9
                / (window_ns.end - window_ns.start) as f64,
            latency: Percentiles::from_samples(committed.map(Wait::get_duration)),
            abort_fraction: result.compute_abort_fraction(),
            cpu_us_per_commit: by_role.values().copied().reduce(|sum, time| sum + time),
            cpu_us_per_commit_by_role: by_role,
            client_cpu_us_per_commit: get_us_per_commit(client_usage),
        }
    }
}
