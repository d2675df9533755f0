//! Commits the buffers of several sessions with one SQLite transaction and one log record.
//!
//! Most commits of a busy database change the same few pages, each of which is then copied, compared and
//! logged once. The outcome is that of committing in the order of the requests. A batch never waits, and
//! leaves a transaction that would have to, or that fails its validation, to the ordinary path.

use std::sync::Arc;
use std::task::{Context, Waker};

use futures::FutureExt;
use tenure_pages::Version;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::{Request, SessionState, Step};
use tenure_protocol::{Lsn, SessionId};
use tenure_transaction::{ReadSet, RowWrite};

use super::commit::are_all_deletions;
use super::running::RunningRequest;
use crate::Completion;
use crate::connection::Connection;
use crate::sequences::SequenceHighWaterMarks;
use crate::state::{DatabaseState, PendingCommit, SessionSlot};
use crate::task::Task;
use crate::transaction::Transaction;

/// Bounds one apply, which cannot yield.
pub const MAX_BATCH_BUFFER_SIZE: usize = 64 << 10;

/// Validated commits, in their serial order. Nothing else may commit between their validation and their apply.
#[derive(Default)]
pub struct CommitBatch {
    commits: Vec<PendingCommit>,
    size: usize,
}

impl CommitBatch {
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn count_commits(&self) -> usize {
        self.commits.len()
    }

    fn iter_changes(&self) -> impl Iterator<Item = &[RowWrite]> {
        self.commits.iter().map(|commit| &commit.changes[..])
    }

    pub fn list_changes(&self) -> Vec<Arc<Vec<RowWrite>>> {
        Vec::from_iter(self.commits.iter().map(|commit| commit.changes.clone()))
    }

    pub fn list_sessions(&self) -> Vec<SessionId> {
        Vec::from_iter(self.commits.iter().flat_map(|it| &it.sessions).copied())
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
        reads.is_empty()
            || !(shared.get_locks().commits.borrow()).has_changed(reads, snapshot_lsn)
                && !(self.iter_changes().flatten()).any(|it| reads.is_affected_by(it))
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
        task.record_origin
            .set(RecordOrigin::Commit(self.list_sessions()));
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
        shared.confirm_sequences(&self.list_sessions(), marks);
        for commit in self.commits {
            let writes = (&commit.changes[..], commit.logged_reads);
            shared.record_commit(commit.sessions[0], base, writes, commit.removed_rows);
        }
    }
}

pub fn has_log_capacity(shared: &DatabaseState) -> bool {
    let context = &mut Context::from_waker(Waker::noop());
    shared.store.storage.poll_write_capacity(context).is_ready()
}

pub fn is_commit(request: &Request) -> bool {
    matches!(request.steps[..], [Step::Commit])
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

/// Returns the transaction that `request` commits, if that is all it does and a batch can do it.
pub fn find_transaction<'a>(
    shared: &DatabaseState,
    slot: Option<&'a SessionSlot>,
    (id, request): &(SessionId, Request),
) -> Option<&'a Transaction> {
    let SessionSlot::Idle(session) = slot.filter(|_| is_commit(request))? else {
        return None;
    };
    let (transaction, state) = (session.transaction.as_deref()?, &request.state);
    ((Some(transaction.id), transaction.step_count) == (state.transaction, state.step_count)
        && session.connection.is_none()
        && state.temp_objects.is_none()
        && !state.is_login_read_only
        && session.advisory_locks.id == state.advisory_locks
        && is_batchable_transaction(transaction)
        && !shared.get_locks().has_suspended_step(*id)
        && !shared.get_locks().has_suspended_writers(*id))
    .then_some(transaction)
}

/// Returns what `request` commits, if that can follow `batch`.
fn validate_request(
    shared: &DatabaseState,
    request: &(SessionId, Request),
    batch: &CommitBatch,
) -> Option<PendingCommit> {
    let sessions = shared.sessions.borrow();
    let transaction = find_transaction(shared, sessions.get(&request.0), request)?;
    let has_changed_reads = (transaction.get_serializable_lsn())
        .is_some_and(|lsn| !batch.are_reads_current(shared, &transaction.read_set, lsn));
    let may_miss_commit = (transaction.get_skipping_scans())
        .is_some_and(|scans| batch.iter_changes().any(|it| scans.may_miss_writes(it)));
    if has_changed_reads
        || may_miss_commit
        || (transaction.find_serial_lsn(&shared.get_locks().commits.borrow())).is_some()
    {
        return None;
    }
    let changes = Arc::new(Vec::from_iter(transaction.buffer.iter_changes()));
    let commit = create_pending_commit(shared, request.0, transaction, changes);
    batch.accepts_writes(shared, &commit).then_some(commit)
}

/// Completes those of `requests` that only commit a small transaction.
pub fn run_commits(
    shared: &DatabaseState,
    connection: &mut Connection,
    requests: &[(SessionId, Request)],
    completions: &mut [Option<Completion>],
) {
    let mut indexes = 0..requests.len();
    while shared.get_locks().write_lock.get_holder().is_none() {
        let (mut batch, mut member_indexes) = (CommitBatch::default(), Vec::new());
        while batch.get_size() < MAX_BATCH_BUFFER_SIZE
            && let Some(index) = indexes.next()
        {
            if let Some(commit) = validate_request(shared, &requests[index], &batch) {
                batch.add_commit(commit);
                member_indexes.push(index);
            }
        }
        let base = shared.store.get_head();
        let Some(marks) = batch.try_commit(shared, connection) else {
            return;
        };
        batch.record_commits(shared, base, marks);
        for index in member_indexes {
            let (session, request) = &requests[index];
            let request = RunningRequest::start_batched(shared, *session, request);
            completions[index] = Some(request.finish_commit());
        }
    }
}
