//! How much memory a node that runs clients' work may plan to use.

use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// For a system without Linux's files.
const FALLBACK_LIMIT_BYTES: usize = 4 << 30;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct MemoryOptions {
    /// The memory that this node stays within, by refusing work [default: that of its container or of
    /// the machine, and at most half of RLIMIT_DATA]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(64..))]
    pub memory_limit: Option<u32>,
}

impl MemoryOptions {
    pub fn get_limit_bytes(&self) -> usize {
        if let Some(size_mib) = self.memory_limit {
            return (size_mib as usize) << 20;
        }
        let limits = [
            read_container_limit(),
            read_data_limit(),
            read_machine_memory(),
        ];
        limits
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(FALLBACK_LIMIT_BYTES)
    }
}

fn read_container_limit() -> Option<usize> {
    let memberships = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships)
}

/// Returns the lowest limit of the control groups in `memberships` and their ancestors, in either version.
fn read_cgroup_limit(root: &Path, memberships: &str) -> Option<usize> {
    let read_membership = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file_name = match controllers {
            "" => "memory.max",
            _ => "memory.limit_in_bytes",
        };
        let read_limit = |group: &Path| {
            let path = root.join(controllers).join(group).join(file_name);
            std::fs::read_to_string(path).ok()?.trim().parse().ok()
        };
        Path::new(group).ancestors().filter_map(read_limit).min()
    };
    memberships.lines().filter_map(read_membership).min()
}

/// This limit also counts the address space that the allocator has reserved and does not use.
fn read_data_limit() -> Option<usize> {
    Some(getrlimit(Resource::Data).current? as usize / 2)
}

fn read_machine_memory() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let size_kib = text.strip_prefix("MemTotal:")?.split_whitespace().next()?;
    Some(size_kib.parse::<usize>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_is_the_lowest_of_the_control_group_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("memory.max", "900"),
            ("a.slice/memory.max", "500"),
            ("a.slice/limited.service/memory.max", "300"),
            ("a.slice/unlimited.service/memory.max", "max"),
            ("memory/memory.limit_in_bytes", "700"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{limit}\n")).unwrap();
        }
        for (memberships, expected) in [
            ("0::/\n", 900),
            ("0::/a.slice/limited.service\n", 300),
            ("0::/a.slice/unlimited.service\n", 500),
            ("5:cpu:/docker/1\n4:memory:/docker/1\n", 700),
        ] {
            assert_eq!(read_cgroup_limit(root.path(), memberships), Some(expected));
        }
    }
}
