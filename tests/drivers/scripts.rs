//! Statements that must fail: before a syntax error, or with an outdated literal.

use crate::start_shop;
use crate::support::{get_sqlstate, query_integer};

const TRANSACTION: &str = "BEGIN; INSERT INTO items DEFAULT VALUES; COMMIT";

async fn assert_nothing_commits_before(invalid_scripts: &[&str]) {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    for script in invalid_scripts {
        let result = client
            .batch_execute(&format!("{TRANSACTION}; {script}"))
            .await;
        assert_eq!(get_sqlstate(&result), Some("42601"), "{script}");
        let row_count = query_integer(&client, "SELECT count(*) FROM items").await;
        assert_eq!(
            row_count.unwrap(),
            0,
            "a transaction committed before {script}"
        );
    }
}

#[tokio::test]
async fn syntax_error_prevents_an_earlier_commit() {
    assert_nothing_commits_before(&[
        "SELEC 1",
        "SELECT 1; DELETE FROM missing WHERE",
        "CREATE TABLE t (a int,)",
        "ALTER TABLE items ADD",
        "PREPARE p AS SELECT 1 +",
    ])
    .await;
}

#[tokio::test]
async fn syntax_error_in_ddl_on_a_new_object_prevents_an_earlier_commit() {
    let scripts = [
        "ALTER TABLE t ADD",
        "ALTER TABLE t ADD b int DEFAULT 1 +",
        "ALTER TABLE t ALTER a TYPE text USING (a ||)",
        "ALTER TABLE t RENAME TO u v",
        "ALTER TABLE t RENAME a b",
        "ALTER TABLE t OWNER TO",
        "ALTER TABLE IF EXISTS t ADD CHECK (a >)",
        "ALTER SEQUENCE t_a_seq RENAME TO",
        "CREATE INDEX ON t (a) WHERE a >",
        "CREATE INDEX i ON t (a); ALTER INDEX i RENAME TO j k",
        "CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM t WHERE; END",
        "CREATE TABLE u (b int REFERENCES t) c",
        "CREATE SCHEMA s; ALTER SCHEMA s OWNER TO",
        "CREATE SCHEMA s; DROP SCHEMA s u",
        "DROP TABLE items; CREATE TABLE items (a int,)",
        "DROP TABLE items; CREATE TABLE IF NOT EXISTS items AS SELECT 1 +",
        "DROP TABLE t u",
        "TRUNCATE t u",
        "ANALYZE t u",
        "REINDEX TABLE t u",
    ]
    .map(|script| format!("CREATE TABLE t (a serial PRIMARY KEY); {script}"));
    assert_nothing_commits_before(&scripts.each_ref().map(String::as_str)).await;
}

#[tokio::test]
async fn other_error_keeps_an_earlier_commit() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let script = format!(
        "{TRANSACTION}; CREATE TABLE t (a int); ALTER TABLE t ADD b int; INSERT INTO t VALUES (1, 2);
        COMMIT; SELECT * FROM missing"
    );
    assert_eq!(
        get_sqlstate(&client.batch_execute(&script).await),
        Some("42P01")
    );
    assert_eq!(
        query_integer(&client, "SELECT count(*) FROM items, t")
            .await
            .unwrap(),
        1
    );
}

/// postgres.js 3 repeats a statement after an error from `RevalidateCachedQuery`, behind those that it has sent.
#[tokio::test]
async fn outdated_literal_asks_for_no_retry_that_could_reorder_a_write() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    (client
        .batch_execute("PREPARE p AS SELECT 'now'::timestamptz")
        .await)
        .unwrap();
    let error = client.batch_execute("EXECUTE p").await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "0A000");
    assert_eq!(error.routine(), Some("RevalidateCachedPlan"));
}
