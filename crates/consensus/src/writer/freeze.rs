//! The part of a handoff in which requests are held.
//!
//! A freeze waits for the log and for no client. The engine stops each running request before a
//! step, and the gateway resumes it on the next writer. Open transactions go with the final state.
//! Only *late reads*, which are too long to repeat, run on here, even after the handoff.
//!
//! A drain that misses its deadline is simply undone. Sending the final LSN cannot be undone: from
//! then on the candidate may win at any time, unless a majority holds a record past that LSN.

use std::time::Duration;

use tenure_protocol::messages::compute_control::Blocker;
use tenure_protocol::messages::handoff::FinalState;
use tenure_protocol::{Lsn, Route, SessionId, WriterId};

use super::handoff::{CandidateTerm, Stage};
use super::sessions::RunningRequest;
use super::{Action, Phase, Timestamp, Writer};

const MAX_DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);

impl Writer {
    /// Answers [`Action::FreezeEngine`] with the sessions that have a late read, or those that block.
    pub fn handle_freeze_result(
        &mut self,
        result: Result<Vec<SessionId>, Vec<Blocker>>,
        now: Timestamp,
    ) {
        let late_readers = match result {
            Ok(late_readers) => late_readers,
            Err(blockers) => return self.handle_blockers(blockers, now),
        };
        let (Some(handoff), Some(proposer)) = (&mut self.handoff, &mut self.proposer) else {
            return self.actions.push_back(Action::ThawEngine);
        };
        handoff.stage = Stage::Draining {
            deadline: now + handoff.drain_timeout,
        };
        handoff.timeline.record_freeze(now);
        let held_refusals = handoff.blockers.end_hold();
        for id in late_readers {
            let session = self.sessions.table.get_mut(&id);
            if let Some(request) = session.and_then(|session| session.request.as_mut()) {
                request.late_read_round = Some(proposer.request_round());
            }
        }
        self.sessions.lock_timers.pause_all(now);
        self.broadcast_state();
        self.actions.extend(held_refusals);
    }

    /// `candidate` has given up, or the connection to it has closed.
    pub fn handle_candidate_failed(&mut self, candidate: WriterId, reason: String, now: Timestamp) {
        let Some(handoff) = self.get_handoff_to(candidate) else {
            return;
        };
        match handoff.stage {
            Stage::Waiting { .. } | Stage::Draining { .. } => self.fail_handoff(reason, now),
            Stage::AwaitingElection { final_lsn, .. } => {
                handoff.stage = Stage::Thawing { final_lsn, reason };
                self.actions.push_back(Action::AppendThawRecord);
            }
            Stage::Thawing { .. } => {}
        }
    }

    /// A candidate won `route.term`. It is stale if this writer has since been granted a newer one.
    pub fn handle_candidate_serving(&mut self, route: Route) {
        if self.get_handoff_to(route.writer.id).is_none()
            || Some(route.term) <= self.get_held_term()
        {
            return;
        }
        assert!(
            self.is_final_lsn_outstanding(),
            "a candidate serves without the final LSN"
        );
        assert!(
            self.gate.is_empty(),
            "a reply entered the gate after the final LSN"
        );
        self.retire(Phase::Moved(route));
        if self.has_late_reads() {
            let idle_sessions = self
                .sessions
                .table
                .iter()
                .filter(|(_, it)| it.request.is_none());
            self.actions
                .extend(idle_sessions.map(|(id, _)| Action::CloseSession(*id)));
        }
    }

    /// Returns whether a read still runs here although the database may have a new writer.
    pub fn has_late_reads(&self) -> bool {
        self.has_sent_final_lsn() && self.iter_requests().next().is_some()
    }

    /// Returns an LSN that none of this writer's transactions reads before, including those that have
    /// left it since a freeze. `engine_lsn` is the oldest snapshot of the open engine, or its head.
    /// The host also calls this before it performs [`Action::FreezeEngine`].
    pub fn update_oldest_snapshot(
        &mut self,
        engine_lsn: Option<Lsn>,
        now: Timestamp,
    ) -> Option<Lsn> {
        if self.phase == Phase::Stopped {
            return Some(self.get_commit_lsn());
        }
        let has_all_transactions = !self.has_sent_final_lsn() && now >= self.transit_deadline;
        self.oldest_snapshot = match has_all_transactions {
            // After a failover, transactions may start before an uncommitted head.
            true => engine_lsn.map(|lsn| lsn.min(self.get_commit_lsn())),
            false => (self.oldest_snapshot).map(|lsn| engine_lsn.map_or(lsn, |it| it.min(lsn))),
        };
        self.oldest_snapshot
    }

    pub(super) fn is_frozen(&self) -> bool {
        (self.handoff.as_ref()).is_some_and(|it| !matches!(it.stage, Stage::Waiting { .. }))
    }

    pub(super) fn is_final_lsn_outstanding(&self) -> bool {
        let stage = self.handoff.as_ref().map(|handoff| &handoff.stage);
        matches!(
            stage,
            Some(Stage::AwaitingElection { .. } | Stage::Thawing { .. })
        )
    }

    pub(super) fn has_sent_final_lsn(&self) -> bool {
        self.is_final_lsn_outstanding() || matches!(self.phase, Phase::Moved(_))
    }

    pub(super) fn iter_requests(&self) -> impl Iterator<Item = RunningRequest> {
        self.sessions
            .table
            .values()
            .filter_map(|session| session.request)
    }

    pub(super) fn advance_freeze(&mut self, now: Timestamp) {
        let commit_lsn = self.get_commit_lsn();
        let handoff = self.handoff.as_mut().expect("a freeze has a handoff");
        let candidate = handoff.candidate.id;
        match &mut handoff.stage {
            Stage::Draining { deadline } => {
                let is_overdue = *deadline <= now;
                self.advance_drain(is_overdue, now)
            }
            Stage::AwaitingElection { deadline, .. } if *deadline <= now => {
                let reason = format!("the candidate was not elected within {ELECTION_TIMEOUT:?}");
                self.handle_candidate_failed(candidate, reason, now);
            }
            Stage::Thawing { final_lsn, reason } if commit_lsn > *final_lsn => {
                // A renewal clears `handoff.term`, so the thaw record has defeated this candidate.
                if let CandidateTerm::Issued(grant) = &handoff.term
                    && let Some(proposer) = &mut self.proposer
                {
                    proposer.mark_term_unused(grant.term);
                }
                let reason = std::mem::take(reason);
                self.fail_handoff(reason, now);
            }
            Stage::Waiting { .. } | Stage::AwaitingElection { .. } | Stage::Thawing { .. } => {}
        }
    }

    /// Returns whether nothing that this writer still has to answer needs its term.
    fn is_drained(&self) -> bool {
        let confirmed_round = self.proposer.as_ref().map(|it| it.get_confirmed_round());
        let is_confirmed = |request: RunningRequest| {
            request.late_read_round.is_some() && request.late_read_round <= confirmed_round
        };
        self.is_log_drained() && self.iter_requests().all(is_confirmed)
    }

    fn advance_drain(&mut self, is_overdue: bool, now: Timestamp) {
        let (stable_term, final_lsn) = (self.get_stable_term(), self.get_commit_lsn());
        let is_drained = self.is_drained();
        if is_drained && self.is_pinned() {
            return self.end_freeze(None, now);
        }
        let handoff = self.handoff.as_mut().expect("a freeze has a handoff");
        let (Some(term), CandidateTerm::Issued(grant)) = (stable_term, &handoff.term) else {
            return self.end_freeze(None, now);
        };
        if is_drained {
            handoff.stage = Stage::AwaitingElection {
                final_lsn,
                deadline: now + ELECTION_TIMEOUT,
            };
            handoff.timeline.record_drain(now);
            self.candidate_terms
                .record_send(grant.term, handoff.candidate.id);
            let state = FinalState {
                grant: grant.clone(),
                term,
                lsn: final_lsn,
                leases: self.sessions.list_leases(now),
                are_leases_complete: self.sessions.are_complete,
                phases: handoff.timeline.measure_phases(now),
            };
            self.actions
                .push_back(Action::SendFinalState(Box::new(state)));
        } else if is_overdue {
            // A writer that is far from its acceptors needs a longer drain, and is worth moving.
            let retry_at = now + handoff.drain_timeout;
            handoff.drain_timeout = (handoff.drain_timeout * 2).min(MAX_DRAIN_TIMEOUT);
            self.end_freeze(Some(retry_at), now);
        }
    }

    /// Serves again. No final LSN has been sent, or the thaw record is committed.
    pub(super) fn end_freeze(&mut self, retry_at: Option<Timestamp>, now: Timestamp) {
        let commit_lsn = self.get_commit_lsn();
        let handoff = self.handoff.as_mut().expect("a freeze has a handoff");
        let is_candidate_defeated = match handoff.stage {
            Stage::Draining { .. } => true,
            Stage::Thawing { final_lsn, .. } => commit_lsn > final_lsn,
            Stage::Waiting { .. } | Stage::AwaitingElection { .. } => false,
        };
        assert!(
            is_candidate_defeated,
            "cannot thaw in stage {:?}",
            handoff.stage
        );
        handoff.stage = Stage::Waiting { retry_at };
        handoff.timeline.record_thaw(now);
        handoff.blockers.record_check(Vec::new(), now);
        for request in self
            .sessions
            .table
            .values_mut()
            .filter_map(|it| it.request.as_mut())
        {
            request.late_read_round = None;
        }
        self.sessions.lock_timers.resume_all(now);
        self.actions.push_back(Action::ThawEngine);
        self.broadcast_state();
    }
}
