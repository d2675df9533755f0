//! A transaction that has read a row must not overwrite a later change of it, whatever moves its snapshot in between.

use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SqlError, SqlState};

use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE account(id int PRIMARY KEY, balance int);;
    INSERT INTO account VALUES (1, 10), (2, 10), (3, 10);;
    CREATE TABLE tag(name text PRIMARY KEY);;
    INSERT INTO tag VALUES ('freed'), ('kept');;
    CREATE FUNCTION take_lock() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(2); END'";
const SELECT_BALANCE: &str = "SELECT balance FROM account WHERE id = 3";
const STATEMENTS: [&str; 18] = [
    "SELECT 1",
    "SELECT pg_advisory_lock(1)",
    "SELECT pg_advisory_xact_lock(1)",
    "SELECT pg_try_advisory_xact_lock_shared(1)",
    "SELECT take_lock()",
    "LOCK TABLE tag IN SHARE MODE",
    "SELECT * FROM tag WHERE name = 'kept' FOR UPDATE",
    "INSERT INTO tag VALUES ('new')",
    "INSERT INTO tag VALUES ('freed')",
    "INSERT INTO tag VALUES ('freed');; SET CONSTRAINTS ALL DEFERRED",
    "INSERT INTO tag VALUES ('freed');; PRAGMA defer_foreign_keys = ON",
    "INSERT INTO tag VALUES ('freed');; SELECT take_lock()",
    "INSERT INTO tag VALUES ('freed');; CREATE TABLE unrelated(id int)",
    "CREATE TABLE unrelated(id int)",
    "CREATE TEMP TABLE scratch(id int);; DISCARD TEMP",
    "SAVEPOINT s;; CREATE TABLE unrelated(id int);; ROLLBACK TO s",
    "SAVEPOINT s;; INSERT INTO tag VALUES ('freed');; ROLLBACK TO s",
    "NOTIFY channel",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Read {
    Query,
    /// It is opened at the start, and returns the row after the statement.
    Cursor,
}

#[derive(Clone, Copy, Debug)]
struct Schedule {
    mode: ConcurrencyControl,
    level: IsolationLevel,
    read: Read,
    statement: &'static str,
    is_update_before_statement: bool,
    has_handoff: bool,
}

async fn send_step(client: &mut Client, step: Step) -> Result<Vec<String>, SqlError> {
    let reply = client.send_steps(vec![step]).await.reply;
    reply
        .error
        .map_or_else(|| Ok(decode_rows(&reply.outputs)), Err)
}

/// Returns whether the transaction has committed.
async fn run_increments(schedule: Schedule) -> bool {
    let fixture = Fixture::create(SCHEMA).await;
    fixture.database.set_concurrency_control(schedule.mode);
    let [mut client, mut other] = fixture.connect();
    (client.state.isolation.database, other.timeouts.lock_ms) = (schedule.level, 1000);
    let (cursor, mut other_count) = (CursorId(1), 0);
    let increment = "UPDATE account SET balance = balance + 1 WHERE id = 3";
    let run_transaction = async {
        client.query("BEGIN").await;
        let first_read = match schedule.read {
            Read::Query => create_execution(SELECT_BALANCE),
            Read::Cursor => Execution {
                row_limit: Some(RowLimit {
                    cursor,
                    row_count: 1,
                }),
                ..create_execution("SELECT balance FROM account ORDER BY id")
            },
        };
        let mut balance = send_step(&mut client, Step::Execute(first_read))
            .await?
            .pop();
        other.query("DELETE FROM tag WHERE name = 'freed'").await;
        if schedule.is_update_before_statement {
            other_count += i64::from(other.try_query(increment).await.is_ok());
        }
        client.try_query(schedule.statement).await?;
        if schedule.has_handoff && !schedule.statement.contains("TEMP") {
            hand_off(&fixture, [&mut client, &mut other]);
        }
        if !schedule.is_update_before_statement {
            other_count += i64::from(other.try_query(increment).await.is_ok());
        }
        if schedule.read == Read::Cursor {
            let fetch = Step::Fetch(RowLimit {
                cursor,
                row_count: 2,
            });
            balance = send_step(&mut client, fetch).await?.pop();
        }
        let balance = balance.unwrap();
        assert_eq!(
            client.try_query(SELECT_BALANCE).await?,
            [&*balance],
            "{schedule:?}"
        );
        let write = format!("UPDATE account SET balance = {balance} + 100 WHERE id = 3;; COMMIT");
        client.try_query(&write).await
    };
    let error = run_transaction.await.err();
    assert!(
        error
            .as_ref()
            .is_none_or(|it| it.state == SqlState::SERIALIZATION_FAILURE),
        "{schedule:?}: {error:?}"
    );
    let expected = 10 + other_count + 100 * i64::from(error.is_none());
    assert_eq!(
        other.query(SELECT_BALANCE).await,
        [expected.to_string()],
        "{schedule:?}"
    );
    error.is_none()
}

async fn check_each_statement(mode: ConcurrencyControl) {
    let mut outcomes = Vec::new();
    for level in [IsolationLevel::RepeatableRead, IsolationLevel::Serializable] {
        for (statement, read) in STATEMENTS
            .iter()
            .flat_map(|it| [(*it, Read::Query), (*it, Read::Cursor)])
        {
            for (is_update_before_statement, has_handoff) in
                [(true, false), (false, false), (true, true), (false, true)]
            {
                let schedule = Schedule {
                    mode,
                    level,
                    read,
                    statement,
                    is_update_before_statement,
                    has_handoff,
                };
                outcomes.push(run_increments(schedule).await);
            }
        }
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[tokio::test(start_paused = true)]
async fn no_statement_loses_an_update_under_hybrid() {
    check_each_statement(ConcurrencyControl::Hybrid).await;
}

#[tokio::test(start_paused = true)]
async fn no_statement_loses_an_update_under_optimistic() {
    check_each_statement(ConcurrencyControl::Optimistic).await;
}

#[tokio::test(start_paused = true)]
async fn no_statement_loses_an_update_under_lock() {
    check_each_statement(ConcurrencyControl::Lock).await;
}
