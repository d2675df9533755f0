//! Recognizes text that Tenure's parsers reject, but PostgreSQL's may accept, such as `January 8, 1999`.
//!
//! A routine's handler for invalid input must not run for such text. So in doubt these functions return true.

use jiff::civil::Date;
use jiff::tz::TimeZone;
use tenure_protocol::ErrorOrigin;

use super::Unit;
use crate::types::Type;

#[rustfmt::skip]
const MONTH_NAMES: [&str; 12] = [
    "january", "february", "march", "april", "may", "june", "july", "august", "september", "october", "november", "december",
];
#[rustfmt::skip]
const DAY_NAMES: [&str; 8] = ["sunday", "monday", "tuesday", "wednesday", "weds", "thursday", "friday", "saturday"];
/// Each of these is a whole date or time.
#[rustfmt::skip]
const SPECIAL_WORDS: [&str; 7] = ["allballs", "epoch", "infinity", "now", "today", "tomorrow", "yesterday"];
const MAX_ABBREVIATION_LENGTH: usize = 6;
/// PostgreSQL's buffer for the fields of a value is smaller. It does not hold white space.
const MAX_FIELDS_SIZE: usize = 512;

fn list_numbers(text: &str) -> Vec<&str> {
    let parts = text.split(|it: char| !it.is_ascii_digit());
    parts.filter(|it| !it.is_empty()).collect()
}

fn list_words(text: &str) -> Vec<&str> {
    let parts = text.split(|it: char| !it.is_ascii_alphabetic());
    parts.filter(|it| !it.is_empty()).collect()
}

fn abbreviates_any(word: &str, names: &[&str]) -> bool {
    word.len() >= 3 && names.iter().any(|name| name.starts_with(word))
}

/// Returns `None` if PostgreSQL cannot split `text` into fields.
fn normalize_text(text: &str) -> Option<String> {
    let size = text.bytes().filter(|it| !it.is_ascii_whitespace()).count();
    (text.is_ascii() && size <= MAX_FIELDS_SIZE).then(|| text.trim_ascii().to_ascii_lowercase())
}

/// A zone is a name, an abbreviation, or has an offset.
pub(crate) fn may_be_postgres_zone(name: &str) -> bool {
    TimeZone::get(name).is_ok_and(|zone| !zone.is_unknown())
        || name.contains(|it: char| it.is_ascii_digit())
        || (1..=MAX_ABBREVIATION_LENGTH).contains(&name.len())
}

/// Returns the origin of the error for `text`, which Tenure rejects as a value of `data_type`.
pub(super) fn classify_rejected_datetime(data_type: Type, text: &str) -> ErrorOrigin {
    if may_be_postgres_datetime(data_type, text) {
        ErrorOrigin::Tenure
    } else if list_numbers(text).len() >= 3 && list_numbers(text)[0].len() <= 2 {
        ErrorOrigin::DateOrder
    } else {
        ErrorOrigin::Program
    }
}

fn may_be_postgres_datetime(data_type: Type, text: &str) -> bool {
    let Some(text) = normalize_text(text) else {
        return false;
    };
    let is_zone =
        |field: &&str| field.starts_with(char::is_alphabetic) && may_be_postgres_zone(field);
    let is_known = |word: &&str| {
        word.len() <= MAX_ABBREVIATION_LENGTH
            || abbreviates_any(word, &MONTH_NAMES)
            || abbreviates_any(word, &DAY_NAMES)
            || SPECIAL_WORDS.contains(word)
    };
    let mut fields = text.split_ascii_whitespace();
    if !fields.all(|field| is_zone(&field) || list_words(field).iter().all(is_known)) {
        return false;
    }
    let (words, numbers) = (list_words(&text), list_numbers(&text));
    if words.iter().any(|word| SPECIAL_WORDS.contains(word)) {
        return true;
    } else if has_invalid_time(&text) {
        return false;
    } else if data_type == Type::TIME {
        return text.contains(':') || numbers.iter().any(|it| matches!(it.len(), 4 | 6));
    } else if words.iter().any(|it| abbreviates_any(it, &MONTH_NAMES)) {
        return numbers.len() >= 2;
    }
    let is_julian_day = words.iter().any(|it| matches!(*it, "j" | "jd" | "julian"));
    is_julian_day && !numbers.is_empty() || may_be_numeric_date(&text, &numbers)
}

/// Examines only the first field with a colon, unless it is an offset.
fn has_invalid_time(text: &str) -> bool {
    let Some((before, after)) = text.split_once(':') else {
        return false;
    };
    let prefix = before.trim_end_matches(|it: char| it.is_ascii_digit());
    let fields =
        &after[..(after.find(|it: char| !it.is_ascii_digit() && it != ':')).unwrap_or(after.len())];
    // `mm:ss.f` has no hour.
    let has_hour = fields.contains(':') || !after[fields.len()..].starts_with('.');
    let first_limit = if has_hour { 24 } else { 59 };
    let numbers = [&before[prefix.len()..]]
        .into_iter()
        .chain(fields.split(':'));
    let limits = [first_limit, 60, 60];
    !prefix.ends_with(['+', '-'])
        && numbers
            .zip(limits)
            .any(|(number, limit)| number.parse().is_ok_and(|it: u64| it > limit))
}

fn may_be_numeric_date(text: &str, numbers: &[&str]) -> bool {
    let is_valid_date = |year: &str, month: &str, day: &str| {
        let (Ok(number), Ok(month), Ok(day)) = (year.parse::<u32>(), month.parse(), day.parse())
        else {
            return false;
        };
        // The leap years repeat every 400 years, and have other numbers before the year 1.
        let cycle_year = if text.contains("bc") { 0 } else { number % 400 };
        (number > 0 || year.len() <= 2) && Date::new(2000 + cycle_year as i16, month, day).is_ok()
    };
    // A time or a named field can precede the date.
    let first_field = text.split([' ', ',']).next().unwrap_or_default();
    let first_word = list_words(first_field).first().copied();
    if first_field.contains(':') && first_word.is_none()
        || matches!(first_word, Some("y" | "m" | "d"))
    {
        return numbers.len() >= 3;
    }
    match *numbers {
        [digits, ..] if digits.len() >= 6 && !text.contains(&format!("{digits}-")) => {
            let (year, rest) = digits.split_at(digits.len() - 4);
            is_valid_date(year, &rest[..2], &rest[2..])
        }
        // The day of the year.
        [year, day, ..] if year.len() >= 3 && day.len() == 3 => true,
        [year, month, day, ..] if year.len() >= 3 => is_valid_date(year, month, day),
        [month, day, year, ..] => is_valid_date(year, month, day),
        _ => false,
    }
}

pub(super) fn may_be_postgres_interval(text: &str) -> bool {
    let Some(lowercase_text) = normalize_text(text) else {
        return false;
    };
    let is_known = |word: &&str| {
        Unit::from_name(word).is_some()
            || *word == "ago"
            || text.starts_with('P') && word.chars().all(|it| "pymwdthse".contains(it))
    };
    lowercase_text.ends_with("infinity")
        || !list_numbers(text).is_empty() && list_words(&lowercase_text).iter().all(is_known)
}
