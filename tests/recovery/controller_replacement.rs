//! A controller is replaced while the other two keep serving.

use std::process::Stdio;

use reqwest::Method;
use serde_json::json;

use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{LAST_RELEASE_TENURE, TENURE, TestCluster, wait_until};
use crate::upgrades::replace_process;

/// Offsets from the base port that a cluster with three controllers leaves unused.
const SPARE_PORT_OFFSETS: [u16; 4] = [25, 26, 27, 28];

fn get_spare_address(cluster: &TestCluster, index: usize) -> String {
    let port = cluster.get_base_port() + SPARE_PORT_OFFSETS[index];
    format!("127.0.0.1:{port}")
}

/// Waits until controller `index` has rejoined, which it shows by naming a leader that answers.
async fn wait_for_rejoin(cluster: &TestCluster, index: usize) {
    wait_until("the controller forwards a call", async || {
        let response = cluster.call_controller(index, Method::GET, "/v1/nodes", None);
        response.await.is_ok_and(|response| response.status == 200)
    })
    .await;
    let id = &cluster.list_node_ids("controller")[index];
    cluster.wait_for_node_state(id, "up").await;
}

#[tokio::test]
async fn each_controller_is_replaced_at_its_own_address() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;
    for (index, id) in cluster.list_node_ids("controller").iter().enumerate() {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        cluster.create_database(id, json!({})).await;
        cluster.start_node(id);
        wait_for_rejoin(&cluster, index).await;
        ledger.insert_rows(&session, 5).await;
    }
    for id in cluster.list_node_ids("controller") {
        cluster.get_database(&id).await;
    }
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn controllers_are_replaced_at_new_addresses_and_no_other_node_restarts() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;
    let mut addresses = get_flag(&cluster, "controller-1", "--controllers");
    for (index, id) in [(0, "controller-1"), (1, "controller-2")] {
        let address = get_spare_address(&cluster, index);
        addresses = addresses.replace(&get_flag(&cluster, id, "--listen"), &address);
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        cluster.start_node_with(id, |argv| {
            set_flag(argv, "--listen", &address);
            set_flag(argv, "--controllers", &addresses);
        });
        wait_for_rejoin(&cluster, index).await;
        wait_for_node_list(&cluster, &address).await;
        ledger.insert_rows(&session, 5).await;
    }
    wait_for_log(&cluster, "controller-3", "update --controllers").await;

    // One of the replacements takes over, at an address that no other role was given.
    cluster.kill_node("controller-3").await;
    cluster.create_database("created", json!({})).await;
    cluster.start_node_with("controller-3", |argv| {
        set_flag(argv, "--controllers", &addresses);
    });
    wait_for_rejoin(&cluster, 2).await;
    cluster.restart_node("compute-small-1").await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn replacement_is_refused_while_its_predecessor_runs() {
    let cluster = start_cluster(&[]).await;
    let id = "controller-3";
    let (old_address, address) = (
        get_flag(&cluster, id, "--listen"),
        get_spare_address(&cluster, 2),
    );
    let addresses = get_flag(&cluster, id, "--controllers").replace(&old_address, &address);
    let mut argv = cluster.get_node(id).argv;
    let data_path = cluster.get_data_path().join("replacement");
    set_flag(&mut argv, "--listen", &address);
    set_flag(&mut argv, "--controllers", &addresses);
    set_flag(&mut argv, "--admin-listen", &get_spare_address(&cluster, 3));
    set_flag(&mut argv, "--monitoring-listen", "127.0.0.1:0");
    set_flag(&mut argv, "--data-dir", data_path.to_str().unwrap());
    let log = std::fs::File::create(cluster.get_data_path().join("logs/replacement.log"));
    let mut command = tokio::process::Command::new(&argv[0]);
    command
        .args(&argv[1..])
        .stdin(Stdio::null())
        .stderr(log.unwrap());
    let mut replacement = command.kill_on_drop(true).spawn().unwrap();

    wait_for_log(
        &cluster,
        "replacement",
        "stop that process before replacing it",
    )
    .await;
    assert!(
        !cluster
            .read_log("controller-1")
            .contains("a controller has moved")
    );
    cluster.kill_node(id).await;
    wait_for_log(&cluster, "replacement", "controller leadership changed").await;
    cluster.wait_for_node_state(id, "up").await;
    wait_for_node_list(&cluster, &address).await;
    replacement.kill().await.unwrap();
}

#[tokio::test]
async fn controllers_on_empty_directories_do_not_commit_a_rolling_upgrade() {
    let mut cluster = TestCluster::new(&["--no-restart", "--compute", "small=1"], &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.install_executable(TENURE);
    let ids = cluster.list_node_ids("controller");
    let get_path = |id| cluster.get_node(id).data_dir.unwrap();
    for id in &ids {
        cluster.kill_node(id).await;
        std::fs::rename(get_path(id), get_path(id).with_extension("unmounted")).unwrap();
    }
    ids.iter().for_each(|id| cluster.start_node(id));
    cluster.restart_node("acceptor-1").await;
    wait_for_node_list(&cluster, "belong to another catalog").await;
    for id in &ids {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        std::fs::rename(get_path(id).with_extension("unmounted"), get_path(id)).unwrap();
    }
    ids.iter().for_each(|id| cluster.start_node(id));
    cluster.wait_for_node_state("acceptor-1", "up").await;

    cluster.install_executable(LAST_RELEASE_TENURE);
    replace_process(&cluster, "acceptor-1", None).await;
    ledger.stop(&cluster).await;
    ledger.assert_complete(&cluster).await;
}
