//! `interval`. The stored form is the text of PostgreSQL's default style, under a collation.

mod parser;

use std::cmp::Ordering;

use jiff::Span;
use jiff::tz::TimeZone;
use tenure_protocol::statement::IntervalStyle;
use tenure_protocol::{SqlError, SqlState};

use super::unit::{MICROS_PER_HOUR, MICROS_PER_MINUTE};
use super::{
    MICROS_PER_DAY, MICROS_PER_SECOND, convert_from_civil, convert_to_civil, convert_to_local,
    convert_to_utc, is_finite,
};
use crate::types::Type;
use crate::value::Value;

pub(crate) const DAYS_PER_MONTH: i64 = 30;

/// The parts are independent, because months and days vary in length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// Fails with `22008` if a part is out of range.
    pub fn from_parts([months, days, micros]: [i128; 3]) -> Result<Self, SqlError> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            // PostgreSQL cannot read its own text for the smallest value.
            (Ok(months), Ok(days), Ok(micros)) if micros != i64::MIN => Ok(Self {
                months,
                days,
                micros,
            }),
            _ => Err(create_range_error()),
        }
    }

    pub fn to_parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    pub fn from_value(value: &Value<'_>) -> Result<Self, SqlError> {
        match value {
            Value::Text(text) => Self::parse(text),
            _ => Err(value.create_mismatch_error(Type::Interval)),
        }
    }

    pub fn to_value(self) -> Value<'static> {
        self.format_text(IntervalStyle::Postgres).into()
    }

    /// `sign` is 1 or -1.
    pub fn add_multiple(self, other: Self, sign: i64) -> Result<Self, SqlError> {
        let (left, right) = (self.to_parts(), other.to_parts());
        Self::from_parts([0, 1, 2].map(|index| left[index] + i128::from(sign) * right[index]))
    }

    /// Multiplies or divides each part with `scale`. The fraction of a part moves to the smaller ones,
    /// with PostgreSQL's order of floating-point operations.
    pub fn scale_parts(self, scale: impl Fn(f64) -> f64) -> Result<Self, SqlError> {
        const SECONDS_PER_DAY: f64 = 86_400.0;
        let round = |real: f64| (real * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let extra_days = round(months.fract() * DAYS_PER_MONTH as f64);
        let seconds = round((days.fract() + extra_days - extra_days.trunc()) * SECONDS_PER_DAY);
        let days = days.trunc() + extra_days.trunc() + (seconds / SECONDS_PER_DAY).trunc();
        let micros = scale(self.micros as f64) + seconds % SECONDS_PER_DAY * 1e6;
        match micros.is_finite() {
            true => Self::from_parts([months, days, micros.round_ties_even()].map(|it| it as i128)),
            false => Err(create_range_error()),
        }
    }

    /// Adds the months and then the days to the local time in `zone`, and then the rest. `sign` is 1
    /// or -1. Returns `None` on an overflow.
    pub fn add_to_instant(self, mut micros: i64, sign: i64, zone: &TimeZone) -> Option<i64> {
        if !is_finite(micros) {
            return Some(micros);
        }
        let months = Span::new().try_months(sign * i64::from(self.months)).ok()?;
        let days = Span::new().try_days(sign * i64::from(self.days)).ok()?;
        for span in [months, days].into_iter().filter(|span| !span.is_zero()) {
            let local = convert_to_civil(convert_to_local(micros, zone))?;
            micros = convert_to_utc(convert_from_civil(local.checked_add(span).ok()?), zone);
        }
        (micros.checked_add(sign * self.micros)).filter(|sum| is_finite(*sum))
    }

    pub fn format_text(self, style: IntervalStyle) -> String {
        let date_counts = [self.months / 12, self.months % 12, self.days].map(i64::from);
        match style {
            IntervalStyle::Postgres => format_postgres_style(date_counts, self.micros),
            IntervalStyle::Iso8601 => format_iso_style(date_counts, self.micros),
        }
    }

    /// In a comparison, a month has 30 days and a day 24 hours.
    fn get_sort_key(self) -> i128 {
        let [months, days, micros] = self.to_parts();
        (months * i128::from(DAYS_PER_MONTH) + days) * i128::from(MICROS_PER_DAY) + micros
    }
}

/// The collation. Text that is no interval sorts last, so that the order is total.
pub(crate) fn compare_intervals(left: &str, right: &str) -> Ordering {
    let [left, right] = [left, right]
        .map(|text| (Interval::parse(text).map(Interval::get_sort_key)).map_err(|_| text));
    left.cmp(&right)
}

/// Returns bytes in the order of [`compare_intervals`].
pub(crate) fn create_interval_sort_key(text: &str) -> Vec<u8> {
    match Interval::parse(text) {
        Ok(interval) => [
            &[0],
            &(interval.get_sort_key() ^ i128::MIN).to_be_bytes()[..],
        ]
        .concat(),
        Err(_) => [&[1], text.as_bytes()].concat(),
    }
}

fn create_range_error() -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range")
}

/// A positive field has a sign only after a negative one.
fn format_postgres_style(date_counts: [i64; 3], micros: i64) -> String {
    let (mut fields, mut plus) = (Vec::new(), "");
    for (count, unit) in date_counts.into_iter().zip(["year", "mon", "day"]) {
        fields.push(match count {
            0 => continue,
            1 => format!("{plus}1 {unit}"),
            2.. => format!("{plus}{count} {unit}s"),
            _ => format!("{count} {unit}s"),
        });
        plus = if count < 0 { "+" } else { "" };
    }
    if micros != 0 || fields.is_empty() {
        let sign = if micros < 0 { "-" } else { plus };
        let hours = micros.abs() / MICROS_PER_HOUR;
        let minutes = micros.abs() / MICROS_PER_MINUTE % 60;
        let seconds = format_seconds(micros, 2);
        fields.push(format!("{sign}{hours:02}:{minutes:02}:{seconds}"));
    }
    fields.join(" ")
}

fn format_iso_style(date_counts: [i64; 3], micros: i64) -> String {
    let join_fields = |counts: &[i64], designators: &str| -> String {
        let fields = (counts.iter().zip(designators.chars())).filter(|(count, _)| **count != 0);
        String::from_iter(fields.map(|(count, designator)| format!("{count}{designator}")))
    };
    let date = join_fields(&date_counts, "YMD");
    let time_counts = [micros / MICROS_PER_HOUR, micros / MICROS_PER_MINUTE % 60];
    let mut time = join_fields(&time_counts, "HM");
    if micros % MICROS_PER_MINUTE != 0 || (micros == 0 && date.is_empty()) {
        let sign = if micros < 0 { "-" } else { "" };
        time.extend([sign, &format_seconds(micros, 1), "S"]);
    }
    format!("P{date}{}{time}", if time.is_empty() { "" } else { "T" })
}

/// Returns the seconds of the last minute, without a sign or trailing zeros.
fn format_seconds(micros: i64, width: usize) -> String {
    let seconds = micros.abs() / MICROS_PER_SECOND % 60;
    let text = format!("{seconds:0width$}.{:06}", micros.abs() % MICROS_PER_SECOND);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_style_is_read_back(months: i32, days: i32, micros in -i64::MAX..=i64::MAX, shift in 0..32) {
            let interval = Interval { months: months >> shift, days: days >> shift, micros: micros >> (2 * shift) };
            for style in [IntervalStyle::Postgres, IntervalStyle::Iso8601] {
                prop_assert_eq!(Interval::parse(&interval.format_text(style)), Ok(interval));
            }
        }

        #[test]
        fn any_text_is_refused_or_has_a_stored_form(text in "P?([-+.: TDMé]|[0-9]{1,20}|days|h|mil|ago){0,8}") {
            if let Ok(interval) = Interval::parse(&text) {
                prop_assert_eq!(Interval::from_value(&interval.to_value()), Ok(interval));
            }
        }
    }
}
