//! Starts and stops `tenure up`, and reads what it writes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::Mutex;

use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;

use super::faults::{is_process_alive, send_signal};
use super::ports::PortRange;
use super::{wait_for_value, wait_until};

pub const TENURE: &str = concat!(env!("PROFILE_DIRECTORY"), "/tenure");
/// The last release. `scripts/build-last-release` builds it.
pub const LAST_RELEASE_TENURE: &str = concat!(
    env!("WORKSPACE_DIRECTORY"),
    "/target/test-clients/tenure-92af5969"
);
/// Cargo creates this for integration tests.
const TEMPORARY_DIRECTORY: &str = concat!(env!("PROFILE_DIRECTORY"), "/../tmp");
const PRINTED_LINE_COUNT: usize = 40;

/// `cluster.json`, declared apart from the binary's type so that a renamed field fails the tests.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Manifest {
    pub admin_urls: Vec<String>,
    pub admin_token: String,
    pub gateways: Vec<String>,
    #[serde(default)]
    pub http_urls: Vec<String>,
    pub nodes: Vec<NodeManifest>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeManifest {
    pub id: String,
    pub role: String,
    pub pid: u32,
    pub data_dir: Option<PathBuf>,
    pub argv: Vec<String>,
    pub monitoring_url: Option<String>,
}

pub struct TestCluster {
    /// As of the last start. [`Self::get_node`] has current pids.
    pub manifest: Manifest,
    pub(super) http: reqwest::Client,
    /// The nodes that the test started itself.
    pub(super) restarted_nodes: Mutex<BTreeMap<String, Child>>,
    up: Option<Child>,
    executable_path: PathBuf,
    arguments: Vec<String>,
    environment: Vec<(String, String)>,
    ports: PortRange,
    directory: TempDir,
}

impl TestCluster {
    /// Runs `tenure up` with further `arguments`, and returns once the cluster takes connections.
    pub async fn start(arguments: &[&str]) -> Self {
        Self::start_with_environment(arguments, &[]).await
    }

    /// Every `tenure` command of the cluster gets the variables of `environment`.
    pub async fn start_with_environment(arguments: &[&str], environment: &[(&str, &str)]) -> Self {
        let mut cluster = Self::new(arguments, environment);
        cluster.start_again().await;
        cluster
    }

    /// Starts on the data directory that the tar file at `archive_path` contains.
    pub async fn start_from_archive(archive_path: &Path, arguments: &[&str]) -> Self {
        let mut cluster = Self::new(arguments, &[]);
        cluster.extract_archive(archive_path, &[]);
        // The archive has its controllers' former ports, where another test may run a copy of it.
        let _ = std::fs::remove_file(cluster.directory.path().join("cluster-secret"));
        cluster.start_again().await;
        cluster
    }

    /// Extracts `members`, or else everything, into the data directory.
    pub fn extract_archive(&self, archive_path: &Path, members: &[&str]) {
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--no-same-owner", "--no-anchored", "--file"]);
        tar.arg(archive_path)
            .args(members)
            .current_dir(&self.directory);
        assert!(tar.status().unwrap().success());
    }

    /// Starts nothing before [`Self::start_again`].
    pub fn new(arguments: &[&str], environment: &[(&str, &str)]) -> Self {
        let convert_variable = |&(name, value): &(&str, &str)| (name.to_owned(), value.to_owned());
        Self {
            manifest: Manifest::default(),
            http: reqwest::Client::builder().no_proxy().build().unwrap(),
            restarted_nodes: Mutex::default(),
            up: None,
            executable_path: TENURE.into(),
            arguments: arguments.iter().map(ToString::to_string).collect(),
            environment: environment.iter().map(convert_variable).collect(),
            ports: PortRange::reserve(),
            directory: TempDir::with_prefix_in("cluster-", TEMPORARY_DIRECTORY).unwrap(),
        }
    }

    /// Makes each later process run the program at `source_path`. The first call must precede the start.
    pub fn install_executable(&mut self, source_path: &str) {
        self.executable_path = self.get_data_path().join("tenure");
        // A copy by this process could stay open for writing in another test's child, and fail to run.
        let mut install = Command::new("install");
        let status = install.arg(source_path).arg(&self.executable_path).status();
        assert!(status.unwrap().success(), "cannot install {source_path}");
    }

    /// Runs `tenure up` on the same directory and ports, after [`Self::stop`].
    pub async fn start_again(&mut self) {
        assert!(self.up.is_none(), "the cluster is running");
        let _ = fs::remove_file(self.get_data_path().join("cluster.json"));
        let mut command = self.create_command(&["up", "--base-port"]);
        command
            .arg(self.get_base_port().to_string())
            .args(&self.arguments);
        let child = self.spawn_logged(&mut command, "up");
        self.up = Some(child);
        self.manifest = wait_for_value("`tenure up` writes cluster.json", async || {
            let status = self.up.as_mut()?.try_wait().unwrap();
            assert!(status.is_none(), "`tenure up` exited: {status:?}");
            self.read_manifest()
        })
        .await;
    }

    /// Sends `signal` to `tenure up`, and waits until it and every node have exited.
    pub async fn stop(&mut self, signal: Signal) -> ExitStatus {
        let nodes = self.read_manifest().expect("the cluster is running").nodes;
        self.kill_restarted_nodes();
        let up = self.up.as_mut().expect("the cluster is running");
        send_signal(up.id(), signal);
        let status = wait_for_value("`tenure up` exits", async || up.try_wait().unwrap()).await;
        self.up = None;
        let is_stopped = async || !nodes.iter().any(|node| is_process_alive(node.pid));
        wait_until("every node has exited", is_stopped).await;
        status
    }

    pub fn get_data_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_base_port(&self) -> u16 {
        self.ports.base_port
    }

    pub fn read_manifest(&self) -> Option<Manifest> {
        let bytes = fs::read(self.get_data_path().join("cluster.json")).ok()?;
        Some(serde_json::from_slice(&bytes).expect("cluster.json is written atomically"))
    }

    /// Returns what a node, or `up` itself, has printed.
    pub fn read_log(&self, id: &str) -> String {
        let bytes = fs::read(self.get_log_path(id)).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    fn get_log_path(&self, id: &str) -> PathBuf {
        self.get_data_path().join(format!("logs/{id}.log"))
    }

    /// Returns a `tenure` command that addresses this cluster.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.executable_path);
        command.args(arguments).stdin(Stdio::null());
        command
            .envs(self.environment.iter().cloned())
            .env("TENURE_DATA_DIR", self.get_data_path())
            .env_remove("TENURE_ADMIN_URL");
        command
    }

    /// Runs `tenure` to its end, as in `run_cli(&["db", "list"])`.
    pub async fn run_cli(&self, arguments: &[&str]) -> Output {
        let mut command = tokio::process::Command::from(self.create_command(arguments));
        let output =
            tokio::time::timeout(super::TIMEOUT, command.kill_on_drop(true).output()).await;
        output.expect("the command did not end").unwrap()
    }

    /// On Linux the process ends with the calling thread, even if the test process is killed.
    pub(super) fn spawn_logged(&self, command: &mut Command, id: &str) -> Child {
        let path = self.get_log_path(id);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let log = File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        command.env("TENURE_SUPERVISOR_PID", std::process::id().to_string());
        // Without its endpoint and credentials, a restarted node's S3 client would search beyond loopback.
        let variables = self.environment.iter().cloned();
        command.envs(
            variables
                .filter(|(name, _)| name.starts_with("AWS_") || name.starts_with("TENURE_SPILL_")),
        );
        command.env("TENURE_FAILPOINT_DIR", self.get_data_path());
        command
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap()
    }

    fn kill_restarted_nodes(&mut self) {
        let nodes = self
            .restarted_nodes
            .get_mut()
            .unwrap_or_else(|error| error.into_inner());
        for mut child in std::mem::take(nodes).into_values() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// `up` reports the exits of its own nodes only.
    fn print_exit_statuses(&mut self) {
        let nodes = self.restarted_nodes.get_mut();
        for (id, child) in nodes.unwrap_or_else(|error| error.into_inner()) {
            if let Ok(Some(status)) = child.try_wait() {
                eprintln!(
                    "---- {id}: restarted process {} has exited ({status})",
                    child.id()
                );
            }
        }
    }

    fn print_logs(&self) {
        let entries = fs::read_dir(self.get_data_path().join("logs"))
            .into_iter()
            .flatten();
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.sort();
        for id in paths.iter().filter_map(|path| path.file_stem()?.to_str()) {
            let log = self.read_log(id);
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(PRINTED_LINE_COUNT)..];
            eprintln!(
                "---- {id}: last {} of {} lines\n{}",
                tail.len(),
                lines.len(),
                tail.join("\n")
            );
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_exit_statuses();
            self.print_logs();
            if std::env::var_os("TENURE_TEST_KEEP").is_some() {
                self.directory.disable_cleanup(true);
                eprintln!("---- kept {}", self.get_data_path().display());
            }
        }
        self.kill_restarted_nodes();
        if let Some(mut up) = self.up.take() {
            // `up` reaps its nodes before it exits, so none writes to the directory afterwards.
            if let Ok(None) = up.try_wait() {
                send_signal(up.id(), Signal::TERM);
            }
            let _ = up.wait();
        }
    }
}
