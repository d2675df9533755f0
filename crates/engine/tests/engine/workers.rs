//! Queries on worker threads.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::time::Duration;

use futures::future::join_all;
use tenure_engine::{Database, DatabaseConfig, Limits, WorkerBatch, WorkerConfig};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::{CursorId, Execution, Request, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SessionId, SqlState};

use crate::moves::hand_off;
use crate::support::*;

const SUM: &str = "SELECT sum(value) FROM t";
const ENDLESS_SERIES: &str = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s)";
const POLL_INTERVAL: Duration = Duration::from_millis(1);

fn create_config(workers: WorkerConfig) -> DatabaseConfig {
    DatabaseConfig {
        workers: Some(workers),
        ..DatabaseConfig::default()
    }
}

async fn create_fixture(config: DatabaseConfig) -> Fixture {
    Fixture::create_with_config(config, &format_filled_table("t", 2000)).await
}

fn format_endless_query() -> String {
    format!("{ENDLESS_SERIES} SELECT count(*) FROM s")
}

fn count_worker_queries(database: &Database) -> u64 {
    database.get_statistics().worker_query_count
}

/// Polls `request`, which must not complete, until `condition` holds.
async fn poll_until(mut request: Pin<&mut impl Future>, condition: impl Fn() -> bool) {
    while !condition() {
        assert!(
            tokio::time::timeout(POLL_INTERVAL, &mut request)
                .await
                .is_err()
        );
    }
    assert!(futures::poll!(request).is_pending());
}

async fn wait_until(condition: impl Fn() -> bool) {
    poll_until(pin!(std::future::pending::<()>()), condition).await;
}

#[tokio::test]
async fn long_query_moves_once_and_then_starts_on_a_worker() {
    let fixture = create_fixture(create_config(WorkerConfig {
        min_query_time: Duration::from_millis(2),
        ..start_workers(1)
    }))
    .await;
    let [mut client] = fixture.connect();
    assert_eq!(
        client.query("SELECT value FROM t WHERE id = 7").await,
        ["0"]
    );
    let initial = fixture.database.get_statistics();
    assert_eq!(initial.worker_query_count, 0);
    for query_count in 1..=3 {
        let sql = "SELECT count(*) FROM t AS a, t AS b WHERE a.id < b.id";
        assert_eq!(client.query(sql).await, ["1999000"]);
        let statistics = fixture.database.get_statistics();
        assert_eq!(statistics.worker_query_count, query_count);
        assert_eq!(statistics.restart_count, initial.restart_count + 1);
    }
}

#[tokio::test]
async fn query_that_needs_its_session_stays_on_the_writer() {
    let fixture = create_fixture(create_config(start_workers(1))).await;
    let [mut client] = fixture.connect();
    for (sql, expected) in [
        (
            "BEGIN;; UPDATE t SET value = 5 WHERE id = 1;; SELECT sum(value) FROM t;; ROLLBACK",
            "5",
        ),
        (
            "BEGIN;; CREATE TABLE u AS SELECT 3 AS x;; SELECT x FROM u;; ROLLBACK",
            "3",
        ),
        ("SELECT id FROM t WHERE id = 2 FOR UPDATE", "2"),
        ("CREATE SEQUENCE s;; SELECT nextval('s')", "1"),
        (
            "CREATE TEMP TABLE t AS SELECT 9 AS value;; SELECT sum(value) FROM t",
            "9",
        ),
    ] {
        assert_eq!(client.query(sql).await, [expected], "{sql}");
        assert_eq!(count_worker_queries(&fixture.database), 0, "{sql}");
    }
}

#[tokio::test]
async fn worker_returns_a_query_that_reads_the_lock_table() {
    let fixture = create_fixture(create_config(start_workers(1))).await;
    let [mut holder, mut waiter, mut observer] = fixture.connect();
    let (holder_id, waiter_id) = (holder.id.get_process_id(), waiter.id.get_process_id());
    holder.query("BEGIN;; DELETE FROM t WHERE id = 1").await;
    let mut wait = pin!(waiter.query("DELETE FROM t WHERE id = 1"));
    assert_blocked(wait.as_mut()).await;
    // The second query has sent several partial results before its first call.
    for row_count in [1, 2000] {
        let sql = format!(
            "SELECT id, CASE WHEN id = {row_count} THEN pg_blocking_pids({waiter_id} + value) END, padding \
             FROM t WHERE id <= {row_count}"
        );
        let rows = observer.query(&sql).await;
        assert_eq!(rows.len(), row_count);
        assert!(rows[row_count - 1].starts_with(&format!("{row_count}|{{{holder_id}}}|")));
    }
    assert_eq!(count_worker_queries(&fixture.database), 2);
}

#[tokio::test]
async fn each_query_sees_one_snapshot_with_every_earlier_commit() {
    for cache_page_count in [16, 300, 4096] {
        let fixture = create_fixture(DatabaseConfig {
            cache_size_bytes: cache_page_count * PAGE_SIZE,
            ..create_config(start_workers(3))
        })
        .await;
        let [mut writer, readers @ ..] = fixture.connect::<5>();
        let commit_count = &Cell::new(0_u64);
        let write = async {
            loop {
                let id = commit_count.get() * 37 % 500 + 1;
                let sql = format!(
                    "UPDATE t SET value = value + 1 WHERE id IN ({id}, {id} + 700, {id} + 1400)"
                );
                writer.query(&sql).await;
                commit_count.update(|count| count + 1);
                tokio::task::yield_now().await;
            }
        };
        let read = readers.map(|mut reader| async move {
            reader.state.isolation.database = IsolationLevel::RepeatableRead;
            for _ in 0..4 {
                let min_count = commit_count.get();
                let sums = reader
                    .query(&format!("{SUM};; BEGIN;; {SUM};; {SUM};; COMMIT"))
                    .await;
                assert_eq!(sums[1], sums[2]);
                for sum in sums.iter().map(|sum| sum.parse::<u64>().unwrap()) {
                    assert!(
                        sum % 3 == 0 && (min_count..=commit_count.get() + 1).contains(&(sum / 3))
                    );
                }
            }
        });
        tokio::select! {
            _ = write => {}
            _ = join_all(read) => {}
        }
        assert_eq!(count_worker_queries(&fixture.database), 48);
    }
}

#[tokio::test]
async fn worker_follows_schema_changes_staged_commits_and_vacuum() {
    let mut config = create_config(start_workers(1));
    config.limits.spill_threshold_bytes = 256 << 10;
    let fixture = create_fixture(config).await;
    let [mut client] = fixture.connect();
    for (sql, expected) in [
        ("UPDATE t SET value = 1 WHERE id = 1", "1"),
        ("UPDATE t SET value = 2, padding = randomblob(900)", "4000"),
        ("DELETE FROM t WHERE id % 2 = 0;; VACUUM", "2000"),
        (
            "DROP TABLE t;; CREATE TABLE u(x);; CREATE TABLE t AS SELECT 7 AS value",
            "7",
        ),
    ] {
        client.query(sql).await;
        assert_eq!(client.query(SUM).await, [expected], "{sql}");
    }
    assert_eq!(count_worker_queries(&fixture.database), 4);
}

#[tokio::test]
async fn reads_of_every_part_and_of_a_failed_query_are_validated() {
    let fixture = create_fixture(create_config(start_workers(1))).await;
    (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
    let [mut client, mut other] = fixture.connect();
    for (columns, is_failure) in [
        ("sum(value)", false),
        ("*", false),
        ("1 / (0 * sum(value))", true),
    ] {
        for (changed_id, expected_error) in
            [(1900, None), (1500, Some(SqlState::SERIALIZATION_FAILURE))]
        {
            let sql = format!("BEGIN;; SAVEPOINT s;; SELECT {columns} FROM t WHERE id <= 1500");
            assert_eq!(client.try_query(&sql).await.is_err(), is_failure);
            other
                .query(&format!(
                    "UPDATE t SET value = value + 1 WHERE id = {changed_id}"
                ))
                .await;
            let sql = "ROLLBACK TO s;; UPDATE t SET value = value + 1 WHERE id = 2000;; COMMIT";
            let error = client.try_query(sql).await.err();
            assert_eq!(error.map(|it| it.state), expected_error, "{columns}");
        }
    }
    assert_eq!(count_worker_queries(&fixture.database), 6);
}

#[tokio::test]
async fn cancel_timeout_and_close_end_the_query_on_its_worker() {
    let fixture = create_fixture(create_config(start_workers(1))).await;
    let ([mut client, mut other], sql) = (fixture.connect(), format_endless_query());
    let (database, id) = (&fixture.database, client.id);
    client.timeouts.statement_ms = 50;
    client.expect_error(&sql, SqlState::QUERY_CANCELED).await;
    client.timeouts.statement_ms = 0;
    for expected_state in [SqlState::QUERY_CANCELED, SqlState::SERIALIZATION_FAILURE] {
        let query_count = count_worker_queries(database);
        let mut query = pin!(client.expect_error(&sql, expected_state));
        poll_until(query.as_mut(), || {
            count_worker_queries(database) > query_count
        })
        .await;
        // The only worker divides its time between the two queries.
        assert_eq!(other.query(SUM).await, ["0"]);
        match expected_state {
            SqlState::QUERY_CANCELED => database.cancel(id),
            _ => drop(database.close()),
        }
        query.await;
    }
    wait_until(|| database.get_statistics().memory_bytes == 0).await;
}

#[tokio::test]
async fn database_uses_at_most_its_number_of_workers() {
    // Only the first worker has a thread, so a query on the second never ends.
    for (max_worker_count, expected_error) in [(1, None), (2, Some(SqlState::QUERY_CANCELED))] {
        let (workers, mut threads) = create_workers(2);
        spawn_worker(threads.remove(0));
        let fixture = create_fixture(create_config(WorkerConfig {
            max_worker_count,
            ..workers
        }))
        .await;
        let ([mut client, mut other], sql) = (fixture.connect(), format_endless_query());
        let mut query = pin!(client.query(&sql));
        poll_until(query.as_mut(), || {
            count_worker_queries(&fixture.database) == 1
        })
        .await;
        other.timeouts.statement_ms = expected_error.map_or(0, |_| 200);
        assert_eq!(
            other.try_query(SUM).await.err().map(|it| it.state),
            expected_error
        );
    }
}

#[tokio::test]
async fn database_borrows_idle_workers_except_the_last() {
    // Only the first worker has a thread, so a query on another never ends.
    for (worker_count, expected_error) in [(2, None), (3, Some(SqlState::QUERY_CANCELED))] {
        let (workers, mut threads) = create_workers(worker_count);
        spawn_worker(threads.remove(0));
        let fixture = create_fixture(create_config(WorkerConfig {
            max_worker_count: 1,
            ..workers
        }))
        .await;
        fixture.database.set_borrowing_limit(4);
        let ([mut client, mut other], sql) = (fixture.connect(), format_endless_query());
        let mut query = pin!(client.query(&sql));
        let has_started = || count_worker_queries(&fixture.database) == 1;
        poll_until(query.as_mut(), has_started).await;
        other.timeouts.statement_ms = expected_error.map_or(0, |_| 200);
        let error = other.try_query(SUM).await.err();
        assert_eq!(error.map(|it| it.state), expected_error);
    }
}

#[tokio::test]
async fn worker_counts_against_the_limits_of_its_database() {
    let fixture = create_fixture(DatabaseConfig {
        limits: Limits {
            max_memory_bytes: 32 << 20,
            max_temp_size_bytes: 8 << 20,
            ..Limits::default()
        },
        ..create_config(start_workers(1))
    })
    .await;
    let [mut client, mut other] = fixture.connect();
    let sql = format!(
        "{ENDLESS_SERIES} SELECT group_concat(hex(zeroblob(5000))), group_concat(hex(zeroblob(5001))) FROM s"
    );
    client.expect_error(&sql, SqlState::OUT_OF_MEMORY).await;
    let rows = format!(
        "SELECT i, randomblob(1000) AS x FROM {}",
        format_series(5000)
    );
    let sort = format!("{rows} ORDER BY x");
    assert_eq!(client.query(&sort).await.len(), 5000);
    other.query(&format!("CREATE TEMP TABLE u AS {rows}")).await;
    client.expect_error(&sort, SqlState::DISK_FULL).await;
    assert_eq!(count_worker_queries(&fixture.database), 3);

    fixture.database.close_session(other.id);
    drop(fixture.database.release_memory());
    wait_until(|| {
        let statistics = fixture.database.get_statistics();
        statistics.memory_bytes + statistics.temp_size_bytes == 0
    })
    .await;
}

#[tokio::test]
async fn failed_fetch_fails_only_its_query() {
    let storage = create_fixture(DatabaseConfig::default()).await.storage;
    let fixture = Fixture::open(storage, create_config(start_workers(1)));
    let [mut client] = fixture.connect();
    client.query("SELECT value FROM t WHERE id = 1").await;
    fixture.storage.do_fetches_fail.set(true);
    client.expect_error(SUM, SqlState::IO_ERROR).await;
    fixture.storage.do_fetches_fail.set(false);
    assert_eq!(client.query(SUM).await, ["0"]);
    assert_eq!(count_worker_queries(&fixture.database), 3);
    assert!(
        fixture.storage.fetches.borrow().len() < 30,
        "the scan did not read ahead"
    );
}

#[tokio::test]
async fn freeze_suspends_a_young_query_and_lets_a_long_one_finish() {
    for (max_repeated_cpu_time, is_late) in
        [(Duration::MAX, false), (Duration::from_millis(20), true)]
    {
        let fixture = create_fixture(DatabaseConfig {
            max_repeated_cpu_time,
            ..create_config(start_workers(1))
        })
        .await;
        let ([mut client], sql) = (fixture.connect(), format_endless_query());
        let (database, id) = (&fixture.database, client.id);
        let initial_time = database.get_statistics().cpu_time;
        let mut query = pin!(client.send_sql(&sql));
        poll_until(query.as_mut(), || {
            !database.list_long_statements().is_empty()
        })
        .await;
        assert!(database.get_statistics().cpu_time - initial_time >= Duration::from_secs(1));
        assert_eq!(
            database.try_freeze(),
            Ok(Vec::from_iter(is_late.then_some(id)))
        );
        if is_late {
            assert_blocked(query.as_mut()).await;
        } else {
            assert_eq!(query.await.resume_step, Some(0));
        }
    }
}

#[tokio::test]
async fn cursor_keeps_its_snapshot_and_random_order_through_writes_and_a_handoff() {
    let fixture = create_fixture(create_config(start_workers(1))).await;
    let [mut client] = fixture.connect();
    let limit = RowLimit {
        cursor: CursorId(1),
        row_count: 700,
    };
    client.query("BEGIN").await;
    let open_cursor = Step::Execute(Execution {
        row_limit: Some(limit),
        ..create_execution("SELECT id + value FROM t ORDER BY random()")
    });
    let mut outputs = client.send_steps(vec![open_cursor]).await.reply.outputs;
    client.query("UPDATE t SET value = 5000").await;
    outputs.extend(
        client
            .send_steps(vec![Step::Fetch(limit)])
            .await
            .reply
            .outputs,
    );
    hand_off(&fixture, [&mut client]);
    outputs.extend(
        client
            .send_steps(vec![Step::Fetch(limit)])
            .await
            .reply
            .outputs,
    );
    let mut ids = Vec::from_iter(
        decode_rows(&outputs)
            .iter()
            .map(|id| id.parse::<u32>().unwrap()),
    );
    ids.sort_unstable();
    assert!(ids.into_iter().eq(1..=2000));
    assert_eq!(count_worker_queries(&fixture.database), 1);
}

/// The session at index `i` reads the row `i + 1`.
fn create_point_reads(clients: &[Client], columns: &str) -> Vec<(SessionId, Request)> {
    let create_read = |client: &Client| {
        let execution = Execution {
            parameters: vec![Some(client.id.sequence.to_string().into())],
            ..create_execution(&format!("SELECT {columns} FROM t WHERE id = $1"))
        };
        let request = Request {
            state: client.state,
            timeouts: client.timeouts,
            steps: vec![Step::Execute(execution)],
        };
        (client.id, request)
    };
    clients.iter().map(create_read).collect()
}

async fn start_batch(database: &Database, requests: &[(SessionId, Request)]) -> WorkerBatch {
    let (session, request) = requests[0].clone();
    database
        .execute(session, request, &mut CollectingSink::default())
        .await;
    loop {
        match database.try_start_worker_batch(&mut requests.to_vec()) {
            Some(batch) => return batch,
            None => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

#[tokio::test]
async fn batch_sees_every_earlier_commit_and_stops_at_a_failed_read() {
    let fixture = create_fixture(create_config(start_workers(1))).await;
    let (database, mut clients) = (&fixture.database, fixture.connect::<20>());
    for (columns, expected_count) in [("id, value", 20), ("id + 0 / (id - 11), value", 10)] {
        let requests = create_point_reads(&clients, columns);
        // A batch also ends early if its worker lacks a page or is not scheduled.
        for value in 1.. {
            clients[0]
                .query(&format!("UPDATE t SET value = {value} WHERE id <= 20"))
                .await;
            let (batch, lsn) = (
                start_batch(database, &requests).await,
                database.get_head_lsn(),
            );
            Client::new(database, 21)
                .query("UPDATE t SET value = 0 WHERE id <= 20")
                .await;
            let (completions, other_requests) = batch.wait_for_completions().await;
            assert_eq!(other_requests, requests[completions.len()..]);
            for (session, completion) in &completions {
                assert_eq!(
                    decode_rows(&completion.reply.outputs),
                    [format!("{}|{value}", session.sequence)]
                );
                assert_eq!(completion.gate_lsn, Some(lsn));
            }
            assert!(completions.len() <= expected_count);
            if completions.len() == expected_count && value > 3 {
                break;
            }
        }
    }
}

#[tokio::test]
async fn batch_of_a_stuck_worker_returns_its_requests_and_loses_no_cancel() {
    let (workers, _threads) = create_workers(1);
    let fixture = create_fixture(create_config(WorkerConfig {
        min_query_time: Duration::from_secs(1),
        ..workers
    }))
    .await;
    let requests = create_point_reads(&fixture.connect::<20>(), "value");
    let batch = start_batch(&fixture.database, &requests).await;
    fixture.database.cancel(requests[0].0);
    let (completions, other_requests) = batch.wait_for_completions().await;
    let errors = completions
        .into_iter()
        .map(|(session, it)| (session, it.reply.error.unwrap().state));
    assert_eq!(
        Vec::from_iter(errors),
        [(requests[0].0, SqlState::QUERY_CANCELED)]
    );
    assert_eq!(other_requests, requests[1..]);
}
