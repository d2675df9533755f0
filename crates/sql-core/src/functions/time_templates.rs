//! `to_char`, `to_date` and `to_timestamp` with a template.

use jiff::civil::DateTime;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

use super::calendar::combine_fields;
use super::{FunctionResult, get_type_argument};
use crate::codec::format_value;
use crate::datetime::{
    MICROS_PER_DAY, MICROS_PER_SECOND, convert_to_civil, convert_to_local, convert_to_utc,
    create_value, parse_stored,
};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::types::Type;
use crate::value::Value;

/// All of PostgreSQL's patterns, each before its prefixes. One that is missing here would pass for literal text.
#[rustfmt::skip]
const PATTERNS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF", "FM", "FX", "HH24",
    "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "OF",
    "P.M.", "PM", "Q", "RM", "SP", "SSSSS", "SSSS", "SS", "TH", "TM", "TZH", "TZM", "TZ", "US", "WW", "W",
    "Y,YYY", "YYYY", "YYY", "YY", "Y",
];
/// The cost of one byte of a template, in the units of [`Environment::record_work`].
const BYTE_COST: usize = 256;

enum Part<'a> {
    Literal(&'a str),
    /// The pattern in upper case, and as it was written.
    Field(&'static str, &'a str),
}

fn take_part<'a>(template: &mut &'a str) -> Result<Option<Part<'a>>, SqlError> {
    let text = *template;
    let is_spelling = |pattern: &&str| {
        text.get(..pattern.len()).is_some_and(|it| {
            it == *pattern
                || it.eq_ignore_ascii_case(pattern)
                    && (!it.contains(char::is_uppercase)
                        || ["Day", "Dy", "Month", "Mon"].contains(&it))
        })
    };
    let (part, length) = match (
        PATTERNS.iter().copied().find(is_spelling),
        text.chars().next(),
    ) {
        (_, None) => return Ok(None),
        (Some(pattern), _) => (Part::Field(pattern, &text[..pattern.len()]), pattern.len()),
        (None, Some('"')) => {
            let quoted = text[1..].split('"').next().unwrap_or_default();
            (Part::Literal(quoted), text.len().min(quoted.len() + 2))
        }
        (None, Some(first)) => (Part::Literal(&text[..first.len_utf8()]), first.len_utf8()),
    };
    *template = &text[length..];
    if text[..length].contains('\\') {
        Err(create_pattern_error("\\"))
    } else {
        Ok(Some(part))
    }
}

fn create_pattern_error(pattern: &str) -> SqlError {
    create_unsupported_error(
        &format!("the template pattern {pattern} in this function"),
        "Use extract, or a cast of ISO 8601 text.",
    )
}

/// Returns the value of a numeric pattern, and its number of digits.
fn find_number(pattern: &str, time: DateTime) -> Option<(i32, usize)> {
    let shorten_year = |year: i16| {
        (
            i32::from(year) % 10_i32.pow(pattern.len() as u32),
            pattern.len(),
        )
    };
    Some(match pattern {
        "YYYY" | "YYY" | "YY" | "Y" => shorten_year(time.year()),
        "IYYY" | "IYY" | "IY" | "I" => shorten_year(time.iso_week_date().year()),
        "Q" => ((i32::from(time.month()) + 2) / 3, 1),
        "MM" => (time.month().into(), 2),
        "WW" => ((i32::from(time.day_of_year()) + 6) / 7, 2),
        "W" => ((i32::from(time.day()) + 6) / 7, 1),
        "IW" => (time.iso_week_date().week().into(), 2),
        "DDD" => (time.day_of_year().into(), 3),
        "DD" => (time.day().into(), 2),
        "D" => (time.weekday().to_sunday_one_offset().into(), 1),
        "ID" => (time.weekday().to_monday_one_offset().into(), 1),
        "HH24" => (time.hour().into(), 2),
        "HH" | "HH12" => ((i32::from(time.hour()) + 11) % 12 + 1, 2),
        "MI" => (time.minute().into(), 2),
        "SS" => (time.second().into(), 2),
        "MS" => (time.millisecond().into(), 3),
        "US" => (time.subsec_nanosecond() / 1000, 6),
        _ => return None,
    })
}

/// `pg_to_char(value, template, type code)`.
pub(super) fn format_time(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (data_type, template) = (
        get_type_argument(&arguments[2])?,
        format_value(&arguments[1]),
    );
    let micros = parse_stored(data_type, &arguments[0])?;
    let local_micros = if data_type == Type::TIMESTAMPTZ {
        convert_to_local(micros, &environment.get_time_zone())
    } else {
        micros
    };
    let Some(time) = convert_to_civil(local_micros).filter(|_| !template.is_empty()) else {
        return Ok(Value::Null);
    };
    let (sign, offset_minutes) = (
        if local_micros < micros { '-' } else { '+' },
        (local_micros - micros).abs() / MICROS_PER_SECOND / 60,
    );
    let (mut output, mut rest, mut omits_padding) = (String::new(), &*template, false);
    while let Some(part) = take_part(&mut rest)? {
        environment.record_work(BYTE_COST)?;
        let is_padded =
            !std::mem::replace(&mut omits_padding, matches!(part, Part::Field("FM", _)));
        let format_name = |format: &str, spelling: &str, width: usize| {
            let name = format!(
                "{:1$}",
                time.strftime(format).to_string(),
                if is_padded { width } else { 0 }
            );
            match (
                spelling.contains(char::is_uppercase),
                spelling.contains(char::is_lowercase),
            ) {
                (true, true) => name,
                (true, false) => name.to_ascii_uppercase(),
                (false, _) => name.to_ascii_lowercase(),
            }
        };
        output += &match part {
            Part::Literal(text) => text.to_owned(),
            Part::Field("FM" | "FX", _) => continue,
            Part::Field("MONTH", spelling) => format_name("%B", spelling, 9),
            Part::Field("MON", spelling) => format_name("%b", spelling, 0),
            Part::Field("DAY", spelling) => format_name("%A", spelling, 9),
            Part::Field("DY", spelling) => format_name("%a", spelling, 0),
            Part::Field("AM" | "PM", spelling) => format_name("%p", spelling, 0),
            Part::Field("OF", _) if offset_minutes % 60 != 0 => format!(
                "{sign}{:02}:{:02}",
                offset_minutes / 60,
                offset_minutes % 60
            ),
            Part::Field("OF" | "TZH", _) => format!("{sign}{:02}", offset_minutes / 60),
            Part::Field("TZM", _) => format!("{:02}", offset_minutes % 60),
            Part::Field(pattern, _) => {
                let (number, width) =
                    find_number(pattern, time).ok_or_else(|| create_pattern_error(pattern))?;
                let is_padded = is_padded || matches!(pattern, "MS" | "US");
                format!("{number:00$}", if is_padded { width } else { 0 })
            }
        };
        environment.check_value_size(output.len())?;
    }
    Ok(output.into())
}

/// `pg_parse_time(text, template, type code)`. The template has numeric patterns, and the text has its separators.
pub(super) fn parse_time(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let (text, template, data_type) = (
        format_value(&arguments[0]),
        format_value(&arguments[1]),
        get_type_argument(&arguments[2])?,
    );
    let (mut input, mut rest, mut fields) = (
        text.trim_ascii(),
        template.trim_ascii(),
        [-1, 1, 1, 0, 0, 0],
    );
    while let Some(part) = take_part(&mut rest)?.filter(|_| !input.is_empty()) {
        environment.record_work(BYTE_COST)?;
        let (index, width, unit) = match part {
            Part::Literal(literal) => {
                let create_error = || {
                    create_unsupported_error(
                        "text with other separators than its template",
                        "Use the same ones.",
                    )
                };
                input = input.strip_prefix(literal).ok_or_else(create_error)?;
                continue;
            }
            Part::Field("YYYY", _) => (0, 4, 1),
            Part::Field("SS", _) => (5, 2, MICROS_PER_SECOND),
            Part::Field("MS", _) => (5, 3, 0),
            Part::Field("US", _) => (5, 6, 0),
            Part::Field(pattern, _) => (
                1 + ["MM", "DD", "HH24", "MI"]
                    .iter()
                    .position(|it| *it == pattern)
                    .ok_or_else(|| create_pattern_error(pattern))?,
                2,
                1,
            ),
        };
        // A number has any length, unless another follows it directly.
        let has_fixed_width = matches!(take_part(&mut { rest })?, Some(Part::Field(..)));
        let max_length = if has_fixed_width { width } else { 9 };
        let digits;
        (digits, input) = input.split_at(
            input
                .bytes()
                .take(max_length)
                .take_while(u8::is_ascii_digit)
                .count(),
        );
        let number = digits
            .parse::<i64>()
            .ok()
            .filter(|_| unit != 0 || digits.len() <= width)
            .filter(|_| !has_fixed_width || digits.len() == width)
            .ok_or_else(|| {
                // PostgreSQL skips further separators, and reads a sign.
                let may_be_valid = digits.is_empty()
                    && (input
                        .trim_start_matches(|it: char| it == ' ' || it.is_ascii_punctuation()))
                    .starts_with(|it: char| it.is_ascii_digit());
                SqlError::new(
                    SqlState::INVALID_DATETIME_FORMAT,
                    format!("\"{}\" does not match its template", abbreviate_text(&text)),
                )
                .with_origin(ErrorOrigin::for_rejected_input(may_be_valid))
            })?;
        // As in PostgreSQL, a month or a day of 0 is the first.
        fields[index] = match (index, unit) {
            (1 | 2, _) => number.max(1),
            (5, 0) => fields[5] + number * 10_i64.pow(6 - digits.len() as u32),
            _ => number * unit,
        };
    }
    // Unlike `make_timestamp`, these functions accept neither the hour 24 nor the second 60.
    if fields[3] >= 24 || fields[5] >= 60 * MICROS_PER_SECOND {
        let message = format!(
            "date/time field value out of range: \"{}\"",
            abbreviate_text(&text)
        );
        return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
    }
    let micros = combine_fields(fields, data_type)?;
    create_value(
        data_type,
        match data_type {
            Type::Date => micros - micros.rem_euclid(MICROS_PER_DAY),
            _ => convert_to_utc(micros, &environment.get_time_zone()),
        },
    )
}
