//! Finds the definitions whose results could change if a legacy column's values were converted.

use crate::lexer::Lexer;
use crate::portable::{TypedColumn, find_stale_literal, list_readable_names};
use crate::quoting::unquote_text;
use crate::schema::definition::{TableDefinition, TriggerDefinition};
use crate::schema::{Namespace, ObjectKind, StoredObject};
use crate::types::Type;

/// `objects` is the whole schema.
pub(super) fn is_conversion_blocked(
    objects: &[StoredObject],
    table: &TableDefinition,
    column: &TypedColumn,
) -> bool {
    let [table_name, name] = [&table.name, &column.name].map(|it| it.to_ascii_lowercase());
    let mut generation_expressions = table.columns.iter().flat_map(|it| &it.generated);
    // A foreign key matches text under the collation, and bytes without it.
    let loses_collation = column.data_type == Type::Bytea
        && table
            .columns
            .iter()
            .any(|it| it.name == column.name && it.collation.is_some());
    let mut readers = objects
        .iter()
        .filter(|it| list_readable_names(&it.sql).contains(&table_name));
    column.is_generated
        || loses_collation
        || generation_expressions.any(|it| list_readable_names(&it.sql).contains(&name))
        || readers.any(|object| match object.kind {
            // SQLite cannot disable a temp trigger.
            ObjectKind::Trigger if object.namespace == Namespace::Temp => true,
            ObjectKind::Trigger => {
                TriggerDefinition::parse_stored(&object.sql).is_none()
                    && !object.is_generated_trigger()
                    && may_use_column(&object.sql, &table_name, &name)
            }
            ObjectKind::View => {
                object.is_legacy() && may_use_column(&object.sql, &table_name, &name)
            }
            ObjectKind::Table if !object.name.eq_ignore_ascii_case(&table_name) => {
                may_use_column(&object.sql, &table_name, &name)
            }
            ObjectKind::Table | ObjectKind::Index => {
                find_stale_literal(&object.sql, column).is_some()
            }
        })
}

/// `sql` defines a view, a trigger or a virtual table in SQLite's dialect. The names are in lower case.
fn may_use_column(sql: &str, table_name: &str, name: &str) -> bool {
    list_readable_names(sql).contains(name)
        || Vec::from_iter(Lexer::for_stored(sql))
            .array_windows()
            .any(|[first, second, third]| {
                let is_table = unquote_text(second.text).eq_ignore_ascii_case(table_name);
                first.matches_text("NATURAL")
                    || second.text == "*" && first.is_any(&["SELECT", "DISTINCT", "ALL", ",", "."])
                    || first.is_any(&["INTO", "IN"]) && is_table && third.text != "("
            })
}
