//! What an operator watches: metrics, readiness, usage, the status page, the API's description and `tenure demo`.

mod history;
mod idle_cost;
mod usage;

use serde_json::json;
use support::{PortRange, TENURE, TestCluster, wait_until};
use tenure_test_support as support;

async fn fetch_text(url: String) -> Option<(u16, String)> {
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap();
    let response = client.get(url).send().await.ok()?;
    Some((response.status().as_u16(), response.text().await.ok()?))
}

async fn fetch_from_node(cluster: &TestCluster, id: &str, path: &str) -> Option<(u16, String)> {
    fetch_text(format!(
        "{}{path}",
        cluster.get_node(id).monitoring_url.unwrap()
    ))
    .await
}

#[tokio::test]
async fn raised_codes_share_one_series_of_errors() {
    let cluster = TestCluster::start(&[]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    for index in 0..20 {
        let sql = format!("DO $$ BEGIN RAISE SQLSTATE 'U{index:04}'; END $$");
        client.batch_execute(&sql).await.unwrap_err();
    }
    let (_, metrics) = (fetch_from_node(&cluster, "gateway-1", "/metrics").await).unwrap();
    let is_series = |line: &&str| line.starts_with("tenure_gateway_errors_total{");
    assert_eq!(
        Vec::from_iter(metrics.lines().filter(is_series)),
        ["tenure_gateway_errors_total{sqlstate=\"P0001\"} 20"]
    );
}

#[tokio::test]
async fn every_role_reports_its_work_without_secrets_or_values() {
    let cluster = TestCluster::start(&[]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE t (v TEXT UNIQUE)")
        .await
        .unwrap();
    for is_first in [true, false] {
        assert_eq!(
            client
                .batch_execute("INSERT INTO t VALUES ('private')")
                .await
                .is_ok(),
            is_first
        );
    }

    let writer_node = cluster.get_writer_node("shop").await;
    let expected_lines = [
        ("gateway-1", "tenure_gateway_sessions 1\n"),
        (
            "gateway-1",
            "tenure_gateway_errors_total{sqlstate=\"23505\"} 1\n",
        ),
        ("gateway-1", "tenure_gateway_request_seconds_count 3\n"),
        (&writer_node, "tenure_compute_records_total 2\n"),
        ("acceptor-1", "tenure_acceptor_sync_seconds_bucket"),
        ("page-server-1", "tenure_page_server_received_records_total"),
        ("controller-1", "tenure_controller_leader"),
    ];
    for (id, line) in expected_lines {
        let has_line = async || {
            fetch_from_node(&cluster, id, "/metrics")
                .await
                .unwrap()
                .1
                .contains(line)
        };
        wait_until(&format!("{id} reports {line}"), has_line).await;
    }
    for node in &cluster.manifest.nodes {
        let (_, metrics) = fetch_from_node(&cluster, &node.id, "/metrics")
            .await
            .unwrap();
        let output = metrics + &cluster.read_log(&node.id);
        for secret in ["private", &database.password, &cluster.manifest.admin_token] {
            assert!(!output.contains(secret), "{} reveals {secret}", node.id);
        }
    }
}

#[tokio::test]
async fn transactions_share_a_description_only_under_the_same_schema() {
    let cluster = TestCluster::start(&["--controllers", "1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    // The gateway alternates between its two threads, and each has its own descriptions.
    let first = cluster.connect(&database).await;
    let _other_thread = cluster.connect(&database).await;
    let second = cluster.connect(&database).await;
    let count_requests = async || {
        let (_, metrics) = fetch_from_node(&cluster, "gateway-1", "/metrics")
            .await
            .unwrap();
        let mut lines = metrics.lines();
        let count =
            lines.find_map(|line| line.strip_prefix("tenure_gateway_request_seconds_count "));
        count.unwrap().parse::<u32>().unwrap()
    };
    first.batch_execute("CREATE TABLE t (a int)").await.unwrap();
    for (client, script, expected_name, expected_request_count) in [
        (&first, "BEGIN; SELECT * FROM t", "a", 1),
        (&second, "BEGIN; INSERT INTO t VALUES (1)", "a", 0),
        (&second, "ALTER TABLE t RENAME a TO b", "b", 1),
        (&second, "ROLLBACK; ALTER TABLE t RENAME a TO c", "c", 1),
        (&first, "SELECT * FROM t", "a", 0),
        (&first, "COMMIT; BEGIN", "c", 1),
        (&first, "SELECT * FROM t", "c", 1),
        (&second, "BEGIN; SELECT * FROM t", "c", 0),
        (&second, "CREATE TEMP TABLE t (d int)", "d", 1),
        (&second, "COMMIT; BEGIN; SELECT * FROM main.t", "d", 1),
        (&first, "SELECT * FROM t", "c", 0),
    ] {
        client.batch_execute(script).await.unwrap();
        let previous_count = count_requests().await;
        let statement = client.prepare("SELECT * FROM t").await.unwrap();
        let actual = (
            statement.columns()[0].name(),
            count_requests().await - previous_count,
        );
        assert_eq!(actual, (expected_name, expected_request_count), "{script}");
    }
}

#[tokio::test]
async fn readiness_follows_registration_and_drain() {
    let cluster = TestCluster::start(&["--no-restart", "--controllers", "1"]).await;
    let wait_for_readiness = async |status: u16, text: &str| {
        let expected = Some((status, format!("{text}\n")));
        wait_until(text, async || {
            fetch_from_node(&cluster, "compute-small-1", "/ready").await == expected
        })
        .await;
        assert_eq!(
            fetch_from_node(&cluster, "compute-small-1", "/health")
                .await
                .unwrap()
                .0,
            200
        );
    };
    wait_for_readiness(200, "ready").await;
    cluster
        .post("/v1/nodes/compute-small-1/drain", json!({}))
        .await
        .expect_status(202);
    wait_for_readiness(503, "draining").await;
    cluster.kill_node("controller-1").await;
    cluster.restart_node("compute-small-1").await;
    wait_for_readiness(503, "not registered").await;
}

#[tokio::test]
async fn openapi_document_matches_the_routes_and_their_replies() {
    let cluster = TestCluster::start(&["--controllers", "1"]).await;
    cluster
        .run_node_suite("tests/monitoring/openapi.test.js")
        .await;
}

#[tokio::test]
async fn status_page_works_in_a_browser() {
    let cluster = TestCluster::start(&[]).await;
    cluster
        .run_node_suite("tests/monitoring/status_page.test.js")
        .await;
}

#[tokio::test]
async fn demo_moves_and_kills_a_writer_with_a_valid_history() {
    let ports = PortRange::reserve();
    let arguments = [
        "demo",
        "--rate",
        "300",
        "--base-port",
        &ports.base_port.to_string(),
    ];
    let output = tokio::process::Command::new(TENURE)
        .args(arguments)
        .output()
        .await
        .unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(
        output.status.success(),
        "{printed}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    for expected in [
        "Moved it to compute-large",
        "Killed compute-small",
        "History: valid",
    ] {
        assert!(printed.contains(expected), "{printed}");
    }
}
