//! Finds the definitions of an imported file that a writer of an earlier cluster version would misread.

use tenure_sql_core::functions::TIMESTAMP_SERIES;
use tenure_sql_core::routines::calls::ASCII_COLLATION_SUFFIX;

/// Selects the name and the definition of each type, which holds the generated text of a domain's checks and default.
pub const TYPE_DEFINITION_QUERY: &str =
    "SELECT name, definition FROM sqlite_tenure_catalog WHERE kind = 'type' AND definition NOTNULL";

/// `definition` is that of a type, or of a row of `sqlite_schema` with a marker.
pub fn needs_version_7(definition: &str) -> bool {
    definition.contains(&format!(" || '{ASCII_COLLATION_SUFFIX}'"))
        || definition.contains(r#""materialization":"#)
        || tenure_sql_core::functions::may_use_search(definition)
        || definition.contains(TIMESTAMP_SERIES)
}
