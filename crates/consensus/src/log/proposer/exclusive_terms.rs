//! Tracks whether another writer can have committed since this one last committed a term's start.

use std::collections::BTreeSet;

use tenure_protocol::Term;

/// A term is *exclusive* if no other writer has won it, or ever will.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ExclusiveTerms {
    /// The newest term whose start this writer has committed, or that of the seal which it directly follows.
    committed_term: Option<Term>,
    /// The exclusive terms above it.
    later_terms: BTreeSet<Term>,
}

impl ExclusiveTerms {
    pub fn record_commit(&mut self, term: Term) {
        self.committed_term = Some(term);
        self.later_terms.retain(|later_term| *later_term > term);
    }

    pub fn insert(&mut self, term: Term) {
        if Some(term) > self.committed_term {
            self.later_terms.insert(term);
        }
    }

    /// Returns whether the writer's own log has every commit through `term`, whatever the voters have lost.
    pub fn is_sole_writer_through(&self, term: Term) -> bool {
        let exclusive_count = self.later_terms.range(..=term).count() as u64;
        (self.committed_term).is_some_and(|committed| committed.0 + exclusive_count == term.0)
    }
}
