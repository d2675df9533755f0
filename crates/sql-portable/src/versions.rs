//! Finds the definitions of an imported file that a writer of an earlier cluster version would misread.

use tenure_sql::schema::definition::{ColumnDefinition, TableDefinition};
use tenure_sql::schema::split_stored_name;
use tenure_sql::{find_version_6_feature, is_version_5_name};
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::sequence_calls::iter_counter_names;
use tenure_sql_core::types::Type;

/// Selects the highest version that an object without a row in `sqlite_schema` needs, and describes that object.
/// It fails for a file without a catalog.
pub const CATALOG_VERSION_QUERY: &str = r#"SELECT CASE
        WHEN kind = 'builtin' AND name = 'revoked connect' THEN 6
        WHEN kind = 'routine' AND EXISTS (SELECT 1 FROM json_tree(definition)
            WHERE key IN ('is_execute_revoked', 'domain_oid', 'result_domain_oid')) THEN 6
        WHEN kind IN ('type', 'routine', 'extension') THEN 5 END AS version,
        iif(kind = 'builtin', 'REVOKE CONNECT', format('%s "%s"', kind, name))
    FROM sqlite_tenure_catalog WHERE version > 0 ORDER BY version DESC LIMIT 1"#;

/// Selects the name and the definition of each type, which holds the generated text of a domain's checks and default.
pub const TYPE_DEFINITION_QUERY: &str =
    "SELECT name, definition FROM sqlite_tenure_catalog WHERE kind = 'type' AND definition NOTNULL";

/// `definition` is that of a type, or of a row of `sqlite_schema` with a marker.
pub fn needs_version_6(definition: &str) -> bool {
    find_version_6_feature(definition).is_some()
}

/// `name` and `sql` are those of a row of `sqlite_schema`.
pub fn needs_version_5(name: &str, sql: &str) -> bool {
    let is_new_column = |column: &ColumnDefinition| {
        let data_type = column.data_type;
        column.missing_value.is_some()
            || column.sequence.as_ref().is_some_and(|it| !it.is_plain())
            || !column.is_legacy
                && (matches!(data_type, Type::Array(_)) || data_type.is_storable_registered())
    };
    // A foreign file may give a table or column any name.
    sql.contains("/*tenure")
        && (split_stored_name(name).0.is_some()
            || iter_counter_names(sql).next().is_some()
            || Lexer::for_stored(sql).any(|token| is_version_5_name(token.text))
            || matches!(TableDefinition::parse_stored(sql), Ok(Some(table)) if table.columns.iter().any(is_new_column)))
}
