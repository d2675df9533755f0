//! The handoffs of the [peak](super::peak): their phases, and the longest wait of each one's clients.

use std::ops::Range;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};

use super::FleetReport;
use crate::handoff::{PERIOD_AFTER_SWITCH, run_handoff};
use crate::{AdminClient, Database, Error, Load, LoadResult, Waits};

const HANDOFF_TIMEOUT: Duration = Duration::from_secs(30);

pub struct PeakHandoff {
    load_index: usize,
    database_index: usize,
    /// The admin API's last view.
    status: Value,
    /// From its scheduled time.
    completion_time: Duration,
    /// From its request until a second after its end, on its load's clock.
    window_ns: Range<u64>,
}

/// Moves the databases of `loads` in turns, one in each `interval`, for `duration`.
pub async fn run_handoffs(
    admin: &AdminClient,
    loads: &[Load],
    interval: Duration,
    duration: Duration,
) -> Result<Vec<PeakHandoff>, Error> {
    let databases = Vec::from_iter(loads.iter().enumerate().flat_map(|(load_index, load)| {
        (load.get_databases().into_iter().enumerate()).map(move |it| (load_index, it))
    }));
    let end_time = Instant::now() + duration;
    // Random offsets keep the machines from moving the same kind of database at the same time.
    let mut next_time = Instant::now() + interval.mul_f64(rand::random());
    let mut databases = (databases.iter().cycle()).skip(rand::random_range(0..=databases.len()));
    let (mut handoffs, mut last_window_end) = (Vec::new(), end_time);
    while next_time < end_time
        && let Some((load_index, (database_index, database))) = databases.next()
    {
        sleep_until(next_time).await;
        let (load, path) = (
            &loads[*load_index],
            format!("/v1/databases/{}/handoffs", database.name),
        );
        let start_ns = load.get_time_ns();
        let status = run_handoff(admin, &path, &json!({}), HANDOFF_TIMEOUT).await?;
        if status["state"] != "completed" {
            eprintln!("a handoff of {} did not complete: {status}", database.name);
        }
        handoffs.push(PeakHandoff {
            load_index: *load_index,
            database_index: *database_index,
            status,
            completion_time: next_time.elapsed(),
            window_ns: start_ns..load.get_time_ns() + PERIOD_AFTER_SWITCH.as_nanos() as u64,
        });
        last_window_end = Instant::now() + PERIOD_AFTER_SWITCH;
        next_time = Instant::now().max(next_time + interval);
    }
    sleep_until(end_time.max(last_window_end)).await;
    Ok(handoffs)
}

fn read_duration(milliseconds: &Value) -> Option<Duration> {
    Duration::try_from_secs_f64(milliseconds.as_f64()? / 1e3).ok()
}

/// Each list of samples has the completed handoffs in order. Those of waits go on with the others, and
/// each control window precedes its handoff.
pub fn report_handoffs(handoffs: &[PeakHandoff], results: &[LoadResult], report: &mut FleetReport) {
    let (completed, incomplete): (Vec<&PeakHandoff>, Vec<_>) =
        (handoffs.iter()).partition(|it| it.status["state"] == "completed");
    report.add_number("incomplete_handoffs", incomplete.len() as f64);
    report.add_samples(
        "handoff_completion",
        completed.iter().map(|it| it.completion_time),
    );
    let freeze_times = completed
        .iter()
        .map(|it| read_duration(&it.status["freeze_ms"]));
    report.add_samples(
        "handoff_freeze",
        freeze_times.map(Option::unwrap_or_default),
    );
    for name in ["prepare", "wait", "drain", "elect"] {
        let durations = completed.iter().map(|handoff| {
            let mut phases = handoff.status["phases"].as_array()?.iter();
            read_duration(&phases.find(|phase| phase["name"] == name)?["duration_ms"])
        });
        report.add_samples(
            &format!("handoff_phase_{name}"),
            durations.map(Option::unwrap_or_default),
        );
    }
    let mut add_waits = |name: &str, get_waits: fn(&LoadResult) -> &Waits| {
        let (mut longest_waits, mut control_waits) = (Vec::new(), Vec::new());
        for handoff in completed.iter().chain(&incomplete) {
            let waits =
                get_waits(&results[handoff.load_index]).filter_database(handoff.database_index);
            let Range { start, end } = handoff.window_ns;
            if !waits.is_empty() {
                longest_waits.push(waits.get_longest_during(start..end));
                control_waits
                    .push(waits.get_longest_during(start.saturating_sub(end - start)..start));
            }
        }
        report.add_samples(&format!("handoff_{name}"), longest_waits);
        report.add_samples(&format!("handoff_control_{name}"), control_waits);
    };
    add_waits("longest_wait", |result| &result.waits);
    add_waits("probe_wait", |result| &result.probe_waits);
}

/// The catalog keeps 16 handoffs of each database. A database that cannot be read counts none.
pub async fn count_automatic_moves(
    admin: &AdminClient,
    databases: &[Database],
    report: &mut FleetReport,
) {
    let mut move_count = 0;
    for database in databases {
        let path = format!("/v1/databases/{}/handoffs", database.name);
        let response = admin
            .call_api(Method::GET, &path, None)
            .await
            .unwrap_or_default();
        let handoffs = response["handoffs"].as_array().into_iter().flatten();
        move_count += handoffs
            .filter(|it| it["requested_by"] == "autoscaler")
            .count();
    }
    report.add_number("automatic_moves", move_count as f64);
}
