//! Converts between PostgreSQL's text and binary formats and the stored form of each
//! [`Type`](crate::Type).

pub mod array;
pub(crate) mod bits;
mod canonical;
mod decode;
mod encode;
pub(crate) mod float;
pub(crate) mod network;
mod numeric;
mod record;
mod registered;

pub use canonical::{is_canonical, is_canonical_text};
pub(crate) use decode::create_binary_error;
pub use decode::{
    check_integer_range, decode_parameter, decode_text, parse_bool, parse_text, parse_untyped,
};
pub use encode::{RowWriter, format_text, format_value};
pub use record::{FieldNames, Record, format_header};

/// The white space in the text formats of arrays and records.
fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

/// Consumes a length-prefixed value, as in a `DataRow`, an array or binary COPY. The inner `None` is
/// NULL; the outer one means that `bytes` is too short.
pub(crate) fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match i32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?) {
        -1 => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}
