//! The objects of databases, and the two caches in front of them.
//!
//! An object is immutable and its name is never reused. It is read in blocks, through pointers that
//! carry a checksum. So the caches need no invalidation, and a bad copy counts as a miss.

mod access_records;
mod backfill;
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
mod upload_window;
mod write_barrier;
mod write_health;
mod writer;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{GetOptions, ObjectStore, coalesce_ranges, collect_bytes};
use serde::{Deserialize, Serialize};
use tenure_protocol::DatabaseId;
use tokio::sync::Semaphore;

use crate::ownership::{OwnerObject, Ownership};
use crate::store_client::StoreClient;
use crate::{Config, Error, StorageError};
pub use bundles::{BundleEntry, BundleId, LogRange};
use disk_cache::DiskCache;
use fence_lists::FenceLists;
pub use objects::ObjectId;
use objects::PartId;
use recent_writes::RecentWrites;
use upload_window::UploadWindow;
use write_barrier::WriteBarrier;
use write_health::WriteHealth;
pub use writer::{ObjectWriter, PART_SIZE};

/// The memory that the block cache spends on an entry beyond its contents.
const CACHE_ENTRY_OVERHEAD: u64 = 128;
const TYPICAL_BLOCK_SIZE: u64 = 8 << 10;
/// Two blocks share a request if at most this many bytes lie between them.
const MAX_COALESCED_GAP: u64 = 256 << 10;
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
    upload_window: Arc<UploadWindow>,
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
        let client = StoreClient::new(object_store, config);
        Ok(Arc::new(Self {
            ownership: Ownership::new(client.clone(), &config.object_location),
            client,
            write_barrier: Arc::default(),
            memory_cache: Arc::new(memory_cache),
            disk_cache: Arc::new(disk_cache),
            file_read_permits: Arc::new(Semaphore::new(MAX_FILE_READ_COUNT)),
            upload_window: Arc::default(),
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

    /// Returns verified blocks from memory, else from the local disk, else from the object store.
    pub async fn read_blocks(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
    ) -> Result<Vec<Bytes>, StorageError> {
        let get_key = |index: usize| BlockKey::new(object, &pointers[index]);
        let mut blocks = vec![Bytes::new(); pointers.len()];
        let mut missing = Vec::new();
        for (index, block) in blocks.iter_mut().enumerate() {
            match self.memory_cache.get(&get_key(index)) {
                Some(cached) => *block = cached,
                None => missing.push(index),
            }
        }
        if missing.is_empty() {
            return Ok(blocks);
        }
        let mut store_block = |index: usize, block: Bytes| {
            self.memory_cache.insert(get_key(index), block.clone());
            blocks[index] = block;
        };

        let requests = missing
            .iter()
            .map(|&index| (get_key(index), pointers[index]))
            .collect();
        let disk_blocks = self.disk_cache.read_blocks(requests).await;
        let mut uncached = Vec::new();
        for (index, block) in missing.into_iter().zip(disk_blocks) {
            match block {
                Some(block) => store_block(index, block),
                None => uncached.push(index),
            }
        }
        if !uncached.is_empty() {
            let uncached_pointers: Vec<_> = uncached.iter().map(|&index| pointers[index]).collect();
            let fetched = self.fetch_blocks(object, &uncached_pointers).await?;
            let mut disk_entries = Vec::new();
            for (index, block) in uncached.into_iter().zip(fetched) {
                // A slice would keep its whole response in memory, uncounted.
                let block = Bytes::copy_from_slice(&block);
                disk_entries.push((get_key(index), block.clone()));
                store_block(index, block);
            }
            self.disk_cache.insert_blocks(disk_entries);
        }
        Ok(blocks)
    }

    /// Returns verified blocks from the object store. Nearby blocks share a request.
    pub async fn fetch_blocks(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
    ) -> Result<Vec<Bytes>, StorageError> {
        let fetch_run = |run: &[BlockPointer]| {
            self.client.usage.lock().read_count += 1;
            let index = run[0].get_part_index();
            let ranges = run.iter().map(BlockPointer::get_range).collect();
            self.fetch_ranges(PartId { object, index }, ranges)
        };
        let runs = pointers.chunk_by(|left, right| left.get_part_index() == right.get_part_index());
        let fetches: Vec<_> = runs.map(fetch_run).collect();
        let blocks = futures::future::try_join_all(fetches).await?.concat();
        match pointers
            .iter()
            .zip(&blocks)
            .find(|(pointer, block)| !pointer.matches(block))
        {
            Some((pointer, _)) => Err(StorageError::Corrupt(format!(
                "the block at offset {} of {object}",
                pointer.offset
            ))),
            None => Ok(blocks),
        }
    }

    pub fn get_received_size(&self) -> u64 {
        self.received_size.load(Ordering::Relaxed)
    }

    pub fn count_received_bytes(&self, bytes: &[u8]) {
        (self.received_size).fetch_add(bytes.len() as u64, Ordering::Relaxed);
    }

    async fn fetch_ranges(
        &self,
        part: PartId,
        ranges: Vec<Range<u64>>,
    ) -> Result<Vec<Bytes>, StorageError> {
        let (store, path) = (&self.client.object_store, &part.get_path());
        if self.client.object_directory.is_some() {
            let size: u64 = ranges.iter().map(|range| range.end - range.start).sum();
            self.client.simulate_request(size as usize).await;
            let _permit = self.file_read_permits.acquire().await;
            let blocks = store.get_ranges(path, &ranges).await?;
            blocks.iter().for_each(|it| self.count_received_bytes(it));
            return Ok(blocks);
        }
        // S3 shortens a range that passes the end of its object, and `get_ranges` then panics.
        let fetch_range = |range: Range<u64>| async move {
            let size = (range.end - range.start) as usize;
            self.client.simulate_request(size).await;
            let options = GetOptions::new().with_range(Some(range.clone()));
            let chunks = store.get_opts(path, options).await?.into_stream();
            let chunks = chunks.inspect_ok(|chunk| self.count_received_bytes(chunk));
            let bytes = collect_bytes(chunks, Some(range.end - range.start)).await?;
            match bytes.len() as u64 == range.end - range.start {
                true => Ok(bytes),
                false => Err(StorageError::Corrupt(format!("the size of {path}"))),
            }
        };
        coalesce_ranges(&ranges, fetch_range, MAX_COALESCED_GAP).await
    }
}
