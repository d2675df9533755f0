//! Runs `tenure up` for an integration test.
//!
//! ```ignore
//! let cluster = TestCluster::start(&["--no-restart"]).await;
//! let database = cluster.create_database("shop", json!({})).await;
//! let session = cluster.connect(&database).await;
//! cluster.kill_node("acceptor-1").await;
//! ```
//!
//! Each cluster has its own directory and ports. Dropping it ends its processes, and prints the
//! nodes' logs if the test is failing. Setting `TENURE_TEST_KEEP` keeps a failed test's directory.

mod admin;
mod builds;
mod cluster;
mod deadlocks;
mod external_clients;
mod failpoints;
mod faults;
mod listener;
mod ports;
mod postgres_server;
mod sql;
mod tls;
mod writers;

use std::time::Duration;

use tenure_bench::{Load, LoadResult};

pub use self::admin::{AdminResponse, TestDatabase};
pub use self::builds::{Build, OLD_BUILD};
pub use self::cluster::{LAST_RELEASE_TENURE, Manifest, NodeManifest, TENURE, TestCluster};
pub use self::deadlocks::{assert_only_conflicts, is_real_deadlock};
pub use self::external_clients::{run_client, run_command};
pub use self::failpoints::Failpoint;
pub use self::faults::{is_process_alive, send_signal};
pub use self::listener::Listener;
pub use self::ports::PortRange;
pub use self::postgres_server::{PostgresServer, PostgresVersion};
pub use self::sql::{get_sqlstate, query_integer};
pub use self::tls::TestCertificate;

/// Generous, because only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Polls `find` until it returns a value, and panics after [`TIMEOUT`].
pub async fn wait_for_value<T>(description: &str, mut find: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(value) = find().await {
                return value;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, poll).await;
    result.unwrap_or_else(|_| panic!("timed out after {TIMEOUT:?} waiting until {description}"))
}

pub async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    wait_for_value(description, async || is_done().await.then_some(())).await;
}

/// Stops `load`, and asserts that no client got an error and that its history is valid.
pub async fn stop_error_free_load(load: Load) -> LoadResult {
    let result = load.stop().await.unwrap();
    let examples = &result.error_examples;
    assert!(result.error_counts.is_empty(), "{examples:?}");
    assert!(result.verdict.is_valid(), "{}", result.verdict);
    result
}

pub fn read_peak_memory_mib(pid: u32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let (_, rest) = status.split_once("VmHWM:").expect("the node is running");
    let size_kib: usize = rest.split_whitespace().next().unwrap().parse().unwrap();
    size_kib >> 10
}
