//! Transactions that write pages, beside others that have buffers and locks.

use crate::support::*;

const TABLES: &str = "CREATE TABLE parent(id INTEGER PRIMARY KEY);; INSERT INTO parent VALUES (1), (2);;\
    CREATE TABLE file(id INTEGER PRIMARY KEY, name TEXT UNIQUE, parent INT REFERENCES parent, data BLOB);;\
    CREATE TABLE log(id INTEGER PRIMARY KEY);; INSERT INTO log VALUES (0)";

/// Returns a statement that exceeds the limit of a buffer.
fn format_large_insert(id: u32) -> String {
    format!("INSERT INTO file VALUES ({id}, 'large {id}', NULL, zeroblob(9000000))")
}

#[tokio::test(start_paused = true)]
async fn concurrent_loads_of_one_table_all_commit() {
    let [first, second, third] = [11, 12, 13].map(format_large_insert);
    run_schedule(
        TABLES,
        &format!(
            "
        a: BEGIN;; INSERT INTO file VALUES (1, 'a', 1, NULL)
        b: BEGIN;; INSERT INTO file VALUES (2, 'b', 1, NULL)
        c: BEGIN;; INSERT INTO file VALUES (3, 'c', 1, NULL)
        a: {first} -> waits
        b: {second} -> waits
        c: {third};; INSERT INTO file VALUES (4, 'd', 1, NULL);; COMMIT
        b:
        b: COMMIT
        a:
        a: COMMIT;; SELECT id FROM file ORDER BY id -> 1,2,3,4,11,12,13"
        ),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn page_writes_respect_the_locks_of_an_overtaken_transaction() {
    for (locking_statement, write) in [
        (
            "INSERT INTO file(id) VALUES (1)",
            "INSERT INTO file(id) VALUES (1)",
        ),
        (
            "INSERT INTO file(id, name) VALUES (1, 'a')",
            "INSERT INTO file(id, name) VALUES (2, 'a')",
        ),
        (
            "INSERT INTO file(id, parent) VALUES (1, 1)",
            "DELETE FROM parent WHERE id = 1",
        ),
        (
            "DELETE FROM parent WHERE id = 1",
            "INSERT INTO file(id, parent) VALUES (1, 1)",
        ),
        ("DELETE FROM log WHERE id = 0", "DELETE FROM log"),
        (
            "INSERT INTO file(id) VALUES (1)",
            "CREATE INDEX i ON file(parent)",
        ),
        ("INSERT INTO log VALUES (2)", "DROP TABLE log"),
    ] {
        let [first, second] = [11, 12].map(format_large_insert);
        run_schedule(
            TABLES,
            &format!(
                "
            a: BEGIN;; {locking_statement}
            b: BEGIN;; INSERT INTO log VALUES (1)
            a: {first} -> waits
            b: {second}
            b: {write} -> 40P01
            a:
            a: COMMIT"
            ),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn schema_change_waits_only_for_the_writers_of_its_tables() {
    run_schedule(
        TABLES,
        "
        a: BEGIN;; INSERT INTO log VALUES (1)
        b: CREATE TABLE added(x);; BEGIN;; ALTER TABLE file ADD COLUMN extra INT;; COMMIT
        b: BEGIN;; CREATE INDEX i ON log(id DESC) -> waits
        c: INSERT INTO added VALUES (1)
        a: INSERT INTO log VALUES (2);; COMMIT
        b:
        b: COMMIT;; SELECT id FROM log ORDER BY id -> 0,1,2",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn vacuum_and_a_new_foreign_key_wait_for_a_writer() {
    for change in ["VACUUM", "CREATE TABLE child(id INT REFERENCES log)"] {
        run_schedule(
            TABLES,
            &format!(
                "
            a: BEGIN;; DELETE FROM log WHERE id = 0
            b: {change} -> waits
            a: COMMIT
            b:"
            ),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn overtaken_transaction_neither_locks_nor_commits() {
    run_schedule(
        TABLES,
        "
        a: BEGIN;; INSERT INTO log VALUES (1)
        b: BEGIN;; INSERT INTO log VALUES (2)
        c: BEGIN;; CREATE TABLE added(x);; DELETE FROM parent WHERE id = 1
        a: DELETE FROM parent RETURNING id -> waits
        b: COMMIT -> waits
        c: COMMIT
        a: -> 2 / 40001 / 2
        b:",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn savepoints_span_the_start_of_page_writes() {
    run_schedule(TABLES, "
        a: CREATE TEMP TABLE note(id INT)
        a: BEGIN;; INSERT INTO log VALUES (1);; INSERT INTO note VALUES (1);; SAVEPOINT early
        a: INSERT INTO log VALUES (2);; CREATE UNIQUE INDEX i ON log(id % 10);; SAVEPOINT late
        a: INSERT INTO log VALUES (3);; INSERT INTO note VALUES (3);; DROP INDEX i;; ROLLBACK TO late
        a: INSERT INTO log VALUES (12) -> 23505
        a: ROLLBACK TO late;; SELECT id FROM log ORDER BY id;; SELECT id FROM note -> 0,1,2,1
        a: ROLLBACK TO early;; INSERT INTO log VALUES (11);; COMMIT
        a: SELECT id FROM log;; SELECT id FROM note -> 0,1,11,1").await;
}

#[tokio::test]
async fn interrupted_write_keeps_the_pages_and_temp_rows_before_its_savepoint() {
    for table in ["log", "note"] {
        let [mut client] = Fixture::create(TABLES).await.connect();
        client.query("BEGIN;; CREATE TABLE added AS SELECT 7 AS id;; CREATE TEMP TABLE note AS SELECT 8 AS id;; SAVEPOINT s").await;
        client.timeouts.statement_ms = 20;
        let sql = format!(
            "INSERT INTO {table} SELECT i FROM {} WHERE i < 500",
            format_series(1 << 40)
        );
        (client.expect_error(&sql, tenure_protocol::SqlState::QUERY_CANCELED)).await;
        client.timeouts.statement_ms = 0;
        let sql =
            "ROLLBACK TO s;; COMMIT;; SELECT * FROM added, note, log;; PRAGMA integrity_check";
        assert_eq!(client.query(sql).await, ["7|8|0", "ok"]);
    }
}

#[tokio::test(start_paused = true)]
async fn schema_change_that_fails_in_a_wait_leaves_no_private_pages() {
    run_schedule(
        TABLES,
        "
        a: BEGIN;; INSERT INTO parent VALUES (3);; SAVEPOINT s;; INSERT INTO log VALUES (1)
        b: BEGIN;; INSERT INTO file(id) VALUES (1)
        b: INSERT INTO parent VALUES (3) -> waits
        a: CREATE INDEX file_parent ON file(parent) -> 40P01
        a: ROLLBACK TO s;; SELECT id FROM log -> 0
        a: ROLLBACK
        b:
        b: COMMIT",
    )
    .await;
}

/// Only a deadlock lets `a` pass `c` in the queue of the database, and then overtake `b`.
#[tokio::test(start_paused = true)]
async fn schema_change_that_passes_the_database_queue_still_waits_for_its_table() {
    run_schedule(
        TABLES,
        "
        a: BEGIN;; SELECT pg_try_advisory_xact_lock(1) -> t
        d: BEGIN;; INSERT INTO log VALUES (1)
        c: BEGIN IMMEDIATE -> waits
        b: BEGIN;; INSERT INTO file(id) VALUES (1)
        d: COMMIT
        b: SELECT pg_advisory_xact_lock(1) -> waits
        a: CREATE INDEX file_parent ON file(parent) -> 40P01
        b: ->
        b: COMMIT
        c:
        c: COMMIT",
    )
    .await;
}
