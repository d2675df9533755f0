//! Runs the short autocommit statements of several sessions in one SQLite transaction.
//!
//! Beginning and committing cost more than a point read or a one-row write does. So the reads of a
//! batch share one snapshot, and its writes then share one commit and one log record. `commit_batch`
//! does the same for the commits of interactive transactions.
//!
//! A batch is speculative. It never waits or yields, so no cancel, timeout or freeze falls inside it,
//! and it reports no error. A read that fails or would have to wait is left to the ordinary path. Such
//! a write rolls the transaction back, and leaves all writes to it. `journal/decisions/transactions/autocommit-batches.md` has
//! the measurements.

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use tenure_protocol::statement::{Execution, Output, Reply, Request, SessionState, Step};
use tenure_protocol::{SessionId, SqlError};

use super::admission::is_replayable;
use super::autocommit::check_table_locks;
use super::commit_batch::is_batchable_commit;
use super::cursor::INITIAL_BUFFER_SIZE;
use super::measure_step;
use super::statement::{count_changes, describe_plan};
use crate::Completion;
use crate::connection::{Connection, Plan, Progress, RunningPlan};
use crate::cpu_share::EXEMPT_TIME;
use crate::database::Shared;
use crate::session::Session;
use crate::task::Task;

/// Bounds the commit, which cannot yield, and the work that one failure discards.
const MAX_WRITES_PER_COMMIT: usize = 32;
/// Applies to a statement with its parameters, and to its rows.
pub(super) const MAX_DATA_SIZE: usize = 16 << 10;
/// A plan that has failed in a batch stays out of them for this many executions.
pub(super) const EXCLUSION_COUNT: u8 = 64;

struct BatchedStatement<'a> {
    /// The position among the caller's requests.
    index: usize,
    session: SessionId,
    state: &'a SessionState,
    execution: &'a Execution,
    plan: Rc<Plan>,
}

pub fn execute_batch(
    shared: &Shared,
    requests: &[(SessionId, Request)],
) -> Vec<Option<Completion>> {
    let mut completions = vec![None; requests.len()];
    let mut executions = (requests.iter().enumerate())
        .filter_map(|(index, (id, request))| Some((index, find_execution(shared, *id, request)?)))
        .peekable();
    let commit_indexes = Vec::from_iter(
        (0..requests.len())
            .filter(|&index| is_batchable_commit(shared, requests[index].0, &requests[index].1)),
    );
    let Some(mut connection) = (executions.peek().map(|(index, _)| index))
        .or(commit_indexes.first())
        .and_then(|index| take_connection(shared, &requests[*index].1.state))
    else {
        return completions;
    };
    connection.view.open_snapshot();
    let find_statement = |(index, execution): (usize, _)| {
        let (session, Request { state, .. }) = &requests[index];
        let plan = find_batchable_plan(&mut connection, state, execution, |plan| {
            &plan.batch_exclusion_count
        })?;
        let has_sequence = |table: &_| shared.rowid_sequences.find_sequence(*table).is_some();
        (!plan.table_use.written_tables.iter().any(has_sequence)).then_some(BatchedStatement {
            plan,
            session: *session,
            index,
            state,
            execution,
        })
    };
    let (reads, writes): (Vec<_>, Vec<_>) =
        (executions.filter_map(find_statement)).partition(|it| it.plan.is_read_only);
    let mut task = Task::new(shared.task_context.clone(), SessionState::default());
    task.can_yield = false;
    let mut batch = Batch {
        shared,
        connection: &mut connection,
        task,
    };
    // The commits go first, since they release locks. Their failure does not affect the rest.
    batch.run_commits(requests, &commit_indexes, &mut completions);
    let mut complete_statement = |statement: &BatchedStatement<'_>, reply| {
        (shared.tickets.borrow_mut()).take_saved_ticket(statement.session);
        shared.mark_resumed(statement.session);
        completions[statement.index] = Some(Completion {
            reply,
            gate_lsn: Some(shared.store.get_head().lsn),
            resume_step: None,
        });
    };
    if batch.run_reads(&reads, &mut complete_statement).is_some() {
        (writes.chunks(MAX_WRITES_PER_COMMIT))
            .try_for_each(|writes| batch.run_writes(writes, &mut complete_statement));
    }
    drop((reads, writes));
    let mut session = Session {
        connection: Some(connection),
        ..Session::default()
    };
    session.roll_back(shared);
    completions
}

/// Returns the statement of a request that has only one, from a session without state on the writer.
fn find_execution<'a>(
    shared: &Shared,
    session: SessionId,
    request: &'a Request,
) -> Option<&'a Execution> {
    let [step @ Step::Execute(execution)] = &request.steps[..] else {
        return None;
    };
    (request.state.transaction.is_none()
        && request.state.temp_objects.is_none()
        && request.state.advisory_locks.is_none()
        && execution.row_limit.is_none()
        && measure_step(step) <= MAX_DATA_SIZE
        && !shared.sessions.borrow().contains_key(&session))
    .then_some(execution)
}

fn take_connection(shared: &Shared, state: &SessionState) -> Option<Box<Connection>> {
    if shared.is_closed.get()
        || shared.is_frozen.get()
        || (shared.task_context.id_floors.borrow()).has_assignments(None)
        || shared.pool.get_idle_connection_count() == 0
    {
        return None;
    }
    let schema_lsn = shared.store.get_head().schema_lsn;
    (shared.pool.try_take_connection(state.pragmas, schema_lsn)).ok()?
}

pub(super) fn find_batchable_plan(
    connection: &mut Connection,
    state: &SessionState,
    execution: &Execution,
    get_exclusion_count: fn(&Plan) -> &Cell<u8>,
) -> Option<Rc<Plan>> {
    let plan = connection.find_cached_plan(
        state.pragmas,
        &execution.sql,
        &execution.parameter_types,
        &execution.settings,
    )?;
    let exclusion_count = get_exclusion_count(&plan);
    let exclusion_count = exclusion_count.replace(exclusion_count.get().saturating_sub(1));
    (exclusion_count == 0
        && is_replayable(&plan)
        && plan.is_plain_statement()
        && plan.check_execution(execution).is_ok())
    .then_some(plan)
}

/// After a method has returned `None`, SQLite's transaction must be rolled back.
pub(super) struct Batch<'a> {
    pub shared: &'a Shared,
    pub connection: &'a mut Connection,
    /// Begins and commits the transactions.
    task: Task,
}

impl Batch<'_> {
    fn run_reads(
        &mut self,
        reads: &[BatchedStatement<'_>],
        complete_statement: &mut impl FnMut(&BatchedStatement<'_>, Reply),
    ) -> Option<()> {
        self.connection.release_snapshot().ok()?;
        self.connection.view.open_snapshot();
        if reads.len() > 1 {
            self.execute_command("BEGIN")?;
        }
        for read in reads {
            if let Some(reply) = self.run_statement(read) {
                complete_statement(read, reply);
            }
        }
        self.connection.release_snapshot().ok()
    }

    fn run_writes(
        &mut self,
        writes: &[BatchedStatement<'_>],
        complete_statement: &mut impl FnMut(&BatchedStatement<'_>, Reply),
    ) -> Option<()> {
        let replies: Vec<_> = self.run_in_write_transaction(writes[0].session, |batch| {
            writes
                .iter()
                .map(|write| batch.run_statement(write))
                .collect()
        })?;
        (writes.iter().zip(replies)).for_each(|(write, reply)| complete_statement(write, reply));
        Some(())
    }

    /// Runs `function` under the write lock, which it takes for `session`, and commits.
    pub fn run_in_write_transaction<T>(
        &mut self,
        session: SessionId,
        function: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let _write_guard = self.shared.write_lock.try_acquire(session)?;
        let context = &mut Context::from_waker(Waker::noop());
        if (self.shared.store.storage.poll_write_capacity(context)).is_pending() {
            return None;
        }
        self.connection.view.allow_writes();
        self.execute_command("BEGIN")?;
        let output = function(self)?;
        self.execute_command("COMMIT").map(|()| output)
    }

    pub fn create_speculative_task(&self, state: SessionState, max_cpu_time: Duration) -> Task {
        let mut task = Task::new(self.shared.task_context.clone(), state);
        (task.can_yield, task.speculation_limit) = (false, Some(max_cpu_time));
        task.set_miss_deferral(true);
        task
    }

    fn execute_command(&mut self, sql: &str) -> Option<()> {
        self.task.start_step(0).ok()?;
        let execute = |connection: &mut Connection| connection.handle.execute_cached(sql);
        (self.connection.run(&self.task, execute).now_or_never()?).ok()
    }

    fn run_statement(&mut self, statement: &BatchedStatement<'_>) -> Option<Reply> {
        let exclusion_count = &statement.plan.batch_exclusion_count;
        if exclusion_count.get() > 0 {
            return None;
        }
        let task = self.create_speculative_task(*statement.state, EXEMPT_TIME);
        task.autocommit_session.set(Some(statement.session));
        task.set_transaction_time(false);
        let execute = |connection: &mut Connection| {
            execute_plan(connection, &task, &statement.plan, statement.execution)
        };
        let Some(Ok(Some(outputs))) = self.connection.run(&task, execute).now_or_never() else {
            exclusion_count.set(EXCLUSION_COUNT);
            return None;
        };
        Some(Reply {
            outputs,
            error: None,
            state: SessionState {
                step_count: 0,
                ..task.state.get()
            },
        })
    }
}

/// Runs on a coroutine. Returns `None` if a transaction of the statement's own could end differently.
pub(super) fn execute_plan(
    connection: &Connection,
    task: &Task,
    plan: &Rc<Plan>,
    execution: &Execution,
) -> Result<Option<Vec<Output>>, SqlError> {
    let initial_change_count = task.state.get().total_change_count;
    check_table_locks(task, plan)?;
    let (mut outputs, mut rows, mut row_count) = (Vec::with_capacity(2), Vec::new(), 0);
    let progress = count_changes(connection, task, plan.is_row_change(), || {
        let mut running_plan = RunningPlan::start(plan.clone(), execution)?;
        if execution.result_types.is_none() {
            outputs.push(describe_plan(plan, &running_plan.get_columns()));
        }
        if !plan.columns.is_empty() {
            rows.reserve(INITIAL_BUFFER_SIZE);
        }
        running_plan.write_rows(&mut rows, MAX_DATA_SIZE, &mut row_count, u64::MAX)
    })?;
    if progress != Progress::Done || task.blocking_target.borrow().is_some() {
        return Ok(None);
    }
    if plan.is_row_change() {
        let state = task.state.get();
        row_count = state.change_count;
        // A virtual table postpones some of its indirect changes, which would count for another session.
        let total_count = initial_change_count.wrapping_add(row_count);
        if state.total_change_count != total_count {
            return Ok(None);
        }
    }
    if !rows.is_empty() {
        outputs.push(Output::Rows(rows.into()));
    }
    outputs.push(Output::Done { row_count });
    Ok(Some(outputs))
}
