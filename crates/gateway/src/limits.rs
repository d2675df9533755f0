//! Bounds the connections of a gateway, and the memory that all its sessions hold together.
//!
//! Each session has a small allowance that is never counted, so the common path touches nothing
//! shared. Beyond it, a session draws on one pool and is refused when that is empty. The last quarter
//! of the pool serves only small messages and results in transit, so the sessions that fill the pool
//! are the ones that get refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use rustix::process::{Resource, getrlimit};
use tenure_protocol::{SqlError, SqlState};

pub(crate) const ALLOWANCE_SIZE: usize = 64 << 10;
const MAX_SMALL_SIZE: usize = 1 << 20;
/// Half of these are for connections to other nodes, and half for clients that are being refused.
const MAX_SPARE_DESCRIPTOR_COUNT: u64 = 1024;

#[derive(Debug)]
pub(crate) struct Limits {
    max_connection_count: usize,
    max_refused_count: usize,
    connection_count: AtomicUsize,
    max_memory_size: usize,
    memory_size: AtomicUsize,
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
        })
    }

    /// Returns `None` if there is no room even to tell the client that there is none.
    pub fn open_connection(self: &Arc<Self>) -> Option<ConnectionSlot> {
        let previous_count = self.connection_count.fetch_add(1, Relaxed);
        let slot = ConnectionSlot {
            limits: Arc::clone(self),
            is_admitted: previous_count < self.max_connection_count,
        };
        (previous_count < self.max_connection_count + self.max_refused_count).then_some(slot)
    }

    /// Counts a connection that the gateway's previous process has admitted.
    pub fn adopt_connection(self: &Arc<Self>) -> ConnectionSlot {
        self.connection_count.fetch_add(1, Relaxed);
        ConnectionSlot {
            limits: Arc::clone(self),
            is_admitted: true,
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.connection_count.load(Relaxed)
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
        charge.resize_for_transfer(size)?;
        Ok(charge)
    }
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionSlot {
    pub limits: Arc<Limits>,
    is_admitted: bool,
}

impl ConnectionSlot {
    pub fn check_admission(&self) -> Result<(), SqlError> {
        if self.is_admitted {
            return Ok(());
        }
        let max_count = self.limits.max_connection_count;
        let message = format!("the gateway has reached its limit of {max_count} connections");
        Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message))
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.limits.connection_count.fetch_sub(1, Relaxed);
    }
}

/// Counts memory against the pool until it is dropped.
pub(crate) struct MemoryCharge {
    limits: Arc<Limits>,
    size: usize,
}

impl MemoryCharge {
    pub fn resize(&mut self, size: usize) -> Result<(), SqlError> {
        self.resize_within(size, false)
    }

    /// Like [`Self::resize`], for a message or a result in transit.
    pub fn resize_for_transfer(&mut self, size: usize) -> Result<(), SqlError> {
        self.resize_within(size, size <= MAX_SMALL_SIZE)
    }

    /// Like [`Self::resize`], but the first [`ALLOWANCE_SIZE`] bytes are free.
    pub fn resize_beyond_allowance(&mut self, size: usize) -> Result<(), SqlError> {
        self.resize(size.saturating_sub(ALLOWANCE_SIZE))
    }

    pub fn shrink_to(&mut self, size: usize) {
        if size < self.size {
            self.limits.memory_size.fetch_sub(self.size - size, Relaxed);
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

    fn resize_within(&mut self, size: usize, can_use_reserve: bool) -> Result<(), SqlError> {
        if size <= self.size {
            self.shrink_to(size);
            return Ok(());
        }
        let max_size = self.limits.max_memory_size;
        let limit = if can_use_reserve {
            max_size
        } else {
            max_size / 4 * 3
        };
        let add_growth = |used: usize| Some(used + size - self.size).filter(|sum| *sum <= limit);
        if (self
            .limits
            .memory_size
            .fetch_update(Relaxed, Relaxed, add_growth))
        .is_err()
        {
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
