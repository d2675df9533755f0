//! A restore in place, its undo and an undeletion, also with faults at each step.

use std::cell::Cell;

use reqwest::Method;
use serde_json::{Value, json};
use tenure_node::get_unix_time_us;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_for_value, wait_until};

pub const RESTORE_PATH: &str = "/v1/databases/shop/restore";
pub const UNDELETE_PATH: &str = "/v1/databases/shop/undelete";

async fn get_lsn(cluster: &TestCluster) -> u64 {
    let snapshot = cluster.get("/v1/databases/shop/snapshot").await;
    snapshot.expect_status(200)["lsn"].as_u64().unwrap()
}

/// Returns `previous_lsn`.
pub async fn restore_position(cluster: &TestCluster, position: Value) -> u64 {
    let response = cluster
        .post(RESTORE_PATH, position)
        .await
        .expect_status(200);
    let previous_lsn = response["previous_lsn"].as_u64().unwrap();
    assert!(response["commit_lsn"].as_u64() > Some(previous_lsn));
    previous_lsn
}

/// Returns the ledger `shop` and its LSN before some later inserts, and the ledger after those.
pub async fn create_history(cluster: &TestCluster) -> (Ledger, u64, Ledger) {
    let earlier = Ledger::create(cluster, "shop").await;
    let (lsn, mut later) = (get_lsn(cluster).await, earlier.clone());
    later.insert_rows(&earlier.connect(cluster).await, 5).await;
    (earlier, lsn, later)
}

#[tokio::test]
async fn restore_keeps_the_logins_settings_and_earlier_states() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    let earlier = Ledger::create(&cluster, "shop").await;
    let (lsn, time_us) = (get_lsn(&cluster).await, get_unix_time_us());
    let (session, mut later) = (earlier.connect(&cluster).await, earlier.clone());
    later.insert_rows(&session, 5).await;
    later.database = cluster.create_login("shop", "app", "read_write").await;
    expect_success(&cluster, &["db", "update", "shop", "--max-sessions", "7"]).await;
    session
        .batch_execute("CREATE TEMP TABLE pin (x)")
        .await
        .unwrap();
    let handoff = cluster.request_handoff("shop", json!({})).await;
    cluster.wait_for_handoff_state(&handoff, "postponed").await;
    let before = wait_for_value("usage is recorded", async || {
        Some(cluster.get_database("shop").await).filter(|it| it["cpu_time_us"] != 0)
    })
    .await;

    let previous_lsn = restore_position(&cluster, json!({"timestamp_us": time_us})).await;
    assert_eq!(previous_lsn, before["commit_lsn"]);
    assert!(session.batch_execute("SELECT 1").await.is_err());
    let after = cluster.get_database("shop").await;
    assert_eq!(after["max_sessions"], 7);
    assert_ne!(after["id"], before["id"]);
    assert_eq!(
        [&before["first_id"], &after["first_id"]],
        [&before["id"]; 2]
    );
    for field in ["term", "awake_time_ms", "cpu_time_us"] {
        assert!(after[field].as_u64() >= before[field].as_u64(), "{field}");
    }
    let mut restored = earlier.clone();
    restored.assert_complete(&cluster).await;
    cluster.move_writer("shop").await;
    restored.assert_complete(&cluster).await;

    let undo = ["db", "restore", "shop", "--lsn", &previous_lsn.to_string()];
    let output = expect_success(&cluster, &undo).await;
    later.assert_complete(&cluster).await;
    let redo = Vec::from_iter(output.lines().last().unwrap().split_whitespace().skip(1));
    expect_success(&cluster, &redo).await;
    restored.assert_complete(&cluster).await;

    for (name, ancestor) in [
        ("by-lsn", json!({"name": "shop", "lsn": lsn})),
        ("by-time", json!({"name": "shop", "timestamp_us": time_us})),
    ] {
        let mut branch = earlier.clone();
        branch.database = cluster
            .create_database(name, json!({"ancestor": ancestor}))
            .await;
        branch.assert_complete(&cluster).await;
    }
    let path = cluster.get_data_path().join("export.db");
    let export = [
        "db",
        "export",
        "shop",
        path.to_str().unwrap(),
        "--lsn",
        &lsn.to_string(),
    ];
    expect_success(&cluster, &export).await;

    restore_position(&cluster, json!({"lsn": 0})).await;
    for sql in ["CREATE TABLE entries (id integer)", "DROP TABLE entries"] {
        (earlier.connect(&cluster).await.batch_execute(sql).await).unwrap();
        earlier.stop(&cluster).await;
    }
}

#[tokio::test]
async fn invalid_position_closes_no_session() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let session = ledger.connect(&cluster).await;
    for (position, status) in [
        (json!({}), 400),
        (json!({"lsn": 1_000_000}), 400),
        (json!({"lsn": 1, "timestamp_us": 1}), 400),
        (json!({"timestamp_us": u64::MAX}), 400),
        (json!({"timestamp_us": 1}), 410),
    ] {
        cluster
            .post(RESTORE_PATH, position)
            .await
            .expect_status(status);
    }
    expect_failure(&cluster, &["db", "restore", "shop"], "--lsn").await;
    ledger.insert_rows(&session, 1).await;
}

#[tokio::test]
async fn undo_has_every_commit_that_raced_with_the_restore() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    let (_, lsn, mut ledger) = create_history(&cluster).await;
    for _ in 0..3 {
        let (session, insert_count) = (ledger.connect(&cluster).await, Cell::new(0));
        let insert_rows = async {
            while ledger.insert_row(&session).await.is_ok() {
                insert_count.update(|count| count + 1);
            }
        };
        let restore = async {
            wait_until("the load runs", async || insert_count.get() > 10).await;
            cluster.request_handoff("shop", json!({})).await;
            restore_position(&cluster, json!({ "lsn": lsn })).await
        };
        let ((), previous_lsn) = tokio::join!(insert_rows, restore);
        restore_position(&cluster, json!({ "lsn": previous_lsn })).await;
        ledger.assert_complete(&cluster).await;
    }
}

#[tokio::test]
async fn loss_of_the_leader_before_the_last_step_leaves_the_old_state() {
    let cluster = start_cluster(&[]).await;
    let (mut earlier, lsn, mut later) = create_history(&cluster).await;
    let position = json!({ "lsn": lsn });
    for name in ["restore-fenced", "branch-indexed"] {
        let failpoint = cluster.arm_failpoint(name);
        let restore = cluster.call_controller(0, Method::POST, RESTORE_PATH, Some(&position));
        let interrupt = async {
            failpoint.wait_until_reached().await;
            cluster
                .post(RESTORE_PATH, position.clone())
                .await
                .expect_status(409);
            cluster
                .delete("/v1/databases/shop")
                .await
                .expect_status(409);
            kill_leader(&cluster).await
        };
        let (response, leader) = tokio::join!(restore, interrupt);
        assert!(response.ok().is_none_or(|it| it.status == 503));
        later.assert_complete(&cluster).await;
        cluster.start_node(&leader);
        cluster.wait_for_node_state(&leader, "up").await;
    }
    restore_position(&cluster, position).await;
    earlier.assert_complete(&cluster).await;
}

/// Restores `shop` to `lsn` in the catalog, and kills the only page server before it can record that.
async fn restore_without_record(cluster: &TestCluster, lsn: u64) {
    let id = cluster.get_database("shop").await["id"].clone();
    let (failpoint, position) = (
        cluster.arm_failpoint("branch-indexed"),
        json!({ "lsn": lsn }),
    );
    let interrupt = async {
        failpoint.wait_until_reached().await;
        cluster.kill_node("page-server-1").await;
        drop(failpoint);
        wait_until("the catalog has the successor", async || {
            cluster.get_database("shop").await["id"] != id
        })
        .await;
    };
    tokio::select! {
        response = cluster.post(RESTORE_PATH, position) => drop(response.expect_status(503)),
        () = interrupt => {}
    }
}

#[tokio::test]
async fn next_leader_records_a_committed_restore() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let (mut earlier, lsn, _) = create_history(&cluster).await;
    restore_without_record(&cluster, lsn).await;
    kill_leader(&cluster).await;
    cluster.start_node("page-server-1");
    earlier.assert_complete(&cluster).await;
}

#[tokio::test]
async fn loss_of_the_catalog_before_the_record_leaves_the_old_state() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let (_, lsn, mut later) = create_history(&cluster).await;
    create_backup(&cluster).await;
    restore_without_record(&cluster, lsn).await;
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node("page-server-1");
    restore_backup(&cluster, ACCEPTORS).await;
    later.assert_complete(&cluster).await;
}

#[tokio::test]
async fn older_backup_loses_no_commit_after_a_restore_or_an_undeletion() {
    let cluster = start_cluster(&[]).await;
    let (mut earlier, lsn, mut later) = create_history(&cluster).await;
    expect_success(&cluster, &["db", "update", "shop", "--max-sessions", "7"]).await;
    create_backup(&cluster).await;
    let previous_lsn = restore_position(&cluster, json!({ "lsn": lsn })).await;
    earlier.assert_complete(&cluster).await;
    earlier.stop(&cluster).await;
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;
    expect_success(&cluster, &["db", "undelete", "shop"]).await;
    earlier.assert_complete(&cluster).await;

    wipe_nodes(&cluster, "controller").await;
    let report = restore_backup(&cluster, ACCEPTORS).await;
    assert_eq!(report["database_count"], 2);
    for field in ["recovered_databases", "deleted_databases"] {
        assert_eq!(report[field], json!([]));
    }
    earlier.assert_complete(&cluster).await;
    assert_eq!(cluster.get_database("shop").await["max_sessions"], 7);
    restore_position(&cluster, json!({ "lsn": previous_lsn })).await;
    later.assert_complete(&cluster).await;
}

#[tokio::test]
async fn loss_of_the_catalog_before_the_tombstone_revives_no_predecessor() {
    let cluster = start_cluster(&[]).await;
    let (mut earlier, lsn, mut later) = create_history(&cluster).await;
    let id = cluster.get_database("shop").await["id"].to_string();
    create_backup(&cluster).await;
    let previous_lsn = restore_position(&cluster, json!({ "lsn": lsn })).await;
    let tombstone_path = get_store_path(&cluster).join("deleted").join(&id);
    wait_until("the tombstone exists", async || tombstone_path.exists()).await;
    wipe_nodes(&cluster, "controller").await;
    // This leaves the record of the deletion, which is written first.
    std::fs::remove_file(tombstone_path).unwrap();

    restore_backup(&cluster, ACCEPTORS).await;
    let response = cluster.get(&format!("/v1/databases/recovered-{id}")).await;
    response.expect_status(404);
    earlier.assert_complete(&cluster).await;
    restore_position(&cluster, json!({ "lsn": previous_lsn })).await;
    later.assert_complete(&cluster).await;
}

#[tokio::test]
async fn undo_outlasts_the_grace_period() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let (_, lsn, mut later) = create_history(&cluster).await;
    let previous_lsn = restore_position(&cluster, json!({ "lsn": lsn })).await;
    Ledger::create(&cluster, "other").await.stop(&cluster).await;
    let directory = get_object_directory(&cluster, "other").await;
    expect_success(&cluster, &["db", "delete", "other", "--yes"]).await;
    wait_until("a later deletion ends", async || !directory.exists()).await;
    expect_failure(&cluster, &["db", "undelete", "other"], "grace period").await;
    restore_position(&cluster, json!({ "lsn": previous_lsn })).await;
    later.assert_complete(&cluster).await;
}

#[tokio::test]
async fn expiry_of_the_earlier_states_keeps_the_restored_one() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.stop(&cluster).await;
    expect_success(&cluster, &["db", "update", "shop", "--retention", "1s"]).await;
    create_backup(&cluster).await;
    let marker_path = format!("created/{}", cluster.get_database("shop").await["id"]);
    let marker_path = get_store_path(&cluster).join(marker_path);
    assert!(marker_path.exists());
    let position = json!({"lsn": get_lsn(&cluster).await});
    restore_position(&cluster, position.clone()).await;
    wait_until("the predecessor is deleted", async || !marker_path.exists()).await;
    cluster
        .post(RESTORE_PATH, position)
        .await
        .expect_status(410);

    wipe_nodes(&cluster, "page-server").await;
    ledger.assert_complete(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

/// The backup has the longer retention period, so the predecessor's entry stays without its index.
#[tokio::test]
async fn expired_state_is_reported_as_not_retained_after_a_catalog_restore() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    expect_success(&cluster, &["db", "update", "shop", "--retention", "1s"]).await;
    let marker_path = format!("created/{}", cluster.get_database("shop").await["id"]);
    let marker_path = get_store_path(&cluster).join(marker_path);
    let (lsn, time_us) = (get_lsn(&cluster).await, get_unix_time_us());
    restore_position(&cluster, json!({ "lsn": lsn })).await;
    wait_until("the predecessor is deleted", async || !marker_path.exists()).await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
    for position in [format!("lsn={lsn}"), format!("timestamp_us={time_us}")] {
        let path = format!("/v1/databases/shop/snapshot?{position}");
        cluster.get(&path).await.expect_status(410);
    }
}

#[tokio::test]
async fn state_that_expires_during_its_restore_or_branch_is_reported_as_not_retained() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    expect_success(&cluster, &["db", "update", "shop", "--retention", "3s"]).await;
    for failpoint_name in ["restore-located", "restore-fenced", "branch-pending"] {
        let lsn = get_lsn(&cluster).await;
        restore_position(&cluster, json!({ "lsn": lsn })).await;
        let failpoint = cluster.arm_failpoint(failpoint_name);
        let expire_state = async {
            failpoint.wait_until_reached().await;
            let path = format!("/v1/databases/shop/snapshot?lsn={lsn}");
            let has_expired = async || {
                cluster
                    .get(&path)
                    .await
                    .body
                    .to_string()
                    .contains("precedes a restore")
            };
            wait_until("the predecessor has expired", has_expired).await;
            drop(failpoint);
            std::future::pending().await
        };
        let (path, request) = match failpoint_name {
            "branch-pending" => (
                "/v1/databases",
                json!({"name": "copy", "ancestor": {"name": "shop", "lsn": lsn}}),
            ),
            _ => (RESTORE_PATH, json!({ "lsn": lsn })),
        };
        // On a slow machine the state expires before the call, with the same result.
        let response = tokio::select! {
            response = cluster.post(path, request) => response,
            response = expire_state => response,
        };
        assert_eq!(response.status, 410, "{failpoint_name}: {}", response.body);
        ledger.assert_complete(&cluster).await;
    }
}

#[tokio::test]
async fn undeletion_brings_back_the_last_database_of_a_name() {
    let cluster = start_cluster(&[]).await;
    cluster
        .post(UNDELETE_PATH, json!({}))
        .await
        .expect_status(404);
    expect_success(&cluster, &["db", "create", "shop"]).await;
    let url = expect_success(&cluster, &["db", "url", "shop"]).await;
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;
    expect_success(&cluster, &["db", "undelete", "shop"]).await;
    assert_eq!(expect_success(&cluster, &["db", "url", "shop"]).await, url);
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;

    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.database = cluster.create_login("shop", "app", "read_write").await;
    cluster
        .post(UNDELETE_PATH, json!({}))
        .await
        .expect_status(409);
    ledger.stop(&cluster).await;
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;
    kill_leader(&cluster).await;
    cluster
        .post(UNDELETE_PATH, json!({}))
        .await
        .expect_status(200);
    ledger.assert_complete(&cluster).await;

    ledger.stop(&cluster).await;
    let directory = get_object_directory(&cluster, "shop").await;
    cluster
        .delete("/v1/databases/shop")
        .await
        .expect_status(204);
    std::fs::remove_dir_all(directory).unwrap();
    cluster
        .post(UNDELETE_PATH, json!({}))
        .await
        .expect_status(410);
}

#[tokio::test]
async fn commits_after_a_restore_survive_the_loss_of_a_zone() {
    let cluster = start_cluster(&["--zones", "3", "--acceptors", "6"]).await;
    let (mut earlier, lsn, _) = create_history(&cluster).await;
    restore_position(&cluster, json!({ "lsn": lsn })).await;
    earlier.assert_complete(&cluster).await;
    let acceptors = cluster.get_database("shop").await["acceptors"].clone();
    let get_zone = |id: &Value| get_flag(&cluster, id.as_str().unwrap(), "--failure-domain");
    let mut zones =
        std::collections::BTreeSet::from_iter(acceptors.as_array().unwrap().iter().map(get_zone));
    assert_eq!(zones.len(), 3);
    let lost_zone = zones.pop_last().unwrap();
    for node in cluster.read_manifest().unwrap().nodes {
        if node.argv.contains(&lost_zone) {
            cluster.kill_node(&node.id).await;
        }
    }
    earlier.assert_complete(&cluster).await;
}

#[tokio::test]
async fn login_that_times_out_names_the_restore() {
    let cluster = start_cluster(&[]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE t (id int)")
        .await
        .unwrap();
    let position = json!({ "lsn": get_lsn(&cluster).await });
    let failpoint = cluster.arm_failpoint("restore-fenced");
    let login = async {
        failpoint.wait_until_reached().await;
        let error = cluster.try_connect(&database, 0).await.unwrap_err();
        drop(failpoint);
        error
    };
    let (_, error) = tokio::join!(cluster.post(RESTORE_PATH, position), login);
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "57P03");
    assert!(
        error.message().contains("the restore of the database"),
        "{error}"
    );
}

#[tokio::test]
async fn deletion_waits_for_the_commits_that_only_acceptors_have() {
    // The second compute node gets the writer that cannot start.
    let cluster = TestCluster::start(&["--no-restart", "--compute", "small=2"]).await;
    let (_, _, mut ledger) = create_history(&cluster).await;
    wait_until("the sessions have ended", async || {
        cluster.get_database("shop").await["session_count"] == 0
    })
    .await;
    let writer = cluster.get_writer_node("shop").await;
    let ids = ["acceptor-1", "acceptor-2", &writer];
    for id in ids {
        cluster.kill_node(id).await;
    }
    cluster.wait_for_node_state(&writer, "down").await;
    let delete = || cluster.call_controller(0, Method::DELETE, "/v1/databases/shop", None);
    delete().await.unwrap().expect_status(503);
    ids.iter().for_each(|id| cluster.start_node(id));
    wait_until("the deletion succeeds", async || {
        delete().await.unwrap().status == 204
    })
    .await;
    (cluster.post(UNDELETE_PATH, json!({})).await).expect_status(200);
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn earlier_states_end_with_the_grace_period_although_a_branch_remains() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let (mut earlier, lsn, _) = create_history(&cluster).await;
    let mut marker_paths = Vec::new();
    for _ in 0..2 {
        let id = &cluster.get_database("shop").await["id"];
        marker_paths.push(get_store_path(&cluster).join(format!("created/{id}")));
        restore_position(&cluster, json!({ "lsn": lsn })).await;
    }
    earlier.assert_complete(&cluster).await;
    let request = json!({"ancestor": {"name": "shop"}});
    earlier.database = cluster.create_database("copy", request).await;
    assert!(marker_paths[0].exists());
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;
    wait_until("the predecessors are deleted", async || {
        !marker_paths.iter().any(|path| path.exists())
    })
    .await;
    earlier.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restored_database_that_the_backup_lacks_is_reported_as_recovered() {
    let cluster = start_cluster(&[]).await;
    create_backup(&cluster).await;
    let (_, lsn, _) = create_history(&cluster).await;
    restore_position(&cluster, json!({ "lsn": lsn })).await;
    let expected = format!("recovered-{}", cluster.get_database("shop").await["id"]);
    wipe_nodes(&cluster, "controller").await;
    let report = restore_backup(&cluster, ACCEPTORS).await;
    assert_eq!(report["recovered_databases"], json!([expected]));
    assert_eq!(report["database_count"], 1);
}

#[tokio::test]
async fn predecessor_of_a_recovered_database_hides_no_deleted_namesake() {
    let cluster = start_cluster(&[]).await;
    let mut deleted = Ledger::create(&cluster, "shop").await;
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;
    create_backup(&cluster).await;
    let (_, lsn, _) = create_history(&cluster).await;
    let id = &cluster.get_database("shop").await["id"];
    let tombstone_path = get_store_path(&cluster).join(format!("deleted/{id}"));
    restore_position(&cluster, json!({ "lsn": lsn })).await;
    wait_until("the predecessor has a tombstone", async || {
        tombstone_path.exists()
    })
    .await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    expect_success(&cluster, &["db", "undelete", "shop"]).await;
    deleted.assert_complete(&cluster).await;
}
