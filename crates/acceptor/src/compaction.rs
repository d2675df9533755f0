//! Releases old segments, so that a quiet log does not pin them.
//!
//! Whatever is still live in the oldest segment is appended again, in steps small enough that the
//! commits sharing a sync with one do not wait much longer.

use std::convert::Infallible;
use std::time::Duration;

use tenure_protocol::DatabaseId;

use crate::acceptor::{Acceptor, Log};
use crate::journal::{FULL_DISK_RETRY_INTERVAL, JournalError};
use crate::store::Store;

/// Relocation waits for a sync once this many bytes need one.
const MAX_UNSYNCED_SIZE: usize = 128 << 10;
const DATABASES_PER_STEP: usize = 256;
const PINNED_RETRY_DELAY: Duration = Duration::from_millis(5);

pub async fn compact_journal(acceptor: &Acceptor) -> Result<Infallible, JournalError> {
    loop {
        while !acceptor.state.borrow().store.needs_compaction() {
            acceptor.compaction_needed.notified().await;
        }
        let databases = acceptor.state.borrow().store.list_oldest_databases();
        for databases in databases.chunks(DATABASES_PER_STEP) {
            for &database in databases {
                relocate_log(acceptor, database).await?;
            }
            end_step(acceptor).await;
            tokio::task::yield_now().await;
        }
        while !acceptor.state.borrow_mut().store.release_oldest_segment() {
            tokio::time::sleep(PINNED_RETRY_DELAY).await;
        }
        acceptor.journal_changed.notify_one();
        acceptor.sync_journal().await;
    }
}

async fn relocate_log(acceptor: &Acceptor, database: DatabaseId) -> Result<(), JournalError> {
    let extents = access_log(acceptor, database, |store, log| {
        store.begin_relocation(database, &mut log.stored, log.machine.get_metadata())
    });
    for extent in extents.unwrap_or_default() {
        let read = access_log(acceptor, database, |store, log| {
            let extent = Store::find_remainder(&log.stored, &extent)?;
            let (after_lsn, last_lsn) = (extent.after_lsn, extent.get_last_lsn());
            Some((
                extent,
                store.read_records(database, &log.stored, after_lsn, last_lsn),
            ))
        });
        if let Some((extent, read)) = read.flatten() {
            let records = read?.finish().await?;
            let size = records.iter().map(|record| record.len()).sum();
            let lacks_space = |store: &mut Store, log: &mut Log| {
                Store::find_remainder(&log.stored, &extent).is_some()
                    && !store.journal.admit_entry(size)
            };
            while access_log(acceptor, database, lacks_space) == Some(true) {
                tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
            }
            access_log(acceptor, database, |store, log| {
                store.relocate_extent(database, &mut log.stored, &extent, records);
            });
            end_step(acceptor).await;
        }
    }
    Ok(())
}

/// Starts a sync of what was appended, and waits for it if the next step would make it too large.
async fn end_step(acceptor: &Acceptor) {
    acceptor.journal_changed.notify_one();
    if acceptor.state.borrow().store.journal.get_unsynced_size() > MAX_UNSYNCED_SIZE {
        acceptor.sync_journal().await;
    }
}

/// Returns `None` for a log that has been forgotten.
fn access_log<T>(
    acceptor: &Acceptor,
    database: DatabaseId,
    access: impl FnOnce(&mut Store, &mut Log) -> T,
) -> Option<T> {
    let state = &mut *acceptor.state.borrow_mut();
    let log = state.logs.get_mut(&database)?;
    Some(access(&mut state.store, log))
}
