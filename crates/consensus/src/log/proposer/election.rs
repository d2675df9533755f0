//! Counts votes, and chooses the log that the new term continues.

use tenure_protocol::messages::append::{LogExtent, LogPosition, TermHistory, Vote};
use tenure_protocol::{Lsn, Term};

use super::link::{Link, LinkState, Poll, has_majority, iter_sets};
use super::tail::Tail;
use super::{Phase, Proposer, ProposerEvent};

/// How a new writer's first election determines the end of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ElectionMode {
    /// A wake or a failover. The log ends wherever the votes say.
    Recover,
    /// A handoff from the writer of `term`, whose log is committed through its end at `lsn`. The
    /// election is lost if that writer commits another record first.
    Succeed { term: Term, lsn: Lsn },
}

/// The records in `after_lsn + 1..=end_lsn`, which acceptors keep until they are uploaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Backlog {
    pub after_lsn: Lsn,
    pub end_lsn: Lsn,
    /// In bytes.
    pub size: u64,
}

/// What identifies the log of a writer that has been elected at least once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Lineage {
    /// As of the last election won.
    pub history: TermHistory,
    /// The terms won, back to the last whose start was committed. Re-appending gives a record a new
    /// term, but an acceptor may still hold it under one of these.
    pub won_terms: Vec<Term>,
}

impl Lineage {
    /// Returns whether the records of `donor` are a prefix of this writer's, with the rest in `tail`.
    fn can_continue(&self, donor: &LogExtent, tail: &Tail) -> bool {
        let lsn = donor.flush_lsn;
        let is_same_record = |term| {
            self.won_terms.contains(&term) || self.history.find_record_term(lsn) == Some(term)
        };
        let committed_lsn = tail.get_commit_lsn().max(self.history.get_base_lsn());
        let is_prefix = lsn == committed_lsn
            || donor
                .history
                .find_record_term(lsn)
                .is_some_and(is_same_record);
        is_prefix && (committed_lsn.max(tail.get_base_lsn())..=tail.get_end_lsn()).contains(&lsn)
    }
}

impl Proposer {
    pub(super) fn handle_vote(&mut self, index: usize, vote: Vote) {
        let link = &mut self.links[index];
        let is_new = match &link.state {
            LinkState::Fenced => false,
            LinkState::Streaming(stream) => vote.incarnation > stream.incarnation,
            _ => Some(vote.incarnation) >= link.get_incarnation(),
        };
        if is_new {
            self.trim_lsn = self.trim_lsn.max(vote.log.trim_lsn);
            link.state = LinkState::Voted(vote, Poll::Idle);
            self.count_votes();
        }
    }

    pub(super) fn count_votes(&mut self) {
        if self.phase != Phase::Campaigning {
            return;
        }
        if self.has_election_quorum(|_| false) || self.has_renewal_quorum() {
            if let Some(donor) = self.find_donor()
                && !self.is_log_lost(&donor.log)
            {
                self.start_term(donor.log.clone(), donor.stored_size);
            }
        } else if self.needs_later_renewal()
            || !self.has_election_quorum(|link| {
                matches!(
                    link.state,
                    LinkState::VoteRequestDue | LinkState::AwaitingVote
                )
            })
        {
            self.report_refusal();
        }
    }

    /// Returns whether every member has lost its disk. The log would start over at its last seal,
    /// beneath whatever has been uploaded since, so the election waits for a disk to return.
    fn is_log_lost(&self, donor: &LogExtent) -> bool {
        let seal = self.grant.consumed_seal.map(|consumed| consumed.seal);
        let is_empty = |vote: &Vote| vote.is_disk_new && vote.is_recovering;
        let mut members = self.links.iter().filter(|link| !link.is_joining());
        // A surviving writer gives empty members its term and `trim_lsn`, but not the records. A restored
        // log has no seal, and its fenced members may have trimmed all of theirs.
        let base_lsn = seal.map_or(Lsn::ZERO, |seal| seal.lsn.max(donor.trim_lsn));
        donor.flush_lsn <= base_lsn && members.all(|link| self.get_vote(link).is_some_and(is_empty))
    }

    /// Returns the vote of `link` if it counts.
    ///
    /// A recovering vote counts only if the acceptor restarted before the term was issued. All such
    /// voters were recovering at that moment, so at most one of them has lost anything.
    fn get_vote<'a>(&self, link: &'a Link) -> Option<&'a Vote> {
        let LinkState::Voted(vote, _) = &link.state else {
            return None;
        };
        (!vote.is_recovering || vote.incarnation < self.grant.issued_at).then_some(vote)
    }

    /// Returns whether the members gave a majority of votes that are not recovering, or all votes.
    /// Either way, a voter holds every committed record. `is_assumed` supplies missing votes.
    ///
    /// The new set of a joint membership needs only a majority of any votes, because each commit so
    /// far needed the old set too. A joiner that restarted since the wake is recovering, so the
    /// stricter rule would let one failed member block the election.
    fn has_election_quorum(&self, is_assumed: impl Fn(&Link) -> bool) -> bool {
        let has_voted = |link: &Link| is_assumed(link) || self.get_vote(link).is_some();
        let mut sets = iter_sets(&self.links);
        let has_complete_voter = sets.next().is_some_and(|mut members| {
            let is_counted = |link: &Link| has_voted(link) && !link.is_recovering();
            has_majority(members.clone(), is_counted) || members.all(has_voted)
        });
        has_complete_voter && sets.all(|new_members| has_majority(new_members, has_voted))
    }

    /// Returns whether a sole writer has a majority of any votes, and one with all of its commits. A
    /// recovering acceptor can then catch up as it would have in the previous term.
    pub(super) fn has_renewal_quorum(&self) -> bool {
        let has_voted = |link: &Link| self.get_vote(link).is_some();
        // Another term's log may end at the commit position too, with other records.
        let has_commits = |donor: &Vote| {
            let position = donor.log.get_position();
            let is_seal = (self.grant.consumed_seal).is_some_and(|it| position == it.seal.into());
            match &self.lineage {
                None => is_seal,
                Some(lineage) => {
                    (is_seal || lineage.won_terms.contains(&position.term))
                        && lineage.can_continue(&donor.log, &self.tail)
                }
            }
        };
        self.exclusive_terms.is_sole_writer_through(self.grant.term)
            && iter_sets(&self.links).all(|set| has_majority(set, has_voted))
            && self.find_donor().is_some_and(has_commits)
    }

    /// Returns whether a sole writer's majority includes an acceptor that restarted after the term was
    /// issued. Its vote counts in the next term, whereas the missing acceptor may never answer.
    fn needs_later_renewal(&self) -> bool {
        let has_voted = |link: &Link| matches!(link.state, LinkState::Voted(..));
        self.exclusive_terms.is_sole_writer_through(self.grant.term)
            && iter_sets(&self.links).all(|set| has_majority(set, has_voted))
            && (self.links.iter()).any(|link| has_voted(link) && self.get_vote(link).is_none())
    }

    fn find_donor(&self) -> Option<&Vote> {
        let votes = self.links.iter().filter_map(|link| self.get_vote(link));
        votes.max_by_key(|vote| vote.log.get_position())
    }

    fn start_term(&mut self, donor: LogExtent, stored_size: u64) {
        let (term, start_lsn) = (self.grant.term, donor.flush_lsn);
        let can_continue = match (&self.lineage, self.final_position) {
            (Some(lineage), _) => lineage.can_continue(&donor, &self.tail),
            (None, Some(position)) => start_lsn == position.lsn,
            (None, None) => true,
        };
        if !can_continue {
            self.phase = Phase::Diverged;
            self.events.push_back(ProposerEvent::Diverged);
            return;
        }
        let (donor_term, commit_lsn) = (donor.history.get_newest().term, self.get_commit_lsn());
        assert!(
            donor_term < term && commit_lsn <= start_lsn,
            "term {term} at LSN {start_lsn} cannot follow term {donor_term} and commit_lsn \
             {commit_lsn}"
        );
        let mut won_terms = match self.lineage.take() {
            Some(lineage) => lineage.won_terms,
            None => {
                self.tail = Tail::new(start_lsn);
                self.inherited_backlog = (stored_size > 0).then_some(Backlog {
                    after_lsn: donor.trim_lsn,
                    end_lsn: start_lsn,
                    size: stored_size,
                });
                Vec::new()
            }
        };
        won_terms.push(term);
        let mut history = donor.history;
        history.start_term(LogPosition {
            term,
            lsn: start_lsn,
        });
        self.lineage = Some(Lineage { history, won_terms });
        self.final_position = None;
        self.phase = Phase::Elected { start_lsn };
        self.events
            .push_back(ProposerEvent::Elected { term, start_lsn });
        for link in &mut self.links {
            if link.state == LinkState::Declined {
                link.restart();
            }
        }
    }
}
