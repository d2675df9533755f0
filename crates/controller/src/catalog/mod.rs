//! The replicated state of the cluster: nodes, databases, and every operation in progress.
//!
//! The catalog changes only through [`Catalog::apply`], which is deterministic. A command names the
//! writer, stop or handoff that its proposer saw, and changes nothing if that is no longer current,
//! so a late or repeated command is harmless. The leader chooses the nodes that a command needs, and
//! proposes them with it as a [`Placement`].
//!
//! A command's revision supplies the incarnation, generation or id that it creates.

mod acceptor_records;
mod access;
mod clock_steps;
mod command;
mod database;
mod database_table;
mod deletion;
mod editor;
mod failover_batches;
mod handoff;
mod history;
mod legacy_placement;
mod lifecycle;
mod links;
mod logins;
mod nodes;
mod obsolescence;
mod placement;
mod restoration;
mod restore_in_place;
mod storage;
pub mod stored;
mod usage;
mod versions;
mod zone_returns;

use std::collections::BTreeMap;
use std::ops::Bound;

use imbl::{OrdMap, Vector};
use smol_str::SmolStr;
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::page_server::StoreWrite;
use tenure_protocol::messages::probe::LiveGateways;
use tenure_protocol::{
    ClusterVersion, DatabaseId, IsolationLevel, NodeId, Revision, Role, SessionStatePolicy,
    StoreOwner, WriterId,
};

pub use acceptor_records::AcceptorRecords;
pub use access::{AccessChange, decode_definition};
pub use clock_steps::{ProposalTime, Uptime};
pub use command::{
    CatalogError, Command, DatabaseCommand, Effect, HealthChange, LimitsPatch, LogEntry,
    NewDatabase, Outcome, SettingsPatch,
};
pub use database::{
    Assignment, Candidate, Cleanup, Database, Handoff, HandoffReason, HandoffRequest,
    HandoffRequester, HandoffState, Instance, Lifecycle, Rebalancing, StandbyPolicy, Stop,
    Uploader,
};
use database_table::DatabaseTable;
use editor::Editor;
pub use failover_batches::{FailoverBatch, FailoverGroup};
pub use history::{Creation, History, HistoryCommand};
pub use links::{Connectivity, LinkFault, LinkFaults};
pub(crate) use links::{grade_alternative, grade_current, grade_majority};
pub use nodes::{Health, NodeEntry, Nodes};
use placement::NodeChooser;
pub use placement::{ComputeShard, Placement, ReplicaChange};
pub use restoration::{RestoreStep, RestoredDatabase, RestoredLog};
pub use restore_in_place::Lineage;
pub use usage::{ShardUsage, Usage, UsageClock};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    revision: Revision,
    /// A new writer's id is its revision plus this number of writers that batches have created.
    writer_id_offset: u64,
    time_us: u64,
    /// The nonce of the first registration, which tells this catalog from one that started over.
    cluster_id: Option<u64>,
    default_session_state: SessionStatePolicy,
    default_isolation: IsolationLevel,
    idle_lease_timeout_ms: u32,
    /// See [`StoreOwner::store_id`]. `None` until a page server has joined.
    store_id: Option<u64>,
    /// `None` in a new catalog and in one of release 0.1.0. The next registration sets it.
    version: Option<ClusterVersion>,
    /// Starts with the first [`Command::RecordUsage`], so that replicas agree whichever part of a log
    /// of release 0.1.0 they apply again.
    usage_clock: Option<UsageClock>,
    /// The usage clock just before each forward step of the Unix time, oldest first.
    clock_steps: Vec<UsageClock>,
    /// The reading that `usage_clock` last advanced to.
    leader_uptime: Option<Uptime>,
    nodes: Nodes,
    databases: DatabaseTable,
    /// Omits deleted databases, whose entries remain until their data is removed.
    ids_by_name: OrdMap<SmolStr, DatabaseId>,
    creations: BTreeMap<DatabaseId, Creation>,
    pin_counts: history::PinCounts,
    skipped_pins: history::SkippedPins,
    acceptor_records: AcceptorRecords,
    /// The change of a password, login, suspension or setting that the object store recorded last.
    last_recorded_access: Option<AccessChange>,
    last_store_writes: BTreeMap<NodeId, StoreWrite>,
    /// See [`Self::is_history_held`].
    is_history_held: bool,
    /// Set during a restore.
    restored_databases: Option<Vector<RestoredDatabase>>,
}

impl Catalog {
    /// Applies a `command` that has no placement.
    pub fn apply(&mut self, revision: Revision, command: Command) -> Outcome {
        self.apply_with_placement(revision, command, None)
    }

    /// Applies `command` entirely or not at all. `revision` must exceed every earlier one.
    pub fn apply_with_placement(
        &mut self,
        revision: Revision,
        command: Command,
        placement: Option<&Placement>,
    ) -> Outcome {
        self.revision = revision;
        if placement.is_some_and(|placement| placement.is_outdated(&self.nodes)) {
            return Err(CatalogError::PlacementOutdated);
        }
        let chooser = self.get_node_chooser(placement);
        match command {
            Command::Register(registration) => {
                self.track_zone_returns(|catalog| catalog.register_node(registration))
            }
            Command::RemoveNode(node) => self.remove_node(&node),
            Command::SetHealth(changes) => {
                self.track_zone_returns(|catalog| catalog.nodes.set_health(changes));
                Ok(Effect::Done)
            }
            Command::SetLinkFaults(changes) => {
                self.nodes.set_link_faults(changes);
                Ok(Effect::Done)
            }
            Command::SetDiskFull { node, is_full } => {
                self.nodes.get_mut(&node)?.is_disk_full = is_full;
                Ok(Effect::Done)
            }
            Command::SetDraining {
                node,
                is_draining,
                policy,
            } => self
                .nodes
                .set_draining(&node, is_draining, policy)
                .map(|()| Effect::Done),
            Command::Restore(epoch, step) => self.apply_restore_step(epoch, step),
            Command::RequireAcceptors(ids) => {
                self.acceptor_records.required_ids.extend(ids);
                Ok(Effect::Done)
            }
            Command::SetSkippedPins {
                database,
                borrowed_objects,
            } => Ok(self.set_skipped_pins(database, borrowed_objects)),
            Command::SetDefaultSessionState(policy) => {
                self.default_session_state = policy;
                self.databases.update_matching(
                    |database| database.settings.session_state != policy,
                    |database| database.inherit_session_state(policy, revision),
                );
                Ok(Effect::Done)
            }
            Command::SetDefaultIsolation(level) => {
                self.default_isolation = level;
                self.databases.update_matching(
                    |database| database.settings.default_isolation.level != level,
                    |database| database.inherit_isolation(level, revision),
                );
                Ok(Effect::Done)
            }
            Command::SetIdleLeaseTimeout(timeout_ms) => {
                self.idle_lease_timeout_ms = timeout_ms;
                self.databases.update_matching(
                    |database| database.settings.idle_lease_timeout.timeout_ms != timeout_ms,
                    |database| database.inherit_idle_lease_timeout(timeout_ms, revision),
                );
                Ok(Effect::Done)
            }
            Command::RecordStoreWrite(node, write) => {
                self.last_store_writes.insert(node, write);
                Ok(Effect::Done)
            }
            Command::BindObjectStore(owner) => self.bind_object_store(owner),
            Command::SetBuild {
                node,
                incarnation,
                build,
            } => self.set_build(&node, incarnation, build),
            _ if self.is_restoring() => Err(CatalogError::Restoring),
            Command::SetAcceptorDisk {
                node,
                incarnation,
                disk,
            } => self.set_acceptor_disk(node, incarnation, disk),
            Command::FinishAcceptorRecord(node, revision) => {
                self.finish_acceptor_record(&node, revision)
            }
            Command::ReleaseHistory => {
                self.is_history_held = false;
                Ok(Effect::Done)
            }
            Command::RaiseVersion(version) => self.raise_version(version),
            Command::RecordUsage(reports) => {
                self.record_usage(reports);
                Ok(Effect::Done)
            }
            Command::FailOverWriters(batch) => {
                self.fail_over_writers(batch);
                Ok(Effect::Done)
            }
            Command::CreateDatabase(new_database) => self.create_database(*new_database, chooser),
            Command::Database(id, command) => {
                let (database, effect) = self.edit_copy(revision, id, command, chooser)?;
                let lineage = database.get_lineage();
                let effect = match lineage.predecessor {
                    Some(predecessor) if lineage.is_record_pending && effect == Effect::Done => {
                        Effect::PredecessorChanged(predecessor.id)
                    }
                    _ => effect,
                };
                Ok(self.store_database(database).unwrap_or(effect))
            }
            Command::BeginCreation { database, ancestor } => {
                self.begin_creation(*database, ancestor, chooser)
            }
            Command::BeginReplacement {
                database,
                replaced,
                source,
            } => self.begin_replacement(*database, replaced, source, chooser),
            Command::History(id, command) => self.apply_history_command(id, command, chooser),
        }
    }

    /// Sets the Unix time at which the next command was proposed. It labels handoffs for the
    /// operator, starts the grace period of a deletion, and advances the usage clock.
    pub fn set_time(&mut self, time_us: u64, uptime: Option<Uptime>) {
        self.time_us = time_us;
        self.advance_usage_clock(time_us, uptime);
    }

    /// Returns whether `command` would change the entry of `id` if it were applied now.
    pub fn has_effect(
        &self,
        id: DatabaseId,
        command: &DatabaseCommand,
        placement: Option<&Placement>,
    ) -> bool {
        let chooser = self.get_node_chooser(placement);
        self.edit_copy(self.revision.next(), id, command.clone(), chooser)
            .is_ok_and(|(edited, _)| self.databases.get(&id) != Some(&edited))
    }

    pub fn get_revision(&self) -> Revision {
        self.revision
    }

    pub fn get_cluster_id(&self) -> Option<u64> {
        self.cluster_id
    }

    pub fn get_default_session_state(&self) -> SessionStatePolicy {
        self.default_session_state
    }

    pub fn get_default_isolation(&self) -> IsolationLevel {
        self.default_isolation
    }

    pub fn get_idle_lease_timeout_ms(&self) -> u32 {
        self.idle_lease_timeout_ms
    }

    pub fn get_store_id(&self) -> Option<u64> {
        self.store_id
    }

    pub fn get_last_store_writes(&self) -> &BTreeMap<NodeId, StoreWrite> {
        &self.last_store_writes
    }

    pub fn get_nodes(&self) -> &Nodes {
        &self.nodes
    }

    /// Returns the entry of `id`, unless the database has been deleted.
    pub fn get_database(&self, id: DatabaseId) -> Option<&Database> {
        self.get_entry(id)
            .filter(|database| database.lifecycle != Lifecycle::Deleted)
    }

    /// Returns the entry of `id`, even if only the removal of its data remains.
    pub fn get_entry(&self, id: DatabaseId) -> Option<&Database> {
        self.databases.get(&id)
    }

    pub fn find_database(&self, name: &str) -> Option<&Database> {
        self.get_entry(*self.ids_by_name.get(name)?)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &Database> {
        self.iter_entries_after(None)
    }

    /// Iterates in id order over the [active](Database::is_active) entries, and visits no others.
    pub fn iter_active_entries(&self) -> impl Iterator<Item = &Database> {
        self.databases.iter_active()
    }

    /// Omits deleted databases.
    pub fn count_databases(&self) -> usize {
        self.ids_by_name.len()
    }

    /// Iterates in id order over the entries that follow `after`.
    pub fn iter_entries_after(&self, after: Option<DatabaseId>) -> impl Iterator<Item = &Database> {
        self.databases.iter_after(after)
    }

    /// Iterates in name order over the databases whose name follows `after` and matches. It looks
    /// up no other entry, which is most of the cost of a search.
    pub fn iter_by_name(
        &self,
        after: Option<&str>,
        is_match: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = &Database> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.ids_by_name
            .range::<_, str>((start, Bound::Unbounded))
            .filter(move |(name, _)| is_match(name))
            .filter_map(|(_, id)| self.databases.get(id))
    }

    /// Iterates in id order over the logs that follow `after` and that `acceptor` stores.
    pub fn iter_logs(
        &self,
        acceptor: &NodeId,
        after: Option<DatabaseId>,
    ) -> impl Iterator<Item = CatalogLog> {
        self.iter_entries_after(after)
            .filter(move |database| database.iter_acceptors().any(|id| id == acceptor))
            .map(|database| database.describe_log(self.revision))
    }

    pub fn is_generation_current(&self, id: DatabaseId, generation: Revision) -> bool {
        self.get_database(id)
            .and_then(|database| database.uploader.as_ref())
            .is_some_and(|uploader| uploader.generation == generation)
    }

    /// Ids increase, and a dropped writer never returns. So a true result is final, even from an
    /// outdated catalog.
    pub fn has_dropped_writer(&self, id: DatabaseId, writer: WriterId) -> bool {
        writer.0 <= self.revision.0 + self.writer_id_offset
            && !self.get_entry(id).is_some_and(|it| it.has_writer(writer))
    }

    pub fn is_gateway_revoked(&self, incarnation: Revision) -> bool {
        let mut gateways = self.nodes.iter_role(Role::Gateway);
        incarnation <= self.revision
            && !gateways.any(|it| it.incarnation == incarnation && it.health != Health::Expired)
    }

    pub fn list_live_gateways(&self) -> LiveGateways {
        let gateways = self.nodes.iter_role(Role::Gateway);
        let (incarnations, addresses) = (gateways
            .filter(|gateway| gateway.health != Health::Expired))
        .map(|gateway| (gateway.incarnation, gateway.get_peer().address.to_string()))
        .unzip();
        LiveGateways {
            revision: self.revision,
            incarnations,
            addresses,
        }
    }

    fn bind_object_store(&mut self, owner: StoreOwner) -> Outcome {
        let is_bound = self.get_id() == Some(owner.catalog)
            && *self.store_id.get_or_insert(owner.store_id) == owner.store_id;
        is_bound
            .then_some(Effect::Done)
            .ok_or(CatalogError::OtherObjectStore)
    }

    /// Also drops the cleanups that wait for the node. Should it return, it finds out by itself
    /// which logs and writers it no longer has.
    fn remove_node(&mut self, node: &NodeId) -> Outcome {
        // A restore that failed early requires acceptors that have no entry.
        if self.nodes.get(node).is_some() || !self.acceptor_records.required_ids.contains(node) {
            self.nodes.remove(node)?;
            self.record_removal(node);
        }
        self.acceptor_records.required_ids.remove(node);
        self.last_store_writes.remove(node);
        let page_servers = self.nodes.iter_role(Role::PageServer);
        let substitute = page_servers.min_by_key(|page_server| page_server.health);
        let has_cleanup = |database: &Database| {
            database
                .cleanups
                .iter()
                .any(|cleanup| cleanup.get_node() == node)
        };
        let ids = self.databases.update_matching(has_cleanup, |database| {
            database
                .cleanups
                .retain_mut(|cleanup| match (cleanup, substitute) {
                    // The node may have written objects after the others deleted the database.
                    (
                        Cleanup::DeleteLayers { page_server, .. }
                        | Cleanup::RecordAccess { page_server, .. },
                        Some(substitute),
                    ) if page_server == node => {
                        page_server.clone_from(substitute.get_id());
                        true
                    }
                    (cleanup, _) => cleanup.get_node() != node,
                });
        });
        for id in ids {
            if self
                .get_entry(id)
                .is_some_and(|database| !database.is_needed(&self.pin_counts))
            {
                self.databases.remove(&id);
            }
        }
        Ok(Effect::Done)
    }

    fn create_database(&mut self, new_database: NewDatabase, chooser: NodeChooser) -> Outcome {
        if self.ids_by_name.contains_key(new_database.name.as_str()) {
            return Err(CatalogError::DatabaseExists(new_database.name));
        }
        let database = storage::place_database(&self.nodes, chooser, self.revision, new_database)?;
        self.ids_by_name
            .insert(database.name.as_str().into(), database.id);
        self.store_database(database);
        Ok(Effect::Done)
    }

    fn edit_copy(
        &self,
        revision: Revision,
        id: DatabaseId,
        command: DatabaseCommand,
        chooser: NodeChooser,
    ) -> Result<(Database, Effect), CatalogError> {
        let database = self.get_entry(id).ok_or(CatalogError::UnknownDatabase)?;
        let mut editor = self.create_editor(database.clone(), chooser);
        editor.revision = revision;
        let effect = editor.apply_command(command)?;
        Ok((editor.database, effect))
    }

    fn create_editor<'a>(&'a self, database: Database, chooser: NodeChooser<'a>) -> Editor<'a> {
        Editor {
            version: self.get_version(),
            nodes: &self.nodes,
            chooser,
            revision: self.revision,
            writer_id_offset: self.writer_id_offset,
            time_us: self.time_us,
            database,
        }
    }

    /// Returns [`Effect::PinsReleased`] if that changed other entries too.
    fn store_database(&mut self, mut database: Database) -> Option<Effect> {
        database.inherit_session_state(self.default_session_state, self.revision);
        database.inherit_isolation(self.default_isolation, self.revision);
        database.inherit_idle_lease_timeout(self.idle_lease_timeout_ms, self.revision);
        self.update_usage(&mut database);
        self.schedule_access_record(&mut database);
        let effect = self.update_pins(&database);
        if let Some(previous) = self.databases.get(&database.id) {
            self.nodes.add_load(previous, -1);
            if database.lifecycle == Lifecycle::Deleted && previous.lifecycle != Lifecycle::Deleted
            {
                self.ids_by_name.remove(database.name.as_str());
            }
        }
        if database.is_needed(&self.pin_counts) {
            self.nodes.add_load(&database, 1);
            self.databases.insert(database);
        } else {
            self.databases.remove(&database.id);
        }
        effect
    }
}
