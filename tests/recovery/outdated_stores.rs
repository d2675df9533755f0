//! Stores that differ from the current one only where a joining page server does not look first.

use std::fs;
use std::path::{Path, PathBuf};

use futures::{StreamExt, stream};
use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::stopped_upgrades::{finish_upgrade, load_stopped_cluster};
use crate::store_copies::*;
use crate::support::{TestCluster, wait_until};

/// It exceeds each of the leader's samples.
const OTHER_DATABASE_COUNT: usize = 17;

async fn create_other_ledgers(cluster: &TestCluster) -> Vec<Ledger> {
    let mut ledgers = Vec::new();
    for index in 0..OTHER_DATABASE_COUNT {
        ledgers.push(Ledger::create(cluster, &format!("other{index}")).await);
    }
    ledgers
}

async fn wake_and_stop_ledgers(cluster: &TestCluster, ledgers: &[Ledger]) {
    for ledger in ledgers {
        drop(cluster.connect(&ledger.database).await);
        ledger.stop(cluster).await;
    }
}

/// Rolls the store back to `copy_path` while the only page server is stopped.
async fn assert_rollback_is_refused(cluster: &TestCluster, copy_path: &Path) {
    stop_page_server(cluster, "page-server-1").await;
    let store_path = get_store_path(cluster);
    link_owner(&store_path, copy_path);
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(copy_path, &store_path).unwrap();
    cluster.start_node("page-server-1");
    assert_copy_is_refused(cluster, REFUSAL).await;
}

async fn stop_page_server(cluster: &TestCluster, id: &str) {
    cluster.kill_node(id).await;
    cluster.wait_for_node_state(id, "down").await;
}

fn start_on_store(cluster: &TestCluster, id: &str, store_path: &Path) {
    let location = store_path.to_str().unwrap();
    cluster.start_node_with(id, |argv| set_flag(argv, "--object-store", location));
}

#[tokio::test]
async fn rollback_is_refused_although_other_databases_were_read_after_its_missing_commit() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = create_stopped_ledger(&cluster, "ledger").await;
    let others = create_other_ledgers(&cluster).await;
    for other in &others {
        other.stop(&cluster).await;
    }
    let copy_path = copy_store(&cluster, "copy");
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    wake_and_stop_ledgers(&cluster, &others).await;
    assert_rollback_is_refused(&cluster, &copy_path).await;
}

/// Returns a copy that lacks one commit, although it has those of the databases that were sealed last.
async fn create_copy_with_the_last_seals(cluster: &TestCluster) -> PathBuf {
    let (copy_path, others) = create_copy_with_the_last_indexes(cluster).await;
    wake_and_stop_ledgers(cluster, &others).await;
    copy_path
}

/// Also returns the databases that were sealed last, whose newest indexes the copy has.
async fn create_copy_with_the_last_indexes(cluster: &TestCluster) -> (PathBuf, Vec<Ledger>) {
    let mut ledger = create_stopped_ledger(cluster, "ledger").await;
    let others = create_other_ledgers(cluster).await;
    // A branch uploads its ancestor.
    for name in others.iter().map(|other| &other.database.name) {
        let request = json!({"name": format!("{name}-branch"), "ancestor": {"name": name}});
        cluster
            .post("/v1/databases", request)
            .await
            .expect_status(201);
    }
    let copy_path = copy_store(cluster, "copy");
    ledger.assert_complete(cluster).await;
    for ledger in std::iter::once(&ledger).chain(&others) {
        ledger.stop(cluster).await;
    }
    (copy_path, others)
}

#[tokio::test]
async fn every_database_is_checked_after_a_lost_write() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let copy_path = create_copy_with_the_last_seals(&cluster).await;
    assert_live_rollback_is_refused(cluster, copy_path).await;
}

#[tokio::test]
async fn rollback_between_a_restart_of_the_cluster_and_its_first_upload_is_refused() {
    let cluster = start_cluster(&["--page-servers", "1", "--controllers", "1"]).await;
    let copy_path = copy_store(&cluster, "copy");
    create_stopped_ledger(&cluster, "lost").await;
    restart_page_server_and_leader(&cluster).await;
    assert_live_rollback_is_refused(cluster, copy_path).await;
}

async fn restart_page_server_and_leader(cluster: &TestCluster) {
    cluster.kill_node("page-server-1").await;
    cluster.restart_node("controller-1").await;
    cluster.wait_for_node_state("page-server-1", "down").await;
    cluster.start_node("page-server-1");
    cluster.wait_for_node_state("page-server-1", "up").await;
}

async fn assert_live_rollback_is_refused(cluster: TestCluster, copy_path: PathBuf) {
    let store_path = get_store_path(&cluster);
    link_owner(&store_path, &copy_path);
    let ledger = Ledger::create(&cluster, "later").await;
    fs::rename(&store_path, cluster.get_data_path().join("original")).unwrap();
    fs::rename(&copy_path, &store_path).unwrap();
    tokio::select! {
        () = ledger.stop(&cluster) => panic!("the log was sealed"),
        () = wait_for_node_list(&cluster, REFUSAL) => {}
    }
}

#[tokio::test]
async fn every_database_is_checked_in_a_copy() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let copy_path = create_copy_with_the_last_seals(&cluster).await;
    stop_page_server(&cluster, "page-server-1").await;
    start_on_store(&cluster, "page-server-1", &copy_path);
    assert_copy_is_refused(&cluster, REFUSAL).await;
}

#[tokio::test]
async fn rollback_under_stopped_page_servers_is_refused_despite_the_last_seals() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let copy_path = create_copy_with_the_last_seals(&cluster).await;
    assert_rollback_is_refused(&cluster, &copy_path).await;
}

#[tokio::test]
async fn rollback_after_a_restart_is_refused_although_it_has_each_sampled_index() {
    let cluster = start_cluster(&["--page-servers", "1", "--controllers", "1"]).await;
    let (copy_path, _) = create_copy_with_the_last_indexes(&cluster).await;
    restart_page_server_and_leader(&cluster).await;
    assert_live_rollback_is_refused(cluster, copy_path).await;
}

/// A newer index shows that the store is later than the seal of `ledger`.
#[tokio::test]
async fn restart_reads_no_index_of_a_database_that_stopped_before_the_last_uploads() {
    let cluster = start_cluster(&["--page-servers", "1", "--controllers", "1"]).await;
    let mut ledger = create_stopped_ledger(&cluster, "ledger").await;
    let copy_path = copy_store(&cluster, "copy");
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    for other in create_other_ledgers(&cluster).await {
        other.stop(&cluster).await;
    }
    let directory = get_object_directory(&cluster, "ledger").await;
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(copy_path.join(directory.file_name().unwrap()), &directory).unwrap();
    restart_page_server_and_leader(&cluster).await;
}

#[tokio::test]
async fn restart_checks_every_awake_database_only_without_another_page_server() {
    const DATABASE_COUNT: u64 = 300;
    let cluster = &start_cluster(&[]).await;
    let wake_ledger = async |index| {
        let ledger = create_stopped_ledger(cluster, &format!("ledger{index}")).await;
        ledger.connect(cluster).await
    };
    let wakes = stream::iter(0..DATABASE_COUNT).map(wake_ledger);
    let _sessions: Vec<_> = wakes.buffer_unordered(8).collect().await;
    let count_listings_at_start = async || {
        cluster.start_node("page-server-1");
        cluster.wait_for_node_state("page-server-1", "up").await;
        let usage = cluster.get("/v1/store-usage").await.body;
        usage["page-server-1"]["list_count"].as_u64().unwrap()
    };

    stop_page_server(cluster, "page-server-1").await;
    let list_count = count_listings_at_start().await;
    assert!(list_count < DATABASE_COUNT, "{list_count} listings");

    stop_page_server(cluster, "page-server-1").await;
    stop_page_server(cluster, "page-server-2").await;
    let list_count = count_listings_at_start().await;
    assert!(list_count >= DATABASE_COUNT, "{list_count} listings");
}

#[tokio::test]
async fn store_from_before_a_move_counts_as_a_copy() {
    assert_previous_store_is_refused(start_cluster(&[]).await, true).await;
}

#[tokio::test]
async fn page_server_that_missed_a_move_refuses_the_previous_store() {
    assert_previous_store_is_refused(start_cluster(&[]).await, false).await;
}

#[tokio::test]
async fn previous_store_is_refused_after_an_upgrade_from_cluster_version_3() {
    let cluster = load_stopped_cluster("branch-at-version-3", &[]).await;
    finish_upgrade(&cluster).await;
    assert_previous_store_is_refused(cluster, false).await;
}

#[tokio::test]
async fn rollback_is_refused_without_the_acceptors_of_its_missing_commit() {
    let cluster = start_cluster(&["--page-servers", "1", "--acceptors", "6"]).await;
    let copy_path = copy_store(&cluster, "copy");
    let ledger = Ledger::create(&cluster, "ledger").await;
    let _session = ledger.connect(&cluster).await;
    let database = cluster.get_database("ledger").await;
    cluster.kill_node("page-server-1").await;
    cluster.start_node_with("page-server-1", |argv| {
        argv.push("--upload-interval-ms=100".into())
    });
    wait_until("the log is trimmed", async || {
        let log = cluster.get("/v1/databases/ledger/log").await.body;
        let mut statuses = log["acceptors"].as_array().into_iter().flatten();
        statuses.any(|it| it["trim_lsn"].as_u64() > Some(0))
    })
    .await;
    let acceptors: Vec<String> = serde_json::from_value(database["acceptors"].clone()).unwrap();
    for id in &acceptors {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
    }
    // No process remembers the upload afterwards.
    for id in cluster.list_node_ids("controller") {
        cluster.restart_node(&id).await;
    }
    assert_rollback_is_refused(&cluster, &copy_path).await;
}

async fn assert_previous_store_is_refused(cluster: TestCluster, have_both_moved: bool) {
    let (ids, moved_path) = (
        cluster.list_node_ids("page-server"),
        copy_store(&cluster, "moved"),
    );
    for id in &ids {
        stop_page_server(&cluster, id).await;
    }
    for id in &ids[usize::from(!have_both_moved)..] {
        start_on_store(&cluster, id, &moved_path);
        cluster.wait_for_node_state(id, "up").await;
    }
    if have_both_moved {
        stop_page_server(&cluster, "page-server-1").await;
    }
    cluster.pause_node("page-server-2");
    cluster.wait_for_node_state("page-server-2", "down").await;
    start_on_store(&cluster, "page-server-1", &get_store_path(&cluster));
    assert_copy_is_refused(&cluster, "has been copied or moved").await;
}

#[tokio::test]
async fn second_path_to_the_store_is_no_move() {
    let cluster = start_cluster(&[]).await;
    let link_path = cluster.get_data_path().join("link");
    std::os::unix::fs::symlink(get_store_path(&cluster), &link_path).unwrap();
    stop_page_server(&cluster, "page-server-2").await;
    start_on_store(&cluster, "page-server-2", &link_path);
    cluster.wait_for_node_state("page-server-2", "up").await;
    stop_page_server(&cluster, "page-server-1").await;
    cluster.pause_node("page-server-2");
    cluster.wait_for_node_state("page-server-2", "down").await;
    cluster.start_node("page-server-1");
    cluster.wait_for_node_state("page-server-1", "up").await;
}

#[tokio::test]
async fn empty_acceptor_does_not_confirm_a_copy() {
    let cluster = start_cluster(&["--page-servers", "1", "--controllers", "1"]).await;
    Ledger::create(&cluster, "ledger").await;
    let copy_path = copy_store(&cluster, "copy");
    kill_all_nodes(&cluster).await;
    cluster.wipe_node("acceptor-2");
    for id in ["controller-1", "acceptor-2", "acceptor-3"] {
        cluster.start_node(id);
    }
    cluster.wait_for_node_state("page-server-1", "down").await;
    wait_until("the empty acceptor has the log", async || {
        let log = cluster.get("/v1/databases/ledger/log").await.body;
        let statuses = log["acceptors"].as_array().into_iter().flatten();
        statuses
            .filter(|it| it["promised_term"].as_u64() > Some(0))
            .count()
            == 2
    })
    .await;
    start_on_store(&cluster, "page-server-1", &copy_path);
    assert_copy_is_refused(&cluster, "a majority of the acceptors").await;
}

#[tokio::test]
async fn moved_store_is_accepted_despite_one_databases_read_errors() {
    let cluster = start_on_copy_with_read_errors(&["ledger"]).await;
    cluster.wait_for_node_state("page-server-1", "up").await;
}

#[tokio::test]
async fn moved_store_is_refused_if_most_databases_have_read_errors() {
    let cluster = start_on_copy_with_read_errors(&["ledger", "other"]).await;
    assert_copy_is_refused(&cluster, "Not a directory").await;
}

async fn start_on_copy_with_read_errors(damaged_names: &[&str]) -> TestCluster {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    for name in ["ledger", "other"] {
        create_stopped_ledger(&cluster, name).await;
    }
    let moved_path = copy_store(&cluster, "moved");
    for name in damaged_names {
        let directory = get_object_directory(&cluster, name).await;
        let index_path = moved_path
            .join(directory.file_name().unwrap())
            .join("indexes");
        fs::remove_dir_all(&index_path).unwrap();
        fs::write(index_path, "").unwrap();
    }
    stop_page_server(&cluster, "page-server-1").await;
    start_on_store(&cluster, "page-server-1", &moved_path);
    cluster
}

#[tokio::test]
async fn restarted_page_server_does_not_take_a_superseded_write_for_lost() {
    let cluster = start_cluster(&[]).await;
    let ids = cluster.list_node_ids("page-server");
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    // Page servers exchange their last writes twice a second.
    let wait_for_exchange = || tokio::time::sleep(std::time::Duration::from_secs(2));
    for id in &ids {
        expect_success(&cluster, &["node", "drain", id]).await;
        ledger.insert_rows(&ledger.connect(&cluster).await, 1).await;
        ledger.stop(&cluster).await;
        expect_success(&cluster, &["node", "drain", id, "--cancel"]).await;
    }
    wait_for_exchange().await;
    for id in &ids {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
        cluster.start_node(id);
        cluster.wait_for_node_state(id, "up").await;
        wait_for_exchange().await;
    }
    create_stopped_ledger(&cluster, "other").await;
    ledger.assert_complete(&cluster).await;
    for id in &ids {
        assert!(!cluster.read_log(id).contains("has lost a write"), "{id}");
    }
}
