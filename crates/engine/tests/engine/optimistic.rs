//! Transactions that write without the write lock, and their validation.

use std::pin::pin;

use tenure_engine::DatabaseConfig;
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE account(id INTEGER PRIMARY KEY, value INTEGER CHECK (value >= 0));;\
                      INSERT INTO account VALUES (1, 10), (2, 20), (3, 30);;\
                      CREATE TABLE event(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT UNIQUE);;\
                      CREATE TABLE file(id INTEGER PRIMARY KEY, data BLOB)";
pub const INCREMENT: &str = "UPDATE account SET value = value + 1 WHERE id = 1";
pub const SELECT_FIRST: &str = "SELECT value FROM account WHERE id = 1";
const CONFLICT: SqlState = SqlState::SERIALIZATION_FAILURE;

pub async fn create_fixture(concurrency_control: ConcurrencyControl) -> Fixture {
    let config = DatabaseConfig {
        concurrency_control,
        ..DatabaseConfig::default()
    };
    Fixture::create_with_config(config, SCHEMA).await
}

#[tokio::test]
async fn inserts_commit_in_any_order_and_increments_queue() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut first, mut second, mut other] = fixture.connect();
    for (client, body) in [(&mut first, "a"), (&mut second, "b")] {
        client
            .query(&format!(
                "BEGIN;; INSERT INTO event(body) VALUES ('{body}')"
            ))
            .await;
        assert!(fixture.database.is_writing(client.id));
    }
    other.query(INCREMENT).await;
    second.query(INCREMENT).await;
    {
        let mut write = pin!(first.query(INCREMENT));
        assert_blocked(write.as_mut()).await;
        second.query("COMMIT").await;
        write.await;
    }
    assert_eq!(
        first.query("COMMIT;; SELECT last_insert_rowid()").await,
        ["1"]
    );
    assert!(!fixture.database.is_writing(first.id));
    let sql = format!("{SELECT_FIRST};; SELECT * FROM event");
    assert_eq!(other.query(&sql).await, ["13", "1|a", "2|b"]);
}

#[tokio::test]
async fn commit_after_another_one_runs_no_statement_again() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let restart_count = fixture.database.get_statistics().restart_count;
    client
        .query("BEGIN;; INSERT INTO file VALUES (4, zeroblob(400000))")
        .await;
    assert!(!fixture.database.holds_write_lock(client.id));
    other.query("INSERT INTO event VALUES (1, 'a')").await;
    client.query("COMMIT").await;
    assert_eq!(
        fixture.database.get_statistics().restart_count,
        restart_count
    );
    let [mut reader] = fixture.reopen(1000).connect();
    let sql = "SELECT length(data) FROM file WHERE id = 4;; SELECT body FROM event;; PRAGMA integrity_check";
    assert_eq!(reader.query(sql).await, ["400000", "a", "ok"]);
}

#[tokio::test]
async fn change_of_any_unlocked_read_fails_the_commit() {
    let rolled_back_read = format!("SAVEPOINT s;; {SELECT_FIRST};; ROLLBACK TO s");
    let rolled_back_write = format!("SAVEPOINT s;; {INCREMENT} RETURNING value;; ROLLBACK TO s");
    let rolled_back_claim =
        format!("SAVEPOINT s;; {SELECT_FIRST} FOR UPDATE SKIP LOCKED;; ROLLBACK TO s");
    for (sql, concurrent_sql) in [
        (
            "UPDATE account SET value = 0 WHERE id = 4",
            "INSERT INTO account VALUES (4, 1)",
        ),
        (SELECT_FIRST, INCREMENT),
        (&rolled_back_read, INCREMENT),
        (
            "SAVEPOINT s;; INSERT INTO account VALUES (4, 0);; ROLLBACK TO s",
            "INSERT INTO account VALUES (4, 1)",
        ),
        (&rolled_back_write, INCREMENT),
        (&rolled_back_claim, INCREMENT),
        (
            "SAVEPOINT s;; INSERT INTO account VALUES (1, 0)",
            "DELETE FROM account WHERE id = 1",
        ),
    ] {
        let [mut client, mut other] = create_fixture(ConcurrencyControl::Optimistic)
            .await
            .connect();
        if client.try_query(&format!("BEGIN;; {sql}")).await.is_err() {
            client.query("ROLLBACK TO s").await;
        }
        client
            .query("UPDATE account SET value = 0 WHERE id = 3")
            .await;
        other.query(concurrent_sql).await;
        client.expect_error("COMMIT", CONFLICT).await;
        assert_eq!(client.state.transaction, None, "{sql}");
        assert_eq!(
            other.query("SELECT value FROM account WHERE id = 3").await,
            ["30"]
        );
    }
}

#[tokio::test]
async fn second_write_of_a_key_waits_and_then_sees_the_first() {
    for (sql, expected) in [
        (
            "INSERT INTO event(body) VALUES ('a')",
            Err(SqlState::UNIQUE_VIOLATION),
        ),
        (
            "UPDATE account SET value = value - 10 WHERE id = 1",
            Err(SqlState::CHECK_VIOLATION),
        ),
        (
            "DELETE FROM account WHERE id = 1 RETURNING id",
            Ok(Vec::new()),
        ),
    ] {
        let [mut first, mut second] = create_fixture(ConcurrencyControl::Optimistic)
            .await
            .connect();
        let sql = format!("BEGIN;; {sql}");
        first.query(&sql).await;
        let mut write = pin!(second.try_query(&sql));
        assert_blocked(write.as_mut()).await;
        first.query("COMMIT").await;
        assert_eq!(write.await.map_err(|error| error.state), expected);
    }
}

#[tokio::test]
async fn change_to_another_row_of_the_page_is_no_conflict() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client.query(&format!("BEGIN;; {SELECT_FIRST}")).await;
    other
        .query("UPDATE account SET value = 0 WHERE id = 2")
        .await;
    client.query(INCREMENT).await;
    other
        .query("UPDATE account SET value = 0 WHERE id = 3")
        .await;
    assert_eq!(
        client.query("COMMIT;; SELECT value FROM account").await,
        ["11", "0", "0"]
    );
}

#[tokio::test]
async fn commit_stores_the_time_and_the_random_values_that_were_shown() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Optimistic)
        .await
        .connect();
    let values = "random() || hex(randomblob(9)) || gen_random_uuid() || now() || strftime('%f')";
    let sql = format!("BEGIN;; INSERT INTO event(body) VALUES ({values}) RETURNING body");
    let expected = client.query(&sql).await;
    tokio::time::sleep(std::time::Duration::from_millis(3)).await;
    other.query("INSERT INTO event VALUES (-1, 'a')").await;
    assert_eq!(
        client
            .query("COMMIT;; SELECT body FROM event WHERE id >= 0")
            .await,
        expected
    );
}

#[tokio::test]
async fn fetched_rows_of_a_cursor_are_validated() {
    let limit = RowLimit {
        cursor: CursorId(1),
        row_count: 1,
    };
    for (changed_id, is_conflict) in [(2, true), (3, false), (4, false)] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        let open = Step::Execute(Execution {
            row_limit: Some(limit),
            ..create_execution("SELECT value FROM account")
        });
        client.query("BEGIN").await;
        let reply = client
            .send_steps(vec![open, Step::Fetch(limit)])
            .await
            .reply;
        assert_eq!(decode_rows(&reply.outputs), ["10", "20"]);
        other
            .query(&format!(
                "UPDATE account SET value = 0 WHERE id = {changed_id}"
            ))
            .await;
        other.query("INSERT INTO file VALUES (1, NULL)").await;
        if is_conflict {
            client.expect_error(INCREMENT, CONFLICT).await;
            continue;
        }
        client.query(INCREMENT).await;
        let reply = client
            .send_steps(vec![Step::Fetch(limit), Step::Commit])
            .await
            .reply;
        assert_eq!(
            (
                decode_rows(&reply.outputs),
                reply.error.map(|error| error.state)
            ),
            if changed_id == 3 {
                (Vec::new(), Some(CONFLICT))
            } else {
                (vec!["30".into()], None)
            }
        );
    }
}

#[tokio::test]
async fn writers_of_a_row_wait_for_the_transaction_that_has_returned_it() {
    let returning = format!("{INCREMENT} RETURNING value");
    for (sql, expected_rows) in [
        (format!("BEGIN;; {returning}"), &["12"][..]),
        (format!("BEGIN;; {INCREMENT};; {SELECT_FIRST}"), &["12"]),
        (returning.clone(), &["12"]),
        (format!("BEGIN;; {INCREMENT}"), &[]),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut holder, mut waiter, mut other] = fixture.connect();
        assert_eq!(holder.query(&format!("BEGIN;; {returning}")).await, ["11"]);
        {
            let mut write = pin!(waiter.query(&sql));
            assert_blocked(write.as_mut()).await;
            other
                .query("UPDATE account SET value = 0 WHERE id = 2")
                .await;
            holder.query("COMMIT").await;
            assert_eq!(write.await, expected_rows, "{sql}");
        }
        assert_eq!(
            waiter.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
            ["12"]
        );
    }
}

#[tokio::test]
async fn deadlock_on_rows_fails_one_transaction() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut first, mut second] = fixture.connect();
    let [update_1, update_2] = [1, 2]
        .map(|id| format!("UPDATE account SET value = value + 1 WHERE id = {id} RETURNING value"));
    first.query(&format!("BEGIN;; {update_1}")).await;
    second.query(&format!("BEGIN;; {update_2}")).await;
    let sql = format!("{update_2};; COMMIT");
    let mut write = pin!(first.query(&sql));
    assert_blocked(write.as_mut()).await;
    second
        .expect_error(&update_1, SqlState::DEADLOCK_DETECTED)
        .await;
    assert_eq!(write.await, ["21"]);
    assert_eq!(
        second.query("SELECT value FROM account").await,
        ["11", "21", "30"]
    );
}

#[tokio::test]
async fn canceled_wait_for_a_row_leaves_no_effect() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut waiter] = fixture.connect();
    let (returning, id) = (format!("{INCREMENT} RETURNING value"), waiter.id);
    holder.query(&format!("BEGIN;; {returning}")).await;
    waiter
        .query("BEGIN;; UPDATE account SET value = 0 WHERE id = 2;; SAVEPOINT s")
        .await;
    {
        let mut write = pin!(waiter.expect_error(&returning, SqlState::QUERY_CANCELED));
        assert_blocked(write.as_mut()).await;
        fixture.database.cancel(id);
        write.await;
    }
    waiter.query("ROLLBACK TO s;; COMMIT").await;
    assert_eq!(
        holder.query("COMMIT;; SELECT value FROM account").await,
        ["11", "0", "30"]
    );
}

#[tokio::test]
async fn statement_sees_a_row_that_was_committed_after_the_first_write() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    other
        .query("CREATE TABLE note(account REFERENCES account)")
        .await;
    client.query(&format!("BEGIN;; {INCREMENT}")).await;
    other.query("INSERT INTO account VALUES (4, 40)").await;
    client.query("INSERT INTO note VALUES (4)").await;
    other.query("INSERT INTO account VALUES (5, 50)").await;
    let sql = "DELETE FROM account WHERE id = 5;; SELECT changes()";
    assert_eq!(client.query(sql).await, ["1"]);
    client.query("COMMIT").await;
}

#[tokio::test]
async fn abort_discards_private_writes_and_releases_rows() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let returning = format!("{INCREMENT} RETURNING value");
    client.query(&format!("BEGIN;; {returning}")).await;
    fixture.database.abort_transaction(client.id);
    assert_eq!(other.query(&returning).await, ["11"]);
    client.expect_error("COMMIT", CONFLICT).await;
    assert_eq!(other.query(SELECT_FIRST).await, ["11"]);
}

/// Virtual tables keep pending writes and caches in the connection.
#[tokio::test]
async fn concurrent_writes_to_virtual_tables_are_all_kept() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut first, mut second, mut other] = fixture.connect();
    other.query("CREATE VIRTUAL TABLE text USING fts5(body);; CREATE VIRTUAL TABLE area USING rtree(id, low, high)").await;
    let insert = "INSERT INTO text VALUES ('some words');; INSERT INTO area VALUES (NULL, 1, 2)";
    for _ in 0..10 {
        first.query(&format!("BEGIN;; {insert}")).await;
        let write = async {
            second.query(&format!("BEGIN;; {insert}")).await;
            second.query("COMMIT").await
        };
        tokio::join!(write, first.query("COMMIT"));
    }
    let sql = "SELECT count(*) FROM text('words');; SELECT count(*) FROM area WHERE low < 5;; PRAGMA integrity_check";
    assert_eq!(other.query(sql).await, ["20", "20", "ok"]);
}

#[tokio::test]
async fn many_transactions_fit_in_little_memory() {
    let limits = tenure_engine::Limits {
        max_memory_bytes: 4 << 20,
        ..Default::default()
    };
    // A session that yields while it compiles keeps a connection in any mode.
    let config = DatabaseConfig {
        limits,
        time_slice: std::time::Duration::MAX,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create_with_config(config, SCHEMA).await;
    let mut clients: [_; 200] = fixture.connect();
    let writes = clients.iter_mut().map(async |client| {
        client.query(&format!("BEGIN;; {INCREMENT}")).await;
        tokio::task::yield_now().await;
        client.query("COMMIT").await;
    });
    futures::future::join_all(writes).await;
    assert_eq!(clients[0].query(SELECT_FIRST).await, ["210"]);
}

#[tokio::test]
async fn returned_row_waits_for_the_holder_of_the_write_lock() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut client] = fixture.connect();
    holder
        .query(&format!("BEGIN IMMEDIATE;; {INCREMENT}"))
        .await;
    let sql = format!("BEGIN;; {INCREMENT} RETURNING value");
    {
        let mut write = pin!(client.query(&sql));
        assert_blocked(write.as_mut()).await;
        holder.query("COMMIT").await;
        assert_eq!(write.await, ["12"]);
    }
    assert!(!fixture.database.holds_write_lock(client.id));
    client.query("COMMIT").await;
}

#[tokio::test]
async fn rowid_that_a_rollback_has_freed_is_no_read() {
    for columns in ["x", "id INTEGER PRIMARY KEY, x"] {
        let schema = format!("CREATE TABLE t({columns});; CREATE TABLE u(x)");
        let [mut client, mut other] = Fixture::create(&schema).await.connect();
        let insert = "INSERT INTO t(x) VALUES (1)";
        client
            .query(&format!(
                "BEGIN;; INSERT INTO u VALUES (1);; SAVEPOINT s;; {insert};; ROLLBACK TO s"
            ))
            .await;
        other.query(insert).await;
        client.query("COMMIT").await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_increment_does_not_fail_an_undone_increment() {
    for end in [
        "ROLLBACK TO s",
        "INSERT INTO account VALUES (2, 0) -> 23505",
    ] {
        let script = format!(
            "
            a: BEGIN;; UPDATE account SET value = 0 WHERE id = 3;; SAVEPOINT s;; {INCREMENT}
            a: {end}
            b: {INCREMENT} -> ok / ok / waits
            a: ROLLBACK TO s;; COMMIT
            b: -> skip / skip / ok
            b: SELECT value FROM account -> 11,20,0"
        );
        run_schedule(SCHEMA, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn undone_increment_stays_locked_after_a_rollback_to_an_outer_savepoint() {
    let script = format!(
        "
        a: BEGIN;; UPDATE account SET value = 0 WHERE id = 3;; SAVEPOINT s;; SAVEPOINT t;; {INCREMENT};; ROLLBACK TO t
        a: ROLLBACK TO s
        b: {INCREMENT} -> ok / ok / waits
        a: COMMIT
        b: -> skip / skip / ok
        b: SELECT value FROM account -> 11,20,0"
    );
    run_schedule(SCHEMA, &script).await;
}

#[tokio::test(start_paused = true)]
async fn unique_violation_depends_only_on_the_key_of_the_duplicate() {
    for options in ["", "WITHOUT ROWID"] {
        let schema = format!(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, value INTEGER) {options};; INSERT INTO t VALUES (1, 0)"
        );
        for (assignment, expected) in [("value = 1", "ok"), ("id = 3", "ok / ok / 40001")] {
            let script = format!(
                "
                a: BEGIN;; INSERT INTO t VALUES (2, 0);; SAVEPOINT s;; INSERT INTO t VALUES (1, 5) -> 23505
                b: UPDATE t SET {assignment} WHERE id = 1
                a: ROLLBACK TO s;; COMMIT -> {expected}"
            );
            run_schedule(&schema, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn undone_alter_table_counts_as_a_read_only_if_it_has_checked_rows() {
    for (change, expected) in [
        ("DROP COLUMN note", "ok"),
        ("ALTER COLUMN value SET NOT NULL", "ok / ok / 40001"),
        ("ALTER COLUMN value TYPE smallint", "ok / ok / 40001"),
        (
            "ADD COLUMN extra int CHECK (value IS NOT NULL)",
            "ok / ok / 40001",
        ),
    ] {
        let script = format!(
            "
            a: BEGIN;; INSERT INTO u VALUES (1)
            a: SAVEPOINT s;; ALTER TABLE t {change};; ROLLBACK TO s
            b: UPDATE t SET value = NULL
            a: COMMIT -> {expected}"
        );
        let schema = "CREATE TABLE t(value int, note text);; INSERT INTO t VALUES (1, '');; CREATE TABLE u(x)";
        run_schedule(schema, &script).await;
    }
}
