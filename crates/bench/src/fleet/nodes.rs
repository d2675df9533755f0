//! Observes and kills the node processes of a local cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use nix::sys::signal::Signal;
use reqwest::Method;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::cpu::measure_cpu_usage;
use crate::target::ClusterFile;
use crate::{Error, LocalNodes, Target};

const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const POLL_CONCURRENCY: usize = 32;

pub struct LocalCluster {
    pub data_dir: PathBuf,
    pub target: Target,
}

/// An entry of `GET /v1/nodes`.
#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    pub id: String,
    pub role: String,
    pub state: String,
    pub database_count: u32,
}

/// An entry of `cluster.json`.
#[derive(Debug, Deserialize)]
pub struct NodeProcess {
    pub id: String,
    pub role: String,
    pub pid: u32,
    pub argv: Vec<String>,
    pub data_dir: Option<PathBuf>,
}

pub fn create_file_error(path: &Path, error: impl std::fmt::Display) -> Error {
    Error::Scenario(format!("cannot use {}: {error}", path.display()))
}

async fn wait_until(
    description: &str,
    condition: impl AsyncFn() -> Result<bool, Error>,
) -> Result<(), Error> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await? {
        if Instant::now() >= deadline {
            return Err(Error::Scenario(format!(
                "timed out waiting until {description}"
            )));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

impl LocalCluster {
    pub fn find(data_dir: &Path) -> Result<Self, Error> {
        Ok(Self {
            data_dir: data_dir.to_owned(),
            target: Target::from_data_dir(data_dir)?,
        })
    }

    pub fn list_processes(&self) -> Result<Vec<NodeProcess>, Error> {
        Ok(ClusterFile::read_from(&self.data_dir)?.nodes)
    }

    pub fn kill_nodes(&self, is_selected: impl Fn(&NodeProcess) -> bool) -> Result<(), Error> {
        self.signal_nodes(is_selected, Signal::SIGKILL)
    }

    pub fn erase_data_directories(&self, role: &str) -> Result<(), Error> {
        let nodes = self
            .list_processes()?
            .into_iter()
            .filter(|node| node.role == role);
        (nodes.filter_map(|node| node.data_dir)).try_for_each(|path| {
            fs::remove_dir_all(&path).map_err(|error| create_file_error(&path, error))
        })
    }

    pub fn signal_nodes(
        &self,
        is_selected: impl Fn(&NodeProcess) -> bool,
        signal: Signal,
    ) -> Result<(), Error> {
        let mut nodes = LocalNodes::from_data_dir(&self.data_dir)?;
        let mut selected = self.list_processes()?.into_iter().filter(is_selected);
        selected.try_for_each(|node| nodes.send_signal(&node.id, signal))
    }

    pub async fn list_nodes(&self) -> Result<Vec<NodeStatus>, Error> {
        let response = self
            .target
            .get_admin()?
            .call_api(Method::GET, "/v1/nodes", None)
            .await?;
        Vec::deserialize(&response["nodes"])
            .map_err(|error| Error::Scenario(format!("cannot parse the node list: {error}")))
    }

    /// Waits until every node satisfies `condition`.
    pub async fn wait_for_nodes(
        &self,
        description: &str,
        condition: impl Fn(&NodeStatus) -> bool,
    ) -> Result<(), Error> {
        let is_satisfied = async || Ok(self.list_nodes().await?.iter().all(&condition));
        wait_until(description, is_satisfied).await
    }

    /// Ignores the cluster's other databases.
    pub async fn wait_until_stopped(&self, names: Vec<&str>) -> Result<(), Error> {
        let admin = self.target.get_admin()?;
        let wait_for_stop = async |name| {
            let path = format!("/v1/databases/{name}");
            let is_stopped =
                async || Ok(admin.call_api(Method::GET, &path, None).await?["state"] == "stopped");
            wait_until(&format!("database {name} has stopped"), is_stopped).await
        };
        let stops = stream::iter(names).map(wait_for_stop);
        stops.buffer_unordered(POLL_CONCURRENCY).try_collect().await
    }

    /// Kills the nodes with one of `roles`, and waits for `tenure up` to start them again.
    pub async fn restart_roles(&self, roles: &[&str]) -> Result<(), Error> {
        self.kill_nodes(|node| roles.contains(&node.role.as_str()))?;
        self.wait_for_restarts().await
    }

    pub async fn wait_for_restarts(&self) -> Result<(), Error> {
        /// Longer than a restart, so that no node counts as up from before it.
        const RESTART_TIME: Duration = Duration::from_secs(2);
        sleep(RESTART_TIME).await;
        let processes = self.list_processes()?;
        let is_started = |node: &NodeStatus| processes.iter().any(|process| process.id == node.id);
        self.wait_for_nodes("every node is up", |node| {
            node.state == "up" || !is_started(node)
        })
        .await
    }

    /// Returns the percentage of one core that all nodes together use during `duration`.
    pub async fn measure_cpu_percent(&self, duration: Duration) -> Result<f64, Error> {
        let target = Target::from_data_dir(&self.data_dir)?;
        let ((), usage) = measure_cpu_usage(&target, &[], sleep(duration)).await;
        Ok(100.0 * usage.values().sum::<Duration>().div_duration_f64(duration))
    }
}
