//! Recognizes values that are already in their stored form, which most are, without parsing them.

use jiff::civil::Date;

use crate::decimal::MAX_DIGIT_COUNT;
use crate::types::{NumericModifier, Type};
use crate::value::Value;

/// Returns true only if `value` is a stored form of `data_type`, with its modifier. It returns false
/// for some rare ones, such as `infinity`.
#[inline]
pub fn is_canonical(value: &Value<'_>, data_type: Type) -> bool {
    match (value, data_type) {
        (Value::Integer(integer), Type::Int2) => i16::try_from(*integer).is_ok(),
        (Value::Integer(integer), Type::Int4) => i32::try_from(*integer).is_ok(),
        (Value::Real(real), Type::Float4) => f64::from(*real as f32) == *real,
        (Value::Integer(_), Type::Int8)
        | (Value::Integer(0 | 1), Type::Bool)
        | (Value::Real(_), Type::Float8 | Type::Enum(_))
        | (Value::Blob(_), Type::Bytea) => true,
        (Value::Text(text), _) => is_canonical_text(text, data_type),
        _ => false,
    }
}

pub fn is_canonical_text(text: &str, data_type: Type) -> bool {
    let bytes = text.as_bytes();
    match data_type {
        Type::Text | Type::Varchar(None) | Type::CITEXT => true,
        Type::Varchar(Some(length)) => text.len() <= length as usize,
        Type::Char(Some(length)) => text.chars().count() == length as usize,
        Type::Numeric(modifier) => is_number(bytes, modifier),
        // Only Tenure's own functions produce these.
        Type::Array(_) | Type::Record(_) => text.starts_with(['[', '/']) && text.ends_with(']'),
        Type::Date => is_date(bytes),
        Type::Time(precision) => is_time(bytes, precision),
        Type::Timestamp(precision) | Type::Timestamptz(precision) => {
            matches!(bytes.split_at_checked(10), Some((date, [b' ', time @ ..]))
                if is_date(date) && is_time(time, precision))
        }
        Type::Uuid => {
            let is_valid = |(index, byte): (usize, &u8)| match index {
                8 | 13 | 18 | 23 => *byte == b'-',
                _ => matches!(byte, b'0'..=b'9' | b'a'..=b'f'),
            };
            bytes.len() == 36 && bytes.iter().enumerate().all(is_valid)
        }
        _ => false,
    }
}

fn is_number(text: &[u8], modifier: Option<NumericModifier>) -> bool {
    let unsigned = match text {
        [b'-', rest @ ..] if rest.iter().any(|byte| matches!(byte, b'1'..=b'9')) => rest,
        _ => text,
    };
    let length = unsigned.iter().take_while(|it| it.is_ascii_digit()).count();
    let digit_count = match unsigned[..length] {
        [b'0'] => 0,
        [] | [b'0', ..] => return false,
        _ => length as i64,
    };
    count_fractional_digits(&unsigned[length..]).is_some_and(|count| match modifier {
        Some(NumericModifier { precision, scale }) => {
            count == i64::from(scale) && digit_count + count <= precision.into()
        }
        None => digit_count.max(count) <= MAX_DIGIT_COUNT,
    })
}

/// Accepts nothing, or a point and at least one digit.
fn count_fractional_digits(text: &[u8]) -> Option<i64> {
    match text {
        [] => Some(0),
        [b'.', digits @ ..] if !digits.is_empty() && digits.iter().all(u8::is_ascii_digit) => {
            Some(digits.len() as i64)
        }
        _ => None,
    }
}

/// Returns the number that the two digits at `offset` form.
fn parse_pair(text: &[u8], offset: usize) -> Option<i8> {
    match *text.get(offset..offset + 2)? {
        [tens @ b'0'..=b'9', ones @ b'0'..=b'9'] => {
            Some(((tens - b'0') * 10 + (ones - b'0')) as i8)
        }
        _ => None,
    }
}

fn is_date(text: &[u8]) -> bool {
    let parse_date = || {
        let year = i16::from(parse_pair(text, 0)?) * 100 + i16::from(parse_pair(text, 2)?);
        Date::new(year, parse_pair(text, 5)?, parse_pair(text, 8)?).ok()
    };
    matches!(text, [_, _, _, _, b'-', _, _, b'-', _, _])
        && parse_date().is_some_and(|it| it.year() > 0)
}

fn is_time(text: &[u8], precision: Option<u8>) -> bool {
    let [_, _, b':', _, _, b':', _, _, fraction @ ..] = text else {
        return false;
    };
    matches!(
        [0, 3, 6].map(|offset| parse_pair(text, offset)),
        [Some(..24), Some(..60), Some(..60)]
    ) && !fraction.ends_with(b"0")
        && count_fractional_digits(fraction)
            .is_some_and(|count| count <= precision.unwrap_or(6).into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::datetime;
    use crate::decimal::Decimal;
    use crate::environment::NoEnvironment;

    fn normalize_temporal(text: &str, data_type: Type) -> Option<Value<'static>> {
        let micros = datetime::parse_text(data_type, text, &NoEnvironment).ok()?;
        datetime::create_value(data_type, micros).ok()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_number_is_canonical_if_normalizing_keeps_it(
            text in "[-+]?[019]{0,3}\\.?[019e]{0,3}",
            modifier in proptest::option::of((1..5_u16, 0..4_i16)),
        ) {
            let modifier = modifier.map(|(extra, scale)| NumericModifier { precision: (extra - 1 + scale as u16).max(1), scale });
            let normalized = Decimal::parse(&text)
                .and_then(|number| modifier.map_or(Ok(number.clone()), |it| number.apply_modifier(it)))
                .and_then(|number| number.to_value());
            prop_assert_eq!(is_canonical_text(&text, Type::Numeric(modifier)), normalized == Ok(text.as_str().into()));
        }

        #[test]
        fn a_date_or_time_is_canonical_if_normalizing_keeps_it(
            date in "(0000|0001|1900|2024|9999)-[01][0-3]-[0-3][019]",
            time in "[0-2][035]:[056][09]:[056][09](\\.[05]{0,7})?",
            precision in proptest::option::of(0..=6_u8),
        ) {
            let timestamp = format!("{date} {time}");
            for (text, data_type) in [(&date, Type::Date), (&time, Type::Time(precision)), (&timestamp, Type::Timestamp(precision))] {
                prop_assert_eq!(is_canonical_text(text, data_type), normalize_temporal(text, data_type) == Some(text.as_str().into()));
            }
        }
    }
}
