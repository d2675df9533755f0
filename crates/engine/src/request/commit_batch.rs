//! Commits the buffers of several sessions with one SQLite transaction and one log record.
//!
//! Most commits of a busy database change the same few pages, each of which is then copied, compared and
//! logged once. The outcome is that of committing in the order of the requests. A batch never waits, and
//! leaves a transaction that would have to, or that fails its validation, to the ordinary path.

use std::task::{Context, Waker};

use futures::FutureExt;
use tenure_protocol::SessionId;
use tenure_protocol::statement::{Output, Request, SessionState, Step};
use tenure_transaction::{CommitReads, RemovedRow, RowWrite};

use super::commit::are_all_deletions;
use super::running::RunningRequest;
use crate::Completion;
use crate::connection::Connection;
use crate::state::{DatabaseState, SessionSlot};
use crate::task::Task;

/// Bounds one apply, which cannot yield.
pub const MAX_BATCH_BUFFER_SIZE: usize = 64 << 10;

type CommitDetails = (Option<CommitReads>, Vec<RemovedRow>);

/// Writes the `changes` of `sessions` to the head, under the write lock. Returns false, with no
/// effect, if that fails or would have to wait.
pub fn try_commit_changes(
    shared: &DatabaseState,
    connection: &mut Connection,
    sessions: &[SessionId],
    changes: &[RowWrite],
) -> bool {
    let context = &mut Context::from_waker(Waker::noop());
    let Some(_write_guard) = shared.get_locks().write_lock.try_acquire(sessions[0]) else {
        return false;
    };
    if shared
        .store
        .storage
        .poll_write_capacity(context)
        .is_pending()
    {
        return false;
    }
    let mut task = Task::new(shared.task_context.clone(), SessionState::default());
    task.usage.can_yield = false;
    task.ignores_size_limit.set(are_all_deletions(changes));
    task.set_miss_deferral(true);
    connection.view.allow_writes();
    let marks = shared.get_sequences().list_commit_marks(sessions);
    let result = (connection.run(&task, |it| it.commit_changes(changes, &marks))).now_or_never();
    // The connection's next use reports a failed rollback.
    let _ = connection.release_snapshot();
    let is_committed = result == Some(Ok(()));
    if is_committed {
        shared.confirm_sequences(sessions, marks);
    }
    is_committed
}

pub fn is_commit(request: &Request) -> bool {
    matches!(request.steps[..], [Step::Commit])
}

/// Returns the changes that `request` commits, their details and its size, if they can follow `earlier_changes`.
fn find_changes(
    shared: &DatabaseState,
    (id, request): &(SessionId, Request),
    earlier_changes: &[RowWrite],
) -> Option<(Vec<RowWrite>, CommitDetails, usize)> {
    let (sessions, locks, state) = (shared.sessions.borrow(), shared.get_locks(), &request.state);
    let SessionSlot::Idle(session) = sessions.get(id).filter(|_| is_commit(request))? else {
        return None;
    };
    let transaction = session.transaction.as_ref()?;
    let (reads, size) = (&transaction.read_set, transaction.buffer.get_size());
    let has_changed_reads = || {
        (transaction.snapshot.as_ref()).is_some_and(|it| {
            locks
                .commits
                .borrow()
                .has_changed(reads, it.get_version().lsn)
        }) || earlier_changes.iter().any(|it| reads.is_affected_by(it))
            || (transaction.get_skipping_scans())
                .is_some_and(|it| it.may_miss_writes(earlier_changes))
    };
    let is_batchable = (Some(transaction.id), transaction.step_count)
        == (state.transaction, state.step_count)
        && session.connection.is_none()
        && state.temp_objects.is_none()
        && !state.is_login_read_only
        && session.advisory_locks.id == state.advisory_locks
        && transaction.page_writes.is_none()
        && transaction.has_snapshot_for_reads()
        && transaction.deferred_checks.is_empty()
        && transaction.unfetched_writes.is_empty()
        && transaction.channel_actions.is_empty()
        && (1..=MAX_BATCH_BUFFER_SIZE).contains(&size)
        && !locks.has_suspended_step(*id)
        && !locks.has_suspended_writers(*id)
        && !locks.get_table().is_overtaken(*id)
        && !(transaction.is_serializable() && has_changed_reads());
    let changes = is_batchable.then(|| Vec::from_iter(transaction.buffer.iter_changes()))?;
    if transaction
        .find_serial_lsn(&locks.commits.borrow())
        .is_some()
        || locks.find_scan_lock(*id, &changes).is_some()
        || locks.find_commit_conflict(*id, &changes).is_some()
    {
        return None;
    }
    let commit_reads = transaction.copy_commit_reads(locks);
    Some((
        changes,
        (commit_reads, transaction.list_removed_rows()),
        size,
    ))
}

/// Completes those of `requests` that only commit a small transaction.
pub fn run_commits(
    shared: &DatabaseState,
    connection: &mut Connection,
    requests: &[(SessionId, Request)],
    completions: &mut [Option<Completion>],
) {
    let mut indexes = 0..requests.len();
    loop {
        // Each member is a request's index, with the range of its changes and their details.
        let (mut members, mut changes, mut total_size) = (Vec::new(), Vec::new(), 0);
        while total_size < MAX_BATCH_BUFFER_SIZE
            && let Some(index) = indexes.next()
        {
            if let Some((own_changes, details, size)) =
                find_changes(shared, &requests[index], &changes)
            {
                members.push((
                    index,
                    changes.len()..changes.len() + own_changes.len(),
                    details,
                ));
                changes.extend(own_changes);
                total_size += size;
            }
        }
        let base = shared.store.get_head();
        let sessions = Vec::from_iter(members.iter().map(|(index, ..)| requests[*index].0));
        if sessions.is_empty() || !try_commit_changes(shared, connection, &sessions, &changes) {
            return;
        }
        for (index, range, (reads, removed_rows)) in members {
            let (session, request) = &requests[index];
            shared.record_commit(*session, base, (&changes[range], reads), removed_rows);
            let Ok(Some(mut request)) = RunningRequest::start(shared, *session, request) else {
                unreachable!("a batch runs only the idle sessions of a database that is serving");
            };
            request.end_transaction();
            completions[index] =
                Some(request.finish(Ok(None), vec![Output::Done { row_count: 0 }]));
        }
    }
}
