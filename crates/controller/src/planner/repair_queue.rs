//! Limits how many awake logs are copied to a new acceptor at once.
//!
//! When many acceptors expire or drain together, the remaining ones would otherwise send and sync the
//! tails of all their logs at once, ahead of the commits of running writers.

use std::time::Duration;

use tenure_protocol::DatabaseId;

use super::has_effect;
use super::operation_queue::OperationQueue;
use crate::catalog::{Catalog, Database, DatabaseCommand, Nodes};

const MAX_RUNNING_COUNT: usize = 64;
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct RepairQueue(OperationQueue);

impl Default for RepairQueue {
    fn default() -> Self {
        Self(OperationQueue::new(MAX_RUNNING_COUNT, COPY_TIMEOUT))
    }
}

/// A database without a page server that is up cannot read, so its repair never waits.
fn can_wait(nodes: &Nodes, database: &Database) -> bool {
    database.get_assignment().is_some()
        && database.next_acceptors.is_none()
        && (database.acceptors.iter()).any(|id| nodes[id].needs_replacement())
        && (database.page_servers.iter()).any(|id| nodes[id].is_up())
}

impl RepairQueue {
    /// Call it after each planning pass over database `id`. Returns what to propose instead of the pass's `command`.
    pub fn limit_command(
        &mut self,
        catalog: &Catalog,
        id: DatabaseId,
        command: Option<DatabaseCommand>,
        now: Duration,
    ) -> Option<DatabaseCommand> {
        let is_running = self.0.is_running(id);
        if !is_running && command != Some(DatabaseCommand::RepairStorage) {
            return command;
        }
        let database = catalog.get_database(id);
        match database.filter(|it| can_wait(catalog.get_nodes(), it)) {
            None if database.is_none_or(|it| it.next_acceptors.is_none()) => {
                self.0.finish_operation(id);
            }
            Some(database) if !is_running => {
                if self.0.is_full() {
                    self.0.enqueue_operation(id);
                    return Some(DatabaseCommand::RepairUploader)
                        .filter(|it| has_effect(catalog, database, it));
                }
                self.0.start_operation(id, now);
            }
            _ => {}
        }
        command
    }

    /// Returns a database whose copy may start now, and which needs a planning pass for that.
    pub fn poll_admitted(&mut self, now: Duration) -> Option<DatabaseId> {
        self.0.poll_admitted(now)
    }

    /// Returns when to call [`Self::poll_admitted`] if no pass happens before.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.0.get_deadline()
    }
}
