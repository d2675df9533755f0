//! Runs the statements inside a client's statement: those of routines, triggers, scripts and writes in `WITH`.
//!
//! They use its connection, buffer and locks, on its coroutine. Whatever one of them must wait for ends the
//! whole attempt, which `attempts` then undoes and repeats like any other.
//!
//! - `admission` gets a nested statement its locks, and refuses one that could not give PostgreSQL's result.
//! - `definitions` runs schema changes, `steps` the writes in `WITH`, and `copy` the parts of a `COPY`.
//! - `cursors` locks the rows of a routine's cursor.
//! - `host` serves the interpreter, and `calls` the SQL functions that start it.
//! - `snapshots` lets a statement see the commits since the start of its caller.
//! - `subtransactions` undoes an exception block.
//! - `triggers` fires, postpones or defers a trigger.

mod admission;
mod calls;
mod copy;
mod cursors;
mod definitions;
mod host;
mod snapshots;
mod steps;
mod subtransactions;
mod triggers;

use std::rc::Rc;

use tenure_plpgsql::{CallingRoutine, RunOptions, StatementResult};
use tenure_protocol::statement::{Execution, Settings};
use tenure_protocol::{Lsn, SqlError};
use tenure_sql::routines::{FetchedCalls, RowSet};
use tenure_sql::schema::Row;
use tenure_sql::{ParameterSource, Value};

pub use self::admission::{Prerequisite, WritePermission};
pub use self::copy::{insert_copy_parts, is_last_copy_execution};
use self::cursors::CursorLocks;
use self::snapshots::SnapshotState;
use self::triggers::TriggerState;
use super::scope::RequestContext;
use super::sequences::check_read_order;
use crate::connection::{Connection, Plan};
use crate::sqlite::StatementSnapshot;
use crate::transaction::{RowLocks, UnfetchedWrites};

type Result<T> = std::result::Result<T, SqlError>;

/// The state of the innermost running statement that has nested ones.
#[derive(Default)]
struct StatementState {
    plan: Option<Rc<Plan>>,
    /// The LSN of the statement's snapshot.
    lsn: Option<Lsn>,
    /// Its own, or that of the caller of a function that is not volatile.
    snapshot: StatementSnapshot,
    /// The rows of its finished steps, by their indexes.
    step_rows: Vec<(usize, Rc<RowSet>)>,
    triggers: TriggerState,
}

/// Lasts for one attempt of a client's statement, or for one fetch.
pub struct NestedRunner<'a> {
    pub context: &'a RequestContext<'a>,
    pub connection: &'a mut Connection,
    /// `None` in a query, which may stream its rows or run again.
    permission: Option<WritePermission>,
    /// What the next attempt needs. The current one does not count once this is set.
    pub prerequisite: Option<Prerequisite>,
    statement: StatementState,
    snapshots: SnapshotState,
    /// How many of the running statements have writes inside `WITH`.
    with_depth: usize,
    /// The running statements that are waiting for a function's result.
    callers: Vec<Rc<Plan>>,
    /// The routines that are waiting for a statement, the innermost last.
    calling_routines: Vec<CallingRoutine>,
    /// The settings before each running routine with a `SET` clause. The first are the client's.
    outer_settings: Vec<Settings>,
    /// How many of the running statements belong to a function that is not volatile.
    read_only_depth: usize,
    /// How many statements of routines have started that can have an effect of their own.
    write_count: u64,
    trigger_depth: usize,
    /// What the last `BEFORE` trigger has returned.
    trigger_row: Row,
    /// The `ANALYZE` statements that wait for the end of the running writes.
    postponed_scripts: Vec<Rc<Plan>>,
    /// A routine has written the planner's statistics, whose reload waits like those scripts.
    has_changed_statistics: bool,
    /// The row locks of the cursor whose query has just ended.
    cursor_locks: Option<CursorLocks>,
    /// The input of the statement that starts next.
    fetched_rows: Option<Rc<RowSet>>,
    /// The unfetched writes of the cursors of routines. The client's statement fails unless they are empty at its end.
    pub unfetched_writes: UnfetchedWrites,
    /// How many cursors have been added to `unfetched_writes`.
    cursor_count: u32,
    /// The snapshot of the `COPY` whose `AFTER` row triggers are firing.
    copy_snapshot: Option<StatementSnapshot>,
}

/// Runs `function`, which advances a query whose routines cannot write.
pub fn serve_query_calls<T>(
    context: &RequestContext<'_>,
    connection: &mut Connection,
    function: impl FnOnce() -> T,
) -> T {
    NestedRunner::new(context, connection, None).serve_calls(function)
}

impl<'a> NestedRunner<'a> {
    pub fn new(
        context: &'a RequestContext<'a>,
        connection: &'a mut Connection,
        permission: Option<WritePermission>,
    ) -> Self {
        context
            .task
            .environment
            .nested
            .borrow_mut()
            .exported_addresses = Default::default();
        Self {
            context,
            connection,
            permission,
            prerequisite: None,
            statement: StatementState::default(),
            snapshots: SnapshotState::default(),
            with_depth: 0,
            callers: Vec::new(),
            calling_routines: Vec::new(),
            outer_settings: Vec::new(),
            read_only_depth: 0,
            write_count: 0,
            trigger_depth: 0,
            trigger_row: Row::new(),
            postponed_scripts: Vec::new(),
            has_changed_statistics: false,
            cursor_locks: None,
            fetched_rows: None,
            unfetched_writes: UnfetchedWrites::default(),
            cursor_count: 0,
            copy_snapshot: None,
        }
    }

    /// Runs `function`, whose SQLite statements may call routines.
    pub fn serve_calls<T>(&mut self, function: impl FnOnce() -> T) -> T {
        self.connection
            .handle
            .clone()
            .with_routine_runner(self, function)
    }

    /// Runs the client's write. `run_main` runs the SQLite statement of `plan` to its end.
    pub fn run_outermost<T>(
        &mut self,
        plan: &Rc<Plan>,
        execution: &Execution,
        run_main: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if plan.translation.parameter_source == ParameterSource::CopyRows {
            return self.run_copy_part(plan, execution, run_main);
        } else if !plan.needs_snapshot() {
            // The conversion of a value can still call a routine, which must know its caller.
            return self.run_compound(plan, &[], StatementSnapshot::default(), run_main);
        }
        let parameters = if plan.steps.is_empty() {
            Row::new()
        } else {
            plan.list_parameter_values(execution)?
        };
        self.run_at_new_snapshot(plan, &parameters, run_main)
    }

    /// Runs the first plan of a client's [`FetchedCalls`], until its rows exceed `max_size` bytes. If it has a locking clause,
    /// it also returns the locks of each row.
    pub fn read_input_rows(
        &mut self,
        plan: &Rc<Plan>,
        execution: &Execution,
        max_size: usize,
    ) -> Result<(RowSet, Vec<RowLocks>)> {
        let (context, parameters) = (self.context, plan.list_parameter_values(execution)?);
        plan.start_execution(execution)?;
        let options = RunOptions {
            max_size,
            opens_cursor: true,
            ..steps::STEP_OPTIONS
        };
        let mut clause_state = None;
        let collect_rows = || {
            let result;
            (result, clause_state) =
                steps::collect_locked_rows(context, plan, &parameters, options, false);
            result
        };
        let rows = self.run_at_new_snapshot(plan, &[], collect_rows)?.rows;
        let create_locks = |rows| RowLocks {
            rows,
            temp_rows: Box::default(),
            lsn: context.shared.store.get_head().lsn,
        };
        let results = clause_state.into_iter().flat_map(|it| it.result_locks);
        Ok((rows, results.map(create_locks).collect()))
    }

    /// Runs the second plan of a client's [`FetchedCalls`] for `input_rows`.
    pub fn run_fetched_calls<T>(
        &mut self,
        plan: &Rc<Plan>,
        input_rows: RowSet,
        run_main: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.fetched_rows = Some(input_rows.into());
        self.run_at_new_snapshot(plan, &[], run_main)
    }

    /// Runs a statement whose reads see none of the writes from here on.
    fn run_at_new_snapshot<T>(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value<'_>],
        run_main: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let handle = self.connection.handle.clone();
        let run = |page_snapshot_id| {
            let snapshot = StatementSnapshot {
                buffer_length: handle.find_buffer_length(),
                page_snapshot_id,
            };
            self.run_compound(plan, parameters, snapshot, run_main)
        };
        match plan.needs_page_snapshot() {
            true => handle.with_page_snapshot(run),
            false => run(0),
        }
    }

    /// Runs a statement that has nested ones.
    fn run_compound<T>(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value<'_>],
        snapshot: StatementSnapshot,
        run_main: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        (self.connection.handle).prepare_row_search(&plan.translation, &plan.table_use);
        let state = StatementState {
            plan: Some(plan.clone()),
            lsn: match self.read_only_depth {
                0 => Some(self.connection.view.get_lsn()),
                _ => self.statement.lsn,
            },
            snapshot,
            step_rows: Vec::from_iter(
                (self.fetched_rows.take()).map(|rows| (FetchedCalls::INPUT_STEP, rows)),
            ),
            ..StatementState::default()
        };
        let outer_state = std::mem::replace(&mut self.statement, state);
        plan.set_snapshot(snapshot);
        let result = match plan.steps.is_empty() {
            true => self.serve_calls(run_main),
            false => self.run_steps(plan, parameters, run_main),
        };
        self.statement = outer_state;
        result
    }

    /// Runs a statement of a routine.
    fn run_nested(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value<'_>],
        options: RunOptions,
    ) -> Result<StatementResult> {
        self.choose_snapshot(plan, parameters)?;
        let (task, translation) = (&self.context.task, &plan.translation);
        if plan.is_read_only
            && !plan.needs_write_lock
            && !plan.effects.uses_sequence
            && !plan.has_nested_statements()
            && !plan.columns.is_empty()
            && self.fetched_rows.is_none()
            && translation.locks.clauses.is_empty()
        {
            plan.set_snapshot(match options.uses_outer_snapshot {
                true => self.get_calling_snapshot(),
                false => StatementSnapshot::default(),
            });
            return self.serve_calls(|| plan.collect_rows(parameters, options));
        }
        let lock_position = self.context.get_locks().get_position(self.context.session);
        self.admit_statement(plan)?;
        if let Some(mode) = &translation.constraint_mode {
            return (self.connection.handle.clone())
                .hide_calling_statement(|| self.set_constraint_mode(mode))
                .map(|()| StatementResult::default());
        } else if plan.is_script()
            && (!translation.is_definition || self.is_refresh_inside_write(translation))
        {
            return (self.run_nested_script(plan)).map(|()| StatementResult::default());
        } else if plan.is_script() || plan.effects.changes_schema {
            return self.run_nested_definition(plan, parameters);
        } else if plan.changes_statistics() {
            self.connection.handle.require_page_writes()?;
            self.has_changed_statistics = true;
        }
        let (handle, is_row_change) = (self.connection.handle.clone(), plan.is_row_change());
        let last_rowid = handle.get_last_insert_rowid();
        let sequences = &task.environment.sequences;
        (sequences.borrow_mut().iter_mut()).for_each(|it| it.read_order.enter_nested_statement());
        let (context, lsn, mut clause_state) = (self.context, self.connection.view.get_lsn(), None);
        let run_main = || {
            let result;
            (result, clause_state) =
                steps::collect_locked_rows(context, plan, parameters, options, true);
            let result = result?;
            match is_row_change {
                true => check_read_order(task).map(|()| StatementResult {
                    row_count: handle.get_change_count(),
                    ..result
                }),
                false => Ok(result),
            }
        };
        let result = match options.uses_outer_snapshot {
            true => self.run_compound(plan, parameters, self.get_calling_snapshot(), run_main),
            false => self.run_at_new_snapshot(plan, parameters, run_main),
        };
        let result = result.and_then(|it| self.run_postponed_scripts().map(|()| it));
        handle.set_last_insert_rowid(last_rowid);
        (sequences.borrow_mut().iter_mut()).for_each(|it| it.read_order.leave_nested_statement());
        if translation.needs_write_lock || translation.locks.tables.is_some() {
            self.check_snapshot_after_locks(lock_position)?;
        }
        if let Some(state) = clause_state.filter(|_| options.opens_cursor) {
            match self.create_cursor_locks(state, lsn) {
                Ok(locks) => self.cursor_locks = locks,
                Err(error) => return result.and(Err(error)),
            }
        }
        result
    }
}
