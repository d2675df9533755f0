//! Measurements of a `tenure up --no-restart --zones 3` on this machine.

pub mod latency;
pub mod outages;

use std::collections::BTreeMap;

use serde_json::Value;

use crate::{AdminClient, Error};

/// The ids of the nodes of each zone.
struct Zones(BTreeMap<String, Vec<String>>);

impl Zones {
    async fn fetch(admin: &AdminClient) -> Result<Self, Error> {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in admin.list_nodes().await? {
            if let (Some(zone), Some(id)) = (node["failure_domain"].as_str(), node["id"].as_str()) {
                zones
                    .entry(zone.to_owned())
                    .or_default()
                    .push(id.to_owned());
            }
        }
        if zones.len() < 3 {
            return Err(Error::InvalidOptions(format!(
                "the cluster has {} zones; start it with `tenure up --no-restart --zones 3`",
                zones.len()
            )));
        }
        Ok(Self(zones))
    }

    fn find_zone(&self, node_id: &Value) -> Result<&str, Error> {
        let mut zones = self.0.iter();
        let zone = zones.find(|(_, ids)| ids.iter().any(|id| node_id == id));
        let zone = zone.ok_or_else(|| Error::Scenario(format!("node {node_id} has no zone")))?;
        Ok(zone.0)
    }

    fn list_nodes_outside(&self, zone: &str) -> Vec<&String> {
        let others = self.0.iter().filter(|(name, _)| *name != zone);
        others.flat_map(|(_, ids)| ids).collect()
    }
}
