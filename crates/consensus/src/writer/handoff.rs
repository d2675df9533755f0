//! The old writer's side of a handoff.
//!
//! ```text
//! Waiting ──> Draining ──> AwaitingElection ──> moved
//!    ^───────────┘                └──> Thawing ──> serving, without this candidate
//! ```
//!
//! Waiting costs sessions nothing, and lasts until the candidate is near the tail, no session
//! blocks, and the controller has issued the candidate's term. That term is requested while the
//! last pages are in transit, and the controller takes no part after it. The other stages are the [freeze](super::freeze).

use std::time::Duration;

use tenure_protocol::messages::compute_control::{Blocker, ComputeResponse, HandoffProgress};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::session::{Notice, PinReason};
use tenure_protocol::statement::StateId;
use tenure_protocol::{
    HandoffId, Lsn, Route, SessionId, SessionStatePolicy, Term, TermGrant, WriterId, WriterLocation,
};

use super::blockers::Blockers;
use super::sessions::{Session, Sessions};
use super::timeline::Timeline;
use super::{Action, Phase, Renewal, Timestamp, Writer};

const INITIAL_DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
const TERM_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(super) struct Handoff {
    id: HandoffId,
    pub candidate: WriterLocation,
    policy: Option<SessionStatePolicy>,
    is_candidate_ready: bool,
    /// From the end of the first copy until the candidate's first answer about its lag.
    is_readiness_expected: bool,
    pub term: CandidateTerm,
    /// How long a freeze waits for the log to commit.
    pub drain_timeout: Duration,
    /// The session that pinned at the last check. Checking it first avoids a scan for each event.
    last_pinned_session: Option<SessionId>,
    pub blockers: Blockers,
    pub stage: Stage,
    pub timeline: Timeline,
}

#[derive(Clone, Debug)]
pub(super) enum CandidateTerm {
    None,
    Requested,
    Issued(TermGrant),
}

#[derive(Clone, Debug)]
pub(super) enum Stage {
    Waiting { retry_at: Option<Timestamp> },
    Draining { deadline: Timestamp },
    AwaitingElection { final_lsn: Lsn, deadline: Timestamp },
    Thawing { final_lsn: Lsn, reason: String },
}

impl Handoff {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        match self.stage {
            Stage::Waiting { retry_at } => retry_at.or(self.blockers.get_deadline()),
            Stage::Draining { deadline, .. } | Stage::AwaitingElection { deadline, .. } => {
                Some(deadline)
            }
            Stage::Thawing { .. } => None,
        }
    }

    pub fn get_candidate_route(&self) -> Option<Route> {
        let CandidateTerm::Issued(grant) = &self.term else {
            return None;
        };
        Some(Route {
            writer: self.candidate.clone(),
            term: grant.term,
            lost_writer: None,
        })
    }

    pub fn is_awaiting_election(&self) -> bool {
        matches!(self.stage, Stage::AwaitingElection { .. })
    }

    /// Returns whether the engine may commit. In a freeze, only the thaw record is appended.
    pub fn allows_append(&self) -> bool {
        matches!(self.stage, Stage::Waiting { .. } | Stage::Thawing { .. })
    }

    fn is_pinned(&mut self, sessions: &Sessions, policy: SessionStatePolicy) -> bool {
        let has_pin = |session: &Session| session.iter_pin_reasons(policy).next().is_some();
        let last_pinned = self
            .last_pinned_session
            .and_then(|id| sessions.table.get(&id));
        if policy == SessionStatePolicy::Migrate {
            self.last_pinned_session = None;
        } else if !last_pinned.is_some_and(has_pin) {
            let pinned = sessions.table.iter().find(|(_, session)| has_pin(session));
            self.last_pinned_session = pinned.map(|(id, _)| *id);
        }
        self.last_pinned_session.is_some()
    }
}

impl Writer {
    /// The host's feed reports whether `candidate` is warm and near the tail.
    pub fn handle_candidate_progress(&mut self, candidate: WriterId, is_ready: bool) {
        if let Some(handoff) = self.get_handoff_to(candidate) {
            (handoff.is_candidate_ready, handoff.is_readiness_expected) = (is_ready, false);
        }
    }

    /// The host's feed has sent all that `candidate` needs to become ready.
    pub fn handle_copy_sent(&mut self, candidate: WriterId) {
        if let Some(handoff) = self.get_handoff_to(candidate) {
            handoff.is_readiness_expected = true;
        }
    }

    /// Answers [`Action::ListBlockers`].
    pub fn handle_blockers(&mut self, mut blockers: Vec<Blocker>, now: Timestamp) {
        if self.get_policy() == SessionStatePolicy::Migrate {
            // Uncommitted temp objects then block only because their transaction cannot move.
            blockers
                .iter_mut()
                .filter(|it| it.reason != PinReason::TempCopy)
                .for_each(|it| it.reason = PinReason::OpenTransaction);
        }
        if let Some(handoff) = &mut self.handoff {
            handoff.blockers.record_check(blockers, now);
        }
    }

    /// Returns the temp objects that the handoff will move.
    pub fn list_movable_temp_objects(&self) -> Vec<(SessionId, StateId)> {
        let is_moving = self.get_policy() == SessionStatePolicy::Migrate;
        let sessions = self.sessions.table.iter().filter(|_| is_moving);
        sessions
            .filter_map(|(id, session)| Some((*id, session.temp_objects?)))
            .collect()
    }

    pub(super) fn get_blockers_mut(&mut self) -> Option<&mut Blockers> {
        Some(&mut self.handoff.as_mut()?.blockers)
    }

    pub(super) fn record_session_progress(&mut self, session: SessionId) {
        if let Some(blockers) = self.get_blockers_mut() {
            blockers.record_progress(session);
        }
    }

    /// Returns whether a session pins, or may pin without this writer's knowledge.
    pub(super) fn is_pinned(&mut self) -> bool {
        let policy = self.get_policy();
        self.needs_census()
            || (self.handoff.as_mut()).is_some_and(|it| it.is_pinned(&self.sessions, policy))
    }

    /// Returns whether a session's state would postpone a handoff under the database's own policy.
    pub fn has_pins(&self) -> bool {
        let policy = self.config.settings.session_state;
        (self.sessions.table.values()).any(|it| it.iter_pin_reasons(policy).next().is_some())
    }

    /// Returns whether no client relies on an advisory lock that this writer lacks. Until every gateway
    /// has stated its sessions, it asks for them when due.
    pub fn confirm_sessions(&mut self, now: Timestamp) -> bool {
        if !self.sessions.are_complete
            && self.get_stable_term().is_some()
            && self.sessions.poll_census(now)
        {
            self.actions
                .push_back(Action::CallController(WriterRequest::ListSessions));
        }
        self.sessions.are_advisory_locks_known()
    }

    fn needs_census(&self) -> bool {
        !self.sessions.are_complete && self.get_policy() == SessionStatePolicy::Pin
    }

    pub(super) fn get_handoff_to(&mut self, candidate: WriterId) -> Option<&mut Handoff> {
        self.handoff
            .as_mut()
            .filter(|handoff| handoff.candidate.id == candidate)
    }

    fn get_policy(&self) -> SessionStatePolicy {
        let policy = self.handoff.as_ref().and_then(|handoff| handoff.policy);
        policy.unwrap_or(self.config.settings.session_state)
    }

    pub(super) fn get_handoff_progress(
        &self,
        now: Timestamp,
    ) -> Option<(HandoffId, HandoffProgress)> {
        let handoff = self.handoff.as_ref()?;
        let policy = self.get_policy();
        let list_blockers = |(id, session): (&SessionId, &Session)| {
            let id = *id;
            session.iter_pin_reasons(policy).map(move |reason| Blocker {
                session: id,
                reason,
            })
        };
        let pins = self.sessions.table.iter().flat_map(list_blockers);
        let wait = handoff.timeline.measure_phases(now).wait;
        let mut blockers: Vec<_> = pins
            .chain(handoff.blockers.iter_reported(wait, now))
            .collect();
        blockers.sort_unstable();
        blockers.dedup();
        let progress = match handoff.stage {
            Stage::Waiting { .. } if !blockers.is_empty() => HandoffProgress::Postponed(blockers),
            Stage::Waiting { .. } if self.needs_census() && self.sessions.has_census_failed() => {
                HandoffProgress::AwaitingGateways
            }
            Stage::Waiting { .. } => HandoffProgress::Preparing,
            _ => HandoffProgress::Draining,
        };
        Some((handoff.id, progress))
    }

    pub(super) fn begin_handoff(
        &mut self,
        id: HandoffId,
        candidate: WriterLocation,
        policy: Option<SessionStatePolicy>,
        now: Timestamp,
    ) -> ComputeResponse {
        if candidate.id < self.min_candidate {
            return ComputeResponse::Done;
        } else if self.is_final_lsn_outstanding() {
            return ComputeResponse::TooLate;
        } else if self.phase == Phase::Stopped {
            // It will never serve again, so only a failover can end this handoff.
            return ComputeResponse::Unknown;
        } else if self.phase != Phase::Serving {
            return ComputeResponse::Busy;
        }
        self.abandon_handoff(now);
        let earlier = self
            .abandoned_handoff
            .take()
            .filter(|(earlier_id, _)| *earlier_id == id);
        self.min_candidate = candidate.id.next();
        self.actions
            .push_back(Action::FeedCandidate(candidate.clone()));
        self.broadcast_notice(&Notice::Successor(candidate.clone()));
        self.handoff = Some(Handoff {
            id,
            candidate,
            policy,
            is_candidate_ready: false,
            is_readiness_expected: false,
            term: CandidateTerm::None,
            drain_timeout: INITIAL_DRAIN_TIMEOUT,
            last_pinned_session: None,
            blockers: Blockers::new(now),
            stage: Stage::Waiting { retry_at: None },
            timeline: Timeline::new(now, earlier.map(|(_, phases)| phases).unwrap_or_default()),
        });
        ComputeResponse::Done
    }

    pub(super) fn cancel_handoff(
        &mut self,
        candidate: WriterId,
        now: Timestamp,
    ) -> ComputeResponse {
        if self.get_handoff_to(candidate).is_some() {
            if self.is_final_lsn_outstanding() {
                return ComputeResponse::TooLate;
            }
            // The controller may have lost this response and its reason for asking. It would then
            // keep the candidate, which this writer never takes up again.
            self.fail_handoff("the controller withdrew the candidate".into(), now);
        }
        self.min_candidate = self.min_candidate.max(candidate.next());
        ComputeResponse::Done
    }

    /// A handoff term belongs to the term under which it was requested.
    pub(super) fn handle_handoff_term(
        &mut self,
        held_term: Term,
        candidate: WriterId,
        grant: Option<TermGrant>,
        now: Timestamp,
    ) {
        if self.get_held_term() == Some(held_term)
            && let Some(handoff) = self.get_handoff_to(candidate)
            && let CandidateTerm::Requested = handoff.term
        {
            if grant.is_none() {
                handoff.stage = Stage::Waiting {
                    retry_at: Some(now + TERM_RETRY_DELAY),
                };
            }
            handoff.term = grant.map_or(CandidateTerm::None, CandidateTerm::Issued);
        }
    }

    /// The controller has granted this writer a newer term, which voids any that it issued before.
    pub(super) fn handle_handoff_term_voided(&mut self, now: Timestamp) {
        let is_final_lsn_outstanding = self.is_final_lsn_outstanding();
        let Some(handoff) = &mut self.handoff else {
            return;
        };
        handoff.term = CandidateTerm::None;
        if is_final_lsn_outstanding {
            // The candidate may have served, and granted leases, before it was declared lost.
            self.lost_writer = Some(handoff.candidate.id);
            self.sessions.require_new_attachments(now);
        }
    }

    pub(super) fn advance_handoff(&mut self, now: Timestamp) {
        let Some(handoff) = &mut self.handoff else {
            return;
        };
        if handoff.is_candidate_ready {
            handoff.timeline.record_readiness(now);
        }
        let Stage::Waiting { retry_at } = &mut handoff.stage else {
            return self.advance_freeze(now);
        };
        retry_at.take_if(|retry_at| *retry_at <= now);
        if retry_at.is_none() {
            self.advance_wait(now);
        }
    }

    fn advance_wait(&mut self, now: Timestamp) {
        let stable_term = self.get_stable_term();
        if self.needs_census() {
            self.confirm_sessions(now);
        }
        let needs_term = (self.handoff.as_ref())
            .is_some_and(|it| it.is_candidate_ready || it.is_readiness_expected)
            && !self.is_pinned();
        let handoff = self.handoff.as_mut().expect("a handoff is waiting");
        let is_ready = needs_term && handoff.is_candidate_ready;
        if handoff.blockers.poll_check(now) {
            self.actions.push_back(Action::ListBlockers);
        }
        if !is_ready || handoff.blockers.has_hold_expired(now) {
            self.actions.extend(handoff.blockers.end_hold());
        }
        let Some(held_term) = stable_term.filter(|_| needs_term && handoff.blockers.is_clear())
        else {
            return;
        };
        let is_start_committed = (self.proposer.as_ref()).is_some_and(|it| it.is_start_committed());
        match handoff.term {
            // A renewal past an unused handoff term needs a committed term before it.
            CandidateTerm::None if !is_start_committed => {}
            CandidateTerm::None => {
                handoff.term = CandidateTerm::Requested;
                self.candidate_terms.record_request();
                let request = WriterRequest::IssueHandoffTerm {
                    held_term,
                    candidate: handoff.candidate.id,
                };
                self.actions.push_back(Action::CallController(request));
            }
            CandidateTerm::Issued(_) if is_ready => self.actions.push_back(Action::FreezeEngine),
            CandidateTerm::Requested | CandidateTerm::Issued(_) => {}
        }
    }

    /// Returns the held term if this writer has won it and is not replacing it.
    pub(super) fn get_stable_term(&self) -> Option<Term> {
        self.won_term
            .filter(|term| Some(*term) == self.get_held_term() && self.renewal == Renewal::Unneeded)
    }

    pub(super) fn fail_handoff(&mut self, reason: String, now: Timestamp) {
        if let Some(candidate) = self.handoff.as_ref().map(|it| it.candidate.id) {
            self.abandon_handoff(now);
            let phases = self.abandoned_handoff.map(|(_, phases)| phases);
            let report = WriterRequest::ReportHandoffFailed {
                candidate,
                reason,
                phases,
            };
            self.actions.push_back(Action::CallController(report));
        }
    }

    /// Serves on without the candidate, which the caller knows can no longer be elected.
    fn abandon_handoff(&mut self, now: Timestamp) {
        if self.is_frozen() {
            self.end_freeze(None, now);
        }
        if let Some(handoff) = &self.handoff {
            self.abandoned_handoff = Some((handoff.id, handoff.timeline.measure_phases(now)));
        }
        self.drop_handoff();
    }

    pub(super) fn drop_handoff(&mut self) {
        if let Some(mut handoff) = self.handoff.take() {
            self.actions.extend(handoff.blockers.end_hold());
            self.actions.push_back(Action::StopFeedingCandidate);
        }
    }
}
