//! Converts definitions and values between Tenure and plain SQLite, for export and import.

mod calls;
mod comparisons;
mod export;
mod import;
mod missing_values;
mod substitutes;
mod user_types;
mod versions;

pub use tenure_sql::schema::{find_content_table, find_module_name};

pub use self::comparisons::{
    COLUMN_PARAMETER, Comparison, Operand, Operator, SAMPLE_TIME, list_comparisons,
};
pub use self::export::{
    PortableSql, convert_to_portable_sql, convert_with_lenient_checks,
    convert_with_lenient_indexes, list_changed_names, remove_outdated_sources,
    restore_exported_sql, truncate_deep_expressions,
};
pub use self::import::{
    TypedColumn, TypedTable, apply_call_limits, convert_imported_value, list_called_functions,
    list_collation_names,
};
pub use self::missing_values::{MissingValueUpdate, plan_missing_value_update};
pub use self::user_types::FileTypes;
pub use self::versions::{TYPE_DEFINITION_QUERY, needs_version_7};
