//! The functions that only SQLite has. They keep SQLite's meaning, and see stored forms.

use super::signature::patterns::*;
use super::signature::{Signature, define, define_native};
use super::{Routine, find_common_type};
use crate::types::Type;

/// A function whose result can be text for a date, a number or a document returns the dynamic type,
/// so that the result can be compared with, and assigned to, a column of any of those types.
#[rustfmt::skip]
pub(super) static SQLITE_FUNCTIONS: &[Signature] = &[
    define_native("ifnull", &[Mixed, Mixed], Mixed),
    define("min max", &[Mixed, Mixed, Mixed], Mixed, "{name}({*!})").variadic(),
    define_native("likely unlikely", &[Mixed], Mixed),
    define_native("likelihood", &[Mixed, FLOAT8], Mixed),

    define_native("typeof hex quote soundex unistr unistr_quote", &[ANY], TEXT),
    define_native("printf", &[TEXT, ANY], TEXT).variadic(),
    define_native("char", &[ANY], TEXT).variadic(),
    define_native("unicode", &[ANY], INT4),
    define_native("instr", &[ANY, ANY], INT4),
    define_native("glob regexp", &[TEXT, ANY], BOOL),
    define_native("like", &[TEXT, ANY, TEXT], BOOL),
    define_native("unhex", &[TEXT, TEXT], BYTEA).variadic(),
    define_native("zeroblob", &[INT8], BYTEA),
    define_native("randomblob", &[INT8], BYTEA).volatile(),
    define_native("log2", &[FLOAT8], FLOAT8),

    // SQLite itself refuses the argument 'now' in an index or a generated column.
    define_native("date time datetime strftime", &[ANY], ANY).variadic(),
    define_native("timediff", &[ANY, ANY], TEXT),
    define_native("julianday", &[ANY], FLOAT8).variadic(),
    define_native("unixepoch", &[], INT8).stable(),
    define_native("unixepoch", &[ANY], INT8),
    // The modifier 'subsec' makes the result a real.
    define_native("unixepoch", &[ANY, ANY, ANY], ANY).variadic(),

    define_native("json", &[ANY], SQLITE_JSON),
    define_native("jsonb", &[ANY], BYTEA),
    define_native("json_array json_object json_quote", &[JsonValue], SQLITE_JSON).variadic(),
    define_native("jsonb_array jsonb_object", &[JsonValue], BYTEA).variadic(),
    define_native("json_set json_insert json_replace json_array_insert", &[ANY, JsonValue], SQLITE_JSON).variadic(),
    define_native("jsonb_set jsonb_insert jsonb_replace jsonb_array_insert", &[ANY, JsonValue], BYTEA).variadic(),
    define_native("json_remove json_patch json_pretty", &[ANY, ANY], SQLITE_JSON).variadic(),
    define_native("jsonb_remove jsonb_patch", &[ANY, ANY], BYTEA).variadic(),
    define_native("json_extract jsonb_extract", &[ANY, TEXT], ANY),
    define("json_extract jsonb_extract", &[ANY, TEXT, TEXT, TEXT], ANY, "{name}(tenure_check_json_size({0}, {count} - 1), {1..})").variadic(),
    define_native("json_type", &[ANY, TEXT], TEXT).variadic(),
    define_native("json_array_length", &[ANY, TEXT], INT4).variadic(),
    define_native("json_error_position", &[ANY], INT4),
    define_native("json_valid", &[ANY, INT8], BOOL).variadic(),

    define_native("total", &[ANY], FLOAT8).aggregate(),
    define_native("group_concat", &[ANY, TEXT], TEXT).variadic().aggregate(),
    define_native("json_group_array", &[JsonValue], SQLITE_JSON).aggregate(),
    define_native("json_group_object", &[ANY, JsonValue], SQLITE_JSON).aggregate(),
    define_native("jsonb_group_array", &[JsonValue], BYTEA).aggregate(),
    define_native("jsonb_group_object", &[ANY, JsonValue], BYTEA).aggregate(),

    define_native("changes total_changes last_insert_rowid", &[], INT8).volatile(),
    define_native("sqlite_version sqlite_source_id", &[], TEXT).stable(),
    define_native("bm25", &[ANY, ANY], FLOAT8).variadic().stable(),
    define_native("rtreecheck", &[TEXT, TEXT], TEXT).variadic().stable(),
    // The engine's authorizer refuses these with its own message.
    define_native("highlight snippet load_extension fts3_tokenizer sqlite_log", &[ANY], TEXT).variadic().volatile(),
];

/// `iif(condition, value, ..., otherwise)`.
pub(super) fn resolve_iif(arguments: &[Type]) -> Routine {
    let value_types = Vec::from_iter(arguments.chunks(2).filter_map(<[Type]>::last).copied());
    let result_type = find_common_type("IIF", &value_types).unwrap_or(Type::Any);
    let get_type = |index: usize| match index % 2 == 1 || index + 1 == arguments.len() {
        true => result_type,
        false => Type::Any,
    };
    let placeholders = Vec::from_iter((0..arguments.len()).map(|index| format!("{{{index}}}")));
    Routine::new(
        (0..arguments.len()).map(get_type).collect(),
        result_type,
        format!("iif({})", placeholders.join(", ")),
    )
}
