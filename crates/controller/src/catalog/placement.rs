//! The nodes that the leader has chosen for a command.
//!
//! The catalog has no opinion on a choice, so the rules can change without a new cluster version. It
//! only refuses a placement whose premises another command has changed since the leader read them.

use tenure_protocol::{ClusterVersion, NodeId, Revision, Role, WriterId, WriterLocation};

use super::editor::EditResult;
use super::{Catalog, CatalogError, Database, Handoff, Instance, NodeEntry, Nodes};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// The revision of the catalog that the choice is based on.
    pub revision: Revision,
    /// The database's writer at `revision`.
    pub previous_writer: Option<WriterId>,
    /// For a new writer or candidate. `None` if no compute node qualifies.
    pub shard: Option<ComputeShard>,
    /// `None` changes neither the acceptors nor a membership change in progress.
    pub acceptors: Option<ReplicaChange>,
    pub page_servers: Option<ReplicaChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ComputeShard {
    pub node: NodeId,
    pub shard: u16,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaChange {
    /// Empty for a new database.
    pub previous: Vec<NodeId>,
    pub next: Vec<NodeId>,
}

impl Placement {
    pub(super) fn is_outdated(&self, nodes: &Nodes) -> bool {
        let has_registered = |node: &NodeEntry| node.incarnation > self.revision;
        let is_shard_lost = self.shard.as_ref().is_some_and(|shard| {
            (nodes.get(&shard.node)).is_none_or(|node| !node.is_up() || has_registered(node))
        });
        let has_removed_node = |change: &ReplicaChange| {
            let mut added = change
                .next
                .iter()
                .filter(|id| !change.previous.contains(id));
            added.any(|id| nodes.get(id).is_none())
        };
        is_shard_lost
            || (self.acceptors.iter().chain(&self.page_servers)).any(has_removed_node)
            // Only a registration adds a zone, or moves an acceptor to another.
            || (self.acceptors.is_some() && nodes.iter_role(Role::Acceptor).any(has_registered))
    }
}

impl ComputeShard {
    /// A node may have restarted with fewer shards.
    pub fn is_on_node(&self, node: &NodeEntry) -> bool {
        *node.get_id() == self.node && self.shard < node.registration.shard_count
    }

    pub(super) fn build_instance(&self, nodes: &Nodes, id: WriterId) -> Instance {
        let node = &nodes[&self.node];
        Instance {
            location: WriterLocation {
                id,
                node: node.get_peer(),
                shard: self.shard,
            },
            node_incarnation: node.incarnation,
            is_marked_lost: false,
        }
    }
}

impl Catalog {
    pub fn requires_placements(&self) -> bool {
        self.get_version() >= ClusterVersion(5)
    }

    pub(super) fn get_node_chooser<'a>(&self, placement: Option<&'a Placement>) -> NodeChooser<'a> {
        match self.requires_placements() {
            true => NodeChooser::Leader(placement),
            false => NodeChooser::LegacyRules,
        }
    }
}

/// Where the command that is being applied gets its nodes from.
#[derive(Clone, Copy)]
pub(super) enum NodeChooser<'a> {
    LegacyRules,
    /// `None` if the command needed no node in the state that the leader saw.
    Leader(Option<&'a Placement>),
}

fn require_choice<T>(choice: Option<T>) -> EditResult<T> {
    choice.ok_or(CatalogError::PlacementOutdated)
}

impl NodeChooser<'_> {
    pub fn choose_writer(
        self,
        nodes: &Nodes,
        database: &Database,
    ) -> EditResult<Option<ComputeShard>> {
        let Self::Leader(placement) = self else {
            let previous_node = database
                .get_assignment()
                .map(|it| &it.writer.location.node.id);
            return Ok(
                (nodes.choose_writer_node(database, previous_node)).map(NodeEntry::choose_shard)
            );
        };
        Ok(require_choice(placement)?.shard.clone())
    }

    /// `revision` is that of the command, which may itself have requested `handoff`.
    pub fn choose_candidate(
        self,
        nodes: &Nodes,
        database: &Database,
        handoff: &Handoff,
        revision: Revision,
    ) -> EditResult<Option<ComputeShard>> {
        let assignment = database.get_assignment().ok_or(CatalogError::Stale)?;
        let writer = &assignment.writer.location;
        let Self::Leader(placement) = self else {
            let node = nodes.choose_candidate_node(database, handoff, &writer.node.id);
            return Ok(node.map(NodeEntry::choose_shard));
        };
        let is_current = |placement: &&Placement| {
            let node = placement.shard.as_ref().map(|shard| &nodes[&shard.node]);
            placement.previous_writer == Some(writer.id)
                && (database.handoffs.last())
                    .is_none_or(|last| last.id.0 <= placement.revision.0 || last.id.0 == revision.0)
                && node.is_none_or(NodeEntry::is_eligible)
        };
        Ok(require_choice(placement.filter(is_current))?.shard.clone())
    }

    /// Returns the acceptors and the page servers of a new database.
    pub fn choose_replicas(
        self,
        nodes: &Nodes,
        acceptor_count: usize,
    ) -> EditResult<(Vec<NodeId>, Vec<NodeId>)> {
        let Self::Leader(placement) = self else {
            return nodes.choose_replicas(acceptor_count);
        };
        let placement = require_choice(placement)?;
        let acceptors = require_choice(placement.acceptors.as_ref())?;
        let page_servers = require_choice(placement.page_servers.as_ref())?;
        Ok((acceptors.next.clone(), page_servers.next.clone()))
    }

    /// Returns the acceptors with which a branch or import finishes its creation.
    pub fn choose_first_acceptors(
        self,
        nodes: &Nodes,
        database: &Database,
    ) -> EditResult<Vec<NodeId>> {
        let Self::LegacyRules = self else {
            return self.choose_next_acceptors(nodes, database);
        };
        let mut acceptors = database.acceptors.clone();
        while nodes.replace_one_acceptor(&mut acceptors) {}
        Ok(acceptors)
    }

    /// Returns the acceptors that the log should move to, which may be its current ones.
    pub fn choose_next_acceptors(
        self,
        nodes: &Nodes,
        database: &Database,
    ) -> EditResult<Vec<NodeId>> {
        let Self::Leader(placement) = self else {
            return Ok(nodes.choose_next_acceptors(database));
        };
        match &require_choice(placement)?.acceptors {
            None => Ok(database.get_target_acceptors().to_vec()),
            Some(change) if change.previous == database.acceptors => Ok(change.next.clone()),
            Some(_) => Err(CatalogError::PlacementOutdated),
        }
    }

    /// Returns `None` if the page servers stay.
    pub fn choose_page_servers(
        self,
        nodes: &Nodes,
        database: &Database,
    ) -> EditResult<Option<Vec<NodeId>>> {
        let Self::Leader(placement) = self else {
            return Ok(nodes.choose_page_servers(database));
        };
        match &require_choice(placement)?.page_servers {
            None => Ok(None),
            Some(change) if change.previous == database.page_servers => {
                Ok(Some(change.next.clone()))
            }
            Some(_) => Err(CatalogError::PlacementOutdated),
        }
    }
}
