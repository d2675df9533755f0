//! Finds the terms of candidates that can never win them.
//!
//! A restarted acceptor must promise such a term, and so refuses this writer. If another acceptor is
//! down, the writer wins a newer term only by knowing that the candidate has committed nothing.

use std::collections::BTreeSet;

use tenure_protocol::messages::handoff::CandidateMessage;
use tenure_protocol::{Term, WriterId};

use super::Writer;

/// A candidate gets its term only from this writer, with the final LSN.
#[derive(Clone, Debug, Default)]
pub(super) struct CandidateTerms {
    /// The requests for a handoff term under the held term. Each issues at most one.
    request_count: u64,
    /// The terms that have been sent under the held term.
    sent_terms: BTreeSet<Term>,
    /// The highest term that has been sent, and its recipient.
    last_sent: Option<(Term, WriterId)>,
}

impl CandidateTerms {
    pub fn record_request(&mut self) {
        self.request_count += 1;
    }

    pub fn record_send(&mut self, term: Term, candidate: WriterId) {
        self.sent_terms.insert(term);
        self.last_sent = self.last_sent.max(Some((term, candidate)));
    }

    /// Returns the terms between `held_term` and its renewal that no candidate has received, or ever will.
    ///
    /// The catalog never names a replaced writer again, so the renewal proves that this writer has
    /// requested all terms in between, even those whose grants were lost.
    pub fn take_unsent_terms(&mut self, held_term: Term, renewed_term: Term) -> Vec<Term> {
        let request_count = std::mem::take(&mut self.request_count);
        let sent_terms = std::mem::take(&mut self.sent_terms);
        let skipped = held_term.next().0..renewed_term.0;
        if skipped.end - skipped.start > request_count {
            return Vec::new();
        }
        let terms = skipped.map(Term);
        terms.filter(|term| !sent_terms.contains(term)).collect()
    }
}

impl Writer {
    /// Returns what a candidate tells its predecessor at [`Action::Exit`](super::Action::Exit).
    pub fn build_exit_message(&self) -> CandidateMessage {
        // `flush` sets `won_term` before it sends the first announcement.
        match self.won_term.is_some() {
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
