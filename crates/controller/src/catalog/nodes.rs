//! The registered nodes, with their health and load. A removed node keeps a hidden entry, so every
//! node id in a database's entry resolves.

use std::collections::BTreeMap;
use std::ops::Index;

use tenure_protocol::messages::compute_control::WriterConfig;
use tenure_protocol::messages::controller::Registration;
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::messages::usage::UsageReportId;
use tenure_protocol::{Membership, NodeId, Peer, Revision, Role, Route, SessionStatePolicy, Size};

use super::{CatalogError, Database, Effect, HealthChange, Instance, LinkFaults, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Up,
    /// Its writers are lost and it receives no new work.
    Down,
    /// Down for so long that its logs and pages move to other nodes. For a gateway this revokes the
    /// incarnation, and is final.
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeEntry {
    pub registration: Registration,
    pub incarnation: Revision,
    pub health: Health,
    /// The faulty links that count against this node.
    pub link_faults: LinkFaults,
    /// The last recorded report of each compute shard.
    pub usage_report_ids: BTreeMap<u16, UsageReportId>,
    pub is_draining: bool,
    /// An acceptor that refuses appends. It stays up, since a trim or a removal may free space.
    pub is_disk_full: bool,
    /// Overrides the policy of the databases that the drain moves.
    pub drain_policy: Option<SessionStatePolicy>,
    /// Set from the operator's removal until the node registers again.
    pub(super) is_removed: bool,
    /// The number of logs, page sets, or writers and candidates placed on the node.
    pub database_count: u32,
    /// For a compute node, `database_count` by shard.
    pub(super) shard_loads: BTreeMap<u16, u32>,
}

impl NodeEntry {
    pub fn get_id(&self) -> &NodeId {
        &self.registration.peer.id
    }

    pub fn get_peer(&self) -> Peer {
        self.registration.peer.clone()
    }

    pub fn is_up(&self) -> bool {
        self.health == Health::Up
    }

    /// Returns whether new work may be placed on the node.
    pub fn is_eligible(&self) -> bool {
        self.is_up() && !self.is_draining && !self.is_disk_full
    }

    /// Returns whether the data on the node must move elsewhere.
    pub fn needs_replacement(&self) -> bool {
        self.is_draining || self.is_disk_full || self.health == Health::Expired
    }

    /// A node without a `--failure-domain` has no zone.
    pub fn get_zone(&self) -> Option<&str> {
        self.registration.failure_domain.as_deref()
    }

    pub fn get_max_writer_count(&self) -> u32 {
        (self.registration.max_writer_count).map_or(u32::MAX, u32::from)
    }

    pub fn has_writer_capacity(&self) -> bool {
        self.database_count < self.get_max_writer_count()
    }

    pub fn get_shard_load(&self, shard: u16) -> u32 {
        self.shard_loads.get(&shard).copied().unwrap_or(0)
    }

    /// Returns the fraction of the capacity that `writer_count` writers use, with 32 fractional bits.
    pub fn compute_utilization(&self, writer_count: u32) -> u64 {
        (u64::from(writer_count) << 32) / u64::from(self.get_max_writer_count())
    }

    /// Ranks `size` first, then larger sizes from the nearest, then smaller ones.
    pub fn rank_size(&self, size: Size) -> (bool, u8) {
        let node_size = self.registration.size.unwrap_or(size);
        (node_size < size, (node_size as u8).abs_diff(size as u8))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Nodes(pub(super) BTreeMap<NodeId, NodeEntry>);

impl Index<&NodeId> for Nodes {
    type Output = NodeEntry;

    fn index(&self, id: &NodeId) -> &NodeEntry {
        &self.0[id]
    }
}

impl Nodes {
    pub fn get(&self, id: &NodeId) -> Option<&NodeEntry> {
        self.0.get(id).filter(|node| !node.is_removed)
    }

    pub fn iter(&self) -> impl Iterator<Item = &NodeEntry> {
        self.0.values().filter(|node| !node.is_removed)
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = &NodeEntry> {
        self.iter()
            .filter(move |node| node.registration.role == role)
    }

    pub fn has_restarted(&self, instance: &Instance) -> bool {
        self[&instance.location.node.id].incarnation != instance.node_incarnation
    }

    pub fn is_host_lost(&self, instance: &Instance) -> bool {
        self.has_restarted(instance) || !self[&instance.location.node.id].is_up()
    }

    pub fn is_lost(&self, instance: &Instance) -> bool {
        instance.is_marked_lost || self.is_host_lost(instance)
    }

    pub fn resolve_peers<'a>(&self, ids: impl IntoIterator<Item = &'a NodeId>) -> Vec<Peer> {
        ids.into_iter().map(|id| self[id].get_peer()).collect()
    }

    /// Returns the membership that the next term of `database`'s writer gets.
    pub fn resolve_membership(&self, database: &Database) -> Membership {
        let next_acceptors = database.next_acceptors.as_ref();
        Membership {
            members: self.resolve_peers(&database.acceptors),
            new_members: next_acceptors.map(|ids| self.resolve_peers(ids)),
        }
    }

    pub fn resolve_log_source(&self, database: &Database) -> LogSource {
        LogSource {
            database: database.id,
            acceptors: self.resolve_peers(database.iter_acceptors()),
        }
    }

    pub fn resolve_config(&self, database: &Database) -> WriterConfig {
        let uploader = database.uploader.as_ref().map(|uploader| &uploader.node);
        let mut page_servers = self.resolve_peers(&database.page_servers);
        page_servers.sort_by_key(|peer| Some(&peer.id) != uploader);
        // A page server may register again at another address.
        let incarnations = page_servers.iter().map(|peer| self[&peer.id].incarnation);
        WriterConfig {
            revision: incarnations.fold(database.config_revision, Ord::max),
            settings: database.settings,
            page_servers,
            is_autoscaled: database.is_autoscaled,
        }
    }

    /// Returns the route of `database` if its writer serves and is neither lost nor stopping.
    pub fn get_usable_route(&self, database: &Database) -> Option<Route> {
        database
            .get_assignment()
            .filter(|assignment| assignment.stop.is_none() && !self.is_lost(&assignment.writer))?
            .get_route()
    }

    pub(super) fn register(&mut self, revision: Revision, registration: Registration) -> Outcome {
        let is_compute = registration.role == Role::Compute;
        if is_compute && (registration.size.is_none() || registration.shard_count == 0) {
            return Err(CatalogError::InvalidRegistration);
        }
        let node = self
            .0
            .entry(registration.peer.id.clone())
            .or_insert_with(|| NodeEntry {
                registration: registration.clone(),
                incarnation: revision,
                health: Health::Up,
                link_faults: LinkFaults::new(),
                usage_report_ids: BTreeMap::new(),
                is_draining: false,
                is_disk_full: false,
                drain_policy: None,
                is_removed: false,
                database_count: 0,
                shard_loads: BTreeMap::new(),
            });
        if node.registration.role != registration.role {
            return Err(CatalogError::WrongRole {
                node: registration.peer.id,
                role: node.registration.role,
                restriction: "cannot change",
            });
        }
        if node.registration.nonce != registration.nonce {
            if node.incarnation > registration.replaced_incarnation {
                return Ok(Effect::NotRegistered(node.incarnation));
            }
            node.registration = registration.clone();
            node.incarnation = revision;
            node.health = Health::Up;
            node.is_removed = false;
        }
        let incarnation = node.incarnation;
        if incarnation == revision {
            self.record_store_move(&registration);
        }
        Ok(Effect::Registered(incarnation))
    }

    /// Otherwise the entry of a page server that is down would show the previous store as current.
    fn record_store_move(&mut self, registration: &Registration) {
        for node in self.0.values_mut() {
            let location = &mut node.registration.store_location;
            if location.is_some_and(|it| registration.previous_store_locations.contains(&it)) {
                *location = registration.store_location;
            }
        }
    }

    pub(super) fn set_health(&mut self, changes: Vec<HealthChange>) {
        for change in changes {
            if let Ok(node) = self.get_mut(&change.node)
                && node.incarnation == change.incarnation
                && (node.registration.role, node.health) != (Role::Gateway, Health::Expired)
            {
                node.health = change.health;
            }
        }
    }

    /// After a restore, every acceptor other than `fenced_acceptors` counts as gone.
    pub fn expire_unfenced_acceptors(&mut self, fenced_acceptors: &[NodeId]) {
        for (id, node) in &mut self.0 {
            if node.registration.role == Role::Acceptor && !node.is_removed {
                node.health = match fenced_acceptors.contains(id) {
                    true => Health::Up,
                    false => Health::Expired,
                };
            }
        }
    }

    pub(super) fn set_draining(
        &mut self,
        id: &NodeId,
        is_draining: bool,
        policy: Option<SessionStatePolicy>,
    ) -> Result<(), CatalogError> {
        let node = self.get_mut(id)?;
        if node.registration.role == Role::Controller {
            return Err(CatalogError::WrongRole {
                node: id.clone(),
                role: Role::Controller,
                restriction: "cannot be drained",
            });
        }
        (node.is_draining, node.drain_policy) = (is_draining, policy);
        Ok(())
    }

    pub(super) fn remove(&mut self, id: &NodeId) -> Result<(), CatalogError> {
        let node = self.get_mut(id)?;
        if node.is_up() {
            return Err(CatalogError::NodeUp(id.clone()));
        }
        if node.database_count > 0 {
            return Err(CatalogError::NodeInUse {
                node: id.clone(),
                role: node.registration.role,
                database_count: node.database_count,
            });
        }
        (node.health, node.is_draining, node.is_removed) = (Health::Expired, false, true);
        Ok(())
    }

    pub(super) fn get_mut(&mut self, id: &NodeId) -> Result<&mut NodeEntry, CatalogError> {
        let node = self.0.get_mut(id).filter(|node| !node.is_removed);
        node.ok_or_else(|| CatalogError::UnknownNode(id.clone()))
    }

    /// Adds `delta` to the load of each node that `database` is placed on.
    pub(super) fn add_load(&mut self, database: &Database, delta: i32) {
        let storage_nodes = database.iter_acceptors().chain(&database.page_servers);
        let writers = database
            .get_assignment()
            .into_iter()
            .flat_map(|assignment| assignment.iter_instances())
            .map(|instance| (&instance.location.node.id, Some(instance.location.shard)));
        for (id, shard) in storage_nodes.map(|id| (id, None)).chain(writers) {
            let node = self.0.get_mut(id).expect("entries are never deleted");
            node.database_count = node.database_count.saturating_add_signed(delta);
            if let Some(shard) = shard {
                let load = node.shard_loads.entry(shard).or_default();
                *load = load.saturating_add_signed(delta);
            }
        }
    }
}
