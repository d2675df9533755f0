//! Finds the databases that depend on a single zone, and spreads them at a limited rate.
//!
//! They result from cluster version 4, from a zone that joined after their creation, and from a node
//! that changed its zone. The audit scans the catalog in bounded steps. Awake databases move first,
//! since only their logs have commits that the object store lacks.
//!
//! What is left of that rate moves databases to the storage nodes that have less than their share.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tenure_protocol::{ClusterVersion, DatabaseId, Revision, Role};

use super::placement::UnderloadedNodes;
use super::zones::has_multiple_zones;
use super::{ZoneReport, has_effect};
use crate::catalog::{Catalog, DatabaseCommand, Lifecycle};

pub const AUDIT_STEP_INTERVAL: Duration = Duration::from_millis(50);
const SCANNED_ENTRIES_PER_STEP: usize = 2048;
const DEQUEUED_ENTRIES_PER_STEP: usize = 256;
const MAX_MOVES_PER_STEP: usize = 16;
const MAX_CONCURRENT_MOVE_COUNT: usize = 64;
/// A move that takes longer is waiting for a node, and no longer counts toward the limit.
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after a scan, for each step that it took. Scans thus cost the same at any catalog size.
const PAUSE_PER_SCAN_STEP: Duration = Duration::from_millis(500);

/// More than can move during the scan of a million entries.
const MAX_BALANCING_ID_COUNT: usize = 16_384;

/// The cluster version, and the incarnation and eligibility of each storage node.
type Topology = (ClusterVersion, Vec<(Revision, bool)>);

#[derive(Debug, Default)]
pub struct ZoneAudit {
    report: ZoneReport,
    scan: Option<Scan>,
    next_scan_at: Duration,
    /// As of the start of the last scan. A change ends the pause.
    topology: Option<Topology>,
    queued_ids: VecDeque<DatabaseId>,
    /// Each move in progress with its start time.
    moves: Vec<(DatabaseId, Duration)>,
}

#[derive(Debug, Default)]
struct Scan {
    last_id: Option<DatabaseId>,
    step_count: u32,
    report: ZoneReport,
    /// The awake databases come first.
    found_ids: VecDeque<DatabaseId>,
    /// In the order of a hash, so that a new node gets old and new, busy and idle databases alike.
    balancing_ids: BTreeSet<(u64, DatabaseId)>,
}

impl Scan {
    fn add_balancing_id(&mut self, id: DatabaseId) {
        self.balancing_ids
            .insert((id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15), id));
        if self.balancing_ids.len() > MAX_BALANCING_ID_COUNT {
            self.balancing_ids.pop_last();
        }
    }
}

fn read_topology(catalog: &Catalog) -> Topology {
    let nodes = catalog.get_nodes();
    let storage_nodes = (nodes.iter_role(Role::Acceptor)).chain(nodes.iter_role(Role::PageServer));
    let states = storage_nodes.map(|node| (node.incarnation, node.is_eligible()));
    (catalog.get_version(), states.collect())
}

impl ZoneAudit {
    /// Returns the result of the last complete scan.
    pub fn get_report(&self) -> &ZoneReport {
        &self.report
    }

    /// Returns the databases to propose [`DatabaseCommand::SpreadStorage`] for. Call it again
    /// [`AUDIT_STEP_INTERVAL`] after those proposals have ended.
    pub fn run_step(&mut self, catalog: &Catalog, now: Duration) -> Vec<DatabaseId> {
        self.advance_scan(catalog, now);
        let ids = self.start_moves(catalog, now);
        if !self.moves.is_empty() {
            self.next_scan_at = now;
        }
        ids
    }

    fn advance_scan(&mut self, catalog: &Catalog, now: Duration) {
        if self.scan.is_none() {
            let topology = Some(read_topology(catalog));
            if now < self.next_scan_at && topology == self.topology {
                return;
            }
            self.topology = topology;
        }
        let mut scan = self.scan.take().unwrap_or_default();
        scan.step_count += 1;
        let nodes = catalog.get_nodes();
        let (has_zones, underloaded_nodes) = (
            has_multiple_zones(nodes),
            UnderloadedNodes::find_for_storage_roles(nodes),
        );
        let mut entries = catalog.iter_entries_after(scan.last_id);
        for database in entries.by_ref().take(SCANNED_ENTRIES_PER_STEP) {
            scan.last_id = Some(database.id);
            if database.lifecycle == Lifecycle::Deleted {
                continue;
            }
            if has_zones && scan.report.add_database(nodes, database) {
                match database.get_assignment() {
                    Some(_) => scan.found_ids.push_front(database.id),
                    None => scan.found_ids.push_back(database.id),
                }
            } else if underloaded_nodes
                .iter()
                .any(|it| it.find_change(database).is_some())
            {
                scan.add_balancing_id(database.id);
            }
        }
        if entries.next().is_some() {
            self.scan = Some(scan);
        } else {
            self.next_scan_at = now + PAUSE_PER_SCAN_STEP * scan.step_count;
            (self.report, self.queued_ids) = (scan.report, scan.found_ids);
            self.queued_ids
                .extend(scan.balancing_ids.into_iter().map(|(_, id)| id));
        }
    }

    fn start_moves(&mut self, catalog: &Catalog, now: Duration) -> Vec<DatabaseId> {
        if !catalog.requires_placements() {
            return Vec::new();
        }
        self.moves.retain(|(id, started_at)| {
            let is_joint = catalog
                .get_database(*id)
                .is_some_and(|it| it.next_acceptors.is_some());
            is_joint && now < *started_at + MOVE_TIMEOUT
        });
        let max_count = MAX_MOVES_PER_STEP.min(MAX_CONCURRENT_MOVE_COUNT - self.moves.len());
        let can_move = |id: &DatabaseId| {
            (catalog.get_database(*id))
                .is_some_and(|it| has_effect(catalog, it, &DatabaseCommand::SpreadStorage))
        };
        let queued_ids = std::iter::from_fn(|| self.queued_ids.pop_front());
        let ids = Vec::from_iter(
            queued_ids
                .take(DEQUEUED_ENTRIES_PER_STEP)
                .filter(can_move)
                .take(max_count),
        );
        self.moves.extend(ids.iter().map(|id| (*id, now)));
        ids
    }
}
