//! The text and binary formats of each [`Representation`].

use bytes::{Buf, BufMut};
use tenure_protocol::SqlError;

use super::array::{self, ArrayBuilder};
use super::network::{Network, format_mac_address, parse_mac_address};
use super::{bits, decode, format_value};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_input_error, create_unsupported_error};
use crate::text_search::{self, Configuration};
use crate::types::{RegisteredType, Representation, Type};
use crate::value::Value;

fn get_element_type(vector: RegisteredType) -> Type {
    (Type::Registered(vector).get_element_type()).expect("a vector has an element type")
}

pub(super) fn parse_text<'a>(
    registered: RegisteredType,
    text: &'a str,
    environment: &dyn Environment,
) -> Result<Value<'a>, SqlError> {
    let data_type = Type::Registered(registered);
    match registered.representation {
        Representation::Byte => parse_byte(text).ok_or_else(|| create_input_error(text, data_type)),
        Representation::ObjectId if text == "-" => Ok(Value::Integer(0)),
        Representation::ObjectId
            if !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit()) =>
        {
            decode::parse_text(Type::Oid, text, environment)
        }
        Representation::ObjectId if data_type == Type::REGCONFIG => {
            Ok((Configuration::from_name(text)? as i64).into())
        }
        Representation::TextSearch => {
            text_search::parse_text(data_type, text, environment).map(Value::from)
        }
        Representation::ObjectId => {
            let object_oid =
                environment
                    .get_catalog()?
                    .resolve_name(data_type, text, environment)?;
            Ok(object_oid.into())
        }
        Representation::Vector => {
            let mut vector = ArrayBuilder::with_lower_bound(0, environment);
            for element in text.split_ascii_whitespace() {
                vector.push(&decode::parse_text(
                    get_element_type(registered),
                    element,
                    environment,
                )?)?;
            }
            Ok(vector.finish())
        }
        // These compare as text, which is right only for the equality of canonical numbers.
        Representation::Opaque
            if data_type == Type::LSN
                || data_type == Type::XID
                    && !text.parse::<u32>().is_ok_and(|it| it.to_string() == text) =>
        {
            let feature = format!(
                "the value \"{}\" of type {data_type}",
                abbreviate_text(text)
            );
            Err(create_unsupported_error(&feature, "Use text or bigint."))
        }
        Representation::Opaque | Representation::Caseless => Ok(text.into()),
        Representation::Bits => bits::parse_bits(text, environment),
        Representation::CommandId => decode::parse_text(Type::Oid, text, environment),
        Representation::Network => Ok(Network::parse(text, data_type)?
            .format_text(data_type)
            .into()),
        Representation::MacAddress => Ok(format_mac_address(
            &parse_mac_address(text).ok_or_else(|| create_input_error(text, data_type))?,
        )
        .into()),
        Representation::RowId => {
            parse_row_id(text).ok_or_else(|| create_input_error(text, data_type))
        }
    }
}

fn parse_row_id(text: &str) -> Option<Value<'static>> {
    let (block, offset) = text.strip_prefix('(')?.strip_suffix(')')?.split_once(',')?;
    // As in PostgreSQL, a negative block number wraps around.
    let block = (block.parse::<u32>().ok()).or_else(|| Some(block.parse::<i32>().ok()? as u32))?;
    let offset = offset.parse::<u16>().ok()?;
    Some(Value::Integer(
        i64::from(block) << u16::BITS | i64::from(offset),
    ))
}

/// A `tid` has 48 bits.
fn read_row_id(value: &Value<'_>) -> Result<u64, SqlError> {
    match value.get_integer()? {
        rowid @ 0..0x1_0000_0000_0000 => Ok(rowid as u64),
        _ => Err(create_unsupported_error(
            "showing the ctid of a row whose rowid is negative or has over 48 bits",
            "Select the primary key or rowid.",
        )),
    }
}

/// Returns the text format of `bytes`, if that is a valid binary value of a type that is no string.
pub(super) fn convert_binary_to_text(
    registered: RegisteredType,
    mut bytes: &[u8],
) -> Option<String> {
    match (registered.representation, bytes.len()) {
        (Representation::Network, _) => Some(Network::parse_binary(bytes)?.format_text(Type::CIDR)),
        (Representation::Bits, _) => bits::parse_binary(bytes),
        (Representation::CommandId, 4) => Some(bytes.get_u32().to_string()),
        (Representation::MacAddress, 6) => Some(format_mac_address(bytes)),
        (Representation::RowId, 6) => Some(format!("({},{})", bytes.get_u32(), bytes.get_u16())),
        _ => None,
    }
}

fn parse_byte(text: &str) -> Option<Value<'_>> {
    let [b'\\', b'0'..=b'7', b'0'..=b'7', b'0'..=b'7'] = text.as_bytes() else {
        return text.get(..text.len().min(1)).map(Value::from);
    };
    match u8::from_str_radix(&text[1..], 8) {
        Ok(0) => Some("".into()),
        Ok(byte @ 1..=127) => Some(char::from(byte).to_string().into()),
        _ => None,
    }
}

pub(super) fn format_text(
    value: &Value<'_>,
    registered: RegisteredType,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let data_type = Type::Registered(registered);
    match registered.representation {
        Representation::ObjectId => match value.get_integer()? as u32 {
            0 => Ok("-".to_owned()),
            oid if data_type == Type::REGCONFIG => Ok(Configuration::from_oid(oid.into())
                .map_or_else(|_| oid.to_string(), |it| it.get_name().to_owned())),
            object_oid => {
                let name =
                    environment
                        .get_catalog()?
                        .format_name(data_type, object_oid, environment)?;
                Ok(name.unwrap_or_else(|| object_oid.to_string()))
            }
        },
        Representation::Vector => {
            let elements = array::list_elements(value, get_element_type(registered), environment)?;
            Ok(Vec::from_iter(elements.iter().map(format_value)).join(" "))
        }
        Representation::TextSearch if data_type == Type::TSQUERY => {
            text_search::format_query(&format_value(value), environment)
        }
        Representation::Opaque if data_type == Type::NODE_TREE => Err(create_unsupported_error(
            "the output of a value of type pg_node_tree",
            "Use pg_get_expr.",
        )),
        Representation::RowId => {
            read_row_id(value).map(|rowid| format!("({},{})", rowid >> u16::BITS, rowid as u16))
        }
        _ => Ok(format_value(value).into_owned()),
    }
}

pub(super) fn write_binary(
    value: &Value<'_>,
    registered: RegisteredType,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    match registered.representation {
        Representation::Byte => output.push(format_value(value).bytes().next().unwrap_or(0)),
        Representation::Caseless => output.put_slice(format_value(value).as_bytes()),
        Representation::Network => Network::parse(&format_value(value), Type::INET)?
            .write_binary(Type::Registered(registered), output),
        Representation::MacAddress => output.extend(
            parse_mac_address(&format_value(value))
                .ok_or_else(|| value.create_mismatch_error(Type::Registered(registered)))?,
        ),
        Representation::TextSearch => text_search::write_binary(
            Type::Registered(registered),
            &format_value(value),
            environment,
            output,
        )?,
        Representation::RowId => output.put_uint(read_row_id(value)?, 6),
        Representation::Bits => bits::write_binary(&format_value(value), output),
        Representation::ObjectId | Representation::CommandId => {
            output.put_u32(value.get_integer()? as u32)
        }
        Representation::Vector => {
            array::write_binary(value, get_element_type(registered), environment, output)?
        }
        Representation::Opaque if Type::Registered(registered) == Type::VOID => {}
        Representation::Opaque => {
            let feature = format!("the binary format of type {}", Type::Registered(registered));
            return Err(create_unsupported_error(
                &feature,
                "Cast the value to text.",
            ));
        }
    }
    Ok(())
}
