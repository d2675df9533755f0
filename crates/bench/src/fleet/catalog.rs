//! Measures what grows with the count of databases: admin calls, a leader's loss, a backup and a restore.

use std::path::Path;

use futures::{StreamExt, stream};
use nix::sys::signal::Signal;
use reqwest::Method;
use tokio::process::Command;
use tokio::time::Instant;

use super::FleetReport;
use super::nodes::{LocalCluster, NodeProcess, create_file_error};
use super::population::Population;
use super::role_usage::read_role_usage;
use super::wake_burst::visit_database;
use crate::Error;

const TIMED_CALLS: [(&str, &str); 5] = [
    ("list_nodes_ms", "/v1/nodes"),
    ("list_ms", "/v1/databases"),
    ("sorted_list_ms", "/v1/databases?sort=cpu_percent"),
    ("search_ms", "/v1/databases?search=zzz"),
    ("list_by_state_ms", "/v1/databases?state=starting"),
];
const CHECK_CONCURRENCY: usize = 16;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Also erase the controllers' data directories, and restore the backup
    #[arg(long)]
    restore: bool,
    /// The filled databases to read and write at the end
    #[arg(long = "checked", value_name = "N", default_value_t = 1000)]
    checked_count: usize,
}

pub async fn measure_catalog(
    cluster: &LocalCluster,
    population: &std::sync::Arc<Population>,
    options: &Options,
) -> Result<FleetReport, Error> {
    population.check_filled_count(options.checked_count)?;
    let (mut report, admin) = (FleetReport::default(), cluster.target.get_admin()?);
    add_controller_memory(cluster, &mut report, "largest_controller_mib")?;
    for (name, path) in TIMED_CALLS {
        let start = Instant::now();
        admin.call_api(Method::GET, path, None).await?;
        report.add_number(name, start.elapsed().as_secs_f64() * 1e3);
    }

    let (backup_path, start) = (cluster.data_dir.join("fleet.backup"), Instant::now());
    run_catalog_command(cluster, "backup", &backup_path, &[]).await?;
    report.add_number("backup_s", start.elapsed().as_secs_f64());
    report.add_number(
        "backup_mib",
        backup_path.metadata()?.len() as f64 / 1048576.0,
    );

    let nodes = admin.list_nodes().await?;
    let is_leader = |process: &NodeProcess| {
        (nodes.iter()).any(|node| node["id"] == process.id && node["is_leader"] == true)
    };
    let start = Instant::now();
    cluster.kill_nodes(is_leader)?;
    admin.select_controller().await?;
    report.add_number("leader_failover_s", start.elapsed().as_secs_f64());
    cluster.wait_for_restarts().await?;

    if options.restore {
        erase_controllers(cluster).await?;
        let processes = cluster.list_processes()?;
        let acceptors = processes.iter().filter(|node| node.role == "acceptor");
        let ids = Vec::from_iter(acceptors.map(|node| node.id.as_str())).join(",");
        let start = Instant::now();
        run_catalog_command(cluster, "restore", &backup_path, &["--acceptors", &ids]).await?;
        report.add_number("restore_s", start.elapsed().as_secs_f64());
        cluster.wait_for_restarts().await?;
    }
    let visit = |index| visit_database(population.clone(), index, Instant::now(), 0);
    let visits = stream::iter(0..options.checked_count).map(visit);
    let waits = (visits.buffer_unordered(CHECK_CONCURRENCY)).filter_map(async |it| it.total_wait);
    report.add_number("served_databases", waits.count().await as f64);
    add_controller_memory(cluster, &mut report, "final_largest_controller_mib")?;
    std::fs::remove_file(&backup_path).map_err(|error| create_file_error(&backup_path, error))?;
    Ok(report)
}

fn add_controller_memory(
    cluster: &LocalCluster,
    report: &mut FleetReport,
    name: &str,
) -> Result<(), Error> {
    let usage = read_role_usage(cluster)?.remove("controller");
    report.add_number(name, usage.unwrap_or_default().max_resident_mib);
    Ok(())
}

async fn erase_controllers(cluster: &LocalCluster) -> Result<(), Error> {
    let is_controller = |node: &NodeProcess| node.role == "controller";
    cluster.signal_nodes(is_controller, Signal::SIGSTOP)?;
    let result = cluster.erase_data_directories("controller");
    cluster.kill_nodes(is_controller)?;
    result?;
    cluster.target.get_admin()?.select_controller().await
}

/// Runs `tenure catalog` with the cluster's own binary.
async fn run_catalog_command(
    cluster: &LocalCluster,
    subcommand: &str,
    backup_path: &Path,
    flags: &[&str],
) -> Result<(), Error> {
    let processes = cluster.list_processes()?;
    let binary = (processes.iter().find_map(|node| node.argv.first()))
        .ok_or_else(|| Error::Scenario("cluster.json has no node".into()))?;
    let mut command = Command::new(binary);
    command
        .args(["catalog", subcommand])
        .arg(backup_path)
        .args(flags);
    command.arg("--data-dir").arg(&cluster.data_dir);
    // The environment could select another cluster.
    let output = command.env_clear().output().await?;
    match output.status.success() {
        true => Ok(()),
        false => Err(Error::Scenario(format!(
            "the {subcommand} failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        ))),
    }
}
