//! Decides when the function of a trigger runs. SQLite has already ordered the events of one of its statements.

use std::borrow::Cow;

use tenure_plpgsql::{TriggerEvent, call_trigger};
use tenure_protocol::statement::Settings;
use tenure_sql::routines::{
    LoadedTrigger, TriggerCall, TriggerOperation, TriggerOutcome, TriggerTiming,
};
use tenure_sql::schema::{ConstraintMode, Row};
use tenure_sql::{ParameterSource, Value};

use super::calls::check_stack;
use super::{NestedRunner, Result};
use crate::foreign_keys::{CheckKind, DeferredChecks, KeyDescription, TRIGGER_INDEX};
use crate::sqlite::SystemEnvironment;

/// The triggers of one statement.
#[derive(Default)]
pub(super) struct TriggerState {
    /// A statement trigger fires once, although the action of a foreign key is one of SQLite's statements for each
    /// row. This counts the past events of a `BEFORE` trigger, and the queued ones of an `AFTER` trigger.
    event_counts: Vec<(String, TriggerOperation, usize)>,
    /// The statement has several parts, and has therefore postponed the checks of foreign keys.
    pub postpones_checks: bool,
    pub has_after_event: bool,
}

impl TriggerState {
    pub fn get_event_count(&mut self, call: TriggerCall<'_>) -> &mut usize {
        let counts = &mut self.event_counts;
        let index = counts
            .iter()
            .position(|it| it.0 == call.stored_name && it.1 == call.operation)
            .unwrap_or(counts.len());
        if index == counts.len() {
            counts.push((call.stored_name.to_owned(), call.operation, 0));
        }
        &mut counts[index].2
    }

    /// Returns whether `call` is the first event of a `BEFORE` statement trigger, or the last of an `AFTER` one.
    fn count_event(&mut self, call: TriggerCall<'_>, timing: TriggerTiming) -> bool {
        let count = self.get_event_count(call);
        match timing {
            TriggerTiming::After => std::mem::replace(count, count.saturating_sub(1)) <= 1,
            _ => std::mem::replace(count, 1) == 0,
        }
    }
}

fn describe_trigger<'a>(trigger: &'a LoadedTrigger, stored_name: &'a str) -> KeyDescription<'a> {
    KeyDescription {
        signature: stored_name.into(),
        table_name: Cow::Borrowed(&trigger.stored_table_name),
        name: Some(Cow::Borrowed(&trigger.definition.name)),
        index: TRIGGER_INDEX,
        is_deferrable: true,
        is_initially_deferred: trigger.definition.is_initially_deferred,
    }
}

impl NestedRunner<'_> {
    pub(super) fn handle_trigger_event(&mut self, call: TriggerCall<'_>) -> Result<TriggerOutcome> {
        let trigger = self
            .connection
            .load_trigger(call.namespace, call.stored_name)?;
        let (definition, state) = (&trigger.definition, &mut self.statement.triggers);
        // A trigger in SQLite's syntax and a conflict clause cause other events in the same program.
        let is_copy = call.operation == TriggerOperation::Insert
            && (self.statement.plan.as_ref())
                .filter(|it| it.translation.parameter_source == ParameterSource::CopyRows)
                .and_then(|it| it.translation.written_table.as_ref())
                .is_some_and(|(namespace, name)| {
                    *namespace == call.namespace
                        && name.eq_ignore_ascii_case(&trigger.stored_table_name)
                });
        state.has_after_event |= definition.timing == TriggerTiming::After;
        if is_copy && !definition.is_for_each_row {
            // `copy.rs` fires them once.
            return Ok(TriggerOutcome::Unchanged);
        } else if is_copy && definition.timing == TriggerTiming::After {
            (self.connection.handle)
                .use_deferred_checks(|checks| checks.record_copy_event(call))
                .transpose()?;
        } else if definition.timing == TriggerTiming::After && state.postpones_checks {
            state.postpones_checks = false;
            let outcome = (self.connection.handle.clone())
                .resume_key_checks(|| self.handle_trigger_event(call));
            self.statement.triggers.postpones_checks = true;
            return outcome;
        } else if (definition.is_for_each_row || state.count_event(call, definition.timing))
            && !self.try_defer_event(&trigger, call)?
        {
            return self.run_trigger(&trigger, call);
        }
        Ok(TriggerOutcome::Unchanged)
    }

    fn run_trigger(
        &mut self,
        trigger: &LoadedTrigger,
        call: TriggerCall<'_>,
    ) -> Result<TriggerOutcome> {
        check_stack()?;
        self.reset_poll_detection();
        if trigger.definition.timing == TriggerTiming::After {
            let mut sequences = self.context.task.environment.sequences.borrow_mut();
            sequences
                .iter_mut()
                .for_each(|it| it.read_order.restore_order());
        }
        let copy_row =
            |values: &[Value<'_>]| Row::from_iter(values.iter().map(|it| it.clone().into_owned()));
        let [old_values, new_values] = trigger.split_rows(call)?;
        if let Some(values) = new_values {
            self.serve_calls(|| trigger.check_domains(old_values, values, &SystemEnvironment))?;
        }
        if trigger.has_search_function() {
            let statement =
                (self.statement.plan.as_ref()).and_then(|it| it.translation.statements.last());
            let rows = [old_values, new_values];
            self.trigger_row = trigger.run_search_function(
                rows,
                statement.map_or("", |it| it),
                &SystemEnvironment,
            )?;
            return Ok(TriggerOutcome::Changed);
        }
        let event = TriggerEvent {
            trigger,
            operation: call.operation,
            old_row: old_values.map(copy_row),
            new_row: new_values.map(copy_row),
        };
        // A trigger sees what its statement has written so far.
        let outer_state = std::mem::take(&mut self.statement);
        self.trigger_depth += 1;
        let result = call_trigger(self, event);
        self.trigger_depth -= 1;
        self.statement = outer_state;
        Ok(match result? {
            None => TriggerOutcome::Skipped,
            Some(row) if new_values.is_none_or(|values| values == row) => TriggerOutcome::Unchanged,
            Some(row) => {
                self.trigger_row = row;
                TriggerOutcome::Changed
            }
        })
    }

    /// A `COMMIT` has no settings, so the event keeps those of the client's statement. If they change, the gateway
    /// sends `SET CONSTRAINTS` first.
    fn try_defer_event(&mut self, trigger: &LoadedTrigger, call: TriggerCall<'_>) -> Result<bool> {
        if !trigger.definition.is_deferrable {
            return Ok(false);
        }
        let description = describe_trigger(trigger, call.stored_name);
        let result = self.connection.handle.use_deferred_checks(|checks| {
            if !checks.is_deferred(&description, CheckKind::Deferrable) {
                return Ok(false);
            }
            let mut event = call.to_row();
            let current_settings = self.context.task.environment.settings.borrow();
            let settings = self.outer_settings.first().unwrap_or(&current_settings);
            event.push(Value::Blob(settings.0.to_vec().into()));
            drop(current_settings);
            checks
                .record_trigger_event(&description, &event)
                .map(|()| true)
        });
        result.unwrap_or(Ok(false))
    }

    /// Fires the deferred triggers that `mode` makes immediate, or without it all, and then those that they defer.
    fn fire_deferred_triggers(&mut self, mode: Option<&ConstraintMode>) -> Result<()> {
        let (handle, settings) = (
            self.connection.handle.clone(),
            self.context.task.environment.settings.borrow().clone(),
        );
        while let Some(events) = handle
            .use_deferred_checks(|checks| checks.take_trigger_events(mode))
            .transpose()?
            .filter(|it| !it.is_empty())
        {
            for mut event in events {
                if let Some(Value::Blob(own_settings)) = event.pop()
                    && settings.0.is_empty()
                {
                    self.replace_settings(Settings(own_settings.into_owned().into()));
                }
                let call = TriggerCall::parse(&event)?;
                let result = self
                    .connection
                    .load_trigger(call.namespace, call.stored_name)
                    .and_then(|it| self.run_trigger(&it, call));
                self.replace_settings(settings.clone());
                result?;
            }
        }
        Ok(())
    }

    /// Follows an autocommit statement.
    pub fn fire_commit_triggers(&mut self, checks: &mut DeferredChecks) -> Result<()> {
        self.connection
            .handle
            .clone()
            .collect_deferred_checks(checks, || self.fire_deferred_triggers(None))
    }

    /// Runs `SET CONSTRAINTS`.
    pub fn set_constraint_mode(&mut self, mode: &ConstraintMode) -> Result<()> {
        self.fire_deferred_triggers(Some(mode))?;
        let handle = &self.connection.handle;
        handle
            .use_deferred_checks(|checks| checks.set_mode(&**handle, mode))
            .unwrap_or(Ok(()))
    }
}
