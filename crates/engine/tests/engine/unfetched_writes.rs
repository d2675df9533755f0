//! A cursor commits only the writes that PostgreSQL makes for the rows that have been fetched.

use tenure_protocol::statement::{CursorId, Step};

use crate::cursor_snapshots::{create_opening, declare_cursor};
use crate::locking_cursors::{fetch_rows, run_step};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job(id int PRIMARY KEY);; INSERT INTO job SELECT generate_series(1, 4);;
    CREATE TABLE log(id serial PRIMARY KEY, n int);;
    CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO log(n) VALUES (n) RETURNING n';;
    CREATE FUNCTION copy_value(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN
        UPDATE log SET n = 0 WHERE false;
        BEGIN PERFORM f(n); RAISE ''undo''; EXCEPTION WHEN OTHERS THEN RETURN n; END;
    END'";
const MODES: [&str; 3] = [
    "BEGIN",
    "CREATE TEMP TABLE scratch(x int);; BEGIN",
    "BEGIN;; CREATE TABLE extra(x int)",
];
const REFUSAL: &str = "0A000";
const UNDIVIDED: &str = "SELECT id FROM job WHERE f(id) > 0 LIMIT 3";

/// A query, and PostgreSQL 15's steps: the arguments of its calls, and after `>` the row that they produce.
type Case = (&'static str, &'static str);

const DIVIDED_CASES: [Case; 16] = [
    (
        "SELECT f(id) + CASE WHEN id > 9 THEN nextval('absent'::text::regclass) ELSE 0 END FROM job",
        "1>1 2>2 3>3 4>4 >",
    ),
    ("SELECT f(id) FROM job", "1>1 2>2 3>3 4>4 >"),
    ("SELECT id FROM job WHERE f(id) IN (2, 3)", "1,2>2 3>3 4>"),
    (
        "SELECT id FROM job WHERE f(id) < 4 AND id > 1 ORDER BY id DESC",
        "4,3>3 2>2 >",
    ),
    (
        "SELECT f(-id) FROM job WHERE f(id) % 2 = 0",
        "1,2,-2>-2 3,4,-4>-4 >",
    ),
    (
        "SELECT 6 / (3 - id) FROM job WHERE f(id) <> 3",
        "1>3 2>6 3,4>-6 >",
    ),
    ("SELECT f(id) FROM job OFFSET 2", "1,2,3>3 4>4 >"),
    ("SELECT f(id) FROM job OFFSET 9", "1,2,3,4>"),
    (
        "SELECT f(id) FROM job ORDER BY id DESC LIMIT 2 OFFSET (SELECT min(id) FROM job)",
        "4,3>3 2>2 >",
    ),
    (
        "SELECT id FROM job WHERE f(id) <> 2 OFFSET 1",
        "1,2,3>3 4>4 >",
    ),
    (
        "SELECT f(-n) FROM (SELECT f(id) AS n FROM job) AS s WHERE n > 2",
        "1,2,3,-3>-3 4,-4>-4 >",
    ),
    (
        "WITH c AS (SELECT f(id) AS n FROM job) SELECT n + 1 FROM c",
        "1>2 2>3 3>4 4>5 >",
    ),
    (
        "WITH c AS (SELECT id FROM job WHERE id < 3) SELECT f(id) FROM c UNION ALL SELECT f(-id) FROM c",
        "1>1 2>2 -1>-1 -2>-2 >",
    ),
    (
        "SELECT max(id) FROM job UNION ALL SELECT id FROM job WHERE f(id) > 3 UNION ALL SELECT f(7)",
        ">4 1,2,3,4>4 7>7 >",
    ),
    ("SELECT f(id) FROM job FOR UPDATE", "1>1 2>2 3>3 4>4 >"),
    ("SELECT f(7)", "7>7 >"),
];
const UNDIVIDED_CASES: [Case; 22] = [
    (
        "SELECT row_number() OVER () FROM (SELECT f(id) FROM job WHERE id < 3) AS s",
        "1>1 2>2 >",
    ),
    (
        "SELECT id * rank() OVER () FROM job WHERE f(id) > 0",
        "1>1 2>2 3>3 4>4 >",
    ),
    (
        "SELECT first_value(n) OVER () FROM (SELECT f(id) AS n FROM job) AS s",
        "1>1 2>1 3>1 4>1 >",
    ),
    (
        "SELECT count(*) OVER () FROM (SELECT f(id) FROM job) AS s",
        "1,2,3,4>4 >4 >4 >4 >",
    ),
    (
        "SELECT id + (SELECT f(0)) FROM job ORDER BY id",
        "0>1 >2 >3 >4 >",
    ),
    (
        "SELECT copy_value(id) + count(*) OVER () FROM job WHERE f(id) > 2",
        "1,2,3,4>5 >6 >",
    ),
    (
        "SELECT id FROM (SELECT f(id) AS n FROM job ORDER BY id LIMIT 1) AS s, job WHERE id > n",
        "1>2 >3 >4 >",
    ),
    (UNDIVIDED, "1>1 2>2 3>3 >"),
    ("SELECT id FROM job WHERE f(id) < 3 LIMIT 9", "1>1 2>2 3,4>"),
    (
        "SELECT id FROM job WHERE id > 2 OR f(id) > 0 LIMIT 9",
        "1>1 2>2 >3 >4 >",
    ),
    (
        "SELECT id FROM job WHERE copy_value(id) > 1 LIMIT 9",
        ">2 >3 >4 >",
    ),
    ("SELECT (SELECT f(id)) FROM job", "1>1 2>2 3>3 4>4 >"),
    ("SELECT id FROM job WHERE id > (SELECT f(2))", "2>3 >4 >"),
    (
        "SELECT id FROM job WHERE f(id) > 2 FOR UPDATE",
        "1,2,3>3 4>4 >",
    ),
    (
        "SELECT n FROM job, LATERAL (SELECT f(id) AS n) AS s",
        "1>1 2>2 3>3 4>4 >",
    ),
    (
        "WITH c AS (SELECT f(id) AS n FROM job WHERE id < 3) SELECT n FROM c UNION ALL SELECT n FROM c WHERE false",
        "1>1 2>2 >",
    ),
    (
        "SELECT id FROM (SELECT id, f(id) AS n FROM job) AS s WHERE n > 2 FOR UPDATE",
        "1,2,3>3 4>4 >",
    ),
    ("VALUES (f(1)), (f(2))", "1>1 2>2 >"),
    (
        "SELECT id FROM job WHERE f(id) > 2 ORDER BY -id",
        "1,2,3,4>4 >3 >",
    ),
    ("SELECT f(id) FROM job ORDER BY 1", "1,2,3,4>1 >2 >3 >4 >"),
    ("SELECT DISTINCT f(id) * 0 FROM job", "1,2,3,4>0 >"),
    ("SELECT f(id) * 0 FROM job UNION SELECT 0", "1,2,3,4>0 >"),
];

async fn connect_client() -> (Fixture, Client) {
    let fixture = Fixture::create(SCHEMA).await;
    let [client] = fixture.connect();
    (fixture, client)
}

/// Returns the calls and the rows of the first `row_count` of `steps`.
fn list_expected(steps: &str, row_count: usize) -> (Vec<&str>, Vec<&str>) {
    let steps = (steps.split(' ').take(row_count)).map(|it| it.split_once('>').unwrap());
    let calls = steps.clone().flat_map(|it| it.0.split_terminator(','));
    let rows = steps.map(|it| it.1).filter(|it| !it.is_empty());
    (calls.collect(), rows.collect())
}

/// Commits, and returns the calls that are stored. `None` stands for a refusal, which must leave none.
async fn list_committed_calls(client: &mut Client, last_sql: &str) -> Option<Vec<String>> {
    let outcome = client.query_outcome(last_sql).await;
    let calls = client
        .query("ROLLBACK;; SELECT n FROM log ORDER BY id")
        .await;
    assert!(
        outcome == "ok" || outcome == REFUSAL && calls.is_empty(),
        "{outcome}"
    );
    (outcome == "ok").then_some(calls)
}

/// Only an undivided query that has made further calls may be refused.
fn check_calls(calls: Option<Vec<String>>, case: Case, row_count: usize, context: &str) {
    let expected = list_expected(case.1, row_count).0;
    match calls {
        Some(calls) => assert_eq!(calls, expected, "{context}"),
        None => assert!(
            UNDIVIDED_CASES.contains(&case) && expected != list_expected(case.1, usize::MAX).0,
            "{context} is refused"
        ),
    }
}

#[tokio::test]
async fn client_commits_only_the_calls_of_its_fetches() {
    for case @ (sql, steps) in DIVIDED_CASES.into_iter().chain(UNDIVIDED_CASES) {
        for (mode, fetch_sizes) in MODES.into_iter().flat_map(|mode| {
            [
                &[0][..],
                &[1],
                &[2],
                &[0, 1, 1],
                &[1, 2],
                &[4],
                &[2, 2, 1],
                &[9],
            ]
            .map(|it| (mode, it))
        }) {
            let (_fixture, mut client) = connect_client().await;
            let context = format!("{mode}; {sql}; {fetch_sizes:?}");
            client.query(mode).await;
            if fetch_sizes.len() > 1 {
                declare_cursor(&mut client, 1, sql).await.unwrap();
            }
            let mut text = run_step(&mut client, create_opening(1, sql, fetch_sizes[0])).await;
            for size in &fetch_sizes[1..] {
                // A portal ends with its last row, and an error undoes what follows the last savepoint.
                client.query("SAVEPOINT s").await;
                match &*fetch_rows(&mut client, *size).await {
                    "34000" => drop(client.query("ROLLBACK TO s").await),
                    rows => text += &format!(" {rows}"),
                }
            }
            let row_count = fetch_sizes.iter().sum::<u32>() as usize;
            let rows = Vec::from_iter(text.split_whitespace());
            assert_eq!(rows, list_expected(steps, row_count).1, "{context}");
            let calls = list_committed_calls(&mut client, "COMMIT").await;
            check_calls(calls, case, row_count, &context);
        }
    }
}

#[tokio::test]
async fn routine_commits_only_the_calls_of_its_fetches() {
    for case @ (sql, steps) in DIVIDED_CASES.into_iter().chain(UNDIVIDED_CASES) {
        for row_count in 0..6 {
            let rows = list_expected(steps, row_count).1.concat();
            let fetches = |statement: &str| {
                format!(
                    "OPEN items; FOR i IN 1..{row_count} LOOP {statement} FETCH items INTO item; rows = concat(rows, item); END LOOP;"
                )
            };
            let exit = format!(
                "rows = concat(rows, item); count = count + 1; EXIT WHEN count = {row_count};"
            );
            let bodies = [
                fetches(""),
                fetches("EXECUTE format('CREATE TABLE t%s(x int)', i);"),
                format!("IF {row_count} > 0 THEN FOR item IN {sql} LOOP {exit} END LOOP; END IF;"),
            ];
            for body in bodies {
                let (_fixture, mut client) = connect_client().await;
                let block = format!(
                    "DO $$ DECLARE items CURSOR FOR {sql}; item int; count int = 0; rows text = '';
                    BEGIN {body} ASSERT rows = '{rows}', rows; END $$"
                );
                let calls = list_committed_calls(&mut client, &block).await;
                check_calls(calls, case, row_count, &block);
            }
        }
    }
}

#[tokio::test]
async fn rollback_decides_whether_unfetched_writes_remain() {
    const FIRST: &str = "the first row";
    const REST: &str = "the other rows";
    for (steps, expected) in [
        (&[FIRST, "SAVEPOINT s", REST, "RELEASE s"][..], Some(3)),
        (&[FIRST, "SAVEPOINT s", "ROLLBACK TO s", REST], Some(3)),
        (&["SAVEPOINT s", FIRST, "ROLLBACK TO s"], Some(0)),
        (&["SAVEPOINT s", FIRST, "RELEASE s"], None),
        (&[FIRST, "SAVEPOINT s", REST, "ROLLBACK TO s"], None),
        (&[FIRST, FIRST, REST], None),
    ] {
        let (_fixture, mut client) = connect_client().await;
        client.query("BEGIN").await;
        for step in steps {
            match *step {
                FIRST => assert_eq!(
                    run_step(&mut client, create_opening(1, UNDIVIDED, 1)).await,
                    "1"
                ),
                REST => assert_eq!(fetch_rows(&mut client, 9).await, "2 3"),
                sql => drop(client.query(sql).await),
            }
        }
        let calls = list_committed_calls(&mut client, "COMMIT").await;
        assert_eq!(calls.map(|it| it.len()), expected, "{steps:?}");
    }
}

#[tokio::test]
async fn exception_block_decides_whether_unfetched_writes_remain() {
    const UNDO: &str = "RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END;";
    for (body, expected) in [
        (format!("BEGIN OPEN items; MOVE items; {UNDO}"), Some(0)),
        (
            format!("OPEN items; BEGIN {UNDO} MOVE ALL IN items;"),
            Some(3),
        ),
        (format!("OPEN items; BEGIN MOVE ALL IN items; {UNDO}"), None),
        (
            "BEGIN OPEN items; CLOSE items; EXCEPTION WHEN OTHERS THEN END;".into(),
            None,
        ),
    ] {
        let (_fixture, mut client) = connect_client().await;
        let block = format!("DO $$ DECLARE items CURSOR FOR {UNDIVIDED}; BEGIN {body} END $$");
        let calls = list_committed_calls(&mut client, &block).await;
        assert_eq!(calls.map(|it| it.len()), expected, "{body}");
    }
}

#[tokio::test]
async fn unfetched_writes_postpone_a_handoff() {
    let (fixture, mut client) = connect_client().await;
    for is_fetched in [true, false] {
        client.query("BEGIN").await;
        run_step(&mut client, create_opening(1, UNDIVIDED, 1)).await;
        if is_fetched {
            fetch_rows(&mut client, 2).await;
        }
        run_step(&mut client, Step::CloseCursor(CursorId(1))).await;
        assert_eq!(fixture.database.list_blockers().is_empty(), is_fetched);
        client.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn unfetched_notifications_are_not_sent() {
    let (_fixture, mut client) = connect_client().await;
    let sql = "SELECT (SELECT pg_notify('jobs', id::text)) FROM job";
    client.query("BEGIN").await;
    run_step(&mut client, create_opening(1, sql, 1)).await;
    assert_eq!(client.query_outcome("COMMIT").await, REFUSAL);
}

#[tokio::test]
async fn query_with_a_large_input_runs_undivided() {
    let (_fixture, mut client) = connect_client().await;
    client.query("CREATE TABLE page AS SELECT i, repeat('x', 1000000) AS pad FROM generate_series(1, 20) AS i").await;
    let sql = "SELECT i FROM page WHERE copy_value(length(pad) + i) > 1000018";
    client.query("BEGIN").await;
    declare_cursor(&mut client, 1, sql).await.unwrap();
    assert_eq!(run_step(&mut client, create_opening(1, sql, 1)).await, "19");
    assert_eq!(fetch_rows(&mut client, 1).await, "20");
    let block = format!(
        "DO $$ DECLARE n int; BEGIN FOR n IN {sql} LOOP PERFORM f(n); END LOOP; END $$;; COMMIT"
    );
    assert_eq!(
        list_committed_calls(&mut client, &block).await.unwrap(),
        ["19", "20"]
    );
}

#[tokio::test]
async fn cursor_of_a_routine_takes_values_of_a_sequence_only_for_fetched_rows() {
    let (_fixture, mut client) = connect_client().await;
    let sql = "CREATE SEQUENCE s;; DO $$ DECLARE id bigint; ids CURSOR FOR SELECT nextval('s') FROM generate_series(1, 3);
        BEGIN OPEN ids; FETCH ids INTO id; END $$;; SELECT nextval('s')";
    assert_eq!(client.query(sql).await, ["2"]);
}

#[tokio::test]
async fn fetch_of_a_routine_has_the_variables_of_its_opening() {
    let (_fixture, mut client) = connect_client().await;
    let block = "DO $$ DECLARE factor int = 10; n int; BEGIN
        FOR n IN SELECT f(id * factor) FROM job WHERE id < 3 LOOP factor = 0; PERFORM f(0); END LOOP; END $$";
    assert_eq!(
        list_committed_calls(&mut client, block).await.unwrap(),
        ["10", "0", "20", "0"]
    );
}

#[tokio::test]
#[should_panic(expected = "the commit is refused")]
async fn known_issue_cursor_with_a_call_under_a_limit_commits_its_fetched_rows() {
    let (_fixture, mut client) = connect_client().await;
    client.query("BEGIN").await;
    run_step(&mut client, create_opening(1, UNDIVIDED, 1)).await;
    let calls = list_committed_calls(&mut client, "COMMIT").await;
    assert_eq!(calls.expect("the commit is refused"), ["1"]);
}
