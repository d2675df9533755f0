//! The SQL front end: what lets PostgreSQL's clients talk to SQLite.
//!
//! The gateway calls [`split_statements`] and [`classify_statement`] to find the statements that it
//! runs itself. The engine calls [`translate`] on the others, binds their parameters with
//! [`decode_parameter`], writes their rows with [`RowWriter`] and reports their failures through
//! [`map_error`].
//!
//! Nothing here does I/O or links SQLite.

mod advisory;
mod bound_names;
mod bound_source;
mod catalog;
pub mod channel_calls;
mod classify;
mod codec;
mod compile;
mod copy;
mod cursor;
mod datetime;
mod ddl;
mod decimal;
mod directives;
mod domain_checks;
mod environment;
mod error_position;
mod errors;
mod execute;
mod functions;
mod generate;
mod identifier;
mod insert;
mod json;
mod lexer;
mod locking;
mod open_cursors;
mod parameters;
mod parse;
pub mod portable;
mod pragma;
pub mod procedural;
mod quoting;
mod redaction;
mod resolve;
mod result_columns;
pub mod routines;
mod row_source;
pub mod schema;
mod search_path;
pub mod sequence_calls;
mod session_state;
pub mod settings;
mod split;
mod template;
mod translate;
mod tree;
mod tsv;
mod type_syntax;
mod types;
mod value;
mod violations;

pub use advisory::{
    AdvisoryAction, AdvisoryCall, can_request_lock, has_call_with_effect, has_session_lock_call,
};
pub use catalog::load_catalog;
pub use classify::{
    CommandTag, EngineStatement, Fetch, SettingCall, Statement, TransactionOptions,
    classify_statement, is_schema_statement, list_altered_names, list_setting_calls,
    may_call_set_config, truncate_savepoint_name,
};
pub use codec::{Record, RowWriter, decode_parameter};
pub use copy::{
    CopyDecoder, CopyEncoder, CopyFormat, CopyOptions, CopyRow, build_copy_column_query, pack_row,
};
pub use datetime::{has_zone_history, load_time_zone, parse_time_zone};
pub use ddl::{
    CATALOG_VERSION, IndexAction, IndexChange, MigrationCursor, MigrationOutcome, assigns_oids,
    changes_table, find_index_change, has_generated_call, is_catalog_update, is_migration_step,
    is_schema_edit, render_schema_version_change, run_migration_step,
};
pub use directives::{
    BOUND_NAMES_DIRECTIVE, SYNTAX_CHECK_DIRECTIVE, embed_settings, extract_settings,
    is_grammar_error,
};
pub use domain_checks::check_domain_value;
pub use environment::{
    Environment, LockObject, LockStatus, NoEnvironment, SessionSignal, SystemCatalog,
};
pub use error_position::{MAX_POSITION_TEXT_SIZE, find_error_position};
pub use errors::{encode_function_error, is_transient, map_error};
pub use execute::bind_arguments;
pub use functions::{
    AGGREGATES, Accumulator, Aggregate, COLLATIONS, Collation, FUNCTIONS, Function, FunctionResult,
};
pub use identifier::LookupName;
pub use insert::{
    INITIAL_ROWID_FUNCTION, IS_UPDATED_FUNCTION, MARK_UPDATE_FUNCTION, format_with_initial_rowid,
};
pub use jiff::tz::TimeZone;
pub use lexer::check_token_count;
pub use locking::{
    ClaimOrder, ClauseTable, IS_RECHECKED_FUNCTION, LOCK_ROWS_FUNCTION, LockStrength,
    LockingClause, RECHECK_VALUE_FUNCTION, RequestedLocks, RowLock, START_CLAIM_FUNCTION,
    TableLocks, WaitPolicy,
};
pub use open_cursors::{OpenCursor, add_open_cursors};
pub use parse::estimate_tree_size;
pub use redaction::{redact_names, redact_statement};
pub use result_columns::checksum_modifiers;
pub use row_source::{
    ROW_SOURCE_ARGUMENT_COUNT, ROW_SOURCE_TABLES, RowCursor, declare_row_source, plan_row_source,
};
pub use schema::stored_catalog::{OidFloor, TempOidCounter, TempRelation};
pub use search_path::{BOUND_PATH_ENTRY, SEARCH_PATH_PARAMETER, SearchPath};
pub use session_state::{
    SESSION_PRAGMAS, apply_pragma_statement, find_session_pragma, may_create_temp_object,
    parse_pragma_value, set_session_pragma,
};
pub use settings::SERVER_VERSION;
pub use split::split_statements;
pub use template::{Literals, Template};
pub use translate::{ParameterSource, Translation, is_definition, translate};
pub use types::{
    Domain, DomainCheck, EnumLabel, Field, JSONB_COLLATION, NUMERIC_COLLATION, NumericModifier,
    RecordType, Type, TypeBody, UserType, VOID, get_type_size, iter_used_types, oid,
};
pub use value::Value;
pub use violations::describe_violation;
