//! Moves the busiest databases of a running load back and forth, and measures what clients waited.
//!
//! A handoff's window runs from its request until one second after the admin API shows it ended,
//! which is after the switch. A *control* window of equal length, without a handoff, follows it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use tenure_protocol::Size;
use tokio::time::{Instant, sleep};

use crate::cluster_load::{ClusterLoad, measure_cluster_load};
use crate::connection::Connection;
use crate::{
    AdminClient, Database, Error, Load, LoadResult, Percentiles, Statements, Target, Waits,
};

pub const PERIOD_AFTER_SWITCH: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct HandoffOptions {
    pub handoff_count: usize,
    /// How many of the busiest databases move at once. They share each window.
    pub database_count: usize,
    /// The sizes to alternate between, starting with the current one. Equal sizes only move it.
    pub sizes: [Size; 2],
    /// A handoff that has not ended by then is cancelled.
    pub timeout: Duration,
    pub has_control_windows: bool,
    /// A further session of the busiest database holds a temp table of this size, unless it is zero.
    pub temp_table_mib: u32,
}

pub struct HandoffMeasurement {
    /// The admin API's last view of the handoff.
    status: Value,
    completion_time: Duration,
    window_ns: Range<u64>,
    control_window_ns: Option<Range<u64>>,
    cluster_load: ClusterLoad,
}

/// One handoff with its control window.
#[derive(Debug, Serialize)]
pub struct HandoffSample {
    /// Since the start of the load.
    pub start_s: f64,
    pub longest_wait_ms: Option<f64>,
    pub control_longest_wait_ms: Option<f64>,
    pub probe_longest_wait_ms: Option<f64>,
    pub probe_control_longest_wait_ms: Option<f64>,
    pub completion_ms: f64,
    pub freeze_ms: Option<f64>,
    #[serde(flatten)]
    pub cluster_load: ClusterLoad,
}

#[derive(Debug, Serialize)]
pub struct HandoffReport {
    pub handoff_count: usize,
    pub completed_fraction: f64,
    /// By final state, or by the state at the timeout. One whose request got an error is `refused`.
    pub state_counts: BTreeMap<String, usize>,
    /// Over the windows of all handoffs, completed or not.
    pub longest_wait: Option<Percentiles>,
    pub control_longest_wait: Option<Percentiles>,
    /// The same two for the probes of the `application` workload.
    pub probe_longest_wait: Option<Percentiles>,
    pub probe_control_longest_wait: Option<Percentiles>,
    /// The same two for the other databases on the compute nodes.
    pub neighbour_longest_wait: Option<Percentiles>,
    pub neighbour_control_longest_wait: Option<Percentiles>,
    /// See [`LoadResult::compute_abort_fraction`].
    pub abort_fraction: f64,
    /// From the request until the admin API showed `completed`.
    pub completion_time: Option<Percentiles>,
    /// The server's own `freeze_ms`.
    pub freeze_time: Option<Percentiles>,
    pub time_series: Vec<HandoffSample>,
    /// The last status of the first handoff that did not complete.
    pub first_incomplete: Option<Value>,
}

pub async fn measure_handoffs(
    load: &Load,
    target: &Target,
    admin: &AdminClient,
    options: &HandoffOptions,
) -> Result<Vec<HandoffMeasurement>, Error> {
    let _temp_session = match options.temp_table_mib {
        0 => None,
        size_mib => Some(create_temp_table(&load.get_databases()[0], size_mib).await?),
    };
    let databases = load
        .get_databases()
        .into_iter()
        .take(options.database_count);
    let mut moved_databases: Vec<_> = databases
        .map(|database| MovedDatabase {
            path: format!("/v1/databases/{}/handoffs", database.name),
            sizes: options.sizes,
        })
        .collect();
    let mut measurements = Vec::new();
    for _ in 0..options.handoff_count {
        let run_windows = async {
            let start_ns = load.get_time_ns();
            let handoffs = (moved_databases.iter_mut())
                .map(|database| database.hand_off(admin, options.timeout));
            let outcomes = try_join_all(handoffs).await?;
            sleep(PERIOD_AFTER_SWITCH).await;
            let end_ns = load.get_time_ns();
            let control_window_ns = options
                .has_control_windows
                .then(|| end_ns..end_ns + (end_ns - start_ns));
            if options.has_control_windows {
                sleep(Duration::from_nanos(end_ns - start_ns)).await;
            }
            Ok::<_, Error>((outcomes, start_ns..end_ns, control_window_ns))
        };
        let (result, cluster_load) =
            measure_cluster_load(&admin.http, target, load, run_windows).await;
        let (outcomes, window_ns, control_window_ns) = result?;
        for (status, completion_time) in outcomes {
            measurements.push(HandoffMeasurement {
                status,
                completion_time,
                window_ns: window_ns.clone(),
                control_window_ns: control_window_ns.clone(),
                cluster_load: cluster_load.clone(),
            });
        }
    }
    Ok(measurements)
}

async fn create_temp_table(database: &Database, size_mib: u32) -> Result<Connection, Error> {
    let create = async {
        let connection = Connection::open(&database.endpoints[0], Statements::Unnamed).await?;
        connection
            .execute_script("CREATE TEMP TABLE scratch (body bytea)")
            .await?;
        // Larger values would be throttled for the neighbours' sake.
        let sql = "INSERT INTO scratch SELECT zeroblob(102500) FROM generate_series(1, 10)";
        for _ in 0..size_mib {
            connection.execute_script(sql).await?;
        }
        Ok(connection)
    };
    create.await.map_err(|failure| Error::Sql {
        action: "create a temp table in",
        database: database.name.clone(),
        failure,
    })
}

struct MovedDatabase {
    path: String,
    /// The current size and the next.
    sizes: [Size; 2],
}

impl MovedDatabase {
    /// Returns the handoff's last status and its duration.
    async fn hand_off(
        &mut self,
        admin: &AdminClient,
        timeout: Duration,
    ) -> Result<(Value, Duration), Error> {
        let body = match self.sizes {
            [current_size, next_size] if current_size == next_size => json!({}),
            [_, next_size] => json!({ "size": next_size }),
        };
        let started_at = Instant::now();
        let status = run_handoff(admin, &self.path, &body, timeout).await?;
        if is_completed(&status) {
            self.sizes.reverse();
        }
        Ok((status, started_at.elapsed()))
    }
}

/// Posts `body` to a database's handoffs at `path`, waits for the end, and returns the last status.
pub async fn run_handoff(
    admin: &AdminClient,
    path: &str,
    body: &Value,
    timeout: Duration,
) -> Result<Value, Error> {
    let start = Instant::now();
    let mut status = match admin.call_api(Method::POST, path, Some(body)).await {
        Err(error @ Error::AdminRefused { .. }) => {
            return Ok(json!({ "state": "refused", "error": error.to_string() }));
        }
        Err(error @ Error::AdminUnreachable(_)) => {
            return Ok(json!({ "state": "unanswered", "error": error.to_string() }));
        }
        result => result?,
    };
    let path = format!("{path}/{}", status["id"].to_string().trim_matches('"'));
    let mut blocked_status = None;
    while !matches!(
        status["state"].as_str(),
        Some("completed" | "cancelled" | "failed")
    ) && start.elapsed() < 2 * timeout
    {
        if start.elapsed() >= timeout && blocked_status.is_none() {
            blocked_status = Some(status);
            // A refusal means that the new term is elected, so the handoff is about to complete.
            match admin.call_api(Method::DELETE, &path, None).await {
                Ok(_) | Err(Error::AdminRefused { status: 409, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        sleep(POLL_INTERVAL).await;
        status = admin.call_api(Method::GET, &path, None).await?;
    }
    Ok(blocked_status
        .filter(|_| !is_completed(&status))
        .unwrap_or(status))
}

fn is_completed(status: &Value) -> bool {
    status["state"] == "completed"
}

/// Returns the longest wait in each window with a handoff, and in each without one.
fn list_longest_waits(measurements: &[HandoffMeasurement], waits: &Waits) -> [Vec<Duration>; 2] {
    let measurements = measurements.iter().filter(|_| !waits.is_empty());
    let find_longest = |window: &Range<u64>| waits.get_longest_during(window.clone());
    let windows = measurements
        .clone()
        .map(|measurement| &measurement.window_ns);
    let control_windows = measurements.flat_map(|measurement| &measurement.control_window_ns);
    [
        windows.map(find_longest).collect(),
        control_windows.map(find_longest).collect(),
    ]
}

pub fn create_report(
    measurements: &[HandoffMeasurement],
    result: &LoadResult,
    neighbour_waits: &Waits,
) -> HandoffReport {
    let mut state_counts = BTreeMap::new();
    for measurement in measurements {
        let state = measurement.status["state"].as_str().unwrap_or("unknown");
        *state_counts.entry(state.to_owned()).or_default() += 1;
    }
    let (completed, incomplete): (Vec<_>, Vec<_>) = measurements
        .iter()
        .partition(|measurement| is_completed(&measurement.status));
    let [longest_waits, control_waits] = list_longest_waits(measurements, &result.waits);
    let [probe_waits, probe_control_waits] = list_longest_waits(measurements, &result.probe_waits);
    let [neighbour_waits, neighbour_control_waits] =
        list_longest_waits(measurements, neighbour_waits);
    let convert_to_ms = |duration: &Duration| duration.as_micros() as f64 / 1e3;
    let create_sample = |(index, measurement): (usize, &HandoffMeasurement)| HandoffSample {
        start_s: measurement.window_ns.start as f64 / 1e9,
        longest_wait_ms: longest_waits.get(index).map(convert_to_ms),
        control_longest_wait_ms: control_waits.get(index).map(convert_to_ms),
        probe_longest_wait_ms: probe_waits.get(index).map(convert_to_ms),
        probe_control_longest_wait_ms: probe_control_waits.get(index).map(convert_to_ms),
        completion_ms: convert_to_ms(&measurement.completion_time),
        freeze_ms: measurement.status["freeze_ms"].as_f64(),
        cluster_load: measurement.cluster_load.clone(),
    };
    let get_freeze_time = |measurement: &&HandoffMeasurement| {
        Duration::try_from_secs_f64(measurement.status["freeze_ms"].as_f64()? / 1e3).ok()
    };
    HandoffReport {
        handoff_count: measurements.len(),
        completed_fraction: completed.len() as f64 / measurements.len() as f64,
        state_counts,
        time_series: measurements.iter().enumerate().map(create_sample).collect(),
        longest_wait: Percentiles::from_samples(longest_waits),
        control_longest_wait: Percentiles::from_samples(control_waits),
        probe_longest_wait: Percentiles::from_samples(probe_waits),
        probe_control_longest_wait: Percentiles::from_samples(probe_control_waits),
        neighbour_longest_wait: Percentiles::from_samples(neighbour_waits),
        neighbour_control_longest_wait: Percentiles::from_samples(neighbour_control_waits),
        abort_fraction: result.compute_abort_fraction(),
        completion_time: Percentiles::from_samples(
            completed
                .iter()
                .map(|measurement| measurement.completion_time),
        ),
        freeze_time: Percentiles::from_samples(completed.iter().filter_map(get_freeze_time)),
        first_incomplete: incomplete
            .first()
            .map(|measurement| measurement.status.clone()),
    }
}
