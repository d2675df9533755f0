//! Connects a statement to [`crate::sequences`].

use std::cell::Cell;
use std::rc::Rc;

use tenure_protocol::statement::SessionState;
use tenure_protocol::{ConcurrencyControl, Lsn, SessionId, SqlError, SqlState};
use tenure_runtime::task::is_suspension_error;
use tenure_sql::schema::Namespace;
use tenure_sql::sequence_calls::COUNTER_CONVERSION_PREFIX;
use tenure_transaction::{LockPosition, LockRequest, LockTarget};

use super::high_water_marks::log_due_marks;
use super::scope::{RequestContext, TransactionScope};
use crate::sequences::{StatementSequences, StoredTables};
use crate::sqlite::Handle;
use crate::task::Task;
use crate::transaction::Restart;

/// Lets the attempt of a write take values.
pub fn enable_sequences(task: &Task, session: SessionId, snapshot_lsn: Lsn) {
    let mut statement = task.environment.sequences.borrow_mut();
    statement
        .get_or_insert_with(|| StatementSequences::new(session))
        .snapshot_lsn = snapshot_lsn;
}

/// Precedes the first attempt of a statement. If it resumes a suspended step, it gets that step's values.
pub fn resume_sequence_use(context: &RequestContext<'_>) {
    if context.waiter.is_resumed()
        && let Some(values) = context
            .get_sequences()
            .take_suspended_values(context.session)
    {
        let statement = StatementSequences::resume(context.session, values);
        context.task.environment.sequences.replace(Some(statement));
    }
}

/// Ends a statement that the direct path has undone. The values that cannot return to their counters are a gap.
pub fn return_sequence_values(context: &RequestContext<'_>) {
    if let Some(statement) = context.task.environment.sequences.take() {
        statement.release_values(&mut context.get_sequences());
    }
}

/// Follows an attempt that must run again. The statement's locks start at `first_position`.
pub fn undo_sequence_use(context: &RequestContext<'_>, first_position: LockPosition) {
    let Some(statement) = &mut *context.task.environment.sequences.borrow_mut() else {
        return;
    };
    if let Some(value_position) = statement.lock_position.take() {
        let table = context.get_locks().get_table();
        let iter_locks = |position| table.iter_locks_after(context.session, position);
        let count =
            (iter_locks(first_position).count()).saturating_sub(iter_locks(value_position).count());
        statement.has_value_under_lock |= (iter_locks(first_position).take(count))
            .any(|(target, mode)| *target != LockTarget::Database && mode.conflicts_with(mode));
    }
    statement.undo_attempt();
}

/// Returns how the statement can go on if `error` may be due to another transaction's redefinition of a sequence.
pub fn find_sequence_restart(scope: &TransactionScope<'_>, error: &SqlError) -> Option<Restart> {
    if error.state != SqlState::SERIALIZATION_FAILURE {
        return None;
    }
    let (context, transaction) = (scope.context, &*scope.transaction);
    let awaited_counter = (context.task.environment.sequences.borrow_mut().as_mut())
        .and_then(|it| it.awaited_counter.take());
    if let Some(table) = awaited_counter {
        // That transaction has the whole database until it ends.
        let request = LockRequest::for_database(false);
        let has_ended = !context
            .get_sequences()
            .has_pending_replacement(context.session, &table);
        return (has_ended || !context.get_locks().try_acquire(context.session, &request))
            .then_some(Restart::Wait(request));
    }
    let is_stale = transaction.has_statement_snapshots()
        && transaction.page_writes.is_none()
        && (transaction.snapshot.as_ref())
            .is_some_and(|it| it.get_version().lsn < context.get_sequences().removal_lsn);
    is_stale.then_some(Restart::Stale)
}

/// Follows the last row of a write. Fails if it has read a value that PostgreSQL would have replaced by then.
pub fn check_read_order(task: &Task) -> Result<(), SqlError> {
    (task.environment.sequences.borrow_mut().as_mut())
        .map_or(Ok(()), |it| it.read_order.finish_rows())
}

type RecordedTables = Rc<Cell<Vec<(Namespace, StoredTables)>>>;

/// A running statement that changes the schema or `sqlite_sequence`. Its methods run on a coroutine.
pub struct Redefinition<'a> {
    context: &'a RequestContext<'a>,
    old_tables: RecordedTables,
    has_conversion: bool,
}

impl<'a> Redefinition<'a> {
    /// Only a transaction that `writes_pages` can redefine the sequences of the main database.
    pub fn start(
        context: &'a RequestContext<'a>,
        handle: &Handle,
        statements: &[String],
        writes_pages: bool,
    ) -> Result<Self, SqlError> {
        let namespaces: &[_] = if writes_pages {
            &[Namespace::Main, Namespace::Temp]
        } else {
            &[Namespace::Temp]
        };
        let has_conversion = statements
            .iter()
            .any(|it| it.starts_with(COUNTER_CONVERSION_PREFIX));
        let redefinition = Self {
            context,
            old_tables: RecordedTables::default(),
            has_conversion,
        };
        if writes_pages {
            let mut sequences = context.get_sequences();
            sequences.redefining_session = Some(context.session);
            sequences.is_converting = has_conversion;
        }
        let store_values =
            |&namespace| Ok((namespace, store_exact_values(context, handle, namespace)?));
        let old_tables = (namespaces.iter().map(store_values)).collect::<Result<_, SqlError>>()?;
        redefinition.old_tables.set(old_tables);
        if let Some(statement) = &mut *context.task.environment.sequences.borrow_mut() {
            statement.redefined_namespaces = namespaces;
            statement.recorded_tables = Rc::downgrade(&redefinition.old_tables);
        }
        Ok(redefinition)
    }

    /// Records what the statement has done to the sequences.
    pub fn finish(self, handle: &Handle) -> Result<(), SqlError> {
        record_changes(self.context, handle, &self.old_tables, self.has_conversion)
    }
}

/// Records how the sequences differ from `tables`, and updates those.
fn record_changes(
    context: &RequestContext<'_>,
    handle: &Handle,
    tables: &RecordedTables,
    has_conversion: bool,
) -> Result<(), SqlError> {
    let mut recorded_tables = tables.take();
    for (namespace, old_tables) in &mut recorded_tables {
        let new_tables = handle.read_sequence_tables(*namespace)?;
        if new_tables != *old_tables {
            let mut sequences = context.get_sequences();
            let (changes, counters) = sequences.get_changes(context.session, *namespace);
            changes.record_redefinitions(counters, old_tables, &new_tables, has_conversion);
        }
        *old_tables = new_tables;
    }
    tables.set(recorded_tables);
    Ok(())
}

/// Lets a trigger of the running `TRUNCATE` see the sequences that it has restarted so far.
pub fn record_restarts(context: &RequestContext<'_>, handle: &Handle) -> Result<(), SqlError> {
    let tables = (context.task.environment.sequences.borrow().as_ref())
        .and_then(|it| it.recorded_tables.upgrade());
    tables.map_or(Ok(()), |it| record_changes(context, handle, &it, false))
}

/// Runs a routine. Even within a [`Redefinition`], its inserts take their ids from the counters, as `nextval` does.
pub fn run_with_counters<T>(task: &Task, routine: impl FnOnce() -> T) -> T {
    let namespaces = replace_redefined_namespaces(task, &[]);
    let output = routine();
    replace_redefined_namespaces(task, namespaces);
    output
}

impl Drop for Redefinition<'_> {
    fn drop(&mut self) {
        replace_redefined_namespaces(&self.context.task, &[]);
        let mut sequences = self.context.get_sequences();
        if sequences.redefining_session == Some(self.context.session) {
            sequences.is_converting = false;
        }
    }
}

fn replace_redefined_namespaces(
    task: &Task,
    namespaces: &'static [Namespace],
) -> &'static [Namespace] {
    match &mut *task.environment.sequences.borrow_mut() {
        Some(statement) => std::mem::replace(&mut statement.redefined_namespaces, namespaces),
        None => &[],
    }
}

/// Replaces the marks in the transaction's `sqlite_sequence`, and returns the tables afterwards.
fn store_exact_values(
    context: &RequestContext<'_>,
    handle: &Handle,
    namespace: Namespace,
) -> Result<StoredTables, SqlError> {
    let tables = handle.read_sequence_tables(namespace)?;
    if tables.is_empty() {
        return Ok(tables);
    }
    let mut values = {
        let mut sequences = context.get_sequences();
        let (changes, counters) = sequences.get_changes(context.session, namespace);
        counters.resolve_floors(tables.iter().map(|(name, it)| (name, it.value)));
        changes.list_exact_values(counters)
    };
    values.retain(|name, value| {
        tables
            .get(name)
            .is_some_and(|it| it.value != value.value || value.is_called.is_some())
    });
    if values.is_empty() {
        return Ok(tables);
    }
    handle.write_sequence_values(namespace, &values)?;
    handle.read_sequence_tables(namespace)
}

/// Returns once the values that the statement has taken or assigned are in the log.
pub async fn log_statement_marks(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let (context, statement) = (scope.context, &scope.context.task.environment.sequences);
    if (statement.borrow().as_ref()).is_some_and(|it| it.has_unlogged_value)
        && context.get_sequences().counters.has_unlogged_value()
    {
        scope.release_connection();
        // Requests that each kept a connection of the pool could wait for each other.
        (scope.connection.iter_mut()).for_each(|it| it.release_pool_slot());
        Box::pin(log_due_marks(context)).await?;
    }
    (statement.borrow_mut().iter_mut()).for_each(|it| it.has_unlogged_value = false);
    Ok(())
}

/// Follows the last attempt of a statement and any commit of its own, and precedes its output.
pub async fn finish_sequence_use<T>(
    scope: &mut TransactionScope<'_>,
    result: Result<T, SqlError>,
) -> Result<T, SqlError> {
    let (context, task) = (scope.context, &scope.context.task);
    if result.as_ref().is_err_and(is_suspension_error) {
        suspend_sequence_use(scope);
        return result;
    } else if task.environment.sequences.borrow().is_none() {
        return result;
    }
    // Even an error may show a value.
    task.progress.has_irreversible_effect.set(true);
    if let Err(error) = log_statement_marks(scope).await {
        task.environment.sequences.take();
        return result.and(Err(error));
    }
    keep_current_values(context);
    result
}

/// Ends a statement that a freeze has undone.
pub fn suspend_sequence_use(scope: &TransactionScope<'_>) {
    let context = scope.context;
    let position = (context.get_locks().get_table()).get_statement_position(context.session);
    undo_sequence_use(context, position);
    let mut sequences = context.get_sequences();
    // Ids that are taken under the lock on the database must commit in order.
    if let Some(statement) = context.task.environment.sequences.take()
        && let Some(values) = statement.release_values(&mut sequences)
        && scope.transaction.mode != ConcurrencyControl::Lock
    {
        sequences.keep_suspended_values(context.session, values);
    }
}

/// Ends any other statement, once its values are logged.
pub fn keep_current_values(context: &RequestContext<'_>) {
    let environment = &context.task.environment;
    if let Some(statement) = environment.sequences.take() {
        let (state, sequences) = (environment.state.get(), &mut context.get_sequences());
        environment.state.set(SessionState {
            sequence_use_count: statement.keep_current_values(sequences, state.sequence_use_count),
            ..state
        });
    }
}
