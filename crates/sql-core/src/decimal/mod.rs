//! Exact decimal arithmetic, with the scale that PostgreSQL gives each result.

mod small;
mod transcendental;

use std::cmp::Ordering;
use std::fmt;

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive, Zero};
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

pub(crate) use self::small::SmallDecimal;
pub(crate) use self::transcendental::{create_logarithm_error, create_power_error};
use crate::errors::{create_division_error, create_input_error, create_unsupported_error};
use crate::types::{NumericModifier, Type};
use crate::value::Value;

/// The limit on each side of the decimal point. It keeps one operation, which cannot be interrupted,
/// under a millisecond.
pub(crate) const MAX_DIGIT_COUNT: i64 = 2000;
/// An inexact result has at least this many significant digits, and at most this scale.
const MIN_SIGNIFICANT_DIGITS: i64 = 16;
const MAX_INEXACT_SCALE: i64 = 1000;

/// A finite number. Its scale, the number of fractional digits that it prints, is never negative.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Decimal(BigDecimal);

impl Decimal {
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let create_error = || create_input_error(text, Type::NUMERIC);
        let signed = text.trim_ascii();
        let unsigned = signed.strip_prefix(['+', '-']).unwrap_or(signed);
        if ["nan", "inf", "infinity"]
            .iter()
            .any(|word| word.eq_ignore_ascii_case(unsigned))
        {
            return Err(create_non_finite_error());
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let exponent: i32 = exponent.parse().map_err(|_| create_error())?;
        let (integer_part, fraction) = split_digits(mantissa).ok_or_else(create_error)?;
        let scale = fraction.len() as i64 - i64::from(exponent);
        let digits = [integer_part, fraction].concat();
        let digits = digits.trim_start_matches('0');
        check_digit_counts(digits.len() as i64 - scale, scale)?;
        let magnitude = match digits.parse::<u64>() {
            Ok(small) => small.into(),
            Err(_) => digits.parse::<BigInt>().unwrap_or_default(),
        };
        let coefficient = if signed.starts_with('-') {
            -magnitude
        } else {
            magnitude
        };
        Ok(Self::with_scale(BigDecimal::new(coefficient, scale), scale))
    }

    /// Keeps `digit_count` significant digits, or as many as identify `real` if that is `None`.
    pub fn from_real(real: f64, digit_count: Option<u32>) -> Result<Self, SqlError> {
        let text = match digit_count {
            Some(digit_count) => format!("{real:.*e}", digit_count as usize - 1),
            None => format!("{real:e}"),
        };
        let number = Self::parse(&text)?.0.normalized();
        let scale = number.fractional_digit_count();
        Ok(Self::with_scale(number, scale))
    }

    /// Accepts the stored forms of `numeric`, of a legacy `numeric` column and of the integer types.
    pub fn from_value(value: &Value<'_>) -> Result<Self, SqlError> {
        match value {
            Value::Integer(integer) => Ok(Self::from_integer(*integer, 0)),
            Value::Real(real) => Self::from_real(*real, None),
            Value::Text(text) => Self::parse(text),
            Value::Null | Value::Blob(_) => Err(value.create_mismatch_error(Type::NUMERIC)),
        }
    }

    /// Returns `coefficient` × 10^-`scale`.
    pub fn from_integer(coefficient: impl Into<BigInt>, scale: u8) -> Self {
        Self(BigDecimal::new(coefficient.into(), scale.into()))
    }

    /// `number` has no significant digit beyond `scale`.
    fn with_scale(number: BigDecimal, scale: i64) -> Self {
        match number.fractional_digit_count() == scale.max(0) {
            true => Self(number),
            false => Self(number.with_scale(scale.max(0))),
        }
    }

    pub fn to_value(&self) -> Result<Value<'static>, SqlError> {
        let text = self.to_string();
        let integer_digit_count =
            text.find('.').unwrap_or(text.len()) - usize::from(self.0.is_negative());
        check_digit_counts(integer_digit_count as i64, self.get_scale())?;
        Ok(text.into())
    }

    /// Rounds half away from zero.
    pub fn to_integer(&self) -> Option<i64> {
        self.round(0).0.to_i64()
    }

    pub fn to_real(&self) -> f64 {
        self.to_string().parse().unwrap_or_default()
    }

    pub fn get_scale(&self) -> i64 {
        self.0.fractional_digit_count()
    }

    /// Returns the power of ten of the first significant digit.
    fn get_exponent(&self) -> i64 {
        self.0.digits() as i64 - 1 - self.get_scale()
    }

    pub fn round(&self, scale: i64) -> Self {
        self.round_with_mode(scale, RoundingMode::HalfUp)
    }

    pub fn round_with_mode(&self, scale: i64, mode: RoundingMode) -> Self {
        let scale = scale.clamp(-MAX_DIGIT_COUNT - 1, MAX_DIGIT_COUNT + 1);
        Self::with_scale(self.0.with_scale_round(scale, mode), scale)
    }

    pub fn apply_modifier(&self, modifier: NumericModifier) -> Result<Self, SqlError> {
        let NumericModifier { precision, scale } = modifier;
        let rounded = self.round(scale.into());
        let max_exponent = i64::from(precision) - i64::from(scale);
        if !rounded.0.is_zero() && rounded.get_exponent() >= max_exponent {
            let message = format!(
                "numeric field overflow: a field with precision {precision}, scale {scale} must \
                 round to an absolute value less than 10^{max_exponent}"
            );
            return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        Ok(rounded)
    }

    pub fn abs(&self) -> Self {
        Self(self.0.abs())
    }

    pub fn signum(&self) -> Self {
        Self(self.0.signum())
    }

    pub fn add(&self, other: &Self) -> Self {
        Self::with_scale(&self.0 + &other.0, self.get_scale().max(other.get_scale()))
    }

    pub fn subtract(&self, other: &Self) -> Self {
        Self::with_scale(&self.0 - &other.0, self.get_scale().max(other.get_scale()))
    }

    pub fn multiply(&self, other: &Self) -> Self {
        Self::with_scale(&self.0 * &other.0, self.get_scale() + other.get_scale())
    }

    pub fn divide(&self, divisor: &Self) -> Result<Self, SqlError> {
        let [(weight, first_group), (divisor_weight, divisor_first_group)] =
            [self, divisor].map(Self::get_first_group);
        let weight = weight - divisor_weight - i64::from(first_group <= divisor_first_group);
        self.divide_to_scale(divisor, select_scale(4 * weight, &[self, divisor]))
    }

    pub fn find_remainder(&self, divisor: &Self) -> Result<Self, SqlError> {
        if divisor.0.is_zero() {
            return Err(create_division_error());
        }
        let scale = self.get_scale().max(divisor.get_scale());
        Ok(Self::with_scale(&self.0 % &divisor.0, scale))
    }

    fn divide_to_scale(&self, divisor: &Self, scale: i64) -> Result<Self, SqlError> {
        if divisor.0.is_zero() {
            return Err(create_division_error());
        }
        let dividend = self.to_fixed_point(divisor.get_scale() + scale + 1);
        let quotient = dividend / divisor.to_fixed_point(divisor.get_scale());
        Ok(Self(BigDecimal::new(quotient, scale + 1)).round(scale))
    }

    /// Returns this number times 10^`scale`, truncated.
    fn to_fixed_point(&self, scale: i64) -> BigInt {
        self.0.with_scale(scale).into_bigint_and_scale().0
    }

    /// PostgreSQL estimates a quotient's size from digits in base 10,000. Returns the exponent and
    /// the value of the first.
    fn get_first_group(&self) -> (i64, BigInt) {
        let weight = match self.0.is_zero() {
            true => 0,
            false => self.get_exponent().div_euclid(4),
        };
        (weight, self.to_fixed_point(-4 * weight).abs())
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.write_plain_string(formatter)
    }
}

/// Returns the scale of an inexact result whose power of ten is about `exponent`.
fn select_scale(exponent: i64, operands: &[&Decimal]) -> i64 {
    let scales = operands.iter().map(|operand| operand.get_scale());
    let scale = scales.fold(MIN_SIGNIFICANT_DIGITS - exponent, i64::max);
    scale.clamp(0, MAX_INEXACT_SCALE)
}

fn check_digit_counts(integer_digit_count: i64, scale: i64) -> Result<(), SqlError> {
    if integer_digit_count.max(scale) <= MAX_DIGIT_COUNT {
        return Ok(());
    }
    let message = format!(
        "value overflows numeric format, which has {MAX_DIGIT_COUNT} digits on each side of the point"
    );
    // PostgreSQL has up to 131,072 digits before the point, and 16,383 after it.
    let is_valid_in_postgres = integer_digit_count <= 131_072 && scale <= 16_383;
    Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
        .with_origin(ErrorOrigin::for_rejected_input(is_valid_in_postgres)))
}

pub(crate) fn create_non_finite_error() -> SqlError {
    create_unsupported_error("a numeric that is NaN or infinite", "Use NULL.")
}

/// Splits unsigned digits at their optional point.
fn split_digits(text: &str) -> Option<(&str, &str)> {
    let (integer_part, fraction) = text.split_once('.').unwrap_or((text, ""));
    let mut digits = integer_part.bytes().chain(fraction.bytes()).peekable();
    let is_valid = digits.peek().is_some() && digits.all(|byte| byte.is_ascii_digit());
    is_valid.then_some((integer_part, fraction))
}

/// Returns whether a stored form is at least zero, and its magnitude: the number of integer digits,
/// those digits and the fraction.
fn split_stored(text: &str) -> Option<(bool, (usize, &str, &str))> {
    let unsigned = text.strip_prefix('-');
    let (integer_part, fraction) = split_digits(unsigned.unwrap_or(text))?;
    let integer_part = integer_part.trim_start_matches('0');
    let magnitude = (
        integer_part.len(),
        integer_part,
        fraction.trim_end_matches('0'),
    );
    Some((unsigned.is_none() || magnitude == (0, "", ""), magnitude))
}

/// The collation of stored forms. Other text sorts after every number, so that the order is total.
pub(crate) fn compare_stored(left: &str, right: &str) -> Ordering {
    if let (Some(left), Some(right)) = (SmallDecimal::parse(left), SmallDecimal::parse(right)) {
        return left.compare(right);
    }
    match (split_stored(left), split_stored(right)) {
        (Some((false, left)), Some((false, right))) => right.cmp(&left),
        (Some(left), Some(right)) => left.cmp(&right),
        (left_key, right_key) => (left_key.is_none(), left).cmp(&(right_key.is_none(), right)),
    }
}

/// Returns bytes in the order of [`compare_stored`]. No result is a prefix of another.
pub(crate) fn create_sort_key(text: &str) -> Vec<u8> {
    let Some((is_non_negative, (digit_count, integer_part, fraction))) = split_stored(text) else {
        return [2].into_iter().chain(terminate_text(text)).collect();
    };
    let magnitude = ((digit_count as u32).to_be_bytes().into_iter())
        .chain(integer_part.bytes())
        .chain(terminate_text(fraction))
        .map(|byte| if is_non_negative { byte } else { !byte });
    [is_non_negative.into()]
        .into_iter()
        .chain(magnitude)
        .collect()
}

/// Returns bytes in the order of `text`, of which only the last is 0. UTF-8 has no byte 0xFF.
pub(crate) fn terminate_text(text: &str) -> impl Iterator<Item = u8> {
    text.bytes().map(|byte| byte + 1).chain([0])
}
