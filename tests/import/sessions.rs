//! What the sessions of `pg_dump` and of an import need: shared snapshots, `transaction_timeout` and `PRAGMA import_mode`.

use serde_json::json;
use tokio_postgres::Client;

use crate::query_lines;
use crate::support::{TestCluster, TestDatabase, get_sqlstate, wait_until};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

async fn start_database() -> (TestCluster, TestDatabase, Client) {
    let cluster = TestCluster::start(&[]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
    client.batch_execute(schema).await.unwrap();
    (cluster, database, client)
}

async fn expect_error(client: &Client, sql: &str, expected: &str) {
    assert_eq!(
        get_sqlstate(&client.batch_execute(sql).await),
        Some(expected),
        "{sql}"
    );
}

#[tokio::test]
async fn an_imported_snapshot_has_the_exporters_state_through_handoffs() {
    let (cluster, database, writer) = start_database().await;
    let (exporter, importer) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    exporter
        .batch_execute(&format!("{BEGIN}, READ ONLY"))
        .await
        .unwrap();
    let row = exporter
        .query_typed_one("SELECT pg_catalog.pg_export_snapshot()", &[])
        .await
        .unwrap();
    let import = format!(
        "SET TRANSACTION SNAPSHOT '{}'",
        row.get::<_, &str>("pg_export_snapshot")
    );
    for change in [
        "UPDATE t SET n = 1",
        "ALTER TABLE t ADD m int",
        "DROP TABLE t",
    ] {
        writer.batch_execute(change).await.unwrap();
        let start = format!("{BEGIN}; {import}; LOCK TABLE t IN ACCESS SHARE MODE NOWAIT");
        importer.batch_execute(&start).await.unwrap();
        assert_eq!(query_lines(&importer, "TABLE t").await, ["1|0"]);
        cluster.move_writer("shop").await;
        assert_eq!(query_lines(&importer, "TABLE t; COMMIT").await, ["1|0"]);
    }
    for (sql, expected) in [
        (format!("{BEGIN}; {import}; UPDATE t SET n = 2"), "25006"),
        (format!("{BEGIN}; SELECT 1; {import}"), "25001"),
        (
            format!("{BEGIN}; SET TRANSACTION SNAPSHOT '1-2-3'"),
            "42704",
        ),
        (
            format!("BEGIN ISOLATION LEVEL READ COMMITTED; {import}"),
            "0A000",
        ),
        ("BEGIN; SELECT pg_export_snapshot()".into(), "0A000"),
    ] {
        expect_error(&importer, &sql, expected).await;
        importer.batch_execute("ROLLBACK").await.unwrap();
    }
    importer
        .batch_execute(&format!("{BEGIN}; {import}"))
        .await
        .unwrap();
    exporter.batch_execute("COMMIT").await.unwrap();
    assert_eq!(query_lines(&importer, "TABLE t; COMMIT").await, ["1|0"]);
    expect_error(&importer, &format!("{BEGIN}; {import}"), "42704").await;
}

#[tokio::test]
async fn transaction_timeout_ends_the_session_and_its_transaction() {
    let (cluster, database, observer) = start_database().await;
    for sql in [
        "SELECT pg_sleep(600)",
        "BEGIN; UPDATE t SET n = 1; SELECT pg_sleep(600)",
        "BEGIN; SET transaction_timeout = '1h'; SELECT pg_sleep(600)",
    ] {
        let client = cluster.connect(&database).await;
        client
            .batch_execute("SET transaction_timeout = '1s'")
            .await
            .unwrap();
        expect_error(&client, sql, "25P04").await;
    }
    for sql in ["BEGIN", "BEGIN; UPDATE t SET n = 2"] {
        let client = cluster.connect(&database).await;
        let script = format!(
            "SET idle_in_transaction_session_timeout = 0; {sql}; SET transaction_timeout = 500"
        );
        client.batch_execute(&script).await.unwrap();
        wait_until("the idle session is closed", async || client.is_closed()).await;
    }
    assert_eq!(
        query_lines(&observer, "SELECT n FROM t FOR UPDATE").await,
        ["0"]
    );
}

#[tokio::test]
async fn transaction_timeout_applies_to_each_transaction_alone() {
    let (_cluster, _, client) = start_database().await;
    client
        .batch_execute("SET transaction_timeout = '3s'")
        .await
        .unwrap();
    client
        .batch_execute(&"BEGIN; SELECT pg_sleep(0.2); COMMIT;".repeat(16))
        .await
        .unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(3100)).await;
    let script = "BEGIN; SET LOCAL transaction_timeout = 0; SELECT pg_sleep(3.1); COMMIT";
    client.batch_execute(script).await.unwrap();
    assert_eq!(
        query_lines(&client, "SHOW transaction_timeout").await,
        ["3s"]
    );
}

#[tokio::test]
async fn only_import_mode_writes_during_an_import_and_it_fires_no_trigger() {
    let (cluster, database, other) = start_database().await;
    let schema = "CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); CREATE SEQUENCE s;
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
        CREATE FUNCTION write_row() RETURNS void LANGUAGE sql AS 'UPDATE t SET n = 5';
        CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON u FOR EACH ROW EXECUTE FUNCTION fail();
        CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON u EXECUTE FUNCTION fail();
        CREATE CONSTRAINT TRIGGER c AFTER INSERT ON u INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fail()";
    other.batch_execute(schema).await.unwrap();
    other.batch_execute("UPDATE t SET n = 1").await.unwrap();
    let importer = cluster.connect(&database).await;
    importer
        .batch_execute("PRAGMA import_mode = ON")
        .await
        .unwrap();
    importer
        .batch_execute(r#"CREATE TABLE "tenure import" (a int)"#)
        .await
        .unwrap();
    let _named_statement = importer.prepare("SELECT 1").await.unwrap();
    for _ in 0..2 {
        for sql in [
            "INSERT INTO u DEFAULT VALUES",
            "UPDATE u SET id = 7",
            "DELETE FROM u",
            "TRUNCATE u",
        ] {
            importer.batch_execute(sql).await.unwrap();
        }
        for sql in [
            "UPDATE t SET n = 1",
            "SELECT write_row()",
            "WITH d AS (DELETE FROM t RETURNING n) TABLE d",
            "SELECT nextval('s')",
            "TRUNCATE t",
            r#"DROP TABLE "tenure import""#,
        ] {
            expect_error(&other, sql, "25006").await;
        }
        assert_eq!(query_lines(&other, "TABLE t").await, ["1|1"]);
        cluster.move_writer("shop").await;
    }
    importer
        .batch_execute(r#"DROP TABLE "tenure import""#)
        .await
        .unwrap();
    other.batch_execute("UPDATE t SET n = 1").await.unwrap();
    expect_error(&other, "INSERT INTO u DEFAULT VALUES", "22012").await;
}
