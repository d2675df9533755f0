//! Serves the SQL functions through which a running statement starts a routine.

use std::rc::Rc;

use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::has_stack_for_routine;
use tenure_sql::routines::{
    BindingCheck, Callee, RoutineDefinition, RoutineRunner, RowSet, TriggerCall, TriggerOperation,
    TriggerOutcome,
};
use tenure_sql::{AdvisoryCall, Value};

use super::{NestedRunner, Result};
use crate::statement::sequences::{record_restarts, run_with_counters};

/// Precedes each start of the interpreter.
pub(super) fn check_stack() -> Result<()> {
    match has_stack_for_routine() {
        true => Ok(()),
        false => Err(SqlError::new(
            SqlState::STATEMENT_TOO_COMPLEX,
            "stack depth limit exceeded",
        )
        .with_hint("Check that the recursion of the function or trigger ends.")),
    }
}

impl RoutineRunner for NestedRunner<'_> {
    fn call_routine(
        &mut self,
        callee: Callee,
        arguments: &[Value<'_>],
        expands_result: bool,
    ) -> Result<RowSet> {
        check_stack()?;
        self.reset_poll_detection();
        let caller_count = self.callers.len();
        self.callers.extend(self.statement.plan.clone());
        let result = run_with_counters(&self.context.task, || {
            tenure_plpgsql::call_routine(self, callee, arguments, expands_result)
        });
        self.callers.truncate(caller_count);
        result
    }

    fn run_block(&mut self, body: &str) -> Result<()> {
        check_stack().and_then(|()| tenure_plpgsql::run_block(self, body))
    }

    fn check_routine(&mut self, definition_json: &str) -> Result<()> {
        tenure_plpgsql::check_routine(self, RoutineDefinition::from_json(definition_json)?)
    }

    fn check_bindings(&mut self, check_json: &str) -> Result<()> {
        let check = BindingCheck::from_json(check_json)?;
        tenure_plpgsql::Host::read_schema(self, |schema| check.verify(schema))
    }

    fn find_step_rows(&self, index: usize) -> Option<Rc<RowSet>> {
        self.statement
            .step_rows
            .iter()
            .find(|it| it.0 == index)
            .map(|it| it.1.clone())
    }

    fn acquire_advisory_lock(&mut self, call: AdvisoryCall, key: i64) -> Result<bool> {
        self.find_advisory_result(call, key)
    }

    fn fire_trigger(&mut self, call: TriggerCall<'_>) -> Result<TriggerOutcome> {
        if call.operation != TriggerOperation::Truncate {
            return self.handle_trigger_event(call);
        }
        record_restarts(self.context, &self.connection.handle)?;
        run_with_counters(&self.context.task, || self.handle_trigger_event(call))
    }

    fn announce_trigger(&mut self, call: TriggerCall<'_>) -> Result<()> {
        *self.statement.triggers.get_event_count(call) += 1;
        Ok(())
    }

    fn take_trigger_value(&mut self, index: usize) -> Value<'static> {
        self.trigger_row
            .get_mut(index)
            .map_or(Value::Null, |it| std::mem::replace(it, Value::Null))
    }

    fn get_trigger_depth(&self) -> usize {
        self.trigger_depth + self.connection.handle.count_running_actions()
    }
}
