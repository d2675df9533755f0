//! The plans of the statements that run inside another one.

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use tenure_plpgsql::{DividedQuery, RoutineCache, RunOptions, StatementResult};
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Execution, Settings};
use tenure_sql::routines::{FetchedCalls, LoadedTrigger, MemoryMeter, RowSet};
use tenure_sql::schema::{Namespace, Row, Schema};
use tenure_sql::{BOUND_PATH_ENTRY, SearchPath, Translation, Value};
use tenure_transaction::TreeId;

use super::{Connection, Plan};
use crate::sqlite::{Statement, StatementSnapshot, StepResult, SystemEnvironment};
use crate::task::with_current_task;
use crate::transaction::WriteTracker;

/// What a connection has loaded for routines since its schema last changed.
#[derive(Default)]
pub struct LoadedRoutines {
    pub programs: RoutineCache<NestedPlan>,
    /// By stored name, for each [`Namespace`].
    triggers: [HashMap<String, Rc<LoadedTrigger>>; 2],
}

/// A recursive routine needs one copy of a plan for each level at which that is running.
pub struct NestedPlan {
    copies: RefCell<Vec<Rc<Plan>>>,
}

fn get_or_compile(
    cell: &OnceCell<Rc<Plan>>,
    compile: impl FnOnce() -> Result<Plan, SqlError>,
) -> Result<Rc<Plan>, SqlError> {
    match cell.get() {
        Some(plan) => Ok(plan.clone()),
        None => compile().map(|plan| cell.get_or_init(|| plan.into()).clone()),
    }
}

impl Connection {
    pub fn get_session_schema(&self) -> Schema<'_> {
        Schema::new(self, &self.relations.schema).with_search_path(&self.search_path)
    }

    pub fn get_search_path(&self) -> &SearchPath {
        &self.search_path
    }

    pub fn set_search_path(&mut self, search_path: SearchPath) {
        (self.search_path, self.settings) = (search_path, None);
    }

    /// Replaces the path of a statement's translation with that of the routines that it calls.
    pub fn apply_execution_path(&mut self, settings: &Settings) {
        if settings.get(BOUND_PATH_ENTRY).is_some() {
            self.set_search_path(SearchPath::from_settings(settings));
        }
    }

    pub fn prepare_nested_plan(&self, translation: Translation) -> Result<NestedPlan, SqlError> {
        Ok(NestedPlan {
            copies: RefCell::new(vec![self.compile_translation(translation.into())?.into()]),
        })
    }

    /// Compiles both statements of the [`FetchedCalls`] of `plan`.
    pub fn divide_nested_plan(
        &self,
        plan: &NestedPlan,
    ) -> Result<Option<DividedQuery<NestedPlan>>, SqlError> {
        let plan = plan.copies.borrow()[0].clone();
        let divide_query = |calls: &FetchedCalls| {
            Ok(DividedQuery {
                input: self
                    .prepare_nested_plan(plan.translation.create_input_translation(calls))?,
                output: self
                    .prepare_nested_plan(plan.translation.create_output_translation(calls))?
                    .into(),
                calls: calls.clone(),
            })
        };
        plan.find_fetched_calls().map(divide_query).transpose()
    }

    pub fn recompile_nested_plan(&self, plan: &NestedPlan) -> Result<NestedPlan, SqlError> {
        let translation = Translation::clone(&plan.copies.borrow()[0].translation);
        (translation.fetched_calls.iter())
            .try_for_each(|it| it.check_schema(self.get_session_schema()))?;
        self.prepare_nested_plan(translation)
    }

    /// Compiles `sql`, which is in SQLite's dialect and accompanies `translation`.
    pub fn compile_own_statement(
        &self,
        translation: &Rc<Translation>,
        sql: &str,
    ) -> Result<Plan, SqlError> {
        Plan::compile(self, translation.clone(), Some(sql))
    }

    /// Returns the plan of the input of `calls`, which belongs to `plan`.
    pub fn prepare_input_plan(
        &self,
        plan: &Plan,
        calls: &FetchedCalls,
    ) -> Result<Rc<Plan>, SqlError> {
        get_or_compile(&plan.fetch_plans[0], || {
            self.compile_translation(plan.translation.create_input_translation(calls).into())
        })
    }

    /// Returns the plan of the output of `calls`, which belongs to `plan`.
    pub fn prepare_output_plan(
        &self,
        plan: &Plan,
        calls: &FetchedCalls,
    ) -> Result<Rc<Plan>, SqlError> {
        get_or_compile(&plan.fetch_plans[1], || {
            self.compile_own_statement(&plan.translation, &calls.output_sql)
        })
    }

    /// Returns a copy of `plan` that is not running.
    pub fn choose_idle_copy(&self, plan: &NestedPlan) -> Result<Rc<Plan>, SqlError> {
        let mut copies = plan.copies.borrow_mut();
        // The running ones are always the first.
        let index = copies.partition_point(|it| it.is_running.get());
        if index == copies.len() {
            let copy = self.compile_translation(copies[0].translation.clone())?;
            copies.push(copy.into());
        }
        self.update_nested_plan(&mut copies[index])?;
        Ok(copies[index].clone())
    }

    pub fn load_trigger(
        &mut self,
        namespace: Namespace,
        stored_name: &str,
    ) -> Result<Rc<LoadedTrigger>, SqlError> {
        if let Some(trigger) = self.routines.triggers[namespace as usize].get(stored_name) {
            return Ok(trigger.clone());
        }
        let trigger = Rc::new(
            self.get_session_schema()
                .load_trigger(namespace, stored_name)?,
        );
        self.routines.triggers[namespace as usize].insert(stored_name.to_owned(), trigger.clone());
        Ok(trigger)
    }
}

impl Plan {
    /// Returns whether other statements run as a part of this one.
    pub fn has_nested_statements(&self) -> bool {
        self.effects.calls_routine || self.translation.nested_use.is_some()
    }

    /// Returns whether its result can depend on the definition of a routine.
    pub fn uses_routine(&self) -> bool {
        self.has_nested_statements() || self.translation.has_inlined_call
    }

    /// Returns whether it must run exactly once and to its end, like a write, even if it is a query.
    pub fn may_have_nested_write(&self) -> bool {
        self.translation
            .nested_use
            .as_ref()
            .is_some_and(|it| it.has_volatile_call || !it.steps.is_empty())
    }

    /// Returns whether its own SQLite statement calls a routine, uses a sequence or notifies.
    pub fn has_own_call(&self) -> bool {
        self.program_use.calls_non_volatile_routine
            || self.program_use.may_call_volatile_routine()
            || self.effects.uses_sequence
            || self.effects.sends_notification
    }

    /// Returns whether it reads rows, and calls a routine that can read any table at its snapshot.
    pub fn has_reading_call_for_rows(&self) -> bool {
        self.program_use.calls_non_volatile_routine && self.program_use.opens_read_cursor
    }

    /// Returns how a cursor can make its calls at each fetch.
    pub fn find_fetched_calls(&self) -> Option<&FetchedCalls> {
        (self.translation.fetched_calls.as_deref())
            .filter(|it| !(it.requires_scan_order && self.program_use.has_sort))
    }

    /// Returns whether a subquery can follow a call in its only row, which its [`FetchedCalls`] would avoid.
    pub fn can_read_after_call(&self) -> bool {
        (self.find_fetched_calls()).is_some_and(|it| it.is_single_row && it.is_projection)
            && self.program_use.opens_read_cursor
            && self.effects.reads_main_database
    }

    /// Returns whether a rollback may have to undo it, even if its routines only read.
    pub fn can_write(&self) -> bool {
        !self.is_read_only
            || self.is_script()
            || self.translation.is_definition
            || self.translation.constraint_mode.is_some()
            || !self.steps.is_empty()
            || self.effects.sends_notification
    }

    /// Like [`Self::has_nested_statements`], but also for a call in a constraint, an index or a generated column.
    pub fn needs_snapshot(&self) -> bool {
        self.has_nested_statements()
            || self.program_use.calls_non_volatile_routine
            || self.program_use.may_call_volatile_routine()
    }

    pub fn calls_stable_routine(&self) -> bool {
        self.program_use.calls_stable_routine
    }

    /// Returns whether a function that it calls may write to its own target.
    pub fn allows_nested_target_write(&self) -> bool {
        (self.translation.nested_use.as_ref()).is_some_and(|it| it.has_volatile_call)
            || self.program_use.has_volatile_check
    }

    /// Returns whether it can read at its snapshot after a nested statement, or a routine that shares it after a write.
    pub fn needs_page_snapshot(&self) -> bool {
        self.needs_snapshot()
            && (!self.is_read_only
                || !self.steps.is_empty()
                || self.program_use.opens_read_cursor
                || self.program_use.calls_non_volatile_routine)
    }

    /// Applies until the next call.
    pub fn set_snapshot(&self, snapshot: StatementSnapshot) {
        if let Some(statement) = &self.statement {
            statement.borrow_mut().set_snapshot(snapshot);
        }
    }

    /// Makes its next run leave the actions of foreign keys and the `AFTER` triggers to [`Self::release_events`].
    pub fn hold_events(&self) {
        if let Some(statement) = &self.statement {
            statement.borrow_mut().hold_events();
        }
    }

    pub fn has_held_events(&self) -> bool {
        (self.statement.as_ref()).is_some_and(|it| it.borrow().has_held_events())
    }

    /// Follows [`Self::release_events`], and returns whether an action has caused a further one or a trigger.
    pub fn has_indirect_events(&self) -> bool {
        (self.statement.as_ref()).is_some_and(|it| it.borrow().has_indirect_events())
    }

    /// Runs the held events, unless the statement `is_undone`.
    pub fn release_events(&self, is_undone: bool) -> Result<(), SqlError> {
        (self.statement.iter()).try_for_each(|it| it.borrow_mut().release_events(is_undone))
    }

    /// Returns the trees that its own SQLite statement can use, unless some are unknown. It must not be running.
    pub fn list_trees(&self) -> Option<Vec<TreeId>> {
        (self.statement.as_ref()).map_or(Some(Vec::new()), |it| it.borrow().list_trees())
    }

    /// Keeps [`Connection::choose_idle_copy`] from returning it while `function` runs.
    pub fn run_exclusively<T>(&self, function: impl FnOnce() -> T) -> T {
        self.is_running.set(true);
        let output = function();
        self.is_running.set(false);
        output
    }

    pub fn list_parameter_values(&self, execution: &Execution) -> Result<Row, SqlError> {
        let mut values = Row::new();
        self.decode_parameters(execution, usize::MAX, &SystemEnvironment, |_, value| {
            values.push(value.clone().into_owned());
            Ok(())
        })?;
        Ok(values)
    }

    /// Runs its SQLite statement. The result counts the rows that it has produced.
    pub fn collect_rows(
        &self,
        parameters: &[Value<'_>],
        options: RunOptions,
    ) -> Result<StatementResult, SqlError> {
        let Some(statement) = &self.statement else {
            return Ok(StatementResult::default());
        };
        let max_row_count = if self.is_read_only {
            options.max_row_count
        } else {
            u64::MAX
        };
        let mut result = StatementResult::default();
        let mut tracker = (options.opens_cursor && self.is_read_only && self.steps.is_empty())
            .then(WriteTracker::start);
        let mut run_statement = |statement: &mut Statement| {
            for (index, value) in parameters
                .iter()
                .take(statement.get_parameter_count())
                .enumerate()
            {
                statement.bind_parameter(index, value)?;
            }
            while result.row_count < max_row_count && result.rows.get_size() <= options.max_size {
                let step = statement.step()?;
                (tracker.iter_mut()).for_each(|it| it.record_step(result.row_count + 1));
                if step == StepResult::Done {
                    break;
                }
                result.row_count += 1;
                if options.opens_cursor && !self.translation.locks.clauses.is_empty() {
                    with_current_task(|task| {
                        let state = &mut task.environment.inputs.borrow_mut().clause_state;
                        state.iter_mut().for_each(|it| it.finish_result_row());
                    });
                }
                if options.keeps_rows && result.row_count <= options.max_row_count {
                    let mut row = Row::with_capacity(self.columns.len());
                    // One large value can fill any number of columns.
                    let mut memory = MemoryMeter::default();
                    for index in 0..self.columns.len() {
                        let value = statement.get_value(index)?;
                        memory.add_size(value.get_size(), &SystemEnvironment)?;
                        row.push(value.into_owned());
                    }
                    drop(memory);
                    result.rows.push_row(row, &SystemEnvironment)?;
                }
            }
            Ok(())
        };
        let mut statement = statement.borrow_mut();
        let outcome = run_statement(&mut statement);
        statement.reset();
        if outcome.is_err() && self.is_running.get() {
            self.rows_before_error.set(std::mem::take(&mut result.rows));
        }
        let timing = self.translation.call_timing;
        result.required_count = tracker.map_or(0, |it| it.finish(timing, result.row_count, 1));
        outcome.map(|()| result)
    }

    /// Must follow a failure in [`Self::run_exclusively`].
    pub fn take_rows_before_error(&self) -> RowSet {
        self.rows_before_error.take()
    }
}
