//! A moved cursor runs again and skips the rows that it has produced, which needs the same order from both writers.

use tenure_protocol::{ClusterVersion, SessionId};

use crate::Database;

/// What the builds of an old writer and its candidate have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferFormat {
    /// Like `Current`, but the builds may give a query's rows in different orders.
    OtherRelease,
    Current,
}

impl TransferFormat {
    /// `newest_version` is the newest that both builds support, whichever the cluster has committed.
    pub fn for_peer(newest_version: ClusterVersion) -> Self {
        if newest_version < ClusterVersion::NEWEST {
            Self::OtherRelease
        } else {
            Self::Current
        }
    }
}

impl Database {
    /// Returns the sessions that postpone a handoff in [`TransferFormat::OtherRelease`].
    /// That release would not check their rows.
    pub fn list_sessions_with_started_cursors(&self) -> Vec<SessionId> {
        let sessions = self.shared.sessions.borrow();
        let blockers =
            (sessions.iter()).filter(|(_, slot)| slot.get_transfer_readiness().has_started_cursor);
        blockers.map(|(session, _)| *session).collect()
    }
}
