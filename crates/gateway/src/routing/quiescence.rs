//! Holds new transactions for a candidate that cannot take open ones, as during a rolling upgrade.
//!
//! Autocommit statements and open transactions go on. `tenure_consensus::writer` has the other side.

use std::collections::BTreeSet;
use std::time::Duration;

use tenure_protocol::messages::session::{GatewayMessage, QUIESCENCE_HOLD_TIME};
use tenure_protocol::statement::Step;
use tenure_protocol::{SessionId, WriterId};

use super::Router;
use super::commands::Session;

#[derive(Clone, Debug)]
pub(super) struct Quiescence {
    candidate: WriterId,
    hold_deadline: Duration,
    /// The sessions that have had a transaction ever since the candidate's notice. `None` once the
    /// candidate has been told that there is none.
    open_sessions: Option<BTreeSet<SessionId>>,
}

impl Session {
    fn is_beginning_transaction(&self) -> bool {
        let mut steps = self.command.iter().flat_map(|command| command.get_steps());
        self.transaction.is_none() && steps.any(|step| matches!(step, Step::Begin(_)))
    }

    fn may_have_transaction(&self) -> bool {
        self.transaction.is_some()
            || self.get_recipient().is_some() && self.is_beginning_transaction()
    }
}

impl Router {
    pub(super) fn start_quiescing(&mut self, candidate: WriterId, now: Duration) {
        let open_sessions = self.find_sessions(Session::may_have_transaction);
        self.quiescence = Some(Quiescence {
            candidate,
            hold_deadline: now + QUIESCENCE_HOLD_TIME,
            open_sessions: Some(open_sessions.into_iter().collect()),
        });
    }

    /// Returns whether the session's command must wait, and schedules the end of that wait.
    pub(super) fn check_quiescence_hold(&mut self, id: SessionId, now: Duration) -> bool {
        let Some(deadline) = self.quiescence.as_ref().map(|it| it.hold_deadline) else {
            return false;
        };
        let session = (self.sessions.get(&id)).filter(|it| it.is_beginning_transaction());
        // The holds of successive candidates must not add up.
        let since = session.and_then(|session| Some(session.command.as_ref()?.since));
        since.is_some_and(|since| !self.check_due(deadline.min(since + QUIESCENCE_HOLD_TIME), now))
    }

    /// Follows every event, since any can end a transaction or the candidacy.
    pub(super) fn advance_quiescence(&mut self) {
        let Some(state) = &mut self.quiescence else {
            return;
        };
        let Some(successor) = (self.successor.as_ref()).filter(|it| it.id == state.candidate)
        else {
            self.quiescence = None;
            // The timeout releases the held commands.
            return self.schedule_timeout(Duration::ZERO);
        };
        let have_all_ended = |ids: &mut BTreeSet<SessionId>| {
            ids.retain(|id| (self.sessions.get(id)).is_some_and(Session::may_have_transaction));
            ids.is_empty()
        };
        if state.open_sessions.take_if(have_all_ended).is_some() {
            self.send_message(successor.into(), GatewayMessage::Watch);
        }
    }
}
