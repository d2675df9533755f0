//! The executions in which a gateway sends a `COPY FROM` are one statement.

use std::pin::pin;

use tenure_protocol::statement::{Execution, Step};
use tenure_protocol::{ConcurrencyControl, IsolationLevel};

use crate::moves::hand_off;
use crate::support::*;

const BATCH_SCHEMA: &str = "CREATE TABLE t (id int, batch int);;
    CREATE FUNCTION get_batch() RETURNS int STABLE LANGUAGE sql AS 'SELECT coalesce(max(batch), 0) + 1 FROM t';;
    ALTER TABLE t ALTER batch SET DEFAULT get_batch()";

/// Returns the start of a `COPY` into `t(id)`, two parts with two rows each, and its end.
fn create_copy_steps() -> Vec<Step> {
    let [start, end] = [None, Some(Default::default())].map(|parameter| {
        vec![Step::Execute(Execution {
            parameters: vec![parameter],
            ..create_execution("COPY t(id) FROM STDIN")
        })]
    });
    [
        start,
        parse_steps("COPY t(id) FROM STDIN 1 2;; COPY t(id) FROM STDIN 3 4"),
        end,
    ]
    .concat()
}

async fn run_steps(client: &mut Client, steps: &[Step]) {
    for step in steps {
        assert_eq!(
            client.send_steps(vec![step.clone()]).await.reply.error,
            None
        );
    }
}

async fn assert_one_snapshot_for_each_copy(begin_sql: &str) {
    let fixture = Fixture::create(BATCH_SCHEMA).await;
    let [mut client] = fixture.connect();
    client.query(begin_sql).await;
    run_steps(&mut client, &create_copy_steps()).await;
    client.query("SAVEPOINT a").await;
    run_steps(&mut client, &create_copy_steps()[..2]).await;
    client
        .query("ROLLBACK TO a;; INSERT INTO t VALUES (5, 7)")
        .await;
    run_steps(&mut client, &create_copy_steps()).await;
    let actual = client
        .query("COMMIT;; SELECT batch, count(*) FROM t GROUP BY 1 ORDER BY 1")
        .await;
    assert_eq!(
        actual,
        ["1|4", "7|1", "8|4"],
        "the function saw earlier parts"
    );
}

#[tokio::test]
async fn stable_function_has_one_snapshot_for_all_parts_of_a_copy() {
    assert_one_snapshot_for_each_copy("BEGIN").await;
}

#[tokio::test]
async fn copy_keeps_its_snapshot_and_its_time_through_handoffs() {
    let schema = format!(
        "{BATCH_SCHEMA};; ALTER TABLE t ADD at timestamptz;; ALTER TABLE t ALTER at SET DEFAULT statement_timestamp()"
    );
    let fixture = Fixture::create(&schema).await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN;; INSERT INTO t VALUES (0, 7, NULL);; UPDATE t SET batch = 8")
        .await;
    for step in create_copy_steps() {
        run_steps(&mut client, &[step]).await;
        hand_off(&fixture, [&mut client]);
    }
    let sql = "COMMIT;; SELECT batch, count(*), count(DISTINCT at) FROM t GROUP BY 1 ORDER BY 1";
    assert_eq!(client.query(sql).await, ["8|1|0", "9|4|1"]);
}

/// A `COPY` of over 8 MiB also writes pages.
#[tokio::test]
async fn stable_function_has_one_snapshot_for_a_copy_that_writes_pages() {
    assert_one_snapshot_for_each_copy("BEGIN;; CREATE TABLE other (x int)").await;
}

#[tokio::test]
async fn stable_function_sees_no_commit_between_the_parts_of_a_copy() {
    let fixture = Fixture::create(BATCH_SCHEMA).await;
    let ([mut client, mut other], steps) = (fixture.connect(), create_copy_steps());
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    client.query("BEGIN").await;
    run_steps(&mut client, &steps[..2]).await;
    other.query("INSERT INTO t VALUES (9, 5)").await;
    run_steps(&mut client, &steps[2..]).await;
    let sql = "COMMIT;; SELECT count(*), count(DISTINCT batch) FROM t WHERE id < 9";
    assert_eq!(client.query(sql).await, ["4|1"]);
}

#[tokio::test]
async fn migration_waits_for_a_copy_that_postpones_its_rows() {
    let fixture = Fixture::create(BATCH_SCHEMA).await;
    let ([mut client, mut other], steps) = (fixture.connect(), create_copy_steps());
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    client.query("BEGIN").await;
    run_steps(&mut client, &steps[..2]).await;
    let mut migration = pin!(other.query("ALTER TABLE t ALTER batch SET DEFAULT 7"));
    assert_blocked(migration.as_mut()).await;
    run_steps(&mut client, &steps[2..]).await;
    client.query("COMMIT").await;
    migration.await;
    let sql = "SELECT batch, count(*) FROM t GROUP BY 1";
    assert_eq!(client.query(sql).await, ["1|4"]);
}

#[tokio::test]
async fn postponed_rows_are_inserted_once_after_a_lock_wait() {
    let fixture = Fixture::create(&format!("{BATCH_SCHEMA};; CREATE UNIQUE INDEX ON t (id)")).await;
    let ([mut client, mut other], steps) = (fixture.connect(), create_copy_steps());
    other.query("BEGIN;; INSERT INTO t VALUES (4, 5)").await;
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    client.query("BEGIN").await;
    run_steps(&mut client, &steps[..3]).await;
    {
        let mut last_step = pin!(run_steps(&mut client, &steps[3..]));
        assert_blocked(last_step.as_mut()).await;
        other.query("ROLLBACK").await;
        last_step.await;
    }
    let sql = "COMMIT;; SELECT batch, count(*) FROM t GROUP BY 1";
    assert_eq!(client.query(sql).await, ["1|4"]);
}

#[tokio::test]
async fn copy_gets_no_conflict_under_optimistic() {
    let fixture = Fixture::create(
        "CREATE TABLE t (id int, rate int);; CREATE TABLE rates (rate int);; INSERT INTO rates VALUES (1);;
        CREATE FUNCTION set_rate() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN NEW.rate := (SELECT rate FROM rates); RETURN NEW; END $$;;
        CREATE TRIGGER set_rate BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_rate()",
    )
    .await;
    (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
    let ([mut client, mut other], steps) = (fixture.connect(), create_copy_steps());
    client.query("BEGIN").await;
    run_steps(&mut client, &steps[..2]).await;
    // A write to the table that it fills does not wait.
    other.query("INSERT INTO t VALUES (9)").await;
    let mut update = pin!(other.query("UPDATE rates SET rate = 2"));
    assert_blocked(update.as_mut()).await;
    run_steps(&mut client, &steps[2..]).await;
    client.query("COMMIT").await;
    update.await;
    assert_eq!(
        client
            .query("SELECT rate, count(*) FROM t GROUP BY 1")
            .await,
        ["1|5"]
    );
}
