//! The connections that the sessions of one database share.
//!
//! A statement needs a second connection only while another is suspended on the first. Each one parses
//! the whole schema, so opening them freely turns a backlog into a collapse. The pool's capacity
//! therefore falls with the schema's size, and statements queue beyond it. It still grows, one
//! connection at a time, while all are held by statements that do not end. A commit never queues, since it
//! holds the write lock: it may exceed the capacity, and statements leave it that further connection.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tenure_pages::PageStore;
use tenure_protocol::statement::PragmaSet;
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::limits::Limits;
use tokio::sync::{Mutex, Notify};
use tokio::time::timeout;

use super::migration_step::MigrationState;
use super::schema::SharedRelationCache;
use super::table_scans::ScanCache;
use super::{Connection, HotStatement};

const MIN_CAPACITY: usize = 4;
const MAX_CAPACITY: usize = 256;
/// Between those bounds, the pool's connections together parse this many tables and indexes.
const MAX_SCHEMA_OBJECT_COUNT: usize = 4096;
/// If no connection is released for this long, the pool exceeds its capacity.
const STALL_TIMEOUT: Duration = Duration::from_millis(10);
const MAX_IDLE_COUNT: usize = 16;
/// Further connections stay until this many have been returned since their last use. Statements that
/// wait for pages end in bursts, and a new connection costs as much as 20 of them.
const MAX_IDLE_AGE: u64 = 4096;

/// With more statements than this in use, a rarely used connection lacks the plan of most.
const MAX_SMALL_STATEMENT_COUNT: usize = 64;

struct IdleConnection {
    connection: Box<Connection>,
    /// The pool's `return_count` when it became idle.
    returned_at: u64,
}

struct PoolUsage {
    capacity: Cell<usize>,
    slot_count: Cell<usize>,
    schema_load_count: Cell<usize>,
    changed: Notify,
}

/// Counts a connection that a request is using.
pub(super) struct PoolSlot(Rc<PoolUsage>);

/// Counts a connection that is parsing the schema.
pub(super) struct SchemaLoad(Rc<PoolUsage>);

pub struct ConnectionPool {
    store: Rc<PageStore>,
    limits: Limits,
    relations: Rc<SharedRelationCache>,
    /// The last one was used most recently, so SQLite's cache is most likely to be current in it.
    idle_connections: RefCell<Vec<IdleConnection>>,
    return_count: Cell<u64>,
    usage: Rc<PoolUsage>,
    queue: Mutex<()>,
}

impl ConnectionPool {
    pub fn new(store: Rc<PageStore>, limits: Limits) -> Self {
        Self {
            store,
            limits,
            relations: Rc::default(),
            idle_connections: RefCell::default(),
            return_count: Cell::new(0),
            usage: Rc::new(PoolUsage {
                capacity: Cell::new(MIN_CAPACITY),
                slot_count: Cell::new(0),
                schema_load_count: Cell::new(0),
                changed: Notify::new(),
            }),
            queue: Mutex::new(()),
        }
    }

    /// Opens a connection that does not count against the capacity.
    pub fn open_connection(&self) -> Result<Box<Connection>, SqlError> {
        Connection::open(self.store.clone(), self.relations.clone(), self.limits).map(Box::new)
    }

    /// Returns `None` if the caller must use [`Self::wait_for_connection`].
    pub fn try_take_connection(
        &self,
        pragmas: PragmaSet,
        schema_lsn: Lsn,
    ) -> Result<Option<Box<Connection>>, SqlError> {
        let is_full = self.usage.slot_count.get() >= self.usage.capacity.get();
        match is_full && self.get_idle_connection_count() <= 1 {
            true => Ok(None),
            false => self.take_connection(pragmas, schema_lsn).map(Some),
        }
    }

    /// Ignores the capacity, for a commit or for work that never waits.
    pub fn take_connection(
        &self,
        pragmas: PragmaSet,
        schema_lsn: Lsn,
    ) -> Result<Box<Connection>, SqlError> {
        let mut connections = self.idle_connections.borrow_mut();
        let has_pragmas = |idle: &IdleConnection| idle.connection.pragmas == pragmas;
        let can_open = connections.len() + self.usage.slot_count.get() < self.usage.capacity.get();
        // Other PRAGMAs or another schema discard a connection's plans. A snapshot from before a schema
        // change gets a connection of its own, so that the others stay at the new schema.
        let has_many_statements = self.has_many_statements();
        let find_warmest = |is_suitable: &dyn Fn(Option<Lsn>) -> bool| {
            let mut suitable = connections
                .iter()
                .enumerate()
                .filter(|(_, idle)| has_pragmas(idle) && is_suitable(idle.connection.schema_lsn));
            let (index, _) = match has_many_statements {
                true => suitable.max_by_key(|(_, idle)| idle.connection.plans.count_statements()),
                false => suitable.next_back(),
            }?;
            Some(index)
        };
        let index = find_warmest(&|lsn| lsn == Some(schema_lsn))
            .or_else(|| find_warmest(&|lsn| lsn < Some(schema_lsn)))
            .or((!can_open && !connections.is_empty()).then_some(0));
        Ok(self.assign_slot(match index {
            Some(index) => connections.remove(index).connection,
            None => self.open_connection()?,
        }))
    }

    pub async fn wait_for_connection(
        &self,
        pragmas: PragmaSet,
        schema_lsn: Lsn,
    ) -> Result<Box<Connection>, SqlError> {
        let _first_in_queue = self.queue.lock().await;
        let mut is_stalled = false;
        loop {
            if let Some(connection) = self.try_take_connection(pragmas, schema_lsn)? {
                return Ok(connection);
            } else if is_stalled && self.usage.schema_load_count.get() == 0 {
                return Ok(self.assign_slot(self.open_connection()?));
            }
            is_stalled = (timeout(STALL_TIMEOUT, self.usage.changed.notified()).await).is_err();
        }
    }

    fn assign_slot(&self, mut connection: Box<Connection>) -> Box<Connection> {
        self.usage.slot_count.update(|count| count + 1);
        connection.pool_slot = Some(PoolSlot(self.usage.clone()));
        connection
    }

    /// `connection` must have no transaction, snapshot or running statement.
    pub fn return_connection(&self, mut connection: Box<Connection>, has_spare_memory: bool) {
        connection.release_pool_slot();
        // A temp file keeps its size after a failed write, and would count against the database.
        if !connection.is_shareable || connection.handle.get_temp_version().is_some() {
            return;
        }
        let mut connections = self.idle_connections.borrow_mut();
        let max_idle_count = MAX_IDLE_COUNT.min(self.usage.capacity.get());
        let excess_count = (connections.len() + 1).saturating_sub(max_idle_count);
        let now = self.return_count.replace(self.return_count.get() + 1);
        let is_expired =
            |idle: &&IdleConnection| !has_spare_memory || now - idle.returned_at > MAX_IDLE_AGE;
        let oldest = connections.iter().take(excess_count.min(2));
        let expired_count = oldest.take_while(is_expired).count();
        connections.drain(..expired_count);
        connections.push(IdleConnection {
            connection,
            returned_at: now,
        });
        // One connection for each call bounds the time without a yield.
        for idle in connections.iter_mut() {
            if idle.connection.evict_excess_plans(has_spare_memory) {
                break;
            }
        }
    }

    /// Returns whether spreading requests over connections would compile many statements again.
    pub fn has_many_statements(&self) -> bool {
        self.relations.get_newest_cache().is_some_and(|cache| {
            cache.translations.borrow().count_statements() > MAX_SMALL_STATEMENT_COUNT
        })
    }

    pub fn get_migration_state(&self) -> &MigrationState {
        &self.relations.migrations
    }

    pub fn get_scan_cache(&self) -> &ScanCache {
        &self.relations.scans
    }

    pub fn count_connections(&self) -> usize {
        self.get_idle_connection_count() + self.usage.slot_count.get()
    }

    pub fn get_idle_connection_count(&self) -> usize {
        self.idle_connections.borrow().len()
    }

    /// Visits the warmest connection's statements in their order of use. If it lacks more than a few,
    /// those of all connections follow.
    pub fn visit_hot_statements(&self, mut visit: impl FnMut(&HotStatement)) {
        let connections = self.idle_connections.borrow();
        let connections = connections.iter().map(|idle| &idle.connection);
        let mut visited_count = 0;
        if let Some(connection) = connections.max_by_key(|it| it.plans.count_statements()) {
            connection.iter_hot_statements().for_each(&mut visit);
            visited_count = connection.plans.count_statements();
        }
        if let Some(cache) = self.relations.get_newest_cache()
            && let translations = cache.translations.borrow()
            && translations.count_statements() > visited_count + visited_count / 16
        {
            translations.iter_hot_statements().for_each(visit);
        }
    }

    pub fn take_idle_connections(&self) -> Vec<Connection> {
        let connections = self.idle_connections.take().into_iter();
        connections.map(|idle| *idle.connection).collect()
    }
}

impl PoolSlot {
    pub fn start_schema_load(&self) -> SchemaLoad {
        self.0.schema_load_count.update(|count| count + 1);
        SchemaLoad(self.0.clone())
    }
}

impl Drop for PoolSlot {
    fn drop(&mut self) {
        self.0.slot_count.update(|count| count - 1);
        self.0.changed.notify_one();
    }
}

impl SchemaLoad {
    pub fn finish(self, object_count: usize) {
        let capacity = MAX_SCHEMA_OBJECT_COUNT / object_count.max(1);
        (self.0.capacity).set(capacity.clamp(MIN_CAPACITY, MAX_CAPACITY));
    }
}

impl Drop for SchemaLoad {
    fn drop(&mut self) {
        self.0.schema_load_count.update(|count| count - 1);
        self.0.changed.notify_one();
    }
}
