//! Bounds every wait, and asks the controller for a newer route when a writer is unresponsive.

use std::time::Duration;

use super::attachment::Phase;
use super::commands::Command;
use super::{Action, Router};

/// How long a command waits for a writer before it fails with `57P03`. It is below the 15 s within
/// which a connecting client is answered, and above the 10 s that a handoff may take.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(14);
/// How long a command or an `Attach` goes unanswered before the router looks for a newer route.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a router without commands leaves it to the controller to announce a failover. The controller
/// serves lookups first, so those of thousands of idle sessions would delay the clients that wait.
pub(super) const IDLE_LOOKUP_DELAY: Duration = Duration::from_secs(5);
/// How long the answers of a writer may trail the route to its successor.
pub(super) const SUPERSEDED_TIMEOUT: Duration = Duration::from_secs(5);
/// How long `08007` waits for proof that the request can no longer commit.
pub(super) const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Paces a command that a serving writer did not execute.
pub(super) const RESEND_DELAY: Duration = Duration::from_millis(5);
/// How long a router without sessions stays attached. A handoff may have passed the last lease on
/// just before its release, and only an `Attach` to the successor then ends it.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a router without sessions tries to reach a serving writer to release its leases.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);

/// Spaces out attempts with a delay that doubles up to a maximum.
#[derive(Clone, Copy, Debug)]
pub(super) struct Backoff {
    pub next_attempt_at: Duration,
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub const ATTACH: Self = Self::new(Duration::from_millis(10), Duration::from_millis(500));
    pub const LOOKUP: Self = Self::new(Duration::from_millis(25), Duration::from_secs(1));

    const fn new(delay: Duration, max_delay: Duration) -> Self {
        Self {
            next_attempt_at: Duration::ZERO,
            delay,
            max_delay,
        }
    }

    pub fn schedule_retry(&mut self, now: Duration) {
        self.next_attempt_at = now + self.delay;
        self.delay = (self.delay * 2).min(self.max_delay);
    }
}

impl Router {
    /// Does whatever is due at `now`, and computes the next deadline. An early call is harmless.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.deadline = None;
        let is_expired = |command: &Command| command.deadline.is_some_and(|at| at <= now);
        for id in self.find_sessions(|it| it.command.as_ref().is_some_and(is_expired)) {
            self.fail_command(id, now);
        }
        for id in
            self.find_sessions(|it| it.command.as_ref().is_some_and(|it| it.interrupt.is_some()))
        {
            self.check_interrupt(id, now);
        }
        for id in self.find_sessions(|it| it.first_answer.is_some() && it.command.is_some()) {
            self.check_first_answer(id, now);
        }
        self.expire_unconfirmed_locks(now);
        self.release_idle_leases(now);
        if self.get_phase() != Phase::Frozen {
            self.release_held_commands(now);
        }
        if self.sessions.is_empty() {
            let timeout = match self.get_phase() {
                Phase::Serving => LINGER_TIMEOUT,
                _ => RELEASE_TIMEOUT,
            };
            if self.attachment.is_none() || self.check_due(self.last_close_at + timeout, now) {
                return self.detach();
            }
        }
        self.watch_pending_writer(now);
        if let Some(is_stalled) = self.check_pending_writer_stall(now) {
            self.check_commands(now);
            if is_stalled && !self.sessions.is_empty() {
                self.request_lookup(now);
            }
            return;
        }
        let phase = self.get_phase();
        if phase == Phase::Detached && self.check_due(self.attach_backoff.next_attempt_at, now) {
            self.attach(now);
        }
        let is_attachment_stalled = match phase {
            Phase::Detached => true,
            Phase::Attaching { since } => self.check_due(since + STALL_TIMEOUT, now),
            Phase::Serving | Phase::Frozen => false,
        };
        let is_command_stalled = self.check_commands(now);
        // Without a session there is no lookup, because one would wake a stopped database.
        if (is_attachment_stalled || is_command_stalled)
            && !self.sessions.is_empty()
            && (self.has_commands() || self.check_due(self.idle_lookup_at, now))
        {
            self.request_lookup(now);
        }
    }

    pub(super) fn request_deferred_lookup(&mut self, now: Duration) {
        if now < self.idle_lookup_at {
            self.request_lookup(now);
        }
    }

    pub(super) fn has_commands(&self) -> bool {
        self.sessions.values().any(|it| it.command.is_some())
    }

    pub(super) fn schedule_timeout(&mut self, at: Duration) {
        self.deadline = Some(self.deadline.map_or(at, |deadline| deadline.min(at)));
    }

    pub(super) fn request_lookup(&mut self, now: Duration) {
        if !self.is_lookup_in_flight
            && self.check_pending_writer_stall(now) != Some(false)
            && self.check_due(self.lookup_backoff.next_attempt_at, now)
        {
            (self.is_lookup_in_flight, self.idle_lookup_at) = (true, Duration::ZERO);
            let unreachable_term = self.attachment.as_ref().map(|at| at.route.term);
            self.actions
                .push_back(Action::GetRoute { unreachable_term });
        }
    }

    /// Schedules the commands' deadlines, and returns whether any command has stalled.
    fn check_commands(&mut self, now: Duration) -> bool {
        let commands = || self.sessions.values().filter_map(|it| it.command.as_ref());
        let earliest_deadline = commands().filter_map(|command| command.deadline).min();
        let Some(oldest) = commands().map(|command| command.since).min() else {
            return false;
        };
        if let Some(deadline) = earliest_deadline {
            self.schedule_timeout(deadline);
        }
        self.check_due(oldest + STALL_TIMEOUT, now)
    }

    /// Returns whether `at` has come, and otherwise schedules a timeout for it.
    pub(super) fn check_due(&mut self, at: Duration, now: Duration) -> bool {
        if at > now {
            self.schedule_timeout(at);
        }
        at <= now
    }
}
