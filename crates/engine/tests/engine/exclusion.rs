//! Transactions that wait for all others that have written, so that they make none of them fail.

use std::pin::pin;

use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::support::*;

const ADD_COLUMN: &str = "ALTER TABLE event ADD COLUMN extra DEFAULT 7";
/// It fails after [`ADD_COLUMN`].
const INSERT: &str = "BEGIN;; INSERT INTO event VALUES (1, 'a')";

#[tokio::test]
async fn schema_change_lets_earlier_writes_commit() {
    let bulk_insert = format!(
        "INSERT INTO account SELECT i + 3, 0 FROM {}",
        format_series(2000)
    );
    for prefix in [
        "SELECT 1".to_owned(),
        "BEGIN".to_owned(),
        format!("BEGIN;; {INCREMENT}"),
        format!("BEGIN;; {SELECT_FIRST} FOR UPDATE"),
        format!(
            "BEGIN;; {INCREMENT};; SELECT i, random() FROM {}",
            format_series(50_000)
        ),
        format!("BEGIN;; {INCREMENT};; {bulk_insert};; SAVEPOINT s"),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut migration] = fixture.connect();
        client.query(INSERT).await;
        migration.query(&prefix).await;
        {
            let mut change = pin!(migration.query(ADD_COLUMN));
            assert_blocked(change.as_mut()).await;
            client.query("COMMIT").await;
            change.await;
        }
        migration.query("COMMIT").await;
        let value = if prefix.contains(INCREMENT) {
            "11"
        } else {
            "10"
        };
        let sql = format!("SELECT * FROM event;; {SELECT_FIRST}");
        assert_eq!(client.query(&sql).await, ["1|a|7", value], "{prefix}");
    }
}

#[tokio::test]
async fn exclusive_transaction_waits_at_its_start_and_cannot_fail() {
    for start in [
        "BEGIN IMMEDIATE".to_owned(),
        format!("BEGIN;; {INCREMENT};; SELECT count(*) FROM event;; CREATE TABLE t(x)"),
        format!(
            "BEGIN;; INSERT INTO account SELECT i + 3, 0 FROM {}",
            format_series(60_000)
        ),
        "BEGIN;; INSERT INTO file VALUES (1, zeroblob(9000000))".to_owned(),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut migration] = fixture.connect();
        client.query(INSERT).await;
        {
            let mut begin = pin!(migration.query(&start));
            assert_blocked(begin.as_mut()).await;
            tokio::join!(client.query("COMMIT"), begin);
        }
        assert_eq!(migration.query("SELECT count(*) FROM event").await, ["1"]);
        migration.query(ADD_COLUMN).await;
        migration.query("COMMIT").await;
    }
}

#[tokio::test]
async fn temp_objects_and_pragmas_exclude_no_writer() {
    for start in [
        format!("CREATE TEMP TABLE t(x);; BEGIN;; {INCREMENT}"),
        format!("BEGIN;; {INCREMENT};; CREATE TEMP TABLE t AS SELECT 1"),
        format!("BEGIN;; {INCREMENT};; PRAGMA defer_foreign_keys = ON"),
    ] {
        let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
        other.query(INSERT).await;
        client.query(&start).await;
        other.query("COMMIT").await;
        let sql = format!("COMMIT;; {SELECT_FIRST};; SELECT count(*) FROM event");
        assert_eq!(client.query(&sql).await, ["11", "1"]);
    }
}

#[tokio::test]
async fn idle_writer_delays_an_exclusive_transaction_but_no_other_writer() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut idle, mut exclusive, mut early, mut late] = fixture.connect();
    let (increment, exclusive_id) = (format!("BEGIN;; {INCREMENT}"), exclusive.id);
    idle.query(INSERT).await;
    let mut begin = pin!(exclusive.query("BEGIN IMMEDIATE"));
    assert_blocked(begin.as_mut()).await;
    early.query(&increment).await;
    early.query(&format!("COMMIT;; {increment}")).await;
    idle.query("COMMIT").await;
    assert_blocked(begin.as_mut()).await;
    // The writers that it first met have finished, so it admits no more and cannot starve.
    let mut write = pin!(late.query(&increment));
    assert_blocked(write.as_mut()).await;
    early.query("COMMIT").await;
    begin.await;
    fixture.database.abort_transaction(exclusive_id);
    write.await;
}

#[tokio::test]
async fn canceled_schema_change_keeps_its_transaction_and_admits_others() {
    for prefix in ["SELECT 1", "SELECT count(*) FROM account"] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut migration] = fixture.connect();
        let id = migration.id;
        client.query(INSERT).await;
        migration
            .query(&format!("BEGIN;; {INCREMENT};; {prefix};; SAVEPOINT s"))
            .await;
        {
            let mut change = pin!(migration.expect_error(ADD_COLUMN, SqlState::QUERY_CANCELED));
            assert_blocked(change.as_mut()).await;
            fixture.database.cancel(id);
            change.await;
        }
        client
            .query("COMMIT;; BEGIN;; INSERT INTO event VALUES (2, 'b')")
            .await;
        client.query("COMMIT").await;
        migration.query("COMMIT").await;
        assert_eq!(
            client
                .query(&format!("{ADD_COLUMN};; {SELECT_FIRST}"))
                .await,
            ["11"]
        );
    }
}

#[tokio::test]
async fn transaction_becomes_exclusive_when_its_buffer_is_full() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut loader] = fixture.connect();
    client.query(INSERT).await;
    loader
        .query(&format!("BEGIN;; {SELECT_FIRST} FOR UPDATE"))
        .await;
    let increment = format!("{INCREMENT};; INSERT INTO file(data) VALUES (zeroblob(1048576))");
    for _ in 0..31 {
        loader.query(&increment).await;
    }
    {
        let mut write = pin!(loader.query(&increment));
        assert_blocked(write.as_mut()).await;
        client.query("COMMIT").await;
        write.await;
    }
    assert_eq!(
        loader.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
        ["42"]
    );
}
