//! Makes one statement of a `COPY FROM`, which is one execution for each part of its rows. An execution with NULL
//! precedes them, and one without rows follows. That one checks the rows that had no parent when they were inserted, and
//! fires the `AFTER` triggers.

use std::rc::Rc;

use tenure_plpgsql::RunOptions;
use tenure_protocol::ClusterVersion;
use tenure_protocol::statement::Execution;
use tenure_sql::procedural::{TriggerCall, TriggerOperation, TriggerTiming};
use tenure_sql::schema::SchemaSource;

use super::{NestedRunner, Result};
use crate::connection::Plan;
use crate::foreign_keys::{CopyStart, DeferredChecks};
use crate::sqlite::StatementSnapshot;

/// PostgreSQL checks foreign keys in triggers whose names start with this, and fires a row's triggers by name.
const KEY_TRIGGER_PREFIX: &str = "RI_Constraint";

impl NestedRunner<'_> {
    pub(super) fn run_copy_part<T>(
        &mut self,
        plan: &Rc<Plan>,
        execution: &Execution,
        insert_rows: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let handle = self.connection.handle.clone();
        self.replace_settings(execution.settings.clone());
        let environment = &self.context.task.environment;
        let current = CopyStart {
            time_us: environment.get_step_time_us(),
            buffer_length: handle.find_buffer_length(),
        };
        let stored_start = handle.use_deferred_checks(|checks| {
            if matches!(execution.parameters[..], [None]) {
                checks.copy_start = Some(current);
            }
            checks.copy_start
        });
        // An older gateway or writer stores none.
        let start = stored_start.flatten().unwrap_or(current);
        environment.inputs.borrow_mut().time_us = Some(start.time_us);
        match &execution.parameters[..] {
            [None] => {
                handle.use_deferred_checks(DeferredChecks::clear_copy_events);
                self.fire_statement_triggers(plan, TriggerTiming::Before)?;
            }
            [Some(rows)] if rows.is_empty() => {
                self.run_row_events()?;
                self.fire_statement_triggers(plan, TriggerTiming::After)?;
            }
            _ => {}
        }
        // An older gateway sends no last execution.
        let has_last_execution = self.connection.get_cluster_version() >= ClusterVersion(5);
        let table = (plan.translation.written_table.clone())
            .filter(|_| has_last_execution)
            .map(|(_, name)| name);
        handle.use_deferred_checks(|checks| checks.copy_table = table);
        let result = match plan.needs_snapshot() {
            true => self.run_at_copy_snapshot(plan, start, insert_rows),
            false => self.run_compound(plan, &[], Default::default(), insert_rows),
        };
        handle.use_deferred_checks(|checks| checks.copy_table = None);
        result
    }

    /// Hides the earlier parts while they are in the write buffer. A snapshot of the pages ends with its execution.
    fn run_at_copy_snapshot<T>(
        &mut self,
        plan: &Rc<Plan>,
        start: CopyStart,
        insert_rows: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let handle = self.connection.handle.clone();
        let buffer_length =
            (handle.find_buffer_length()).map(|it| it.min(start.buffer_length.unwrap_or(it)));
        let run = |page_snapshot_id| {
            let snapshot = StatementSnapshot {
                buffer_length,
                page_snapshot_id,
            };
            self.run_compound(plan, &[], snapshot, insert_rows)
        };
        match plan.needs_page_snapshot() {
            true => handle.with_page_snapshot(run),
            false => run(0),
        }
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

    fn fire_statement_triggers(&mut self, plan: &Plan, timing: TriggerTiming) -> Result<()> {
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
