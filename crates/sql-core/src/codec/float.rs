//! The text format of `real` and `double precision`.

use std::fmt::LowerExp;
use std::str::FromStr;

use tenure_protocol::SqlError;

use crate::errors::{create_input_error, create_range_error, create_unsupported_error};
use crate::types::Type;
use crate::value::Value;

/// SQLite would store NaN as NULL, so it is refused.
pub(crate) fn create_real(real: f64) -> Result<Value<'static>, SqlError> {
    match real.is_nan() {
        true => Err(create_unsupported_error("the value NaN", "Use NULL.")),
        false => Ok(Value::Real(real)),
    }
}

pub(super) fn parse_text(data_type: Type, text: &str) -> Result<Value<'static>, SqlError> {
    let real = match data_type {
        Type::Float4 => text.trim_ascii().parse::<f32>().map(f64::from),
        _ => text.trim_ascii().parse(),
    };
    let real = real.map_err(|_| create_input_error(text, data_type))?;
    let mut mantissa = text.bytes().take_while(|byte| !byte.is_ascii_alphabetic());
    if (real.is_infinite() || real == 0.0) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(create_range_error(text, data_type));
    }
    create_real(real)
}

/// Returns the shortest text that parses back to `real`, laid out as PostgreSQL does.
pub(crate) fn format_real(data_type: Type, real: f64) -> String {
    if !real.is_finite() {
        return real.to_string().replace("inf", "Infinity");
    }
    let (scientific, digit_count) = match data_type {
        Type::Float4 => (format_shortest(real.abs() as f32), f32::DIGITS),
        Type::Float8 => (format_shortest(real.abs()), f64::DIGITS),
        // A legacy index can hold this text, so it cannot change.
        _ => (format!("{:e}", real.abs()), f64::DIGITS),
    };
    let sign = if real.is_sign_negative() { "-" } else { "" };
    let (mantissa, exponent) = split_exponent(&scientific);
    let digits = mantissa.replace('.', "");
    let width = exponent.unsigned_abs() as usize;
    match exponent {
        _ if !(-4..digit_count as i32).contains(&exponent) => {
            format!("{sign}{mantissa}e{exponent:+03}")
        }
        ..0 => format!("{sign}0.{}{digits}", "0".repeat(width - 1)),
        _ if digits.len() <= width + 1 => format!("{sign}{digits:0<0$}", width + 1),
        _ => format!("{sign}{}.{}", &digits[..=width], &digits[width + 1..]),
    }
}

fn split_exponent(scientific: &str) -> (&str, i32) {
    let (mantissa, exponent) = scientific.split_once('e').unwrap_or((scientific, "0"));
    (mantissa, exponent.parse().unwrap_or(0))
}

/// PostgreSQL's shortest digits differ from Rust's in two ways: a tie goes to the even digit, and a
/// decimal that lies exactly between two floats denotes neither.
fn format_shortest<Float: Copy + FromStr + LowerExp + PartialEq>(real: Float) -> String {
    let is_parsed_back = |text: &str| text.parse().is_ok_and(|parsed: Float| parsed == real);
    let is_unambiguous = |text: &String| {
        let (mantissa, exponent) = split_exponent(text);
        // Only an integer above 2^24 can lie between two floats.
        is_parsed_back(text)
            && (exponent < 7 || {
                let coefficient: u64 = mantissa.replace('.', "").parse().unwrap_or(1);
                let exponent = exponent - mantissa.len().saturating_sub(2) as i32;
                is_parsed_back(&format!("{coefficient}.00000000000000000001e{exponent}"))
                    && is_parsed_back(&format!(
                        "{}.99999999999999999999e{exponent}",
                        coefficient - 1
                    ))
            })
    };
    let shortest = format!("{real:e}");
    let precision = split_exponent(&shortest).0.len().saturating_sub(2);
    let round = |precision: usize| format!("{real:.precision$e}");
    let longer = (precision + 1..=17).map(round);
    let mut candidates = [round(precision), shortest.clone()]
        .into_iter()
        .chain(longer);
    candidates.find(is_unambiguous).unwrap_or(shortest)
}
