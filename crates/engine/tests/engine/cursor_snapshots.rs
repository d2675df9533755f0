//! A cursor returns the rows of its declaration, whatever moves its transaction to a newer snapshot.

use std::pin::pin;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, SqlError, SqlState};

use crate::moves::hand_off;
use crate::optimistic::create_fixture;
use crate::support::*;

const ROW_COUNT: usize = 150;
const QUERY: &str = "SELECT id, value FROM item";
/// It has too many rows for a predicted lock.
const LARGE_QUERY: &str = "SELECT i FROM generate_series(1, 25000) i";
/// No other session changes what these return.
const STATEMENTS: [&str; 7] = [
    "SELECT id FROM setting WHERE id = 1",
    "SELECT id FROM setting WHERE id = 2",
    "SELECT id FROM setting WHERE id = 1 FOR UPDATE",
    "INSERT INTO report VALUES (1)",
    "SAVEPOINT s;; INSERT INTO report VALUES (2);; ROLLBACK TO s",
    "CREATE TABLE IF NOT EXISTS extra(x int)",
    "SELECT pg_advisory_xact_lock(1)",
];

pub fn create_opening(cursor: u32, sql: &str, row_count: u32) -> Step {
    Step::Execute(Execution {
        row_limit: Some(RowLimit {
            cursor: CursorId(cursor),
            row_count,
        }),
        ..create_execution(sql)
    })
}

pub async fn run_steps(client: &mut Client, steps: Vec<Step>) -> Result<Vec<String>, SqlError> {
    let reply = client.send_steps(steps).await.reply;
    reply
        .error
        .map_or_else(|| Ok(decode_rows(&reply.outputs)), Err)
}

pub async fn declare_cursor(client: &mut Client, cursor: u32, sql: &str) -> Result<(), SqlError> {
    let steps = vec![
        create_opening(cursor, sql, 0),
        Step::CloseCursor(CursorId(cursor)),
    ];
    run_steps(client, steps).await.map(drop)
}

/// Fetches all of [`QUERY`] between random statements, commits and handoffs. Returns whether it got a conflict.
async fn run_random_transaction(seed: u64) -> bool {
    let mut random = SmallRng::seed_from_u64(seed);
    let fixture = Fixture::create(&format!(
        "{};; {};; CREATE TABLE report(x int)",
        format_filled_table("item", ROW_COUNT as u64),
        format_filled_table("setting", 3)
    ))
    .await;
    let modes = [
        ConcurrencyControl::Hybrid,
        ConcurrencyControl::Optimistic,
        ConcurrencyControl::Lock,
    ];
    fixture
        .database
        .set_concurrency_control(modes[seed as usize % 3]);
    let [mut client, mut other] = fixture.connect();
    other.timeouts.lock_ms = 1;
    let (expected, fetch_size) = (
        other.query(QUERY).await,
        [1, 1, 2, 30][random.random_range(0..4)],
    );
    if random.random_bool(0.1) {
        client.query("CREATE TEMP TABLE scratch(x int)").await;
    }
    client.query("BEGIN").await;
    let (mut rows, mut is_open) = (Vec::new(), random.random_bool(0.5));
    match is_open {
        true => {
            rows = run_steps(&mut client, vec![create_opening(1, QUERY, fetch_size)])
                .await
                .unwrap()
        }
        false => declare_cursor(&mut client, 1, QUERY).await.unwrap(),
    }
    if random.random_bool(0.3) {
        declare_cursor(&mut client, 2, LARGE_QUERY).await.unwrap();
    }
    let (changes_result, mut is_changed) = (random.random_bool(0.6), false);
    for index in 0.. {
        let (statement_index, mut steps) = (random.random_range(0..STATEMENTS.len()), Vec::new());
        match random.random_range(if index < 15 { 0..10 } else { 9..10 }) {
            0..3 => {
                let id = random.random_range(rows.len() + 1..=ROW_COUNT);
                let assignment = if changes_result {
                    "value = 1"
                } else {
                    "padding = NULL"
                };
                let sql = format!("UPDATE item SET {assignment} WHERE id = {id}");
                is_changed |= other.try_query(&sql).await.is_ok() && changes_result;
            }
            3 => {
                let sql = "SELECT pg_advisory_xact_lock(1);; UPDATE setting SET value = value + 1 WHERE id = 3";
                let _ = other.try_query(sql).await;
            }
            4..7 => {
                // A gateway opens each declared cursor before a write.
                if (3..6).contains(&statement_index) && !std::mem::replace(&mut is_open, true) {
                    steps.push(create_opening(1, QUERY, 0));
                }
                steps.extend(parse_steps(STATEMENTS[statement_index]));
            }
            7 => steps.push(Step::CloseCursor(CursorId(2))),
            8 if client.state.temp_objects.is_none() => {
                drop(hand_off(&fixture, [&mut client, &mut other]))
            }
            _ if std::mem::replace(&mut is_open, true) => steps.push(Step::Fetch(RowLimit {
                cursor: CursorId(1),
                row_count: fetch_size,
            })),
            _ => steps.push(create_opening(1, QUERY, fetch_size)),
        }
        match run_steps(&mut client, steps).await {
            Ok(new_rows) => rows.extend(new_rows.into_iter().filter(|row| row.contains('|'))),
            Err(error) => {
                assert!(
                    is_changed && error.state == SqlState::SERIALIZATION_FAILURE,
                    "seed {seed}: {error}"
                );
                return true;
            }
        }
        assert!(expected.starts_with(&rows), "seed {seed}: {rows:?}");
        if rows.len() == ROW_COUNT {
            break;
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn random_cursors_return_their_declared_rows_and_fail_only_after_a_change() {
    let mut conflict_count = 0;
    for seed in 0..600 {
        conflict_count += usize::from(run_random_transaction(seed).await);
    }
    assert!(
        (100..400).contains(&conflict_count),
        "{conflict_count} conflicts"
    );
}

#[tokio::test(start_paused = true)]
async fn cursor_without_a_locking_clause_reads_locked_rows() {
    let [mut client, mut holder] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    holder
        .query("BEGIN;; SELECT id FROM account FOR UPDATE")
        .await;
    client.timeouts.lock_ms = 200;
    client
        .query("BEGIN;; INSERT INTO file DEFAULT VALUES")
        .await;
    let sql = "SELECT value FROM account";
    declare_cursor(&mut client, 1, sql).await.unwrap();
    let rows = run_steps(&mut client, vec![create_opening(1, sql, 3)]).await;
    assert_eq!(rows.unwrap(), ["10", "20", "30"]);
}

#[tokio::test(start_paused = true)]
async fn waiting_transaction_keeps_only_the_declared_locks_that_it_has_used() {
    let format_lock = |id| format!("SELECT value FROM account WHERE id = {id} FOR UPDATE");
    for is_used in [false, true] {
        let [mut client, mut other] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, &format_lock(1))
            .await
            .unwrap();
        if is_used {
            client.query(&format_lock(1)).await;
        }
        other.query(&format!("BEGIN;; {}", format_lock(2))).await;
        let mut steps = parse_steps(&format_lock(2));
        steps.push(create_opening(1, &format_lock(1), 1));
        let mut request = pin!(run_steps(&mut client, steps));
        assert_blocked(request.as_mut()).await;
        let result = other
            .try_query(&format!("{};; COMMIT", format_lock(1)))
            .await;
        assert_eq!(
            result.err().map(|error| error.state),
            is_used.then_some(SqlState::DEADLOCK_DETECTED)
        );
        assert_eq!(request.await.unwrap(), ["20", "10"]);
    }
}
