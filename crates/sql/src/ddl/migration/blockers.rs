//! Finds the definitions whose results could change if a legacy column's values were converted.

use tenure_protocol::{SqlError, SqlState};

use crate::lexer::{Lexer, Token};
use crate::portable::list_readable_names;
use crate::quoting::unquote_text;
use crate::schema::definition::{
    Expression, IndexDefinition, KeyOperand, TableDefinition, TriggerDefinition,
};
use crate::schema::{ObjectKind, StoredColumn, StoredObject};

pub(super) fn create_blocker_error(reason: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, reason.into())
}

/// `objects` is the whole schema, and `table` has `column`.
pub(super) fn check_definitions(
    objects: &[StoredObject],
    table: &TableDefinition,
    column: &StoredColumn,
) -> Result<(), SqlError> {
    let reads_column = |it: &Expression| list_readable_names(&it.sql).contains(&column.name);
    let is_blocker = |object: &&StoredObject| match object.kind {
        ObjectKind::Table if object.name.eq_ignore_ascii_case(&column.relation_name) => {
            // Any update computes the stored generated columns again.
            table.iter_checks().any(reads_column)
                || (table.columns.iter()).any(|it| {
                    it.generated
                        .as_ref()
                        .is_some_and(|sql| it.is_stored || reads_column(sql))
                })
        }
        // A virtual table, such as a full-text index.
        ObjectKind::Table => may_use_column(&object.sql, column),
        ObjectKind::View => object.is_legacy() && may_use_column(&object.sql, column),
        ObjectKind::Trigger => {
            TriggerDefinition::parse_stored(&object.sql).is_none()
                && may_use_column(&object.sql, column)
        }
        // A translated index converts the column, and would match no query that has ceased to.
        ObjectKind::Index => IndexDefinition::parse_stored(&object.sql).map_or(true, |index| {
            let expressions = index.keys.iter().filter_map(|key| match &key.operand {
                KeyOperand::Expression(expression) => Some(expression),
                KeyOperand::Column(_) => None,
            });
            (index.is_unique || !index.is_legacy)
                && expressions.chain(&index.predicate).any(reads_column)
        }),
    };
    match iter_readers(objects, column).find(is_blocker) {
        Some(object) => Err(create_blocker_error(format!(
            "the definition of {object} may depend on the forms of column \"{}\"",
            column.name
        ))),
        None => Ok(()),
    }
}

/// Returns the objects that name the table of `column`.
pub(super) fn iter_readers<'a>(
    objects: &'a [StoredObject],
    column: &StoredColumn,
) -> impl Iterator<Item = &'a StoredObject> {
    (objects.iter()).filter(|it| list_readable_names(&it.sql).contains(&column.relation_name))
}

/// `sql` defines a view, a trigger or a virtual table in SQLite's dialect.
fn may_use_column(sql: &str, column: &StoredColumn) -> bool {
    list_readable_names(sql).contains(&column.name)
        || Vec::from_iter(Lexer::for_stored(sql))
            .array_windows()
            .any(|[first, second, third]| {
                let is_table = |token: &Token<'_>| {
                    unquote_text(token.text).eq_ignore_ascii_case(&column.relation_name)
                };
                first.matches_text("NATURAL")
                    || second.text == "*" && first.is_any(&["SELECT", "DISTINCT", "ALL", ",", "."])
                    || first.matches_text("INTO") && is_table(second) && third.text != "("
                    || second.is_any(&["IN", "."]) && is_table(third)
            })
}
