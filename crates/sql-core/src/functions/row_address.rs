//! The value of `ctid`. Its block is the rowid, and its offset a checksum of the row, since a row has no stored version.

use std::ops::Range;

use super::{Function, FunctionResult, define_deterministic};
use crate::environment::Environment;
use crate::errors::create_unsupported_error;
use crate::value::Value;

/// Takes a rowid and the result of [`CHECKSUM_FUNCTION`].
pub const ADDRESS_FUNCTION: &str = "tenure_row_address";
/// Takes the checksum of a row's earlier columns, their count, and further columns.
pub const CHECKSUM_FUNCTION: &str = "tenure_row_checksum";
/// Returns the rowid of an address. Any other `tid`, such as the start of a page, stays as it is.
pub const ROWID_FUNCTION: &str = "tenure_address_rowid";

/// The bounds of page ranges have small offsets, or the largest one.
const OFFSETS: Range<i64> = 0x8000..0xffff;

pub(super) static ADDRESS_FUNCTIONS: &[Function] = &[
    define_deterministic(ADDRESS_FUNCTION, 2, create_address),
    define_deterministic(CHECKSUM_FUNCTION, -1, extend_checksum),
    define_deterministic(ROWID_FUNCTION, 1, extract_rowid),
];

fn create_address(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let Value::Integer(rowid) = arguments[0] else {
        return Ok(Value::Null);
    };
    if !environment.has_row_checksums()? {
        return Ok(rowid.into());
    }
    let block = rowid.checked_mul(1 << u16::BITS).ok_or_else(|| {
        create_unsupported_error("the ctid of a rowid of over 48 bits", "Use the rowid.")
    })?;
    let offset = arguments[1]
        .get_integer()?
        .rem_euclid(OFFSETS.end - OFFSETS.start);
    Ok((block | (OFFSETS.start + offset)).into())
}

/// NULL adds nothing, so `ADD COLUMN` keeps the checksum.
fn extend_checksum(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let [checksum, first_index, values @ ..] = arguments else {
        return Ok(Value::Null);
    };
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum.get_integer()? as u32);
    for (index, value) in values.iter().enumerate() {
        // SQLite can give a whole number as an integer or as a real.
        let bytes = match value {
            Value::Null => continue,
            Value::Integer(integer) => &integer.to_le_bytes(),
            Value::Real(real) if *real as i64 as f64 == *real => &(*real as i64).to_le_bytes(),
            Value::Real(real) => &real.to_le_bytes(),
            Value::Text(text) => text.as_bytes(),
            Value::Blob(blob) => blob,
        };
        hasher.update(&(first_index.get_integer()?.wrapping_add(index as i64)).to_le_bytes());
        hasher.update(bytes);
    }
    Ok(i64::from(hasher.finalize()).into())
}

fn extract_rowid(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    Ok(match arguments[0] {
        Value::Integer(address)
            if OFFSETS.contains(&i64::from(address as u16))
                && environment.has_row_checksums()? =>
        {
            (address >> u16::BITS).into()
        }
        ref other => other.clone().into_owned(),
    })
}
