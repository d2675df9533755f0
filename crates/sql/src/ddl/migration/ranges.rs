//! Divides the rows of one or more tables into consecutive ranges of a key.

use tenure_protocol::SqlError;

use super::blockers::create_blocker_error;
use crate::quoting::quote_name;
use crate::schema::Schema;
use crate::schema::definition::{TableDefinition, join_items};
use crate::value::Value;

/// Each step scans a table whose key has no index.
const MAX_UNINDEXED_ROW_COUNT: usize = 10_000;
/// Yields a row if the column `?2` leads a complete index of the table `?1` in byte order.
const INDEX_QUERY: &str = "SELECT 1 FROM pragma_index_list(?1, 'main') i, pragma_index_xinfo(i.name, 'main') k \
    WHERE NOT i.partial AND k.seqno = 0 AND lower(k.name) = lower(?2) AND lower(k.coll) = 'binary'";
const ROWID_NAMES: [&str; 3] = ["_rowid_", "rowid", "oid"];

#[derive(Clone)]
pub(super) struct RangeKey {
    /// Qualified and quoted.
    pub table_sql: String,
    /// A row for which it is NULL is in no range.
    key_sql: String,
}

impl RangeKey {
    /// Follows the order in which `table` stores its rows.
    pub fn for_rows(table: &TableDefinition) -> Result<Self, SqlError> {
        Ok(Self {
            table_sql: format!("main.{}", quote_name(&table.name)),
            key_sql: quote_name(list_identity_names(table)?[0]),
        })
    }

    /// Puts the rows with equal values of `column_name` in one range.
    pub fn for_values(
        schema: Schema<'_>,
        table: &TableDefinition,
        column_name: &str,
    ) -> Result<Self, SqlError> {
        let table_sql = format!("main.{}", quote_name(&table.name));
        let size_query =
            format!("SELECT 1 FROM {table_sql} LIMIT 1 OFFSET {MAX_UNINDEXED_ROW_COUNT}");
        if schema
            .query_rows(INDEX_QUERY, &[&table.name, column_name])?
            .is_empty()
            && !schema.query_rows(&size_query, &[])?.is_empty()
        {
            return Err(create_blocker_error(format!(
                "table \"{}\" has over {MAX_UNINDEXED_ROW_COUNT} rows, and no index that starts with \"{column_name}\"",
                table.name
            )));
        }
        let key_sql = format!("{} COLLATE BINARY", quote_name(column_name));
        Ok(Self { table_sql, key_sql })
    }
}

/// The bounds are literals, and are absent in the first and the last range.
pub(super) struct Range {
    /// Exclusive.
    start: Option<String>,
    /// Inclusive.
    pub end: Option<String>,
}

impl Range {
    /// The range has `row_count` rows of one table and at most that many of the others, plus any that equal its end.
    pub fn find_next(
        schema: Schema<'_>,
        keys: &[RangeKey],
        start: Option<String>,
        row_count: usize,
    ) -> Result<Self, SqlError> {
        let mut range = Self { start, end: None };
        let ends = join_items(keys.iter().map(|key @ RangeKey { table_sql, key_sql }| {
            let condition = range.render_condition(key);
            format!("((SELECT {key_sql} FROM {table_sql} WHERE {condition} ORDER BY 1 LIMIT 1 OFFSET {row_count} - 1))")
        }));
        let rows = schema.query_rows(&format!("SELECT min(column1) FROM (VALUES {ends})"), &[])?;
        range.end = (rows[0][0] != Value::Null).then(|| rows[0][0].to_sql_literal());
        if range.end.is_some() && range.end == range.start {
            return Err(create_blocker_error("a key has no exact literal"));
        }
        Ok(range)
    }

    pub fn render_condition(&self, RangeKey { key_sql, .. }: &RangeKey) -> String {
        let start = match &self.start {
            Some(start) => format!("{key_sql} > {start}"),
            None => format!("{key_sql} IS NOT NULL"),
        };
        match &self.end {
            Some(end) => format!("{start} AND {key_sql} <= {end}"),
            None => start,
        }
    }
}

/// Returns the name of the rowid of `table`, or else those of its primary key.
pub(super) fn list_identity_names(table: &TableDefinition) -> Result<Vec<&str>, SqlError> {
    let names = match table.get_primary_key().filter(|_| !table.has_rowid) {
        Some(key) => key
            .columns
            .iter()
            .map(|it| it.get_column_name().map(|name| &**name))
            .collect(),
        None => ROWID_NAMES
            .into_iter()
            .find(|it| table.find_stored_column(it).is_none())
            .map(|name| vec![name]),
    };
    names.ok_or_else(|| {
        create_blocker_error(format!("the rowid of table \"{}\" has no name", table.name))
    })
}
