//! Each row of a locking cursor is locked and current at its fetch, also if it was produced earlier.

use std::pin::pin;

use tenure_protocol::IsolationLevel;

use crate::cursor_snapshots::{create_opening, declare_cursor};
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::hand_off;
use crate::support::*;

const TABLES: [&str; 2] = [
    "job(id int PRIMARY KEY, state int)",
    "job(id int PRIMARY KEY, state int) WITHOUT ROWID",
];
const QUERY: &str = "SELECT id FROM job ORDER BY id FOR UPDATE";
const SUBQUERY: &str = "SELECT * FROM (SELECT id FROM job ORDER BY id FOR UPDATE) AS locked";
const LIST_FREE_JOBS: &str = "SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED";
const TEMP_TABLE: &str = "CREATE TEMP TABLE scratch(x int)";
const SCHEMA_CHANGE: &str = "CREATE TABLE extra(x int)";
/// The subquery makes the first fetch call the function for all rows.
const EAGER_CALL: &str = "(SELECT claim_job(job.id))";
const NO_EFFECT: &str = "SELECT 1";

async fn create_fixture(table: &str) -> Fixture {
    Fixture::create(&format!(
        "CREATE TABLE {table};; INSERT INTO job SELECT i, 0 FROM generate_series(1, 5) AS i;; CREATE TABLE note(x int);;
        CREATE FUNCTION claim_job(int) RETURNS int LANGUAGE sql AS 'UPDATE job SET state = 1 WHERE id = $1 RETURNING id';;
        CREATE FUNCTION get_state(int) RETURNS int LANGUAGE sql AS 'SELECT state FROM job WHERE id = $1'"
    ))
    .await
}

/// Runs `prefix` in a `READ COMMITTED` transaction, and fetches the first row of `sql`.
async fn start_cursor(client: &mut Client, prefix: &str, sql: &str, is_declared: bool) {
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    client
        .query(&match prefix {
            TEMP_TABLE => format!("{prefix};; BEGIN"),
            _ => format!("BEGIN;; {prefix}"),
        })
        .await;
    if is_declared {
        declare_cursor(client, 1, sql).await.unwrap();
    }
    assert_eq!(run_step(client, create_opening(1, sql, 1)).await, "1");
}

const LATER_WRITES: [(&str, &str); 7] = [
        ("DELETE FROM job WHERE id = 2;; UPDATE job SET state = 1 WHERE id = 4", "3 5"),
        ("UPDATE job SET id = 9 WHERE id = 3", "2 4 5"),
        ("DELETE FROM job WHERE id = 2;; INSERT INTO job VALUES (2, 0), (6, 0)", "3 4 5"),
        ("SELECT claim_job(5)", "2 3 4"),
        ("INSERT INTO job VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET state = 1 WHERE false", "2 3 4 5"),
        (
            "SELECT claim_job(2);; SAVEPOINT s;; DELETE FROM job WHERE id < 4;; ROLLBACK TO s",
            "3 4 5",
        ),
        (
            "DO $$ BEGIN DELETE FROM job WHERE id = 2;
                BEGIN UPDATE job SET state = 1; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; END $$",
            "3 4 5",
        ),
    ];

#[tokio::test]
async fn fetch_omits_exactly_the_rows_that_its_transaction_has_written() {
    let modes = [
        (NO_EFFECT, NO_EFFECT),
        (TEMP_TABLE, NO_EFFECT),
        (SCHEMA_CHANGE, NO_EFFECT),
        (NO_EFFECT, SCHEMA_CHANGE),
        (TEMP_TABLE, SCHEMA_CHANGE),
    ];
    for table in TABLES {
        for (write, expected) in LATER_WRITES {
            for (index, (prefix, infix)) in modes.into_iter().enumerate() {
                let [mut client] = create_fixture(table).await.connect();
                start_cursor(&mut client, prefix, QUERY, index % 2 == 0).await;
                client.query(&format!("{infix};; {write}")).await;
                let rows = [
                    fetch_rows(&mut client, 1).await,
                    fetch_rows(&mut client, 9).await,
                ];
                assert_eq!(
                    rows.join(" "),
                    expected,
                    "{table}; {prefix}; {infix}; {write}"
                );
            }
        }
    }
}

/// Hides `job` behind a temp table with the same rows.
async fn connect_with_temp_job(table: &str) -> (Fixture, Client) {
    let fixture = create_fixture(table).await;
    let [mut client] = fixture.connect();
    let setup = format!("CREATE TEMP TABLE {table};; INSERT INTO job SELECT * FROM public.job");
    client.query(&setup).await;
    (fixture, client)
}

#[tokio::test]
async fn cursor_over_a_temp_table_omits_its_deleted_rows() {
    let join = "SELECT id FROM job JOIN public.job AS stored USING (id) ORDER BY id FOR UPDATE";
    let other_writes = [
        ("DELETE FROM job", ""),
        ("SAVEPOINT s;; DELETE FROM job;; ROLLBACK TO s", "2 3 4 5"),
        ("INSERT OR REPLACE INTO job VALUES (4, 1)", "2 3 5"),
        (
            "WITH gone AS (DELETE FROM job WHERE id = 5) TABLE note",
            "2 3 4",
        ),
    ];
    for (table, sql) in TABLES.into_iter().flat_map(|it| [(it, QUERY), (it, join)]) {
        for (write, expected) in LATER_WRITES.into_iter().chain(other_writes) {
            for (prefix, is_declared) in [(NO_EFFECT, true), (SCHEMA_CHANGE, false)] {
                let (_fixture, mut client) = connect_with_temp_job(table).await;
                start_cursor(&mut client, prefix, sql, is_declared).await;
                client.query(write).await;
                let rows = fetch_rows(&mut client, 9).await;
                assert_eq!(rows, expected, "{table}; {sql}; {prefix}; {write}");
            }
        }
    }
}

#[tokio::test]
async fn cursor_over_a_temp_table_checks_its_rows_if_it_runs_as_a_write() {
    for sql in [
        "SELECT id * currval('s') FROM job FOR UPDATE",
        "SELECT id FROM job LIMIT get_state(1) + 9 FOR UPDATE",
        "SELECT id FROM job OFFSET get_state(1) FOR UPDATE",
        "SELECT id FROM job LIMIT nextval('s') + 9 FOR UPDATE",
    ] {
        for is_declared in [false, true] {
            let (_fixture, mut client) = connect_with_temp_job(TABLES[0]).await;
            client
                .query("CREATE SEQUENCE s;; SELECT nextval('s')")
                .await;
            start_cursor(&mut client, NO_EFFECT, sql, is_declared).await;
            client.query("DELETE FROM job WHERE id IN (1, 4)").await;
            assert_eq!(fetch_rows(&mut client, 2).await, "2 3", "{sql}");
            assert_eq!(fetch_rows(&mut client, 1).await, "0A000", "{sql}");
        }
    }
}

#[tokio::test]
async fn cursor_over_a_temp_table_follows_its_rename() {
    for table in TABLES {
        let (_fixture, mut client) = connect_with_temp_job(table).await;
        start_cursor(&mut client, NO_EFFECT, QUERY, false).await;
        let script = "ALTER TABLE job RENAME TO old_job;; CREATE TEMP TABLE job AS TABLE old_job;;
            UPDATE job SET state = 1;; DELETE FROM old_job WHERE id = 4";
        client.query(script).await;
        assert_eq!(fetch_rows(&mut client, 9).await, "2 3 5", "{table}");
    }
}

#[tokio::test]
async fn declared_cursor_over_a_temp_table_omits_the_writes_of_a_function() {
    let (_fixture, mut client) = connect_with_temp_job(TABLES[0]).await;
    client.query("BEGIN").await;
    declare_cursor(&mut client, 1, QUERY).await.unwrap();
    (client.query("DO $$ BEGIN INSERT INTO job VALUES (6, 0); PERFORM claim_job(1); END $$")).await;
    assert_eq!(
        run_step(&mut client, create_opening(1, QUERY, 1)).await,
        "2"
    );
    client.query("SELECT claim_job(4)").await;
    assert_eq!(fetch_rows(&mut client, 9).await, "3 5");
}

#[tokio::test]
async fn declared_locking_cursor_sees_no_write_of_a_function() {
    let write = "DO $$ BEGIN INSERT INTO job VALUES (6, 0); PERFORM claim_job(2); END $$";
    for prefix in [
        format!("{TEMP_TABLE};; BEGIN"),
        format!("BEGIN;; {SCHEMA_CHANGE}"),
    ] {
        for clause in ["", "SKIP LOCKED", "NOWAIT"] {
            let [mut client] = create_fixture(TABLES[0]).await.connect();
            let sql = format!("{QUERY} {clause}");
            client.query(&prefix).await;
            declare_cursor(&mut client, 1, &sql).await.unwrap();
            client.query(write).await;
            let first_rows = run_step(&mut client, create_opening(1, &sql, 2)).await;
            client.query("SELECT claim_job(4)").await;
            let rows = format!("{first_rows} {}", fetch_rows(&mut client, 9).await);
            assert_eq!(rows, "1 3 5", "{prefix}; {sql}");
        }
    }
}

#[tokio::test]
async fn declared_locking_cursor_that_is_read_for_a_write_has_current_and_locked_rows() {
    let [mut client, mut other] = create_fixture(TABLES[0]).await.connect();
    let sql = "SELECT id + state FROM job ORDER BY id FOR UPDATE";
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    client.query(&format!("{TEMP_TABLE};; BEGIN")).await;
    declare_cursor(&mut client, 1, sql).await.unwrap();
    (other.query("BEGIN;; UPDATE job SET state = 20 WHERE id = 2;; DELETE FROM job WHERE id = 3"))
        .await;
    {
        let mut write = pin!(client.query("SAVEPOINT s;; SELECT claim_job(5);; ROLLBACK TO s"));
        assert_blocked(write.as_mut()).await;
        other.query("COMMIT").await;
        write.await;
    }
    assert_eq!(
        run_step(&mut client, create_opening(1, sql, 3)).await,
        "1 22 4"
    );
    assert_eq!(other.query(LIST_FREE_JOBS).await, ["5"]);
    assert_eq!(fetch_rows(&mut client, 9).await, "5");
}

#[tokio::test]
async fn cursor_on_the_connection_of_its_session_outlasts_a_statement_without_an_effect() {
    let statements = [
        "DROP TABLE IF EXISTS absent",
        "INSERT INTO absent VALUES (1)",
        "SELECT ('x' || id)::int FROM job",
        "SELECT 1 / (id - 3) FROM job",
    ];
    for sql in [QUERY, "SELECT id FROM job ORDER BY id"] {
        for (statement, row_count) in statements.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let [mut client] = create_fixture(TABLES[0]).await.connect();
            client.query(&format!("{TEMP_TABLE};; BEGIN")).await;
            let mut rows = vec![run_step(&mut client, create_opening(1, sql, row_count)).await];
            rows.push(fetch_rows(&mut client, row_count).await);
            client.query("SAVEPOINT s").await;
            client.query_outcome(statement).await;
            client.query("ROLLBACK TO s").await;
            rows.push(fetch_rows(&mut client, 9).await);
            assert_eq!(rows.join(" ").trim(), "1 2 3 4 5", "{sql}; {statement}");
        }
    }
}

#[tokio::test]
async fn cursor_without_a_table_calls_a_function_that_reads_one() {
    let function = "CREATE FUNCTION count_jobs(int) RETURNS bigint STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT count(*) FROM job WHERE id <= $1); END'";
    let sql = "SELECT count_jobs(n) FROM generate_series(1, 5) AS n";
    for prefix in [TEMP_TABLE, SCHEMA_CHANGE] {
        for event in ["SAVEPOINT s", "SELECT count(*) FROM job", "DELETE FROM job"] {
            let [mut client] = create_fixture(TABLES[0]).await.connect();
            client.query(function).await;
            start_cursor(&mut client, prefix, sql, true).await;
            for expected in ["2", "3", "4"] {
                assert_eq!(fetch_rows(&mut client, 1).await, expected, "{prefix}");
            }
            client.query(event).await;
            assert_eq!(fetch_rows(&mut client, 9).await, "5", "{prefix}; {event}");
        }
    }
}

#[tokio::test]
async fn query_outlasts_an_error_that_its_stable_function_catches() {
    let [mut client] = create_fixture(TABLES[0]).await.connect();
    let setup = "CREATE FUNCTION get_inverse(key int) RETURNS int STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT 1 / state FROM job WHERE id = key); EXCEPTION WHEN division_by_zero THEN RETURN key; END'";
    client.query(&format!("{setup};; BEGIN")).await;
    let sql = "SELECT get_inverse(id) + state FROM job";
    assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "1");
    assert_eq!(fetch_rows(&mut client, 1).await, "2");
    assert_eq!(fetch_rows(&mut client, 9).await, "3 4 5");
}

#[tokio::test]
async fn transaction_with_temp_rows_and_an_open_cursor_commits_after_another() {
    for level in [
        IsolationLevel::ReadCommitted,
        IsolationLevel::RepeatableRead,
        IsolationLevel::Serializable,
    ] {
        let [mut client, mut other] = create_fixture(TABLES[0]).await.connect();
        client.state.isolation.database = level;
        let writes = "INSERT INTO note VALUES (1);; INSERT INTO scratch VALUES (1)";
        (client.query(&format!("{TEMP_TABLE};; BEGIN;; {writes}"))).await;
        run_step(&mut client, create_opening(1, "SELECT id FROM job", 1)).await;
        assert_eq!(fetch_rows(&mut client, 1).await, "2");
        other.query("INSERT INTO note VALUES (2)").await;
        let sql = "COMMIT;; SELECT sum(x) + (SELECT x FROM scratch) FROM note";
        assert_eq!(client.query(sql).await, ["4"], "{level:?}");
    }
}

#[tokio::test]
async fn cursor_over_a_temp_table_omits_a_row_that_is_deleted_after_a_handoff() {
    let (fixture, mut client) = connect_with_temp_job(TABLES[0]).await;
    start_cursor(&mut client, NO_EFFECT, QUERY, true).await;
    let successor = hand_off(&fixture, [&mut client]);
    client.query("DELETE FROM job WHERE id = 3").await;
    assert_eq!(successor.list_blockers().len(), 1);
    assert_eq!(fetch_rows(&mut client, 9).await, "2 4 5");
}

#[tokio::test]
async fn loop_that_writes_each_fetched_row_gets_all_rows() {
    for sql in [
        QUERY,
        SUBQUERY,
        "SELECT id FROM job ORDER BY id LIMIT 9 FOR UPDATE",
    ] {
        for prefix in [NO_EFFECT, TEMP_TABLE, SCHEMA_CHANGE] {
            let [mut client] = create_fixture(TABLES[0]).await.connect();
            start_cursor(&mut client, prefix, sql, true).await;
            for id in 1..5 {
                client
                    .query(&format!("DELETE FROM job WHERE id = {id}"))
                    .await;
                assert_eq!(
                    fetch_rows(&mut client, 1).await,
                    (id + 1).to_string(),
                    "{prefix}; {sql}"
                );
            }
        }
    }
}

#[tokio::test]
async fn locking_cursor_with_a_volatile_call_returns_no_row_that_its_transaction_has_written() {
    for sql in [
        "SELECT id + get_state(id) FROM job ORDER BY id FOR UPDATE",
        "SELECT id + 0 * nextval('s') FROM job FOR UPDATE",
        "SELECT id FROM job WHERE get_state(id) = 0 FOR UPDATE",
    ] {
        for prefix in [NO_EFFECT, TEMP_TABLE, SCHEMA_CHANGE] {
            for (id, expected) in [(2, "3"), (3, "0A000"), (4, "3")] {
                let [mut client] = create_fixture(TABLES[0]).await.connect();
                client.query("CREATE SEQUENCE s").await;
                start_cursor(&mut client, prefix, sql, id % 2 == 0).await;
                (client
                    .query("SELECT claim_job(1);; SAVEPOINT s;; DELETE FROM job;; ROLLBACK TO s"))
                .await;
                assert_eq!(fetch_rows(&mut client, 1).await, "2", "{prefix}; {sql}");
                (client.query(&format!("DELETE FROM job WHERE id = {id}"))).await;
                let rows = fetch_rows(&mut client, 1).await;
                assert_eq!(rows, expected, "{prefix}; {sql}; row {id}");
            }
        }
    }
}

#[tokio::test]
async fn fetch_fails_if_an_omitted_row_could_change_the_others() {
    for (prefix, sql, write) in [
        (NO_EFFECT, SUBQUERY, "DELETE FROM job WHERE id = 2"),
        (
            TEMP_TABLE,
            "SELECT id FROM job ORDER BY id LIMIT 2 FOR UPDATE",
            "DELETE FROM job WHERE id = 2",
        ),
    ] {
        for is_declared in [false, true] {
            let [mut client] = create_fixture(TABLES[0]).await.connect();
            start_cursor(&mut client, prefix, sql, is_declared).await;
            client.query(write).await;
            assert_eq!(fetch_rows(&mut client, 1).await, "0A000", "{sql}");
        }
    }
}

#[tokio::test]
async fn fetch_returns_no_row_of_an_emptied_table() {
    for write in [
        "DELETE FROM job",
        "TRUNCATE job",
        "ALTER TABLE job ALTER state TYPE text USING 'x'",
    ] {
        let [mut client] = create_fixture(TABLES[0]).await.connect();
        // The other two statements would fail under a declared cursor.
        start_cursor(&mut client, NO_EFFECT, QUERY, write == "DELETE FROM job").await;
        client.query(&format!("{SCHEMA_CHANGE};; {write}")).await;
        let rows = fetch_rows(&mut client, 1).await;
        assert!(["", "0A000"].contains(&&*rows), "{write}: {rows}");
    }
}

/// Returns a session whose cursor has produced its rows from the second on, and has lost their locks.
async fn release_produced_rows(fixture: &Fixture, sql: &str) -> [Client; 2] {
    let [mut client, other] = fixture.connect();
    if sql == SUBQUERY {
        client.state.isolation.database = IsolationLevel::ReadCommitted;
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        client.query("SAVEPOINT s").await;
        assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "1");
    } else {
        start_cursor(&mut client, TEMP_TABLE, sql, true).await;
        client
            .query("SAVEPOINT s;; INSERT INTO note VALUES (1)")
            .await;
    }
    client.query("ROLLBACK TO s").await;
    [client, other]
}

#[tokio::test]
async fn fetch_locks_a_row_again_after_a_rollback_to_a_savepoint() {
    for sql in [QUERY, SUBQUERY] {
        let fixture = create_fixture(TABLES[0]).await;
        let [mut client, mut other] = release_produced_rows(&fixture, sql).await;
        assert_eq!(fetch_rows(&mut client, 1).await, "2");
        assert!(
            other
                .query(LIST_FREE_JOBS)
                .await
                .ends_with(&["3", "4", "5"].map(String::from))
        );
        assert!(
            other
                .query("SELECT 1 FROM job WHERE id = 2 FOR UPDATE SKIP LOCKED")
                .await
                .is_empty()
        );
        for (id, end, expected) in [(3, "ROLLBACK", "3"), (4, "COMMIT", "40001")] {
            other
                .query(&format!("BEGIN;; SELECT claim_job({id})"))
                .await;
            let mut fetch = pin!(fetch_rows(&mut client, 1));
            assert_blocked(fetch.as_mut()).await;
            other.query(end).await;
            assert_eq!(fetch.await, expected, "{sql}");
        }
    }
}

#[tokio::test]
async fn repeated_lock_follows_the_wait_policy() {
    for (policy, expected) in [("SKIP LOCKED", "3 4 5"), ("NOWAIT", "55P03")] {
        let fixture = create_fixture(TABLES[0]).await;
        let [mut client, mut other] =
            release_produced_rows(&fixture, &format!("{QUERY} {policy}")).await;
        other.query("BEGIN;; SELECT claim_job(2)").await;
        assert_eq!(fetch_rows(&mut client, 9).await, expected);
    }
}

#[tokio::test]
async fn handoff_waits_for_the_fetch_of_produced_rows() {
    let fixture = create_fixture(TABLES[0]).await;
    let [mut client, mut other] = release_produced_rows(&fixture, SUBQUERY).await;
    assert_eq!(fixture.database.list_blockers().len(), 1);
    assert_eq!(fetch_rows(&mut client, 4).await, "2 3 4 5");
    hand_off(&fixture, [&mut client, &mut other]);
    assert_eq!(other.query(LIST_FREE_JOBS).await, ["1"]);
}

#[tokio::test]
async fn fetch_fails_only_if_a_rollback_has_undone_the_writes_of_its_functions() {
    for (function, before, after, expected) in [
        ("claim_job(id)", "SAVEPOINT a", "ROLLBACK TO a", "2"),
        (EAGER_CALL, "SAVEPOINT a", "ROLLBACK TO a", "0A000"),
        (
            EAGER_CALL,
            "SAVEPOINT a;; SAVEPOINT b",
            "RELEASE b;; ROLLBACK TO a",
            "0A000",
        ),
        (
            EAGER_CALL,
            "SAVEPOINT a",
            "RELEASE a;; SAVEPOINT b;; ROLLBACK TO b",
            "2",
        ),
        (
            EAGER_CALL,
            "SAVEPOINT a",
            "SAVEPOINT b;; ROLLBACK TO b",
            "2",
        ),
        ("id + get_state(id)", "SAVEPOINT a", "ROLLBACK TO a", "2"),
    ] {
        let [mut client] = create_fixture(TABLES[0]).await.connect();
        start_cursor(
            &mut client,
            before,
            &format!("SELECT {function} FROM job ORDER BY id"),
            false,
        )
        .await;
        client.query(after).await;
        assert_eq!(
            fetch_rows(&mut client, 1).await,
            expected,
            "{function}; {after}"
        );
    }
}

#[tokio::test]
async fn cursor_calls_a_function_only_for_fetched_rows() {
    let [mut client] = create_fixture(TABLES[0]).await.connect();
    start_cursor(
        &mut client,
        NO_EFFECT,
        "SELECT claim_job(id) FROM job ORDER BY id",
        false,
    )
    .await;
    let count = client.query("SELECT sum(state) FROM job").await.remove(0);
    assert_eq!(count, "1", "{count} jobs are claimed");
}

#[tokio::test]
async fn fetch_fails_if_a_rollback_has_restored_a_row_that_it_omitted_early() {
    for (sql, write, expected) in [
        (SUBQUERY, "DELETE FROM job WHERE id = 3", "0A000"),
        (SUBQUERY, "INSERT INTO note VALUES (1)", "2 3 4 5"),
        (QUERY, "DELETE FROM job WHERE id = 3", "2 3 4 5"),
    ] {
        let [mut client] = create_fixture(TABLES[0]).await.connect();
        client.state.isolation.database = IsolationLevel::ReadCommitted;
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        client.query(&format!("SAVEPOINT s;; {write}")).await;
        assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "1");
        client.query("ROLLBACK TO s").await;
        assert_eq!(fetch_rows(&mut client, 9).await, expected, "{sql}; {write}");
    }
}
