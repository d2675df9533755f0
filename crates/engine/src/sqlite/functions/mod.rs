//! Registers the SQL functions that SQLite lacks, would answer for the wrong session, or could not
//! repeat in a restarted statement.

mod aggregates;
mod analysis;
mod channels;
pub mod pattern;
pub mod row_source;
pub mod scalar_calls;
mod sequences;
pub mod slow;
pub mod text;
mod update_marks;

use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Value as OwnedValue, ValueRef};
use rusqlite::{Connection, Error, ffi};
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::report_failure;
use tenure_sql::{COLLATIONS, Environment, FUNCTIONS, Function, Value, encode_function_error};

use self::aggregates::register_aggregates;
use self::channels::register_channel_functions;
use self::scalar_calls::register_function;
use self::sequences::register_sequence_functions;
use self::slow::{SLOW_BUILT_INS, call_built_in, estimate_cost, run_slow_function};
use self::update_marks::register_update_marks;
use super::allocator::load_arguments;
use super::environment::{CollationEnvironment, SystemEnvironment};
use crate::task::with_current_task;

/// Marks text as JSON, so that an enclosing JSON function does not quote it.
const JSON_SUBTYPE: u32 = b'J' as u32;

/// Stored schemas call these, so any connection that checks or rebuilds one needs them too.
pub fn register_dialect_functions(connection: &Connection) -> rusqlite::Result<()> {
    for &function in FUNCTIONS.iter() {
        let mut flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        flags.set(
            FunctionFlags::SQLITE_DETERMINISTIC,
            function.is_deterministic,
        );
        match estimate_cost(function.name, [ValueRef::Null; 2]) {
            None => register_function(connection, function, flags)?,
            Some(_) => {
                connection.create_scalar_function(function.name, 2, flags, move |context| {
                    load_arguments(context)?;
                    call_slow_function(function, context).map_err(encode_error)
                })?
            }
        }
    }
    for collation in COLLATIONS {
        let compare =
            |left: &str, right: &str| (collation.compare)(left, right, &CollationEnvironment);
        connection.create_collation(collation.name, compare)?;
    }
    super::register_row_source(connection, &(&SystemEnvironment as _))?;
    register_aggregates(connection)
}

pub(super) fn register_functions(
    connection: &Connection,
    max_value_size_bytes: usize,
) -> rusqlite::Result<()> {
    register_dialect_functions(connection)?;
    register_sequence_functions(connection)?;
    register_update_marks(connection)?;
    analysis::register_analyze_function(connection)?;
    register_channel_functions(connection)?;
    register_random_functions(connection, max_value_size_bytes)?;
    for name in SLOW_BUILT_INS {
        let flags = FunctionFlags::SQLITE_UTF8
            | FunctionFlags::SQLITE_INNOCUOUS
            | FunctionFlags::SQLITE_DETERMINISTIC
            | FunctionFlags::SQLITE_RESULT_SUBTYPE;
        connection.create_scalar_function(name, 2, flags, move |context| {
            load_arguments(context)?;
            let arguments = [0, 1].map(|index| context.get_raw(index));
            let cost = estimate_cost(name, arguments).unwrap_or_default();
            let result = run_slow_function(name, cost, arguments, |arguments| {
                call_built_in(name, arguments)
            });
            let subtype = (name == "json_patch").then_some(JSON_SUBTYPE);
            Ok((result.map_err(encode_error)?, subtype))
        })?;
    }
    // SQLite's counters belong to the connection and have no setter. Inside a trigger they have
    // another meaning, which these cannot reproduce, so SQLite refuses them there.
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    connection.create_scalar_function(tenure_sql::INITIAL_ROWID_FUNCTION, 0, flags, |_| {
        Ok(with_current_task(|task| {
            task.environment.state.get().last_insert_rowid
        }))
    })?;
    connection.create_scalar_function("changes", 0, flags, |_| {
        Ok(with_current_task(|task| {
            task.environment.state.get().change_count as i64
        }))
    })?;
    connection.create_scalar_function("total_changes", 0, flags, |_| {
        Ok(with_current_task(|task| {
            task.environment.state.get().total_change_count as i64
        }))
    })
}

/// These behave like SQLite's, whose values a restarted statement could not repeat.
fn register_random_functions(connection: &Connection, max_size: usize) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    connection.create_scalar_function("random", 0, flags, |_| {
        let mut bytes = [0; 8];
        SystemEnvironment.fill_random(&mut bytes);
        // `abs(random())` must not overflow.
        Ok(i64::from_le_bytes(bytes).max(-i64::MAX))
    })?;
    connection.create_scalar_function("randomblob", 1, flags, move |context| {
        load_arguments(context)?;
        let size = match context.get_raw(0) {
            ValueRef::Integer(integer) => integer as f64,
            ValueRef::Real(real) => real,
            ValueRef::Text(text) => String::from_utf8_lossy(text).trim().parse().unwrap_or(0.0),
            ValueRef::Null | ValueRef::Blob(_) => 0.0,
        };
        let size = (size as usize).max(1);
        if size > max_size {
            return Err(Error::SqliteFailure(
                ffi::Error::new(ffi::SQLITE_TOOBIG),
                None,
            ));
        }
        let mut bytes = vec![0; size];
        SystemEnvironment.fill_random(&mut bytes);
        Ok(bytes)
    })
}

/// The task keeps the error itself, as SQLite's message cannot carry every SQLSTATE.
pub(super) fn encode_error(error: SqlError) -> Error {
    let message = encode_function_error(&error);
    report_failure(error);
    Error::UserFunctionError(message.into())
}

fn call_slow_function(
    function: &'static Function,
    context: &Context<'_>,
) -> Result<OwnedValue, SqlError> {
    let arguments = [0, 1].map(|index| context.get_raw(index));
    let cost = estimate_cost(function.name, arguments).unwrap_or_default();
    run_slow_function(function.name, cost, arguments, |[first, second]| {
        let values = [convert_value(first)?, convert_value(second)?];
        (function.call)(&values, &SystemEnvironment).map(convert_result)
    })
}

pub fn convert_result(value: Value<'_>) -> OwnedValue {
    match value {
        Value::Null => OwnedValue::Null,
        Value::Integer(integer) => OwnedValue::Integer(integer),
        Value::Real(real) => OwnedValue::Real(real),
        Value::Text(text) => OwnedValue::Text(text.into_owned()),
        Value::Blob(blob) => OwnedValue::Blob(blob.into_owned()),
    }
}

pub fn convert_value(value: ValueRef<'_>) -> Result<Value<'_>, SqlError> {
    Ok(match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(text) => Value::from_utf8(text)?,
        ValueRef::Blob(blob) => Value::Blob(blob.into()),
    })
}
