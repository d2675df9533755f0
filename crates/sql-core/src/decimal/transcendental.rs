//! Roots, logarithms and powers.
//!
//! Each is computed in fixed point with guard digits, and rounded to the scale that PostgreSQL
//! derives from an estimate of the result's size.

use std::f64::consts::{LN_10, LOG10_E};

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, One, Signed, Zero};
use tenure_protocol::{SqlError, SqlState};

use super::{Decimal, MAX_DIGIT_COUNT, MIN_SIGNIFICANT_DIGITS, check_digit_counts, select_scale};
use crate::errors::create_unsupported_error;

const GUARD_DIGIT_COUNT: i64 = 24;
/// A series cannot be interrupted. At this many digits it takes about a millisecond.
const MAX_WORKING_SCALE: i64 = 400;

impl Decimal {
    pub fn sqrt(&self) -> Result<Self, SqlError> {
        if self.0.is_negative() {
            return Err(create_power_error(
                "cannot take square root of a negative number",
            ));
        }
        let scale = select_scale(2 * self.get_first_group().0 + 1, &[self]);
        let root = self.to_fixed_point(2 * (scale + 1)).sqrt();
        Ok(Self(BigDecimal::new(root, scale + 1)).round(scale))
    }

    pub fn exp(&self) -> Result<Self, SqlError> {
        let exponent = estimate_exponent(self.to_real())?;
        let scale = select_scale(exponent, &[self]);
        Ok(self.compute_exp(exponent + scale)?.round(scale))
    }

    pub fn ln(&self) -> Result<Self, SqlError> {
        let scale = select_scale(self.estimate_ln_exponent()?, &[self]);
        Ok(self.compute_ln(scale)?.round(scale))
    }

    pub fn log(&self, base: &Self) -> Result<Self, SqlError> {
        let (base_exponent, exponent) =
            (base.estimate_ln_exponent()?, self.estimate_ln_exponent()?);
        let scale = select_scale(exponent - base_exponent, &[self, base]);
        let ln_scale = scale + exponent.abs() + 2 * base_exponent.abs();
        (self.compute_ln(ln_scale)?).divide_to_scale(&base.compute_ln(ln_scale)?, scale)
    }

    pub fn pow(&self, power: &Self) -> Result<Self, SqlError> {
        if self.0.is_zero() && power.0.is_negative() {
            return Err(create_power_error(
                "zero raised to a negative power is undefined",
            ));
        }
        if self.0.is_negative() && !power.0.is_integer() {
            let message = "a negative number raised to a non-integer power yields a complex result";
            return Err(create_power_error(message));
        }
        let integer_power = power.to_integer().filter(|_| power.0.is_integer());
        let integer_power = integer_power.and_then(|power| i32::try_from(power).ok());
        let integer_power_scale = select_scale(0, &[self]);
        if let Some(power) = integer_power
            && let count = power.unsigned_abs()
            && i64::from(count) * self.get_scale().max(self.0.digits() as i64) <= MAX_DIGIT_COUNT
        {
            let coefficient = self.to_fixed_point(self.get_scale()).pow(count);
            let exact = Self(BigDecimal::new(
                coefficient,
                self.get_scale() * i64::from(count),
            ));
            return match power {
                0.. => Ok(exact.round(integer_power_scale)),
                _ => Self::from_integer(1, 0).divide_to_scale(&exact, integer_power_scale),
            };
        }
        if self.0.is_zero() {
            return Ok(
                self.round(integer_power.map_or(MIN_SIGNIFICANT_DIGITS, |_| integer_power_scale))
            );
        }
        let base = self.abs();
        // PostgreSQL's estimate has about 8 digits, and its rounding decides the scale of a power of ten.
        let estimate_scale = (8 - base.estimate_ln_exponent()?).max(0);
        let ln_estimate = base.compute_ln(estimate_scale)?.round(estimate_scale);
        let exponent =
            estimate_exponent(ln_estimate.multiply(power).round(estimate_scale).to_real())?;
        let scale = integer_power.map_or(select_scale(exponent, &[self, power]), |_| {
            integer_power_scale
        });
        let digit_count = (exponent + scale).max(0);
        let ln_base = base.compute_ln(digit_count + power.get_exponent().max(0))?;
        let magnitude = ln_base
            .multiply(power)
            .compute_exp(digit_count)?
            .round(scale);
        Ok(
            match self.0.is_negative() && power.to_fixed_point(0).bit(0) {
                true => Self(-magnitude.0),
                false => magnitude,
            },
        )
    }

    /// Returns PostgreSQL's estimate of the logarithm's power of ten.
    fn estimate_ln_exponent(&self) -> Result<i64, SqlError> {
        if !self.0.is_positive() {
            return Err(create_logarithm_error(self.0.is_zero()));
        }
        let distance = self.subtract(&Self::from_integer(1, 0)).abs();
        if distance <= Self::from_integer(1, 1) {
            return Ok(if distance.0.is_zero() {
                0
            } else {
                distance.get_exponent()
            });
        }
        let exponent = 4 * (self.get_first_group().0 - 1);
        let first_groups = Self::from_integer(self.to_fixed_point(-exponent), 0).to_real();
        Ok((first_groups.ln() + exponent as f64 * LN_10).abs().log10() as i64)
    }

    /// The number is positive. The result is accurate well beyond `scale`.
    fn compute_ln(&self, scale: i64) -> Result<Self, SqlError> {
        let (scale, one) = create_fixed_point_unit(scale)?;
        // ln x = 32 atanh((r - 1) / (r + 1)), where r is the 16th root of x.
        let compute_series = |mantissa: BigInt| {
            let root = (0..4).fold(mantissa, |number, _| (number * &one).sqrt());
            let mut term = (&root - &one) * &one / (&root + &one);
            let (square, mut sum) = (&term * &term / &one, BigInt::zero());
            for divisor in (1u32..).step_by(2) {
                sum += &term / divisor;
                term = term * &square / &one;
                if term.is_zero() {
                    break;
                }
            }
            sum * 32
        };
        let exponent = self.get_exponent();
        let mut result: BigInt = compute_series(self.to_fixed_point(scale - exponent));
        if exponent != 0 {
            result += compute_series(&one * 10) * exponent;
        }
        Ok(Self(BigDecimal::new(result, scale)))
    }

    /// The result is accurate well beyond `digit_count` significant digits.
    fn compute_exp(&self, digit_count: i64) -> Result<Self, SqlError> {
        let exponent = estimate_exponent(self.to_real())?;
        if exponent < -MAX_DIGIT_COUNT {
            return Ok(Self::default());
        }
        let (scale, one) = create_fixed_point_unit(digit_count)?;
        let ln_ten = Self::from_integer(10, 0).compute_ln(digit_count)?;
        let remainder = self.to_fixed_point(scale) - ln_ten.to_fixed_point(scale) * exponent;
        let (mut term, mut sum, mut divisor) = (one.clone(), BigInt::zero(), BigInt::one());
        while !term.is_zero() {
            sum += &term;
            term = term * &remainder / &one / &divisor;
            divisor += 1;
        }
        Ok(Self::with_scale(
            BigDecimal::new(sum, scale - exponent),
            scale - exponent,
        ))
    }
}

/// Returns the power of ten of the number whose natural logarithm is `logarithm`.
fn estimate_exponent(logarithm: f64) -> Result<i64, SqlError> {
    let exponent = (logarithm * LOG10_E).clamp(-1e6, 1e6) as i64;
    check_digit_counts(exponent, 0).map(|()| exponent)
}

/// Returns `scale` plus the guard digits, and the number 1 in fixed point with that scale.
fn create_fixed_point_unit(scale: i64) -> Result<(i64, BigInt), SqlError> {
    if scale > MAX_WORKING_SCALE {
        let feature = format!("a logarithm or power with more than {MAX_WORKING_SCALE} digits");
        return Err(create_unsupported_error(
            &feature,
            "Cast to double precision.",
        ));
    }
    let scale = scale.max(0) + GUARD_DIGIT_COUNT;
    Ok((scale, BigInt::from(10).pow(scale as u32)))
}

pub(crate) fn create_power_error(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message)
}

pub(crate) fn create_logarithm_error(is_zero: bool) -> SqlError {
    let argument = if is_zero { "zero" } else { "a negative number" };
    let message = format!("cannot take logarithm of {argument}");
    SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM, message)
}
