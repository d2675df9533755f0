//! Releases the leases of idle sessions, and acquires one again before its session's next request.
//!
//! To a writer, a release is a `Close` and an acquisition is an `Open`. So each races with a stop, a
//! handoff or `max_sessions` exactly as a disconnect and a login do. The router stays with its
//! database's id, which no other database ever has.

use std::time::Duration;

use tenure_protocol::messages::session::{Pins, RequestId};
use tenure_protocol::statement::Request;
use tenure_protocol::{GatewaySettings, Route, SessionId, SqlError};

use super::commands::Session;
use super::interrupts::Interrupt;
use super::{Action, Delivery, HOLD_TIMEOUT, Router, create_cancel_error};

/// A check reads every session, so a release may wait this long to share one with others.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub(super) struct ReleasedSession {
    pub pins: Pins,
    pub request_id: RequestId,
    is_lease_retained: bool,
}

/// A request that no writer sees until its session has a lease again.
#[derive(Clone, Debug)]
pub(super) struct DeferredRequest {
    pub request: Request,
    pub has_prepared_statement: bool,
    pub may_commit: bool,
}

impl Session {
    fn get_release_time(&self, settings: &GatewaySettings) -> Option<Duration> {
        let has_movable_state = self.pins.has_prepared_statement || self.pins.has_pragma;
        let is_releasable = settings.idle_lease_timeout_ms > 0
            && self.command.is_none()
            && self.transaction.is_none()
            && !(self.pins.has_temp_object || self.pins.has_advisory_lock)
            && !(self.is_listening || self.is_lease_retained)
            && (!has_movable_state || settings.releases_movable_state);
        is_releasable.then(|| self.idle_since + get_timeout(settings))
    }
}

impl Router {
    pub fn iter_released_sessions(&self) -> impl Iterator<Item = (SessionId, Pins)> {
        (self.released_sessions.iter()).map(|(id, session)| (*id, session.pins))
    }

    pub fn is_lease_released(&self, id: SessionId) -> bool {
        self.released_sessions.contains_key(&id)
    }

    /// Sets whether the session keeps its lease for a reason that its requests do not show.
    pub fn set_lease_retained(&mut self, id: SessionId, is_retained: bool) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.is_lease_retained = is_retained;
            self.schedule_release(id);
        } else if let Some(session) = self.released_sessions.get_mut(&id) {
            session.is_lease_retained = is_retained;
        }
    }

    /// Adds a session that released its lease in the gateway's previous process.
    pub fn adopt_released_session(
        &mut self,
        id: SessionId,
        request_id: RequestId,
        pins: Pins,
        route: Option<Route>,
    ) {
        let session = ReleasedSession {
            pins,
            request_id,
            is_lease_retained: false,
        };
        self.released_sessions.insert(id, session);
        self.last_route = self.last_route.take().or(route);
    }

    pub(super) fn schedule_release(&mut self, id: SessionId) {
        if self.settings.idle_lease_timeout_ms > 0
            && let Some(session) = self.sessions.get(&id)
            && let Some(time) = session.get_release_time(&self.settings)
        {
            self.schedule_timeout(time);
        }
    }

    pub(super) fn release_idle_leases(&mut self, now: Duration) {
        let settings = self.settings;
        if settings.idle_lease_timeout_ms == 0 {
            return;
        }
        let get_time = |session: &Session| session.get_release_time(&settings);
        for id in self.find_sessions(|it| get_time(it).is_some_and(|time| time <= now)) {
            self.release_lease(id, now);
        }
        if let Some(time) = self.sessions.values().filter_map(get_time).min() {
            let delay = (get_timeout(&settings) / 8).min(MAX_RELEASE_DELAY);
            self.schedule_timeout(time.max(now + delay));
        }
    }

    /// Does nothing unless the session has released its lease.
    pub(super) fn reacquire_lease(
        &mut self,
        id: SessionId,
        request: DeferredRequest,
        now: Duration,
    ) {
        let Some(released) = self.released_sessions.remove(&id) else {
            return;
        };
        let session = Session {
            pins: Pins {
                has_prepared_statement: request.has_prepared_statement,
                ..released.pins
            },
            request_id: released.request_id,
            is_lease_retained: released.is_lease_retained,
            deferred_request: Some(request.into()),
            ..Session::new()
        };
        self.acquire_lease(id, session, HOLD_TIMEOUT, now);
        // A writer that still runs answers without the controller, whose lookup has begun.
        if self.attachment.is_none()
            && let Some(route) = self.last_route.take()
        {
            self.handle_route(route, now);
        }
    }

    /// `statement_timeout` starts again here, under the limits that the writer has just stated.
    pub(super) fn finish_acquisition(&mut self, id: SessionId, now: Duration) {
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        session.has_lease = true;
        let interrupt = session.command.as_ref().and_then(|it| it.interrupt);
        let is_canceled = matches!(interrupt, Some(Interrupt::Cancel { .. }));
        match session.deferred_request.take() {
            None => self.finish_command(id, Delivery::Opened, now),
            Some(_) if is_canceled => {
                self.finish_command(id, Delivery::Failed(create_cancel_error(false)), now)
            }
            Some(deferred) => {
                session.command = None;
                let DeferredRequest {
                    request,
                    has_prepared_statement,
                    may_commit,
                } = *deferred;
                self.submit_request(id, request, has_prepared_statement, may_commit, now);
            }
        }
    }

    /// Closes a new session with `error`. One that has had a lease stays, and only its request fails.
    pub(super) fn fail_acquisition(&mut self, id: SessionId, error: SqlError, now: Duration) {
        if (self.sessions.get(&id)).is_none_or(|it| it.deferred_request.is_none()) {
            return self.terminate_session(id, error, now);
        }
        (self.actions).push_back(Action::Deliver(id, Delivery::Failed(error)));
        self.release_lease(id, now);
    }

    fn release_lease(&mut self, id: SessionId, now: Duration) {
        let Some(&Session {
            pins,
            request_id,
            is_lease_retained,
            ..
        }) = self.sessions.get(&id)
        else {
            return;
        };
        self.close_session(id, now);
        let session = ReleasedSession {
            pins,
            request_id,
            is_lease_retained,
        };
        self.released_sessions.insert(id, session);
    }
}

fn get_timeout(settings: &GatewaySettings) -> Duration {
    Duration::from_millis(settings.idle_lease_timeout_ms.into())
}
