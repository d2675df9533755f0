//! Counts the databases that the loss of each zone would harm, and words the notices about zones.

use std::collections::BTreeMap;

use tenure_protocol::Role;

use super::zones::{
    count_in_zone, find_zone_limit, has_multiple_zones, is_same_zone, resolve_entries,
};
use crate::catalog::{Catalog, Database, NodeEntry, Nodes};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ZoneReport {
    database_count: u64,
    /// The number of logs of which each zone has a majority.
    log_counts: BTreeMap<String, u64>,
    /// The number of databases of which each zone has every page server.
    page_server_counts: BTreeMap<String, u64>,
}

/// Returns a zone that has at least `min_count` of `replicas`.
fn find_zone<'a>(replicas: &[&'a NodeEntry], min_count: usize) -> Option<&'a str> {
    let nodes = replicas
        .iter()
        .filter(|node| count_in_zone(replicas, node) >= min_count);
    nodes.filter_map(|node| node.get_zone()).next()
}

/// Returns a zone without which the controllers have no majority.
fn find_controller_zone(nodes: &Nodes) -> Option<&str> {
    let controllers = Vec::from_iter(nodes.iter_role(Role::Controller));
    find_zone(&controllers, controllers.len().div_ceil(2))
}

impl ZoneReport {
    /// Returns whether the loss of one zone would harm the log or the page servers of `database`.
    pub(super) fn add_database(&mut self, nodes: &Nodes, database: &Database) -> bool {
        self.database_count += 1;
        let mut is_at_risk = false;
        for (counts, ids) in [
            (&mut self.log_counts, &database.acceptors),
            (&mut self.page_server_counts, &database.page_servers),
        ] {
            // A majority of one or two page servers is all of them.
            if let Some(zone) = find_zone(&resolve_entries(nodes, ids), ids.len() / 2 + 1) {
                *counts.entry(zone.to_owned()).or_default() += 1;
                is_at_risk = true;
            }
        }
        is_at_risk
    }

    /// Returns the number of databases that depend on a single zone, by the role that they need from it.
    pub fn count_databases_at_risk(&self, nodes: &Nodes) -> [(Role, u64); 3] {
        [
            (Role::Acceptor, self.log_counts.values().sum()),
            (Role::PageServer, self.page_server_counts.values().sum()),
            (
                Role::Controller,
                find_controller_zone(nodes).map_or(0, |_| self.database_count),
            ),
        ]
    }

    /// `member_count` is the number of acceptors of a log.
    pub fn list_notices(
        &self,
        catalog: &Catalog,
        node: &NodeEntry,
        member_count: usize,
    ) -> Vec<String> {
        let nodes = catalog.get_nodes();
        if !has_multiple_zones(nodes) {
            return Vec::new();
        }
        let notices = [
            self.describe_risk(catalog, node),
            describe_missing_spare(nodes, node, member_count),
        ];
        notices.into_iter().flatten().collect()
    }

    fn describe_risk(&self, catalog: &Catalog, node: &NodeEntry) -> Option<String> {
        Some(match (node.registration.role, node.get_zone()) {
            (Role::Acceptor, None) => {
                "it has no --failure-domain, so it counts as a zone by itself, and the zone that \
                it runs in can get a majority of a log"
                    .to_owned()
            }
            (Role::Acceptor, Some(zone)) => format!(
                "the loss of zone {zone} can lose commits of {}, because it has a majority of the \
                 acceptors of each. {}",
                format_database_count(*self.log_counts.get(zone)?),
                match catalog.requires_placements() {
                    true => "The logs move while acceptors are up in three zones",
                    false => "The logs move after `tenure cluster upgrade`",
                }
            ),
            (Role::PageServer, Some(zone)) => format!(
                "the loss of zone {zone} would interrupt {}, because it has every page server of \
                 each. They move while a page server is up in another zone",
                format_database_count(*self.page_server_counts.get(zone)?),
            ),
            (Role::Controller, Some(zone))
                if find_controller_zone(catalog.get_nodes()) == Some(zone) =>
            {
                format!(
                    "the loss of zone {zone} would stop every wake and failover, because the other zones \
                 have no majority of the controllers. Run the controllers in three zones"
                )
            }
            _ => return None,
        })
    }
}

fn describe_missing_spare(nodes: &Nodes, node: &NodeEntry, member_count: usize) -> Option<String> {
    let zone = node.get_zone()?;
    let iter_eligible = || {
        nodes
            .iter_role(Role::Acceptor)
            .filter(|it| it.is_eligible())
    };
    let lacks_spare = node.registration.role == Role::Acceptor
        && node.needs_replacement()
        && node.database_count > 0
        && find_zone_limit(nodes.iter_role(Role::Acceptor), member_count).is_some()
        && find_zone_limit(iter_eligible(), member_count).is_none()
        && !iter_eligible().any(|spare| is_same_zone(node, spare));
    lacks_spare.then(|| {
        format!(
            "its logs stay until another acceptor is up in zone {zone} or in a new zone, because no \
             zone may have a majority of a log"
        )
    })
}

fn format_database_count(count: u64) -> String {
    format!("{count} database{}", if count == 1 { "" } else { "s" })
}
