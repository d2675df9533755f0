//! Open transactions and running requests in a handoff, also one that fails.

use std::pin::pin;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tenure_engine::{BlockReason, Blocker, Database, DatabaseConfig, EngineError};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SqlState};

use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::predictions::measure_wait;
use crate::private_pages::{fetch_row, open_cursor};
use crate::support::*;

const CONFLICT: SqlState = SqlState::SERIALIZATION_FAILURE;
const LOCK_FIRST: &str =
    "BEGIN;; UPDATE account SET value = value + 1 WHERE id = 1 RETURNING value";
const LARGE_RESULT: &str = "SELECT value, zeroblob(200000) FROM account";
const ENDLESS_QUERY: &str =
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i FROM s) SELECT count(*) FROM s";

/// Its cache is empty.
pub fn open_candidate(fixture: &Fixture) -> Database {
    Fixture::open(fixture.storage.clone(), DatabaseConfig::default()).database
}

/// Freezes the clients' writer, and points them at its successor.
pub fn hand_off<const COUNT: usize>(fixture: &Fixture, clients: [&mut Client; COUNT]) -> Database {
    let (writer, successor) = (clients[0].database.clone(), open_candidate(fixture));
    assert_eq!(writer.try_freeze(), Ok(Vec::new()));
    let sessions = (clients.iter()).filter_map(|it| Some((it.id, it.state.temp_objects?)));
    copy_temp_objects(&writer, &successor, &Vec::from_iter(sessions));
    (successor.install_transactions(&writer.create_exporter().export_final())).unwrap();
    for client in clients {
        client.database = successor.clone();
    }
    successor
}

#[tokio::test]
async fn transaction_continues_after_each_of_several_moves() {
    let insert = "INSERT INTO event(body) VALUES (random() || ' ' || now()) RETURNING *";
    for (mode, begin) in [
        (ConcurrencyControl::Hybrid, "BEGIN"),
        (ConcurrencyControl::Hybrid, "BEGIN IMMEDIATE"),
        (ConcurrencyControl::Hybrid, "BEGIN;; CREATE TABLE other(x)"),
        (ConcurrencyControl::Lock, "BEGIN"),
    ] {
        let fixture = create_fixture(mode).await;
        let [mut client] = fixture.connect();
        let mut rows = Vec::new();
        for sql in [
            begin,
            insert,
            INCREMENT,
            "SAVEPOINT s",
            INCREMENT,
            "ROLLBACK TO s",
            "COMMIT",
        ] {
            rows.extend(client.query(sql).await);
            hand_off(&fixture, [&mut client]);
        }
        assert_eq!(client.query("SELECT * FROM event").await, rows);
        assert_eq!(client.query(SELECT_FIRST).await, ["11"]);
    }
}

#[tokio::test]
async fn moved_transaction_stays_at_its_snapshot() {
    for (level, begin) in [
        (IsolationLevel::Serializable, "BEGIN READ ONLY"),
        (IsolationLevel::Serializable, "BEGIN"),
        (
            IsolationLevel::RepeatableRead,
            "BEGIN;; DELETE FROM account WHERE id = 3",
        ),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
        let [mut client, mut other] = fixture.connect();
        client.state.isolation.database = level;
        client.query(begin).await;
        assert_eq!(
            open_cursor(&mut client, "SELECT value FROM account").await,
            ["10"]
        );
        let snapshot_lsn = fixture.storage.get_head_lsn();
        for write in [
            "UPDATE account SET value = 0 WHERE id < 3",
            "DELETE FROM account WHERE id < 3",
        ] {
            other.query(write).await;
            let successor = hand_off(&fixture, [&mut client, &mut other]);
            assert_eq!(successor.get_oldest_snapshot_lsn(), Some(snapshot_lsn));
        }
        assert_eq!(fetch_row(&mut client).await, ["20"]);
        assert_eq!(
            client.query(&format!("{SELECT_FIRST};; ROLLBACK")).await,
            ["10"]
        );
        assert_eq!(client.database.get_oldest_snapshot_lsn(), None);
    }
}

#[tokio::test]
async fn moved_transaction_whose_writes_had_no_effect_commits_at_its_snapshot() {
    for write in [
        "DELETE FROM account WHERE id = 9",
        "SAVEPOINT s;; DELETE FROM account WHERE id = 1;; ROLLBACK TO s",
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        client
            .query(&format!("BEGIN;; SELECT count(*) FROM event;; {write}"))
            .await;
        other.query("INSERT INTO event DEFAULT VALUES").await;
        hand_off(&fixture, [&mut client]);
        hand_off(&fixture, [&mut client]);
        client.query("COMMIT").await;
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_does_not_count_against_the_statement_timeout() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client.query(LOCK_FIRST).await;
    hand_off(&fixture, [&mut client]);
    fixture
        .storage
        .fetch_delay
        .set(Some(std::time::Duration::from_secs(100)));
    client.timeouts.statement_ms = 60_000;
    client.query("SAVEPOINT s").await;
}

#[tokio::test]
async fn explain_does_not_fail_a_rebuild() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client.query("BEGIN;; CREATE TABLE y(x);; ROLLBACK;; BEGIN;; CREATE TABLE y(x);; EXPLAIN SELECT * FROM y").await;
    hand_off(&fixture, [&mut client]);
    client.query("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn predicted_lock_outlasts_a_slow_handoff() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let ([mut client], successor) = (fixture.connect(), open_candidate(&fixture));
    let delay = std::time::Duration::from_secs(1);
    client.query(&format!("BEGIN;; {SELECT_FIRST}")).await;
    fixture.database.try_freeze().unwrap();
    tokio::time::sleep(delay).await;
    (successor.install_transactions(&fixture.database.create_exporter().export_final())).unwrap();
    tokio::time::sleep(delay).await;
    let wait = measure_wait(&mut Client::new(&successor, 2), INCREMENT).await;
    assert_eq!(wait.as_millis(), 50);
}

#[tokio::test]
async fn reader_keeps_the_schema_of_its_snapshot() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN;; SELECT * FROM account").await;
    other.query("DROP TABLE account").await;
    hand_off(&fixture, [&mut client, &mut other]);
    other
        .expect_error(SELECT_FIRST, SqlState::UNDEFINED_TABLE)
        .await;
    assert_eq!(client.query(SELECT_FIRST).await, ["10"]);
    client.expect_error("DELETE FROM event", CONFLICT).await;
}

#[tokio::test]
async fn reader_conflicts_only_with_a_write_to_what_it_read() {
    for (write, expected_error) in [
        ("INSERT INTO event DEFAULT VALUES", None),
        (INCREMENT, Some(CONFLICT)),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        client.query("BEGIN;; SELECT * FROM account").await;
        other.query(write).await;
        hand_off(&fixture, [&mut client]);
        let result = client.try_query(&format!("{INCREMENT};; COMMIT")).await;
        assert_eq!(result.err().map(|error| error.state), expected_error);
    }
}

pub async fn fill_log(client: &mut Client) {
    let sql = format!("SELECT 1 -- {}", "x".repeat(1 << 20));
    for _ in 0..17 {
        client.query(&sql).await;
    }
}

#[tokio::test]
async fn warm_successor_serves_older_snapshots_without_a_fetch() {
    let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
    let [mut early, mut late, mut other] = fixture.connect();
    let (writer, begin) = (
        &fixture.database,
        "BEGIN;; DELETE FROM account WHERE id = 3",
    );
    for client in [&mut early, &mut late] {
        client.state.isolation.database = IsolationLevel::RepeatableRead;
    }
    early.query(begin).await;
    other.query(INCREMENT).await;
    let (candidate, mut exporter) = (open_candidate(&fixture), writer.create_exporter());
    (candidate.install_pages(writer.copy_cached_pages(&writer.list_hot_pages(100)))).unwrap();
    send_ahead(&mut exporter, &candidate, usize::MAX);
    late.query("BEGIN;; DELETE FROM account WHERE id = 2").await;
    other.query(INCREMENT).await;
    writer.try_freeze().unwrap();
    fixture.storage.apply_new_records(&candidate);
    candidate
        .install_transactions(&exporter.export_final())
        .unwrap();
    for (client, expected) in [(&mut early, "10"), (&mut late, "11")] {
        client.database = candidate.clone();
        let sql = format!("{SELECT_FIRST};; SELECT * FROM event");
        assert_eq!(client.query(&sql).await, [expected]);
    }
    assert!(fixture.storage.fetches.borrow().is_empty());
}

#[tokio::test]
async fn large_buffer_is_sent_ahead_and_counts_only_with_the_final_part() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client
        .query(&format!("BEGIN;; {}", [INCREMENT; 500].join(";;")))
        .await;
    let [(successor, mut exporter), (failover_target, _)] = [(); 2].map(|()| {
        let (candidate, mut exporter) =
            (open_candidate(&fixture), fixture.database.create_exporter());
        assert!(send_ahead(&mut exporter, &candidate, usize::MAX) > 500 * 10);
        (candidate, exporter)
    });
    let mut duplicate = Client::new(&failover_target, client.id.sequence);
    duplicate.state = client.state;
    duplicate.expect_error("COMMIT", CONFLICT).await;

    client.query(INCREMENT).await;
    fixture.database.try_freeze().unwrap();
    let final_part = exporter.export_final();
    assert!(final_part.len() < 500);
    let result = open_candidate(&fixture).install_transactions(&final_part);
    assert!(matches!(result, Err(EngineError::InvalidTransfer(_))));
    assert!(successor.install_transactions(&final_part[..50]).is_err());
    successor.install_transactions(&final_part).unwrap();
    client.database = successor;
    assert_eq!(
        client.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
        ["511"]
    );
}

#[tokio::test]
async fn thawed_writer_refuses_only_the_copies_that_went_on_elsewhere() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut active, mut idle, mut other] = fixture.connect();
    active.query(LOCK_FIRST).await;
    idle.query("BEGIN;; DELETE FROM account WHERE id = 3").await;
    hand_off(&fixture, [&mut active, &mut other]);
    active.query(INCREMENT).await;
    other
        .query("UPDATE account SET value = 0 WHERE id = 2")
        .await;
    fixture.storage.apply_new_records(&fixture.database);
    fixture.database.thaw();
    active.database = fixture.database.clone();
    active.expect_error("COMMIT", CONFLICT).await;
    let sql = format!("COMMIT;; {INCREMENT};; SELECT value FROM account");
    assert_eq!(idle.query(&sql).await, ["11", "0"]);
}

#[tokio::test]
async fn frozen_writer_runs_no_step() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client.query(LOCK_FIRST).await;
    let state = client.state;
    fixture.database.try_freeze().unwrap();
    for sql in [INCREMENT, "COMMIT", "ROLLBACK"] {
        let completion = client.send_sql(sql).await;
        assert_eq!((completion.resume_step, client.state), (Some(0), state));
    }
    fixture.database.thaw();
    assert_eq!(
        client.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
        ["11"]
    );
}

#[tokio::test]
async fn suspended_request_resumes_at_the_step_that_waited() {
    for (sql, expected_step) in [
        (
            format!("INSERT INTO event DEFAULT VALUES;; {INCREMENT};; {SELECT_FIRST}"),
            1,
        ),
        (
            format!(
                "BEGIN;; INSERT INTO event DEFAULT VALUES;; {INCREMENT};; COMMIT;; {SELECT_FIRST}"
            ),
            2,
        ),
        (
            format!(
                "INSERT INTO event DEFAULT VALUES;; BEGIN IMMEDIATE;; {INCREMENT} RETURNING value;; COMMIT"
            ),
            1,
        ),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut holder, mut client] = fixture.connect();
        holder.query(LOCK_FIRST).await;
        {
            let mut request = pin!(client.send_sql(&sql));
            assert_blocked(request.as_mut()).await;
            fixture.database.try_freeze().unwrap();
            let completion = request.await;
            assert_eq!(
                (completion.resume_step, completion.reply.error),
                (Some(expected_step), None)
            );
        }
        hand_off(&fixture, [&mut holder, &mut client]);
        let mut request = pin!(client.send_steps(parse_steps(&sql).split_off(expected_step)));
        assert_blocked(request.as_mut()).await;
        holder.query("COMMIT").await;
        assert_eq!(decode_rows(&request.await.reply.outputs), ["12"]);
        assert_eq!(holder.query("SELECT count(*) FROM event").await, ["1"]);
    }
}

/// Hands off while two sessions wait for `holder` in `sql`.
async fn hand_off_waiters(fixture: &Fixture, [holder, first, second]: [&mut Client; 3], sql: &str) {
    {
        let mut requests = [
            Box::pin(first.send_sql(sql)),
            Box::pin(second.send_sql(sql)),
        ];
        for request in &mut requests {
            assert_blocked(request.as_mut()).await;
        }
        fixture.database.try_freeze().unwrap();
        futures::future::join_all(requests).await;
    }
    hand_off(fixture, [holder, first, second]);
}

#[tokio::test(start_paused = true)]
async fn waiter_keeps_its_turn_unless_it_resumes_after_the_timeout() {
    for holder_sql in [LOCK_FIRST, "BEGIN IMMEDIATE"] {
        for (delay_ms, expected) in [(10, "11"), (10_000, "12")] {
            let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
            let [mut holder, mut first, mut second] = fixture.connect();
            let sql = format!("{INCREMENT} RETURNING value");
            holder.query(holder_sql).await;
            hand_off_waiters(&fixture, [&mut holder, &mut first, &mut second], &sql).await;
            let run_after = async |delay_ms, client: &mut Client, sql: &str| {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                (client.id, client.query(sql).await.concat())
            };
            let expected = (first.id, expected.to_owned());
            let requests = FuturesUnordered::from_iter([
                run_after(1, &mut second, &sql),
                run_after(5, &mut holder, "ROLLBACK"),
                run_after(delay_ms, &mut first, &sql),
            ]);
            let results: Vec<_> = requests.collect().await;
            assert!(
                results.contains(&expected),
                "{holder_sql}, {delay_ms} ms: {results:?}"
            );
        }
    }
}

#[tokio::test]
async fn waiters_keep_their_order_whichever_resumes_first() {
    for holder_sql in [LOCK_FIRST, "BEGIN IMMEDIATE"] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut holder, mut first, mut second] = fixture.connect();
        let sql = format!("{INCREMENT} RETURNING value");
        holder.query(holder_sql).await;
        hand_off_waiters(&fixture, [&mut holder, &mut first, &mut second], &sql).await;
        holder.query(SELECT_FIRST).await;
        let resume = async |client: &mut Client| (client.id, client.query(&sql).await.concat());
        let expected = [(first.id, "11".to_owned()), (second.id, "12".to_owned())];
        let requests = FuturesUnordered::from_iter([resume(&mut second), resume(&mut first)]);
        let mut results = pin!(requests.collect::<Vec<_>>());
        assert_blocked(results.as_mut()).await;
        holder.query("ROLLBACK").await;
        assert_eq!(results.await, expected);
    }
}

/// Returns a session whose update of rows 1 and 2 a handoff has suspended at row 2, and another session.
async fn suspend_update(fixture: &Fixture) -> [Client; 2] {
    let [mut holder, mut waiter, mut other] = fixture.connect();
    (holder.query("BEGIN;; DELETE FROM account WHERE id = 2")).await;
    {
        let mut request = pin!(waiter.send_sql("UPDATE account SET value = 0"));
        assert_blocked(request.as_mut()).await;
        fixture.database.try_freeze().unwrap();
        assert_eq!(request.await.resume_step, Some(0));
    }
    hand_off(fixture, [&mut waiter, &mut other]);
    [waiter, other]
}

#[tokio::test(start_paused = true)]
async fn suspended_step_makes_a_row_unavailable_only_if_it_resumes() {
    for (next_sql, expected) in [
        (None, &["10"][..]),
        (Some("BEGIN;; DELETE FROM account WHERE id = 3"), &["10"]),
        (Some("UPDATE account SET value = 0"), &[]),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut waiter, mut other] = suspend_update(&fixture).await;
        waiter.timeouts.lock_ms = 2000;
        let send_next_request = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            if let Some(sql) = next_sql {
                waiter.send_sql(sql).await;
            }
        };
        let claim = format!("{SELECT_FIRST} FOR UPDATE SKIP LOCKED");
        let (rows, ()) = futures::join!(other.query(&claim), send_next_request);
        assert_eq!(rows, expected, "{next_sql:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn suspended_step_expires_in_spite_of_frequent_handoffs() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [waiter, mut other] = suspend_update(&fixture).await;
    for _ in 0..3 {
        assert!(other.database.is_waiting_for_lock(waiter.id));
        other.query(SELECT_FIRST).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        hand_off(&fixture, [&mut other]);
    }
    assert!(!other.database.is_writing(waiter.id));
}

#[tokio::test]
async fn cancel_after_the_freeze_takes_precedence() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut waiter] = fixture.connect();
    let id = waiter.id;
    holder.query(LOCK_FIRST).await;
    let mut request = pin!(waiter.expect_error(LOCK_FIRST, SqlState::QUERY_CANCELED));
    assert_blocked(request.as_mut()).await;
    fixture.database.try_freeze().unwrap();
    fixture.database.cancel(id);
    assert!(request.await.message.contains("user request"));
    assert!(!hand_off(&fixture, [&mut holder]).is_writing(id));
}

#[tokio::test(start_paused = true)]
async fn successor_has_the_locks_reserved_ids_and_predictions_before_any_request() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut reader, mut other] = fixture.connect();
    let (insert, read) = (
        "INSERT INTO event DEFAULT VALUES RETURNING id",
        format!("COMMIT;; BEGIN;; {SELECT_FIRST}"),
    );
    for _ in 0..10 {
        reader.query(&read).await;
    }
    assert_eq!(
        holder.query(&format!("{LOCK_FIRST};; {insert}")).await,
        ["11", "1"]
    );
    let successor = hand_off(&fixture, [&mut holder, &mut reader, &mut other]);
    assert!(successor.is_writing(holder.id));
    assert_eq!(other.query(insert).await, ["2"]);
    assert_blocked(pin!(other.query(INCREMENT))).await;
    successor.close_session(holder.id);
    reader.query(&read).await;
    assert!(measure_wait(&mut other, INCREMENT).await.is_zero());
}

#[tokio::test]
async fn streaming_read_finishes_on_the_old_writer_and_its_transaction_moves_afterwards() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    let (id, writer, successor) = (client.id, &fixture.database, open_candidate(&fixture));
    let mut other = Client::new(&successor, 2);
    {
        let (sender, mut sink) = GatedSink::create();
        let steps = parse_steps(&format!("BEGIN;; {LARGE_RESULT};; {INCREMENT}"));
        let mut request = pin!(client.send_with_sink(steps, &mut sink));
        assert_blocked(request.as_mut()).await;
        assert_eq!(writer.try_freeze(), Ok(vec![id]));
        (successor.install_transactions(&writer.create_exporter().export_final())).unwrap();
        other.query("INSERT INTO event DEFAULT VALUES").await;
        // The transaction may be exported without locks, so not even a thaw lets it write.
        writer.thaw();
        sender.send_replace(true);
        assert_eq!(request.await.resume_step, Some(2));
    }
    (successor.install_late_transaction(&writer.export_late_transaction(id).unwrap())).unwrap();
    client.database = successor;
    let sql = format!("{INCREMENT};; COMMIT;; {SELECT_FIRST};; SELECT count(*) FROM event");
    assert_eq!(client.query(&sql).await, ["11", "1"]);
}

#[tokio::test]
async fn step_that_was_frozen_during_its_translation_creates_no_temp_table_after_a_thaw() {
    // Without read-ahead, this schema takes more fetches than a freeze lets a step repeat.
    let create_view = |index| format!("CREATE VIEW v{index} AS SELECT '{index:4000}'");
    let schema = Vec::from_iter((0..400).map(create_view)).join(";;");
    let fixture = Fixture::create(&schema).await.reopen(4);
    let [mut client] = fixture.connect();
    let (id, writer) = (client.id, &fixture.database);
    let create = "CREATE TEMP TABLE scratch(x INTEGER)";
    client.query("BEGIN").await;
    {
        let mut request = pin!(client.send_sql(create));
        while fixture.storage.fetches.borrow().len() < 300 {
            assert!(futures::poll!(&mut request).is_pending());
            tokio::task::yield_now().await;
        }
        assert_eq!(writer.try_freeze(), Ok(vec![id]));
        writer.thaw();
        assert_eq!(request.await.resume_step, Some(0));
    }
    client.database = open_candidate(&fixture);
    let image = writer.export_late_transaction(id).unwrap();
    client.database.install_late_transaction(&image).unwrap();
    client.query(create).await;
    let sql = "COMMIT;; SELECT count(*) FROM scratch";
    assert_eq!(client.query(sql).await, ["0"]);
}

#[tokio::test]
async fn long_aggregate_is_not_restarted() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    let (id, mut work_time) = (client.id, Duration::ZERO);
    let get_cpu_time = || fixture.database.get_statistics().cpu_time;
    let mut request = pin!(client.expect_error(ENDLESS_QUERY, SqlState::QUERY_CANCELED));
    while work_time < Duration::from_millis(50) {
        let previous_time = get_cpu_time();
        assert!(futures::poll!(&mut request).is_pending());
        // The engine takes the rest of a longer interval for preemption, and does not count it.
        work_time += (get_cpu_time() - previous_time).min(Duration::from_micros(200));
        tokio::task::yield_now().await;
    }
    assert_eq!(fixture.database.try_freeze(), Ok(vec![id]));
    assert_blocked(request.as_mut()).await;
    fixture.database.cancel(id);
    request.await;
}

#[tokio::test]
async fn what_cannot_move_postpones_the_freeze_and_stops_nobody() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let session = client.id;
    let mut assert_postponed = async |reason| {
        assert_eq!(
            fixture.database.try_freeze(),
            Err(vec![Blocker { session, reason }])
        );
        assert_eq!(other.query(SELECT_FIRST).await, ["10"]);
    };
    {
        let (steps, mut sink) = (
            parse_steps(&format!("{LOCK_FIRST};; {LARGE_RESULT}")),
            BlockedSink,
        );
        let mut request = pin!(client.send_with_sink(steps, &mut sink));
        assert_blocked(request.as_mut()).await;
        assert_postponed(BlockReason::LongStatement).await;
    }
    client.query("BEGIN;; CREATE TEMP TABLE t(x)").await;
    assert_postponed(BlockReason::TempWrites).await;
    client.query(&format!("ROLLBACK;; {LOCK_FIRST}")).await;
    let insert = "INSERT INTO file(data) VALUES (zeroblob(25000000))";
    client.query(&[insert; 3].join(";;")).await;
    assert_postponed(BlockReason::LargeTransaction).await;
    client.query("COMMIT").await;
    assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn waiter_keeps_its_turn_if_a_freeze_follows_its_grant() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut first, mut second] = fixture.connect();
    let sql = format!("{SELECT_FIRST} FOR UPDATE;; {INCREMENT};; COMMIT");
    holder.query(LOCK_FIRST).await;
    let mut requests = Vec::new();
    for client in [&mut first, &mut second] {
        client.query("BEGIN").await;
        let mut request = Box::pin(client.send_sql(&sql));
        assert_blocked(request.as_mut()).await;
        requests.push(request);
    }
    holder.query("ROLLBACK").await;
    fixture.database.try_freeze().unwrap();
    futures::future::join_all(requests).await;
    hand_off(&fixture, [&mut first, &mut second]);
    let (_, values) = tokio::join!(second.query(&sql), async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        first.query(&sql).await
    });
    assert_eq!(values, ["10"], "the later waiter got the lock first");
}

#[tokio::test]
async fn schema_keeps_its_id_until_it_changes() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    let mut ids = Vec::new();
    for sql in [INCREMENT, INCREMENT, INCREMENT, "CREATE TABLE other(x)"] {
        client
            .query(&format!("{sql};; BEGIN;; {SELECT_FIRST}"))
            .await;
        ids.push(client.state.schema.unwrap());
        client.query("COMMIT").await;
        hand_off(&fixture, [&mut client]);
    }
    assert!(ids[..3] == [ids[0]; 3] && ids[3] != ids[0], "{ids:?}");
}
