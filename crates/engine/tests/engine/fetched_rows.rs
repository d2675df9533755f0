//! A cursor returns the rows of one execution, and makes the calls of its select list when a row is fetched.

use std::pin::pin;

use tenure_protocol::statement::{CursorId, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, IsolationLevel};

use crate::cursor_snapshots::{create_opening, declare_cursor, run_steps};
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job(id int PRIMARY KEY, state int, name text);;
    INSERT INTO job SELECT i, 0, 'n' || i % 2 FROM generate_series(1, 5) AS i;;
    CREATE TABLE log(n int);; CREATE SEQUENCE ticket;;
    CREATE FUNCTION log_call(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES (n) RETURNING n';;
    CREATE FUNCTION claim_job(int) RETURNS int LANGUAGE sql AS 'UPDATE job SET state = state + 1 WHERE id = $1 RETURNING state';;
    CREATE FUNCTION get_state(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT state FROM job WHERE id = $1'";
const CLAIMS: &str = "SELECT claim_job(id) FROM job ORDER BY id";
const COUNT_CALLS: &str = "SELECT count(*) FROM log";
const MODES: [&str; 3] = [
    "BEGIN",
    "CREATE TEMP TABLE scratch(x int);; BEGIN",
    "BEGIN;; CREATE TABLE extra(x int)",
];
const HANDOFF: &str = "a handoff";
/// What happens between two fetches. Each write would change the result of a later query.
const EVENTS: [&str; 5] = [
    "SELECT 1",
    HANDOFF,
    "UPDATE job SET state = state + 1, name = 'x'",
    "SELECT claim_job(4)",
    "SAVEPOINT s;; DELETE FROM job;; ROLLBACK TO s",
];
/// Each query, and PostgreSQL's rows.
const QUERIES: [(&str, &str); 10] = [
    (
        "SELECT id FROM job WHERE state = 0 ORDER BY id DESC",
        "5 4 3 2 1",
    ),
    (
        "SELECT name || count(*) FROM job GROUP BY name ORDER BY 1",
        "n02 n13",
    ),
    (
        "SELECT id + get_state(id) FROM job ORDER BY id",
        "1 2 3 4 5",
    ),
    ("SELECT log_call(id) FROM job WHERE state = 0", "1 2 3 4 5"),
    (
        "SELECT name || log_call(id + state) FROM job ORDER BY name, id LIMIT 4",
        "n02 n04 n11 n13",
    ),
    (
        "SELECT log_call(count(*)::int) FROM job GROUP BY name ORDER BY name",
        "2 3",
    ),
    (
        "SELECT log_call(id) FROM job WHERE get_state(id) = 0 AND id > 2",
        "3 4 5",
    ),
    ("SELECT log_call(id) FROM job WHERE id > 9", ""),
    ("SELECT log_call(7)", "7"),
    (
        "SELECT nextval('ticket') * 10 + currval('ticket') + state FROM job",
        "11 22 33 44 55",
    ),
];

async fn connect_clients() -> (Fixture, [Client; 2]) {
    let fixture = Fixture::create(SCHEMA).await;
    let mut clients = fixture.connect();
    (clients.iter_mut()).for_each(|it| it.state.isolation.database = IsolationLevel::ReadCommitted);
    (fixture, clients)
}

async fn check_fetches(mode: &str, event: &str, (sql, expected): (&str, &str), fetch_size: u32) {
    let (fixture, [mut client, _]) = connect_clients().await;
    let case = format!("{mode}; {sql}; {fetch_size} rows; {event}");
    client.query(mode).await;
    declare_cursor(&mut client, 1, sql).await.unwrap();
    let mut rows = Vec::new();
    for index in 0.. {
        // A gateway starts a cursor before a plain write.
        if index == 0 && event.contains(" job") {
            run_step(&mut client, create_opening(1, sql, 0)).await;
        }
        match event {
            HANDOFF if mode != MODES[0] || !fixture.database.list_blockers().is_empty() => {}
            HANDOFF => drop(hand_off(&fixture, [&mut client])),
            _ => drop(client.query(event).await),
        }
        let part = match index == 0 && !event.contains(" job") {
            true => run_step(&mut client, create_opening(1, sql, fetch_size)).await,
            false => fetch_rows(&mut client, fetch_size).await,
        };
        rows.extend(part.split_whitespace().map(str::to_owned));
        let call_count = rows.len() * usize::from(sql.contains("log_call"));
        assert_eq!(
            client.query(COUNT_CALLS).await,
            [call_count.to_string()],
            "{case}"
        );
        if part.is_empty() || rows.len() >= expected.split(' ').count() {
            break;
        }
    }
    assert_eq!(rows.join(" "), expected, "{case}");
}

#[tokio::test]
async fn fetches_return_the_rows_of_the_declaration_and_make_their_calls() {
    for mode in MODES {
        for event in EVENTS {
            for query in QUERIES {
                for fetch_size in [1, 2, 9] {
                    check_fetches(mode, event, query, fetch_size).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn autocommit_query_stops_at_its_row_limit() {
    for (sql, expected) in [
        ("SELECT log_call(id) FROM job ORDER BY id DESC", "2"),
        ("SELECT id FROM job WHERE log_call(id) > 1", "3"),
        // The values choose the type of this column.
        ("SELECT log_call(id), json_extract('1', '$') FROM job", "2"),
        ("SELECT log_call(id) FROM job ORDER BY id OFFSET 1", "3"),
        ("SELECT log_call(id) FROM job ORDER BY 1", "5"),
        ("INSERT INTO log SELECT id FROM job RETURNING n", "5"),
        (
            "WITH w AS (DELETE FROM job RETURNING id) SELECT log_call(id) FROM w",
            "5",
        ),
    ] {
        let (_fixture, [mut client, _]) = connect_clients().await;
        let rows = run_steps(&mut client, vec![create_opening(1, sql, 2)]).await;
        assert_eq!(rows.unwrap().len(), 2, "{sql}");
        assert_eq!(client.query(COUNT_CALLS).await, [expected], "{sql}");
    }
}

#[tokio::test]
async fn declaration_has_no_effect() {
    for sql in [
        "SELECT log_call(id) FROM job",
        "SELECT log_call(id) FROM job FOR UPDATE",
        "SELECT id FROM job WHERE log_call(id) > 0",
        "SELECT pg_advisory_lock(1)",
    ] {
        let (_fixture, [mut client, mut other]) = connect_clients().await;
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        assert_eq!(client.query(COUNT_CALLS).await, ["0"], "{sql}");
        other.query("SELECT id FROM job FOR UPDATE NOWAIT").await;
        assert_eq!(other.query("SELECT pg_try_advisory_lock(1)").await, ["t"]);
    }
}

#[tokio::test]
async fn fetch_waits_for_a_row_and_sees_its_commit() {
    let (_fixture, [mut client, mut other]) = connect_clients().await;
    client.query("BEGIN").await;
    assert_eq!(
        run_step(&mut client, create_opening(1, CLAIMS, 1)).await,
        "1"
    );
    other
        .query("BEGIN;; UPDATE job SET state = 10 WHERE id = 3;; INSERT INTO job VALUES (6, 0)")
        .await;
    {
        let mut fetch = pin!(fetch_rows(&mut client, 9));
        assert_blocked(fetch.as_mut()).await;
        other.query("COMMIT").await;
        assert_eq!(fetch.await, "1 11 1 1");
    }
    let states = client
        .query("COMMIT;; SELECT state FROM job ORDER BY id")
        .await;
    assert_eq!(states, ["1", "1", "11", "1", "1", "0"]);
}

#[tokio::test]
async fn rollback_undoes_only_the_calls_of_its_fetches() {
    let (_fixture, [mut client, _]) = connect_clients().await;
    client.query("BEGIN").await;
    declare_cursor(&mut client, 1, CLAIMS).await.unwrap();
    client.query("SAVEPOINT s").await;
    assert_eq!(
        run_step(&mut client, create_opening(1, CLAIMS, 2)).await,
        "1 1"
    );
    client.query("ROLLBACK TO s").await;
    assert_eq!(fetch_rows(&mut client, 2).await, "1 1");
    let states = client
        .query("COMMIT;; SELECT state FROM job ORDER BY id")
        .await;
    assert_eq!(states, ["0", "0", "1", "1", "0"]);
}

#[tokio::test]
async fn pending_calls_postpone_a_handoff_until_their_cursor_is_closed() {
    let (fixture, [mut client, _]) = connect_clients().await;
    client.query("BEGIN").await;
    declare_cursor(&mut client, 1, CLAIMS).await.unwrap();
    assert_eq!(fixture.database.list_blockers().len(), 1);
    run_step(&mut client, Step::CloseCursor(CursorId(1))).await;
    assert_eq!(fixture.database.list_blockers(), []);
    run_step(&mut client, create_opening(1, "SELECT claim_job(1)", 1)).await;
    assert_eq!(fixture.database.list_blockers(), []);
}

#[tokio::test]
async fn write_after_a_failed_fetch_does_not_get_its_error() {
    for mode in MODES {
        let (_fixture, [mut client, _]) = connect_clients().await;
        let sql = "SELECT 6 / (3 - id) FROM job ORDER BY id";
        client.query(mode).await;
        assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "3");
        client.query("SAVEPOINT s").await;
        assert_eq!(fetch_rows(&mut client, 9).await, "22012");
        client.query("ROLLBACK TO s;; DELETE FROM job").await;
    }
}

#[tokio::test]
async fn single_row_with_a_limit_evaluates_only_its_chosen_branch() {
    let (_fixture, [mut client, _]) = connect_clients().await;
    client.query("BEGIN").await;
    let sql = "SELECT CASE WHEN log_call(1) = 1 THEN 7 ELSE (SELECT id FROM job) END";
    assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "7");
}

#[tokio::test]
async fn fetch_keeps_the_names_of_its_declaration() {
    const LOGGED_IDS: &str = "SELECT log_call(id) FROM job";
    const TICKETS: &str = "SELECT nextval('ticket') FROM job";
    let cases = [
        (
            "SELECT *, log_call(id) FROM job",
            "ALTER TABLE job ADD note text",
        ),
        (LOGGED_IDS, "ALTER TABLE job RENAME id TO number"),
        (LOGGED_IDS, "ALTER TABLE job RENAME TO task"),
        (
            LOGGED_IDS,
            "ALTER FUNCTION log_call RENAME TO log_old_call;; CREATE FUNCTION log_call(n int) RETURNS int RETURN -n",
        ),
        (TICKETS, "ALTER TABLE job RENAME TO task"),
    ];
    for (sql, change) in cases {
        for first_row_count in [0, 1] {
            let mut results = Vec::new();
            for (change, is_own) in [("SELECT 1", false), (change, false), (change, true)] {
                let (_fixture, [mut client, mut other]) = connect_clients().await;
                client.query("BEGIN").await;
                declare_cursor(&mut client, 1, sql).await.unwrap();
                let mut rows = Vec::new();
                for index in 0..3 {
                    if index == first_row_count {
                        let session = if is_own { &mut client } else { &mut other };
                        session.query(change).await;
                    }
                    rows.push(match index {
                        0 => run_step(&mut client, create_opening(1, sql, 1)).await,
                        _ => fetch_rows(&mut client, 1).await,
                    });
                }
                results.push(rows);
            }
            for rows in &results[1..] {
                assert_eq!(*rows, results[0], "{change}, after {first_row_count} rows");
            }
        }
    }
}

#[tokio::test]
async fn fetch_keeps_its_sequence_after_a_rename() {
    let (_fixture, [mut client, mut other]) = connect_clients().await;
    let opening = create_opening(1, "SELECT nextval('ticket') FROM job", 1);
    client.query("BEGIN").await;
    assert_eq!(run_step(&mut client, opening).await, "1");
    let change = "ALTER SEQUENCE ticket RENAME TO old_ticket;; CREATE SEQUENCE ticket START 100";
    other.query(change).await;
    assert_eq!(fetch_rows(&mut client, 1).await, "2");
}

#[tokio::test]
async fn fetch_uses_the_new_options_of_its_sequence() {
    let (_fixture, [mut client, mut other]) = connect_clients().await;
    let opening = create_opening(1, "SELECT nextval('ticket') FROM job", 2);
    client.query("BEGIN").await;
    assert_eq!(run_step(&mut client, opening).await, "1 2");
    other.query("ALTER SEQUENCE ticket INCREMENT 10").await;
    assert_eq!(fetch_rows(&mut client, 2).await, "12 22");
}

#[tokio::test(start_paused = true)]
async fn fetch_that_writes_locks_the_reads_of_its_declaration() {
    let sql = "SELECT log_call(id) FROM job";
    for (mode, expected) in [
        (ConcurrencyControl::Hybrid, ["55P03", "ok"]),
        (ConcurrencyControl::Optimistic, ["ok", "40001"]),
    ] {
        for earlier_sql in ["SELECT 1", "INSERT INTO log VALUES (0)"] {
            let fixture = Fixture::create(SCHEMA).await;
            fixture.database.set_concurrency_control(mode);
            let [mut client, mut other] = fixture.connect();
            other.timeouts.lock_ms = 1000;
            client.query("BEGIN").await;
            declare_cursor(&mut client, 1, sql).await.unwrap();
            client.query(earlier_sql).await;
            assert_eq!(
                run_step(&mut client, create_opening(1, sql, 2)).await,
                "1 2"
            );
            let outcomes = [
                other.query_outcome("INSERT INTO job VALUES (6, 0)").await,
                client.query_outcome("COMMIT").await,
            ];
            assert_eq!(outcomes, expected, "{mode:?}: {earlier_sql}");
        }
    }
}

#[tokio::test]
async fn cursor_evaluates_a_subquery_only_in_its_chosen_branch() {
    for sql in [
        "SELECT coalesce(nextval('ticket'), (SELECT id FROM job)) FROM job",
        "SELECT nextval('ticket') + CASE state WHEN 1 THEN 1 + (SELECT id FROM job) ELSE 0 END FROM job",
        "SELECT coalesce(log_call(1), (SELECT id FROM job))",
    ] {
        let (_fixture, [mut client, _]) = connect_clients().await;
        client.query("BEGIN").await;
        assert_eq!(declare_cursor(&mut client, 1, sql).await, Ok(()), "{sql}");
        assert_eq!(
            run_step(&mut client, create_opening(1, sql, 1)).await,
            "1",
            "{sql}"
        );
    }
}

#[tokio::test]
async fn fetch_returns_no_other_field_after_a_change_of_its_row_type() {
    const SETUP: &str = "CREATE TABLE result(a int, b int, c int);;
        CREATE FUNCTION create_result(n int) RETURNS result LANGUAGE plpgsql AS
        'DECLARE item result; BEGIN item.b = n; item.c = -n; RETURN item; END'";
    let sql = "SELECT (create_result(id)).b FROM job";
    for (change, expected) in [("ADD d int", "2"), ("DROP a", "0A000")] {
        let change = format!("ALTER TABLE result {change}");
        let (_fixture, [mut client, mut other]) = connect_clients().await;
        client.query(&format!("{SETUP};; BEGIN")).await;
        assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "1");
        other.query(&change).await;
        assert_eq!(fetch_rows(&mut client, 1).await, expected);

        let (_fixture, [mut client, _]) = connect_clients().await;
        let script = format!(
            "{SETUP};; DO $$ DECLARE items CURSOR FOR {sql}; n int; BEGIN
            OPEN items; FETCH items INTO n; {change}; FETCH items INTO n; INSERT INTO log VALUES (n); END $$;; TABLE log"
        );
        let result = client.try_query(&script).await;
        assert_eq!(
            result.map_or_else(|it| it.state.to_string(), |it| it.concat()),
            expected
        );
    }
}

#[tokio::test]
async fn cursor_keeps_its_declaration_after_an_error_before_its_first_fetch() {
    for sql in ["SELECT id FROM job", "SELECT log_call(id) FROM job"] {
        let (_fixture, [mut client, mut other]) = connect_clients().await;
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, sql).await.unwrap();
        other.query("INSERT INTO job VALUES (6, 0)").await;
        client.query("SAVEPOINT s").await;
        let Step::Execute(mut execution) = create_opening(1, sql, 0) else {
            unreachable!();
        };
        execution.result_types = Some(Vec::new());
        assert_eq!(
            run_step(&mut client, Step::Execute(execution)).await,
            "0A000"
        );
        client.query("ROLLBACK TO s").await;
        let rows = run_step(&mut client, create_opening(1, sql, 9)).await;
        assert_eq!(rows, "1 2 3 4 5", "{sql}");
    }
}

/// Returns the rows of `sql`, whose table gets a further row between its declaration and its first fetch.
async fn fetch_after_insert(sql: &str) -> String {
    let (_fixture, [mut client, mut other]) = connect_clients().await;
    client.query("CREATE FUNCTION negate(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -n; END';;
        CREATE FUNCTION count_jobs(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM job); END';;
        INSERT INTO log VALUES (0);; BEGIN").await;
    declare_cursor(&mut client, 1, sql).await.unwrap();
    other.query("INSERT INTO job VALUES (6, 0)").await;
    let rows = run_step(&mut client, create_opening(1, sql, 9)).await;
    client.query("COMMIT").await;
    rows
}

#[tokio::test]
async fn undivided_cursor_has_the_rows_of_its_declaration() {
    for (sql, expected) in [
        (
            "SELECT coalesce((SELECT n FROM log WHERE n = id), nextval('ticket')) FROM job",
            "1 2 3 4 5",
        ),
        (
            "SELECT coalesce(nextval('ticket'), (SELECT n FROM log WHERE n = id)) FROM job",
            "1 2 3 4 5",
        ),
        ("SELECT id FROM job WHERE negate(id) < -3 LIMIT 9", "4 5"),
        ("SELECT (SELECT count_jobs(n)) FROM log", "6"),
        ("SELECT (SELECT count_jobs(id)) FROM job WHERE id = 1", "6"),
        (
            "SELECT (SELECT claim_job(id + 5)) FROM job WHERE id = 1",
            "1",
        ),
    ] {
        assert_eq!(fetch_after_insert(sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn settings_of_a_fetch_make_its_cursor_compute_no_row() {
    let (_fixture, [mut client, mut other]) = connect_clients().await;
    client
        .query("CREATE TEMP TABLE scratch(x int);; BEGIN")
        .await;
    let sql = "SELECT 6 / (3 - id) + get_state(id) FROM job";
    assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "3");
    other.query("INSERT INTO log VALUES (0)").await;
    let limit = RowLimit {
        cursor: CursorId(1),
        row_count: 1,
    };
    let steps = vec![
        Step::describe(Default::default(), Vec::new()),
        Step::Fetch(limit),
    ];
    assert_eq!(run_steps(&mut client, steps).await.unwrap(), ["6"]);
}
