//! Advisory locks between sessions, and through replays, handoffs and the loss of a writer.

use std::pin::pin;

use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::{hand_off, open_candidate};
use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::support::*;

const LOCK: &str = "SELECT pg_advisory_lock(1)";
const LOCK_SHARED: &str = "SELECT pg_advisory_lock_shared(1)";
const LOCK_FOR_TRANSACTION: &str = "SELECT pg_advisory_xact_lock(1)";
const UNLOCK: &str = "SELECT pg_advisory_unlock(1)";

/// Returns the mode in which other sessions hold the lock.
async fn probe_lock(client: &mut Client) -> &'static str {
    let sql = "SELECT pg_try_advisory_xact_lock(1);; SELECT pg_try_advisory_xact_lock_shared(1)";
    match &*client.query(sql).await.concat() {
        "tt" => "free",
        "ft" => "shared",
        "ff" => "exclusive",
        other => panic!("the probe returned {other}"),
    }
}

#[tokio::test]
async fn lock_lasts_as_long_as_its_scope() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    for (sql, expected) in [
        ("SELECT pg_advisory_lock(0, 1)", "free"),
        (
            &format!("BEGIN READ ONLY;; {LOCK};; {LOCK};; ROLLBACK"),
            "exclusive",
        ),
        (
            &format!("{LOCK_SHARED};; {UNLOCK};; {INCREMENT}"),
            "exclusive",
        ),
        (UNLOCK, "shared"),
        (
            &format!("BEGIN;; SAVEPOINT a;; {LOCK_FOR_TRANSACTION}"),
            "exclusive",
        ),
        ("ROLLBACK TO a", "shared"),
        (
            &format!("{LOCK_FOR_TRANSACTION};; RELEASE a;; SAVEPOINT b;; ROLLBACK TO b"),
            "exclusive",
        ),
        ("SELECT pg_advisory_unlock_all()", "exclusive"),
        ("COMMIT", "free"),
        (LOCK, "exclusive"),
    ] {
        client.query(sql).await;
        assert_eq!(probe_lock(&mut other).await, expected, "{sql}");
    }
    fixture.database.close_session(client.id);
    assert_eq!(probe_lock(&mut other).await, "free");
}

#[tokio::test]
async fn waiter_sees_what_the_holder_committed() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut waiter] = fixture.connect();
    let begin = format!("BEGIN;; {LOCK_FOR_TRANSACTION}");
    holder.query(&begin).await;
    let sql = format!("{begin};; SELECT * FROM added;; {INCREMENT};; {SELECT_FIRST};; COMMIT");
    let mut wait = pin!(waiter.query(&sql));
    assert_blocked(wait.as_mut()).await;
    holder
        .query(&format!("{INCREMENT};; CREATE TABLE added(x);; COMMIT"))
        .await;
    assert_eq!(wait.await, ["", "12"]);
}

#[tokio::test]
async fn wait_that_ends_early_leaves_no_lock() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut waiter] = fixture.connect();
    holder.query(LOCK).await;
    waiter.timeouts.lock_ms = 1;
    waiter
        .expect_error(LOCK, SqlState::LOCK_NOT_AVAILABLE)
        .await;
    (waiter.timeouts.lock_ms, waiter.timeouts.statement_ms) = (0, 1);
    waiter.expect_error(LOCK, SqlState::QUERY_CANCELED).await;
    waiter.timeouts.statement_ms = 0;
    let id = waiter.id;
    {
        let mut wait = pin!(waiter.expect_error(LOCK, SqlState::QUERY_CANCELED));
        assert_blocked(wait.as_mut()).await;
        fixture.database.cancel(id);
        wait.await;
    }
    {
        // The request is dropped after the grant.
        let mut wait = pin!(waiter.query(LOCK));
        assert_blocked(wait.as_mut()).await;
        holder.query(UNLOCK).await;
    }
    assert_eq!(probe_lock(&mut holder).await, "free");
}

#[tokio::test]
async fn deadlock_fails_the_last_waiter() {
    let lock_row = "BEGIN;; SELECT value FROM account WHERE id = 1 FOR UPDATE";
    for [first_lock, second_lock, first_wait] in [
        [
            LOCK,
            "SELECT pg_advisory_lock(2)",
            "SELECT pg_advisory_lock(2)",
        ],
        [LOCK_SHARED, LOCK_SHARED, LOCK],
        [LOCK, lock_row, lock_row],
        [LOCK, "BEGIN IMMEDIATE", INCREMENT],
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut first, mut second] = fixture.connect();
        first.query(first_lock).await;
        second.query(second_lock).await;
        let mut wait = pin!(first.query(first_wait));
        assert_blocked(wait.as_mut()).await;
        second.expect_error(LOCK, SqlState::DEADLOCK_DETECTED).await;
        second.query("SELECT pg_advisory_unlock_all()").await;
        wait.await;
        assert_eq!(probe_lock(&mut second).await, "exclusive");
    }
}

#[tokio::test]
async fn neither_a_replay_nor_a_handoff_repeats_a_call() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query(&format!(
            "{LOCK};; BEGIN;; {INCREMENT};; {LOCK};; {LOCK};; {UNLOCK}"
        ))
        .await;
    let successor = hand_off(&fixture, [&mut client, &mut other]);
    other.query(INCREMENT).await;
    client.query("COMMIT").await;
    assert!(successor.get_statistics().replay_count > 0);
    for expected in [("t", "exclusive"), ("t", "free"), ("f", "free")] {
        hand_off(&fixture, [&mut client, &mut other]);
        let result = client.query(UNLOCK).await.concat();
        assert_eq!((&*result, probe_lock(&mut other).await), expected);
    }
}

#[tokio::test]
async fn wait_continues_on_the_successor() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut waiter] = fixture.connect();
    holder
        .query(&format!("BEGIN;; {LOCK_FOR_TRANSACTION}"))
        .await;
    {
        let mut wait = pin!(waiter.send_sql(LOCK));
        assert_blocked(wait.as_mut()).await;
        fixture.database.try_freeze().unwrap();
        assert_eq!(wait.await.resume_step, Some(0));
    }
    hand_off(&fixture, [&mut holder, &mut waiter]);
    let mut wait = pin!(waiter.query(LOCK));
    assert_blocked(wait.as_mut()).await;
    holder.query("COMMIT").await;
    wait.await;
    assert_eq!(probe_lock(&mut holder).await, "exclusive");
}

#[tokio::test]
async fn writer_without_the_sessions_locks_refuses_it() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client.query(LOCK).await;
    client.database = open_candidate(&fixture);
    client
        .expect_error("SELECT 1", SqlState::CRASH_SHUTDOWN)
        .await;
}
