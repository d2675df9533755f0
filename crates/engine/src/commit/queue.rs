//! Drives the [`CommitQueue`](crate::state::CommitQueue): validates a batch, has it applied, and publishes it.
//!
//! Executors apply a long batch, while this thread runs statements. That work is speculative. The batch takes
//! effect at one point on this thread, and only if each of its requests could still commit then. Anything unusual
//! refuses a commit, which then takes the write lock by itself. `journal/decisions/engine/commit-queue.md` has the reasons.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use tenure_pages::RemoteCommit;
use tenure_protocol::{Revision, SessionId, SqlError};
use tenure_transaction::{ReadSet, RowWrite};

use super::batch::{CommitBatch, MAX_BATCH_BUFFER_SIZE, create_pending_commit, has_log_capacity};
use super::shadow::check_remote_commit;
use crate::locks::WriteGuard;
use crate::sequences::SequenceHighWaterMarks;
use crate::state::{CommitState, DatabaseState, QueuedCommit};
use crate::task::Task;
use crate::transaction::Transaction;
use crate::workers::ApplyInput;

/// The driver holds the write lock under this id, which no session has.
const DRIVER_SESSION: SessionId = SessionId {
    gateway: Revision(u64::MAX),
    sequence: u64::MAX,
};
/// A batch takes no further commit once its buffers have this size.
const MAX_BATCH_SIZE: usize = 4 * MAX_BATCH_BUFFER_SIZE;

/// Returns whether the queue may take commits now. The reads of a commit are logged only when it runs by itself.
pub fn is_queue_open(shared: &DatabaseState) -> bool {
    !shared.is_frozen.get()
        && !shared.is_closed.get()
        && !shared.get_locks().read_recorder.is_recording()
}

/// Returns whether the driver has the write lock.
pub fn is_queue_busy(shared: &DatabaseState) -> bool {
    shared.get_locks().write_lock.get_holder() == Some(DRIVER_SESSION)
}

/// Returns whether autocommit writes should run and commit on this thread, in batches that take no locks. Those chain
/// the updates of a hot row, whereas each would hold its lock for two hops to the executors.
pub fn prefers_local_batches(shared: &DatabaseState) -> bool {
    (shared.config.executors).is_some_and(|it| it.min_request_count > 0)
        && shared.commit_queue.has_mostly_autocommit_writes()
}

/// Returns whether a batch of `commit_count` commits is worth the hop to an executor.
pub fn is_backlog(shared: &DatabaseState, commit_count: usize) -> bool {
    !prefers_local_batches(shared)
        && (shared.config.executors).is_some_and(|it| {
            // Without a threshold for requests, the executors are always active.
            commit_count >= it.min_commit_count
                || it.min_request_count > 0 && shared.executors.is_active()
        })
}

/// Returns once each of `commits` is committed or refused. Their sessions must keep their locks until then.
pub async fn wait_for_commits(shared: &DatabaseState, commits: &[Rc<QueuedCommit>]) {
    let create_driver = || drive_queue(shared.clone_reference()).boxed_local();
    (shared.commit_queue)
        .wait_for_commits(commits, create_driver)
        .await
}

/// Takes the reads of `transaction`, which [`restore_reads`] must give back.
pub fn queue_transaction(
    shared: &DatabaseState,
    task: &Rc<Task>,
    session: SessionId,
    transaction: &mut Transaction,
    changes: Arc<Vec<RowWrite>>,
) -> Rc<QueuedCommit> {
    let commit = create_pending_commit(shared, session, transaction, changes);
    let (reads, snapshot_lsn) = match transaction.get_serializable_lsn() {
        Some(lsn) => (std::mem::take(&mut transaction.read_set), lsn),
        None => (ReadSet::default(), shared.store.get_head().lsn),
    };
    QueuedCommit::new(commit, reads, snapshot_lsn, vec![task.clone()])
}

pub fn restore_reads(transaction: &mut Transaction, commit: &QueuedCommit) {
    if transaction.get_serializable_lsn().is_some() {
        transaction.read_set = commit.reads.take();
    }
}

/// Has the next batch store the due marks of sequences, since a wait for the write lock would refuse all queued
/// commits. Returns false if the caller must store them.
pub async fn try_queue_marks(shared: &DatabaseState, task: &Task) -> Result<bool, SqlError> {
    // Any other holder may be the caller's transaction, or may wait for it.
    let is_worthwhile = match shared.get_locks().write_lock.get_holder() {
        Some(_) => is_queue_busy(shared),
        None => is_backlog(shared, 0),
    };
    if !is_worthwhile || !is_queue_open(shared) {
        return Ok(false);
    }
    let commits = [QueuedCommit::for_marks()];
    task.progress.is_waiting_for_lock.set(true);
    let result = task.control.wait(wait_for_commits(shared, &commits)).await;
    task.progress.is_waiting_for_lock.set(false);
    result.map(|()| commits[0].get_state() == CommitState::Committed)
}

async fn drive_queue(shared: Rc<DatabaseState>) {
    let write_lock = &shared.get_locks().write_lock;
    let write_guard = write_lock.acquire(DRIVER_SESSION).await;
    let (queue, storage) = (&shared.commit_queue, &shared.store.storage);
    let mut commits = queue.list_waiting_commits();
    while !commits.is_empty() {
        // Commits that waited for the log one by one would each need a record and an apply of their own.
        if !has_log_capacity(&shared) {
            poll_fn(|context| storage.poll_write_capacity(context)).await;
            commits = queue.list_waiting_commits();
        }
        commit_batch(&shared, &write_guard, commits).await;
        write_guard.clear_running_commits();
        commits = queue.list_waiting_commits();
        // The next holder may wait for their locks, and the detection of deadlocks does not see this queue.
        if write_lock.has_waiters() {
            (commits.drain(..)).for_each(|it| it.set_state(CommitState::Refused));
        }
    }
}

/// Commits or refuses a prefix of `commits`.
async fn commit_batch(
    shared: &DatabaseState,
    write_guard: &WriteGuard,
    commits: Vec<Rc<QueuedCommit>>,
) {
    let (batch, mut members) = validate_commits(shared, write_guard, commits);
    if members.is_empty() {
        return;
    }
    let marks = batch.list_marks(shared);
    let remote_commit = prepare_on_executors(shared, &batch, &marks).await;
    if let Some(commit) = &remote_commit
        && (shared.config.executors).is_some_and(|it| it.has_shadow_mode)
    {
        Box::pin(check_remote_commit(shared, (&batch, &marks), commit)).await;
    }
    // A request that waits only for the marks leaves without affecting the others.
    members.retain(|it| !it.tasks.is_empty() || it.get_state() == CommitState::Running);
    // Empty records need no write lock.
    let base = shared.store.get_head();
    let is_running =
        |it: &Rc<QueuedCommit>| it.get_state() == CommitState::Running && can_commit(it);
    let is_committed = is_queue_open(shared)
        && members.iter().all(is_running)
        && match remote_commit.filter(|_| !has_index_change(shared)) {
            Some(commit) => publish_remote_commit(shared, &batch, commit),
            None => apply_with_idle_connection(shared, &batch, &marks),
        };
    if !is_committed {
        return (members.iter()).for_each(|it| it.set_state(CommitState::Refused));
    }
    let sessions = batch.list_sessions();
    batch.record_commits(shared, base, marks);
    (shared.store.storage).record_queued_commits(base.lsn, &sessions);
    for member in members {
        member.tasks.iter().for_each(|task| task.confirm_commit());
        member.set_state(CommitState::Committed);
    }
}

fn can_commit(commit: &QueuedCommit) -> bool {
    (commit.tasks.iter()).all(|task| task.check_interrupt().is_ok())
}

/// Returns the batch with its members, and refuses the commits that it has passed over.
fn validate_commits(
    shared: &DatabaseState,
    write_guard: &WriteGuard,
    commits: Vec<Rc<QueuedCommit>>,
) -> (CommitBatch, Vec<Rc<QueuedCommit>>) {
    let (mut batch, mut members) = (CommitBatch::default(), Vec::with_capacity(commits.len()));
    let is_open = is_queue_open(shared);
    for queued in commits {
        if batch.get_size() >= MAX_BATCH_SIZE {
            break;
        }
        let commit = queued.commit.take();
        if is_open
            && can_commit(&queued)
            && batch.are_reads_current(shared, &queued.reads.borrow(), queued.snapshot_lsn)
            && (commit.iter()).all(|commit| batch.accepts_writes(shared, commit))
        {
            if let Some(commit) = commit {
                write_guard.add_running_commit(commit.sessions[0], commit.changes.clone());
                batch.add_commit(commit);
            }
            queued.set_state(CommitState::Running);
            members.push(queued);
        } else {
            queued.set_state(CommitState::Refused);
        }
    }
    (batch, members)
}

/// An index change tracks the rows that commits write, and reserves free pages. An executor knows of neither.
fn has_index_change(shared: &DatabaseState) -> bool {
    !shared.task_context.row_trackers.is_empty() || shared.store.index_pages.has_reserved_trunk()
}

async fn prepare_on_executors(
    shared: &DatabaseState,
    batch: &CommitBatch,
    marks: &SequenceHighWaterMarks,
) -> Option<RemoteCommit> {
    // The hops would lengthen the time for which a hot row is locked.
    let is_urgent = batch.count_commits() < shared.config.executors?.min_commit_count
        && batch.is_awaited(shared);
    if !is_backlog(shared, batch.count_commits())
        || is_urgent
        || !shared.executors.accepts_batches()
        || has_index_change(shared)
    {
        return None;
    }
    let input = ApplyInput {
        pages: shared.store.share_pages()?,
        version: shared.store.get_head(),
        can_have_parts: shared.store.accepts_commit_parts(),
        changes: batch.list_changes(),
        sequence_values: marks.values.clone(),
        max_size_bytes: (shared.task_context.max_size_bytes.get())
            .filter(|_| !batch.only_deletes()),
    };
    let garbage = Box::new((
        shared.store.take_expired_pages(),
        shared.garbage.take_garbage(),
    ));
    let (config, context) = (&shared.config, &shared.task_context);
    (shared
        .executors
        .prepare_commit(config, context, input, garbage))
    .await
}

fn publish_remote_commit(
    shared: &DatabaseState,
    batch: &CommitBatch,
    commit: RemoteCommit,
) -> bool {
    let (has_parts, origin) = (commit.part_count > 1, batch.get_record_origin());
    let is_published = shared.store.publish_remote_commit(commit, origin).is_ok();
    debug_assert!(is_published, "the head has changed under the write lock");
    (shared.executor_batch_count).update(|count| count + u64::from(is_published));
    (shared.split_batch_count).update(|count| count + u64::from(is_published && has_parts));
    is_published
}

fn apply_with_idle_connection(
    shared: &DatabaseState,
    batch: &CommitBatch,
    marks: &SequenceHighWaterMarks,
) -> bool {
    let Some(mut connection) = shared.take_idle_connection(Default::default()) else {
        return false;
    };
    let is_committed = batch.try_apply(shared, &mut connection, marks);
    shared.return_connection(connection);
    is_committed
}
