//! What a proposer knows about one acceptor in the current term.

use std::collections::VecDeque;

use bytes::Bytes;
use tenure_protocol::messages::append::{Acknowledgement, Append, Round, Vote};
use tenure_protocol::{Lsn, NodeId, Revision, Term};

use super::ProposerLimits;
use super::tail::Tail;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub id: NodeId,
    /// Bit `n` is set if the acceptor is in set `n` of the membership.
    pub set_mask: u8,
    pub is_connected: bool,
    /// The acceptor's newest known process. It may have recovered from this writer, and would lack
    /// what an earlier process acknowledged after that.
    pub node_incarnation: Revision,
    pub state: LinkState,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum LinkState {
    VoteRequestDue,
    AwaitingVote,
    /// The announcement is due as soon as the election is won.
    Voted(Vote, Poll),
    Streaming(Stream),
    /// The log goes past the final position. The acceptor is asked again if the others elect us.
    Declined,
    /// The acceptor has promised a newer term, rejects this term's start, or sent an invalid reply.
    Fenced,
}

/// The repetition of a vote request to a recovering voter. At most one is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Poll {
    Idle,
    Due,
    Sent,
}

impl Link {
    /// Returns whether the acceptor is only in the new set of a joint membership.
    pub fn is_joining(&self) -> bool {
        self.set_mask & 1 == 0
    }

    pub fn get_stream(&self) -> Option<&Stream> {
        match &self.state {
            LinkState::Streaming(stream) => Some(stream),
            _ => None,
        }
    }

    pub fn get_stream_mut(&mut self) -> Option<&mut Stream> {
        match &mut self.state {
            LinkState::Streaming(stream) => Some(stream),
            _ => None,
        }
    }

    /// Returns the highest position that the acceptor has acknowledged while it counted.
    pub fn get_counted_lsn(&self) -> Option<Lsn> {
        self.get_stream()?.counted_lsn
    }

    pub fn get_incarnation(&self) -> Option<Revision> {
        match &self.state {
            LinkState::Voted(vote, _) => Some(vote.incarnation),
            LinkState::Streaming(stream) => Some(stream.incarnation),
            _ => None,
        }
    }

    pub fn is_recovering(&self) -> bool {
        match &self.state {
            LinkState::Voted(vote, _) => vote.is_recovering,
            LinkState::Streaming(stream) => stream.is_recovering,
            _ => false,
        }
    }

    /// Forgets the acceptor's state, and learns it again from a vote.
    pub fn restart(&mut self) {
        if self.state != LinkState::Fenced {
            self.state = LinkState::VoteRequestDue;
        }
    }
}

/// Returns the highest value that a majority of each set has reached.
pub(super) fn find_quorum_value<T: Ord + Copy>(
    links: &[Link],
    get_value: impl Fn(&Link) -> Option<T>,
) -> Option<T> {
    let values = links.iter().filter_map(&get_value);
    let is_reached = |value: &T| {
        iter_sets(links).all(|set| has_majority(set, |link| get_value(link) >= Some(*value)))
    };
    values.filter(is_reached).max()
}

/// Returns the members of each set of the membership.
pub(super) fn iter_sets(
    links: &[Link],
) -> impl Iterator<Item = impl Iterator<Item = &Link> + Clone> {
    let sets = [1, 2].map(|bit| links.iter().filter(move |link| link.set_mask & bit != 0));
    sets.into_iter().filter(|set| set.clone().next().is_some())
}

pub(super) fn has_majority<'a>(
    set: impl Iterator<Item = &'a Link>,
    predicate: impl Fn(&Link) -> bool,
) -> bool {
    let margin: i32 = set.map(|link| if predicate(link) { 1 } else { -1 }).sum();
    margin > 0
}

/// The flow of appends to one incarnation of an acceptor, after the announcement.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Stream {
    pub incarnation: Revision,
    pub is_recovering: bool,
    /// The acceptor has the log through here, whether or not it counts.
    pub stored_lsn: Lsn,
    counted_lsn: Option<Lsn>,
    pub confirmed_round: Round,
    pub sent_lsn: Lsn,
    pub sent_commit_lsn: Lsn,
    sent_round: Round,
    /// Sends an append even if it has neither a record nor a new round.
    pub is_append_due: bool,
    /// The records after `sent_lsn`, read from another acceptor.
    pub fetched_records: Vec<Bytes>,
    /// A read that this acceptor serves for another.
    pub pending_read: Option<PendingRead>,
    in_flight: VecDeque<InFlightAppend>,
    in_flight_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct PendingRead {
    pub after_lsn: Lsn,
    /// At zero, the read is repeated on another acceptor.
    pub remaining_ticks: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct InFlightAppend {
    end_lsn: Lsn,
    round: Round,
    size: usize,
}

impl Stream {
    pub fn new(vote: &Vote, resume_lsn: Lsn) -> Self {
        Self {
            incarnation: vote.incarnation,
            is_recovering: vote.is_recovering,
            stored_lsn: resume_lsn,
            counted_lsn: None,
            confirmed_round: Round::default(),
            sent_lsn: resume_lsn,
            sent_commit_lsn: Lsn::ZERO,
            sent_round: Round::default(),
            // The announcement has no reply of its own.
            is_append_due: true,
            fetched_records: Vec::new(),
            pending_read: None,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn has_capacity(&self, limits: &ProposerLimits) -> bool {
        self.in_flight_bytes < limits.max_in_flight_bytes
            && self.in_flight.len() < limits.max_in_flight_appends
    }

    /// Returns the next append, unless there is nothing to send or too much is in flight.
    pub fn build_append(
        &mut self,
        term: Term,
        round: Round,
        tail: &Tail,
        limits: &ProposerLimits,
    ) -> Option<Append> {
        if !self.has_capacity(limits) {
            return None;
        }
        let after_lsn = self.sent_lsn;
        let records = if self.fetched_records.is_empty() {
            tail.build_batch(after_lsn, limits.max_batch_bytes)
        } else {
            std::mem::take(&mut self.fetched_records)
        };
        if records.is_empty() && self.sent_round == round && !self.is_append_due {
            return None;
        }
        let size = records.iter().map(Bytes::len).sum();
        self.is_append_due = false;
        self.sent_lsn.0 += records.len() as u64;
        self.sent_commit_lsn = tail.get_commit_lsn();
        self.sent_round = round;
        self.in_flight_bytes += size;
        self.in_flight.push_back(InFlightAppend {
            end_lsn: self.sent_lsn,
            round,
            size,
        });
        Some(Append {
            term,
            after_lsn,
            records,
            commit_lsn: self.sent_commit_lsn,
            round,
        })
    }

    pub fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        let (flush_lsn, round) = (acknowledgement.flush_lsn, acknowledgement.round);
        self.stored_lsn = self.stored_lsn.max(flush_lsn);
        if !acknowledgement.is_recovering {
            self.counted_lsn = self.counted_lsn.max(Some(flush_lsn));
            self.is_recovering = false;
        }
        let is_covered =
            |append: &mut InFlightAppend| append.end_lsn <= flush_lsn && append.round <= round;
        while let Some(append) = self.in_flight.pop_front_if(is_covered) {
            self.in_flight_bytes -= append.size;
        }
    }
}
