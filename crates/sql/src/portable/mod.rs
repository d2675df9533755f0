//! Converts definitions and values between Tenure and plain SQLite, for export and import.

mod calls;
mod export;
mod import;
mod missing_values;
mod substitutes;

pub use self::export::{
    PortableSql, convert_to_portable_sql, list_changed_names, remove_outdated_sources,
    restore_exported_sql, truncate_deep_expressions,
};
pub use self::import::{
    TypedColumn, TypedTable, apply_call_limits, convert_imported_value, find_content_table,
    find_module_name, find_stale_literal, list_called_functions,
};
pub use self::missing_values::render_missing_value_update;
pub use crate::schema::definition::list_readable_names;
