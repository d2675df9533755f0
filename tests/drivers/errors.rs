//! What a user sees for each kind of mistake, and for SQL that must not run.

use crate::start_shop;

const SCHEMA: &str = "
    CREATE TABLE orders (item_id integer NOT NULL REFERENCES items, amount integer CHECK (amount > 0));
    INSERT INTO items VALUES (1, 1)";

/// A statement, its SQLSTATE, and a part of its message or hint.
#[rustfmt::skip]
const CASES: &[(&str, &str, &str)] = &[
    ("INSERT INTO items VALUES (2, 1)", "23505", "items.n"),
    ("INSERT INTO orders VALUES (NULL, 1)", "23502", "orders.item_id"),
    ("INSERT INTO orders VALUES (2, 1)", "23503", "FOREIGN KEY"),
    ("INSERT INTO orders VALUES (1, 0)", "23514", "orders_amount_check"),
    ("SELEC 1", "42601", "SELEC"),
    ("SELECT * FROM missing", "42P01", "missing"),
    ("SELECT missing FROM items", "42703", "missing"),
    ("SELECT \"missing\" FROM items", "42703", "missing"),
    ("SELECT missing()", "42883", "missing"),
    ("CREATE TABLE items (n integer)", "42P07", "items"),
    ("SELECT 'abc'::integer", "22P02", "abc"),
    ("SELECT CAST('abc' AS integer)", "22P02", "abc"),
    ("SELECT 'May'::timestamp", "22007", "ISO 8601"),
    ("INSERT INTO orders VALUES (1, 'abc')", "22P02", "abc"),
    ("UPDATE items SET n = n::text", "42804", "text"),
    ("SELECT abs(random()) % 10", "42883", "floor(random() * n)"),
    ("SAVEPOINT outside", "25P01", "transaction block"),
    ("DECLARE c CURSOR FOR SELECT 1", "25P01", "transaction block"),
    ("EXECUTE missing", "26000", "missing"),
    ("FETCH missing", "34000", "missing"),
    ("CREATE TABLE keyless (id serial)", "0A000", "serial PRIMARY KEY"),
    ("COPY items FROM 'items.csv'", "0A000", "STDIN"),
    ("LISTEN changes", "0A000", "Poll"),
    ("ATTACH ':memory:' AS other", "0A000", "its own database"),
    ("VACUUM INTO ':memory:'", "0A000", "COPY"),
    ("SELECT load_extension('missing')", "42501", "load_extension"),
    ("SELECT fts3_tokenizer('simple')", "42501", "fts3_tokenizer"),
    ("CREATE VIRTUAL TABLE words USING fts3", "42501", "fts5"),
    ("SELECT * FROM sqlite_dbpage", "42P01", "sqlite_dbpage"),
    ("DELETE FROM sqlite_schema", "42501", "may not be modified"),
    ("PRAGMA writable_schema = ON", "42501", "writable_schema"),
    ("PRAGMA trusted_schema = ON", "42501", "trusted_schema"),
    ("PRAGMA journal_mode = OFF", "42501", "journal_mode"),
    ("PRAGMA synchronous = OFF", "42501", "synchronous"),
    ("PRAGMA locking_mode = EXCLUSIVE", "42501", "locking_mode"),
    ("PRAGMA page_size = 512", "42501", "page_size"),
    ("PRAGMA schema_version = 1", "42501", "schema_version"),
    ("PRAGMA wal_checkpoint", "42501", "wal_checkpoint"),
    ("PRAGMA hard_heap_limit = 1", "42501", "hard_heap_limit"),
    ("PRAGMA soft_heap_limit = 1", "42501", "soft_heap_limit"),
    ("PRAGMA temp_store_directory = ''", "42501", "temp_store_directory"),
    ("PRAGMA cache_size = 1000000", "42501", "cache_size"),
    ("SELECT * FROM pragma_hard_heap_limit", "42501", "hard_heap_limit"),
    ("PRAGMA busy_timeout = 100", "42501", "lock_timeout"),
    ("PRAGMA data_version", "42501", "data_version"),
    ("SELECT * FROM pragma_data_version", "42501", "data_version"),
];

#[tokio::test]
async fn each_mistake_has_its_sqlstate_and_names_its_cause_in_both_protocols() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SCHEMA).await.unwrap();
    let mut mismatches = Vec::new();
    for (sql, state, text) in CASES {
        let results = [
            client.batch_execute(sql).await,
            client.query(*sql, &[]).await.map(drop),
        ];
        for result in results {
            let error = result.as_ref().err().and_then(|error| error.as_db_error());
            let actual = error.map(|error| (error.code().code(), error.to_string()));
            if !actual
                .as_ref()
                .is_some_and(|actual| actual.0 == *state && actual.1.contains(text))
            {
                mismatches.push(format!("{sql}: {actual:?}"));
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}
