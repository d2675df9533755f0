//! The defaults, generated columns and indexes of an imported file agree with its converted values.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rusqlite::Connection;

use super::exported_schemas::{import_copy, try_import_copy};
use super::imported_values::create_foreign_file;
use super::round_trips::{check_round_trips, query_rows};
use super::*;

#[tokio::test]
async fn derived_values_have_the_stored_form() {
    // The edit of the index stands for a version of SQLite that computes its expression differently.
    const SCHEMA: &str = r#"
        CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER DEFAULT '0', price NUMERIC(10, 2) DEFAULT '0.50', tag uuid, doc text,
            created datetime DEFAULT ('2024-05-06 07:08:09.' || (random() & 63 | 1) || iif(random() & 31, '', '0')),
            at datetime AS (doc ->> 'at') STORED, day date AS (doc ->> 'day'));
        CREATE INDEX by_time ON t (at); CREATE INDEX by_day ON t (day); CREATE INDEX by_sum ON t (id + 1);
        CREATE VIRTUAL TABLE search USING fts5(tag, content='t', content_rowid='id');
        INSERT INTO t (tag, doc) VALUES ('a0eebc999c0b4ef8bb6d6bb9bd380a11', '{"at": "2024-05-06T07:08:09Z", "day": "2024-05-06 00:00"}');
        INSERT INTO search (search) VALUES ('rebuild');
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'id + 1', 'id + 2')"#;
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let path = create_foreign_file(&cluster, "foreign.db", SCHEMA);
    let client = import_copy(&cluster, "foreign", Path::new(&path)).await;
    for (sql, expected) in [
        (
            "SELECT id FROM t WHERE at = '2024-05-06 07:08:09' AND day = '2024-05-06'",
            "1",
        ),
        ("SELECT rowid FROM search WHERE search MATCH '9c0b'", "1"),
        (
            "INSERT INTO t (id) SELECT generate_series FROM generate_series(2, 1000)",
            "",
        ),
        (
            "SELECT count(*) FROM t WHERE created = created::text::timestamp AND n = 0 AND price = 0.5",
            "1000",
        ),
        ("PRAGMA integrity_check", "ok"),
    ] {
        assert_eq!(query_rows(&client, sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn a_schema_beyond_the_engines_limits_is_refused() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let query = format!("SELECT json_array({})", ["1"; 128].join(", "));
    for (name, sql) in [
        ("view.db", format!("CREATE VIEW v AS {query}")),
        (
            "trigger.db",
            format!("CREATE TABLE t (a); CREATE TRIGGER g AFTER INSERT ON t BEGIN {query}; END"),
        ),
    ] {
        let path = create_foreign_file(&cluster, name, &sql);
        assert_refusal(
            &cluster.run_cli(&["db", "import", "new", &path]).await,
            "exceeds Tenure's limits",
        );
    }
}

#[tokio::test]
async fn a_file_that_is_being_migrated_is_imported_at_one_commit() {
    const SCHEMA: &str = r#"PRAGMA journal_mode = WAL; CREATE TABLE t (c0 CHECK (c0 <> "x")); INSERT INTO t VALUES ('c0');
        CREATE TABLE events (at datetime);
        WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) INSERT INTO events SELECT '2024-01-01 00:00:00' FROM n"#;
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let path = cluster.get_data_path().join("live.db");
    let (application, is_done) = (
        Connection::open(&path).unwrap(),
        Arc::new(AtomicBool::new(false)),
    );
    application.execute_batch(SCHEMA).unwrap();
    let migrations = std::thread::spawn({
        let is_done = is_done.clone();
        move || {
            for old in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let new = old + 1;
                let sql = format!("BEGIN; ALTER TABLE t RENAME c{old} TO c{new}; UPDATE t SET c{new} = 'c{new}';
                    PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '''x''', '\"x\"'); PRAGMA writable_schema = RESET; COMMIT");
                application.execute_batch(&sql).unwrap();
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
        }
    });
    let client = import_copy(&cluster, "live", &path).await;
    is_done.store(true, Ordering::Relaxed);
    migrations.join().unwrap();
    assert_eq!(
        query_rows(&client, "SELECT name FROM pragma_table_info('t')").await,
        query_rows(&client, "TABLE t").await
    );
}

#[tokio::test]
async fn a_definition_that_no_conversion_affects_is_imported() {
    const SCHEMA: &str = "
        CREATE TABLE users (id INTEGER PRIMARY KEY, active boolean);
        CREATE INDEX active_users ON users (id) WHERE active = '1';
        CREATE TABLE plans (user_id REFERENCES users, active text CHECK (active IN ('Y', 'N')));
        CREATE INDEX users_plans ON plans (user_id) WHERE active = 'Y';
        CREATE VIEW paying_users AS SELECT user_id FROM plans WHERE active = 'Y';
        CREATE TABLE notes (id INTEGER PRIMARY KEY, body text, tag uuid);
        INSERT INTO notes VALUES (1, 'first', 'a0eebc999c0b4ef8bb6d6bb9bd380a11'), (2, 'second', NULL);
        CREATE VIEW contents AS SELECT * FROM notes;
        CREATE VIRTUAL TABLE bodies USING fts5(body, content='contents', content_rowid='id');
        INSERT INTO bodies (rowid, body) VALUES (1, 'first');
        CREATE VIRTUAL TABLE tags USING fts5(tag, content='contents', content_rowid='id');
        INSERT INTO tags (tags) VALUES ('rebuild')";
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let path = create_foreign_file(&cluster, "foreign.db", SCHEMA);
    let client = import_copy(&cluster, "foreign", Path::new(&path)).await;
    for sql in [
        "SELECT rowid FROM bodies WHERE bodies MATCH 'first OR second'",
        "SELECT rowid FROM tags WHERE tags MATCH '9c0b'",
    ] {
        assert_eq!(query_rows(&client, sql).await, "1", "{sql}");
    }
}

#[tokio::test]
async fn imported_trigger_matches_a_converted_column_with_a_text_column() {
    const SCHEMA: &str = "
        CREATE TABLE teams (id uuid, name text); CREATE TABLE members (team_id text);
        INSERT INTO teams VALUES ('01234567-89AB-CDEF-0123-456789ABCDEF', 'kept'), (NULL, 'deleted');
        INSERT INTO members SELECT id FROM teams WHERE name = 'kept';
        CREATE TRIGGER delete_orphans AFTER DELETE ON teams BEGIN
            DELETE FROM members WHERE team_id NOT IN (SELECT id FROM teams);
        END";
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let path = create_foreign_file(&cluster, "foreign.db", SCHEMA);
    if let Some(client) = try_import_copy(&cluster, "foreign", Path::new(&path)).await {
        let sql = "DELETE FROM teams WHERE name = 'deleted'; SELECT count(*) FROM members";
        let row_count = query_rows(&client, sql).await;
        assert_eq!(row_count, "1", "the trigger has left {row_count} rows");
    }
}

#[tokio::test]
async fn file_with_an_unknown_collation_and_function_is_exported_and_imported() {
    const SCHEMA: &str = "CREATE TABLE t (name text COLLATE nocase CHECK (soundex(name) <> ''), key AS (soundex(name)) STORED);
        INSERT INTO t VALUES ('Ada'); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(replace(sql, 'nocase', 'custom'), 'soundex', 'encode_name')";
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let path = create_foreign_file(&cluster, "foreign.db", SCHEMA);
    let client = import_copy(&cluster, "foreign", Path::new(&path)).await;
    query_rows(&client, "CREATE TABLE other (n int)").await;
    check_round_trips(&cluster, "foreign", &client, "SELECT count(*) FROM t").await;
}
