//! A cursor whose rows another session has locked waits at its first fetch, as in PostgreSQL.

use tokio_postgres::Client;

use crate::cursors::assert_outcomes;
use crate::start_shop;
use crate::support::TestCluster;

/// Returns the session of the cursor `c`, and the one that holds its only row.
async fn declare_on_locked_row(clause: &str) -> (TestCluster, Client, Client) {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let holder = cluster.connect(&database).await;
    let script = [
        ("INSERT INTO items (n) VALUES (1)", ""),
        ("BEGIN; SELECT n FROM items FOR UPDATE", "1"),
    ];
    assert_outcomes(&holder, &script).await;
    let declaration = format!("BEGIN; DECLARE c CURSOR FOR SELECT n FROM items {clause}");
    assert_outcomes(
        &client,
        &[("SET statement_timeout = '20s'", ""), (&declaration, "")],
    )
    .await;
    (cluster, client, holder)
}

#[tokio::test]
async fn declaration_waits_for_no_row_lock() {
    let (_cluster, client, holder) = declare_on_locked_row("FOR UPDATE").await;
    assert_outcomes(&holder, &[("UPDATE items SET n = 2; COMMIT", "")]).await;
    assert_outcomes(&client, &[("FETCH ALL FROM c", "2")]).await;
    assert_outcomes(
        &holder,
        &[("SELECT n FROM items FOR UPDATE NOWAIT", "55P03")],
    )
    .await;
}

#[tokio::test]
async fn nowait_fails_the_first_fetch() {
    let (_cluster, client, _holder) = declare_on_locked_row("FOR UPDATE NOWAIT").await;
    assert_outcomes(&client, &[("FETCH ALL FROM c", "55P03")]).await;
}

#[tokio::test]
async fn cursor_on_locked_rows_sees_no_later_insert() {
    let (_cluster, client, holder) = declare_on_locked_row("FOR UPDATE").await;
    assert_outcomes(&holder, &[("INSERT INTO items (n) VALUES (2); COMMIT", "")]).await;
    assert_outcomes(&client, &[("FETCH ALL FROM c", "1")]).await;
}

#[tokio::test]
async fn fetch_from_a_missing_cursor_releases_the_locks_of_its_transaction() {
    let (_cluster, client, holder) = declare_on_locked_row("FOR UPDATE NOWAIT").await;
    assert_outcomes(
        &holder,
        &[("FETCH missing", "34000"), ("SELECT 1", "25P02")],
    )
    .await;
    assert_outcomes(&client, &[("FETCH ALL FROM c", "1")]).await;
}

#[tokio::test]
async fn unfetched_cursor_survives_a_write_that_times_out() {
    for (clause, setting, state) in [
        ("FOR UPDATE", "lock_timeout = 100", "55P03"),
        ("FOR UPDATE", "statement_timeout = 500", "57014"),
        ("FOR UPDATE NOWAIT", "lock_timeout = 100", "55P03"),
    ] {
        let (_cluster, client, holder) = declare_on_locked_row(clause).await;
        let script = [
            (&*format!("SAVEPOINT s; SET LOCAL {setting}"), ""),
            ("UPDATE items SET n = 2 RETURNING n", state),
            ("ROLLBACK TO s", ""),
        ];
        assert_outcomes(&client, &script).await;
        assert_outcomes(&client, &script).await;
        assert_outcomes(&holder, &[("ROLLBACK", "")]).await;
        let script = [
            ("INSERT INTO items (n) VALUES (3)", ""),
            ("FETCH ALL FROM c", "1"),
            ("COMMIT; SELECT n FROM items ORDER BY n", "13"),
        ];
        assert_outcomes(&client, &script).await;
    }
}

/// PostgreSQL does the same behind `LOCK TABLE ... IN EXCLUSIVE MODE`.
#[tokio::test]
async fn declaration_waits_for_an_exclusive_transaction() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let holder = cluster.connect(&database).await;
    assert_outcomes(&holder, &[("BEGIN IMMEDIATE", "")]).await;
    let script = [
        ("SET lock_timeout = 100", ""),
        ("BEGIN; DECLARE plain CURSOR FOR SELECT n FROM items", ""),
        (
            "DECLARE c CURSOR FOR SELECT n FROM items FOR UPDATE",
            "55P03",
        ),
    ];
    assert_outcomes(&client, &script).await;
}

#[tokio::test]
async fn locking_cursor_skips_a_row_that_its_transaction_deletes() {
    let (cluster, database) = start_shop().await;
    let script = [
        ("INSERT INTO items (n) VALUES (1), (2)", ""),
        (
            "BEGIN; DECLARE c CURSOR FOR SELECT n FROM items FOR UPDATE",
            "",
        ),
        ("DELETE FROM items WHERE n = 1", ""),
        ("FETCH ALL FROM c", "2"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}
