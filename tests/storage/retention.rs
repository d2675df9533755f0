//! History expires by each database's own setting, and a deletion frees all of its space.

use std::time::Duration;

use futures::TryStreamExt;
use serde_json::json;

use super::*;

#[tokio::test]
async fn a_stopped_database_drops_its_history_and_then_costs_nothing() {
    let (cluster, shop, client) = start_shop(&[], json!({})).await;
    assert_eq!(
        cluster.get_database("shop").await["retention_ms"],
        86_400_000
    );
    insert_items(&client, 500).await;
    let first_lsn = get_commit_lsn(&cluster, "shop").await.to_string();
    drop(client);
    for _ in 0..7 {
        let sql = "UPDATE items SET payload = randomblob(1000)";
        cluster
            .connect(&shop)
            .await
            .batch_execute(sql)
            .await
            .unwrap();
        stop_database(&cluster, "shop").await;
    }
    let directory = get_object_directory(&cluster, "shop").await;
    assert!(measure_directory(&directory) > 4_000_000);
    create_with_cli(&cluster, &["branch", "shop", "early", "--lsn", &first_lsn]).await;
    delete_database(&cluster, "early").await;

    let output = cluster
        .run_cli(&["db", "update", "shop", "--retention", "1s"])
        .await;
    assert!(output.status.success(), "{}", get_stderr(&output));
    wait_until("the history is deleted", async || {
        measure_directory(&directory) < 1_700_000
    })
    .await;
    let output = cluster
        .run_cli(&["db", "branch", "shop", "early", "--lsn", &first_lsn])
        .await;
    assert_refusal(&output, "before the oldest retained LSN");
    assert_eq!(cluster.get_database("shop").await["state"], "stopped");

    // A database that is still scheduled writes an index every second.
    let get_usage = async || cluster.get("/v1/store-usage").await.expect_status(200);
    wait_until("the object store is left alone", async || {
        let usage = get_usage().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        usage == get_usage().await
    })
    .await;
    assert_eq!(count_stored_items(&cluster, &shop).await, 500);
}

#[tokio::test]
async fn a_transaction_that_moves_keeps_its_snapshot_past_the_retention_period() {
    check_collection_during_query("SELECT 1", 1).await;
}

#[tokio::test]
async fn history_expires_up_to_the_snapshot_of_a_late_read() {
    let sql = "SELECT zeroblob(10000) FROM generate_series(1, 5000)";
    check_collection_during_query(sql, 5000).await;
}

/// A transaction starts `sql` before two handoffs, and reads its rows after a collection.
async fn check_collection_during_query(sql: &str, expected_row_count: usize) {
    let (cluster, shop, client) = start_shop(&[], json!({})).await;
    // A branch makes the page server upload a layer, which is the unit of expiry.
    let write_layer = async || {
        insert_items(&client, 10).await;
        create_with_cli(&cluster, &["branch", "shop", "upload"]).await;
        delete_database(&cluster, "upload").await;
        get_commit_lsn(&cluster, "shop").await
    };
    let is_retained = async |lsn| {
        let path = format!("/v1/databases/shop/snapshot?lsn={lsn}");
        cluster.get(&path).await.status != 410
    };
    let (earlier_lsn, snapshot_lsn) = (write_layer().await, write_layer().await);
    let (reader, count) = (cluster.connect(&shop).await, "SELECT count(*) FROM items");
    reader
        .batch_execute(&format!("BEGIN; {count}"))
        .await
        .unwrap();
    let rows = reader.query_typed_raw::<i64, _>(sql, []).await.unwrap();
    for _ in 0..2 {
        write_layer().await;
        cluster.move_writer("shop").await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster
        .patch("/v1/databases/shop", json!({"retention_ms": 1000}))
        .await
        .expect_status(200);
    wait_until("older states expire", async || {
        !is_retained(earlier_lsn).await
    })
    .await;
    assert!(is_retained(snapshot_lsn).await);
    let rows: Vec<_> = rows.try_collect().await.unwrap();
    assert_eq!(rows.len(), expected_row_count);
    assert_eq!(query_integer(&reader, count).await.unwrap(), 20);
    reader.batch_execute("COMMIT").await.unwrap();
    wait_until("the snapshot expires", async || {
        !is_retained(snapshot_lsn).await
    })
    .await;
}

#[tokio::test]
async fn a_retention_period_out_of_range_is_refused() {
    let (cluster, ..) = start_shop(&[], json!({})).await;
    for retention_ms in [0, 999, u64::MAX] {
        let response = cluster.patch("/v1/databases/shop", json!({"retention_ms": retention_ms}));
        response.await.expect_status(400);
        let request = json!({"name": "new", "retention_ms": retention_ms});
        cluster
            .post("/v1/databases", request)
            .await
            .expect_status(400);
    }
}

#[tokio::test]
async fn a_deletion_removes_staged_files_and_the_object_of_a_running_merge() {
    let (cluster, shop, client) = start_shop(&[], json!({})).await;
    drop(client);
    stop_database(&cluster, "shop").await;
    let directory = get_object_directory(&cluster, "shop").await;
    std::fs::write(
        directory.join("layers/999999-1-0000000000000001#1"),
        "staged",
    )
    .unwrap();
    // The last of these uploads starts a merge, which the deletion follows at once.
    for _ in 0..3 {
        stop_database(&cluster, "shop").await;
        insert_items(&cluster.connect(&shop).await, 6000).await;
    }
    delete_database(&cluster, "shop").await;
    wait_for_empty_store(&cluster).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(count_stored_databases(&cluster), 0);
}

#[tokio::test]
async fn a_former_uploader_that_was_paused_deletes_what_it_wrote_after_the_deletion() {
    let (cluster, _, client) = start_shop(&["--page-servers", "3"], json!({})).await;
    let get_page_servers = async || cluster.get_database("shop").await["page_servers"].clone();
    let directory = get_object_directory(&cluster, "shop").await.join("layers");
    let uploader = get_page_servers().await[0].clone();
    cluster.pause_node(uploader.as_str().unwrap());
    let is_replaced = async || !(get_page_servers().await.as_array().unwrap()).contains(&uploader);
    wait_until("the uploader is replaced", is_replaced).await;
    drop(client);
    delete_database(&cluster, "shop").await;
    wait_for_empty_store(&cluster).await;

    // It stands for a write that the pause interrupted.
    let write_layer = async || {
        let path = directory.join("1-1-0000000000000001");
        let result =
            std::fs::create_dir_all(&directory).and_then(|()| std::fs::write(path, "late"));
        result.is_ok()
    };
    wait_until("no deletion interferes", write_layer).await;
    cluster.resume_node(uploader.as_str().unwrap());
    wait_for_empty_store(&cluster).await;
}

#[tokio::test]
async fn a_time_before_an_outage_longer_than_the_retention_period_is_still_available() {
    const RETENTION_MS: u64 = 30_000;
    let arguments = ["--controllers", "1", "--no-restart"];
    let (cluster, _, client) = start_shop(&arguments, json!({"retention_ms": RETENTION_MS})).await;
    drop(client);
    stop_database(&cluster, "shop").await;
    let timestamp_us = tenure_node::get_unix_time_us();
    cluster.kill_node("controller-1").await;
    tokio::time::sleep(Duration::from_millis(RETENTION_MS)).await;
    cluster.start_node("controller-1");
    cluster.wait_for_node_state("page-server-1", "up").await;
    let path = format!("/v1/databases/shop/snapshot?timestamp_us={timestamp_us}");
    cluster.get(&path).await.expect_status(200);
}

#[tokio::test]
async fn expired_load_takes_little_more_than_its_database() {
    let (cluster, shop, client) = start_shop(&[], json!({})).await;
    drop(client);
    let directory = get_object_directory(&cluster, "shop").await;
    for (is_stopped, expected_count) in [(true, 4000), (false, 8000)] {
        let set_retention = async |period| {
            let output = cluster
                .run_cli(&["db", "update", "shop", "--retention", period])
                .await;
            assert!(output.status.success(), "{}", get_stderr(&output));
        };
        set_retention("1d").await;
        let writer = cluster.connect(&shop).await;
        insert_items(&writer, 4000).await;
        writer
            .batch_execute("UPDATE items SET payload = randomblob(1000)")
            .await
            .unwrap();
        let sql = "SELECT page_count::bigint * 4096 FROM pragma_page_count()";
        let max_size = query_integer(&writer, sql).await.unwrap() as u64 * 3 / 2;
        drop(writer);
        stop_database(&cluster, "shop").await;
        assert!(measure_directory(&directory) > max_size);
        let client = match is_stopped {
            true => None,
            false => Some(cluster.connect(&shop).await),
        };
        set_retention("1s").await;
        wait_until("the store has shrunk", async || {
            measure_directory(&directory) <= max_size
        })
        .await;
        drop(client);
        assert_eq!(count_stored_items(&cluster, &shop).await, expected_count);
    }
}
