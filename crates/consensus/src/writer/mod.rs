//! One writer's life on a compute node, from its election to its handoff or stop.
//!
//! [`Writer`] decides; its host owns the sockets, the clock and the SQL engine. The host reports
//! events through the `handle_*` methods, calls [`Writer::flush`] once it has no more ready, and
//! performs each [`Action`] in order.
//!
//! ```text
//!  wake, failover ──> Starting ──> Serving ──> Stopped
//!                        ^          │   ^
//!  handoff ──> Following ┘          │   └── thaw, or re-election in place
//!                                   └─────> Moved
//! ```
//!
//! Four rules carry the promises:
//!
//! - No reply leaves before the [`gate`] shows that what it observed is committed and that this
//!   writer still held its term after it read that.
//! - A step is either returned to the gateway, as `NotExecuted` or `Suspended`, or executed here.
//! - A request runs only on the version of its transaction that the gateway names.
//! - Once it has sent its final LSN, the writer takes no new work until a thaw record commits.

mod action;
mod advisory_locks;
mod blockers;
mod candidate_terms;
mod commands;
mod early_actions;
mod freeze;
mod gate;
mod handoff;
mod lock_timers;
mod log_end;
mod log_scan;
mod notifications;
mod output;
mod requests;
mod resolution;
mod sessions;
mod stall;
mod standby;
mod timeline;
mod tombstones;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::messages::append::AcceptorMessage;
use tenure_protocol::messages::compute_control::{WriterConfig, WriterSpec, WriterStart};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::handoff::{FinalState, PhaseDurations};
use tenure_protocol::messages::session::Notice;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::{HandoffId, Lsn, NodeId, Route, Term, TermGrant, WriterId, WriterLocation};

pub use action::{Action, LinkId, Timestamp};
use candidate_terms::CandidateTerms;
use gate::Gate;
use handoff::Handoff;
use log_end::Attribution;
pub use output::Execution;
pub use requests::answer_for_unknown_writer;
use resolution::Resolution;
use sessions::Sessions;
use stall::Stall;
use standby::Standby;
pub use tombstones::Tombstones;

use crate::log::{Backlog, ElectionMode, MessageError, Proposer, ProposerEvent};

/// Ticks fall on multiples of this interval, so that a shard's writers share one wakeup.
const TICK_INTERVAL_MS: u64 = 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// A candidate that has not received the final LSN.
    Following,
    /// Campaigning for its first term, or loading the startup image.
    Starting,
    Serving,
    /// Takes no sessions, and keeps informing acceptors of the commit position.
    Stopped,
    Moved(Route),
    Exited,
}

#[derive(Clone, Debug)]
pub struct Writer {
    location: WriterLocation,
    config: WriterConfig,
    phase: Phase,
    /// `None` while following, and after moving.
    proposer: Option<Proposer>,
    /// The newest term that this writer has won.
    won_term: Option<Term>,
    renewal: Renewal,
    candidate_terms: CandidateTerms,
    lost_writer: Option<WriterId>,
    /// The position at which the host was told to open the engine.
    engine_lsn: Option<Lsn>,
    is_engine_open: bool,
    /// Set from a failover's election until the host has compared the log's end with the page servers.
    is_log_end_unverified: bool,
    /// The log ends in the staged records of a lost writer.
    is_log_end_staged: bool,
    /// For a candidate: when it received the final LSN, and the handoff's phases until then.
    inherited_freeze: Option<(Timestamp, PhaseDurations)>,
    sessions: Sessions,
    gate: Gate,
    attribution: Attribution,
    resolution: Resolution,
    /// The first record since the last flush. No acceptor has it.
    first_unsent_lsn: Option<Lsn>,
    standby: Standby,
    /// Set while the writer waits for acceptors.
    stall: Option<Stall>,
    handoff: Option<Handoff>,
    /// The timeline of the last abandoned candidate, whose freezes count toward the same handoff.
    abandoned_handoff: Option<(HandoffId, PhaseDurations)>,
    /// Until this time, a gateway may hold the transaction of a late read.
    transit_deadline: Timestamp,
    /// As of when the engine last had every open transaction.
    oldest_snapshot: Option<Lsn>,
    /// The controller has asked a lingering writer to exit, and may not ask again.
    is_removal_requested: bool,
    /// Candidates below this id were abandoned, and a late `BeginHandoff` cannot revive them.
    min_candidate: WriterId,
    tick_at: Option<Timestamp>,
    actions: VecDeque<Action>,
}

/// Progress toward replacing the held term. A writer never sends a final LSN once this has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Renewal {
    Unneeded,
    Needed,
    Requested,
}

impl Writer {
    pub fn new(spec: WriterSpec) -> Self {
        let mut writer = Self {
            location: spec.location,
            config: spec.config,
            phase: Phase::Following,
            proposer: None,
            won_term: None,
            renewal: Renewal::Unneeded,
            candidate_terms: CandidateTerms::default(),
            lost_writer: None,
            engine_lsn: None,
            is_engine_open: false,
            is_log_end_unverified: false,
            is_log_end_staged: false,
            inherited_freeze: None,
            sessions: Sessions::default(),
            gate: Gate::default(),
            attribution: Attribution::default(),
            resolution: Resolution::default(),
            first_unsent_lsn: None,
            standby: Standby::default(),
            stall: None,
            handoff: None,
            abandoned_handoff: None,
            is_removal_requested: false,
            transit_deadline: Timestamp::ZERO,
            oldest_snapshot: None,
            min_candidate: WriterId::ZERO,
            tick_at: None,
            actions: VecDeque::new(),
        };
        match spec.start {
            WriterStart::Follow { membership, .. } => {
                writer
                    .actions
                    .push_back(Action::ConnectAcceptors(membership));
            }
            WriterStart::Elect { grant, lost_writer } => {
                writer.lost_writer = lost_writer;
                // A sealed log has a known end and no lease, so the image loads during the election.
                if let Some(seal) = grant.get_wake_seal() {
                    writer.sessions.are_complete = true;
                    writer.open_engine(seal.lsn);
                }
                writer.start_election(grant, ElectionMode::Recover);
            }
        }
        writer
    }

    pub fn get_config(&self) -> &WriterConfig {
        &self.config
    }

    pub fn get_won_term(&self) -> Option<Term> {
        self.won_term
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.proposer
            .as_ref()
            .map_or(Lsn::ZERO, Proposer::get_commit_lsn)
    }

    /// Returns the size of the records that a majority does not have yet.
    pub fn get_uncommitted_size(&self) -> usize {
        self.proposer
            .as_ref()
            .map_or(0, Proposer::get_uncommitted_bytes)
    }

    pub fn get_inherited_backlog(&self) -> Option<Backlog> {
        self.proposer.as_ref()?.get_inherited_backlog()
    }

    pub fn is_following(&self) -> bool {
        self.phase == Phase::Following
    }

    pub fn handle_acceptor_connected(&mut self, acceptor: &NodeId) {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_connected(acceptor);
        }
    }

    /// `is_transfer_interrupted` says that part of a large message was still unsent.
    pub fn handle_acceptor_disconnected(
        &mut self,
        acceptor: &NodeId,
        is_transfer_interrupted: bool,
    ) {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_disconnected(acceptor);
        }
        if let Some(stall) = &mut self.stall {
            stall.record_disconnection(acceptor, is_transfer_interrupted);
        }
    }

    /// Returns false if the sender is a superseded process, whose connection the host must close.
    pub fn handle_acceptor_message(&mut self, acceptor: &NodeId, message: AcceptorMessage) -> bool {
        if let Some(term) = self.get_held_term() {
            (self.resolution).handle_acceptor_message(acceptor, &message, term);
        }
        let result = (self.proposer.as_mut()).map(|it| it.handle_message(acceptor, message));
        // An invalid reply is reported as a refusal, which renews the term.
        !matches!(result, Some(Err(MessageError::SupersededAcceptor { .. })))
    }

    /// The engine committed `record` locally, at the next LSN.
    pub fn append_record(&mut self, record: Bytes, origin: &RecordOrigin) {
        assert!(
            self.handoff.as_ref().is_none_or(Handoff::allows_append),
            "a frozen engine committed"
        );
        // The request of a closed session can outlast the stop, whose final LSN may be sealed.
        if self.phase == Phase::Stopped {
            return;
        }
        let notifications = self.attribution.unlogged_notifications.take();
        let origin = notifications
            .as_ref()
            .map_or(origin, |_| &RecordOrigin::Unknown);
        let record = self.attribute_record(record, origin);
        if let Some(proposer) = &mut self.proposer {
            let lsn = proposer.append_record(record);
            self.first_unsent_lsn.get_or_insert(lsn);
            for (session, batch) in notifications.into_iter().flatten() {
                self.handle_notifications(session, batch, lsn);
            }
        }
    }

    /// No reachable page server has a record after the LSN of [`Action::OpenEngine`].
    pub fn handle_log_end_verified(&mut self) {
        self.is_log_end_unverified = false;
    }

    /// The record at the LSN of [`Action::OpenEngine`] is staged. This precedes
    /// [`Self::handle_engine_opened`].
    pub fn handle_staged_log_end(&mut self) {
        self.is_log_end_staged = true;
    }

    /// The host has performed [`Action::OpenEngine`].
    pub fn handle_engine_opened(&mut self, now: Timestamp) {
        self.is_engine_open = true;
        self.start_serving_if_ready(now);
    }

    /// The predecessor has drained, and the host has brought the engine to `state.lsn`.
    pub fn handle_final_state(&mut self, state: FinalState, now: Timestamp) {
        if self.phase == Phase::Following {
            (self.engine_lsn, self.is_engine_open) = (Some(state.lsn), true);
            self.inherited_freeze = Some((now, state.phases));
            self.resolution.can_predecessor_resume = true;
            self.sessions
                .inherit_leases(&state.leases, state.are_leases_complete, now);
            self.start_election(
                state.grant,
                ElectionMode::Succeed {
                    term: state.term,
                    lsn: state.lsn,
                },
            );
        }
    }

    /// Discards this writer and tells the controller, which starts another if one is needed.
    pub fn fail(&mut self, reason: String) {
        if !matches!(self.phase, Phase::Moved(_) | Phase::Exited) {
            self.actions
                .push_back(Action::CallController(WriterRequest::ReportLost { reason }));
            self.exit();
        }
    }

    /// Turns the events since the last call, and the passing of time, into actions.
    pub fn flush(&mut self, now: Timestamp) {
        if self.tick_at.take_if(|tick_at| *tick_at <= now).is_some()
            && let Some(proposer) = &mut self.proposer
        {
            proposer.handle_tick();
        }
        while let Some(event) = self.proposer.as_mut().and_then(Proposer::poll_event) {
            self.handle_proposer_event(event, now);
        }
        self.release_replies(now);
        self.check_stall(now);
        if self.has_session_timers() {
            self.expire_session_timers(now);
            self.advance_handoff(now);
        }
        self.advance_retirement(now);
        self.request_term_if_needed();
        self.flush_proposer(now);
        self.advance_resolution(now);
        self.advance_announcement(now);
        if self.tick_at.is_none() && self.proposer.as_ref().is_some_and(Proposer::needs_tick) {
            let tick_ms = (now.as_millis() as u64 + 1).next_multiple_of(TICK_INTERVAL_MS);
            self.tick_at = Some(Duration::from_millis(tick_ms));
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns when [`Writer::flush`] is next due if no event comes first.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let deadlines = [
            self.tick_at,
            self.standby.get_deadline(),
            self.attribution.announcement_time,
            self.resolution.get_deadline(),
            self.stall.as_ref().map(Stall::get_deadline),
            self.sessions
                .get_deadline(self.get_idle_timeout())
                .filter(|_| self.has_session_timers()),
            self.handoff.as_ref().and_then(Handoff::get_deadline),
            (self.is_removal_requested
                && matches!(self.phase, Phase::Moved(_))
                && !self.has_late_reads())
            .then_some(self.transit_deadline),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// A `Stop` may arrive after the controller has abandoned it. The stopped writer's idle reports
    /// then start the stop that seals its log.
    fn has_session_timers(&self) -> bool {
        matches!(self.phase, Phase::Serving | Phase::Stopped)
    }

    fn get_idle_timeout(&self) -> Duration {
        Duration::from_millis(self.config.settings.idle_timeout_ms)
    }

    fn get_held_term(&self) -> Option<Term> {
        self.proposer
            .as_ref()
            .map(|proposer| proposer.get_grant().term)
    }

    fn get_route(&self) -> Option<Route> {
        let term = self.won_term?;
        Some(Route {
            writer: self.location.clone(),
            term,
            lost_writer: self.lost_writer,
        })
    }

    /// Returns whether the log is committed to its end, and every reply has left.
    fn is_log_drained(&self) -> bool {
        self.gate.is_empty()
            && self.proposer.as_ref().is_some_and(|proposer| {
                proposer.is_start_committed() && proposer.get_commit_lsn() == proposer.get_end_lsn()
            })
    }

    fn start_election(&mut self, grant: TermGrant, mode: ElectionMode) {
        self.phase = Phase::Starting;
        self.actions
            .push_back(Action::ConnectAcceptors(grant.membership.clone()));
        self.proposer = Some(Proposer::new(grant, mode));
    }

    fn open_engine(&mut self, lsn: Lsn) {
        self.engine_lsn = Some(lsn);
        self.actions.push_back(Action::OpenEngine(lsn));
    }

    fn handle_proposer_event(&mut self, event: ProposerEvent, now: Timestamp) {
        match event {
            ProposerEvent::Elected { term, start_lsn } => self.handle_elected(term, start_lsn, now),
            // A candidate has one term. Its predecessor resumes if it loses.
            ProposerEvent::Refused { .. } if self.inherited_freeze.is_some() => {
                self.fail("the candidate lost its election".into());
            }
            ProposerEvent::Refused { term } if Some(term) == self.get_held_term() => {
                self.begin_renewal()
            }
            ProposerEvent::Refused { .. } => {}
            ProposerEvent::Diverged => self.fail("another writer has extended the log".into()),
            ProposerEvent::MembersCaughtUp { term } => {
                let report = WriterRequest::ReportMembersCaughtUp { term };
                self.actions.push_back(Action::CallController(report));
            }
        }
    }

    fn handle_elected(&mut self, term: Term, start_lsn: Lsn, now: Timestamp) {
        let is_first_term = self.won_term.replace(term).is_none();
        match self.engine_lsn {
            None => {
                self.is_log_end_unverified = true;
                self.open_engine(start_lsn);
            }
            Some(lsn) if is_first_term && lsn != start_lsn => {
                return self.fail(format!("the log ends at LSN {start_lsn}, not at LSN {lsn}"));
            }
            Some(_) => {}
        }
        match self.phase {
            Phase::Serving => self.announce_term(None),
            _ => self.start_serving_if_ready(now),
        }
    }

    fn start_serving_if_ready(&mut self, now: Timestamp) {
        if self.phase != Phase::Starting || !self.is_engine_open {
            return;
        }
        let Some(route) = self.get_route() else {
            return;
        };
        self.phase = Phase::Serving;
        if self.is_log_end_staged {
            self.actions.push_back(Action::DiscardStagedRecords);
        }
        self.sessions.start_idle_timer(now);
        self.sessions.lock_timers.resume_all(now);
        let phases = self
            .inherited_freeze
            .take()
            .map(|(since, earlier)| PhaseDurations {
                elect: Some(now - since),
                ..earlier
            });
        self.announce_term(phases);
        for id in Vec::from_iter(self.sessions.table.keys().copied()) {
            self.reconcile_advisory_locks(id);
        }
        if !self.sessions.are_complete {
            self.sessions.schedule_verification(now);
        }
        if phases.is_some() {
            self.actions.push_back(Action::ReleasePredecessor(route));
        }
    }

    fn announce_term(&mut self, phases: Option<PhaseDurations>) {
        self.broadcast_log_end();
        self.broadcast_state();
        if let Some(term) = self.won_term {
            let report = WriterRequest::ReportServing { term, phases };
            self.actions.push_back(Action::CallController(report));
        }
    }

    fn begin_renewal(&mut self) {
        if self.renewal == Renewal::Unneeded {
            self.renewal = Renewal::Needed;
        }
    }

    /// Refusals are expected while a candidate campaigns, so they wait for that to time out.
    fn request_term_if_needed(&mut self) {
        if self.renewal == Renewal::Needed
            && !self
                .handoff
                .as_ref()
                .is_some_and(Handoff::is_awaiting_election)
            && let Some(held_term) = self.get_held_term()
        {
            self.renewal = Renewal::Requested;
            let is_final_lsn_outstanding = self.is_final_lsn_outstanding();
            let request = WriterRequest::RenewTerm {
                held_term,
                is_final_lsn_outstanding,
            };
            self.actions.push_back(Action::CallController(request));
        }
    }

    fn start_reelection(&mut self, grant: TermGrant, now: Timestamp) {
        if let Some(proposer) = &mut self.proposer
            && grant.term > proposer.get_grant().term
        {
            self.renewal = Renewal::Unneeded;
            self.actions
                .push_back(Action::ConnectAcceptors(grant.membership.clone()));
            for term in (self.candidate_terms).take_unsent_terms(proposer.get_term(), grant.term) {
                proposer.mark_term_unused(term);
            }
            proposer.start_reelection(grant);
            self.handle_handoff_term_voided(now);
        }
    }

    /// Returns the notice that describes this writer now, or `None` before it serves.
    fn get_notice(&self) -> Option<Notice> {
        match &self.phase {
            Phase::Following | Phase::Starting => None,
            Phase::Serving if self.is_frozen() => Some(Notice::Frozen),
            Phase::Serving => self.get_route().map(Notice::Serving),
            Phase::Moved(route) => Some(Notice::Moved(route.clone())),
            Phase::Stopped | Phase::Exited => Some(Notice::Gone),
        }
    }

    fn broadcast_state(&mut self) {
        if let Some(notice) = self.get_notice() {
            self.broadcast_notice(&notice);
        }
    }

    fn broadcast_notice(&mut self, notice: &Notice) {
        self.actions.extend(
            self.sessions
                .iter_links()
                .map(|link| Action::notify(link, notice.clone())),
        );
    }

    /// Ends this writer's work on the log.
    fn retire(&mut self, phase: Phase) {
        self.phase = phase;
        self.broadcast_state();
        (self.proposer, self.tick_at, self.gate) = (None, None, Gate::default());
        self.stall = None;
        self.drop_handoff();
    }

    /// Returns whether this writer has handed off, but still runs a late read or protects the
    /// snapshot of one from garbage collection.
    fn is_lingering(&self, now: Timestamp) -> bool {
        matches!(self.phase, Phase::Moved(_))
            && (self.has_late_reads() || now < self.transit_deadline)
    }

    /// The catalog no longer names this writer.
    fn exit_after_late_reads(&mut self, now: Timestamp) {
        // The candidate has probably won, and its report is late. If it has not, its route is
        // harmless, since the writer that serves has a newer term.
        if self.has_late_reads()
            && let Some(route) = self.handoff.as_ref().and_then(Handoff::get_candidate_route)
        {
            self.handle_candidate_serving(route);
        }
        self.is_removal_requested = true;
        self.advance_retirement(now);
    }

    fn advance_retirement(&mut self, now: Timestamp) {
        if self.is_removal_requested && !self.is_lingering(now) {
            self.exit();
        }
        if self.is_engine_open && matches!(self.phase, Phase::Moved(_)) && !self.has_late_reads() {
            self.is_engine_open = false;
            self.actions.push_back(Action::CloseEngine);
        }
    }

    fn exit(&mut self) {
        match self.phase {
            Phase::Exited => return,
            Phase::Moved(_) if !self.has_late_reads() => self.phase = Phase::Exited,
            _ => self.retire(Phase::Exited),
        }
        self.actions.extend([Action::CloseEngine, Action::Exit]);
    }
}
