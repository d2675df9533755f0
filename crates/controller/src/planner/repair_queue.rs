//! Limits how many awake logs are copied to a new acceptor at once.
//!
//! When many acceptors expire or drain together, the remaining ones would otherwise send and sync the
//! tails of all their logs at once, ahead of the commits of running writers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::DatabaseId;

use super::has_effect;
use crate::catalog::{Catalog, Database, DatabaseCommand, Nodes};

const MAX_RUNNING_COUNT: usize = 64;
/// A copy that takes longer is waiting for a node, and no longer counts toward the limit.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct RepairQueue {
    waiting_ids: BTreeSet<DatabaseId>,
    /// Each copy in progress with its deadline.
    running: BTreeMap<DatabaseId, Duration>,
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
        let is_running = self.running.contains_key(&id);
        if !is_running && command != Some(DatabaseCommand::RepairStorage) {
            return command;
        }
        let database = catalog.get_database(id);
        match database.filter(|it| can_wait(catalog.get_nodes(), it)) {
            None if database.is_none_or(|it| it.next_acceptors.is_none()) => {
                self.running.remove(&id);
            }
            Some(database) if !is_running => {
                if self.running.len() >= MAX_RUNNING_COUNT {
                    self.waiting_ids.insert(id);
                    return Some(DatabaseCommand::RepairUploader)
                        .filter(|it| has_effect(catalog, database, it));
                }
                self.running.insert(id, now + COPY_TIMEOUT);
            }
            _ => {}
        }
        command
    }

    /// Returns a database whose copy may start now, and which needs a planning pass for that.
    pub fn poll_admitted(&mut self, now: Duration) -> Option<DatabaseId> {
        self.waiting_ids.first()?;
        self.running.retain(|_, deadline| now < *deadline);
        if self.running.len() >= MAX_RUNNING_COUNT {
            return None;
        }
        let id = self.waiting_ids.pop_first()?;
        self.running.insert(id, now + COPY_TIMEOUT);
        Some(id)
    }

    /// Returns when to call [`Self::poll_admitted`] if no pass happens before.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.waiting_ids.first()?;
        self.running.values().min().copied()
    }
}
