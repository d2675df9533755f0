//! Results that differ from PostgreSQL 15. `docs/known-issues.md` lists them.
//! Each test asserts the correct result, and `should_panic` names the current one.

use serde_json::json;
// Links SQLite for `rusqlite`.
use tenure_engine as _;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{TestCluster, TestDatabase};

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, v int);
    INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (4, 4);
    CREATE TABLE calls (id serial PRIMARY KEY, argument int)";

/// Starts a cluster, and runs `SCHEMA` and then `script` in its database `shop`.
async fn start_with_script(script: &str) -> (TestCluster, TestDatabase, Client) {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SCHEMA).await.unwrap();
    client.batch_execute(script).await.unwrap();
    (cluster, database, client)
}

/// Asserts that the first value of `query`, or its SQLSTATE if it fails, equals `expected`.
async fn assert_result(client: &Client, query: &str, expected: &str) {
    let result = client.simple_query(query).await;
    let actual = match &result {
        Ok(messages) => messages.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        }),
        Err(error) => error.code().map(|state| state.code()),
    };
    let actual = actual.unwrap();
    assert_eq!(actual, expected, "the result is [{actual}]");
}

async fn assert_result_after_script(script: &str, query: &str, expected: &str) {
    let (_cluster, _, client) = start_with_script(script).await;
    assert_result(&client, query, expected).await;
}

#[tokio::test]
#[should_panic(expected = "a stored function cannot run in this context")]
async fn known_issue_import_converts_a_table_whose_check_calls_a_stored_function() {
    let script = "
        CREATE FUNCTION is_positive(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
        ALTER TABLE t ADD CHECK (is_positive(v));
        CREATE TABLE events (created timestamp)";
    let (cluster, _, _client) = start_with_script(script).await;
    let path = cluster.get_data_path().join("export.db");
    let path = path.to_str().unwrap();
    let output = cluster.run_cli(&["db", "export", "shop", path]).await;
    assert!(output.status.success(), "the export failed");
    rusqlite::Connection::open(path)
        .unwrap()
        .execute_batch("INSERT INTO events VALUES ('2024-05-06')")
        .unwrap();
    let output = cluster.run_cli(&["db", "import", "copy", path]).await;
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}
