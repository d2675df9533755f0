//! A restore needs no intact fence list of an earlier one.

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::start_cluster;
use crate::support::{query_integer, wait_for_value};

#[tokio::test]
async fn corrupt_fence_list_fails_no_restore() {
    let cluster = start_cluster(&[]).await;
    let mut uploaded = Ledger::create(&cluster, "uploaded").await;
    uploaded.stop(&cluster).await;
    let listed = cluster.create_database("listed", json!({})).await;
    let connect = || {
        wait_for_value("a session opens", async || {
            cluster.try_connect(&listed, 0).await.ok()
        })
    };
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    let epoch = restore_backup(&cluster, ACCEPTORS).await["epoch"].clone();
    let sql = "CREATE TABLE items AS SELECT 7 AS id";
    connect().await.batch_execute(sql).await.unwrap();

    let path = get_store_path(&cluster).join(format!("fences/{epoch}"));
    assert!(path.exists());
    std::fs::write(path, "corrupt").unwrap();
    wipe_nodes(&cluster, "controller").await;
    wipe_nodes(&cluster, "page-server").await;
    restore_backup(&cluster, ACCEPTORS).await;
    uploaded.assert_complete(&cluster).await;
    let id = query_integer(&connect().await, "SELECT id FROM items").await;
    assert_eq!(id.unwrap(), 7);
}
