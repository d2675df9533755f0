//! The writer's table of sessions. Each entry is a lease.
//!
//! A session belongs to a holder, which is attached through at most one link. Losing the link
//! keeps the lease: only the holder itself, or the controller's word that the session no longer
//! exists, ends it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::messages::append::Round;
use tenure_protocol::messages::handoff::Lease;
use tenure_protocol::messages::session::{
    LeaseHolder, PinReason, Pins, RequestId, TransactionVersion,
};
use tenure_protocol::statement::{SnapshotId, StateId};
use tenure_protocol::{Revision, SessionId, SessionStatePolicy};

use super::gate::Condition;
use super::lock_timers::LockTimers;
use super::{LinkId, Timestamp};

/// How long a new writer waits for its first session, and the least time between idle reports.
const MIN_IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How often the leases of holders that are not attached are checked with the controller.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(2);
/// The interval while only a gateway that is down keeps the census from completing.
const CENSUS_RETRY_INTERVAL: Duration = Duration::from_secs(16);
/// How long a holder has to attach before its transactions are rolled back. It equals the silence
/// after which a connection closes, which has the same effect.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_CENSUS_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub(super) struct Session {
    pub holder: LeaseHolder,
    /// Prepared statements and PRAGMAs, which the gateway holds.
    pub pins: Pins,
    pub temp_objects: Option<StateId>,
    /// Its gateway states an advisory lock that this writer does not have.
    pub has_lost_lock: bool,
    /// What its gateway has stated, until the advisory locks are compared with that.
    pub unchecked_pins: Option<Pins>,
    pub transaction: Option<TransactionVersion>,
    pub request: Option<RunningRequest>,
    /// The release condition of the session's last gated message. The next message's condition implies it,
    /// which keeps the messages in order.
    pub gate_condition: Condition,
    /// The snapshot that alone determined its last reply. `gate_condition` confirms it.
    pub confirmed_snapshot: Option<SnapshotId>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct RunningRequest {
    pub id: RequestId,
    /// `None` once the link has closed, so that the result is dropped.
    pub link: Option<LinkId>,
    pub idle_in_transaction_ms: u32,
    /// Set for a long read that a freeze lets finish: the round that confirms all of its output.
    pub late_read_round: Option<Round>,
    /// False only if the log has no commit of it.
    pub has_commit: bool,
}

impl Session {
    pub fn new(holder: LeaseHolder) -> Self {
        Self {
            holder,
            pins: Pins::default(),
            temp_objects: None,
            has_lost_lock: false,
            unchecked_pins: None,
            transaction: None,
            request: None,
            gate_condition: Condition::default(),
            confirmed_snapshot: None,
        }
    }

    /// Adopts what the gateway states. That may have crossed the reply to a PRAGMA, so only the
    /// result of a later request clears that pin.
    pub fn update_pins(&mut self, pins: Pins) {
        self.has_lost_lock = self.lacks_locks_of(pins);
        self.pins = Pins {
            has_pragma: self.pins.has_pragma || pins.has_pragma,
            has_advisory_lock: self.pins.has_advisory_lock,
            advisory_locks: self.pins.advisory_locks,
            ..pins
        };
    }

    pub fn lacks_locks_of(&self, stated_pins: Pins) -> bool {
        let ids = stated_pins.advisory_locks.zip(self.pins.advisory_locks);
        stated_pins.has_advisory_lock && !self.pins.has_advisory_lock
            || ids.is_some_and(|(stated_id, id)| stated_id != id)
    }

    /// Returns the state with which this session postpones a handoff under `policy`.
    pub fn iter_pin_reasons(
        &self,
        policy: SessionStatePolicy,
    ) -> impl Iterator<Item = PinReason> + use<> {
        let pins = match policy {
            SessionStatePolicy::Pin => Pins {
                has_temp_object: self.temp_objects.is_some(),
                ..self.pins
            },
            SessionStatePolicy::Migrate => Pins::default(),
        };
        pins.iter_reasons()
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sessions {
    pub table: FxHashMap<SessionId, Session>,
    /// The links that get notices, with their holder if they have attached.
    pub links: BTreeMap<LinkId, Option<LeaseHolder>>,
    /// The links whose holder may have left for a candidate without detaching.
    pub unconfirmed_links: BTreeSet<LinkId>,
    /// False if a gateway may have sessions that it has not stated to this writer.
    pub are_complete: bool,
    pub lock_timers: LockTimers,
    /// When the transactions of each holder that has yet to attach are rolled back.
    pub attach_deadlines: BTreeMap<LeaseHolder, Timestamp>,
    census: Census,
    /// When the last lease ended, and the earliest time for the next idle report.
    idle_timer: Option<(Timestamp, Timestamp)>,
    verification: Verification,
    /// As of the last verification.
    pub down_gateways: Vec<Revision>,
    /// Whether a session has found the table full since the last verification.
    has_reached_limit: bool,
}

/// Progress toward `are_complete`, through the controller's lists of every gateway's sessions.
#[derive(Clone, Debug, Default)]
struct Census {
    is_requested: bool,
    retry_at: Timestamp,
    retry_delay: Duration,
    /// The sessions of the first complete list that have neither been stated here nor ended. A later
    /// session got its lease from this writer.
    unstated_sessions: Option<BTreeSet<SessionId>>,
    /// Set once none of those has had an advisory lock. An earlier writer can no longer grant one.
    has_no_unstated_lock: bool,
}

/// The check of leases whose holder is not attached.
#[derive(Clone, Debug, Default)]
enum Verification {
    #[default]
    Unneeded,
    Due(Timestamp),
    /// The controller's answer covers only these sessions, which existed before the request.
    Requested(BTreeSet<SessionId>),
}

impl Sessions {
    pub fn iter_links(&self) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied()
    }

    pub fn find_link(&self, holder: LeaseHolder) -> Option<LinkId> {
        self.links
            .iter()
            .find_map(|(link, attached)| (*attached == Some(holder)).then_some(*link))
    }

    pub fn list_sessions_of(&self, holder: LeaseHolder) -> Vec<SessionId> {
        let sessions = self
            .table
            .iter()
            .filter(|(_, session)| session.holder == holder);
        let mut ids = Vec::from_iter(sessions.map(|(id, _)| *id));
        ids.sort_unstable();
        ids
    }

    /// Returns whether session `id` fits within `max_sessions`. Those of a gateway that is down keep
    /// their leases but do not count, so that their clients can connect through another.
    pub fn check_limit(&mut self, id: SessionId, max_sessions: u32, now: Timestamp) -> bool {
        if self.table.len() < max_sessions as usize || self.table.contains_key(&id) {
            return true;
        }
        self.has_reached_limit = true;
        self.schedule_verification(now);
        let is_counted = |id: &&SessionId| !self.down_gateways.contains(&id.gateway);
        !self.down_gateways.is_empty()
            && self.table.keys().filter(is_counted).count() < max_sessions as usize
    }

    /// Returns the session, which holds a lease from now on.
    pub fn open(&mut self, id: SessionId, holder: LeaseHolder) -> &mut Session {
        self.idle_timer = None;
        self.table.entry(id).or_insert_with(|| Session::new(holder))
    }

    pub fn remove(&mut self, id: SessionId, now: Timestamp) -> Option<Session> {
        let session = self.table.remove(&id)?;
        self.lock_timers.remove_timer(id);
        // The controller's answer says nothing about a lease that the session acquires later.
        if let Verification::Requested(sessions) = &mut self.verification {
            sessions.remove(&id);
        }
        if self.table.is_empty() {
            self.idle_timer = Some((now, now));
            self.table.shrink_to_fit();
        }
        Some(session)
    }

    pub fn list_leases(&self, now: Timestamp) -> Vec<Lease> {
        let convert = |(id, session): (&SessionId, &Session)| Lease {
            session: *id,
            holder: session.holder,
            pins: session.pins,
            temp_objects: session.temp_objects,
            // A late read's transaction follows through the gateway.
            transaction: session.transaction.filter(|_| session.request.is_none()),
            idle_timeout: self.lock_timers.get_remaining_time(*id, now),
            attach_timeout: (self.attach_deadlines.get(&session.holder))
                .map(|deadline| deadline.saturating_sub(now)),
        };
        let mut leases = Vec::from_iter(self.table.iter().map(convert));
        leases.sort_unstable_by_key(|lease| lease.session);
        leases
    }

    pub fn inherit_leases(&mut self, leases: &[Lease], are_complete: bool, now: Timestamp) {
        self.are_complete = are_complete;
        self.lock_timers.pause_all(now);
        for lease in leases {
            let session = self.open(lease.session, lease.holder);
            (session.pins, session.temp_objects) = (lease.pins, lease.temp_objects);
            session.transaction = lease.transaction;
            if let Some(timeout) = lease.idle_timeout {
                self.lock_timers.start_timer(lease.session, timeout, now);
            }
            let deadline = now + lease.attach_timeout.unwrap_or(ATTACH_TIMEOUT);
            self.attach_deadlines.insert(lease.holder, deadline);
        }
        self.schedule_verification(now);
    }

    pub fn start_idle_timer(&mut self, now: Timestamp) {
        self.idle_timer = self
            .table
            .is_empty()
            .then_some((now, now + MIN_IDLE_REPORT_INTERVAL));
    }

    fn get_idle_deadline(&self, idle_timeout: Duration) -> Option<Timestamp> {
        self.idle_timer
            .map(|(since, earliest)| since.saturating_add(idle_timeout).max(earliest))
    }

    /// Returns whether an idle report is due. The controller may abandon a stop, so it recurs.
    pub fn poll_idle_report(&mut self, idle_timeout: Duration, now: Timestamp) -> bool {
        let is_due = self
            .get_idle_deadline(idle_timeout)
            .is_some_and(|deadline| deadline <= now);
        if is_due {
            self.idle_timer = self
                .idle_timer
                .map(|(since, _)| (since, now + MIN_IDLE_REPORT_INTERVAL));
        }
        is_due
    }

    /// Verifies every holder's leases until it attaches at the next term. One that has moved to
    /// another writer and released them there never does.
    pub fn require_new_attachments(&mut self, now: Timestamp) {
        self.unconfirmed_links = self.iter_links().collect();
        (self.are_complete, self.census) = (false, Census::default());
        for session in self.table.values() {
            (self.attach_deadlines).insert(session.holder, now + ATTACH_TIMEOUT);
        }
        self.schedule_verification(now);
    }

    /// Returns the sessions whose transaction has waited too long for its holder to attach.
    pub fn poll_attach_timeout(&mut self, now: Timestamp) -> BTreeSet<SessionId> {
        let expired = (self.attach_deadlines).extract_if(.., |_, deadline| *deadline <= now);
        let holders: Vec<_> = expired.map(|(holder, _)| holder).collect();
        if holders.is_empty() {
            return BTreeSet::new();
        }
        let mut ids = self.list_unattached();
        ids.retain(|id| holders.contains(&self.table[id].holder));
        // A running request has a live link, on which its gateway waits for the reply.
        ids.retain(|id| self.table[id].transaction.is_some() && self.table[id].request.is_none());
        ids
    }

    /// Returns whether the controller must be asked for all sessions, to complete the leases.
    pub fn poll_census(&mut self, now: Timestamp) -> bool {
        if now < self.census.retry_at || matches!(self.verification, Verification::Requested(_)) {
            return false;
        }
        self.census.is_requested = true;
        self.verification = Verification::Requested(self.list_unattached());
        true
    }

    pub fn are_advisory_locks_known(&self) -> bool {
        self.are_complete || self.census.has_no_unstated_lock
    }

    pub fn has_census_failed(&self) -> bool {
        !self.are_complete && !self.census.retry_delay.is_zero()
    }

    /// `sessions` is `None` unless every gateway has answered.
    pub fn record_census(
        &mut self,
        sessions: Option<&[SessionId]>,
        sessions_without_locks: &[SessionId],
        now: Timestamp,
    ) {
        if !std::mem::take(&mut self.census.is_requested) {
            return;
        }
        let unattached = self.list_unattached();
        let census = &mut self.census;
        census.retry_delay =
            (census.retry_delay * 2).clamp(MIN_CENSUS_INTERVAL, VERIFICATION_INTERVAL);
        census.retry_at = now + census.retry_delay;
        if let Some(sessions) = sessions {
            let mut unstated = BTreeSet::from_iter(sessions.iter().copied());
            unstated.retain(|id| {
                self.table.get(id).is_none_or(|it| it.has_lost_lock) || unattached.contains(id)
            });
            if let Some(earlier) = &census.unstated_sessions {
                unstated.retain(|id| earlier.contains(id));
            }
            self.are_complete = unstated.is_empty();
            census.has_no_unstated_lock |=
                unstated.is_subset(&sessions_without_locks.iter().copied().collect());
            census.unstated_sessions = Some(unstated);
        }
    }

    pub fn schedule_verification(&mut self, now: Timestamp) {
        match &mut self.verification {
            Verification::Unneeded => {
                self.verification = Verification::Due(now + VERIFICATION_INTERVAL)
            }
            Verification::Due(due_at) => *due_at = (now + VERIFICATION_INTERVAL).min(*due_at),
            Verification::Requested(_) => {}
        }
    }

    /// After a zone's loss, thousands of writers would each repeat a census that cannot complete.
    pub fn record_down_gateways(&mut self, down_gateways: Vec<Revision>, now: Timestamp) {
        if !down_gateways.is_empty()
            && !self.has_reached_limit
            && !self
                .table
                .keys()
                .any(|id| down_gateways.contains(&id.gateway))
            && self.list_unattached().is_empty()
        {
            self.verification = Verification::Due(now + CENSUS_RETRY_INTERVAL);
        }
        self.down_gateways = down_gateways;
    }

    /// Returns whether the controller must be asked which sessions still exist. Under a stable term that
    /// is also a census, so that a later lock call does not depend on the controller.
    pub fn poll_verification(&mut self, has_stable_term: bool, now: Timestamp) -> bool {
        if !matches!(self.verification, Verification::Due(due_at) if due_at <= now) {
            return false;
        }
        let unattached = self.list_unattached();
        self.census.is_requested = !self.are_complete && has_stable_term;
        let is_needed = std::mem::take(&mut self.has_reached_limit)
            || !self.are_complete
            || !unattached.is_empty()
            || !self.down_gateways.is_empty();
        self.verification = if is_needed {
            Verification::Requested(unattached)
        } else {
            Verification::Unneeded
        };
        is_needed
    }

    /// Returns the sessions whose holder has been unattached since before the request.
    pub fn finish_verification(&mut self, now: Timestamp) -> BTreeSet<SessionId> {
        let due = Verification::Due(now + VERIFICATION_INTERVAL);
        match std::mem::replace(&mut self.verification, due) {
            Verification::Requested(sessions) => &sessions & &self.list_unattached(),
            _ => BTreeSet::new(),
        }
    }

    fn list_unattached(&self) -> BTreeSet<SessionId> {
        let links = self.links.iter();
        let confirmed = links.filter(|(link, _)| !self.unconfirmed_links.contains(link));
        let attached: BTreeSet<_> = confirmed
            .filter_map(|(_, holder)| holder.as_ref())
            .collect();
        let sessions = self
            .table
            .iter()
            .filter(|(_, session)| !attached.contains(&session.holder));
        sessions.map(|(id, _)| *id).collect()
    }

    pub fn get_deadline(&self, idle_timeout: Duration) -> Option<Timestamp> {
        let verification_deadline = match self.verification {
            Verification::Due(due_at) => Some(due_at),
            _ => None,
        };

        [
            self.get_idle_deadline(idle_timeout),
            self.lock_timers.get_deadline(),
            self.attach_deadlines.values().min().copied(),
            verification_deadline,
        ]
        .into_iter()
        .flatten()
        .min()
    }
}
