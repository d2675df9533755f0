//! Runs a statement with writes inside `WITH`. All of its parts read one snapshot, and only the first one that
//! reaches a row changes it. The actions and checks of foreign keys and the `AFTER` triggers follow the last part.

use std::rc::Rc;

use tenure_plpgsql::{RunOptions, StatementResult};
use tenure_sql::Value;
use tenure_sql::routines::{EARLIER_CHANGE_FUNCTION, create_unsupported_error};
use tenure_sql::schema::Namespace;

use super::{NestedRunner, Result};
use crate::connection::Plan;
use crate::row_state::clause_state::ClauseState;
use crate::statement::scope::RequestContext;

pub(super) const STEP_OPTIONS: RunOptions = RunOptions {
    max_row_count: u64::MAX,
    max_size: usize::MAX,
    keeps_rows: true,
    uses_outer_snapshot: true,
    opens_cursor: false,
};

/// Like [`Plan::collect_rows`], with a state of its own for the plan's locking clauses, which it also returns.
/// `is_locked_at_fetch` is true if the fetches of the cursor that it opens can lock their rows.
pub(super) fn collect_locked_rows(
    context: &RequestContext<'_>,
    plan: &Plan,
    parameters: &[Value<'_>],
    options: RunOptions,
    is_locked_at_fetch: bool,
) -> (Result<StatementResult>, Option<Box<ClauseState>>) {
    let (inputs, clauses) = (
        &context.task.environment.inputs,
        &plan.translation.locks.clauses,
    );
    let outer_state = inputs.borrow_mut().clause_state.take();
    if !clauses.is_empty() {
        let mut state = Box::<ClauseState>::default();
        state.start_run(clauses);
        // A write runs to its end at the first fetch in PostgreSQL too.
        if options.opens_cursor && plan.is_read_only {
            state.locked_rows = Some(Vec::new());
            // A call above the clause relies on its lock.
            state.defers_locks = is_locked_at_fetch
                && plan.steps.is_empty()
                && state.can_defer_locks()
                && (state.can_omit_row() || !plan.has_own_call());
        }
        inputs.borrow_mut().clause_state = Some(state);
    }
    let result = plan.collect_rows(parameters, options);
    (
        result,
        std::mem::replace(&mut inputs.borrow_mut().clause_state, outer_state),
    )
}

/// Yields the target of each part of `plan` in the order of their execution, if that part asks for earlier changes.
fn list_checked_targets(plan: &Plan) -> impl Iterator<Item = Option<&(Namespace, String)>> {
    let iter_steps = |follows_main_statement| {
        (plan.translation.get_steps().iter())
            .filter(move |it| it.follows_main_statement == follows_main_statement)
            .map(|it| &it.translation)
    };
    let parts = iter_steps(false)
        .chain([&*plan.translation])
        .chain(iter_steps(true));
    parts.map(|part| {
        let has_check = (part.statements.iter()).any(|it| it.contains(EARLIER_CHANGE_FUNCTION));
        part.written_table.as_ref().filter(|_| has_check)
    })
}

impl NestedRunner<'_> {
    pub(super) fn run_steps<T>(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value<'_>],
        run_main: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.with_depth += 1;
        let handle = self.connection.handle.clone();
        self.statement.triggers.postpones_checks =
            handle.use_deferred_checks(|it| it.defers_all()) == Some(false);
        let result = handle.postpone_key_checks(|| {
            let (mut parts, mut is_out_of_order) = (Vec::new(), false);
            let mut result = handle.track_statement_parts(list_checked_targets(plan), || {
                self.run_step_group(plan, parameters, false, &mut parts)?;
                self.start_part(plan, &mut parts);
                let output = self.serve_calls(run_main)?;
                (self.run_step_group(plan, parameters, true, &mut parts)).map(|()| output)
            });
            let mut has_indirect_events = false;
            for part in &parts {
                // PostgreSQL runs the events that an action causes after those of the later parts.
                is_out_of_order |= has_indirect_events && part.has_held_events();
                let is_undone = result.is_err();
                let release_result = self.serve_calls(|| part.release_events(is_undone));
                result = result.and_then(|output| release_result.map(|()| output));
                has_indirect_events |= part.has_indirect_events();
            }
            if result.is_ok() && is_out_of_order && self.statement.triggers.has_after_event {
                let feature = "an AFTER trigger among writes inside WITH, if a foreign key's action in one causes \
                    a further action or a trigger, and a later one has an action, a check or a trigger,";
                return Err(create_unsupported_error(feature, "Use separate statements."));
            }
            result
        });
        self.with_depth -= 1;
        result
    }

    fn run_step_group(
        &mut self,
        plan: &Plan,
        parameters: &[Value<'_>],
        follows_main_statement: bool,
        finished: &mut Vec<Rc<Plan>>,
    ) -> Result<()> {
        let context = self.context;
        for (step, step_plan) in plan.translation.get_steps().iter().zip(&plan.steps) {
            if step.follows_main_statement == follows_main_statement {
                self.start_part(step_plan, finished);
                step_plan.set_snapshot(self.statement.snapshot);
                let result = self.serve_calls(|| {
                    collect_locked_rows(context, step_plan, parameters, STEP_OPTIONS, false).0
                })?;
                self.statement
                    .step_rows
                    .push((step.index, result.rows.into()));
            }
        }
        Ok(())
    }

    fn start_part(&mut self, part: &Rc<Plan>, earlier_parts: &mut Vec<Rc<Plan>>) {
        (self.connection.handle).start_statement_part(earlier_parts.len());
        part.hold_events();
        earlier_parts.push(part.clone());
        self.statement.plan = Some(part.clone());
    }
}
