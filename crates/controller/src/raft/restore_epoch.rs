//! Gives an [origin](super::origin) to a log that an earlier release initialized without one.
//!
//! Only a restore makes a log replace another, and each restore has a new epoch. That epoch serves
//! as the origin. Members that restart together compare it before they have applied any command.

use std::io;

use parking_lot::Mutex;
use tenure_protocol::Epoch;

use super::log_store::LogReader;
use super::origin::LogOrigin;
use super::snapshot::SnapshotFile;
use super::state_store::AppliedState;
use super::types::LogId;
use super::{Payload, StateMachine};

/// The highest epoch found so far, and the end of the log when it was last searched.
#[derive(Default)]
pub struct RestoreEpoch(Mutex<(Epoch, Option<LogId>)>);

impl RestoreEpoch {
    pub fn read_snapshot<S: StateMachine>(
        stored_origin: LogOrigin,
        file: &SnapshotFile,
    ) -> io::Result<Self> {
        let epoch = match file.get_current() {
            Some(current) if stored_origin == LogOrigin::default() => {
                S::decode(&current.snapshot.into_bytes())?.get_epoch()
            }
            _ => Epoch::ZERO,
        };
        Ok(Self((epoch, None).into()))
    }

    /// Returns the origin that the restart rules compare.
    pub fn resolve_origin<S: StateMachine>(
        &self,
        stored_origin: LogOrigin,
        log: &LogReader,
        applied: &AppliedState<S>,
    ) -> LogOrigin {
        if stored_origin != LogOrigin::default() {
            return stored_origin;
        }
        let (epoch, searched_log_id) = &mut *self.0.lock();
        let last_log_id = log.get_member_state().last_log_id;
        let (applied_index, applied_epoch) = applied.read(S::get_epoch);
        *epoch = applied_epoch.max(*epoch);
        if std::mem::replace(searched_log_id, last_log_id) != last_log_id {
            *epoch = (applied_index.0 + 1..=last_log_id.map_or(0, |it| it.index))
                .rev()
                .take_while(|index| log.has_entry(*index))
                .filter_map(|index| S::Command::decode(&log.find_command(index)?.0).ok())
                .map(|command| S::get_proposal_epoch(&command))
                .fold(*epoch, Epoch::max);
        }
        LogOrigin(epoch.0)
    }

    /// The log has been discarded.
    pub fn clear(&self) {
        *self.0.lock() = Default::default();
    }
}
