//! What a local cluster did during one interval, to explain the waits in it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::Serialize;

use crate::cpu::measure_cpu_usage;
use crate::{Load, Target};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
const SYNC_METRIC: &str = "tenure_acceptor_sync_seconds";
const PAGE_FETCH_METRIC: &str = "tenure_compute_page_fetch_seconds";

/// A remote cluster has only `commits_per_second`.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterLoad {
    pub commits_per_second: f64,
    pub cpu_us_per_commit_by_role: BTreeMap<String, u64>,
    pub syncs: Option<Operations>,
    pub page_fetches: Option<Operations>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Operations {
    pub count: u64,
    pub mean_ms: f64,
}

impl Operations {
    /// Returns `None` unless the histogram `metric` has grown from one scrape to the other.
    fn from_scrapes(metric: &str, earlier: &str, later: &str) -> Option<Self> {
        let [count, sum] = ["count", "sum"].map(|suffix| {
            let prefix = format!("{metric}_{suffix} ");
            let parse_line = |line: &str| line.strip_prefix(&prefix)?.parse::<f64>().ok();
            let sum_values = |scrape: &str| scrape.lines().filter_map(parse_line).sum::<f64>();
            sum_values(later) - sum_values(earlier)
        });
        (count > 0.0).then(|| Self {
            count: count as u64,
            mean_ms: 1e3 * sum / count,
        })
    }
}

/// Concatenates the metrics of the nodes that answer.
async fn scrape_metrics(client: &reqwest::Client, target: &Target) -> String {
    let scrapes = target.list_processes().into_iter().map(|process| async {
        let request = client.get(format!("{}/metrics", process.monitoring_url?));
        request
            .timeout(SCRAPE_TIMEOUT)
            .send()
            .await
            .ok()?
            .text()
            .await
            .ok()
    });
    join_all(scrapes).await.into_iter().flatten().collect()
}

/// Returns the output of `window`, and the load during it.
pub async fn measure_cluster_load<T>(
    client: &reqwest::Client,
    target: &Target,
    load: &Load,
    window: impl Future<Output = T>,
) -> (T, ClusterLoad) {
    let initial_metrics = scrape_metrics(client, target).await;
    let (started_at, initial_count) = (Instant::now(), load.get_commit_count());
    let (output, usage) = measure_cpu_usage(target, &[], window).await;
    let (duration, commit_count) = (
        started_at.elapsed(),
        load.get_commit_count() - initial_count,
    );
    let metrics = scrape_metrics(client, target).await;
    let divide_time = |(role, time): (String, Duration)| {
        Some((role, (time.as_micros() as u64).checked_div(commit_count)?))
    };
    let cluster_load = ClusterLoad {
        commits_per_second: commit_count as f64 / duration.as_secs_f64(),
        cpu_us_per_commit_by_role: usage.into_iter().filter_map(divide_time).collect(),
        syncs: Operations::from_scrapes(SYNC_METRIC, &initial_metrics, &metrics),
        page_fetches: Operations::from_scrapes(PAGE_FETCH_METRIC, &initial_metrics, &metrics),
    };
    (output, cluster_load)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_are_the_growth_of_a_histogram_over_all_nodes() {
        let earlier = "sync_sum 1\nsync_count 10\nsync_sum 2\nsync_count 20\n";
        let later = "sync_sum 1.5\nsync_count 11\nother_count 9\nsync_sum 2.5\nsync_count 23\n";
        let expected = Operations {
            count: 4,
            mean_ms: 250.0,
        };
        assert_eq!(
            Operations::from_scrapes("sync", earlier, later),
            Some(expected)
        );
        assert_eq!(Operations::from_scrapes("sync", later, later), None);
    }
}
