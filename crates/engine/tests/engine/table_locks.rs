//! `LOCK TABLE` and schema changes beside statements that lock no row.

use std::time::Duration;

use tenure_protocol::{ClusterVersion, IsolationLevel, SqlState};

use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE item(id int PRIMARY KEY, price int);; CREATE INDEX ON item(price);;
    INSERT INTO item VALUES (1, 10);; CREATE TABLE note(x int);;
    CREATE FUNCTION remove_item() RETURNS int LANGUAGE sql AS 'DELETE FROM item WHERE id = 2 RETURNING id';;
    CREATE FUNCTION lock_item() RETURNS int LANGUAGE sql AS 'SELECT id FROM item WHERE id = 2 FOR SHARE';;
    CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE sql AS 'SELECT price FROM item'";
/// Each returns 2 if the table has that row.
const STATEMENTS: [&str; 8] = [
    "UPDATE item SET price = 0 WHERE id = 2 RETURNING id",
    "UPDATE item SET id = id WHERE price > 10 RETURNING id",
    "DELETE FROM item WHERE price = 20 RETURNING id",
    "WITH removed AS (DELETE FROM item WHERE id = 2 RETURNING id) SELECT id FROM removed",
    "SELECT id FROM item WHERE id = 2 FOR UPDATE",
    "SELECT id FROM item WHERE id = 2 FOR KEY SHARE SKIP LOCKED",
    "SELECT remove_item()",
    "SELECT lock_item()",
];
const EXCLUSIVE_CHANGES: [&str; 5] = [
    "BEGIN;; LOCK TABLE item;; UPDATE item SET price = price * 100;; COMMIT",
    "BEGIN;; LOCK TABLE item;; CREATE TABLE extra(x int);; UPDATE item SET price = price * 100;; COMMIT",
    "ALTER TABLE item ALTER price TYPE bigint USING price * 100",
    "ALTER TABLE item ALTER price TYPE int USING price * 100",
    "BEGIN;; TRUNCATE item;; INSERT INTO item VALUES (1, 1000);; COMMIT",
];

#[tokio::test(start_paused = true)]
async fn statement_waits_for_a_table_lock_before_it_searches_rows() {
    for sql in STATEMENTS {
        let script = format!(
            "a: BEGIN;; LOCK TABLE item IN EXCLUSIVE MODE;; INSERT INTO item VALUES (2, 20)
            b: {sql} -> waits
            a: COMMIT
            b: -> 2"
        );
        run_schedule(SCHEMA, &script).await;
    }
}

#[tokio::test]
async fn statement_that_finds_no_row_keeps_its_table_locked() {
    for sql in STATEMENTS {
        let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
        client.query(&format!("BEGIN;; {sql}")).await;
        let lock = "BEGIN;; LOCK TABLE item IN EXCLUSIVE MODE NOWAIT";
        other.expect_error(lock, SqlState::LOCK_NOT_AVAILABLE).await;
    }
}

async fn start_reader(fixture: &Fixture, read: &str) -> [Client; 2] {
    let [mut reader, other] = fixture.connect();
    reader.state.isolation.database = IsolationLevel::ReadCommitted;
    reader.query(&format!("BEGIN;; {read}")).await;
    [reader, other]
}

#[tokio::test]
async fn reader_cannot_overwrite_an_exclusive_change() {
    for read in [
        "SELECT * FROM item",
        "SELECT max(price) FROM item",
        "SELECT get_price()",
    ] {
        for change in EXCLUSIVE_CHANGES {
            let [mut reader, mut other] = start_reader(&Fixture::create(SCHEMA).await, read).await;
            other.query(change).await;
            let result = reader.try_query("UPDATE item SET price = 11").await;
            assert_eq!(
                result.map_err(|it| it.state),
                Err(SqlState::SERIALIZATION_FAILURE),
                "{read}; {change}"
            );
        }
    }
}

#[tokio::test]
async fn reader_writes_beside_a_change_that_it_cannot_overwrite() {
    let (read, write) = ("SELECT * FROM item", "UPDATE item SET price = 11");
    let mut cases = vec![
        (read, "UPDATE item SET price = 0", write),
        (
            read,
            "BEGIN;; LOCK TABLE item IN EXCLUSIVE MODE;; UPDATE item SET price = 0;; COMMIT",
            write,
        ),
        (
            read,
            "BEGIN;; LOCK TABLE item;; INSERT INTO item VALUES (2, 20);; COMMIT",
            write,
        ),
        (
            read,
            "BEGIN;; CREATE TABLE extra(x int);; UPDATE item SET price = 0;; COMMIT",
            write,
        ),
        (read, "ALTER TABLE item ADD name text", write),
        (
            read,
            "ALTER TABLE item ADD size int NOT NULL DEFAULT 0",
            write,
        ),
        (read, "CREATE INDEX ON item(price, id)", write),
    ];
    for change in EXCLUSIVE_CHANGES {
        cases.push((
            "SELECT * FROM note",
            change,
            "SELECT * FROM item;; UPDATE item SET price = 11",
        ));
        cases.push((read, change, "INSERT INTO note VALUES (1)"));
    }
    for (read, change, write) in cases {
        let [mut reader, mut other] = start_reader(&Fixture::create(SCHEMA).await, read).await;
        other.query(change).await;
        let result = reader.try_query(&format!("{write};; COMMIT")).await;
        assert!(result.is_ok(), "{read}; {change}; {write}: {result:?}");
    }
}

/// The second writes pages.
const WRITE_PREFIXES: [&str; 2] = ["", "CREATE TABLE own(x int);;"];

#[tokio::test]
async fn only_a_write_of_an_existing_row_can_overwrite_an_exclusive_change() {
    for change in EXCLUSIVE_CHANGES {
        for prefix in WRITE_PREFIXES {
            for (write, expected) in [
                ("INSERT INTO item VALUES (2, 20)", "ok"),
                (
                    "INSERT INTO item VALUES (1, 20) ON CONFLICT DO NOTHING",
                    "ok",
                ),
                (
                    "INSERT INTO item VALUES (2, 20) ON CONFLICT (id) DO UPDATE SET price = 0",
                    "ok",
                ),
                ("UPDATE item SET price = 0 WHERE id = 2", "ok"),
                (
                    "INSERT INTO item VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET price = 0",
                    "40001",
                ),
                ("UPDATE item SET price = 0 WHERE id = 1", "40001"),
                ("UPDATE item SET id = 2", "40001"),
                ("DELETE FROM item WHERE id = 1", "40001"),
            ] {
                let fixture = Fixture::create(SCHEMA).await;
                let [mut reader, mut other] = start_reader(&fixture, "TABLE item").await;
                other.query(change).await;
                let sql = format!("{prefix} {write};; COMMIT");
                assert_eq!(
                    reader.query_outcome(&sql).await,
                    expected,
                    "{change}; {sql}"
                );
            }
        }
        let fixture = Fixture::create(SCHEMA).await;
        let [mut reader, mut other] = start_reader(&fixture, "TABLE item").await;
        other.query(change).await;
        let sql =
            "INSERT INTO item VALUES (2, 20);; UPDATE item SET price = 0 WHERE id = 2;; COMMIT";
        assert_eq!(reader.query_outcome(sql).await, "ok", "{change}");
    }
}

/// Returns the outcome of an update by a reader that moves twice. `change` precedes the move at `change_index`.
async fn update_after_moves(version: u16, read: &str, change: &str, change_index: usize) -> String {
    let fixture = Fixture::create(SCHEMA).await;
    (fixture.storage.cluster_version).set(Some(ClusterVersion(version)));
    let [mut reader, mut other] = start_reader(&fixture, read).await;
    for index in 0..3 {
        if index == change_index {
            other.query(change).await;
        }
        if index < 2 {
            hand_off(&fixture, [&mut reader, &mut other]);
        }
    }
    reader.query_outcome("UPDATE item SET price = 11").await
}

#[tokio::test]
async fn moved_reader_cannot_overwrite_an_exclusive_change() {
    for version in [6, 7] {
        for change in EXCLUSIVE_CHANGES {
            for index in 0..3 {
                let outcome = update_after_moves(version, "TABLE item", change, index).await;
                assert_eq!(outcome, "40001", "{version}, {index}: {change}");
            }
        }
    }
}

#[tokio::test]
async fn moved_reader_writes_beside_a_change_that_it_cannot_overwrite() {
    let other_change =
        "BEGIN;; INSERT INTO note VALUES (1);; LOCK TABLE note;; UPDATE note SET x = 2;; COMMIT";
    for index in 0..3 {
        for (version, read, change) in [
            (7, "TABLE item", "UPDATE item SET price = 0"),
            (6, "TABLE item", other_change),
            (6, "TABLE item", "UPDATE item SET price = 0"),
            (6, "TABLE note", EXCLUSIVE_CHANGES[0]),
        ] {
            let outcome = update_after_moves(version, read, change, index).await;
            assert_eq!(outcome, "ok", "{version}, {index}: {read}; {change}");
        }
    }
}

#[tokio::test]
async fn page_write_to_a_table_without_rowids_cannot_overwrite_an_exclusive_change() {
    let schema = "CREATE TABLE item(id text PRIMARY KEY, price int) WITHOUT ROWID;; INSERT INTO item VALUES ('a', 1)";
    for (write, expected) in [
        ("INSERT INTO item VALUES ('b', 1)", "ok"),
        ("UPDATE item SET price = 2", "40001"),
    ] {
        let fixture = Fixture::create(schema).await;
        let [mut reader, mut other] = start_reader(&fixture, "TABLE item").await;
        other.query(EXCLUSIVE_CHANGES[0]).await;
        let sql = format!("{} {write}", WRITE_PREFIXES[1]);
        assert_eq!(reader.query_outcome(&sql).await, expected, "{write}");
    }
}

#[tokio::test(start_paused = true)]
async fn routine_runs_again_instead_of_overwriting_an_exclusive_change() {
    let routine = "DO $$ DECLARE old_price int := (SELECT price FROM item); BEGIN
        PERFORM pg_sleep(10); UPDATE item SET price = old_price + 1; END $$";
    for change in EXCLUSIVE_CHANGES {
        for sql in [routine, &format!("BEGIN;; {routine};; COMMIT")] {
            let [mut reader, mut other] = Fixture::create(SCHEMA).await.connect();
            reader.state.isolation.database = IsolationLevel::ReadCommitted;
            let run_change = async {
                tokio::time::sleep(Duration::from_secs(5)).await;
                other.query(change).await;
            };
            tokio::join!(reader.query(sql), run_change);
            assert_eq!(
                other.query("SELECT price FROM item").await,
                ["1001"],
                "{change}; {sql}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn routine_that_has_waited_for_an_exclusive_change_gets_no_conflict() {
    for (change, lock) in [
        (
            "ALTER TABLE item ADD note text;; UPDATE item SET price = 100",
            "",
        ),
        ("TRUNCATE item;; INSERT INTO item VALUES (1, 100)", ""),
        ("LOCK item;; UPDATE item SET price = 100", "LOCK item;"),
    ] {
        let routine = format!(
            "DO $$ BEGIN PERFORM count(*) FROM item; {lock} UPDATE item SET price = price + 1; END $$"
        );
        for sql in [&routine, &format!("BEGIN;; {routine};; COMMIT")] {
            let [mut caller, mut migrator] = Fixture::create(SCHEMA).await.connect();
            caller.state.isolation.database = IsolationLevel::ReadCommitted;
            migrator.query(&format!("BEGIN;; {change}")).await;
            let commit_change = async {
                tokio::time::sleep(Duration::from_secs(5)).await;
                migrator.query("COMMIT").await;
            };
            let (outcome, ()) = tokio::join!(caller.query_outcome(sql), commit_change);
            assert_eq!(outcome, "ok", "{change}; {sql}");
            assert_eq!(caller.query("SELECT price FROM item").await, ["101"]);
        }
    }
}
