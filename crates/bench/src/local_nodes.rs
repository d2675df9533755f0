//! Kills, pauses and restarts the nodes of a `tenure up --no-restart` on this machine.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde_json::Value;

use crate::target::ClusterFile;
use crate::{AdminClient, Error, Proxies};

/// A thread stops only after its system call, which can be a sync of a slow disk.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
const NODE_STATE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROXIED_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// `up` knows nothing of a node that this process has restarted, so that node ends with it.
pub struct LocalNodes {
    nodes: Vec<LocalNode>,
    log_directory: PathBuf,
}

#[derive(Deserialize)]
struct LocalNode {
    id: String,
    pid: u32,
    argv: Vec<String>,
    #[serde(skip)]
    child: Option<Child>,
    #[serde(skip)]
    is_paused: bool,
}

impl LocalNodes {
    pub fn from_data_dir(data_dir: &Path) -> Result<Self, Error> {
        let nodes = ClusterFile::<LocalNode>::read_from(data_dir)?.nodes;
        nodes.iter().try_for_each(LocalNode::check_process)?;
        Ok(Self {
            nodes,
            log_directory: data_dir.join("logs"),
        })
    }

    pub(crate) fn send_signal(&mut self, id: &str, signal: Signal) -> Result<(), Error> {
        self.get_node(id)?.send_signal(signal)
    }

    pub fn list_ids(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.id.clone()).collect()
    }

    /// Restarts the nodes `ids` on another loopback address, with a proxy at the previous one.
    pub async fn restart_behind_proxies(
        &mut self,
        admin: &AdminClient,
        ids: &[String],
    ) -> Result<Proxies, Error> {
        let mut entries = Vec::new();
        for id in ids {
            let node = self.get_node(id)?;
            node.kill_process().await?;
            let (advertised_address, address) = node.move_listener(PROXIED_HOST)?;
            node.argv.push(format!("--advertise={advertised_address}"));
            entries.push((id.clone(), advertised_address, address));
        }
        let proxies = Proxies::start(entries)?;
        self.start_nodes(admin, ids).await?;
        Ok(proxies)
    }

    /// Undoes [`Self::restart_behind_proxies`].
    pub(crate) async fn remove_proxies(
        &mut self,
        admin: &AdminClient,
        ids: &[String],
        proxies: Proxies,
    ) -> Result<(), Error> {
        drop(proxies);
        for id in ids {
            let node = self.get_node(id)?;
            node.kill_process().await?;
            node.move_listener(Ipv4Addr::LOCALHOST)?;
            node.argv.pop();
        }
        self.start_nodes(admin, ids).await
    }

    /// Until a process registers, the admin API may still show its predecessor as `up`.
    async fn start_nodes(&mut self, admin: &AdminClient, ids: &[String]) -> Result<(), Error> {
        let past_counts: Vec<_> = ids.iter().map(|id| self.count_registrations(id)).collect();
        ids.iter().try_for_each(|id| self.start_node(id))?;
        for (id, past_count) in ids.iter().zip(past_counts) {
            let is_registered = async || Ok(self.count_registrations(id) > past_count);
            wait_until(id, "registered", is_registered).await?;
        }
        for id in ids {
            wait_for_node_state(admin, id, "up").await?;
        }
        Ok(())
    }

    fn count_registrations(&self, id: &str) -> usize {
        let log = fs::read_to_string(self.get_log_path(id)).unwrap_or_default();
        log.matches("registered incarnation").count()
    }

    fn get_log_path(&self, id: &str) -> PathBuf {
        self.log_directory.join(format!("{id}.log"))
    }

    /// Starts a node that has been killed.
    pub(crate) fn start_node(&mut self, id: &str) -> Result<(), Error> {
        let log_path = self.get_log_path(id);
        let node = self.get_node(id)?;
        let mut spawn_process = || {
            if let Some(mut child) = node.child.take() {
                child.wait()?;
            }
            Command::new(&node.argv[0])
                .args(&node.argv[1..])
                .env("TENURE_SUPERVISOR_PID", std::process::id().to_string())
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(File::options().create(true).append(true).open(&log_path)?)
                .spawn()
        };
        let child = spawn_process().map_err(|error| create_node_error(id, error))?;
        (node.pid, node.child) = (child.id(), Some(child));
        Ok(())
    }

    fn get_node(&mut self, id: &str) -> Result<&mut LocalNode, Error> {
        let node = self.nodes.iter_mut().find(|node| node.id == id);
        node.ok_or_else(|| create_node_error(id, "it is not in cluster.json"))
    }
}

impl LocalNode {
    /// The pid of a node that has exited may belong to any process by now.
    fn check_process(&self) -> Result<(), Error> {
        let command_line = fs::read(format!("/proc/{}/cmdline", self.pid)).unwrap_or_default();
        if command_line == (self.argv.join("\0") + "\0").as_bytes() {
            return Ok(());
        }
        let reason = format!(
            "process {} is not running it; start `tenure up --no-restart` again",
            self.pid
        );
        Err(create_node_error(&self.id, reason))
    }

    /// Returns once the process has released its ports and locks.
    async fn kill_process(&mut self) -> Result<(), Error> {
        self.send_signal(Signal::SIGKILL)?;
        let is_zombie =
            |status: String| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
        let path = format!("/proc/{}/status", self.pid);
        let has_exited = async || Ok(fs::read_to_string(&path).ok().is_none_or(is_zombie));
        wait_until(&self.id, "gone", has_exited).await
    }

    /// Sets the host of `--listen`, and returns the previous address and the new one.
    fn move_listener(&mut self, host: Ipv4Addr) -> Result<(SocketAddr, SocketAddr), Error> {
        let value = self
            .argv
            .iter_mut()
            .skip_while(|it| *it != "--listen")
            .nth(1);
        let value = value.ok_or_else(|| create_node_error(&self.id, "it has no --listen"))?;
        let previous = value.parse::<SocketAddr>();
        let previous = previous.map_err(|error| create_node_error(&self.id, error))?;
        let address = SocketAddr::from((host, previous.port()));
        *value = address.to_string();
        Ok((previous, address))
    }

    fn send_signal(&mut self, signal: Signal) -> Result<(), Error> {
        self.check_process()?;
        self.is_paused = signal == Signal::SIGSTOP;
        let result = match signal {
            Signal::SIGSTOP => pause_process(self.pid),
            _ => kill(Pid::from_raw(self.pid as i32), signal).map_err(io::Error::from),
        };
        result.map_err(|error| create_node_error(&self.id, error))
    }
}

impl Drop for LocalNode {
    fn drop(&mut self) {
        // A node behind a proxy is of no use once that has closed.
        if let Some(child) = &mut self.child
            && self.argv.iter().any(|it| it.starts_with("--advertise="))
        {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if self.is_paused {
            let _ = self.send_signal(Signal::SIGCONT);
        }
    }
}

/// Sends `SIGSTOP`, and blocks until it has taken effect. The kernel gives the signal to one thread,
/// and the others keep running until that thread is scheduled.
pub fn pause_process(pid: u32) -> io::Result<()> {
    kill(Pid::from_raw(pid as i32), Signal::SIGSTOP)?;
    let deadline = Instant::now() + PAUSE_TIMEOUT;
    while Instant::now() < deadline {
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let status = fs::read_to_string(thread?.path().join("status")).unwrap_or_default();
            if status.contains("State:\tT") || status.contains("State:\tZ") {
                return Ok(());
            }
        }
        std::thread::sleep(Duration::from_micros(100));
    }
    let message = format!("process {pid} has not stopped {PAUSE_TIMEOUT:?} after SIGSTOP");
    Err(io::Error::new(io::ErrorKind::TimedOut, message))
}

pub(crate) async fn wait_for_node_state(
    admin: &AdminClient,
    id: &str,
    state: &str,
) -> Result<(), Error> {
    let is_match = |node: &Value| node["id"] == id && node["state"] == state;
    wait_until(id, state, async || {
        Ok(admin.list_nodes().await?.iter().any(is_match))
    })
    .await
}

pub(crate) async fn wait_until(
    id: &str,
    state: &str,
    is_reached: impl AsyncFn() -> Result<bool, Error>,
) -> Result<(), Error> {
    let deadline = Instant::now() + NODE_STATE_TIMEOUT;
    while !is_reached().await? {
        if Instant::now() >= deadline {
            let reason = format!(
                "it is not {state} after {NODE_STATE_TIMEOUT:?}; does `tenure up` have --no-restart?"
            );
            return Err(create_node_error(id, reason));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub(crate) fn create_node_error(id: &str, reason: impl ToString) -> Error {
    Error::Node {
        id: id.to_owned(),
        reason: reason.to_string(),
    }
}
