//! Serves the interpreter.

use tenure_plpgsql::{Host, RoutineCache, RunOptions, StatementResult};
use tenure_protocol::statement::{NoticeLevel, Settings};
use tenure_protocol::{ErrorOrigin, SqlError};
use tenure_sql::schema::Schema;
use tenure_sql::{Environment, SearchPath, Translation, Value};

use super::{NestedRunner, Result};
use crate::connection::NestedPlan;
use crate::coroutine::run_undivided;
use crate::foreign_keys::DeferredPosition;
use crate::sequences::SequencePosition;
use crate::sqlite::{RawSubtransaction, SystemEnvironment};

pub struct Subtransaction {
    /// Has the positions in the buffer and in the pages.
    raw: RawSubtransaction,
    deferred_position: Option<DeferredPosition>,
    sequence_position: SequencePosition,
    channel_action_count: usize,
    schema_version: u64,
}

impl Host for NestedRunner<'_> {
    type Plan = NestedPlan;
    /// A query has nothing to undo.
    type Subtransaction = Option<Subtransaction>;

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

    fn run_plan(
        &mut self,
        plan: &NestedPlan,
        parameters: &[Value<'_>],
        options: RunOptions,
    ) -> Result<StatementResult> {
        let plan = self.connection.choose_idle_copy(plan)?;
        self.read_only_depth += usize::from(options.uses_outer_snapshot);
        let result = plan.run_exclusively(|| self.run_nested(&plan, parameters, options));
        self.read_only_depth -= usize::from(options.uses_outer_snapshot);
        // A callback's own error takes the place of SQLite's.
        self.context.task.failure.take_error().map_or(result, Err)
    }

    fn begin_subtransaction(&mut self) -> Result<Option<Subtransaction>> {
        let handle = &self.connection.handle;
        if self.permission.is_none() || self.read_only_depth > 0 || handle.is_autocommit() {
            return Ok(None);
        }
        Ok(Some(Subtransaction {
            raw: handle.begin_subtransaction()?,
            deferred_position: handle.use_deferred_checks(|checks| checks.get_position()),
            sequence_position: self
                .context
                .get_sequences()
                .save_nested_position(self.context.session),
            channel_action_count: self
                .context
                .task
                .environment
                .channel_actions
                .borrow()
                .as_ref()
                .map_or(0, |it| it.len()),
            schema_version: self.get_schema_version(),
        }))
    }

    fn commit_subtransaction(&mut self, subtransaction: Option<Subtransaction>) -> Result<()> {
        subtransaction.map_or(Ok(()), |it| {
            self.connection
                .handle
                .end_subtransaction(it.raw, false, false)
        })
    }

    fn roll_back_subtransaction(
        &mut self,
        subtransaction: Option<Subtransaction>,
        error: SqlError,
    ) -> Result<SqlError> {
        let task = &self.context.task;
        let error = self
            .connection
            .get_session_schema()
            .insert_type_names(task.failure.take_error().unwrap_or(error));
        // A handler might have caught `error`, so an interrupt that prevents this takes its place.
        let check_interrupt = || match error.get_origin() {
            ErrorOrigin::Tenure => Ok(()),
            _ => task.check_interrupt(),
        };
        if let Some(Subtransaction {
            raw,
            deferred_position,
            sequence_position,
            channel_action_count,
            schema_version,
        }) = subtransaction
        {
            let (handle, has_schema_change) = (
                &self.connection.handle,
                schema_version != self.get_schema_version(),
            );
            if handle
                .end_subtransaction(raw, true, has_schema_change)
                .is_err()
            {
                check_interrupt()?;
                return Err(error);
            }
            deferred_position.and_then(|position| {
                handle.use_deferred_checks(|checks| checks.roll_back_to(&position))
            });
            self.context
                .get_sequences()
                .roll_back_to(self.context.session, sequence_position);
            task.environment
                .channel_actions
                .borrow_mut()
                .iter_mut()
                .for_each(|it| it.truncate(channel_action_count));
            if has_schema_change {
                self.connection.clear_plans();
            }
        }
        check_interrupt()?;
        match task.has_deferred_miss() || self.connection.handle.must_repeat_at_head(&error) {
            true => Err(error.with_origin(ErrorOrigin::Tenure)),
            false => Ok(error),
        }
    }

    fn replace_settings(&mut self, settings: Settings) {
        self.connection
            .set_search_path(SearchPath::from_settings(&settings));
        self.context.task.environment.settings.replace(settings);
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
