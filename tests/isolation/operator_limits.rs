//! The limits that an operator sets on a database hold for every session, also after a handoff.

use serde_json::{Value, json};
use tokio_postgres::{Client, NoTls};

use crate::support::{TestCluster, TestDatabase, get_sqlstate, query_integer};

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";

async fn start_with_database(settings: Value) -> (TestCluster, TestDatabase) {
    let cluster =
        TestCluster::start(&["--controllers", "1", "--compute", "small=2", "--no-restart"]).await;
    let database = cluster.create_database("shop", settings).await;
    (cluster, database)
}

async fn update_settings(cluster: &TestCluster, settings: Value) {
    (cluster.patch("/v1/databases/shop", settings).await).expect_status(200);
}

async fn assert_fails(session: &Client, sql: &str, expected: &str) {
    let result = session.batch_execute(sql).await;
    assert_eq!(get_sqlstate(&result), Some(expected), "{sql}: {result:?}");
    session.batch_execute("ROLLBACK").await.unwrap();
}

async fn assert_setting(session: &Client, name: &str, expected: &str) {
    for sql in [
        format!("SHOW {name}"),
        format!("SELECT current_setting('{name}') FROM (SELECT 1) t"),
    ] {
        let rows = session.query_typed(&sql, &[]).await.unwrap();
        assert_eq!(rows[0].get::<_, &str>(0), expected, "{sql}");
    }
}

fn build_insert(row_count: usize) -> String {
    format!("INSERT INTO items (body) SELECT randomblob(900) FROM generate_series(1, {row_count})")
}

#[tokio::test]
async fn full_database_refuses_growth_and_can_shrink() {
    const MAX_SIZE_BYTES: i64 = 1 << 20;
    let (cluster, database) = start_with_database(json!({"max_size_bytes": MAX_SIZE_BYTES})).await;
    let session = cluster.connect(&database).await;
    let schema = "CREATE TABLE items (id serial PRIMARY KEY, body bytea UNIQUE); CREATE TABLE other (id integer)";
    session.batch_execute(schema).await.unwrap();
    let mut row_count = 0;
    while session.batch_execute(&build_insert(1)).await.is_ok() {
        row_count += 1;
        assert!(row_count * 900 < MAX_SIZE_BYTES);
    }
    let size = query_integer(&session, "PRAGMA page_count").await.unwrap() * 4096;
    assert!(
        (MAX_SIZE_BYTES * 9 / 10..=MAX_SIZE_BYTES).contains(&size),
        "{size}"
    );

    cluster.restart_node("controller-1").await;
    cluster.move_writer("shop").await;
    let _ = session
        .batch_execute("PRAGMA max_page_count = 1000000")
        .await;
    for sql in [
        &build_insert(100),
        &build_insert(100_000),
        &format!("BEGIN; {}; COMMIT", build_insert(100)),
        "UPDATE items SET body = randomblob(2000)",
        "CREATE TABLE copies AS SELECT * FROM items",
        "CREATE INDEX items_by_body ON items (body, id)",
    ] {
        assert_fails(&session, sql, "53100").await;
    }
    let count_rows = || query_integer(&session, "SELECT count(*) FROM items");
    assert_eq!(count_rows().await.unwrap(), row_count);

    update_settings(&cluster, json!({"max_size_bytes": null})).await;
    session.batch_execute(&build_insert(2000)).await.unwrap();
    update_settings(&cluster, json!({"max_size_bytes": MAX_SIZE_BYTES})).await;
    for sql in [
        "DELETE FROM items WHERE id % 7 = 0",
        "DELETE FROM items WHERE id < 300",
        "DROP TABLE other",
        "VACUUM",
    ] {
        session.batch_execute(sql).await.unwrap();
        assert_fails(&session, &build_insert(100), "53100").await;
    }
    session.batch_execute("TRUNCATE items").await.unwrap();
    session.batch_execute(&build_insert(100)).await.unwrap();
    assert_eq!(count_rows().await.unwrap(), 100);
}

#[tokio::test]
async fn session_can_only_lower_the_statement_timeout() {
    let (cluster, database) = start_with_database(json!({})).await;
    let session = cluster.connect(&database).await;
    update_settings(&cluster, json!({"statement_timeout_ms": 1000})).await;
    for preparation in [
        "",
        "SET statement_timeout = 0",
        "SELECT set_config('statement_timeout', '1h', false)",
        "BEGIN; SET LOCAL statement_timeout = '1h'",
    ] {
        session.batch_execute(preparation).await.unwrap();
        assert_fails(&session, ENDLESS_QUERY, "57014").await;
        assert_setting(&session, "statement_timeout", "1s").await;
        cluster.move_writer("shop").await;
    }
    session
        .batch_execute("SET statement_timeout = 900")
        .await
        .unwrap();
    assert_setting(&session, "statement_timeout", "900ms").await;
    update_settings(&cluster, json!({"statement_timeout_ms": null})).await;
    session
        .batch_execute("RESET ALL; SELECT count(*) FROM sqlite_schema")
        .await
        .unwrap();
    assert_setting(&session, "statement_timeout", "0").await;
}

#[tokio::test]
async fn session_starts_with_the_idle_in_transaction_timeout_of_its_database() {
    const NAME: &str = "idle_in_transaction_session_timeout";
    let (cluster, database) =
        start_with_database(json!({"idle_in_transaction_timeout_ms": 200})).await;
    let (session, connection) = tokio_postgres::connect(&database.uri, NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    for (sql, expected) in [
        (format!("SET {NAME} = '1h'"), "1h"),
        (format!("RESET {NAME}"), "200ms"),
    ] {
        session.batch_execute(&sql).await.unwrap();
        assert_setting(&session, NAME, expected).await;
    }
    cluster.move_writer("shop").await;
    session
        .batch_execute("BEGIN; CREATE TABLE items (id integer)")
        .await
        .unwrap();
    assert_eq!(get_sqlstate(&connection.await.unwrap()), Some("25P03"));

    update_settings(&cluster, json!({"idle_in_transaction_timeout_ms": 0})).await;
    assert_setting(&cluster.connect(&database).await, NAME, "0").await;
}
