//! The text and binary formats of each [`Representation`].

use bytes::BufMut;
use tenure_protocol::SqlError;

use super::array::{self, ArrayBuilder};
use super::{decode, format_value};
use crate::environment::Environment;
use crate::errors::{create_input_error, create_unsupported_error};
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
        Representation::Opaque => Ok(text.into()),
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
        Representation::Opaque if data_type == Type::NODE_TREE => Err(create_unsupported_error(
            "the output of a value of type pg_node_tree",
            "Use pg_get_expr.",
        )),
        Representation::Byte | Representation::Opaque => Ok(format_value(value).into_owned()),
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
        Representation::ObjectId => output.put_u32(value.get_integer()? as u32),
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
