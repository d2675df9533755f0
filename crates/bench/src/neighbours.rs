//! Lightly loaded databases that share their compute threads with a measured one.

use std::num::NonZeroUsize;
use std::time::Duration;

use serde_json::json;
use tenure_protocol::Size;

use crate::handoff::run_handoff;
use crate::{Error, Load, LoadOptions, Rate, Statements, Target, Wait, Waits, Workload};

/// The mean time between two arrivals is 2 ms, so a longer stall of a thread is seldom missed.
const WRITES_PER_SECOND: u32 = 500;
const SESSION_COUNT: usize = 16;
const KEY_COUNT: u32 = 1000;
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Neighbours {
    /// Each with the time of its start on the measured load's clock.
    loads: Vec<(Load, u64)>,
}

impl Neighbours {
    /// Starts `count_per_node` databases for each compute node that has one of `sizes`.
    pub async fn start(
        target: &Target,
        measured_load: &Load,
        sizes: &[Size],
        count_per_node: usize,
    ) -> Result<Self, Error> {
        if count_per_node == 0 {
            return Ok(Self { loads: Vec::new() });
        }
        let nodes = target.get_admin()?.list_nodes().await?;
        let (mut sizes, mut loads) = (sizes.to_vec(), Vec::new());
        sizes.dedup();
        for size in sizes {
            let nodes = (nodes.iter())
                .filter(|node| node["size"] == size.to_string() && node["state"] == "up");
            let database_count = nodes.clone().count() * count_per_node;
            if database_count == 0 {
                continue;
            }
            let options = LoadOptions {
                workload: Workload::Writes,
                statements: Statements::Named,
                rate: Rate::PerSecond(WRITES_PER_SECOND * database_count as u32),
                session_count: SESSION_COUNT * database_count,
                database_count,
                key_count: Some(KEY_COUNT),
                zipf_exponent: 0.0,
                size,
                thread_count: NonZeroUsize::MIN,
                ..LoadOptions::default()
            };
            let load = Load::start(target, options).await?;
            // Their wakes have avoided the measured database's thread.
            for (database, node) in load.get_databases().iter().zip(nodes.cycle()) {
                let path = format!("/v1/databases/{}/handoffs", database.name);
                let body = json!({ "node": node["id"] });
                run_handoff(target.get_admin()?, &path, &body, HANDOFF_TIMEOUT).await?;
            }
            let start_ns = measured_load.get_time_ns() - load.get_time_ns();
            loads.push((load, start_ns));
        }
        Ok(Self { loads })
    }

    /// Checks and deletes the databases, and returns their waits on the measured load's clock.
    pub async fn stop(self, target: &Target) -> Result<Waits, Error> {
        let mut waits = Vec::new();
        for (load, start_ns) in self.loads {
            let databases = load.get_databases();
            let result = load.stop().await?;
            if !result.verdict.is_valid() || !result.error_counts.is_empty() {
                return Err(Error::NeighbourFailed {
                    error_counts: result.error_counts,
                    verdict: result.verdict.to_string(),
                });
            }
            let shift_wait = |wait: &Wait| Wait {
                scheduled_ns: wait.scheduled_ns + start_ns,
                complete_ns: wait.complete_ns + start_ns,
                ..*wait
            };
            waits.extend((result.waits.get_scheduled_in(0..u64::MAX).iter()).map(shift_wait));
            for database in &databases {
                target.delete_database(database).await?;
            }
        }
        Ok(Waits::new(waits))
    }
}
