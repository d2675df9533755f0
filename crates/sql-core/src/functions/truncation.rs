//! `date_trunc`.

use jiff::civil::Date;

use super::interval::parse_unit;
use super::{FunctionResult, get_type_argument};
use crate::datetime::{
    Interval, MICROS_PER_DAY, Unit, convert_from_civil, convert_to_civil, convert_to_local,
    convert_to_utc, create_overflow_error, create_value, is_finite, parse_stored,
};
use crate::environment::Environment;
use crate::types::Type;
use crate::value::Value;

/// `pg_date_trunc(unit, value, type code)`.
pub(super) fn truncate_value(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let data_type = get_type_argument(&arguments[2])?;
    let unit = parse_unit(&arguments[0], data_type);
    if data_type == Type::Interval {
        let [months, days, micros] = Interval::from_value(&arguments[1])?.to_parts();
        let truncated = Interval::from_parts(match unit? {
            Unit::Micros(size) => [months, days, micros - micros % i128::from(size)],
            Unit::Days(_) => [months, days, 0],
            Unit::Months(size) => [months - months % i128::from(size), 0, 0],
        });
        return truncated.map(Interval::to_value);
    }
    let micros = parse_stored(data_type, &arguments[1])?;
    if !is_finite(micros) {
        return create_value(data_type, micros);
    }
    let zone = environment.get_time_zone();
    let local = convert_to_local(micros, &zone);
    let start = match unit? {
        // A unit below a day keeps the offset from UTC.
        Unit::Micros(size) => micros - local.rem_euclid(size),
        Unit::Days(size) => {
            const FIRST_MONDAY: i64 = 2 * MICROS_PER_DAY;
            let excess = (local - FIRST_MONDAY).rem_euclid(size * MICROS_PER_DAY);
            convert_to_utc(local - excess, &zone)
        }
        Unit::Months(size) => {
            let start = truncate_to_months(local, size);
            convert_to_utc(
                start.ok_or_else(|| create_overflow_error(data_type))?,
                &zone,
            )
        }
    };
    create_value(data_type, start)
}

fn truncate_to_months(micros: i64, month_count: i64) -> Option<i64> {
    let datetime = convert_to_civil(micros)?;
    let month = i64::from(datetime.year()) * 12 + i64::from(datetime.month()) - 1;
    // Centuries and millennia count from the year 1, and decades from the year 0.
    let origin = 12 * i64::from(Unit::Months(month_count) != Unit::DECADE);
    let start = month - (month - origin).rem_euclid(month_count);
    let date = Date::new((start / 12) as i16, (start % 12 + 1) as i8, 1).ok()?;
    Some(convert_from_civil(date.into()))
}
