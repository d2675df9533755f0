//! `COPY ... FROM STDIN` and `COPY ... TO STDOUT`.
//!
//! The engine sees only an INSERT that it runs for each row, or a SELECT. The gateway converts between
//! the COPY stream and packed values or `DataRow` messages, which needs no knowledge of column types.

mod decoder;
mod encoder;
mod statement;
mod translation;

use bytes::{BufMut, Bytes};
use tenure_protocol::{SqlError, SqlState};

pub use decoder::CopyDecoder;
pub use encoder::CopyEncoder;
pub(crate) use statement::{CopyDirection, CopyStatement};
pub use statement::{CopyFormat, CopyOptions};
pub(crate) use translation::build_statement;

use crate::codec::take_field;

/// Starts the binary format. A 32-bit flag field and the length of a header extension follow.
const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// The line that ends the text and CSV formats.
const END_MARKER: &[u8] = b"\\.";

/// Appends each value of `row` after its length, or -1 for NULL. An execution of `COPY FROM` has one
/// parameter, which holds any number of rows in this form.
pub fn pack_row(row: &[Option<Bytes>], output: &mut Vec<u8>) {
    for value in row {
        output.put_i32(value.as_ref().map_or(-1, |value| value.len() as i32));
        output.put_slice(value.as_deref().unwrap_or_default());
    }
}

/// Consumes one of the values that [`pack_row`] wrote.
pub fn unpack_value<'a>(rows: &mut &'a [u8]) -> Result<Option<&'a [u8]>, SqlError> {
    take_field(rows).ok_or_else(|| {
        let message = "the data of COPY ends inside a row";
        SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
    })
}
