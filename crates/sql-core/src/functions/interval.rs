//! PostgreSQL's operators, functions and aggregates of `interval`.

use jiff::tz::TimeZone;
use tenure_protocol::{SqlError, SqlState};

use super::sets::{RowsResult, create_rows};
use super::{Accumulator, FunctionResult};
use crate::codec::format_value;
use crate::datetime::{
    DAYS_PER_MONTH, Interval, MICROS_PER_DAY, MICROS_PER_MINUTE, MICROS_PER_SECOND, Unit,
    create_overflow_error, create_value, is_finite, parse_stored,
};
use crate::decimal::Decimal;
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use crate::types::Type;
use crate::value::Value;

fn get_sign(operator: &Value<'_>) -> i64 {
    if format_value(operator) == "-" { -1 } else { 1 }
}

/// `pg_interval(interval, operator, interval or factor)`.
pub(super) fn apply_operator(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let interval = Interval::from_value(&arguments[0])?;
    let result = match (&*format_value(&arguments[1]), &arguments[2]) {
        ("+" | "-", other) => {
            interval.add_multiple(Interval::from_value(other)?, get_sign(&arguments[1]))
        }
        (operator, factor) => match factor.get_real()? {
            factor if operator == "*" => interval.scale_parts(|part| part * factor),
            0.0 => Err(SqlError::new(
                SqlState::DIVISION_BY_ZERO,
                "division by zero",
            )),
            divisor => interval.scale_parts(|part| part / divisor),
        },
    };
    result.map(Interval::to_value)
}

/// `pg_add_interval(timestamp, operator, interval)`.
pub(super) fn add_to_timestamp(arguments: &[Value<'_>], zone: &TimeZone) -> FunctionResult {
    let micros = parse_stored(Type::TIMESTAMPTZ, &arguments[0])?;
    let interval = Interval::from_value(&arguments[2])?;
    match interval.add_to_instant(micros, get_sign(&arguments[1]), zone) {
        Some(sum) => create_value(Type::TIMESTAMP, sum),
        None => Err(create_overflow_error(Type::TIMESTAMP)),
    }
}

/// The arguments are the start, the stop, the step, and whether it applies in the session's time zone.
pub(super) fn generate_timestamps(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> RowsResult {
    const MAX_ROW_COUNT: usize = 1_000_000;
    let [start, stop] = [0, 1].map(|index| parse_stored(Type::TIMESTAMPTZ, &arguments[index]));
    let (mut micros, stop, step) = (start?, stop?, Interval::from_value(&arguments[2])?);
    let [months, days, step_micros] = step.to_parts();
    let direction = ((months * i128::from(DAYS_PER_MONTH) + days) * i128::from(MICROS_PER_DAY)
        + step_micros)
        .cmp(&0);
    if direction.is_eq() {
        return Err(create_argument_error("step size cannot equal zero"));
    }
    let zone = if arguments[3].get_integer()? == 0 {
        TimeZone::UTC
    } else {
        environment.get_time_zone()
    };
    let mut values = Vec::new();
    while micros.cmp(&stop) != direction {
        if values.len() == MAX_ROW_COUNT {
            let feature = format!("a series of over {MAX_ROW_COUNT} timestamps in this position");
            return Err(create_unsupported_error(
                &feature,
                "Call generate_series in FROM, with arguments that read no other table.",
            ));
        }
        environment.record_work(size_of::<Value<'_>>())?;
        values.push(create_value(Type::TIMESTAMP, micros)?);
        micros = (step.add_to_instant(micros, 1, &zone))
            .ok_or_else(|| create_overflow_error(Type::TIMESTAMP))?;
    }
    Ok(create_rows(values))
}

/// `pg_add_to_time(time, operator, interval)`. The result wraps around at midnight.
pub(super) fn add_to_time(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let change = Interval::from_value(&arguments[2])?.micros % MICROS_PER_DAY;
    let sum = parse_stored(Type::TIME, &arguments[0])? + get_sign(&arguments[1]) * change;
    create_value(Type::TIME, sum.rem_euclid(MICROS_PER_DAY))
}

/// Both arguments have `data_type`. Between timestamps, every 24 hours count as a day.
pub(super) fn subtract_times(arguments: &[Value<'_>], data_type: Type) -> FunctionResult {
    let left = parse_stored(data_type, &arguments[0])?;
    let right = parse_stored(data_type, &arguments[1])?;
    if !is_finite(left) || !is_finite(right) {
        let message = "cannot subtract infinite timestamps";
        return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
    }
    let parts = match left - right {
        micros if data_type == Type::TIME => [0, 0, micros],
        micros => [0, micros / MICROS_PER_DAY, micros % MICROS_PER_DAY],
    };
    Interval::from_parts(parts.map(i128::from)).map(Interval::to_value)
}

pub(super) fn parse_unit(name: &Value<'_>, data_type: Type) -> Result<Unit, SqlError> {
    let name = format_value(name);
    let describe_unit = || format!("unit \"{}\" for type {data_type}", abbreviate_text(&name));
    match Unit::from_name(&name) {
        Some(Unit::WEEK) if data_type == Type::Interval => {
            Err(create_unsupported_error(&describe_unit(), "Use days."))
        }
        Some(unit) => Ok(unit),
        None => Err(create_argument_error(
            describe_unit() + " is not recognized",
        )),
    }
}

/// Returns the field `arguments[0]` of an interval, as `extract` and as `date_part` compute it.
pub(super) fn extract_field(arguments: &[Value<'_>]) -> Result<(Decimal, f64), SqlError> {
    const SECONDS_PER_DAY: i64 = 86_400;
    /// 365.25 days.
    const SECONDS_PER_YEAR: i64 = 31_557_600;
    let interval = Interval::from_value(&arguments[1])?;
    let [months, days, micros] = interval.to_parts().map(|part| part as i64);
    if format_value(&arguments[0]).eq_ignore_ascii_case("epoch") {
        let terms = [
            months / 12 * SECONDS_PER_YEAR,
            months % 12 * DAYS_PER_MONTH * SECONDS_PER_DAY,
            days * SECONDS_PER_DAY,
        ];
        let exact = i128::from(terms.iter().sum::<i64>()) * 1_000_000 + i128::from(micros);
        let real = (terms.iter()).fold(micros as f64 / 1e6, |sum, term| sum + *term as f64);
        return Ok((Decimal::from_integer(exact, 6), real));
    }
    let count = match parse_unit(&arguments[0], Type::Interval)? {
        Unit::Micros(size @ ..=MICROS_PER_SECOND) => {
            let (micros, fraction) = (micros % MICROS_PER_MINUTE, micros % MICROS_PER_SECOND);
            let real = ((micros - fraction) / size) as f64 + fraction as f64 / size as f64;
            return Ok((Decimal::from_integer(micros, size.ilog10() as u8), real));
        }
        Unit::MINUTE => micros / MICROS_PER_MINUTE % 60,
        Unit::Micros(size) => micros / size,
        Unit::Days(_) => days,
        Unit::MONTH => months % 12,
        Unit::QUARTER => months % 12 / 3 + 1,
        Unit::Months(size) => months / size,
    };
    Ok((Decimal::from_integer(count, 0), count as f64))
}

#[derive(Default)]
pub(super) struct IntervalSum {
    is_average: bool,
    sum: Interval,
    row_count: i64,
}

impl IntervalSum {
    pub fn for_average() -> Self {
        Self {
            is_average: true,
            ..Self::default()
        }
    }

    /// `sign` is 1 or -1.
    fn update_sum(&mut self, value: &Value<'_>, sign: i64) -> Result<(), SqlError> {
        if *value != Value::Null {
            self.sum = self.sum.add_multiple(Interval::from_value(value)?, sign)?;
            self.row_count += sign;
        }
        Ok(())
    }
}

impl Accumulator for IntervalSum {
    fn add_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        self.update_sum(&arguments[0], 1)
    }

    fn remove_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        self.update_sum(&arguments[0], -1)
    }

    fn get_result(&self) -> FunctionResult {
        Ok(match (self.row_count, self.is_average) {
            (0, _) => Value::Null,
            (count, true) => self.sum.scale_parts(|part| part / count as f64)?.to_value(),
            (_, false) => self.sum.to_value(),
        })
    }
}
