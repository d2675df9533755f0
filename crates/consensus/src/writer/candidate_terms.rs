//! Finds the terms of candidates that can never win them.
//!
//! A restarted acceptor must promise such a term, and so refuses this writer. If another acceptor is
//! down, the writer wins a newer term only by knowing that the candidate has committed nothing.

use std::collections::BTreeSet;

use tenure_protocol::messages::handoff::CandidateMessage;
use tenure_protocol::{ClusterVersion, Term, WriterId};

use super::Writer;

/// A candidate gets its term only from this writer, with the final LSN.
#[derive(Clone, Debug, Default)]
pub(super) struct CandidateTerms {
    unsent_terms: BTreeSet<Term>,
    /// The highest term that has been sent, and its recipient.
    last_sent: Option<(Term, WriterId)>,
}

impl CandidateTerms {
    pub fn record_grant(&mut self, term: Term) {
        if self.last_sent.is_none_or(|(sent_term, _)| sent_term < term) {
            self.unsent_terms.insert(term);
        }
    }

    pub fn record_send(&mut self, term: Term, candidate: WriterId) {
        self.unsent_terms.remove(&term);
        self.last_sent = self.last_sent.max(Some((term, candidate)));
    }
}

impl Writer {
    /// A term below the held one was requested under an earlier one, so this writer never sends it.
    /// The two grants can arrive in either order.
    pub(super) fn mark_unsent_terms_unused(&mut self) {
        if let Some(proposer) = &mut self.proposer {
            let unsent_terms = &mut self.candidate_terms.unsent_terms;
            let later_terms = unsent_terms.split_off(&proposer.get_grant().term);
            for term in std::mem::replace(unsent_terms, later_terms) {
                proposer.mark_term_unused(term);
            }
        }
    }

    /// Returns what a candidate tells its predecessor at [`Action::Exit`](super::Action::Exit).
    pub fn build_exit_message(&self, version: ClusterVersion) -> CandidateMessage {
        // `flush` sets `won_term` before it sends the first announcement.
        match self.won_term.is_some() || version < ClusterVersion(4) {
            true => CandidateMessage::Gone,
            false => CandidateMessage::NeverElected(()),
        }
    }

    /// `candidate` has exited without winning its term.
    pub fn handle_candidate_never_elected(&mut self, candidate: WriterId) {
        if let Some((term, recipient)) = self.candidate_terms.last_sent
            && recipient == candidate
            && let Some(proposer) = &mut self.proposer
        {
            proposer.mark_term_unused(term);
        }
    }
}
