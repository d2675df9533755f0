//! PostgreSQL's system information functions.

use super::signature::patterns::*;
use super::signature::{Pattern, Signature, define, define_native};
use crate::types::Type;

/// Defines a function that `catalog/functions` implements.
const fn define_lookup(
    names: &'static str,
    parameters: &'static [Pattern],
    result: Pattern,
) -> Signature {
    let template = if parameters.is_empty() {
        "tenure_catalog('{name}')"
    } else {
        "tenure_catalog('{name}', {*})"
    };
    define(names, parameters, result, template).stable()
}

const PRIVILEGE_FUNCTIONS: &str = "has_any_column_privilege has_database_privilege has_function_privilege \
    has_schema_privilege has_sequence_privilege has_table_privilege has_type_privilege pg_has_role";

#[rustfmt::skip]
pub(super) static CATALOG_FUNCTIONS: &[Signature] = &[
    define_native("version", &[], TEXT),
    define_native("pg_is_in_recovery", &[], BOOL),
    define_native("pg_backend_pid pg_trigger_depth", &[], INT4).stable(),
    define_native("tenure_sequence_count", &[TEXT], INT8).volatile(),
    define_native("pg_blocking_pids", &[INT4], Exact(Type::INT4_ARRAY)).volatile(),
    define_native("pg_cancel_backend pg_terminate_backend", &[INT4], BOOL).volatile(),
    define("tenure_sessions", &[], ANY, "'sessions', 11").returning_rows(&[
        ("pid", INT4), ("usename", NAME), ("application_name", TEXT), ("client_addr", TEXT), ("client_port", INT4), ("backend_start", TIMESTAMPTZ),
        ("xact_start", TIMESTAMPTZ), ("query_start", TIMESTAMPTZ), ("state_change", TIMESTAMPTZ), ("state", TEXT), ("query", TEXT),
    ]).stable(),
    define("tenure_statements", &[], ANY, "'statements', 9").returning_rows(&[
        ("queryid", INT8), ("query", TEXT), ("calls", INT8), ("rows", INT8), ("total_exec_time", FLOAT8), ("min_exec_time", FLOAT8),
        ("max_exec_time", FLOAT8), ("mean_exec_time", FLOAT8), ("stddev_exec_time", FLOAT8),
    ]).stable(),
    define("tenure_database_counters", &[], ANY, "'database_counters', 7").returning_rows(&[
        ("xact_commit", INT8), ("xact_rollback", INT8), ("tup_returned", INT8), ("tup_inserted", INT8), ("tup_updated", INT8),
        ("tup_deleted", INT8), ("reset_time_us", INT8),
    ]).stable(),
    define_lookup("tenure_relation_statistic", &[OID, TEXT], INT8),
    define_native("pg_stat_reset", &[], Exact(Type::VOID)).volatile(),
    define_native("pg_stat_statements_reset", &[], TIMESTAMPTZ).volatile(),
    define("tenure_cursors", &[], ANY, "'cursors', 2").returning_rows(&[("name", TEXT), ("is_holdable", BOOL)]).stable(),
    define("tenure_locks", &[], ANY, "'locks', 9").returning_rows(&[
        ("locktype", TEXT), ("pid", INT4), ("mode", TEXT), ("granted", BOOL), ("schema_name", NAME), ("table_name", NAME),
        ("classid", OID), ("objid", OID), ("objsubid", INT2),
    ]).stable(),
    define("current_database current_catalog", &[], NAME, "current_database()").stable(),
    define("current_user current_role session_user user", &[], NAME, "pg_current_user()").stable(),
    define_lookup("current_schema", &[], NAME),
    define_lookup("current_schemas", &[BOOL], Exact(Type::NAME_ARRAY)),
    define_lookup("pg_my_temp_schema", &[], OID),
    define("pg_is_other_temp_schema", &[OID], BOOL, "({0} < 0)"),
    define("pg_encoding_to_char", &[INT4], NAME, "(CASE {0} = 6 WHEN 1 THEN 'UTF8' WHEN 0 THEN pg_raise('0A000', 'an encoding other than UTF8 is not supported') END)"),
    define("getdatabaseencoding", &[], NAME, "'UTF8'"),
    define("pg_client_encoding", &[], NAME, "pg_current_setting('client_encoding', 0)").stable(),

    define("current_setting", &[TEXT], TEXT, "pg_current_setting({0}, 0)").stable(),
    define("current_setting", &[TEXT, BOOL], TEXT, "pg_current_setting({*})").stable(),
    define("set_config", &[TEXT, TEXT, BOOL], TEXT, "pg_set_config({*})").stable(),
    define("pg_show_all_settings", &[], ANY, "'settings', 6").returning_rows(&[
        ("name", TEXT), ("setting", TEXT), ("unit", TEXT), ("context", TEXT), ("vartype", TEXT), ("source", TEXT),
    ]).stable(),
    define("pg_available_extensions", &[], ANY, "'extensions', 2").returning_rows(&[("name", NAME), ("version", TEXT)]),

    define_lookup("regclass to_regclass", &[TEXT], REGCLASS),
    define_lookup("to_regtype", &[TEXT], REGTYPE),
    define_lookup("to_regproc", &[TEXT], Exact(Type::create_object_id(24))),
    define_lookup("to_regprocedure", &[TEXT], Exact(Type::REGPROCEDURE)),
    define_lookup("to_regoper", &[TEXT], Exact(Type::create_object_id(2203))),
    define_lookup("to_regoperator", &[TEXT], Exact(Type::create_object_id(2204))),
    define_lookup("to_regnamespace", &[TEXT], Exact(Type::create_object_id(4089))),
    define_lookup("to_regrole", &[TEXT], Exact(Type::create_object_id(4096))),
    define_lookup("to_regcollation", &[TEXT], Exact(Type::create_object_id(4191))),
    define_lookup("pg_table_is_visible pg_type_is_visible pg_function_is_visible pg_collation_is_visible pg_opclass_is_visible", &[OID], BOOL),
    define_lookup("pg_relation_is_publishable", &[REGCLASS], BOOL),

    define_lookup("format_type", &[OID, INT4], TEXT),
    define_lookup("pg_get_userbyid", &[OID], NAME),
    define_lookup("pg_get_serial_sequence", &[TEXT, TEXT], TEXT),
    define_lookup("pg_sequence_last_value", &[REGCLASS], INT8),
    define("nextval currval", &[REGCLASS], INT8, "tenure_{name}(tenure_catalog('sequence_target', {0}))").volatile(),
    define("pg_notify", &[TEXT, TEXT], Exact(Type::VOID), "tenure_notify({0}, {1})").volatile(),
    define("lastval", &[], INT8, "tenure_currval()").volatile(),
    define("setval", &[REGCLASS, INT8], INT8, "tenure_setval(tenure_catalog('sequence_target', {0}), {1}, 1)").volatile(),
    define("setval", &[REGCLASS, INT8, BOOL], INT8, "tenure_setval(tenure_catalog('sequence_target', {0}), {1}, {2})").volatile(),
    define_lookup("pg_get_expr", &[NODE_TREE, OID], TEXT),
    define_lookup("pg_get_expr", &[NODE_TREE, OID, BOOL], TEXT),
    define_lookup("pg_get_constraintdef pg_get_indexdef pg_get_triggerdef pg_get_viewdef obj_description", &[OID], TEXT),
    define_lookup("pg_get_constraintdef pg_get_triggerdef pg_get_viewdef", &[OID, BOOL], TEXT),
    define_lookup("pg_get_indexdef", &[OID, INT4, BOOL], TEXT),
    define_lookup("pg_get_viewdef col_description", &[OID, INT4], TEXT),
    define_lookup("pg_get_viewdef", &[TEXT], TEXT),
    define_lookup("pg_get_viewdef", &[TEXT, BOOL], TEXT),
    define_lookup("pg_get_functiondef pg_get_function_arguments pg_get_function_identity_arguments pg_get_function_result", &[OID], TEXT),
    define_lookup("pg_get_statisticsobjdef pg_get_statisticsobjdef_columns", &[OID], TEXT),
    define_lookup("obj_description shobj_description", &[OID, NAME], TEXT),
    define("pg_options_to_table", &[TEXT_ARRAY], ANY, "'options', 2, {0}, 25").returning_rows(&[("option_name", TEXT), ("option_value", TEXT)]),

    // There are no partitions, rules or user-defined tablespaces.
    define("pg_get_partkeydef pg_get_partition_constraintdef pg_get_ruledef pg_get_function_sqlbody", &[OID], TEXT, "({0} + NULL)"),
    define("pg_get_ruledef", &[OID, BOOL], TEXT, "({0} + {1} + NULL)"),
    define("pg_statistics_obj_is_visible", &[OID], BOOL, "({0} + NULL)"),
    define("pg_partition_ancestors", &[REGCLASS], REGCLASS, "'value', 1, {0} + NULL").returning_rows(&[("relid", REGCLASS)]),
    define("pg_tablespace_location", &[OID], TEXT, "substr({0}, 1, 0)"),

    define_lookup("acldefault", &[TEXT, OID], Exact(Type::ACLITEM_ARRAY)),
    define_lookup(PRIVILEGE_FUNCTIONS, &[TEXT, TEXT], BOOL),
    define_lookup(PRIVILEGE_FUNCTIONS, &[OID, TEXT], BOOL),
    define_lookup(PRIVILEGE_FUNCTIONS, &[NameOrNumber, TEXT, TEXT], BOOL),
    define_lookup(PRIVILEGE_FUNCTIONS, &[NameOrNumber, OID, TEXT], BOOL),
    define_lookup("has_column_privilege", &[NameOrNumber, NameOrNumber, TEXT], BOOL),
    define_lookup("has_column_privilege", &[NameOrNumber, NameOrNumber, NameOrNumber, TEXT], BOOL),

    define_lookup("pg_relation_size pg_table_size pg_indexes_size pg_total_relation_size", &[REGCLASS], INT8),
    define_lookup("pg_database_size", &[NameOrNumber], INT8),
    define_native("pg_size_pretty", &[INT8], TEXT),
    define("pg_size_pretty", &[NUMERIC], TEXT, "pg_size_pretty(CAST({0} AS NUMERIC))"),

    define("_pg_expandarray", &[CommonArray], ANY, "'expand_array', 2, {0}, {element}").returning_rows(&[("x", Common), ("n", INT4)]),
    define("_pg_char_max_length _pg_char_octet_length _pg_numeric_precision _pg_numeric_precision_radix _pg_numeric_scale _pg_datetime_precision",
        &[OID, INT4], INT4, "pg_type_property('{name}', {*})"),
];
