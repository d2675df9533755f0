//! Large results and cursors.

use std::pin::pin;
use std::time::Duration;

use tenure_engine::{BlockReason, DatabaseConfig, Limits};
use tenure_protocol::SqlState;
use tenure_protocol::statement::{CursorId, Execution, Output, RowLimit, Step};
use tenure_sql::oid;

use crate::moves::hand_off;
use crate::support::*;

const IDS: &str = "SELECT id FROM t";

fn create_limit(cursor: u32, row_count: u32) -> RowLimit {
    RowLimit {
        cursor: CursorId(cursor),
        row_count,
    }
}

fn open_cursor(sql: &str, cursor: u32, row_count: u32) -> Step {
    Step::Execute(Execution {
        row_limit: Some(create_limit(cursor, row_count)),
        ..create_execution(sql)
    })
}

/// Returns the rows and the last output of one step.
async fn run_step(client: &mut Client, step: Step) -> (String, Output) {
    let mut reply = client.send_steps(vec![step]).await.reply;
    assert_eq!(reply.error, None);
    (
        decode_rows(&reply.outputs).join(" "),
        reply.outputs.pop().unwrap(),
    )
}

#[tokio::test]
async fn large_result_arrives_in_bounded_partials() {
    let fixture = Fixture::create(&format_filled_table("t", 2000)).await;
    let [mut client] = fixture.connect();
    for sql in ["SELECT * FROM t", "UPDATE t SET value = 1 RETURNING *"] {
        let mut sink = CollectingSink::default();
        let reply = client
            .send_with_sink(parse_steps(sql), &mut sink)
            .await
            .reply;
        assert_eq!(
            reply.outputs.last(),
            Some(&Output::Done { row_count: 2000 })
        );
        let mut row_count = decode_rows(&reply.outputs).len();
        for (outputs, gate_lsn) in &sink.partials {
            assert_eq!(*gate_lsn, fixture.storage.get_head_lsn());
            assert!(decode_rows(outputs).len() < 150);
            row_count += decode_rows(outputs).len();
        }
        assert_eq!(row_count, 2000);
    }
}

#[tokio::test]
async fn untyped_column_takes_the_type_of_a_small_uniform_result() {
    let fixture =
        Fixture::create("CREATE TABLE t(x);; INSERT INTO t VALUES (NULL), (1), ('a')").await;
    let [mut client] = fixture.connect();
    let large_query = format!("SELECT x FROM t, {} WHERE x = 1", format_series(20_000));
    for (sql, expected_type, expected_row_count) in [
        ("SELECT x FROM t WHERE rowid < 3", oid::INT8, 2),
        ("SELECT x FROM t", oid::TEXT, 3),
        ("INSERT INTO t VALUES (x'00') RETURNING x", oid::BYTEA, 1),
        (&large_query, oid::TEXT, 20_000),
    ] {
        let outputs = client.send_sql(sql).await.reply.outputs;
        let Output::Description(description) = &outputs[0] else {
            panic!("{outputs:?}")
        };
        assert_eq!(
            (description.columns[0].type_oid, decode_rows(&outputs).len()),
            (expected_type, expected_row_count),
            "{sql}"
        );
    }
    for (sql, is_error) in [
        ("SELECT x FROM t WHERE x = 1", false),
        ("SELECT x FROM t", true),
    ] {
        let execution = Execution {
            result_types: Some(vec![oid::INT8]),
            ..create_execution(sql)
        };
        assert_eq!(
            client
                .send_steps(vec![Step::Execute(execution)])
                .await
                .reply
                .error
                .is_some(),
            is_error
        );
    }
    client
        .expect_error(
            "INSERT INTO t VALUES (printf('%s', x'ff')) RETURNING x",
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
        )
        .await;
    assert_eq!(client.query("SELECT count(*) FROM t").await, ["4"]);
}

#[tokio::test]
async fn client_that_stops_reading_blocks_no_writer() {
    let fixture = Fixture::create(&format_filled_table("t", 2000)).await;
    let [mut client, mut other] = fixture.connect();
    for (sql, expected_state) in [
        ("SELECT * FROM t", SqlState::SERIALIZATION_FAILURE),
        (
            "SELECT * FROM t FOR UPDATE",
            SqlState::SERIALIZATION_FAILURE,
        ),
        (
            "UPDATE t SET value = 1 RETURNING *",
            SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
        ),
    ] {
        let (id, mut sink) = (client.id, BlockedSink);
        let mut request = pin!(client.send_with_sink(parse_steps(sql), &mut sink));
        assert_blocked(request.as_mut()).await;
        other
            .query("UPDATE t SET value = value + 1 WHERE id = 1")
            .await;
        fixture.database.cancel(id);
        assert_blocked(request.as_mut()).await;
        fixture.database.abort_transaction(id);
        assert_eq!(request.await.reply.error.unwrap().state, expected_state);
    }
    assert_eq!(other.query("SELECT sum(value) FROM t").await, ["2001"]);
}

#[tokio::test]
async fn cursors_on_one_statement_advance_separately() {
    let fixture = Fixture::create(&format_filled_table("t", 5)).await;
    let [mut client] = fixture.connect();
    client.query("BEGIN").await;
    assert_eq!(
        run_step(&mut client, open_cursor(IDS, 1, 2)).await,
        ("1 2".into(), Output::Suspended)
    );
    assert_eq!(
        run_step(&mut client, open_cursor(IDS, 2, 1)).await,
        ("1".into(), Output::Suspended)
    );
    assert_eq!(client.query(IDS).await.len(), 5);
    assert_eq!(
        run_step(&mut client, Step::Fetch(create_limit(2, 2))).await,
        ("2 3".into(), Output::Suspended)
    );
    let expected = ("3 4 5".into(), Output::Done { row_count: 3 });
    assert_eq!(
        run_step(
            &mut client,
            Step::Fetch(create_limit(1, RowLimit::UNLIMITED))
        )
        .await,
        expected
    );
    let reply = client
        .send_steps(vec![
            Step::CloseCursor(CursorId(2)),
            Step::Fetch(create_limit(2, 1)),
        ])
        .await
        .reply;
    assert_eq!(reply.error.unwrap().state, SqlState::INVALID_CURSOR_NAME);
}

#[tokio::test]
async fn cursor_does_not_see_later_writes() {
    let fixture = Fixture::create(&format!(
        "{};; CREATE TABLE other(x)",
        format_filled_table("t", 4)
    ))
    .await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN").await;
    run_step(&mut client, open_cursor(IDS, 1, 1)).await;
    other
        .query("INSERT INTO other VALUES (zeroblob(20000))")
        .await;
    run_step(
        &mut client,
        open_cursor("DELETE FROM t WHERE id > 1 RETURNING id", 2, 1),
    )
    .await;
    assert_eq!(
        run_step(&mut client, Step::Fetch(create_limit(1, 2))).await,
        ("2 3".into(), Output::Suspended)
    );
    let expected = ("3 4".into(), Output::Done { row_count: 3 });
    assert_eq!(
        run_step(&mut client, Step::Fetch(create_limit(2, 9))).await,
        expected
    );
    assert_eq!(client.query("COMMIT;; SELECT id FROM t").await, ["1"]);
}

#[tokio::test]
async fn row_limit_outside_a_transaction_discards_the_rest_and_commits() {
    let fixture = Fixture::create(&format_filled_table("t", 4)).await;
    let [mut client] = fixture.connect();
    assert_eq!(
        run_step(&mut client, open_cursor(IDS, 1, 1)).await,
        ("1".into(), Output::Suspended)
    );
    assert_eq!(
        run_step(&mut client, open_cursor("DELETE FROM t RETURNING id", 1, 1)).await,
        ("1".into(), Output::Suspended)
    );
    assert_eq!(client.query(IDS).await, [""; 0]);
}

#[tokio::test]
async fn buffered_rows_and_cursors_are_limited() {
    let limits = Limits {
        max_buffered_rows_size_bytes: 100_000,
        max_cursor_count: 2,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, &format_filled_table("t", 200)).await;
    let [mut client] = fixture.connect();
    client
        .expect_error(
            "DELETE FROM t RETURNING *",
            SqlState::PROGRAM_LIMIT_EXCEEDED,
        )
        .await;
    client.query("BEGIN").await;
    run_step(&mut client, open_cursor("SELECT * FROM t", 1, 1)).await;
    // Only a cursor on private pages must be read to its end before a write.
    client
        .query("DELETE FROM t;; ROLLBACK;; BEGIN;; CREATE TABLE u(x)")
        .await;
    run_step(&mut client, open_cursor("SELECT * FROM t", 1, 1)).await;
    client
        .expect_error("DELETE FROM t", SqlState::PROGRAM_LIMIT_EXCEEDED)
        .await;
    client.query("BEGIN").await;
    let reply = client
        .send_steps((1..=3).map(|cursor| open_cursor(IDS, cursor, 1)).collect())
        .await
        .reply;
    assert_eq!(reply.error.unwrap().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    assert_eq!(client.query(IDS).await.len(), 200);
}

#[tokio::test]
async fn write_is_rolled_back_if_a_sampled_row_cannot_be_encoded() {
    let fixture = Fixture::create("CREATE TABLE t(n INTEGER, untyped)").await;
    let [mut client] = fixture.connect();
    let sql = "INSERT INTO t VALUES (lower('abc'), 5) RETURNING n, untyped";
    client.expect_error(sql, SqlState::DATATYPE_MISMATCH).await;
    assert_eq!(client.query("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn rollback_to_a_savepoint_closes_only_the_cursors_that_saw_its_writes() {
    let fixture = Fixture::create(&format_filled_table("t", 4)).await;
    let [mut client] = fixture.connect();
    (client.query("BEGIN;; DELETE FROM t WHERE id = 3")).await;
    assert_eq!(run_step(&mut client, open_cursor(IDS, 1, 1)).await.0, "1");
    (client.query("SAVEPOINT s;; DELETE FROM t WHERE id = 1")).await;
    assert_eq!(run_step(&mut client, open_cursor(IDS, 2, 1)).await.0, "2");
    client.query("ROLLBACK TO s").await;
    let fetch = Step::Fetch(create_limit(1, RowLimit::UNLIMITED));
    assert_eq!(run_step(&mut client, fetch).await.0, "2 4");
    let reply = client
        .send_steps(vec![Step::Fetch(create_limit(2, 1))])
        .await
        .reply;
    assert_eq!(reply.error.unwrap().state, SqlState::INVALID_CURSOR_NAME);
}

#[tokio::test]
async fn request_with_a_commit_does_not_hold_the_write_lock_while_its_client_reads() {
    let fixture =
        Fixture::create("CREATE TABLE audit(id serial PRIMARY KEY);; CREATE TABLE other(x)").await;
    let [mut client, mut other] = fixture.connect();
    for row_count in [1, 3] {
        let sql = format!(
            "BEGIN;; SELECT 'first';; SAVEPOINT s;; INSERT INTO audit DEFAULT VALUES;;
             SELECT zeroblob(200000) FROM generate_series(1, {row_count});; RELEASE s;; COMMIT"
        );
        {
            let (session, (sender, mut sink)) = (client.id, GatedSink::create());
            let mut request = pin!(client.send_with_sink(parse_steps(&sql), &mut sink));
            assert_blocked(request.as_mut()).await;
            assert!(!fixture.database.holds_write_lock(session));
            other.query("INSERT INTO other VALUES (1)").await;
            sender.send_replace(true);
            assert_eq!(request.await.reply.error, None);
        }
        assert_eq!(client.query(&sql).await.len(), 1 + row_count);
    }
    assert_eq!(
        client
            .query("SELECT count(*), total_changes() FROM audit")
            .await,
        ["4|4"]
    );
}

#[tokio::test]
async fn suspended_request_with_a_commit_resumes_on_the_successor() {
    let config = DatabaseConfig {
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let fixture =
        Fixture::create_with_config(config, "CREATE TABLE audit(id serial PRIMARY KEY)").await;
    let [mut client] = fixture.connect();
    let (session, mut steps) = (
        client.id,
        parse_steps(&format!(
            "BEGIN;; INSERT INTO audit DEFAULT VALUES;; SELECT count(*) FROM {};;
         SELECT zeroblob(200000) FROM generate_series(1, 3);; COMMIT",
            format_series(500_000)
        )),
    );
    {
        let mut request = pin!(client.send_steps(steps.clone()));
        // The insert postpones a freeze while it stores the mark of its sequence. `interruption_points` tries each point.
        let try_freeze = || {
            let result = fixture.database.try_freeze();
            result.map_err(|blockers| assert_eq!(blockers[0].reason, BlockReason::LongStatement))
        };
        while !fixture.database.is_writing(session) || try_freeze().is_err() {
            assert!(futures::poll!(&mut request).is_pending());
            tokio::task::yield_now().await;
        }
        steps.drain(..request.await.resume_step.unwrap());
    }
    let successor = hand_off(&fixture, [&mut client]);
    assert!(!successor.holds_write_lock(session));
    assert_eq!(client.send_steps(steps).await.reply.error, None);
    assert_eq!(client.query("SELECT id FROM audit").await, ["1"]);
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_stalled_reader_releases_the_locks_after_its_savepoint() {
    let fixture = Fixture::create(&format_filled_table("t", 2000)).await;
    let [mut reader, mut other] = fixture.connect();
    reader.state.isolation.database = tenure_protocol::IsolationLevel::ReadCommitted;
    let update = |id| format!("UPDATE t SET value = 7 WHERE id = {id}");
    reader
        .query(&format!(
            "BEGIN;; {};; SAVEPOINT s;; {}",
            update(1),
            update(2)
        ))
        .await;
    (reader.timeouts.statement_ms, other.timeouts.lock_ms) = (60_000, 1000);
    let mut sink = BlockedSink;
    let request = reader.send_with_sink(parse_steps("SELECT * FROM t FOR UPDATE"), &mut sink);
    let completion = tokio::time::timeout(Duration::from_secs(600), request).await;
    let error = completion
        .expect("the request waits for its client")
        .reply
        .error;
    assert_eq!(error.map(|it| it.state), Some(SqlState::QUERY_CANCELED));
    other.query(&update(2)).await;
    other
        .expect_error(&update(1), SqlState::LOCK_NOT_AVAILABLE)
        .await;
    reader.query("ROLLBACK TO s;; COMMIT").await;
    assert_eq!(other.query("SELECT value FROM t WHERE id = 1").await, ["7"]);
}
