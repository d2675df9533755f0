//! The catalog as the log protocol sees it.
//!
//! It is more permissive than the real controller: it grants a term to any writer at any time,
//! since the safety of the log must not depend on that choice.

use std::collections::VecDeque;
use std::sync::Arc;

use tenure_consensus::log::{ElectionMode, Proposer};
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::{
    ConsumedSeal, DatabaseId, Membership, Peer, Revision, Seal, Term, TermGrant,
};

use crate::cluster::{A, B, C, Cluster, Writer, build_acceptor_id, require_condition};
use crate::network::{Connection, Delayed};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Catalog {
    revision: Revision,
    pub newest_term: Term,
    pub seal: Option<Seal>,
    consumed_seal: Option<ConsumedSeal>,
    pub members: [usize; 3],
    pub new_members: Option<[usize; 3]>,
    /// The first term with the current membership.
    membership_term: Term,
    are_members_caught_up: bool,
}

impl Catalog {
    pub fn new() -> Self {
        Self {
            revision: Revision::ZERO,
            newest_term: Term::ZERO,
            seal: Some(Seal::default()),
            consumed_seal: None,
            members: [A, B, C],
            new_members: None,
            membership_term: Term::ZERO,
            are_members_caught_up: false,
        }
    }

    pub fn advance_revision(&mut self) -> Revision {
        self.revision = self.revision.next();
        self.revision
    }

    pub fn iter_sets(&self) -> impl Iterator<Item = [usize; 3]> + use<> {
        std::iter::once(self.members).chain(self.new_members)
    }

    pub fn is_member(&self, acceptor: usize) -> bool {
        self.iter_sets().any(|set| set.contains(&acceptor))
    }

    pub fn build_membership(&self) -> Membership {
        let build_peer = |index| Peer {
            id: build_acceptor_id(index),
            address: "".into(),
        };
        let build_set = |set: [usize; 3]| set.map(build_peer).to_vec();
        Membership {
            members: build_set(self.members),
            new_members: self.new_members.map(build_set),
        }
    }

    pub fn issue_grant(&mut self) -> TermGrant {
        self.newest_term = self.newest_term.next();
        let consumed_at = self.advance_revision();
        if let Some(seal) = self.seal.take() {
            self.consumed_seal = Some(ConsumedSeal { seal, consumed_at });
        }
        TermGrant {
            term: self.newest_term,
            issued_at: self.revision,
            acceptor_incarnations: Default::default(),
            membership: self.build_membership(),
            consumed_seal: self.consumed_seal,
        }
    }

    pub fn build_control_message(&self, acceptor: usize) -> Option<Delayed> {
        if !self.is_member(acceptor) {
            require_condition(self.membership_term > Term::ZERO)?;
            return Some(Delayed::Remove(acceptor, self.membership_term));
        }
        let catalog = CatalogLog {
            database: DatabaseId(1),
            revision: self.revision,
            newest_term: self.newest_term,
            seal: self.seal,
        };
        Some(Delayed::Catalog(acceptor, catalog))
    }

    pub fn handle_caught_up(&mut self, term: Term) {
        self.are_members_caught_up |= term >= self.membership_term;
    }

    pub fn begin_replacement(&mut self, old: usize, new: usize) -> Option<()> {
        self.set_membership(self.members, Some(self.build_new_members(old, new)?));
        Some(())
    }

    pub fn finish_replacement(&mut self) -> Option<()> {
        require_condition(self.are_members_caught_up)?;
        self.set_membership(self.new_members?, None);
        Some(())
    }

    pub fn abort_replacement(&mut self) -> Option<()> {
        self.new_members?;
        self.set_membership(self.members, None);
        Some(())
    }

    fn build_new_members(&self, old: usize, new: usize) -> Option<[usize; 3]> {
        require_condition(
            self.new_members.is_none() && self.is_member(old) && !self.is_member(new),
        )?;
        let replace_member = |member| if member == old { new } else { member };
        Some(self.members.map(replace_member))
    }

    /// The caller issues the next term.
    fn set_membership(&mut self, members: [usize; 3], new_members: Option<[usize; 3]>) {
        (self.members, self.new_members) = (members, new_members);
        self.membership_term = self.newest_term.next();
        self.are_members_caught_up = false;
    }
}

impl Cluster {
    pub fn start_writer(&mut self, succession: Option<ElectionMode>) {
        let mode = succession.unwrap_or(ElectionMode::Recover);
        self.writers.push(Arc::new(Writer {
            proposer: Proposer::with_limits(self.catalog.issue_grant(), mode, self.limits),
            connections: vec![Connection::default(); self.acceptors.len()],
            log: None,
            won_terms: Vec::new(),
            events: Vec::new(),
            rounds: VecDeque::new(),
            is_handoff_candidate: succession.is_some(),
            is_stopped: false,
            is_aborted: false,
        }));
        for acceptor in 0..self.acceptors.len() {
            self.connect_link(self.writers.len() - 1, acceptor);
        }
    }

    pub fn hand_off(&mut self, writer: usize) -> Option<()> {
        let Seal { term, lsn } = self.find_drained_end(writer)?;
        self.start_writer(Some(ElectionMode::Succeed { term, lsn }));
        Some(())
    }

    pub fn abort_candidate(&mut self, index: usize) -> Option<()> {
        let candidate = self.writers.get(index)?;
        require_condition(candidate.is_handoff_candidate && candidate.won_terms.is_empty())?;
        let candidate = self.get_writer_mut(index);
        (candidate.is_stopped, candidate.is_aborted) = (true, true);
        let term = candidate.proposer.get_term();
        for other in (0..self.writers.len()).filter(|other| *other != index) {
            self.update_writer(other, |writer| writer.proposer.mark_term_unused(term));
        }
        Some(())
    }

    pub fn stop_writer(&mut self, writer: usize) -> Option<()> {
        let seal = self.find_drained_end(writer)?;
        require_condition(seal.term == self.catalog.newest_term)?;
        self.get_writer_mut(writer).is_stopped = true;
        self.uploaded_lsn = seal.lsn;
        self.catalog.seal = Some(seal);
        Some(())
    }

    pub fn reelect_writer(
        &mut self,
        writer: usize,
        change_membership: impl FnOnce(&mut Catalog) -> Option<()>,
    ) -> Option<()> {
        require_condition(!self.writers.get(writer)?.is_stopped && self.catalog.seal.is_none())?;
        let previous = self.writers[writer].proposer.get_grant().membership.clone();
        change_membership(&mut self.catalog)?;
        let grant = self.catalog.issue_grant();
        self.update_writer(writer, |writer| writer.proposer.start_reelection(grant));
        for acceptor in 0..self.acceptors.len() {
            let id = build_acceptor_id(acceptor);
            if self.catalog.is_member(acceptor) && previous.iter_peers().all(|peer| peer.id != id) {
                self.connect_link(writer, acceptor);
            }
        }
        Some(())
    }

    /// Installs the seal on `new` and one remaining member, which stand for the joint term.
    pub fn replace_while_stopped(&mut self, old: usize, new: usize) -> Option<()> {
        let lsn = self.catalog.seal?.lsn;
        let members = self.catalog.build_new_members(old, new)?;
        self.catalog.set_membership(members, None);
        let term = self.catalog.issue_grant().term;
        self.catalog.seal = Some(Seal { term, lsn });
        for acceptor in [new, members[usize::from(members[0] == new)]] {
            self.deliver_message(self.catalog.build_control_message(acceptor)?);
        }
        Some(())
    }

    fn find_drained_end(&self, writer: usize) -> Option<Seal> {
        let proposer = &self.writers.get(writer)?.proposer;
        let (term, lsn) = (proposer.get_term(), proposer.get_end_lsn());
        require_condition(self.catalog.seal.is_none())?;
        require_condition(proposer.is_start_committed() && proposer.get_commit_lsn() == lsn)?;
        Some(Seal { term, lsn })
    }
}
