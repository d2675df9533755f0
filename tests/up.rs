//! `tenure up`: its files, its processes and its errors.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;
use support::{TENURE, TestCluster, is_process_alive, query_integer, wait_for_value};
use tenure_test_support as support;

const SMALL_CLUSTER: &[&str] = &["--compute", "small=1", "--page-servers", "1"];

/// Connects with the URL of the last `psql` line that `up` has printed, once it has printed `count`.
async fn connect_to_demo(cluster: &TestCluster, count: usize) -> tokio_postgres::Client {
    let url = wait_for_value("`up` prints a psql line", async || {
        let log = cluster.read_log("up");
        let mut urls = log
            .lines()
            .filter_map(|line| line.trim().strip_prefix("psql "));
        urls.nth(count - 1).map(str::to_owned)
    })
    .await;
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    client
}

#[tokio::test]
async fn default_cluster_matches_its_manifest() {
    let mut cluster = TestCluster::start(&[]).await;
    let (manifest, base_port) = (&cluster.manifest, cluster.get_base_port());
    assert_eq!(manifest.gateways, [format!("127.0.0.1:{base_port}")]);
    assert_eq!(
        manifest.admin_urls[0],
        format!("http://127.0.0.1:{}", base_port + 10)
    );
    let roles = [
        "gateway",
        "controller",
        "acceptor",
        "page-server",
        "compute",
    ];
    assert_eq!(
        roles.map(|role| cluster.list_node_ids(role).len()),
        [1, 3, 3, 2, 6]
    );
    for node in &manifest.nodes {
        assert!(is_process_alive(node.pid));
        assert_eq!(node.argv[1], node.role);
        assert_eq!(
            node.data_dir.is_none(),
            ["gateway", "compute"].contains(&&*node.role)
        );
    }
    for name in [
        "cluster.json",
        "cluster-secret",
        "admin-token",
        "passwords/demo",
    ] {
        let metadata = cluster.get_data_path().join(name).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{name}");
    }

    let second = cluster.run_cli(&["up"]).await;
    assert!(!second.status.success());
    assert!(String::from_utf8_lossy(&second.stderr).contains("another `tenure up` is running"));

    cluster.pause_node("acceptor-1");
    assert!(cluster.stop(Signal::INT).await.success());
    assert!(cluster.read_manifest().is_none());
}

#[tokio::test]
async fn later_starts_bring_the_data_back() {
    let mut cluster = TestCluster::start(SMALL_CLUSTER).await;
    let session = connect_to_demo(&cluster, 1).await;
    session
        .batch_execute("CREATE TABLE starts (id INTEGER PRIMARY KEY)")
        .await
        .unwrap();
    session
        .batch_execute("INSERT INTO starts DEFAULT VALUES")
        .await
        .unwrap();
    for (signal, count) in [(Signal::TERM, 2), (Signal::KILL, 3)] {
        cluster.stop(signal).await;
        cluster.start_again().await;
        let session = connect_to_demo(&cluster, count).await;
        session
            .batch_execute("INSERT INTO starts DEFAULT VALUES")
            .await
            .unwrap();
        let row_count = query_integer(&session, "SELECT count(*) FROM starts")
            .await
            .unwrap();
        assert_eq!(row_count, count as i64);
    }

    cluster.stop(Signal::TERM).await;
    let changed = cluster.run_cli(&["up", "--controllers", "5"]).await;
    assert!(String::from_utf8_lossy(&changed.stderr).contains("created with --controllers 3"));
}

#[tokio::test]
async fn exited_node_is_restarted() {
    let cluster = TestCluster::start(SMALL_CLUSTER).await;
    let old_pid = cluster.get_node("acceptor-2").pid;
    cluster.kill_node("acceptor-2").await;
    let find_new_pid =
        async || Some(cluster.get_node("acceptor-2").pid).filter(|pid| *pid != old_pid);
    assert!(is_process_alive(
        wait_for_value("cluster.json has a new pid", find_new_pid).await
    ));
    cluster.wait_for_node_state("acceptor-2", "up").await;
}

#[tokio::test]
async fn argv_starts_each_role_again_on_an_empty_directory() {
    let cluster = TestCluster::start(&[SMALL_CLUSTER, &["--no-restart"]].concat()).await;
    let database = cluster.create_database("shop", json!({})).await;
    cluster
        .connect(&database)
        .await
        .batch_execute("CREATE TABLE t (x INTEGER); INSERT INTO t VALUES (7)")
        .await
        .unwrap();
    for id in [
        "acceptor-1",
        "controller-1",
        "page-server-1",
        "compute-small-1",
        "gateway-1",
    ] {
        let node = cluster.get_node(id);
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
        assert_eq!(cluster.get_node(id).pid, node.pid);
        if node.data_dir.is_some() {
            cluster.wipe_node(id);
        }
        cluster.start_node(id);
        cluster.wait_for_node_state(id, "up").await;
    }
    let session = cluster.connect(&database).await;
    assert_eq!(query_integer(&session, "SELECT x FROM t").await.unwrap(), 7);
}

#[test]
fn invalid_starts_name_their_cause() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    // The first port that `up` checks is the first controller's.
    let base_port = (address.port() - 20).to_string();
    let cases: [(&[&str], &str); 5] = [
        (&[], &format!("controller-1 cannot listen on {address}")),
        (&["--compute", "huge=1"], "small, medium or large"),
        (&["--compute", "small=0"], "at least one compute node"),
        (&["--compute", "small=500"], "more than 200 ports"),
        (&["--acceptors", "0"], "1..=30"),
    ];
    for (arguments, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new(TENURE);
        command
            .args(["up", "--base-port", &base_port, "--data-dir"])
            .arg(directory.path());
        let output = command.args(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{message}"
        );
    }
}

#[tokio::test]
async fn every_zone_has_every_role() {
    let mut cluster = TestCluster::start(&["--zones", "3", "--compute", "small=1"]).await;
    let manifest = std::fs::read(cluster.get_data_path().join("cluster.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    for listing in [manifest, cluster.get("/v1/nodes").await.expect_status(200)] {
        let nodes = listing["nodes"].as_array().unwrap();
        assert_eq!(nodes.len(), 15);
        for node in nodes {
            let (_, number) = node["id"].as_str().unwrap().rsplit_once('-').unwrap();
            assert_eq!(node["failure_domain"], format!("zone-{number}"));
        }
    }

    assert!(cluster.stop(Signal::TERM).await.success());
    let port = cluster.get_base_port().to_string();
    let arguments = ["up", "--base-port", &port, "--zones", "4"];
    let stderr = cluster.run_cli(&arguments).await.stderr;
    assert!(String::from_utf8_lossy(&stderr).contains("needs a controller in each zone"));
}
