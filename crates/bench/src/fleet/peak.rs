//! One load machine's share of the peak: hot and quiet databases, handoffs and a storm of wakes.
//!
//! Several machines run it at once, each with its own population and the same `--start-at`.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use serde_json::json;
use tenure_protocol::Size;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::FleetReport;
use super::nodes::LocalCluster;
use super::peak_handoffs::{count_automatic_moves, report_handoffs, run_handoffs};
use super::periodic_writes::{Commit, WriteSchedule, start_writes};
use super::population::Population;
use super::wake_burst::{StormOptions, run_storm};
use crate::{Error, Load, LoadOptions, Rate, Statements, Wait, Workload};

const SESSIONS_PER_DATABASE: usize = 300;
const DELETION_CONCURRENCY: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Hot databases with the `writes` workload, on large nodes
    #[arg(long = "hot", value_name = "N", default_value_t = 9)]
    writes_database_count: u16,
    /// Further hot databases with the `application` workload, on medium nodes
    #[arg(long = "applications", value_name = "N", default_value_t = 1)]
    application_count: u16,
    /// Commits per second of each hot database
    #[arg(long, value_name = "N", default_value_t = 3000)]
    rate: u16,
    /// Zipf exponent of the `application` workload's keys
    #[arg(long = "zipf", value_name = "EXPONENT", default_value_t = 0.5)]
    zipf_exponent: f64,
    /// Quiet databases, each with one session
    #[arg(long = "quiet", value_name = "N", default_value_t = 57)]
    quiet_count: usize,
    /// The seconds between two writes of a quiet database
    #[arg(long = "quiet-interval", value_name = "SECONDS", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    quiet_interval_s: u16,
    #[command(flatten)]
    storm: StormOptions,
    /// The seconds between the starts of two handoffs during the storm
    #[arg(long = "handoff-interval", value_name = "SECONDS", default_value_t = 3)]
    handoff_interval_s: u16,
    /// Whether the balancer may move the hot databases within their sizes
    #[arg(long, value_name = "BOOLEAN", default_value_t = true, action = clap::ArgAction::Set)]
    rebalance: bool,
    /// The seconds that are measured before the storm
    #[arg(long = "baseline", value_name = "SECONDS", default_value_t = 15)]
    baseline_s: u16,
    /// The Unix time at which the baseline starts [default: once the loads run]
    #[arg(long = "start-at", value_name = "SECONDS")]
    start_time_s: Option<u32>,
}

impl Options {
    fn list_loads(&self) -> Vec<(&'static str, LoadOptions)> {
        let build_load = |workload, database_count: u16| LoadOptions {
            workload,
            statements: Statements::Named,
            size: Size::Large,
            database_count: database_count.into(),
            session_count: SESSIONS_PER_DATABASE * usize::from(database_count),
            rate: Rate::PerSecond(u32::from(self.rate) * u32::from(database_count)),
            thread_count: 2.try_into().expect("2 is not zero"),
            seed: rand::random(),
            ..LoadOptions::default()
        };
        let writes = LoadOptions {
            key_count: Some(5000),
            zipf_exponent: 0.0,
            ..build_load(Workload::Writes, self.writes_database_count)
        };
        // Within one load, the exponent would skew the databases' rates too.
        let applications = (0..self.application_count).map(|_| LoadOptions {
            zipf_exponent: self.zipf_exponent,
            size: Size::Medium,
            ..build_load(Workload::Application, 1)
        });
        let writes = (self.writes_database_count > 0).then_some(("writes", writes));
        writes
            .into_iter()
            .chain(applications.map(|load| ("application", load)))
            .collect()
    }
}

pub async fn run_peak(
    cluster: &LocalCluster,
    population: &Arc<Population>,
    options: &Options,
) -> Result<FleetReport, Error> {
    let wake_count = options.storm.wake_count;
    let quiet_indexes = wake_count..wake_count.saturating_add(options.quiet_count);
    population.check_filled_count(quiet_indexes.end)?;
    let (end_sender, end) = watch::channel(None);
    let schedule = WriteSchedule {
        interval: Duration::from_secs(options.quiet_interval_s.into()),
        is_commit_deferred: false,
        is_retried: true,
        end,
    };
    let quiet_sessions = start_writes(population, quiet_indexes, schedule).await?;
    let (names, loads): (Vec<_>, Vec<_>) = options.list_loads().into_iter().unzip();
    let loads = try_join_all(
        loads
            .into_iter()
            .map(|load| Load::start(&cluster.target, load)),
    )
    .await?;

    let admin = cluster.target.get_admin()?;
    let databases = Vec::from_iter(loads.iter().flat_map(Load::get_databases));
    for database in &databases {
        let path = format!("/v1/databases/{}", database.name);
        let body = json!({ "rebalance": options.rebalance });
        admin.call_api(Method::PATCH, &path, Some(&body)).await?;
    }

    let mut report = FleetReport::default();
    if let Some(start_time_s) = options.start_time_s {
        let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(start_time_s.into());
        match start_time.duration_since(SystemTime::now()) {
            Ok(delay) => sleep(delay).await,
            Err(error) => report.add_number("late_start_s", error.duration().as_secs_f64()),
        }
    }
    let read_clocks = || {
        Vec::from_iter(
            loads
                .iter()
                .map(|load| (load.get_time_ns(), load.get_commit_count())),
        )
    };
    let (origin, baseline_start) = (Instant::now(), read_clocks());
    sleep(Duration::from_secs(options.baseline_s.into())).await;
    let storm_start = read_clocks();
    let interval = Duration::from_secs(options.handoff_interval_s.into());
    let (_visits, handoffs) = tokio::join!(
        run_storm(population, &options.storm, &mut report),
        run_handoffs(admin, &loads, interval, options.storm.get_window()),
    );
    let storm_end = read_clocks();
    let handoffs = handoffs?;

    end_sender.send_replace(Some(Instant::now()));
    let (results, quiet_results) = tokio::join!(
        try_join_all(loads.into_iter().map(Load::stop)),
        quiet_sessions.join_all()
    );
    let quiet_commits = quiet_results.iter().flat_map(|(_, commits, _)| commits);
    let get_wait = |it: &Commit| {
        Some((
            it.scheduled_at.checked_duration_since(origin)?,
            it.completed_at - it.scheduled_at,
        ))
    };
    report.add_timeline("quiet_writes", quiet_commits.clone().filter_map(get_wait));
    report.add_latency(
        "quiet_writes",
        quiet_commits.map(|commit| commit.completed_at - commit.scheduled_at),
    );
    let results = results?;
    report_handoffs(&handoffs, &results, &mut report);
    count_automatic_moves(admin, &databases, &mut report).await;
    for (index, result) in results.iter().enumerate() {
        let name = format!("{}_{index}", names[index]);
        for (phase, start, end) in [
            ("before", &baseline_start, &storm_start),
            ("during", &storm_start, &storm_end),
        ] {
            let ((start_ns, start_count), (end_ns, end_count)) = (start[index], end[index]);
            let rate = (end_count - start_count) as f64 * 1e9 / (end_ns - start_ns) as f64;
            report.add_number(format!("{name}_{phase}_commits_per_s"), rate);
            let waits = result.waits.get_scheduled_in(start_ns..end_ns).iter();
            report.add_latency(&format!("{name}_{phase}"), waits.map(Wait::get_duration));
        }
        let (origin_ns, end_ns) = (baseline_start[index].0, storm_end[index].0);
        let get_wait = |it: &Wait| {
            (
                Duration::from_nanos(it.scheduled_ns - origin_ns),
                it.get_duration(),
            )
        };
        report.add_timeline(
            &name,
            result
                .waits
                .get_scheduled_in(origin_ns..end_ns)
                .iter()
                .map(get_wait),
        );
        report.record_load_errors(&format!("{name}_"), result);
    }
    // A failure here must not discard the report.
    let deletions =
        stream::iter(&databases).map(|database| cluster.target.delete_database(database));
    if report.is_valid()
        && let Err(error) = deletions
            .buffer_unordered(DELETION_CONCURRENCY)
            .try_collect::<()>()
            .await
    {
        report.add_errors("deletion_failed", 1, &error.to_string());
    }
    Ok(report)
}
