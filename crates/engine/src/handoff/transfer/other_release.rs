//! A moved cursor runs again and skips the rows that it has produced, which needs the same order from both writers.

use tenure_protocol::SessionId;

use crate::Database;

impl Database {
    /// Returns the sessions that postpone a handoff in [`TransferFormat::OtherRelease`](super::TransferFormat::OtherRelease).
    /// That release would not check their rows.
    pub fn list_sessions_with_started_cursors(&self) -> Vec<SessionId> {
        let sessions = self.shared.sessions.borrow();
        let blockers =
            (sessions.iter()).filter(|(_, slot)| slot.get_transfer_readiness().has_started_cursor);
        blockers.map(|(session, _)| *session).collect()
    }
}
