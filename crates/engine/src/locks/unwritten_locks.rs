//! The last commits of transactions that kept writers from a row without writing it.
//!
//! Only a running statement needs them, so no handoff moves them.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_protocol::Lsn;
use tenure_transaction::{Key, TreeId};

/// Two generations take 400 KiB.
const MAX_GENERATION_LENGTH: usize = 7000;

#[derive(Default)]
pub struct UnwrittenLocks {
    /// Locks on whole tables, and the row locks of evicted generations.
    tables: FxHashMap<TreeId, Lsn>,
    /// By the hash of the key, the newer generation first. A collision only repeats a statement.
    generations: [FxHashMap<(TreeId, u64), Lsn>; 2],
}

impl UnwrittenLocks {
    pub fn record_table_lock(&mut self, table: TreeId, lsn: Lsn) {
        let last_lsn = self.tables.entry(table).or_default();
        *last_lsn = lsn.max(*last_lsn);
    }

    pub fn record_key_lock(&mut self, tree: TreeId, key: &Key, lsn: Lsn) {
        if self.generations[0].len() >= MAX_GENERATION_LENGTH {
            self.generations.swap(0, 1);
            for ((tree, _), lsn) in std::mem::take(&mut self.generations[0]) {
                self.record_table_lock(tree, lsn);
            }
        }
        self.generations[0].insert((tree, FxBuildHasher.hash_one(key)), lsn);
    }

    /// Returns an LSN that includes what the earlier holders of a lock on `key` in `tree`, or on `table`, have committed.
    pub fn find_lsn(&self, table: TreeId, tree: TreeId, key: &Key) -> Option<Lsn> {
        let entry = (tree, FxBuildHasher.hash_one(key));
        let key_lsn = self.generations.iter().find_map(|it| it.get(&entry));
        key_lsn.max(self.tables.get(&table)).copied()
    }
}
