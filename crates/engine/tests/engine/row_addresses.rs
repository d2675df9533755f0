//! `ctid`, which in PostgreSQL names a version of a row. Each outcome is PostgreSQL's, or a refusal.

use crate::support::*;

const KEYS: [&str; 5] = [
    "int",
    "int PRIMARY KEY",
    "bigint PRIMARY KEY",
    "serial PRIMARY KEY",
    "numeric PRIMARY KEY",
];

/// Each is true for the rows of `job` whose `ctid` is in `saved`.
const GUARDS: [&str; 17] = [
    "ctid IN (SELECT value::tid FROM saved)",
    "ctid IN (SELECT value::tid FROM saved ORDER BY random() LIMIT 9)",
    "ctid::text IN (SELECT value FROM saved)",
    "ctid = ANY (ARRAY(SELECT value::tid FROM saved))",
    "ctid = ANY ((SELECT array_agg(value)::text FROM saved)::tid[])",
    "NOT ctid <> ALL (SELECT value::tid FROM saved)",
    "EXISTS (SELECT FROM saved WHERE value::tid = job.ctid)",
    "ctid IN (SELECT a FROM json_to_recordset((SELECT json_agg(json_build_object('a', value)) FROM saved)) AS r (a tid))",
    "is_saved(ctid::text)",
    "ctid IN (SELECT ctid FROM job WHERE ctid IN (SELECT value::tid FROM saved) LIMIT 9)",
    "ctid = (SELECT min(value::tid) FROM saved LIMIT 1)",
    "ctid IN ('(0,1)', '(0,2)', '(0,3)')",
    "ctid IS NOT DISTINCT FROM '(0,1)'",
    "id IN (SELECT id FROM (SELECT id, ctid::text AS address FROM job) AS a JOIN saved ON value = address)",
    "ctid IN (SELECT ctid FROM job INTERSECT SELECT value::tid FROM saved)",
    "ctid IN (SELECT value::tid FROM saved) AND ctid IN (SELECT ctid FROM job FOR UPDATE)",
    "(ctid, id) IN (SELECT value::tid, job.id FROM saved)",
];

fn format_setup(key: &str) -> String {
    format!(
        "CREATE TABLE job (id {key}, name text, cost float8);; INSERT INTO job VALUES (1, 'kept', 1), (2, 'updated', 1), (3, 'deleted', 1);;
        CREATE TABLE saved AS SELECT ctid::text AS value FROM job;;
        CREATE FUNCTION is_saved(a text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT a IN (SELECT value FROM saved)'"
    )
}

#[tokio::test]
async fn ctid_of_an_earlier_statement_changes_no_row() {
    let changes = "DELETE FROM job WHERE id = 3;; INSERT INTO job VALUES (3, 'inserted');; UPDATE job SET cost = cost";
    for (key, guard) in KEYS.iter().flat_map(|key| GUARDS.map(|guard| (key, guard))) {
        let [mut client] = Fixture::create(&format_setup(key)).await.connect();
        client.query(changes).await;
        let delete = format!("DELETE FROM job WHERE {guard}");
        assert_eq!(
            client.query_outcome(&delete).await,
            "0A000",
            "{key}: {guard}"
        );
        assert_eq!(client.query_outcome("SELECT count(*) FROM job").await, "3");
    }
}

#[tokio::test]
async fn ctid_of_a_deleted_row_matches_no_row() {
    let sql =
        "DELETE FROM job WHERE id = 2;; UPDATE job SET cost = 0 WHERE ctid = '(0,2)' RETURNING id";
    assert_outcomes(&format_setup("int"), &[(sql, "ok")]).await;
}

#[tokio::test]
async fn routine_matches_a_ctid_that_it_has_read_until_the_row_is_written() {
    let format_loop = |body: &str| {
        format!(
            "DO $$ DECLARE r record; BEGIN FOR r IN SELECT ctid, id FROM job ORDER BY id LOOP {body}; END LOOP; END $$;; SELECT sum(cost) FROM job"
        )
    };
    let update = "UPDATE job SET cost = 7 WHERE ctid = r.ctid";
    for (body, expected) in [
        (update.to_owned(), "21"),
        (
            format!("INSERT INTO saved VALUES (r.ctid::text); {update}"),
            "21",
        ),
        (
            "EXECUTE format('UPDATE job SET cost = 7 WHERE ctid = %L', r.ctid)".to_owned(),
            "21",
        ),
        (
            "DELETE FROM job WHERE id >= r.id AND ctid <> r.ctid".to_owned(),
            "1",
        ),
        (format!("{update}; {update}"), "0A000"),
        (
            format!("UPDATE job SET cost = cost WHERE id = r.id; {update}"),
            "0A000",
        ),
        (
            format!(
                "DELETE FROM job WHERE id = 3; INSERT INTO job VALUES (3, 'deleted', 1); {update}"
            ),
            "0A000",
        ),
        (
            format!("BEGIN {update}; {update}; EXCEPTION WHEN OTHERS THEN END"),
            "0A000",
        ),
    ] {
        for key in KEYS {
            for begin in ["SELECT 1", "BEGIN;; CREATE TABLE other (id int)"] {
                let [mut client] = Fixture::create(&format_setup(key)).await.connect();
                client.query(begin).await;
                assert_eq!(
                    client.query_outcome(&format_loop(&body)).await,
                    expected,
                    "{key}, {begin}: {body}"
                );
            }
        }
    }
}

#[tokio::test]
async fn function_matches_the_ctid_of_its_calling_statement_only() {
    let setup = format!(
        "{};; CREATE FUNCTION get_name(tid) RETURNS text LANGUAGE sql AS 'SELECT name FROM job WHERE ctid = $1'",
        format_setup("int")
    );
    let cases = [
        ("SELECT get_name(ctid) FROM job WHERE id = 1", "kept"),
        ("SELECT get_name('(0,1)')", "0A000"),
    ];
    assert_outcomes(&setup, &cases).await;
}

#[tokio::test]
async fn routine_notices_a_concurrent_update_of_the_row_with_its_ctid() {
    let fixture = Fixture::create(&format_setup("int")).await;
    let [mut client, mut other] = fixture.connect();
    other
        .query("BEGIN;; SELECT pg_advisory_xact_lock(1);; UPDATE job SET cost = 5")
        .await;
    client.state.isolation.database = tenure_protocol::IsolationLevel::ReadCommitted;
    client.query("BEGIN").await;
    let sql = "DO $$ DECLARE a tid; BEGIN SELECT ctid INTO a FROM job WHERE id = 1 AND cost = 1;
        PERFORM pg_advisory_xact_lock(1); UPDATE job SET cost = 7 WHERE ctid = a; END $$;; COMMIT";
    tokio::join!(client.query_outcome(sql), other.query("COMMIT"));
    assert_eq!(other.query("SELECT sum(cost) FROM job").await, ["15"]);
}

#[tokio::test]
async fn ctid_passes_between_the_parts_of_a_statement() {
    let cases = [
        (
            "WITH c AS (SELECT ctid FROM job WHERE id = 1 FOR UPDATE), d AS (DELETE FROM job WHERE ctid IN (TABLE c) RETURNING id) TABLE d",
            "1",
        ),
        (
            "SELECT count(*) FROM (SELECT ctid::text FROM job GROUP BY ctid) AS g",
            "2",
        ),
        (
            "SELECT job.ctid IS NULL, job.ctid::text FROM (SELECT 1) AS one LEFT JOIN job ON false",
            "t|NULL",
        ),
        (
            "SELECT id FROM (SELECT id, name, ctid::text FROM job) AS j WHERE name = 'updated'",
            "2",
        ),
        (
            "WITH u AS (UPDATE job SET cost = 0 RETURNING ctid) SELECT id FROM job WHERE ctid IN (TABLE u)",
            "0A000",
        ),
        (
            "DELETE FROM job WHERE ctid IN (SELECT unnest(list[2:]) FROM (SELECT array_agg(ctid ORDER BY id) AS list FROM job) AS a) RETURNING id",
            "3",
        ),
        (
            "DELETE FROM job WHERE ctid = ANY (ARRAY(SELECT ctid FROM job WHERE ctid > '(0,1)' LIMIT 9)) RETURNING id",
            "2",
        ),
    ];
    assert_outcomes(&format_setup("int"), &cases).await;
}

#[tokio::test]
async fn ranges_of_ctid_cover_each_row_once() {
    let setup = "CREATE TABLE job AS SELECT generate_series(1, 100) AS id";
    let [mut client] = Fixture::create(setup).await.connect();
    let pages = "SELECT count(*) FROM job WHERE ctid >= '(0,0)' AND '(1,0)' > ctid AND ctid BETWEEN '(0,1)' AND '(0,65535)'";
    assert_eq!(client.query_outcome(pages).await, "100");
    let subquery = "SELECT count(*) FROM (SELECT ctid FROM job) AS s WHERE ctid < '(1,0)'";
    assert_eq!(client.query_outcome(subquery).await, "100");
    let last = client
        .query_outcome("SELECT max(ctid) FROM job WHERE id <= 40")
        .await;
    let rest = format!("SELECT count(*) FROM job WHERE ctid > '{last}'");
    assert_eq!(client.query_outcome(&rest).await, "60");
}

#[tokio::test]
async fn row_is_in_the_page_that_its_ctid_names() {
    let page = "SELECT split_part(ctid::text, ',', 1) || ',0)' FROM job";
    let select = format!("SELECT count(*) FROM job WHERE ctid >= ({page})::tid");
    assert_outcomes("CREATE TABLE job AS SELECT 1 AS id", &[(&select, "1")]).await;
}

#[tokio::test]
async fn lookups_by_ctid_scan_no_table() {
    let [mut client] = Fixture::create(&format_setup("int")).await.connect();
    for sql in [
        "DELETE FROM job WHERE ctid = '(1,40000)'",
        "DELETE FROM job WHERE ctid IN ('(1,40000)', '(2,40000)')",
        "DELETE FROM job WHERE ctid = ANY ((SELECT array_agg(value) FROM saved)::tid[])",
        "DELETE FROM job WHERE ctid IN (SELECT value::tid FROM saved)",
        "DELETE FROM job WHERE ctid = (SELECT min(value::tid) FROM saved)",
        "DELETE FROM job WHERE ctid IN (SELECT ctid FROM job AS j LIMIT 1 FOR UPDATE SKIP LOCKED)",
        "DELETE FROM job WHERE ctid = ANY (ARRAY(SELECT ctid FROM job AS j LIMIT 1))",
        "WITH c AS (SELECT ctid FROM job AS j LIMIT 1) UPDATE job SET cost = 0 FROM c WHERE job.ctid = c.ctid RETURNING job.ctid",
        "UPDATE job SET cost = 0 WHERE ctid = (SELECT ctid FROM job AS j LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING ctid",
        "DELETE FROM job WHERE ctid IN (SELECT ctid FROM job AS j WHERE ctid > '(1,40000)' LIMIT 9) RETURNING ctid::text",
        "SELECT ctid FROM job WHERE ctid > '(1,40000)' ORDER BY ctid LIMIT 1",
    ] {
        let plan = client
            .query(&format!("EXPLAIN QUERY PLAN {sql}"))
            .await
            .join("\n");
        assert!(
            plan.contains("job USING INTEGER PRIMARY KEY") && !plan.contains("FOR ORDER BY"),
            "{sql}: {plan}"
        );
    }
}

#[tokio::test]
async fn ctid_survives_a_dropped_column() {
    let [mut client] = Fixture::create(&format_setup("int")).await.connect();
    let before = client.query("SELECT ctid FROM job").await;
    client.query("ALTER TABLE job DROP cost").await;
    assert_eq!(client.query("SELECT ctid FROM job").await, before);
}

#[tokio::test]
async fn tid_has_a_block_number_of_32_bits() {
    let setup = "CREATE TABLE job (id bigint PRIMARY KEY);; INSERT INTO job VALUES (-1), (1), (1::bigint << 48)";
    let cases = [
        ("SELECT '(4294967296,1)'::tid::text", "22P02"),
        ("SELECT '(-1,1)'::tid::text", "(4294967295,1)"),
        ("SELECT ctid FROM job WHERE id < 0", "0A000"),
        ("SELECT ctid FROM job WHERE id > 1", "0A000"),
        (
            "DELETE FROM job WHERE ctid IN (SELECT ctid FROM job WHERE id <> 1);; TABLE job",
            "1",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

/// Without the rowid's index, the join compares 10^10 pairs.
#[tokio::test]
async fn new_table_joins_by_ctid_without_a_nested_scan() {
    let setup = "CREATE TABLE job AS SELECT generate_series(1, 100000) AS id;;
        CREATE TABLE copy AS SELECT a.id FROM job a JOIN job b ON a.ctid = b.ctid";
    let select = "SELECT count(*) FROM copy";
    assert_outcomes(setup, &[(select, "100000")]).await;
}
