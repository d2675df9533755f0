//! What a proposer asserts about itself, and the replies that it refuses to keep that true.

use tenure_protocol::messages::append::{AcceptorMessage, LogExtent};

use super::Proposer;
use super::link::Link;
use crate::log::validation::{MessageError, find_last_lsn, is_valid_extent};

impl Proposer {
    /// No acceptor can have a record or round of this term that the proposer has not produced.
    pub(super) fn validate_reply(&self, message: &AcceptorMessage) -> Result<(), MessageError> {
        let (term, end_lsn) = (self.grant.term, self.get_end_lsn());
        let field = match message {
            AcceptorMessage::Vote(vote) if !self.is_possible_log(&vote.log) => "log",
            AcceptorMessage::Acknowledge(reply) if reply.flush_lsn > end_lsn => "flush_lsn",
            AcceptorMessage::Acknowledge(reply) if reply.round > self.started_round => "round",
            AcceptorMessage::Confirm(reply) if reply.round > self.started_round => "round",
            AcceptorMessage::Records {
                after_lsn, records, ..
            } if find_last_lsn(*after_lsn, records).is_none_or(|lsn| lsn > end_lsn) => "records",
            AcceptorMessage::Trimmed { trim_lsn, .. } if *trim_lsn > end_lsn => "trim_lsn",
            _ => return Ok(()),
        };
        Err(MessageError::InvalidField { term, field })
    }

    fn is_possible_log(&self, log: &LogExtent) -> bool {
        let is_announced = log.history.get_newest().term == self.grant.term;
        is_valid_extent(log, self.grant.term)
            && (!is_announced || (self.is_elected() && log.flush_lsn <= self.get_end_lsn()))
    }

    pub(super) fn assert_invariants(&self) {
        let (commit_lsn, end_lsn) = (self.get_commit_lsn(), self.get_end_lsn());
        assert!(
            commit_lsn <= end_lsn,
            "commit_lsn {commit_lsn} exceeds end_lsn {end_lsn}"
        );
        let rounds = [
            self.confirmed_round,
            self.started_round,
            self.requested_round,
        ];
        assert!(
            rounds.is_sorted(),
            "the confirmed, started and requested rounds are {rounds:?}"
        );
        assert!(
            self.is_elected() || !self.is_start_committed,
            "the start of term {} is committed before its election",
            self.grant.term
        );
        for stream in self.links.iter().filter_map(Link::get_stream) {
            let (stored_lsn, sent_lsn) = (stream.stored_lsn, stream.sent_lsn);
            assert!(
                self.is_elected() && stored_lsn.max(sent_lsn) <= end_lsn,
                "a stream has stored_lsn {stored_lsn} and sent_lsn {sent_lsn} in phase {:?}, and \
                 end_lsn is {end_lsn}",
                self.phase
            );
        }
    }
}
