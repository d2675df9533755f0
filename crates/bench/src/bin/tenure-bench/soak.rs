//! `tenure-bench soak`: prints a line for each window, then the totals.

use std::time::Duration;

use anyhow::{Result, ensure};
use tenure_bench::LoadOptions;
use tenure_bench::soak::{SoakOptions, SoakReport, SoakSample, run_soak};

use crate::arguments::{TargetArguments, parse_seconds};

#[derive(clap::Args)]
#[group(skip)]
pub struct SoakArguments {
    /// Length of the run
    #[arg(long, value_name = "SECONDS", default_value = "1800", value_parser = parse_seconds)]
    duration: Duration,
    /// Time between two samples
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    window: Duration,
    /// Retention period of the databases
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    retention: Duration,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    load: LoadOptions,
}

/// Returns whether every database holds exactly its acknowledged updates, and nothing failed over.
pub async fn run_soak_command(arguments: SoakArguments, json: bool) -> Result<bool> {
    ensure!(!arguments.window.is_zero(), "--window must be positive");
    let target = arguments.target.resolve_target()?;
    let options = SoakOptions {
        window: arguments.window,
        window_count: arguments.duration.div_duration_f64(arguments.window).ceil() as u32,
        retention: arguments.retention,
        object_directory: arguments.target.find_object_directory(),
    };
    let print_sample = |sample: &SoakSample| match json {
        true => println!("{}", serde_json::json!(sample)),
        false => println!("{}", format_sample(sample)),
    };
    let (report, databases) = run_soak(&target, arguments.load, &options, print_sample).await?;
    match json {
        true => println!("{}", serde_json::json!(report)),
        false => println!("{}", format_report(&report)),
    }
    if report.violations.is_empty() {
        for database in &databases {
            target.delete_database(database).await?;
        }
    }
    Ok(report.violations.is_empty() && report.failovers.is_empty())
}

fn format_sample(sample: &SoakSample) -> String {
    let latency = sample.latency.map(|latency| latency.to_string());
    let memory = sample.memory_mib.iter();
    let memory: Vec<_> = memory
        .map(|(role, size)| format!("{role} {size}"))
        .collect();
    let object_store = sample.object_store_mib.map(|size| size.to_string());
    format!(
        "{:5} s  {}  errors {}  CPU {}%  MiB on disk: acceptor {}, object store {}  MiB in memory: {}",
        sample.elapsed_s,
        latency.as_deref().unwrap_or("no commit"),
        sample.error_count,
        sample.cpu_busy_percent,
        sample.acceptor_disk_mib,
        object_store.as_deref().unwrap_or("unknown"),
        memory.join(", ")
    )
}

fn format_report(report: &SoakReport) -> String {
    let usage = &report.store_usage;
    let verdict = match report.violations.is_empty() {
        true => "valid".to_owned(),
        false => report.violations.join("; "),
    };
    let failovers = match report.failovers.is_empty() {
        true => "none".to_owned(),
        false => report.failovers.join("; "),
    };
    let window_p99 = report.window_p99.map_or_else(
        || "no commit".to_owned(),
        |it| format!("median {:.2}  worst {:.2} ms", it.p50_ms, it.max_ms),
    );
    format!(
        "commits              {}\n\
         errors               {}\n\
         p99 of a window      {window_p99}\n\
         log bytes per commit {:.0}\n\
         write amplification  {:.2}\n\
         requests per commit  {:.6}  ({} writes, {} reads, {} lists, {} deletions)\n\
         false failovers      {failovers}\n\
         verdict              {verdict}",
        report.commit_count,
        report.error_count,
        report.log_bytes_per_commit,
        report.write_amplification,
        report.store_requests_per_commit,
        usage.write_count,
        usage.read_count,
        usage.list_count,
        usage.deleted_object_count,
    )
}
