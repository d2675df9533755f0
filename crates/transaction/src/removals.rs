//! Which rows have left their keys, so that a cursor can find the newest version of a row of its snapshot.
//!
//! The net changes of a commit cannot tell that: they are the same for an update of a primary key and for
//! a delete with an unrelated insert.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::{Key, TreeId, TreeSchema};

/// How a row has left its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    Deleted,
    /// The record has the row's new rowid, or the fields of its new primary key.
    Moved(Box<Bytes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovedRow {
    pub tree: TreeId,
    pub key: Key,
    pub removal: Removal,
}

/// Where the newest version of a snapshot's row is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowLocation {
    Unmoved,
    /// `key_record` is that of [`Removal::Moved`].
    Moved {
        key: Key,
        key_record: Bytes,
    },
    Deleted,
    /// A removal from the tree was not recorded, or has been evicted.
    Unknown,
}

/// The removals of one transaction, in the order in which it made them.
#[derive(Serialize, Deserialize)]
struct CommitRemovals {
    lsn: Lsn,
    rows: Vec<RemovedRow>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RemovalDelta {
    commits: Vec<Arc<CommitRemovals>>,
    unknown_lsns: FxHashMap<TreeId, Lsn>,
}

#[derive(Default)]
pub struct RemovalHistory {
    /// In ascending order of LSN.
    commits: VecDeque<Arc<CommitRemovals>>,
    /// The last field of a key is `removal_count` at that removal.
    index: BTreeMap<(TreeId, Key, Lsn, u64), Removal>,
    removal_count: u64,
    /// For an older snapshot, any row of the tree may have been removed.
    unknown_lsns: FxHashMap<TreeId, Lsn>,
    size: usize,
}

impl RemovedRow {
    /// Estimates the bytes that it takes in a [`RemovalHistory`].
    pub fn get_size(&self) -> usize {
        let record_size = match &self.removal {
            Removal::Deleted => 0,
            Removal::Moved(record) => size_of::<Bytes>() + record.len(),
        };
        2 * (size_of::<Self>() + self.key.get_heap_size() + record_size)
    }
}

impl CommitRemovals {
    fn compute_size(&self) -> usize {
        size_of::<Self>() + self.rows.iter().map(RemovedRow::get_size).sum::<usize>()
    }
}

impl RemovalHistory {
    /// `lsn` is at least that of every earlier call.
    pub fn record_removals(&mut self, lsn: Lsn, rows: Vec<RemovedRow>) {
        if !rows.is_empty() {
            self.add_commit(Arc::new(CommitRemovals { lsn, rows }));
        }
    }

    /// Records that the commit at `lsn` may have removed any row of `tree`.
    pub fn record_unknown_removals(&mut self, lsn: Lsn, tree: TreeId) {
        let unknown_lsn = self.unknown_lsns.entry(tree).or_default();
        *unknown_lsn = lsn.max(*unknown_lsn);
    }

    fn add_commit(&mut self, commit: Arc<CommitRemovals>) {
        for row in &commit.rows {
            let position = (row.tree, row.key.clone(), commit.lsn, self.removal_count);
            self.index.insert(position, row.removal.clone());
            self.removal_count += 1;
        }
        self.size += commit.compute_size();
        self.commits.push_back(commit);
    }

    fn remove_oldest_commit(&mut self) -> Option<Arc<CommitRemovals>> {
        let commit = self.commits.pop_front()?;
        let first_number = self.removal_count - self.index.len() as u64;
        for (row, number) in commit.rows.iter().zip(first_number..) {
            (self.index).remove(&(row.tree, row.key.clone(), commit.lsn, number));
        }
        self.size -= commit.compute_size();
        Some(commit)
    }

    pub(crate) fn remove_before(&mut self, lsn: Lsn) {
        while self.commits.front().is_some_and(|it| it.lsn <= lsn) {
            self.remove_oldest_commit();
        }
        (self.unknown_lsns).retain(|_, unknown_lsn| *unknown_lsn > lsn);
    }

    pub(crate) fn shrink_to(&mut self, max_size: usize) {
        while self.size > max_size
            && let Some(commit) = self.remove_oldest_commit()
        {
            (commit.rows.iter()).for_each(|row| self.record_unknown_removals(commit.lsn, row.tree));
        }
    }

    pub(crate) fn get_size(&self) -> usize {
        self.size
    }

    pub(crate) fn get_last_lsn(&self) -> Lsn {
        self.commits.back().map_or(Lsn::ZERO, |commit| commit.lsn)
    }

    pub(crate) fn locate_row(&self, table: &TreeSchema, key: &Key, since: Lsn) -> RowLocation {
        if (self.unknown_lsns.get(&table.id)).is_some_and(|lsn| *lsn > since) {
            return RowLocation::Unknown;
        }
        let mut location = RowLocation::Unmoved;
        let mut start = (table.id, key.clone(), since, u64::MAX);
        while let Some(((tree, key, lsn, number), removal)) = self.index.range(&start..).next()
            && (*tree, key) == (start.0, &start.1)
        {
            let Removal::Moved(key_record) = removal else {
                return RowLocation::Deleted;
            };
            let Some(key) = table.encode_row_key(key_record) else {
                return RowLocation::Unknown;
            };
            start = (*tree, key.clone(), *lsn, number + 1);
            let key_record = Bytes::clone(key_record);
            location = RowLocation::Moved { key, key_record };
        }
        location
    }

    fn iter_commits_after(&self, since: Lsn) -> impl Iterator<Item = &Arc<CommitRemovals>> {
        (self.commits).range(self.commits.partition_point(|it| it.lsn <= since)..)
    }

    /// Returns the LSN at which the removals after `since` reach `size` bytes.
    pub(crate) fn find_lsn_at_size(&self, since: Lsn, mut size: usize) -> Option<Lsn> {
        self.iter_commits_after(since).find_map(|commit| {
            size = size.saturating_sub(commit.compute_size());
            (size == 0).then_some(commit.lsn)
        })
    }

    /// Takes the removals after `since` through `end_lsn`, and subtracts their size from `remaining_size`.
    pub(crate) fn export_range(
        &self,
        since: Lsn,
        end_lsn: Lsn,
        remaining_size: &mut usize,
    ) -> RemovalDelta {
        let commits = (self.iter_commits_after(since))
            .take_while(|it| it.lsn <= end_lsn)
            .inspect(|it| *remaining_size = remaining_size.saturating_sub(it.compute_size()));
        RemovalDelta {
            commits: commits.cloned().collect(),
            unknown_lsns: self.unknown_lsns.clone(),
        }
    }

    pub(crate) fn import_delta(&mut self, delta: RemovalDelta) -> Result<(), String> {
        let commits = self.commits.back().into_iter().chain(&delta.commits);
        if !commits.is_sorted_by_key(|commit| commit.lsn) {
            return Err("the LSNs of the imported removals do not ascend".into());
        }
        (delta.commits.into_iter()).for_each(|commit| self.add_commit(commit));
        for (tree, lsn) in delta.unknown_lsns {
            self.record_unknown_removals(lsn, tree);
        }
        Ok(())
    }
}
