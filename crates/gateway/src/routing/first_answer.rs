//! Refuses a session's first statement if the login has left it too little time, so that a connecting
//! client has an answer or `57P03` within 15 s.
//!
//! The statement may be held for the rest of the login's time. Once sent, a read goes on only if its
//! writer says that it is running, since it may be long by itself. A sent write is never refused.

use std::time::Duration;

use tenure_protocol::messages::session::SessionCommand;
use tenure_protocol::statement::Step;
use tenure_protocol::{SessionId, SqlError, SqlState};

use super::Router;
use super::commands::{Session, Stage};

/// The hold after a login or a description that has ended at its deadline.
const MIN_HOLD_TIME: Duration = Duration::from_millis(200);
/// The writer is asked this long before the longest hold would end, and may answer until this long after.
const CHECK_MARGIN: Duration = Duration::from_millis(500);
/// By then a read that will wait for a page has asked for it.
const MIN_RUN_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub(super) struct FirstAnswer {
    /// What the login and earlier requests have left. The client's own time does not count.
    hold_budget: Duration,
    /// When the writer was sent [`SessionCommand::CheckProgress`].
    checked_at: Option<Duration>,
}

impl Session {
    /// Call it before the session's command is removed. A driver may first only describe its statement.
    pub(super) fn charge_first_answer(&mut self, now: Duration) {
        let (Some(first_answer), Some(command)) = (self.first_answer.take(), &self.command) else {
            return;
        };
        let has_executed = (command.get_steps().iter()).any(|it| matches!(it, Step::Execute(_)));
        let is_continued = !has_executed && self.transaction.is_none();
        self.first_answer = is_continued.then(|| FirstAnswer {
            hold_budget: (first_answer.hold_budget + command.since)
                .saturating_sub(now)
                .max(MIN_HOLD_TIME),
            checked_at: None,
        });
    }
}

impl Router {
    /// Call it once the session has its lease, from cluster version 7 on.
    pub fn limit_first_answer(&mut self, id: SessionId, remaining_login_time: Duration) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.first_answer = Some(FirstAnswer {
                hold_budget: remaining_login_time + MIN_HOLD_TIME,
                checked_at: None,
            });
        }
    }

    /// Does what is due for the session's first answer, and schedules the next step.
    pub(super) fn check_first_answer(&mut self, id: SessionId, now: Duration) {
        let Some(Session {
            first_answer: Some(first_answer),
            command: Some(command),
            ..
        }) = self.sessions.get_mut(&id)
        else {
            return;
        };
        let hold_deadline = command.since + first_answer.hold_budget;
        let (sent_at, checked_at) = (command.sent_at, first_answer.checked_at);
        if command.find_commit_error().is_some() || command.is_answer_promised {
            return;
        }
        let deadline = match (&command.stage, checked_at.filter(|time| *time > sent_at)) {
            (Stage::Held | Stage::Unresolved { .. }, _) => hold_deadline,
            (Stage::Sent(_), Some(time)) => {
                (hold_deadline + CHECK_MARGIN).max(time + CHECK_MARGIN - MIN_RUN_TIME)
            }
            (Stage::Sent(_), None) => {
                let time = (hold_deadline.saturating_sub(CHECK_MARGIN)).max(sent_at + MIN_RUN_TIME);
                if now < time {
                    return self.schedule_timeout(time);
                }
                first_answer.checked_at = Some(now);
                self.send_to_recipient(id, SessionCommand::CheckProgress);
                return self.check_first_answer(id, now);
            }
        };
        if self.check_due(deadline, now) {
            let message = "the database did not start in time; the statement had no effect";
            let error = SqlError::new(SqlState::CANNOT_CONNECT_NOW, message);
            self.abort_late_read(id);
            self.abandon_command(id, error.with_hint("Retry shortly."), now);
        }
    }
}
