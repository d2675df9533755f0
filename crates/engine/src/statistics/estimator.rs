//! Answers the questions of SQLite's planner during one compilation.
//!
//! The answers are all that a plan has from the statistics and from the values of its parameters. So they are enough to
//! compile the same plan again: on a worker, or for a cursor that starts again, even on another writer.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tenure_sql::{PlanEstimates, Value};
use tenure_transaction::{FieldFormat, Key, KeyValue, TreeId};

use super::distribution::{Distribution, SampledKey};
use super::operand::{Operand, Parameters};
use super::table::Subject;
use super::{OutdatedFlag, StatisticsStore};

/// Ten times the binary logarithm of a number of rows, like SQLite's `LogEst`.
pub type LogEstimate = i16;

const MAX_ESTIMATE: LogEstimate = 400;
/// A plan serves the values whose estimates are within this distance of its own: a factor of 5.
const MAX_DISTANCE: LogEstimate = 23;
const MAX_FACTOR: f32 = 5.0;
/// Smaller estimates lead to the same plan: 8 rows.
const MIN_RELEVANT_ESTIMATE: LogEstimate = 30;
/// Each execution of the plan evaluates them.
const MAX_SENSITIVE_QUESTION_COUNT: usize = 24;
/// A routine can run any number of different statements.
const MAX_PINNED_PLAN_COUNT: usize = 256;

pub struct Field {
    pub operand: Operand,
    pub format: FieldFormat,
}

pub struct Bound {
    pub operand: Operand,
    pub is_inclusive: bool,
}

/// Its answer is a number of rows.
pub enum Question {
    /// The rows that share a prefix of so many fields, on average.
    Average(usize),
    Equal(Vec<Field>),
    /// The rows whose first field is within a lower and an upper bound. A lower bound is at least an exclusive NULL.
    Range(Bound, Option<Bound>, FieldFormat),
    /// The value of a `LIMIT`.
    Limit(Operand),
    /// Its answer is [`Distribution::clustering_percent`] instead.
    Clustering,
    /// The result of `IS NULL` on the parameter at this index if the value is NULL, and otherwise that of `=`. The answer
    /// is 0 for false, 1 for true and 2 for NULL. A plan with such an answer is wrong for values with another.
    Assumption(usize, Value<'static>),
}

#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub table: &'a str,
    pub root: TreeId,
    pub subject: Subject,
}

/// A question whose answer depends on the values of parameters.
pub struct SensitiveQuestion {
    hash: u64,
    question: Question,
    distribution: Option<Rc<Distribution>>,
}

/// One for each [`SensitiveQuestion`] of a plan.
#[derive(Default, PartialEq)]
pub struct Answers(SmallVec<[Option<LogEstimate>; 4]>);

pub enum EstimateSource<'a> {
    /// With the questions of the generic plan. Executions check no other assumption, so any other has no answer.
    Statistics(
        &'a StatisticsStore,
        &'a dyn Parameters,
        &'a [SensitiveQuestion],
    ),
    Recorded(PlanEstimates),
}

pub struct Estimator<'a> {
    source: EstimateSource<'a>,
    /// By the hash of the question.
    answers: RefCell<BTreeMap<u64, Option<LogEstimate>>>,
    has_question: Cell<bool>,
    flags: RefCell<Vec<OutdatedFlag>>,
    questions: RefCell<Vec<SensitiveQuestion>>,
}

/// What a plan has used of the statistics.
pub struct PlanBasis {
    pub estimates: PlanEstimates,
    /// One for each table whose current statistics it has used.
    flags: Vec<OutdatedFlag>,
    pub questions: Vec<SensitiveQuestion>,
}

/// The estimates of the plans that have produced the rows of a query: its own, and those of its routines.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PinnedEstimates {
    pub query: Option<PlanEstimates>,
    /// By the hash of a routine's statement.
    plans: Vec<(u64, PlanEstimates)>,
    /// The query has started in a cluster version without statistics.
    pub has_no_statistics: bool,
}

fn convert_to_estimate(row_count: f32) -> LogEstimate {
    ((10.0 * row_count.max(1.0).log2()).round() as LogEstimate).min(MAX_ESTIMATE)
}

fn convert_value<'a>(value: &'a Value<'_>) -> KeyValue<'a> {
    match value {
        Value::Null => KeyValue::Null,
        Value::Integer(integer) => KeyValue::Integer(*integer),
        Value::Real(real) => KeyValue::Real(*real),
        Value::Text(text) => KeyValue::Text(text.as_bytes()),
        Value::Blob(blob) => KeyValue::Blob(blob),
    }
}

impl Bound {
    /// Returns the first key of the range if `is_start`, and otherwise the first after it.
    fn encode(
        &self,
        format: FieldFormat,
        is_start: bool,
        parameters: &dyn Parameters,
    ) -> Option<Key> {
        let value = self.operand.evaluate(parameters)?;
        let key = Key::from(SampledKey::new([convert_value(&value)], &[format]).get_bytes());
        Some(if is_start == self.is_inclusive {
            key
        } else {
            key.to_prefix_end()
        })
    }
}

impl Question {
    fn answer(
        &self,
        distribution: Option<&Distribution>,
        parameters: &dyn Parameters,
    ) -> Option<LogEstimate> {
        let row_count = match self {
            Self::Average(field_count) => distribution?.estimate_average(*field_count)?,
            Self::Equal(fields) => {
                let values: SmallVec<[_; 2]> = fields
                    .iter()
                    .map(|it| it.operand.evaluate(parameters))
                    .collect::<Option<_>>()?;
                let formats = SmallVec::<[_; 2]>::from_iter(fields.iter().map(|it| it.format));
                distribution?
                    .estimate_equal(&SampledKey::new(values.iter().map(convert_value), &formats))?
            }
            Self::Range(lower, upper, format) => {
                let is_ascending = !format.is_descending;
                let lower = lower.encode(*format, is_ascending, parameters)?;
                let upper = match upper {
                    Some(bound) => bound.encode(*format, !is_ascending, parameters)?,
                    None if is_ascending => Key::default().to_prefix_end(),
                    None => Key::default(),
                };
                let (start, end) = if is_ascending {
                    (lower, upper)
                } else {
                    (upper, lower)
                };
                distribution?.estimate_range(&start, &end)?
            }
            Self::Limit(operand) => match operand.evaluate(parameters)? {
                Value::Integer(limit @ 0..) => limit as f32,
                _ => return None,
            },
            Self::Assumption(index, Value::Null) => {
                return parameters.is_null(*index).map(Into::into);
            }
            Self::Assumption(index, literal) => {
                return match (parameters.find_exact_value(*index)?, literal) {
                    (Value::Null, _) => Some(2),
                    (Value::Integer(left), Value::Integer(right)) => Some((left == *right).into()),
                    (Value::Text(left), Value::Text(right)) => Some((left == *right).into()),
                    _ => None,
                };
            }
            Self::Clustering => return distribution?.clustering_percent.map(Into::into),
        };
        Some(convert_to_estimate(row_count))
    }

    fn is_assumption(&self) -> bool {
        matches!(self, Self::Assumption(..))
    }

    fn is_sensitive(&self, distribution: Option<&Distribution>) -> bool {
        match self {
            Self::Average(_) | Self::Clustering => false,
            Self::Equal(fields) => {
                fields.iter().any(|it| it.operand.has_parameter())
                    && distribution.is_some_and(|it| it.is_skewed(fields.len(), MAX_FACTOR))
            }
            Self::Range(lower, upper, _) => {
                [lower]
                    .into_iter()
                    .chain(upper)
                    .any(|it| it.operand.has_parameter())
                    && distribution.is_some_and(|it| it.estimate_range(&[], &[]).is_some())
            }
            Self::Limit(operand) => operand.has_parameter(),
            Self::Assumption(..) => true,
        }
    }
}

impl Hash for Question {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Average(field_count) => (0_u8, field_count).hash(state),
            Self::Equal(fields) => fields.iter().for_each(|it| (1_u8, &it.operand).hash(state)),
            Self::Range(lower, upper, _) => ([lower].into_iter().chain(upper))
                .for_each(|it| (2_u8, &it.operand, it.is_inclusive).hash(state)),
            Self::Limit(operand) => (3_u8, operand).hash(state),
            Self::Clustering => 4_u8.hash(state),
            Self::Assumption(index, value) => {
                (5_u8, index, Operand::Value(value.clone())).hash(state)
            }
        }
    }
}

impl<'a> Estimator<'a> {
    pub fn new(source: EstimateSource<'a>) -> Self {
        Self {
            source,
            answers: RefCell::default(),
            has_question: Cell::new(false),
            flags: RefCell::default(),
            questions: RefCell::default(),
        }
    }

    /// `target` is `None` for a question about no table.
    pub fn answer(&self, target: Option<Target<'_>>, question: Question) -> Option<LogEstimate> {
        self.has_question.set(true);
        let mut hasher = DefaultHasher::new();
        (target.map(|it| (it.table, it.subject)), &question).hash(&mut hasher);
        let hash = hasher.finish();
        let (store, parameters, checked_questions) = match &self.source {
            EstimateSource::Statistics(store, parameters, questions) => {
                (store, *parameters, questions)
            }
            EstimateSource::Recorded(estimates) => {
                let index = estimates.binary_search_by_key(&hash, |it| it.0).ok()?;
                return Some(estimates[index].1.clamp(0, MAX_ESTIMATE));
            }
        };
        *self.answers.borrow_mut().entry(hash).or_insert_with(|| {
            let distribution = target.and_then(|target| {
                let (distribution, flag) = store.find_distribution(target);
                let mut flags = self.flags.borrow_mut();
                if !flags.iter().any(|it| Rc::ptr_eq(it, &flag)) {
                    flags.push(flag);
                }
                distribution
            });
            let is_checked = |it: &SensitiveQuestion| it.hash == hash;
            let answer = (question.answer(distribution.as_deref(), parameters))
                .filter(|_| !question.is_assumption() || checked_questions.iter().any(is_checked));
            let mut questions = self.questions.borrow_mut();
            if question.is_sensitive(distribution.as_deref())
                && questions.len() < MAX_SENSITIVE_QUESTION_COUNT
                && store.is_enabled()
            {
                questions.push(SensitiveQuestion {
                    hash,
                    question,
                    distribution,
                });
            }
            answer
        })
    }

    /// Returns `None` if the planner has asked nothing, as for a lookup by a unique key.
    pub fn finish(self) -> Option<PlanBasis> {
        let answers = self.answers.into_inner().into_iter();
        self.has_question.get().then(|| PlanBasis {
            estimates: match self.source {
                EstimateSource::Recorded(estimates) => estimates,
                EstimateSource::Statistics(..) => {
                    answers.filter_map(|(hash, it)| Some((hash, it?))).collect()
                }
            },
            flags: self.flags.into_inner(),
            questions: self.questions.into_inner(),
        })
    }
}

impl PlanBasis {
    pub fn is_outdated(&self) -> bool {
        self.flags.iter().any(|it| it.get())
    }

    /// Returns what a plan for `parameters` would assume. For an unknown value, an equality has the average.
    pub fn answer_questions(&self, parameters: &dyn Parameters) -> Answers {
        let answer = |SensitiveQuestion {
                          question,
                          distribution,
                          ..
                      }: &SensitiveQuestion| {
            let distribution = distribution.as_deref();
            let find_average = || match question {
                Question::Equal(fields) => {
                    Question::Average(fields.len()).answer(distribution, parameters)
                }
                _ => None,
            };
            let answer = question
                .answer(distribution, parameters)
                .or_else(find_average)?;
            Some(if question.is_assumption() {
                answer
            } else {
                answer.max(MIN_RELEVANT_ESTIMATE)
            })
        };
        Answers(self.questions.iter().map(answer).collect())
    }

    /// Returns whether a plan for the answers `planned` is right and suitable for values with the answers `actual`.
    pub fn are_compatible(&self, planned: &Answers, actual: &Answers) -> bool {
        (self.questions.iter().zip(planned.0.iter().zip(&actual.0))).all(|(it, pair)| match pair {
            (Some(left), Some(right)) if !it.question.is_assumption() => {
                (left - right).abs() <= MAX_DISTANCE
            }
            (left, right) => left == right,
        })
    }
}

impl PinnedEstimates {
    pub fn find(&self, statement_hash: u64) -> Option<PlanEstimates> {
        let plan = self.plans.iter().find(|it| it.0 == statement_hash);
        (plan.map(|it| it.1.clone())).or_else(|| self.has_no_statistics.then(Default::default))
    }

    pub fn pin(&mut self, statement_hash: u64, estimates: &PlanEstimates) {
        if self.plans.len() < MAX_PINNED_PLAN_COUNT
            && self.plans.iter().all(|it| it.0 != statement_hash)
        {
            self.plans.push((statement_hash, estimates.clone()));
        }
    }
}
