//! Cancels, timeouts, aborts, dropped futures and failed fetches, at each kind of wait.

use std::pin::pin;

use tenure_protocol::SqlState;

use crate::support::*;

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s) SELECT count(*) FROM s";
const SUM: &str = "SELECT sum(value) FROM t";

/// Returns a database whose schema is loaded and whose rows are not cached.
async fn create_cold_fixture() -> Fixture {
    let fixture = Fixture::create(&format_filled_table("t", 2000))
        .await
        .reopen(1000);
    Client::new(&fixture.database, 0)
        .query("SELECT value FROM t WHERE id = 1")
        .await;
    fixture
}

#[tokio::test]
async fn endless_query_shares_the_thread_until_it_is_canceled() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client, mut other] = fixture.connect();
    let id = client.id;
    tokio::join!(
        client.expect_error(ENDLESS_QUERY, SqlState::QUERY_CANCELED),
        async {
            for _ in 0..10 {
                tokio::task::yield_now().await;
                other.query("INSERT INTO t VALUES (1)").await;
            }
            fixture.database.cancel(id);
        }
    );
    fixture.database.cancel(id);
    assert_eq!(client.query("SELECT count(*) FROM t").await, ["10"]);
}

#[tokio::test]
async fn statement_timeout_ends_an_endless_cascade() {
    let fixture = Fixture::create(
        "CREATE TABLE t(id integer PRIMARY KEY, up int UNIQUE REFERENCES t ON DELETE CASCADE);; INSERT INTO t VALUES (1);;
         CREATE TRIGGER add_child BEFORE DELETE ON t BEGIN INSERT INTO t VALUES (old.id + 1, old.id); END",
    )
    .await;
    let [mut client] = fixture.connect();
    client.timeouts.statement_ms = 20;
    (client.expect_error("DELETE FROM t", SqlState::QUERY_CANCELED)).await;
    client.timeouts.statement_ms = 0;
    assert_eq!(client.query("SELECT id FROM t").await, ["1"]);
}

#[tokio::test]
async fn statement_timeout_ends_every_kind_of_wait() {
    let fixture = create_cold_fixture().await;
    let [mut client, mut holder] = fixture.connect();
    holder.query("BEGIN IMMEDIATE").await;
    client.query("BEGIN;; SAVEPOINT s").await;
    fixture.storage.are_fetches_paused.send_replace(true);
    for sql in [ENDLESS_QUERY, SUM, "DELETE FROM t"] {
        client.timeouts.statement_ms = 20;
        let error = client.expect_error(sql, SqlState::QUERY_CANCELED).await;
        assert!(error.message.contains("timeout"), "{error}");
        client.timeouts.statement_ms = 0;
        client.query("ROLLBACK TO s").await;
    }
    fixture.storage.are_fetches_paused.send_replace(false);
    holder.query("COMMIT").await;
    assert_eq!(
        client
            .query("UPDATE t SET value = 1;; COMMIT;; SELECT sum(value) FROM t")
            .await,
        ["2000"]
    );
}

#[tokio::test]
async fn dropping_a_write_that_waits_for_a_page_rolls_it_back() {
    let fixture = create_cold_fixture().await;
    let [mut client, mut other] = fixture.connect();
    for sql in [
        "UPDATE t SET value = 1",
        "BEGIN;; SAVEPOINT s;; UPDATE t SET value = 1;; COMMIT",
    ] {
        fixture.storage.are_fetches_paused.send_replace(true);
        assert_blocked(pin!(client.query(sql))).await;
        assert!(!fixture.database.holds_write_lock(client.id));
    }
    fixture.storage.are_fetches_paused.send_replace(false);
    assert_eq!(
        other
            .query(&format!(
                "UPDATE t SET value = value + 2 WHERE id = 1;; {SUM}"
            ))
            .await,
        ["2"]
    );
    assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test]
async fn aborted_request_commits_nothing_even_if_its_pages_have_arrived() {
    let fixture = create_cold_fixture().await;
    let [mut client] = fixture.connect();
    let (id, head_lsn) = (client.id, fixture.storage.get_head_lsn());
    fixture.storage.are_fetches_paused.send_replace(true);
    {
        let sql = "BEGIN;; SAVEPOINT s;; UPDATE t SET value = 1 WHERE id = 900;; COMMIT";
        let mut write = pin!(client.expect_error(sql, SqlState::SERIALIZATION_FAILURE));
        assert_blocked(write.as_mut()).await;
        Client::new(&fixture.database, id.sequence)
            .expect_error("SELECT 1", SqlState::OBJECT_IN_USE)
            .await;
        fixture.storage.are_fetches_paused.send_replace(false);
        fixture.database.abort_transaction(id);
        write.await;
    }
    assert_eq!(
        (client.state.transaction, fixture.storage.get_head_lsn()),
        (None, head_lsn)
    );
}

#[tokio::test]
async fn nothing_commits_after_close() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut holder, mut waiter] = fixture.connect();
    holder
        .query("BEGIN IMMEDIATE;; INSERT INTO t VALUES (1)")
        .await;
    let mut write =
        pin!(waiter.expect_error("INSERT INTO t VALUES (2)", SqlState::SERIALIZATION_FAILURE));
    assert_blocked(write.as_mut()).await;
    fixture.database.close();
    write.await;
    holder
        .expect_error("COMMIT", SqlState::CANNOT_CONNECT_NOW)
        .await;
    assert_eq!(fixture.storage.records.borrow().len(), 1);
}

#[tokio::test]
async fn optimistic_transaction_does_not_commit_after_close() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    client.query("BEGIN;; INSERT INTO t VALUES (1)").await;
    assert!(!fixture.database.holds_write_lock(client.id));
    fixture.database.close();
    client
        .expect_error("COMMIT", SqlState::CANNOT_CONNECT_NOW)
        .await;
    assert_eq!(fixture.storage.records.borrow().len(), 1);
}

#[tokio::test]
async fn failed_fetch_fails_the_statement_and_nothing_else() {
    let fixture = create_cold_fixture().await;
    let [mut client] = fixture.connect();
    fixture.storage.do_fetches_fail.set(true);
    // SQLite reports an unreadable page as a row of `integrity_check`, not as an error.
    for sql in [SUM, "UPDATE t SET value = 1", "PRAGMA integrity_check"] {
        let error = client.expect_error(sql, SqlState::IO_ERROR).await;
        assert_eq!(error.message, "injected fetch failure");
    }
    let unopened = fixture.reopen(100);
    unopened.storage.do_fetches_fail.set(true);
    let [mut first_client] = unopened.connect();
    first_client.expect_error(SUM, SqlState::IO_ERROR).await;
    for (fixture, client) in [(&fixture, &mut client), (&unopened, &mut first_client)] {
        fixture.storage.do_fetches_fail.set(false);
        assert_eq!(
            client
                .query(&format!("UPDATE t SET value = value + 1;; {SUM}"))
                .await,
            ["2000"]
        );
    }
}

/// SQLite polls the progress handler once more after it has committed.
#[tokio::test]
async fn canceled_write_reports_an_error_exactly_if_it_did_not_commit() {
    let config = tenure_engine::DatabaseConfig {
        time_slice: std::time::Duration::from_nanos(1),
        ..Default::default()
    };
    let fixture = Fixture::create_with_config(config, &format_filled_table("t", 50)).await;
    let [mut client] = fixture.connect();
    let (id, mut outcome_counts) = (client.id, [0, 0]);
    // A request yields only after its first 50 µs, which the subquery outlasts on any machine.
    let series = format_series(1000);
    let sql = format!("UPDATE t SET value = value + (SELECT count(*) FROM {series}) WHERE id < 10");
    let mut max_poll_count = 0_u32;
    for _ in 0..3000 {
        let head_lsn = fixture.storage.get_head_lsn();
        let mut write = pin!(client.try_query(&sql));
        let mut poll_count = 0;
        let result = loop {
            if let std::task::Poll::Ready(result) = futures::poll!(&mut write) {
                break result;
            }
            poll_count += 1;
            if poll_count > max_poll_count {
                fixture.database.cancel(id);
            }
        };
        assert_eq!(result.is_ok(), fixture.storage.get_head_lsn() > head_lsn);
        outcome_counts[usize::from(result.is_ok())] += 1;
        // This keeps the cancel close to the commit.
        max_poll_count = max_poll_count.saturating_add_signed(if result.is_ok() { -1 } else { 1 });
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 0),
        "{outcome_counts:?}"
    );
}
