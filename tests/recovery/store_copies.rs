//! No page server writes to a copy of the object store, and damage is not taken for a copy.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_for_value, wait_until};

pub const REFUSAL: &str = "the object store is an outdated copy";

/// The page servers are paused, since they delete old indexes in the background.
pub fn copy_store(cluster: &TestCluster, name: &str) -> PathBuf {
    let (ids, path) = (
        cluster.list_node_ids("page-server"),
        cluster.get_data_path().join(name),
    );
    ids.iter().for_each(|id| cluster.pause_node(id));
    copy_directory(&get_store_path(cluster), &path);
    ids.iter().for_each(|id| cluster.resume_node(id));
    path
}

pub async fn create_stopped_ledger(cluster: &TestCluster, name: &str) -> Ledger {
    let ledger = Ledger::create(cluster, name).await;
    ledger.stop(cluster).await;
    ledger
}

#[tokio::test]
async fn only_page_server_refuses_a_copy_that_lacks_one_database_branch_or_tombstone() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut copy_path = copy_store(&cluster, "without-database");
    create_stopped_ledger(&cluster, "ledger").await;
    let commands: [&[&str]; _] = [
        &[],
        &["db", "branch", "ledger", "branch"],
        &["db", "delete", "branch", "--yes"],
    ];
    for command in commands {
        if !command.is_empty() {
            copy_path = copy_store(&cluster, command[1]);
            expect_success(&cluster, command).await;
        }
        restart_on_store(&cluster, "page-server-1", &copy_path).await;
        wait_for_node_list(&cluster, REFUSAL).await;
        restart_on_store(&cluster, "page-server-1", &get_store_path(&cluster)).await;
        cluster.wait_for_node_state("page-server-1", "up").await;
    }
}

/// A new leader takes every node for up at first.
#[tokio::test]
async fn refused_page_server_executes_no_write_of_a_new_leader() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = create_stopped_ledger(&cluster, "ledger").await;
    let copy_path = copy_store(&cluster, "copy");
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    kill_all_nodes(&cluster).await;
    for node in &cluster.manifest.nodes {
        cluster.start_node_with(&node.id, |argv| {
            if node.id == "page-server-1" {
                set_flag(argv, "--object-store", copy_path.to_str().unwrap());
            }
        });
    }
    wait_for_node_list(&cluster, REFUSAL).await;
    cluster
        .delete("/v1/databases/demo")
        .await
        .expect_status(204);
    let tombstone_counts =
        [get_store_path(&cluster), copy_path].map(|it| count_files(&it.join("deleted")));
    assert_eq!(tombstone_counts, [1, 0]);
}

#[tokio::test]
async fn copy_that_replaces_the_store_of_a_running_page_server_is_refused() {
    assert_swapped_store_is_refused(false).await;
}

#[tokio::test]
async fn volume_snapshot_under_a_running_page_server_is_refused() {
    assert_swapped_store_is_refused(true).await;
}

/// In a snapshot of the volume, `owner` keeps its inode and modification time.
pub fn link_owner(store_path: &Path, copy_path: &Path) {
    fs::remove_file(copy_path.join("owner")).unwrap();
    fs::hard_link(store_path.join("owner"), copy_path.join("owner")).unwrap();
}

#[tokio::test]
async fn volume_snapshot_that_lacks_only_a_dead_page_servers_writes_is_refused() {
    let cluster = start_cluster(&[]).await;
    let (store_path, copy_path) = (get_store_path(&cluster), copy_store(&cluster, "copy"));
    link_owner(&store_path, &copy_path);
    cluster.kill_node("page-server-2").await;
    cluster.wait_for_node_state("page-server-2", "down").await;
    create_stopped_ledger(&cluster, "lost").await;
    cluster.kill_node("page-server-1").await;
    cluster.start_node("page-server-2");
    cluster.wait_for_node_state("page-server-2", "up").await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    fs::rename(&store_path, cluster.get_data_path().join("original")).unwrap();
    fs::rename(&copy_path, &store_path).unwrap();
    tokio::select! {
        () = ledger.stop(&cluster) => panic!("the log was sealed"),
        () = wait_for_node_list(&cluster, REFUSAL) => {}
    }
    assert!(list_stored_ids(&store_path).is_empty());
}

#[tokio::test]
async fn volume_snapshot_is_refused_although_no_database_can_upload_to_it() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let (store_path, copy_path) = (get_store_path(&cluster), copy_store(&cluster, "copy"));
    link_owner(&store_path, &copy_path);
    let ledger = create_stopped_ledger(&cluster, "lost").await;
    fs::rename(&store_path, cluster.get_data_path().join("original")).unwrap();
    fs::rename(&copy_path, &store_path).unwrap();
    let use_database = async {
        loop {
            drop(cluster.try_connect(&ledger.database, 0).await);
            cluster.post("/v1/databases/lost/stop", json!({})).await;
        }
    };
    tokio::select! {
        () = use_database => {}
        () = wait_for_node_list(&cluster, REFUSAL) => {}
    }
}

#[tokio::test]
async fn loss_of_the_last_uploaded_database_keeps_no_running_page_server_out() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_stopped_ledger(&cluster, "damaged").await;
    let directory = get_object_directory(&cluster, "damaged").await;
    fs::rename(directory, cluster.get_data_path().join("moved")).unwrap();
    ledger.stop(&cluster).await;
    ledger.assert_complete(&cluster).await;
}

async fn assert_swapped_store_is_refused(is_snapshot: bool) {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let (store_path, copy_path) = (get_store_path(&cluster), copy_store(&cluster, "copy"));
    create_stopped_ledger(&cluster, "later").await;
    if is_snapshot {
        link_owner(&store_path, &copy_path);
    }
    let original_path = cluster.get_data_path().join("original");
    fs::rename(&store_path, &original_path).unwrap();
    fs::rename(&copy_path, &store_path).unwrap();
    tokio::select! {
        () = ledger.stop(&cluster) => panic!("the log was sealed"),
        () = wait_for_node_list(&cluster, REFUSAL) => {}
    }
    assert!(list_stored_ids(&store_path).is_empty());

    fs::rename(&store_path, &copy_path).unwrap();
    fs::rename(&original_path, &store_path).unwrap();
    cluster.wait_for_node_state("page-server-1", "up").await;
    ledger.stop(&cluster).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn damaged_databases_keep_no_page_server_out() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let (names, mut directories) = (["first", "second", "third"], Vec::new());
    for name in names {
        create_stopped_ledger(&cluster, name).await;
        directories.push(get_object_directory(&cluster, name).await);
    }
    cluster.kill_node("page-server-1").await;
    cluster.wait_for_node_state("page-server-1", "down").await;
    directories
        .iter()
        .for_each(|path| fs::remove_dir_all(path).unwrap());
    cluster.start_node("page-server-1");
    cluster.wait_for_node_state("page-server-1", "up").await;
    for name in names {
        expect_success(&cluster, &["db", "delete", name, "--yes"]).await;
    }
}

#[tokio::test]
async fn repeated_restore_does_not_append_the_log_of_a_copy_to_the_original() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = create_stopped_ledger(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let (mut copied_ledger, copy_path) = (ledger.clone(), copy_store(&cluster, "copy"));
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    restart_on_store(&cluster, "page-server-1", &copy_path).await;
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    copied_ledger
        .insert_rows(&copied_ledger.connect(&cluster).await, 3)
        .await;

    wipe_nodes(&cluster, "controller").await;
    restart_on_store(&cluster, "page-server-1", &get_store_path(&cluster)).await;
    expect_restore_failure(&cluster, "copy").await;
    expect_restore_failure(&cluster, "two histories").await;
    restart_on_store(&cluster, "page-server-1", &copy_path).await;
    restore_backup(&cluster, ACCEPTORS).await;
    copied_ledger.assert_complete(&cluster).await;
}

/// The only change since the copy is the trim of a database that woke before 16 others.
async fn assert_copy_without_one_trim_is_refused(is_leader_restarted: bool) {
    let cluster = start_cluster(&["--page-servers", "1", "--controllers", "1"]).await;
    let mut ledger = create_stopped_ledger(&cluster, "ledger").await;
    let snapshot = cluster.get("/v1/databases/ledger/snapshot").await.body;
    let id = serde_json::from_value(snapshot["database_id"].clone()).unwrap();
    ledger.assert_complete(&cluster).await;
    for index in 0..16 {
        let database = cluster
            .create_database(&format!("idle{index}"), json!({}))
            .await;
        drop(cluster.connect(&database).await);
    }
    let copy_path = copy_store(&cluster, "copy");
    cluster.kill_node("page-server-1").await;
    cluster.start_node_with("page-server-1", |argv| {
        argv.push("--upload-interval-ms=100".into())
    });
    wait_until("the log is trimmed past the copy", async || {
        get_max_trim_lsn(&cluster, id).await > snapshot["lsn"].as_u64().unwrap()
    })
    .await;
    cluster.kill_node("page-server-1").await;
    if is_leader_restarted {
        cluster.restart_node("controller-1").await;
    }
    cluster.wait_for_node_state("page-server-1", "down").await;
    cluster.start_node_with("page-server-1", |argv| {
        set_flag(argv, "--object-store", copy_path.to_str().unwrap())
    });
    assert_copy_is_refused(&cluster, REFUSAL).await;
}

/// Waits until page-server-1, which was down, is up or has a notice with `expected`.
pub async fn assert_copy_is_refused(cluster: &TestCluster, expected: &str) {
    let is_refused = wait_for_value("the copy is checked", async || {
        let response = cluster.get("/v1/nodes").await.expect_status(200);
        let node = response["nodes"]
            .as_array()?
            .iter()
            .find(|it| it["id"] == "page-server-1")?;
        let is_refused = node.to_string().contains(expected);
        (is_refused || node["state"] == "up").then_some(is_refused)
    });
    assert!(is_refused.await, "the outdated copy was accepted");
}

#[tokio::test]
async fn copy_that_lacks_one_trim_among_many_awake_databases_is_refused() {
    assert_copy_without_one_trim_is_refused(false).await;
}

#[tokio::test]
async fn new_leader_refuses_a_copy_that_lacks_one_trim() {
    assert_copy_without_one_trim_is_refused(true).await;
}

/// Returns the cluster, and the copy that page-server-1 refuses.
async fn start_copy_beside_a_paused_page_server() -> (TestCluster, PathBuf) {
    let cluster = start_cluster(&[]).await;
    let copy_path = copy_store(&cluster, "copy");
    cluster.kill_node("page-server-1").await;
    cluster.pause_node("page-server-2");
    for id in cluster.list_node_ids("page-server") {
        cluster.wait_for_node_state(&id, "down").await;
    }
    cluster.start_node_with("page-server-1", |argv| {
        set_flag(argv, "--object-store", copy_path.to_str().unwrap())
    });
    assert_copy_is_refused(&cluster, "uses another copy").await;
    (cluster, copy_path)
}

#[tokio::test]
async fn copy_beside_a_paused_page_server_is_refused() {
    let (cluster, _) = start_copy_beside_a_paused_page_server().await;
    restart_on_store(&cluster, "page-server-1", &get_store_path(&cluster)).await;
    cluster.wait_for_node_state("page-server-1", "up").await;
}

#[tokio::test]
async fn copy_beside_a_paused_page_server_is_accepted_with_the_record_that_its_notice_names() {
    let (cluster, copy_path) = start_copy_beside_a_paused_page_server().await;
    let record_path = wait_for_value("the notice names a record", async || {
        let nodes = cluster.get("/v1/nodes").await.body.to_string();
        nodes
            .split('`')
            .find(|it| it.starts_with("locations/"))
            .map(|it| copy_path.join(it))
    });
    fs::write(record_path.await, "").unwrap();
    cluster.wait_for_node_state("page-server-1", "up").await;
}

#[tokio::test]
async fn only_a_copy_is_refused_while_all_acceptors_of_one_database_are_down() {
    assert_only_a_copy_is_refused(3).await;
}

/// The remaining acceptor may have missed trims.
#[tokio::test]
async fn only_a_copy_is_refused_while_two_acceptors_of_one_database_are_down() {
    assert_only_a_copy_is_refused(2).await;
}

async fn assert_only_a_copy_is_refused(killed_acceptor_count: usize) {
    let cluster = start_cluster(&["--page-servers", "1", "--acceptors", "6"]).await;
    let unreachable = Ledger::create(&cluster, "unreachable").await;
    let _session = unreachable.connect(&cluster).await;
    let copy_path = copy_store(&cluster, "copy");
    let acceptors = cluster.get_database("unreachable").await["acceptors"].clone();
    let acceptors: Vec<String> = serde_json::from_value(acceptors).unwrap();
    for id in acceptors[..killed_acceptor_count]
        .iter()
        .map(String::as_str)
        .chain(["page-server-1"])
    {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
    }
    cluster.start_node_with("page-server-1", |argv| {
        set_flag(argv, "--object-store", copy_path.to_str().unwrap())
    });
    assert_copy_is_refused(&cluster, "the acceptors of database").await;
    restart_on_store(&cluster, "page-server-1", &get_store_path(&cluster)).await;
    cluster.wait_for_node_state("page-server-1", "up").await;
    let mut ledger = create_stopped_ledger(&cluster, "ledger").await;
    ledger.assert_complete(&cluster).await;
}

/// Only the acceptors know how far an awake database was trimmed.
#[tokio::test]
async fn page_server_waits_for_expired_acceptors_to_check_its_store() {
    let cluster = start_cluster(&["--page-servers", "1", "--controllers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    kill_all_nodes(&cluster).await;
    cluster.start_node_with("controller-1", |argv| {
        argv.push("--replace-after-ms=1".into())
    });
    let acceptors = cluster.list_node_ids("acceptor");
    for id in acceptors
        .iter()
        .chain(&cluster.list_node_ids("page-server"))
    {
        cluster.wait_for_node_state(id, "down").await;
    }
    cluster.start_node("page-server-1");
    assert_copy_is_refused(&cluster, "acceptors to check the object store").await;
    acceptors.iter().for_each(|id| cluster.start_node(id));
    cluster.wait_for_node_state("page-server-1", "up").await;
    for id in ["compute-small-1", "gateway-1"] {
        cluster.start_node(id);
    }
    ledger.assert_complete(&cluster).await;
}
