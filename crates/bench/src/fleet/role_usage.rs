//! The memory, threads and descriptors of each role's processes.

use std::collections::BTreeMap;
use std::fs;

use super::nodes::LocalCluster;
use crate::Error;
use crate::resources::read_resident_size;

#[derive(Clone, Copy, Debug, Default)]
pub struct RoleUsage {
    pub resident_mib: f64,
    /// Of the role's largest process.
    pub max_resident_mib: f64,
    pub thread_count: usize,
    pub descriptor_count: usize,
}

/// A process that has exited counts as 0.
pub fn read_role_usage(cluster: &LocalCluster) -> Result<BTreeMap<String, RoleUsage>, Error> {
    let mut roles = BTreeMap::<String, RoleUsage>::new();
    for process in cluster.list_processes()? {
        let count_entries =
            |name| fs::read_dir(format!("/proc/{}/{name}", process.pid)).map_or(0, Iterator::count);
        let resident_mib = read_resident_size(process.pid) as f64 / 1048576.0;
        let usage = roles.entry(process.role.clone()).or_default();
        usage.resident_mib += resident_mib;
        usage.max_resident_mib = usage.max_resident_mib.max(resident_mib);
        usage.thread_count += count_entries("task");
        usage.descriptor_count += count_entries("fd");
    }
    Ok(roles)
}
