//! What the commits after the oldest open snapshot have changed.
//!
//! It answers two questions about a snapshot: whether a [`ReadSet`] still holds, and whether a row that
//! a statement has locked is newer. Where it has dropped the details, it reports a change. The newest
//! commits have their records, older ones only their keys, and the oldest only their trees.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::key_log::{KeyLog, KeyOperation, LoggedKey, MAX_KEY_SIZE};
use crate::prefix_index::{KeyUse, PrefixIndex};
use crate::removals::RemovalDelta;
use crate::{
    CommitReads, Key, LockMode, Read, ReadSet, RecordFields, RemovalHistory, RowLocation, RowWrite,
    SkippingScans, TreeId, TreeSchema,
};

/// Past this size, the oldest commits keep only their keys. The removals may take as much again.
const MAX_SIZE: usize = 32 << 20;
/// Past this size, the oldest keys count as changes of their whole trees. It holds about two million short keys.
const MAX_KEY_LOG_SIZE: usize = 160 << 20;
/// A filter takes the fields after this many bytes of a record as changed.
const MAX_RECORD_SIZE: usize = 2048;
/// Replaces [`MAX_RECORD_SIZE`] for a new record of a job queue whose sort key or condition follows a payload.
const MAX_SCANNED_RECORD_SIZE: usize = 64 << 10;
/// Adding a key to the ordered index and removing it costs as much as comparing this many with a read set.
const INDEXING_COST: u64 = 16;
/// Each commit indexes older ones only until they have this many keys, which bounds its time.
const MAX_INDEXING_KEY_COUNT: u64 = 256;
/// While old snapshots overlap, each call removes at most this many commits. Removing all that the oldest
/// snapshot has kept would stall the thread for milliseconds.
const MAX_REMOVAL_COUNT: usize = 16;
/// This many lookups of prefixes take less time than the search for a snapshot's first commit.
const MAX_EARLY_LOOKUP_COUNT: u64 = 16;

#[derive(Serialize, Deserialize)]
struct Commit {
    lsn: Lsn,
    writes: Vec<RowWrite>,
    /// The keys that its transaction held in [`LockMode::KeyShare`], and with [`LockMode::Delete`] the rows
    /// whose update counts as a change of their keys.
    key_locks: Vec<(TreeId, Key, LockMode)>,
    /// Present if a transaction that has used `SKIP LOCKED` was open.
    reads: Option<Box<CommitReads>>,
}

struct Entry {
    commit: Arc<Commit>,
    /// The LSN of `commit`. With this copy, a search reads no other allocation.
    lsn: Lsn,
    size: usize,
    /// The `key_count` of the index before this commit.
    start_key_count: u64,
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
    /// Has the commits before `entries`.
    key_log: KeyLog,
    /// Covers `entries` and `key_log`, and answers most questions.
    prefixes: PrefixIndex,
    /// The last write of each key in the first `indexed_count` of `entries`. Only reads of ranges need this
    /// ordered index, so it grows only as fast as its absence costs time.
    keys: FxHashMap<TreeId, BTreeMap<Key, Lsn>>,
    indexed_count: usize,
    /// How many unindexed keys have been compared with ranges, less the cost of the indexing since.
    indexing_credit: Cell<u64>,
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
    /// The LSN of the last commit with a [`CommitReads::serial_lsn`].
    last_reordered_lsn: Lsn,
    /// For each tree, the index of the last field that a filter or a bound of `SKIP LOCKED` has compared.
    scanned_fields: FxHashMap<TreeId, usize>,
}

impl Commit {
    fn iter_keys(&self) -> impl Iterator<Item = LoggedKey<'_>> {
        let writes =
            (self.writes.iter()).map(|it| (it.tree, &it.key, KeyOperation::from_write(it)));
        let locks = (self.key_locks.iter())
            .map(|(tree, key, mode)| (*tree, key, KeyOperation::from_lock(*mode)));
        writes.chain(locks).map(|(tree, key, operation)| LoggedKey {
            lsn: self.lsn,
            tree,
            key,
            operation,
        })
    }

    fn compute_size(&self) -> usize {
        let keys =
            (self.writes.iter().map(|it| &it.key)).chain(self.key_locks.iter().map(|it| &it.1));
        let key_sizes = keys.map(|key| 2 * (size_of::<RowWrite>() + key.get_heap_size()));
        let record_sizes = (self.writes.iter())
            .flat_map(|it| it.old_record.iter().chain(&it.new_record))
            .map(Bytes::len);
        size_of::<Self>()
            + record_sizes.chain(key_sizes).sum::<usize>()
            + self.reads.as_ref().map_or(0, |it| it.get_size())
    }
}

fn list_uses(operation: KeyOperation) -> &'static [KeyUse] {
    match operation {
        KeyOperation::Insert | KeyOperation::Update => &[KeyUse::Write],
        KeyOperation::Delete | KeyOperation::DeleteLock => &[KeyUse::Write, KeyUse::Delete],
        KeyOperation::ShareLock => &[KeyUse::Share],
    }
}

/// Returns the uses of a key that a statement must see before it may lock the key in `mode`.
fn list_required_uses(mode: LockMode) -> &'static [KeyUse] {
    match mode {
        LockMode::KeyShare => &[KeyUse::Delete],
        // The delete must see the rows that refer to the key.
        LockMode::Delete => &[KeyUse::Write, KeyUse::Share],
        _ => &[KeyUse::Write],
    }
}

impl CommitIndex {
    /// Makes it keep enough of later records to tell whether `scans` miss them.
    pub fn keep_scanned_fields(&mut self, scans: &SkippingScans) {
        for (tree, index) in scans.iter_compared_fields() {
            let last_index = self.scanned_fields.entry(tree).or_default();
            *last_index = index.max(*last_index);
        }
    }

    /// Returns what it keeps of the old and the new record.
    fn truncate_records<'a>(&self, write: &'a RowWrite) -> [Option<&'a [u8]>; 2] {
        let prefix = (write.new_record.as_deref()).and_then(|it| it.get(..MAX_RECORD_SIZE));
        let max_new_size = match (prefix, self.scanned_fields.get(&write.tree)) {
            (Some(prefix), Some(index)) if RecordFields::new(prefix).nth(*index).is_none() => {
                MAX_SCANNED_RECORD_SIZE
            }
            _ => MAX_RECORD_SIZE,
        };
        [
            (&write.old_record, MAX_RECORD_SIZE),
            (&write.new_record, max_new_size),
        ]
        .map(|(record, max_size)| record.as_deref().map(|it| &it[..it.len().min(max_size)]))
    }

    /// Returns `writes` as it would record them. The copies share one allocation for their records, since freeing each
    /// block later would miss the processor's cache.
    pub fn copy_writes<'a>(
        &self,
        writes: impl Iterator<Item = &'a RowWrite> + Clone,
    ) -> Vec<RowWrite> {
        let records = (writes.clone())
            .flat_map(|it| self.truncate_records(it))
            .flatten();
        let mut buffer = Vec::with_capacity(records.clone().map(<[u8]>::len).sum());
        records.for_each(|record| buffer.extend_from_slice(record));
        let mut buffer = Bytes::from(buffer);
        let copy_write = |write: &RowWrite| {
            let [old_record, new_record] = (self.truncate_records(write))
                .map(|it| it.map(|record| buffer.split_to(record.len())));
            RowWrite {
                tree: write.tree,
                key: write.key.clone(),
                old_record,
                new_record,
                removal: None,
            }
        };
        writes.map(copy_write).collect()
    }

    /// `lsn` is at least that of every earlier call.
    pub fn record_commit<'a>(
        &mut self,
        lsn: Lsn,
        writes: impl IntoIterator<Item = &'a RowWrite, IntoIter: Clone>,
        key_locks: impl IntoIterator<Item = (TreeId, Key, LockMode)>,
    ) {
        self.record_commit_with_reads(lsn, writes, key_locks, None);
    }

    pub fn record_commit_with_reads<'a>(
        &mut self,
        lsn: Lsn,
        writes: impl IntoIterator<Item = &'a RowWrite, IntoIter: Clone>,
        key_locks: impl IntoIterator<Item = (TreeId, Key, LockMode)>,
        reads: Option<CommitReads>,
    ) {
        self.add_commit(Arc::new(Commit {
            reads: reads.map(Box::new),
            lsn,
            writes: self.copy_writes(writes.into_iter()),
            key_locks: key_locks.into_iter().collect(),
        }));
    }

    fn add_commit(&mut self, commit: Arc<Commit>) {
        let (lsn, size, start_key_count) = (commit.lsn, commit.compute_size(), self.key_count);
        for key in commit.iter_keys() {
            (list_uses(key.operation).iter())
                .for_each(|it| self.prefixes.record_use(key.tree, key.key, *it, lsn));
            self.key_count += 1;
        }
        if (commit.reads.as_ref()).is_some_and(|it| it.serial_lsn.is_some()) {
            self.last_reordered_lsn = lsn;
        }
        self.size += size;
        self.entries.push_back(Entry {
            commit,
            lsn,
            size,
            start_key_count,
        });
        self.evict_commits(MAX_SIZE, MAX_KEY_LOG_SIZE);
        self.extend_ordered_index();
    }

    fn extend_ordered_index(&mut self) {
        let (credit, mut key_count) = (self.indexing_credit.get_mut(), 0);
        for Entry { commit, .. } in self.entries.range(self.indexed_count..) {
            if *credit == 0 || key_count > MAX_INDEXING_KEY_COUNT {
                return;
            }
            let write_count = commit.writes.len() as u64;
            let Some(remainder) = credit.checked_sub(write_count * INDEXING_COST) else {
                return;
            };
            (*credit, key_count) = (remainder, key_count + write_count);
            for write in &commit.writes {
                (self.keys.entry(write.tree).or_default()).insert(write.key.clone(), commit.lsn);
            }
            self.indexed_count += 1;
        }
        *credit = 0;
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
        let is_obsolete = |entry: &Entry| entry.lsn <= lsn;
        let min_count = match self.entries.back().is_some_and(is_obsolete) {
            true => 0,
            false => self.entries.len().saturating_sub(MAX_REMOVAL_COUNT),
        };
        while self.key_log.has_chunk_through(lsn) {
            self.key_log.remove_oldest_chunk(|_| {});
            if min_count > 0 {
                break;
            }
        }
        while self.entries.len() > min_count && self.entries.front().is_some_and(is_obsolete) {
            self.remove_oldest_commit();
        }
        self.trim_prefixes();
        if self.last_tree_change_lsn <= lsn {
            self.tree_change_lsns.clear();
        }
    }

    /// Replaces the oldest commits by changes of their whole trees, until `max_size` bytes are left.
    pub fn shrink_to(&mut self, max_size: usize) {
        self.evict_commits(max_size, 0);
    }

    /// Reduces the oldest commits to their keys until `max_size` bytes are left, and the oldest keys to their
    /// trees until `max_key_log_size` bytes are left.
    pub fn evict_commits(&mut self, max_size: usize, max_key_log_size: usize) {
        self.removals.shrink_to(max_size);
        if self.size <= max_size && self.key_log.get_size() <= max_key_log_size {
            return;
        }
        while self.size > max_size
            && let Some(commit) = self.remove_oldest_commit()
        {
            // Only `entries` can have the reads and the serial order that `SKIP LOCKED` needs.
            let is_logged =
                commit.reads.is_none() && commit.iter_keys().all(|it| it.key.len() <= MAX_KEY_SIZE);
            for key in commit.iter_keys() {
                match is_logged {
                    true => self.key_log.push_key(key),
                    false => self.record_tree_change(key.lsn, key.tree),
                }
            }
        }
        let mut key_log = std::mem::take(&mut self.key_log);
        while key_log.get_size() > max_key_log_size {
            key_log.remove_oldest_chunk(|key| self.record_tree_change(key.lsn, key.tree));
        }
        self.key_log = key_log;
        self.trim_prefixes();
    }

    fn get_first_lsn(&self) -> Option<Lsn> {
        (self.key_log.get_first_lsn()).or_else(|| self.entries.front().map(|entry| entry.lsn))
    }

    fn trim_prefixes(&mut self) {
        let first_lsn = self.get_first_lsn().unwrap_or(Lsn(u64::MAX));
        (self.prefixes).remove_through(Lsn(first_lsn.0.saturating_sub(1)));
    }

    fn remove_oldest_commit(&mut self) -> Option<Arc<Commit>> {
        let Entry { commit, size, .. } = self.entries.pop_front()?;
        self.size -= size;
        if self.indexed_count == 1 {
            self.keys.clear();
        }
        self.indexed_count = self.indexed_count.saturating_sub(1);
        for LoggedKey { tree, key, .. } in commit.iter_keys().take_while(|_| self.indexed_count > 0)
        {
            if let Some(keys) = self.keys.get_mut(&tree)
                && keys.get(key).is_some_and(|it| *it <= commit.lsn)
            {
                keys.remove(key);
            }
        }
        Some(commit)
    }

    /// Returns whether a statement at the snapshot `since` must restart once it has locked `lock_key`.
    /// That is an entry's key, or the unique prefix of one.
    pub fn is_stale(&self, tree: TreeId, lock_key: &[u8], mode: LockMode, since: Lsn) -> bool {
        let has_use = |key_use: &KeyUse| {
            (self.prefixes.has_use(tree, lock_key, *key_use, since)).unwrap_or_else(|| {
                (self.iter_prefixed_keys(tree, lock_key, since))
                    .any(|it| list_uses(it.operation).contains(key_use))
            })
        };
        mode != LockMode::DuplicateCheck
            && (self.has_tree_changed(tree, since)
                || self.has_commit_after(since) && list_required_uses(mode).iter().any(has_use))
    }

    /// Iterates over the keys of `tree` that start with `prefix`, in the commits after the snapshot `since`.
    fn iter_prefixed_keys(
        &self,
        tree: TreeId,
        prefix: &[u8],
        since: Lsn,
    ) -> impl Iterator<Item = LoggedKey<'_>> {
        (self.entries.range(self.find_first_index(since)..))
            .flat_map(|entry| entry.commit.iter_keys())
            .chain(self.key_log.iter_keys_since(since))
            .filter(move |it| it.tree == tree && it.key.starts_with(prefix))
    }

    /// Returns whether [`Self::iter_commits_since`] may omit a write to `tree`.
    pub(crate) fn lacks_records(&self, tree: TreeId, since: Lsn) -> bool {
        self.has_tree_changed(tree, since)
            || (self.key_log.iter_keys_since(since)).any(|it| it.tree == tree)
    }

    /// Iterates over the LSN, the writes and the reads of each commit after the snapshot `since` that has its records.
    pub(crate) fn iter_commits_since(
        &self,
        since: Lsn,
    ) -> impl Iterator<Item = (Lsn, &[RowWrite], Option<&CommitReads>)> {
        (self.entries.range(self.find_first_index(since)..))
            .map(|Entry { commit, lsn, .. }| (*lsn, &commit.writes[..], commit.reads.as_deref()))
    }

    /// Iterates over the writes of the commits that the snapshot `lsn` lacks, although their serial LSN precedes it.
    pub fn iter_commits_reordered_before(&self, lsn: Lsn) -> impl Iterator<Item = &[RowWrite]> {
        let commits = (self.last_reordered_lsn > lsn).then(|| self.iter_commits_since(lsn));
        (commits.into_iter().flatten())
            .filter(move |(.., reads)| {
                reads
                    .and_then(|it| it.serial_lsn)
                    .is_some_and(|it| it < lsn)
            })
            .map(|(_, writes, _)| writes)
    }

    /// Returns whether a commit after `serial_lsn` may have read one of `writes`. Those are sorted by tree and key.
    pub fn has_read_since(&self, serial_lsn: Lsn, writes: &[RowWrite]) -> bool {
        // The reads of a commit that has written pages, or that has been evicted, are unknown.
        (self.floor_lsn.max(self.last_tree_change_lsn)).max(self.key_log.get_last_lsn())
            > serial_lsn
            || (self.iter_commits_since(serial_lsn))
                .any(|(.., reads)| reads.is_none_or(|it| it.is_affected_by(writes)))
    }

    /// Returns the LSN of the last commit that it has.
    pub fn get_last_lsn(&self) -> Lsn {
        (self.entries.back()).map_or_else(|| self.key_log.get_last_lsn(), |entry| entry.lsn)
    }

    /// Returns whether a known commit after the snapshot `since` has inserted an entry that starts with `lock_key`.
    pub fn has_inserted(&self, tree: TreeId, lock_key: &[u8], since: Lsn) -> bool {
        self.is_stale(tree, lock_key, LockMode::Write, since)
            && (self.iter_prefixed_keys(tree, lock_key, since))
                .any(|it| it.operation == KeyOperation::Insert)
    }

    fn has_commit_after(&self, lsn: Lsn) -> bool {
        self.get_last_lsn() > lsn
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
        } else if reads.is_empty() || !self.has_commit_after(since) {
            return false;
        }
        let may_have_changed = |read: &Read| {
            let prefix = read.range.get_common_prefix();
            (self.prefixes).has_use(read.tree, prefix, KeyUse::Write, since) != Some(false)
        };
        let lookup_count = (reads.len() * self.prefixes.count_tables_since(since)) as u64;
        if lookup_count <= MAX_EARLY_LOOKUP_COUNT && !reads.iter().any(may_have_changed) {
            return false;
        }
        let mut start = self.find_first_index(since);
        let key_count = self.count_keys_from(start) + self.key_log.count_keys_since(since);
        if lookup_count <= key_count {
            let Some(read) = reads.iter().find(|read| may_have_changed(read)) else {
                return false;
            };
            if start < self.indexed_count && self.lacks_indexed_write(reads, since, key_count) {
                start = self.indexed_count;
            }
            if read.range.get_prefix().is_none() {
                let unindexed_count = self.count_keys_from(start.max(self.indexed_count));
                self.indexing_credit.update(|it| it + unindexed_count);
            }
        }
        (self
            .entries
            .range(start..)
            .flat_map(|entry| &entry.commit.writes))
        .any(|write| reads.is_affected_by(write))
            || (self.key_log.iter_keys_since(since))
                .filter_map(LoggedKey::to_write)
                .any(|write| reads.is_affected_by(&write))
    }

    /// Returns true if no indexed write after `since` is in a range of `reads`. Returns false if one is,
    /// or if finding out takes longer than visiting `key_count` keys.
    fn lacks_indexed_write(&self, reads: &ReadSet, since: Lsn, key_count: u64) -> bool {
        const KEY_COUNT_PER_SEEK: u64 = 4;
        let Some(max_step_count) = key_count.checked_sub(KEY_COUNT_PER_SEEK * reads.len() as u64)
        else {
            return false;
        };
        let writes = reads.iter().flat_map(|read| {
            (self.iter_indexed_keys(read.tree, &read.range.start))
                .take_while(|(key, _)| read.range.contains(key))
        });
        (writes.zip(0..)).all(|((_, lsn), step)| step < max_step_count && *lsn <= since)
    }

    fn iter_indexed_keys(&self, tree: TreeId, start: &[u8]) -> impl Iterator<Item = (&Key, &Lsn)> {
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
        // Most snapshots are recent, and the older entries are not in the processor's cache.
        const MAX_STEP_COUNT: usize = 64;
        let mut newest = self.entries.iter().rev().take(MAX_STEP_COUNT);
        match newest.position(|entry| entry.lsn <= since) {
            Some(newer_count) => self.entries.len() - newer_count,
            None => self.entries.partition_point(|entry| entry.lsn <= since),
        }
    }

    fn count_keys_from(&self, index: usize) -> u64 {
        self.entries
            .get(index)
            .map_or(0, |entry| self.key_count - entry.start_key_count)
    }

    /// Estimates the bytes that the index has allocated.
    pub fn get_size(&self) -> usize {
        self.size + self.key_log.get_size() + self.removals.get_size()
    }

    pub fn count_keys_since(&self, since: Lsn) -> u64 {
        self.count_keys_from(self.find_first_index(since)) + self.key_log.count_keys_since(since)
    }

    /// Iterates over one commit for each log record after `since` in the key log, with its size.
    fn iter_logged_commits(&self, since: Lsn) -> impl Iterator<Item = (Arc<Commit>, usize)> {
        let mut keys = self.key_log.iter_keys_since(since).peekable();
        std::iter::from_fn(move || {
            let mut commit = Commit {
                lsn: keys.peek()?.lsn,
                writes: Vec::new(),
                key_locks: Vec::new(),
                reads: None,
            };
            while let Some(key) = keys.next_if(|key| key.lsn == commit.lsn) {
                commit.writes.extend(key.to_write());
                commit.key_locks.extend(key.to_lock());
            }
            let size = commit.compute_size();
            Some((Arc::new(commit), size))
        })
    }

    /// Takes the commits of whole log records while `remaining_size` is positive, and subtracts their
    /// sizes from it. Advances `since` to the last of them.
    pub fn export_since(&self, since: &mut Lsn, remaining_size: &mut usize) -> CommitDelta {
        let (mut commits, start_lsn) = (Vec::new(), *since);
        let max_lsn = self.removals.find_lsn_at_size(start_lsn, *remaining_size);
        let first_lsn = self.get_first_lsn();
        // The removals outlast the commits that `shrink_to` has evicted.
        if first_lsn.is_none_or(|lsn| lsn > start_lsn) && *remaining_size > 0 {
            let evicted_lsn = first_lsn.map_or(self.removals.get_last_lsn(), |lsn| Lsn(lsn.0 - 1));
            *since = start_lsn.max(max_lsn.map_or(evicted_lsn, |lsn| lsn.min(evicted_lsn)));
        }
        let entries = (self.entries.range(self.find_first_index(*since)..))
            .map(|entry| (entry.commit.clone(), entry.size));
        for (commit, size) in self.iter_logged_commits(*since).chain(entries) {
            let is_full = *remaining_size == 0 || max_lsn.is_some_and(|lsn| lsn <= *since);
            if is_full && commit.lsn > *since {
                break;
            }
            *remaining_size = remaining_size.saturating_sub(size);
            *since = commit.lsn;
            commits.push(commit);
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
        let lsns = delta.commits.iter().map(|commit| commit.lsn);
        if !std::iter::once(self.get_last_lsn()).chain(lsns).is_sorted() {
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
