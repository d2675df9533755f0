//! Safe wrappers for the parts of SQLite's C interface that `rusqlite` does not cover: a VFS, an
//! allocator, callbacks that are not `Send`, and statements that outlive a borrow.

#![allow(unsafe_code)]

mod allocator;
mod authorizer;
mod changed_rows_hook;
mod counter_hook;
mod discarded_journal;
mod environment;
mod estimates;
mod explanation;
mod functions;
mod handle;
mod imported;
mod index_build;
mod inverted_search;
mod key_hook;
mod lookahead;
mod page_snapshots;
mod pager_cache;
mod pragma;
mod routine_hook;
mod row_hook;
mod row_versions;
mod rows;
mod saved_pages;
mod sequence_hook;
mod sequence_table;
mod statement;
mod statistics_views;
mod temp_copy;
mod temp_file;
mod temp_types;
#[cfg(test)]
mod tests;
mod trees;
mod vfs;
mod zone_hook;

use std::sync::LazyLock;

pub use authorizer::{Effects, STATISTICS_PREFIX, TableUse};
pub use environment::SystemEnvironment;
pub use explanation::Explanation;
pub use functions::row_source::{StaticEnvironment, register_row_source};
pub use functions::{convert_result, convert_value, register_dialect_functions};
pub use handle::{Handle, TransactionState};
pub use imported::{
    confine_definition, keeps_stored_forms, load_file_types, load_schema_with_limits,
};
pub use index_build::{EntryOperation, IndexOrder, IndexQuery, IndexTree, PreparedIndexChange};
pub use key_hook::enable_key_queue;
pub use page_snapshots::StatementSnapshot;
pub use pragma::{PragmaAssignment, check_pragma_change, format_pragma_changes};
pub use routine_hook::RawSubtransaction;
pub use rows::read_rows;
pub use sequence_hook::prepare_ids;
pub use statement::{ConflictAction, ProgramUse, Statement, StepResult};
pub use temp_copy::{PageSet, TempCopy};
pub use temp_file::{TempFile, TempSpace};
pub use temp_types::{TempTypeRegistry, TempTypes};
pub use trees::{
    ClauseOutcome, ClauseRow, KeyLookup, PageLogPosition, SCHEMA_TREE, Tracker, TreeAccess,
    VIEW_AND_TRIGGER_TREE, WritePosition,
};

use crate::EngineError;

/// Configures SQLite for the process. [`Database::open`](crate::Database::open) calls it. A program
/// that also uses SQLite directly must call it before that, or else no database opens.
pub fn initialize_sqlite() -> Result<(), EngineError> {
    static RESULT: LazyLock<Result<(), EngineError>> =
        LazyLock::new(|| allocator::install_allocator().map(|()| vfs::register_vfs()));
    RESULT.clone()
}
