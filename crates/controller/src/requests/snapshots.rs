//! Finds the head of a log, and the history that open transactions keep from garbage collection.

use tenure_protocol::messages::compute_control::{
    ComputeRequest, ComputeResponse, HandoffProgress, WriterCommand,
};
use tenure_protocol::{DatabaseId, Lsn, WriterLocation};

use super::{Leader, read_database};
use crate::catalog::{Catalog, Cleanup, Database};
use crate::planner::{Call, Reply};

/// Returns a committed LSN that includes every commit that was acknowledged before this call. It is
/// unknown while a writer starts, or a candidate may have served without the writer's knowledge.
pub async fn fetch_head_lsn(leader: &impl Leader, id: DatabaseId) -> Option<Lsn> {
    // A writer that is assigned after this has acknowledged nothing before the call.
    leader.confirm_leadership().await.ok()?;
    let read_entry = |catalog: &Catalog, database: &Database| {
        let writer = (database.get_assignment().map(|it| &it.writer))
            .filter(|writer| !catalog.get_nodes().is_lost(writer));
        Some((database.get_seal(), writer.map(|it| it.location.clone())))
    };
    let writer = match read_database(leader, id, read_entry)? {
        (Some(seal), _) => return Some(seal.lsn),
        (None, writer) => writer?,
    };
    let request = ComputeRequest::Writer(writer.id, WriterCommand::GetStatus);
    let call = Call::Compute(writer.node, writer.shard, request);
    let Reply::Compute(ComputeResponse::Status(status)) = leader.call_node(call).await? else {
        return None;
    };
    // A candidate can win only with the final LSN. The writer that has sent it stays frozen until it
    // has committed a later record, which follows all commits of the candidate.
    let is_frozen = matches!(status.handoff, Some((_, HandoffProgress::Draining)));
    (status.is_start_committed && !is_frozen).then_some(status.commit_lsn)
}

/// Returns an LSN that no present or future transaction reads before. It is unknown while a
/// writer starts, or one that may still run a read does not answer.
pub async fn fetch_oldest_snapshot(leader: &impl Leader, id: DatabaseId) -> Option<Lsn> {
    let read_entry = |catalog: &Catalog, database: &Database| {
        Some((database.get_seal(), list_writers(catalog, database)))
    };
    let (seal, writers) = read_database(leader, id, read_entry)?;
    let mut lsns = Vec::from_iter(seal.map(|seal| seal.lsn));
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

/// Returns the writers that are retiring, whose reads may outlast a stop, and then the current one.
fn list_writers(catalog: &Catalog, database: &Database) -> Vec<WriterLocation> {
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
    let writers = retiring_writers.chain(database.get_assignment().map(|it| &it.writer));
    writers.map(|writer| writer.location.clone()).collect()
}
