//! Confirms the term in rounds.
//!
//! Every append carries the newest round. A round without records goes only to the majority that confirmed
//! the previous one first. The others get it at the next tick, or once several rounds are unconfirmed.
//! An acceptor that stalls thus leaves that majority, and a nearer one joins it.

use tenure_protocol::messages::append::Confirmation;

use super::Proposer;
use super::link::{Link, find_quorum_value, has_majority, iter_sets};

impl Proposer {
    pub(super) fn handle_confirmation(&mut self, index: usize, confirmation: &Confirmation) {
        let stream = self.links[index].get_stream_mut().filter(|stream| {
            stream.incarnation == confirmation.incarnation
                && stream.confirmed_round < confirmation.round
        });
        let Some(stream) = stream else { return };
        stream.confirmed_round = confirmation.round;
        let round = find_quorum_value(&self.links, |link| Some(link.get_stream()?.confirmed_round));
        if let Some(round) = round.filter(|round| *round > self.confirmed_round) {
            self.confirmed_round = round;
            for stream in self.links.iter_mut().filter_map(Link::get_stream_mut) {
                stream.is_preferred = stream.confirmed_round >= round;
            }
        }
    }

    /// Returns whether the newest round is unconfirmed, and due only at the preferred acceptors.
    pub(super) fn is_round_limited(&self) -> bool {
        let unconfirmed_count = self.started_round.0 - self.confirmed_round.0;
        let is_preferred = |link: &Link| {
            (link.get_stream()).is_some_and(|it| it.is_preferred && !it.is_recovering)
        };
        (1..=self.limits.max_majority_rounds).contains(&unconfirmed_count)
            && self.overdue_round <= self.confirmed_round
            && iter_sets(&self.links).all(|set| has_majority(set, is_preferred))
    }

    /// Starts the requested round, and makes an append due for each acceptor that must be sent it.
    pub(super) fn start_round(&mut self) {
        self.started_round = self.requested_round;
        if self.confirmed_round == self.started_round {
            return;
        }
        let is_limited = self.is_round_limited();
        for stream in self.links.iter_mut().filter_map(Link::get_stream_mut) {
            stream.is_append_due |=
                stream.sent_round < self.started_round && (stream.is_preferred || !is_limited);
        }
    }
}
