//! What the commits after the oldest open snapshot have changed.
//!
//! It answers two questions about a snapshot: whether a [`ReadSet`] still holds, and whether a row that
//! a statement has locked is newer. Where it has dropped the details, it reports a change.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::removals::RemovalDelta;
use crate::write_filter::WriteFilter;
use crate::{Key, LockMode, ReadSet, RemovalHistory, RowLocation, RowWrite, TreeId, TreeSchema};

/// Past this size, the oldest commits count as changes of their whole trees. The removals may take as much again.
const MAX_SIZE: usize = 32 << 20;
/// A filter takes the fields after this many bytes of a record as changed.
const MAX_RECORD_SIZE: usize = 2048;
/// The newest commits are searched linearly until they have this many keys. Most are removed earlier.
const MAX_UNINDEXED_KEY_COUNT: u64 = 64;
/// While old snapshots overlap, each call removes at most this many commits. Removing all that the oldest
/// snapshot has kept would stall the thread for milliseconds.
const MAX_REMOVAL_COUNT: usize = 16;
/// A larger read set is not looked up in the filter, since its validation may cost less than that.
const MAX_FILTERED_READ_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct Commit {
    lsn: Lsn,
    writes: Vec<RowWrite>,
    /// The keys that its transaction held in [`LockMode::KeyShare`], and with [`LockMode::Delete`] the rows
    /// whose update counts as a change of their keys.
    key_locks: Vec<(TreeId, Key, LockMode)>,
}

/// When a key was last used in each way.
#[derive(Clone, Copy, Default)]
struct KeyHistory {
    write_lsn: Lsn,
    delete_lsn: Lsn,
    share_lsn: Lsn,
}

struct Entry {
    commit: Arc<Commit>,
    /// The `key_count` of the index before this commit.
    start_key_count: u64,
    size: usize,
}

/// The commits after some LSN, as they move to another writer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommitDelta {
    commits: Vec<Arc<Commit>>,
    removals: RemovalDelta,
    floor_lsn: Lsn,
    tree_change_lsns: FxHashMap<TreeId, Lsn>,
}

#[derive(Default)]
pub struct CommitIndex {
    /// In ascending order of LSN. The transactions of one log record share theirs.
    entries: VecDeque<Entry>,
    /// `keys` covers this many of the first `entries`.
    indexed_count: usize,
    keys: FxHashMap<TreeId, BTreeMap<Key, KeyHistory>>,
    /// Covers all `entries`. It is created once they are as large as it is, and freed with the last one.
    filter: Option<WriteFilter>,
    /// The number of keys in all commits that were ever recorded.
    key_count: u64,
    /// For an older snapshot, anything may have changed.
    floor_lsn: Lsn,
    /// For an older snapshot, anything in the tree may have changed.
    tree_change_lsns: FxHashMap<TreeId, Lsn>,
    /// No value of `tree_change_lsns` is greater.
    last_tree_change_lsn: Lsn,
    size: usize,
    /// A commit's removals are recorded before [`Self::record_commit`], which bounds them.
    pub removals: RemovalHistory,
}

impl Commit {
    fn iter_keys(&self) -> impl Iterator<Item = (TreeId, &Key, KeyHistory)> {
        let writes = self.writes.iter().map(|write| {
            let history = KeyHistory {
                write_lsn: self.lsn,
                delete_lsn: write.new_record.as_ref().map_or(self.lsn, |_| Lsn::ZERO),
                share_lsn: Lsn::ZERO,
            };
            (write.tree, &write.key, history)
        });
        writes.chain(self.key_locks.iter().map(|(tree, key, mode)| {
            let mut history = KeyHistory::default();
            match mode {
                LockMode::KeyShare => history.share_lsn = self.lsn,
                _ => (history.write_lsn, history.delete_lsn) = (self.lsn, self.lsn),
            }
            (*tree, key, history)
        }))
    }

    fn compute_size(&self) -> usize {
        let records =
            (self.writes.iter()).flat_map(|it| it.old_record.iter().chain(&it.new_record));
        let key_sizes = self
            .iter_keys()
            .map(|(_, key, _)| 2 * (size_of::<RowWrite>() + key.get_heap_size()));
        size_of::<Self>() + records.map(Bytes::len).chain(key_sizes).sum::<usize>()
    }
}

impl KeyHistory {
    /// Returns the oldest snapshot at which a statement may lock the key in `mode`.
    fn get_required_lsn(self, mode: LockMode) -> Lsn {
        match mode {
            LockMode::KeyShare => self.delete_lsn,
            // The delete must see the rows that refer to the key.
            LockMode::Delete => self.write_lsn.max(self.share_lsn),
            _ => self.write_lsn,
        }
    }
}

impl CommitIndex {
    /// `lsn` is at least that of every earlier call.
    pub fn record_commit<'a>(
        &mut self,
        lsn: Lsn,
        writes: impl IntoIterator<Item = &'a RowWrite>,
        key_locks: impl IntoIterator<Item = (TreeId, Key, LockMode)>,
    ) {
        let truncate_record = |record: &Bytes| match record.get(..MAX_RECORD_SIZE) {
            Some(prefix) => Bytes::copy_from_slice(prefix),
            None => record.clone(),
        };
        let writes = writes.into_iter().map(|write| RowWrite {
            tree: write.tree,
            key: write.key.clone(),
            old_record: write.old_record.as_ref().map(truncate_record),
            new_record: write.new_record.as_ref().map(truncate_record),
            removal: None,
        });
        let (writes, key_locks) = (writes.collect(), key_locks.into_iter().collect());
        self.add_commit(Arc::new(Commit {
            lsn,
            writes,
            key_locks,
        }));
    }

    fn add_commit(&mut self, commit: Arc<Commit>) {
        let start_key_count = self.key_count;
        self.key_count += (commit.writes.len() + commit.key_locks.len()) as u64;
        let size = commit.compute_size();
        self.size += size;
        if let Some(filter) = &mut self.filter {
            (commit.writes.iter()).for_each(|write| filter.record_write(write, commit.lsn));
        } else if self.size >= WriteFilter::SIZE {
            self.size += WriteFilter::SIZE;
            self.filter = Some(WriteFilter::new(commit.lsn));
        }
        self.entries.push_back(Entry {
            commit,
            start_key_count,
            size,
        });
        self.shrink_to(MAX_SIZE);
        if self.count_keys_from(self.indexed_count) <= MAX_UNINDEXED_KEY_COUNT {
            return;
        }
        let unindexed = self.entries.range(self.indexed_count..);
        for (tree, key, new) in unindexed.flat_map(|entry| entry.commit.iter_keys()) {
            let history = self
                .keys
                .entry(tree)
                .or_default()
                .entry(key.clone())
                .or_default();
            history.write_lsn = history.write_lsn.max(new.write_lsn);
            history.delete_lsn = history.delete_lsn.max(new.delete_lsn);
            history.share_lsn = history.share_lsn.max(new.share_lsn);
        }
        self.indexed_count = self.entries.len();
    }

    /// Records that the commit at `lsn` may have changed any entry of `tree`.
    pub fn record_tree_change(&mut self, lsn: Lsn, tree: TreeId) {
        let change_lsn = self.tree_change_lsns.entry(tree).or_default();
        *change_lsn = lsn.max(*change_lsn);
        self.last_tree_change_lsn = lsn.max(self.last_tree_change_lsn);
    }

    /// Keeps only what the snapshots from `lsn` on need. For older ones, everything has changed.
    pub fn remove_before(&mut self, lsn: Lsn) {
        self.floor_lsn = self.floor_lsn.max(lsn);
        self.removals.remove_before(lsn);
        let is_obsolete = |entry: &Entry| entry.commit.lsn <= lsn;
        let min_count = match self.entries.back().is_some_and(is_obsolete) {
            true => 0,
            false => self.entries.len().saturating_sub(MAX_REMOVAL_COUNT),
        };
        while self.entries.len() > min_count && self.entries.front().is_some_and(is_obsolete) {
            self.remove_oldest_commit();
        }
        if self.last_tree_change_lsn <= lsn {
            self.tree_change_lsns.clear();
        }
    }

    /// Replaces the oldest commits by changes of their whole trees, until `max_size` bytes are left.
    pub fn shrink_to(&mut self, max_size: usize) {
        self.removals.shrink_to(max_size);
        while self.size > max_size
            && let Some(commit) = self.remove_oldest_commit()
        {
            for (tree, ..) in commit.iter_keys() {
                self.record_tree_change(commit.lsn, tree);
            }
        }
    }

    fn remove_oldest_commit(&mut self) -> Option<Arc<Commit>> {
        let Entry { commit, size, .. } = self.entries.pop_front()?;
        self.size -= size;
        if self.filter.take_if(|_| self.entries.is_empty()).is_some() {
            self.size -= WriteFilter::SIZE;
        }
        if self.indexed_count == 1 {
            self.keys.clear();
        }
        self.indexed_count = self.indexed_count.saturating_sub(1);
        for (tree, key, _) in commit.iter_keys().take_while(|_| self.indexed_count > 0) {
            if let Some(keys) = self.keys.get_mut(&tree)
                && keys
                    .get(key)
                    .is_some_and(|it| it.write_lsn.max(it.share_lsn) <= commit.lsn)
            {
                keys.remove(key);
            }
        }
        Some(commit)
    }

    /// Returns whether a statement at the snapshot `since` must restart once it has locked `lock_key`.
    /// That is an entry's key, or the unique prefix of one.
    pub fn is_stale(&self, tree: TreeId, lock_key: &[u8], mode: LockMode, since: Lsn) -> bool {
        let is_newer = |history: KeyHistory| history.get_required_lsn(mode) > since;
        let start = self.find_first_index(since);
        let is_indexed_key_newer = || {
            (self.iter_indexed_keys(tree, lock_key))
                .take_while(|(key, _)| key.starts_with(lock_key))
                .any(|(_, history)| is_newer(*history))
        };
        let mut unindexed_keys = (self.entries.range(start.max(self.indexed_count)..))
            .flat_map(|entry| entry.commit.iter_keys());
        mode != LockMode::DuplicateCheck
            && (self.has_tree_changed(tree, since)
                || start < self.indexed_count && is_indexed_key_newer()
                || unindexed_keys.any(|(other_tree, key, history)| {
                    other_tree == tree && key.starts_with(lock_key) && is_newer(history)
                }))
    }

    /// Follows the row that has `key` at the snapshot `since` through all later commits.
    pub fn locate_row(&self, table: &TreeSchema, key: &Key, since: Lsn) -> RowLocation {
        match self.floor_lsn > since {
            true => RowLocation::Unknown,
            false => self.removals.locate_row(table, key, since),
        }
    }

    /// Returns whether a commit after the snapshot `since` affects `reads`. It visits the reads or the
    /// new writes, whichever are fewer.
    pub fn has_changed(&self, reads: &ReadSet, since: Lsn) -> bool {
        if self.floor_lsn.max(self.last_tree_change_lsn) > since
            && reads
                .iter()
                .any(|read| self.has_tree_changed(read.tree, since))
        {
            return true;
        } else if let Some(filter) = &self.filter
            && reads.len() <= MAX_FILTERED_READ_COUNT
            && !reads.iter().any(|it| filter.may_have_changed(it, since))
        {
            return false;
        }
        let mut start = self.find_first_index(since);
        if start < self.indexed_count
            && self.lacks_indexed_write(reads, since, self.count_keys_from(start))
        {
            start = self.indexed_count;
        }
        (self
            .entries
            .range(start..)
            .flat_map(|entry| &entry.commit.writes))
        .any(|write| reads.is_affected_by(write))
    }

    /// Returns true if no indexed write after `since` is in a range of `reads`. Returns false if one is,
    /// or if finding out takes longer than visiting `key_count` keys.
    fn lacks_indexed_write(&self, reads: &ReadSet, since: Lsn, key_count: u64) -> bool {
        const KEY_COUNT_PER_SEEK: u64 = 4;
        let Some(max_step_count) = key_count.checked_sub(KEY_COUNT_PER_SEEK * reads.len() as u64)
        else {
            return false;
        };
        let histories = reads.iter().flat_map(|read| {
            (self.iter_indexed_keys(read.tree, &read.range.start))
                .take_while(|(key, _)| read.range.contains(key))
        });
        (histories.zip(0..))
            .all(|((_, history), step)| step < max_step_count && history.write_lsn <= since)
    }

    fn iter_indexed_keys(
        &self,
        tree: TreeId,
        start: &[u8],
    ) -> impl Iterator<Item = (&Key, &KeyHistory)> {
        let bounds = (Bound::Included(start), Bound::Unbounded);
        self.keys
            .get(&tree)
            .map(|keys| keys.range::<[u8], _>(bounds))
            .unwrap_or_default()
    }

    pub fn has_tree_changed(&self, tree: TreeId, since: Lsn) -> bool {
        self.floor_lsn > since
            || self
                .tree_change_lsns
                .get(&tree)
                .is_some_and(|lsn| *lsn > since)
    }

    /// Returns the index of the first entry after `since`.
    fn find_first_index(&self, since: Lsn) -> usize {
        match self.entries.back() {
            Some(last) if last.commit.lsn > since => {
                self.entries.partition_point(|it| it.commit.lsn <= since)
            }
            _ => self.entries.len(),
        }
    }

    fn count_keys_from(&self, index: usize) -> u64 {
        self.entries
            .get(index)
            .map_or(0, |entry| self.key_count - entry.start_key_count)
    }

    /// Estimates the bytes that the index has allocated.
    pub fn get_size(&self) -> usize {
        self.size + self.removals.get_size()
    }

    pub fn count_keys_since(&self, since: Lsn) -> u64 {
        self.count_keys_from(self.find_first_index(since))
    }

    /// Takes the commits of whole log records while `remaining_size` is positive, and subtracts their
    /// sizes from it. Advances `since` to the last of them.
    pub fn export_since(&self, since: &mut Lsn, remaining_size: &mut usize) -> CommitDelta {
        let (mut commits, start_lsn) = (Vec::new(), *since);
        let max_lsn = self.removals.find_lsn_at_size(start_lsn, *remaining_size);
        let first_lsn = self.entries.front().map(|entry| entry.commit.lsn);
        // The removals outlast the commits that `shrink_to` has evicted.
        if first_lsn.is_none_or(|lsn| lsn > start_lsn) && *remaining_size > 0 {
            let evicted_lsn = first_lsn.map_or(self.removals.get_last_lsn(), |lsn| Lsn(lsn.0 - 1));
            *since = start_lsn.max(max_lsn.map_or(evicted_lsn, |lsn| lsn.min(evicted_lsn)));
        }
        for Entry { commit, size, .. } in self.entries.range(self.find_first_index(*since)..) {
            let is_full = *remaining_size == 0 || max_lsn.is_some_and(|lsn| lsn <= *since);
            if is_full && commit.lsn > *since {
                break;
            }
            *remaining_size = remaining_size.saturating_sub(*size);
            *since = commit.lsn;
            commits.push(commit.clone());
        }
        CommitDelta {
            commits,
            removals: (self.removals).export_range(start_lsn, *since, remaining_size),
            floor_lsn: self.floor_lsn,
            tree_change_lsns: self.tree_change_lsns.clone(),
        }
    }

    /// Fails if the commits of `delta` do not follow those of the index in ascending order.
    pub fn import(&mut self, delta: CommitDelta) -> Result<(), String> {
        let commits = self.entries.back().map(|entry| &entry.commit).into_iter();
        if !commits
            .chain(&delta.commits)
            .is_sorted_by_key(|commit| commit.lsn)
        {
            return Err("the LSNs of the imported commits do not ascend".into());
        }
        self.removals.import_delta(delta.removals)?;
        delta
            .commits
            .into_iter()
            .for_each(|commit| self.add_commit(commit));
        for (tree, lsn) in delta.tree_change_lsns {
            self.record_tree_change(lsn, tree);
        }
        self.remove_before(delta.floor_lsn);
        Ok(())
    }
}
