//! The SQL front end: what lets PostgreSQL's clients talk to SQLite.
//!
//! This crate has what depends on a schema, and re-exports `tenure-sql-core`, which has the rest. The engine calls
//! [`translate`] on its statements, binds their parameters with
//! [`decode_parameter`], writes their rows with [`RowWriter`] and reports their failures through
//! [`map_error`].
//!
//! Nothing here does I/O or links SQLite.

mod bound_names;
mod bound_source;
mod catalog;
mod compile;
mod ddl;
mod generate;
mod insert;
mod legacy;
mod locking;
mod optimizations;
mod optimize;
mod parse;
mod pragma;
mod resolve;
pub mod routines;
mod row_source;
pub mod schema;
mod template;
mod translate;
mod tree;
mod violations;

pub use catalog::load_catalog;
pub use ddl::{
    ANALYZE_FUNCTION, IndexAction, IndexChange, MigrationCursor, MigrationOutcome, assigns_oids,
    changes_table, find_index_change, has_generated_call, have_same_entries, is_catalog_update,
    is_migration_step, is_schema_edit, render_schema_version_change, run_migration_step,
};
pub use insert::{
    INITIAL_ROWID_FUNCTION, IS_UPDATED_FUNCTION, MARK_UPDATE_FUNCTION, format_with_initial_rowid,
};
pub use jiff::tz::TimeZone;
pub use locking::{
    ClaimOrder, ClauseTable, IS_RECHECKED_FUNCTION, LOCK_ROWS_FUNCTION, LockStrength,
    LockingClause, RECHECK_VALUE_FUNCTION, RequestedLocks, RowLock, START_CLAIM_FUNCTION,
    TableLocks, WaitPolicy,
};
pub use optimizations::Optimizations;
pub use parse::estimate_tree_size;
pub use row_source::{
    ROW_SOURCE_ARGUMENT_COUNT, ROW_SOURCE_TABLES, RowCursor, declare_row_source, plan_row_source,
};
pub use schema::stored_catalog::{OidHighWaterMark, TempOidCounter, TempRelation};
pub use template::{Literals, Template};
pub use tenure_sql_core::*;
pub use translate::{
    ExplainOptions, NormalizedStatement, ParameterSource, PlanEstimates, Translation,
    is_definition, translate,
};
pub use violations::describe_violation;
