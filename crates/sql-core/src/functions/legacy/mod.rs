//! The functions that unmarked schema objects call. An index can hold their results, so a call that
//! succeeds must return the same value in every release.

mod casts;
mod datetime;
mod math;
pub(super) mod regexp;
mod text;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};

pub use self::casts::{BOOLEAN_TEXT_CAST, DATE_TIMESTAMP_CAST};
pub(crate) use self::datetime::parse_text as parse_legacy_datetime;
use self::math::{apply_function, apply_logarithm, apply_rounding};
use super::{Function, FunctionResult, define_deterministic, define_volatile};
use crate::codec::{format_value, parse_text};
use crate::datetime::{EPOCH_UNIX_MICROS, create_value};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::quoting::quote_string;
use crate::search_path::{PUBLIC_SCHEMA, SearchPath};
use crate::settings::SERVER_VERSION;
use crate::types::{Type, find_column_type, find_type_or_array, get_type_name, oid};
use crate::value::Value;

/// `tenure_cast(value, 'type')`. Stored schemas contain this name, so it cannot change.
pub(crate) const CAST_FUNCTION: &str = "tenure_cast";
/// `tenure_check_number(value)`. Stored schemas contain this name, so it cannot change.
pub(crate) const CHECK_NUMBER_FUNCTION: &str = "tenure_check_number";

/// `tenure_lower_bound(pattern, wildcards)` and its counterpart enclose the text that can match.
pub(crate) const LOWER_BOUND_FUNCTION: &str = "tenure_lower_bound";
pub(crate) const UPPER_BOUND_FUNCTION: &str = "tenure_upper_bound";

/// `tenure_check_json_size(document, path_count)`. Stored schemas contain this name too.
pub const CHECK_JSON_SIZE_FUNCTION: &str = "tenure_check_json_size";
/// The most bytes that one JSON call may search: those of four paths into the largest value.
const MAX_JSON_SEARCH_SIZE: usize = 128 << 20;

#[rustfmt::skip]
pub(super) static LEGACY_FUNCTIONS: &[Function] = &[
    define_deterministic(CAST_FUNCTION, 2, |arguments, _| {
        casts::cast_value(&arguments[0], &format_value(&arguments[1]))
    }),
    define_deterministic(CHECK_NUMBER_FUNCTION, 1, |arguments, _| {
        casts::check_number(&arguments[0])
    }),
    define_deterministic(CHECK_JSON_SIZE_FUNCTION, 2, check_json_size),
    define_deterministic("tenure_json_alternative", 1, get_json_alternative),
    define_deterministic(LOWER_BOUND_FUNCTION, 2, |arguments, _| text::find_lower_bound(arguments)),
    define_deterministic(UPPER_BOUND_FUNCTION, 2, |arguments, _| text::find_upper_bound(arguments)),
    define_deterministic("left", 2, |arguments, _| text::take_left(arguments)),
    define_deterministic("right", 2, |arguments, _| text::take_right(arguments)),
    define_deterministic("split_part", 3, |arguments, _| text::split_part(arguments)),
    define_deterministic("char_length", 1, |arguments, _| {
        text::apply_to_text(arguments, |text| Ok(Value::Integer(text.chars().count() as i64)))
    }),
    define_deterministic("starts_with", 2, |arguments, _| {
        text::apply_to_text(arguments, |text| Ok(text.starts_with(&*format_value(&arguments[1])).into()))
    }),
    define_deterministic("regexp", 2, |arguments, _| {
        regexp::match_pattern(&arguments[0], &arguments[1])
    }),
    define_deterministic("extract", 2, extract_field),
    define_deterministic("date_part", 2, extract_field),
    define_deterministic("floor", 1, |arguments, _| apply_rounding(&arguments[0], f64::floor)),
    define_deterministic("ceil", 1, |arguments, _| apply_rounding(&arguments[0], f64::ceil)),
    define_deterministic("ceiling", 1, |arguments, _| apply_rounding(&arguments[0], f64::ceil)),
    define_deterministic("trunc", 1, |arguments, _| apply_rounding(&arguments[0], f64::trunc)),
    define_deterministic("ln", 1, |arguments, _| apply_logarithm(arguments, f64::ln)),
    define_deterministic("log", 1, |arguments, _| apply_logarithm(arguments, f64::log10)),
    define_deterministic("log10", 1, |arguments, _| apply_logarithm(arguments, f64::log10)),
    define_deterministic("log2", 1, |arguments, _| apply_logarithm(arguments, f64::log2)),
    define_deterministic("sqrt", 1, |arguments, _| apply_function(arguments, |[x]| x.sqrt())),
    define_deterministic("exp", 1, |arguments, _| apply_function(arguments, |[x]| x.exp())),
    define_deterministic("sin", 1, |arguments, _| apply_function(arguments, |[x]| x.sin())),
    define_deterministic("cos", 1, |arguments, _| apply_function(arguments, |[x]| x.cos())),
    define_deterministic("tan", 1, |arguments, _| apply_function(arguments, |[x]| x.tan())),
    define_deterministic("asin", 1, |arguments, _| apply_function(arguments, |[x]| x.asin())),
    define_deterministic("acos", 1, |arguments, _| apply_function(arguments, |[x]| x.acos())),
    define_deterministic("atan", 1, |arguments, _| apply_function(arguments, |[x]| x.atan())),
    define_deterministic("degrees", 1, |arguments, _| apply_function(arguments, |[x]| x.to_degrees())),
    define_deterministic("radians", 1, |arguments, _| apply_function(arguments, |[x]| x.to_radians())),
    define_deterministic("pow", 2, |arguments, _| apply_function(arguments, |[x, y]| x.powf(y))),
    define_deterministic("power", 2, |arguments, _| apply_function(arguments, |[x, y]| x.powf(y))),
    define_deterministic("atan2", 2, |arguments, _| apply_function(arguments, |[x, y]| x.atan2(y))),
    define_deterministic("mod", 2, |arguments, _| apply_function(arguments, |[x, y]| x % y)),
    define_deterministic("pi", 0, |_, _| Ok(Value::Real(std::f64::consts::PI))),
    define_volatile("now", 0, get_current_timestamp),
    define_volatile("statement_timestamp", 0, get_current_timestamp),
    define_volatile("gen_random_uuid", 0, generate_uuid),
    define_volatile("uuid_generate_v4", 0, generate_uuid),
    define_deterministic("version", 0, |_, _| {
        Ok(format!(
            "PostgreSQL {SERVER_VERSION} (Tenure {}, SQLite dialect)",
            env!("CARGO_PKG_VERSION")
        )
        .into())
    }),
    define_deterministic("quote_literal", 1, |arguments, _| {
        Ok(match &arguments[0] {
            Value::Null => Value::Null,
            value => quote_string(&format_value(value)).into(),
        })
    }),
    define_deterministic("current_schema", 0, get_current_schema),
    // Only a legacy view or trigger can call this one.
    define_deterministic("pg_advisory_unlock_all", 0, |_, _| Ok(Value::Null)),
    define_deterministic("pg_is_in_recovery", 0, |_, _| Ok(false.into())),
    define_deterministic("pg_table_is_visible", 1, |_, _| Ok(true.into())),
    define_deterministic("pg_type_is_visible", 1, |_, _| Ok(true.into())),
    define_deterministic("pg_get_userbyid", 1, |_, _| Ok("tenure".into())),
    define_deterministic("obj_description", -1, |_, _| Ok(Value::Null)),
    define_deterministic("col_description", 2, |_, _| Ok(Value::Null)),
    // The catalog holds expressions as text, and a table is its own only partition ancestor.
    define_deterministic("pg_get_expr", -1, get_first_argument),
    define_deterministic("pg_partition_ancestors", 1, get_first_argument),
    define_deterministic("format_type", -1, format_type),
    define_deterministic("to_regtype", 1, |arguments, _| {
        Ok(find_type_or_array(&format_value(&arguments[0]))
            .map_or(Value::Null, |found| Value::Integer(found.0.into())))
    }),
    define_deterministic("tenure_column_type", 1, |arguments, _| {
        let type_oid = find_column_type(&format_value(&arguments[0])).unwrap_or(oid::TEXT);
        Ok(Value::Integer(type_oid.0.into()))
    }),
];

/// Converts between what PostgreSQL's and SQLite's `->>` yield for the same JSON scalar.
fn get_json_alternative(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    Ok(match &arguments[0] {
        number @ (Value::Integer(_) | Value::Real(_)) => {
            Value::Text(format_value(number)).into_owned()
        }
        Value::Text(text) if text == "true" || text == "false" => (text == "true").into(),
        Value::Text(text) => parse_text(Type::Any, text, environment)?.into_owned(),
        other => other.clone().into_owned(),
    })
}

fn check_json_size(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let search_size = match arguments {
        [Value::Text(text), Value::Integer(count)] => text.len().saturating_mul(*count as usize),
        [Value::Blob(blob), Value::Integer(count)] => blob.len().saturating_mul(*count as usize),
        _ => 0,
    };
    if search_size > MAX_JSON_SEARCH_SIZE {
        let message = format!(
            "the document's size times the number of paths exceeds {MAX_JSON_SEARCH_SIZE} bytes"
        );
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Extract at most four paths in one call."));
    }
    Ok(arguments[0].clone().into_owned())
}

fn get_first_argument(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    Ok(arguments
        .first()
        .map_or(Value::Null, |value| value.clone().into_owned()))
}

fn get_current_timestamp(_: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let micros = environment.get_unix_time_micros() - EPOCH_UNIX_MICROS;
    create_value(Type::TIMESTAMPTZ, micros)
}

fn generate_uuid(_: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let mut bytes = [0; 16];
    environment.fill_random(&mut bytes);
    Ok(uuid::Builder::from_random_bytes(bytes)
        .into_uuid()
        .to_string()
        .into())
}

fn extract_field(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let Value::Text(timestamp) = casts::cast_value(&arguments[1], "timestamptz")? else {
        return Ok(Value::Null);
    };
    let field = format_value(&arguments[0]).to_ascii_lowercase();
    let value = datetime::parse_text(oid::TIMESTAMPTZ, &timestamp)
        .and_then(|micros| datetime::extract_field(&field, micros));
    value.map(Value::Real).ok_or_else(|| {
        create_unsupported_error(
            &format!("extracting \"{}\" from \"{timestamp}\"", abbreviate_text(&field)),
            "The fields are epoch, year, quarter, month, week, day, dow, doy, hour, minute and second.",
        )
    })
}

fn format_type(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    Ok(match arguments.first() {
        Some(&Value::Integer(type_oid)) => get_type_name(TypeOid(type_oid as u32)).into(),
        _ => Value::Null,
    })
}

/// An index can hold the result, so it fails unless that is `public`.
fn get_current_schema(_: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let path = SearchPath::from_settings(&environment.get_settings());
    if path.iter_schemas().next() == Some(PUBLIC_SCHEMA)
        || (environment.get_catalog()?).call_function("current_schema", &[], environment)?
            == PUBLIC_SCHEMA.into()
    {
        return Ok(PUBLIC_SCHEMA.into());
    }
    Err(create_unsupported_error(
        "current_schema() with this search_path, in a definition from before cluster version 5,",
        "Create that view, default or trigger again.",
    ))
}
