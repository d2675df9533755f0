//! Chooses the requests that take the direct path, and the executor of each. It accepts only what that path is known to handle.

use std::rc::Rc;

use tenure_protocol::statement::{Execution, PragmaSet, Request, Step, TransactionMode};
use tenure_protocol::{ConcurrencyControl, SessionId};

use crate::commit::{is_queue_open, prefers_local_batches};
use crate::connection::{Connection, DispatchPlan};
use crate::state::{DatabaseState, SessionSlot};
use crate::task::Placement;
use crate::transaction::Transaction;

/// Applies to a statement with its parameters.
const MAX_EXECUTION_SIZE: usize = 16 << 10;
/// Each statement of a transaction may need a copy of its earlier writes.
const MAX_BUFFER_LENGTH: usize = 256;
/// A statement leaves its table's executor for one whose queue is shorter by more than this.
const MAX_QUEUE_EXCESS: usize = 8;
/// Beyond this, the writer's thread would finish a statement sooner by itself.
const MAX_QUEUE_LENGTH: usize = 64;

pub struct SelectedRequest {
    pub session: SessionId,
    pub request: Request,
    pub plan: Rc<DispatchPlan>,
    pub executor_index: usize,
}

/// Takes the selected ones out of `requests`.
pub fn select_requests(
    shared: &DatabaseState,
    requests: &mut Vec<(SessionId, Request)>,
) -> Vec<SelectedRequest> {
    let (executors, migrations) = (&shared.executors, shared.pool.get_migration_state());
    if !migrations.pending_definitions.borrow().is_empty() {
        return Vec::new();
    }
    let Some(mut connection) = shared.take_idle_connection(PragmaSet::default()) else {
        return Vec::new();
    };
    connection.view.open_snapshot();
    let mut queue_lengths =
        Vec::from_iter((0..executors.count_executors()).map(|it| executors.get_queue_length(it)));
    let mut choices = Vec::with_capacity(requests.len());
    let is_selected = |(session, request): &mut (SessionId, Request)| {
        let choice = find_plan(shared, &mut connection, *session, request).and_then(|plan| {
            let preferred_index = plan.first_table.map(|it| executors.choose_executor(it));
            Some((plan, join_queue(&mut queue_lengths, preferred_index)?))
        });
        choice.map(|it| choices.push(it)).is_some()
    };
    let selected = Vec::from_iter(requests.extract_if(.., is_selected));
    shared.return_connection(connection);
    let create_request = |((session, request), (plan, executor_index))| SelectedRequest {
        session,
        request,
        plan,
        executor_index,
    };
    (selected.into_iter().zip(choices).map(create_request)).collect()
}

/// Returns the index of the queue that it has made longer, unless all are full.
fn join_queue(lengths: &mut [usize], preferred_index: Option<usize>) -> Option<usize> {
    let shortest_index = (0..lengths.len()).min_by_key(|index| lengths[*index])?;
    let index = preferred_index
        .filter(|index| lengths[*index] <= lengths[shortest_index] + MAX_QUEUE_EXCESS)
        .unwrap_or(shortest_index);
    lengths[index] += 1;
    (lengths[shortest_index] <= MAX_QUEUE_LENGTH).then_some(index)
}

fn find_plan(
    shared: &DatabaseState,
    connection: &mut Connection,
    session: SessionId,
    request: &Request,
) -> Option<Rc<DispatchPlan>> {
    let (execution, state) = (find_execution(request)?, &request.state);
    let mode = check_session(shared, session, request)?;
    let plan = connection.find_execution_plan(state, execution)?;
    let dispatch_plan = connection.get_dispatch_plan(&plan)?;
    let is_autocommit = state.transaction.is_none() && request.steps.len() == 1;
    let can_write = || {
        mode != ConcurrencyControl::Lock
            && !state.is_login_read_only
            && (!is_autocommit || is_queue_open(shared) && !prefers_local_batches(shared))
    };
    let prefers_batch = is_autocommit
        && !shared.executors.backlog.has_transactions()
        && plan.batch_exclusion_count.get() == 0;
    (!prefers_batch
        && plan.placement.get() == Placement::Undecided
        && (dispatch_plan.is_query || can_write())
        && dispatch_plan.count_execution())
    .then(|| dispatch_plan.clone())
}

/// Returns the statement of a request that has only one, which `BEGIN` may precede.
fn find_execution(request: &Request) -> Option<&Execution> {
    use TransactionMode::{Deferred, ReadOnly};
    let state = &request.state;
    let execution = match &request.steps[..] {
        [Step::Execute(it)] => it,
        [Step::Begin(Deferred | ReadOnly), Step::Execute(it)] if state.transaction.is_none() => it,
        _ => return None,
    };
    (execution.row_limit.is_none()
        && execution.get_size() <= MAX_EXECUTION_SIZE
        && state.temp_objects.is_none()
        && state.pragmas == PragmaSet::default())
    .then_some(execution)
}

/// Returns the mode of the request's transaction, if the writer has the state that the request expects, and no other
/// session waits for it.
fn check_session(
    shared: &DatabaseState,
    id: SessionId,
    Request { state, .. }: &Request,
) -> Option<ConcurrencyControl> {
    let (sessions, locks) = (shared.sessions.borrow(), shared.get_locks());
    let session = match sessions.get(&id) {
        Some(SessionSlot::Running(_)) => return None,
        Some(SessionSlot::Idle(session)) => Some(session),
        None => None,
    };
    let transaction = session.and_then(|it| it.transaction.as_deref());
    (transaction.map(|it| (it.id, it.step_count))
        == state.transaction.map(|id| (id, state.step_count))
        && session.and_then(|it| it.advisory_locks.id) == state.advisory_locks
        && session.is_none_or(|it| it.connection.is_none() && it.temp_objects.is_none())
        && transaction.is_none_or(|it| is_plain_transaction(shared, it) && !locks.is_awaited(id))
        && !locks.has_suspended_step(id))
    .then(|| transaction.map_or(shared.concurrency_control.get(), |it| it.mode))
}

fn is_plain_transaction(shared: &DatabaseState, transaction: &Transaction) -> bool {
    let schema_lsn = shared.store.get_head().schema_lsn;
    transaction.portals.is_empty()
        && transaction.savepoints.is_empty()
        && transaction.unfetched_writes.is_empty()
        && transaction.page_writes.is_none()
        && transaction.key_reuse_index.is_none()
        && transaction.skipping_scans.is_none()
        && transaction.has_snapshot_for_reads()
        && transaction.buffer.len() <= MAX_BUFFER_LENGTH
        && transaction.deferred_checks.has_only_key_checks()
        && (transaction.snapshot.as_ref())
            .is_none_or(|it| it.get_version().schema_lsn == schema_lsn)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_busy_table_fills_all_queues_up_to_their_limit() {
        let mut lengths = [0; 3];
        let indexes = Vec::from_iter(std::iter::from_fn(|| join_queue(&mut lengths, Some(1))));
        assert_eq!(indexes[..=MAX_QUEUE_EXCESS], [1; MAX_QUEUE_EXCESS + 1]);
        for index in 0..3 {
            let count = indexes.iter().filter(|it| **it == index).count();
            assert!(count.abs_diff(MAX_QUEUE_LENGTH) <= MAX_QUEUE_EXCESS + 1);
        }
    }
}
