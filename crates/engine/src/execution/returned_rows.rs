//! Runs the SQLite statements of one write to their end. Everything here runs on a coroutine.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Execution, Format};
use tenure_sql::ParameterSource;
use tenure_sql::routines::{CallTiming, FetchedCalls};

use crate::connection::{Plan, Progress, RunningPlan, count_changes};
use crate::cursor::calls::RowSelection;
use crate::cursor::row_locks::write_locked_rows;
use crate::foreign_keys::DeferredChecks;
use crate::sqlite::{Handle, SystemEnvironment};
use crate::statement::nested::{NestedRunner, insert_copy_parts};
use crate::statement::scope::RequestContext;
use crate::statement::sequences::check_read_order;
use crate::task::Task;
use crate::transaction::{CallInput, CursorState, PendingCalls, RowLocks, WriteTracker};

/// The result of a write.
#[derive(Default)]
pub struct ReturnedRows {
    pub columns: Rc<[Column]>,
    pub rows: Vec<u8>,
    pub row_count: u64,
    /// See [`WriteTracker::finish`]. Only a query under a row limit has it.
    pub required_count: u64,
    /// Present if the query has read a setting for rows that PostgreSQL would compute at a later fetch.
    pub settings_checksum: Option<u32>,
    /// The session's `change_count` is the number to report, instead of that of `rows`.
    pub is_row_change: bool,
    /// The write has stopped, because `rows` exceeds its limit.
    pub is_too_large: bool,
    /// Where the rows after `rows` come from.
    pub state: CursorState,
    /// The locks that a cursor's first fetch has taken for each row of the input of its calls, or else for each of `rows`.
    pub locks: Vec<RowLocks>,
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
    let context = runner.context;
    let max_size = if plan.is_script() {
        usize::MAX
    } else {
        max_size
    };
    let run_statement = |runner: &mut NestedRunner<'_>, plan: &Rc<Plan>| {
        let fetch = match selection {
            RowSelection::Next(row_count, pending_calls) => Some((row_count, pending_calls)),
            RowSelection::Input => Some((0, None)),
            _ => None,
        };
        if let Some((row_count, pending_calls)) = fetch {
            let input = match pending_calls {
                None => read_input(runner, task, plan, execution)?,
                Some(calls) => Some((calls.input.clone(), Vec::new())),
            };
            if let Some((input, locks)) = input {
                let mut returned = run_fetch(
                    runner,
                    task,
                    (plan, execution),
                    (input, pending_calls),
                    (max_size, row_count),
                )?;
                if !returned.state.is_complete() {
                    returned.locks = locks;
                }
                return Ok(returned);
            } else if matches!(selection, RowSelection::Input) {
                // The first fetch starts the query.
                return Ok(ReturnedRows {
                    columns: plan.columns.clone(),
                    ..ReturnedRows::default()
                });
            }
        }
        runner.run_outermost(plan, execution, || {
            let run = || run_plan(&handle, context, plan, execution, (selection, max_size));
            match plan.effects.alters_table {
                // It checks constraints with other cursors.
                true => handle.with_blind_page_writes(run),
                false => run(),
            }
        })
    };
    if translation.is_removal {
        runner.connection.view.begin_removal()?;
    }
    let returned =
        handle.collect_deferred_checks(checks, || match &translation.constraint_mode {
            Some(mode) => {
                runner.replace_settings(execution.settings.clone());
                runner
                    .set_constraint_mode(mode)
                    .map(|()| ReturnedRows::default())
            }
            None if translation.is_definition => handle.run_schema_change(translation, || {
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

/// Returns the checksum of the session's settings, if the step has read one.
fn find_settings_checksum(task: &Task) -> Option<u32> {
    let has_read_setting = task.environment.inputs.borrow().has_read_setting;
    has_read_setting.then(|| task.environment.state.get().settings_checksum)
}

/// Returns `None` if the input of the calls of `plan` is too large.
fn read_input(
    runner: &mut NestedRunner<'_>,
    task: &Task,
    plan: &Plan,
    execution: &Execution,
) -> Result<Option<(CallInput, Vec<RowLocks>)>, SqlError> {
    let calls = (plan.translation.fetched_calls.as_ref()).expect("the selection needs them");
    let max_size = match calls.is_projection {
        true => usize::MAX,
        false => FetchedCalls::MAX_INPUT_SIZE,
    };
    let input_plan = runner.connection.prepare_input_plan(plan, calls)?;
    let (rows, locks) = runner.read_input_rows(&input_plan, execution, max_size)?;
    let input = (rows.get_size() <= max_size).then(|| CallInput {
        position: calls.get_initial_position(&rows),
        rows: rows.into(),
        types: calls.input_types[..].into(),
        settings_checksum: find_settings_checksum(task),
        has_locks: !plan.translation.locks.clauses.is_empty(),
        locks: None,
        has_locked_reads: false,
    });
    Ok(input.map(|it| (it, locks)))
}

/// Makes the calls of `plan` for `call_input`, until they have produced `max_row_count` rows. `previous` is the state after
/// the last fetch.
fn run_fetch(
    runner: &mut NestedRunner<'_>,
    task: &Task,
    (plan, execution): (&Rc<Plan>, &Execution),
    (mut call_input, previous): (CallInput, Option<&PendingCalls>),
    (max_size, max_row_count): (usize, u64),
) -> Result<ReturnedRows, SqlError> {
    let calls = (plan.translation.fetched_calls.as_ref()).expect("the selection needs them");
    let schema_lsn = (previous.filter(|it| Rc::ptr_eq(&it.translation, &plan.translation)))
        .map_or_else(
            || runner.connection.view.get_schema_lsn(),
            |it| it.schema_lsn,
        );
    let (handle, mut execution) = (runner.connection.handle.clone(), execution.clone());
    let (input, position) = (&call_input.rows, &mut call_input.position);
    let (context, mut returned) = (runner.context, ReturnedRows::default());
    let output_plan = runner.connection.prepare_output_plan(plan, calls)?;
    let has_more = loop {
        let missing_count = max_row_count - returned.row_count;
        let batch = position.take_rows(input, missing_count, &SystemEnvironment)?;
        let limits = (
            RowSelection::All,
            max_size.saturating_sub(returned.rows.len()),
        );
        let mut part = runner.run_fetched_calls(&output_plan, batch, || {
            run_plan(&handle, context, &output_plan, &execution, limits)
        })?;
        (returned.columns, returned.is_too_large) = (part.columns, part.is_too_large);
        if position.accept_output(part.row_count) {
            match returned.rows.is_empty() {
                true => returned.rows = part.rows,
                false => returned.rows.append(&mut part.rows),
            }
            returned.row_count += part.row_count;
        }
        let has_more = max_row_count == 0 || position.next_index < input.len();
        let is_done = !has_more || returned.is_too_large || returned.row_count == max_row_count;
        // All rows have the same types.
        if is_done || returned.row_count > 0 {
            execution.result_types = Some(returned.columns.iter().map(|it| it.type_oid).collect());
        }
        if is_done {
            break has_more;
        }
    };
    if has_more {
        returned.state = CursorState::Calling(Box::new(PendingCalls {
            input: call_input,
            translation: plan.translation.clone(),
            schema_lsn,
            execution,
            settings_checksum: task.environment.state.get().settings_checksum,
            has_new_settings: previous.is_some_and(|it| it.has_new_settings),
        }));
    }
    Ok(returned)
}

fn run_plan(
    handle: &Handle,
    context: &RequestContext<'_>,
    plan: &Rc<Plan>,
    execution: &Execution,
    (selection, max_size): (RowSelection<'_>, usize),
) -> Result<ReturnedRows, SqlError> {
    let (max_row_count, mut tracker) = match selection {
        RowSelection::All => (u64::MAX, None),
        RowSelection::First(row_count) => (row_count, None),
        _ => (u64::MAX, Some(WriteTracker::start())),
    };
    let requested_count = match selection {
        RowSelection::Ahead(row_count) | RowSelection::Next(row_count, _) => row_count,
        _ => u64::MAX,
    };
    let (task, mut locks) = (&*context.task, Vec::new());
    let has_clause = !plan.translation.locks.clauses.is_empty();
    count_changes(handle, task, plan.is_row_change(), || {
        let (mut running_plan, mut rows) = (
            RunningPlan::start_with_limit(plan.clone(), execution, max_row_count)?,
            Vec::new(),
        );
        let mut row_count = 0;
        let timing = match plan.translation.call_timing {
            CallTiming::SameRow if running_plan.has_read_ahead() => CallTiming::LaterRow,
            timing => timing,
        };
        let progress = match (plan.translation.parameter_source, &mut tracker) {
            (ParameterSource::CopyRows, _) => {
                let format = Format::select(&execution.parameter_formats, 0);
                insert_copy_parts(handle, execution, |it| {
                    running_plan.copy_rows(it, format, handle)
                })
                .and_then(|count| running_plan.write_skipped_count(count, &mut rows))
                .map(|()| Progress::Done)
            }
            (_, None) => {
                running_plan.write_rows(&mut rows, max_size, &mut row_count, max_row_count)
            }
            (_, Some(tracker)) => loop {
                let row_number = row_count + 1;
                task.environment.nested.borrow_mut().is_ahead_of_fetch =
                    row_number > requested_count;
                let output = (&mut rows, has_clause.then_some(&mut locks));
                let progress = write_locked_rows(
                    context,
                    &mut running_plan,
                    output,
                    max_size,
                    &mut row_count,
                    row_number,
                );
                task.environment.nested.borrow_mut().is_ahead_of_fetch = false;
                tracker.record_step(row_number);
                if row_count < row_number {
                    break progress;
                }
            },
        };
        if plan.is_row_change() && progress.is_ok() {
            check_read_order(task)?;
        }
        Ok(ReturnedRows {
            columns: running_plan.get_columns(),
            rows,
            row_count,
            settings_checksum: find_settings_checksum(task)
                .filter(|_| tracker.is_some() && timing != CallTiming::FirstRow),
            required_count: tracker.map_or(0, |it| it.finish(timing, row_count, requested_count)),
            is_row_change: plan.is_row_change(),
            is_too_large: progress? == Progress::Paused && row_count < max_row_count,
            state: match row_count == max_row_count {
                true => CursorState::Truncated,
                false => CursorState::Complete,
            },
            locks,
        })
    })
}
