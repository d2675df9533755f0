//! The objects of databases, and the two caches in front of them.
//!
//! An object is immutable and its name is never reused. It is read in blocks, through pointers that
//! carry a checksum. So the caches need no invalidation, and a bad copy counts as a miss.

mod access_records;
mod backfill;
mod blocks;
mod bundles;
mod directory;
mod disk_cache;
mod envelope;
mod fence_lists;
mod inventory;
mod objects;
mod recent_writes;
mod restore_records;
#[cfg(test)]
mod tests;
mod transfer_window;
mod write_barrier;
mod write_health;
mod writer;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};
use tenure_protocol::DatabaseId;
use tokio::sync::Semaphore;

use crate::ownership::{OwnerObject, Ownership};
use crate::scheduler::Scheduler;
use crate::store_client::StoreClient;
use crate::{Config, Error};
use blocks::REQUEST_COST_SIZE;
pub use blocks::StoreAccess;
pub use bundles::{BundleEntry, BundleId, LogRange};
use disk_cache::DiskCache;
use fence_lists::FenceLists;
pub use objects::{ObjectId, PartId};
use recent_writes::RecentWrites;
use transfer_window::{LOAD_LIMITS, TransferWindow, UPLOAD_LIMITS};
use write_barrier::WriteBarrier;
use write_health::WriteHealth;
pub use writer::{ObjectWriter, PART_SIZE};

/// The memory that the block cache spends on an entry beyond its contents.
const CACHE_ENTRY_OVERHEAD: u64 = 128;
const TYPICAL_BLOCK_SIZE: u64 = 8 << 10;
/// The limit on the bytes that clients' reads have requested from a remote store. Half is for one database.
const MAX_REQUESTED_SIZE: u64 = 128 << 20;
/// Each read of a directory store takes a thread.
const MAX_FILE_READ_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockPointer {
    /// The index of the part in the high 32 bits, and the offset within it in the low ones.
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

impl BlockPointer {
    /// Assumes that the earlier parts of its object are full.
    pub fn estimate_end_offset(self) -> u64 {
        (self.offset >> 32) * writer::PART_SIZE as u64
            + u64::from(self.offset as u32)
            + u64::from(self.length)
    }

    fn new(part_index: u32, offset: u32, block: &[u8]) -> Self {
        Self {
            offset: u64::from(part_index) << 32 | u64::from(offset),
            length: block.len() as u32,
            checksum: crc32fast::hash(block),
        }
    }

    /// Lists the parts of `object` through this block, each with an upper bound on its size.
    pub fn iter_parts_through(self, object: ObjectId) -> impl Iterator<Item = (PartId, u64)> {
        let full_parts = (0..self.get_part_index())
            .map(move |index| (PartId { object, index }, PART_SIZE as u64));
        full_parts.chain([(self.get_part(object), self.get_range().end)])
    }

    fn get_part(&self, object: ObjectId) -> PartId {
        let index = self.get_part_index();
        PartId { object, index }
    }

    fn get_part_index(&self) -> u32 {
        (self.offset >> 32) as u32
    }

    /// Returns the block's range within its part.
    fn get_range(&self) -> Range<u64> {
        let start = u64::from(self.offset as u32);
        start..start + u64::from(self.length)
    }

    fn matches(&self, block: &[u8]) -> bool {
        block.len() == self.length as usize && crc32fast::hash(block) == self.checksum
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct BlockKey {
    owner: DatabaseId,
    nonce: u64,
    offset: u64,
}

impl BlockKey {
    fn new(ObjectId { owner, nonce, .. }: ObjectId, pointer: &BlockPointer) -> Self {
        Self {
            owner,
            nonce,
            offset: pointer.offset,
        }
    }
}

#[derive(Clone, Debug)]
struct BlockWeighter;

impl quick_cache::Weighter<BlockKey, Bytes> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &Bytes) -> u64 {
        block.len() as u64 + CACHE_ENTRY_OVERHEAD
    }
}

#[derive(Clone, Debug)]
pub struct Storage {
    pub client: StoreClient,
    pub ownership: Ownership,
    pub write_barrier: Arc<WriteBarrier>,
    memory_cache: Arc<quick_cache::sync::Cache<BlockKey, Bytes, BlockWeighter>>,
    disk_cache: Arc<DiskCache>,
    file_read_permits: Arc<Semaphore>,
    store_access: StoreAccess,
    request_scheduler: Scheduler,
    load_window: Arc<TransferWindow>,
    upload_window: Arc<TransferWindow>,
    write_health: Arc<WriteHealth>,
    recent_writes: Arc<RecentWrites>,
    fence_lists: Arc<FenceLists>,
    /// Set from a lost write until the next verification, across owners.
    pub is_rollback_suspected: Arc<AtomicBool>,

    /// The bytes that have arrived for reads.
    received_size: Arc<AtomicU64>,
}

impl Storage {
    pub fn open(
        object_store: Arc<dyn ObjectStore>,
        data_directory: &Path,
        config: &Config,
    ) -> Result<Arc<Self>, Error> {
        let disk_cache =
            DiskCache::create(data_directory, config.disk_cache_size).map_err(|source| {
                Error::Directory {
                    path: data_directory.into(),
                    source,
                }
            })?;
        let block_count = (config.block_cache_size / TYPICAL_BLOCK_SIZE) as usize;
        let memory_cache = quick_cache::sync::Cache::with_weighter(
            block_count,
            config.block_cache_size,
            BlockWeighter,
        );
        let request_capacity = (MAX_REQUESTED_SIZE / REQUEST_COST_SIZE) as usize;
        let client = StoreClient::new(object_store, config);
        Ok(Arc::new(Self {
            ownership: Ownership::new(client.clone(), &config.object_location),
            client,
            write_barrier: Arc::default(),
            memory_cache: Arc::new(memory_cache),
            disk_cache: Arc::new(disk_cache),
            file_read_permits: Arc::new(Semaphore::new(MAX_FILE_READ_COUNT)),
            store_access: StoreAccess::Unscheduled,
            request_scheduler: Scheduler::new(request_capacity, request_capacity / 2, usize::MAX),
            load_window: Arc::new(TransferWindow::new(LOAD_LIMITS)),
            upload_window: Arc::new(TransferWindow::new(UPLOAD_LIMITS)),
            write_health: Arc::default(),
            recent_writes: Arc::default(),
            fence_lists: Arc::default(),
            is_rollback_suspected: Arc::default(),

            received_size: Arc::default(),
        }))
    }

    /// The caches are shared, since their keys have the random nonce of each object.
    pub fn with_owner(&self, owner: OwnerObject) -> Arc<Self> {
        Arc::new(Self {
            ownership: self.ownership.with_owner(owner),
            write_barrier: Arc::default(),
            write_health: Arc::default(),
            recent_writes: Arc::default(),
            fence_lists: Arc::default(),
            ..self.clone()
        })
    }

    /// Returns a storage whose writes may take space from the reserve.
    pub fn with_reserve(&self) -> Arc<Self> {
        Arc::new(Self {
            client: self.client.with_reserve(),
            ..self.clone()
        })
    }
}
