//! Only a request's final reply has the session's state. A partial result can confirm a change of it earlier.

use std::time::Duration;

use tenure_protocol::outcome::RequestOutcome;
use tenure_protocol::statement::{Output, PragmaSet, Step};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::{
    CommandTag, Statement, apply_pragma_statement, classify_statement, may_create_temp_object,
};

use super::advisory_locks::is_advisory_lock_step;
use super::commands::{Command, Stage};

/// The steps of a request's latest transmission whose output has been delivered.
#[derive(Clone, Debug, Default)]
pub(super) struct DeliveredSteps {
    finished_count: usize,
    started_count: usize,
    /// The partial results that the client has not consumed yet.
    unconsumed_count: usize,
    consumed_at: Duration,
}

impl DeliveredSteps {
    pub fn record_outputs(&mut self, outputs: &[Output]) {
        self.unconsumed_count += 1;
        for output in outputs {
            self.started_count = self.finished_count + 1;
            self.finished_count +=
                usize::from(matches!(output, Output::Done { .. } | Output::Suspended));
        }
    }

    pub fn record_consumption(&mut self, now: Duration) {
        self.unconsumed_count = self.unconsumed_count.saturating_sub(1);
        self.consumed_at = now;
    }
}

impl Command {
    /// Returns since when the writer has been able to report an interrupt of `interrupted_at`. It waits for a
    /// slow client, which must not cost that client its session or its savepoints.
    pub(super) fn find_unblocked_time(&self, interrupted_at: Duration) -> Option<Duration> {
        if !matches!(self.stage, Stage::Sent(_))
            || self.termination.is_some()
            || !self.may_have_savepoint && self.find_lost_state_error().is_none()
        {
            return Some(interrupted_at);
        }
        let steps = &self.delivered_steps;
        (steps.unconsumed_count == 0).then(|| interrupted_at.max(steps.consumed_at))
    }

    /// Returns the error that ends the session if the request gets no final reply.
    pub(super) fn find_lost_state_error(&self) -> Option<SqlError> {
        let state = self.get_request()?.state;
        // The client learns of a commit, and would assume the other effects of its steps too.
        let (is_committed, has_logged_state, has_unlogged_transaction) = match self.outcome {
            RequestOutcome::Committed {
                commit_count,
                has_session_state,
                ..
            } => (
                true,
                has_session_state,
                (commit_count as usize) < self.count_transactions(),
            ),
            RequestOutcome::NotCommitted | RequestOutcome::Unknown => (false, false, false),
        };
        let may_change_pragmas = |step: &Step| {
            let pragmas = get_sql(step).and_then(|sql| apply_pragma_statement(state.pragmas, sql));
            pragmas.is_some_and(|pragmas| pragmas != state.pragmas)
        };
        let may_create_state = |step: &Step| match step {
            // It also commits the temp objects and channels of earlier requests.
            Step::Commit => self.may_commit && self.may_commit_state,
            _ => may_create_session_state(step, state.listener.is_some()),
        };
        let may_lose_state = |(index, step): (usize, &Step)| {
            let is_delivered = index < self.delivered_steps.started_count;
            (is_delivered || has_unlogged_transaction) && may_create_state(step)
                || (is_delivered || is_committed) && is_advisory_lock_step(step)
                || is_committed && may_change_pragmas(step)
        };
        let message = "the request ended without its result after it may have changed the session's \
                       temp objects, advisory locks, channels or pragmas";
        (has_logged_state || self.get_steps().iter().enumerate().any(may_lose_state))
            .then(|| SqlError::new(SqlState::CRASH_SHUTDOWN, message))
    }

    /// Returns `pragmas` after the steps whose success has been delivered.
    pub(super) fn apply_confirmed_pragmas(&self, pragmas: PragmaSet) -> PragmaSet {
        (self.get_steps().iter())
            .take(self.delivered_steps.finished_count)
            .filter_map(get_sql)
            .fold(pragmas, |pragmas, sql| {
                apply_pragma_statement(pragmas, sql).unwrap_or(pragmas)
            })
    }
}

/// Returns whether `step` may create a temp object or the session's listener.
pub(super) fn may_create_session_state(step: &Step, is_listening: bool) -> bool {
    get_sql(step)
        .is_some_and(|sql| may_create_temp_object(sql) || !is_listening && is_listen_statement(sql))
}

fn is_listen_statement(sql: &str) -> bool {
    matches!(classify_statement(sql), Ok(Statement::Engine(it)) if it.tag == CommandTag("LISTEN"))
}

fn get_sql(step: &Step) -> Option<&str> {
    match step {
        Step::Execute(execution) => str::from_utf8(&execution.sql).ok(),
        _ => None,
    }
}
