//! The data of open transactions, and the rules by which they conflict.
//!
//! Nothing here does I/O, reads a clock or calls SQLite. Every structure is serializable, so a handoff
//! moves it as it is.

#![forbid(unsafe_code)]

mod key;
mod key_encoding;
mod record;
mod row_write;

pub use key::{Key, KeyRange, TreeId};
pub use key_encoding::{Collation, EncodedRecord, FieldFormat, encode_field, encode_record};
pub use record::{KeyValue, RecordFields};
pub use row_write::RowWrite;
