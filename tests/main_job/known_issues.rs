//! Wrong results that need a whole session. `docs/known-issues.md` lists them.

use serde_json::json;

use crate::support::{TestCluster, query_integer};

async fn query_after_script(script: &str, query: &str) -> i64 {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let session = cluster.connect(&database).await;
    for sql in script.split(';') {
        session.batch_execute(sql).await.unwrap();
    }
    query_integer(&session, query).await.unwrap()
}

#[tokio::test]
#[should_panic(expected = "the view names another table")]
async fn known_issue_regclass_in_a_view_keeps_its_table() {
    let script =
        "CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE a.t (n int); CREATE TABLE b.t (n int);
        SET search_path = a; CREATE VIEW v AS SELECT 't'::regclass::oid AS id; SET search_path = b";
    let query = "SELECT count(*) FROM a.v WHERE id = 'a.t'::regclass::oid";
    assert_eq!(
        query_after_script(script, query).await,
        1,
        "the view names another table"
    );
}

#[tokio::test]
#[should_panic(expected = "setval did not run")]
async fn known_issue_setval_in_an_unused_column_runs() {
    let script = "CREATE TABLE t (id serial PRIMARY KEY); SELECT count(*) FROM (SELECT setval('t_id_seq', 250)) x";
    assert_eq!(
        query_after_script(script, "SELECT nextval('t_id_seq')").await,
        251,
        "setval did not run"
    );
}
