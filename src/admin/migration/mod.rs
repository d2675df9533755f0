//! `tenure db migrate`: applies a SQL file once to each of many databases.

mod script;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use tokio::time::sleep;

use self::script::{Outcome, Script};
use super::connector::{ConnectionOptions, Connector, is_certificate_error, is_transient_error};
use super::database::fetch_databases;
use super::output::{Column, format_table};
use super::{AdminClient, Cluster, get_text};

const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The closed session's lease can outlast the first attempts to stop its database.
const STOP_DELAYS_MS: [u64; 3] = [5, 20, 200];
const PROGRESS_TEMPLATE: &str = "{msg} [{wide_bar}] {human_pos}/{human_len} databases, {eta} left";
const FAILURE_COLUMNS: &[Column] = &[("DATABASE", "/name"), ("ERROR", "/error")];

#[derive(Debug, clap::Args)]
pub struct MigrationOptions {
    /// The SQL file, which runs as one transaction on each database
    file: PathBuf,
    /// Migrate only the databases whose name starts with this text
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// What each database records as applied [default: the file's name]
    #[arg(long)]
    name: Option<String>,
    /// How many databases are migrated at a time
    #[arg(long, value_name = "N", default_value = "64")]
    concurrency: NonZeroUsize,
    /// The share that is migrated first, rounded up. A failure among them ends the command
    #[arg(long, value_name = "PERCENT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=100))]
    canary_percent: u8,
    #[command(flatten)]
    connection: ConnectionOptions,
}

struct Target {
    name: String,
    is_stopped: bool,
}

#[derive(Default, serde::Serialize)]
struct Report {
    applied_count: usize,
    already_applied_count: usize,
    unattempted_count: usize,
    failures: Vec<Value>,
}

impl Report {
    fn add_outcome(&mut self, name: &str, outcome: Outcome) {
        self.unattempted_count -= 1;
        match outcome {
            Outcome::Applied => self.applied_count += 1,
            Outcome::AlreadyApplied => self.already_applied_count += 1,
            Outcome::Failed(error) => self.failures.push(json!({"name": name, "error": error})),
        }
    }

    fn format_text(&self) -> String {
        let summary = format!(
            "{} applied, {} already applied, {} failed, {} not attempted.",
            self.applied_count,
            self.already_applied_count,
            self.failures.len(),
            self.unattempted_count
        );
        match self.failures.is_empty() {
            true => summary,
            false => format!(
                "{}\n{summary}",
                format_table(&self.failures, FAILURE_COLUMNS)
            ),
        }
    }
}

pub(super) async fn migrate_databases(
    cluster: &Cluster,
    options: MigrationOptions,
) -> anyhow::Result<()> {
    let script =
        read_script(&options).with_context(|| format!("cannot use {}", options.file.display()))?;
    let connector =
        Connector::new(&cluster.client, &options.connection, "tenure db migrate").await?;
    let mut report = Report::default();
    let targets = list_targets(
        &cluster.client,
        options.prefix.as_deref().unwrap_or_default(),
        &mut report,
    )
    .await?;
    let style = ProgressStyle::with_template(PROGRESS_TEMPLATE)?.progress_chars("=> ");
    let bar = ProgressBar::new(targets.len() as u64)
        .with_style(style)
        .with_message(script.name.clone());

    let migrate_target = async |target: &Target| {
        let outcome = apply_with_retries(&connector, &script, &target.name).await;
        if target.is_stopped {
            stop_unless_in_use(&cluster.client, &target.name).await;
        }
        (target.name.clone(), outcome)
    };
    let canary_count = (targets.len() * usize::from(options.canary_percent)).div_ceil(100);
    let suspended_count = report.failures.len();
    for stage in <[_; 2]>::from(targets.split_at(canary_count)) {
        let mut outcomes = stream::iter(stage)
            .map(&migrate_target)
            .buffer_unordered(options.concurrency.get());
        while let Some((name, outcome)) = outcomes.next().await {
            report.add_outcome(&name, outcome);
            bar.inc(1);
        }
        if report.failures.len() > suspended_count {
            break;
        }
    }
    bar.finish_and_clear();
    report
        .failures
        .sort_by_cached_key(|failure| failure["name"].to_string());
    cluster
        .output
        .print_result(&json!(report), &report.format_text())?;
    ensure!(
        report.failures.is_empty(),
        "not every database is migrated; the same command resumes the migration"
    );
    Ok(())
}

fn read_script(options: &MigrationOptions) -> anyhow::Result<Script> {
    let file_name = options
        .file
        .file_name()
        .unwrap_or_default()
        .to_string_lossy();
    let name = options.name.as_deref().unwrap_or(&file_name);
    Script::parse(name.into(), &std::fs::read_to_string(&options.file)?)
}

/// A suspended database takes no session. It goes to `report` instead, so that it cannot fail as a canary.
async fn list_targets(
    admin: &AdminClient,
    prefix: &str,
    report: &mut Report,
) -> anyhow::Result<Vec<Target>> {
    let query = Vec::from_iter((!prefix.is_empty()).then(|| ("search", prefix.to_owned())));
    let mut targets = Vec::new();
    for database in fetch_databases(admin, query, usize::MAX).await? {
        let name = get_text(&database, "name")?;
        if !name.starts_with(prefix) {
            continue;
        }
        report.unattempted_count += 1;
        match get_text(&database, "state")? {
            "suspended" => report.add_outcome(name, Outcome::Failed("it is suspended".into())),
            state => targets.push(Target {
                name: name.into(),
                is_stopped: state == "stopped",
            }),
        }
    }
    ensure!(
        targets.len() + report.failures.len() > 0,
        "no database has a name that starts with {prefix:?}"
    );
    Ok(targets)
}

async fn apply_with_retries(connector: &Connector<'_>, script: &Script, name: &str) -> Outcome {
    let mut first_failure_time = None;
    loop {
        let attempt =
            async { anyhow::Ok(script.apply_once(connector.connect(name).await?).await?) };
        let error = match attempt.await {
            Ok(outcome) => return outcome,
            Err(error) => error,
        };
        let message = match error
            .downcast_ref()
            .and_then(tokio_postgres::Error::as_db_error)
        {
            Some(error) => format!("{}: {}", error.code().code(), error.message()),
            None if is_certificate_error(&error) => format!("{error:#}; check --gateway-ca-file"),
            None => format!("{error:#}"),
        };
        if !is_transient_error(&error)
            || first_failure_time
                .get_or_insert_with(Instant::now)
                .elapsed()
                > RETRY_TIMEOUT
        {
            return Outcome::Failed(message);
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Bounds the number of databases that the migration keeps awake. After a refusal, the idle timeout stops the database.
async fn stop_unless_in_use(admin: &AdminClient, name: &str) {
    for delay_ms in STOP_DELAYS_MS {
        sleep(Duration::from_millis(delay_ms)).await;
        if admin
            .post(&["databases", name, "stop"], &json!({}))
            .await
            .is_ok()
        {
            return;
        }
    }
}
