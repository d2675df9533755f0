//! The binary format of `numeric`.
//!
//! It is a digit count, the base-10000 exponent of the first digit, a sign and the
//! number of decimal places, followed by the base-10000 digits, all as 16-bit integers.

use std::fmt::Write;

use bigdecimal::RoundingMode;
use bytes::{Buf, BufMut};
use tenure_protocol::SqlError;

use crate::decimal::{Decimal, create_non_finite_error};

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NON_FINITE_SIGNS: [u16; 3] = [0xc000, 0xd000, 0xf000];

/// Returns `None` for a malformed value.
pub(super) fn parse_binary(mut bytes: &[u8]) -> Option<Result<Decimal, SqlError>> {
    let digit_count = bytes.try_get_u16().ok()?;
    let weight = bytes.try_get_i16().ok()?;
    let mut text = String::from(match bytes.try_get_u16().ok()? {
        POSITIVE => "0",
        NEGATIVE => "-0",
        sign => {
            return NON_FINITE_SIGNS
                .contains(&sign)
                .then(|| Err(create_non_finite_error()));
        }
    });
    let scale = bytes.try_get_u16().ok()?;
    for _ in 0..digit_count {
        let digit = bytes.try_get_u16().ok().filter(|digit| *digit < 10_000)?;
        write!(text, "{digit:04}").ok()?;
    }
    write!(
        text,
        "e{}",
        4 * (i32::from(weight) + 1 - i32::from(digit_count))
    )
    .ok()?;
    let truncate = |number: Decimal| number.round_with_mode(scale.into(), RoundingMode::Down);
    bytes
        .is_empty()
        .then(|| Decimal::parse(&text).map(truncate))
}

/// Writes `decimal`, which has an optional minus sign, digits and no exponent.
pub(super) fn write_binary(decimal: &str, output: &mut Vec<u8>) {
    let magnitude = decimal.trim_start_matches('-');
    let (integer_part, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let integer_width = integer_part.len().next_multiple_of(4);
    let fraction_width = fraction.len().next_multiple_of(4);
    let padded = format!("{integer_part:0>integer_width$}{fraction:0<fraction_width$}");
    let parse_digit = |group: &[u8]| {
        group
            .iter()
            .fold(0, |digit, byte| digit * 10 + u16::from(byte - b'0'))
    };
    let mut digits: Vec<u16> = padded.as_bytes().chunks(4).map(parse_digit).collect();
    while digits.pop_if(|digit| *digit == 0).is_some() {}
    let leading_zero_count = digits.iter().take_while(|digit| **digit == 0).count();
    let digits = &digits[leading_zero_count..];

    output.put_u16(digits.len() as u16);
    let weight = (integer_width / 4) as i16 - 1 - leading_zero_count as i16;
    output.put_i16(if digits.is_empty() { 0 } else { weight });
    output.put_u16(if decimal.starts_with('-') && !digits.is_empty() {
        NEGATIVE
    } else {
        POSITIVE
    });
    output.put_u16(fraction.len() as u16);
    digits.iter().for_each(|digit| output.put_u16(*digit));
}
