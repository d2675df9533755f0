//! How the stand-in engine stops for a handoff.

use tenure_protocol::SessionId;
use tenure_protocol::messages::compute_control::Blocker;
use tenure_protocol::messages::session::PinReason;

use super::engine::{Engine, Session};
use crate::coverage::{Event, record_event};

/// A transaction with more writes stands for one that is too large to move.
const MAX_MOVABLE_WRITE_COUNT: usize = 2;

impl Engine {
    pub fn list_blockers(&self) -> Vec<Blocker> {
        let find_blocker = |(&id, session): (&SessionId, &Session)| {
            let reason = match &session.transaction {
                Some(it) if !it.temp_writes.is_empty() => PinReason::TempObject,
                Some(it) if it.writes.len() > MAX_MOVABLE_WRITE_COUNT => PinReason::OpenTransaction,
                _ if self.staged_record_count > 0 && self.holds_write_lock(id) => {
                    PinReason::OpenTransaction
                }
                _ if !session.is_in_long_read => return None,
                _ if self.is_writing(id) || session.temp_id.is_some() => PinReason::OpenTransaction,
                _ => return None,
            };
            Some(Blocker {
                session: id,
                reason,
            })
        };
        self.sessions.iter().filter_map(find_blocker).collect()
    }

    /// Returns the sessions whose long read finishes here.
    pub fn try_freeze(&mut self) -> Result<Vec<SessionId>, Vec<Blocker>> {
        let blockers = self.list_blockers();
        if !blockers.is_empty() {
            record_event(Event::FreezeBlocked);
            return Err(blockers);
        }
        self.is_frozen = true;
        self.freeze_count += 1;
        let late_readers = self.sessions.iter().filter(|(_, it)| it.is_in_long_read);
        Ok(late_readers.map(|(id, _)| *id).collect())
    }

    /// Releases the write lock, or leaves its queue, if only the suspended step needed it.
    pub fn suspend_step(&mut self, id: SessionId) {
        if !(self.get_session(id).transaction.as_ref()).is_some_and(|it| it.is_exclusive) {
            self.lock_queue.retain(|other| *other != id);
        }
    }
}
