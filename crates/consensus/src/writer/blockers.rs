//! The sessions whose statement or transaction the engine cannot move.
//!
//! They postpone a handoff and delay nobody. But if they always overlap, no moment without one ever
//! comes. So once every blocker has been replaced by another, the sessions that have blocked wait
//! with their next transaction, for at most [`MAX_HOLD_TIME`]. If a session that opened during such a
//! hold blocks too, the jobs evidently reconnect, and new sessions wait as well.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::SessionId;
use tenure_protocol::messages::compute_control::Blocker;
use tenure_protocol::messages::session::PinReason;

use super::{Action, Timestamp};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter wait for statements is part of the preparation, and no postponement.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);
/// With the longest freeze, it stays within the 10 s for which a handoff may delay a request.
const MAX_HOLD_TIME: Duration = Duration::from_secs(4);
/// After holding new sessions in vain, the writer serves them for this long. Jobs that outlast every
/// hold would otherwise delay each connection for as long as they run.
const NEW_SESSION_BACKOFF: Duration = Duration::from_secs(4);
const MAX_BACKOFF_DOUBLING_COUNT: u32 = 6;

#[derive(Clone, Debug, Default)]
pub(super) struct Blockers {
    current: Vec<Blocker>,
    blocked_since: Option<Timestamp>,
    /// `None` while the engine is being asked.
    check_at: Option<Timestamp>,
    /// The sessions that have blocked at every check since this set was last empty.
    oldest_sessions: BTreeSet<SessionId>,
    past_sessions: BTreeSet<SessionId>,
    /// The sessions that have opened during the current hold.
    new_sessions: BTreeSet<SessionId>,
    holds_new_sessions: bool,
    /// A hold that starts after this time includes new sessions. `None` until one of them blocks.
    new_session_hold_at: Option<Timestamp>,
    backoff_doubling_count: u32,
    hold_deadline: Option<Timestamp>,
    /// The `NotExecuted` responses that are being delayed.
    held_refusals: BTreeMap<SessionId, Action>,
}

impl Blockers {
    pub fn new(now: Timestamp) -> Self {
        Self {
            check_at: Some(now),
            ..Self::default()
        }
    }

    /// Returns whether the engine must be asked for its blockers.
    pub fn poll_check(&mut self, now: Timestamp) -> bool {
        self.check_at.take_if(|check_at| *check_at <= now).is_some()
    }

    pub fn record_check(&mut self, blockers: Vec<Blocker>, now: Timestamp) {
        let sessions: BTreeSet<_> = blockers.iter().map(|blocker| blocker.session).collect();
        self.past_sessions.extend(&sessions);
        if self.new_session_hold_at.is_none() && !sessions.is_disjoint(&self.new_sessions) {
            (self.new_session_hold_at, self.holds_new_sessions) = (Some(now), true);
        }
        self.oldest_sessions.retain(|id| sessions.contains(id));
        if self.oldest_sessions.is_empty() {
            if !self.current.is_empty() && !sessions.is_empty() && self.hold_deadline.is_none() {
                self.start_hold(now);
            }
            self.oldest_sessions = sessions;
        }
        let is_blocked = blockers.iter().any(|it| it.reason != PinReason::TempCopy);
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        (self.current, self.check_at) = (blockers, Some(now + CHECK_INTERVAL));
    }

    fn start_hold(&mut self, now: Timestamp) {
        self.hold_deadline = Some(now + MAX_HOLD_TIME);
        self.holds_new_sessions = self.new_session_hold_at.is_some_and(|time| time <= now);
        if self.holds_new_sessions {
            let doubling_count = self.backoff_doubling_count.min(MAX_BACKOFF_DOUBLING_COUNT);
            let backoff = NEW_SESSION_BACKOFF * (1 << doubling_count);
            self.new_session_hold_at = Some(now + MAX_HOLD_TIME + backoff);
            self.backoff_doubling_count = doubling_count + 1;
        }
    }

    pub fn record_open(&mut self, session: SessionId) {
        if self.hold_deadline.is_some() {
            self.new_sessions.insert(session);
        }
    }

    pub fn record_close(&mut self, session: SessionId) {
        self.past_sessions.remove(&session);
        self.new_sessions.remove(&session);
        self.record_progress(session);
    }

    /// The session's request or transaction has ended, so it may no longer block.
    pub fn record_progress(&mut self, session: SessionId) {
        if self
            .current
            .iter()
            .any(|blocker| blocker.session == session)
        {
            self.check_at = Some(Timestamp::ZERO);
        }
    }

    pub fn is_clear(&self) -> bool {
        self.current.is_empty() && self.check_at.is_some()
    }

    /// `wait` is the time since the candidate was first ready.
    pub fn iter_reported(
        &self,
        wait: Option<Duration>,
        now: Timestamp,
    ) -> impl Iterator<Item = Blocker> {
        let is_long = wait >= Some(MIN_REPORTED_WAIT)
            && self
                .blocked_since
                .is_some_and(|since| since + MIN_REPORTED_WAIT <= now);
        let blockers = self.current.iter().copied();
        blockers.filter(move |blocker| match blocker.reason {
            PinReason::TempCopy => false,
            PinReason::OpenTransaction => is_long,
            _ => true,
        })
    }

    pub fn is_holding(&self, session: SessionId) -> bool {
        self.hold_deadline.is_some() && self.past_sessions.contains(&session)
            || self.holds_new_sessions && self.new_sessions.contains(&session)
    }

    pub fn hold_refusal(&mut self, session: SessionId, refusal: Action) {
        self.held_refusals.insert(session, refusal);
    }

    pub fn release_refusal(&mut self, session: SessionId) -> Option<Action> {
        self.held_refusals.remove(&session)
    }

    pub fn has_hold_expired(&self, now: Timestamp) -> bool {
        self.hold_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Returns the delayed responses. Their sessions are not held again until they block again.
    pub fn end_hold(&mut self) -> impl Iterator<Item = Action> + use<> {
        self.hold_deadline = None;
        self.new_sessions.clear();
        for session in self.held_refusals.keys() {
            self.past_sessions.remove(session);
        }
        std::mem::take(&mut self.held_refusals).into_values()
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.check_at.into_iter().chain(self.hold_deadline).min()
    }
}
