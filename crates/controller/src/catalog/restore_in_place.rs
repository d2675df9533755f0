//! Restores a database in place, or undeletes it, by giving its name to a branch of it.
//!
//! 1. [`Command::BeginReplacement`](super::Command::BeginReplacement) starts the creation of that
//!    branch, the *successor*. The database then stops as a suspended one does.
//! 2. The command that finishes the creation also deletes the database, now the *predecessor*. If the
//!    creation is abandoned instead, the database can wake again.
//! 3. The object store gets the successor's access record, from which a catalog restore learns of the
//!    replacement. Only then can the successor wake, and the predecessor get its tombstone.
//!
//! The predecessor keeps the earlier states for the retention period. See
//! `journal/decisions/control-plane/restore-in-place.md`.

use std::iter::successors;

use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::messages::page_server::Predecessor;
use tenure_protocol::{ClusterVersion, DatabaseId, Lsn};

use super::editor::EditResult;
use super::placement::NodeChooser;
use super::{
    Catalog, CatalogError, Creation, Database, Effect, Lifecycle, NewDatabase, Outcome, storage,
};

/// How an entry relates to the others that have had its name and data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    pub predecessor: Option<Predecessor>,
    /// The object store has no access record with `predecessor` yet.
    pub is_record_pending: bool,
    /// It may still be a creation.
    pub successor: Option<DatabaseId>,
    /// The last sealed LSN of a deleted database. It is unknown after a deletion before cluster version 5.
    pub deleted_lsn: Option<Lsn>,
}

impl Database {
    pub fn get_lineage(&self) -> Lineage {
        self.lineage.as_deref().copied().unwrap_or_default()
    }

    pub(super) fn update_lineage(&mut self, update: impl FnOnce(&mut Lineage)) {
        let mut lineage = self.get_lineage();
        update(&mut lineage);
        self.lineage = (lineage != Lineage::default()).then(|| lineage.into());
    }

    pub fn has_successor(&self) -> bool {
        self.get_lineage().successor.is_some()
    }

    /// Returns whether a replacement that involves this entry keeps it from waking.
    pub fn is_in_replacement(&self) -> bool {
        self.has_successor() || self.get_lineage().is_record_pending
    }

    /// Returns whether the planner closes its sessions and stops it.
    pub fn must_stop(&self) -> bool {
        self.is_suspended || self.has_successor()
    }

    /// Returns the id that it has in common with its predecessors and successors.
    pub fn get_first_id(&self) -> DatabaseId {
        (self.get_lineage().predecessor).map_or(self.id, |predecessor| predecessor.first_id)
    }

    /// A deleted database has no acceptors, so it gets `default_acceptor_count`.
    pub fn to_definition(&self, default_acceptor_count: usize) -> NewDatabase {
        NewDatabase {
            name: self.name.clone(),
            verifier: self.verifier.clone(),
            size: self.size,
            settings: self.settings,
            inherits_session_state: self.inherits_session_state,
            is_autoscaled: self.is_autoscaled,
            rebalancing: self.rebalancing,
            standby_policy: self.standby_policy,
            retention_ms: self.history.retention_ms,
            acceptor_count: match self.lifecycle {
                Lifecycle::Deleted => default_acceptor_count,
                _ => self.get_target_acceptors().len(),
            },
        }
    }
}

impl Catalog {
    /// Returns the entry of `id` if its states can be read and branched: it exists, or is a predecessor.
    pub fn get_history_source(&self, id: DatabaseId) -> Option<&Database> {
        let is_predecessor = |it: &&Database| it.is_in_grace_period() && it.has_successor();
        (self.get_database(id)).or_else(|| self.get_entry(id).filter(is_predecessor))
    }

    pub fn get_successor(&self, database: &Database) -> Option<&Database> {
        self.get_entry(database.get_lineage().successor?)
    }

    /// The retention period of the result applies to the states of `database` too.
    pub fn find_last_successor(&self, database: &Database) -> Option<&Database> {
        successors(self.get_successor(database), |it| self.get_successor(it)).last()
    }

    /// Returns the last database that had `name` and can be undeleted. It visits every entry.
    pub fn find_deleted_database(&self, name: &str) -> Option<&Database> {
        let is_match = |it: &&Database| {
            it.is_in_grace_period()
                && it.name == name
                && (it.get_lineage().successor).is_none_or(|id| self.creations.contains_key(&id))
        };
        // An import has its id from its start, and its name only from its end, which `advanced_at` bounds.
        let had_name_later = |first: &Database, second: &Database| {
            first
                .history
                .advanced_at
                .is_some_and(|it| it.0 > second.id.0)
                && first.get_lineage().successor.is_none()
                && first.history.deleted_at_us > second.history.deleted_at_us
        };
        let entries = self.iter_entries().filter(is_match);
        entries.reduce(|first, second| {
            if had_name_later(first, second) {
                first
            } else {
                second
            }
        })
    }

    pub(super) fn begin_replacement(
        &mut self,
        definition: NewDatabase,
        replaced: DatabaseId,
        source: DatabaseId,
        chooser: NodeChooser,
    ) -> Outcome {
        let mut entry = (self.get_entry(replaced))
            .filter(|it| it.lifecycle != Lifecycle::Deleted || it.is_in_grace_period())
            .ok_or(CatalogError::UnknownDatabase)?
            .clone();
        self.check_name_is_free(&entry.name, Some(replaced))?;
        if entry.is_in_replacement() {
            return Err(CatalogError::ReplacementInProgress);
        }
        if source != replaced && self.get_history_source(source).is_none() {
            return Err(CatalogError::Stale);
        }
        let database = storage::place_database(&self.nodes, chooser, self.revision, definition)?;
        entry.update_lineage(|lineage| lineage.successor = Some(database.id));
        entry.cancel_wake_request();
        self.store_database(entry);
        let creation = Creation {
            database,
            ancestor: Some(source),
            replaced: Some(replaced),
        };
        self.creations.insert(creation.database.id, creation);
        Ok(Effect::PredecessorChanged(replaced))
    }

    /// Fails unless `replaced` has no writer, and its log ends just before `first_lsn`.
    pub(super) fn check_is_fenced(&self, replaced: DatabaseId, first_lsn: Lsn) -> EditResult {
        let entry = self.get_history_source(replaced);
        match entry.ok_or(CatalogError::UnknownDatabase)?.lifecycle {
            Lifecycle::Stopped { lsn } if lsn.next() == first_lsn => Ok(()),
            Lifecycle::Deleted if first_lsn > Lsn::ZERO => Ok(()),
            _ => Err(CatalogError::Stale),
        }
    }

    /// Deletes `replaced`. Returns `branch` with everything of that entry but its log and objects.
    pub(super) fn replace_database(
        &mut self,
        replaced: DatabaseId,
        branch: Database,
        chooser: NodeChooser,
    ) -> EditResult<Database> {
        let entry = self.get_entry(replaced).ok_or(CatalogError::Stale)?;
        let end_lsn = Lsn(branch.get_last_sealed_lsn().0 - 1);
        let lineage = Lineage {
            predecessor: Some(Predecessor {
                id: replaced,
                first_id: entry.get_first_id(),
                end_lsn,
                replaced_at_us: self.time_us,
            }),
            is_record_pending: true,
            ..Lineage::default()
        };
        let mut successor = Database {
            verifier: entry.verifier.clone(),
            logins: entry.logins.clone(),
            size: entry.size,
            settings: entry.settings,
            inherits_session_state: entry.inherits_session_state,
            is_autoscaled: entry.is_autoscaled,
            rebalancing: entry.rebalancing,
            standby_policy: entry.standby_policy,
            is_suspended: entry.is_suspended,
            newest_term: entry.newest_term.next(),
            usage: self.get_usage(entry),
            lineage: Some(lineage.into()),
            ..branch
        };
        successor.history.retention_ms = entry.history.retention_ms;
        successor.usage.reported.data_size = None;
        if self.get_version() >= ClusterVersion(7) {
            let ended = entry.handoffs.iter().filter(|it| !it.is_active());
            successor.handoffs = ended.cloned().collect();
        }

        let mut editor = self.create_editor(entry.clone(), chooser);
        if !entry.is_in_grace_period() {
            editor.begin_grace_period()?;
        }
        editor.revoke_sessions(Revocation::Restore);
        let mut predecessor = editor.database;
        predecessor.update_lineage(|lineage| lineage.deleted_lsn = Some(end_lsn));
        self.store_database(predecessor);
        Ok(successor)
    }

    pub(super) fn cancel_replacement(&mut self, replaced: DatabaseId) {
        self.databases.update_entry(replaced, |database| {
            database.update_lineage(|lineage| lineage.successor = None);
        });
    }
}
