//! The values with which a condition compares a column, as far as they are known before its statement runs.

use std::hash::{Hash, Hasher};

use tenure_runtime::clock::get_unix_time_us;
use tenure_sql::{Environment, FUNCTIONS, Function, Value};

use super::distribution::MAX_VALUE_SIZE;

/// They are cheap, and have no effect. An error only leaves the operand unknown.
const EVALUATED_FUNCTIONS: &[&str] = &[
    "pg_add_days",
    "pg_add_interval",
    "pg_add_interval_local",
    "pg_cast",
    "pg_cast_local",
    "pg_limit",
    "pg_local_now",
    "pg_lower",
    "pg_now",
    "pg_upper",
    "tenure_lower_bound",
    "tenure_upper_bound",
];

pub enum Operand {
    Value(Value<'static>),
    /// The first parameter has the index 0.
    Parameter(usize),
    Call(&'static Function, Vec<Operand>),
    /// The first characters of a text, as in the translation of `CURRENT_DATE`.
    Prefix(Box<Operand>, usize),
}

/// What a compilation knows of the values of parameters.
pub trait Parameters {
    /// Returns a value that is good enough for an estimate.
    fn estimate_value(&self, index: usize) -> Option<Value<'static>>;

    /// Returns the value that the statement will get.
    fn find_exact_value(&self, index: usize) -> Option<Value<'static>>;

    fn is_null(&self, index: usize) -> Option<bool>;
}

/// For a generic plan.
pub struct UnknownParameters;

impl Parameters for UnknownParameters {
    fn estimate_value(&self, _: usize) -> Option<Value<'static>> {
        None
    }

    fn find_exact_value(&self, _: usize) -> Option<Value<'static>> {
        None
    }

    fn is_null(&self, _: usize) -> Option<bool> {
        None
    }
}

/// The system clock in UTC, which is close enough for an estimate. It reaches no task.
pub struct EstimateEnvironment;

impl Environment for EstimateEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        get_unix_time_us() as i64
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(0);
    }
}

impl Operand {
    pub fn create_call(name: &str, mut arguments: Vec<Self>) -> Option<Self> {
        if let (
            "substr",
            [
                _,
                Self::Value(Value::Integer(1)),
                Self::Value(Value::Integer(length)),
            ],
        ) = (name, &arguments[..])
        {
            let length = usize::try_from(*length).ok()?;
            return Some(Self::Prefix(arguments.swap_remove(0).into(), length));
        }
        EVALUATED_FUNCTIONS.contains(&name).then_some(())?;
        let is_match =
            |it: &&&Function| it.name == name && it.argument_count as usize == arguments.len();
        Some(Self::Call(FUNCTIONS.iter().find(is_match)?, arguments))
    }

    pub fn has_parameter(&self) -> bool {
        match self {
            Self::Value(_) => false,
            Self::Parameter(_) => true,
            Self::Call(_, arguments) => arguments.iter().any(Self::has_parameter),
            Self::Prefix(text, _) => text.has_parameter(),
        }
    }

    pub fn evaluate(&self, parameters: &dyn Parameters) -> Option<Value<'static>> {
        let value = match self {
            Self::Value(value) => value.clone(),
            Self::Parameter(index) => parameters.estimate_value(*index)?,
            Self::Call(function, arguments) => {
                let values: Vec<_> = arguments
                    .iter()
                    .map(|it| it.evaluate(parameters))
                    .collect::<Option<_>>()?;
                (function.call)(&values, &EstimateEnvironment)
                    .ok()?
                    .into_owned()
            }
            Self::Prefix(text, length) => match text.evaluate(parameters)? {
                Value::Text(text) => Value::Text(text.get(..*length)?.to_owned().into()),
                _ => return None,
            },
        };
        (value.get_size() <= MAX_VALUE_SIZE).then_some(value)
    }
}

impl Hash for Operand {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Value(Value::Null) => 0_u8.hash(state),
            Self::Value(Value::Integer(integer)) => (1_u8, integer).hash(state),
            Self::Value(Value::Real(real)) => (2_u8, real.to_bits()).hash(state),
            Self::Value(Value::Text(text)) => (3_u8, text.as_bytes()).hash(state),
            Self::Value(Value::Blob(blob)) => (4_u8, blob).hash(state),
            Self::Parameter(index) => (5_u8, index).hash(state),
            Self::Call(function, arguments) => {
                (6_u8, function.name.as_bytes(), arguments).hash(state)
            }
            Self::Prefix(text, length) => (7_u8, text, length).hash(state),
        }
    }
}
