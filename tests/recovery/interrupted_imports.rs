//! A catalog restore after the page server of an import was killed.

use std::fs;

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::start_cluster;

#[tokio::test]
async fn restore_ignores_an_import_without_a_complete_object() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    let import = cluster.post("/v1/imports", json!({"name": "shop"})).await;
    let id = import.expect_status(201)["id"].to_string();
    cluster.kill_node("page-server-1").await;
    wipe_nodes(&cluster, "controller").await;
    // A directory store writes an object under its name and a numbered suffix, and then renames it.
    let directory = get_store_path(&cluster).join(id).join("layers");
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("0-1-00000000000000ab#1"), "partial").unwrap();
    cluster.start_node("page-server-1");
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}
