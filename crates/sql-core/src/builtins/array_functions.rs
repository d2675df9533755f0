//! PostgreSQL's functions and operators on arrays and enums.

use super::signature::patterns::*;
use super::signature::{Signature, define};
use crate::types::Type;

#[rustfmt::skip]
pub(super) static ARRAY_FUNCTIONS: &[Signature] = &[
    define("array", &[Common], CommonArray, "pg_array({*})").variadic(),
    define("array_length array_lower array_upper", &[CommonArray, INT4], INT4, "pg_array_bound('{name}', {*})"),
    define("cardinality array_ndims", &[CommonArray], INT4, "pg_array_bound('{name}', {0}, 1)"),
    define("array_dims", &[CommonArray], TEXT, "pg_array_bound('{name}', {0}, 1)"),
    define("array_cat ||", &[CommonArray, CommonArray], CommonArray, "pg_array_concat({*})"),
    define("array_append ||", &[CommonArray, Common], CommonArray, "pg_array_push({0}, {1}, 0)"),
    define("array_prepend ||", &[Common, CommonArray], CommonArray, "pg_array_push({1}, {0}, 1)"),
    define("array_position", &[CommonArray, Common], INT4, "(pg_array_positions({*}, -2147483648, {element}) ->> 0)"),
    define("array_position", &[CommonArray, Common, INT4], INT4, "(pg_array_positions({*}, {element}) ->> 0)"),
    define("array_fill", &[Common, Exact(Type::INT4_ARRAY)], CommonArray, "pg_array_fill({*})"),
    define("array_fill", &[Common, Exact(Type::INT4_ARRAY), Exact(Type::INT4_ARRAY)], CommonArray, "pg_array_fill({*})"),
    define("trim_array", &[CommonArray, INT4], CommonArray, "pg_trim_array({*})"),
    define("min max", &[CommonArray], CommonArray, "{name}({0!})").aggregate(),
    define("array_positions", &[CommonArray, Common], Exact(Type::INT4_ARRAY), "pg_array_positions({*}, -2147483648, {element})"),
    define("array_remove", &[CommonArray, Common], CommonArray, "pg_array_replace({*}, {element})"),
    define("array_replace", &[CommonArray, Common, Common], CommonArray, "pg_array_replace({*}, {element})"),
    define("@>", &[CommonArray, CommonArray], BOOL, "pg_array_contains({0}, {1}, 1, {element})"),
    define("<@", &[CommonArray, CommonArray], BOOL, "pg_array_contains({1}, {0}, 1, {element})"),
    define("&&", &[CommonArray, CommonArray], BOOL, "pg_array_contains({*}, 0, {element})"),
    define("array_to_string", &[CommonArray, TEXT], TEXT, "pg_array_to_string({*}, NULL, {element})").stable(),
    define("array_to_string", &[CommonArray, TEXT, TEXT], TEXT, "pg_array_to_string({*}, {element})").stable(),
    define("string_to_array", &[TEXT, TEXT], TEXT_ARRAY, "pg_string_to_array({*}, NULL)"),
    define("string_to_array", &[TEXT, TEXT, TEXT], TEXT_ARRAY, "pg_string_to_array({*})"),

    define("min max", &[CommonEnum], Common, "{name}({0!})").aggregate(),
    define("enum_first", &[CommonEnum], Common, "(pg_enum_range(NULL, NULL, {element}) ->> 0)").stable(),
    define("enum_last", &[CommonEnum], Common, "(pg_enum_range(NULL, NULL, {element}) ->> -1)").stable(),
    define("enum_range", &[CommonEnum], CommonArray, "pg_enum_range(NULL, NULL, {element})").stable(),
    define("enum_range", &[CommonEnum, CommonEnum], CommonArray, "pg_enum_range({*}, {element})").stable(),

    define("unnest", &[CommonArray], Common, "'unnest', 1, {0}, {element}").returning_rows(&[]),
    define("string_to_table", &[TEXT, TEXT], TEXT, "'unnest', 1, pg_string_to_array({*}, NULL), 25").returning_rows(&[]),
    define("generate_subscripts", &[CommonArray, INT4], INT4, "'generate_subscripts', 1, {*}, 0").returning_rows(&[]),
    define("generate_subscripts", &[CommonArray, INT4, BOOL], INT4, "'generate_subscripts', 1, {*}").returning_rows(&[]),
    define("generate_series", &[INT4, INT4], INT4, "'generate_series', 1, {*}, 1").returning_rows(&[]),
    define("generate_series", &[INT8, INT8], INT8, "'generate_series', 1, {*}, 1").returning_rows(&[]),
    define("generate_series", &[INT4, INT4, INT4], INT4, "'generate_series', 1, {*}").returning_rows(&[]),
    define("generate_series", &[INT8, INT8, INT8], INT8, "'generate_series', 1, {*}").returning_rows(&[]),
    define("generate_series", &[TIMESTAMP, TIMESTAMP, INTERVAL], TIMESTAMP, "'generate_timestamps', 1, {*}, 0").returning_rows(&[]),
    define("generate_series", &[TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL], TIMESTAMPTZ, "'generate_timestamps', 1, {*}, 1").returning_rows(&[]).stable(),
];
