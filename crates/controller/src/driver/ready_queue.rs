//! The databases that await a planning pass, each once and in order of arrival.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use tenure_protocol::DatabaseId;

#[derive(Default)]
pub(super) struct ReadyQueue {
    order: VecDeque<DatabaseId>,
    ids: FxHashSet<DatabaseId>,
}

impl ReadyQueue {
    pub fn push_back(&mut self, id: DatabaseId) {
        if self.ids.insert(id) {
            self.order.push_back(id);
        }
    }

    pub fn pop_front(&mut self) -> Option<DatabaseId> {
        self.ids.take(&self.order.pop_front()?)
    }
}
