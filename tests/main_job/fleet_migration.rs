//! `tenure db migrate`.

use serde_json::{Value, json};

use crate::support::{TestCluster, query_integer, wait_until};
use crate::{count_items, start_default_shop};

/// Returns the counts of applied, already applied, failed and unattempted databases, and the first error.
async fn run_migration(cluster: &TestCluster, sql: &str) -> ([u64; 4], String) {
    let path = cluster.get_data_path().join("change.sql");
    std::fs::write(&path, sql).unwrap();
    let output = cluster
        .run_cli(&[
            "db",
            "migrate",
            path.to_str().unwrap(),
            "--prefix",
            "shop",
            "--json",
        ])
        .await;
    let Ok(report) = serde_json::from_slice::<Value>(&output.stdout) else {
        return ([0; 4], String::from_utf8(output.stderr).unwrap());
    };
    let get_count = |name: &str| report[name].as_u64().unwrap();
    let failure_count = report["failures"].as_array().unwrap().len() as u64;
    assert_eq!(output.status.success(), failure_count == 0);
    let counts = [
        get_count("applied_count"),
        get_count("already_applied_count"),
        failure_count,
        get_count("unattempted_count"),
    ];
    (
        counts,
        report["failures"][0]["error"]
            .as_str()
            .unwrap_or_default()
            .into(),
    )
}

async fn assert_migration(
    cluster: &TestCluster,
    sql: &str,
    expected_counts: [u64; 4],
    expected_error: &str,
) {
    let (counts, error) = run_migration(cluster, sql).await;
    assert!(
        counts == expected_counts && error.contains(expected_error),
        "{counts:?} {error}"
    );
}

#[tokio::test]
async fn a_migration_stops_at_its_canary_and_resumes_after_a_failure() {
    let cluster = TestCluster::start(&[]).await;
    let mut clients = Vec::new();
    for name in ["shop1", "shop2", "workshop"] {
        clients.push(
            cluster
                .connect(&cluster.create_database(name, json!({})).await)
                .await,
        );
    }
    cluster.create_database("shop3", json!({})).await;
    clients[1]
        .batch_execute("CREATE TABLE t (id int)")
        .await
        .unwrap();
    assert_migration(
        &cluster,
        "SELECT 1; COMMIT; SELECT 2",
        [0; 4],
        "one transaction",
    )
    .await;
    assert_migration(&cluster, "COPY t FROM STDIN", [0; 4], "use INSERT").await;
    assert_migration(
        &cluster,
        "CREATE TABLE t (id int); SELECT 1 / 0",
        [0, 0, 1, 2],
        "22012",
    )
    .await;

    let sql = "BEGIN;\nCREATE TABLE t\n(id int);\nINSERT INTO t VALUES (1); -- a row\nCOMMIT;\n";
    assert_migration(&cluster, sql, [2, 0, 1, 0], "42P07").await;
    clients[1].batch_execute("DROP TABLE t").await.unwrap();
    assert_migration(
        &cluster,
        &format!("\u{feff}{}", sql.replace('\n', "\r\n")),
        [1, 2, 0, 0],
        "",
    )
    .await;
    assert_migration(&cluster, "INSERT INTO t VALUES (2)", [0, 0, 1, 2], "--name").await;
    for (client, expected) in clients.iter().zip([Some(1), Some(1), None]) {
        assert_eq!(
            query_integer(client, "SELECT count(*) FROM t").await.ok(),
            expected
        );
    }
}

#[tokio::test]
async fn a_commit_with_an_unknown_outcome_is_not_repeated() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    // Only a staged commit has this failpoint.
    let failpoint = cluster.arm_failpoint("before-commit-record");
    let sql = "INSERT INTO items (tag) VALUES (repeat('x', 12000000))";
    let lose_reply = async {
        failpoint.wait_until_reached().await;
        cluster.pause_node("gateway-2");
        drop(failpoint);
        wait_until("the commit", async || count_items(&client).await == 1).await;
        cluster.kill_node("gateway-2").await;
    };
    let ((counts, error), ()) = tokio::join!(run_migration(&cluster, sql), lose_reply);
    assert_eq!(counts, [0, 1, 0, 0], "{error}");
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test]
async fn a_migration_behind_an_open_transaction_times_out() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("SET idle_in_transaction_session_timeout = 0; BEGIN; LOCK items")
        .await
        .unwrap();
    assert_migration(
        &cluster,
        "ALTER TABLE items ADD note text",
        [0, 0, 1, 0],
        "55P03",
    )
    .await;
}

#[tokio::test]
async fn a_migration_that_clears_every_table_keeps_the_records() {
    for command in ["DELETE FROM", "DROP TABLE"] {
        let (cluster, database) = start_default_shop().await;
        let client = cluster.connect(&database).await;
        let earlier = "INSERT INTO _tenure_migrations VALUES ('earlier', 'x', '2020-01-01Z')";
        assert_migration(&cluster, earlier, [1, 0, 0, 0], "").await;
        let rename = "UPDATE _tenure_migrations SET name = 'first' WHERE name <> 'earlier'";
        client.batch_execute(rename).await.unwrap();
        let sql = format!("DELETE FROM items; {command} _tenure_migrations");
        assert_migration(&cluster, &sql, [1, 0, 0, 0], "").await;
        let insert = client.batch_execute("INSERT INTO items DEFAULT VALUES");
        insert.await.unwrap();
        assert_migration(&cluster, &sql, [0, 1, 0, 0], "").await;
        assert_eq!(count_items(&client).await, 1);
        let count = "SELECT count(*) FROM _tenure_migrations WHERE applied_at < '2021-01-01Z'";
        assert_eq!(query_integer(&client, count).await.unwrap(), 1);
    }
}
