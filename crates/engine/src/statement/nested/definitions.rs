//! Runs the SQLite statements of a schema change, the client's or a routine's.

use std::rc::Rc;

use tenure_plpgsql::{RunOptions, StatementResult};
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::routines::create_unsupported_error;
use tenure_sql::{Translation, Value};

use super::admission::Prerequisite;
use super::{NestedRunner, Result};
use crate::connection::Plan;
use crate::ddl::oids::{OidAssignment, assigns_main_oids, has_unused_oids, skip_unused_oids};
use crate::statement::sequences::Redefinition;
use crate::statement::table_locks::lock_truncated_tables;
use crate::transaction::Restart;

const SCRIPT_OPTIONS: RunOptions = RunOptions {
    max_row_count: u64::MAX,
    max_size: usize::MAX,
    keeps_rows: false,
    uses_outer_snapshot: false,
    opens_cursor: false,
};

fn create_nested_change_error() -> SqlError {
    create_unsupported_error(
        "a schema change in a trigger, or in a function that a write or another schema change calls",
        "Call the function with SELECT, PERFORM or CALL.",
    )
}

impl NestedRunner<'_> {
    /// Passes each SQLite statement of `plan` to `run_statement`, and returns the last result.
    pub fn run_each_statement<T: Default>(
        &mut self,
        plan: &Rc<Plan>,
        run_statement: impl Fn(&mut Self, &Rc<Plan>) -> Result<T>,
    ) -> Result<T> {
        let (translation, context) = (&plan.translation, &self.context.task.context);
        if self.connection.handle.find_buffer_length().is_none()
            && let Some(request) =
                lock_truncated_tables(self.context, &self.connection.handle, translation)
        {
            return Err(self.stop_for(Prerequisite::Restart(Restart::Wait(request))));
        }
        let has_skipped_oids = self.skip_oids_before_callers(translation)?;
        let oid_assignment = OidAssignment::start(self.connection, context, translation)?;
        let is_outdated = has_skipped_oids || oid_assignment.has_changed_schema;
        let output = match plan.is_script() || is_outdated {
            false => self.track_schema_change(plan, run_statement)?,
            true => (0..translation.statements.len()).try_fold(T::default(), |_, index| {
                let plan = self
                    .connection
                    .compile_script_statement(translation, index)?;
                self.track_schema_change(&plan, &run_statement)
            })?,
        };
        oid_assignment.finish(self.connection, context)?;
        self.run_postponed_scripts().map(|()| output)
    }

    /// Skips the unused OIDs for a routine's definitions while no statement is running, for which the attempt may have to
    /// start again. Returns whether it has changed the schema.
    fn skip_oids_before_callers(&mut self, translation: &Translation) -> Result<bool> {
        let task = &self.context.task;
        let skips_first = task.environment.nested.borrow().skips_oids_first;
        if self.callers.is_empty() {
            return Ok(skips_first
                && self.connection.handle.find_buffer_length().is_none()
                && skip_unused_oids(self.connection, &task.context)?);
        } else if !skips_first && assigns_main_oids(translation) {
            task.environment.nested.borrow_mut().skips_oids_first = true;
            self.connection.handle.require_page_writes()?;
            if has_unused_oids(self.connection, &task.context)? {
                return Err(self.stop_for(Prerequisite::Restart(Restart::Repeat)));
            }
        }
        Ok(false)
    }

    /// Returns whether a statement that a new schema would invalidate has yet to finish.
    fn is_inside_write(&self) -> bool {
        let is_change = |it: &Rc<Plan>| {
            !it.is_read_only || it.translation.is_definition || !it.steps.is_empty()
        };
        self.callers.iter().any(is_change) || self.connection.handle.has_running_write()
    }

    /// Returns whether `translation` is a `REFRESH` that a write has caused, and that only replaces rows which no caller reads.
    pub(super) fn is_refresh_inside_write(&self, translation: &Translation) -> bool {
        let is_read = |name: &str| {
            (self.callers.iter()).any(|it| it.table_use.read_main_tables.contains(name))
        };
        (self.trigger_depth > 0 || self.is_inside_write())
            && self.with_depth == 0
            && translation
                .find_refreshed_table()
                .is_some_and(|name| !is_read(&name))
    }

    /// Runs a routine's script that changes no definition.
    pub(super) fn run_nested_script(&mut self, plan: &Rc<Plan>) -> Result<()> {
        let is_inside_write = self.is_inside_write();
        // Statistics change no result, but SQLite loads them with a new schema.
        if (is_inside_write || self.with_depth > 0)
            && (plan.translation.statements.iter()).any(|it| it.starts_with("ANALYZE"))
        {
            let is_same = |it: &Rc<Plan>| it.translation.statements == plan.translation.statements;
            if !self.postponed_scripts.iter().any(is_same) {
                self.postponed_scripts.push(plan.clone());
            }
            return Ok(());
        }
        self.run_each_statement(plan, |runner, plan| {
            if is_inside_write && plan.effects.changes_schema {
                return Err(create_nested_change_error());
            }
            (runner.serve_calls(|| plan.collect_rows(&[], SCRIPT_OPTIONS))).map(drop)
        })
    }

    /// Follows each statement.
    pub(super) fn run_postponed_scripts(&mut self) -> Result<()> {
        let has_postponed_work = self.has_changed_statistics || !self.postponed_scripts.is_empty();
        if !has_postponed_work || self.with_depth > 0 || self.is_inside_write() {
            return Ok(());
        } else if std::mem::take(&mut self.has_changed_statistics) {
            self.connection.begin_schema_change();
            self.connection.reload_statistics()?;
            self.connection.handle.load_schema()?;
        }
        (std::mem::take(&mut self.postponed_scripts).iter())
            .try_for_each(|plan| self.run_nested_script(plan))
    }

    fn track_schema_change<T>(
        &mut self,
        plan: &Rc<Plan>,
        run_statement: impl FnOnce(&mut Self, &Rc<Plan>) -> Result<T>,
    ) -> Result<T> {
        if plan.writes_pages() {
            self.connection.handle.require_page_writes()?;
        }
        if plan.changes_statistics() {
            self.connection.begin_schema_change();
            let output = run_statement(self, plan)?;
            return self.connection.reload_statistics().map(|()| output);
        } else if !plan.effects.changes_schema && !plan.is_vacuum() {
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

    pub(super) fn run_nested_definition(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value<'_>],
    ) -> Result<StatementResult> {
        if self.trigger_depth > 0 || self.is_inside_write() {
            return Err(create_nested_change_error());
        }
        // The query may have called such a routine for its later rows already.
        let drops_table = |sql: &String| {
            (sql.get(.."DROP TABLE".len())).is_some_and(|it| it.eq_ignore_ascii_case("DROP TABLE"))
        };
        if self.callers.iter().any(|it| it.has_reading_call_for_rows())
            && plan.translation.statements.iter().any(drops_table)
        {
            let message =
                "cannot drop a table while a query with a STABLE or IMMUTABLE function is running";
            return Err(
                SqlError::new(SqlState::OBJECT_IN_USE, message).with_origin(ErrorOrigin::Tenure)
            );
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
        let run_statements = || {
            self.run_each_statement(plan, |runner, plan| {
                runner.run_at_new_snapshot(plan, parameters, || {
                    plan.collect_rows(parameters, SCRIPT_OPTIONS)
                })?;
                Ok(if plan.is_row_change() {
                    handle.get_change_count()
                } else {
                    0
                })
            })
        };
        let row_count = handle.track_definition_writes(|| {
            handle.run_schema_change(&plan.translation, run_statements)
        })?;
        redefinition.finish(&handle)?;
        handle.load_schema().map(|()| StatementResult {
            row_count,
            ..StatementResult::default()
        })
    }
}
