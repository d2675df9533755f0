//! The locks as they move to another writer.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tenure_transaction::{LockTable, ReadLog};

use super::reads::ObservedReads;
use super::timeouts::SuspendedStep;
use super::{Locks, Predictions, ReleaseHistory, TableChanges};

/// Everything except the lock table, the commit index and the write lock.
#[derive(Default, Serialize, Deserialize)]
pub struct LocksImage {
    suspended_steps: FxHashMap<SessionId, SuspendedStep>,
    /// The sessions that hold or await predicted locks.
    predicting_sessions: Vec<SessionId>,
    write_delay: Duration,
    observed_reads: FxHashMap<SessionId, ObservedReads>,
    predictions: Predictions,
    advisory_releases: ReleaseHistory,
    table_changes: TableChanges,
    read_log: ReadLog,
}

impl Locks {
    /// Must precede the export of the table, from which it removes expired locks.
    pub fn export(&self) -> LocksImage {
        self.update_state(|state| {
            let timeouts = &state.timeouts;
            // The timeout of an expired lock must not start again on the successor.
            let (expired_sessions, predicting_sessions): (Vec<_>, _) =
                (timeouts.prediction_starts.keys())
                    .partition(|session| timeouts.has_expired_prediction(**session));
            expired_sessions
                .into_iter()
                .for_each(|session| state.table.release_predicted_locks(session));
            LocksImage {
                suspended_steps: timeouts.suspended_steps.clone(),
                predicting_sessions,
                write_delay: timeouts.write_delay,
                observed_reads: state.observed_reads.clone(),
                predictions: self.predictions.borrow().clone(),
                advisory_releases: self.advisory_releases.borrow().clone(),
                table_changes: self.table_changes.clone(),
                read_log: self.read_recorder.log.borrow().clone(),
            }
        })
    }

    /// Must precede the first request, with which the timeouts start.
    pub fn import(&self, image: LocksImage, table: LockTable) -> Result<(), String> {
        table.check_consistency()?;
        if !self.is_empty() {
            return Err("the writer has granted locks before it imports others".into());
        }
        self.predictions.replace(image.predictions);
        self.advisory_releases.replace(image.advisory_releases);
        self.table_changes.import_rewrites(image.table_changes);
        self.read_recorder.log.borrow_mut().import(image.read_log);
        self.update_state(|state| {
            (state.table, state.observed_reads) = (table, image.observed_reads);
            let timeouts = &mut state.timeouts;
            (timeouts.suspended_steps, timeouts.write_delay) =
                (image.suspended_steps, image.write_delay);
            image
                .predicting_sessions
                .into_iter()
                .for_each(|session| timeouts.start_prediction(session));
            timeouts.set_frozen(false);
        });
        Ok(())
    }
}
