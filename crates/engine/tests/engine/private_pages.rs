//! A transaction needs no connection between its statements, and does no work that grows with them.

use std::time::Duration;

use futures::future::join_all;
use tenure_engine::DatabaseConfig;
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::hand_off;
use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::support::*;

pub const FIRST_ROW: RowLimit = RowLimit {
    cursor: CursorId(1),
    row_count: 1,
};

pub async fn open_cursor(client: &mut Client, sql: &str) -> Vec<String> {
    let open = Step::Execute(Execution {
        row_limit: Some(FIRST_ROW),
        ..create_execution(sql)
    });
    decode_rows(&client.send_steps(vec![open]).await.reply.outputs)
}

pub async fn fetch_row(client: &mut Client) -> Vec<String> {
    let reply = client.send_steps(vec![Step::Fetch(FIRST_ROW)]).await.reply;
    assert_eq!(reply.error, None);
    decode_rows(&reply.outputs)
}

#[tokio::test(start_paused = true)]
async fn burst_of_transactions_on_a_large_schema_shares_a_few_connections() {
    let create_table =
        |index| format!("CREATE TABLE t{index}(id INTEGER PRIMARY KEY, a INTEGER UNIQUE)");
    let schema = Vec::from_iter((0..500).map(create_table)).join(";;");
    // Every statement yields, so each would find all connections in use.
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(Fixture::create(&schema).await.storage, config);
    let mut clients: [_; 900] = fixture.connect();
    let transactions = clients.iter_mut().map(async |client| {
        let value = client.id.sequence;
        client
            .query(&format!(
                "BEGIN;; INSERT INTO t7(a) VALUES ({value});; SAVEPOINT s"
            ))
            .await;
        let rows = open_cursor(client, &format!("SELECT a FROM t7 WHERE a = {value}")).await;
        assert_eq!(rows, [value.to_string()]);
    });
    join_all(transactions).await;
    let statistics = fixture.database.get_statistics();
    assert!(statistics.memory_bytes < 16 << 20, "{statistics:?}");
    join_all(clients.iter_mut().map(|client| client.query("COMMIT"))).await;
    assert_eq!(clients[0].query("SELECT count(*) FROM t7").await, ["900"]);
    let statistics = fixture.database.get_statistics();
    assert!(statistics.idle_connection_count <= 4, "{statistics:?}");
}

#[tokio::test(start_paused = true)]
async fn long_transaction_beside_commits_runs_each_statement_once() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    other.timeouts.lock_ms = 1;
    let initial_count = fixture.database.get_statistics().restart_count;
    for read_sql in ["SELECT 1", SELECT_FIRST] {
        client.query("BEGIN").await;
        for _ in 0..500 {
            client.query(&format!("{INCREMENT};; {read_sql}")).await;
            other
                .query("UPDATE account SET value = value + 1 WHERE id = 2")
                .await;
            other.query("INSERT INTO event DEFAULT VALUES").await;
        }
        client.query("COMMIT").await;
        assert_eq!(
            fixture.database.get_statistics().restart_count,
            initial_count
        );
    }
    assert_eq!(client.query(SELECT_FIRST).await, ["1010"]);
}

#[tokio::test]
async fn deferred_foreign_key_is_checked_at_the_commit() {
    let schema = "CREATE TABLE parent(id INTEGER PRIMARY KEY);;\
        CREATE TABLE child(id INTEGER REFERENCES parent DEFERRABLE INITIALLY DEFERRED)";
    for (repair, expected_error) in [
        ("INSERT INTO parent VALUES (1), (2)", None),
        ("ROLLBACK TO s", None),
        (
            "INSERT INTO parent VALUES (1)",
            Some(SqlState::FOREIGN_KEY_VIOLATION),
        ),
        ("SELECT 1", Some(SqlState::FOREIGN_KEY_VIOLATION)),
    ] {
        let fixture = Fixture::create(schema).await;
        let [mut client] = fixture.connect();
        client.query("BEGIN;; INSERT INTO parent VALUES (3);; SAVEPOINT s;; INSERT INTO child VALUES (1), (2)").await;
        assert!(!fixture.database.holds_write_lock(client.id));
        fixture.database.release_memory();
        client.query(repair).await;
        let error = client.try_query("COMMIT").await.err();
        assert_eq!(error.map(|error| error.state), expected_error, "{repair}");
        assert!(client.query("PRAGMA foreign_key_check").await.is_empty());
    }
}

#[tokio::test]
async fn write_without_effect_does_not_fix_the_size_of_the_database() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("BEGIN;; DELETE FROM account WHERE id = 9")
        .await;
    other
        .query("INSERT INTO file VALUES (1, zeroblob(20000))")
        .await;
    let sql = "SELECT length(data) FROM file;; COMMIT;; PRAGMA integrity_check";
    assert_eq!(client.query(sql).await, ["20000", "ok"]);
}

#[tokio::test]
async fn cursor_without_a_connection_does_not_see_later_writes() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN;; UPDATE account SET value = 0 WHERE id = 2;; SAVEPOINT s")
        .await;
    assert_eq!(
        open_cursor(&mut client, "SELECT value FROM account").await,
        ["10"]
    );
    fixture.database.release_memory();
    client
        .expect_error("SELECT * FROM missing", SqlState::UNDEFINED_TABLE)
        .await;
    client.query("ROLLBACK TO s;; DELETE FROM account").await;
    assert_eq!(fetch_row(&mut client).await, ["0"]);
}

#[tokio::test]
async fn commit_validates_a_query_without_repeating_it() {
    let query = format!("SELECT sum(value) FROM account, {}", format_series(20_000));
    let insert = "INSERT INTO event DEFAULT VALUES";
    for (sql, concurrent_write, expected) in [
        (format!("{query};; {insert}"), insert, Ok(0)),
        (format!("{insert};; {query}"), insert, Ok(0)),
        (format!("{insert};; {INCREMENT};; {query}"), insert, Ok(0)),
        (
            format!("{query};; {insert}"),
            INCREMENT,
            Err(SqlState::SERIALIZATION_FAILURE),
        ),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        let initial_count = fixture.database.get_statistics().restart_count;
        client.query(&format!("BEGIN;; {sql}")).await;
        other.query(concurrent_write).await;
        let result = client
            .try_query("COMMIT")
            .await
            .map_err(|error| error.state);
        let restart_count = fixture.database.get_statistics().restart_count - initial_count;
        assert_eq!(result.map(|_| restart_count), expected, "{sql}");
    }
}

#[tokio::test]
async fn read_is_still_validated_after_the_snapshot_has_advanced() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let insert = "INSERT INTO event DEFAULT VALUES";
    client
        .query(&format!(
            "BEGIN;; SELECT sum(value) FROM account, {};; {insert}",
            format_series(20_000)
        ))
        .await;
    other.query(insert).await;
    assert_eq!(client.query("SELECT count(*) FROM event").await, ["2"]);
    other.query(INCREMENT).await;
    client
        .expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE)
        .await;
}

#[tokio::test(start_paused = true)]
async fn ending_deferral_does_not_forget_a_violated_foreign_key() {
    for (clause, start) in [
        ("DEFERRABLE INITIALLY DEFERRED", "BEGIN"),
        ("", "BEGIN;; PRAGMA defer_foreign_keys = ON"),
    ] {
        let fixture = Fixture::create(&format!(
            "CREATE TABLE p(id INTEGER PRIMARY KEY);; CREATE TABLE c(id INTEGER REFERENCES p {clause})"
        ))
        .await;
        let [mut client] = fixture.connect();
        let insert_orphan = format!("{start};; INSERT INTO c VALUES (1)");
        let end = "PRAGMA defer_foreign_keys = OFF;; COMMIT";
        client.query(&insert_orphan).await;
        (client.expect_error(end, SqlState::FOREIGN_KEY_VIOLATION)).await;
        (client.query(&format!(
            "{insert_orphan};; INSERT INTO p VALUES (1);; {end}"
        )))
        .await;
        assert_eq!(client.query("SELECT id FROM c").await, ["1"]);
    }
}

/// SQLite changes a page that it frees, and then does not write it. The larger table makes it spill.
#[tokio::test]
async fn pages_that_a_transaction_frees_are_unchanged_for_others() {
    for row_count in [1500, 40_000] {
        let fixture =
            Fixture::create("CREATE TABLE t(id INTEGER PRIMARY KEY, a INT, b TEXT)").await;
        let [mut writer, mut reader] = fixture.connect();
        let rows =
            format!("SELECT n, 1, hex(zeroblob(9)) FROM generate_series(1, {row_count}) g(n)");
        writer.query(&format!("INSERT INTO t {rows}")).await;
        let expected = [row_count.to_string()];
        for end in ["ROLLBACK", "COMMIT"] {
            reader.query("BEGIN READ ONLY").await;
            assert_eq!(reader.query("SELECT sum(a) FROM t").await, expected);
            for sql in ["BEGIN", "DELETE FROM t WHERE a = 1", end] {
                writer.query(sql).await;
            }
            let sql = "SELECT sum(a) FROM (SELECT a FROM t ORDER BY id DESC LIMIT 100000) s";
            assert_eq!(reader.query(sql).await, expected);
            reader.query("COMMIT").await;
        }
    }
}

/// SQLite does not journal a free page that it reuses, so a rollback leaves that buffer changed.
#[tokio::test]
async fn rolled_back_reuse_of_free_pages_is_invisible_to_an_older_snapshot() {
    let insert = |value| {
        format!(
            "INSERT INTO t SELECT n, {value}, hex(zeroblob(99)) FROM generate_series(1, 200) g(n)"
        )
    };
    let fixture = Fixture::create("CREATE TABLE t(id INTEGER PRIMARY KEY, a INT, b TEXT)").await;
    let [mut writer, mut reader] = fixture.connect();
    writer.query(&insert(1)).await;
    assert_eq!(
        reader.query("BEGIN READ ONLY;;SELECT sum(a) FROM t").await,
        ["200"]
    );
    for sql in ["DELETE FROM t", "BEGIN IMMEDIATE", &insert(2), "ROLLBACK"] {
        writer.query(sql).await;
    }
    assert_eq!(reader.query("SELECT sum(a) FROM t").await, ["200"]);
}

/// A gateway sends this for `DECLARE`, and runs the query at the first fetch or write.
async fn declare_cursor(client: &mut Client, sql: &str) {
    client.query("BEGIN").await;
    (client.send_steps(vec![
        Step::Execute(Execution {
            row_limit: Some(RowLimit {
                cursor: FIRST_ROW.cursor,
                row_count: 0,
            }),
            ..create_execution(sql)
        }),
        Step::CloseCursor(FIRST_ROW.cursor),
    ]))
    .await;
}

#[tokio::test]
async fn cursor_sees_no_commit_after_its_declaration() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let sql = "SELECT value FROM account";
    other.query(sql).await;
    declare_cursor(&mut client, sql).await;
    other.query(INCREMENT).await;
    assert_eq!(open_cursor(&mut client, sql).await, ["10"]);
}

#[tokio::test]
async fn cursor_returns_the_rows_of_its_declaration_until_it_reaches_a_changed_one() {
    for mode in [
        ConcurrencyControl::Hybrid,
        ConcurrencyControl::Optimistic,
        ConcurrencyControl::Lock,
    ] {
        for statement in [
            "DELETE FROM account WHERE id = 2",
            "SELECT 1 FROM account WHERE id = 2 FOR UPDATE",
            "CREATE TABLE t(x)",
        ] {
            for (changed_id, early_row_count) in [(1, 0), (3, 0), (3, 1), (4, 0), (4, 1)] {
                let fixture = create_fixture(mode).await;
                let [mut client, mut other] = fixture.connect();
                let (sql, mut rows, mut error) = ("SELECT value FROM account", Vec::new(), None);
                declare_cursor(&mut client, sql).await;
                let mut is_open = false;
                let mut create_fetch = |row_count| {
                    let limit = RowLimit {
                        row_count,
                        ..FIRST_ROW
                    };
                    match std::mem::replace(&mut is_open, true) {
                        true => Step::Fetch(limit),
                        false => Step::Execute(Execution {
                            row_limit: Some(limit),
                            ..create_execution(sql)
                        }),
                    }
                };
                while rows.len() < 3 && error.is_none() {
                    if rows.len() == early_row_count {
                        other.query("INSERT INTO file VALUES (1, NULL)").await;
                        other
                            .query(&format!(
                                "UPDATE account SET value = 0 WHERE id = {changed_id}"
                            ))
                            .await;
                        if statement.starts_with("DELETE") {
                            client.send_steps(vec![create_fetch(0)]).await;
                        }
                        client.query(statement).await;
                    }
                    hand_off(&fixture, [&mut client, &mut other]);
                    let step = create_fetch(1);
                    let reply = client.send_steps(vec![step]).await.reply;
                    rows.extend(decode_rows(&reply.outputs));
                    error = reply.error.map(|error| error.state);
                }
                assert_eq!(
                    rows,
                    ["10", "20", "30"][..changed_id - 1],
                    "{mode:?}: {statement}"
                );
                assert_eq!(
                    error,
                    (changed_id < 4).then_some(SqlState::SERIALIZATION_FAILURE)
                );
            }
        }
    }
}

#[tokio::test]
async fn query_by_key_does_not_move_the_snapshot_of_a_declared_cursor() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    let sql = "SELECT value FROM account";
    declare_cursor(&mut client, sql).await;
    other.query(INCREMENT).await;
    client.query("SELECT data FROM file WHERE id = 1").await;
    assert_eq!(open_cursor(&mut client, sql).await, ["10"]);
}

#[tokio::test(start_paused = true)]
async fn declaration_after_a_write_locks_its_rows() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    client.query("BEGIN;; DELETE FROM file WHERE id = 1").await;
    declare_cursor(&mut client, "SELECT value FROM account").await;
    other.timeouts.lock_ms = 1000;
    other
        .expect_error(INCREMENT, SqlState::LOCK_NOT_AVAILABLE)
        .await;
}

#[tokio::test(start_paused = true)]
async fn skip_locked_cursor_returns_the_rows_that_its_declaration_has_locked() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let sql = "SELECT value FROM account ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    declare_cursor(&mut client, sql).await;
    other.query("INSERT INTO account VALUES (0, 5)").await;
    hand_off(&fixture, [&mut client, &mut other]);
    assert_eq!(open_cursor(&mut client, sql).await, ["10"]);
    assert_eq!(other.query(&format!("BEGIN;; {sql}")).await, ["5"]);
    client
        .query("DELETE FROM account WHERE id = 1;; COMMIT")
        .await;
}

#[tokio::test]
async fn portal_with_a_fetch_size_of_one_sees_no_later_commit() {
    let fixture = Fixture::create(&format!(
        "{};; CREATE TABLE u(x)",
        format_filled_table("t", 200)
    ))
    .await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN").await;
    open_cursor(&mut client, "SELECT value FROM t").await;
    other.query("UPDATE t SET value = 1 WHERE id = 150").await;
    client.query("DELETE FROM u").await;
    for index in 0..200 {
        let reply = client.send_steps(vec![Step::Fetch(FIRST_ROW)]).await.reply;
        if let Some(error) = reply.error {
            assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE);
            assert!(index >= 64, "the fetch of the hashed row {index} failed");
            return;
        }
        assert_ne!(
            decode_rows(&reply.outputs),
            ["1"],
            "the portal returned a later commit"
        );
    }
}

#[tokio::test]
async fn query_beside_an_unchanged_cursor_takes_a_predicted_lock() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    declare_cursor(&mut client, "SELECT id FROM file").await;
    other.query(INCREMENT).await;
    assert_eq!(client.query(SELECT_FIRST).await, ["11"]);
    client.query(&format!("{INCREMENT};; COMMIT")).await;
}

#[tokio::test]
async fn cursor_keeps_its_rows_after_a_predicted_lock_has_advanced_its_snapshot() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    client.query("BEGIN").await;
    assert_eq!(
        open_cursor(&mut client, "SELECT id FROM account").await,
        ["1"]
    );
    other.query(INCREMENT).await;
    assert_eq!(client.query(SELECT_FIRST).await, ["11"]);
    other.query("DELETE FROM account WHERE id = 2").await;
    let reply = client.send_steps(vec![Step::Fetch(FIRST_ROW)]).await.reply;
    assert_eq!(decode_rows(&reply.outputs), ["2"]);
}

#[tokio::test]
async fn query_beside_a_changed_or_failing_cursor_keeps_its_snapshot_and_loses_no_update() {
    for sql in [
        "SELECT value FROM account",
        "SELECT 20 / (3 - id) FROM account",
    ] {
        let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
        declare_cursor(&mut client, sql).await;
        other.query(INCREMENT).await;
        assert_eq!(client.query(SELECT_FIRST).await, ["10"]);
        assert_eq!(open_cursor(&mut client, sql).await, ["10"]);
        client
            .expect_error(INCREMENT, SqlState::SERIALIZATION_FAILURE)
            .await;
    }
}

#[tokio::test]
async fn query_beside_a_large_cursor_keeps_its_snapshot() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    let sql = "SELECT i FROM generate_series(1, 100000) i";
    declare_cursor(&mut client, sql).await;
    other.query(INCREMENT).await;
    assert_eq!(client.query(SELECT_FIRST).await, ["10"]);
    assert_eq!(open_cursor(&mut client, sql).await, ["1"]);
}

#[tokio::test]
async fn random_cursor_locks_only_the_row_that_it_returns() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    let sql = "SELECT id FROM account ORDER BY random() LIMIT 1 FOR UPDATE";
    for _ in 0..10 {
        declare_cursor(&mut client, sql).await;
        let mut ids = open_cursor(&mut client, sql).await;
        ids.extend(
            other
                .query("SELECT id FROM account FOR UPDATE SKIP LOCKED")
                .await,
        );
        ids.sort();
        assert_eq!(ids, ["1", "2", "3"]);
        client.query("COMMIT").await;
    }
}

#[tokio::test]
async fn free_advisory_lock_does_not_move_the_snapshot_of_a_declared_cursor() {
    let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    let sql = "SELECT value FROM account";
    declare_cursor(&mut client, sql).await;
    other.query(INCREMENT).await;
    client.query("SELECT pg_advisory_xact_lock(1)").await;
    assert_eq!(open_cursor(&mut client, sql).await, ["10"]);
}

#[tokio::test]
async fn lock_reads_no_row_of_an_open_cursor() {
    let sql = "WITH RECURSIVE s(i) AS (SELECT 1::bigint UNION ALL SELECT i + 1 FROM s) SELECT i FROM s WHERE i < 1000";
    for is_declared in [false, true] {
        let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
        client.query("BEGIN;; SELECT count(*) FROM file").await;
        if is_declared {
            declare_cursor(&mut client, sql).await;
        }
        open_cursor(&mut client, sql).await;
        other.query(INCREMENT).await;
        client.query("SELECT id FROM file FOR UPDATE").await;
    }
}
