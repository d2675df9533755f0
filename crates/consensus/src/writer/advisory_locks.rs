//! Compares the advisory locks that a session has here with those that its gateway states.
//!
//! They differ after a lost reply, and after the loss of a writer that the gateway has not heard of. The
//! engine would notice at the session's next request, but other sessions must not depend on that.

use tenure_protocol::messages::session::{Pins, WriterMessage};
use tenure_protocol::{SessionId, SqlError, SqlState};

use super::{Action, Phase, Writer};

impl Writer {
    /// Takes the pins of a session that awaits no reply, so that they are what its client knows.
    pub(super) fn handle_stated_pins(&mut self, id: SessionId, pins: Pins) {
        if let Some(session) = self.sessions.table.get_mut(&id) {
            session.update_pins(pins);
            session.unchecked_pins = Some(pins);
            self.reconcile_advisory_locks(id);
        }
    }

    /// Ends a session whose client relies on a lock that it lacks, and releases locks that the client
    /// does not know of. A running request can still change them, so its completion calls this again.
    pub(super) fn reconcile_advisory_locks(&mut self, id: SessionId) {
        let session = (self.sessions.table.get_mut(&id))
            .filter(|session| session.request.is_none() && self.phase == Phase::Serving);
        let Some(session) = session else { return };
        let Some(stated_pins) = session.unchecked_pins.take() else {
            return;
        };
        session.has_lost_lock = session.lacks_locks_of(stated_pins);
        if session.has_lost_lock {
            let holder = session.holder;
            let message =
                "this session's advisory locks were lost with a writer or one of its replies";
            let error = SqlError::new(SqlState::CRASH_SHUTDOWN, message);
            let link = self.sessions.find_link(holder);
            (self.actions).extend(
                link.map(|it| Action::SendToGateway(it, WriterMessage::Terminated(id, error))),
            );
        } else if session.pins.has_advisory_lock && !stated_pins.has_advisory_lock {
            session.pins.set_advisory_locks(None);
            self.abort_transaction(id);
            self.actions.push_back(Action::ReleaseAdvisoryLocks(id));
        }
    }
}
