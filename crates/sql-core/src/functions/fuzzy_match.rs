//! The edit distance and the Soundex codes of `fuzzystrmatch`.

use super::FunctionResult;
use super::strings::{BYTE_COST, get_bytes};
use crate::codec::{check_integer_range, format_value};
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::types::Type;
use crate::value::Value;

const MAX_EDITED_LENGTH: usize = 255;
/// For the letters from A to Z.
const SOUNDEX_DIGITS: &[u8; 26] = b"01230120022455012623010202";
const SOUNDEX_LENGTH: usize = 4;

/// `pg_levenshtein(source, target, insertion cost, deletion cost, substitution cost, maximum)`.
/// A distance above a maximum that is not negative is reported as that maximum plus 1.
pub(super) fn measure_edit_distance(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let [source, target] = [0, 1].map(|index| {
        Vec::from_iter(
            format_value(&arguments[index])
                .chars()
                .take(MAX_EDITED_LENGTH + 1),
        )
    });
    let [insertion, deletion, substitution, maximum] = [2, 3, 4, 5].map(|index| {
        (arguments[index].get_integer()).map(|it| it.clamp(i32::MIN.into(), i32::MAX.into()))
    });
    let (insertion, deletion, substitution, maximum) =
        (insertion?, deletion?, substitution?, maximum?);
    if source.is_empty() || target.is_empty() {
        let [deleted, inserted] =
            [0, 1].map(|it| format_value(&arguments[it]).chars().count() as i64);
        return check_integer_range(deleted * deletion + inserted * insertion, Type::Int4);
    } else if source.len().max(target.len()) > MAX_EDITED_LENGTH {
        let message = format!(
            "levenshtein argument exceeds maximum length of {MAX_EDITED_LENGTH} characters"
        );
        return Err(create_argument_error(message));
    }
    environment.record_work(BYTE_COST * source.len() * target.len())?;
    // The distances from the part of `source` so far to each prefix of `target`.
    let mut distances = Vec::from_iter((0..=target.len() as i64).map(|length| length * insertion));
    for character in source {
        let mut diagonal = distances[0];
        distances[0] += deletion;
        for (index, other) in target.iter().enumerate() {
            let distance = (diagonal + i64::from(character != *other) * substitution)
                .min(distances[index] + insertion)
                .min(distances[index + 1] + deletion);
            diagonal = std::mem::replace(&mut distances[index + 1], distance);
        }
    }
    let limit = if maximum < 0 { i64::MAX } else { maximum + 1 };
    check_integer_range(distances[target.len()].min(limit), Type::Int4)
}

/// Returns only zero bytes for a text without a letter.
fn compute_soundex(text: &[u8]) -> [u8; SOUNDEX_LENGTH] {
    let find_digit = |byte: u8| {
        (byte.is_ascii_alphabetic())
            .then(|| SOUNDEX_DIGITS[usize::from(byte.to_ascii_uppercase() - b'A')])
    };
    let Some(start) = text.iter().position(u8::is_ascii_alphabetic) else {
        return [0; SOUNDEX_LENGTH];
    };
    let digits = text[start..]
        .array_windows()
        .filter_map(|[previous, byte]| {
            find_digit(*byte)
                .filter(|it| *it != b'0' && *it != find_digit(*previous).unwrap_or(*previous))
        });
    let mut code = std::iter::once(text[start].to_ascii_uppercase()).chain(digits);
    std::array::from_fn(|_| code.next().unwrap_or(b'0'))
}

/// `pg_soundex(text)` returns its code, and `pg_soundex(text, text)` the number of equal positions in their codes.
pub(super) fn call_soundex(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    environment.record_work(BYTE_COST * arguments.iter().map(Value::get_size).sum::<usize>())?;
    let code = compute_soundex(get_bytes(&arguments[0])).into_iter();
    Ok(
        match arguments.get(1).map(|it| compute_soundex(get_bytes(it))) {
            Some(other) => code
                .zip(other)
                .filter(|(left, right)| left == right)
                .count()
                .into(),
            None => String::from_iter(code.filter(|it| *it != 0).map(char::from)).into(),
        },
    )
}
