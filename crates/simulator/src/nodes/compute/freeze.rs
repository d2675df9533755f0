//! How the stand-in engine stops for a handoff, and moves its transactions.

use bytes::Bytes;
use tenure_protocol::SessionId;
use tenure_protocol::messages::compute_control::Blocker;
use tenure_protocol::messages::session::PinReason;

use super::engine::{Engine, Session, Transaction};
use crate::coverage::{Event, record_event};
use crate::statement::{decode_value, encode_value};

/// A transaction with more writes stands for one that is too large to rebuild.
const MAX_MOVABLE_WRITE_COUNT: usize = 2;

impl Engine {
    pub fn list_blockers(&self) -> Vec<Blocker> {
        let find_blocker = |(&id, session): (&SessionId, &Session)| {
            let reason = match &session.transaction {
                Some(it) if !it.temp_writes.is_empty() => PinReason::TempObject,
                Some(it) if it.writes.len() > MAX_MOVABLE_WRITE_COUNT => PinReason::OpenTransaction,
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
        let late_readers = self.sessions.iter().filter(|(_, it)| it.is_in_long_read);
        Ok(late_readers.map(|(id, _)| *id).collect())
    }

    /// Releases the write lock, or leaves its queue, if only the suspended step needed it.
    pub fn suspend_step(&mut self, id: SessionId) {
        if !(self.get_session(id).transaction.as_ref()).is_some_and(|it| it.is_exclusive) {
            self.lock_queue.retain(|other| *other != id);
        }
    }

    pub(super) fn iter_idle_transactions(&self) -> impl Iterator<Item = (SessionId, &Transaction)> {
        let sessions = self.sessions.iter().filter(|(_, it)| !it.is_running);
        sessions.filter_map(|(id, session)| Some((*id, session.transaction.as_ref()?)))
    }

    pub fn export_transactions(&self, is_included: impl Fn(SessionId) -> bool) -> Bytes {
        let transactions = self
            .iter_idle_transactions()
            .filter(|(id, _)| is_included(*id));
        encode_value(&Vec::from_iter(transactions))
    }

    pub fn install_transactions(&mut self, image: &[u8]) {
        for (id, transaction) in decode_value::<Vec<(SessionId, Transaction)>>(image) {
            record_event(Event::TransactionMoved);
            if transaction.is_exclusive {
                record_event(Event::WriteLockMoved);
                self.lock_queue.push_front(id);
            }
            self.get_session(id).transaction = Some(transaction);
        }
    }
}
