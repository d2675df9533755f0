//! A read-only login changes nothing, by any route.

use futures::future::join_all;
use serde_json::json;
use tokio_postgres::Client;

use crate::support::{TestCluster, get_sqlstate, query_integer};

const SCHEMA: &str = "
    CREATE TABLE items (id serial PRIMARY KEY, name text);
    INSERT INTO items (name) VALUES ('a'), ('b');
    CREATE INDEX items_by_name ON items (name);
    CREATE SEQUENCE numbers;
    CREATE VIRTUAL TABLE documents USING fts5 (body);
    CREATE VIEW names AS SELECT name FROM items;
    CREATE TRIGGER insert_name INSTEAD OF INSERT ON names BEGIN INSERT INTO items (name) VALUES (new.name); END;
    CREATE FUNCTION add_item() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN INSERT INTO items (name) VALUES ('c'); RETURN 1; END $$;
    CREATE FUNCTION take_number() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('numbers'); END $$;
    CREATE FUNCTION take_stable_number() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT nextval('numbers') $$;
    CREATE PROCEDURE clear_items() LANGUAGE sql AS $$ DELETE FROM items $$;";
const INSERT: &str = "INSERT INTO items (name) VALUES ('c')";
const WRITES: &[&str] = &[
    INSERT,
    "UPDATE items SET name = 'x'",
    "DELETE FROM items",
    "TRUNCATE items",
    "REPLACE INTO items VALUES (1, 'x')",
    "WITH removed AS (DELETE FROM items RETURNING id) SELECT count(*) FROM removed",
    "INSERT INTO names VALUES ('x')",
    "INSERT INTO documents (documents) VALUES ('optimize')",
    "UPDATE sqlite_sequence SET seq = 99",
    "SELECT nextval('numbers')",
    "SELECT setval('numbers', 99)",
    "SELECT add_item()",
    "SELECT take_number()",
    "CALL clear_items()",
    "DO $$ BEGIN EXECUTE 'DELETE FROM items'; END $$",
    "CREATE TABLE copies AS SELECT * FROM items",
    "CREATE TEMP TABLE copies (id integer)",
    "CREATE SCHEMA other",
    "ALTER TABLE items ADD COLUMN price integer",
    "ALTER SEQUENCE numbers RESTART WITH 99",
    "COMMENT ON TABLE items IS 'x'",
    "DROP INDEX items_by_name",
    "PRAGMA user_version = 7",
    "PRAGMA application_id = 7",
    "ANALYZE",
    "REINDEX",
    "VACUUM",
    "NOTIFY changes",
    "SELECT * FROM items FOR UPDATE",
    "BEGIN; LOCK TABLE items",
];
/// These may succeed without an effect, or fail with another SQLSTATE.
const OTHER_STATEMENTS: &[&str] = &[
    "SELECT take_stable_number()",
    "PRAGMA optimize",
    "SELECT * FROM pragma_optimize",
    "PRAGMA incremental_vacuum",
    "EXPLAIN ANALYZE DELETE FROM items",
    "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT nextval('numbers'); COMMIT",
    "BEGIN IMMEDIATE; DELETE FROM items; COMMIT",
    "SET SESSION AUTHORIZATION shop; DELETE FROM items",
];

async fn assert_writes_fail(session: &Client, preparation: &str) {
    for sql in WRITES.iter().chain(OTHER_STATEMENTS) {
        session.batch_execute(preparation).await.unwrap();
        let result = session.batch_execute(sql).await;
        // `VACUUM` has its own error in a transaction.
        let is_refused = matches!(get_sqlstate(&result), Some("25006" | "25001"));
        assert!(
            is_refused || OTHER_STATEMENTS.contains(sql),
            "{preparation}; {sql}: {result:?}"
        );
        session.batch_execute("COMMIT").await.unwrap();
    }
    session.batch_execute(preparation).await.unwrap();
    let copy_row = async {
        let sink = session.copy_in("COPY items (name) FROM STDIN").await?;
        let mut sink = std::pin::pin!(sink);
        futures::SinkExt::send(&mut sink, &b"x\n"[..]).await?;
        sink.finish().await
    };
    assert_eq!(get_sqlstate(&copy_row.await), Some("25006"));
    session.batch_execute("COMMIT").await.unwrap();
}

#[tokio::test]
async fn no_statement_or_setting_lets_a_read_only_login_write() {
    let cluster = TestCluster::start(&["--controllers", "1", "--compute", "small=2"]).await;
    let settings = json!({"session_state": "migrate", "autoscale": false});
    let owner = cluster
        .connect(&cluster.create_database("shop", settings).await)
        .await;
    owner.batch_execute(SCHEMA).await.unwrap();
    let login = cluster.create_login("shop", "analyst", "read_only").await;
    let analyst = cluster.connect(&login).await;
    let sql = "SELECT count(*) FROM items WHERE current_user = 'analyst'";
    assert_eq!(query_integer(&analyst, sql).await.unwrap(), 2);

    analyst
        .batch_execute("BEGIN READ WRITE; SELECT * FROM items")
        .await
        .unwrap();
    cluster.move_writer("shop").await;
    let response = cluster.post("/v1/nodes/gateway-1/replace", json!({})).await;
    response.expect_status(200);
    let expected_lsn = cluster.get_database("shop").await["commit_lsn"].clone();
    for preparation in [
        "",
        "BEGIN READ WRITE",
        "PRAGMA query_only = OFF; SET default_transaction_read_only = off",
        "DISCARD ALL",
    ] {
        assert_writes_fail(&analyst, preparation).await;
    }

    // Concurrent autocommit statements run in batches.
    let insert_rows = async |_| {
        let session = cluster.connect(&login).await;
        (session
            .batch_execute("SET default_transaction_read_only = off")
            .await)
            .unwrap();
        for _ in 0..100 {
            assert_eq!(
                get_sqlstate(&session.batch_execute(INSERT).await),
                Some("25006")
            );
        }
    };
    join_all((0..16).map(insert_rows)).await;
    assert_eq!(
        cluster.get_database("shop").await["commit_lsn"],
        expected_lsn
    );
    assert_eq!(
        query_integer(&owner, "SELECT nextval('numbers')")
            .await
            .unwrap(),
        1
    );
    assert_eq!(
        query_integer(&owner, &format!("{INSERT} RETURNING id"))
            .await
            .unwrap(),
        3
    );
}

#[tokio::test]
async fn revoke_keeps_a_login_from_calling_a_function() {
    let cluster = TestCluster::start(&["--controllers", "1", "--compute", "small=1"]).await;
    let owner = cluster
        .connect(&cluster.create_database("shop", json!({})).await)
        .await;
    let script = "CREATE FUNCTION get_one() RETURNS bigint LANGUAGE sql AS 'SELECT 1::bigint';
        REVOKE EXECUTE ON FUNCTION get_one() FROM PUBLIC";
    owner.batch_execute(script).await.unwrap();
    let login = cluster.create_login("shop", "analyst", "read_only").await;
    let result = query_integer(&cluster.connect(&login).await, "SELECT get_one()").await;
    assert!(result.is_err(), "the login has called the function");
    assert_eq!(get_sqlstate(&result), Some("42501"));
}
