//! `ctid`, which names a version of a row. The expected outcomes are PostgreSQL's.

use std::time::Duration;

use tenure_protocol::ClusterVersion;

use crate::support::*;

const KEYS: [&str; 4] = [
    "int",
    "int PRIMARY KEY",
    "serial PRIMARY KEY",
    "numeric PRIMARY KEY",
];

/// Each is true for the rows of `job` whose `ctid` is in `saved`.
const GUARDS: [&str; 13] = [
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
    "ctid = (SELECT value::tid FROM saved WHERE value LIKE '(' || id || ',%' LIMIT 1)",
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
async fn ctid_of_a_former_row_version_matches_no_row() {
    let changes = "DELETE FROM job WHERE id = 3;; INSERT INTO job VALUES (3, 'inserted');; UPDATE job SET cost = 2 WHERE id = 2;;
        ALTER TABLE job ADD note text";
    for (key, guard) in KEYS.iter().flat_map(|key| GUARDS.map(|guard| (key, guard))) {
        let [mut client] = Fixture::create(&format_setup(key)).await.connect();
        let select = format!("SELECT count(*) FROM job WHERE {guard}");
        assert_eq!(client.query_outcome(&select).await, "3", "{key}: {guard}");
        client.query(changes).await;
        let delete = format!("DELETE FROM job WHERE {guard} RETURNING name");
        assert_eq!(
            client.query_outcome(&delete).await,
            "kept",
            "{key}: {guard}"
        );
    }
}

#[tokio::test]
async fn returned_ctid_finds_its_row_until_the_next_update() {
    for (key, begin) in KEYS.iter().flat_map(|key| {
        ["SELECT 1", "BEGIN", "BEGIN;; CREATE TABLE other (id int)"].map(|begin| (key, begin))
    }) {
        let [mut client] = Fixture::create(&format_setup(key)).await.connect();
        client.query(begin).await;
        let mut address = client
            .query_outcome("INSERT INTO job VALUES (-4, 'new', 0) RETURNING ctid")
            .await;
        for guard in [
            "ctid = '?'",
            "'?' = ctid",
            "ctid IN ('?', '(0,0)')",
            "ctid = (SELECT '?'::tid)",
            "ctid = ANY ('{\"?\"}')",
        ] {
            let update = format!(
                "UPDATE job SET cost = cost + 1 WHERE {} RETURNING ctid",
                guard.replace('?', &address)
            );
            address = client.query_outcome(&update).await;
            assert!(
                address.starts_with('('),
                "{key}, {begin}, {guard}: {address}"
            );
            assert_eq!(
                client.query_outcome(&update).await,
                "ok",
                "{key}, {begin}, {guard}"
            );
        }
    }
}

#[tokio::test]
async fn ctid_passes_between_the_parts_of_a_statement() {
    let cases = [
        (
            "WITH c AS (SELECT ctid FROM job WHERE id = 1 FOR UPDATE), d AS (DELETE FROM job WHERE ctid IN (TABLE c) RETURNING id) TABLE d",
            "1",
        ),
        (
            "DO $$ DECLARE r record; BEGIN FOR r IN SELECT ctid FROM job LOOP UPDATE job SET cost = 7 WHERE ctid = r.ctid; END LOOP; END $$;; SELECT sum(cost) FROM job",
            "14",
        ),
        (
            "SELECT count(*) FROM (SELECT ctid::text FROM job GROUP BY ctid) AS g",
            "2",
        ),
        (
            "SELECT job.ctid IS NULL, job.ctid::text FROM (SELECT 1) AS one LEFT JOIN job ON false",
            "t|NULL",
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
#[should_panic(expected = "got <0>")]
async fn known_issue_row_is_in_the_page_that_its_ctid_names() {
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
async fn ctid_covers_each_column_of_a_wide_table() {
    let columns = Vec::from_iter((0..400).map(|index| format!("c{index} int")));
    let setup = format!(
        "CREATE TABLE wide ({});; INSERT INTO wide DEFAULT VALUES",
        columns.join(", ")
    );
    let [mut client] = Fixture::create(&setup).await.connect();
    let mut address = client.query_outcome("SELECT ctid FROM wide").await;
    for index in 0..columns.len() {
        let update = format!("UPDATE wide SET c{index} = 1 RETURNING ctid");
        let previous = std::mem::replace(&mut address, client.query_outcome(&update).await);
        assert_ne!(address, previous, "c{index}");
    }
}

/// A writer of fdb380dc takes any `tid` for a rowid.
#[tokio::test]
async fn ctid_is_the_rowid_before_cluster_version_6() {
    let fixture =
        Fixture::create("CREATE TABLE job (id int PRIMARY KEY);; INSERT INTO job VALUES (40000)")
            .await;
    let [mut client] = fixture.connect();
    let select = "SELECT ctid FROM job WHERE ctid = '(0,40000)'";
    fixture.storage.cluster_version.set(Some(ClusterVersion(5)));
    assert_eq!(client.query_outcome(select).await, "(0,40000)");
    fixture.storage.cluster_version.set(None);
    assert_eq!(client.query_outcome(select).await, "ok");
}

#[tokio::test]
async fn ctid_keeps_its_form_in_a_statement_during_which_the_cluster_version_rises() {
    let setup = "CREATE TABLE job (id int, cost int);; INSERT INTO job VALUES (1, 1), (2, 1)";
    for sql in [
        "UPDATE job SET cost = 0 WHERE pg_sleep(0.2 * (id - 1)) IS NOT NULL AND ctid::text IN (SELECT ctid::text FROM job)",
        "DO $$ DECLARE r record; BEGIN FOR r IN SELECT ctid FROM job ORDER BY id LOOP
            PERFORM pg_sleep(0.2); UPDATE job SET cost = 0 WHERE ctid = r.ctid; END LOOP; END $$",
    ] {
        let fixture = Fixture::create(setup).await;
        let [mut client] = fixture.connect();
        fixture.storage.cluster_version.set(Some(ClusterVersion(5)));
        let raise_version = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            fixture.storage.cluster_version.set(None);
        };
        tokio::join!(client.query(sql), raise_version);
        assert_eq!(
            client.query("SELECT sum(cost) FROM job").await,
            ["0"],
            "{sql}"
        );
    }
}

/// Without the rowid's index, the join compares 10^10 pairs.
#[tokio::test]
async fn new_table_joins_by_ctid_without_a_nested_scan() {
    let setup = "CREATE TABLE job AS SELECT generate_series(1, 100000) AS id;;
        CREATE TABLE copy AS SELECT a.id, b.ctid::text AS address FROM job a JOIN job b ON a.ctid = b.ctid";
    let select =
        "SELECT count(*) FROM copy JOIN job ON job.ctid = address::tid AND job.id = copy.id";
    assert_outcomes(setup, &[(select, "100000")]).await;
}

async fn check_guard_after(key: &str, change: &str, expected: &str) {
    let setup = format!("{};; {change}", format_setup(key));
    let select = format!("SELECT count(*) FROM job WHERE {}", GUARDS[0]);
    assert_outcomes(&setup, &[(&select, expected)]).await;
}

#[tokio::test]
#[should_panic(expected = "got <3>")]
async fn known_issue_ctid_changes_with_an_update_that_keeps_all_values() {
    check_guard_after("int", "UPDATE job SET cost = cost", "0").await;
}

#[tokio::test]
#[should_panic(expected = "got <3>")]
async fn known_issue_ctid_changes_in_a_table_with_a_bigint_key() {
    check_guard_after("bigint PRIMARY KEY", "UPDATE job SET cost = 2", "0").await;
}

#[tokio::test]
#[should_panic(expected = "got <0>")]
async fn known_issue_ctid_survives_a_dropped_column() {
    check_guard_after("int", "ALTER TABLE job DROP cost", "3").await;
}
