//! Advisory locks between sessions, and through replays, handoffs and the loss of a writer.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_protocol::{ConcurrencyControl, SqlState};
use tokio::task::yield_now;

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

/// Returns the values that `sql` selects, or its SQLSTATE.
async fn query_value(client: &mut Client, sql: &str) -> String {
    (client.try_query(sql).await).map_or_else(|error| error.state.to_string(), |rows| rows.concat())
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

/// Loading a schema of several pages, or reading other rows, opens the snapshot before the lock is held.
#[tokio::test]
async fn lock_advances_a_snapshot_unless_that_changes_a_result() {
    for (begin, expected) in [
        ("BEGIN", "11"),
        ("BEGIN READ ONLY", "11"),
        ("BEGIN;; SELECT * FROM added_0", "11"),
        ("BEGIN;; INSERT INTO added_0 VALUES ('')", "11"),
        (
            "BEGIN READ ONLY;; SAVEPOINT a;; SELECT * FROM added_0",
            "11",
        ),
        (&format!("BEGIN READ ONLY;; {SELECT_FIRST}"), "40001"),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut holder, mut waiter] = fixture.connect();
        holder.query(LOCK).await;
        for index in 0..8 {
            let default = "x".repeat(2000);
            let sql = format!("CREATE TABLE added_{index}(x text DEFAULT '{default}')");
            holder.query(&sql).await;
        }
        waiter.query(begin).await;
        let sql = format!("{LOCK_FOR_TRANSACTION};; {SELECT_FIRST}");
        let mut wait = pin!(query_value(&mut waiter, &sql));
        assert_blocked(wait.as_mut()).await;
        let sql = format!("{INCREMENT};; DROP TABLE added_1;; {UNLOCK}");
        holder.query(&sql).await;
        assert_eq!(wait.await, expected, "{begin}");
    }
}

#[tokio::test]
async fn holder_sees_the_previous_holders_commit_or_gets_no_lock() {
    for mode in [ConcurrencyControl::Hybrid, ConcurrencyControl::Optimistic] {
        for (first_statement, expected) in [
            ("INSERT INTO event(body) VALUES ('a')", ("11", "exclusive")),
            (
                "CREATE TEMP TABLE staging(id);; INSERT INTO staging VALUES (1)",
                ("11", "exclusive"),
            ),
            ("SELECT sum(value) FROM account", ("40001", "free")),
        ] {
            let [mut previous, mut client] = create_fixture(mode).await.connect();
            client.query(&format!("BEGIN;; {first_statement}")).await;
            previous
                .query(&format!(
                    "BEGIN;; {LOCK_FOR_TRANSACTION};; {INCREMENT};; COMMIT"
                ))
                .await;
            let value = query_value(&mut client, &format!("{LOCK};; {SELECT_FIRST}")).await;
            assert_eq!(
                (&*value, probe_lock(&mut previous).await),
                expected,
                "{first_statement}"
            );
            client.query("COMMIT").await;
        }
    }
}

#[tokio::test]
async fn changed_result_fails_a_lock_call_only_after_another_holders_commit() {
    for is_moved in [false, true] {
        // The last case has more keys than a writer remembers.
        for (other_keys, expected) in [(2..3, "10"), (1..2, "40001"), (1..3000, "40001")] {
            let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
            let [mut reader, mut other] = fixture.connect();
            other.query(&format!("{LOCK};; {UNLOCK}")).await;
            reader
                .query(&format!("BEGIN READ ONLY;; {SELECT_FIRST}"))
                .await;
            other.query(INCREMENT).await;
            reader.query(&format!("{LOCK};; {UNLOCK}")).await;
            for key in other_keys {
                other
                    .query(&format!("BEGIN;; SELECT pg_advisory_xact_lock({key});; INSERT INTO file DEFAULT VALUES;; COMMIT"))
                    .await;
            }
            if is_moved {
                hand_off(&fixture, [&mut reader, &mut other]);
            }
            let sql = format!("{LOCK};; {SELECT_FIRST}");
            assert_eq!(query_value(&mut reader, &sql).await, expected);
        }
    }
}

#[tokio::test]
async fn reader_gets_a_lock_whose_previous_holder_wrote_nothing() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut reader, mut writer, mut holder] = fixture.connect();
    reader
        .query(&format!("BEGIN READ ONLY;; {SELECT_FIRST}"))
        .await;
    writer.query(INCREMENT).await;
    holder.query(LOCK_FOR_TRANSACTION).await;
    let value = query_value(&mut reader, &format!("{LOCK};; {SELECT_FIRST}")).await;
    assert_eq!(value, "10", "the reader fails for a conflict");
}

#[tokio::test]
async fn limit_counts_each_key_once() {
    let [mut client] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    client.query("BEGIN").await;
    for suffix in [";; RELEASE s", ""] {
        for _ in 0..1100 {
            client
                .query(&format!("SAVEPOINT s;; {LOCK_FOR_TRANSACTION}{suffix}"))
                .await;
        }
    }
    for key in (1..=1000).chain([1]) {
        client
            .query(&format!("SELECT pg_advisory_lock({key})"))
            .await;
    }
    client
        .expect_error(
            "SELECT pg_advisory_lock(0)",
            SqlState::PROGRAM_LIMIT_EXCEEDED,
        )
        .await;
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
async fn handoff_repeats_no_call() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query(&format!(
            "{LOCK};; BEGIN;; {INCREMENT};; {LOCK};; {LOCK};; {UNLOCK}"
        ))
        .await;
    hand_off(&fixture, [&mut client, &mut other]);
    tokio::join!(other.query(INCREMENT), client.query("COMMIT"));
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

/// The session, the key and whether the lock is shared, for each lock that a client has been granted.
type Grants = RefCell<Vec<(u64, u32, bool)>>;

/// Returns the number of deadlocks.
async fn take_random_locks(mut client: Client, session: u64, grants: &Grants) -> usize {
    let (mut random, mut deadlock_count) = (SmallRng::seed_from_u64(session), 0);
    for _ in 0..150 {
        client
            .query("BEGIN;; INSERT INTO file DEFAULT VALUES;; SAVEPOINT s")
            .await;
        for _ in 0..3 {
            let (key, is_shared) = (random.random_range(0..4), random.random_bool(0.6));
            let scope = ["", "xact_"][random.random_range(0..2)];
            let mode = if is_shared { "_shared" } else { "" };
            let sql = format!("SELECT pg_advisory_{scope}lock{mode}({key})");
            if let Err(error) = client.try_query(&sql).await {
                assert_eq!(error.state, SqlState::DEADLOCK_DETECTED);
                deadlock_count += 1;
                break;
            }
            let conflicts = |&(holder, held_key, is_held_shared): &(u64, u32, bool)| {
                holder != session && held_key == key && !(is_shared && is_held_shared)
            };
            assert!(!grants.borrow().iter().any(conflicts), "{sql}: {grants:?}");
            grants.borrow_mut().push((session, key, is_shared));
            yield_now().await;
        }
        grants
            .borrow_mut()
            .retain(|(holder, ..)| *holder != session);
        client
            .query("ROLLBACK TO s;; COMMIT;; SELECT pg_advisory_unlock_all()")
            .await;
    }
    deadlock_count
}

pub async fn run_with_handoffs<T>(
    fixture: &Fixture,
    router: &Router,
    work: impl Future<Output = T>,
) -> T {
    let run_handoffs = async {
        loop {
            for _ in 0..13 {
                yield_now().await;
            }
            let mut exporter = router.get_writer().create_exporter();
            if router.try_freeze().await {
                router.switch_to(open_candidate(fixture), &mut exporter);
            }
        }
    };
    tokio::select! {
        output = work => output,
        () = run_handoffs => unreachable!(),
    }
}

#[tokio::test]
async fn random_clients_never_hold_conflicting_locks_through_handoffs() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let (router, grants) = (
        Rc::new(Router::new(fixture.database.clone())),
        Grants::default(),
    );
    let clients =
        (100..106).map(|id| take_random_locks(Client::with_router(&router, id), id, &grants));
    let deadlock_counts = run_with_handoffs(&fixture, &router, join_all(clients)).await;
    assert!(deadlock_counts.iter().sum::<usize>() > 0 && router.suspension_count.get() > 0);
    let mut client = Client::with_router(&router, 99);
    assert_eq!(client.query("SELECT count(*) FROM file").await, ["900"]);
    assert_eq!(probe_lock(&mut client).await, "free");
}

#[tokio::test(start_paused = true)]
async fn routine_waits_for_an_advisory_lock_without_the_pages_of_its_undone_attempt() {
    let routine =
        "DO $$ BEGIN CREATE TABLE extra (n int); PERFORM pg_advisory_xact_lock(1); END $$";
    for sql in [routine, &format!("BEGIN;; {routine};; COMMIT")] {
        let script = format!(
            "a: BEGIN;; DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$
            b: {sql} -> waits
            a: INSERT INTO log VALUES (1);; COMMIT
            b: -> ok"
        );
        run_schedule("CREATE TABLE log (n int)", &script).await;
    }
}
