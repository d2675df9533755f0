//! A statement that fails leaves nothing incomplete in the cache that all sessions share.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::Type;
use tenure_sql::schema::{Row, Schema, SchemaCache, SchemaSource};

use crate::database::Database;

/// Cancels every query once the database has run `max_query_count`.
struct CancelingSource<'a> {
    database: &'a Database,
    max_query_count: usize,
}

impl SchemaSource for CancelingSource<'_> {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        match self.database.query_count.get() < self.max_query_count {
            true => self.database.query_rows(sql, parameters),
            false => Err(SqlError::new(SqlState::QUERY_CANCELED, "canceled")),
        }
    }
}

#[test]
fn legacy_view_keeps_its_types_after_a_cancel_at_any_query() {
    let database = Database::new("CREATE TABLE sale (amount integer)");
    let sql = "CREATE VIEW summary AS SELECT amount > 1 AS is_large FROM sale";
    database.connection.execute_batch(sql).unwrap();
    for max_query_count in 0.. {
        database.query_count.set(0);
        let (source, cache) = (
            CancelingSource {
                database: &database,
                max_query_count,
            },
            SchemaCache::default(),
        );
        let result = Schema::new(&source, &cache).find_relation(None, "summary");
        let view = Schema::new(&database, &cache).find_relation(None, "summary");
        assert_eq!(view.unwrap().unwrap().columns[0].data_type, Type::Bool);
        if result.is_ok() {
            break;
        }
    }
}
