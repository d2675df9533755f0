//! Chooses the targets of a batch of failovers.
//!
//! A choice ranks every compute node, which costs more than applying the failover. So in a large batch,
//! one choice serves several small databases that the rules cannot tell apart.

use std::collections::BTreeSet;

use tenure_protocol::{DatabaseId, Role, Size};

use super::{PendingLoads, Placer, place_edit};
use crate::catalog::{Catalog, Database, DatabaseCommand, FailoverBatch, FailoverGroup};

/// The catalog is locked while it applies a batch, and the first clients wait for one batch only.
const MAX_BATCH_LENGTH: usize = 2048;
/// With at least this many choices, the targets' loads are as even as with one for each database.
const MIN_CHOICE_COUNT: usize = 128;

impl Placer {
    /// Omits the databases that have no writer, or no target.
    pub fn place_failovers(&self, catalog: &Catalog, ids: &[DatabaseId]) -> FailoverBatch {
        let mut pending_loads = self.pending_loads.lock().clone();
        self.place_batch(catalog, ids, &mut pending_loads)
    }

    /// Like [`Self::place_failovers`]. Each batch counts the earlier ones, which `catalog` lacks.
    pub fn iter_failover_batches(
        &self,
        catalog: &Catalog,
        ids: &[DatabaseId],
    ) -> impl Iterator<Item = FailoverBatch> {
        let mut pending_loads = self.pending_loads.lock().clone();
        (ids.chunks(MAX_BATCH_LENGTH))
            .map(move |ids| self.place_batch(catalog, ids, &mut pending_loads))
    }

    fn place_batch(
        &self,
        catalog: &Catalog,
        ids: &[DatabaseId],
        pending_loads: &mut PendingLoads,
    ) -> FailoverBatch {
        let compute_nodes = catalog.get_nodes().iter_role(Role::Compute);
        let faulty_peers = BTreeSet::from_iter(compute_nodes.flat_map(|it| it.link_faults.keys()));
        let describe_database = |id: &DatabaseId| {
            let database: &Database = catalog.get_database(*id)?;
            let assignment = database.get_assignment()?;
            let writer = &assignment.writer.location;
            let needs_own_choice = database.size > Size::Small
                || assignment.standby.is_some()
                || pending_loads.demands.is_busy(*id)
                || database.get_active_handoff().is_some()
                || database
                    .iter_acceptors()
                    .any(|id| faulty_peers.contains(id));
            let key = (
                needs_own_choice.then_some(*id),
                &writer.node.id,
                &database.page_servers,
            );
            Some((key, database, writer.id))
        };
        let mut databases = Vec::from_iter(ids.iter().filter_map(describe_database));
        // The demand of the others lasts only for their starts, so the busy ones choose first.
        databases.sort_by_key(|(key, it, _)| (!pending_loads.demands.is_busy(it.id), *key));
        let max_group_length = (databases.len() / MIN_CHOICE_COUNT).max(1);
        let groups = (databases.chunk_by(|first, second| first.0 == second.0))
            .flat_map(|similar| similar.chunks(max_group_length))
            .filter_map(|group| {
                let (_, database, writer) = group[0];
                let command = DatabaseCommand::FailOver(writer);
                let placement = place_edit(catalog, pending_loads, database, &command, None)?;
                pending_loads.add_placement(&placement, group.len() as i32);
                let target = placement.shard?;
                let mut shared_loads = self.pending_loads.lock();
                for (_, database, _) in group {
                    for demands in [&mut pending_loads.demands, &mut shared_loads.demands] {
                        demands.reserve_thread(&target.node, target.shard, database.id);
                    }
                }
                Some(FailoverGroup {
                    target,
                    lost_writers: group
                        .iter()
                        .map(|(_, it, writer)| (it.id, *writer))
                        .collect(),
                })
            });
        FailoverBatch {
            revision: catalog.get_revision(),
            groups: groups.collect(),
        }
    }
}
