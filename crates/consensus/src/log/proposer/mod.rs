//! The writer's side of the log: it wins a term, replicates records and reports what is committed.
//!
//! Inputs only change state. [`Proposer::flush`] turns the state into messages, so everything that
//! happened in one turn of the event loop shares one append to each acceptor.

mod catch_up;
mod election;
mod exclusive_terms;
mod invariants;
mod link;
mod replication;
mod tail;
mod transfers;

use std::collections::VecDeque;

use bytes::Bytes;
use tenure_protocol::messages::append::{AcceptorMessage, LogPosition, Round};
use tenure_protocol::{Lsn, NodeId, Term, TermGrant};

use super::MessageError;
use election::Lineage;
pub use election::{Backlog, ElectionMode};
use exclusive_terms::ExclusiveTerms;
use link::{Link, LinkState};
use tail::Tail;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ProposerEvent {
    /// After the first election the log ends at `start_lsn`. After a re-election it is unchanged,
    /// and the records above `start_lsn` are being appended again.
    Elected { term: Term, start_lsn: Lsn },
    /// An acceptor has promised a newer term, or `term` cannot be won or completed. Ask the
    /// controller. The proposer carries on with the other acceptors meanwhile. Once for each term.
    Refused { term: Term },
    /// The elected log is not a prefix of this writer's, so the writer is lost. The proposer does
    /// nothing further, and its uncommitted records have an unknown outcome.
    Diverged,
    /// In a joint membership, the start of `term` is committed and on every joining acceptor.
    MembersCaughtUp { term: Term },
}

/// Bounds a proposer's memory and waits. A tick is about 10 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProposerLimits {
    /// The record bytes in one append. A larger record is sent alone.
    pub max_batch_bytes: usize,
    /// No append is sent to an acceptor that has this many record bytes unacknowledged.
    pub max_in_flight_bytes: usize,
    /// No append is sent to an acceptor that has this many unacknowledged.
    pub max_in_flight_appends: usize,
    /// The committed record bytes kept for a slow acceptor. Older ones are read from its peers.
    pub max_retained_bytes: usize,
    /// How often a recovering acceptor is asked whether it counts yet.
    pub poll_interval_ticks: u32,
    /// How long a read may take before it is repeated on another acceptor.
    pub read_timeout_ticks: u32,
    /// How long the term's start may wait for one read that makes no progress, before the term is refused.
    pub stall_timeout_ticks: u32,
}

impl Default for ProposerLimits {
    fn default() -> Self {
        Self {
            max_batch_bytes: 1 << 20,
            max_in_flight_bytes: 8 << 20,
            max_in_flight_appends: 256,
            max_retained_bytes: 4 << 20,
            poll_interval_ticks: 5,
            read_timeout_ticks: 20,
            stall_timeout_ticks: 1000,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Campaigning,
    Elected { start_lsn: Lsn },
    Diverged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    limits: ProposerLimits,
    grant: TermGrant,
    phase: Phase,
    links: Vec<Link>,
    /// Set until a handoff's candidate has won.
    final_position: Option<LogPosition>,
    /// Set by the first election won.
    lineage: Option<Lineage>,
    inherited_backlog: Option<Backlog>,
    tail: Tail,
    /// The highest trim point that an acceptor has reported.
    trim_lsn: Lsn,
    /// The round that appends carry. No message has carried a higher one.
    started_round: Round,
    requested_round: Round,
    confirmed_round: Round,
    events: VecDeque<ProposerEvent>,
    is_start_committed: bool,
    exclusive_terms: ExclusiveTerms,
    has_reported_refusal: bool,
    has_reported_members: bool,
    ticks_since_poll: u32,
    stalled_ticks: u32,
}

impl Proposer {
    /// Starts a campaign. Every acceptor is disconnected until [`Self::handle_connected`].
    pub fn new(grant: TermGrant, mode: ElectionMode) -> Self {
        Self::with_limits(grant, mode, ProposerLimits::default())
    }

    pub fn with_limits(grant: TermGrant, mode: ElectionMode, limits: ProposerLimits) -> Self {
        // The first writer after a seal knows every commit, as if it had written the seal itself.
        let mut exclusive_terms = ExclusiveTerms::default();
        if let Some(consumed) = grant.consumed_seal
            && consumed.seal.term.next() == grant.term
        {
            exclusive_terms.record_commit(consumed.seal.term);
            exclusive_terms.insert(grant.term);
        }
        Self {
            limits,
            links: build_links(&grant, &[]),
            grant,
            phase: Phase::Campaigning,
            final_position: match mode {
                ElectionMode::Recover => None,
                ElectionMode::Succeed { term, lsn } => Some(LogPosition { term, lsn }),
            },
            lineage: None,
            inherited_backlog: None,
            tail: Tail::default(),
            trim_lsn: Lsn::ZERO,
            started_round: Round::default(),
            requested_round: Round::default(),
            confirmed_round: Round::default(),
            events: VecDeque::new(),
            is_start_committed: false,
            exclusive_terms,
            has_reported_refusal: false,
            has_reported_members: false,
            ticks_since_poll: 0,
            stalled_ticks: 0,
        }
    }

    /// Campaigns for a newer term, keeping the log and the rounds. An older `grant` is ignored.
    ///
    /// Acceptors that stay in the membership stay connected. One that joins needs
    /// [`Self::handle_connected`].
    pub fn start_reelection(&mut self, grant: TermGrant) {
        if grant.term <= self.grant.term || self.phase == Phase::Diverged {
            return;
        }
        self.links = build_links(&grant, &self.links);
        if self.is_start_committed {
            self.exclusive_terms.record_commit(self.grant.term);
        }
        self.exclusive_terms.insert(grant.term);
        self.grant = grant;
        self.phase = Phase::Campaigning;
        self.is_start_committed = false;
        self.has_reported_refusal = false;
        self.has_reported_members = false;
        self.stalled_ticks = 0;
    }

    /// Records that no writer has won `term`, or ever will. A renewal past it then needs no more votes
    /// than one to the next term.
    pub fn mark_term_unused(&mut self, term: Term) {
        self.exclusive_terms.insert(term);
        if self.phase == Phase::Campaigning && self.has_renewal_quorum() {
            self.count_votes();
        }
    }

    /// Reports a new connection to `acceptor`. Messages sent on an earlier one may have been lost.
    pub fn handle_connected(&mut self, acceptor: &NodeId) {
        self.reset_link(acceptor, true);
    }

    pub fn handle_disconnected(&mut self, acceptor: &NodeId) {
        self.reset_link(acceptor, false);
    }

    /// After an error, `acceptor` takes no part in the term, which is reported as refused. After
    /// [`MessageError::SupersededAcceptor`], it only needs a new connection.
    pub fn handle_message(
        &mut self,
        acceptor: &NodeId,
        message: AcceptorMessage,
    ) -> Result<(), MessageError> {
        let Some(index) = self.links.iter().position(|link| link.id == *acceptor) else {
            return Ok(());
        };
        if message.get_term() != self.grant.term
            || self.phase == Phase::Diverged
            || !self.links[index].is_connected
        {
            return Ok(());
        }
        self.validate_reply(&message).inspect_err(|_| {
            self.links[index].state = LinkState::Fenced;
            self.report_refusal();
        })?;
        if let AcceptorMessage::Vote(vote) = &message {
            let (actual, expected) = (vote.node_incarnation, self.links[index].node_incarnation);
            if actual < expected {
                return Err(MessageError::SupersededAcceptor { actual, expected });
            }
            self.links[index].node_incarnation = actual;
        }
        self.dispatch_message(index, message);
        self.assert_invariants();
        Ok(())
    }

    fn dispatch_message(&mut self, index: usize, message: AcceptorMessage) {
        let link = &mut self.links[index];
        match message {
            AcceptorMessage::Vote(vote) => self.handle_vote(index, vote),
            AcceptorMessage::Acknowledge(acknowledgement) => {
                self.handle_acknowledgement(index, &acknowledgement);
            }
            AcceptorMessage::Confirm(confirmation) => {
                self.handle_confirmation(index, &confirmation)
            }
            AcceptorMessage::Records {
                after_lsn, records, ..
            } => self.handle_records(index, after_lsn, &records),
            AcceptorMessage::Trimmed { trim_lsn, .. } => self.handle_trimmed(index, trim_lsn),
            AcceptorMessage::StaleTerm { .. } => {
                link.state = LinkState::Fenced;
                self.report_refusal();
            }
            AcceptorMessage::PastFinalPosition { .. } if link.state == LinkState::AwaitingVote => {
                if self.final_position.is_some() {
                    link.state = LinkState::Declined;
                    self.count_votes();
                } else {
                    link.restart();
                }
            }
            AcceptorMessage::OutOfSequence { .. } if link.get_stream().is_some() => link.restart(),
            AcceptorMessage::PastFinalPosition { .. } | AcceptorMessage::OutOfSequence { .. } => {}
        }
    }

    /// Adds `record` to the log and returns its position. The caller bounds memory by waiting while
    /// [`Self::get_uncommitted_bytes`] is high.
    ///
    /// # Panics
    ///
    /// Before the first [`ProposerEvent::Elected`], when the end of the log is unknown.
    pub fn append_record(&mut self, record: Bytes) -> Lsn {
        assert!(self.lineage.is_some(), "append before the first election");
        self.tail.push(record);
        self.tail.get_end_lsn()
    }

    /// Returns a round that begins after this call. Once [`Self::get_confirmed_round`] reaches it,
    /// no other writer had committed a record missing from this log at the time of the call.
    pub fn request_round(&mut self) -> Round {
        self.requested_round = Round(self.started_round.0 + 1);
        self.requested_round
    }

    pub fn poll_event(&mut self) -> Option<ProposerEvent> {
        self.events.pop_front()
    }

    /// Returns the term of the newest grant, which may not have been won yet.
    pub fn get_term(&self) -> Term {
        self.grant.term
    }

    pub fn get_grant(&self) -> &TermGrant {
        &self.grant
    }

    /// Returns whether the term of the newest grant has been won.
    pub fn is_elected(&self) -> bool {
        matches!(self.phase, Phase::Elected { .. })
    }

    /// Returns whether the term has been won and a majority has reached its start.
    pub fn is_start_committed(&self) -> bool {
        self.is_start_committed
    }

    /// Returns zero before the first election.
    pub fn get_end_lsn(&self) -> Lsn {
        self.tail.get_end_lsn()
    }

    /// Returns zero until the start of a term is committed, and never decreases.
    pub fn get_commit_lsn(&self) -> Lsn {
        self.tail.get_commit_lsn()
    }

    /// Returns the untrimmed records that the first election found, if there were any.
    pub fn get_inherited_backlog(&self) -> Option<Backlog> {
        self.inherited_backlog
    }

    pub fn get_confirmed_round(&self) -> Round {
        self.confirmed_round
    }

    pub fn get_uncommitted_bytes(&self) -> usize {
        self.tail.get_uncommitted_bytes()
    }

    fn reset_link(&mut self, acceptor: &NodeId, is_connected: bool) {
        if let Some(link) = self.links.iter_mut().find(|link| link.id == *acceptor) {
            link.is_connected = is_connected;
            link.restart();
            self.release_records();
        }
    }

    fn report_refusal(&mut self) {
        if !std::mem::replace(&mut self.has_reported_refusal, true) {
            let term = self.grant.term;
            self.events.push_back(ProposerEvent::Refused { term });
        }
    }
}

fn build_links(grant: &TermGrant, previous: &[Link]) -> Vec<Link> {
    let mut links: Vec<Link> = Vec::new();
    for (set_index, set) in grant.membership.iter_sets().enumerate() {
        for peer in set {
            let set_mask = 1 << set_index;
            let previous = previous.iter().find(|link| link.id == peer.id);
            let incarnation = grant.acceptor_incarnations.get(&peer.id).copied();
            let incarnation = incarnation.max(previous.map(|link| link.node_incarnation));
            match links.iter_mut().find(|link| link.id == peer.id) {
                Some(link) => link.set_mask |= set_mask,
                None => links.push(Link {
                    id: peer.id.clone(),
                    set_mask,
                    is_connected: previous.is_some_and(|link| link.is_connected),
                    node_incarnation: incarnation.unwrap_or_default(),
                    state: LinkState::VoteRequestDue,
                }),
            }
        }
    }
    links
}
