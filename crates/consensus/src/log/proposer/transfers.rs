//! Tells the slow transfer of a large record from acceptors that do not answer.

use std::collections::BTreeSet;

use tenure_protocol::NodeId;

use super::Proposer;
use super::link::{Link, LinkState, has_majority, iter_sets};

impl Proposer {
    /// The connection to `acceptor` has moved part of a large message.
    pub fn handle_transfer(&mut self, acceptor: &NodeId) {
        let link = self.links.iter().find(|link| link.id == *acceptor);
        if (link.and_then(Link::get_stream))
            .is_some_and(|it| it.pending_read.is_some() || !it.is_idle())
        {
            self.stalled_ticks = 0;
        }
    }

    /// Returns whether a majority has either answered everything, or only waits for a transfer.
    pub fn has_progressing_majority(&self, transferring: &BTreeSet<NodeId>) -> bool {
        let is_progressing = |link: &Link| match &link.state {
            LinkState::AwaitingVote => transferring.contains(&link.id),
            LinkState::Voted(vote, _) => !vote.is_recovering,
            // No further record would make it count.
            LinkState::Streaming(stream)
                if stream.is_recovering && stream.stored_lsn >= self.get_end_lsn() =>
            {
                false
            }
            LinkState::Streaming(stream) => stream.is_idle() || transferring.contains(&link.id),
            LinkState::VoteRequestDue | LinkState::Declined | LinkState::Fenced => false,
        };
        iter_sets(&self.links).all(|set| has_majority(set, is_progressing))
    }
}
