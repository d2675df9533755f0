//! Converts a value from one type's stored form to another's, with PostgreSQL's rounding and errors.

use tenure_protocol::{SqlError, SqlState};

use super::arithmetic::narrow_float;
use super::{FunctionResult, bits, get_type_argument};
use crate::codec::array::{self, ArrayBuilder};
use crate::codec::network::Network;
use crate::codec::{
    Record, check_integer_range, format_text, format_value, is_canonical, parse_text,
};
use crate::datetime::{self, MICROS_PER_DAY};
use crate::decimal::Decimal;
use crate::environment::{Environment, NoEnvironment};
use crate::errors::{abbreviate_text, create_argument_error};
use crate::types::{RecordType, Type, UserType};
use crate::value::Value;

/// `pg_cast_local(value, source code, target code, target modifier, is explicit)`.
pub(super) fn call_cast(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let source = get_type_argument(&arguments[1])?;
    let target =
        get_type_argument(&arguments[2])?.with_modifier(arguments[3].get_integer()? as i32);
    let is_explicit = arguments[4].get_integer()? != 0;
    cast_value(&arguments[0], source, target, is_explicit, environment)
}

/// Like [`call_cast`], but hides the session from the types that could read it.
pub(super) fn call_immutable_cast(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let is_temporal = |code: &Value<'_>| match get_type_argument(code) {
        Ok(data_type) => data_type
            .get_element_type()
            .unwrap_or(data_type)
            .is_temporal(),
        Err(_) => false,
    };
    match arguments[1..=2].iter().any(is_temporal) {
        true => call_cast(arguments, &NoEnvironment),
        false => call_cast(arguments, environment),
    }
}

/// An explicit cast truncates a string that is too long, where an assignment fails.
pub fn cast_value(
    value: &Value<'_>,
    source: Type,
    target: Type,
    is_explicit: bool,
    environment: &dyn Environment,
) -> FunctionResult {
    if let (Type::Array(element), Value::Text(_)) = (target, value)
        && target.get_modifier() >= 0
        && source.get_element_type().is_none()
    {
        let array = convert_value(
            value,
            source.without_modifier(),
            target.without_modifier(),
            environment,
        )?;
        let target = element.get_type();
        return cast_elements(
            &array,
            target.without_modifier(),
            target,
            is_explicit,
            environment,
        );
    }
    match (value, source, target) {
        (Value::Null, ..) => return Ok(Value::Null),
        (_, _, Type::Array(target)) if let Some(source) = source.get_element_type() => {
            return cast_elements(value, source, target.get_type(), is_explicit, environment);
        }
        (_, Type::Record(_), Type::Record(RecordType::Anonymous(_))) => {
            return Ok(value.clone().into_owned());
        }
        (_, Type::Record(_), Type::Record(RecordType::Named(type_oid))) if source != target => {
            return cast_fields(
                value,
                &*environment.get_user_type(type_oid)?,
                is_explicit,
                environment,
            );
        }
        _ => {}
    }
    let keeps_form = source == target.without_modifier()
        || source == Type::Any && (target.is_temporal() || target == Type::Uuid);
    if keeps_form && is_canonical(value, target) {
        return Ok(value.clone().into_owned());
    }
    let converted = match (source.without_modifier(), target.without_modifier()) {
        (Type::Int4, Type::Bool) if is_explicit => (value.get_integer()? != 0).into(),
        (Type::Int4 | Type::Int8, Type::BIT) => {
            bits::convert_from_integer(value.get_integer()?, target, environment)?
        }
        (Type::BIT, Type::Int4 | Type::Int8) => bits::convert_to_integer(value, target)?,
        (source, target) => convert_value(value, source, target, environment)?,
    };
    match target {
        _ if converted == Value::Null => Ok(converted),
        Type::Numeric(Some(modifier)) => Decimal::from_value(&converted)?
            .apply_modifier(modifier)?
            .to_value(),
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => fit_string(
            &format_value(&converted),
            target,
            length as usize,
            is_explicit,
            environment,
        ),
        Type::Time(Some(_)) | Type::Timestamp(Some(_)) | Type::Timestamptz(Some(_)) => {
            datetime::create_value(target, datetime::parse_stored(target, &converted)?)
        }
        _ if target.is_bit_string() && target.get_modifier() >= 0 => {
            bits::fit_bits(&format_value(&converted), target, is_explicit, environment)
        }
        _ => Ok(converted),
    }
}

fn cast_elements(
    array: &Value<'_>,
    source: Type,
    target: Type,
    is_explicit: bool,
    environment: &dyn Environment,
) -> FunctionResult {
    let mut result = ArrayBuilder::with_dimensions_of(array, environment);
    array::visit_elements(array, source, environment, |element| {
        result.push(&cast_value(
            element,
            source,
            target,
            is_explicit,
            environment,
        )?)
    })?;
    Ok(result.finish())
}

fn cast_fields(
    record: &Value<'_>,
    target: &UserType,
    is_explicit: bool,
    environment: &dyn Environment,
) -> FunctionResult {
    let fields = Record::decode(record, environment)?.fields;
    if fields.len() != target.get_fields().len() {
        return Err(SqlError::new(
            SqlState::CANNOT_COERCE,
            format!("cannot cast type record to {}", target.name),
        ));
    }
    let values = (fields.iter().zip(target.get_fields())).map(|((value, source), field)| {
        cast_value(value, *source, field.data_type, is_explicit, environment)
    });
    Record::encode_fields(target, values, environment)
}

/// Neither type has a modifier.
fn convert_value(
    value: &Value<'_>,
    source: Type,
    target: Type,
    environment: &dyn Environment,
) -> FunctionResult {
    use Type::*;
    let parse = |text: &str| parse_text(target, text, environment).map(Value::into_owned);
    match (source, target) {
        (Numeric(_), Any) => {
            let number = Decimal::from_value(value)?;
            let integer = number.to_integer().filter(|_| number.get_scale() == 0);
            Ok(integer.map_or_else(|| Value::Real(number.to_real()), Value::Integer))
        }
        (_, Any)
            if source
                .get_element_type()
                .unwrap_or(source)
                .has_internal_form() =>
        {
            format_text(value, source, environment).map(Value::from)
        }
        _ if source == target || target == Any => Ok(value.clone().into_owned()),
        (Any, _) => convert_dynamic(value, target, environment),
        (Int2 | Int4 | Int8, Bool) => match value {
            Value::Integer(0 | 1) => Ok(value.clone().into_owned()),
            _ => Err(value
                .create_mismatch_error(Bool)
                .with_hint("Use true, false, 1 or 0.")),
        },
        (Bool | Int2 | Int4 | Int8 | Oid, Int2 | Int4 | Int8 | Oid) => {
            check_integer_range(value.get_integer()?, target)
        }
        (_, Int4 | Int8 | Oid) if source.is_object_name() => {
            check_integer_range(value.get_integer()?, target)
        }
        (Float4 | Float8, Int2 | Int4 | Int8) => {
            let rounded = value.get_real()?.round_ties_even() as i128;
            check_integer_range(i64::try_from(rounded).ok(), target)
        }
        (Numeric(_) | LegacyNumeric, Int2 | Int4 | Int8) => {
            check_integer_range(Decimal::from_value(value)?.to_integer(), target)
        }
        (Time(_), Interval) => {
            let micros = datetime::parse_stored(source, value)?;
            Ok(datetime::Interval::from_parts([0, 0, micros.into()])?.to_value())
        }
        (Interval, Time(_)) => {
            let micros = datetime::Interval::from_value(value)?.micros;
            datetime::create_value(target, micros.rem_euclid(MICROS_PER_DAY))
        }
        (Type::INET, Type::CIDR | Type::CITEXT | Text | Varchar(_) | Char(_)) => {
            let mut network = Network::parse(&format_value(value), source)?;
            network.bits &= if target == Type::CIDR {
                network.get_mask()
            } else {
                u128::MAX
            };
            Ok(network.format_text(Type::CIDR).into())
        }
        (Float4, Float8) => value.get_real().map(Value::Real),
        (Float8, Float4) => narrow_float(value.get_real()?),
        (Float4 | Float8, Numeric(_)) => {
            let digit_count = if source == Float4 {
                f32::DIGITS
            } else {
                f64::DIGITS
            };
            Decimal::from_real(value.get_real()?, Some(digit_count))?.to_value()
        }
        (Jsonb, _) if target == Bool || target.is_number() => convert_json_scalar(value, target),
        (Bool, Type::CITEXT | Text | Varchar(_) | Char(_))
            if let Ok(letter) = format_text(value, Bool, environment) =>
        {
            Ok((letter == "t").to_string().into())
        }
        (Char(_), _) if target.is_string() => parse(format_value(value).trim_end_matches(' ')),
        _ if source.is_temporal() && target.is_temporal() => {
            convert_temporal(value, source, target, environment)
        }
        _ => match format_text(value, source, environment) {
            // This shows a value that contradicts its legacy column's type.
            Err(error) if error.state == SqlState::DATATYPE_MISMATCH && target.is_string() => {
                parse(&format_value(value))
            }
            text => parse(&text?),
        },
    }
}

/// A dynamic value converts like one of its storage class. Its times are in UTC, as SQLite's are.
fn convert_dynamic(
    value: &Value<'_>,
    target: Type,
    environment: &dyn Environment,
) -> FunctionResult {
    let source = match (value, target) {
        (Value::Text(text), Type::Bytea) => {
            return Ok(Value::Blob(text.as_bytes().to_vec().into()));
        }
        (Value::Text(_), _) if target.is_temporal() => {
            return convert_value(value, Type::Text, target, &NoEnvironment);
        }
        (Value::Blob(_), Type::Uuid) => {
            return format_text(value, target, environment).map(Value::from);
        }
        (Value::Blob(blob), _) if target.is_string() => {
            return convert_dynamic(&Value::from_utf8(blob)?, target, environment);
        }
        (Value::Blob(_), Type::Bytea) => Type::Bytea,
        (Value::Blob(_), _) => return Err(value.create_mismatch_error(target)),
        (Value::Real(_), _) if target.is_integer() || target == Type::Float4 => Type::Float8,
        (Value::Integer(_) | Value::Real(_), _)
            if target.is_temporal() || target == Type::Bytea =>
        {
            return Err(value.create_mismatch_error(target));
        }
        _ => Type::Text,
    };
    convert_value(value, source, target, environment)
}

fn convert_json_scalar(value: &Value<'_>, target: Type) -> FunctionResult {
    let document = format_value(value);
    match (document.trim_ascii().as_bytes(), target) {
        (scalar @ (b"true" | b"false"), Type::Bool) => Ok((scalar == b"true").into()),
        ([b'-' | b'0'..=b'9', ..], _) if target != Type::Bool => convert_value(
            &Decimal::parse(&document)?.to_value()?,
            Type::NUMERIC,
            target,
            &NoEnvironment,
        ),
        _ => Err(create_argument_error(format!(
            "cannot cast the jsonb value {} to type {target}",
            abbreviate_text(&document)
        ))),
    }
}

fn convert_temporal(
    value: &Value<'_>,
    source: Type,
    target: Type,
    environment: &dyn Environment,
) -> FunctionResult {
    let mut micros = datetime::parse_stored(source, value)?;
    if source == Type::TIMESTAMPTZ {
        micros = datetime::convert_to_local(micros, &environment.get_time_zone());
    }
    let converted = match (target, datetime::is_finite(micros)) {
        (Type::TIME, false) => return Ok(Value::Null),
        (Type::TIME, true) => micros.rem_euclid(MICROS_PER_DAY),
        (Type::Date, true) => micros - micros.rem_euclid(MICROS_PER_DAY),
        (Type::TIMESTAMPTZ, true) => datetime::convert_to_utc(micros, &environment.get_time_zone()),
        _ => micros,
    };
    datetime::create_value(target, converted)
}

fn fit_string(
    text: &str,
    target: Type,
    length: usize,
    is_explicit: bool,
    environment: &dyn Environment,
) -> FunctionResult {
    let end = text
        .char_indices()
        .nth(length)
        .map_or(text.len(), |(offset, _)| offset);
    let (kept, excess) = text.split_at(end);
    if !is_explicit && excess.bytes().any(|byte| byte != b' ') {
        let message = format!("value too long for type {target}");
        return Err(SqlError::new(
            SqlState::STRING_DATA_RIGHT_TRUNCATION,
            message,
        ));
    }
    let padding_size = match target {
        Type::Char(_) => length - kept.chars().count(),
        _ => 0,
    };
    environment.check_value_size(kept.len() + padding_size)?;
    Ok([kept, &" ".repeat(padding_size)].concat().into())
}
