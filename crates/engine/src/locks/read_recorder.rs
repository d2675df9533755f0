//! Keeps the reads of serializable transactions while one that has used `SKIP LOCKED` is open.

use std::cell::RefCell;
use std::rc::Rc;

use tenure_protocol::Lsn;
use tenure_transaction::ReadLog;

#[derive(Default)]
pub struct ReadRecorder {
    /// The commit index has the reads of those that have written.
    pub log: RefCell<ReadLog>,
    guard: RecordingGuard,
}

/// Reads are recorded for as long as it exists.
#[derive(Clone, Default)]
pub struct RecordingGuard(Rc<()>);

impl ReadRecorder {
    pub fn is_recording(&self) -> bool {
        Rc::strong_count(&self.guard.0) > 1
    }

    /// Unless it is recording already, the reads at snapshots up to `unrecorded_lsn` are unknown.
    pub fn start_recording(&self, unrecorded_lsn: Lsn) -> RecordingGuard {
        if !self.is_recording() {
            self.log.borrow_mut().record_unknown_reads(unrecorded_lsn);
        }
        self.guard.clone()
    }
}
