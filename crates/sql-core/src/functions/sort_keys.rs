//! The order of arrays and composite values.

use tenure_protocol::SqlError;

use super::COLLATIONS;
use crate::codec::Record;
use crate::codec::array::{find_lower_bound, list_dimensions, visit_elements};
use crate::environment::Environment;
use crate::types::Type;
use crate::value::Value;

/// Returns bytes in the order of arrays of `element_type`.
pub(super) fn create_array_key(
    array: &str,
    element_type: Type,
    environment: &dyn Environment,
) -> Vec<u8> {
    let create_key = |array: &Value<'_>| -> Result<Vec<u8>, SqlError> {
        let mut key = Vec::new();
        visit_elements(array, element_type, environment, |element| {
            append_value(&mut key, element, element_type);
            Ok(())
        })?;
        key.push(0);
        if let Some(lower_bound) = find_lower_bound(array) {
            key.push(1);
            key.extend(encode_integer(lower_bound));
        } else {
            let dimensions = list_dimensions(array, environment)?;
            key.push(dimensions.len() as u8);
            key.extend(
                dimensions
                    .iter()
                    .flat_map(|it| encode_integer(it.end - it.start)),
            );
            key.extend(dimensions.iter().flat_map(|it| encode_integer(it.start)));
        }
        Ok(key)
    };
    create_key(&array.into()).unwrap_or_else(|_| array.into())
}

pub(super) fn create_record_key(record: &str, environment: &dyn Environment) -> Vec<u8> {
    let Ok(record) = Record::decode(&record.into(), environment) else {
        return record.into();
    };
    let mut key = Vec::new();
    for (value, data_type) in &record.fields {
        append_value(&mut key, value, *data_type);
    }
    key
}

fn encode_integer(integer: i64) -> [u8; 8] {
    (integer ^ i64::MIN).to_be_bytes()
}

/// NULL is larger than any other value.
pub(crate) fn append_value(key: &mut Vec<u8>, value: &Value<'_>, data_type: Type) {
    key.push(1 + u8::from(*value == Value::Null));
    match value {
        Value::Null => {}
        Value::Integer(integer) => key.extend(encode_integer(*integer)),
        Value::Real(real) => key.extend(encode_integer(
            real.abs().to_bits().cast_signed() * real.signum() as i64,
        )),
        Value::Blob(blob) => append_bytes(key, blob),
        Value::Text(text) => match data_type.get_collation() {
            None => append_bytes(key, text.as_bytes()),
            Some(name) if let Some(collation) = COLLATIONS.iter().find(|it| it.name == name) => {
                append_bytes(key, &(collation.create_sort_key)(text));
            }
            // SQLite's own `RTRIM`.
            Some(_) => append_bytes(key, text.trim_end_matches(' ').as_bytes()),
        },
    }
}

/// The encoding of `bytes` is no prefix of another's.
fn append_bytes(key: &mut Vec<u8>, bytes: &[u8]) {
    for part in bytes.split_inclusive(|byte| *byte == 0) {
        key.extend_from_slice(part);
        key.extend(part.ends_with(&[0]).then_some(u8::MAX));
    }
    key.extend([0, 0]);
}
