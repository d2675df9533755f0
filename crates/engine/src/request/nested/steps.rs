//! Runs a statement with writes inside `WITH`. All of its parts read one snapshot, and only the first one that
//! reaches a row changes it. The actions and checks of foreign keys and the `AFTER` triggers follow the last part.

use std::rc::Rc;

use tenure_plpgsql::{RunOptions, StatementResult};
use tenure_sql::Value;

use super::{NestedRunner, Result};
use crate::connection::Plan;
use crate::request::scope::RequestContext;

/// Like [`Plan::collect_rows`], with a state of its own for the plan's locking clauses.
pub(super) fn collect_locked_rows(
    context: &RequestContext<'_>,
    plan: &Plan,
    parameters: &[Value<'_>],
    options: RunOptions,
) -> Result<StatementResult> {
    let (inputs, clauses) = (
        &context.task.environment.inputs,
        &plan.translation.locks.clauses,
    );
    let outer_state = inputs.borrow_mut().clause_state.take();
    if !clauses.is_empty() {
        inputs
            .borrow_mut()
            .clause_state
            .get_or_insert_default()
            .start_run(clauses);
    }
    let result = plan.collect_rows(parameters, options);
    inputs.borrow_mut().clause_state = outer_state;
    result
}

impl NestedRunner<'_> {
    pub(super) fn run_steps<T>(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value<'_>],
        run_main: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let handle = self.connection.handle.clone();
        self.postpone_triggers(|runner| {
            handle.postpone_key_checks(|| {
                let mut parts = Vec::new();
                let result = handle.track_statement_parts(|| {
                    runner.run_step_group(plan, parameters, false, &mut parts)?;
                    runner.start_part(plan, &mut parts)?;
                    let output = runner.serve_calls(run_main)?;
                    (runner.run_step_group(plan, parameters, true, &mut parts)).map(|()| output)
                });
                parts.iter().fold(result, |result, part| {
                    let is_undone = result.is_err();
                    let release_result = runner.serve_calls(|| part.release_events(is_undone));
                    result.and_then(|output| release_result.map(|()| output))
                })
            })
        })
    }

    fn run_step_group(
        &mut self,
        plan: &Plan,
        parameters: &[Value<'_>],
        follows_main_statement: bool,
        finished: &mut Vec<Rc<Plan>>,
    ) -> Result<()> {
        let (context, options) = (
            self.context,
            RunOptions {
                max_row_count: u64::MAX,
                keeps_rows: true,
                uses_outer_snapshot: true,
            },
        );
        for (step, step_plan) in plan.translation.get_steps().iter().zip(&plan.steps) {
            if step.follows_main_statement == follows_main_statement {
                self.start_part(step_plan, finished)?;
                step_plan.set_snapshot(self.statement.snapshot);
                let result = self
                    .serve_calls(|| collect_locked_rows(context, step_plan, parameters, options))?;
                self.statement
                    .step_rows
                    .push((step.index, result.rows.into()));
            }
        }
        Ok(())
    }

    fn start_part(&mut self, part: &Rc<Plan>, earlier_parts: &mut Vec<Rc<Plan>>) -> Result<()> {
        let mut written_tables = earlier_parts
            .iter()
            .flat_map(|it| &it.translation.written_table);
        written_tables.try_for_each(|table| self.check_isolation_of(&part.translation, table))?;
        self.check_reread_tables(&part.translation)?;
        let previous_table =
            (earlier_parts.last()).and_then(|it| it.translation.written_table.clone());
        self.connection.handle.start_statement_part(previous_table);
        part.hold_events();
        earlier_parts.push(part.clone());
        self.statement.plan = Some(part.clone());
        self.statement.snapshot_owner = Some(part.clone());
        Ok(())
    }
}
