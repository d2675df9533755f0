//! Asks the current writer whether a request committed, once no reply to it will come.
//!
//! [`tenure_protocol::outcome`] has the protocol. Without an answer, the error is a plain `08007`.

use std::time::Duration;

use tenure_protocol::messages::session::{GatewayMessage, SessionCommand};
use tenure_protocol::outcome::{COMMITTED_DETAIL_PREFIX, LogEnd, RequestKey, RequestOutcome};
use tenure_protocol::statement::Step;
use tenure_protocol::{SessionId, SqlError, SqlState, WriterId};

use super::Router;
use super::commands::{Command, Stage};
use super::failures::{ROLLBACK_MESSAGE, create_rollback_error, create_unknown_outcome_error};
use super::timeouts::RESOLUTION_TIMEOUT;

/// The time to answer for a writer that was elected within [`RESOLUTION_TIMEOUT`].
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns what `error` says about a request that ended without a writer's reply, or `None` for any other error.
pub(crate) fn find_outcome_label(error: &SqlError) -> Option<&'static str> {
    match error.state {
        _ if is_commit_confirmed(error) => Some("committed"),
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN => Some("unknown"),
        SqlState::SERIALIZATION_FAILURE if error.message == ROLLBACK_MESSAGE => Some("rolled_back"),
        _ => None,
    }
}

/// Returns whether `error` says that all transactions of its request have committed.
pub(crate) fn is_commit_confirmed(error: &SqlError) -> bool {
    let detail = error.diagnostics.detail.as_deref().unwrap_or_default();
    error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN
        && detail.starts_with(COMMITTED_DETAIL_PREFIX)
}

impl Router {
    pub(super) fn handle_log_end(&mut self, writer: WriterId, log_end: LogEnd) {
        let is_successor = self.successor.as_ref().is_some_and(|it| it.id == writer);
        if is_successor || [self.get_writer(), self.get_pending_writer()].contains(&Some(writer)) {
            self.log_end = Some((writer, log_end.lsn));
        }
        for request in log_end.uncommitted_requests {
            if let Some(query) = (self.sessions.get_mut(&request.session))
                .and_then(|it| it.command.as_mut()?.outcome_query.as_mut())
                .filter(|it| (it.writer, it.id) == (writer, request.id))
            {
                query.after_lsn = log_end.lsn;
            }
        }
    }

    /// Stops expecting a reply to the session's request, which may have committed.
    pub(super) fn mark_unresolved(&mut self, id: SessionId, now: Duration) {
        if let Some(session) = self.sessions.get_mut(&id)
            && let Some(command) = &mut session.command
        {
            session.transaction = None;
            command.stage = Stage::Unresolved { since: now };
            command.deadline = Some(now + RESOLUTION_TIMEOUT);
            self.schedule_timeout(now + RESOLUTION_TIMEOUT);
        }
    }

    /// Follows each `Attach`.
    pub(super) fn send_outcome_queries(&mut self, now: Duration) {
        for id in self.find_sessions(|it| it.command.as_ref().is_some_and(Command::is_unresolved)) {
            self.send_outcome_query(id, now);
        }
    }

    pub(super) fn send_outcome_query(&mut self, id: SessionId, now: Duration) {
        if let Some(recipient) = self.get_attached_recipient()
            && let Some(command) = (self.sessions.get_mut(&id)).and_then(|it| it.command.as_mut())
            && let (Stage::Unresolved { since }, Some(query)) =
                (&command.stage, command.outcome_query)
        {
            if recipient.writer != query.writer {
                let deadline = now.min(*since + RESOLUTION_TIMEOUT) + ANSWER_TIMEOUT;
                command.deadline = command.deadline.max(Some(deadline));
            }
            let message = GatewayMessage::Session(id, SessionCommand::ResolveOutcome(query));
            self.send_message(recipient, message);
        }
    }

    /// An answer is final, so it may come from a writer that the route no longer names.
    pub(super) fn handle_outcome(
        &mut self,
        request: RequestKey,
        outcome: RequestOutcome,
        now: Duration,
    ) {
        let Some(session) = self.sessions.get_mut(&request.session) else {
            return;
        };
        let Some(command) = (session.command.as_mut())
            .filter(|it| it.is_unresolved() && session.request_id == request.id)
        else {
            return;
        };
        // A change to a temp object has no record, and stays in effect unless the session ends.
        let may_keep_temp_change = session.pins.has_temp_object && command.termination.is_none();
        if outcome != RequestOutcome::NotCommitted || !may_keep_temp_change {
            command.outcome = outcome;
        }
        let error = command
            .find_commit_error()
            .unwrap_or_else(create_rollback_error);
        self.deliver_failure(request.session, error, now);
    }
}

impl Command {
    pub(super) fn is_unresolved(&self) -> bool {
        matches!(self.stage, Stage::Unresolved { .. })
    }

    /// Returns the `08007` for a request without a reply, or `None` if it cannot have committed.
    pub(super) fn find_commit_error(&self) -> Option<SqlError> {
        if !self.may_commit || self.stage == Stage::Held && self.earlier_result.is_none() {
            return None;
        }
        let (commit_count, last_lsn) = match self.outcome {
            RequestOutcome::NotCommitted if !self.has_earlier_commit => return None,
            RequestOutcome::Committed {
                commit_count,
                last_lsn,
                ..
            } => (commit_count as usize, last_lsn),
            _ => return Some(create_unknown_outcome_error()),
        };
        let create_error =
            |message| SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message);
        let transaction_count = self.count_transactions();
        Some(match commit_count.cmp(&transaction_count) {
            std::cmp::Ordering::Equal => {
                create_error("the transaction committed, but its result was lost")
                    .with_detail(format!("{COMMITTED_DETAIL_PREFIX}{last_lsn}."))
                    .with_hint("Do not retry the transaction.")
            }
            std::cmp::Ordering::Less => create_error(
                "some of the request's transactions committed, but its result was lost",
            )
            .with_detail(format!(
                "Only {commit_count} of {transaction_count} transactions committed a \
                         change, the last at LSN {last_lsn}."
            ))
            .with_hint("Check which ones committed before you retry any."),
            std::cmp::Ordering::Greater => create_unknown_outcome_error(),
        })
    }

    pub(super) fn count_transactions(&self) -> usize {
        self.count_commit_steps(self.get_steps().len())
            + usize::from(self.has_statement_in_open_block())
    }

    /// Returns whether the request ends in a block that it has begun, and runs a statement there.
    fn has_statement_in_open_block(&self) -> bool {
        let is_boundary = |it: &Step| matches!(it, Step::Begin(_) | Step::Commit | Step::Rollback);
        let steps = self.get_steps();
        (steps.iter().rposition(is_boundary))
            .is_some_and(|index| matches!(steps[index..], [Step::Begin(_), _, ..]))
    }

    /// Returns how many of the request's first `step_count` steps can end a transaction with a commit.
    pub(super) fn count_commit_steps(&self, step_count: usize) -> usize {
        let mut is_in_transaction =
            (self.get_request()).is_some_and(|it| it.state.transaction.is_some());
        let can_commit = |step: &&Step| match step {
            Step::Begin(_) | Step::Rollback | Step::Commit => {
                is_in_transaction = matches!(step, Step::Begin(_));
                matches!(step, Step::Commit)
            }
            Step::Describe { .. } => false,
            _ => !is_in_transaction,
        };
        self.get_steps()
            .iter()
            .take(step_count)
            .filter(can_commit)
            .count()
    }
}
