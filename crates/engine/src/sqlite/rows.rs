//! Reads the whole result of one of the engine's own queries.

use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};
use tenure_sql::Value;
use tenure_sql::schema::Row;

/// Invalid UTF-8 is replaced, so that one foreign definition does not hide the rest of a schema.
pub fn read_rows(
    connection: &Connection,
    sql: &str,
    parameters: &[&str],
) -> rusqlite::Result<Vec<Row>> {
    let copy_value = |value: ValueRef<'_>| match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(text) => String::from_utf8_lossy(text).into_owned().into(),
        ValueRef::Blob(blob) => Value::Blob(blob.to_vec().into()),
    };
    let mut statement = connection.prepare_cached(sql)?;
    let indexes = 0..statement.column_count();
    let copy_row = |row: &rusqlite::Row<'_>| {
        indexes
            .clone()
            .map(|index| row.get_ref(index).map(copy_value))
            .collect()
    };
    statement
        .query_map(params_from_iter(parameters), copy_row)?
        .collect()
}
