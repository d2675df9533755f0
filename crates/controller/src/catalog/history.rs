//! Branches and imports in progress, and the pins that keep an ancestor's objects for its branches.
//!
//! A database that does not start empty is a [`Creation`] until its first index is durable. It has
//! an id, but no name and no log, and one command makes it a sealed database or a deleted one.
//!
//! A branch pins the objects that its first index refers to. Until those are known, the pending
//! creation pins everything that its ancestor owns or borrows. See `journal/decisions/storage/page-branches.md`.

use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::messages::page_server::{BorrowedObject, CollectionReport, Pins};
use tenure_protocol::{ClusterVersion, DatabaseId, Lsn, Revision, Role};

use super::editor::EditResult;
use super::placement::NodeChooser;
use super::{
    Catalog, CatalogError, Cleanup, Database, Effect, Lifecycle, NewDatabase, Nodes, Outcome,
    storage,
};

/// The number of branches that refer to each object, by its owner and nonce. No entry is empty.
pub(super) type PinCounts = BTreeMap<DatabaseId, BTreeMap<u64, u32>>;

/// The borrowed objects of each branch that a restore has skipped. No entry is empty.
pub(super) type SkippedPins = BTreeMap<DatabaseId, Vec<BorrowedObject>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub retention_ms: u64,
    /// The ancestors' objects that the database may still refer to.
    pub borrowed_objects: Vec<BorrowedObject>,
    /// The last revision that may have made garbage, until a complete collection has followed it.
    pub changed_at: Option<Revision>,
    /// The revision from which the object store has the last sealed LSN: that of the seal, branch,
    /// import or restore, or of the raise to cluster version 4.
    pub advanced_at: Option<Revision>,
    /// The Unix time of the deletion, until its grace period ends.
    pub deleted_at_us: Option<u64>,
}

impl History {
    pub(super) fn new(retention_ms: u64) -> Self {
        Self {
            retention_ms,
            borrowed_objects: Vec::new(),
            changed_at: None,
            advanced_at: None,
            deleted_at_us: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Creation {
    pub database: Database,
    /// `None` for an import.
    pub ancestor: Option<DatabaseId>,
    /// The database whose name it takes, in a restore in place or an undeletion.
    pub replaced: Option<DatabaseId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryCommand {
    /// The first index is durable and ends at `lsn`.
    FinishCreation {
        verifier: ScramVerifier,
        lsn: Lsn,
        borrowed_objects: Vec<BorrowedObject>,
    },
    AbandonCreation,
    /// `changed_at` is the history's as of the start of the collection.
    FinishCollection {
        changed_at: Option<Revision>,
        report: CollectionReport,
    },
}

impl Database {
    /// A deleted database keeps its entry until its data is removed, which pins can postpone.
    pub(super) fn is_needed(&self, pin_counts: &PinCounts) -> bool {
        self.lifecycle != Lifecycle::Deleted
            || self.is_in_grace_period()
            || !self.cleanups.is_empty()
            || pin_counts.contains_key(&self.id)
    }

    /// Every page server gets the call, since any may be a former uploader that is paused in a write.
    /// The first to answer frees the space, and each removes what it wrote itself.
    pub(super) fn schedule_layer_deletion(&mut self, nodes: &Nodes, revision: Revision) {
        (self.cleanups).retain(|cleanup| !matches!(cleanup, Cleanup::DeleteLayers { .. }));
        let page_servers = nodes.iter_role(Role::PageServer);
        (self.cleanups).extend(page_servers.map(|node| Cleanup::DeleteLayers {
            page_server: node.get_id().clone(),
            revision,
        }));
    }

    /// Returns whether a garbage collection may find anything, now or as the history expires.
    pub fn needs_collection(&self) -> bool {
        match self.lifecycle {
            Lifecycle::Awake(_) => true,
            Lifecycle::Stopped { .. } => self.history.changed_at.is_some(),
            Lifecycle::Deleted => false,
        }
    }
}

impl Catalog {
    pub fn get_creation(&self, id: DatabaseId) -> Option<&Creation> {
        self.creations.get(&id)
    }

    pub fn iter_creations(&self) -> impl Iterator<Item = &Creation> {
        self.creations.values()
    }

    pub fn get_pins(&self, id: DatabaseId) -> Pins {
        let counts = self.pin_counts.get(&id).into_iter();
        Pins {
            is_branch_pending: self.is_branch_pending(id),
            nonces: counts.flat_map(BTreeMap::keys).copied().collect(),
        }
    }

    /// Returns whether no state expires and no deleted database loses its objects. That lasts from a
    /// restore of the catalog until the operator ends it, because the restored catalog may have an
    /// outdated retention period, or lack a branch of which the store has no object.
    pub fn is_history_held(&self) -> bool {
        self.is_history_held
    }

    /// Returns whether a branch of `id` may use objects that have no pin.
    pub fn is_branch_pending(&self, id: DatabaseId) -> bool {
        self.is_history_held
            || self
                .iter_creations()
                .any(|creation| creation.ancestor == Some(id))
    }

    pub(super) fn begin_creation(
        &mut self,
        new_database: NewDatabase,
        ancestor: Option<DatabaseId>,
        chooser: NodeChooser,
    ) -> Outcome {
        self.check_name_is_free(&new_database.name, None)?;
        self.check_ancestor(ancestor)?;
        let database = storage::place_database(&self.nodes, chooser, self.revision, new_database)?;
        self.creations.insert(
            database.id,
            Creation {
                database,
                ancestor,
                replaced: None,
            },
        );
        Ok(Effect::Done)
    }

    pub(super) fn check_name_is_free(
        &self,
        name: &str,
        replaced: Option<DatabaseId>,
    ) -> EditResult {
        match self.ids_by_name.get(name) {
            Some(&id) if Some(id) != replaced => Err(CatalogError::DatabaseExists(name.to_owned())),
            _ => Ok(()),
        }
    }

    /// A deletion ignores pending branches, so a branch must not outlive its ancestor unfinished.
    fn check_ancestor(&self, ancestor: Option<DatabaseId>) -> EditResult {
        if ancestor.is_some_and(|id| self.get_history_source(id).is_none()) {
            return Err(CatalogError::UnknownDatabase);
        }
        Ok(())
    }

    pub(super) fn apply_history_command(
        &mut self,
        id: DatabaseId,
        command: HistoryCommand,
        chooser: NodeChooser,
    ) -> Outcome {
        let replaced = self.get_creation(id).and_then(|creation| creation.replaced);
        let database = match command {
            HistoryCommand::FinishCreation {
                verifier,
                lsn,
                borrowed_objects,
            } => {
                let creation = self.get_creation(id).ok_or(CatalogError::Stale)?;
                self.check_name_is_free(&creation.database.name, replaced)?;
                self.check_ancestor(creation.ancestor)?;
                replaced.map_or(Ok(()), |replaced| self.check_is_fenced(replaced, lsn))?;
                // From version 5 on, the creation outlasts an outdated placement.
                let mut database = match self.get_version() >= ClusterVersion(5) {
                    true => creation.database.clone(),
                    false => self.take_creation(id)?,
                };
                // A drain ignores creations. No acceptor has this log yet, so nothing must move.
                if self.get_version() >= ClusterVersion(4) {
                    database.acceptors = chooser.choose_first_acceptors(&self.nodes, &database)?;
                    database.history.advanced_at = (lsn > Lsn::ZERO).then_some(self.revision);
                }
                database.verifier = verifier;
                // Term 0 belongs to the empty log that an acceptor assumes for an unknown database.
                database.newest_term = database.newest_term.next();
                database.lifecycle = Lifecycle::Stopped { lsn };
                database.history.borrowed_objects = borrowed_objects;
                if let Some(replaced) = replaced {
                    database = self.replace_database(replaced, database, chooser)?;
                }
                self.creations.remove(&id);
                self.ids_by_name.insert(database.name.as_str().into(), id);
                database
            }
            HistoryCommand::AbandonCreation => {
                let mut database = self.take_creation(id)?;
                // No acceptor has heard of it.
                database.acceptors.clear();
                replaced.inspect(|replaced| self.cancel_replacement(*replaced));
                let mut editor = self.create_editor(database, chooser);
                editor.delete_database()?;
                editor.database
            }
            HistoryCommand::FinishCollection { changed_at, report } => {
                let database = self.get_database(id).ok_or(CatalogError::UnknownDatabase)?;
                let mut database = database.clone();
                let history = &mut database.history;
                if !self.is_branch_pending(id) {
                    let is_borrowed = |object: &_| report.borrowed_objects.contains(object);
                    history.borrowed_objects.retain(is_borrowed);
                    if report.is_complete && history.changed_at == changed_at {
                        history.changed_at = None;
                    }
                }
                database
            }
        };
        let effect = replaced.map_or(Effect::Done, Effect::PredecessorChanged);
        Ok(self.store_database(database).unwrap_or(effect))
    }

    fn take_creation(&mut self, id: DatabaseId) -> Result<Database, CatalogError> {
        let creation = self.creations.remove(&id).ok_or(CatalogError::Stale)?;
        Ok(creation.database)
    }

    pub fn get_skipped_pins(&self) -> &SkippedPins {
        &self.skipped_pins
    }

    pub(super) fn set_skipped_pins(
        &mut self,
        id: DatabaseId,
        objects: Vec<BorrowedObject>,
    ) -> Effect {
        let previous = self.skipped_pins.remove(&id).unwrap_or_default();
        let effect = self.replace_pins(&previous, &objects);
        if !objects.is_empty() {
            self.skipped_pins.insert(id, objects);
        }
        effect.unwrap_or(Effect::Done)
    }

    /// Counts the pins of `database` in place of those of its stored entry.
    pub(super) fn update_pins(&mut self, database: &Database) -> Option<Effect> {
        let stored = self.databases.get(&database.id);
        let previous = stored.map_or_else(Vec::new, |it| it.history.borrowed_objects.clone());
        self.replace_pins(&previous, &database.history.borrowed_objects)
    }

    fn replace_pins(
        &mut self,
        previous: &[BorrowedObject],
        current: &[BorrowedObject],
    ) -> Option<Effect> {
        for object in current {
            let counts = self.pin_counts.entry(object.owner).or_default();
            *counts.entry(object.nonce).or_default() += 1;
        }
        let mut owners = BTreeSet::new();
        for object in previous {
            let counts = self.pin_counts.entry(object.owner).or_default();
            match counts.remove(&object.nonce) {
                Some(count @ 2..) => _ = counts.insert(object.nonce, count - 1),
                _ => _ = owners.insert(object.owner),
            }
            if counts.is_empty() {
                self.pin_counts.remove(&object.owner);
            }
        }
        owners.iter().for_each(|id| self.record_unpinning(*id));
        (!owners.is_empty()).then(|| Effect::PinsReleased(Vec::from_iter(owners)))
    }

    /// Arranges for the deletion of the objects of `id` that were kept only for their pins.
    fn record_unpinning(&mut self, id: DatabaseId) {
        self.databases.update_entry(id, |owner| {
            owner.history.changed_at = Some(self.revision);
            if owner.lifecycle == Lifecycle::Deleted && !owner.is_in_grace_period() {
                owner.schedule_layer_deletion(&self.nodes, self.revision);
            }
        });
    }
}
