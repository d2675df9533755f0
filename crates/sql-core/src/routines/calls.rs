//! The SQL functions through which a running statement reaches the engine's [`RoutineRunner`].

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;

use super::RowSet;
use crate::advisory::AdvisoryCall;
use crate::builtins::Volatility;
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::functions::{Function, FunctionResult, Implementation, Rows};
use crate::lexer::Lexer;
use crate::stored_name::Namespace;
use crate::value::{Row, Value, get_text};

type Result<T> = std::result::Result<T, SqlError>;

/// Follows the OID in the id of a routine whose arguments have the `"C"` collation.
pub const ASCII_COLLATION_SUFFIX: &str = " collate C";

#[derive(Clone, Copy)]
pub struct Callee {
    pub oid: u32,
    /// Its parameters and variables have the `"C"` collation.
    pub has_ascii_collation: bool,
}

pub trait RoutineRunner {
    /// With `expands_result`, a composite result has a column for each field.
    fn call_routine(
        &mut self,
        callee: Callee,
        arguments: &[Value<'_>],
        expands_result: bool,
    ) -> Result<RowSet>;

    /// Runs `DO`.
    fn run_block(&mut self, body: &str) -> Result<()>;

    /// `definition_json` is a serialized `RoutineDefinition`.
    fn check_routine(&mut self, definition_json: &str) -> Result<()>;

    /// `check_json` is a serialized `BindingCheck`.
    fn check_bindings(&mut self, check_json: &str) -> Result<()>;

    /// Returns the rows of the common table with `index`.
    fn find_step_rows(&self, index: usize) -> Option<Rc<RowSet>>;

    /// Returns whether the transaction has the lock afterwards.
    fn acquire_advisory_lock(&mut self, call: AdvisoryCall, key: i64) -> Result<bool>;

    fn fire_trigger(&mut self, call: TriggerCall<'_>) -> Result<TriggerOutcome>;

    /// Precedes each `call` of an `AFTER` statement trigger, of which only the last one fires it.
    fn announce_trigger(&mut self, call: TriggerCall<'_>) -> Result<()>;

    /// Returns a column of the row of the last [`TriggerOutcome::Changed`].
    fn take_trigger_value(&mut self, index: usize) -> Value<'static>;

    fn get_trigger_depth(&self) -> usize;
}

/// The value is the bit in `pg_trigger.tgtype`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TriggerOperation {
    Insert = 4,
    Delete = 8,
    Update = 16,
    Truncate = 32,
}

impl TriggerOperation {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Delete, Self::Update, Self::Truncate];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Insert => "INSERT",
            Self::Delete => "DELETE",
            Self::Update => "UPDATE",
            Self::Truncate => "TRUNCATE",
        }
    }
}

/// What `patches/function_triggers.c` passes for one event.
#[derive(Clone, Copy)]
pub struct TriggerCall<'a> {
    pub namespace: Namespace,
    pub stored_name: &'a str,
    pub operation: TriggerOperation,
    /// For a row trigger, the old row unless this is an insert, and then the new one unless it is a deletion.
    pub values: &'a [Value<'a>],
}

/// `patches/function_triggers.c` has the same numbers.
pub enum TriggerOutcome {
    Skipped = 0,
    Unchanged = 1,
    Changed = 2,
}

pub const BLOCK_FUNCTION: &str = "tenure_run_block";
pub const CHECK_FUNCTION: &str = "tenure_check_routine";
pub const BINDING_FUNCTION: &str = "tenure_check_bindings";
pub const TRIGGER_FUNCTION: &str = "tenure_fire_trigger";
pub const ADVISORY_FUNCTION: &str = "tenure_advisory_lock";
/// The names of two calls in the arguments of the row source.
pub const ROUTINE_ROWS: &str = "routine";
pub const STEP_ROWS: &str = "step";

/// Stored definitions contain these names. SQLite's planner never repeats or omits a call of the volatile one.
pub const fn get_call_function(volatility: Volatility) -> &'static str {
    match volatility {
        Volatility::Immutable => "tenure_call_immutable",
        Volatility::Stable => "tenure_call_stable",
        Volatility::Volatile => "tenure_call_volatile",
    }
}

/// Returns whether `sql`, which is SQLite's text, calls a volatile routine.
pub fn has_volatile_call(sql: &str) -> bool {
    let name = get_call_function(Volatility::Volatile);
    sql.contains(name) && Lexer::new(sql).any(|it| it.is_any(&[name]))
}

const fn define_function(
    name: &'static str,
    argument_count: i32,
    call: Implementation,
) -> Function {
    Function {
        name,
        argument_count,
        is_deterministic: false,
        call,
    }
}

#[rustfmt::skip]
pub(crate) static ROUTINE_FUNCTIONS: &[Function] = &[
    Function { is_deterministic: true, ..define_function(get_call_function(Volatility::Immutable), -1, call_scalar_routine) },
    define_function(get_call_function(Volatility::Stable), -1, call_scalar_routine),
    define_function(get_call_function(Volatility::Volatile), -1, call_scalar_routine),
    define_function(BLOCK_FUNCTION, 1, run_block),
    define_function(CHECK_FUNCTION, 1, check_routine),
    define_function(BINDING_FUNCTION, 1, check_bindings),
    define_function(ADVISORY_FUNCTION, 3, acquire_advisory_lock),
    define_function(TRIGGER_FUNCTION, -1, fire_trigger),
    define_function("tenure_announce_trigger", 3, announce_trigger),
    define_function("tenure_trigger_value", 1, take_trigger_value),
    define_function("pg_trigger_depth", 0, |_, environment| use_runner(environment, |it| Ok(it.get_trigger_depth().into()))),
];

pub fn is_routine_function(name: &str) -> bool {
    ROUTINE_FUNCTIONS
        .iter()
        .any(|function| function.name == name)
}

/// Returns the literal by which generated text names a routine. Dependencies are found by searching for it.
pub fn render_routine_id(oid: u32) -> String {
    format!("'tenure:routine {oid}'")
}

pub fn iter_routine_ids(sql: &str) -> impl Iterator<Item = u32> {
    sql.split("'tenure:routine ")
        .skip(1)
        .filter_map(|rest| rest.split('\'').next()?.parse().ok())
}

fn parse_routine_id(id: &Value<'_>) -> Result<Callee> {
    let prefix = get_text(id).strip_suffix(ASCII_COLLATION_SUFFIX);
    let oid =
        (prefix.unwrap_or(get_text(id)).split_once(' ')).and_then(|(_, oid)| oid.parse().ok());
    Ok(Callee {
        oid: oid.ok_or_else(create_malformed_error)?,
        has_ascii_collation: prefix.is_some(),
    })
}

pub fn create_malformed_error() -> SqlError {
    create_argument_error("the call of a routine has malformed arguments")
}

fn use_runner<T>(
    environment: &dyn Environment,
    action: impl FnOnce(&mut dyn RoutineRunner) -> Result<T>,
) -> Result<T> {
    let (mut action, mut result) = (Some(action), None);
    environment
        .use_routine_runner(&mut |runner| result = action.take().map(|action| action(runner)))?;
    result.expect("the environment has run the action")
}

fn call_scalar_routine(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let (id, arguments) = arguments.split_first().ok_or_else(create_malformed_error)?;
    use_runner(environment, |runner| {
        Ok(runner
            .call_routine(parse_routine_id(id)?, arguments, false)?
            .take_first_value())
    })
}

fn run_block(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    use_runner(environment, |runner| {
        runner.run_block(get_text(&arguments[0]))
    })
    .map(|()| Value::Null)
}

fn check_routine(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    if environment.get_settings().get("check_function_bodies") != Some("off") {
        use_runner(environment, |runner| {
            runner.check_routine(get_text(&arguments[0]))
        })?;
    }
    Ok(Value::Null)
}

fn check_bindings(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    use_runner(environment, |runner| {
        runner.check_bindings(get_text(&arguments[0]))
    })
    .map(|()| Value::Null)
}

/// `tenure_advisory_lock(name of PostgreSQL's function, its argument count, key)`.
fn acquire_advisory_lock(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let call = AdvisoryCall::from_name(
        get_text(&arguments[0]),
        arguments[1].get_integer()? as usize,
    )
    .ok_or_else(create_malformed_error)?;
    let Value::Integer(key) = arguments[2] else {
        return Ok(Value::Null);
    };
    let is_granted = use_runner(environment, |runner| {
        runner.acquire_advisory_lock(call, key)
    })?;
    Ok(if call.returns_boolean() {
        is_granted.into()
    } else {
        "".into()
    })
}

impl<'a> TriggerCall<'a> {
    /// The arguments are the index of the database, the trigger's stored name, the operation's bit and the values.
    pub fn parse(arguments: &'a [Value<'a>]) -> Result<Self> {
        let [
            Value::Integer(database_index),
            Value::Text(stored_name),
            Value::Integer(bit),
            values @ ..,
        ] = arguments
        else {
            return Err(create_malformed_error());
        };
        let operation = TriggerOperation::ALL
            .into_iter()
            .find(|it| *it as i64 == *bit)
            .ok_or_else(create_malformed_error)?;
        let namespace = if *database_index == 0 {
            Namespace::Main
        } else {
            Namespace::Temp
        };
        Ok(Self {
            namespace,
            stored_name,
            operation,
            values,
        })
    }

    /// The inverse of [`Self::parse`].
    pub fn to_row(self) -> Row {
        let header = [
            Value::Integer(self.namespace as i64),
            self.stored_name.into(),
            Value::Integer(self.operation as i64),
        ];
        header
            .iter()
            .chain(self.values)
            .map(|it| it.clone().into_owned())
            .collect()
    }
}

fn fire_trigger(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    use_runner(environment, |runner| {
        Ok(Value::Integer(
            runner.fire_trigger(TriggerCall::parse(arguments)?)? as i64,
        ))
    })
}

fn announce_trigger(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    use_runner(environment, |runner| {
        runner.announce_trigger(TriggerCall::parse(arguments)?)
    })
    .map(|()| Value::Null)
}

fn take_trigger_value(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    use_runner(environment, |runner| {
        Ok(runner.take_trigger_value(arguments[0].get_integer()? as usize))
    })
}

/// Consumes the arguments of [`ROUTINE_ROWS`]: the routine's id, whether to expand its result, the number of its own
/// arguments, and those.
pub fn start_routine_rows(
    arguments: &mut &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Rows> {
    let Some([id, Value::Integer(expands_result), Value::Integer(count)]) =
        arguments.split_off(..3)
    else {
        return Err(create_malformed_error());
    };
    let own_arguments = arguments
        .split_off(..*count as usize)
        .ok_or_else(create_malformed_error)?;
    let mut rows = use_runner(environment, |runner| {
        runner.call_routine(parse_routine_id(id)?, own_arguments, *expands_result != 0)
    })?;
    Ok(Box::new((0..).map_while(move |index| rows.take_row(index))))
}

pub(crate) fn start_step_rows(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Rows> {
    let index = arguments[0].get_integer()? as usize;
    let rows = use_runner(environment, |runner| {
        runner
            .find_step_rows(index)
            .ok_or_else(create_malformed_error)
    })?;
    Ok(Box::new(
        (0..).map_while(move |index| rows.get(index).cloned()),
    ))
}
