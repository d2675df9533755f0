//! Decides which databases have a standby, and on which thread.
//!
//! The catalog has only that thread, so that a new leader can fail over to it at once. Each shard
//! gets the full list of its standbys in every round, and so needs no cleanup.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_protocol::messages::standby::StandbySpec;
use tenure_protocol::{ClusterVersion, DatabaseId, NodeId, Role, WriterId};

use super::LoadReports;
use super::zones::is_same_zone;
use crate::catalog::{
    Assignment, Catalog, ComputeShard, Database, DatabaseCommand, NodeEntry, Nodes, StandbyPolicy,
};

/// Under `auto`, a database gets a standby after this many rounds in a row with this many requests a second.
const BUSY_ROUND_COUNT: u32 = 10;
const BUSY_REQUEST_RATE: f64 = 200.0;
/// It loses the standby after this many rounds in a row below this rate.
const QUIET_ROUND_COUNT: u32 = 300;
const QUIET_REQUEST_RATE: f64 = 50.0;
/// A new writer fetches a smaller cache in a few round trips.
const MIN_CACHED_BYTES: u64 = 4 << 20;
const MAX_STANDBYS_PER_THREAD: usize = 128;
/// Spreads the page servers' work after a zone's loss.
const MAX_COMMANDS_PER_ROUND: usize = 32;
/// In threads. It spreads the standbys of idle databases.
const MIN_STANDBY_DEMAND: f64 = 0.01;

#[derive(Clone, Debug, Default)]
pub struct StandbyPlanner {
    /// Has each awake database that is busy, has a standby, or should have one.
    activities: BTreeMap<DatabaseId, Activity>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Activity {
    /// As of the last round.
    writer: Option<WriterId>,
    busy_round_count: u32,
    quiet_round_count: u32,
    /// The writer's CPU time, in threads.
    demand: f64,
}

/// What a thread would have to do if all of its standbys became writers.
#[derive(Clone, Copy, Debug, Default)]
struct ThreadLoad {
    demand: f64,
    standby_count: usize,
}

type ThreadLoads = BTreeMap<ComputeShard, ThreadLoad>;

impl ThreadLoad {
    fn add_standby(&mut self, activity: &Activity) {
        self.demand += activity.demand.max(MIN_STANDBY_DEMAND);
        self.standby_count += 1;
    }
}

impl StandbyPlanner {
    pub const FIRST_VERSION: ClusterVersion = ClusterVersion(7);

    /// Call it for each awake database at the start, and whenever an entry changes.
    pub fn watch_database(&mut self, database: &Database) {
        if let Some(assignment) = database.get_assignment()
            && (assignment.standby.is_some() || database.standby_policy == StandbyPolicy::On)
        {
            self.activities.entry(database.id).or_default();
        }
    }

    /// Call it once for each [`SAMPLE_INTERVAL`](super::SAMPLE_INTERVAL). A command that is lost is planned again.
    pub fn plan_round(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
    ) -> Vec<(DatabaseId, DatabaseCommand)> {
        let mut threads = self.record_reports(catalog, reports);
        for (_, assignment, activity) in self.iter_databases(catalog) {
            if let Some(standby) = &assignment.standby {
                (threads.entry(standby.clone()).or_default()).add_standby(activity);
            }
        }
        let nodes = catalog.get_nodes();
        let plan_command = |(database, assignment, activity): (&Database, &Assignment, _)| {
            // A failover that is due needs the standby where it is.
            if assignment.serving_term.is_none() || nodes.is_lost(&assignment.writer) {
                return None;
            }
            let standby = needs_standby(database, assignment, activity)
                .then(|| choose_thread(nodes, database, assignment, &threads))
                .flatten();
            if standby == assignment.standby {
                return None;
            }
            if let Some(standby) = &standby {
                (threads.entry(standby.clone()).or_default()).add_standby(activity);
            }
            let writer = assignment.writer.location.id;
            Some((database.id, DatabaseCommand::SetStandby(writer, standby)))
        };
        let commands = self.iter_databases(catalog).filter_map(plan_command);
        commands.take(MAX_COMMANDS_PER_ROUND).collect()
    }

    /// Omits the threads without a standby.
    pub fn list_specs(&self, catalog: &Catalog) -> BTreeMap<ComputeShard, Vec<StandbySpec>> {
        let (nodes, mut specs) = (catalog.get_nodes(), BTreeMap::<_, Vec<_>>::new());
        for (database, assignment, _) in self.iter_databases(catalog) {
            if let Some(standby) = &assignment.standby
                && let Some(node) = nodes.get(&standby.node)
            {
                let is_remote = |id: &NodeId| !is_same_zone(node, &nodes[id]);
                let source = nodes.resolve_log_source(database);
                let mut page_servers = nodes.resolve_peers(&database.page_servers);
                page_servers.sort_by_key(|peer| is_remote(&peer.id));
                let local_index = source.acceptors.iter().position(|it| !is_remote(&it.id));
                specs.entry(standby.clone()).or_default().push(StandbySpec {
                    acceptor_index: local_index
                        .unwrap_or(database.id.0 as usize % source.acceptors.len()),
                    source,
                    epoch: database.id.get_term_epoch(assignment.grant.term),
                    writer: assignment.writer.location.clone(),
                    page_servers,
                });
            }
        }
        specs
    }

    fn iter_databases<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (&'a Database, &'a Assignment, &'a Activity)> {
        self.activities.iter().filter_map(|(id, activity)| {
            let database = catalog.get_database(*id)?;
            Some((database, database.get_assignment()?, activity))
        })
    }

    /// Updates the activities, and returns the demand of each thread's writers.
    fn record_reports(&mut self, catalog: &Catalog, reports: &LoadReports) -> ThreadLoads {
        let (mut threads, mut samples) = (ThreadLoads::new(), BTreeMap::new());
        for ((node, shard), report) in reports {
            let seconds = report.interval.max(Duration::from_millis(1)).as_secs_f64();
            let (node, shard) = (node.clone(), *shard);
            let thread = threads.entry(ComputeShard { node, shard }).or_default();
            for load in &report.writers {
                let demand = load.cpu_time.as_secs_f64() / seconds;
                let request_rate = load.started_request_count as f64 / seconds;
                let is_busy =
                    request_rate >= BUSY_REQUEST_RATE && load.cached_size_bytes >= MIN_CACHED_BYTES;
                thread.demand += demand;
                if is_busy {
                    self.activities.entry(load.database).or_default();
                }
                if request_rate >= QUIET_REQUEST_RATE {
                    samples.insert(load.writer, (is_busy, demand));
                }
            }
        }
        self.activities.retain(|id, activity| {
            let database = catalog.get_database(*id);
            let Some((database, assignment)) =
                database.zip(database.and_then(Database::get_assignment))
            else {
                return false;
            };
            let writer = &assignment.writer.location;
            // The writer of a failover first gets the page servers to itself.
            if activity
                .writer
                .replace(writer.id)
                .is_some_and(|previous| previous != writer.id)
                && assignment.lost_writer.is_some()
            {
                activity.busy_round_count = 0;
            }
            if reports.contains_key(&(writer.node.id.clone(), writer.shard)) {
                let sample = samples.get(&writer.id);
                let (is_busy, demand) = sample.copied().unwrap_or_default();
                activity.busy_round_count = (activity.busy_round_count + 1) * u32::from(is_busy);
                activity.quiet_round_count =
                    (activity.quiet_round_count + 1) * u32::from(sample.is_none());
                activity.demand = demand;
            }
            activity.busy_round_count > 0
                || assignment.standby.is_some()
                || database.standby_policy == StandbyPolicy::On
        });
        threads
    }
}

fn needs_standby(database: &Database, assignment: &Assignment, activity: &Activity) -> bool {
    match database.standby_policy {
        StandbyPolicy::On => true,
        StandbyPolicy::Off => false,
        StandbyPolicy::Auto if assignment.standby.is_some() => {
            activity.quiet_round_count < QUIET_ROUND_COUNT
        }
        StandbyPolicy::Auto => activity.busy_round_count >= BUSY_ROUND_COUNT,
    }
}

/// Keeps the current thread unless it is unusable, or in the writer's zone although another has room.
fn choose_thread(
    nodes: &Nodes,
    database: &Database,
    assignment: &Assignment,
    threads: &ThreadLoads,
) -> Option<ComputeShard> {
    let writer_node = &nodes[&assignment.writer.location.node.id];
    let is_usable = |node: &&NodeEntry| {
        node.is_eligible()
            && node.registration.size == Some(database.size)
            && node.get_id() != writer_node.get_id()
    };
    let current = assignment.standby.as_ref().and_then(|standby| {
        let node = nodes.get(&standby.node).filter(is_usable)?;
        (standby.is_on_node(node)).then(|| (standby, is_same_zone(node, writer_node)))
    });
    if let Some((standby, false)) = current {
        return Some(standby.clone());
    }
    let candidates = (nodes.iter_role(Role::Compute).filter(is_usable)).flat_map(|node| {
        let is_remote = |id: &NodeId| !is_same_zone(node, &nodes[id]);
        let rank = (
            is_same_zone(node, writer_node),
            !node.link_faults.is_empty(),
            database.page_servers.iter().all(is_remote),
        );
        (0..node.registration.shard_count).map(move |shard| {
            let node = node.get_id().clone();
            let thread = ComputeShard { node, shard };
            (
                rank,
                threads.get(&thread).copied().unwrap_or_default(),
                thread,
            )
        })
    });
    let best = (candidates.filter(|(_, load, _)| load.standby_count < MAX_STANDBYS_PER_THREAD))
        .min_by(|left, right| {
            (left.0.cmp(&right.0)).then(left.1.demand.total_cmp(&right.1.demand))
        });
    match (best, current) {
        (Some(((false, ..), _, thread)), _) | (Some((.., thread)), None) => Some(thread),
        (_, current) => current.map(|(standby, _)| standby.clone()),
    }
}
