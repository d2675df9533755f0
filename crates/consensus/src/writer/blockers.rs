//! The sessions whose statement or transaction the engine cannot move.
//!
//! They postpone a handoff and delay nobody. But if they always overlap, no moment without one ever
//! comes. So once every blocker has been replaced by another, the sessions that have blocked wait
//! with their next transaction, for at most [`MAX_HOLD_TIME`].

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

#[derive(Clone, Debug, Default)]
pub(super) struct Blockers {
    current: Vec<Blocker>,
    blocked_since: Option<Timestamp>,
    /// `None` while the engine is being asked.
    check_at: Option<Timestamp>,
    /// The sessions that have blocked at every check since this set was last empty.
    oldest_sessions: BTreeSet<SessionId>,
    past_sessions: BTreeSet<SessionId>,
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
        self.oldest_sessions.retain(|id| sessions.contains(id));
        if self.oldest_sessions.is_empty() {
            if !self.current.is_empty() && !sessions.is_empty() {
                self.hold_deadline.get_or_insert(now + MAX_HOLD_TIME);
            }
            self.oldest_sessions = sessions;
        }
        self.blocked_since = (!blockers.is_empty()).then(|| self.blocked_since.unwrap_or(now));
        (self.current, self.check_at) = (blockers, Some(now + CHECK_INTERVAL));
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

    pub fn iter_reported(&self, now: Timestamp) -> impl Iterator<Item = Blocker> {
        let is_long = self
            .blocked_since
            .is_some_and(|since| since + MIN_REPORTED_WAIT <= now);
        let blockers = self.current.iter().copied();
        blockers.filter(move |blocker| is_long || blocker.reason != PinReason::OpenTransaction)
    }

    pub fn is_holding(&self, session: SessionId) -> bool {
        self.hold_deadline.is_some() && self.past_sessions.contains(&session)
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
        self.past_sessions = self.current.iter().map(|blocker| blocker.session).collect();
        std::mem::take(&mut self.held_refusals).into_values()
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.check_at.into_iter().chain(self.hold_deadline).min()
    }
}
