//! Ends a request that its client has canceled, or whose `statement_timeout` has passed.
//!
//! The writer does that if it can. The router does it for a request that no writer has, or whose
//! writer does not answer.
//!
//! Drivers ignore the error of a step that leaves a savepoint or closes a cursor, so its failure loses the
//! transaction. A request of only such *bookkeeping* steps waits for its writer in spite of an interrupt.

use std::time::Duration;

use tenure_protocol::messages::session::SessionCommand;
use tenure_protocol::statement::{Request, Step};
use tenure_protocol::{SessionId, SqlError, SqlState};

use super::Router;
use super::commands::{Command, Stage};
use super::timeouts::RESOLUTION_TIMEOUT;

/// How long a writer may take to report an interrupt. After that, the transaction is rolled back.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Interrupt {
    Cancel { requested_at: Duration },
    StatementTimeout { expires_at: Duration },
}

impl Interrupt {
    /// The timeout applies to each step separately.
    pub fn from_timeout(request: &Request, now: Duration) -> Option<Self> {
        Self::from_step_count(request, request.steps.len(), now)
    }

    fn from_step_count(request: &Request, step_count: usize, now: Duration) -> Option<Self> {
        let timeout_ms = u64::from(request.timeouts.statement_ms) * step_count as u64;
        (timeout_ms > 0).then(|| Self::StatementTimeout {
            expires_at: now + Duration::from_millis(timeout_ms),
        })
    }

    pub(super) fn get_time(self) -> Duration {
        let (Self::Cancel { requested_at: time } | Self::StatementTimeout { expires_at: time }) =
            self;
        time
    }

    fn to_error(self) -> SqlError {
        create_cancel_error(matches!(self, Self::StatementTimeout { .. }))
    }
}

pub(crate) fn create_cancel_error(is_timeout: bool) -> SqlError {
    let message = match is_timeout {
        false => "canceling statement due to user request",
        true => "canceling statement due to statement timeout",
    };
    SqlError::new(SqlState::QUERY_CANCELED, message)
}

pub(super) fn is_bookkeeping(steps: &[Step]) -> bool {
    !steps.is_empty()
        && steps.iter().all(|step| {
            matches!(
                step,
                Step::Savepoint(_)
                    | Step::ReleaseSavepoint(_)
                    | Step::RollbackToSavepoint(_)
                    | Step::CloseCursor(_)
            )
        })
}

impl Command {
    pub(super) fn get_interrupt_deadline(&self) -> Option<Duration> {
        let interrupt = self.interrupt?;
        let delay = match (&self.stage, interrupt) {
            // This leaves the time for a wake to a statement with a short timeout.
            (_, Interrupt::StatementTimeout { .. }) if self.get_request().is_none() => {
                return Some(interrupt.get_time() + INTERRUPT_TIMEOUT);
            }
            (Stage::Held, _) if is_bookkeeping(self.get_steps()) => return None,
            (Stage::Held, _) => return Some(interrupt.get_time()),
            _ if self.may_commit => RESOLUTION_TIMEOUT,
            _ => INTERRUPT_TIMEOUT,
        };
        Some(self.find_unblocked_time(interrupt.get_time().max(self.sent_at))? + delay)
    }

    /// Returns when the router passes an expired `statement_timeout` on as a cancel. The writer's own timer
    /// lacks the time for which the request was held, and does not run while the writer holds it for a handoff.
    fn get_forwarding_time(&self) -> Option<Duration> {
        let is_due = matches!(self.interrupt, Some(Interrupt::StatementTimeout { .. }))
            && matches!(self.stage, Stage::Sent(_))
            && self
                .get_request()
                .is_some_and(|it| !is_bookkeeping(&it.steps))
            && !(self.may_commit || self.is_timeout_forwarded);
        Some(self.get_interrupt_deadline().filter(|_| is_due)? - INTERRUPT_TIMEOUT / 2)
    }

    /// Restores the cause of an error that the writer took for a client's cancel.
    pub(super) fn correct_cancel_error(&self, error: &mut SqlError) {
        if self.is_timeout_forwarded && error.state == SqlState::QUERY_CANCELED {
            error.message.clone_from(&create_cancel_error(true).message);
        }
    }

    /// The writer is reopening a cursor after a handoff, which `statement_timeout` does not count.
    pub(super) fn restart_statement_timeout(&mut self, now: Duration) {
        if let (Some(Interrupt::StatementTimeout { .. }), Some(request)) =
            (self.interrupt, self.get_request())
        {
            self.interrupt = Interrupt::from_timeout(request, now);
        }
    }
}

impl Router {
    /// Lets a cancel or `statement_timeout` end the session's request, which has no steps.
    pub fn enable_interrupts(&mut self, id: SessionId, now: Duration) {
        if let Some(command) = (self.sessions.get_mut(&id)).and_then(|it| it.command.as_mut()) {
            command.is_cancelable = true;
            command.interrupt =
                (command.get_request()).and_then(|it| Interrupt::from_step_count(it, 1, now));
            self.check_interrupt(id, now);
        }
    }

    /// Ignores a request that the client has not caused, such as the one that takes over a lease.
    pub fn cancel_request(&mut self, id: SessionId, now: Duration) {
        let command = self.sessions.get(&id).and_then(|it| it.command.as_ref());
        if command.is_some_and(|command| command.is_cancelable) {
            self.interrupt_request(id, now);
        }
    }

    pub(super) fn interrupt_request(&mut self, id: SessionId, now: Duration) {
        let session = self.sessions.get_mut(&id);
        let Some(command) = session.and_then(|session| session.command.as_mut()) else {
            return;
        };
        if command
            .interrupt
            .is_none_or(|earlier| earlier.get_time() > now)
            || command.get_request().is_none()
                && !matches!(command.interrupt, Some(Interrupt::Cancel { .. }))
        {
            command.interrupt = Some(Interrupt::Cancel { requested_at: now });
        }
        if !is_bookkeeping(command.get_steps()) {
            self.send_to_recipient(id, SessionCommand::Cancel);
        }
        self.check_interrupt(id, now);
    }

    /// Ends the session's command if its interrupt is due, and otherwise schedules that.
    pub(super) fn check_interrupt(&mut self, id: SessionId, now: Duration) {
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        let Some(command) = &mut session.command else {
            return;
        };
        match command.get_interrupt_deadline() {
            None => return,
            Some(deadline) if deadline > now => {
                match command.get_forwarding_time() {
                    Some(time) if time > now => self.schedule_timeout(time),
                    Some(_) => {
                        command.is_timeout_forwarded = true;
                        self.send_to_recipient(id, SessionCommand::Cancel);
                    }
                    None => {}
                }
                return self.schedule_timeout(deadline);
            }
            Some(_) => {}
        }
        let Some(error) = command.interrupt.take().map(Interrupt::to_error) else {
            return;
        };
        if !session.has_lease {
            return self.fail_acquisition(id, error, now);
        }
        // The session never repeats a rollback, so an interrupted one still ends the transaction.
        if command.stage != Stage::Held || command.is_rollback() {
            self.abort_late_read(id);
            self.abandon_command(id, error, now);
        } else if command.cancel_steps(&error) {
            // The session's transaction stays open.
            self.deliver_failure(id, error, now);
        }
    }

    /// A writer that has handed off hears of the session through no later message.
    pub(super) fn abort_late_read(&mut self, id: SessionId) {
        if self.sessions[&id].get_recipient().map(|at| at.writer) != self.get_writer() {
            self.send_to_recipient(id, |_| SessionCommand::ExpectTransaction(None));
        }
    }
}
