//! P8: with three zones, no zone has a majority of a log, and every commit is synced in two.

use std::cell::RefCell;
use std::collections::BTreeSet;

use tenure_controller::catalog::{Catalog, Database};
use tenure_protocol::{DatabaseId, Lsn, NodeId};

use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::runtime::{NodeIndex, check};

#[derive(Default)]
pub struct Zones {
    /// The databases that the promise covers. One that was created before the third zone had an
    /// acceptor joins once its log has moved.
    spread_ids: RefCell<BTreeSet<DatabaseId>>,
}

/// Returns whether each set of acceptors in the entry and in its grants is in three zones.
fn has_spread_memberships(database: &Database) -> bool {
    let mut sets = vec![database.acceptors.clone()];
    sets.extend(database.next_acceptors.clone());
    if let Some(assignment) = database.get_assignment() {
        let candidate_grant = assignment
            .candidate
            .as_ref()
            .and_then(|it| it.grant.as_ref());
        for grant in std::iter::once(&assignment.grant).chain(candidate_grant) {
            let peer_sets = grant.membership.iter_sets();
            sets.extend(peer_sets.map(|set| set.iter().map(|peer| peer.id.clone()).collect()));
        }
    }
    let count_zones = |set: &[NodeId]| get_cluster().count_zones(set.iter().map(NodeIndex::from));
    sets.iter().all(|set| count_zones(set) == 3)
}

impl Zones {
    pub fn is_spread(&self, id: DatabaseId) -> bool {
        self.spread_ids.borrow().contains(&id)
    }

    pub fn check_memberships(&self, catalog: &Catalog) {
        let cluster = get_cluster();
        if !cluster.has_three_zones(None) {
            return;
        }
        for database in catalog.iter_by_name(None, |_| true) {
            let is_promised = !cluster.scenario.has_late_zone || self.is_spread(database.id);
            if !has_spread_memberships(database) {
                check!(!is_promised, "zone majority: {database:?}");
            } else if self.spread_ids.borrow_mut().insert(database.id) && !is_promised {
                record_event(Event::LogSpread);
            }
        }
    }

    /// `holders` have synced the record at `lsn`, which has just been committed.
    pub fn check_copies(&self, database: DatabaseId, lsn: Lsn, holders: Vec<NodeIndex>) {
        check!(
            !self.is_spread(database) || get_cluster().count_zones(holders) >= 2,
            "zone durability: database {database} committed LSN {lsn} in a single zone"
        );
    }
}
