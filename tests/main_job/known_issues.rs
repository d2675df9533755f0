//! Results that differ from PostgreSQL 15. `docs/known-issues.md` lists them.
//! Each test asserts the correct result, and `should_panic` names the current one.

use serde_json::json;
// Links SQLite for `rusqlite`.
use tenure_engine as _;
use tokio_postgres::Client;

use crate::support::{TestCluster, TestDatabase};

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, v int);
    INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (4, 4)";

/// Starts a cluster, and runs `SCHEMA` and then `script` in its database `shop`.
async fn start_with_script(script: &str) -> (TestCluster, TestDatabase, Client) {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SCHEMA).await.unwrap();
    client.batch_execute(script).await.unwrap();
    (cluster, database, client)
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
