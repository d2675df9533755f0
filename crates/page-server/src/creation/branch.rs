//! A branch starts with its ancestor's stack at one LSN, and so copies no page.

use tenure_protocol::messages::page_server::{BorrowedObject, PageServerError, ReplacementIndex};
use tenure_protocol::{DatabaseId, Lsn};
use tokio::task::spawn_blocking;

use super::FIRST_INDEX_VERSION;
use crate::StorageError;
use crate::commit_times::correct_time_us;
use crate::context::Context;
use crate::index::{Index, split_pending_layers};
use crate::layer::{Commit, Layer, LayerKind};
use crate::storage::Storage;

/// How often the search starts over because the ancestor replaced the index that it had found.
const MAX_RETRY_COUNT: usize = 8;

/// Returns the objects that the catalog must pin for `database`.
pub async fn create_branch(
    context: &Context,
    database: DatabaseId,
    ancestor: DatabaseId,
    lsn: Lsn,
) -> Result<Vec<BorrowedObject>, PageServerError> {
    let index = find_branch_index(&context.storage, ancestor, lsn).await?;
    write_first_index(context, database, index).await
}

/// Like [`create_branch`]. An empty layer skips the LSNs that the replaced database has used.
pub async fn create_replacement(
    context: &Context,
    request: ReplacementIndex,
) -> Result<Vec<BorrowedObject>, PageServerError> {
    let (start_lsn, end_lsn) = (request.source_lsn, request.first_lsn);
    if end_lsn <= start_lsn {
        let message = format!("first_lsn {end_lsn} does not exceed source_lsn {start_lsn}");
        return Err(PageServerError::InvalidRequest(message));
    }
    let mut index = find_branch_index(&context.storage, request.source, start_lsn).await?;
    let writer = (context.storage).create_writer(request.database, FIRST_INDEX_VERSION);
    let object = spawn_blocking(|| writer.finish()).await;
    let object = object.map_err(StorageError::from)??;
    let timestamp_us = correct_time_us(&context.storage, object, request.timestamp_us).await?;
    let newest_layer = index.layers.as_slice().last();
    let end_commit = Commit {
        timestamp_us,
        page_count: newest_layer.map_or(0, |layer| layer.end_commit.page_count),
    };
    index.layers.insert(Layer {
        object,
        start_lsn,
        end_lsn,
        end_commit,
        net_size: 0,
        page_tree: None,
        kind: LayerKind::Summary,
    });
    index.oldest_lsn = end_lsn;
    write_first_index(context, request.database, index).await
}

async fn find_branch_index(
    storage: &Storage,
    ancestor: DatabaseId,
    lsn: Lsn,
) -> Result<Index, PageServerError> {
    let mut retry_count = 0;
    loop {
        match build_branch_index(storage, ancestor, lsn).await {
            Err(error) if error.is_not_found() && retry_count < MAX_RETRY_COUNT => retry_count += 1,
            result => return result?,
        }
    }
}

async fn write_first_index(
    context: &Context,
    database: DatabaseId,
    mut index: Index,
) -> Result<Vec<BorrowedObject>, PageServerError> {
    let lsn = index.get_end_lsn();
    match context.storage.write_index(database, &index).await {
        // An earlier call has taken effect. Its index has the same state, maybe in other layers.
        Err(StorageError::ObjectStore(object_store::Error::AlreadyExists { .. })) => {
            index = context
                .storage
                .read_index(database, FIRST_INDEX_VERSION)
                .await?;
            if index.get_end_lsn() != lsn
                || !context.storage.confirm_index(database, &index).await?
            {
                return Err(StorageError::IndexConflict.into());
            }
        }
        result => result?,
    }
    let objects = index.layers.list_borrowed_objects(database);
    if !objects.is_empty() {
        (context.storage.write_branch_record(database, &objects)).await?;
    }
    context.storage.ownership.check_owner().await?;
    Ok(objects)
}

/// A loaded index would not do. Only one that is listed while the branch is pending is sure to
/// refer to no object whose deletion has been permitted.
async fn build_branch_index(
    storage: &Storage,
    ancestor: DatabaseId,
    lsn: Lsn,
) -> Result<Result<Index, PageServerError>, StorageError> {
    let ancestor_index = storage.read_newest_index(ancestor).await?;
    let (oldest_lsn, end_lsn) = (ancestor_index.oldest_lsn, ancestor_index.get_end_lsn());
    if lsn < oldest_lsn {
        return Ok(Err(PageServerError::NotRetained { lsn, oldest_lsn }));
    }
    if lsn > end_lsn {
        let message = format!("LSN {lsn} is after the last uploaded LSN {end_lsn}");
        return Ok(Err(PageServerError::InvalidRequest(message)));
    }
    let mut stack = ancestor_index.load_stack(storage, lsn).await?;
    if let Some(newest) = stack.last_mut() {
        newest.end_commit = newest.read_commit(storage, lsn).await?;
        newest.end_lsn = lsn;
    }
    if let (visible_layers, pending_layers @ [.., newest]) = split_pending_layers(&stack) {
        stack = [
            visible_layers,
            &[newest.to_discarded(pending_layers[0].start_lsn)],
        ]
        .concat();
    }
    Ok(Ok(Index {
        version: FIRST_INDEX_VERSION,
        oldest_lsn: lsn,
        hot_pages: ancestor_index.hot_pages,
        layers: stack.into_iter().collect(),
        writer_hints: ancestor_index.writer_hints,
        ..Index::default()
    }))
}
