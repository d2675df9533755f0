//! The result types of PRAGMAs.

use tenure_sql_core::types::Type;

/// Returns the type of a PRAGMA's result column, for which SQLite declares none.
pub(crate) fn find_pragma_column_type(name: &str) -> Type {
    match name {
        "application_id"
        | "automatic_index"
        | "cache_size"
        | "cell_size_check"
        | "cid"
        | "defer_foreign_keys"
        | "desc"
        | "fkid"
        | "foreign_keys"
        | "freelist_count"
        | "hidden"
        | "id"
        | "ignore_check_constraints"
        | "key"
        | "legacy_alter_table"
        | "max_page_count"
        | "ncol"
        | "notnull"
        | "page_count"
        | "page_size"
        | "partial"
        | "pk"
        | "query_only"
        | "recursive_triggers"
        | "reverse_unordered_selects"
        | "rowid"
        | "schema_version"
        | "seq"
        | "seqno"
        | "strict"
        | "synchronous"
        | "timeout"
        | "unique"
        | "user_version"
        | "wr" => Type::Int8,
        "coll" | "dflt_value" | "encoding" | "from" | "integrity_check" | "journal_mode"
        | "match" | "name" | "on_delete" | "on_update" | "origin" | "parent" | "quick_check"
        | "schema" | "table" | "to" | "type" => Type::Text,
        _ => Type::Any,
    }
}
