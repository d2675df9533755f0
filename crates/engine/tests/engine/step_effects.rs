//! The effects of a step that lie outside its transaction's buffer, when the step is undone or fails.

use std::pin::pin;
use std::time::Duration;

use tenure_engine::{BlockReason, DatabaseConfig, Limits};
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SqlState};
use tokio::time::{Instant, timeout};

use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE period(id int PRIMARY KEY, year int);;
    INSERT INTO period VALUES (1, 2026);;
    CREATE SEQUENCE invoice_number";
const LOCK_PERIOD: &str = "BEGIN;; SELECT year FROM period FOR UPDATE";

fn list_block_reasons(fixture: &Fixture) -> Vec<BlockReason> {
    let blockers = fixture.database.list_blockers();
    blockers.iter().map(|it| it.reason).collect()
}

#[tokio::test(start_paused = true)]
async fn statement_that_has_called_setval_postpones_a_freeze() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut holder, mut client, mut other] = fixture.connect();
    holder.query(LOCK_PERIOD).await;
    let mut request =
        pin!(client.query("UPDATE period SET year = (SELECT setval('invoice_number', 1000))"));
    assert!(timeout(Duration::from_secs(5), &mut request).await.is_err());
    assert_eq!(
        other.query("SELECT nextval('invoice_number')").await,
        ["1001"]
    );
    assert_eq!(list_block_reasons(&fixture), [BlockReason::LongStatement]);
    holder.query("COMMIT").await;
    request.await;
    hand_off(&fixture, [&mut other]);
    assert_eq!(
        other.query("SELECT nextval('invoice_number')").await,
        ["1002"]
    );
}

#[tokio::test(start_paused = true)]
async fn freeze_does_not_repeat_a_long_sleep() {
    let config = DatabaseConfig {
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    for (sql, is_write) in [
        ("SELECT pg_sleep(14)", false),
        (
            "DO $$ BEGIN FOR i IN 1..28 LOOP UPDATE period SET year = i; PERFORM pg_sleep(0.5); END LOOP; END $$",
            true,
        ),
    ] {
        let fixture = Fixture::create_with_config(config, SCHEMA).await;
        let [mut client] = fixture.connect();
        let (session, started_at) = (client.id, Instant::now());
        let mut request = pin!(client.send_sql(sql));
        assert!(
            timeout(Duration::from_secs(12), &mut request)
                .await
                .is_err()
        );
        assert_eq!(
            fixture.database.try_freeze().ok(),
            (!is_write).then(|| vec![session])
        );
        let completion = request.await;
        assert_eq!(
            (completion.resume_step, completion.reply.error),
            (None, None)
        );
        assert_eq!(started_at.elapsed().as_secs(), 14);
    }
}

#[tokio::test(start_paused = true)]
async fn suspended_statement_that_started_page_writes_loses_no_update() {
    let config = DatabaseConfig {
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create_with_config(config, SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN").await;
    let sql = "DO $$ BEGIN CREATE TABLE report(id int); PERFORM pg_sleep(0.05); UPDATE period SET year = year + 1; END $$";
    {
        let mut request = pin!(client.send_sql(sql));
        assert!(
            timeout(Duration::from_millis(10), &mut request)
                .await
                .is_err()
        );
        assert!(
            fixture
                .database
                .holds_write_lock(Client::new(&fixture.database, 1).id)
        );
        assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
        assert_eq!(request.await.resume_step, Some(0));
    }
    hand_off(&fixture, [&mut client, &mut other]);
    other.timeouts.statement_ms = 5000;
    other.query("UPDATE period SET year = year + 10").await;
    client.query(&format!("{sql};; COMMIT")).await;
    assert_eq!(other.query("SELECT year FROM period").await, ["2037"]);
}

#[tokio::test]
async fn moved_session_with_temp_objects_forgets_a_rolled_back_schema() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("CREATE TEMP TABLE scratch(id int);; BEGIN;; CREATE INDEX by_year ON period(year)")
        .await;
    hand_off(&fixture, [&mut client, &mut other]);
    client.query("SELECT * FROM period;; ROLLBACK").await;
    other
        .query("BEGIN;; CREATE UNIQUE INDEX by_id ON period(id);; COMMIT")
        .await;
    client.query("INSERT INTO period VALUES (2, 2027)").await;
    assert_eq!(other.query("PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test]
async fn storage_error_under_a_savepoint_commits_no_part_of_a_transaction() {
    let fixture =
        Fixture::create(&format!("{SCHEMA};; {}", format_filled_table("large", 400))).await;
    let fixture = fixture.reopen(1000);
    let [mut client] = fixture.connect();
    let sql = "CREATE TEMP TABLE staged(id int);; BEGIN;; DELETE FROM period;; INSERT INTO staged VALUES (1);; SAVEPOINT s";
    client.query(sql).await;
    fixture.storage.do_fetches_fail.set(true);
    client
        .expect_error("SELECT sum(value) FROM large", SqlState::IO_ERROR)
        .await;
    fixture.storage.do_fetches_fail.set(false);
    let is_committed = client.try_query("ROLLBACK TO s;; COMMIT").await.is_ok();
    let counts = client
        .query("SELECT count(*) FROM period;; SELECT count(*) FROM staged")
        .await;
    assert_eq!(counts, if is_committed { ["0", "1"] } else { ["1", "0"] });
}

/// On a busy thread, such statements would always overlap.
#[tokio::test]
async fn short_temp_write_postpones_no_freeze_while_it_waits_for_a_time_slice() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client] = fixture.connect();
    client.query("CREATE TEMP TABLE own AS SELECT 1 AS n").await;
    fixture.database.set_yields_always(true);
    let mut request = pin!(client.query("UPDATE own SET n = n + 1 RETURNING n"));
    while futures::poll!(&mut request).is_pending() {
        assert_eq!(list_block_reasons(&fixture), []);
    }
}

#[tokio::test]
async fn first_write_under_lock_mode_meets_no_conflict() {
    let increment = "UPDATE period SET year = year + 1";
    let fixture = Fixture::create(SCHEMA).await;
    fixture
        .database
        .set_concurrency_control(ConcurrencyControl::Lock);
    let [mut client, mut other] = fixture.connect();
    client.state.isolation.database = IsolationLevel::RepeatableRead;
    client.query("BEGIN").await;
    {
        let sql = format!("{increment} WHERE id > 0");
        let mut request = pin!(client.query(&sql));
        // It has its snapshot, and has yet to compile its statement.
        fixture.database.set_yields_always(true);
        assert!(futures::poll!(&mut request).is_pending());
        fixture.database.set_yields_always(false);
        other.query(increment).await;
        request.await;
    }
    assert_eq!(
        client.query("COMMIT;; SELECT year FROM period").await,
        ["2028"]
    );
}

#[tokio::test(start_paused = true)]
async fn statement_that_gives_up_its_lock_takes_new_ids() {
    let schema = format!(
        "{SCHEMA};; CREATE TABLE audit(id int);; CREATE TABLE event(id serial PRIMARY KEY, row_count int, body text);;
        CREATE FUNCTION append_events(row_count int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            PERFORM 1 FROM period FOR UPDATE;
            INSERT INTO event(row_count, body) SELECT row_count, repeat('x', 1000) FROM generate_series(1, row_count);
        END $$"
    );
    let limits = Limits {
        max_transaction_size_bytes: 2 << 20,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, &schema).await;
    let [mut importer, mut client] = fixture.connect();
    client.query("BEGIN;; INSERT INTO audit VALUES (1)").await;
    let mut request = pin!(importer.query("SELECT append_events(600)"));
    assert!(timeout(Duration::from_secs(5), &mut request).await.is_err());
    client.query("SELECT append_events(1);; COMMIT").await;
    request.await;
    assert_eq!(
        client
            .query("SELECT row_count FROM event ORDER BY id LIMIT 1")
            .await,
        ["1"]
    );
}

#[tokio::test(start_paused = true)]
async fn stale_attempt_does_not_call_setval() {
    let schema = format!(
        "{SCHEMA};; CREATE FUNCTION create_invoice(new_year int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            PERFORM count(*) FROM generate_series(1, 20000);
            UPDATE period SET year = new_year WHERE year < new_year;
            IF FOUND THEN PERFORM setval('invoice_number', 1, false); END IF;
            RETURN nextval('invoice_number');
        END $$"
    );
    // Every attempt then waits for its locks without ending.
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    for level in [IsolationLevel::ReadCommitted, IsolationLevel::Serializable] {
        let fixture = Fixture::create_with_config(config, &schema).await;
        let [mut first, mut second] = fixture.connect();
        second.state.isolation.database = level;
        let call = "SELECT create_invoice(2027)";
        assert_eq!(
            first.query(&format!("BEGIN;; {call};; {call}")).await,
            ["1", "2"]
        );
        let mut request = pin!(second.query(call));
        assert!(timeout(Duration::from_secs(5), &mut request).await.is_err());
        first.query("COMMIT").await;
        assert_eq!(request.await, ["3"], "{level:?}");
    }
}

#[tokio::test]
async fn size_limit_under_a_savepoint_keeps_earlier_temp_writes() {
    let limits = Limits {
        max_temp_size_bytes: 8 << 20,
        max_transaction_size_bytes: 16 << 20,
        ..Limits::default()
    };
    let schema = "CREATE TABLE file(body text);; CREATE TABLE audit(id int)";
    // The first exceeds the limit only at its end, and the others while they run.
    for (table, row_count) in [("file", 45), ("file", 120), ("staged", 400)] {
        let fixture = Fixture::create_with_limits(limits, schema).await;
        fixture.database.set_max_size_bytes(Some(4 << 20));
        let [mut client] = fixture.connect();
        let sql = "CREATE TEMP TABLE staged(body text);; BEGIN;; INSERT INTO audit VALUES (1);;
            INSERT INTO staged VALUES ('kept');; SAVEPOINT s";
        client.query(sql).await;
        let insert = format!(
            "INSERT INTO {table} SELECT repeat('x', 100000) FROM generate_series(1, {row_count})"
        );
        client.expect_error(&insert, SqlState::DISK_FULL).await;
        let sql = "ROLLBACK TO s;; INSERT INTO file VALUES ('later');; INSERT INTO staged VALUES ('later');; COMMIT;;
            SELECT * FROM audit;; SELECT * FROM file;; SELECT * FROM staged;; PRAGMA integrity_check";
        assert_eq!(
            client.query(sql).await,
            ["1", "later", "kept", "later", "ok"],
            "{insert}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn suspended_commit_keeps_the_locks_of_its_deferred_checks() {
    let schema = format!(
        "{SCHEMA};; CREATE TABLE invoice(period_id int REFERENCES period DEFERRABLE INITIALLY DEFERRED)"
    );
    let fixture = Fixture::create(&schema).await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN;; INSERT INTO invoice VALUES (1)").await;
    fixture.storage.is_log_full.set(true);
    {
        let mut commit = pin!(client.send_sql("COMMIT"));
        assert_blocked(commit.as_mut()).await;
        fixture.database.try_freeze().unwrap();
        assert_eq!(commit.await.resume_step, Some(0));
    }
    fixture.storage.is_log_full.set(false);
    hand_off(&fixture, [&mut client, &mut other]);
    other.timeouts.lock_ms = 5000;
    other
        .expect_error("DELETE FROM period", SqlState::LOCK_NOT_AVAILABLE)
        .await;
    assert!(
        client
            .query("COMMIT;; PRAGMA foreign_key_check")
            .await
            .is_empty()
    );
}

#[tokio::test(start_paused = true)]
async fn write_that_has_locked_the_rows_of_a_cursor_postpones_a_freeze() {
    let fixture = Fixture::create(&format!("{SCHEMA};; {}", format_filled_table("job", 10))).await;
    let [mut holder, mut client] = fixture.connect();
    holder.query(LOCK_PERIOD).await;
    // The cursor of a session with temp objects produces all its rows before a write.
    client
        .query("CREATE TEMP TABLE scratch(id int);; BEGIN")
        .await;
    let row_limit = Some(RowLimit {
        cursor: CursorId(1),
        row_count: 1,
    });
    let query = Execution {
        row_limit,
        ..create_execution("SELECT id FROM job FOR UPDATE")
    };
    assert_eq!(
        client
            .send_steps(vec![Step::Execute(query)])
            .await
            .reply
            .error,
        None
    );
    let mut request = pin!(client.query("UPDATE period SET year = 2027"));
    assert!(timeout(Duration::from_secs(5), &mut request).await.is_err());
    assert_eq!(list_block_reasons(&fixture), [BlockReason::LongStatement]);
}
