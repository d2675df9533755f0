//! Replays a concurrent history serially on plain SQLite.
//!
//! The log gives the serial order. A transaction that appended a record must behave as if it ran alone
//! at that record. Any other must behave as if it ran alone at some LSN that was the head while it was
//! open, which is strict serializability. Each commit of a queued batch counts as a record of its own.

use std::ops::RangeInclusive;

use rusqlite::Connection;
use rusqlite::types::Value;
use tenure_protocol::Lsn;

/// Omits shadow tables, whose layout depends on when their virtual table was flushed.
pub const TABLE_QUERY: &str = "SELECT name FROM pragma_table_list WHERE type IN ('table', 'virtual') \
    AND name NOT LIKE 'sqlite%' ORDER BY name";

/// A statement's rows, or `None` if it failed.
pub type Outcome = Option<Vec<String>>;

#[derive(Clone, Debug)]
pub struct RecordedTransaction {
    /// Without `BEGIN` and the statement that ends the transaction.
    pub statements: Vec<(String, Outcome)>,
    pub head_lsns: RangeInclusive<Lsn>,
    pub commit_lsn: Option<Lsn>,
}

/// Returns the final database, or the first transaction that no serial order explains.
pub fn replay_history(history: &[RecordedTransaction]) -> Result<Connection, &RecordedTransaction> {
    tenure_engine::initialize_sqlite().unwrap();
    let connection = Connection::open_in_memory().unwrap();
    let (mut writers, mut unexplained): (Vec<_>, Vec<_>) = history
        .iter()
        .partition(|transaction| transaction.commit_lsn.is_some());
    writers.sort_by_key(|transaction| transaction.commit_lsn);
    let mut lsn = Lsn::ZERO;
    for writer in writers.into_iter().map(Some).chain([None]) {
        unexplained.retain(|other| {
            !(other.head_lsns.contains(&lsn) && replay_transaction(&connection, other))
        });
        lsn = lsn.next();
        if let Some(writer) = writer
            && !(writer.commit_lsn == Some(lsn) && replay_transaction(&connection, writer))
        {
            return Err(writer);
        }
    }
    unexplained
        .first()
        .map_or(Ok(connection), |transaction| Err(transaction))
}

fn replay_transaction(connection: &Connection, transaction: &RecordedTransaction) -> bool {
    connection.execute_batch("BEGIN").unwrap();
    let is_equal = transaction
        .statements
        .iter()
        .all(|(sql, outcome)| sql == "VACUUM" || run_query(connection, sql) == *outcome);
    if !connection.is_autocommit() {
        connection
            .execute_batch(if transaction.commit_lsn.is_some() {
                "COMMIT"
            } else {
                "ROLLBACK"
            })
            .unwrap();
    }
    is_equal
}

pub fn run_query(connection: &Connection, sql: &str) -> Outcome {
    let mut statement = connection.prepare(sql).ok()?;
    let column_count = statement.column_count();
    let rows = statement.query_map([], |row| {
        let format_value = |index| match row.get_unwrap(index) {
            Value::Null => "NULL".to_owned(),
            Value::Integer(integer) => integer.to_string(),
            Value::Text(text) => text,
            value => panic!("the workload does not produce {value:?}"),
        };
        Ok((0..column_count)
            .map(format_value)
            .collect::<Vec<_>>()
            .join("|"))
    });
    rows.ok()?.collect::<Result<_, _>>().ok()
}

pub fn dump_database(connection: &Connection) -> Vec<Outcome> {
    let tables = run_query(connection, TABLE_QUERY).unwrap();
    let queries = tables
        .iter()
        .map(|table| format!("SELECT * FROM {table} ORDER BY 1"));
    let other_queries = [
        "SELECT name FROM sqlite_schema WHERE name <> 'sqlite_tenure_catalog' ORDER BY name",
        "PRAGMA integrity_check",
    ]
    .map(String::from);
    queries
        .chain(other_queries)
        .map(|sql| run_query(connection, &sql))
        .collect()
}
