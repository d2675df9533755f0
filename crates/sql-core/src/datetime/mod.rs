//! Dates and times, held as microseconds since 2000-01-01 (since midnight for `time`).
//!
//! The stored text has a four-digit year and no trailing zeros, so it sorts in time order and equals
//! what SQLite's `datetime()` returns for the same instant.

mod clock_literal;
mod interval;
mod other_formats;
mod parser;
mod stored_text;
mod time_zone;
mod unit;
mod zone_history;

use std::fmt::Write;
use std::ops::Range;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

pub use self::clock_literal::ClockLiteral;
pub(crate) use self::interval::{
    DAYS_PER_MONTH, Interval, compare_intervals, create_interval_sort_key,
};
pub(crate) use self::other_formats::may_be_postgres_zone;
pub use self::parser::{parse_stored, parse_text};
pub(crate) use self::time_zone::{
    add_zone_offset, convert_to_local, convert_to_utc, find_named_zone, subtract_zone_offset,
};
pub use self::time_zone::{has_zone_history, load_time_zone, parse_time_zone};
pub(crate) use self::unit::{MICROS_PER_MINUTE, Unit};
pub use self::zone_history::{accept_earlier_offsets, has_unmarked_zone_call, mark_zone_calls};
use crate::types::Type;
use crate::value::Value;

pub(crate) const EPOCH: DateTime = DateTime::constant(2000, 1, 1, 0, 0, 0, 0);
pub(crate) const EPOCH_UNIX_MICROS: i64 = 946_684_800_000_000;
pub(crate) const MICROS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;
/// The years 1 to 9999.
pub(crate) const FINITE_RANGE: Range<i64> = -730_119 * MICROS_PER_DAY..2_921_940 * MICROS_PER_DAY;

pub(crate) fn is_finite(micros: i64) -> bool {
    micros != i64::MAX && micros != i64::MIN
}

pub(crate) fn convert_to_civil(micros: i64) -> Option<DateTime> {
    EPOCH.checked_add(SignedDuration::from_micros(micros)).ok()
}

pub(crate) fn convert_from_civil(datetime: DateTime) -> i64 {
    datetime.duration_since(EPOCH).as_micros() as i64
}

/// Returns the stored form of `micros`, rounded to the precision of `data_type`.
pub(crate) fn create_value(data_type: Type, micros: i64) -> Result<Value<'static>, SqlError> {
    let mut rounded = micros;
    if let (true, Ok(precision)) = (is_finite(micros), u32::try_from(data_type.get_modifier())) {
        let unit = 10_i64.pow(6_u32.saturating_sub(precision));
        rounded = micros.saturating_add(micros.signum() * unit / 2) / unit * unit;
    }
    let is_valid = match data_type {
        Type::Time(_) => (0..=MICROS_PER_DAY).contains(&rounded),
        _ => FINITE_RANGE.contains(&rounded) || !is_finite(micros),
    };
    match is_valid {
        true => Ok(format_stored(data_type, rounded).into()),
        false => Err(create_overflow_error(data_type)),
    }
}

/// PostgreSQL has a far wider range of years.
pub(crate) fn create_overflow_error(data_type: Type) -> SqlError {
    let message = format!("{data_type} out of range");
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
        .with_hint("Use a year from 1 to 9999.")
        .with_origin(ErrorOrigin::Tenure)
}

pub(crate) fn format_stored(data_type: Type, micros: i64) -> String {
    if let Some(text) = stored_text::format_stored_text(data_type, micros) {
        return text;
    }
    let Some(datetime) = convert_to_civil(micros) else {
        return if micros > 0 { "infinity" } else { "-infinity" }.to_owned();
    };
    let mut text = String::with_capacity(32);
    // Writing to a `String` cannot fail.
    let _ = match data_type {
        Type::Date => write!(text, "{}", datetime.date()),
        Type::Time(_) if micros == MICROS_PER_DAY => write!(text, "24:00:00"),
        Type::Time(_) => write!(text, "{}", datetime.time()),
        _ => write!(text, "{} {}", datetime.date(), datetime.time()),
    };
    text
}

/// Returns the text of a `timestamptz` for a session in `zone`.
pub(crate) fn format_in_zone(micros: i64, zone: &TimeZone) -> String {
    // A local time outside the years 1 to 9999 is shown in UTC.
    let local = Some(convert_to_local(micros, zone)).filter(|local| FINITE_RANGE.contains(local));
    let mut text = format_stored(Type::TIMESTAMP, local.unwrap_or(micros));
    if is_finite(micros) {
        let offset = local.map_or(0, |local| (local - micros) / MICROS_PER_SECOND);
        let sign = if offset < 0 { '-' } else { '+' };
        let (hours, minutes, seconds) = (
            offset.abs() / 3600,
            offset.abs() / 60 % 60,
            offset.abs() % 60,
        );
        let _ = match (minutes, seconds) {
            (0, 0) => write!(text, "{sign}{hours:02}"),
            (_, 0) => write!(text, "{sign}{hours:02}:{minutes:02}"),
            _ => write!(text, "{sign}{hours:02}:{minutes:02}:{seconds:02}"),
        };
    }
    text
}
