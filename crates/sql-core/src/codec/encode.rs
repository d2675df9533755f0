//! Encodes stored values as the types that the client was told.

use std::borrow::Cow;

use bytes::BufMut;
use tenure_protocol::statement::{Column, Format};
use tenure_protocol::{SqlError, SqlState};
use uuid::Uuid;

use super::decode::{check_integer_range, parse_bool};
use super::float::format_real;
use super::{array, is_canonical, numeric, record, registered};
use crate::datetime::{self, Interval, MICROS_PER_DAY};
use crate::decimal::Decimal;
use crate::environment::Environment;
use crate::types::{Type, split_user_oid};
use crate::value::Value;

/// In a binary array, its length, its number of dimensions and its flags precede the OID of its elements.
const ELEMENT_OID_OFFSET: usize = 12;

/// Appends one `DataRow` message to a buffer. Dropping it unfinished removes the partial message.
pub struct RowWriter<'a> {
    output: &'a mut Vec<u8>,
    /// The length of `output` without an unfinished message.
    complete_length: usize,
}

impl<'a> RowWriter<'a> {
    pub fn begin(output: &'a mut Vec<u8>, column_count: usize) -> Self {
        let complete_length = output.len();
        output.put_slice(b"D\0\0\0\0");
        output.put_u16(column_count as u16);
        Self {
            output,
            complete_length,
        }
    }

    /// Appends `value`, or fails with `42804` or `22003` if it is not a value of `column`'s type.
    pub fn write_value(
        &mut self,
        value: &Value<'_>,
        column: &Column,
        format: Format,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        let data_type = Type::from_any_oid(column.type_oid, |it| environment.get_user_type(it))?
            .unwrap_or(Type::Text);
        let start = self.output.len();
        write_field(value, data_type, format, environment, self.output).map_err(|mut error| {
            if error.state == SqlState::DATATYPE_MISMATCH {
                error.message = format!("column \"{}\": {}", column.name, error.message);
            }
            error
        })?;
        // `data_type` lacks the domain of an array's elements.
        if format == Format::Binary
            && *value != Value::Null
            && let Some((element_oid, true)) = split_user_oid(column.type_oid)
        {
            (&mut self.output[start + ELEMENT_OID_OFFSET..]).put_u32(element_oid.0);
        }
        Ok(())
    }

    /// Returns the size of the message so far.
    pub fn get_size(&self) -> usize {
        self.output.len() - self.complete_length
    }

    pub fn finish(mut self) {
        let length = self.output.len() - self.complete_length - 1;
        (&mut self.output[self.complete_length + 1..]).put_u32(length as u32);
        self.complete_length = self.output.len();
    }
}

impl Drop for RowWriter<'_> {
    fn drop(&mut self) {
        self.output.truncate(self.complete_length);
    }
}

/// Appends `value` with its length.
pub(super) fn write_field(
    value: &Value<'_>,
    data_type: Type,
    format: Format,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    let start = output.len();
    output.put_i32(-1);
    match (value, format) {
        (Value::Null, _) => return Ok(()),
        (_, Format::Text) => write_text(value, data_type, environment, output)?,
        (_, Format::Binary) => write_binary(value, data_type, environment, output)?,
    }
    let length = output.len() - start - 4;
    (&mut output[start..]).put_u32(length as u32);
    Ok(())
}

/// Returns the text format of `value`, which is not NULL.
pub fn format_text(
    value: &Value<'_>,
    data_type: Type,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let mut output = Vec::new();
    write_text(value, data_type, environment, &mut output)?;
    Ok(String::from_utf8(output).expect("the text format is UTF-8"))
}

fn write_text(
    value: &Value<'_>,
    data_type: Type,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    let mut digits = itoa::Buffer::new();
    let text: &str = match data_type {
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => {
            digits.format(get_integer(value, data_type)?)
        }
        Type::Float4 | Type::Float8 => &format_real(data_type, value.get_real()?),
        Type::Numeric(_) | Type::Date | Type::Time(_) | Type::Timestamp(_) | Type::Uuid
            if is_canonical(value, data_type) =>
        {
            &format_value(value)
        }
        Type::Numeric(_) | Type::LegacyNumeric => &Decimal::from_value(value)?.to_string(),
        Type::Bool => ["f", "t"][usize::from(get_bool(value)?)],
        Type::Bytea => &format_bytea(get_bytes(value)?),
        Type::Interval => {
            &Interval::from_value(value)?.format_text(environment.get_interval_style())
        }
        Type::Uuid => &get_uuid(value)?.to_string(),
        Type::Date | Type::Time(_) | Type::Timestamp(_) => {
            &datetime::format_stored(data_type, datetime::parse_stored(data_type, value)?)
        }
        Type::Timestamptz(_) => &datetime::format_in_zone(
            datetime::parse_stored(data_type, value)?,
            &environment.get_time_zone(),
        ),
        Type::Array(element_type) => {
            return array::write_text(value, element_type.get_type(), environment, output);
        }
        Type::Enum(type_oid) => {
            output.put_slice(
                environment
                    .get_user_type(type_oid)?
                    .format_label(value)?
                    .as_bytes(),
            );
            return Ok(());
        }
        Type::Record(_) => &record::format_text(value, environment)?,
        Type::Registered(it) => &registered::format_text(value, it, environment)?,
        Type::Json | Type::Jsonb if matches!(value, Value::Blob(_)) => {
            return Err(value.create_mismatch_error(data_type));
        }
        _ => &format_value(value),
    };
    output.put_slice(text.as_bytes());
    Ok(())
}

fn write_binary(
    value: &Value<'_>,
    data_type: Type,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    match data_type {
        Type::Int2 => output.put_i16(get_integer(value, data_type)? as i16),
        Type::Int4 | Type::Oid => output.put_i32(get_integer(value, data_type)? as i32),
        Type::Int8 => output.put_i64(get_integer(value, data_type)?),
        Type::Float4 => output.put_f32(value.get_real()? as f32),
        Type::Float8 => output.put_f64(value.get_real()?),
        Type::Numeric(_) if is_canonical(value, data_type) => {
            numeric::write_binary(&format_value(value), output)
        }
        Type::Numeric(_) | Type::LegacyNumeric => {
            numeric::write_binary(&Decimal::from_value(value)?.to_string(), output);
        }
        Type::Registered(it) => registered::write_binary(value, it, environment, output)?,
        Type::Record(_) => record::write_binary(value, environment, output)?,
        Type::Bool => output.push(get_bool(value)?.into()),
        Type::Bytea => output.put_slice(get_bytes(value)?),
        Type::Uuid => output.put_slice(get_uuid(value)?.as_bytes()),
        Type::Interval => {
            let interval = Interval::from_value(value)?;
            output.put_i64(interval.micros);
            output.put_i32(interval.days);
            output.put_i32(interval.months);
        }
        Type::Date => output.put_i32(match datetime::parse_stored(data_type, value)? {
            i64::MAX => i32::MAX,
            i64::MIN => i32::MIN,
            micros => (micros / MICROS_PER_DAY) as i32,
        }),
        Type::Time(_) | Type::Timestamp(_) | Type::Timestamptz(_) => {
            output.put_i64(datetime::parse_stored(data_type, value)?);
        }
        Type::Array(element_type) => {
            array::write_binary(value, element_type.get_type(), environment, output)?
        }
        _ => {
            if data_type == Type::Jsonb {
                output.push(1); // The format's version.
            }
            write_text(value, data_type, environment, output)?;
        }
    }
    Ok(())
}

fn get_integer(value: &Value<'_>, data_type: Type) -> Result<i64, SqlError> {
    // SQLite turns an integer that overflows into a real.
    if matches!(value, Value::Integer(_))
        || matches!(value, Value::Real(real) if real.fract() == 0.0)
    {
        check_integer_range(value.to_exact_integer(), data_type)?;
    }
    value
        .to_exact_integer()
        .ok_or_else(|| value.create_mismatch_error(data_type))
}

fn get_bool(value: &Value<'_>) -> Result<bool, SqlError> {
    match value {
        Value::Integer(integer @ (0 | 1)) => Ok(*integer == 1),
        Value::Text(text) if let Some(flag) = parse_bool(text) => Ok(flag),
        _ => Err(value.create_mismatch_error(Type::Bool)),
    }
}

fn get_bytes<'a>(value: &'a Value<'_>) -> Result<&'a [u8], SqlError> {
    match value {
        Value::Blob(blob) => Ok(blob),
        Value::Text(text) => Ok(text.as_bytes()),
        _ => Err(value.create_mismatch_error(Type::Bytea)),
    }
}

fn get_uuid(value: &Value<'_>) -> Result<Uuid, SqlError> {
    let uuid = match value {
        Value::Text(text) => Uuid::try_parse(text).ok(),
        Value::Blob(blob) => Uuid::from_slice(blob).ok(),
        _ => None,
    };
    uuid.ok_or_else(|| value.create_mismatch_error(Type::Uuid))
}

/// Returns the text format of `value` as the type of its own storage class.
pub fn format_value<'a>(value: &'a Value<'_>) -> Cow<'a, str> {
    match value {
        Value::Null => "NULL".into(),
        Value::Integer(integer) => integer.to_string().into(),
        Value::Real(real) => format_real(Type::Any, *real).into(),
        Value::Text(text) => text.as_ref().into(),
        Value::Blob(blob) => format_bytea(blob).into(),
    }
}

fn format_bytea(bytes: &[u8]) -> String {
    format!("\\x{}", hex::encode(bytes))
}
