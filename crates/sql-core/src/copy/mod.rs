//! `COPY ... FROM STDIN` and `COPY ... TO STDOUT`.
//!
//! The engine sees only an INSERT that it runs for each row, or a SELECT. The gateway converts between
//! the COPY stream and packed values or `DataRow` messages, which needs no knowledge of column types.

mod decoder;
mod encoder;
mod rows;
mod statement;

pub use decoder::CopyDecoder;
pub use encoder::CopyEncoder;
pub use rows::{CopyRow, pack_row};
pub use statement::{
    CopyDirection, CopyFormat, CopyOptions, CopyStatement, build_copy_column_query,
    parse_copy_statement,
};

/// Starts the binary format. A 32-bit flag field and the length of a header extension follow.
const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// The line that ends the text and CSV formats.
const END_MARKER: &[u8] = b"\\.";
