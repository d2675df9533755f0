//! Follows a failover without the controller.
//!
//! The controller announces the *pending* writer that replaces a lost one. From then on commands are
//! held, since the lost writer would leave their outcome unknown. Once a session needs a writer, a
//! `Watch` starts the pending one, which answers with its route when it is elected. Until then the
//! lost writer may still commit, so the announcement itself fails no request.

use std::time::Duration;

use tenure_protocol::messages::session::GatewayMessage;
use tenure_protocol::{Term, WriterId, WriterLocation};

use super::commands::Session;
use super::timeouts::{Backoff, STALL_TIMEOUT};
use super::{Recipient, Router};

#[derive(Clone, Debug)]
pub(super) struct PendingWriter {
    recipient: Recipient,
    term: Term,
    is_watched: bool,
    watch_backoff: Backoff,
    /// From when the router also asks the controller. It is set by the first `Watch`.
    lookup_at: Option<Duration>,
}

impl Session {
    /// An idle session must learn that its state is lost, and a listener gets notifications.
    fn needs_writer(&self) -> bool {
        self.command.is_some()
            || self.pins.has_temp_object
            || self.pins.has_advisory_lock
            || self.is_listening
    }
}

impl Router {
    /// Takes the announcement that the writer at `location` has been issued `term` in a failover.
    pub fn handle_pending_writer(&mut self, location: &WriterLocation, term: Term, now: Duration) {
        let pending_term = self.pending_writer.as_ref().map(|it| it.term);
        if self.sessions.is_empty()
            || self.get_route().map(|it| it.term).max(pending_term) >= Some(term)
        {
            return;
        }
        self.pending_writer = Some(Box::new(PendingWriter {
            recipient: location.into(),
            term,
            is_watched: false,
            watch_backoff: Backoff::ATTACH,
            lookup_at: None,
        }));
        self.watch_pending_writer(now);
    }

    pub(super) fn get_pending_writer(&self) -> Option<WriterId> {
        Some(self.pending_writer.as_ref()?.recipient.writer)
    }

    /// Forgets the pending writer if the route of `term` is its own or a later one.
    pub(super) fn supersede_pending_writer(&mut self, term: Term) {
        self.pending_writer.take_if(|it| it.term <= term);
    }

    /// Does nothing unless a `Watch` is due and a session needs a writer.
    pub(super) fn watch_pending_writer(&mut self, now: Duration) {
        let Some(mut pending) = self.pending_writer.take() else {
            return;
        };
        if !pending.is_watched
            && self.sessions.values().any(Session::needs_writer)
            && self.check_due(pending.watch_backoff.next_attempt_at, now)
        {
            pending.is_watched = true;
            self.check_due(*pending.lookup_at.get_or_insert(now + STALL_TIMEOUT), now);
            self.send_message(pending.recipient.clone(), GatewayMessage::Watch);
        }
        self.pending_writer = Some(pending);
    }

    /// A `Watch` may overtake the writer's creation, so it is repeated. The controller is asked too,
    /// since it creates a writer whose batch was lost.
    pub(super) fn handle_pending_writer_loss(
        &mut self,
        is_lost: impl Fn(&Recipient) -> bool,
        now: Duration,
    ) {
        if let Some(pending) = &mut self.pending_writer
            && pending.is_watched
            && is_lost(&pending.recipient)
        {
            (pending.is_watched, pending.lookup_at) = (false, Some(now));
            pending.watch_backoff.schedule_retry(now);
        }
    }

    /// Returns `None` without a pending writer, and otherwise whether that has failed to serve in time.
    pub(super) fn check_pending_writer_stall(&mut self, now: Duration) -> Option<bool> {
        let lookup_at = self.pending_writer.as_ref()?.lookup_at;
        Some(lookup_at.is_some_and(|time| self.check_due(time, now)))
    }
}
