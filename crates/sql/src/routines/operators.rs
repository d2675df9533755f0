//! The operators other than comparisons.

use super::refusals::DATE_HINT;
use super::signature::patterns::*;
use super::signature::{Signature, define, define_refused};

/// Operands of mixed widths resolve to the wider type, which gives PostgreSQL's result type.
#[rustfmt::skip]
pub(super) static OPERATORS: &[Signature] = &[
    // SQLite turns a result that overflows 64 bits into a real, which the range checks refuse.
    define("+ - *", &[INT2, INT2], INT2, "pg_int2({0} {name} {1})"),
    define("+ - *", &[INT4, INT4], INT4, "pg_int4({0} {name} {1})"),
    define("+ - *", &[INT8, INT8], INT8, "pg_int8({0} {name} {1})"),
    define("+ - *", &[Dynamic, Dynamic], ANY, "({0} {name} {1})"),
    define("/", &[INT2, INT2], INT2, "pg_int2(pg_divide({*}))"),
    define("/", &[INT4, INT4], INT4, "pg_int4(pg_divide({*}))"),
    define("/", &[INT8, INT8], INT8, "pg_divide({*})"),
    define("/", &[Dynamic, Dynamic], ANY, "pg_divide({0} + 0, {1} + 0)"),
    define("%", &[INT2, INT2], INT2, "pg_modulo({*})"),
    define("%", &[INT4, INT4], INT4, "pg_modulo({*})"),
    define("%", &[INT8, INT8], INT8, "pg_modulo({*})"),
    define("%", &[Dynamic, Dynamic], ANY, "pg_modulo({0} + 0, {1} + 0)"),
    define("+ - * /", &[FLOAT4, FLOAT4], FLOAT4, "pg_float4(pg_float({0}, '{name}', {1}))"),
    define("+ - * /", &[FLOAT4, FLOAT8], FLOAT8, "pg_float({0}, '{name}', {1})"),
    define("+ - * /", &[FLOAT8, FLOAT4], FLOAT8, "pg_float({0}, '{name}', {1})"),
    define("+ - * / ^", &[FLOAT8, FLOAT8], FLOAT8, "pg_float({0}, '{name}', {1})"),
    define("+ - * / % ^", &[NUMERIC, NUMERIC], NUMERIC, "pg_numeric({0}, '{name}', {1})"),
    define("+ - ~", &[INT2], INT2, "pg_int2({name} {0})"),
    define("+ - ~", &[INT4], INT4, "pg_int4({name} {0})"),
    define("+ - ~", &[INT8], INT8, "pg_int8({name} {0})"),
    define("+ - ~", &[Dynamic], ANY, "({name} {0})"),
    // SQLite negates by subtracting from zero, which never yields -0.
    define("+ -", &[FLOAT4], FLOAT4, "({0} * {name}1.0)"),
    define("+ -", &[FLOAT8], FLOAT8, "({0} * {name}1.0)"),
    define("+ -", &[NUMERIC], NUMERIC, "pg_numeric('0', '{name}', {0})"),
    define("& |", &[INT2, INT2], INT2, "({0} {name} {1})"),
    define("& |", &[INT4, INT4], INT4, "({0} {name} {1})"),
    define("& |", &[INT8, INT8], INT8, "({0} {name} {1})"),
    define("& | << >>", &[Dynamic, Dynamic], INT8, "({0} {name} {1})"),
    // The count wraps around, and the second pair of shifts truncates to the type's width.
    define("<< >>", &[INT2, INT4], INT2, "({0} {name} ({1} & 31) << 48 >> 48)"),
    define("<< >>", &[INT4, INT4], INT4, "({0} {name} ({1} & 31) << 32 >> 32)"),
    define("<< >>", &[INT8, INT4], INT8, "({0} {name} ({1} & 63))"),

    define("+ -", &[DATE, INT4], DATE, "pg_add_days({0}, {name} {1})"),
    define("+", &[INT4, DATE], DATE, "pg_add_days({1}, {0})"),
    define("-", &[DATE, DATE], INT4, "pg_subtract_dates({*})"),
    define_refused("+ -", &[DATE, TIME], DATE_HINT),

    define("||", &[TEXT, TEXT], TEXT, "({0} || {1})"),
    define("||", &[TEXT, CastToText], TEXT, "({0} || {1})"),
    define("||", &[CastToText, TEXT], TEXT, "({0} || {1})"),
    define("||", &[BYTEA, BYTEA], BYTEA, "CAST({0} || {1} AS BLOB)"),
    define_refused("||", &[JSONB, JSONB], "Use json_patch."),

    // A `char(n)` operand keeps its padding.
    define("~~", &[TEXT, TEXT], BOOL, "({0} GLOB pg_glob({1}, '\\'))"),
    define("~~", &[BPCHAR, TEXT], BOOL, "({0} GLOB pg_glob({1}, '\\'))"),
    define("~~", &[TEXT, TEXT, TEXT], BOOL, "({0} GLOB pg_glob({1}, {2}))"),
    define("~~", &[BPCHAR, TEXT, TEXT], BOOL, "({0} GLOB pg_glob({1}, {2}))"),
    define_refused("~~", &[BYTEA, BYTEA], "Use position or substr."),
    define("~~*", &[TEXT, TEXT], BOOL, "(pg_lower({0}) GLOB pg_lower(pg_glob({1}, '\\')))"),
    define("~~*", &[BPCHAR, TEXT], BOOL, "(pg_lower({0}) GLOB pg_lower(pg_glob({1}, '\\')))"),
    define("~~*", &[TEXT, TEXT, TEXT], BOOL, "(pg_lower({0}) GLOB pg_lower(pg_glob({1}, {2})))"),
    define("~~*", &[BPCHAR, TEXT, TEXT], BOOL, "(pg_lower({0}) GLOB pg_lower(pg_glob({1}, {2})))"),
    define("~", &[TEXT, TEXT], BOOL, "pg_regexp({1}, {0})"),
    define("~", &[BPCHAR, TEXT], BOOL, "pg_regexp({1}, {0})"),
    define("~*", &[TEXT, TEXT], BOOL, "pg_iregexp({1}, {0})"),
    define("~*", &[BPCHAR, TEXT], BOOL, "pg_iregexp({1}, {0})"),
    define("GLOB REGEXP", &[ANY, TEXT], BOOL, "({0} {name} {1})"),

    // A member of a normalized document is normalized.
    define("->", &[JSON, TEXT], JSON, "pg_json_get({*})"),
    define("->", &[JSON, INT4], JSON, "pg_json_get({*})"),
    define("->", &[JSONB, TEXT], JSONB, "pg_json_get({*})"),
    define("->", &[JSONB, INT4], JSONB, "pg_json_get(pg_jsonb_wrap({0}), {1})"),
    define("->>", &[JSON, TEXT], TEXT, "pg_json_get_text({*})"),
    define("->>", &[JSON, INT4], TEXT, "pg_json_get_text({*})"),
    define("->>", &[JSONB, TEXT], TEXT, "pg_json_get_text({*})"),
    define("->>", &[JSONB, INT4], TEXT, "pg_json_get_text(pg_jsonb_wrap({0}), {1})"),
    // PostgreSQL has neither operator on text, so these are SQLite's.
    define("->", &[TEXT, ANY], SQLITE_JSON, "({0} -> {1})"),
    define("->", &[BYTEA, ANY], SQLITE_JSON, "({0} -> {1})"),
    define("->", &[Dynamic, ANY], SQLITE_JSON, "({0} -> {1})"),
    define("->>", &[TEXT, ANY], ANY, "({0} ->> {1})"),
    define("->>", &[BYTEA, ANY], ANY, "({0} ->> {1})"),
    define("->>", &[Dynamic, ANY], ANY, "({0} ->> {1})"),
];
