//! Moves and stops a database's writer.

use std::cell::Cell;

use serde_json::json;

use super::{TestCluster, wait_for_value};

impl TestCluster {
    /// Hands the running writer off to another node.
    pub async fn move_writer(&self, name: &str) {
        let path = self.request_handoff(name, json!({})).await;
        let handoff = self.wait_for_handoff_state(&path, "completed").await;
        assert_ne!(handoff["from_node"], handoff["to_node"]);
    }

    /// Runs `work` through `handoff_count` handoffs. Its argument says whether they have ended.
    pub async fn run_during_handoffs<T>(
        &self,
        name: &str,
        handoff_count: usize,
        work: impl AsyncFnOnce(&Cell<bool>) -> T,
    ) -> T {
        let is_finished = Cell::new(false);
        let move_writer = async {
            for _ in 0..handoff_count {
                self.move_writer(name).await;
            }
            is_finished.set(true);
        };
        tokio::join!(work(&is_finished), move_writer).0
    }

    /// Stops the database once the leases of its closed sessions have ended.
    pub async fn stop_writer(&self, name: &str) {
        let path = format!("/v1/databases/{name}/stop");
        let stop = async || Some(self.post(&path, json!({})).await).filter(|it| it.status != 409);
        let response = wait_for_value(&format!("{name} has no lease"), stop).await;
        response.expect_status(200);
    }
}
