//! `tenure demo`: moves and kills a writer under load, on a temporary cluster, and checks the result.

use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tenure_bench::{Load, LoadOptions, LoadResult, Rate, Target};
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::admin::get_text;
use crate::cluster_directory::{self, ClusterDirectory, ClusterManifest};
use crate::process::SUPERVISOR_PID_VARIABLE;

const STEP_DURATION: Duration = Duration::from_secs(2);
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The cluster takes at most 200 ports from here upward
    #[arg(long, value_name = "N", default_value_t = 6830)]
    base_port: u16,
    /// Writes per second
    #[arg(long, value_name = "N", default_value_t = 3000)]
    rate: u32,
}

#[derive(Clone, Copy)]
enum Step {
    Wait,
    Resize(&'static str),
    KillWriter,
}

pub async fn run_demo(options: Options) -> anyhow::Result<()> {
    let directory = tempfile::TempDir::with_prefix("tenure-demo-")?;
    println!("Starting a cluster in {}", directory.path().display());
    let mut cluster = Command::new(std::env::current_exe()?)
        .args(["up", "--no-restart", "--zones", "3", "--base-port"])
        .args([&options.base_port.to_string(), "--data-dir"])
        .arg(directory.path())
        .env(SUPERVISOR_PID_VARIABLE, std::process::id().to_string())
        .stdout(Stdio::null())
        .spawn()?;
    let result = tokio::select! {
        result = run_steps(&mut cluster, directory.path(), options.rate) => result,
        _ = tokio::signal::ctrl_c() => Ok(()),
    };
    if let Some(pid) = cluster.id() {
        send_signal(pid, Signal::TERM)?;
        cluster.wait().await?;
    }
    result
}

async fn run_steps(cluster: &mut Child, path: &Path, rate: u32) -> anyhow::Result<()> {
    let manifest = wait_for_manifest(cluster, path).await?;
    let target = Target::from_data_dir(path)?;
    let options = LoadOptions {
        rate: Rate::PerSecond(rate),
        ..LoadOptions::default()
    };
    println!(
        "Writing {rate} rows a second on {} sessions\n",
        options.session_count
    );
    let load = Load::start(&target, options).await?;
    let database_path = format!("/v1/databases/{}", load.get_databases()[0].name);

    let mut windows = Vec::new();
    for step in [
        Step::Wait,
        Step::Resize("large"),
        Step::Resize("small"),
        Step::KillWriter,
    ] {
        let start_ns = load.get_time_ns();
        let description = perform_step(step, &target, &manifest, &database_path).await?;
        println!("{}. {description}", windows.len() + 1);
        sleep(STEP_DURATION).await;
        windows.push(start_ns..load.get_time_ns());
    }
    let result = load.stop().await?;
    print_result(&result, windows);
    ensure!(result.verdict.is_valid(), "the history is not valid");
    Ok(())
}

async fn wait_for_manifest(cluster: &mut Child, path: &Path) -> anyhow::Result<ClusterManifest> {
    let manifest_path = ClusterDirectory::new(path)?.get_manifest_path();
    loop {
        if let Some(manifest) = cluster_directory::read_json(&manifest_path)? {
            return Ok(manifest);
        } else if cluster.try_wait()?.is_some() {
            bail!("the cluster did not start");
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// Returns a description of what it did.
async fn perform_step(
    step: Step,
    target: &Target,
    manifest: &ClusterManifest,
    database_path: &str,
) -> anyhow::Result<String> {
    let admin = target.get_admin()?;
    let database = admin.call_api(Method::GET, database_path, None).await?;
    let node_id = get_text(&database, "node")?;
    match step {
        Step::Wait => Ok(format!("The writer runs on {node_id}")),
        Step::Resize(size) => {
            let (path, request) = (format!("{database_path}/handoffs"), json!({ "size": size }));
            let handoff =
                tenure_bench::handoff::run_handoff(admin, &path, &request, HANDOFF_TIMEOUT).await?;
            ensure!(
                handoff["state"] == "completed",
                "the handoff did not complete: {handoff}"
            );
            Ok(format!(
                "Moved it to {}, with a freeze of {:.1} ms",
                get_text(&handoff, "to_node")?,
                handoff["freeze_ms"].as_f64().unwrap_or(f64::NAN)
            ))
        }
        Step::KillWriter => {
            let node = manifest.nodes.iter().find(|node| node.id == node_id);
            send_signal(
                node.context("the writer's node is not in cluster.json")?
                    .pid,
                Signal::KILL,
            )?;
            Ok(format!("Killed {node_id}"))
        }
    }
}

fn send_signal(pid: u32, signal: Signal) -> anyhow::Result<()> {
    let pid = Pid::from_raw(pid.try_into()?).context("the pid is zero")?;
    Ok(kill_process(pid, signal)?)
}

fn print_result(result: &LoadResult, windows: Vec<Range<u64>>) {
    println!("\nStep  Commits  Errors  Median wait  Longest wait");
    for (number, window) in (1..).zip(windows) {
        let waits = result.waits.get_scheduled_in(window);
        let mut waits_ms: Vec<_> = waits
            .iter()
            .map(|wait| wait.get_duration().as_secs_f64() * 1e3)
            .collect();
        waits_ms.sort_by(f64::total_cmp);
        let commit_count = waits.iter().filter(|wait| wait.is_committed).count();
        if let (Some(median_ms), Some(longest_ms)) =
            (waits_ms.get(waits.len() / 2), waits_ms.last())
        {
            let error_count = waits.len() - commit_count;
            println!(
                "{number:>4}  {commit_count:>7}  {error_count:>6}  {median_ms:>8.1} ms  {longest_ms:>9.1} ms"
            );
        }
    }
    println!();
    for (code, example) in &result.error_examples {
        println!(
            "Error {code}: {}",
            example.trim_start_matches("db error: ERROR: ")
        );
    }
    println!("History: {}", result.verdict);
}
