//! Validates the buffers of several sessions in order, for one SQLite transaction and one log record.
//!
//! Most commits of a busy database change the same few pages, each of which is then copied, compared and
//! logged once. The outcome is that of committing in that order.

use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::Bytes;
use futures::FutureExt;
use tenure_pages::Version;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::SessionState;
use tenure_protocol::{Lsn, SessionId};
use tenure_runtime::locality::prefetch_value;
use tenure_transaction::{ReadSet, RowWrite, WriteFilter};

use crate::connection::Connection;
use crate::sequences::SequenceHighWaterMarks;
use crate::state::{DatabaseState, PendingCommit};
use crate::task::Task;
use crate::transaction::Transaction;

/// Bounds one apply, which cannot yield.
pub const MAX_BATCH_BUFFER_SIZE: usize = 64 << 10;
/// The processor prefetches the rest of a longer record by itself.
const MAX_PREFETCHED_SIZE: usize = 256;

/// Validated commits, in their serial order. Nothing else may commit between their validation and their apply.
#[derive(Default)]
pub struct CommitBatch {
    commits: Vec<PendingCommit>,
    filter: WriteFilter,
    size: usize,
}

impl CommitBatch {
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn count_commits(&self) -> usize {
        self.commits.len()
    }

    pub fn iter_changes(&self) -> impl Iterator<Item = &[RowWrite]> {
        self.commits.iter().map(|commit| &commit.changes[..])
    }

    pub fn list_changes(&self) -> Vec<Arc<Vec<RowWrite>>> {
        Vec::from_iter(self.commits.iter().map(|commit| commit.changes.clone()))
    }

    pub fn list_sessions(&self) -> Vec<SessionId> {
        Vec::from_iter(self.commits.iter().flat_map(|it| &it.sessions).copied())
    }

    /// Returns whether another session waits for a lock of one of its commits.
    pub fn is_awaited(&self, shared: &DatabaseState) -> bool {
        (self.commits.iter()).any(|it| shared.get_locks().is_awaited(it.sessions[0]))
    }

    /// A batch without commits stores only marks.
    pub fn get_record_origin(&self) -> RecordOrigin {
        match self.commits.is_empty() {
            true => RecordOrigin::Internal,
            false => RecordOrigin::Commit(self.list_sessions()),
        }
    }

    pub fn only_deletes(&self) -> bool {
        self.iter_changes().all(are_all_deletions)
    }

    /// Returns whether `reads` at `snapshot_lsn` have the same result after the batch.
    pub fn are_reads_current(
        &self,
        shared: &DatabaseState,
        reads: &ReadSet,
        snapshot_lsn: Lsn,
    ) -> bool {
        let is_affected_by_batch = || {
            self.filter.may_affect(reads)
                && (self.iter_changes().flatten()).any(|it| reads.is_affected_by(it))
        };
        reads.is_empty()
            || !(shared.get_locks().commits.borrow()).has_changed(reads, snapshot_lsn)
                && !is_affected_by_batch()
    }

    /// Returns whether `commit` need not wait for any lock.
    pub fn accepts_writes(&self, shared: &DatabaseState, commit: &PendingCommit) -> bool {
        let (locks, session) = (shared.get_locks(), commit.sessions[0]);
        !locks.get_table().is_overtaken(session)
            && locks.find_scan_lock(session, &commit.changes).is_none()
            && locks
                .find_commit_conflict(session, &commit.changes)
                .is_none()
    }

    pub fn add_commit(&mut self, commit: PendingCommit) {
        self.size += commit.buffer_size;
        self.filter.add_writes(&commit.changes);
        self.commits.push(commit);
    }

    pub fn list_marks(&self, shared: &DatabaseState) -> SequenceHighWaterMarks {
        shared
            .get_sequences()
            .list_commit_marks(&self.list_sessions())
    }

    /// Writes the changes and `marks` to the head. The caller holds the write lock. Returns false, with no effect,
    /// if that fails or would have to wait.
    pub fn try_apply(
        &self,
        shared: &DatabaseState,
        connection: &mut Connection,
        marks: &SequenceHighWaterMarks,
    ) -> bool {
        let mut task = Task::new(shared.task_context.clone(), SessionState::default());
        task.usage.can_yield = false;
        (task.ignores_size_limit).set(task.get_max_size_bytes().is_none() || self.only_deletes());
        task.set_miss_deferral(true);
        task.record_origin.set(self.get_record_origin());
        connection.view.allow_writes();
        let changes = self.list_changes();
        let result =
            (connection.run(&task, |it| it.commit_changes(&changes, &marks.values))).now_or_never();
        // The connection's next use reports a failed rollback.
        let _ = connection.release_snapshot();
        result == Some(Ok(()))
    }

    /// Takes the write lock for [`Self::try_apply`], and returns the marks that it has stored.
    pub fn try_commit(
        &self,
        shared: &DatabaseState,
        connection: &mut Connection,
    ) -> Option<SequenceHighWaterMarks> {
        let session = self.commits.first()?.sessions[0];
        let _write_guard = shared.get_locks().write_lock.try_acquire(session)?;
        let marks = self.list_marks(shared);
        (has_log_capacity(shared) && self.try_apply(shared, connection, &marks)).then_some(marks)
    }

    /// Follows the apply on the version `base`, and precedes the release of the locks.
    pub fn record_commits(
        self,
        shared: &DatabaseState,
        base: Version,
        marks: SequenceHighWaterMarks,
    ) {
        let writes = self.iter_changes().flatten();
        for record in writes.flat_map(|it| it.old_record.iter().chain(&it.new_record)) {
            prefetch_value(&record[..record.len().min(MAX_PREFETCHED_SIZE)]);
        }
        shared.confirm_sequences(&self.list_sessions(), marks);
        for commit in self.commits {
            let writes = (&commit.changes[..], commit.logged_reads);
            shared.record_commit(commit.sessions[0], base, writes, commit.removed_rows);
            (shared.garbage).add_changes(commit.changes, commit.buffer_size);
        }
    }
}

pub fn has_log_capacity(shared: &DatabaseState) -> bool {
    let context = &mut Context::from_waker(Waker::noop());
    shared.store.storage.poll_write_capacity(context).is_ready()
}

/// Returns whether its commit only applies a small buffer.
pub fn is_batchable_transaction(transaction: &Transaction) -> bool {
    transaction.page_writes.is_none()
        && transaction.has_snapshot_for_reads()
        && transaction.deferred_checks.is_empty()
        && transaction.unfetched_writes.is_empty()
        && transaction.channel_actions.is_empty()
        && (1..=MAX_BATCH_BUFFER_SIZE).contains(&transaction.buffer.get_size())
}

pub fn create_pending_commit(
    shared: &DatabaseState,
    session: SessionId,
    transaction: &Transaction,
    changes: Arc<Vec<RowWrite>>,
) -> PendingCommit {
    PendingCommit {
        sessions: vec![session],
        changes,
        buffer_size: transaction.buffer.get_size(),
        logged_reads: transaction.copy_commit_reads(shared.get_locks()),
        removed_rows: transaction.list_removed_rows(),
    }
}

/// Returns whether `changes` remove entries and enlarge no tree's contents. That includes `ON DELETE SET NULL`, which
/// shortens rows and moves their index entries.
pub fn are_all_deletions(changes: &[RowWrite]) -> bool {
    let measure_growth = |changes: &[RowWrite], measure: fn(&Bytes) -> usize| -> isize {
        let get_size = |record: &Option<Bytes>| record.as_ref().map_or(0, measure) as isize;
        (changes
            .iter()
            .map(|it| get_size(&it.new_record) - get_size(&it.old_record)))
        .sum()
    };
    changes.is_empty()
        || measure_growth(changes, |_| 1) < 0
            && (changes.chunk_by(|left, right| left.tree == right.tree))
                .all(|it| measure_growth(it, |_| 1) <= 0 && measure_growth(it, Bytes::len) <= 0)
}
