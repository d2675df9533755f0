//! Publishes the leader's view of the cluster as metrics.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::gauge;
use tenure_protocol::Role;

use super::Controller;
use crate::catalog::LinkFault;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const ROLES: [Role; 5] = [
    Role::Gateway,
    Role::Controller,
    Role::Compute,
    Role::Acceptor,
    Role::PageServer,
];

/// Reads only the node table, so that stopped databases cost nothing.
pub(super) async fn update_gauges(controller: Arc<Controller>) -> Infallible {
    loop {
        controller.read_catalog(|catalog| {
            for role in ROLES {
                let nodes = catalog.get_nodes().iter_role(role);
                let down_count = nodes.filter(|node| !node.is_up()).count();
                gauge!("tenure_controller_down_nodes", "role" => role.to_string())
                    .set(down_count as f64);
            }
            let faults = catalog
                .get_nodes()
                .iter()
                .flat_map(|node| node.link_faults.values());
            let fault_count = faults
                .filter(|fault| **fault != LinkFault::Recovering)
                .count();
            gauge!("tenure_controller_faulty_links").set(fault_count as f64);
            let zone_report = controller.zone_report.lock();
            for (role, count) in zone_report.count_databases_at_risk(catalog.get_nodes()) {
                gauge!("tenure_controller_databases_at_zone_risk", "role" => role.to_string())
                    .set(count as f64);
            }
        });
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
