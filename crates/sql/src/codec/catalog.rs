//! Encodes the types that only the catalog has.

use std::borrow::Cow;

use bytes::BufMut;
use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;

use super::format_value;
use crate::errors::create_unsupported_error;
use crate::types::{CatalogType, Type, get_type_name, oid};
use crate::value::Value;

pub(super) fn format_text<'a>(
    value: &'a Value<'_>,
    data_type: CatalogType,
) -> Result<Cow<'a, str>, SqlError> {
    Ok(match data_type {
        CatalogType::Char | CatalogType::Int2Vector | CatalogType::RegProc => format_value(value),
        CatalogType::RegClass => split_relation(value)?.1.into(),
        CatalogType::RegType => match TypeOid(value.get_integer()? as u32) {
            TypeOid::UNSPECIFIED => "-".into(),
            known if Type::from_oid(known).is_some() => get_type_name(known).into(),
            _ => return Err(create_output_error(data_type)),
        },
        CatalogType::NodeTree | CatalogType::AclItem => return Err(create_output_error(data_type)),
    })
}

pub(super) fn write_binary(
    value: &Value<'_>,
    data_type: CatalogType,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    match data_type {
        CatalogType::Char => output.push(format_value(value).bytes().next().unwrap_or(0)),
        CatalogType::Int2Vector => {
            let text = format_value(value);
            let elements = Vec::from_iter(text.split(' ').flat_map(str::parse::<i16>));
            // One dimension, no NULL, the element type, the length and the lower bound.
            for field in [1, 0, oid::INT2.0, elements.len() as u32, 0] {
                output.put_u32(field);
            }
            for element in elements {
                output.put_u32(2);
                output.put_i16(element);
            }
        }
        CatalogType::RegClass => output.put_u32(split_relation(value)?.0),
        CatalogType::RegType => output.put_u32(value.get_integer()? as u32),
        CatalogType::RegProc | CatalogType::NodeTree | CatalogType::AclItem => {
            return Err(create_output_error(data_type));
        }
    }
    Ok(())
}

/// Returns the OID and the name. Only a query's result column has the name.
fn split_relation<'a>(value: &'a Value<'_>) -> Result<(u32, &'a str), SqlError> {
    if let Value::Text(text) = value
        && let Some((number, name)) = text.split_once(' ')
        && let Ok(number) = number.parse()
    {
        return Ok((number, name));
    }
    Err(create_output_error(CatalogType::RegClass))
}

fn create_output_error(data_type: CatalogType) -> SqlError {
    let hint = match data_type {
        CatalogType::NodeTree => "Use pg_get_expr.",
        CatalogType::RegType => "Cast it to oid.",
        _ => "Cast it to text first.",
    };
    let feature = format!(
        "the output of this value of type {}",
        Type::Catalog(data_type)
    );
    create_unsupported_error(&feature, hint)
}
