//! Starts the node processes, restarts those that exit, and stops them all.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;

use super::plan::NodePlan;
use crate::cluster_directory::{ClusterDirectory, NodeManifest};
use crate::process::SUPERVISOR_PID_VARIABLE;

const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
/// The restart delay doubles for a node that keeps exiting sooner than this after its start.
const MIN_STABLE_UPTIME: Duration = Duration::from_secs(1);

struct NodeProcess {
    plan: NodePlan,
    child: Child,
    started_at: Instant,
    restart_delay: Duration,
    exited_at: Option<Instant>,
}

/// Dropping it kills every node. Nodes have no shutdown procedure: they must survive a crash
/// anyway, and `SIGKILL` also ends a paused process.
pub struct Supervisor {
    directory: ClusterDirectory,
    nodes: Vec<NodeProcess>,
}

impl Supervisor {
    /// Must be called on the main thread, as must [`Self::restart_due_nodes`]: a node's
    /// parent-death signal follows the thread that started it.
    pub fn start(directory: &ClusterDirectory, plans: &[NodePlan]) -> anyhow::Result<Self> {
        let mut supervisor = Self {
            directory: directory.clone(),
            nodes: Vec::new(),
        };
        for plan in plans {
            supervisor.nodes.push(NodeProcess {
                child: spawn_node(directory, plan)?,
                plan: plan.clone(),
                started_at: Instant::now(),
                restart_delay: Duration::ZERO,
                exited_at: None,
            });
        }
        Ok(supervisor)
    }

    /// Returns the id and status of each node that has exited since the last call.
    pub fn collect_exits(&mut self) -> Vec<(String, ExitStatus)> {
        let mut exits = Vec::new();
        for node in self
            .nodes
            .iter_mut()
            .filter(|node| node.exited_at.is_none())
        {
            if let Ok(Some(status)) = node.child.try_wait() {
                node.exited_at = Some(Instant::now());
                node.restart_delay = if node.started_at.elapsed() < MIN_STABLE_UPTIME {
                    (node.restart_delay * 2).clamp(MIN_RESTART_DELAY, MAX_RESTART_DELAY)
                } else {
                    MIN_RESTART_DELAY
                };
                exits.push((node.plan.id.clone(), status));
            }
        }
        exits
    }

    pub fn get_next_restart_time(&self) -> Option<Instant> {
        self.nodes
            .iter()
            .filter_map(NodeProcess::get_restart_time)
            .min()
    }

    pub fn restart_due_nodes(&mut self) {
        let now = Instant::now();
        for node in &mut self.nodes {
            if node.get_restart_time().is_none_or(|time| time > now) {
                continue;
            }
            match spawn_node(&self.directory, &node.plan) {
                Ok(child) => {
                    node.child = child;
                    node.started_at = now;
                    node.exited_at = None;
                }
                Err(error) => {
                    super::print_notice(format_args!("{error:#}"));
                    node.exited_at = Some(now);
                    node.restart_delay = MAX_RESTART_DELAY;
                }
            }
        }
    }

    pub fn list_nodes(&self) -> Vec<NodeManifest> {
        let describe_node = |node: &NodeProcess| NodeManifest {
            id: node.plan.id.clone(),
            role: node.plan.role,
            failure_domain: node.plan.failure_domain.clone(),
            pid: node.child.id(),
            data_dir: node.plan.data_dir.clone(),
            argv: node.plan.argv.clone(),
            monitoring_url: node.plan.monitoring_url.clone(),
        };
        self.nodes.iter().map(describe_node).collect()
    }
}

impl NodeProcess {
    fn get_restart_time(&self) -> Option<Instant> {
        Some(self.exited_at? + self.restart_delay)
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            let _ = node.child.kill();
        }
        for node in &mut self.nodes {
            let _ = node.child.wait();
        }
    }
}

fn spawn_node(directory: &ClusterDirectory, plan: &NodePlan) -> anyhow::Result<Child> {
    let log_path = directory.get_log_path(&plan.id);
    let open_log = || {
        log_path.parent().map_or(Ok(()), fs::create_dir_all)?;
        File::options().create(true).append(true).open(&log_path)
    };
    let log = open_log().with_context(|| format!("cannot open {}", log_path.display()))?;
    Command::new(&plan.argv[0])
        .args(&plan.argv[1..])
        .env(SUPERVISOR_PID_VARIABLE, std::process::id().to_string())
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        // Ctrl-C then reaches only the supervisor, which does not mistake it for a crash.
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot start {}", plan.id))
}
