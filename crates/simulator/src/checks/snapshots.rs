//! Checks that garbage collection spares the snapshots of open transactions.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use tenure_controller::catalog::{Catalog, Cleanup, Command, DatabaseCommand};
use tenure_protocol::{DatabaseId, Lsn, Role};

use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::faults::FaultKind;
use crate::runtime::check;

#[derive(Default)]
pub struct Snapshots {
    collected_lsns: RefCell<BTreeMap<DatabaseId, Lsn>>,
    /// Collection does not wait for the reads of a writer that counts as lost, which may still run.
    has_lost_writer: Cell<bool>,
}

impl Snapshots {
    /// No state before `lsn` can be read any more.
    pub fn record_collection(&self, database: DatabaseId, lsn: Lsn) {
        let commit_lsn = get_cluster().oracle.get_commit_lsn(database);
        check!(
            lsn <= commit_lsn,
            "snapshot: database {database} is collected to LSN {lsn}, past its commit at {commit_lsn}"
        );
        let mut collected_lsns = self.collected_lsns.borrow_mut();
        let collected_lsn = collected_lsns.entry(database).or_default();
        if lsn > *collected_lsn {
            *collected_lsn = lsn;
            record_event(Event::HistoryCollected);
        }
    }

    pub(super) fn record_catalog_change(&self, catalog: &Catalog, command: &Command) {
        let mut nodes = catalog.get_nodes().iter_role(Role::Compute);
        let mut cleanups = catalog
            .iter_entries()
            .flat_map(|database| &database.cleanups);
        let is_lost = |cleanup: &Cleanup| match cleanup {
            Cleanup::RemoveWriter { writer, .. } => catalog.get_nodes().is_lost(writer),
            _ => false,
        };
        if cleanups.any(is_lost)
            || nodes.any(|node| !node.is_up())
            || matches!(
                command,
                Command::Database(
                    _,
                    DatabaseCommand::MarkLost(_) | DatabaseCommand::FailOver(_)
                )
            )
        {
            self.has_lost_writer.set(true);
        }
    }

    /// P3: a transaction that still reads at `snapshot_lsn` would otherwise fail.
    pub fn check_read(&self, database: DatabaseId, snapshot_lsn: Lsn) {
        // A jump of the old writer's clock ends its protection of a transaction in transit.
        let has_clock_jumps = (get_cluster().scenario.faults).contains(&FaultKind::JumpClock);
        if self.has_lost_writer.get() || has_clock_jumps {
            return;
        }
        let collected_lsn = self.collected_lsns.borrow().get(&database).copied();
        check!(
            Some(snapshot_lsn) >= collected_lsn,
            "snapshot: database {database} was read at LSN {snapshot_lsn}, and collected to {collected_lsn:?}"
        );
    }
}
