//! Runs the SQLite statements of one write to their end. Everything here runs on a coroutine.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Execution};
use tenure_sql::ParameterSource;
use tenure_sql::procedural::RowSet;

use super::nested::NestedRunner;
use super::pending_rows::RowSelection;
use super::sequences::check_read_order;
use crate::connection::{Plan, Progress, RunningPlan};
use crate::foreign_keys::DeferredChecks;
use crate::sqlite::{Handle, SystemEnvironment};
use crate::task::Task;
use crate::transaction::PendingRows;

/// The result of a write.
#[derive(Default)]
pub struct ReturnedRows {
    pub columns: Rc<[Column]>,
    pub rows: Vec<u8>,
    /// The session's `change_count` is the number to report, instead of that of `rows`.
    pub is_row_change: bool,
    /// The write has stopped, because `rows` exceeds its limit.
    pub is_too_large: bool,
    /// Present if the result may have more rows.
    pub pending_rows: Option<Box<PendingRows>>,
}

/// Stops once the rows that it returns exceed `max_size` bytes.
pub fn run_write(
    runner: &mut NestedRunner<'_>,
    task: &Task,
    checks: &mut DeferredChecks,
    (plan, execution): (&Rc<Plan>, &Execution),
    (selection, max_size): (RowSelection<'_>, usize),
) -> Result<ReturnedRows, SqlError> {
    let (handle, translation) = (runner.connection.handle.clone(), &plan.translation);
    let max_size = if plan.is_script() {
        usize::MAX
    } else {
        max_size
    };
    let run_statement = |runner: &mut NestedRunner<'_>, plan: &Rc<Plan>| {
        let max_row_count = match selection {
            RowSelection::All => u64::MAX,
            RowSelection::First(row_count) => row_count,
            RowSelection::Next(row_count, pending_rows) => {
                let limits = (max_size, row_count);
                return run_fetch(runner, task, (plan, execution), pending_rows, limits);
            }
        };
        runner.run_outermost(plan, execution, || {
            let run = || run_plan(&handle, task, plan, execution, (max_size, max_row_count));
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

/// Makes the calls of `plan` for the next `max_row_count` of `pending_rows`. The first fetch reads those.
fn run_fetch(
    runner: &mut NestedRunner<'_>,
    task: &Task,
    (plan, execution): (&Rc<Plan>, &Execution),
    pending_rows: Option<&PendingRows>,
    (max_size, max_row_count): (usize, u64),
) -> Result<ReturnedRows, SqlError> {
    let calls = (plan.translation.fetched_calls.as_ref()).expect("the selection needs them");
    let output_plan = runner.connection.prepare_output_plan(plan, calls)?;
    let schema_lsn = runner.connection.view.get_schema_lsn();
    let mut pending_rows = match pending_rows {
        Some(rows) => rows.clone(),
        None => {
            let input_plan = runner.connection.prepare_input_plan(plan, calls)?;
            PendingRows {
                has_locks: !plan.translation.locks.clauses.is_empty(),
                ..PendingRows::new(
                    runner.read_input_rows(&input_plan, execution)?,
                    Some(calls.input_types[..].into()),
                )
            }
        }
    };
    if !(pending_rows.translation.as_ref()).is_some_and(|it| Rc::ptr_eq(&it.0, &plan.translation)) {
        pending_rows.translation = Some((plan.translation.clone(), schema_lsn));
    }
    let mut fetched_rows = RowSet::default();
    let remaining_rows = pending_rows.rows[pending_rows.next_index..].iter();
    for row in remaining_rows.take(max_row_count.try_into().unwrap_or(usize::MAX)) {
        fetched_rows.push_row(row.clone(), &SystemEnvironment)?;
    }
    pending_rows.next_index += fetched_rows.len();
    let handle = runner.connection.handle.clone();
    let returned = runner.run_fetched_calls(&output_plan, fetched_rows, || {
        run_plan(&handle, task, &output_plan, execution, (max_size, u64::MAX))
    })?;
    // All fetches have the same types.
    pending_rows.execution = Some(Execution {
        result_types: Some(returned.columns.iter().map(|it| it.type_oid).collect()),
        ..execution.clone()
    });
    let has_more = max_row_count == 0 || pending_rows.next_index < pending_rows.rows.len();
    Ok(ReturnedRows {
        pending_rows: has_more.then(|| pending_rows.into()),
        ..returned
    })
}

fn run_plan(
    handle: &Handle,
    task: &Task,
    plan: &Rc<Plan>,
    execution: &Execution,
    (max_size, max_row_count): (usize, u64),
) -> Result<ReturnedRows, SqlError> {
    count_changes(handle, task, plan.is_row_change(), || {
        let (mut running_plan, mut rows) =
            (RunningPlan::start(plan.clone(), execution)?, Vec::new());
        let mut row_count = 0;
        let progress = match plan.translation.parameter_source {
            ParameterSource::CopyRows => running_plan.copy_rows(execution, handle, &mut rows),
            _ => running_plan.write_rows(&mut rows, max_size, &mut row_count, max_row_count),
        };
        if plan.is_row_change() && progress.is_ok() {
            check_read_order(task)?;
        }
        Ok(ReturnedRows {
            columns: running_plan.get_columns(),
            rows,
            is_row_change: plan.is_row_change(),
            is_too_large: progress? == Progress::Paused && row_count < max_row_count,
            pending_rows: (row_count == max_row_count).then(Box::default),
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
