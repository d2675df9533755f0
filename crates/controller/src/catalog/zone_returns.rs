//! Gives the acceptors of a zone time to return together.
//!
//! The first one back is the only spare for the logs of all the others, and would receive them all.
//! So the command that brings it back also turns the others from expired to down, which restarts
//! their `--replace-after-ms`.

use std::collections::BTreeSet;

use tenure_protocol::{ClusterVersion, Role};

use super::{Catalog, Health, Nodes};

fn list_live_zones(nodes: &Nodes) -> BTreeSet<String> {
    let acceptors = nodes.iter_role(Role::Acceptor).filter(|node| node.is_up());
    acceptors
        .filter_map(|node| node.registration.failure_domain.clone())
        .collect()
}

impl Catalog {
    pub(super) fn track_zone_returns<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        if self.get_version() < ClusterVersion(5) {
            return change(self);
        }
        let previous_zones = list_live_zones(&self.nodes);
        let result = change(self);
        let returned_zones = &list_live_zones(&self.nodes) - &previous_zones;
        for node in self.nodes.0.values_mut().filter(|node| !node.is_removed) {
            if (node.registration.role, node.health) == (Role::Acceptor, Health::Expired)
                && node
                    .get_zone()
                    .is_some_and(|zone| returned_zones.contains(zone))
            {
                node.health = Health::Down;
            }
        }
        result
    }
}
