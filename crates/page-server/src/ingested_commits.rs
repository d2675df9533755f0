//! Keeps the times of the commits that were only in memory when a restore took the store.
//!
//! They show the restore which records of a surviving acceptor were never committed.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::{CatalogId, DatabaseId, Lsn};

use crate::context::Context;

#[derive(Debug, Default)]
pub struct IngestedCommits(Mutex<FxHashMap<DatabaseId, CommitTimes>>);

/// The commits that follow `start_lsn`.
#[derive(Debug)]
struct CommitTimes {
    catalog: CatalogId,
    start_lsn: Lsn,
    timestamps_us: Vec<u64>,
}

impl IngestedCommits {
    pub fn save_commits(&self, context: &Context) {
        for database in context.registry.list_databases() {
            let records = database.get_records();
            let times = CommitTimes {
                catalog: context.owner.catalog,
                start_lsn: records.get_start_lsn(),
                timestamps_us: records.list_timestamps_us(),
            };
            self.0.lock().insert(database.id, times);
        }
    }

    /// Returns the LSN and the time of the last commit through `max_lsn`.
    pub fn find_commit(
        &self,
        catalog: CatalogId,
        id: DatabaseId,
        max_lsn: Lsn,
    ) -> Option<(Lsn, u64)> {
        let commits = self.0.lock();
        let CommitTimes {
            start_lsn,
            timestamps_us,
            ..
        } = commits.get(&id).filter(|it| it.catalog == catalog)?;
        let count = max_lsn
            .0
            .checked_sub(start_lsn.0)?
            .min(timestamps_us.len() as u64);
        Some((
            Lsn(start_lsn.0 + count),
            *timestamps_us[..count as usize].last()?,
        ))
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
