//! The last commits of transactions that locked a row without writing it.
//!
//! Only a running statement needs them, so no handoff moves them.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_protocol::Lsn;
use tenure_transaction::{Key, LockMode, TreeId};

/// Two generations take 400 KiB.
const MAX_GENERATION_LENGTH: usize = 7000;

#[derive(Default)]
pub struct UnwrittenLocks {
    /// Locks on whole tables, and the row locks of evicted generations.
    tables: FxHashMap<TreeId, Lsn>,
    /// By the hash of the key and the mode, the newer generation first. A collision only repeats a statement.
    generations: [FxHashMap<(TreeId, u64), Lsn>; 2],
}

/// The modes of the locks that it records.
const MODES: [LockMode; 3] = [
    LockMode::Share,
    LockMode::NoKeyExclusive,
    LockMode::Exclusive,
];

fn hash_lock(key: &Key, mode: LockMode) -> u64 {
    FxBuildHasher.hash_one((key, std::mem::discriminant(&mode)))
}

impl UnwrittenLocks {
    pub fn record_table_lock(&mut self, table: TreeId, lsn: Lsn) {
        let last_lsn = self.tables.entry(table).or_default();
        *last_lsn = lsn.max(*last_lsn);
    }

    pub fn record_key_lock(&mut self, tree: TreeId, key: &Key, mode: LockMode, lsn: Lsn) {
        if self.generations[0].len() >= MAX_GENERATION_LENGTH {
            self.generations.swap(0, 1);
            for ((tree, _), lsn) in std::mem::take(&mut self.generations[0]) {
                self.record_table_lock(tree, lsn);
            }
        }
        self.generations[0].insert((tree, hash_lock(key, mode)), lsn);
    }

    /// Returns an LSN that includes what the earlier holders of a lock on `table`, or of one on `key` in `tree` that
    /// conflicts with `mode`, have committed.
    pub fn find_lsn(&self, table: TreeId, tree: TreeId, key: &Key, mode: LockMode) -> Option<Lsn> {
        let find_key_lsn = |held_mode| {
            let entry = (tree, hash_lock(key, held_mode));
            self.generations.iter().find_map(|it| it.get(&entry))
        };
        let modes = MODES.into_iter().filter(|it| it.conflicts_with(mode));
        (modes
            .filter_map(find_key_lsn)
            .chain(self.tables.get(&table)))
        .max()
        .copied()
    }
}
