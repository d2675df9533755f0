//! P8 after a zone joins and during a drain. `random_mix` has outages in sequence.

use serde_json::json;

use crate::cluster::FaultCluster;
use crate::promises::Faults;
use crate::quiet_database::QuietDatabase;
use crate::run::Run;
use crate::support::wait_until;
use crate::zone_layout::{get_zone, list_unspread_databases};

async fn wait_for_risk_gauge(cluster: &FaultCluster, expected: u64) {
    let line =
        format!("tenure_controller_databases_at_zone_risk{{role=\"acceptor\"}} {expected}\n");
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until(&format!("the leader reports {line}"), async || {
        let url = cluster
            .get_node(&cluster.find_leader().await)
            .monitoring_url
            .unwrap();
        let response = client.get(format!("{url}/metrics")).send().await.unwrap();
        response.text().await.unwrap().contains(&line)
    })
    .await;
}

async fn wait_for_database_count(cluster: &FaultCluster, id: &str, expected: u64) {
    wait_until(&format!("{id} has {expected} databases"), async || {
        let listing = cluster.get("/v1/nodes").await.expect_status(200);
        let mut nodes = listing["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["id"] == id && node["database_count"] == expected)
    })
    .await;
}

#[tokio::test]
async fn logs_from_before_the_third_zone_are_spread_without_a_client_error() {
    let cluster = FaultCluster::start(&["--acceptors=6"]).await;
    let add_zone = |id: &str, argv: &mut Vec<String>| {
        argv.push(format!("--failure-domain=zone-{}", get_zone(id)));
    };
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let first_zone = ["acceptor-1", "acceptor-4"];
    cluster.kill_nodes(&first_zone).await;
    for id in first_zone {
        wait_for_database_count(&cluster, id, 0).await;
        let response = cluster.delete(&format!("/v1/nodes/{id}")).await;
        response.expect_status(204);
    }

    for id in cluster.list_all_node_ids() {
        if !first_zone.contains(&id.as_str()) {
            cluster.kill_node(&id).await;
            cluster.start_nodes_with(&[id], add_zone).await;
        }
    }
    let run = Run::start(&cluster).await;
    assert_eq!(list_unspread_databases(&cluster, 1).await.len(), 3);
    wait_for_risk_gauge(&cluster, 3).await;

    cluster.start_nodes_with(&first_zone, add_zone).await;
    wait_for_risk_gauge(&cluster, 0).await;
    assert_eq!(list_unspread_databases(&cluster, 1).await, [""; 0]);
    assert_eq!(cluster.get_database("quiet").await["state"], "stopped");
    quiet.wake_and_stop().await;
    run.check_promises(&Faults::default()).await;
}

#[tokio::test]
async fn drain_of_a_zones_last_acceptor_waits_for_another_there() {
    let cluster = FaultCluster::start(&["--zones=3", "--acceptors=6"]).await;
    let run = Run::start(&cluster).await;
    let (first_path, second_path) = ("/v1/nodes/acceptor-1/drain", "/v1/nodes/acceptor-4/drain");
    cluster.post(first_path, json!({})).await.expect_status(202);
    wait_for_database_count(&cluster, "acceptor-1", 0).await;
    cluster
        .post(second_path, json!({}))
        .await
        .expect_status(202);
    cluster
        .wait_for_notice("until another acceptor is up in zone zone-1")
        .await;
    run.complete_handoff().await;
    run.wait_for_progress().await;
    assert_eq!(list_unspread_databases(&cluster, 1).await, [""; 0]);

    cluster.delete(first_path).await.expect_status(200);
    wait_for_database_count(&cluster, "acceptor-4", 0).await;
    assert_eq!(list_unspread_databases(&cluster, 1).await, [""; 0]);
    run.check_promises(&Faults::default()).await;
}
