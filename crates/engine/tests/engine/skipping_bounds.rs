//! A query with `SKIP LOCKED` that has reached its limit misses exactly the new rows that precede its last one.

use crate::cursor_snapshots::create_opening;
use crate::locking_cursors::{fetch_rows, run_step};
use crate::support::*;

const TABLES: [&str; 4] = [
    "job (id bigint PRIMARY KEY, state text, priority int, name text)",
    "job (priority int, id int, name text, state text)",
    "job (state text, priority int, name text, id int, PRIMARY KEY (id, state))",
    "job (name text, id int PRIMARY KEY, state text, priority int, doubled int GENERATED ALWAYS AS (id * 2) VIRTUAL)",
];
const INDEXES: [&str; 4] = [
    "(name, id)",
    "(state)",
    "(state, priority)",
    "(priority DESC) WHERE state = 'new'",
];
const ADD_JOBS: &str = "INSERT INTO job (id, state, priority, name) VALUES";
const CLAIM: &str =
    "SELECT id FROM job WHERE state = 'new' ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED";

async fn create_queue(table: &str, index: &str) -> Fixture {
    Fixture::create(&format!(
        "CREATE TABLE {table};; CREATE INDEX ON job {index};; CREATE TABLE log (n int);;
        {ADD_JOBS} (10, 'new', 5, 'm'), (20, 'new', 5, 'n'), (30, 'new', 7, NULL), (40, 'paused', 1, 'b')"
    ))
    .await
}

/// Returns whether a worker that has run `claim` misses `change`. A later reader of its write then fails it.
async fn is_missed([worker, other]: &mut [Client; 2], claim: &str, change: &str) -> bool {
    worker.query(&format!("BEGIN;; {claim}")).await;
    other.query(&format!("{change};; TABLE log")).await;
    let result = worker
        .try_query("INSERT INTO log VALUES (1);; COMMIT")
        .await;
    result.is_err_and(|error| {
        assert_eq!(error.state.to_string(), "40001", "{claim}; {change}");
        true
    })
}

#[tokio::test(start_paused = true)]
async fn new_row_is_missed_exactly_if_it_changes_the_sort_keys_of_the_result() {
    let orders = [
        ("id", "id"),
        ("id", "id DESC"),
        ("priority", "priority"),
        ("priority", "1 DESC"),
        ("priority", "priority DESC NULLS LAST"),
        ("priority, id", "priority NULLS FIRST, id DESC"),
        ("priority, name", "priority, name"),
        ("name", "name DESC"),
    ];
    let rows = [
        "5, 'new', 5, 'z'",
        "15, 'new', NULL, 'a'",
        "25, 'new', 5, 'm'",
        "35, 'new', -300, NULL",
        "45, 'new', 300, 'mm'",
    ];
    for (table, index) in TABLES
        .iter()
        .flat_map(|table| INDEXES.map(|index| (table, index)))
    {
        let clients = &mut create_queue(table, index).await.connect();
        for ((columns, order), limit) in orders
            .iter()
            .flat_map(|order| [1, 2, 3, 4].map(|limit| (order, limit)))
        {
            let query = format!(
                "SELECT {columns} FROM job WHERE state = 'new' ORDER BY {order} LIMIT {limit}"
            );
            let old_rows = clients[1].query(&query).await;
            for row in rows {
                let (claim, change) = (
                    format!("{query} FOR UPDATE SKIP LOCKED"),
                    format!("{ADD_JOBS} ({row})"),
                );
                assert_eq!(
                    is_missed(clients, &claim, &change).await,
                    clients[1].query(&query).await != old_rows,
                    "{table}; {index}; {query}; {row}"
                );
                // This commit also resets the count of the statement's failures.
                clients[1]
                    .query(&format!(
                        "DELETE FROM job WHERE id % 10 = 5;; BEGIN;; {claim};; COMMIT"
                    ))
                    .await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn updated_row_is_missed_only_if_it_precedes_the_last_row() {
    for index in INDEXES {
        for (change, expected) in [
            ("state = 'new' WHERE id = 40", true),
            ("priority = 4 WHERE id = 30", true),
            ("id = 9 WHERE id = 20", true),
            ("state = 'new', priority = 5 WHERE id = 40", false),
            ("priority = 6 WHERE id = 30", false),
            ("priority = 0 WHERE id = 40", false),
        ] {
            let clients = &mut create_queue(TABLES[0], index).await.connect();
            let change = format!("UPDATE job SET {change}");
            assert_eq!(
                is_missed(clients, CLAIM, &change).await,
                expected,
                "{index}; {change}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn usual_forms_of_a_claim_have_a_bound() {
    let setup = format!(
        "CREATE FUNCTION claim_jobs(job_count int) RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY {}; END $$;;
        INSERT INTO job SELECT n, 'new', 8 FROM generate_series(100, 400) AS n",
        CLAIM.replace("LIMIT 1", "LIMIT job_count")
    );
    for claim in [
        format!("UPDATE job SET state = 'done' WHERE id = ({CLAIM})"),
        format!("DELETE FROM job WHERE id IN ({CLAIM}) RETURNING *"),
        format!(
            "WITH next AS ({CLAIM}) UPDATE job SET state = 'done' FROM next WHERE job.id = next.id"
        ),
        format!("WITH done AS (DELETE FROM job WHERE id = ({CLAIM}) RETURNING id) TABLE done"),
        CLAIM.replace(
            "FROM job",
            "FROM job LEFT JOIN (VALUES (5)) AS v (n) ON n = priority",
        ),
        CLAIM
            .replace("priority, id", "priority, random()")
            .replace("'new'", "'new' AND id <> 20"),
        CLAIM.replace("LIMIT 1", "LIMIT 300"),
        "SELECT claim_jobs(2)".into(),
    ] {
        for index in INDEXES {
            for (priority, expected) in [(4, true), (9, false)] {
                let mut clients = create_queue(TABLES[0], index).await.connect();
                clients[0].query(&setup).await;
                let change = format!("{ADD_JOBS} (1000, 'new', {priority}, 'a')");
                assert_eq!(
                    is_missed(&mut clients, &claim, &change).await,
                    expected,
                    "{index}; {claim}; {priority}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn row_that_changes_the_result_is_missed_whatever_its_stored_sort_key() {
    let claim_by = |order| CLAIM.replace("priority, id", order);
    let by_state = CLAIM.replace("'new'", "v.state");
    for claim in [
        claim_by("-priority"),
        claim_by("state, -id"),
        claim_by("priority::text"),
        CLAIM.replace("LIMIT 1", "LIMIT NULL"),
        CLAIM.replace("LIMIT 1", "LIMIT 1 OFFSET 3"),
        format!("SELECT ({CLAIM}), ({})", claim_by("priority DESC")),
        format!(
            "SELECT ({CLAIM}), (SELECT id FROM job WHERE priority = 10 FOR UPDATE SKIP LOCKED)"
        ),
        format!("SELECT ({by_state} ) FROM (VALUES ('paused'), ('new')) AS v (state)").replace(
            "ORDER BY",
            "AND (priority > 7 OR state = 'paused') ORDER BY",
        ),
    ] {
        for index in INDEXES {
            let clients = &mut create_queue(TABLES[0], index).await.connect();
            let priority = if claim.contains("-priority") { 100 } else { 10 };
            let change = format!("{ADD_JOBS} (50, 'new', {priority}, 'z')");
            assert!(
                is_missed(clients, &claim, &change).await,
                "{index}; {claim}"
            );
        }
    }
    for (data_type, old_value, new_value) in [
        ("numeric", "10", "9.5"),
        ("interval", "'10 days'", "'9 days'"),
        ("float8", "'Infinity'", "1e300"),
        ("citext", "'B'", "'a'"),
        ("level", "'high'", "'low'"),
        ("int[]", "'{10}'", "'{9}'"),
        (
            "timestamptz",
            "'2020-01-01 00:00+00'",
            "'2020-01-01 01:00+02'",
        ),
        (
            "uuid",
            "'b0000000-0000-0000-0000-000000000000'",
            "'A0000000-0000-0000-0000-000000000000'",
        ),
    ] {
        let setup = format!(
            "CREATE EXTENSION citext;; CREATE TYPE level AS ENUM ('low', 'high');; CREATE TABLE log (n int);;
            CREATE TABLE job (id int, state text, priority {data_type});; INSERT INTO job VALUES (1, 'new', {old_value})"
        );
        let clients = &mut Fixture::create(&setup).await.connect();
        let change = format!("INSERT INTO job VALUES (2, 'new', {new_value})");
        assert!(is_missed(clients, CLAIM, &change).await, "{data_type}");
    }
}

#[tokio::test(start_paused = true)]
async fn portal_has_a_bound_only_if_its_first_fetch_reaches_the_limit() {
    for (limit, priority, expected) in [(1, 4, "40001"), (1, 6, "ok"), (3, 6, "40001")] {
        for index in INDEXES {
            let [mut worker, mut other] = create_queue(TABLES[0], index).await.connect();
            let claim = CLAIM.replace("LIMIT 1", &format!("LIMIT {limit}"));
            worker.query("BEGIN").await;
            assert_eq!(
                run_step(&mut worker, create_opening(1, &claim, 1)).await,
                "10"
            );
            fetch_rows(&mut worker, 5).await;
            other
                .query(&format!(
                    "{ADD_JOBS} (50, 'new', {priority}, 'z');; TABLE log"
                ))
                .await;
            let outcome = worker
                .query_outcome("INSERT INTO log VALUES (1);; COMMIT")
                .await;
            assert_eq!(outcome, expected, "{index}; {limit}; {priority}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sort_key_can_follow_a_payload() {
    let table = "job (name text, id int PRIMARY KEY, state text, priority int)";
    for (size, priority, expected) in [(30_000, 9, false), (30_000, 4, true), (100_000, 4, true)] {
        let clients = &mut create_queue(table, "(state)").await.connect();
        let change = format!("{ADD_JOBS} (50, 'new', {priority}, repeat('x', {size}))");
        assert_eq!(
            is_missed(clients, CLAIM, &change).await,
            expected,
            "{size}; {priority}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn payloads_after_the_sort_key_do_not_fill_the_commit_index() {
    let clients = &mut create_queue(TABLES[0], "(state)").await.connect();
    let add_jobs = |index| {
        format!(
            "INSERT INTO job SELECT {index} * 100 + n, 'new', 9, repeat('x', 60000) FROM generate_series(1, 20) AS n"
        )
    };
    let change = Vec::from_iter((1..=35).map(add_jobs)).join(";; ");
    assert!(!is_missed(clients, CLAIM, &change).await);
}

#[tokio::test(start_paused = true)]
async fn full_result_without_an_order_misses_no_row() {
    let claim = CLAIM.replace("ORDER BY priority, id", "");
    for index in INDEXES {
        let clients = &mut create_queue(TABLES[0], index).await.connect();
        let change = format!("{ADD_JOBS} (1, 'new', 1, 'a')");
        assert!(!is_missed(clients, &claim, &change).await, "{index}");
    }
}
