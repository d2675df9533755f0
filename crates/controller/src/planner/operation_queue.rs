//! Limits how many databases run one kind of operation at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::DatabaseId;

#[derive(Debug)]
pub(super) struct OperationQueue {
    pub max_running_count: usize,
    /// An operation that takes longer is waiting for a node, and no longer counts toward the limit.
    timeout: Duration,
    waiting_ids: BTreeSet<DatabaseId>,
    /// The deadline of each operation in progress.
    deadlines: BTreeMap<DatabaseId, Duration>,
    ids_by_deadline: BTreeSet<(Duration, DatabaseId)>,
}

impl OperationQueue {
    pub fn new(max_running_count: usize, timeout: Duration) -> Self {
        Self {
            max_running_count,
            timeout,
            waiting_ids: BTreeSet::new(),
            deadlines: BTreeMap::new(),
            ids_by_deadline: BTreeSet::new(),
        }
    }

    pub fn is_running(&self, id: DatabaseId) -> bool {
        self.deadlines.contains_key(&id)
    }

    pub fn is_full(&self) -> bool {
        self.deadlines.len() >= self.max_running_count
    }

    pub fn has_waiting_ids(&self) -> bool {
        !self.waiting_ids.is_empty()
    }

    pub fn enqueue_operation(&mut self, id: DatabaseId) {
        self.waiting_ids.insert(id);
    }

    pub fn remove_waiting_id(&mut self, id: DatabaseId) {
        self.waiting_ids.remove(&id);
    }

    /// Returns `None` unless the operation is running.
    pub fn get_start_time(&self, id: DatabaseId) -> Option<Duration> {
        Some(*self.deadlines.get(&id)? - self.timeout)
    }

    /// It ignores the limit.
    pub fn start_operation(&mut self, id: DatabaseId, now: Duration) {
        self.finish_operation(id);
        self.deadlines.insert(id, now + self.timeout);
        self.ids_by_deadline.insert((now + self.timeout, id));
    }

    pub fn finish_operation(&mut self, id: DatabaseId) {
        if let Some(deadline) = self.deadlines.remove(&id) {
            self.ids_by_deadline.remove(&(deadline, id));
        }
    }

    /// Starts a waiting operation, if the limit allows it.
    pub fn poll_admitted(&mut self, now: Duration) -> Option<DatabaseId> {
        while let Some(&(_, id)) = self.ids_by_deadline.first().filter(|it| it.0 <= now) {
            self.finish_operation(id);
        }
        if self.is_full() {
            return None;
        }
        let id = self.waiting_ids.pop_first()?;
        self.start_operation(id, now);
        Some(id)
    }

    /// Returns when to call [`Self::poll_admitted`] if no operation finishes before.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.waiting_ids.first()?;
        self.ids_by_deadline.first().map(|(deadline, _)| *deadline)
    }
}
