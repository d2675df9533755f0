//! The zones of a cluster that has three, numbered from 1 as `tenure up --zones 3` assigns them.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::Value;

use crate::cluster::FaultCluster;
use crate::support::wait_for_value;

const ZONE_COUNT: usize = 3;

pub fn get_zone(node_id: &str) -> usize {
    let (_, number) = node_id.rsplit_once('-').unwrap();
    (number.parse::<usize>().unwrap() - 1) % ZONE_COUNT + 1
}

pub fn list_zone_nodes(cluster: &FaultCluster, zone: usize) -> Vec<String> {
    let mut ids = cluster.list_all_node_ids();
    ids.retain(|id| get_zone(id) == zone);
    ids
}

/// Asks only the controller in `zone`. A read that first tried a paused one would wait for its timeout.
async fn fetch_from_zone(cluster: &FaultCluster, zone: usize, path: &str) -> Value {
    wait_for_value(&format!("zone {zone} answers {path}"), async || {
        let response = cluster
            .call_controller(zone - 1, Method::GET, path, None)
            .await
            .ok()?;
        (response.status != 503).then(|| response.expect_status(200))
    })
    .await
}

/// Returns the names of the databases whose current or next acceptors lack a zone.
pub async fn list_unspread_databases(cluster: &FaultCluster, live_zone: usize) -> Vec<String> {
    let lacks_zone = |acceptors: &Value| {
        acceptors.as_array().is_some_and(|ids| {
            BTreeSet::from_iter(ids.iter().map(|id| get_zone(id.as_str().unwrap()))).len()
                < ZONE_COUNT
        })
    };
    let fetch_json = async |path: &str| fetch_from_zone(cluster, live_zone, path).await;
    let listing = fetch_json("/v1/databases").await;
    let mut names = Vec::new();
    for entry in listing["databases"].as_array().unwrap() {
        let name = entry["name"].as_str().unwrap();
        let database = fetch_json(&format!("/v1/databases/{name}")).await;
        if lacks_zone(&database["acceptors"]) || lacks_zone(&database["next_acceptors"]) {
            names.push(name.to_owned());
        }
    }
    names
}
