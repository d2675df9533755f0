//! Parses an interval in PostgreSQL's own syntax, or in ISO 8601's with designators.

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

use super::{DAYS_PER_MONTH, Interval};
use crate::datetime::other_formats::may_be_postgres_interval;
use crate::datetime::{MICROS_PER_DAY, Unit};
use crate::errors::abbreviate_text;

const MAX_TEXT_SIZE: usize = 200;

#[derive(Clone, Copy)]
enum ParseError {
    Syntax,
    FieldRange,
}

type Result<T, Error = ParseError> = std::result::Result<T, Error>;

/// An integer part and a fraction with the same sign.
type Quantity = (i64, f64);

impl Interval {
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let mut sum = Sum::default();
        let result = match text.strip_prefix('P') {
            _ if text.len() > MAX_TEXT_SIZE || !text.is_ascii() => Err(ParseError::Syntax),
            Some(fields) if !fields.is_empty() => sum.add_iso_fields(fields),
            _ => sum.add_postgres_fields(text),
        };
        let (state, problem) = match result {
            Ok(()) => return Ok(sum.0),
            Err(ParseError::Syntax) => (
                SqlState::INVALID_DATETIME_FORMAT,
                "invalid input syntax for type interval",
            ),
            Err(ParseError::FieldRange) => (
                SqlState::INTERVAL_FIELD_OVERFLOW,
                "interval field value out of range",
            ),
        };
        let message = format!("{problem}: \"{}\"", abbreviate_text(text));
        let is_valid_in_postgres =
            state == SqlState::INVALID_DATETIME_FORMAT && may_be_postgres_interval(text);
        Err(SqlError::new(state, message)
            .with_origin(ErrorOrigin::for_rejected_input(is_valid_in_postgres))
            .with_hint("Use a form such as '1 month 2 days 03:04:05' or 'P1M2DT3H4M5S'."))
    }
}

/// The total of the fields that have been read.
#[derive(Default)]
struct Sum(Interval);

impl Sum {
    fn add_parts(&mut self, parts: [i128; 3]) -> Result<()> {
        let sum = Interval::from_parts(parts).and_then(|other| self.0.add_multiple(other, 1));
        self.0 = sum.map_err(|_| ParseError::FieldRange)?;
        Ok(())
    }

    /// The fraction of a year is rounded to months. The fraction of another unit moves to the smaller parts.
    fn add_quantity(&mut self, (count, fraction): Quantity, unit: Unit) -> Result<()> {
        let multiply = |factor: i64| i128::from(count) * i128::from(factor);
        // A half is rounded toward zero.
        let round = |micros: f64| match micros.fract().abs() > 0.5 {
            true => micros.round() as i128,
            false => micros as i128,
        };
        let split_days = |factor: i64| {
            let days = fraction * factor as f64;
            (days as i128, round(days.fract() * MICROS_PER_DAY as f64))
        };
        self.add_parts(match unit {
            Unit::Micros(factor) => [0, 0, multiply(factor) + round(fraction * factor as f64)],
            Unit::Days(factor) => {
                let (days, micros) = split_days(factor);
                [0, multiply(factor) + days, micros]
            }
            Unit::MONTH => {
                let (days, micros) = split_days(DAYS_PER_MONTH);
                [count.into(), days, micros]
            }
            Unit::QUARTER => return Err(ParseError::Syntax),
            Unit::Months(factor) => {
                let months = (fraction * (factor / 12) as f64 * 12.0).round_ties_even();
                [multiply(factor) + months as i128, 0, 0]
            }
        })
    }

    /// `text` follows the `P`.
    fn add_iso_fields(&mut self, text: &str) -> Result<()> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        for (fields, is_time) in [(date, false), (time, true)] {
            for field in fields.split_inclusive(char::is_alphabetic) {
                let (number, designator) = field.split_at(field.len() - 1);
                let unit = match (designator, is_time) {
                    ("Y", false) => Unit::YEAR,
                    ("M", false) => Unit::MONTH,
                    ("W", false) => Unit::WEEK,
                    ("D", false) => Unit::DAY,
                    ("H", true) => Unit::HOUR,
                    ("M", true) => Unit::MINUTE,
                    ("S", true) => Unit::SECOND,
                    _ => return Err(ParseError::Syntax),
                };
                let real = (number.parse::<f64>().ok()).filter(|_| !number.starts_with('+'));
                let real = real.ok_or(ParseError::Syntax)?;
                self.add_quantity((real as i64, real.fract()), unit)?;
            }
        }
        Ok(())
    }

    /// Reads from the right, where a number without a unit is seconds, or days before hours.
    fn add_postgres_fields(&mut self, text: &str) -> Result<()> {
        let mut fields = split_fields(text)?;
        let is_negated = (fields.pop_if(|last| last.eq_ignore_ascii_case("ago"))).is_some();
        let (mut default_unit, mut seen_units) = ((!is_negated).then_some(Unit::SECOND), 0);
        while let Some(mut field) = fields.pop() {
            let named_unit = Unit::from_name(field);
            if named_unit.is_some() {
                field = fields.pop().ok_or(ParseError::Syntax)?;
            }
            let units: &[Unit] = match (named_unit, named_unit.or(default_unit)) {
                (None, _) if field.contains(':') => self.add_time(field).map(|()| &TIME_UNITS)?,
                (None, _) if field[1..].contains('-') => {
                    self.add_years_and_months(field).map(|()| &[Unit::MONTH])?
                }
                (_, Some(unit)) => {
                    let quantity = parse_quantity(field)?;
                    self.add_quantity(quantity, unit)?;
                    match unit == Unit::SECOND && quantity.1 != 0.0 {
                        true => &TIME_UNITS[2..],
                        false => &[unit],
                    }
                }
                (_, None) => return Err(ParseError::Syntax),
            };
            let bits: u16 = units.iter().map(|unit| unit.get_bit()).sum();
            if seen_units & bits != 0 {
                return Err(ParseError::Syntax);
            }
            seen_units |= bits;
            default_unit = (units[0] == Unit::HOUR).then_some(Unit::DAY);
        }
        match (seen_units, is_negated) {
            (0, _) => Err(ParseError::Syntax),
            (_, true) => {
                let parts = std::mem::take(&mut self.0).to_parts();
                self.add_parts(parts.map(|part| -part))
            }
            (_, false) => Ok(()),
        }
    }

    /// Reads `h:m`, `h:m:s.f` or `m:s.f`.
    fn add_time(&mut self, field: &str) -> Result<()> {
        let (sign, digits) = split_sign(field);
        let (digits, fraction) = split_fraction(digits)?;
        let numbers = digits.split(':').map(parse_digits);
        let [hours, minutes, seconds] = match numbers.collect::<Result<Vec<_>>>()?[..] {
            // PostgreSQL would discard the fraction of a later field.
            _ if self.0.micros != 0 => return Err(ParseError::Syntax),
            [minutes, seconds] if field.contains('.') => [0, minutes, seconds],
            [hours, minutes] => [hours, minutes, 0],
            [hours, minutes, seconds] => [hours, minutes, seconds],
            _ => return Err(ParseError::Syntax),
        };
        if minutes > 59 || seconds > 60 {
            return Err(ParseError::FieldRange);
        }
        let seconds = i128::from(hours) * 3600 + i128::from(minutes * 60 + seconds);
        let micros = seconds * 1_000_000 + (fraction * 1e6).round_ties_even() as i128;
        self.add_parts([0, 0, i128::from(sign) * micros])
    }

    /// Reads the standard's `years-months`.
    fn add_years_and_months(&mut self, field: &str) -> Result<()> {
        let (sign, digits) = split_sign(field);
        let (years, months) = digits.split_once('-').ok_or(ParseError::Syntax)?;
        let (years, months @ ..12) = (parse_digits(years)?, parse_digits(months)?) else {
            return Err(ParseError::FieldRange);
        };
        self.add_quantity((sign * years, 0.0), Unit::YEAR)?;
        self.add_quantity((sign * months, 0.0), Unit::MONTH)
    }
}

/// What a field such as `01:02` specifies.
const TIME_UNITS: [Unit; 5] = [
    Unit::HOUR,
    Unit::MINUTE,
    Unit::SECOND,
    Unit::MILLISECOND,
    Unit::MICROSECOND,
];

/// Returns the words and the numbers. None is empty.
fn split_fields(text: &str) -> Result<Vec<&str>> {
    let mut fields = Vec::with_capacity(8);
    let is_separator =
        |it: char| it.is_ascii_whitespace() || it.is_ascii_punctuation() && !"+-.:/".contains(it);
    for mut rest in text.split(is_separator) {
        while let Some(first) = rest.chars().next() {
            let is_word = first.is_alphabetic();
            let size = rest.find(|next: char| next.is_alphabetic() != is_word);
            let field;
            (field, rest) = rest.split_at(size.unwrap_or(rest.len()));
            // PostgreSQL reads `1h30m`, but not `1hour30min`.
            let is_compact = matches!(field, "y" | "d" | "h" | "m" | "s")
                && rest.starts_with(|next: char| next.is_ascii_digit());
            if !rest.is_empty() && (is_word && !is_compact || field.ends_with('.')) {
                return Err(ParseError::Syntax);
            }
            fields.push(field);
        }
    }
    Ok(fields)
}

fn split_sign(field: &str) -> (i64, &str) {
    let sign = if field.starts_with('-') { -1 } else { 1 };
    (sign, field.strip_prefix(['+', '-']).unwrap_or(field))
}

fn split_fraction(text: &str) -> Result<(&str, f64)> {
    match text.split_at(text.find('.').unwrap_or(text.len())) {
        (digits, "" | ".") if !digits.is_empty() => Ok((digits, 0.0)),
        (digits, fraction) => Ok((digits, fraction.parse().map_err(|_| ParseError::Syntax)?)),
    }
}

fn parse_digits(digits: &str) -> Result<i64> {
    match !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()) {
        true => digits.parse().map_err(|_| ParseError::FieldRange),
        false => Err(ParseError::Syntax),
    }
}

fn parse_quantity(field: &str) -> Result<Quantity> {
    let (sign, number) = split_sign(field);
    let (digits, fraction) = split_fraction(number)?;
    match field.starts_with('.') {
        true => Ok((0, fraction)),
        false => Ok((sign * parse_digits(digits)?, sign as f64 * fraction)),
    }
}
