//! The arithmetic of zones. A zone is a `--failure-domain`, and a node without one is a zone by itself.

use std::collections::BTreeMap;

use tenure_protocol::NodeId;

use crate::catalog::{NodeEntry, Nodes};

pub(super) fn is_same_zone(node: &NodeEntry, other: &NodeEntry) -> bool {
    match node.get_zone() {
        Some(zone) => other.get_zone() == Some(zone),
        None => node.get_id() == other.get_id(),
    }
}

/// Returns how many of `replicas` are in the zone of `node`.
pub(super) fn count_in_zone(replicas: &[&NodeEntry], node: &NodeEntry) -> usize {
    replicas.iter().filter(|it| is_same_zone(node, it)).count()
}

/// Returns the largest number of `replicas` in one zone.
pub(super) fn count_max_in_zone(replicas: &[&NodeEntry]) -> usize {
    let counts = replicas.iter().map(|node| count_in_zone(replicas, node));
    counts.max().unwrap_or(0)
}

/// Returns the most members of a log that one zone may have without being a majority, or `None` if
/// `acceptors` are in too few zones to supply `member_count` members within that limit.
pub(super) fn find_zone_limit<'a>(
    acceptors: impl Iterator<Item = &'a NodeEntry>,
    member_count: usize,
) -> Option<usize> {
    let limit = (member_count / 2).max(1);
    let mut counts = BTreeMap::<&str, usize>::new();
    let mut usable_acceptors = acceptors.filter(|node| {
        node.get_zone().is_none_or(|zone| {
            let count = counts.entry(zone).or_default();
            *count += 1;
            *count <= limit
        })
    });
    usable_acceptors
        .nth(member_count.saturating_sub(1))
        .map(|_| limit)
}

/// Returns whether nodes have at least two different `--failure-domain`s.
pub(super) fn has_multiple_zones(nodes: &Nodes) -> bool {
    let mut zones = nodes.iter().filter_map(NodeEntry::get_zone);
    zones
        .next()
        .is_some_and(|first| zones.any(|zone| zone != first))
}

pub(super) fn resolve_entries<'a>(nodes: &'a Nodes, ids: &[NodeId]) -> Vec<&'a NodeEntry> {
    ids.iter().map(|id| &nodes[id]).collect()
}
