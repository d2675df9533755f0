//! The variance and the standard deviation.

use tenure_protocol::SqlError;

use super::arithmetic::parse_operand;
use super::{Accumulator, FunctionResult};
use crate::codec::float::create_real;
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
