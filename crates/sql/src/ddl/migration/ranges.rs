//! Divides the rows of a table into consecutive ranges, in the order in which it stores them.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::quoting::quote_name;

use crate::schema::Schema;
use crate::schema::definition::TableDefinition;

const ROWID_NAMES: [&str; 3] = ["_rowid_", "rowid", "oid"];

pub(super) fn create_migration_error(reason: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, reason.into())
}

#[derive(Clone)]
pub(super) struct RowRanges {
    /// Qualified and quoted.
    table_sql: String,
    key_sql: String,
    /// The literal of the last key in the previous range. The last range has none.
    pub last_key: Option<String>,
}

impl RowRanges {
    pub fn new(table: &TableDefinition) -> Result<Self, SqlError> {
        let key_name = match table.get_primary_key().filter(|_| !table.has_rowid) {
            Some(key) => key.columns[0].get_column_name().map(|name| &**name),
            None => (ROWID_NAMES.into_iter()).find(|it| table.find_stored_column(it).is_none()),
        };
        let key_name = key_name.ok_or_else(|| {
            create_migration_error(format!("the rowid of table \"{}\" has no name", table.name))
        })?;
        Ok(Self {
            table_sql: format!("main.{}", quote_name(&table.name)),
            key_sql: quote_name(key_name),
            last_key: None,
        })
    }

    /// Returns the `FROM` and `WHERE` clauses for the next `row_count` rows, plus any with the key of the last.
    pub fn take_range(&mut self, schema: Schema<'_>, row_count: usize) -> Result<String, SqlError> {
        let (table_sql, key_sql) = (&self.table_sql, &self.key_sql);
        let start = self.last_key.take();
        let clauses = match &start {
            Some(start) => format!("FROM {table_sql} WHERE {key_sql} > {start}"),
            None => format!("FROM {table_sql} WHERE 1"),
        };
        let query = format!("SELECT {key_sql} {clauses} ORDER BY 1 LIMIT 1 OFFSET {row_count} - 1");
        self.last_key =
            (schema.query_rows(&query, &[])?.first()).map(|row| row[0].to_sql_literal());
        match &self.last_key {
            None => Ok(clauses),
            end if *end == start => Err(create_migration_error("a key has no exact literal")),
            Some(end) => Ok(format!("{clauses} AND {key_sql} <= {end}")),
        }
    }
}
