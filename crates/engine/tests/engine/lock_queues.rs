//! The order in which the waiters of one lock get it. Time is paused, so it passes only in a wait.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tenure_engine::DatabaseConfig;
use tenure_protocol::ConcurrencyControl;
use tokio::time::{Instant, sleep};

use crate::optimistic::create_fixture;
use crate::support::*;

const HOLD_TIME: Duration = Duration::from_secs(1);

/// Starts the transactions in order. Each takes its locks, given as a row id and a locking clause, and
/// commits [`HOLD_TIME`] later. Returns when each got its last lock, in multiples of that time.
async fn list_grant_times(transactions: &[&[&str]]) -> Vec<u64> {
    let (fixture, start) = (
        create_fixture(ConcurrencyControl::Hybrid).await,
        Instant::now(),
    );
    let [mut client] = fixture.connect();
    client
        .query("REPLACE INTO account(id, value) VALUES (3, 0)")
        .await;
    let run_transaction = async |(index, locks): (u64, &&[&str])| {
        let mut client = Client::new(&fixture.database, index);
        sleep(Duration::from_millis(index)).await;
        client.query("BEGIN").await;
        for lock in *locks {
            client
                .query(&format!("SELECT 1 FROM account WHERE id = {lock}"))
                .await;
        }
        let grant_time = start.elapsed().as_secs() / HOLD_TIME.as_secs();
        sleep(HOLD_TIME).await;
        client.query("COMMIT").await;
        grant_time
    };
    join_all((0..).zip(transactions).map(run_transaction)).await
}

#[tokio::test(start_paused = true)]
async fn waiters_that_can_share_a_lock_get_it_together() {
    let (exclusive, shared): (&[_], &[_]) = (&["1 FOR UPDATE"], &["1 FOR SHARE"]);
    let transactions = [exclusive, exclusive, shared, exclusive, shared, exclusive];
    assert_eq!(list_grant_times(&transactions).await, [0, 1, 2, 3, 2, 4]);
    // As in PostgreSQL, a request that no holder conflicts with passes the waiters.
    assert_eq!(
        list_grant_times(&[shared, exclusive, shared]).await,
        [0, 1, 0]
    );
}

#[tokio::test(start_paused = true)]
async fn waiter_is_promoted_only_if_another_session_waits_for_it() {
    let [first, second] = ["1 FOR UPDATE", "2 FOR UPDATE"];
    let transactions: [&[_]; _] = [&[first], &[first], &[first], &[second, first], &[second]];
    assert_eq!(list_grant_times(&transactions[..4]).await, [0, 1, 2, 3]);
    assert_eq!(list_grant_times(&transactions).await, [0, 2, 3, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn promoted_waiters_alternate_with_the_others() {
    let [first, second, third] = ["1 FOR UPDATE", "2 FOR UPDATE", "3 FOR UPDATE"];
    let transactions: [&[_]; _] = [
        &[first],
        &[first],
        &[first],
        &[second, first],
        &[third, first],
        &[second],
        &[third],
    ];
    assert_eq!(list_grant_times(&transactions).await, [0, 2, 4, 1, 3, 2, 4]);
}

#[tokio::test(start_paused = true)]
async fn waiter_is_not_promoted_for_a_lock_that_delays_nobody() {
    let [first, second] = ["1 FOR UPDATE", "2 FOR NO KEY UPDATE"];
    let child: &[_] = &["2 FOR KEY SHARE", first];
    let transactions: [&[_]; _] = [&[first], &[first], &[first], child, &[second], &[second]];
    assert_eq!(list_grant_times(&transactions).await, [0, 1, 2, 3, 0, 1]);
    let transactions: [&[_]; _] = [&[second], &[second], &[first], &[first], &[first], child];
    assert_eq!(list_grant_times(&transactions).await, [0, 1, 0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn updates_of_an_indexed_column_restart_once_in_order_of_arrival() {
    let config = DatabaseConfig {
        time_slice: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let schema = "CREATE TABLE item(id INTEGER PRIMARY KEY, version int);; \
                  CREATE INDEX item_version ON item(version);; INSERT INTO item VALUES (1, 0)";
    let fixture = Fixture::create_with_config(config, schema).await;
    let count_restarts = || fixture.database.get_statistics().restart_count;
    let initial_count = count_restarts();
    join_all((1..=20).map(async |index| {
        let mut client = Client::new(&fixture.database, index);
        sleep(Duration::from_millis(index)).await;
        let sql = "BEGIN;; UPDATE item SET version = version + 1 WHERE id = 1 RETURNING version";
        assert_eq!(client.query(sql).await, [index.to_string()]);
        sleep(HOLD_TIME).await;
        client.query("COMMIT").await;
    }))
    .await;
    assert_eq!(count_restarts() - initial_count, 19);
}

/// The first query holds `m` and waits for `z` when `a` is inserted, which the second then locks.
#[tokio::test]
async fn ordered_locking_clauses_do_not_deadlock_over_a_new_row() {
    // A statement that has used its time slice waits without being undone.
    let cases = [Duration::MAX, Duration::ZERO].map(|it| [(it, false), (it, true)]);
    for (time_slice, is_suspended) in cases.concat() {
        let schema = "CREATE TABLE s(name TEXT);;INSERT INTO s VALUES ('m'), ('z')";
        let config = DatabaseConfig {
            time_slice,
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::create_with_config(config, schema).await;
        let router = Rc::new(Router::new(fixture.database.clone()));
        let [mut holder, mut first, mut second] =
            [0, 1, 2].map(|index| Client::with_router(&router, index));
        holder
            .query("BEGIN;;SELECT * FROM s WHERE name = 'z' FOR UPDATE")
            .await;
        let sql = "BEGIN;;SELECT name FROM s ORDER BY name FOR UPDATE;;COMMIT";
        let mut first_query = pin!(first.query(sql));
        assert_blocked(first_query.as_mut()).await;
        second.query("INSERT INTO s VALUES ('a')").await;
        let mut second_query = pin!(second.query(sql));
        assert_blocked(second_query.as_mut()).await;
        let end_wait = async {
            if is_suspended {
                assert!(router.try_freeze().await);
                router.thaw();
            }
            holder.query("COMMIT").await
        };
        let (first_rows, second_rows, _) = futures::join!(first_query, second_query, end_wait);
        assert_eq!([first_rows, second_rows], [["a", "m", "z"]; 2]);
    }
}

#[tokio::test]
async fn returned_row_waits_for_a_running_write_that_has_passed_it() {
    let fixture = Fixture::create(
        "CREATE TABLE item(id INTEGER PRIMARY KEY, value int);; \
         INSERT INTO item SELECT i, 0 FROM generate_series(1, 1000000) i",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN;; DELETE FROM item WHERE id = 0").await;
    let get_cpu_time = || fixture.database.get_statistics().cpu_time;
    let min_cpu_time = get_cpu_time() + std::time::Duration::from_millis(20);
    let increment = async {
        while get_cpu_time() < min_cpu_time && fixture.database.count_running_requests() > 0 {
            tokio::task::yield_now().await;
        }
        client
            .query("UPDATE item SET value = value + 1 WHERE id = 1 RETURNING value;; COMMIT")
            .await
    };
    let (_, values) = futures::join!(other.query("UPDATE item SET value = 10"), increment);
    // A stall of the thread can let the increment come first.
    let expected = if values == ["1"] { "10" } else { "11" };
    assert_eq!(
        other.query("SELECT value FROM item WHERE id = 1").await,
        [expected]
    );
}
