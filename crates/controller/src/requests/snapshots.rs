//! Finds the history that open transactions keep from garbage collection.

use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::{DatabaseId, Lsn, WriterLocation};

use super::{Leader, read_database};
use crate::catalog::{Catalog, Cleanup, Database};
use crate::planner::{Call, Reply};

/// Returns an LSN that no present or future transaction reads before. It is unknown while a
/// writer starts, or one that may still run a read does not answer.
pub async fn fetch_oldest_snapshot(leader: &impl Leader, id: DatabaseId) -> Option<Lsn> {
    let read_entry = |catalog: &Catalog, database: &Database| {
        Some((database.get_seal(), list_writers(catalog, database)))
    };
    let writers = match read_database(leader, id, read_entry)? {
        (Some(seal), _) => return Some(seal.lsn),
        (None, writers) => writers?,
    };
    let mut lsns = Vec::new();
    for writer in writers {
        let request = ComputeRequest::GetOldestSnapshot(writer.id);
        let call = Call::Compute(writer.node, writer.shard, request);
        match leader.call_node(call).await? {
            Reply::Compute(ComputeResponse::OldestSnapshot(lsn)) => lsns.push(lsn),
            _ => return None,
        }
    }
    lsns.into_iter().min()
}

/// Returns the writers that are retiring, and then the current one.
fn list_writers(catalog: &Catalog, database: &Database) -> Option<Vec<WriterLocation>> {
    let retiring_writers = database
        .cleanups
        .iter()
        .filter_map(|cleanup| match cleanup {
            Cleanup::RemoveWriter {
                writer,
                is_retiring: true,
            } if !catalog.get_nodes().is_lost(writer) => Some(writer),
            _ => None,
        });
    let writers = retiring_writers.chain([&database.get_assignment()?.writer]);
    Some(writers.map(|writer| writer.location.clone()).collect())
}
