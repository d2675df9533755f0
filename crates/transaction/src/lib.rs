//! The data of open transactions, and the rules by which they conflict.
//!
//! Nothing here does I/O, reads a clock or calls SQLite. Every structure is serializable, so a handoff
//! moves it as it is.

#![forbid(unsafe_code)]

mod buffer;
mod buffer_index;
mod commit_index;
mod key;
mod key_encoding;
mod key_log;
mod locks;
mod log_suffix;
mod merge;
mod notifications;
mod prefix_index;
mod read_index;
mod read_log;
mod read_set;
mod record;
mod removals;
mod row_filter;
mod row_write;
mod scan;
mod skipping_scans;
mod sort_bound;
mod tree_schema;
mod write_filter;

pub use self::notifications::{
    ChannelAction, ChannelActions, MAX_CHANNEL_ACTIONS_SIZE, MAX_CHANNEL_COUNT, NotificationQueue,
};
pub use buffer::{BufferMark, TreeWrites, WriteBuffer, measure_write};
pub use commit_index::{CommitDelta, CommitIndex};
pub use key::{Key, KeyRange, TreeId};
pub use key_encoding::{Collation, EncodedRecord, FieldFormat, encode_field, encode_record};
pub use locks::{
    AdvisoryKey, LockDelta, LockExporter, LockKind, LockMode, LockPosition, LockRequest, LockTable,
    LockTableImage, LockTarget, TableMode, WaitOutcome,
};
pub use log_suffix::LogSuffix;
pub use merge::{Direction, MergingCursor, Position, StoredCursor};
pub use read_index::Read;
pub use read_log::ReadLog;
pub use read_set::ReadSet;
pub use record::{KeyValue, RecordFields, take_varint};
pub use removals::{Removal, RemovalHistory, RemovedRow, RowLocation};
pub use row_filter::{FieldCondition, FieldSet, RowFilter};
pub use row_write::RowWrite;
pub use scan::Scan;
pub use skipping_scans::{CommitReads, Scans, SkippedRows, SkippingScans};
pub use sort_bound::{SortBound, SortField, SortOrder};
pub use tree_schema::TreeSchema;
pub use write_filter::WriteFilter;
