//! Advances a serializable transaction that has only read, and has unfinished portals.
//!
//! Such a transaction must not fail, so the portals need the same rows at the new snapshot. The read set
//! covers only the rows that they have produced. A second run of each query shows what the others depend on.

use tenure_protocol::SqlError;
use tenure_transaction::ReadSet;

use super::portal::run_in_query;
use super::repetition::open_stream;
use crate::connection::Progress;
use crate::statement::scope::TransactionScope;
use crate::statement::snapshots::try_advance_snapshot;
use crate::transaction::{PortalQuery, QueryDefinition, Stream};

/// A query with more bytes of rows keeps its snapshot.
const MAX_CHECKED_SIZE: usize = 1 << 20;

pub fn may_advance_portals(scope: &TransactionScope<'_>) -> bool {
    scope.transaction.iter_queries().all(|query| {
        !query.is_snapshot_fixed
            && !query.definition.is_private
            && query.definition.inputs.external_reads.is_empty()
    })
}

/// Moves the transaction and its portals to the head, unless that could change a result.
pub async fn advance_with_portals(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let shared = scope.context.shared;
    let has_advanced = are_portals_current(scope).await? && try_advance_snapshot(scope);
    let snapshot = scope.get_snapshot();
    for query in scope.transaction.iter_queries_mut() {
        query.is_snapshot_fixed = !has_advanced;
        if has_advanced {
            shared.close_stream(query.stream.take());
            query.snapshot = snapshot.clone();
        }
    }
    Ok(())
}

async fn are_portals_current(scope: &mut TransactionScope<'_>) -> Result<bool, SqlError> {
    let queries = scope.transaction.iter_queries();
    let mut copies = Vec::from_iter(queries.map(|query| {
        let definition = QueryDefinition {
            produced_row_count: 0,
            row_checksum: None,
            ..query.definition.clone()
        };
        PortalQuery::new(definition, query.snapshot.clone())
    }));
    // A wait for a second connection could exhaust the pool.
    scope.release_connection();
    let mut read_sets = Vec::new();
    for query in &mut copies {
        let Some(reads) = collect_reads(scope, query).await? else {
            return Ok(false);
        };
        read_sets.push((reads, query.snapshot.get_version()));
    }
    let commits = scope.context.get_locks().commits.borrow();
    // Another schema can give another order of rows.
    let schema_lsn = scope.context.shared.store.get_head().schema_lsn;
    Ok(read_sets.iter().all(|(reads, version)| {
        version.schema_lsn == schema_lsn && !commits.has_changed(reads, version.lsn)
    }))
}

/// Runs `query` to its end. Returns `None` if it fails, is too large, or depends on more than its reads.
async fn collect_reads(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
) -> Result<Option<ReadSet>, SqlError> {
    let (mut stream, mut reads) = (open_stream(scope, query).await?, None);
    if stream.plan.get_plan().can_run_on_worker() {
        let discard_rows =
            || (stream.plan).write_rows(&mut Vec::new(), MAX_CHECKED_SIZE, &mut 0, u64::MAX);
        let (result, outcome) =
            run_in_query(scope, query, stream.connection.as_deref_mut(), discard_rows).await;
        reads = (result == Ok(Progress::Done)).then_some(outcome.reads);
    }
    (scope.context.shared).close_stream(Some(Stream::Local(stream)));
    scope.context.task.check_interrupt().map(|()| reads)
}
