//! Completes the lone `COMMIT`s of several sessions with one [`CommitBatch`] on this thread.
//!
//! It never waits, and leaves a transaction that would have to, or that fails its validation, to the ordinary path.

use std::sync::Arc;

use tenure_protocol::SessionId;
use tenure_protocol::statement::{Request, Step};

use super::running::RunningRequest;
use crate::Completion;
use crate::commit::{
    CommitBatch, MAX_BATCH_BUFFER_SIZE, create_pending_commit, is_batchable_transaction,
};
use crate::connection::Connection;
use crate::state::{DatabaseState, PendingCommit, SessionSlot};
use crate::transaction::Transaction;

pub fn is_commit(request: &Request) -> bool {
    matches!(request.steps[..], [Step::Commit])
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
