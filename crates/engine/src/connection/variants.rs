//! The plans of one statement for different estimates.
//!
//! A statement's *generic* plan assumes average values for its parameters. If the planner has asked a question whose
//! answer depends on them, each execution answers it for its own values, and gets a *variant* that was compiled for
//! similar estimates and the same assumptions.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Execution, Format, SessionState, TypeOid};
use tenure_sql::{
    Literals, ParameterSource, PlanEstimates, Translation, Value, decode_parameter, oid,
};

use super::{Connection, Plan};
use crate::statistics::{
    Answers, EstimateEnvironment, MAX_VALUE_SIZE, Parameters, PlanBasis, UnknownParameters,
};
use crate::task::{Task, with_current_task};

const MAX_VARIANT_COUNT: usize = 16;
/// The literals of a longer statement count as unknown.
const MAX_LITERAL_SQL_SIZE: usize = 8 << 10;

pub(super) struct Variant {
    answers: Answers,
    /// `None` is the generic plan.
    plan: Option<Rc<Plan>>,
}

/// The parameters of one execution.
struct BoundParameters<'a> {
    translation: &'a Translation,
    execution: &'a Execution,
}

impl Parameters for BoundParameters<'_> {
    /// Returns `None` for a value that is long, or that only the session can decode.
    fn estimate_value(&self, index: usize) -> Option<Value<'static>> {
        let Self {
            translation,
            execution,
        } = self;
        let types = &translation.parameter_types;
        match translation.parameter_source {
            ParameterSource::Client => {
                let data = execution.parameters.get(index)?.as_deref();
                data.is_none_or(|it| it.len() <= MAX_VALUE_SIZE)
                    .then_some(())?;
                let format = Format::select(&execution.parameter_formats, index);
                let value =
                    decode_parameter(*types.get(index)?, format, data, &EstimateEnvironment);
                value.ok().map(Value::into_owned)
            }
            ParameterSource::Literals if execution.sql.len() <= MAX_LITERAL_SQL_SIZE => {
                let literals = Literals::read(&execution.sql, translation)?;
                let value = literals
                    .convert_literals(types, &EstimateEnvironment)
                    .nth(index)?;
                value.ok().map(Value::into_owned)
            }
            ParameterSource::Literals | ParameterSource::CopyRows => None,
        }
    }

    /// The decoding of any other type may depend on the session.
    fn find_exact_value(&self, index: usize) -> Option<Value<'static>> {
        const TYPES: [TypeOid; 6] = [
            oid::BOOL,
            oid::INT2,
            oid::INT4,
            oid::INT8,
            oid::TEXT,
            oid::VARCHAR,
        ];
        TYPES
            .contains(self.translation.parameter_types.get(index)?)
            .then(|| self.estimate_value(index))?
    }

    fn is_null(&self, index: usize) -> Option<bool> {
        let has_parameters = self.translation.parameter_source == ParameterSource::Client;
        (self.execution.parameters.get(index))
            .filter(|_| has_parameters)
            .map(Option::is_none)
    }
}

impl Plan {
    /// Returns whether the statistics of one of its tables have changed since its compilation.
    pub(super) fn is_outdated(&self) -> bool {
        self.basis.as_deref().is_some_and(PlanBasis::is_outdated)
            || self.steps.iter().any(|it| it.is_outdated())
    }

    /// Returns `None` if no estimate can change its plan.
    pub fn get_estimates(&self) -> Option<&PlanEstimates> {
        self.basis.as_ref().map(|it| &it.estimates)
    }

    /// Returns the plan for the values of `execution`, or else the answers for which one must be compiled.
    fn find_variant(
        self: Rc<Self>,
        execution: &Execution,
    ) -> Result<Rc<Self>, (Rc<Self>, Answers)> {
        let Some(basis) = self.basis.as_ref().filter(|it| !it.questions.is_empty()) else {
            return Ok(self);
        };
        let answers = basis.answer_questions(&BoundParameters {
            translation: &self.translation,
            execution,
        });
        let mut variants = self.variants.borrow_mut();
        if variants.is_empty() {
            variants.push(Variant {
                answers: basis.answer_questions(&UnknownParameters),
                plan: None,
            });
        }
        let is_suitable = |it: &Variant| {
            basis.are_compatible(&it.answers, &answers)
                && it.plan.as_ref().is_none_or(|plan| plan.is_reusable())
        };
        let Some(index) = variants.iter().position(is_suitable) else {
            drop(variants);
            return Err((self, answers));
        };
        // The last one is replaced first, and the generic plan stays at the front.
        if index > 1 {
            variants[1..=index].rotate_right(1);
        }
        Ok(variants[index.min(1)]
            .plan
            .clone()
            .unwrap_or_else(|| self.clone()))
    }

    /// Returns this plan or a variant, if it has `estimates` and is not running.
    fn find_with_estimates(self: &Rc<Self>, estimates: &PlanEstimates) -> Option<Rc<Self>> {
        let variants = self.variants.borrow();
        let mut plans = [self]
            .into_iter()
            .chain(variants.iter().filter_map(|it| it.plan.as_ref()));
        plans
            .find(|it| it.get_estimates().is_none_or(|it| it == estimates) && !it.is_running.get())
            .cloned()
    }

    pub(super) fn copy_translation(&self, estimates: Option<PlanEstimates>) -> Translation {
        let mut translation = Translation::clone(&self.translation);
        translation.estimates = estimates;
        translation
    }
}

impl Connection {
    /// Returns the plan that [`Self::prepare_plan`] and [`Self::choose_variant`] would, if that needs no compilation.
    pub fn find_execution_plan(
        &mut self,
        state: &SessionState,
        execution: &Execution,
    ) -> Option<Rc<Plan>> {
        let plan = self.find_cached_plan(
            state,
            &execution.sql,
            &execution.parameter_types,
            &execution.settings,
        )?;
        plan.find_variant(execution).ok()
    }

    /// `plan` is the generic plan of `execution`.
    pub async fn choose_variant(
        &mut self,
        task: &Task,
        plan: Rc<Plan>,
        execution: &Execution,
    ) -> Result<Rc<Plan>, SqlError> {
        let (plan, answers) = match plan.find_variant(execution) {
            Ok(variant) => return Ok(variant),
            Err(miss) => miss,
        };
        let compile = |connection: &mut Self| {
            let parameters = BoundParameters {
                translation: &plan.translation,
                execution,
            };
            let questions = plan.basis.as_ref().map_or(&[][..], |it| &it.questions);
            let sql = plan.translation.statements.first().map(String::as_str);
            Plan::compile_unchecked(
                connection,
                plan.translation.clone(),
                sql,
                (&parameters, questions),
            )
            .map(Rc::new)
        };
        let variant = Box::pin(self.run(task, compile)).await?;
        let mut variants = plan.variants.borrow_mut();
        variants.truncate(MAX_VARIANT_COUNT);
        variants.insert(
            1,
            Variant {
                answers,
                plan: Some(variant.clone()),
            },
        );
        Ok(variant)
    }

    /// Returns the plan that the statement of `plan` has with `estimates`. Runs on a coroutine.
    pub fn repeat_plan(
        &self,
        plan: &Rc<Plan>,
        estimates: PlanEstimates,
    ) -> Result<Rc<Plan>, SqlError> {
        match plan.find_with_estimates(&estimates) {
            Some(plan) => Ok(plan),
            None => (self.compile_translation(plan.copy_translation(Some(estimates)).into()))
                .map(Rc::new),
        }
    }

    /// Replaces `plan`, which belongs to a routine and is not running, if it is outdated. Inside a query, which may be
    /// repeated, a statement keeps its first estimates instead. Runs on a coroutine.
    pub(super) fn update_nested_plan(&self, plan: &mut Rc<Plan>) -> Result<(), SqlError> {
        let (Some(_), hash) = (plan.get_estimates(), plan.statement_hash) else {
            return Ok(());
        };
        let is_in_query = with_current_task(|task| !task.progress.is_writing.get()) == Some(true);
        let find_estimates = |task: &Task| task.environment.inputs.borrow().estimates.find(hash);
        if let Some(estimates) = with_current_task(find_estimates)
            .flatten()
            .filter(|_| is_in_query)
        {
            *plan = self.repeat_plan(plan, estimates)?;
            return Ok(());
        } else if plan.is_outdated() || plan.translation.estimates.is_some() {
            *plan = self
                .compile_translation(plan.copy_translation(None).into())?
                .into();
        }
        if let Some(estimates) = plan.get_estimates().filter(|_| is_in_query) {
            with_current_task(|task| {
                task.environment
                    .inputs
                    .borrow_mut()
                    .estimates
                    .pin(hash, estimates)
            });
        }
        Ok(())
    }
}
