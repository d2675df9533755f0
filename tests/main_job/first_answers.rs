//! P6: a connecting client's first read ends with its rows or a refusal, unless it is long by itself.

use crate::support::{TestCluster, TestDatabase, get_sqlstate, query_integer};
use crate::{count_items, start_default_shop};

/// Returns a stopped database with 20 MB of items.
async fn start_cold_shop() -> (TestCluster, TestDatabase) {
    let (cluster, database) = start_default_shop().await;
    let fill = "INSERT INTO items (tag) SELECT repeat('x', 1000) FROM generate_series(1, 20000)";
    cluster
        .connect(&database)
        .await
        .batch_execute(fill)
        .await
        .unwrap();
    cluster.stop_writer("shop").await;
    (cluster, database)
}

#[tokio::test]
async fn first_read_is_refused_while_no_page_server_answers_and_its_retry_succeeds() {
    let (cluster, database) = start_cold_shop().await;
    let client = cluster.connect(&database).await;
    let page_servers = cluster.list_node_ids("page-server");
    page_servers.iter().for_each(|id| cluster.pause_node(id));
    let result = query_integer(&client, "SELECT count(tag) FROM items").await;
    assert_eq!(get_sqlstate(&result), Some("57P03"));
    page_servers.iter().for_each(|id| cluster.resume_node(id));
    assert_eq!(count_items(&client).await, 20_000);
}

#[tokio::test]
async fn first_read_that_is_long_by_itself_is_not_refused() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute("SELECT pg_sleep(16)").await.unwrap();
}

#[tokio::test]
async fn long_first_read_is_not_refused_for_the_miss_of_another_session() {
    let (cluster, database) = start_cold_shop().await;
    let (reader, sleeper) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    let page_servers = cluster.list_node_ids("page-server");
    page_servers.iter().for_each(|id| cluster.pause_node(id));
    let (read_result, sleep_result) = tokio::join!(
        query_integer(&reader, "SELECT count(tag) FROM items"),
        sleeper.batch_execute("SELECT pg_sleep(16)"),
    );
    assert_eq!(get_sqlstate(&read_result), Some("57P03"));
    sleep_result.unwrap();
}
