//! Chooses the error for a command that no writer will answer.
//!
//! | The command | Error |
//! | --- | --- |
//! | was sent, or partly run, and may have committed | `08007`, or `40001` once a writer finds no commit of it |
//! | was sent, and may have changed the advisory locks of a session that has some | FATAL `57P02` |
//! | may have confirmed a temp object, an advisory lock or a `LISTEN` in a partial result | FATAL `57P02` |
//! | was sent and cannot have committed, or continues a transaction that has ended | `40001` |
//! | is held and starts a session or a transaction | `57P03` |

use std::time::Duration;

use tenure_protocol::messages::session::{GatewayMessage, SessionCommand};
use tenure_protocol::{SessionId, SqlError, SqlState, WriterId};

use super::commands::{Command, Stage};
use super::timeouts::SUPERSEDED_TIMEOUT;
use super::{Recipient, Router};

pub(super) const ROLLBACK_MESSAGE: &str =
    "the transaction was rolled back because its writer was lost";

impl Router {
    /// Stops waiting for the commands at the writers that satisfy `is_lost`.
    pub(super) fn abandon_requests(&mut self, is_lost: impl Fn(&Recipient) -> bool, now: Duration) {
        let current_writer = self.get_writer();
        for id in self.find_sessions(|it| it.get_recipient().is_some_and(&is_lost)) {
            let Some(session) = self.sessions.get(&id) else {
                continue;
            };
            let is_fenced = session.get_recipient().map(|at| at.writer) != current_writer;
            match &session.command {
                _ if !session.has_lease => self.hold_command(id, now),
                Some(command) if command.may_commit && !is_fenced => self.mark_unresolved(id, now),
                _ => self.fail_command(id, now),
            }
        }
    }

    /// Reports `08007` for the unresolved requests that no writer can look up. None can commit any more.
    pub(super) fn fail_unresolved_requests(&mut self, now: Duration) {
        let is_unresolved =
            |command: &Command| command.is_unresolved() && command.outcome_query.is_none();
        for id in self.find_sessions(|it| it.command.as_ref().is_some_and(is_unresolved)) {
            self.deliver_failure(id, create_unknown_outcome_error(), now);
        }
    }

    /// Bounds the wait for answers from writers that the route no longer names.
    pub(super) fn limit_superseded_requests(&mut self, now: Duration) {
        let current_writer = self.get_writer();
        for session in self.sessions.values_mut().filter(|it| it.has_lease) {
            if let Some(command) = &mut session.command
                && let Stage::Sent(recipient) = &command.stage
                && !command.is_answer_promised
            {
                command.deadline = (Some(recipient.writer) != current_writer)
                    .then(|| command.deadline.unwrap_or(now + SUPERSEDED_TIMEOUT));
            }
        }
    }

    /// Lifts that bound for `writer`, which has handed off and finishes its long reads.
    pub(super) fn await_late_reads(&mut self, writer: WriterId) {
        for session in self.sessions.values_mut().filter(|it| it.has_lease) {
            if session
                .get_recipient()
                .is_some_and(|at| at.writer == writer)
                && let Some(command) = &mut session.command
            {
                (command.deadline, command.is_answer_promised) = (None, true);
            }
        }
    }

    /// Ends a command that no writer has answered, with the error that its stage calls for.
    pub(super) fn fail_command(&mut self, id: SessionId, now: Duration) {
        let Some(session) = self.sessions.get(&id) else {
            return;
        };
        let Some(command) = &session.command else {
            return;
        };
        if !session.has_lease {
            return self.fail_acquisition(id, create_no_writer_error(), now);
        }
        let error = match command.stage {
            Stage::Held if session.transaction.is_none() => create_no_writer_error(),
            _ => create_rollback_error(),
        };
        // A superseded writer that is only slow would wait for ever to send the rest of a result.
        let is_expired = command.deadline.is_some_and(|at| at <= now);
        if let Some(recipient) = session.get_recipient().filter(|_| is_expired).cloned() {
            self.send_message(
                recipient,
                GatewayMessage::Session(id, SessionCommand::ExpectTransaction(None)),
            );
        }
        self.abandon_command(id, error, now);
    }

    /// Returns whether a writer is expected to have the session's transaction.
    pub fn has_transaction(&self, id: SessionId) -> bool {
        (self.sessions.get(&id)).is_some_and(|session| session.transaction.is_some())
    }

    /// Ends the transaction of a session that has no command, without waiting for a writer.
    pub fn abandon_transaction(&mut self, id: SessionId) {
        if (self.sessions.get_mut(&id)).is_some_and(|session| session.transaction.take().is_some())
        {
            self.state_transaction(id);
            self.schedule_release(id);
        }
    }

    /// Ends a command and its transaction with `error`, unless the command may have committed. The
    /// current writer is first asked about one that an earlier writer received.
    pub(super) fn abandon_command(&mut self, id: SessionId, error: SqlError, now: Duration) {
        let session = &self.sessions[&id];
        let is_sent = session.get_recipient().is_some();
        if is_sent && session.pins.has_advisory_lock && session.may_change_advisory_locks() {
            let message =
                "the request ended without its result, so the session's advisory locks are unknown";
            return self.terminate_session(
                id,
                SqlError::new(SqlState::CRASH_SHUTDOWN, message),
                now,
            );
        }
        let may_have_lock = is_sent && session.may_have_advisory_lock();
        let command = session.command.as_ref();
        let is_resolvable = is_sent
            && (command.and_then(|it| it.outcome_query))
                .is_some_and(|it| Some(it.writer) != self.get_writer());
        let error = command
            .and_then(Command::find_commit_error)
            .unwrap_or(error);
        let may_have_transaction =
            session.transaction.is_some() || session.get_recipient().is_some();
        self.sessions
            .entry(id)
            .and_modify(|session| session.transaction = None);
        if is_resolvable {
            self.mark_unresolved(id, now);
            self.send_outcome_query(id, now);
        } else {
            self.deliver_failure(id, error, now);
        }
        if may_have_transaction && self.has_session(id) {
            self.state_transaction(id);
            // An `UNLISTEN` of the request may have removed the listener together with its read.
            self.send_notification_read(id);
        }
        if may_have_lock {
            self.state_pins(id);
        }
    }
}

pub(super) fn create_rollback_error() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, ROLLBACK_MESSAGE)
        .with_hint("Retry the transaction.")
}

fn create_no_writer_error() -> SqlError {
    SqlError::new(
        SqlState::CANNOT_CONNECT_NOW,
        "the database has no reachable writer; nothing was executed",
    )
    .with_hint("Retry shortly.")
}

pub(crate) fn create_unknown_outcome_error() -> SqlError {
    SqlError::new(
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
        "the request ended without its result; the transaction may or may not have committed",
    )
    .with_hint("Check whether it committed before you retry it.")
}
