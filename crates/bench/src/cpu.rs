//! CPU time of other processes.
//!
//! It reads each process's CPU clock, which counts nanoseconds and includes threads that have
//! exited. `/proc/PID/stat` rounds to 10 ms, and `/proc/PID/task` forgets such threads.

use std::collections::BTreeMap;
use std::fs;
use std::pin::pin;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::Pid;
use tokio::time::timeout;

use crate::{Error, Process, Target};

/// A process that exits is counted up to its last sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The role and the CPU time so far of each process id.
#[derive(Clone, Default)]
struct CpuTimes(BTreeMap<u32, (String, Duration)>);

impl CpuTimes {
    /// Keeps the previous sample if the process has exited.
    fn sample_process(&mut self, role: &str, pid: u32) {
        if let Ok(time) = read_cpu_time(pid) {
            self.0.insert(pid, (role.to_owned(), time));
        }
    }

    fn sample_process_trees(&mut self, processes: &[Process]) {
        for Process { role, pid, .. } in processes {
            let mut pids = vec![*pid];
            while let Some(pid) = pids.pop() {
                self.sample_process(role, pid);
                pids.extend(list_children(pid));
            }
        }
    }

    fn get_usage_since(&self, earlier: &Self) -> BTreeMap<String, Duration> {
        let mut usage = BTreeMap::<String, Duration>::new();
        for (pid, (role, time)) in &self.0 {
            let earlier_time = earlier.0.get(pid).map_or(Duration::ZERO, |(_, time)| *time);
            *usage.entry(role.clone()).or_default() += time.saturating_sub(earlier_time);
        }
        usage
    }
}

/// Returns the output of `window`, and the CPU time by role that the nodes of `target`, `other_processes` and their
/// descendants have used during it. A node may restart meanwhile. A descendant that exits is missed.
pub async fn measure_cpu_usage<T>(
    target: &Target,
    other_processes: &[Process],
    window: impl Future<Output = T>,
) -> (T, BTreeMap<String, Duration>) {
    let list_processes = || [&target.list_processes(), other_processes].concat();
    let mut times = CpuTimes::default();
    times.sample_process_trees(&list_processes());
    let (initial_times, mut window) = (times.clone(), pin!(window));
    let output = loop {
        if let Ok(output) = timeout(SAMPLE_INTERVAL, &mut window).await {
            break output;
        }
        for Process { role, pid, .. } in list_processes() {
            times.sample_process(&role, pid);
        }
    };
    times.sample_process_trees(&list_processes());
    (output, times.get_usage_since(&initial_times))
}

/// Fails if the CPU time of one of `processes` cannot be read.
pub fn check_processes(processes: &[Process]) -> Result<(), Error> {
    for Process { role, pid, .. } in processes {
        read_cpu_time(*pid).map_err(|errno| Error::CpuTime {
            role: role.clone(),
            pid: *pid,
            errno,
        })?;
    }
    Ok(())
}

pub fn read_cpu_time(pid: u32) -> nix::Result<Duration> {
    let pid = i32::try_from(pid).map_err(|_| nix::Error::ESRCH)?;
    Ok(ClockId::pid_cpu_clock_id(Pid::from_raw(pid))?.now()?.into())
}

fn list_children(pid: u32) -> Vec<u32> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten();
    let lists: String = tasks
        .filter_map(|task| fs::read_to_string(task.path().join("children")).ok())
        .collect();
    lists
        .split_whitespace()
        .filter_map(|child| child.parse().ok())
        .collect()
}
