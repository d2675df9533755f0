//! A lock covers the rows that its statement shows, whichever way the statement reaches them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::{DatabaseConfig, NodeMemory};
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::advisory_locks::run_with_handoffs;
use crate::moves::hand_off;
use crate::optimistic::create_fixture;
use crate::support::*;

const UNAVAILABLE: SqlState = SqlState::LOCK_NOT_AVAILABLE;
const LOCK_VIEW: &str = "BEGIN;; SELECT id FROM open_job WHERE id = 2 FOR UPDATE";

async fn create_jobs(mode: ConcurrencyControl, job_count: u64) -> Fixture {
    let fixture = create_fixture(mode).await;
    let sql = format!(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);;\
         INSERT INTO job SELECT i, 'new' FROM {};;\
         CREATE VIEW open_job AS SELECT id FROM job WHERE state = 'new';;\
         CREATE TABLE counter(name TEXT PRIMARY KEY, value INTEGER) WITHOUT ROWID;;\
         INSERT INTO counter VALUES ('a', 2), ('b', 3), ('c', 4)",
        format_series(job_count)
    );
    Client::new(&fixture.database, 0).query(&sql).await;
    fixture
}

fn format_row_lock(id: u64) -> String {
    format!("BEGIN;; SELECT state FROM job WHERE id = {id} FOR UPDATE")
}

#[tokio::test(start_paused = true)]
async fn statement_excludes_other_locks_on_its_rows_through_a_handoff() {
    use ConcurrencyControl::{Hybrid, Optimistic};
    let update = |count| format!("UPDATE job SET state = 'taken' WHERE id <= {count} RETURNING id");
    for (mode, sql, first_free_id) in [
        (Hybrid, &*update(65), Some("66")),
        (Optimistic, &update(65), Some("66")),
        (Hybrid, &update(10_005), Some("10006")),
        (Optimistic, &update(10_005), Some("10006")),
        (Hybrid, "DELETE FROM job", None),
        (Hybrid, LOCK_VIEW, Some("1")),
        (
            Hybrid,
            "SELECT id FROM job WHERE id <= 10005 FOR UPDATE",
            Some("10006"),
        ),
        (
            Hybrid,
            "SELECT id FROM job WHERE id <= 10005 FOR SHARE SKIP LOCKED",
            Some("10006"),
        ),
        (
            Hybrid,
            "SELECT id FROM account JOIN open_job USING (id) FOR UPDATE",
            Some("4"),
        ),
        (
            Hybrid,
            "SELECT id FROM counter, LATERAL (SELECT id FROM job WHERE id = value FOR UPDATE) AS a",
            Some("1"),
        ),
        (
            Hybrid,
            "WITH a AS (SELECT 2 AS n), b AS (SELECT id FROM job, a WHERE id = n FOR UPDATE) SELECT * FROM b",
            Some("1"),
        ),
    ] {
        let fixture = create_jobs(mode, 10_010).await;
        let [mut holder, mut other] = fixture.connect();
        holder.query(&format!("BEGIN;; {sql}")).await;
        other.timeouts.lock_ms = 1000;
        let lock_row = format_row_lock(2);
        for is_moved in [false, true] {
            if is_moved {
                hand_off(&fixture, [&mut holder, &mut other]);
            }
            let claim = "BEGIN;; SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
            assert_eq!(other.query(claim).await, first_free_id.as_slice(), "{sql}");
            for suffix in ["", " NOWAIT"] {
                other
                    .expect_error(&format!("{lock_row}{suffix}"), UNAVAILABLE)
                    .await;
            }
        }
        let mut wait = pin!(other.query(&lock_row));
        assert_blocked(wait.as_mut()).await;
        holder.query("ROLLBACK").await;
        assert_eq!(wait.await, ["new"]);
        // The waiter has kept no lock on the range.
        holder.timeouts.lock_ms = 1000;
        holder.query("DELETE FROM job WHERE id = 3").await;
    }
}

#[tokio::test(start_paused = true)]
async fn lock_on_a_view_waits_only_for_the_rows_that_it_returns() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 8).await;
    let [mut holder, mut waiter, mut other] = fixture.connect();
    holder.query(&format_row_lock(2)).await;
    let mut wait = pin!(waiter.query(LOCK_VIEW));
    assert_blocked(wait.as_mut()).await;
    let claim = "SELECT id FROM open_job WHERE id < 4 FOR UPDATE SKIP LOCKED";
    assert_eq!(other.query(claim).await, ["1", "3"]);
    holder
        .query("UPDATE job SET state = 'done' WHERE id = 2;; COMMIT")
        .await;
    assert!(wait.await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn lock_on_a_view_with_an_outdated_source_excludes_all_writers() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
    let replace_table =
        "ALTER TABLE job RENAME TO old_job;; CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)";
    assert_eq!(
        holder
            .query(&format!("{replace_table};; {LOCK_VIEW}"))
            .await,
        ["2"]
    );
    other.timeouts.lock_ms = 1000;
    other
        .expect_error("SELECT id FROM old_job FOR SHARE", UNAVAILABLE)
        .await;
}

#[tokio::test(start_paused = true)]
async fn failed_lock_on_a_view_makes_no_row_skipped() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 2).await;
    let [mut holder, mut waiter, mut other] = fixture.connect();
    holder.query(&format_row_lock(2)).await;
    waiter.timeouts.lock_ms = 1000;
    waiter.query("BEGIN;; SAVEPOINT a").await;
    waiter.expect_error(LOCK_VIEW, UNAVAILABLE).await;
    assert_eq!(
        other
            .query("SELECT id FROM job FOR UPDATE SKIP LOCKED")
            .await,
        ["1"]
    );
    waiter.expect_error(LOCK_VIEW, UNAVAILABLE).await;
}

#[tokio::test(start_paused = true)]
async fn ranges_of_a_table_without_rowids_conflict_if_they_overlap() {
    for (held, requested, is_conflict) in [
        (
            "name = 'a' FOR UPDATE",
            "name IN ('a', 'b') FOR UPDATE",
            true,
        ),
        ("name <= 'b' FOR SHARE", "name >= 'b' FOR UPDATE", true),
        ("name <= 'b' FOR SHARE", "name = 'a' FOR SHARE", false),
        ("name <= 'b' FOR UPDATE", "name = 'c' FOR UPDATE", false),
    ] {
        let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 1).await.connect();
        let select = "BEGIN;; SELECT value FROM counter WHERE";
        holder.query(&format!("{select} {held}")).await;
        other.timeouts.lock_ms = 1000;
        let error = other
            .try_query(&format!("{select} {requested}"))
            .await
            .err();
        assert_eq!(
            error.map(|it| it.state),
            is_conflict.then_some(UNAVAILABLE),
            "{requested}"
        );
    }
}

#[tokio::test]
async fn cursor_skips_locked_rows_in_every_fetch() {
    for first_row_count in [0, 2] {
        for write in [
            "SELECT 1",
            "DELETE FROM job WHERE id = (SELECT id FROM job WHERE id = 8 FOR UPDATE SKIP LOCKED)",
        ] {
            let [mut holder, mut other] =
                create_jobs(ConcurrencyControl::Hybrid, 8).await.connect();
            holder
                .query("BEGIN;; SELECT id FROM job WHERE id IN (3, 4) FOR UPDATE")
                .await;
            let create_limit = |row_count| RowLimit {
                cursor: CursorId(1),
                row_count,
            };
            let mut steps = parse_steps("BEGIN");
            steps.push(Step::Execute(Execution {
                row_limit: Some(create_limit(first_row_count)),
                ..create_execution("SELECT id FROM job ORDER BY id LIMIT 4 FOR UPDATE SKIP LOCKED")
            }));
            steps.extend(parse_steps(write));
            steps.push(Step::Fetch(create_limit(9)));
            let mut ids = decode_rows(&other.send_steps(steps).await.reply.outputs);
            ids.sort();
            ids.dedup();
            assert_eq!(ids, ["1", "2", "5", "6"], "{write}");
            holder.query("DELETE FROM job WHERE id = 3;; COMMIT").await;
            other.query("COMMIT").await;
        }
    }
}

#[tokio::test]
async fn random_choice_locks_the_rows_that_it_returns() {
    let choice = "SELECT id FROM job ORDER BY random() LIMIT 3 FOR UPDATE";
    for (sql, is_exact) in [
        (choice, true),
        (&format!("{choice} SKIP LOCKED"), true),
        (
            "SELECT id FROM job WHERE random() < 0.2 LIMIT 3 FOR UPDATE SKIP LOCKED",
            true,
        ),
        (
            &format!(
                "UPDATE job SET state = random() WHERE id IN ({choice} SKIP LOCKED) RETURNING id"
            ),
            true,
        ),
        (
            &format!("SELECT 0 WHERE random() > 2 UNION ALL SELECT * FROM ({choice}) AS a"),
            false,
        ),
    ] {
        let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 1000)
            .await
            .connect();
        let chosen_ids = holder.query(&format!("BEGIN;; {sql}")).await;
        let free_ids = other
            .query("SELECT id FROM job FOR UPDATE SKIP LOCKED")
            .await;
        assert_eq!(chosen_ids.len(), 3, "{sql}");
        assert!(chosen_ids.iter().all(|id| !free_ids.contains(id)), "{sql}");
        assert!(!is_exact || free_ids.len() == 997, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn trigger_that_empties_a_table_waits_for_its_row_locks() {
    for (prefix, suffix) in [("", ""), ("BEGIN;;", ";; COMMIT")] {
        let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
        let trigger = "CREATE TRIGGER clear AFTER INSERT ON event BEGIN DELETE FROM job; END";
        holder
            .query(&format!("{trigger};; {}", format_row_lock(1)))
            .await;
        other.timeouts.lock_ms = 1000;
        let insert = format!("{prefix}INSERT INTO event(body) VALUES ('a'){suffix}");
        other.expect_error(&insert, UNAVAILABLE).await;
        holder.query("COMMIT").await;
        assert!(
            other
                .query(&format!("{insert};; SELECT * FROM job"))
                .await
                .is_empty()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn view_locks_its_table_beside_a_row_of_that_table() {
    for sql in [
        "SELECT state, (SELECT sum(id) FROM open_job) FROM job WHERE id = 1",
        "UPDATE job SET state = (SELECT sum(id) FROM open_job) WHERE id = 1 RETURNING state",
    ] {
        let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
        holder
            .query(&format!(
                "BEGIN;; INSERT INTO event(body) VALUES ('a');; {sql}"
            ))
            .await;
        other.timeouts.lock_ms = 1000;
        other
            .expect_error("DELETE FROM job WHERE id = 2", UNAVAILABLE)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn triggers_query_locks_a_table_that_its_statement_scans() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
    let trigger = "CREATE TRIGGER keep_one AFTER UPDATE ON job BEGIN \
        SELECT RAISE(ABORT, 'no job is new') WHERE NOT EXISTS (SELECT 1 FROM job WHERE state = 'new'); END";
    holder
        .query(&format!(
            "{trigger};; BEGIN;; UPDATE job SET state = 'done' WHERE id = 1"
        ))
        .await;
    other.timeouts.lock_ms = 1000;
    other
        .expect_error("DELETE FROM job WHERE id = 2", UNAVAILABLE)
        .await;
}

#[tokio::test(start_paused = true)]
async fn key_range_uses_the_sessions_time_zone() {
    let [mut holder, mut other] = Fixture::create("CREATE TABLE booking(slot timestamptz)")
        .await
        .connect();
    holder.state.time_zone = find_zone("Europe/Berlin");
    holder.query("BEGIN").await;
    let lock = Step::Execute(Execution {
        parameters: vec![Some("2027-03-01 10:00".into())],
        ..create_execution("SELECT * FROM booking WHERE slot = $1 FOR UPDATE")
    });
    assert_eq!(holder.send_steps(vec![lock]).await.reply.error, None);
    other.timeouts.lock_ms = 1000;
    other
        .expect_error(
            "INSERT INTO booking VALUES ('2027-03-01 09:00Z')",
            UNAVAILABLE,
        )
        .await;
    other
        .query("INSERT INTO booking VALUES ('2027-03-01 10:00Z')")
        .await;
}

/// The session, the row's id and whether the lock is shared, for each row that a clause has returned.
type Grants = RefCell<Vec<(u64, String, bool)>>;

/// Returns the number of statements that succeeded.
async fn lock_random_rows(mut client: Client, grants: &Grants) -> usize {
    let session = client.id.sequence;
    let (mut random, mut success_count) = (SmallRng::seed_from_u64(session), 0);
    for _ in 0..200 {
        client.query("BEGIN;; SAVEPOINT s").await;
        for _ in 0..3 {
            let (id, is_shared) = (random.random_range(1..8), random.random_bool(0.5));
            let mode = if is_shared { "SHARE" } else { "UPDATE" };
            let range = format!("WHERE id BETWEEN {id} AND {} FOR {mode}", id + 1);
            let sql = match random.random_range(0..7) {
                0 => format!("SELECT id FROM open_job {range}"),
                1 => format!(
                    "SELECT id FROM counter, LATERAL (SELECT id, value FROM job {range}) AS a"
                ),
                2 => format!("SELECT id FROM job {range} SKIP LOCKED"),
                3 => format!("SELECT id FROM job {range} NOWAIT"),
                4 => format!("SELECT id FROM job {range}"),
                _ => format!("SELECT id FROM job WHERE id = {id} FOR {mode}"),
            };
            let result = client.try_query(&sql).await;
            success_count += usize::from(result.is_ok());
            let ids = result.unwrap_or_else(|error| {
                assert!(
                    [SqlState::DEADLOCK_DETECTED, UNAVAILABLE].contains(&error.state),
                    "{sql}: {error}"
                );
                // The error has rolled back to the savepoint.
                grants
                    .borrow_mut()
                    .retain(|(holder, ..)| *holder != session);
                Vec::new()
            });
            let conflicts = |(holder, id, is_held_shared): &(u64, String, bool)| {
                *holder != session && ids.contains(id) && !(is_shared && *is_held_shared)
            };
            assert!(
                !grants.borrow().iter().any(conflicts),
                "{session}, {sql}: {grants:?}"
            );
            (grants.borrow_mut()).extend(ids.into_iter().map(|id| (session, id, is_shared)));
            tokio::task::yield_now().await;
        }
        (grants.borrow_mut()).retain(|(holder, ..)| *holder != session);
        client.query("ROLLBACK").await;
    }
    success_count
}

#[tokio::test]
async fn random_clauses_never_return_a_locked_row_through_handoffs() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 8).await;
    let (router, grants) = (
        Rc::new(Router::new(fixture.database.clone())),
        Grants::default(),
    );
    let clients = (100..105).map(|id| lock_random_rows(Client::with_router(&router, id), &grants));
    let success_counts = run_with_handoffs(&fixture, &router, join_all(clients)).await;
    assert!(
        success_counts.iter().all(|count| *count > 100),
        "{success_counts:?}"
    );
}

#[tokio::test]
async fn aggregates_that_wait_for_one_row_all_get_their_locks() {
    for waiter_count in [2, 3] {
        let fixture = create_jobs(ConcurrencyControl::Hybrid, 1).await;
        let [mut holder, mut waiters @ ..] = fixture.connect::<4>();
        holder.query(&format_row_lock(1)).await;
        let mut waits = pin!(join_all(waiters[..waiter_count].iter_mut().map(
            async |waiter| {
                waiter.timeouts.lock_ms = 20_000;
                waiter
                    .query("BEGIN;; SELECT count(*) FROM job FOR UPDATE;; COMMIT")
                    .await
            }
        )));
        assert_blocked(waits.as_mut()).await;
        holder.query("COMMIT").await;
        assert_eq!(waits.await, vec![["1"]; waiter_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn batched_updates_take_a_bounded_number_of_locks() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 400_000).await;
    let [mut holder, mut other] = fixture.connect();
    holder.query("BEGIN").await;
    for start in (0..400_000).step_by(5000) {
        let end = start + 5000;
        holder
            .query(&format!(
                "UPDATE job SET state = 'old' WHERE id > {start} AND id <= {end}"
            ))
            .await;
        assert!(fixture.database.get_statistics().lock_count < end.min(300_000) + 100);
        if end == 120_000 {
            let claim = "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
            assert_eq!(other.query(claim).await, ["120001"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_with_skip_locked_on_another_table_locks_its_rows() {
    for lock_count in [0, 9990] {
        let fixture = create_jobs(ConcurrencyControl::Hybrid, 10_100).await;
        let [mut holder, mut other] = fixture.connect();
        for sql in [
            "CREATE TABLE item(id INTEGER PRIMARY KEY, n INTEGER);;\
             INSERT INTO item SELECT id, 0 FROM job WHERE id <= 100",
            &format!(
                "BEGIN;; UPDATE job SET state = 'old' WHERE id > {}",
                10_100 - lock_count
            ),
            "UPDATE item SET n = n + 1 \
             WHERE id IN (SELECT id FROM job WHERE id <= 100 FOR UPDATE SKIP LOCKED) RETURNING n",
        ] {
            holder.query(sql).await;
        }
        let claim = "BEGIN;; SELECT id FROM item WHERE id = 5 FOR UPDATE SKIP LOCKED";
        assert!(
            other.query(claim).await.is_empty(),
            "item 5 is not locked after {lock_count} earlier row locks"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn trigger_that_reads_only_its_own_row_locks_no_table() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
    holder
        .query(
            "CREATE TRIGGER normalize AFTER UPDATE ON job BEGIN \
             SELECT RAISE(ABORT, 'empty') WHERE new.state = ''; \
             INSERT INTO event(body) SELECT state FROM job WHERE id = new.id; \
             UPDATE job SET state = lower(state) WHERE id = new.id; END;;\
             BEGIN;; UPDATE job SET state = 'DONE' WHERE id = 1",
        )
        .await;
    other.timeouts.lock_ms = 1000;
    other.query("DELETE FROM job WHERE id = 2").await;
}

#[tokio::test(start_paused = true)]
async fn claim_past_the_row_lock_budget_locks_only_its_rows() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 6001).await;
    let [mut holder, mut other] = fixture.connect();
    let claim = "BEGIN;; UPDATE job SET state = 'taken' WHERE id IN \
        (SELECT id FROM job ORDER BY id LIMIT 6000 FOR UPDATE SKIP LOCKED) RETURNING id";
    assert_eq!(holder.query(claim).await.len(), 6000);
    other.timeouts.lock_ms = 1000;
    assert_eq!(other.query(claim).await, ["6001"]);
}

#[tokio::test(start_paused = true)]
async fn skip_locked_with_a_random_condition_returns_each_row_that_it_locks() {
    for order in [
        "ORDER BY random()",
        "ORDER BY id DESC",
        "* (SELECT 1) ORDER BY random()",
    ] {
        let fixture = create_jobs(ConcurrencyControl::Hybrid, 1000).await;
        let [mut first, mut second, mut other] = fixture.connect();
        let claim = format!(
            "BEGIN;; SELECT id FROM job WHERE random() < 0.3 {order} LIMIT 20 FOR UPDATE SKIP LOCKED"
        );
        let mut ids = first.query(&claim).await;
        ids.extend(second.query(&claim).await);
        assert_eq!(ids.len(), 40, "{order}");
        hand_off(&fixture, [&mut first, &mut second, &mut other]);
        let claim_all = "BEGIN;; SELECT id FROM job FOR UPDATE SKIP LOCKED";
        ids.extend(other.query(claim_all).await);
        assert_eq!((ids.len(), BTreeSet::from_iter(&ids).len()), (1000, 1000));
        for (client, id) in [(&mut first, &ids[0]), (&mut second, &ids[20])] {
            let sql = format!("UPDATE job SET state = 'done' WHERE id = {id};; COMMIT");
            client.query(&sql).await;
        }
    }
}

fn format_key_query(batch_index: usize, clause: &str) -> String {
    let ids = (batch_index * 1000..).take(1000).map(|id| id.to_string());
    let ids = Vec::from_iter(ids).join(",");
    format!("SELECT id FROM job WHERE id IN ({ids}) {clause}")
}

#[tokio::test]
async fn queries_after_a_write_take_a_bounded_number_of_locks() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 1).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("BEGIN;; DELETE FROM account WHERE id = 1")
        .await;
    for index in 0..150 {
        client.query(&format_key_query(index, "")).await;
    }
    let lock_count = fixture.database.get_statistics().lock_count;
    assert!(lock_count < 102_000, "{lock_count} locks");
    other.timeouts.lock_ms = 1;
    (other.expect_error("INSERT INTO job VALUES (149999, 'new')", UNAVAILABLE)).await;
}

#[tokio::test]
async fn locks_count_against_the_memory_of_the_node() {
    const MAX_SIZE: usize = 16 << 20;
    static MEMORY: NodeMemory = NodeMemory::new(MAX_SIZE, MAX_SIZE);
    let config = DatabaseConfig {
        node_memory: &MEMORY,
        ..DatabaseConfig::default()
    };
    let schema = "CREATE TABLE job(id INTEGER PRIMARY KEY);; INSERT INTO job SELECT * FROM generate_series(0, 99999)";
    let fixture = Fixture::create_with_config(config, schema).await;
    let [mut client] = fixture.connect();
    client.query("BEGIN").await;
    for index in 0..100 {
        client
            .query(&format_key_query(index, "FOR UPDATE SKIP LOCKED"))
            .await;
        if fixture.database.holds_write_lock(client.id) {
            assert!(MEMORY.get_working_bytes() > MAX_SIZE / 4);
            client.query("COMMIT").await;
            drop(fixture.database.release_memory());
            return assert_eq!(MEMORY.get_working_bytes(), 0);
        }
    }
    panic!("100,000 locks fit in 16 MiB");
}

/// Each of two transactions locks one row, and then its half of `job_count` rows.
async fn lock_both_halves(job_count: u64) {
    let [mut first, mut second] = create_jobs(ConcurrencyControl::Hybrid, job_count)
        .await
        .connect();
    first
        .query("UPDATE job SET state = 'old' WHERE id % 2 = 0")
        .await;
    first.query(&format_row_lock(1)).await;
    second.query(&format_row_lock(2)).await;
    let (first_result, second_result) = futures::join!(
        first.try_query("SELECT id FROM job WHERE state = 'new' FOR UPDATE"),
        second.try_query("SELECT id FROM job WHERE state = 'old' FOR UPDATE"),
    );
    let states = [first_result, second_result].map(|result| result.err().map(|error| error.state));
    assert_eq!(states, [None; 2], "clauses without a common row deadlock");
}

#[tokio::test(start_paused = true)]
async fn large_locking_clauses_on_different_rows_do_not_deadlock() {
    lock_both_halves(20_010).await;
}

#[tokio::test(start_paused = true)]
async fn clauses_with_250_000_rows_each_do_not_deadlock() {
    lock_both_halves(500_010).await;
}

#[tokio::test(start_paused = true)]
async fn large_clauses_on_one_range_exclude_exactly_their_rows_through_a_handoff() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 30_030).await;
    let [mut holder, mut other] = fixture.connect();
    let format_lock =
        |remainder| format!("SELECT id FROM job WHERE id % 3 = {remainder} FOR UPDATE");
    let claim = "SELECT id FROM job WHERE id <= 3 FOR UPDATE SKIP LOCKED";
    holder.timeouts.lock_ms = 1000;
    holder.query(&format!("BEGIN;; {}", format_lock(0))).await;
    assert_eq!(other.query(claim).await, ["1", "2"]);
    holder.query(&format_lock(1)).await;
    hand_off(&fixture, [&mut holder, &mut other]);
    assert_eq!(other.query(&format!("BEGIN;; {claim}")).await, ["2"]);
    holder.expect_error(&format_lock(2), UNAVAILABLE).await;
}

#[tokio::test(start_paused = true)]
async fn shared_range_after_a_failed_exclusive_one_excludes_its_rows_through_a_handoff() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 3).await;
    let [mut holder, mut other] = fixture.connect();
    (holder.timeouts.lock_ms, other.timeouts.lock_ms) = (1000, 1000);
    other.query(&format_row_lock(2)).await;
    holder.query("BEGIN;; SAVEPOINT s").await;
    holder.expect_error(LOCK_VIEW, UNAVAILABLE).await;
    other.query("ROLLBACK").await;
    holder
        .query("ROLLBACK TO s;; SELECT id FROM open_job FOR SHARE")
        .await;
    hand_off(&fixture, [&mut holder, &mut other]);
    other.expect_error(&format_row_lock(2), UNAVAILABLE).await;
}

#[tokio::test(start_paused = true)]
async fn triggers_query_locks_a_table_whose_locked_rows_its_statement_skips() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
    holder.query("CREATE TRIGGER run_one AFTER UPDATE ON job BEGIN \
             SELECT RAISE(ABORT, 'two jobs') WHERE (SELECT count(*) FROM job WHERE state = 'taken') > 1; END;;\
             BEGIN;; UPDATE job SET state = 'taken' WHERE id = (SELECT id FROM job LIMIT 1 FOR UPDATE SKIP LOCKED)").await;
    other.timeouts.lock_ms = 1000;
    other
        .expect_error("UPDATE job SET state = 'taken' WHERE id = 2", UNAVAILABLE)
        .await;
}

#[tokio::test]
async fn listed_and_unlisted_clauses_on_one_range_do_not_deadlock() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 10_010).await;
    let [mut holder, first, second] = fixture.connect();
    holder.query(&format_row_lock(1)).await;
    let sessions = [first.id, second.id];
    let wait_until_blocked = async |session| {
        while !fixture.database.is_waiting_for_lock(session) {
            tokio::task::yield_now().await
        }
    };
    let lock_jobs = async |mut client: Client, limit| {
        client
            .query(&format!(
                "BEGIN;; SELECT id FROM job WHERE state = 'new' {limit} FOR UPDATE;; ROLLBACK"
            ))
            .await
            .len()
    };
    let (first_count, second_count, _) = futures::join!(
        lock_jobs(first, "LIMIT 1"),
        async {
            wait_until_blocked(sessions[0]).await;
            lock_jobs(second, "").await
        },
        async {
            wait_until_blocked(sessions[1]).await;
            holder.query("COMMIT").await
        }
    );
    assert_eq!((first_count, second_count), (1, 10_010));
}

#[tokio::test(start_paused = true)]
async fn random_writes_skip_locked_rows_under_a_random_condition() {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 1000).await;
    let [mut first, mut second] = fixture.connect();
    for value in ["random()::text", "(SELECT gen_random_uuid()::text)"] {
        let claim = format!(
            "BEGIN;; UPDATE job SET state = {value} WHERE id IN (SELECT id FROM job WHERE state = 'new' \
             AND random() < 0.3 ORDER BY random() LIMIT 30 FOR UPDATE SKIP LOCKED) RETURNING id"
        );
        let mut ids = BTreeSet::from_iter(first.query(&claim).await);
        ids.extend(second.query(&claim).await);
        assert_eq!(ids.len(), 60, "{value}");
        hand_off(&fixture, [&mut first, &mut second]);
        second.query("COMMIT").await;
        first.query("COMMIT").await;
    }
}

/// Each selects 30 jobs by a random condition that depends on more than the job's row.
const RANDOM_CLAIMS: [&str; 7] = [
    "SELECT id FROM job WHERE random() < (SELECT count(*) / 4.0 FROM account) ORDER BY random() \
     LIMIT 30 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM job WHERE random() < (SELECT count(*) / 4.0 FROM account) \
     LIMIT 30 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM job WHERE random() < (SELECT count(*) / 4.0 FROM account WHERE value > -job.id) \
     LIMIT 30 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM job WHERE id > (SELECT random() * max(value) FROM account) ORDER BY id \
     LIMIT 30 FOR UPDATE SKIP LOCKED",
    "SELECT j.id FROM job j JOIN account a ON a.id = 1 AND random() * j.id < a.value * 10 \
     ORDER BY random() LIMIT 30 FOR UPDATE OF j SKIP LOCKED",
    "SELECT j.id FROM job j, account a WHERE a.id = 1 AND random() * j.id < a.value * 10 \
     ORDER BY random() LIMIT 30 FOR UPDATE OF j SKIP LOCKED",
    "SELECT j.id FROM job j JOIN job k ON k.id = j.id WHERE random() * j.id < 100 \
     ORDER BY random() LIMIT 30 FOR UPDATE SKIP LOCKED",
];

/// Asserts that `sql` returns exactly the 30 jobs that it locks, unless it fails.
async fn claim_random_jobs(sql: &str) -> Result<(), SqlState> {
    let fixture = create_jobs(ConcurrencyControl::Hybrid, 1000).await;
    let [mut holder, mut other] = fixture.connect();
    other.query(&format_row_lock(1)).await;
    holder.query("BEGIN").await;
    let ids = holder.try_query(sql).await.map_err(|error| error.state)?;
    assert_eq!(ids.len(), 30, "{sql}");
    let free_ids = other
        .query("SELECT id FROM job FOR UPDATE SKIP LOCKED")
        .await;
    assert_eq!(free_ids.len(), 970, "{sql}");
    assert!(!ids.iter().any(|id| free_ids.contains(id)), "{sql}");
    hand_off(&fixture, [&mut holder, &mut other]);
    holder.query("COMMIT").await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn random_term_with_a_subquery_changes_each_locked_row() {
    for claim in RANDOM_CLAIMS {
        let update = "UPDATE job SET state = random()::text";
        for sql in [
            claim.to_owned(),
            format!("{update} WHERE id IN ({claim}) RETURNING id"),
            format!("WITH c AS ({claim}) {update} FROM c WHERE job.id = c.id RETURNING job.id"),
        ] {
            assert_eq!(claim_random_jobs(&sql).await, Ok(()), "{sql}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn random_term_with_a_subquery_locks_its_rows_after_other_random_values() {
    for claim in RANDOM_CLAIMS {
        let sql = format!(
            "UPDATE job SET state = 'taken' WHERE id IN (SELECT -1 WHERE random() < 2 \
             UNION ALL SELECT id FROM ({claim}) c) RETURNING id"
        );
        assert_eq!(claim_random_jobs(&sql).await, Ok(()), "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn trigger_that_validates_an_inserted_row_locks_no_table() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 1).await.connect();
    holder
        .query(
            "CREATE TRIGGER validate BEFORE INSERT ON job BEGIN \
             SELECT RAISE(ABORT, 'empty') WHERE new.state = ''; END;;\
             BEGIN;; INSERT INTO job VALUES (2, 'new')",
        )
        .await;
    other.timeouts.lock_ms = 1000;
    other.query("INSERT INTO job VALUES (3, 'new')").await;
}

#[tokio::test(start_paused = true)]
async fn exclusive_clause_returns_no_row_that_only_a_shared_one_has_locked() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 3).await.connect();
    let sql = "WITH x AS (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED), \
        y AS (SELECT id FROM job ORDER BY id LIMIT 1 FOR SHARE SKIP LOCKED) SELECT * FROM x, y";
    holder
        .query("BEGIN;; SELECT id FROM job WHERE id = 3 FOR SHARE")
        .await;
    assert_eq!(other.query(sql).await, ["1|1"]);
    holder
        .query("SELECT id FROM job WHERE id = 1 FOR SHARE")
        .await;
    assert_eq!(other.query(sql).await, ["2|1"]);
}

#[tokio::test(start_paused = true)]
async fn autocommit_clause_skips_a_shared_row_only_if_it_is_exclusive() {
    let [mut holder, mut other] = create_jobs(ConcurrencyControl::Hybrid, 2).await.connect();
    holder
        .query("BEGIN;; SELECT id FROM job WHERE id = 1 FOR SHARE")
        .await;
    for (strength, expected) in [("SHARE", &["1", "2"][..]), ("UPDATE", &["2"])] {
        let sql = format!(
            "DELETE FROM event;; INSERT INTO event(body) SELECT id FROM job \
             FOR {strength} SKIP LOCKED RETURNING body"
        );
        assert_eq!(other.query(&sql).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn self_join_keeps_the_condition_and_strength_of_each_alias() {
    let [mut first, mut second] = create_jobs(ConcurrencyControl::Hybrid, 3).await.connect();
    let join = "BEGIN;; SELECT c.id FROM job c JOIN job p ON p.id = 1 WHERE c.id > 1 + random() / 2 ORDER BY c.id LIMIT 1";
    let sql = format!("{join} FOR UPDATE SKIP LOCKED;; ROLLBACK");
    assert_eq!(first.query(&sql).await, ["2"]);
    let sql = format!("{join} FOR UPDATE OF c SKIP LOCKED FOR SHARE OF p");
    assert_eq!(first.query(&sql).await, ["2"]);
    assert_eq!(second.query(&sql).await, ["3"]);
}

#[tokio::test(start_paused = true)]
async fn waiters_for_a_row_of_a_view_keep_their_order() {
    let [mut holder, waiters @ ..] = create_jobs(ConcurrencyControl::Hybrid, 3)
        .await
        .connect::<6>();
    holder.query(LOCK_VIEW).await;
    let (order, sleep) = (RefCell::new(Vec::new()), |seconds| {
        tokio::time::sleep(std::time::Duration::from_secs(seconds))
    });
    let requests = (0..).zip(waiters).map(async |(index, mut waiter)| {
        sleep(index).await;
        waiter.query(&format_row_lock(2)).await;
        order.borrow_mut().push(index);
        sleep(1).await;
        waiter.query("COMMIT").await;
    });
    futures::join!(join_all(requests), async {
        sleep(10).await;
        holder.query("COMMIT").await
    });
    assert_eq!(order.take(), [0, 1, 2, 3, 4]);
}
