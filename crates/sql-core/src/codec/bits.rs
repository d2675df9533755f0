//! The formats of `bit` and `bit varying`, whose stored form has a digit for each bit.

use bytes::BufMut;
use tenure_protocol::{SqlError, SqlState};

use crate::environment::Environment;
use crate::value::Value;

/// `text` has binary digits, or hexadecimal ones after an `x`.
pub(crate) fn parse_bits<'a>(
    text: &'a str,
    environment: &dyn Environment,
) -> Result<Value<'a>, SqlError> {
    let (digits, radix, noun) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 16, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 2, "binary"),
    };
    environment.record_work(4 * digits.len())?;
    if let Some(character) = digits.chars().find(|it| !it.is_digit(radix)) {
        let message = format!("\"{character}\" is not a valid {noun} digit");
        return Err(SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            message,
        ));
    } else if radix == 2 {
        return Ok(digits.into());
    }
    environment.check_value_size(4 * digits.len())?;
    let numbers = digits.chars().filter_map(|it| it.to_digit(radix));
    Ok(String::from_iter(numbers.flat_map(|it| iter_digits(it.into(), 4))).into())
}

/// Yields the low `length` bits of `number`, whose sign extends to the left.
pub(crate) fn iter_digits(number: i64, length: usize) -> impl Iterator<Item = char> {
    (0..length).rev().map(move |shift| {
        if number >> shift.min(63) & 1 == 1 {
            '1'
        } else {
            '0'
        }
    })
}

pub(crate) fn read_number(digits: &[u8]) -> u64 {
    (digits.iter()).fold(0, |number, digit| number << 1 | u64::from(*digit == b'1'))
}

pub(super) fn parse_binary(bytes: &[u8]) -> Option<String> {
    let (header, bytes) = bytes.split_first_chunk()?;
    let length = usize::try_from(i32::from_be_bytes(*header)).ok()?;
    let digits = bytes.iter().flat_map(|it| iter_digits((*it).into(), 8));
    (length.div_ceil(8) == bytes.len()).then(|| digits.take(length).collect())
}

pub(super) fn write_binary(digits: &str, output: &mut Vec<u8>) {
    output.put_i32(digits.len() as i32);
    output
        .extend((digits.as_bytes().chunks(8)).map(|it| (read_number(it) << (8 - it.len())) as u8));
}
