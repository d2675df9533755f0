//! Turns an empty catalog into a restored one, in a new [`Epoch`].
//!
//! A backup is older than the cluster, so nothing that orders events is copied from it: no term,
//! seal, membership, generation or incarnation. Each is issued anew, above all that the lost catalog
//! can have issued. The databases stay aside until the last command, so that nothing is started or
//! deleted on the strength of half a catalog. See `journal/decisions/control-plane/catalog-restore.md`.

use tenure_protocol::messages::controller::{ControllerRequest, Registration};
use tenure_protocol::messages::page_server::{AcceptorRecord, BorrowedObject};
use tenure_protocol::{
    CatalogId, ClusterVersion, DatabaseId, Epoch, Login, Lsn, NodeId, Revision, Role,
};

use super::editor::EditResult;
use super::placement::NodeChooser;
use super::{
    Catalog, CatalogError, Database, Effect, Health, Lifecycle, Lineage, NewDatabase, Outcome,
    Placement, Usage, storage,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreStep {
    /// Requires a catalog without databases, and discards any unfinished restoration.
    Begin {
        cluster_id: u64,
        /// `None` only in the log of version 0.1.0.
        store_id: Option<u64>,
    },
    /// Gives a node an incarnation that no process has, so that its process registers again.
    AddNode {
        registration: Registration,
        is_draining: bool,
    },
    AddDatabases(Vec<RestoredDatabase>),
    /// The addresses and disks that the object store has for an acceptor.
    SetAcceptorRecord(NodeId, AcceptorRecord),
    /// Every acceptor other than these counts as gone.
    Finish {
        fenced_acceptors: Vec<NodeId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoredDatabase {
    pub id: DatabaseId,
    pub definition: NewDatabase,
    pub log: RestoredLog,
    /// The acceptors that have the log, the most advanced first.
    pub holders: Vec<NodeId>,
    pub borrowed_objects: Vec<BorrowedObject>,
    pub is_suspended: bool,
    pub usage: Usage,
    pub logins: Vec<Login>,
    pub lineage: Lineage,
    /// `None` below cluster version 5.
    pub placement: Option<Placement>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoredLog {
    /// The object store has everything, through this LSN.
    Uploaded(Lsn),
    /// An acceptor has more, and only an election can tell how much of it is committed.
    Open,
    /// Its grace period starts over.
    MarkedDeleted,
    /// Its grace period has ended.
    Deleted,
}

impl RestoredLog {
    pub fn is_deleted(self) -> bool {
        matches!(self, Self::MarkedDeleted | Self::Deleted)
    }
}

impl Catalog {
    pub fn is_restoring(&self) -> bool {
        self.restored_databases.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.databases.is_empty() && self.creations.is_empty()
    }

    /// Returns `None` until a node has registered.
    pub fn get_id(&self) -> Option<CatalogId> {
        Some(CatalogId {
            cluster_id: self.cluster_id?,
            epoch: self.revision.get_epoch(),
        })
    }

    /// Returns whether a process has the incarnation of `id`, and it is of this epoch.
    pub fn has_registered_in_epoch(&self, id: &NodeId) -> bool {
        self.nodes.get(id).is_some_and(|node| {
            let is_added_by_restore = node.registration.nonce == node.incarnation.0;
            !is_added_by_restore && node.incarnation.get_epoch() == self.revision.get_epoch()
        })
    }

    /// Fails if this catalog may lack databases that `caller` knows, and so would deny them.
    pub fn check_caller(
        &self,
        caller: Option<CatalogId>,
        request: &ControllerRequest,
    ) -> Result<(), CatalogError> {
        let can_decide = match request {
            ControllerRequest::Register(_)
            | ControllerRequest::GetCatalogId
            | ControllerRequest::CheckObjectStore(_) => true,
            // A gateway that restarts joins any catalog, but a page server joins only its own.
            ControllerRequest::GetCredentials { .. }
                if self.nodes.iter_role(Role::PageServer).next().is_none() =>
            {
                false
            }
            _ => caller.is_none_or(|caller| {
                Some(caller.cluster_id) == self.cluster_id
                    && caller.epoch <= self.revision.get_epoch()
            }),
        };
        can_decide.then_some(()).ok_or(CatalogError::OtherCatalog)
    }

    pub(super) fn apply_restore_step(&mut self, epoch: Epoch, step: RestoreStep) -> Outcome {
        let current_epoch = self.revision.get_epoch();
        let is_current = epoch == current_epoch;
        match (step, &mut self.restored_databases) {
            (
                RestoreStep::Begin {
                    cluster_id,
                    store_id,
                },
                _,
            ) if epoch > current_epoch => {
                if !self.is_empty() {
                    return Err(CatalogError::NotEmpty);
                }
                self.revision = epoch.build_revision(self.revision.get_index());
                self.cluster_id = Some(cluster_id);
                self.store_id = store_id;
                self.restored_databases = Some(Default::default());
                for id in Vec::from_iter(self.skipped_pins.keys().copied()) {
                    self.set_skipped_pins(id, Vec::new());
                }
            }
            (
                RestoreStep::AddNode {
                    registration,
                    is_draining,
                },
                Some(_),
            ) if is_current => self.restore_node(registration, is_draining)?,
            (RestoreStep::AddDatabases(databases), Some(restored)) if is_current => {
                restored.extend(databases);
            }
            (RestoreStep::SetAcceptorRecord(id, record), Some(_)) if is_current => {
                self.restore_acceptor_record(id, record);
            }
            (RestoreStep::Finish { fenced_acceptors }, Some(_)) if is_current => {
                let mut restored = self.clone();
                restored.finish_restoration(&fenced_acceptors)?;
                *self = restored;
            }
            _ => return Err(CatalogError::Stale),
        }
        Ok(Effect::Done)
    }

    fn restore_node(&mut self, mut registration: Registration, is_draining: bool) -> EditResult {
        let id = registration.peer.id.clone();
        let node = self.nodes.get(&id);
        if node.is_none_or(|node| node.incarnation.get_epoch() < self.revision.get_epoch()) {
            // What a running process has registered is newer than the backup.
            if let Some(node) = node {
                registration = node.registration.clone();
            }
            registration.nonce = self.revision.0;
            registration.replaced_incarnation = self.revision;
            self.nodes.register(self.revision, registration)?;
        }
        match is_draining {
            true => self.nodes.set_draining(&id, true, None),
            false => Ok(()),
        }
    }

    fn finish_restoration(&mut self, fenced_acceptors: &[NodeId]) -> EditResult {
        self.nodes.expire_unfenced_acceptors(fenced_acceptors);
        self.acceptor_records.required_ids.clear();
        self.is_history_held = self.get_version() >= ClusterVersion(7);
        for restored in self.restored_databases.take().unwrap_or_default() {
            let mut database = self.build_restored_entry(restored)?;
            if database.lifecycle != Lifecycle::Deleted {
                // Only a name that was made up for a database can be taken.
                while self.ids_by_name.contains_key(database.name.as_str()) {
                    database.name.push('_');
                }
                self.ids_by_name
                    .insert(database.name.as_str().into(), database.id);
            }
            self.store_database(database);
        }
        Ok(())
    }

    /// The first election after a fence needs the vote of every member, but only a majority of the
    /// joining ones. So an acceptor that is gone, such as the member in a lost zone, joins afterwards.
    fn defer_expired_members(&self, database: &mut Database) {
        let mut voters = database.acceptors.clone();
        voters.retain(|id| self.nodes[id].health != Health::Expired);
        if voters.len() < database.acceptors.len() && voters.len() * 2 > database.acceptors.len() {
            database.next_acceptors = Some(std::mem::replace(&mut database.acceptors, voters));
        }
    }

    fn build_restored_entry(&self, restored: RestoredDatabase) -> EditResult<Database> {
        let acceptor_count = restored.definition.acceptor_count;
        let id = Revision(restored.id.0);
        let chooser = self.get_node_chooser(restored.placement.as_ref());
        let mut database = storage::place_database(&self.nodes, chooser, id, restored.definition)?;
        if let NodeChooser::LegacyRules = chooser {
            database.acceptors =
                (self.nodes).choose_restored_acceptors(restored.holders, acceptor_count);
        } else if restored.log == RestoredLog::Open {
            self.defer_expired_members(&mut database);
        }
        database.config_revision = self.revision;
        database.is_suspended = restored.is_suspended;
        database.usage = restored.usage;
        database.logins = restored.logins.into();
        database.update_lineage(|lineage| *lineage = restored.lineage);
        database.newest_term = self.revision.get_epoch().get_first_term();
        database.history.borrowed_objects = restored.borrowed_objects;
        let may_have_garbage = self.get_version() < ClusterVersion(5)
            || restored.log != RestoredLog::Uploaded(Lsn::ZERO);
        database.history.changed_at = may_have_garbage.then_some(self.revision);
        if self.get_version() >= ClusterVersion(4)
            && matches!(restored.log, RestoredLog::Uploaded(lsn) if lsn > Lsn::ZERO)
        {
            database.history.advanced_at = Some(self.revision);
        }
        let mut editor = self.create_editor(database, chooser);
        match restored.log {
            RestoredLog::Uploaded(lsn) => editor.database.lifecycle = Lifecycle::Stopped { lsn },
            RestoredLog::Open => {
                // There is no seal for the grant to carry.
                editor.database.lifecycle = Lifecycle::Deleted;
                // All writers of this revision would share one id. So each starts out lost, and a
                // failover, which has a revision of its own, replaces it.
                editor.assign_writer()?.writer.is_marked_lost = true;
            }
            RestoredLog::MarkedDeleted => editor.begin_grace_period()?,
            RestoredLog::Deleted => editor.delete_database()?,
        }
        Ok(editor.database)
    }
}
