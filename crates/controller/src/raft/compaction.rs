//! Decides when to write a snapshot. `openraft` would use a fixed count of entries, whatever their size or the state's.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;

use super::StateMachine;
use super::replica::{Raft, Shared};
use super::types::Types;

/// A follower has this long to fetch the entries of a new snapshot before they are purged.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LOG_SIZE: usize = 32 << 20;
const MIN_ENTRIES_PER_SNAPSHOT: u64 = 20_000;
/// Keeps each entry's share of a snapshot's cost constant as the state grows.
const MAX_ITEMS_PER_ENTRY: u64 = 2;

pub(super) async fn compact_log<S: StateMachine>(
    shared: &Shared<S>,
    raft: &Raft<S>,
) -> Result<Infallible, Fatal<Types>> {
    tokio::select! {
        result = limit_entry_count(shared, raft) => result,
        result = limit_memory(shared, raft) => result,
    }
}

async fn limit_entry_count<S: StateMachine>(
    shared: &Shared<S>,
    raft: &Raft<S>,
) -> Result<Infallible, Fatal<Types>> {
    let mut revisions = shared.applied.watch_revision();
    loop {
        let (revision, item_count) = shared.applied.read(S::count_items);
        let snapshot_index =
            (raft.metrics().borrow_watched().snapshot).map_or(0, |log_id| log_id.index);
        let due_index =
            snapshot_index + MIN_ENTRIES_PER_SNAPSHOT.max(item_count as u64 / MAX_ITEMS_PER_ENTRY);
        if revision.0 >= due_index {
            // It has no effect while a snapshot is being built.
            raft.trigger().snapshot().await?;
            tokio::time::sleep(BUILD_POLL_INTERVAL).await;
        } else {
            let _ = revisions.wait_for(|revision| revision.0 >= due_index).await;
        }
    }
}

async fn limit_memory<S: StateMachine>(
    shared: &Shared<S>,
    raft: &Raft<S>,
) -> Result<Infallible, Fatal<Types>> {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let snapshot_index = (raft.metrics().borrow_watched().snapshot).map(|log_id| log_id.index);
        let first_new_index = snapshot_index.map_or(0, |index| index + 1);
        if let Some(index) = snapshot_index
            && shared.log_reader.sum_command_sizes(..=index) > MAX_LOG_SIZE
        {
            raft.trigger().purge_log(index).await?;
        }
        // After a slow command, the snapshot's state may share nothing with the current one.
        let slow_revision = shared.applied.get_last_slow_revision();
        if snapshot_index.is_some_and(|index| index < slow_revision.0)
            || shared.log_reader.sum_command_sizes(first_new_index..) > MAX_LOG_SIZE
        {
            raft.trigger().snapshot().await?;
        }
    }
}
