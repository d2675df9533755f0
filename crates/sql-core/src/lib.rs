//! The part of the SQL front end that needs no schema: the lexer, the classification of statements, PostgreSQL's types
//! and their codecs, and the built-in functions.
//!
//! The gateway calls [`split_statements`] and [`classify_statement`] to find the statements that it runs itself.
//! `tenure-sql` translates the others.
//!
//! Nothing here does I/O or links SQLite.

pub mod advisory;
pub mod builtins;
pub mod channel_calls;
pub mod classify;
pub mod codec;
pub mod copy;
pub mod datetime;
pub mod decimal;
pub mod directives;
pub mod domain_checks;
pub mod environment;
pub mod error_position;
pub mod errors;
pub mod execute;
pub mod functions;
pub mod identifier;
pub mod inverted;
pub mod json;
pub mod lexer;
pub mod open_cursors;
pub mod parameters;
pub mod quoting;
pub mod redaction;
pub mod result_columns;
pub mod routines;
pub mod search_path;
pub mod sequence_calls;
pub mod session_state;
pub mod settings;
pub mod split;
pub mod stored_name;
pub mod text_search;
pub mod token_stream;
mod trigrams;
pub mod tsv;
pub mod type_syntax;
pub mod types;
pub mod value;
pub mod violation_messages;
pub mod with_statement;

pub use advisory::{
    AdvisoryAction, AdvisoryCall, can_request_lock, has_call_with_effect, has_session_lock_call,
};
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
pub use directives::{BOUND_NAMES_DIRECTIVE, SYNTAX_CHECK_DIRECTIVE, is_grammar_error};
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
pub use lexer::check_token_count;
pub use open_cursors::{OpenCursor, add_open_cursors};
pub use redaction::{redact_names, redact_statement};
pub use result_columns::checksum_modifiers;
pub use search_path::{BOUND_PATH_ENTRY, SEARCH_PATH_PARAMETER, SearchPath};
pub use session_state::{
    SESSION_PRAGMAS, apply_pragma_statement, find_session_pragma, may_create_temp_object,
    parse_pragma_value, set_session_pragma,
};
pub use settings::SERVER_VERSION;
pub use split::split_statements;
pub use types::{
    Domain, DomainCheck, EnumLabel, Field, JSONB_COLLATION, NUMERIC_COLLATION, NumericModifier,
    RecordType, Type, TypeBody, UserType, VOID, get_type_size, iter_used_types, oid,
};
pub use value::Value;
