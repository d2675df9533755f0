//! Fails over the writers of lost nodes in batches, so that no client waits for the leader's work on
//! other databases.
//!
//! One command gives each database of a batch a *pending* writer and its term. One call then creates
//! those writers on each shard, and one tells each gateway where they are. A gateway starts a pending
//! writer when it needs it, and hears of its election from that writer. The [`ScanQueue`](super::ScanQueue)
//! starts the others in the background.
//!
//! Each step only overtakes the database's [`Planner`](super::Planner), which does whatever a batch
//! omits or a failed call leaves undone. So none is repeated.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tenure_protocol::messages::compute_control::{ComputeRequest, WriterSpec};
use tenure_protocol::messages::gateway_control::{GatewayRequest, PendingWriters};
use tenure_protocol::{ClusterVersion, DatabaseId, Peer, Role};

use super::Call;
use super::writer::{build_election, build_writer_spec};
use crate::catalog::{Assignment, Catalog, Database};

fn has_batches(catalog: &Catalog) -> bool {
    catalog.get_version() >= ClusterVersion(7) && !catalog.is_restoring()
}

/// Returns the databases to fail over in batches: the largest first, and then those that are busy
/// enough for a standby or have a waiting client.
pub fn list_lost_databases(
    catalog: &Catalog,
    has_waiting_client: impl Fn(DatabaseId) -> bool,
) -> Vec<DatabaseId> {
    let is_lost = |it: &Assignment| {
        (it.candidate.is_none() && it.stop.is_none() && it.failed_start_count == 0)
            && catalog.get_nodes().is_host_lost(&it.writer)
    };
    let databases = (catalog.iter_active_entries())
        .take_while(|_| has_batches(catalog))
        .filter(|database| database.get_assignment().is_some_and(is_lost));
    let rank = |it: &Database| {
        let has_standby = it.get_assignment().is_some_and(|it| it.standby.is_some());
        (
            Reverse((it.size, has_standby || has_waiting_client(it.id))),
            it.id,
        )
    };
    let mut ranks = Vec::from_iter(databases.map(rank));
    ranks.sort_unstable();
    ranks.into_iter().map(|(_, id)| id).collect()
}

/// Returns the calls that create and announce the pending writers of `databases`.
pub fn plan_announcements<'a>(
    catalog: &Catalog,
    databases: impl Iterator<Item = &'a Database>,
) -> Vec<Call> {
    let nodes = catalog.get_nodes();
    let mut shards = BTreeMap::<(&Peer, u16), (Vec<WriterSpec>, Vec<_>)>::new();
    for database in databases.take_while(|_| has_batches(catalog)) {
        if let Some(assignment) = database.get_assignment().filter(|it| it.is_pending(nodes)) {
            let (writer, location) = (&assignment.writer, &assignment.writer.location);
            let (specs, writers) = shards.entry((&location.node, location.shard)).or_default();
            specs.push(build_writer_spec(
                nodes,
                database,
                writer,
                build_election(assignment),
            ));
            writers.push((database.id, location.id, assignment.grant.term));
        }
    }
    let (mut calls, mut groups) = (Vec::new(), Vec::new());
    for ((node, shard), (specs, writers)) in shards {
        calls.push(Call::Compute(
            node.clone(),
            shard,
            ComputeRequest::CreateWriters(specs),
        ));
        groups.push(PendingWriters {
            node: node.clone(),
            shard,
            writers,
        });
    }
    let gateways = (nodes.iter_role(Role::Gateway)).filter(|it| it.is_up() && !groups.is_empty());
    calls.extend(gateways.map(|gateway| {
        Call::Gateway(
            gateway.get_peer(),
            GatewayRequest::AnnouncePendingWriters(groups.clone()),
        )
    }));
    calls
}
