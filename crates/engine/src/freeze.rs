//! Stops a database between steps, so that its transactions can move to another writer.

use tenure_protocol::{Lsn, SessionId};

use crate::Database;

/// A session that postpones a handoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocker {
    pub session: SessionId,
    pub reason: BlockReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockReason {
    /// A statement that is too long to repeat, in a session that writes or holds a lock.
    LongStatement,
    /// A transaction that is too large to rebuild on another writer.
    LargeTransaction,
    /// A transaction with uncommitted writes to temp objects.
    TempWrites,
}

impl Database {
    pub fn list_blockers(&self) -> Vec<Blocker> {
        let create_blocker = |&session| Blocker {
            session,
            reason: BlockReason::LargeTransaction,
        };
        let sessions = self.shared.sessions.borrow();
        let busy_sessions = sessions.iter().filter(|(_, slot)| !matches!(slot, crate::session::SessionSlot::Idle(it) if it.transaction.is_none()));
        busy_sessions.map(|(id, _)| create_blocker(id)).collect()
    }

    /// Returns the sessions whose long reads finish on this writer.
    pub fn try_freeze(&self) -> Result<Vec<SessionId>, Vec<Blocker>> {
        match self.list_blockers() {
            blockers if blockers.is_empty() => Ok(Vec::new()),
            blockers => Err(blockers),
        }
    }

    pub fn thaw(&self) {}

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        None
    }
}
