//! The rows with a `NOT VALID` key that a transaction has updated. As in PostgreSQL, their next update checks that key.

use std::hash::BuildHasher;

use hashlink::LinkedHashSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// Further rows are not recorded. An update of such an orphan stays unchecked, which stores no new one.
const MAX_ROW_COUNT: usize = 1 << 16;

/// The hashes of each key's signature and each row's identity, in the order of their first updates.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpdatedChildren(LinkedHashSet<u64>);

impl UpdatedChildren {
    /// Returns whether the row has been updated before.
    pub fn record_update(&mut self, signature: &str, old_identity: &[u8], identity: &[u8]) -> bool {
        let [old_hash, hash] =
            [old_identity, identity].map(|it| FxBuildHasher.hash_one((signature, it)));
        let was_updated = self.0.contains(&old_hash);
        if self.0.len() < MAX_ROW_COUNT {
            self.0.get_or_insert(hash);
        }
        was_updated
    }

    pub fn count_rows(&self) -> usize {
        self.0.len()
    }

    pub fn truncate(&mut self, row_count: usize) {
        while self.0.len() > row_count {
            self.0.pop_back();
        }
    }
}
