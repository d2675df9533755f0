//! Reads and writes the stored form of a finite date or timestamp, whose fields have fixed positions.

use jiff::civil::Date;

use super::{
    FINITE_RANGE, MICROS_PER_DAY, MICROS_PER_SECOND, convert_from_civil, convert_to_civil,
};
use crate::types::Type;

fn parse_digits(digits: &[u8]) -> Option<i64> {
    (digits.iter()).try_fold(0, |number, byte| {
        byte.is_ascii_digit()
            .then(|| 10 * number + i64::from(byte - b'0'))
    })
}

/// Returns `None` for any other text, which may still be valid. `data_type` has no modifier.
pub(super) fn parse_stored_text(data_type: Type, text: &str) -> Option<i64> {
    let ([y0, y1, y2, y3, b'-', m0, m1, b'-', d0, d1], time) =
        text.as_bytes().split_first_chunk::<10>()?
    else {
        return None;
    };
    let year = parse_digits(&[*y0, *y1, *y2, *y3]).filter(|it| *it > 0)?;
    let date = Date::new(
        year as i16,
        parse_digits(&[*m0, *m1])? as i8,
        parse_digits(&[*d0, *d1])? as i8,
    );
    let midnight = convert_from_civil(date.ok()?.into());
    match (data_type, time) {
        (Type::Date, []) => Some(midnight),
        (
            Type::TIMESTAMP | Type::TIMESTAMPTZ,
            [b' ', h0, h1, b':', m0, m1, b':', s0, s1, rest @ ..],
        ) => {
            let parse_field =
                |digits: [u8; 2], end: i64| parse_digits(&digits).filter(|it| *it < end);
            let minutes = 60 * parse_field([*h0, *h1], 24)? + parse_field([*m0, *m1], 60)?;
            let seconds = 60 * minutes + parse_field([*s0, *s1], 60)?;
            let fraction = match rest {
                [] => 0,
                [b'.', digits @ ..] if (1..=6).contains(&digits.len()) => {
                    parse_digits(digits)? * 10_i64.pow(6 - digits.len() as u32)
                }
                _ => return None,
            };
            Some(midnight + seconds * MICROS_PER_SECOND + fraction)
        }
        _ => None,
    }
}

/// Returns `None` for a time, and outside the years 1 to 9999.
pub(super) fn format_stored_text(data_type: Type, micros: i64) -> Option<String> {
    (FINITE_RANGE.contains(&micros) && !matches!(data_type, Type::Time(_))).then_some(())?;
    let time = micros.rem_euclid(MICROS_PER_DAY);
    let (date, seconds) = (
        convert_to_civil(micros - time)?.date(),
        time / MICROS_PER_SECOND,
    );
    let mut text = *b"0000-00-00 00:00:00.000000";
    for (end, mut number) in [
        (4, date.year().into()),
        (7, date.month().into()),
        (10, date.day().into()),
        (13, seconds / 3600),
        (16, seconds / 60 % 60),
        (19, seconds % 60),
        (26, time % MICROS_PER_SECOND),
    ] {
        let mut index = end;
        while number > 0 {
            index -= 1;
            (text[index], number) = (b'0' + (number % 10) as u8, number / 10);
        }
    }
    let length = match data_type {
        Type::Date => 10,
        _ if time % MICROS_PER_SECOND == 0 => 19,
        _ => 1 + text.iter().rposition(|it| *it != b'0')?,
    };
    String::from_utf8(text[..length].to_vec()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::datetime::parse_text;
    use crate::environment::NoEnvironment;

    #[test]
    fn results_equal_those_of_the_general_parser() {
        let samples =
            FINITE_RANGE
                .step_by(3_999_999_937_777)
                .chain([0, -1, 500_000, FINITE_RANGE.end - 1]);
        for micros in samples {
            let text = format_stored_text(Type::TIMESTAMP, micros).unwrap();
            let civil = convert_to_civil(micros).unwrap();
            assert_eq!(text, format!("{} {}", civil.date(), civil.time()));
            assert_eq!(parse_stored_text(Type::TIMESTAMP, &text), Some(micros));
            let date = format_stored_text(Type::Date, micros).unwrap();
            assert_eq!(
                parse_stored_text(Type::Date, &date),
                parse_text(Type::Date, &text, &NoEnvironment).ok()
            );
        }
        for text in [
            "0000-01-01 00:00:00",
            "2023-02-29 00:00:00",
            "2024-01-01 24:00:00",
            "2024-01-01 00:00:00+01",
        ] {
            assert_eq!(parse_stored_text(Type::TIMESTAMPTZ, text), None, "{text}");
        }
    }
}
