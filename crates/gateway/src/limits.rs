//! Bounds the connections of a gateway, and the memory that all its sessions hold together.
//!
//! Each session has a small allowance that is never counted, so the common path touches nothing
//! shared. Beyond it, a session draws on one pool and is refused when that is empty. The last quarter
//! of the pool serves only databases that use little, so the databases that fill the pool are the ones
//! that get refused.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};
use tenure_protocol::{DatabaseId, SqlError, SqlState};

pub(crate) const ALLOWANCE_SIZE: usize = 64 << 10;
/// A database that uses 4 MiB still has room for a message of 1 MiB.
const MAX_LIGHT_USE_SIZE: usize = 5 << 20;
/// Half of these are for connections to other nodes, and half for clients that are being refused.
const MAX_SPARE_DESCRIPTOR_COUNT: u64 = 1024;
/// See [`ConnectionSlot::check_database_share`].
const MAX_SESSIONS_PER_FREE_CONNECTION: usize = 32;

#[derive(Debug)]
pub(crate) struct Limits {
    max_connection_count: usize,
    max_refused_count: usize,
    connection_count: AtomicUsize,
    max_memory_size: usize,
    memory_size: AtomicUsize,
    databases: Mutex<FxHashMap<DatabaseId, Weak<DatabaseLimits>>>,
}

impl Limits {
    pub fn new(max_connection_count: u32, memory_limit_bytes: usize) -> Arc<Self> {
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let spare_count = (descriptor_count / 4).min(MAX_SPARE_DESCRIPTOR_COUNT);
        let max_count = (descriptor_count - spare_count).min(max_connection_count.into());
        Arc::new(Self {
            max_connection_count: max_count as usize,
            max_refused_count: spare_count as usize / 2,
            connection_count: AtomicUsize::new(0),
            // The rest is for the allowances, and for the copies that buffers of sockets hold.
            max_memory_size: memory_limit_bytes / 2,
            memory_size: AtomicUsize::new(0),
            databases: Mutex::default(),
        })
    }

    /// Returns `None` if there is no room even to tell the client that there is none.
    pub fn open_connection(self: &Arc<Self>) -> Option<ConnectionSlot> {
        let previous_count = self.connection_count.fetch_add(1, Relaxed);
        let slot = ConnectionSlot {
            limits: self.create_database_limits(),
            is_admitted: previous_count < self.max_connection_count,
            is_counted: true,
            has_database: false,
            shard_token: None,
        };
        (previous_count < self.max_connection_count + self.max_refused_count).then_some(slot)
    }

    /// Counts a connection that the gateway's previous process has admitted.
    pub fn adopt_connection(self: &Arc<Self>) -> ConnectionSlot {
        self.connection_count.fetch_add(1, Relaxed);
        ConnectionSlot {
            limits: self.create_database_limits(),
            is_admitted: true,
            is_counted: true,
            has_database: false,
            shard_token: None,
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.connection_count.load(Relaxed)
    }

    fn create_database_limits(self: &Arc<Self>) -> Arc<DatabaseLimits> {
        Arc::new(DatabaseLimits {
            gateway: Arc::clone(self),
            memory_size: AtomicUsize::new(0),
            session_count: AtomicUsize::new(0),
            turn_queue: Default::default(),
        })
    }

    fn find_database_limits(self: &Arc<Self>, database: DatabaseId) -> Arc<DatabaseLimits> {
        let mut databases = (self.databases.lock()).unwrap_or_else(PoisonError::into_inner);
        if let Some(limits) = databases.get(&database).and_then(Weak::upgrade) {
            return limits;
        }
        if databases.len() == databases.capacity() {
            databases.retain(|_, limits| limits.strong_count() > 0);
            let live_count = databases.len();
            databases.reserve(live_count);
        }
        let limits = self.create_database_limits();
        databases.insert(database, Arc::downgrade(&limits));
        limits
    }
}

/// What the sessions of one database share, on all shards.
#[derive(Debug)]
pub(crate) struct DatabaseLimits {
    gateway: Arc<Limits>,
    memory_size: AtomicUsize,
    session_count: AtomicUsize,
    turn_queue: tokio::sync::Mutex<()>,
}

impl DatabaseLimits {
    /// Lets the thread run its other tasks and poll its sockets, once for each session that waits here.
    pub async fn wait_for_turn(&self) {
        let _turn = self.turn_queue.lock().await;
        tokio::task::yield_now().await;
    }

    /// Returns an empty charge, for memory that a session keeps.
    pub fn create_charge(self: &Arc<Self>) -> MemoryCharge {
        MemoryCharge {
            limits: Arc::clone(self),
            size: 0,
        }
    }

    /// Charges for a message or a result in transit.
    pub fn charge_transfer(self: &Arc<Self>, size: usize) -> Result<MemoryCharge, SqlError> {
        let mut charge = self.create_charge();
        charge.resize(size)?;
        Ok(charge)
    }
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionSlot {
    /// The connection's own until it has logged in.
    pub limits: Arc<DatabaseLimits>,
    is_admitted: bool,
    is_counted: bool,
    has_database: bool,
    /// Counts the connection for its shard.
    pub shard_token: Option<Arc<()>>,
}

impl ConnectionSlot {
    /// Returns the slot of one of this connection's HTTP requests, which does not count as another connection.
    pub fn create_request_slot(&self) -> Self {
        Self {
            limits: self.limits.clone(),
            is_admitted: self.is_admitted,
            is_counted: false,
            has_database: false,
            shard_token: None,
        }
    }

    pub fn assign_database(&mut self, database: DatabaseId) {
        self.limits = self.limits.gateway.find_database_limits(database);
        self.limits.session_count.fetch_add(1, Relaxed);
        self.has_database = true;
    }

    /// Keeps some connections for other databases. `max_sessions` does not count the sessions that have
    /// released their leases.
    pub fn check_database_share(&self) -> Result<(), SqlError> {
        let gateway = &self.limits.gateway;
        let free_count =
            (gateway.max_connection_count).saturating_sub(gateway.get_connection_count());
        let other_count = self.limits.session_count.load(Relaxed).saturating_sub(1);
        if other_count <= free_count * MAX_SESSIONS_PER_FREE_CONNECTION {
            return Ok(());
        }
        let message = format!(
            "the database has {other_count} of the gateway's {} connections, and the rest are reserved",
            gateway.max_connection_count
        );
        Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message))
    }

    pub fn check_admission(&self) -> Result<(), SqlError> {
        if self.is_admitted {
            return Ok(());
        }
        let max_count = self.limits.gateway.max_connection_count;
        let message = format!("the gateway has reached its limit of {max_count} connections");
        Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message))
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        if self.has_database {
            self.limits.session_count.fetch_sub(1, Relaxed);
        }
        if self.is_counted {
            self.limits.gateway.connection_count.fetch_sub(1, Relaxed);
        }
    }
}

/// Counts memory against the pool until it is dropped.
pub(crate) struct MemoryCharge {
    limits: Arc<DatabaseLimits>,
    size: usize,
}

impl MemoryCharge {
    /// Like [`Self::resize`], but the first [`ALLOWANCE_SIZE`] bytes are free.
    pub fn resize_beyond_allowance(&mut self, size: usize) -> Result<(), SqlError> {
        self.resize(size.saturating_sub(ALLOWANCE_SIZE))
    }

    pub fn shrink_to(&mut self, size: usize) {
        if size < self.size {
            self.limits.memory_size.fetch_sub(self.size - size, Relaxed);
            (self.limits.gateway.memory_size).fetch_sub(self.size - size, Relaxed);
            self.size = size;
        }
    }

    /// Returns `bytes` in a form that keeps this charge for as long as any slice of them lives.
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        struct ChargedBytes {
            bytes: Bytes,
            _charge: MemoryCharge,
        }
        impl AsRef<[u8]> for ChargedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(ChargedBytes {
            bytes,
            _charge: self,
        })
    }

    pub fn resize(&mut self, size: usize) -> Result<(), SqlError> {
        if size <= self.size {
            self.shrink_to(size);
            return Ok(());
        }
        let (gateway, growth) = (&self.limits.gateway, size - self.size);
        let database_size = self.limits.memory_size.fetch_add(growth, Relaxed) + growth;
        let limit = match database_size <= MAX_LIGHT_USE_SIZE {
            true => gateway.max_memory_size,
            false => gateway.max_memory_size / 4 * 3,
        };
        let add_growth = |used: usize| Some(used + growth).filter(|sum| *sum <= limit);
        if (gateway
            .memory_size
            .fetch_update(Relaxed, Relaxed, add_growth))
        .is_err()
        {
            self.limits.memory_size.fetch_sub(growth, Relaxed);
            let message = format!(
                "the messages, results and prepared statements of all sessions on the gateway \
                 exceed the limit of {limit} bytes"
            );
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Retry later."));
        }
        self.size = size;
        Ok(())
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_messages_of_one_database_leave_the_reserve_to_others() {
        let limits = Limits::new(1000, 256 << 20);
        let charge_message = |database| {
            let mut slot = limits.adopt_connection();
            slot.assign_database(DatabaseId(database));
            slot.limits.charge_transfer(1 << 20).ok()
        };
        let fill_pool = |database| Vec::from_iter(std::iter::from_fn(|| charge_message(database)));
        for databases in [[1, 2], [2, 1]] {
            assert_eq!(databases.map(fill_pool).map(|it| it.len()), [96, 5]);
        }
        assert!((0..1000).all(|database| charge_message(database).is_some()));
        assert!(limits.databases.lock().unwrap().len() < 100);
    }
}
