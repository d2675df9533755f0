//! A cursor with a locking clause locks each row when it is fetched.

use std::pin::pin;

use tenure_protocol::statement::{CursorId, RowLimit, Step};
use tenure_protocol::{IsolationLevel, SqlState};

use crate::cursor_snapshots::{create_opening, declare_cursor, run_steps};
use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job(id INTEGER PRIMARY KEY, priority int);;\
    INSERT INTO job SELECT i, i FROM generate_series(1, 8) AS i;;\
    CREATE TABLE tag(name text PRIMARY KEY) WITHOUT ROWID;; INSERT INTO tag VALUES ('a'), ('b')";
const LIST_FREE_JOBS: &str = "SELECT id FROM job FOR UPDATE SKIP LOCKED";

/// Returns the rows, separated by spaces, or else the SQLSTATE.
pub async fn run_step(client: &mut Client, step: Step) -> String {
    (run_steps(client, vec![step]).await)
        .map_or_else(|error| error.state.to_string(), |rows| rows.join(" "))
}

async fn open_cursor(client: &mut Client, sql: &str, row_count: u32) -> String {
    client.query("BEGIN").await;
    run_step(client, create_opening(1, sql, row_count)).await
}

pub async fn fetch_rows(client: &mut Client, row_count: u32) -> String {
    run_step(
        client,
        Step::Fetch(RowLimit {
            cursor: CursorId(1),
            row_count,
        }),
    )
    .await
}

#[tokio::test]
async fn fetch_locks_only_its_rows_through_a_handoff() {
    for order in ["id", "priority", "id + random() / 2"] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut client, mut other] = fixture.connect();
        other
            .query("BEGIN;; SELECT id FROM job WHERE id IN (2, 4) FOR UPDATE")
            .await;
        let sql = format!("SELECT id FROM job ORDER BY {order} FOR UPDATE SKIP LOCKED");
        assert_eq!(open_cursor(&mut client, &sql, 2).await, "1 3");
        other
            .query("COMMIT;; DELETE FROM job WHERE id = 6;; BEGIN;; DELETE FROM job WHERE id = 5")
            .await;
        hand_off(&fixture, [&mut client, &mut other]);
        assert_eq!(fetch_rows(&mut client, 2).await, "4 7");
        assert_eq!(other.query(LIST_FREE_JOBS).await, ["2", "8"]);
        client.query("DELETE FROM job WHERE id = 7;; COMMIT").await;
    }
}

#[tokio::test]
async fn fetch_of_a_changed_row_follows_the_isolation_level() {
    for (level, expected) in [
        (IsolationLevel::ReadCommitted, "2|20 5|5 6|6"),
        (IsolationLevel::RepeatableRead, "40001"),
        (IsolationLevel::Serializable, "40001"),
    ] {
        for prefix in ["SELECT 1", "CREATE TEMP TABLE scratch(x)"] {
            let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
            client.query(prefix).await;
            client.state.isolation.database = level;
            let sql = "SELECT * FROM job WHERE priority > 0 ORDER BY id LIMIT 4 FOR UPDATE";
            assert_eq!(open_cursor(&mut client, sql, 1).await, "1|1");
            other
                .query("UPDATE job SET priority = 0 WHERE id = 3;; DELETE FROM job WHERE id = 4")
                .await;
            other
                .query("BEGIN;; UPDATE job SET priority = 20 WHERE id = 2")
                .await;
            let mut fetch = pin!(fetch_rows(&mut client, 9));
            assert_blocked(fetch.as_mut()).await;
            other.query("COMMIT").await;
            assert_eq!(fetch.await, expected, "{level:?}, {prefix}");
        }
    }
}

/// In the second table, the rowid is not the primary key.
const ITEM_TABLES: [&str; 4] = [
    "item(id INTEGER PRIMARY KEY, name text)",
    "item(id int, name text, PRIMARY KEY (id, name))",
    "item(id int PRIMARY KEY, name text) WITHOUT ROWID",
    "item(id int, name text, PRIMARY KEY (name DESC, id)) WITHOUT ROWID",
];
/// Changes of the rows `2|b 3|c`, each with what PostgreSQL's cursor then returns.
const KEY_CHANGES: [(&str, &str); 9] = [
    ("UPDATE item SET id = 9 WHERE id = 2", "9|b 3|c"),
    ("UPDATE item SET id = 99 WHERE id = 2", "3|c"),
    (
        "UPDATE item SET id = id WHERE id = 3;; UPDATE item SET id = 9, name = 'x' WHERE id = 2",
        "9|x 3|c",
    ),
    (
        "UPDATE item SET id = id + 5 WHERE id > 1;; UPDATE item SET id = 10 - id WHERE id > 1",
        "3|b 2|c",
    ),
    (
        "UPDATE item SET id = 9 WHERE id = 2;; INSERT INTO item VALUES (2, 'b')",
        "9|b 3|c",
    ),
    (
        "UPDATE item SET id = 9 WHERE id = 2;; DELETE FROM item WHERE id = 9;; INSERT INTO item VALUES (9, 'b')",
        "3|c",
    ),
    (
        "DELETE FROM item WHERE id = 3;; INSERT INTO item VALUES (9, 'c')",
        "2|b",
    ),
    (
        "DELETE FROM item WHERE id = 3;; INSERT INTO item VALUES (3, 'x')",
        "2|b",
    ),
    (
        "DELETE FROM item WHERE id = 2;; UPDATE item SET id = 2 WHERE id = 3",
        "2|c",
    ),
];

/// Returns a client whose cursor has fetched the first of three rows, and another client.
async fn open_item_cursor(table: &str, strength: &str) -> (Fixture, [Client; 2]) {
    let setup =
        format!("CREATE TABLE {table};; INSERT INTO item VALUES (1, 'a'), (2, 'b'), (3, 'c')");
    let fixture = Fixture::create(&setup).await;
    let [mut client, other] = fixture.connect();
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    let sql = format!("SELECT * FROM item WHERE id < 50 ORDER BY id FOR {strength}");
    assert_eq!(open_cursor(&mut client, &sql, 1).await, "1|a");
    (fixture, [client, other])
}

#[tokio::test]
async fn fetch_follows_a_changed_primary_key() {
    for table in ITEM_TABLES {
        for (change, expected) in KEY_CHANGES {
            for strength in ["UPDATE", "KEY SHARE", "SHARE SKIP LOCKED"] {
                let (fixture, [mut client, mut other]) = open_item_cursor(table, strength).await;
                other.query(change).await;
                hand_off(&fixture, [&mut client, &mut other]);
                assert_eq!(
                    fetch_rows(&mut client, 9).await,
                    expected,
                    "{table}: {change}"
                );
                assert_only_returned_rows_locked(&mut other, expected).await;
            }
        }
    }
}

/// As in PostgreSQL, a row that no longer has an `id` below 50 stays locked too.
async fn assert_only_returned_rows_locked(other: &mut Client, returned_rows: &str) {
    let sql = "SELECT * FROM item WHERE id BETWEEN 2 AND 49 ORDER BY id";
    let mut expected = other.query(sql).await;
    expected.retain(|row| !returned_rows.split(' ').any(|it| it == row));
    assert_eq!(
        other.query(&format!("{sql} FOR UPDATE SKIP LOCKED")).await,
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn waiting_fetch_follows_buffered_and_page_writes_that_have_moved() {
    let undone_change = "SAVEPOINT point;; UPDATE item SET id = 20 WHERE id = 2;;\
        DELETE FROM item WHERE id = 3;; ROLLBACK TO point";
    for table in ITEM_TABLES {
        for (change, expected) in KEY_CHANGES {
            for writes_pages in [false, true] {
                let (fixture, [mut client, mut other]) = open_item_cursor(table, "UPDATE").await;
                other.query("BEGIN").await;
                if writes_pages {
                    other.query("CREATE TABLE unrelated(x int)").await;
                }
                other.query(&format!("{undone_change};; {change}")).await;
                hand_off(&fixture, [&mut client, &mut other]);
                let mut fetch = pin!(fetch_rows(&mut client, 9));
                assert_blocked(fetch.as_mut()).await;
                other.query("COMMIT").await;
                assert_eq!(fetch.await, expected, "{table}, {writes_pages}: {change}");
                assert_only_returned_rows_locked(&mut other, expected).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fetch_ignores_page_writes_that_a_handler_has_undone() {
    let block = "DO $$ BEGIN
        UPDATE item SET id = 20 WHERE id = 2; DELETE FROM item WHERE id = 3; RAISE 'undo';
    EXCEPTION WHEN raise_exception THEN END $$";
    for table in ITEM_TABLES {
        for (change, expected) in KEY_CHANGES {
            let (_fixture, [mut client, mut other]) = open_item_cursor(table, "UPDATE").await;
            other
                .query(&format!(
                    "BEGIN;; CREATE TABLE unrelated(x int);; {block};; {change}"
                ))
                .await;
            let mut fetch = pin!(fetch_rows(&mut client, 9));
            assert_blocked(fetch.as_mut()).await;
            other.query("COMMIT").await;
            assert_eq!(fetch.await, expected, "{table}: {change}");
        }
    }
}

#[tokio::test]
async fn fetch_follows_cascades_and_updates_of_referenced_columns() {
    let setup = "CREATE TABLE parent(id INTEGER PRIMARY KEY, code int UNIQUE, peer int REFERENCES parent);;\
        CREATE TABLE child(id INTEGER PRIMARY KEY REFERENCES parent ON UPDATE CASCADE,\
            code int REFERENCES parent(code) ON UPDATE CASCADE);;\
        INSERT INTO parent(id, code) VALUES (1, 1), (2, 2), (3, 3);; INSERT INTO child SELECT id, code FROM parent";
    let [mut client, mut other] = Fixture::create(setup).await.connect();
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    let sql = "SELECT id, child.code FROM parent JOIN child USING (id) ORDER BY id FOR UPDATE";
    assert_eq!(open_cursor(&mut client, sql, 1).await, "1|1");
    other
        .query(
            "INSERT INTO parent(id) VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 9;;\
            UPDATE parent SET code = 7, peer = 3 WHERE id = 3",
        )
        .await;
    assert_eq!(fetch_rows(&mut client, 9).await, "9|2 3|7");
}

#[tokio::test]
async fn rechecked_row_keeps_its_join_partners_through_a_handoff() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    let sql =
        "SELECT priority || name FROM job, tag WHERE id > 6 ORDER BY id, name FOR UPDATE OF job";
    client.query("BEGIN").await;
    declare_cursor(&mut client, 1, sql).await.unwrap();
    other
        .query("UPDATE job SET priority = -id;; INSERT INTO job VALUES (9, 9)")
        .await;
    assert_eq!(
        run_step(&mut client, create_opening(1, sql, 1)).await,
        "-7a"
    );
    hand_off(&fixture, [&mut client, &mut other]);
    assert_eq!(fetch_rows(&mut client, 9).await, "-7b -8a -8b");
}

#[tokio::test]
async fn offset_locks_the_rows_that_it_skips() {
    let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
    let sql = "SELECT id FROM job ORDER BY priority DESC OFFSET 4 FOR SHARE NOWAIT";
    assert_eq!(open_cursor(&mut client, sql, 1).await, "4");
    assert_eq!(
        other.query(&format!("BEGIN;; {LIST_FREE_JOBS}")).await,
        ["1", "2", "3"]
    );
    assert_eq!(
        fetch_rows(&mut client, 1).await,
        SqlState::LOCK_NOT_AVAILABLE.as_str()
    );
}
