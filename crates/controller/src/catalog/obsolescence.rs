//! Tells a node whether its process, or a log that it stores, has been superseded.

use tenure_protocol::messages::controller::IncarnationStatus;
use tenure_protocol::{DatabaseId, NodeId, Revision, Role, Term};

use super::{Catalog, Health, Lifecycle};

impl Catalog {
    pub fn get_incarnation_status(&self, id: &NodeId, incarnation: Revision) -> IncarnationStatus {
        let Some(node) = self.nodes.get(id) else {
            return IncarnationStatus::Ended;
        };
        let is_revoked = (node.registration.role, node.health) == (Role::Gateway, Health::Expired);
        if node.incarnation > incarnation && self.has_registered_in_epoch(id) {
            let address = node.get_peer().address;
            IncarnationStatus::Superseded { address }
        } else if node.incarnation == incarnation && !is_revoked {
            IncarnationStatus::Current
        } else {
            IncarnationStatus::Ended
        }
    }

    /// Returns whether no commit depends on a log of `id` whose last announcement was in `term`.
    ///
    /// That takes evidence: a deletion, a seal, or the election of a later term. A catalog
    /// that merely does not know the log may be outdated, or restored without it.
    pub fn is_log_obsolete(&self, id: DatabaseId, term: Term) -> bool {
        let Some(database) = self.get_entry(id) else {
            // This epoch issued the term, so it had the entry, and only a deletion removes one.
            return id.0 <= self.revision.0
                && id.get_term_epoch(term) == self.revision.get_epoch()
                && !self.creations.contains_key(&id)
                && !self.is_restoring();
        };
        match &database.lifecycle {
            Lifecycle::Awake(assignment) => assignment.serving_term > Some(term),
            Lifecycle::Stopped { .. } | Lifecycle::Deleted => database.newest_term >= term,
        }
    }
}
