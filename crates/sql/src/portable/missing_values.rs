//! Plain SQLite would insert a column's missing value instead of its default. So an export stores that value
//! in the rows, and omits it from the portable definition.

use crate::quoting::quote_name;
use crate::schema::definition::{TableDefinition, join_items};

/// Returns the statement that stores the missing values of the object that `sql` defines, if it has any.
pub fn render_missing_value_update(sql: &str) -> Option<String> {
    let table = parse_table_with_missing_values(sql)?;
    let columns = table.columns.iter().filter(|it| it.missing_value.is_some());
    let assignments = columns.map(|it| format!("{0} = {0}", quote_name(&it.name)));
    Some(format!(
        "UPDATE {} SET {}",
        quote_name(&table.name),
        join_items(assignments)
    ))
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
