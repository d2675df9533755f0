//! More of PostgreSQL's functions on text, JSON and times. Plain SQLite has no substitute for these.

use super::signature::patterns::*;
use super::signature::{Signature, define, define_refused};

const STATISTICS: &str = "var_pop var_samp variance stddev_pop stddev_samp stddev";

#[rustfmt::skip]
pub(super) static LIBRARY_FUNCTIONS: &[Signature] = &[
    define("reverse initcap", &[TEXT], TEXT, "pg_string('{name}', {0}, '', '')"),
    define("repeat lpad rpad", &[TEXT, INT4], TEXT, "pg_string('{name}', {*}, ' ')"),
    define("lpad rpad", &[TEXT, INT4, TEXT], TEXT, "pg_string('{name}', {*})"),
    define("translate", &[TEXT, TEXT, TEXT], TEXT, "pg_string('{name}', {*})"),
    define("ascii", &[TEXT], INT4, "pg_ascii({0})"),
    define("chr", &[INT4], TEXT, "pg_chr({0})"),
    define("bit_length", &[TEXT], INT4, "(8 * octet_length({0}))"),
    define("bit_length", &[BYTEA], INT4, "(8 * octet_length({0}))"),
    define("quote_nullable", &[CastToText], TEXT, "ifnull(pg_quote_literal({0}), 'NULL')"),
    define("md5", &[TEXT], TEXT, "pg_encode(pg_digest({0}, 'md5'), 'hex')"),
    define("md5", &[BYTEA], TEXT, "pg_encode(pg_digest({0}, 'md5'), 'hex')"),
    define("sha224 sha256 sha384 sha512", &[BYTEA], BYTEA, "pg_digest({0}, '{name}')"),
    define("digest", &[TEXT, TEXT], BYTEA, "pg_digest({*})"),
    define("digest", &[BYTEA, TEXT], BYTEA, "pg_digest({*})"),
    define("encode", &[BYTEA, TEXT], TEXT, "pg_encode({*})"),
    define("decode", &[TEXT, TEXT], BYTEA, "pg_decode({*})"),
    define("convert_from", &[BYTEA, NAME], TEXT, "pg_convert({*})"),
    define("convert_to", &[TEXT, NAME], BYTEA, "pg_convert({*})"),

    define("regexp_like", &[TEXT, TEXT], BOOL, "pg_regexp({1}, {0})"),
    define("substring", &[TEXT, TEXT], TEXT, "(pg_regexp_match({*}, '') ->> 0)"),
    define("regexp_replace", &[TEXT, TEXT, TEXT], TEXT, "pg_regexp_replace({0}, {1}, '', {2})"),
    define("regexp_replace", &[TEXT, TEXT, TEXT, TEXT], TEXT, "pg_regexp_replace({0}, {1}, {3}, {2})"),
    define("regexp_match regexp_split_to_array", &[TEXT, TEXT], TEXT_ARRAY, "pg_{name}({*}, '')"),
    define("regexp_match regexp_split_to_array", &[TEXT, TEXT, TEXT], TEXT_ARRAY, "pg_{name}({*})"),
    define("regexp_matches", &[TEXT, TEXT], TEXT_ARRAY, "'regexp_matches', 1, {*}, ''").returning_rows(&[]),
    define("regexp_matches", &[TEXT, TEXT, TEXT], TEXT_ARRAY, "'regexp_matches', 1, {*}").returning_rows(&[]),
    define("regexp_split_to_table", &[TEXT, TEXT], TEXT, "'unnest', 1, pg_regexp_split_to_array({*}, ''), 25").returning_rows(&[]),

    // 114 and 3802 are the codes of `json` and `jsonb`.
    define("to_jsonb", &[ConvertedToJson], JSONB, "iif({0!} IS NULL, NULL, pg_cast({0}, 114, 3802, -1, 0))").stable(),
    define("jsonb_build_array", &[], JSONB, "'[]'").stable(),
    define("jsonb_build_array", &[ConvertedToJson, ConvertedToJson], JSONB, "pg_cast('[' || concat_ws(',', {*}) || ']', 114, 3802, -1, 0)").variadic().stable(),
    define("jsonb_build_object", &[ConvertedToJson], JSONB, "pg_cast(pg_json_object({*}), 114, 3802, -1, 0)").variadic().stable(),
    define("jsonb_agg", &[ConvertedToJson], JSONB, "pg_json_agg(pg_cast({0}, 114, 3802, -1, 0))").aggregate(),
    define("tenure_json_agg_lines", &[ConvertedToJson], JSON, "pg_json_agg_lines({0})").aggregate(),
    define("json_object_agg", &[ConvertedToJson, ConvertedToJson], JSON, "pg_json_object_agg(pg_json_object({*}))").aggregate(),
    define("jsonb_object_agg", &[ConvertedToJson, ConvertedToJson], JSONB, "pg_jsonb_object_agg(pg_json_object({*}))").aggregate(),
    define("json_typeof", &[JSON], TEXT, "pg_json_typeof({0})"),
    define("jsonb_typeof", &[JSONB], TEXT, "pg_json_typeof({0})"),
    define("json_extract_path", &[JSON, TEXT, TEXT], JSON, "pg_json_get_path(pg_array({1..}), {0})").variadic(),
    define("json_extract_path_text", &[JSON, TEXT, TEXT], TEXT, "pg_json_get_path_text(pg_array({1..}), {0})").variadic(),
    define("json_array_elements", &[JSON], JSON, "'json_elements', 1, {0}, 0").returning_rows(&[("value", JSON)]),
    define("jsonb_array_elements", &[JSONB], JSONB, "'json_elements', 1, {0}, 0").returning_rows(&[("value", JSONB)]),
    define("json_array_elements_text", &[JSON], TEXT, "'json_elements', 1, {0}, 1").returning_rows(&[("value", TEXT)]),
    define("jsonb_array_elements_text", &[JSONB], TEXT, "'json_elements', 1, {0}, 1").returning_rows(&[("value", TEXT)]),
    define("json_object_keys", &[JSON], TEXT, "'json_members', 1, {0}, 0").returning_rows(&[]),
    define("jsonb_object_keys", &[JSONB], TEXT, "'json_members', 1, {0}, 0").returning_rows(&[]),
    define("jsonb_each", &[JSONB], ANY, "'json_members', 2, {0}, 0").returning_rows(&[("key", TEXT), ("value", JSONB)]),
    define("json_each_text", &[JSON], ANY, "'json_members', 2, {0}, 1").returning_rows(&[("key", TEXT), ("value", TEXT)]),
    define("jsonb_each_text", &[JSONB], ANY, "'json_members', 2, {0}, 1").returning_rows(&[("key", TEXT), ("value", TEXT)]),

    define("to_char", &[TIMESTAMP, TEXT], TEXT, "pg_to_char({*}, {type0})").stable(),
    define("to_char", &[TIMESTAMPTZ, TEXT], TEXT, "pg_to_char({*}, {type0})").stable(),
    define_refused("to_char", &[FLOAT8, TEXT], "Use round or printf."),
    define_refused("to_char", &[INTERVAL, TEXT], "Use extract."),
    // 1082, 1083, 1114 and 1184 are the codes of `date`, `time`, `timestamp` and `timestamptz`.
    define("to_date", &[TEXT, TEXT], DATE, "pg_parse_time({*}, 1082)").stable(),
    define("to_timestamp", &[TEXT, TEXT], TIMESTAMPTZ, "pg_parse_time({*}, 1184)").stable(),
    define("to_timestamp", &[FLOAT8], TIMESTAMPTZ, "pg_to_timestamp({0})"),
    define("make_date", &[INT4, INT4, INT4], DATE, "pg_make_timestamp(1082, {*}, 0, 0, 0)"),
    define("make_time", &[INT4, INT4, FLOAT8], TIME, "pg_make_timestamp(1083, 2000, 1, 1, {*})"),
    define("make_timestamp", &[INT4, INT4, INT4, INT4, INT4, FLOAT8], TIMESTAMP, "pg_make_timestamp(1114, {*})"),
    define("make_interval", &[INT4, INT4, INT4, INT4, INT4, INT4, FLOAT8], INTERVAL, "pg_make_interval({*})"),
    define("age", &[TIMESTAMP, TIMESTAMP], INTERVAL, "pg_age({*})"),
    define("age", &[TIMESTAMPTZ, TIMESTAMPTZ], INTERVAL, "pg_age(pg_cast_local({0}, 1184, 1114, -1, 0), pg_cast_local({1}, 1184, 1114, -1, 0))").stable(),
    define("age", &[TIMESTAMP], INTERVAL, "pg_age(substr(pg_local_now(), 1, 10) || ' 00:00:00', {0})").stable(),
    define("age", &[TIMESTAMPTZ], INTERVAL, "pg_age(substr(pg_local_now(), 1, 10) || ' 00:00:00', pg_cast_local({0}, 1184, 1114, -1, 0))").stable(),

    define(STATISTICS, &[INT2], NUMERIC, "pg_{name}({0})").aggregate(),
    define(STATISTICS, &[INT4], NUMERIC, "pg_{name}({0})").aggregate(),
    define(STATISTICS, &[INT8], NUMERIC, "pg_{name}({0})").aggregate(),
    define(STATISTICS, &[NUMERIC], NUMERIC, "pg_{name}({0})").aggregate(),
    define(STATISTICS, &[FLOAT8], FLOAT8, "pg_{name}({0})").aggregate(),
];
