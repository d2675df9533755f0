//! Parses the forms of ISO 8601 that PostgreSQL accepts, and its special words.

use std::ops::RangeInclusive;

use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};
use tenure_protocol::{SqlError, SqlState};

use super::other_formats::classify_rejected_datetime;
use super::stored_text::parse_stored_text;
use super::{
    EPOCH_UNIX_MICROS, MICROS_PER_DAY, MICROS_PER_SECOND, convert_from_civil, convert_to_local,
    convert_to_utc, find_named_zone,
};
use crate::environment::Environment;
use crate::errors::abbreviate_text;
use crate::functions::parse_legacy_datetime;
use crate::types::Type;
use crate::value::Value;

const MAX_TEXT_SIZE: usize = 128;

#[derive(Clone, Copy)]
enum ParseError {
    Syntax,
    FieldRange,
    OffsetRange,
}

/// A date or time as written.
struct Parsed {
    local_micros: i64,
    zone: Option<TimeZone>,
}

/// As in PostgreSQL, only `timestamptz` applies a zone or an offset; the other types ignore it.
pub fn parse_text(
    data_type: Type,
    text: &str,
    environment: &dyn Environment,
) -> Result<i64, SqlError> {
    let data_type = data_type.without_modifier();
    let parsed = parse_fields(data_type, text)
        .or_else(|error| parse_relative_word(data_type, text, environment).ok_or(error))
        .map_err(|error| create_error(error, data_type, text))?;
    Ok(parsed.convert_to(data_type, || environment.get_time_zone()))
}

/// Parses a stored value. A value of a legacy column need not be in the stored form.
pub fn parse_stored(data_type: Type, value: &Value<'_>) -> Result<i64, SqlError> {
    let data_type = data_type.without_modifier();
    match value {
        Value::Text(text) if let Some(micros) = parse_stored_text(data_type, text) => Ok(micros),
        Value::Text(text) if let Ok(parsed) = parse_fields(data_type, text) => {
            Ok(parsed.convert_to(data_type, || TimeZone::UTC))
        }
        Value::Text(text)
            if let Some(micros) = parse_legacy_datetime(data_type.get_oid(), text) =>
        {
            Ok(micros)
        }
        _ => Err(value.create_mismatch_error(data_type)),
    }
}

impl Parsed {
    fn in_utc(local_micros: i64) -> Self {
        let zone = Some(TimeZone::UTC);
        Self { local_micros, zone }
    }

    fn convert_to(self, data_type: Type, get_default_zone: impl FnOnce() -> TimeZone) -> i64 {
        match data_type {
            Type::TIMESTAMPTZ => convert_to_utc(
                self.local_micros,
                &self.zone.unwrap_or_else(get_default_zone),
            ),
            _ => self.local_micros,
        }
    }
}

fn parse_relative_word(
    data_type: Type,
    text: &str,
    environment: &dyn Environment,
) -> Option<Parsed> {
    let is_word = |word: &&str| word.eq_ignore_ascii_case(text.trim_ascii());
    let day_index = ["yesterday", "today", "tomorrow"].iter().position(is_word);
    if !is_word(&"now") && (day_index.is_none() || data_type == Type::TIME) {
        return None;
    }
    let now = environment.get_transaction_time_micros() - EPOCH_UNIX_MICROS;
    let local = convert_to_local(now, &environment.get_time_zone());
    let time = local.rem_euclid(MICROS_PER_DAY);
    let local_micros = match (day_index, data_type) {
        _ if !super::FINITE_RANGE.contains(&now) => return None,
        (Some(day_index), _) => local - time + (day_index as i64 - 1) * MICROS_PER_DAY,
        (None, Type::Date) => local - time,
        (None, Type::TIME) => time,
        (None, Type::TIMESTAMP) => local,
        (None, _) => return Some(Parsed::in_utc(now)),
    };
    Some(Parsed {
        local_micros,
        zone: None,
    })
}

fn parse_fields(data_type: Type, text: &str) -> Result<Parsed, ParseError> {
    let text = text.trim_ascii();
    let constants = [
        ("infinity", i64::MAX),
        ("-infinity", i64::MIN),
        ("epoch", -EPOCH_UNIX_MICROS),
    ];
    match constants
        .iter()
        .find(|(word, _)| word.eq_ignore_ascii_case(text))
    {
        Some((_, micros)) if data_type != Type::TIME => return Ok(Parsed::in_utc(*micros)),
        _ if text.len() > MAX_TEXT_SIZE => return Err(ParseError::Syntax),
        _ => {}
    }
    let mut scanner = Scanner(text);
    let has_date = data_type != Type::TIME
        || text.as_bytes().get(4) == Some(&b'-') && scanner.count_digits() == 4;
    let date = if has_date { scanner.take_date()? } else { 0 };
    scanner.0 = scanner.0.trim_ascii_start();
    // PostgreSQL refuses a `T` between the date and the time of a `time`.
    let has_separator = (data_type != Type::TIME || !has_date) && scanner.accept(&['T', 't']);
    let has_time = has_separator || scanner.count_digits() > 0 || data_type == Type::TIME;
    let time = if has_time { scanner.take_time()? } else { 0 };
    // The offset of a named zone depends on the date.
    if !has_date && text.contains('/') {
        return Err(ParseError::Syntax);
    }
    let local_micros = match data_type {
        Type::Date => date,
        Type::TIME => time,
        _ => date + time,
    };
    Ok(Parsed {
        local_micros,
        zone: scanner.take_zone()?,
    })
}

/// The text that is still to be parsed.
struct Scanner<'a>(&'a str);

impl Scanner<'_> {
    fn accept(&mut self, characters: &[char]) -> bool {
        self.0
            .strip_prefix(characters)
            .map(|rest| self.0 = rest)
            .is_some()
    }

    fn count_digits(&self) -> usize {
        self.0.bytes().take_while(u8::is_ascii_digit).count()
    }

    /// Takes as many digits as `digit_counts` allows.
    fn take_number(&mut self, digit_counts: RangeInclusive<usize>) -> Result<i64, ParseError> {
        let digits;
        (digits, self.0) = self
            .0
            .split_at(self.count_digits().min(*digit_counts.end()));
        let number = digits
            .parse()
            .ok()
            .filter(|_| digit_counts.contains(&digits.len()));
        number.ok_or(ParseError::Syntax)
    }

    /// Takes a field after the first, which follows `separator` unless the format `is_compact`.
    fn take_field(&mut self, separator: char, is_compact: bool) -> Result<Option<i64>, ParseError> {
        match is_compact {
            true if self.count_digits() > 0 => self.take_number(2..=2).map(Some),
            false if self.accept(&[separator]) => self.take_number(1..=2).map(Some),
            _ => Ok(None),
        }
    }

    fn take_date(&mut self) -> Result<i64, ParseError> {
        let is_compact = self.count_digits() == 8;
        let year = self.take_number(4..=if is_compact { 4 } else { 7 })?;
        let month = self
            .take_field('-', is_compact)?
            .ok_or(ParseError::Syntax)?;
        let day = self
            .take_field('-', is_compact)?
            .ok_or(ParseError::Syntax)?;
        if self.count_digits() > 0 || self.0.starts_with('-') {
            return Err(ParseError::Syntax);
        }
        let date = match (year.try_into(), month.try_into(), day.try_into()) {
            (Ok(year @ 1..), Ok(month), Ok(day)) => Date::new(year, month, day).ok(),
            _ => None,
        };
        Ok(convert_from_civil(
            date.ok_or(ParseError::FieldRange)?.into(),
        ))
    }

    fn take_time(&mut self) -> Result<i64, ParseError> {
        let is_compact = matches!(self.count_digits(), 4 | 6);
        let hour = self.take_number(1..=2)?;
        let minute = self
            .take_field(':', is_compact)?
            .ok_or(ParseError::Syntax)?;
        let second = self.take_field(':', is_compact)?;
        let (start, mut fraction) = (self.0, 0.0);
        if second.is_some() && self.accept(&['.']) {
            self.0 = &self.0[self.count_digits()..];
            fraction = start[..start.len() - self.0.len()]
                .parse()
                .unwrap_or(0.0_f64);
        }
        let seconds = (hour * 60 + minute) * 60 + second.unwrap_or(0);
        let micros = seconds * MICROS_PER_SECOND + (fraction * 1e6).round_ties_even() as i64;
        let is_valid = minute < 60 && second <= Some(60) && micros <= MICROS_PER_DAY;
        is_valid.then_some(micros).ok_or(ParseError::FieldRange)
    }

    /// Takes the rest of the text.
    fn take_zone(mut self) -> Result<Option<TimeZone>, ParseError> {
        self.0 = self.0.trim_ascii_start();
        let sign = if self.0.starts_with('-') { -1 } else { 1 };
        if self.0.is_empty() {
            return Ok(None);
        } else if !self.accept(&['+', '-']) {
            return find_named_zone(self.0).map(Some).ok_or(ParseError::Syntax);
        }
        let is_compact = self.count_digits() == 4;
        let hours = self.take_number(1..=2)?;
        let minutes = self.take_field(':', is_compact)?.unwrap_or(0);
        let seconds = self.take_field(':', is_compact)?.unwrap_or(0);
        if !self.0.is_empty() {
            return Err(ParseError::Syntax);
        }
        let offset = Offset::from_seconds((sign * ((hours * 60 + minutes) * 60 + seconds)) as i32);
        let offset = offset
            .ok()
            .filter(|_| hours < 16 && minutes < 60 && seconds < 60);
        Ok(Some(TimeZone::fixed(
            offset.ok_or(ParseError::OffsetRange)?,
        )))
    }
}

fn create_error(error: ParseError, data_type: Type, text: &str) -> SqlError {
    let (state, problem) = match error {
        ParseError::Syntax => (
            SqlState::INVALID_DATETIME_FORMAT,
            format!("invalid input syntax for type {data_type}"),
        ),
        ParseError::FieldRange => (
            SqlState::DATETIME_FIELD_OVERFLOW,
            "date/time field value out of range".to_owned(),
        ),
        ParseError::OffsetRange => (
            SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            "time zone displacement out of range".to_owned(),
        ),
    };
    SqlError::new(state, format!("{problem}: \"{}\"", abbreviate_text(text)))
        .with_hint("Use ISO 8601 with a year from 1 to 9999, such as 2024-05-06 07:08:09+02.")
        .with_origin(classify_rejected_datetime(data_type, text))
}
