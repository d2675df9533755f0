//! Holds a node's task at a named step.

use std::fs;
use std::path::PathBuf;

use super::{TestCluster, wait_until};

/// Holds the first task that reaches it, until it is dropped.
pub struct Failpoint {
    armed_path: PathBuf,
}

impl TestCluster {
    /// See `wait_at_failpoint` in `crates/node`.
    pub fn arm_failpoint(&self, name: &str) -> Failpoint {
        let armed_path = self.get_data_path().join(name);
        fs::write(&armed_path, "").unwrap();
        Failpoint { armed_path }
    }
}

impl Failpoint {
    pub async fn wait_until_reached(&self) {
        let reached_path = self.armed_path.with_extension("reached");
        let description = format!("{} exists", reached_path.display());
        wait_until(&description, async || reached_path.exists()).await;
    }
}

impl Drop for Failpoint {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.armed_path);
        let _ = fs::remove_file(self.armed_path.with_extension("reached"));
    }
}
