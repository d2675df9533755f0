//! Writers, page servers and logs move between zones and to new nodes, while clients commit.

use serde_json::json;

use crate::support::{TestCluster, query_integer, wait_until};
use crate::{check_load, get_node_status, start_load};

const ARGUMENTS: [&str; 5] = ["--no-restart", "--zones", "3", "--compute", "small=3"];
/// Each row fills a page.
const ROW_COUNT: i64 = 500;

#[tokio::test]
async fn writer_and_page_server_follow_a_client_to_another_zone() {
    let cluster = TestCluster::start(&ARGUMENTS).await;
    let database = cluster
        .create_database("shop", json!({"idle_timeout_ms": 100}))
        .await;
    let script = format!(
        "CREATE TABLE notes (text TEXT); CREATE TABLE counter (value BIGINT); INSERT INTO counter VALUES (0);
         INSERT INTO notes SELECT repeat('x', 3000) FROM generate_series(1, {ROW_COUNT})"
    );
    let client = cluster.try_connect(&database, 0).await.unwrap();
    client.batch_execute(&script).await.unwrap();
    drop(client);
    cluster.wait_for_database_state("shop", "stopped").await;
    let lease = cluster.try_connect(&database, 0).await.unwrap();
    assert_eq!(cluster.get_writer_node("shop").await, "compute-small-1");

    let client = cluster.try_connect(&database, 2).await.unwrap();
    let expected_value = std::cell::Cell::new(0);
    let increment_counter = async || {
        for _ in 0..20 {
            expected_value.update(|value| value + 1);
            let sql = "UPDATE counter SET value = value + 1 RETURNING value";
            assert_eq!(
                query_integer(&client, sql).await.unwrap(),
                expected_value.get()
            );
        }
    };
    wait_until("the writer is in the client's zone", async || {
        increment_counter().await;
        cluster.get_writer_node("shop").await == "compute-small-3"
    })
    .await;
    assert_eq!(
        cluster.get_database("shop").await["page_servers"][0],
        "page-server-1"
    );
    let row_count = query_integer(&client, "SELECT count(*) FROM notes").await;
    assert_eq!(row_count.unwrap(), ROW_COUNT);
    wait_until("the page server is in the client's zone", async || {
        increment_counter().await;
        cluster.get_database("shop").await["page_servers"][0] == "page-server-3"
    })
    .await;

    // The stop needs the new uploader, and the wake reads what it has uploaded.
    cluster.kill_node("page-server-1").await;
    increment_counter().await;
    drop((client, lease));
    cluster.wait_for_database_state("shop", "stopped").await;
    let value = query_integer(
        &cluster.connect(&database).await,
        "SELECT value FROM counter",
    )
    .await;
    assert_eq!(value.unwrap(), expected_value.get());
}

#[tokio::test]
async fn added_acceptor_takes_running_logs_and_then_replaces_the_other_of_its_zone() {
    let cluster = TestCluster::start(&ARGUMENTS).await;
    for index in 0..100 {
        cluster
            .create_database(&format!("stopped_{index}"), json!({}))
            .await;
    }
    let load = start_load(&cluster, 20).await;
    cluster.start_duplicate("acceptor-1", "added", |argv| {
        let index = argv.iter().position(|it| it == "--node-id").unwrap();
        argv[index + 1] = "added".to_owned();
    });
    cluster.wait_for_node_state("added", "up").await;
    wait_until("the added acceptor has a third of the logs", async || {
        get_node_status(&cluster, "added").await["database_count"].as_u64() >= Some(39)
    })
    .await;
    cluster.kill_node("acceptor-1").await;
    crate::wait_for_node_count(&cluster, "acceptor-1", "database_count", 0).await;
    cluster.kill_node("acceptor-2").await;
    check_load(load).await;
}
