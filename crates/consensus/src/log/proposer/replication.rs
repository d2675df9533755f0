//! Sends what each acceptor is due, and turns acknowledgements into commits and confirmations.

use tenure_protocol::messages::append::{
    Acknowledgement, Announcement, Confirmation, ProposerMessage, VoteRequest,
};
use tenure_protocol::{Lsn, NodeId};

use super::link::{Link, LinkState, Poll, Stream, find_quorum_value, has_majority};
use super::{Phase, Proposer, ProposerEvent};

impl Proposer {
    /// Passes every message that is due to `send`. Call it once in each turn of the event loop in
    /// which the proposer had an input.
    pub fn flush(&mut self, send: impl FnMut(&NodeId, ProposerMessage)) {
        self.flush_except(None, send);
    }

    /// Returns an acceptor without which a majority has every commit and confirmed round, preferably
    /// that at `previous_index`. There is none while the membership changes.
    pub fn find_standby_index(&self, previous_index: Option<usize>) -> Option<usize> {
        if self.grant.membership.new_members.is_some() {
            return None;
        }
        let is_current = |link: &Link| {
            link.get_counted_lsn() >= Some(self.get_commit_lsn())
                && (link.get_stream()).is_some_and(|it| it.confirmed_round >= self.confirmed_round)
        };
        let is_unneeded = |standby: &Link| {
            let is_counted = |link: &Link| !std::ptr::eq(link, standby) && is_current(link);
            !standby.is_recovering()
                && (standby.get_stream()).is_some_and(|it| it.sent_lsn >= self.tail.get_base_lsn())
                && has_majority(self.links.iter(), is_counted)
        };
        (previous_index.into_iter().chain(0..self.links.len()))
            .find(|index| self.links.get(*index).is_some_and(is_unneeded))
    }

    /// Like [`Self::flush`], but leaves the appends of the acceptor at `skipped_index` to a later call.
    pub fn flush_except(
        &mut self,
        skipped_index: Option<usize>,
        mut send: impl FnMut(&NodeId, ProposerMessage),
    ) {
        if self.phase == Phase::Diverged {
            return;
        }
        self.started_round = self.requested_round;
        for index in 0..self.links.len() {
            self.flush_handshake(index, &mut send);
            if skipped_index != Some(index) {
                self.flush_appends(index, &mut send);
            }
        }
        for index in 0..self.links.len() {
            self.request_missing_records(index, &mut send);
        }
        self.assert_invariants();
    }

    /// Returns whether [`Self::handle_tick`] has work. It is false for an idle log, also
    /// while an acceptor is silent.
    pub fn needs_tick(&self) -> bool {
        let mut streams = self.links.iter().filter_map(Link::get_stream);
        self.phase != Phase::Diverged
            && (streams
                .any(|stream| stream.is_idle() && stream.sent_commit_lsn < self.get_commit_lsn())
                || self.links.iter().any(Link::is_recovering)
                || self.is_catching_up())
    }

    pub fn handle_tick(&mut self) {
        self.ticks_since_poll += 1;
        let is_poll_due = self.ticks_since_poll >= self.limits.poll_interval_ticks;
        if is_poll_due {
            self.ticks_since_poll = 0;
        }
        for link in &mut self.links {
            // Recovery can end, or the promised term rise, without any message from this proposer.
            let needs_poll = is_poll_due && link.is_recovering();
            match &mut link.state {
                LinkState::Streaming(stream) if stream.is_idle() => {
                    stream.is_append_due |=
                        needs_poll || stream.sent_commit_lsn < self.tail.get_commit_lsn();
                }
                LinkState::Voted(_, poll @ Poll::Idle) if needs_poll => *poll = Poll::Due,
                _ => {}
            }
        }
        self.advance_catch_up_timeouts();
    }

    fn flush_handshake(&mut self, index: usize, send: &mut impl FnMut(&NodeId, ProposerMessage)) {
        let is_elected = self.is_elected();
        let link = &mut self.links[index];
        let request = ProposerMessage::RequestVote(VoteRequest {
            term: self.grant.term,
            issued_at: self.grant.issued_at,
            consumed_seal: self.grant.consumed_seal,
            final_position: self.final_position,
        });
        match (&mut link.state, &self.lineage) {
            (LinkState::VoteRequestDue, _) if link.is_connected => {
                link.state = LinkState::AwaitingVote;
                send(&link.id, request);
            }
            (LinkState::Voted(vote, _), Some(lineage)) if is_elected => {
                let announcement = Announcement {
                    history: lineage.history.clone(),
                    incarnation: vote.incarnation,
                    end_lsn: self.tail.get_end_lsn(),
                };
                let resume_lsn = vote.log.find_resume_lsn(&lineage.history);
                link.state = if vote.log.has_commit_conflict(&lineage.history) {
                    LinkState::Fenced
                } else {
                    LinkState::Streaming(Stream::new(vote, resume_lsn))
                };
                send(&link.id, ProposerMessage::Announce(announcement));
            }
            (LinkState::Voted(_, poll @ Poll::Due), _) => {
                *poll = Poll::Sent;
                send(&link.id, request);
            }
            _ => {}
        }
    }

    fn flush_appends(&mut self, index: usize, send: &mut impl FnMut(&NodeId, ProposerMessage)) {
        let link = &mut self.links[index];
        let LinkState::Streaming(stream) = &mut link.state else {
            return;
        };
        // A voter with a commit conflict has trimmed records that this log does not have.
        let max_trim_lsn = self.tail.get_base_lsn().max(self.tail.get_commit_lsn());
        let (term, trim_lsn) = (self.grant.term, self.trim_lsn.min(max_trim_lsn));
        if stream.sent_lsn < trim_lsn.min(self.tail.get_base_lsn())
            && stream.has_capacity(&self.limits)
        {
            stream.sent_lsn = trim_lsn;
            stream.fetched_records.clear();
            stream.is_append_due = true;
            send(&link.id, ProposerMessage::Skip { term, trim_lsn });
        }
        while let Some(append) =
            stream.build_append(term, self.started_round, &self.tail, &self.limits)
        {
            send(&link.id, ProposerMessage::Append(append));
        }
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        index: usize,
        acknowledgement: &Acknowledgement,
    ) {
        let link = &mut self.links[index];
        let (Phase::Elected { start_lsn }, Some(stream)) = (self.phase, link.get_stream_mut())
        else {
            return;
        };
        if acknowledgement.incarnation > stream.incarnation {
            link.restart();
        } else if acknowledgement.incarnation == stream.incarnation {
            stream.handle_acknowledgement(acknowledgement);
            self.advance_commit(start_lsn);
            if let Some(confirmation) = acknowledgement.to_confirmation() {
                self.handle_confirmation(index, &confirmation);
            }
            self.release_records();
        }
    }

    pub(super) fn handle_confirmation(&mut self, index: usize, confirmation: &Confirmation) {
        if let Some(stream) = self.links[index].get_stream_mut()
            && stream.incarnation == confirmation.incarnation
            && stream.confirmed_round < confirmation.round
        {
            stream.confirmed_round = confirmation.round;
            let round = find_quorum_value(&self.links, |it| Some(it.get_stream()?.confirmed_round));
            self.confirmed_round = self.confirmed_round.max(round.unwrap_or_default());
        }
    }

    fn advance_commit(&mut self, start_lsn: Lsn) {
        // An acceptor below the start still ranks by an older term, so it could lose an election to
        // a log without the records that it has acknowledged.
        let get_counted_lsn = |link: &Link| link.get_counted_lsn().filter(|lsn| *lsn >= start_lsn);
        let Some(commit_lsn) = find_quorum_value(&self.links, get_counted_lsn) else {
            return;
        };
        self.tail.mark_committed(commit_lsn);
        let term = self.grant.term;
        if !std::mem::replace(&mut self.is_start_committed, true) {
            if let Some(lineage) = &mut self.lineage {
                lineage.won_terms.retain(|won_term| *won_term == term);
            }
            // A new writer waits for page servers to reach the start, so this cannot await a tick.
            for stream in self.links.iter_mut().filter_map(Link::get_stream_mut) {
                stream.is_append_due |= self.trim_lsn < start_lsn;
            }
        }
        if self.grant.membership.new_members.is_some() && !self.has_reported_members {
            let mut joining = self.links.iter().filter(|link| link.is_joining());
            if joining.all(|link| get_counted_lsn(link).is_some()) {
                self.has_reported_members = true;
                self.events
                    .push_back(ProposerEvent::MembersCaughtUp { term });
            }
        }
    }

    /// Keeps committed records only for acceptors that are about to take them.
    pub(super) fn release_records(&mut self) {
        let get_needed_lsn = |link: &Link| match &link.state {
            LinkState::Streaming(stream) => Some(stream.sent_lsn),
            LinkState::Fenced => None,
            _ => link.is_connected.then_some(Lsn::ZERO),
        };
        let sent_lsn = self.links.iter().filter_map(get_needed_lsn).min();
        self.tail
            .release_records(sent_lsn.unwrap_or_default(), self.limits.max_retained_bytes);
    }
}
