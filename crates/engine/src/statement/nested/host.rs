//! Serves the interpreter.

use tenure_plpgsql::{
    CallingRoutine, DividedQuery, FailedStatement, Host, RoutineCache, RunOptions, StatementResult,
};
use tenure_protocol::statement::{CursorId, NoticeLevel, Settings};
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_runtime::coroutine::run_undivided;
use tenure_sql::routines::RowSet;
use tenure_sql::schema::Schema;
use tenure_sql::{Environment, SearchPath, Translation, Value};

use super::cursors::CursorLocks;
use super::subtransactions::Subtransaction;
use super::{NestedRunner, Result};
use crate::connection::NestedPlan;
use crate::sqlite::SystemEnvironment;

/// PostgreSQL stores the NULL of an outer join whatever its domain, so no handler may catch that violation.
fn mark_copied_domain_error(error: SqlError, translation: &Translation) -> SqlError {
    match error.state {
        SqlState::NOT_NULL_VIOLATION | SqlState::CHECK_VIOLATION
            if translation.copies_domain_values =>
        {
            error.with_origin(ErrorOrigin::Tenure)
        }
        _ => error,
    }
}

impl NestedRunner<'_> {
    pub fn replace_settings(&mut self, settings: Settings) {
        self.connection
            .set_search_path(SearchPath::from_settings(&settings));
        self.context.task.environment.settings.replace(settings);
    }
}

impl Host for NestedRunner<'_> {
    type Plan = NestedPlan;
    type Subtransaction = Subtransaction;
    type CursorLocks = CursorLocks;

    fn get_environment(&self) -> &'static dyn Environment {
        &SystemEnvironment
    }

    fn get_cache(&mut self) -> &mut RoutineCache<NestedPlan> {
        &mut self.connection.routines.programs
    }

    fn get_schema_version(&self) -> u64 {
        self.connection.plan_generation
    }

    fn get_search_path(&self) -> &SearchPath {
        self.connection.get_search_path()
    }

    fn read_schema<T>(&self, function: impl FnOnce(Schema<'_>) -> Result<T>) -> Result<T> {
        run_undivided(|| function(self.connection.get_session_schema()))
    }

    fn run_conversion<T>(&mut self, convert: impl FnOnce() -> T) -> T {
        self.serve_calls(convert)
    }

    fn prepare_plan(&mut self, translation: Translation) -> Result<NestedPlan> {
        self.connection.prepare_nested_plan(translation)
    }

    fn divide_plan(&mut self, plan: &NestedPlan) -> Result<Option<DividedQuery<NestedPlan>>> {
        self.connection.divide_nested_plan(plan)
    }

    fn recompile_plan(&mut self, plan: &NestedPlan) -> Result<NestedPlan> {
        self.connection.recompile_nested_plan(plan)
    }

    fn run_plan(
        &mut self,
        plan: &NestedPlan,
        (parameters, input_rows): (&[Value<'_>], Option<RowSet>),
        options: RunOptions,
    ) -> std::result::Result<StatementResult, FailedStatement> {
        let plan = self.connection.choose_idle_copy(plan)?;
        let initial_write_count = self.write_count;
        self.write_count += u64::from(plan.can_write());
        self.read_only_depth += usize::from(options.uses_outer_snapshot);
        let change_count = self.connection.handle.get_total_change_count();
        self.fetched_rows = input_rows.map(Into::into);
        let (record, added_depth) = (
            &self.context.task.environment.nested,
            usize::from(!options.uses_outer_snapshot),
        );
        if let Some(trees) = &mut record.borrow_mut().routine_trees {
            trees.push(plan.list_trees());
        }
        record.borrow_mut().volatile_depth += added_depth;
        let result = plan.run_exclusively(|| self.run_nested(&plan, parameters, options));
        record.borrow_mut().volatile_depth -= added_depth;
        self.fetched_rows = None;
        if plan.translation.is_definition
            || plan.can_write() && change_count != self.connection.handle.get_total_change_count()
        {
            self.context
                .task
                .environment
                .nested
                .borrow_mut()
                .write_count += 1;
        }
        self.read_only_depth -= usize::from(options.uses_outer_snapshot);
        // A callback's own error takes the place of SQLite's.
        let result = self.context.task.failure.take_error().map_or(result, Err);
        result.map_err(|error| FailedStatement {
            error: mark_copied_domain_error(error, &plan.translation),
            rows: plan.take_rows_before_error(),
            may_have_written: self.write_count != initial_write_count,
        })
    }

    fn take_cursor_locks(&mut self) -> Option<CursorLocks> {
        self.cursor_locks.take()
    }

    fn lock_cursor_row(&mut self, locks: &CursorLocks, index: usize) -> Result<bool> {
        self.lock_fetched_row(locks, index)
    }

    fn add_unfetched_writes(&mut self, required_count: u64) -> CursorId {
        self.cursor_count = self.cursor_count.wrapping_add(1) % CursorId::UNUSED.0;
        (self.unfetched_writes).add_cursor(CursorId(self.cursor_count), required_count);
        CursorId(self.cursor_count)
    }

    fn record_fetch(&mut self, cursor: CursorId, requested_count: u64) {
        self.unfetched_writes.record_fetch(cursor, requested_count);
    }

    fn begin_subtransaction(&mut self) -> Result<Subtransaction> {
        Subtransaction::begin(self)
    }

    fn commit_subtransaction(&mut self, subtransaction: Subtransaction) -> Result<()> {
        subtransaction.commit(self)
    }

    fn roll_back_subtransaction(
        &mut self,
        subtransaction: Subtransaction,
        error: SqlError,
    ) -> Result<SqlError> {
        subtransaction.roll_back(self, error)
    }

    fn is_in_transaction_block(&self) -> bool {
        (self.permission.as_ref()).is_some_and(|permission| !permission.is_autocommit)
    }

    fn get_calling_routines(&mut self) -> &mut Vec<CallingRoutine> {
        &mut self.calling_routines
    }

    fn push_settings(&mut self, settings: Settings) {
        let outer_settings = self.context.task.environment.settings.borrow().clone();
        self.outer_settings.push(outer_settings);
        self.replace_settings(settings);
    }

    fn pop_settings(&mut self) {
        if let Some(settings) = self.outer_settings.pop() {
            self.replace_settings(settings);
        }
    }

    fn send_notice(&mut self, level: NoticeLevel, notice: SqlError) {
        let environment = &self.context.task.environment;
        let min_level = match &*environment
            .settings
            .borrow()
            .get("client_min_messages")
            .unwrap_or("notice")
            .to_ascii_lowercase()
        {
            "error" => NoticeLevel::Info,
            "warning" => NoticeLevel::Warning,
            "notice" | "info" => NoticeLevel::Notice,
            "log" => NoticeLevel::Log,
            _ => NoticeLevel::Debug,
        };
        if level >= min_level {
            environment.nested.borrow_mut().add_notice(level, notice);
        }
    }
}
