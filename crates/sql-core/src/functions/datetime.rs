//! PostgreSQL's functions of dates and times.

use jiff::civil::DateTime;
use tenure_protocol::{ErrorOrigin, SqlError};

use super::{FunctionResult, get_type_argument};
use crate::codec::format_value;
use crate::datetime::{
    EPOCH_UNIX_MICROS, FINITE_RANGE, MICROS_PER_DAY, MICROS_PER_SECOND, Unit, add_zone_offset,
    convert_to_civil, convert_to_local, create_overflow_error, create_value, find_named_zone,
    is_finite, may_be_postgres_zone, parse_stored, subtract_zone_offset,
};
use crate::decimal::{Decimal, create_non_finite_error};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use crate::types::Type;
use crate::value::Value;

const FIELD_HINT: &str = "The fields are epoch, year, isoyear, quarter, month, week, day, dow, \
    isodow, doy, hour, minute, second, milliseconds and microseconds.";

pub(super) fn get_transaction_time(
    _: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    create_timestamp(environment.get_transaction_time_micros())
}

pub(super) fn create_timestamp(unix_time_micros: i64) -> FunctionResult {
    create_value(Type::TIMESTAMPTZ, unix_time_micros - EPOCH_UNIX_MICROS)
}

pub(super) fn get_local_transaction_time(
    _: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let micros = environment.get_transaction_time_micros() - EPOCH_UNIX_MICROS;
    create_value(
        Type::TIMESTAMP,
        convert_to_local(micros, &environment.get_time_zone()),
    )
}

/// `pg_extract(field, value, type code)`.
pub(super) fn extract_numeric(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let field = extract_field(arguments, get_type_argument(&arguments[2])?, environment)?;
    field.map_or(Ok(Value::Null), |number| number.to_value())
}

/// Unlike `extract`, `date_part` reads a date as its midnight.
pub(super) fn extract_float(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let data_type = match get_type_argument(&arguments[2])? {
        Type::Date => Type::TIMESTAMP,
        other => other,
    };
    let field = extract_field(arguments, data_type, environment)?;
    Ok(field.map_or(Value::Null, |number| Value::Real(number.to_real())))
}

fn extract_field(
    arguments: &[Value<'_>],
    data_type: Type,
    environment: &dyn Environment,
) -> Result<Option<Decimal>, SqlError> {
    let name = abbreviate_text(&format_value(&arguments[0])).to_ascii_lowercase();
    let micros = parse_stored(data_type, &arguments[1])?;
    let local = match data_type {
        _ if !is_finite(micros) => 0,
        Type::TIMESTAMPTZ => convert_to_local(micros, &environment.get_time_zone()),
        _ => micros,
    };
    let datetime = convert_to_civil(local).filter(|_| FINITE_RANGE.contains(&local));
    let datetime = datetime.ok_or_else(|| create_overflow_error(data_type))?;
    let field = match (name.as_str(), data_type) {
        ("epoch" | "year" | "years" | "isoyear", _) if !is_finite(micros) => {
            return Err(create_non_finite_error());
        }
        ("epoch", Type::TIME) => Some((micros, 6)),
        ("epoch", Type::Date) => Some(((micros + EPOCH_UNIX_MICROS) / MICROS_PER_SECOND, 0)),
        ("epoch", _) => Some((micros + EPOCH_UNIX_MICROS, 6)),
        (_, Type::TIME) => get_time_field(&name, micros),
        _ if let Some(integer) = get_date_field(&name, datetime) => Some((integer.into(), 0)),
        (_, Type::Date) => None,
        _ => get_time_field(&name, local.rem_euclid(MICROS_PER_DAY)),
    };
    let (coefficient, scale) = field.ok_or_else(|| {
        let unit = format!("unit \"{name}\" for type {data_type}");
        match get_time_field(&name, 0).is_some() || get_date_field(&name, datetime).is_some() {
            true => create_unsupported_error(&unit, "Cast the value to timestamp."),
            false => {
                let is_postgres_unit = Unit::from_name(&name).is_some()
                    || name.starts_with("timezone")
                    || ["j", "jd", "julian", "mm"].contains(&&*name);
                create_argument_error(format!("{unit} is not recognized"))
                    .with_hint(FIELD_HINT)
                    .with_origin(ErrorOrigin::for_rejected_input(is_postgres_unit))
            }
        }
    })?;
    Ok(is_finite(micros).then(|| Decimal::from_integer(coefficient, scale)))
}

fn get_date_field(name: &str, datetime: DateTime) -> Option<i16> {
    Some(match name {
        "year" | "years" => datetime.year(),
        "isoyear" => datetime.iso_week_date().year(),
        "quarter" => ((datetime.month() + 2) / 3).into(),
        "month" | "months" => datetime.month().into(),
        "week" | "weeks" => datetime.iso_week_date().week().into(),
        "day" | "days" => datetime.day().into(),
        "dow" => datetime.weekday().to_sunday_zero_offset().into(),
        "isodow" => datetime.weekday().to_monday_one_offset().into(),
        "doy" => datetime.day_of_year(),
        _ => return None,
    })
}

/// Returns a coefficient and its scale. `micros` counts from midnight.
fn get_time_field(name: &str, micros: i64) -> Option<(i64, u8)> {
    const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
    Some(match name.strip_suffix('s').unwrap_or(name) {
        "hour" => (micros / MICROS_PER_MINUTE / 60, 0),
        "minute" => (micros / MICROS_PER_MINUTE % 60, 0),
        "second" => (micros % MICROS_PER_MINUTE, 6),
        "millisecond" => (micros % MICROS_PER_MINUTE, 3),
        "microsecond" => (micros % MICROS_PER_MINUTE, 0),
        _ => return None,
    })
}

/// `pg_at_time_zone(zone, value, type code)`.
pub(super) fn convert_time_zone(arguments: &[Value<'_>], uses_history: bool) -> FunctionResult {
    let name = format_value(&arguments[0]);
    let zone = find_named_zone(&name).ok_or_else(|| {
        create_argument_error(format!(
            "time zone \"{}\" not recognized",
            abbreviate_text(&name)
        ))
        .with_hint("Use UTC, or a name such as Europe/Paris.")
        .with_origin(ErrorOrigin::for_rejected_input(may_be_postgres_zone(&name)))
    })?;
    let source = get_type_argument(&arguments[2])?;
    let micros = parse_stored(source, &arguments[1])?;
    match source {
        Type::TIMESTAMPTZ => create_value(
            Type::TIMESTAMP,
            add_zone_offset(micros, &zone, uses_history),
        ),
        _ => create_value(
            Type::TIMESTAMPTZ,
            subtract_zone_offset(micros, &zone, uses_history),
        ),
    }
}

pub(super) fn add_days(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let date = parse_stored(Type::Date, &arguments[0])?;
    // Any larger count leaves the range of dates too.
    let day_count = arguments[1].get_integer()?.clamp(-1 << 24, 1 << 24);
    create_value(
        Type::Date,
        date + i64::from(is_finite(date)) * day_count * MICROS_PER_DAY,
    )
}

pub(super) fn subtract_dates(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let (left, right) = (
        parse_stored(Type::Date, &arguments[0])?,
        parse_stored(Type::Date, &arguments[1])?,
    );
    match is_finite(left) && is_finite(right) {
        true => Ok(Value::Integer((left - right) / MICROS_PER_DAY)),
        false => Err(create_overflow_error(Type::Date)),
    }
}

/// Returns the earlier time without its fraction. A comparison, also a stored one, removes the text
/// ` 00:00:00` from this bound, and a fraction would then follow the date.
pub(super) fn select_earlier_second(left_micros: i64, right_micros: i64) -> i64 {
    let micros = left_micros.min(right_micros);
    micros - micros.rem_euclid(MICROS_PER_SECOND)
}

/// Returns the local time of a `timestamptz` under the smallest or the largest offset that the zone has
/// within a day of it. Only between those two can local times be ordered unlike their instants.
pub(super) fn find_local_bound(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
    select: fn(i64, i64) -> i64,
) -> FunctionResult {
    let (mut micros, zone) = (
        parse_stored(Type::TIMESTAMPTZ, &arguments[0])?,
        environment.get_time_zone(),
    );
    if is_finite(micros) {
        let convert = |shift| convert_to_local(micros + shift, &zone) - shift;
        let bound = select(convert(-MICROS_PER_DAY), convert(MICROS_PER_DAY));
        micros = bound.clamp(FINITE_RANGE.start, FINITE_RANGE.end - 1);
    }
    create_value(Type::TIMESTAMP, micros)
}
