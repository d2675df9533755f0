//! Chooses the nodes that a command needs, before the leader proposes it.
//!
//! Each choice is the minimum of a ranking, and ties go to the lowest node id. Only the result is
//! replicated, so these rules may change in any release.

mod acceptors;
mod balancing;
mod demands;
mod failovers;
mod loads;
mod page_servers;
mod replicas;
mod writers;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tenure_protocol::{DatabaseId, Lsn, NodeId, Revision, Role};

pub(super) use self::balancing::UnderloadedNodes;
pub use self::demands::ThreadDemands;
use self::loads::{Fleet, PendingLoads};
pub(super) use self::writers::ZoneLoads;
use crate::catalog::{
    Catalog, CatalogError, Command, Database, DatabaseCommand, Handoff, HistoryCommand, Nodes,
    Outcome, Placement, RestoredDatabase, RestoredLog,
};

/// Only a change of the chosen nodes or of the database, or an acceptor's registration, costs an attempt.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// Bounds the entries that refused and abandoned wakes leave.
const MAX_WAKING_GATEWAY_COUNT: usize = 1 << 17;

/// The leader's source of placements. It counts those that are proposed but not yet applied, so that
/// each of a thousand simultaneous wakes sees the load of the others.
#[derive(Debug, Default)]
pub struct Placer {
    pending_loads: Mutex<PendingLoads>,
    /// The gateway that has last requested each wake that is yet to be placed.
    waking_gateways: Mutex<BTreeMap<DatabaseId, NodeId>>,
}

/// A placement that counts toward the load of its nodes until it is dropped.
#[derive(Debug)]
pub struct Reservation<'a> {
    placer: &'a Placer,
    choice: Result<Option<Placement>, CatalogError>,
}

impl Placer {
    pub fn set_demands(&self, demands: ThreadDemands) {
        self.pending_loads.lock().demands.update_from(demands);
    }

    /// The next wake of `id` prefers the zone of `gateway`.
    pub fn record_waking_gateway(&self, id: DatabaseId, gateway: &NodeId) {
        let mut gateways = self.waking_gateways.lock();
        if gateways.len() >= MAX_WAKING_GATEWAY_COUNT {
            gateways.clear();
        }
        gateways.insert(id, gateway.clone());
    }

    fn take_client_zone<'a>(&self, catalog: &'a Catalog, command: &Command) -> Option<&'a str> {
        let Command::Database(id, DatabaseCommand::Wake | DatabaseCommand::Seal { .. }) = command
        else {
            return None;
        };
        let gateway = self.waking_gateways.lock().remove(id)?;
        catalog.get_nodes().get(&gateway)?.get_zone()
    }

    pub fn reserve_nodes(&self, catalog: &Catalog, command: &Command) -> Reservation<'_> {
        let mut pending_loads = self.pending_loads.lock();
        let choice = place_command(
            catalog,
            &pending_loads,
            command,
            self.take_client_zone(catalog, command),
        );
        if let Ok(Some(placement)) = &choice {
            pending_loads.add_placement(placement, 1);
            if let (Command::Database(id, _), Some(chosen)) = (command, &placement.shard) {
                (pending_loads.demands).reserve_thread(&chosen.node, chosen.shard, *id);
            }
        }
        Reservation {
            placer: self,
            choice,
        }
    }
}

impl Reservation<'_> {
    /// Propose the command even if this is `None`. The catalog may have another reason to refuse it.
    pub fn get_placement(&self) -> Option<&Placement> {
        self.choice.as_ref().ok()?.as_ref()
    }

    /// Returns the command's final outcome, or `None` if it needs another reservation and proposal.
    pub fn finish_attempt(self, outcome: Outcome, attempt_count: u32) -> Option<Outcome> {
        match &self.choice {
            _ if outcome != Err(CatalogError::PlacementOutdated) => Some(outcome),
            // Until its first commit, a new leader may not have applied every registration.
            Err(error) if attempt_count > 1 => Some(Err(error.clone())),
            _ => (attempt_count >= MAX_ATTEMPT_COUNT).then_some(outcome),
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if let Some(placement) = self.get_placement() {
            self.placer
                .pending_loads
                .lock()
                .add_placement(placement, -1);
        }
    }
}

/// Places and applies `command` in one step, for a catalog that is not replicated.
pub fn apply_placed_command(
    catalog: &mut Catalog,
    revision: Revision,
    command: Command,
) -> Outcome {
    let placement = place_command(catalog, &PendingLoads::default(), &command, None)?;
    catalog.apply_with_placement(revision, command, placement.as_ref())
}

/// Returns whether `command` would change `database` if it were placed and applied now.
pub(super) fn has_effect(
    catalog: &Catalog,
    database: &Database,
    command: &DatabaseCommand,
) -> bool {
    let placement = place_edit(catalog, &PendingLoads::default(), database, command, None);
    catalog.has_effect(database.id, command, placement.as_ref())
}

/// Sets the `placement` of each of `databases`.
pub fn place_restored_databases(
    mut nodes: Nodes,
    fenced_acceptors: &[NodeId],
    mut databases: Vec<RestoredDatabase>,
) -> Result<Vec<RestoredDatabase>, CatalogError> {
    nodes.expire_unfenced_acceptors(fenced_acceptors);
    let mut pending_loads = PendingLoads::default();
    for database in &mut databases {
        let fleet = Fleet::new(&nodes, &pending_loads);
        let is_open = database.log == RestoredLog::Open;
        let placement = Placement {
            shard: is_open.then(|| fleet.choose_placeholder_writer()).flatten(),
            acceptors: Some(fleet.choose_restored_acceptors(database)?),
            page_servers: Some(fleet.choose_new_page_servers()?),
            ..Placement::default()
        };
        pending_loads.add_placement(&placement, 1);
        database.placement = Some(placement);
    }
    Ok(databases)
}

/// Returns `None` if `command` needs no node.
fn place_command(
    catalog: &Catalog,
    pending_loads: &PendingLoads,
    command: &Command,
    client_zone: Option<&str>,
) -> Result<Option<Placement>, CatalogError> {
    let fleet = Fleet::new(catalog.get_nodes(), pending_loads);
    let mut placement = Placement {
        revision: catalog.get_revision(),
        ..Placement::default()
    };
    match command {
        _ if !catalog.requires_placements() => return Ok(None),
        Command::CreateDatabase(database)
        | Command::BeginCreation { database, .. }
        | Command::BeginReplacement { database, .. } => {
            placement.acceptors = Some(fleet.choose_new_acceptors(database.acceptor_count)?);
            placement.page_servers = Some(fleet.choose_new_page_servers()?);
        }
        Command::History(id, HistoryCommand::FinishCreation { .. }) => {
            let creation = catalog.get_creation(*id);
            placement.acceptors = creation.map(|it| fleet.choose_first_acceptors(&it.database));
        }
        Command::Database(id, command) => {
            let database = catalog.get_database(*id);
            return Ok(database
                .and_then(|it| place_edit(catalog, pending_loads, it, command, client_zone)));
        }
        _ => return Ok(None),
    }
    Ok(Some(placement))
}

fn place_edit(
    catalog: &Catalog,
    pending_loads: &PendingLoads,
    database: &Database,
    command: &DatabaseCommand,
    client_zone: Option<&str>,
) -> Option<Placement> {
    let fleet = Fleet::new(catalog.get_nodes(), pending_loads);
    let assignment = database.get_assignment();
    let mut placement = Placement {
        revision: catalog.get_revision(),
        previous_writer: assignment.map(|assignment| assignment.writer.location.id),
        ..Placement::default()
    };
    match command {
        DatabaseCommand::Wake if assignment.is_some() => return None,
        DatabaseCommand::Seal { .. } if !assignment?.stop?.is_wake_requested => return None,
        DatabaseCommand::Wake | DatabaseCommand::Seal { .. } => {
            placement.shard = fleet.choose_writer(database, client_zone);
            placement.page_servers = fleet.repair_page_servers(database, true).or_else(|| {
                // With data, a cold page server delays the first row more than a round trip between zones.
                database.get_seal().filter(|seal| seal.lsn == Lsn::ZERO)?;
                let writer_node = &fleet.nodes[&placement.shard.as_ref()?.node];
                (fleet.localize_page_servers(database, writer_node))
                    .filter(|change| change.next != change.previous)
            });
        }
        DatabaseCommand::FailOver(_) | DatabaseCommand::WakeUnsealed { .. } => {
            placement.shard = fleet.choose_writer(database, None);
        }
        DatabaseCommand::RequestHandoff(request) => {
            let handoff = Handoff::from_request(request.clone(), fleet.nodes, database).ok()?;
            placement.shard = fleet.choose_candidate(database, &handoff);
        }
        DatabaseCommand::AdvanceHandoff => {
            placement.shard = fleet.choose_candidate(database, database.get_active_handoff()?);
        }
        DatabaseCommand::RepairStorage => {
            placement.acceptors = fleet.repair_acceptors(database);
            placement.page_servers = fleet.repair_page_servers(database, assignment.is_some());
        }
        DatabaseCommand::SpreadStorage => {
            let balance = |role| UnderloadedNodes::find_for_role(fleet, role).find_change(database);
            placement.acceptors =
                (fleet.spread_acceptors(database)).or_else(|| balance(Role::Acceptor));
            placement.page_servers =
                (fleet.spread_page_servers(database)).or_else(|| balance(Role::PageServer));
        }
        DatabaseCommand::LocalizePageServers => {
            let writer_node = &fleet.nodes[&assignment?.writer.location.node.id];
            placement.page_servers = fleet.localize_page_servers(database, writer_node);
        }
        _ => return None,
    }
    Some(placement)
}
