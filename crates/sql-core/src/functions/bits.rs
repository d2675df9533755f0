//! The casts and functions of bit strings, and access to single bits and bytes of a `bytea`.

use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use super::strings::{BYTE_COST, get_bytes};
use crate::codec::bits::{iter_digits, read_number};
use crate::codec::{check_integer_range, format_value};
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::types::Type;
use crate::value::Value;

/// Gives `digits` the length of `target`, which has one. Only an explicit cast can change them.
pub(super) fn fit_bits(
    digits: &str,
    target: Type,
    is_explicit: bool,
    environment: &dyn Environment,
) -> FunctionResult {
    let (length, is_fixed) = (
        target.get_modifier() as usize,
        target.without_modifier() == Type::BIT,
    );
    if digits.len() == length || digits.len() < length && !is_fixed {
        Ok(digits.to_owned().into())
    } else if is_explicit {
        environment.check_value_size(length)?;
        Ok(String::from_iter(digits.chars().chain(std::iter::repeat('0')).take(length)).into())
    } else if is_fixed {
        let message = format!(
            "bit string length {} does not match type {target}",
            digits.len()
        );
        Err(SqlError::new(
            SqlState::STRING_DATA_LENGTH_MISMATCH,
            message,
        ))
    } else {
        let message = format!("bit string too long for type {target}");
        Err(SqlError::new(
            SqlState::STRING_DATA_RIGHT_TRUNCATION,
            message,
        ))
    }
}

pub(super) fn convert_from_integer(
    number: i64,
    target: Type,
    environment: &dyn Environment,
) -> FunctionResult {
    let length = target.get_modifier().max(1) as usize;
    environment.check_value_size(length)?;
    Ok(String::from_iter(iter_digits(number, length)).into())
}

pub(super) fn convert_to_integer(value: &Value<'_>, target: Type) -> FunctionResult {
    let digits = get_bytes(value);
    let number = match (target, digits.len()) {
        (Type::Int4, ..=32) => Some(i64::from(read_number(digits) as i32)),
        (Type::Int8, ..=64) => Some(read_number(digits) as i64),
        _ => None,
    };
    check_integer_range(number, target)
}

fn get_index(value: &Value<'_>, count: usize) -> Result<usize, SqlError> {
    let index = value.get_integer()?;
    (usize::try_from(index).ok().filter(|it| *it < count)).ok_or_else(|| {
        let message = format!("index {index} out of valid range, 0..{}", count as i64 - 1);
        SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn get_new_bit(value: &Value<'_>) -> Result<u8, SqlError> {
    match value.get_integer()? {
        bit @ (0 | 1) => Ok(bit as u8),
        _ => Err(create_argument_error("new bit must be 0 or 1")),
    }
}

/// `pg_bits(name of the SQL function or operator, bit string, argument, argument)`.
pub(super) fn call_bit_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (name, mut digits) = (
        format_value(&arguments[0]),
        get_bytes(&arguments[1]).to_vec(),
    );
    environment.record_work(BYTE_COST * digits.len())?;
    let length = digits.len();
    match &*name {
        "get_bit" => return Ok(i64::from(digits[get_index(&arguments[2], length)?] & 1).into()),
        "bit_count" => return Ok(digits.iter().filter(|it| **it == b'1').count().into()),
        "position" => {
            let offset = memchr::memmem::find(&digits, get_bytes(&arguments[2]));
            return Ok(offset.filter(|_| length > 0).map_or(0, |it| it + 1).into());
        }
        "set_bit" => digits[get_index(&arguments[2], length)?] = b'0' | get_new_bit(&arguments[3])?,
        "~" => digits.iter_mut().for_each(|it| *it ^= 1),
        "<<" | ">>" => {
            let shift = arguments[2].get_integer()?;
            let count = length.min(shift.unsigned_abs() as usize);
            if (name == "<<") == (shift > 0) {
                digits[..count].fill(b'0');
                digits.rotate_left(count);
            } else {
                digits.rotate_right(count);
                digits[..count].fill(b'0');
            }
        }
        _ if arguments[2].get_size() != length => {
            let message = format!("cannot apply {name} to bit strings of different sizes");
            return Err(SqlError::new(
                SqlState::STRING_DATA_LENGTH_MISMATCH,
                message,
            ));
        }
        operator => {
            for (digit, other) in digits.iter_mut().zip(get_bytes(&arguments[2])) {
                *digit = match operator {
                    "&" => *digit & other,
                    "|" => *digit | other,
                    _ => *digit ^ (other & 1),
                };
            }
        }
    }
    Value::from_utf8(&digits).map(Value::into_owned)
}

/// `pg_bytes(name of the SQL function, bytea, index, new value)`. The bits of a byte count from the lowest.
pub(super) fn call_byte_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (name, bytes) = (format_value(&arguments[0]), get_bytes(&arguments[1]));
    environment.record_work(bytes.len())?;
    if name == "bit_count" {
        return Ok(bytes
            .iter()
            .map(|it| i64::from(it.count_ones()))
            .sum::<i64>()
            .into());
    }
    let width = if name.ends_with("bit") { 1 } else { 8 };
    let offset = width * get_index(&arguments[2], 8 * bytes.len() / width)?;
    let (index, shift, mask) = (offset / 8, offset % 8, u8::MAX >> (8 - width));
    let new_bits = match &*name {
        "set_bit" => get_new_bit(&arguments[3])?,
        "set_byte" => arguments[3].get_integer()? as u8,
        _ => return Ok(i64::from(bytes[index] >> shift & mask).into()),
    };
    let mut bytes = bytes.to_vec();
    bytes[index] = bytes[index] & !(mask << shift) | new_bits << shift;
    Ok(Value::Blob(bytes.into()))
}
