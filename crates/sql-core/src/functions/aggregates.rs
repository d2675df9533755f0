//! The aggregates that SQLite lacks or computes differently. Each is also a window function.

use std::collections::{BTreeMap, VecDeque};

use tenure_protocol::{SqlError, SqlState};

use super::arithmetic::{compute_float, narrow_float, parse_operand};
use super::interval::IntervalSum;
use super::statistics::{BitCounts, Percentile, Variance};
use super::{FunctionResult, cast_value};
use crate::codec::float::create_real;
use crate::codec::format_value;
use crate::decimal::{Decimal, SmallDecimal};
use crate::environment::{Environment, NoEnvironment};
use crate::types::Type;
use crate::value::Value;

pub struct Aggregate {
    pub name: &'static str,
    pub argument_count: i32,
    pub create_accumulator: fn() -> Box<dyn Accumulator>,
}

/// The state of an aggregate for one group or window frame.
pub trait Accumulator: Send + std::panic::UnwindSafe + std::panic::RefUnwindSafe {
    fn add_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError>;

    /// Removes the oldest row, which has these `arguments`.
    fn remove_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError>;

    fn get_result(&self) -> FunctionResult;

    /// Returns the bytes held, where those grow with the input.
    fn get_size(&self) -> usize {
        0
    }
}

const fn define_aggregate(
    name: &'static str,
    argument_count: i32,
    create_accumulator: fn() -> Box<dyn Accumulator>,
) -> Aggregate {
    Aggregate {
        name,
        argument_count,
        create_accumulator,
    }
}

#[rustfmt::skip]
pub static AGGREGATES: &[Aggregate] = &[
    define_aggregate("pg_sum_numeric", 1, || Box::new(NumericSum::default())),
    define_aggregate("pg_avg_numeric", 1, || Box::new(NumericSum { is_average: true, ..NumericSum::default() })),
    define_aggregate("pg_sum_interval", 1, || Box::new(IntervalSum::default())),
    define_aggregate("pg_avg_interval", 1, || Box::new(IntervalSum::for_average())),
    define_aggregate("pg_sum_float4", 1, || Box::new(FloatSum { is_float4: true, ..FloatSum::default() })),
    define_aggregate("pg_sum_float8", 1, || Box::new(FloatSum::default())),
    define_aggregate("pg_avg_float8", 1, || Box::new(FloatSum { is_average: true, ..FloatSum::default() })),
    define_aggregate("pg_string_agg", 2, || Box::new(Concatenation::default())),
    define_aggregate("pg_json_agg", 1, || JsonContainer::create(JsonLayout::Array)),
    define_aggregate("pg_percentile_cont", 2, || Box::new(Percentile::default())),
    define_aggregate("pg_single", 1, || Box::new(SingleRow::default())),

    define_aggregate("pg_json_agg_lines", 1, || JsonContainer::create(JsonLayout::MultilineArray)),
    define_aggregate("pg_json_object_agg", 1, || JsonContainer::create(JsonLayout::Object)),
    define_aggregate("pg_jsonb_object_agg", 1, || JsonContainer::create(JsonLayout::JsonbObject)),
    define_aggregate("pg_bit_and", 1, || BitCounts::create(|count, row_count| count == row_count)),
    define_aggregate("pg_bit_or", 1, || BitCounts::create(|count, _| count > 0)),
    define_aggregate("pg_bit_xor", 1, || BitCounts::create(|count, _| count % 2 == 1)),
    define_aggregate("pg_var_pop", 1, || Variance::create(false, false)),
    define_aggregate("pg_var_samp", 1, || Variance::create(true, false)),
    define_aggregate("pg_variance", 1, || Variance::create(true, false)),
    define_aggregate("pg_stddev_pop", 1, || Variance::create(false, true)),
    define_aggregate("pg_stddev_samp", 1, || Variance::create(true, true)),
    define_aggregate("pg_stddev", 1, || Variance::create(true, true)),
];

#[derive(Default)]
struct NumericSum {
    is_average: bool,
    /// Integers are added separately, which is faster.
    integer_sum: i128,
    /// So are the small values that have the scale of the first one.
    small_sum: SmallDecimal,
    small_row_count: i64,
    decimal_sum: Decimal,
    row_count: i64,
    /// The sum has the largest scale among the rows that remain.
    row_counts_by_scale: BTreeMap<i64, i64>,
}

impl NumericSum {
    /// `sign` is 1 or -1.
    fn update_sum(
        &mut self,
        value: &Value<'_>,
        sign: i64,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        match value {
            Value::Null => return Ok(()),
            Value::Integer(integer) => self.integer_sum += i128::from(sign) * i128::from(*integer),
            _ if let Some(number) = SmallDecimal::from_value(value)
                && (number.scale == self.small_sum.scale || self.row_count == 0) =>
            {
                self.small_sum.coefficient += i128::from(sign) * number.coefficient;
                self.small_sum.scale = number.scale;
                self.small_row_count += sign;
            }
            _ => {
                let number = parse_operand(value, environment)?;
                *self
                    .row_counts_by_scale
                    .entry(number.get_scale())
                    .or_default() += sign;
                let update = if sign > 0 {
                    Decimal::add
                } else {
                    Decimal::subtract
                };
                self.decimal_sum = update(&self.decimal_sum, &number);
            }
        }
        self.row_count += sign;
        Ok(())
    }
}

impl Accumulator for NumericSum {
    fn add_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.update_sum(&arguments[0], 1, environment)
    }

    fn remove_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.update_sum(&arguments[0], -1, environment)
    }

    fn get_result(&self) -> FunctionResult {
        let largest_scale = self
            .row_counts_by_scale
            .iter()
            .rfind(|(_, count)| **count > 0);
        let sum = self
            .decimal_sum
            .add(&Decimal::from_integer(self.integer_sum, 0));
        let small_scale = i64::from(self.small_sum.scale) * self.small_row_count.signum();
        let scale = largest_scale.map_or(0, |(scale, _)| *scale);
        let sum = sum
            .add(&self.small_sum.to_decimal())
            .round(scale.max(small_scale));
        match (self.row_count, self.is_average) {
            (0, _) => Ok(Value::Null),
            (row_count, true) => sum.divide(&Decimal::from_integer(row_count, 0))?.to_value(),
            (_, false) => sum.to_value(),
        }
    }
}

/// Until a row is removed, this adds in order like PostgreSQL. Subtracting a large row from that sum
/// would leave none of the small ones, so a moving frame uses an exact sum.
#[derive(Default)]
struct FloatSum {
    is_average: bool,
    is_float4: bool,
    ordered_sum: f64,
    has_removed_row: bool,
    /// Floats that do not overlap, in ascending magnitude. They add up to the finite rows.
    partial_sums: Vec<f64>,
    /// Negative, then positive.
    infinity_counts: [i64; 2],
    row_count: i64,
}

impl FloatSum {
    /// `sign` is 1 or -1.
    fn update_exact_sum(&mut self, real: f64, sign: i64) -> Result<(), SqlError> {
        self.row_count += sign;
        if real.is_infinite() {
            self.infinity_counts[usize::from(real > 0.0)] += sign;
            return Ok(());
        }
        let mut carry = real * sign as f64;
        for partial in &mut self.partial_sums {
            let sum = compute_float(carry, "+", *partial)?.get_real()?;
            let rounded_partial = sum - carry;
            *partial = (carry - (sum - rounded_partial)) + (*partial - rounded_partial);
            carry = sum;
        }
        self.partial_sums.retain(|partial| *partial != 0.0);
        self.partial_sums.push(carry);
        Ok(())
    }
}

impl Accumulator for FloatSum {
    fn add_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        if arguments[0] == Value::Null {
            return Ok(());
        }
        let real = arguments[0].get_real()?;
        self.ordered_sum = match self.ordered_sum + real {
            // The sum of only -0 is -0.
            _ if self.row_count == 0 && !self.is_average => real,
            sum if self.is_float4 && !self.has_removed_row => narrow_float(sum)?.get_real()?,
            sum => sum,
        };
        self.update_exact_sum(real, 1)
    }

    fn remove_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        if arguments[0] == Value::Null {
            return Ok(());
        }
        self.has_removed_row = true;
        self.update_exact_sum(arguments[0].get_real()?, -1)
    }

    fn get_result(&self) -> FunctionResult {
        let sum = match self.infinity_counts {
            _ if self.row_count == 0 => return Ok(Value::Null),
            _ if !self.has_removed_row => self.ordered_sum,
            [0, 0] => self.partial_sums.iter().sum(),
            [_, 0] => f64::NEG_INFINITY,
            [0, _] => f64::INFINITY,
            _ => f64::NAN,
        };
        match (self.is_average, self.is_float4) {
            (true, _) => create_real(sum / self.row_count as f64),
            (false, true) => narrow_float(sum),
            (false, false) => create_real(sum),
        }
    }
}

/// SQLite's `group_concat` misplaces separators when an empty string leaves a window frame.
#[derive(Default)]
struct Concatenation {
    /// Each row's separator and text.
    bytes: VecDeque<u8>,
    sizes: VecDeque<[u32; 2]>,
}

impl Accumulator for Concatenation {
    fn add_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        let parts = match arguments {
            [text, Value::Null] if *text != Value::Null => ["".into(), format_value(text)],
            [text, separator] if *text != Value::Null => [separator, text].map(format_value),
            _ => return Ok(()),
        };
        parts
            .iter()
            .for_each(|part| self.bytes.extend(part.as_bytes()));
        self.sizes.push_back(parts.map(|part| part.len() as u32));
        environment.check_value_size(self.bytes.len())
    }

    fn remove_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        if let Some([separator_size, text_size]) =
            self.sizes.pop_front_if(|_| arguments[0] != Value::Null)
        {
            self.bytes.drain(..(separator_size + text_size) as usize);
        }
        Ok(())
    }

    fn get_result(&self) -> FunctionResult {
        let Some([separator_size, _]) = self.sizes.front() else {
            return Ok(Value::Null);
        };
        let bytes = <[&[u8]; 2]>::from(self.bytes.as_slices()).concat();
        Value::from_utf8(&bytes[*separator_size as usize..]).map(Value::into_owned)
    }

    fn get_size(&self) -> usize {
        self.bytes.capacity() + self.sizes.capacity() * size_of::<[u32; 2]>()
    }
}

enum JsonLayout {
    Array,
    MultilineArray,
    Object,
    JsonbObject,
}

/// Each row's argument is JSON: an element, or an object with one member.
struct JsonContainer(Concatenation, JsonLayout);

impl JsonContainer {
    fn create(layout: JsonLayout) -> Box<dyn Accumulator> {
        Box::new(Self(Concatenation::default(), layout))
    }
}

impl Accumulator for JsonContainer {
    fn add_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        let text = format_value(&arguments[0]);
        let parts = match self.1 {
            _ if arguments[0] == Value::Null => return Ok(()),
            JsonLayout::Array => [&*text, ", "],
            JsonLayout::MultilineArray if text == "null" => [&*text, ", "],
            JsonLayout::MultilineArray => [&*text, ", \n "],
            JsonLayout::Object | JsonLayout::JsonbObject => [
                text.get(1..text.len().saturating_sub(1))
                    .unwrap_or_default(),
                ", ",
            ],
        };
        self.0.add_row(&parts.map(Value::from), environment)
    }

    fn remove_row(
        &mut self,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.0.remove_row(arguments, environment)
    }

    fn get_result(&self) -> FunctionResult {
        let Value::Text(items) = self.0.get_result()? else {
            return Ok(Value::Null);
        };
        match self.1 {
            JsonLayout::Array | JsonLayout::MultilineArray => Ok(format!("[{items}]").into()),
            JsonLayout::Object => Ok(format!("{{ {items} }}").into()),
            JsonLayout::JsonbObject => cast_value(
                &format!("{{{items}}}").into(),
                Type::Json,
                Type::Jsonb,
                false,
                &NoEnvironment,
            ),
        }
    }

    fn get_size(&self) -> usize {
        self.0.get_size()
    }
}

/// The value of a scalar subquery.
#[derive(Default)]
struct SingleRow(Option<Value<'static>>);

impl Accumulator for SingleRow {
    fn add_row(&mut self, arguments: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        match self.0.replace(arguments[0].clone().into_owned()) {
            None => Ok(()),
            Some(_) => Err(SqlError::new(
                SqlState::CARDINALITY_VIOLATION,
                "more than one row returned by a subquery used as an expression",
            )),
        }
    }

    fn remove_row(&mut self, _: &[Value<'_>], _: &dyn Environment) -> Result<(), SqlError> {
        self.0 = None;
        Ok(())
    }

    fn get_result(&self) -> FunctionResult {
        Ok(self.0.clone().unwrap_or(Value::Null))
    }

    fn get_size(&self) -> usize {
        self.0.as_ref().map_or(0, Value::get_size)
    }
}
