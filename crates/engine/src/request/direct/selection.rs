//! Chooses the requests that take the direct path, and the executor of each. It accepts only what that path is known to handle.

use std::rc::Rc;

use tenure_pages::Version;
use tenure_protocol::statement::{Execution, PragmaSet, Request, Step, TransactionMode};
use tenure_protocol::{ConcurrencyControl, SessionId};

use super::job::Turn;
use crate::commit::{is_queue_open, prefers_local_batches};
use crate::connection::{Connection, DispatchPlan};
use crate::state::{DatabaseState, SessionSlot, SessionTable};
use crate::task::Placement;
use crate::transaction::{ReadRecording, Transaction};
use crate::workers::TransactionInput;

/// Applies to a statement with its parameters.
const MAX_EXECUTION_SIZE: usize = 16 << 10;
/// Each statement of a transaction may need a copy of its earlier writes.
const MAX_BUFFER_LENGTH: usize = 256;
/// A statement's timeout starts only after its wait for an executor, which is several times shorter than this.
const MIN_STATEMENT_TIMEOUT_MS: u32 = 100;
/// A statement leaves its table's executor for one whose queue is shorter by more than this.
const MAX_QUEUE_EXCESS: usize = 8;
/// Beyond this, the writer's thread would finish a statement sooner by itself.
const MAX_QUEUE_LENGTH: usize = 64;

pub struct Selection {
    pub plan: Rc<DispatchPlan>,
    pub executor_index: usize,
    pub transaction: TransactionInput,
}

/// Examines the requests of one turn.
pub struct Selector<'a> {
    shared: &'a DatabaseState,
    head: Version,
    /// Only its cache of plans is used.
    connection: Box<Connection>,
    queue_lengths: Vec<usize>,
}

impl<'a> Selector<'a> {
    pub fn new(turn: &Turn<'a>, connection: Box<Connection>) -> Self {
        let executors = &turn.shared.executors;
        connection.view.open_transaction_snapshot(&turn.head, false);
        let get_length = |index| executors.get_queue_length(index);
        Self {
            shared: turn.shared,
            head: turn.head.get_version(),
            connection,
            queue_lengths: (0..executors.count_executors()).map(get_length).collect(),
        }
    }

    pub fn finish(self) {
        self.shared.return_connection(self.connection);
    }

    pub fn select_request(&mut self, session: SessionId, request: &Request) -> Option<Selection> {
        let (shared, state, execution) = (self.shared, &request.state, find_execution(request)?);
        let (executors, sessions) = (&shared.executors, shared.sessions.borrow());
        let is_autocommit = state.transaction.is_none() && request.steps.len() == 1;
        if !is_autocommit && !executors.is_active() {
            return None;
        }
        let transaction = find_plain_transaction(shared, &sessions, session, request)?;
        if transaction.is_some() && shared.get_locks().is_awaited(session) {
            return None;
        }
        let plan = self.connection.find_execution_plan(state, execution)?;
        let dispatch_plan = self.connection.get_dispatch_plan(&plan)?;
        let mode = transaction.map_or(shared.concurrency_control.get(), |it| it.mode);
        let is_accepted = match dispatch_plan.is_query {
            true => plan.placement.get() == Placement::Undecided,
            false if mode == ConcurrencyControl::Lock || !executors.is_active() => false,
            false => !is_autocommit || is_queue_open(shared) && !prefers_local_batches(shared),
        };
        if !is_accepted || !dispatch_plan.count_execution() {
            return None;
        }
        let preferred_index = dispatch_plan
            .first_table
            .map(|it| executors.choose_executor(it));
        Some(Selection {
            executor_index: join_queue(&mut self.queue_lengths, preferred_index)?,
            transaction: self.describe_transaction(session, transaction, request, dispatch_plan),
            plan: dispatch_plan.clone(),
        })
    }

    /// Predicts what the replay will find. It refuses a run whose input differs.
    fn describe_transaction(
        &self,
        session: SessionId,
        transaction: Option<&Transaction>,
        request: &Request,
        plan: &DispatchPlan,
    ) -> TransactionInput {
        let (state, is_query) = (&request.state, plan.is_query);
        let Some(transaction) = transaction else {
            let is_autocommit = request.steps.len() == 1;
            let is_read_only = state.is_login_read_only
                || request.steps[0] == Step::Begin(TransactionMode::ReadOnly);
            let (locks, isolation) = (self.shared.get_locks(), state.isolation.get_level());
            let recording = match is_autocommit {
                true => ReadRecording::for_autocommit(locks, isolation, is_query),
                false => ReadRecording::for_transaction(isolation, !is_read_only),
            };
            return TransactionInput::new(self.head, recording, is_autocommit);
        };
        // See `choose_snapshot` and `admit_statement`. A serializable statement is right at either snapshot.
        let can_advance = transaction.is_serializable()
            && (!is_query
                || !transaction.buffer.is_empty()
                || transaction.read_set.is_empty()
                || self.shared.get_locks().holds_database_lock(session, false));
        let snapshot = transaction.snapshot.as_ref().filter(|_| !can_advance);
        let version = snapshot.map_or(self.head, |it| it.get_version());
        let recording =
            ReadRecording::for_transaction(transaction.isolation, !transaction.is_read_only);
        let writes = transaction.buffer.get_writes().iter();
        let writes = Vec::from_iter(writes.filter(|it| plan.trees.contains(&it.tree)).cloned());
        TransactionInput {
            has_other_writes: writes.len() < transaction.buffer.len(),
            writes,
            key_checks: (!is_query)
                .then(|| transaction.deferred_checks.copy_key_checks())
                .flatten(),
            ..TransactionInput::new(version, recording, false)
        }
    }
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
        && !(1..MIN_STATEMENT_TIMEOUT_MS).contains(&request.timeouts.statement_ms)
        && state.temp_objects.is_none()
        && state.pragmas == PragmaSet::default())
    .then_some(execution)
}

/// Returns `None` unless the writer has the state that the request expects, and the direct path can handle that.
pub fn find_plain_transaction<'a>(
    shared: &DatabaseState,
    sessions: &'a SessionTable,
    id: SessionId,
    Request { state, .. }: &Request,
) -> Option<Option<&'a Transaction>> {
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
        && transaction.is_none_or(|it| is_plain_transaction(shared, it))
        && !shared.get_locks().has_suspended_step(id))
    .then_some(transaction)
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
