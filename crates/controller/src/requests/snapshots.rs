//! Finds the history that open transactions keep from garbage collection.

use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::{DatabaseId, Lsn};

use super::{Leader, read_database};
use crate::catalog::{Catalog, Cleanup, Database};
use crate::planner::{Call, Reply};

/// Returns an LSN that no present or future transaction reads before. It is unknown while a
/// writer starts, and while an earlier one may still run a read.
pub async fn fetch_oldest_snapshot(leader: &impl Leader, id: DatabaseId) -> Option<Lsn> {
    let read_entry = |catalog: &Catalog, database: &Database| {
        let assignment = database.get_assignment();
        let assignment = assignment.filter(|_| !has_retiring_writer(catalog, database));
        let writer = assignment.map(|it| it.writer.location.clone());
        Some((database.get_seal(), writer))
    };
    let writer = match read_database(leader, id, read_entry)? {
        (Some(seal), _) => return Some(seal.lsn),
        (None, writer) => writer?,
    };
    let request = ComputeRequest::GetOldestSnapshot(writer.id);
    let call = Call::Compute(writer.node, writer.shard, request);
    match leader.call_node(call).await? {
        Reply::Compute(ComputeResponse::OldestSnapshot(lsn)) => Some(lsn),
        _ => None,
    }
}

fn has_retiring_writer(catalog: &Catalog, database: &Database) -> bool {
    database.cleanups.iter().any(|cleanup| match cleanup {
        Cleanup::RemoveWriter {
            writer,
            is_retiring,
        } => *is_retiring && !catalog.get_nodes().is_lost(writer),
        _ => false,
    })
}
