//! Arithmetic on the stored forms of up to 18 digits, which nearly all values have. It allocates only its results.

use std::cmp::Ordering;

use super::Decimal;
use crate::value::Value;

const MAX_DIGIT_COUNT: usize = 18;

/// `coefficient` × 10^-`scale`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SmallDecimal {
    pub coefficient: i128,
    pub scale: u8,
}

impl SmallDecimal {
    /// Returns `None` for any other text than a sign and few enough digits, with a point between two of them.
    #[inline]
    pub fn parse(text: &str) -> Option<Self> {
        let (sign, digits) = match text.as_bytes() {
            [b'-', digits @ ..] => (-1, digits),
            digits => (1, digits),
        };
        (1..=MAX_DIGIT_COUNT)
            .contains(&digits.len())
            .then_some(())?;
        let (mut magnitude, mut scale) = (0_i64, 0);
        for (index, byte) in digits.iter().enumerate() {
            match byte {
                b'0'..=b'9' => magnitude = 10 * magnitude + i64::from(byte - b'0'),
                b'.' if scale == 0 && index > 0 && index + 1 < digits.len() => {
                    scale = (digits.len() - index - 1) as u8;
                }
                _ => return None,
            }
        }
        let coefficient = (sign * magnitude).into();
        Some(Self { coefficient, scale })
    }

    #[inline]
    pub fn from_value(value: &Value<'_>) -> Option<Self> {
        match value {
            Value::Text(text) => Self::parse(text),
            _ => None,
        }
    }

    /// Returns both coefficients at the larger scale, and that scale. Both numbers must come from [`Self::parse`].
    #[inline]
    fn align_with(self, other: Self) -> (i128, i128, u8) {
        let scale = self.scale.max(other.scale);
        let rescale = |it: Self| it.coefficient * i128::from(10_i64.pow((scale - it.scale).into()));
        (rescale(self), rescale(other), scale)
    }

    #[inline]
    pub fn compare(self, other: Self) -> Ordering {
        let (left, right, _) = self.align_with(other);
        left.cmp(&right)
    }

    /// Returns `None` unless `operator` is `+`, `-` or `*`.
    #[inline]
    pub fn apply_operator(self, operator: &str, other: Self) -> Option<Self> {
        let (left, right, scale) = self.align_with(other);
        let (coefficient, scale) = match operator {
            "+" => (left + right, scale),
            "-" => (left - right, scale),
            "*" => (
                self.coefficient * other.coefficient,
                self.scale + other.scale,
            ),
            _ => return None,
        };
        Some(Self { coefficient, scale })
    }

    pub fn to_decimal(self) -> Decimal {
        Decimal::from_integer(self.coefficient, self.scale)
    }

    pub fn to_value(self) -> Value<'static> {
        let (magnitude, mut buffer) = (self.coefficient.unsigned_abs(), itoa::Buffer::new());
        let digits = match u64::try_from(magnitude) {
            Ok(magnitude) => buffer.format(magnitude),
            Err(_) => buffer.format(magnitude),
        };
        let scale = usize::from(self.scale);
        let (integer_part, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        let mut text = String::with_capacity(digits.len().max(scale) + 3);
        if self.coefficient < 0 {
            text.push('-');
        }
        text.push_str(if integer_part.is_empty() {
            "0"
        } else {
            integer_part
        });
        if scale > 0 {
            text.push('.');
            text.extend(std::iter::repeat_n('0', scale - fraction.len()));
            text.push_str(fraction);
        }
        text.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_equal_those_of_the_general_type() {
        #[rustfmt::skip]
        let texts = [
            "0", "-0", "0.00", "-0.05", "7", "007.50", "-12.345", "999999999999999999", "-0.0000000000000001",
            "9999999999999999.9",
        ];
        for (left, right) in texts.iter().flat_map(|it| texts.map(|other| (*it, other))) {
            let [small, other_small] = [left, right].map(|it| SmallDecimal::parse(it).unwrap());
            let [large, other_large] = [left, right].map(|it| Decimal::parse(it).unwrap());
            assert_eq!(small.compare(other_small), large.cmp(&other_large));
            for (operator, expected) in [
                ("+", large.add(&other_large)),
                ("-", large.subtract(&other_large)),
                ("*", large.multiply(&other_large)),
            ] {
                let actual = small.apply_operator(operator, other_small).unwrap();
                assert_eq!(
                    actual.to_value(),
                    expected.to_value().unwrap(),
                    "{left} {operator} {right}"
                );
            }
        }
        for text in [
            "",
            "-",
            ".5",
            "5.",
            "1.2.3",
            "1e3",
            " 1",
            "+1",
            "1234567890123456789",
        ] {
            assert!(SmallDecimal::parse(text).is_none(), "{text}");
        }
    }
}
