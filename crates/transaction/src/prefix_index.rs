//! When each prefix of a key was last used by a commit, in hash tables without the keys.
//!
//! A prefix consists of whole fields, and the empty one stands for its tree. A collision of two 64-bit
//! hashes can report a use that did not happen, but never hides one.
//!
//! New uses go to the last of several small tables. Most snapshots are recent, so only that table needs
//! to be in the processor's cache, and an obsolete one is freed without a visit to its entries.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use rustc_hash::FxHashMap;
use tenure_protocol::Lsn;

use crate::TreeId;
use crate::key_encoding::iter_prefixes;

/// Fills a table of 2,048 buckets.
const MAX_GENERATION_LENGTH: usize = 1792;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyUse {
    Write,
    /// Also counts as a `Write`, which is recorded by itself.
    Delete,
    Share,
}

#[derive(Default)]
struct Generation {
    lsns: FxHashMap<u64, Lsn>,
    last_lsn: Lsn,
}

#[derive(Default)]
pub(crate) struct PrefixIndex {
    current: Generation,
    /// From the oldest to the newest.
    full_generations: VecDeque<Generation>,
}

impl PrefixIndex {
    /// `lsn` is at least that of every earlier call.
    pub fn record_use(&mut self, tree: TreeId, key: &[u8], key_use: KeyUse, lsn: Lsn) {
        for prefix in iter_prefixes(key) {
            if self.current.lsns.len() == MAX_GENERATION_LENGTH {
                (self.full_generations).push_back(std::mem::take(&mut self.current));
                self.current.lsns.reserve(MAX_GENERATION_LENGTH);
            }
            self.current
                .lsns
                .insert(hash_use(tree, prefix, key_use), lsn);
            self.current.last_lsn = lsn;
        }
    }

    /// Returns whether a key that starts with `bytes` has been used after `since`. Returns `None` if that
    /// is unknown, because `bytes` end inside a field.
    pub fn has_use(&self, tree: TreeId, bytes: &[u8], key_use: KeyUse, since: Lsn) -> Option<bool> {
        let prefix = iter_prefixes(bytes).last().unwrap_or_default();
        let hash = hash_use(tree, prefix, key_use);
        let has_use = (self.full_generations.iter().chain([&self.current]).rev())
            .take_while(|generation| generation.last_lsn > since)
            .find_map(|generation| generation.lsns.get(&hash))
            .is_some_and(|lsn| *lsn > since);
        (!has_use || prefix.len() == bytes.len()).then_some(has_use)
    }

    /// Returns how many tables [`Self::has_use`] searches at most.
    pub fn count_tables_since(&self, since: Lsn) -> usize {
        let generations = self.full_generations.iter().rev();
        1 + generations.take_while(|it| it.last_lsn > since).count()
    }

    /// May forget the uses up to `lsn`.
    pub fn remove_through(&mut self, lsn: Lsn) {
        while (self.full_generations.pop_front_if(|it| it.last_lsn <= lsn)).is_some() {}
        if self.current.last_lsn <= lsn {
            self.current = Generation::default();
        }
    }
}

fn hash_use(tree: TreeId, prefix: &[u8], key_use: KeyUse) -> u64 {
    FixedState::default().hash_one((tree, key_use as u8, prefix))
}
