//! What connections and tasks know of a writer: its state machine and its engine.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_consensus::writer::{Action, Timestamp, Writer};
use tenure_engine::{Database, EngineError};
use tenure_protocol::messages::compute_control::{WriterSpec, WriterStart};
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::statement::Request;
use tenure_protocol::{
    ClusterVersion, ConcurrencyControl, DatabaseId, Lsn, Peer, ResourceLimits, SessionId, WriterId,
};
use tokio::task::spawn_local;

use crate::scheduler::Scheduler;
use crate::wait_meter::WaitMeters;

/// The writer of a wake or failover counts as starting until it has run requests in this many turns.
const STARTING_EXECUTION_COUNT: u8 = 3;

/// A statement that needs more page fetches than this is long by itself.
const MAX_STARTING_FETCH_COUNT: u64 = 64;
/// So is one that has received more pages than this, as a scan does in a few fetches.
const MAX_STARTING_PAGE_COUNT: usize = 256;
/// A writer that has used less has run no request that is long by its computation.
const MAX_STARTING_CPU_TIME: Duration = Duration::from_millis(250);

pub struct WriterHandle {
    pub id: WriterId,
    pub database: DatabaseId,
    /// The acceptors that the state machine has asked to be connected to.
    pub acceptors: RefCell<Vec<Peer>>,
    pub waits: WaitMeters,
    database_name: String,
    machine: RefCell<Writer>,
    engine: RefCell<Engine>,
    scheduler: Rc<Scheduler>,
    is_queued: Cell<bool>,
    remaining_starting_count: Cell<u8>,
    fetch_count: Cell<u64>,
    fetched_page_count: Cell<usize>,
    /// Each page fetch in progress holds a clone.
    fetch_token: Rc<()>,
}

enum Engine {
    Unopened,
    /// The engine's storage refers back to the handle, so only closing it frees the two.
    Open(Database),
    Closed,
}

impl WriterHandle {
    pub fn new(spec: WriterSpec, scheduler: Rc<Scheduler>) -> Self {
        Self {
            id: spec.location.id,
            database: spec.database,
            database_name: spec.database_name.clone(),
            acceptors: RefCell::default(),
            waits: WaitMeters::default(),
            remaining_starting_count: Cell::new(match spec.start {
                WriterStart::Elect { .. } => STARTING_EXECUTION_COUNT,
                WriterStart::Follow { .. } => 0,
            }),
            machine: RefCell::new(Writer::new(spec)),
            engine: RefCell::new(Engine::Unopened),
            scheduler,
            is_queued: Cell::new(false),
            fetch_count: Cell::new(0),
            fetched_page_count: Cell::new(0),
            fetch_token: Rc::default(),
        }
    }

    /// Reports an event. Its actions are performed in the writer's next turn, so `report` may be
    /// called from anywhere, the engine's callbacks included.
    pub fn update<T>(&self, report: impl FnOnce(&mut Writer, Timestamp) -> T) -> T {
        self.queue_turn();
        report(&mut self.machine.borrow_mut(), self.scheduler.get_time())
    }

    pub fn fail(&self, reason: String) {
        self.update(|machine, _| machine.fail(reason));
    }

    pub fn queue_turn(&self) {
        if !self.is_queued.replace(true) {
            let is_starting = self.remaining_starting_count.get() > 0;
            self.scheduler.queue_turn(self.id, is_starting);
        }
    }

    pub fn record_execution(&self) {
        (self.remaining_starting_count).update(|count| count.saturating_sub(1));
    }

    /// The page fetch counts as in progress until the result is dropped.
    pub fn begin_fetch(&self) -> Rc<()> {
        self.fetch_count.update(|count| count + 1);
        Rc::clone(&self.fetch_token)
    }

    pub fn record_fetched_pages(&self, page_count: usize) {
        self.fetched_page_count.update(|count| count + page_count);
    }

    /// Returns whether the request of `session` probably only waits for a cold writer's first pages, or for
    /// the CPU time to open its first connection.
    pub fn is_delayed_by_start(&self, session: SessionId) -> bool {
        let is_fetching = Rc::strong_count(&self.fetch_token) > 1;
        let is_starting = |engine: Database| {
            (is_fetching || engine.get_statistics().cpu_time <= MAX_STARTING_CPU_TIME)
                && !engine.is_slow_without_misses(session)
        };
        self.fetch_count.get() <= MAX_STARTING_FETCH_COUNT
            && self.fetched_page_count.get() <= MAX_STARTING_PAGE_COUNT
            && self.get_engine().is_none_or(is_starting)
    }

    /// Ends a batch of events. The next event queues another turn.
    pub fn flush_events(&self, cluster_version: ClusterVersion) {
        self.is_queued.set(false);
        let mut machine = self.machine.borrow_mut();
        machine.set_cluster_version(cluster_version);
        machine.flush(self.scheduler.get_time());
    }

    pub fn take_safe_replies(&self) -> Vec<Action> {
        self.machine
            .borrow_mut()
            .take_safe_replies(self.scheduler.get_time())
    }

    pub fn take_appends(&self) -> Vec<Action> {
        (self.machine.borrow_mut()).take_appends(self.scheduler.get_time())
    }

    pub fn take_awaited_requests(&self) -> Vec<(SessionId, Request)> {
        let Engine::Open(engine) = &*self.engine.borrow() else {
            return Vec::new();
        };
        self.take_early_requests(|session, request| {
            request.state.transaction.is_some() && engine.is_awaited(session)
        })
    }

    pub fn take_early_requests(
        &self,
        is_selected: impl FnMut(SessionId, &Request) -> bool,
    ) -> Vec<(SessionId, Request)> {
        self.machine.borrow_mut().take_early_requests(is_selected)
    }

    pub fn poll_action(&self) -> Option<Action> {
        self.machine.borrow_mut().poll_action()
    }

    pub fn poll_execution(&self) -> Option<(SessionId, Request)> {
        self.machine.borrow_mut().poll_execution()
    }

    pub fn get_machine(&self) -> Ref<'_, Writer> {
        self.machine.borrow()
    }

    pub fn get_engine(&self) -> Option<Database> {
        match &*self.engine.borrow() {
            Engine::Open(engine) => Some(engine.clone()),
            Engine::Unopened | Engine::Closed => None,
        }
    }

    pub fn is_engine_closed(&self) -> bool {
        matches!(*self.engine.borrow(), Engine::Closed)
    }

    /// Calls `open` unless the engine has been opened or closed.
    pub fn open_engine(
        &self,
        open: impl FnOnce() -> Result<Database, EngineError>,
    ) -> Result<(), EngineError> {
        if matches!(*self.engine.borrow(), Engine::Unopened) {
            let engine = open()?;
            engine.set_name(&self.database_name);
            self.engine.replace(Engine::Open(engine));
        }
        Ok(())
    }

    pub fn close_engine(&self) {
        if let Engine::Open(engine) = self.engine.replace(Engine::Closed) {
            spawn_local(engine.close().free_gradually());
        }
    }

    pub fn update_oldest_snapshot(&self) -> Option<Lsn> {
        let engine_lsn = (self.get_engine()).map(|engine| {
            engine
                .get_oldest_snapshot_lsn()
                .unwrap_or(engine.get_head_lsn())
        });
        (self.machine.borrow_mut()).update_oldest_snapshot(engine_lsn, self.scheduler.get_time())
    }

    pub fn uses_acceptor(&self, acceptor: &Peer) -> bool {
        self.acceptors.borrow().contains(acceptor)
    }

    pub fn get_log_source(&self) -> LogSource {
        LogSource {
            database: self.database,
            acceptors: self.acceptors.borrow().clone(),
        }
    }

    pub fn get_page_servers(&self) -> Vec<Peer> {
        self.get_machine().get_config().page_servers.clone()
    }

    pub fn get_limits(&self) -> ResourceLimits {
        self.get_machine().get_config().settings.limits
    }

    pub fn get_concurrency_control(&self) -> ConcurrencyControl {
        self.get_machine().get_config().settings.concurrency_control
    }
}

/// Finds the writers that a connection's messages are for.
#[derive(Default)]
pub struct WriterDirectory {
    writers: RefCell<FxHashMap<WriterId, Rc<WriterHandle>>>,
    /// A database has several writers here while an old one awaits its removal.
    writers_by_database: RefCell<FxHashMap<DatabaseId, Vec<Rc<WriterHandle>>>>,
}

impl WriterDirectory {
    pub fn get_writer(&self, id: WriterId) -> Option<Rc<WriterHandle>> {
        self.writers.borrow().get(&id).cloned()
    }

    pub fn list_writers(&self) -> Vec<Rc<WriterHandle>> {
        self.writers.borrow().values().cloned().collect()
    }

    /// Calls `visit` with the writers of `database`. It must not add or remove a writer.
    pub fn visit_writers_of(&self, database: DatabaseId, visit: impl FnOnce(&[Rc<WriterHandle>])) {
        if let Some(writers) = self.writers_by_database.borrow().get(&database) {
            visit(writers);
        }
    }

    pub fn insert_writer(&self, writer: &Rc<WriterHandle>) {
        (self.writers.borrow_mut()).insert(writer.id, Rc::clone(writer));
        let mut writers_by_database = self.writers_by_database.borrow_mut();
        let writers = writers_by_database.entry(writer.database).or_default();
        writers.push(Rc::clone(writer));
    }

    pub fn remove_writer(&self, writer: &WriterHandle) {
        self.writers.borrow_mut().remove(&writer.id);
        let mut writers_by_database = self.writers_by_database.borrow_mut();
        if let Some(writers) = writers_by_database.get_mut(&writer.database) {
            writers.retain(|other| other.id != writer.id);
            if writers.is_empty() {
                writers_by_database.remove(&writer.database);
            }
        }
    }
}
