//! Makes one statement of a `COPY FROM`, which is one execution for each part of its rows. An execution with NULL
//! precedes them, and one without rows follows. That one checks the rows that had no parent when they were inserted, and
//! fires the `AFTER` triggers.
//!
//! A `STABLE` function must read one snapshot, but that of the pages ends with its execution. So a `COPY` that can call
//! one only stores its parts, and its last execution runs the whole statement.

use std::rc::Rc;

use tenure_plpgsql::RunOptions;
use tenure_protocol::statement::Execution;
use tenure_sql::routines::{TriggerCall, TriggerOperation, TriggerTiming};
use tenure_sql::schema::Namespace;
use tenure_transaction::{LockRequest, TableMode};

use super::{NestedRunner, Prerequisite, Result};
use crate::connection::Plan;
use crate::foreign_keys::{CopyStart, DeferredChecks};
use crate::sqlite::{Handle, StatementSnapshot};
use crate::transaction::Restart;

/// PostgreSQL checks foreign keys in triggers whose names start with this, and fires a row's triggers by name.
const KEY_TRIGGER_PREFIX: &str = "RI_Constraint";

pub fn is_last_copy_execution(execution: &Execution) -> bool {
    matches!(&execution.parameters[..], [Some(rows)] if rows.is_empty())
}

/// Calls `insert_rows` for each part that `execution` must insert, and returns the sum of its results. Runs on a coroutine.
pub fn insert_copy_parts(
    handle: &Handle,
    execution: &Execution,
    mut insert_rows: impl FnMut(&[u8]) -> Result<i64>,
) -> Result<i64> {
    let [Some(rows)] = &execution.parameters[..] else {
        return Ok(0);
    };
    let postponed_count = handle.use_deferred_checks(|checks| {
        (checks.copy_start.filter(|it| it.postpones_rows)).map(|_| checks.copy_parts.count_parts())
    });
    match postponed_count.flatten() {
        None => insert_rows(rows),
        Some(part_count) if rows.is_empty() => (0..part_count)
            .filter_map(|index| handle.use_deferred_checks(|it| it.copy_parts.read_part(index)))
            .map(|rows| insert_rows(&rows?))
            .sum(),
        Some(_) => (handle.use_deferred_checks(|it| it.copy_parts.push_part(rows)))
            .transpose()
            .map(|_| 0),
    }
}

impl NestedRunner<'_> {
    pub(super) fn run_copy_part<T>(
        &mut self,
        plan: &Rc<Plan>,
        execution: &Execution,
        insert_rows: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let handle = self.connection.handle.clone();
        self.replace_settings(execution.settings.clone());
        let is_first = matches!(execution.parameters[..], [None]);
        let is_last = is_last_copy_execution(execution);
        let environment = &self.context.task.environment;
        let current = CopyStart {
            time_us: environment.get_step_time_us(),
            buffer_length: handle.find_buffer_length(),
            postpones_rows: is_first && self.must_postpone_rows(plan)?,
        };
        let stored_start = handle.use_deferred_checks(|checks| {
            if is_first {
                checks.copy_start = Some(current);
                checks.clear_copy_events();
            }
            checks.copy_start
        });
        // An older gateway or writer stores none.
        let start = stored_start.flatten().unwrap_or(current);
        environment.inputs.borrow_mut().time_us = Some(start.time_us);
        if start.postpones_rows && !is_last {
            return self.lock_copy_table(plan).and_then(|()| insert_rows());
        }
        // The earlier parts are hidden while they are in the write buffer.
        let buffer_length =
            (current.buffer_length).map(|it| it.min(start.buffer_length.unwrap_or(it)));
        let run = |page_snapshot_id| {
            let snapshot = match plan.needs_snapshot() {
                true => StatementSnapshot {
                    buffer_length,
                    page_snapshot_id,
                },
                false => StatementSnapshot::default(),
            };
            if is_first || start.postpones_rows {
                self.fire_statement_triggers(plan, TriggerTiming::Before, snapshot)?;
            }
            let table = (plan.translation.written_table.clone()).map(|(_, name)| name);
            handle.use_deferred_checks(|checks| checks.copy_table = table);
            let result = self.run_compound(plan, &[], snapshot, insert_rows);
            handle.use_deferred_checks(|checks| checks.copy_table = None);
            if is_last && result.is_ok() {
                self.copy_snapshot = Some(snapshot);
                let event_result = self.run_row_events();
                self.copy_snapshot = None;
                event_result?;
                self.fire_statement_triggers(plan, TriggerTiming::After, snapshot)?;
            }
            result
        };
        // The last execution otherwise inserts nothing, and its triggers are volatile.
        match plan.needs_page_snapshot() && (start.postpones_rows || !is_first && !is_last) {
            true => handle.with_page_snapshot(run),
            false => run(0),
        }
    }

    /// Returns the snapshot for a statement of a routine that is not volatile.
    pub(super) fn get_calling_snapshot(&self) -> StatementSnapshot {
        (self.copy_snapshot)
            .filter(|_| self.trigger_depth == 1 && self.callers.is_empty())
            .unwrap_or_else(|| self.connection.handle.get_calling_snapshot())
    }

    fn must_postpone_rows(&self, plan: &Plan) -> Result<bool> {
        let schema = self.connection.get_session_schema();
        match &plan.translation.written_table {
            _ if plan.calls_stable_routine() => Ok(true),
            Some((namespace, name)) if plan.has_nested_statements() => {
                schema.has_stable_insert_trigger(*namespace, name)
            }
            _ => Ok(false),
        }
    }

    /// Takes the lock that the first insert would, so that no migration changes the columns of the stored parts.
    fn lock_copy_table(&mut self, plan: &Plan) -> Result<()> {
        let (locks, session) = (self.context.get_locks(), self.context.session);
        let awaited_request = (plan.translation.written_table.as_ref())
            .filter(|(namespace, _)| *namespace == Namespace::Main)
            .and_then(|(_, name)| self.connection.handle.find_table_tree(name))
            .map(|tree| LockRequest::for_table(tree, TableMode::RowExclusive))
            .filter(|request| !locks.try_acquire(session, request));
        awaited_request.map_or(Ok(()), |request| {
            Err(self.stop_for(Prerequisite::Restart(Restart::Wait(request))))
        })
    }

    fn run_row_events(&mut self) -> Result<()> {
        let handle = self.connection.handle.clone();
        let check_keys = || {
            handle
                .use_deferred_checks(|checks| checks.check_immediate_keys(&*handle))
                .unwrap_or(Ok(()))
        };
        let mut is_first_event = true;
        while let Some(event) = handle
            .use_deferred_checks(DeferredChecks::pop_copy_event)
            .unwrap_or(Ok(None))?
        {
            let call = TriggerCall::parse(&event)?;
            // A trigger that precedes the checks may insert the missing parents.
            if std::mem::take(&mut is_first_event) {
                let trigger = self
                    .connection
                    .load_trigger(call.namespace, call.stored_name)?;
                if &*trigger.definition.name >= KEY_TRIGGER_PREFIX {
                    check_keys()?;
                }
            }
            self.handle_trigger_event(call)?;
        }
        check_keys()
    }

    fn fire_statement_triggers(
        &mut self,
        plan: &Plan,
        timing: TriggerTiming,
        snapshot: StatementSnapshot,
    ) -> Result<()> {
        if !plan.has_nested_statements() {
            return Ok(());
        }
        let table = plan
            .translation
            .written_table
            .iter()
            .map(|(namespace, name)| (*namespace, &**name));
        let calls = self
            .connection
            .get_session_schema()
            .render_statement_trigger_calls(table, timing, TriggerOperation::Insert)?;
        calls.into_iter().try_for_each(|sql| {
            let call = self
                .connection
                .compile_own_statement(&plan.translation, &sql)?;
            call.set_snapshot(snapshot);
            let options = RunOptions {
                max_row_count: u64::MAX,
                max_size: usize::MAX,
                keeps_rows: false,
                uses_outer_snapshot: false,
                opens_cursor: false,
            };
            self.serve_calls(|| call.collect_rows(&[], options))
                .map(drop)
        })
    }
}
