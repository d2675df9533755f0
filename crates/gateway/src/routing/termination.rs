//! Ends a session on the server's initiative.
//!
//! A client that gets `08007` checks whether its write took effect, so the write must not commit after
//! that. A session whose request still can is therefore ended only when that request has.

use std::time::Duration;

use tenure_protocol::messages::session::{SessionCommand, SessionResponse};
use tenure_protocol::{SessionId, SqlError};

use super::commands::{Command, Stage};
use super::{Action, Delivery, Router};

impl Router {
    /// Closes a session with `error`. A request that can still commit is canceled and awaited first.
    pub fn request_termination(&mut self, id: SessionId, error: SqlError, now: Duration) {
        match self
            .sessions
            .get_mut(&id)
            .and_then(|it| it.command.as_mut())
        {
            Some(command) if command.termination.is_some() => {}
            Some(command) if command.may_commit && command.stage != Stage::Held => {
                command.termination = Some(error);
                self.interrupt_request(id, now);
                // The writer may be waiting for a client that does not read.
                self.send_to_recipient(id, SessionCommand::Continue);
            }
            _ => self.terminate_session(id, error, now),
        }
    }

    pub fn request_all_terminations(&mut self, error: &SqlError, now: Duration) {
        for id in self.list_all_sessions() {
            self.request_termination(id, error.clone(), now);
        }
    }

    /// Closes all sessions at once. None of their requests can commit any more.
    pub fn terminate_all_sessions(&mut self, error: &SqlError, now: Duration) {
        for id in self.list_all_sessions() {
            self.terminate_session(id, error.clone(), now);
        }
    }

    fn list_all_sessions(&self) -> Vec<SessionId> {
        Vec::from_iter(
            self.sessions
                .keys()
                .chain(self.released_sessions.keys())
                .copied(),
        )
    }

    /// Closes a session at once with `error`, after `08007` if its request may have committed.
    pub(super) fn terminate_session(&mut self, id: SessionId, error: SqlError, now: Duration) {
        if !self.has_session(id) {
            return;
        }
        let command = self.sessions.get(&id).and_then(|it| it.command.as_ref());
        if let Some(error) = command.and_then(Command::find_commit_error) {
            let delivery = Delivery::Failed(error);
            self.actions.push_back(Action::Deliver(id, delivery));
        }
        self.actions
            .push_back(Action::Deliver(id, Delivery::Terminated(error)));
        self.close_session(id, now);
    }

    /// Returns the error with which the session closes if its request fails.
    pub(super) fn find_termination(&self, id: SessionId) -> Option<SqlError> {
        let command = self.sessions.get(&id)?.command.as_ref()?;
        (command.termination.clone()).or_else(|| command.find_lost_state_error())
    }

    /// Takes a response to a request whose session then ends with `error`.
    pub(super) fn advance_termination(
        &mut self,
        id: SessionId,
        error: SqlError,
        response: &SessionResponse,
        now: Duration,
    ) {
        match response {
            SessionResponse::Partial(_) => self.continue_request(id, now),
            SessionResponse::Running(()) => {}
            _ => self.terminate_session(id, error, now),
        }
    }
}
