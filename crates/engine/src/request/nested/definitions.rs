//! Runs the SQLite statements of a schema change, the client's or a routine's.

use std::rc::Rc;

use tenure_plpgsql::{RunOptions, StatementResult};
use tenure_sql::procedural::create_unsupported_error;

use super::{NestedRunner, Result};
use crate::connection::Plan;
use crate::request::sequences::Redefinition;

impl NestedRunner<'_> {
    /// Passes each SQLite statement of `plan` to `run_statement`, and returns the last result.
    pub fn run_each_statement<T: Default>(
        &mut self,
        plan: &Rc<Plan>,
        run_statement: impl Fn(&mut Self, &Rc<Plan>) -> Result<T>,
    ) -> Result<T> {
        if !plan.is_script() {
            return self.track_schema_change(plan, run_statement);
        }
        (0..plan.translation.statements.len()).try_fold(T::default(), |_, index| {
            let plan = self
                .connection
                .compile_script_statement(&plan.translation, index)?;
            self.track_schema_change(&plan, &run_statement)
        })
    }

    fn track_schema_change<T>(
        &mut self,
        plan: &Rc<Plan>,
        run_statement: impl FnOnce(&mut Self, &Rc<Plan>) -> Result<T>,
    ) -> Result<T> {
        if plan.writes_pages() {
            self.connection.handle.require_page_writes()?;
        }
        if !plan.effects.changes_schema && !plan.is_vacuum() {
            return run_statement(self, plan);
        }
        self.connection.begin_schema_change();
        let had_temp_objects = self.connection.begin_temp_tracking();
        let output = run_statement(self, plan)?;
        self.connection.finish_temp_tracking(had_temp_objects)?;
        // A routine that the statement has called may have loaded a half of the change.
        self.connection.clear_plans();
        Ok(output)
    }

    pub(super) fn run_nested_definition(&mut self, plan: &Rc<Plan>) -> Result<StatementResult> {
        let is_change = |it: &Rc<Plan>| {
            !it.is_read_only || it.translation.is_definition || !it.steps.is_empty()
        };
        if self.trigger_depth > 0
            || self.callers.iter().any(is_change)
            || self.connection.handle.has_running_write()
        {
            let feature = "a schema change in a trigger, or in a function that a write or another schema change calls";
            return Err(create_unsupported_error(
                feature,
                "Call the function with SELECT, PERFORM or CALL.",
            ));
        }
        let handle = self.connection.handle.clone();
        // The engine's own edits would otherwise go to the buffer.
        if plan
            .translation
            .statements
            .iter()
            .any(|sql| tenure_sql::is_catalog_update(sql))
        {
            handle.require_page_writes()?;
        }
        let redefinition = Redefinition::start(
            self.context,
            &handle,
            &plan.translation.statements,
            handle.find_buffer_length().is_none(),
        )?;
        let options = RunOptions {
            max_row_count: u64::MAX,
            keeps_rows: false,
            uses_outer_snapshot: false,
        };
        let run_statements = || {
            self.run_each_statement(plan, |runner, plan| {
                runner.run_at_new_snapshot(plan, &[], || plan.collect_rows(&[], options))?;
                Ok(if plan.is_row_change() {
                    handle.get_change_count()
                } else {
                    0
                })
            })
        };
        let row_count = handle.track_definition_writes(|| {
            handle.run_schema_change(&plan.translation.statements, run_statements)
        })?;
        redefinition.finish(&handle).map(|()| StatementResult {
            row_count,
            ..StatementResult::default()
        })
    }
}
