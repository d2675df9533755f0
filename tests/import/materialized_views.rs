//! Materialized views in an import, a handoff, a branch, an export and a dump.

use tokio::process::Command;

use crate::command::{Fixture, NAME};
use crate::support::{PostgresVersion, TestCluster, get_sqlstate, run_client};
use crate::{connect_to, query_lines};

/// The names sort against the order in which the views must be refreshed.
const SCHEMA: &str = "CREATE SCHEMA s; CREATE TABLE t (id int PRIMARY KEY, n numeric(5, 1)); INSERT INTO t VALUES (1, 2), (2, 3);
    CREATE MATERIALIZED VIEW s.z AS SELECT id, n * 2 AS doubled FROM t; CREATE UNIQUE INDEX ON s.z (id);
    CREATE VIEW s.y AS SELECT * FROM s.z WHERE id > 0;
    CREATE MATERIALIZED VIEW a (total) AS SELECT sum(doubled) FROM s.y;
    COMMENT ON MATERIALIZED VIEW a IS 'a sum'; UPDATE t SET n = 4";
const QUERY: &str = "SELECT sum, obj_description('a'::regclass, 'pg_class') FROM a";
const REFRESH: &str = "REFRESH MATERIALIZED VIEW CONCURRENTLY s.z; REFRESH MATERIALIZED VIEW a";

async fn check_copy(uri: &str, expected: &str) {
    let client = connect_to(uri).await;
    assert_eq!(query_lines(&client, QUERY).await, [expected]);
    assert_eq!(
        get_sqlstate(&client.batch_execute("TABLE empty").await),
        Some("55000")
    );
    assert_eq!(
        get_sqlstate(&client.batch_execute("DELETE FROM a").await),
        Some("42809")
    );
    client
        .batch_execute(&format!("UPDATE t SET n = 0; {REFRESH}"))
        .await
        .unwrap();
    assert_eq!(query_lines(&client, QUERY).await, ["0.0|a sum"]);
}

#[tokio::test]
async fn materialized_views_outlast_each_kind_of_copy() {
    let fixture = Fixture::start(PostgresVersion::V18, SCHEMA).await;
    fixture.start_import(&[]).expect_success().await;
    fixture.assert_equal().await;
    let (cluster, client) = (&fixture.cluster, fixture.connect_to_target().await);
    let changes = "ALTER MATERIALIZED VIEW a RENAME total TO sum; CREATE MATERIALIZED VIEW empty AS TABLE a WITH NO DATA; UPDATE t SET n = 5";
    client.batch_execute(changes).await.unwrap();
    client
        .batch_execute(&format!("BEGIN; {REFRESH}"))
        .await
        .unwrap();
    cluster.move_writer(NAME).await;
    client
        .batch_execute("COMMIT; UPDATE t SET n = 6")
        .await
        .unwrap();

    let run_cli =
        async |arguments: &[&str]| run_client(&mut cluster.create_command(arguments).into()).await;
    let [file, dump] =
        ["file", "dump"].map(|name| cluster.get_data_path().join(name).display().to_string());
    run_cli(&["db", "branch", NAME, "branch"]).await;
    run_cli(&["db", "export", NAME, &file]).await;
    run_cli(&["db", "import", "file", &file]).await;
    for name in ["branch", "file"] {
        check_copy(run_cli(&["db", "url", name]).await.trim(), "20.0|a sum").await;
    }

    let run_program = async |program: &str, arguments: &[&str]| {
        run_client(Command::new(PostgresVersion::V18.find_program(program)).args(arguments)).await
    };
    run_program(
        "pg_dump",
        &[
            "-Fd",
            "--jobs=2",
            "--file",
            &dump,
            &fixture.get_target_uri().await,
        ],
    )
    .await;
    fixture
        .source
        .batch_execute("DROP SCHEMA s CASCADE; DROP TABLE t")
        .await
        .unwrap();
    for uri in [
        &fixture.source_uri,
        &cluster
            .create_database("restored", serde_json::json!({}))
            .await
            .uri,
    ] {
        run_program(
            "pg_restore",
            &[
                "--exit-on-error",
                "--no-owner",
                "--jobs=2",
                "--dbname",
                uri,
                &dump,
            ],
        )
        .await;
        check_copy(uri, "24.0|a sum").await;
    }
}

#[tokio::test]
async fn concurrent_refreshes_repeat_no_row_and_miss_no_commit() {
    let cluster = TestCluster::start(&[]).await;
    let database = cluster
        .create_database(
            NAME,
            serde_json::json!({ "default_isolation": "read_committed" }),
        )
        .await;
    let schema = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW m AS TABLE t;
        CREATE FUNCTION refresh() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN REFRESH MATERIALIZED VIEW m; RETURN NULL; END';
        CREATE TRIGGER refresh AFTER INSERT ON t EXECUTE FUNCTION refresh()";
    let client = cluster.connect(&database).await;
    client.batch_execute(schema).await.unwrap();
    let run_session = async |index: usize| {
        let client = cluster.connect(&database).await;
        for number in index * 25..(index + 1) * 25 {
            client
                .batch_execute(&format!("INSERT INTO t VALUES ({number})"))
                .await
                .unwrap();
            let query = format!("SELECT count(*) FROM m WHERE n = {number}");
            assert_eq!(query_lines(&client, &query).await, ["1"]);
            client
                .batch_execute("REFRESH MATERIALIZED VIEW m")
                .await
                .unwrap();
        }
    };
    tokio::join!(
        futures::future::join_all((0..4).map(run_session)),
        cluster.move_writer(NAME)
    );
    assert_eq!(
        query_lines(&client, "SELECT count(*), count(DISTINCT n) FROM m").await,
        ["100|100"]
    );
}
