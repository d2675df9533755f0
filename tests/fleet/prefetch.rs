use std::cell::Cell;

use futures::future::join_all;
use rustix::process::Signal;
use serde_json::json;

use crate::fetch_counter;
use crate::support::{TestCluster, query_integer, wait_until};

const ROW_COUNT: i64 = 1000;
const PREFETCHED_PAGES: &str = "tenure_compute_prefetched_pages_total";

#[tokio::test]
async fn only_misses_among_concurrent_requests_make_a_new_writer_prefetch() {
    let cluster = TestCluster::start(&["--no-restart", "--compute", "small=2"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    let script = format!(
        "CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB); \
         WITH RECURSIVE ids(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM ids WHERE n < {ROW_COUNT}) \
         INSERT INTO files SELECT n, zeroblob(2500 + n) FROM ids"
    );
    client.batch_execute(&script).await.unwrap();
    let lost_node = cluster.get_writer_node("shop").await;
    cluster.kill_node(&lost_node).await;
    let is_replaced = async || {
        let status = cluster.get_database("shop").await;
        status["state"] == "running" && status["node"] != *lost_node
    };
    wait_until("the writer is replaced", is_replaced).await;
    let node = cluster.get_writer_node("shop").await;
    let get_prefetched_count = async || fetch_counter(&cluster, &node, PREFETCHED_PAGES).await;
    let check_row = async |id| {
        let sql = format!("SELECT length(body) FROM files WHERE id = {id}");
        assert_eq!(query_integer(&client, &sql).await.unwrap(), 2500 + id);
    };

    // Each row fills a page. Descending order keeps the engine from reading ahead.
    let next_id = &Cell::new(ROW_COUNT);
    let miss_page = async || check_row(next_id.replace(next_id.get() - 1)).await;
    for _ in 0..50 {
        miss_page().await;
    }
    assert_eq!(get_prefetched_count().await, 0);

    let lock_holder = cluster.connect(&database).await;
    let script = "BEGIN IMMEDIATE; CREATE TABLE notes (body TEXT)";
    lock_holder.batch_execute(script).await.unwrap();
    let write_row = async |_| {
        let client = cluster.connect(&database).await;
        let sql = "INSERT INTO files (body) VALUES (NULL)";
        client.batch_execute(sql).await.unwrap();
    };
    let miss_until_prefetch = async {
        wait_until("a batch of pages is prefetched", async || {
            miss_page().await;
            get_prefetched_count().await >= 128
        })
        .await;
        lock_holder.batch_execute("ROLLBACK").await.unwrap();
    };
    tokio::join!(join_all((0..3).map(write_row)), miss_until_prefetch);
    for id in (1..=ROW_COUNT).step_by(7) {
        check_row(id).await;
    }
}

#[tokio::test]
async fn a_busy_database_loads_in_bulk_on_both_page_servers() {
    let arguments = [
        "--no-restart",
        "--compute",
        "small=1",
        "--store-delay-ms",
        "5",
    ];
    let mut cluster = TestCluster::start(&arguments).await;
    let database = cluster.create_database("shop", json!({})).await;
    let script = format!(
        "CREATE TABLE files (id INTEGER PRIMARY KEY, body TEXT); \
         INSERT INTO files SELECT n, repeat(md5(n::text), 100) FROM generate_series(1, {ROW_COUNT}) n"
    );
    (cluster
        .connect(&database)
        .await
        .batch_execute(&script)
        .await)
        .unwrap();
    let is_stopped = async || {
        cluster
            .run_cli(&["db", "stop", "shop"])
            .await
            .status
            .success()
    };
    wait_until("the database has stopped", is_stopped).await;
    cluster.stop(Signal::TERM).await;
    cluster.start_again().await;

    let client = cluster.connect(&database).await;
    let check_rows = async |ids: std::ops::Range<i64>| {
        for id in ids.map(|it| it * 389 % ROW_COUNT + 1) {
            let sql = format!("SELECT length(body) FROM files WHERE id = {id}");
            assert_eq!(query_integer(&client, &sql).await.unwrap(), 3200);
        }
    };
    check_rows(0..100).await;
    for node in ["page-server-1", "page-server-2"] {
        let get_size =
            async || fetch_counter(&cluster, node, "tenure_page_server_warmed_bytes_total").await;
        wait_until("the page server has loaded the layers", async || {
            get_size().await >= ROW_COUNT * 3200
        })
        .await;
    }
    check_rows(100..ROW_COUNT).await;
}
