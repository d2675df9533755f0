//! Rolling upgrades from cluster version 6 to 7.
//!
//! The old build is this one with version 6 as its newest, so its decoders refuse all that version 7 adds.

use std::num::NonZeroUsize;
use std::pin::pin;

use futures::StreamExt;
use serde_json::Value;
use tenure_bench::{Load, LoadOptions, Rate, Statements, Target, Workload};
use tenure_protocol::messages::gateway_control::{
    GatewayControlService, GatewayRequest, GatewayResponse,
};
use tenure_rpc::{Client, Endpoint};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;
use tokio_postgres::NoTls;

use crate::ledger::Ledger;
use crate::operator::*;
use crate::support::{
    Build, OLD_BUILD, TIMEOUT, TestCluster, assert_only_conflicts, get_sqlstate, is_process_alive,
    stop_error_free_load, wait_for_value, wait_until,
};

const NEW_BUILD: Build = ("new", 6, 7);
const FUTURE_BUILD: Build = ("future", 7, 7);
const UPGRADE: &[&str] = &["cluster", "upgrade"];
const SUSPEND: &[&str] = &["db", "suspend", "tenant"];

async fn start_old_cluster(arguments: &[&str]) -> TestCluster {
    TestCluster::start_old_build(&[&["--no-restart"], arguments].concat()).await
}

async fn wait_for_build(cluster: &TestCluster, id: &str, (name, ..): Build) {
    wait_for_process(cluster, id, Some(name)).await;
}

async fn wait_for_process(cluster: &TestCluster, id: &str, build_name: Option<&str>) {
    let is_ready = |node: &Value| {
        let is_running = node["state"] == "up" || node["state"] == "draining";
        node["id"] == id && build_name.is_none_or(|name| node["build"] == name) && is_running
    };
    wait_until(&format!("{id} runs the build {build_name:?}"), async || {
        let response = cluster.get("/v1/nodes").await.expect_status(200);
        response["nodes"].as_array().unwrap().iter().any(is_ready)
    })
    .await;
}

async fn switch_build(cluster: &TestCluster, id: &str, build: Build) {
    cluster.install_build(build);
    replace_process(cluster, id, Some(build.0)).await;
}

/// Follows `docs/operations.md`.
pub async fn replace_process(cluster: &TestCluster, id: &str, build_name: Option<&str>) {
    let role = cluster.get_node(id).role;
    if role == "compute" {
        expect_success(cluster, &["node", "drain", id, "--wait"]).await;
    }
    if role == "gateway" {
        expect_success(cluster, &["node", "replace", id]).await;
    } else {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
        cluster.start_node(id);
        wait_for_process(cluster, id, build_name).await;
    }
    if role == "compute" {
        expect_success(cluster, &["node", "drain", id, "--cancel"]).await;
    }
}

async fn upgrade_cluster(cluster: &TestCluster, load: &Load) {
    let mut tenant = Ledger::create(cluster, "tenant").await;
    let tenant_session = tenant.connect(cluster).await;
    let switch_builds = async |ids: &[&str], build| {
        for id in ids {
            switch_build(cluster, id, build).await;
            load.wait_for_commits(25).await.unwrap();
        }
    };
    let first_ids = [
        "controller-1",
        "controller-2",
        "acceptor-1",
        "page-server-1",
        "compute-small-1",
        "gateway-2",
    ];
    switch_builds(&first_ids, NEW_BUILD).await;
    // After this restart, the old controller follows a new leader.
    switch_builds(&["controller-3"], OLD_BUILD).await;
    expect_failure(cluster, UPGRADE, "gateway-1 (version 6)").await;
    tenant.assert_complete(cluster).await;
    switch_builds(&first_ids, OLD_BUILD).await;

    let all_ids = Vec::from_iter(
        cluster
            .manifest
            .nodes
            .iter()
            .rev()
            .map(|node| node.id.as_str()),
    );
    switch_builds(&all_ids, NEW_BUILD).await;
    let status = cluster.get("/v1/cluster").await.expect_status(200);
    assert_eq!([&status["version"], &status["available_version"]], [6, 7]);
    tenant.insert_rows(&tenant_session, 1).await;
    for id in &all_ids {
        assert!(
            !cluster.read_log(id).contains("using cluster version 7"),
            "{id}"
        );
    }

    expect_success(cluster, UPGRADE).await;
    expect_success(cluster, SUSPEND).await;
    assert!(tenant.insert_row(&tenant_session).await.is_err());
    assert_eq!(
        get_sqlstate(&cluster.try_connect(&tenant.database, 0).await),
        Some("55000")
    );
    for id in &all_ids {
        wait_for_log(cluster, id, "using cluster version 7").await;
    }
    expect_success(cluster, &["db", "resume", "tenant"]).await;
    tenant.assert_complete(cluster).await;
    load.wait_for_commits(25).await.unwrap();
}

#[tokio::test]
async fn every_role_is_upgraded_rolled_back_and_upgraded_under_load_without_a_client_error() {
    let cluster = &start_old_cluster(&["--compute", "small=2", "--gateways", "2"]).await;
    let options = LoadOptions {
        workload: Workload::Transactions,
        statements: Statements::Named,
        key_count: Some(100),
        rate: Rate::PerSecond(100),
        session_count: 8,
        thread_count: NonZeroUsize::MIN,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let list_options = LoadOptions {
        workload: Workload::ListAppend,
        ..options.clone()
    };
    let list_load = Load::start(&target, list_options).await.unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let mut logins = Ledger::create(cluster, "logins").await;
    let connect_repeatedly = async {
        for gateway_index in [0, 1].into_iter().cycle() {
            let session = cluster.try_connect(&logins.database, gateway_index).await;
            logins.insert_rows(&session.unwrap(), 5).await;
        }
    };
    tokio::select! {
        () = connect_repeatedly => {}
        () = upgrade_cluster(cluster, &load) => {}
    }
    stop_error_free_load(load).await;
    // This load has the strictest check, but its transactions conflict even without an upgrade.
    let result = list_load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);
    assert_only_conflicts(&result);
}

async fn expect_refused_start(cluster: &TestCluster, id: &str, build: Build, expected: &str) {
    cluster.install_build(build);
    cluster.restart_node(id).await;
    let pid = cluster.get_node(id).pid;
    wait_for_log(cluster, id, expected).await;
    wait_until(&format!("{id} has exited"), async || !is_process_alive(pid)).await;
}

#[tokio::test]
async fn a_build_without_the_cluster_version_is_refused_with_the_reason() {
    let cluster = &start_old_cluster(&["--compute", "small=2"]).await;
    let mut ledger = Ledger::create(cluster, "ledger").await;
    let session = ledger.connect(cluster).await;
    cluster.install_build(FUTURE_BUILD);
    cluster.restart_node("acceptor-1").await;
    wait_for_log(cluster, "acceptor-1", "this build is too new for the peer").await;
    for node in &cluster.manifest.nodes {
        switch_build(cluster, &node.id, NEW_BUILD).await;
    }

    switch_build(cluster, "acceptor-1", OLD_BUILD).await;
    let too_new = "too new: it supports cluster version 7, and the cluster has version 6";
    expect_refused_start(cluster, "acceptor-1", FUTURE_BUILD, too_new).await;
    cluster.wait_for_node_state("acceptor-1", "down").await;
    // The node list shows a refused node as down before the catalog records that.
    wait_until("the refusal names the node as down", async || {
        let text = expect_failure(cluster, UPGRADE, "by acceptor-1 (version 6").await;
        text.contains("by acceptor-1 (version 6, down).")
    })
    .await;
    cluster.install_build(NEW_BUILD);
    cluster.start_node("acceptor-1");
    wait_for_build(cluster, "acceptor-1", NEW_BUILD).await;
    switch_build(cluster, "gateway-1", OLD_BUILD).await;
    expect_failure(cluster, UPGRADE, "by gateway-1 (version 6).").await;
    switch_build(cluster, "gateway-1", NEW_BUILD).await;
    expect_success(cluster, UPGRADE).await;
    expect_failure(
        cluster,
        &["cluster", "upgrade", "--to", "6"],
        "cannot be lowered",
    )
    .await;

    cluster.install_build(OLD_BUILD);
    expect_failure(cluster, &["node", "replace", "gateway-1"], "too old").await;
    ledger.insert_rows(&session, 1).await;
    for id in [
        "compute-small-2",
        "page-server-1",
        "acceptor-1",
        "controller-1",
    ] {
        expect_refused_start(cluster, id, OLD_BUILD, "a newer build").await;
    }
    ledger.assert_complete(cluster).await;
}

#[tokio::test]
async fn a_replaced_gateway_counts_as_old_while_its_old_process_has_a_session() {
    let cluster = &start_old_cluster(&["--compute", "small=1"]).await;
    let session = Ledger::create(cluster, "ledger")
        .await
        .connect(cluster)
        .await;
    let endless_query = "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x FROM n) SELECT randomblob(9999) FROM n";
    let mut rows = pin!(session.simple_query_raw(endless_query).await.unwrap());
    rows.next().await.unwrap().unwrap();
    cluster.install_build(NEW_BUILD);
    expect_success(cluster, &["node", "replace", "gateway-1"]).await;
    expect_failure(
        cluster,
        &["cluster", "upgrade", "--to", "7"],
        "gateway-1 (version 6)",
    )
    .await;

    session.cancel_token().cancel_query(NoTls).await.unwrap();
    while rows.next().await.unwrap().is_ok() {}
    wait_for_build(cluster, "gateway-1", NEW_BUILD).await;
}

/// Returns a cluster of version 6 whose nodes run `NEW_BUILD`, with `OLD_BUILD` installed.
async fn prepare_rollback() -> TestCluster {
    let cluster = start_old_cluster(&["--compute", "small=2"]).await;
    for node in &cluster.manifest.nodes {
        switch_build(&cluster, &node.id, NEW_BUILD).await;
    }
    cluster.install_build(OLD_BUILD);
    cluster
}

/// Requests the replacement of `gateway-1`, and disconnects once `trigger` completes.
async fn abandon_replacement<T>(cluster: &TestCluster, trigger: impl Future<Output = T>) -> T {
    // A follower's forwarded call would continue after the disconnection.
    let leader_index = list_controllers_by_role(cluster).await[2];
    let path = "/v1/nodes/gateway-1/replace";
    let mut trigger = pin!(trigger);
    tokio::select! {
        output = &mut trigger => output,
        response = cluster.call_controller(leader_index, reqwest::Method::POST, path, None) => {
            response.unwrap().expect_status(200);
            trigger.await
        }
    }
}

/// Polls often, because the leader's next probe finds the new build within 100 ms.
fn wait_for_next_successor(cluster: &TestCluster) -> impl Future<Output = ()> {
    let count_successors = || {
        cluster
            .read_log("gateway-1")
            .matches("a new process accepts")
            .count()
    };
    let (previous_count, started_at) = (count_successors(), std::time::Instant::now());
    async move {
        while count_successors() == previous_count {
            assert!(started_at.elapsed() < TIMEOUT, "no successor has started");
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
}

#[tokio::test]
async fn upgrade_sees_a_gateways_rollback_whose_client_has_disconnected() {
    let cluster = &prepare_rollback().await;
    abandon_replacement(cluster, wait_for_next_successor(cluster)).await;
    let upgrade = cluster.post("/v1/cluster/upgrade", serde_json::json!({}));
    upgrade.await.expect_status(409);
}

#[tokio::test]
async fn upgrade_is_refused_until_the_build_of_a_gateways_successor_is_known() {
    let cluster = &prepare_rollback().await;
    // The successor blocks while it reads its build from a FIFO.
    let path = cluster.get_data_path().join("build");
    std::fs::remove_file(&path).unwrap();
    let status = std::process::Command::new("mkfifo").arg(&path).status();
    assert!(status.unwrap().success());
    let open_fifo = async || pipe::OpenOptions::new().open_sender(&path).ok();
    let trigger = wait_for_value("the successor opens the FIFO", open_fifo);
    let mut fifo = abandon_replacement(cluster, trigger).await;
    let request_upgrade = || cluster.post("/v1/cluster/upgrade", serde_json::json!({}));
    request_upgrade().await.expect_status(409);

    // This build lacks version 6, so the replacement fails.
    fifo.write_all(b"future 7 7").await.unwrap();
    drop(fifo);
    wait_for_log(cluster, "gateway-1", "the replacement failed").await;
    request_upgrade().await.expect_status(200);
}

#[tokio::test]
async fn a_gateways_rollback_and_an_upgrade_do_not_both_succeed() {
    let cluster = &prepare_rollback().await;
    let send_request = |path| cluster.post(path, serde_json::json!({}));
    let (rollback, upgrade) = tokio::join!(
        send_request("/v1/nodes/gateway-1/replace"),
        send_request("/v1/cluster/upgrade")
    );
    assert_ne!([rollback.status, upgrade.status], [200, 200]);
    Ledger::create(cluster, "tenant")
        .await
        .assert_complete(cluster)
        .await;
}

/// The request stands for one that a previous leader sent, and that the network has delayed.
#[tokio::test]
async fn rollback_that_reaches_a_gateway_after_the_upgrades_probe_fails_the_upgrade() {
    let cluster = &prepare_rollback().await;
    let failpoint = cluster.arm_failpoint("before-version-raise");
    let endpoint = Endpoint::new(get_flag(cluster, "gateway-1", "--listen"), 0);
    let client = Client::<GatewayControlService>::new(endpoint, read_secret(cluster));
    let roll_back = async {
        failpoint.wait_until_reached().await;
        let release_upgrade = async {
            wait_for_next_successor(cluster).await;
            drop(failpoint);
        };
        tokio::join!(
            release_upgrade,
            client.call(&GatewayRequest::ReplaceProcess, TIMEOUT)
        )
        .1
    };
    let upgrade = cluster.post("/v1/cluster/upgrade", serde_json::json!({}));
    let (rollback, upgrade) = tokio::join!(roll_back, upgrade);
    assert!(
        matches!(rollback, Ok(GatewayResponse::Replaced(Ok(_)))),
        "{rollback:?}"
    );
    upgrade.expect_status(409);
}
