//! Runs the SQLite statements of one write to their end. Everything here runs on a coroutine.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Execution};
use tenure_sql::ParameterSource;

use super::sequences::check_read_order;
use crate::connection::{Connection, Plan, Progress, RunningPlan};
use crate::foreign_keys::DeferredChecks;
use crate::task::Task;

/// The result of a write.
#[derive(Default)]
pub struct ReturnedRows {
    pub columns: Rc<[Column]>,
    pub rows: Vec<u8>,
    /// The session's `change_count` is the number to report, instead of that of `rows`.
    pub is_row_change: bool,
    /// The write has stopped, because `rows` exceeds its limit.
    pub is_too_large: bool,
}

/// Stops once the rows that it returns exceed `max_size` bytes.
pub fn run_write(
    connection: &mut Connection,
    task: &Task,
    checks: &mut DeferredChecks,
    (plan, execution): (&Rc<Plan>, &Execution),
    max_size: usize,
) -> Result<ReturnedRows, SqlError> {
    let handle = connection.handle.clone();
    let mut run_statements = || match plan.is_script() {
        true => run_script(connection, task, plan, execution),
        false => run_plan(connection, task, plan, execution, max_size),
    };
    if !plan.translation.is_definition {
        return handle.collect_deferred_checks(checks, run_statements);
    }
    checks.check_schema_change(&*handle)?;
    let rows = run_statements()?;
    checks.check_schema_change(&*handle).map(|()| rows)
}

/// A script returns no rows.
fn run_script(
    connection: &mut Connection,
    task: &Task,
    script: &Plan,
    execution: &Execution,
) -> Result<ReturnedRows, SqlError> {
    let mut result = ReturnedRows::default();
    for index in 0..script.translation.statements.len() {
        let plan = connection.compile_script_statement(&script.translation, index)?;
        if plan.writes_pages() {
            connection.handle.require_page_writes()?;
        }
        result.is_row_change =
            run_plan(connection, task, &plan, execution, usize::MAX)?.is_row_change;
    }
    Ok(result)
}

fn run_plan(
    connection: &mut Connection,
    task: &Task,
    plan: &Rc<Plan>,
    execution: &Execution,
    max_size: usize,
) -> Result<ReturnedRows, SqlError> {
    let run = |connection: &mut Connection| {
        count_changes(connection, task, plan.is_row_change(), || {
            let (mut running_plan, mut rows) =
                (RunningPlan::start(plan.clone(), execution)?, Vec::new());
            let progress = match plan.translation.parameter_source {
                ParameterSource::CopyRows => {
                    running_plan.copy_rows(execution, connection, &mut rows)
                }
                _ => running_plan.write_rows(&mut rows, max_size, &mut 0, u64::MAX),
            };
            if plan.is_row_change() && progress.is_ok() {
                check_read_order(task)?;
            }
            Ok(ReturnedRows {
                columns: running_plan.get_columns(),
                rows,
                is_row_change: plan.is_row_change(),
                is_too_large: progress? == Progress::Paused,
            })
        })
    };
    if plan.effects.changes_schema || plan.is_vacuum() {
        connection.begin_schema_change();
        return connection.track_temp_objects(run);
    }
    run(connection)
}

/// Runs a write with the session's `last_insert_rowid()`, and updates the session's counters.
pub fn count_changes<T>(
    connection: &Connection,
    task: &Task,
    is_row_change: bool,
    write: impl FnOnce() -> T,
) -> T {
    let (handle, mut state) = (&connection.handle, task.environment.state.get());
    handle.set_last_insert_rowid(state.last_insert_rowid);
    let previous_total = handle.get_total_change_count();
    let result = write();
    let added_count = handle.get_total_change_count().wrapping_sub(previous_total);
    state.last_insert_rowid = handle.get_last_insert_rowid();
    state.total_change_count = state.total_change_count.wrapping_add(added_count);
    if is_row_change {
        // A statement that fails before it starts leaves another session's count in SQLite.
        state.change_count = handle.get_change_count().min(added_count);
    }
    task.environment.state.set(state);
    result
}
