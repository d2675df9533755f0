//! A block cache on the local disk: one file, written as a ring and indexed in memory.
//!
//! Nothing on the disk is trusted. A block that was overwritten, corrupted or lost fails its
//! checksum and is fetched again, so reads and writes need no coordination and no sync. A failing
//! or slow disk only causes misses.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use super::{BlockKey, BlockPointer};

const FILE_NAME: &str = "block-cache";
/// Blocks take a multiple of this size, which also bounds the number of entries.
const ALIGNMENT: u64 = 4096;
const MAX_PENDING_READ_COUNT: usize = 128;
const MAX_PENDING_WRITE_COUNT: usize = 32;
/// A hung disk blocks at most these threads.
const MAX_RUNNING_READ_COUNT: usize = 8;
const MAX_RUNNING_WRITE_COUNT: usize = 2;
const READ_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct DiskCache {
    file: File,
    capacity: u64,
    ring: Mutex<Ring>,
    read_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
    read_thread_permits: Arc<Semaphore>,
    write_thread_permits: Arc<Semaphore>,
}

/// Positions count every byte ever allocated. The file offset is the position modulo the capacity.
#[derive(Debug, Default)]
struct Ring {
    end_position: u64,
    positions: FxHashMap<BlockKey, u64>,
    /// Oldest first.
    allocations: VecDeque<(BlockKey, u64)>,
}

impl Ring {
    fn allocate(&mut self, key: BlockKey, size: u64, capacity: u64) -> u64 {
        if self.end_position % capacity + size > capacity {
            self.end_position = self.end_position.next_multiple_of(capacity);
        }
        let position = self.end_position;
        self.end_position += size;
        let is_overwritten = |(_, start): &mut (_, u64)| *start + capacity < self.end_position;
        while let Some((evicted_key, start)) = self.allocations.pop_front_if(is_overwritten) {
            if self.positions.get(&evicted_key) == Some(&start) {
                self.positions.remove(&evicted_key);
            }
        }
        self.positions.insert(key, position);
        self.allocations.push_back((key, position));
        position
    }
}

impl DiskCache {
    /// Starts empty, whatever `directory` holds.
    pub fn create(directory: &Path, capacity: u64) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .open(directory.join(FILE_NAME))?;
        Ok(Self {
            file,
            capacity,
            ring: Mutex::default(),
            read_permits: Arc::new(Semaphore::new(MAX_PENDING_READ_COUNT)),
            write_permits: Arc::new(Semaphore::new(MAX_PENDING_WRITE_COUNT)),
            read_thread_permits: Arc::new(Semaphore::new(MAX_RUNNING_READ_COUNT)),
            write_thread_permits: Arc::new(Semaphore::new(MAX_RUNNING_WRITE_COUNT)),
        })
    }

    /// Returns each block that is cached and matches its pointer.
    pub async fn read_blocks(
        self: &Arc<Self>,
        requests: Vec<(BlockKey, BlockPointer)>,
    ) -> Vec<Option<Bytes>> {
        let misses = vec![None; requests.len()];
        let positions: Vec<_> = {
            let ring = self.ring.lock();
            requests
                .iter()
                .map(|(key, _)| ring.positions.get(key).copied())
                .collect()
        };
        if positions.iter().all(Option::is_none) {
            return misses;
        }
        let Ok(permit) = Arc::clone(&self.read_permits).try_acquire_owned() else {
            return misses;
        };
        let cache = Arc::clone(self);
        let task = spawn_with_permit(Arc::clone(&self.read_thread_permits), move || {
            let _permit = permit;
            let requests = requests.iter().zip(positions);
            requests
                .map(|((_, pointer), position)| cache.read_block(pointer, position?))
                .collect()
        });
        match tokio::time::timeout(READ_TIMEOUT, task).await {
            Ok(Ok(Some(blocks))) => blocks,
            _ => misses,
        }
    }

    /// Writes `blocks` in the background, unless the disk is too far behind.
    pub fn insert_blocks(self: &Arc<Self>, blocks: Vec<(BlockKey, Bytes)>) {
        if self.capacity > 0
            && let Ok(permit) = Arc::clone(&self.write_permits).try_acquire_owned()
        {
            let cache = Arc::clone(self);
            spawn_with_permit(Arc::clone(&self.write_thread_permits), move || {
                let _permit = permit;
                if let Err(error) = blocks
                    .iter()
                    .try_for_each(|(key, block)| cache.write_block(*key, block))
                {
                    tracing::debug!(%error, "cannot write to the disk cache");
                }
            });
        }
    }

    fn read_block(&self, pointer: &BlockPointer, position: u64) -> Option<Bytes> {
        let mut block = vec![0; pointer.length as usize];
        self.file
            .read_exact_at(&mut block, position % self.capacity)
            .ok()?;
        pointer.matches(&block).then(|| block.into())
    }

    fn write_block(&self, key: BlockKey, block: &[u8]) -> io::Result<()> {
        let size = (block.len() as u64).next_multiple_of(ALIGNMENT);
        if size > self.capacity {
            return Ok(());
        }
        let position = self.ring.lock().allocate(key, size, self.capacity);
        self.file.write_all_at(block, position % self.capacity)
    }
}

/// Holds one of `permits` until `function` returns.
fn spawn_with_permit<T: Send + 'static>(
    permits: Arc<Semaphore>,
    function: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<Option<T>> {
    tokio::spawn(async move {
        let permit = permits.acquire_owned().await;
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            function()
        })
        .await
        .ok()
    })
}
