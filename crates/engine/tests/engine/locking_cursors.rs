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
async fn run_step(client: &mut Client, step: Step) -> String {
    (run_steps(client, vec![step]).await)
        .map_or_else(|error| error.state.to_string(), |rows| rows.join(" "))
}

async fn open_cursor(client: &mut Client, sql: &str, row_count: u32) -> String {
    client.query("BEGIN").await;
    run_step(client, create_opening(1, sql, row_count)).await
}

async fn fetch_rows(client: &mut Client, row_count: u32) -> String {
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

#[tokio::test]
#[should_panic(expected = "the row with the new key")]
async fn known_issue_fetch_follows_a_changed_primary_key() {
    let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    let sql = "SELECT * FROM job ORDER BY id FOR UPDATE";
    assert_eq!(open_cursor(&mut client, sql, 1).await, "1|1");
    other.query("UPDATE job SET id = 9 WHERE id = 2").await;
    let row = fetch_rows(&mut client, 1).await;
    assert_eq!(row, "9|2", "the row with the new key");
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
