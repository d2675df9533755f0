//! Stock clients work, and what they write is durable.

use rustix::process::Signal;
use tokio::process::Command;

use crate::support::{get_sqlstate, run_client};
use crate::{count_items, insert_item, start_default_shop};

#[tokio::test]
async fn psql_and_pgbench_work() {
    let (cluster, database) = start_default_shop().await;
    let script_path = cluster.get_data_path().join("script.sql");
    let script = "\\set n random(1, 1000)\nBEGIN;\nINSERT INTO items (tag) VALUES (:n);\nSELECT tag FROM items WHERE id = :n;\nEND;\n";
    std::fs::write(&script_path, script).unwrap();
    for mode in ["simple", "extended", "prepared"] {
        let arguments = ["-n", "-c", "4", "-t", "25", "-M", mode, "-f"];
        let report = run_client(
            Command::new("pgbench")
                .args(arguments)
                .arg(&script_path)
                .arg(&database.uri),
        )
        .await;
        // pgbench exits with 0 after a serialization failure, which would look like a lost commit.
        assert!(report.contains("processed: 100/100"), "{report}");
    }
    let query = "SELECT count(*), count(DISTINCT id) FROM items";
    assert_eq!(
        run_client(Command::new("psql").args(["-XAtc", query, &database.uri])).await,
        "300|300\n"
    );
}

#[tokio::test]
async fn tokio_postgres_round_trips_each_type_and_rolls_back() {
    let (cluster, database) = start_default_shop().await;
    let mut client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE kinds (i BIGINT UNIQUE, r FLOAT8, t TEXT, b BLOB, f BOOLEAN)")
        .await
        .unwrap();
    let expected = (i64::MIN, 0.1f64, "naïve".to_owned(), vec![0u8, 255], true);
    let insert = "INSERT INTO kinds VALUES ($1, $2, $3, $4, $5)";
    let parameters: [&(dyn tokio_postgres::types::ToSql + Sync); 5] = [
        &expected.0,
        &expected.1,
        &expected.2,
        &expected.3,
        &expected.4,
    ];
    assert_eq!(client.execute(insert, &parameters).await.unwrap(), 1);
    assert_eq!(
        get_sqlstate(&client.execute(insert, &parameters).await),
        Some("23505")
    );

    let transaction = client.transaction().await.unwrap();
    assert_eq!(
        transaction.execute("DELETE FROM kinds", &[]).await.unwrap(),
        1
    );
    transaction.rollback().await.unwrap();
    let row = client
        .query_one("SELECT * FROM kinds WHERE i = $1", &[&expected.0])
        .await
        .unwrap();
    assert_eq!(
        (row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)),
        expected
    );
}

#[tokio::test]
async fn data_survives_a_stop_a_restart_and_killing_every_process() {
    let (mut cluster, database) = start_default_shop().await;
    insert_item(&cluster.connect(&database).await, "before the stop")
        .await
        .unwrap();
    cluster.stop_writer("shop").await;

    for (signal, expected_count) in [(Signal::KILL, 2), (Signal::TERM, 3)] {
        let client = cluster.connect(&database).await;
        insert_item(&client, "before the restart").await.unwrap();
        if signal == Signal::KILL {
            for node in &cluster.manifest.nodes {
                cluster.pause_node(&node.id);
            }
            for node in &cluster.manifest.nodes {
                cluster.kill_node(&node.id).await;
            }
        }
        cluster.stop(signal).await;
        cluster.start_again().await;
        assert_eq!(
            count_items(&cluster.connect(&database).await).await,
            expected_count
        );
    }
}
