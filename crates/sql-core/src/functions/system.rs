//! The system information functions that need no catalog.

use std::time::Duration;

use tenure_protocol::statement::TypeOid;

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{create_argument_error, create_unsupported_error};
use crate::types::Type;
use crate::value::Value;

/// The extensions that `CREATE EXTENSION` accepts, with their versions. Their functions need no extension.
#[rustfmt::skip]
pub const EXTENSIONS: [(&str, &str); 10] = [
    ("btree_gin", "1.3"), ("btree_gist", "1.7"), ("citext", "1.6"), ("fuzzystrmatch", "1.2"), ("pg_stat_statements", "1.12"), ("pg_trgm", "1.6"),
    ("pgcrypto", "1.3"), ("plpgsql", "1.0"), ("unaccent", "1.1"), ("uuid-ossp", "1.1"),
];

/// `tenure_catalog(name of the SQL function, argument, ...)`.
pub(super) fn call_catalog_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (name, arguments) = arguments
        .split_first()
        .ok_or_else(|| create_argument_error("the function's name is missing"))?;
    environment
        .get_catalog()?
        .call_function(&format_value(name), arguments, environment)
}

/// Stands for the functions from which earlier releases built the catalog. SQLite must find them to alter any table.
pub(super) fn refuse_outdated_catalog(_: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let feature = "this use of a view or trigger on the catalog that an earlier release created";
    Err(create_unsupported_error(feature, "Create it again."))
}

/// `pg_type_property(name of the SQL function, type OID, modifier)`.
pub(super) fn get_type_property(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    use Type::*;
    let data_type = Type::from_oid(TypeOid(arguments[1].get_integer()? as u32)).unwrap_or(Unknown);
    let data_type = data_type.with_modifier(arguments[2].get_integer()? as i32);
    Ok(Value::Integer(
        match (
            format_value(&arguments[0]).trim_start_matches("_pg_"),
            data_type,
        ) {
            ("char_max_length", Varchar(Some(length)) | Char(Some(length))) => length.into(),
            ("char_max_length", _)
                if data_type.is_bit_string() && data_type.get_modifier() >= 0 =>
            {
                data_type.get_modifier().into()
            }
            ("char_octet_length", Varchar(Some(length)) | Char(Some(length))) => {
                4 * i64::from(length)
            }
            ("char_octet_length", Text | Varchar(None) | Char(None)) => 1 << 30,
            ("numeric_precision", Int2) => 16,
            ("numeric_precision", Int4) => 32,
            ("numeric_precision", Int8) => 64,
            ("numeric_precision", Float4) => f32::MANTISSA_DIGITS.into(),
            ("numeric_precision", Float8) => f64::MANTISSA_DIGITS.into(),
            ("numeric_precision", Numeric(Some(modifier))) => modifier.precision.into(),
            ("numeric_precision_radix", Numeric(_)) => 10,
            ("numeric_precision_radix", _) if data_type.is_number() => 2,
            ("numeric_scale", Numeric(Some(modifier))) => (modifier.scale & 0x7ff).into(),
            ("numeric_scale", Int2 | Int4 | Int8) | ("datetime_precision", Date) => 0,
            (
                "datetime_precision",
                Time(precision) | Timestamp(precision) | Timestamptz(precision),
            ) => precision.unwrap_or(6).into(),
            ("datetime_precision", Interval) => 6,
            _ => return Ok(Value::Null),
        },
    ))
}

/// Uses the smallest unit in which the rounded size is below 10,240.
pub(super) fn format_size(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let size = arguments[0].get_integer()?;
    let amounts = ["bytes", "kB", "MB", "GB", "TB", "PB"]
        .into_iter()
        .zip((0..).step_by(10));
    let mut amounts =
        amounts.map(|(unit, shift)| ((size.unsigned_abs() + (1 << shift >> 1)) >> shift, unit));
    let sign = if size < 0 { "-" } else { "" };
    Ok(amounts
        .find(|(amount, _)| *amount < 10 << 10)
        .map(|(amount, unit)| format!("{sign}{amount} {unit}"))
        .into())
}

/// `pg_sleep(seconds)`.
pub(super) fn sleep(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let seconds = arguments[0].get_real()?.clamp(0.0, u32::MAX.into());
    environment
        .sleep(Duration::from_secs_f64(seconds))
        .map(|()| "".into())
}
