//! A queueing model of compute threads, which the autoscaler balances through a real catalog.
//!
//! Each step divides a thread's time fairly among its writers. What a writer does not get queues,
//! up to its clients' timeout. A handoff takes one step, unless a session pins.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tenure_controller::catalog::{
    Catalog, Command, Database, DatabaseCommand, HandoffReason, Outcome, SettingsPatch,
};
use tenure_controller::planner::{
    Autoscaler, LoadReports, Placer, SAMPLE_INTERVAL, THREAD_SAMPLE_INTERVAL, ThreadReports,
};
use tenure_protocol::messages::compute_control::{ShardLoad, WriterLoad};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::thread_load::{ThreadLoad, WriterDemand};
use tenure_protocol::{DatabaseId, Lsn, NodeId, Role, Size, WriterLocation};

use crate::script::{build_create_command, build_registration, unwrap_grant};

const STEP: Duration = THREAD_SAMPLE_INTERVAL;
pub const STEPS_PER_SECOND: u32 = (SAMPLE_INTERVAL.as_millis() / STEP.as_millis()) as u32;
/// In seconds of a database's arrivals.
const CLIENT_TIMEOUT: f64 = 2.0;
const SLOW_BACKLOG: f64 = 0.05;
/// The part of a writer's time that is in SQLite.
const ENGINE_FRACTION: f64 = 0.5;

#[derive(Clone, Debug)]
pub struct Tenant {
    pub id: DatabaseId,
    /// In threads.
    pub demand: f64,
    pub session_count: u32,
    pub is_pinned: bool,
    /// Its requests wait for each other's locks, whatever the CPU.
    pub has_hot_row: bool,
    /// In seconds of a thread.
    backlog: f64,
    /// Since the last round.
    cpu_time: Duration,
}

pub struct Model {
    pub catalog: Catalog,
    pub autoscaler: Autoscaler,
    pub tenants: Vec<Tenant>,
    /// The fraction of its cores that each node gets. The default is 1.
    pub speeds: BTreeMap<NodeId, f64>,
    /// The arrivals of each step vary by up to this fraction.
    pub noise: f64,
    /// The reason of each requested handoff.
    pub requests: Vec<HandoffReason>,
    /// The sum over databases of the time in which requests waited over 50 ms.
    pub slow_time: Duration,
    pub utilizations: BTreeMap<(NodeId, u16), f64>,
    pub random: StdRng,
    pub placer: Placer,
    step_count: u32,
    moving_ids: Vec<DatabaseId>,
}

impl Tenant {
    pub fn is_slow(&self) -> bool {
        self.backlog > SLOW_BACKLOG * self.demand
    }
}

impl Model {
    pub fn new() -> Self {
        let mut model = Self {
            catalog: Catalog::default(),
            autoscaler: Autoscaler::new(Duration::from_secs(60)),
            tenants: Vec::new(),
            speeds: BTreeMap::new(),
            noise: 0.2,
            requests: Vec::new(),
            slow_time: Duration::ZERO,
            utilizations: BTreeMap::new(),
            random: StdRng::seed_from_u64(1),
            placer: Placer::default(),
            step_count: 0,
            moving_ids: Vec::new(),
        };
        for name in ["acceptor-1", "acceptor-2", "acceptor-3", "pages-1"] {
            model.add_node(name, 1, None);
        }
        model
    }

    /// Starts a database for each of `demands` on the only thread of `<size>-0`.
    pub fn create_crowded(size: Size, demands: &[f64]) -> Self {
        let mut model = Self::new();
        model.add_node(&format!("{size}-0"), 1, None);
        (demands.iter()).for_each(|demand| model.add_tenant(size, *demand));
        model
    }

    pub fn add_node(&mut self, name: &str, shard_count: u16, max_writer_count: Option<u32>) {
        let mut registration = build_registration(name, 1);
        registration.shard_count = shard_count;
        registration.max_writer_count = max_writer_count.and_then(NonZeroU32::new);
        self.apply_command(Command::Register(registration)).unwrap();
    }

    pub fn add_tenant(&mut self, size: Size, demand: f64) {
        let mut command = build_create_command(&format!("shop_{}", self.tenants.len()));
        if let Command::CreateDatabase(database) = &mut command {
            database.size = size;
        }
        self.apply_command(command).unwrap();
        self.tenants.push(Tenant {
            id: DatabaseId(self.catalog.get_revision().0),
            demand,
            session_count: 20,
            is_pinned: false,
            has_hot_row: false,
            backlog: 0.0,
            cpu_time: Duration::ZERO,
        });
        self.wake_database(self.tenants.len() - 1);
    }

    fn apply_command(&mut self, command: Command) -> Outcome {
        let reservation = self.placer.reserve_nodes(&self.catalog, &command);
        let revision = self.catalog.get_revision().next();
        (self.catalog).apply_with_placement(revision, command, reservation.get_placement())
    }

    pub fn edit_database(&mut self, id: DatabaseId, command: DatabaseCommand) -> Outcome {
        let outcome = self.apply_command(Command::Database(id, command));
        let database = self.catalog.get_database(id).unwrap();
        let cleanups = database.cleanups.to_vec();
        self.autoscaler.watch_database(database);
        if !cleanups.is_empty() {
            let command = Command::Database(id, DatabaseCommand::FinishCleanups(cleanups));
            self.apply_command(command).unwrap();
        }
        outcome
    }

    pub fn update_settings(&mut self, index: usize, patch: SettingsPatch) {
        let command = DatabaseCommand::UpdateSettings(patch);
        self.edit_database(self.tenants[index].id, command).unwrap();
    }

    pub fn wake_database(&mut self, index: usize) {
        let id = self.tenants[index].id;
        self.edit_database(id, DatabaseCommand::Wake).unwrap();
        let assignment = self.get_database(index).get_assignment().unwrap();
        let (term, phases) = (assignment.grant.term, None);
        let report = WriterRequest::ReportServing { term, phases };
        let command = DatabaseCommand::Writer(assignment.writer.location.id, report);
        self.edit_database(id, command).unwrap();
    }

    /// Returns false while a handoff prevents the stop.
    pub fn stop_database(&mut self, index: usize) -> bool {
        let (id, writer) = (self.tenants[index].id, self.get_location(index).id);
        if self.get_database(index).get_active_handoff().is_some() {
            return false;
        }
        (self.edit_database(id, DatabaseCommand::BeginStop(writer))).unwrap();
        let command = DatabaseCommand::Seal {
            stop: self
                .get_database(index)
                .get_assignment()
                .unwrap()
                .stop
                .unwrap()
                .id,
            newest_term: self.get_database(index).newest_term,
            lsn: Lsn::ZERO,
        };
        self.edit_database(id, command).unwrap();
        true
    }

    pub fn get_database(&self, index: usize) -> &Database {
        self.catalog.get_database(self.tenants[index].id).unwrap()
    }

    pub fn get_location(&self, index: usize) -> &WriterLocation {
        &self
            .get_database(index)
            .get_assignment()
            .unwrap()
            .writer
            .location
    }

    /// Returns each writer's thread, as `<node>/<shard>`.
    pub fn list_threads(&self) -> Vec<String> {
        let locations = (0..self.tenants.len()).map(|index| self.get_location(index));
        Vec::from_iter(locations.map(|it| format!("{}/{}", it.node.id, it.shard)))
    }

    /// Returns the reasons of the handoffs that the autoscaler requested.
    pub fn run_seconds(&mut self, seconds: u32) -> Vec<HandoffReason> {
        let initial_count = self.requests.len();
        (0..seconds * STEPS_PER_SECOND).for_each(|_| self.run_step());
        self.requests[initial_count..].to_vec()
    }

    pub fn run_step(&mut self) {
        self.step_count += 1;
        let (now, is_round) = (
            STEP * self.step_count,
            self.step_count.is_multiple_of(STEPS_PER_SECOND),
        );
        let nodes = self.catalog.get_nodes().iter_role(Role::Compute);
        let mut threads = BTreeMap::from_iter(nodes.flat_map(|node| {
            let shards = 0..node.registration.shard_count;
            shards.map(|shard| ((node.get_id().clone(), shard), Vec::new()))
        }));
        for (index, tenant) in self.tenants.iter().enumerate() {
            if tenant.demand + tenant.backlog > 0.0 || !tenant.cpu_time.is_zero() {
                let location = self.get_location(index);
                let writers = threads.get_mut(&(location.node.id.clone(), location.shard));
                writers.unwrap().push(index);
            }
        }
        let (mut thread_reports, mut reports) = (ThreadReports::new(), LoadReports::new());
        for (id, indexes) in threads {
            let load = self.run_thread(*self.speeds.get(&id.0).unwrap_or(&1.0), &indexes);
            (self.utilizations).insert(id.clone(), load.busy_time.div_duration_f64(STEP));
            if is_round {
                reports.insert(id.clone(), self.take_shard_load(&indexes));
            }
            thread_reports.insert(id, load);
        }
        self.finish_handoffs();
        let commands = (self.autoscaler).plan_thread_round(&self.catalog, &thread_reports, now);
        self.placer.set_demands(self.autoscaler.build_demands());
        self.apply_plan(commands);
        if is_round {
            let commands = self.autoscaler.plan_round(&self.catalog, &reports, now);
            self.apply_plan(commands);
        }
    }

    fn run_thread(&mut self, speed: f64, indexes: &[usize]) -> ThreadLoad {
        for index in indexes {
            let factor = 1.0 + self.noise * self.random.random_range(-1.0..1.0);
            self.tenants[*index].backlog +=
                self.tenants[*index].demand * factor * STEP.as_secs_f64();
        }
        let mut indexes = indexes.to_vec();
        let get_backlog = |index: &usize| self.tenants[*index].backlog;
        indexes.sort_by(|left, right| get_backlog(left).total_cmp(&get_backlog(right)));
        let mut load = ThreadLoad {
            interval: STEP,
            host_delay: Duration::from_millis(3).mul_f64(1.0 / speed - 1.0),
            ..ThreadLoad::default()
        };
        load.delay = load.host_delay;
        let mut capacity = speed * STEP.as_secs_f64();
        for (position, index) in indexes.iter().enumerate() {
            let (writer, tenant) = (self.get_location(*index).id, &mut self.tenants[*index]);
            let served = (tenant.backlog).min(capacity / (indexes.len() - position) as f64);
            capacity -= served;
            tenant.backlog = (tenant.backlog - served).min(CLIENT_TIMEOUT * tenant.demand);
            let thread_time = Duration::from_secs_f64(served / speed);
            tenant.cpu_time += thread_time.mul_f64(ENGINE_FRACTION);
            load.busy_time += thread_time;
            load.cpu_time += thread_time.mul_f64(speed);
            self.slow_time += STEP * u32::from(tenant.is_slow());
            load.writers.push(WriterDemand {
                database: tenant.id,
                writer,
                thread_time,
                offloaded_time: Duration::ZERO,
                concurrency: match tenant.is_slow() || tenant.has_hot_row {
                    true => tenant.session_count,
                    false => 1,
                },
                is_pinned: tenant.is_pinned,
            });
        }
        let is_busy = load.busy_time >= STEP.mul_f64(0.8);
        let min_time = if is_busy {
            Duration::from_nanos(1)
        } else {
            STEP / 100
        };
        (load.writers).retain(|it| it.thread_time >= min_time);
        load
    }

    fn take_shard_load(&mut self, indexes: &[usize]) -> ShardLoad {
        let writers = indexes.iter().map(|index| WriterLoad {
            database: self.tenants[*index].id,
            writer: self.get_location(*index).id,
            cpu_time: std::mem::take(&mut self.tenants[*index].cpu_time),
            ..WriterLoad::default()
        });
        ShardLoad {
            interval: SAMPLE_INTERVAL,
            writers: writers.collect(),
        }
    }

    fn apply_plan(&mut self, commands: Vec<(DatabaseId, DatabaseCommand)>) {
        for (id, command) in commands {
            if let DatabaseCommand::RequestHandoff(request) = &command {
                self.requests.extend(request.reason);
                self.moving_ids.push(id);
            }
            self.edit_database(id, command).unwrap();
        }
    }

    fn finish_handoffs(&mut self) {
        for id in std::mem::take(&mut self.moving_ids) {
            let assignment = self.catalog.get_database(id).unwrap().get_assignment();
            let Some((assignment, candidate)) =
                assignment.and_then(|it| Some((it, it.candidate.as_ref()?.instance.location.id)))
            else {
                continue;
            };
            let index = self.tenants.binary_search_by_key(&id, |it| it.id).unwrap();
            if self.tenants[index].is_pinned {
                self.moving_ids.push(id);
                continue;
            }
            let request = WriterRequest::IssueHandoffTerm {
                held_term: assignment.grant.term,
                candidate,
            };
            let command = DatabaseCommand::Writer(assignment.writer.location.id, request);
            let (term, phases) = (unwrap_grant(self.edit_database(id, command)).term, None);
            let report = WriterRequest::ReportServing { term, phases };
            (self.edit_database(id, DatabaseCommand::Writer(candidate, report))).unwrap();
        }
    }
}
