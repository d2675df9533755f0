//! Nested statements under lock waits, page misses, limits and handoffs. `tests/postgres` compares their results.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tenure_engine::NodeMemory;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{CursorId, Execution, Output, RowLimit, Step};

use crate::moves::hand_off;
use crate::support::*;

const SETUP: &str =
    "CREATE TABLE t (id int PRIMARY KEY, value int);; INSERT INTO t VALUES (1, 0), (2, 0);;
    CREATE TABLE calls (id serial PRIMARY KEY, value int);;
    CREATE FUNCTION increment_value(row_id int, OUT result int) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO calls DEFAULT VALUES;
        RAISE NOTICE 'row %', row_id;
        UPDATE t SET value = value + 1 WHERE id = row_id RETURNING value INTO result;
    EXCEPTION WHEN OTHERS THEN result := -1;
    END $$;;
    CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO calls (value) VALUES (NEW.value);
        RETURN NEW;
    END $$";
const COUNT_CALLS: &str = "SELECT count(*) FROM calls";

#[tokio::test]
async fn lock_wait_repeats_no_write_or_notice_and_reaches_no_handler() {
    for prelude in ["", "BEGIN"] {
        let fixture = Fixture::create(SETUP).await;
        let [mut client, mut holder] = fixture.connect();
        holder.query("BEGIN;; UPDATE t SET value = 10").await;
        client.query(prelude).await;
        {
            let mut call = pin!(client.send_sql("SELECT increment_value(1)"));
            assert_blocked(call.as_mut()).await;
            holder.query("COMMIT").await;
            let outputs = call.await.reply.outputs;
            assert_eq!(decode_rows(&outputs), ["11"]);
            assert_eq!(
                outputs
                    .iter()
                    .filter(|it| matches!(it, Output::Notice(_)))
                    .count(),
                1
            );
        }
        assert_eq!(client.query("COMMIT;; SELECT id FROM calls").await, ["1"]);
    }
}

#[tokio::test]
async fn with_statement_changes_a_row_without_a_rowid_once() {
    let fixture = Fixture::create(
        "CREATE TABLE t (a text COLLATE NOCASE, b int, value int, PRIMARY KEY (b, a)) WITHOUT ROWID;;
        INSERT INTO t VALUES ('X', 1, 0), ('y', 2, 0), ('z', 3, 0)",
    )
    .await;
    let [mut client] = fixture.connect();
    let script =
        "WITH other AS (UPDATE t SET value = value + 10) UPDATE t SET value = 1 WHERE b = 1;;
        WITH other AS (DELETE FROM t) UPDATE t SET value = value WHERE b < 3;;
        SELECT value FROM t ORDER BY b";
    assert_eq!(client.query(script).await, ["1", "10"]);
}

#[tokio::test]
async fn cascade_follows_the_last_part_after_a_lock_wait_or_a_recompilation() {
    const MOVE_CHILDREN: &str = "WITH moved AS (UPDATE child SET parent = parent + 1 WHERE parent IN (SELECT id FROM parent))
        DELETE FROM parent WHERE id = (SELECT min(id) FROM parent)";
    let fixture = Fixture::create(
        "CREATE TABLE parent (id int PRIMARY KEY);; INSERT INTO parent SELECT generate_series(1, 20);;
        CREATE TABLE child (parent int REFERENCES parent ON DELETE CASCADE, value int);; INSERT INTO child VALUES (1)",
    )
    .await;
    let [mut client, mut holder] = fixture.connect();
    holder.query("BEGIN;; UPDATE child SET value = 1").await;
    {
        let mut statement = pin!(client.query(MOVE_CHILDREN));
        assert_blocked(statement.as_mut()).await;
        holder.query("COMMIT").await;
        statement.await;
    }
    let preludes = [
        "BEGIN;; CREATE TABLE other (n int);; ROLLBACK",
        "ANALYZE",
        "PRAGMA defer_foreign_keys = false",
        "PRAGMA foreign_keys = true",
        "CREATE TEMP TABLE first (n int)",
        "CREATE INDEX ON first (n)",
        "BEGIN;; CREATE INDEX ON first (n);; ROLLBACK",
        "ANALYZE first",
        "ANALYZE first",
    ];
    for (prelude, expected) in preludes.into_iter().zip(3..) {
        let script = format!("{prelude};;{MOVE_CHILDREN};; SELECT parent FROM child");
        assert_eq!(
            client.query(&script).await,
            [expected.to_string()],
            "{prelude}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn page_misses_after_a_wake_reach_no_handler() {
    let fixture = Fixture::create(SETUP).await.reopen(1000);
    fixture
        .storage
        .fetch_delay
        .set(Some(Duration::from_millis(1)));
    let mut clients = fixture.connect::<20>();
    let results = join_all(
        clients
            .iter_mut()
            .map(|it| it.query("SELECT increment_value(1)")),
    )
    .await;
    let mut values = Vec::from_iter(results.iter().map(|rows| rows[0].parse::<i32>().unwrap()));
    values.sort();
    assert_eq!(values, Vec::from_iter(1..=20));
    assert_eq!(clients[0].query(COUNT_CALLS).await, ["20"]);
}

#[tokio::test]
async fn schema_change_in_a_block_waits_for_other_writers() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client, mut holder] = fixture.connect();
    holder
        .query("BEGIN;; UPDATE t SET value = 10 WHERE id = 2")
        .await;
    let mut block = pin!(client.query("DO $$ BEGIN PERFORM increment_value(1); ALTER TABLE t ADD copy int; UPDATE t SET copy = value; END $$"));
    assert_blocked(block.as_mut()).await;
    tokio::join!(holder.query("COMMIT"), block);
    assert_eq!(
        holder
            .query(&format!("SELECT sum(copy) FROM t;; {COUNT_CALLS}"))
            .await,
        ["11", "1"]
    );
}

#[tokio::test]
async fn statement_after_a_nested_lock_sees_the_previous_holder() {
    for lock in [
        "PERFORM pg_advisory_xact_lock(1)",
        "LOCK TABLE t IN EXCLUSIVE MODE",
        "PERFORM 1 FROM t FOR UPDATE",
    ] {
        let fixture = Fixture::create(SETUP).await;
        let [mut client, mut holder] = fixture.connect();
        let sql =
            format!("BEGIN;; DO $$ BEGIN {lock}; INSERT INTO calls (value) {COUNT_CALLS}; END $$");
        holder.query(&sql).await;
        {
            let mut block = pin!(client.query(&sql));
            assert_blocked(block.as_mut()).await;
            tokio::join!(holder.query("COMMIT"), block);
        }
        assert_eq!(
            client.query("COMMIT;; SELECT value FROM calls").await,
            ["0", "1"],
            "{lock}"
        );
    }
}

#[tokio::test]
async fn timeout_ends_every_loop_and_reaches_no_handler() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    for body in [
        "NULL;",
        "PERFORM increment_value(1);",
        "BEGIN LOOP END LOOP; EXCEPTION WHEN query_canceled THEN END;",
    ] {
        client.timeouts.statement_ms = 20;
        client
            .expect_error(
                &format!("DO $$ BEGIN LOOP {body} END LOOP; END $$"),
                SqlState::QUERY_CANCELED,
            )
            .await;
        client.timeouts.statement_ms = 0;
        assert_eq!(client.query(COUNT_CALLS).await, ["0"]);
    }
}

#[tokio::test]
async fn recursion_fails_before_the_stack_overflows() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    let nested_blocks = format!(
        "{} PERFORM recurse(); {}",
        "BEGIN ".repeat(40),
        "END; ".repeat(40)
    );
    for body in [
        "PERFORM recurse();",
        "EXECUTE 'SELECT * FROM recurse()';",
        "INSERT INTO calls (value) VALUES (recurse());",
        &nested_blocks,
    ] {
        client.query(&format!("CREATE OR REPLACE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS $$ BEGIN {body} END $$")).await;
        client
            .expect_error("SELECT recurse()", SqlState::STATEMENT_TOO_COMPLEX)
            .await;
    }
    client
        .expect_error(
            &format!("DO $$ {} $$", "BEGIN ".repeat(10_000)),
            SqlState::STATEMENT_TOO_COMPLEX,
        )
        .await;
}

#[tokio::test]
async fn rows_and_variables_count_against_the_nodes_memory() {
    static MEMORY: NodeMemory = NodeMemory::new(16 << 20, usize::MAX);
    let fixture = crate::neighbours::create_fixture(&MEMORY, SETUP).await;
    let [mut client] = fixture.connect();
    for body in [
        "LOOP RETURN NEXT repeat('x', 1000); END LOOP;",
        "FOR s IN SELECT repeat('x', 1000) FROM generate_series(1, 1000000) LOOP END LOOP;",
        "s := repeat('x', 1000000); PERFORM grow();",
    ] {
        client.query(&format!("CREATE OR REPLACE FUNCTION grow() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE s text; BEGIN {body} END $$")).await;
        client
            .expect_error("SELECT count(*) FROM grow()", SqlState::OUT_OF_MEMORY)
            .await;
        assert!(MEMORY.get_working_bytes() < 4 << 20);
    }
}

#[tokio::test]
async fn handoff_moves_nested_writes_and_deferred_events() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    client.query("CREATE CONSTRAINT TRIGGER a AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_row()").await;
    client.query("BEGIN;; SELECT increment_value(1)").await;
    hand_off(&fixture, [&mut client]);
    client.query("WITH changed AS (UPDATE t SET value = value + 1 WHERE id = 1 RETURNING *) SELECT * FROM changed").await;
    hand_off(&fixture, [&mut client]);
    assert_eq!(
        client
            .query("COMMIT;; SELECT coalesce(value, 0) FROM calls ORDER BY id")
            .await,
        ["0", "1", "2"]
    );
}

#[tokio::test]
async fn freeze_undoes_a_waiting_block() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client, mut other] = fixture.connect();
    other.query("BEGIN;; DELETE FROM t").await;
    let mut block = pin!(
        client
            .send_sql("DO $$ BEGIN PERFORM increment_value(1); EXCEPTION WHEN OTHERS THEN END $$")
    );
    assert_blocked(block.as_mut()).await;
    assert_eq!(fixture.database.try_freeze().unwrap().len(), 0);
    assert_eq!(block.await.resume_step, Some(0));
    fixture.database.thaw();
    assert_eq!(other.query(COUNT_CALLS).await, ["0"]);
}

#[tokio::test]
async fn cursor_calls_a_stable_function_at_its_own_snapshot() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    client.query(&format!("CREATE FUNCTION count_calls(int) RETURNS bigint LANGUAGE sql STABLE AS '{COUNT_CALLS}';; BEGIN")).await;
    let limit = RowLimit {
        cursor: CursorId(1),
        row_count: 1,
    };
    let execution = Execution {
        row_limit: Some(limit),
        ..create_execution("SELECT count_calls(id) FROM t")
    };
    client.send_steps(vec![Step::Execute(execution)]).await;
    client.query("SELECT increment_value(1)").await;
    hand_off(&fixture, [&mut client]);
    assert_eq!(
        decode_rows(
            &client
                .send_steps(vec![Step::Fetch(limit)])
                .await
                .reply
                .outputs
        ),
        ["0"]
    );
}

#[tokio::test]
async fn statement_that_cannot_order_a_routines_writes_is_refused() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    client.query("CREATE FUNCTION delete_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM t; RETURN NULL; END';;
        CREATE TRIGGER a BEFORE UPDATE ON t EXECUTE FUNCTION delete_rows()").await;
    let sql =
        "INSERT INTO calls VALUES (DEFAULT, 0), (0, increment_value(1)) ON CONFLICT DO NOTHING";
    client
        .expect_error(sql, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
    let sql = "BEGIN;; CREATE TABLE other (id int);; UPDATE t SET value = 1";
    client
        .expect_error(sql, SqlState::TRIGGERED_DATA_CHANGE_VIOLATION)
        .await;
}

#[tokio::test]
async fn dynamic_statement_with_a_zero_byte_is_refused() {
    let fixture = Fixture::create("SELECT 1").await;
    let [mut client] = fixture.connect();
    let sql = "DO $$ BEGIN EXECUTE 'CREATE TYPE e AS ENUM (''a' || char(0) || ''')'; END $$";
    client
        .expect_error(sql, SqlState::CHARACTER_NOT_IN_REPERTOIRE)
        .await;
}
