//! A process of its own, because SQLite is configured once in each.

use tenure_engine::{EngineError, initialize_sqlite};

#[test]
fn engine_refuses_a_sqlite_that_it_cannot_configure() {
    let _connection = rusqlite::Connection::open_in_memory().unwrap();
    let result = initialize_sqlite();
    assert!(
        matches!(result, Err(EngineError::SqliteConfiguration { .. })),
        "{result:?}"
    );
}
