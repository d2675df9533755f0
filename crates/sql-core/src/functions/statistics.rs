//! The statistical and bitwise aggregates.

use tenure_protocol::{SqlError, SqlState};

use super::arithmetic::parse_operand;
use super::{Accumulator, FunctionResult, get_type_argument};
use crate::codec::array::list_elements;
use crate::codec::float::create_real;
use crate::codec::format_value;
use crate::decimal::Decimal;
use crate::environment::Environment;
use crate::value::Value;

/// The sums are exact, also for floats, so that a window can remove rows.
#[derive(Default)]
pub(super) struct Variance {
    is_sample: bool,
    takes_root: bool,
    has_floats: bool,
    row_count: i64,
    sum: Decimal,
    square_sum: Decimal,
}

impl Variance {
    pub fn create(is_sample: bool, takes_root: bool) -> Box<dyn Accumulator> {
        Box::new(Self {
            is_sample,
            takes_root,
            ..Self::default()
        })
    }

    /// `sign` is 1 or -1.
    fn update_sums(
        &mut self,
        value: &Value<'_>,
        sign: i64,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        if *value != Value::Null {
            let (number, update) = (
                parse_operand(value, environment)?,
                if sign > 0 {
                    Decimal::add
                } else {
                    Decimal::subtract
                },
            );
            (self.sum, self.square_sum) = (
                update(&self.sum, &number),
                update(&self.square_sum, &number.multiply(&number)),
            );
            self.has_floats |= matches!(value, Value::Real(_));
            self.row_count += sign;
        }
        Ok(())
    }
}

impl Accumulator for Variance {
    fn add_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.update_sums(&arguments[0], 1, environment)
    }

    fn remove_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.update_sums(&arguments[0], -1, environment)
    }

    fn get_result(&self) -> FunctionResult {
        let divisor =
            i128::from(self.row_count) * i128::from(self.row_count - i64::from(self.is_sample));
        if divisor == 0 {
            return Ok(Value::Null);
        }
        let dividend = Decimal::from_integer(self.row_count, 0)
            .multiply(&self.square_sum)
            .subtract(&self.sum.multiply(&self.sum));
        let variance = dividend.divide(&Decimal::from_integer(divisor, 0))?;
        match (self.has_floats, self.takes_root) {
            (true, false) => create_real(dividend.to_real() / divisor as f64),
            (true, true) => create_real((dividend.to_real() / divisor as f64).sqrt()),
            _ if dividend.signum().to_integer() == Some(0) => Ok("0".into()),
            (false, false) => variance.to_value(),
            (false, true) => variance
                .round(variance.get_scale() + 8)
                .sqrt()?
                .round(variance.get_scale())
                .to_value(),
        }
    }
}

/// Counts the rows that have each bit, so that a window can remove rows.
pub(super) struct BitCounts {
    /// Takes a bit's count and `row_count`.
    is_set: fn(i64, i64) -> bool,
    counts: [i64; 64],
    row_count: i64,
}

impl BitCounts {
    pub fn create(is_set: fn(i64, i64) -> bool) -> Box<dyn Accumulator> {
        Box::new(Self {
            is_set,
            counts: [0; 64],
            row_count: 0,
        })
    }

    /// `sign` is 1 or -1.
    fn update_counts(&mut self, value: &Value<'_>, sign: i64) -> Result<(), SqlError> {
        if *value != Value::Null {
            let bits = value.get_integer()?;
            self.counts
                .iter_mut()
                .enumerate()
                .for_each(|(index, count)| *count += sign * (bits >> index & 1));
            self.row_count += sign;
        }
        Ok(())
    }
}

impl Accumulator for BitCounts {
    fn add_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        self.update_counts(&arguments[0], 1)
    }

    fn remove_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        self.update_counts(&arguments[0], -1)
    }

    fn get_result(&self) -> FunctionResult {
        let bits = self.counts.iter().rfold(0, |bits, count| {
            bits << 1 | i64::from((self.is_set)(*count, self.row_count))
        });
        Ok((self.row_count > 0).then_some(bits).into())
    }
}

/// The arguments are a sorted array and the code of its elements' type. The first of the most frequent values wins.
pub(super) fn find_mode(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let values = list_elements(
        &arguments[0],
        get_type_argument(&arguments[1])?,
        environment,
    )?;
    Ok(values
        .chunk_by(Value::eq)
        .rev()
        .max_by_key(|run| run.len())
        .map(|run| run[0].clone())
        .into())
}

/// The arguments are those of [`find_mode`], a fraction, and a name that ends in `cont` or `disc`.
pub(super) fn compute_percentile(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let values = list_elements(
        &arguments[0],
        get_type_argument(&arguments[1])?,
        environment,
    )?;
    let fraction = arguments[2].get_real()?;
    if !(0.0..=1.0).contains(&fraction) {
        return Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("percentile value {fraction} is not between 0 and 1"),
        ));
    } else if values.is_empty() || format_value(&arguments[3]).ends_with("disc") {
        return Ok(values
            .get(((fraction * values.len() as f64).ceil() as usize).saturating_sub(1))
            .cloned()
            .into());
    }
    let position = fraction * (values.len() - 1) as f64;
    let lower = values[position.floor() as usize].get_real()?;
    interpolate(
        position,
        lower,
        values[position.ceil() as usize].get_real()?,
    )
}

/// `pg_percentile_cont(value, fraction)`, where the fraction is a constant from 0 to 1. It is no window function.
#[derive(Default)]
pub(super) struct Percentile {
    values: Vec<f64>,
    fraction: f64,
}

impl Accumulator for Percentile {
    fn add_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        if arguments[0] != Value::Null {
            self.values.push(arguments[0].get_real()?);
            self.fraction = arguments[1].get_real()?.clamp(0.0, 1.0);
        }
        Ok(())
    }

    fn remove_row(&mut self, _: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        Err(crate::errors::create_argument_error(
            "a percentile has no window",
        ))
    }

    fn get_result(&self) -> FunctionResult {
        let Some(last_index) = self.values.len().checked_sub(1) else {
            return Ok(Value::Null);
        };
        let (position, mut values) = (self.fraction * last_index as f64, self.values.clone());
        let (_, lower, larger) = values.select_nth_unstable_by(position as usize, f64::total_cmp);
        interpolate(
            position,
            *lower,
            larger.iter().copied().reduce(f64::min).unwrap_or(*lower),
        )
    }

    fn get_size(&self) -> usize {
        // The result needs a copy.
        2 * size_of::<f64>() * self.values.capacity()
    }
}

/// `lower` and `upper` are the values before and after `position`.
fn interpolate(position: f64, lower: f64, upper: f64) -> FunctionResult {
    create_real(if position.fract() == 0.0 {
        lower
    } else {
        lower + position.fract() * (upper - lower)
    })
}
