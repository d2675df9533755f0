//! `age`, `to_timestamp` and the `make_*` functions.

use jiff::civil::Date;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

use super::{FunctionResult, get_type_argument};
use crate::codec::format_value;
use crate::datetime::{
    self, EPOCH_UNIX_MICROS, Interval, MICROS_PER_DAY, MICROS_PER_SECOND, convert_from_civil,
    convert_to_civil, create_overflow_error, create_value, parse_stored,
};
use crate::environment::Environment;
use crate::errors::create_unsupported_error;
use crate::types::Type;
use crate::value::Value;

fn convert_seconds(seconds: f64) -> i64 {
    (seconds * MICROS_PER_SECOND as f64).round_ties_even() as i64
}

pub(super) fn convert_unix_time(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let seconds = arguments[0].get_real()? - (EPOCH_UNIX_MICROS / MICROS_PER_SECOND) as f64;
    let micros = convert_seconds(seconds);
    create_value(
        Type::TIMESTAMPTZ,
        if seconds.is_finite() {
            micros.clamp(i64::MIN + 1, i64::MAX - 1)
        } else {
            micros
        },
    )
}

/// The arguments are years, months, weeks, days, hours, minutes and seconds.
pub(super) fn make_interval(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let combine = |index: usize, factor: i128| -> Result<i128, SqlError> {
        Ok(i128::from(arguments[index].get_integer()?) * factor
            + i128::from(arguments[index + 1].get_integer()?))
    };
    let second_micros =
        (arguments[6].get_real()? * MICROS_PER_SECOND as f64).round_ties_even() as i128;
    let micros = second_micros.saturating_add(combine(4, 60)? * 60 * i128::from(MICROS_PER_SECOND));
    Interval::from_parts([combine(0, 12)?, combine(2, 7)?, micros]).map(Interval::to_value)
}

/// `pg_make_timestamp(type code, year, month, day, hour, minute, seconds)`.
pub(super) fn make_timestamp(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let data_type = get_type_argument(&arguments[0])?;
    let [year, month, day, hour, minute] =
        [1, 2, 3, 4, 5].map(|index| arguments[index].get_integer());
    let micros = combine_fields(
        [
            year?,
            month?,
            day?,
            hour?,
            minute?,
            convert_seconds(arguments[6].get_real()?),
        ],
        data_type,
    )?;
    create_value(data_type, micros)
}

/// The last field is the microseconds of the minute.
pub(super) fn combine_fields(
    [year, month, day, hour, minute, micros]: [i64; 6],
    data_type: Type,
) -> Result<i64, SqlError> {
    if !(0..10_000).contains(&year) {
        return Err(create_unsupported_error(
            &format!("the year {year}"),
            "Use a year from 1 to 9999.",
        ));
    }
    let combine = || {
        let date = Date::new(year as i16, month.try_into().ok()?, day.try_into().ok()?)
            .ok()
            .filter(|_| year > 0)?;
        ((0..=24).contains(&hour)
            && (0..60).contains(&minute)
            && (0..=60 * MICROS_PER_SECOND).contains(&micros))
        .then_some(())?;
        let time = (hour * 60 + minute) * 60 * MICROS_PER_SECOND + micros;
        (time <= MICROS_PER_DAY).then(|| convert_from_civil(date.into()) + time)
    };
    combine().ok_or_else(|| create_overflow_error(data_type).with_origin(ErrorOrigin::Program))
}

/// Subtracts two timestamps field by field. A borrowed month has the length of the earlier one's.
pub(super) fn compute_age(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let (left, right) = (
        parse_stored(Type::TIMESTAMP, &arguments[0])?,
        parse_stored(Type::TIMESTAMP, &arguments[1])?,
    );
    let [Some(earlier), Some(later)] = [left.min(right), left.max(right)].map(convert_to_civil)
    else {
        return Err(create_overflow_error(Type::TIMESTAMP));
    };
    let mut days =
        i128::from(later.day() - earlier.day()) - i128::from(later.time() < earlier.time());
    let months = i128::from(later.year() - earlier.year()) * 12
        + i128::from(later.month() - earlier.month())
        - i128::from(days < 0);
    if days < 0 {
        days += i128::from(earlier.days_in_month());
    }
    let parts = [
        months,
        days,
        i128::from((left - right).abs() % MICROS_PER_DAY),
    ];
    Interval::from_parts(parts.map(|part| if left < right { -part } else { part }))
        .map(Interval::to_value)
}

/// `pg_date_bin(stride, timestamp, origin)`.
pub(super) fn find_bin(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let [months, days, micros] = Interval::from_value(&arguments[0])?.to_parts();
    let stride = days * i128::from(datetime::MICROS_PER_DAY) + micros;
    let (time, origin) = (
        datetime::parse_stored(Type::TIMESTAMP, &arguments[1])?,
        datetime::parse_stored(Type::TIMESTAMP, &arguments[2])?,
    );
    if !datetime::is_finite(time) {
        return Ok(arguments[1].clone().into_owned());
    } else if months != 0 {
        return Err(create_unsupported_error(
            "a stride with months or years",
            "Use date_trunc.",
        ));
    } else if stride <= 0 || !datetime::is_finite(origin) {
        return Err(SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            "the stride must be positive, and the origin finite",
        ));
    }
    if i64::try_from(stride).is_err() {
        return Err(SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            "interval out of range",
        ));
    }
    let start = i128::from(time) - (i128::from(time) - i128::from(origin)).rem_euclid(stride);
    datetime::create_value(
        Type::TIMESTAMP,
        start
            .try_into()
            .map_err(|_| datetime::create_overflow_error(Type::TIMESTAMP))?,
    )
}

/// `pg_justify(name of the SQL function, interval)`.
pub(super) fn justify_interval(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    const DAY: i128 = datetime::MICROS_PER_DAY as i128;
    let [months, days, micros] = Interval::from_value(&arguments[1])?.to_parts();
    let (total_days, time) = (30 * months + days, DAY * days + micros);
    let total = DAY * total_days + micros;
    let parts = match &*format_value(&arguments[0]) {
        "justify_days" => [total_days / 30, total_days % 30, micros],
        "justify_hours" => [months, time / DAY, time % DAY],
        _ => [total / DAY / 30, total / DAY % 30, total % DAY],
    };
    Interval::from_parts(parts).map(Interval::to_value)
}
