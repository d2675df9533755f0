//! A cursor that cannot give PostgreSQL's rows fails, and only then.

use tenure_protocol::IsolationLevel;
use tenure_protocol::statement::{CursorId, Step};

use crate::cursor_snapshots::{create_opening, declare_cursor};
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::{hand_off, open_candidate};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job(id int PRIMARY KEY, state int);;
    INSERT INTO job SELECT i, 0 FROM generate_series(1, 5) AS i;;
    CREATE TABLE log(n int);; CREATE TABLE other(n int);; INSERT INTO other VALUES (0);; CREATE SEQUENCE ticket;;
    CREATE FUNCTION log_call(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING n';;
    CREATE FUNCTION read_other(int) RETURNS int LANGUAGE sql AS 'SELECT min(n) FROM other';;
    CREATE FUNCTION get_state(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT state FROM job WHERE id = $1';;
    CREATE FUNCTION get_other(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT min(n) FROM other'";
const TEMP_JOB: &str = "CREATE TEMP TABLE job(id int PRIMARY KEY, state int);;
    INSERT INTO job SELECT i, 0 FROM generate_series(1, 5) AS i;; CREATE TEMP TABLE scratch(n int)";
/// It makes all its calls at its first fetch.
const UNDIVIDED_QUERY: &str =
    "SELECT id FROM job WHERE id BETWEEN 4 AND 7 AND log_call(id) > 0 LIMIT 9";

async fn connect_clients(level: IsolationLevel) -> (Fixture, [Client; 2]) {
    let fixture = Fixture::create(SCHEMA).await;
    let mut clients = fixture.connect();
    clients[0].state.isolation.database = level;
    (fixture, clients)
}

#[tokio::test]
async fn first_fetch_fails_if_a_commit_since_the_declaration_has_changed_its_rows() {
    for (prefix, write, expected) in [
        ("SELECT 1", "INSERT INTO job VALUES (6, 0)", "40001"),
        ("SELECT 1", "DELETE FROM job WHERE id = 4", "40001"),
        ("SELECT 1", "INSERT INTO job VALUES (100, 0)", "4 5"),
        ("SELECT 1", "INSERT INTO log VALUES (0)", "4 5"),
        ("SELECT 1", "CREATE TABLE extra(n int)", "4 5"),
        (
            "CREATE TEMP TABLE scratch(n int)",
            "INSERT INTO job VALUES (6, 0)",
            "40001",
        ),
        (
            "CREATE TEMP TABLE scratch(n int)",
            "DELETE FROM other",
            "4 5",
        ),
    ] {
        let (_fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::ReadCommitted).await;
        client.query(&format!("{prefix};; BEGIN")).await;
        declare_cursor(&mut client, 1, UNDIVIDED_QUERY)
            .await
            .unwrap();
        other.query(write).await;
        let rows = run_step(&mut client, create_opening(1, UNDIVIDED_QUERY, 9)).await;
        assert_eq!(rows, expected, "{prefix}: {write}");
    }
}

#[tokio::test]
async fn first_fetch_fails_if_a_function_has_written_its_table_since_the_declaration() {
    let locking_query = "SELECT id + read_other(id) FROM job WHERE id > 3 ORDER BY id FOR UPDATE";
    let insert = "DO $$ BEGIN INSERT INTO job VALUES (6, 0); END $$";
    for level in [IsolationLevel::ReadCommitted, IsolationLevel::Serializable] {
        for (prefix, sql) in [
            ("BEGIN", UNDIVIDED_QUERY),
            ("BEGIN", locking_query),
            ("BEGIN;; CREATE TABLE extra(n int)", UNDIVIDED_QUERY),
            ("BEGIN;; CREATE TABLE extra(n int)", locking_query),
            (&format!("{TEMP_JOB};; BEGIN"), UNDIVIDED_QUERY),
        ] {
            for (write, expected) in [
                (insert, "0A000"),
                ("DO $$ BEGIN DELETE FROM job WHERE id = 4; END $$", "0A000"),
                ("SELECT log_call(0)", "4 5"),
                (&format!("SAVEPOINT s;; {insert};; ROLLBACK TO s"), "4 5"),
            ] {
                let (_fixture, [mut client, _]) = connect_clients(level).await;
                client.query(prefix).await;
                declare_cursor(&mut client, 1, sql).await.unwrap();
                client.query(write).await;
                let rows = run_step(&mut client, create_opening(1, sql, 9)).await;
                assert_eq!(rows, expected, "{level:?}: {prefix}: {sql}: {write}");
            }
        }
    }
}

#[tokio::test]
async fn declared_query_that_fails_beside_temp_objects_sees_no_later_write() {
    let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
    let sql = "SELECT 10 / (id - 3) FROM job ORDER BY id";
    client.query(&format!("{TEMP_JOB};; BEGIN")).await;
    declare_cursor(&mut client, 1, sql).await.unwrap();
    (client.query("DO $$ BEGIN DELETE FROM job WHERE id = 3; END $$")).await;
    assert_eq!(
        run_step(&mut client, create_opening(1, sql, 9)).await,
        "0A000"
    );
}

#[tokio::test]
async fn cursor_assigns_no_sequence_for_an_unfetched_row() {
    let sql = "SELECT id FROM job WHERE setval('ticket', id * 10) > 0 LIMIT 3";
    for (row_count, expected, next_value) in [(1, "0A000", "11"), (3, "1 2 3", "31")] {
        let (_fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::Serializable).await;
        client.query("BEGIN").await;
        let rows = run_step(&mut client, create_opening(1, sql, row_count)).await;
        assert_eq!(rows, expected);
        assert_eq!(other.query("SELECT nextval('ticket')").await, [next_value]);
    }
}

#[tokio::test]
async fn currval_shows_no_value_of_an_unfetched_row() {
    let undivided_query = "SELECT id FROM job WHERE nextval('ticket') > 0 LIMIT 3";
    for (sql, row_count, expected) in [
        (undivided_query, 2, "55000"),
        (undivided_query, 3, "4"),
        ("SELECT nextval('ticket') FROM job", 2, "3"),
        (
            "SELECT DISTINCT nextval('ticket') AS n FROM job ORDER BY n",
            1,
            "6",
        ),
    ] {
        for read in ["SELECT currval('ticket')", "SELECT lastval()"] {
            let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
            client.query("SELECT nextval('ticket');; BEGIN").await;
            run_step(&mut client, create_opening(1, sql, row_count)).await;
            client.query("COMMIT").await;
            assert_eq!(client.query_outcome(read).await, expected, "{sql}: {read}");
        }
    }
}

#[tokio::test]
async fn routine_must_fetch_the_rows_for_which_its_cursor_has_called_setval() {
    for (fetch_count, expected) in [(1, "0A000"), (3, "ok")] {
        let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
        let block = format!(
            "DO $$ DECLARE c CURSOR FOR SELECT id FROM job WHERE setval('ticket', id) > 0 LIMIT 3; n int;
             BEGIN OPEN c; FOR i IN 1..{fetch_count} LOOP FETCH c INTO n; END LOOP; END $$"
        );
        assert_eq!(client.query_outcome(&block).await, expected);
    }
}

#[tokio::test]
async fn recheck_fails_if_its_stable_function_would_see_a_later_commit() {
    for (function, expected) in [("get_state", "40001"), ("get_other", "0 0")] {
        let (_fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::ReadCommitted).await;
        let sql =
            format!("SELECT {function}(5 + 0 * id) FROM job WHERE id < 3 ORDER BY id FOR UPDATE");
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, &sql).await.unwrap();
        (other.query("UPDATE job SET state = 7 WHERE id IN (1, 5)")).await;
        assert_eq!(
            run_step(&mut client, create_opening(1, &sql, 9)).await,
            expected
        );
    }
}

#[tokio::test]
async fn locking_cursor_without_the_keys_of_a_temp_table_returns_no_deleted_row() {
    for sql in [
        "SELECT id FROM job WHERE read_other(id) = 0 FOR UPDATE",
        "SELECT * FROM (SELECT id FROM job ORDER BY id FOR UPDATE) AS locked",
    ] {
        for (write, expected) in [
            ("DELETE FROM job WHERE id = 2", "0A000"),
            ("INSERT INTO job VALUES (6, 0)", "2"),
            ("INSERT INTO scratch VALUES (1);; DELETE FROM scratch", "2"),
            ("SAVEPOINT s;; DELETE FROM job;; ROLLBACK TO s", "2"),
        ] {
            let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::ReadCommitted).await;
            client.query(&format!("{TEMP_JOB};; BEGIN")).await;
            assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "1");
            client.query(write).await;
            assert_eq!(fetch_rows(&mut client, 1).await, expected, "{sql}: {write}");
        }
    }
}

#[tokio::test]
async fn table_of_an_open_cursor_is_neither_emptied_nor_rewritten() {
    let sql = "SELECT id, state FROM job";
    for (change, expected) in [
        ("TRUNCATE job", "55006"),
        ("DROP TABLE job", "55006"),
        ("ALTER TABLE job ALTER state TYPE text USING 'x'", "55006"),
        ("TRUNCATE other", "ok"),
        ("CREATE TABLE extra(n int);; DELETE FROM job", "ok"),
        ("ALTER TABLE job RENAME TO task", "ok"),
    ] {
        for (is_started, is_closed) in [(false, false), (true, false), (false, true), (true, true)]
        {
            let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
            client.query("BEGIN").await;
            declare_cursor(&mut client, 1, sql).await.unwrap();
            if is_started {
                run_step(&mut client, create_opening(1, sql, 1)).await;
            }
            if is_closed {
                run_step(&mut client, Step::CloseCursor(CursorId(1))).await;
            }
            let expected = if is_closed { "ok" } else { expected };
            assert_eq!(
                client.query_outcome(change).await,
                expected,
                "{change}: {is_started}"
            );
        }
    }
}

#[tokio::test]
async fn cursor_protects_the_tables_that_it_names_and_no_internal_one() {
    for (sql, change, expected) in [
        (
            "SELECT last_value FROM ticket",
            "CREATE TABLE extra(n int)",
            "ok",
        ),
        (
            "SELECT last_value FROM ticket",
            "COMMENT ON TABLE job IS 'queue'",
            "ok",
        ),
        ("SELECT count(*) FROM job", "TRUNCATE job", "55006"),
        ("SELECT id FROM job", "TRUNCATE job", "55006"),
        ("SELECT * FROM all_jobs", "TRUNCATE job", "55006"),
    ] {
        let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
        client
            .query("CREATE VIEW all_jobs AS TABLE job;; SELECT nextval('ticket');; BEGIN")
            .await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        assert_eq!(
            client.query_outcome(change).await,
            expected,
            "{sql}: {change}"
        );
    }
}

#[tokio::test]
async fn rollback_to_a_savepoint_frees_only_the_tables_of_later_cursors() {
    for (prefix, suffix, expected) in [
        ("SAVEPOINT a", "SELECT 1", "ok"),
        ("SAVEPOINT a;; SAVEPOINT b", "RELEASE b", "ok"),
        ("SELECT 1", "SAVEPOINT a", "55006"),
        ("SAVEPOINT b", "RELEASE b;; SAVEPOINT a", "55006"),
    ] {
        let (_fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
        client.query(&format!("BEGIN;; {prefix}")).await;
        declare_cursor(&mut client, 1, "SELECT id, state FROM job")
            .await
            .unwrap();
        client.query(suffix).await;
        assert_eq!(client.query_outcome("SELECT 1 / 0").await, "22012");
        let outcome = client.query_outcome("ROLLBACK TO a;; TRUNCATE job").await;
        assert_eq!(outcome, expected, "{prefix}; {suffix}");
    }
}

#[tokio::test]
async fn repeated_query_reproduces_values_that_no_snapshot_fixes() {
    let mut failures = Vec::new();
    for value in [
        "random()",
        "gen_random_uuid()",
        "now(), statement_timestamp(), current_date",
        "pg_backend_pid(), current_database(), version()",
        "current_schema",
        "pg_relation_size('job'), pg_database_size(current_database())",
        "(SELECT relnatts FROM pg_class WHERE relname = 'job')",
        "get_state(id), get_other(id)",
        "changes(), total_changes(), last_insert_rowid()",
        "ctid",
    ] {
        let (fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::ReadCommitted).await;
        client.query("BEGIN").await;
        let sql = format!("SELECT id, {value} FROM job ORDER BY id");
        let mut rows = vec![run_step(&mut client, create_opening(1, &sql, 1)).await];
        for _ in 0..2 {
            let write = "UPDATE job SET state = state + 1;; UPDATE other SET n = n + 1;;
                INSERT INTO job SELECT (SELECT max(id) FROM job) + i, 0 FROM generate_series(1, 2000) AS i";
            other.query(write).await;
            client.query("INSERT INTO log VALUES (1)").await;
            hand_off(&fixture, [&mut client, &mut other]);
            rows.push(fetch_rows(&mut client, 1).await);
        }
        let ids = Vec::from_iter(rows.iter().flat_map(|row| row.split('|').next()));
        failures.extend((ids != ["1", "2", "3"]).then(|| format!("{value}: {ids:?}")));
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test]
async fn cursor_that_reads_live_counters_postpones_a_handoff_until_it_closes() {
    for source in [
        "n_live_tup FROM pg_stat_user_tables",
        "reltuples FROM pg_class",
    ] {
        let (fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::ReadCommitted).await;
        client.query("BEGIN").await;
        let sql =
            format!("SELECT id, (SELECT {source} WHERE relname = 'job') FROM job ORDER BY id");
        run_step(&mut client, create_opening(1, &sql, 1)).await;
        let blockers = fixture.database.try_freeze().unwrap_err();
        assert_eq!(
            Vec::from_iter(blockers.iter().map(|it| it.session)),
            [client.id]
        );
        assert!(fetch_rows(&mut client, 1).await.starts_with("2|"));
        run_step(&mut client, Step::CloseCursor(CursorId(1))).await;
        hand_off(&fixture, [&mut client, &mut other]);
    }
}

#[tokio::test]
async fn declared_cursor_is_closed_only_by_the_close_after_its_declaration() {
    let sql = "SELECT id FROM job";
    for (close_count, expected) in [(1, "1 2 3 4 5"), (2, "1 2 3 4 5 6")] {
        let (fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::ReadCommitted).await;
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        hand_off(&fixture, [&mut client, &mut other]);
        for _ in 1..close_count {
            run_step(&mut client, Step::CloseCursor(CursorId(1))).await;
        }
        other.query("INSERT INTO job VALUES (6, 0)").await;
        assert_eq!(
            run_step(&mut client, create_opening(1, sql, 9)).await,
            expected
        );
    }
}

/// The successor gets the query with `replacement`, as if it had another plan for it.
#[tokio::test]
async fn moved_cursor_fails_unless_it_reproduces_its_rows() {
    const ORDER: &[u8] = b"ORDER BY id ASC ";
    for (replacement, expected) in [
        (ORDER, "4 5"),
        (b"ORDER BY -id    ", "40001"),
        (b"ORDER BY id <> 2", "40001"),
        (b"LIMIT 2         ", "40001"),
    ] {
        let (fixture, [mut client, _]) = connect_clients(IsolationLevel::Serializable).await;
        client.query("BEGIN").await;
        let opening = create_opening(1, "SELECT id FROM job ORDER BY id ASC ", 1);
        assert_eq!(run_step(&mut client, opening).await, "1");
        assert_eq!(fetch_rows(&mut client, 2).await, "2 3");
        client.database = open_candidate(&fixture);
        fixture.database.try_freeze().unwrap();
        let mut part = fixture.database.create_exporter().export_final().to_vec();
        let offset = part
            .windows(ORDER.len())
            .position(|it| it == ORDER)
            .unwrap();
        part[offset..][..ORDER.len()].copy_from_slice(replacement);
        client.database.install_transactions(&part).unwrap();
        assert_eq!(fetch_rows(&mut client, 9).await, expected);
    }
}

#[tokio::test]
async fn locking_cursor_with_a_volatile_call_returns_no_row_from_after_its_declaration() {
    let sql = "SELECT log_call(id) FROM job WHERE id > 3 ORDER BY id FOR UPDATE";
    for (id, expected) in [(6, "40001"), (0, "4 5")] {
        let (_fixture, [mut client, mut other]) =
            connect_clients(IsolationLevel::ReadCommitted).await;
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        other
            .query(&format!("INSERT INTO job VALUES ({id}, 0)"))
            .await;
        assert_eq!(
            run_step(&mut client, create_opening(1, sql, 9)).await,
            expected
        );
    }
}
