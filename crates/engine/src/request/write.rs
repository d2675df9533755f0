//! Runs the SQLite statements of one write to their end. Everything here runs on a coroutine.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Execution};
use tenure_sql::ParameterSource;

use super::nested::NestedRunner;
use super::sequences::check_read_order;
use crate::connection::{Plan, Progress, RunningPlan};
use crate::foreign_keys::DeferredChecks;
use crate::sqlite::Handle;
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
    runner: &mut NestedRunner<'_>,
    task: &Task,
    checks: &mut DeferredChecks,
    (plan, execution): (&Rc<Plan>, &Execution),
    max_size: usize,
) -> Result<ReturnedRows, SqlError> {
    let (handle, translation) = (runner.connection.handle.clone(), &plan.translation);
    let max_size = if plan.is_script() {
        usize::MAX
    } else {
        max_size
    };
    let run_statement = |runner: &mut NestedRunner<'_>, plan: &Rc<Plan>| {
        runner.run_outermost(plan, execution, || {
            let run = || run_plan(&handle, task, plan, execution, max_size);
            match plan.effects.alters_table {
                // It checks constraints with other cursors.
                true => handle.with_blind_page_writes(run),
                false => run(),
            }
        })
    };
    let returned =
        handle.collect_deferred_checks(checks, || match &translation.constraint_mode {
            Some(mode) => {
                runner.replace_settings(execution.settings.clone());
                runner
                    .set_constraint_mode(mode)
                    .map(|()| ReturnedRows::default())
            }
            None if translation.is_definition => handle
                .run_schema_change(&translation.statements, || {
                    runner.run_each_statement(plan, run_statement)
                }),
            None => runner.run_each_statement(plan, run_statement),
        })?;
    // A script returns no rows.
    Ok(match plan.is_script() {
        true => ReturnedRows {
            is_row_change: returned.is_row_change,
            ..ReturnedRows::default()
        },
        false => returned,
    })
}

fn run_plan(
    handle: &Handle,
    task: &Task,
    plan: &Rc<Plan>,
    execution: &Execution,
    max_size: usize,
) -> Result<ReturnedRows, SqlError> {
    count_changes(handle, task, plan.is_row_change(), || {
        let (mut running_plan, mut rows) =
            (RunningPlan::start(plan.clone(), execution)?, Vec::new());
        let progress = match plan.translation.parameter_source {
            ParameterSource::CopyRows => running_plan.copy_rows(execution, handle, &mut rows),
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
}

/// Runs a write with the session's `last_insert_rowid()`, and updates the session's counters.
pub fn count_changes<T>(
    handle: &Handle,
    task: &Task,
    is_row_change: bool,
    write: impl FnOnce() -> T,
) -> T {
    let mut state = task.environment.state.get();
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
