//! Plain SQLite would insert a column's missing value instead of its default. So an export stores that value
//! in the rows, and omits it from the portable definition.

use tenure_sql::schema::definition::{KeyKind, TableDefinition, join_items};
use tenure_sql_core::quoting::quote_name;

/// Stores the missing values of a table in its rows.
pub struct MissingValueUpdate {
    /// Describes the same rows, but computes no column and has no index.
    pub bare_definition: String,
    /// It changes no value, and needs `bare_definition`.
    pub statement: String,
}

/// Returns `None` unless the object that `sql` defines has missing values.
pub fn plan_missing_value_update(sql: &str) -> Option<MissingValueUpdate> {
    let mut table = parse_table_with_missing_values(sql)?;
    let columns = table.columns.iter().filter(|it| it.missing_value.is_some());
    let assignments = join_items(columns.map(|it| format!("{0} = {0}", quote_name(&it.name))));
    (table.columns).retain(|it| it.generated.is_none() || it.is_stored);
    for column in &mut table.columns {
        (column.generated, column.not_null) = (None, None);
    }
    (table.constraints).retain(|it| {
        !table.has_rowid && it.get_key().is_some_and(|key| key.kind == KeyKind::Primary)
    });
    Some(MissingValueUpdate {
        bare_definition: table.render_statement(""),
        statement: format!("UPDATE main.{} SET {assignments}", quote_name(&table.name)),
    })
}

pub(super) fn remove_missing_values(sql: &str) -> Option<String> {
    let mut table = parse_table_with_missing_values(sql)?;
    (table.columns.iter_mut()).for_each(|it| it.missing_value = None);
    Some(table.render_statement(""))
}

fn parse_table_with_missing_values(sql: &str) -> Option<TableDefinition> {
    let table = TableDefinition::parse_stored(sql).ok()?;
    table.filter(|table| table.columns.iter().any(|it| it.missing_value.is_some()))
}
