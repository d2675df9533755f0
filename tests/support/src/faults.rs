//! Kills, pauses, wipes and restarts nodes. A node stays down only under `--no-restart`.

use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};

use super::{NodeManifest, TestCluster, wait_until};

fn convert_pid(pid: u32) -> Pid {
    Pid::from_raw(pid.try_into().unwrap()).unwrap()
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(convert_pid(pid), signal).unwrap_or_else(|error| panic!("pid {pid}: {error}"));
}

/// A zombie does not count: in a container, nothing may reap the nodes of a killed `up`.
pub fn is_process_alive(pid: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let is_zombie = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    !is_zombie && test_kill_process(convert_pid(pid)).is_ok()
}

impl TestCluster {
    /// Returns the node with the pid of its latest process.
    pub fn get_node(&self, id: &str) -> NodeManifest {
        let nodes = self.read_manifest().expect("the cluster is running").nodes;
        let node = nodes.into_iter().find(|node| node.id == id);
        let mut node = node.unwrap_or_else(|| panic!("the cluster has no node {id}"));
        if let Some(child) = self.restarted_nodes.lock().unwrap().get(id) {
            node.pid = child.id();
        }
        node
    }

    pub fn list_node_ids(&self, role: &str) -> Vec<String> {
        let nodes = self.manifest.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| node.id.clone()).collect()
    }

    /// Sends `SIGKILL`, and waits until the process is gone.
    pub async fn kill_node(&self, id: &str) {
        let pid = self.get_node(id).pid;
        send_signal(pid, Signal::KILL);
        if let Some(child) = self.restarted_nodes.lock().unwrap().get_mut(id) {
            child.wait().unwrap();
        }
        wait_until(&format!("{id} has exited"), async || !is_process_alive(pid)).await;
    }

    pub fn pause_node(&self, id: &str) {
        tenure_bench::pause_process(self.get_node(id).pid).unwrap();
    }

    pub fn resume_node(&self, id: &str) {
        send_signal(self.get_node(id).pid, Signal::CONT);
    }

    /// Deletes the data directory of a node that is down.
    pub fn wipe_node(&self, id: &str) {
        let node = self.get_node(id);
        assert!(!is_process_alive(node.pid), "{id} is running");
        std::fs::remove_dir_all(node.data_dir.expect("the node has a disk")).unwrap();
    }

    /// Runs the argv of a node that is down. It does not wait for the node.
    pub fn start_node(&self, id: &str) {
        self.start_node_with(id, |_| {});
    }

    /// Like [`Self::start_node`], with an argv that `edit_argv` has changed.
    pub fn start_node_with(&self, id: &str, edit_argv: impl FnOnce(&mut Vec<String>)) {
        let mut node = self.get_node(id);
        edit_argv(&mut node.argv);
        assert!(!is_process_alive(node.pid), "{id} is running");
        let mut command = Command::new(&node.argv[0]);
        let child = self.spawn_logged(command.args(&node.argv[1..]).stdin(Stdio::null()), id);
        self.restarted_nodes.lock().unwrap().insert(node.id, child);
    }

    /// Starts a second process of node `id`, with its own data directory. `name` names that and its log.
    pub fn start_duplicate(&self, id: &str, name: &str, edit_argv: impl FnOnce(&mut Vec<String>)) {
        let mut argv = self.get_node(id).argv;
        for index in 1..argv.len() {
            match argv[index - 1].as_str() {
                "--data-dir" => argv[index] = self.get_data_path().join(name).display().to_string(),
                "--listen"
                | "--sql-listen"
                | "--http-listen"
                | "--admin-listen"
                | "--monitoring-listen" => {
                    argv[index] = "127.0.0.1:0".into();
                }
                _ => {}
            }
        }
        edit_argv(&mut argv);
        let mut command = Command::new(&argv[0]);
        let child = self.spawn_logged(command.args(&argv[1..]).stdin(Stdio::null()), name);
        self.restarted_nodes
            .lock()
            .unwrap()
            .insert(name.into(), child);
    }

    /// Kills the process that [`Self::start_duplicate`] started as `name`.
    pub fn kill_duplicate(&self, name: &str) {
        let mut child = self.restarted_nodes.lock().unwrap().remove(name).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// Kills the node and starts it again at once. It does not wait for the node.
    pub async fn restart_node(&self, id: &str) {
        self.kill_node(id).await;
        self.start_node(id);
    }
}
