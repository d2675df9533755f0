//! A cache of byte ranges of objects on the local disk: one file, which is indexed in memory.
//!
//! Nothing on the disk is trusted. A block that was overwritten, corrupted or lost fails its
//! checksum and is fetched again, so reads and writes need no coordination and no sync. A failing
//! or slow disk only causes misses.

mod layout;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{BlockPointer, ObjectId, PartId};
use layout::{Layout, sum_range_sizes};

const FILE_NAME: &str = "block-cache";
const MAX_PENDING_WRITE_SIZE: usize = 128 << 20;
/// A hung disk blocks at most these threads.
const MAX_RUNNING_READ_COUNT: usize = 8;
const MAX_RUNNING_WRITE_COUNT: usize = 2;
const READ_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct DiskCache {
    file: File,
    layout: Mutex<Layout>,
    /// One permit for each byte.
    pending_write_permits: Arc<Semaphore>,
    read_thread_permits: Arc<Semaphore>,
    write_thread_permits: Arc<Semaphore>,
}

/// Consecutive bytes of a part.
#[derive(Debug)]
pub struct Extent {
    pub part: PartId,
    pub offset: u64,
    pub contents: Bytes,
    pub is_whole_part: bool,
}

impl Extent {
    pub fn from_part(part: PartId, contents: Bytes) -> Self {
        Self {
            part,
            offset: 0,
            contents,
            is_whole_part: true,
        }
    }
}

/// Exempts parts from eviction until it is dropped, whether or not they are cached yet.
#[derive(Debug)]
pub struct PinnedParts {
    cache: Arc<DiskCache>,
    /// With their sizes.
    parts: Vec<(PartId, u64)>,
}

impl PinnedParts {
    /// Pins instead those of `parts` that keep all pins within `max_percent` of the cache.
    pub fn replace_parts(&mut self, mut parts: Vec<(PartId, u64)>, max_percent: u64) {
        let mut layout = self.cache.layout.lock();
        (self.parts.iter()).for_each(|&(part, size)| layout.unpin(part, size));
        parts.retain(|&(part, size)| layout.try_pin(part, size, max_percent));
        self.parts = parts;
        metrics::gauge!("tenure_page_server_pinned_bytes").set(layout.get_pinned_size() as f64);
    }

    /// Returns the parts that are not cached whole, with their sizes.
    pub fn list_incomplete_parts(&self) -> Vec<(PartId, u64)> {
        let layout = self.cache.layout.lock();
        let parts = self.parts.iter().copied();
        Vec::from_iter(parts.filter(|(part, _)| !layout.is_complete(*part)))
    }
}

impl Drop for PinnedParts {
    fn drop(&mut self) {
        self.replace_parts(Vec::new(), 0);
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
        let max_pending_size = MAX_PENDING_WRITE_SIZE * usize::from(capacity > 0);
        Ok(Self {
            file,
            layout: Mutex::new(Layout::new(capacity)),
            pending_write_permits: Arc::new(Semaphore::new(max_pending_size)),
            read_thread_permits: Arc::new(Semaphore::new(MAX_RUNNING_READ_COUNT)),
            write_thread_permits: Arc::new(Semaphore::new(MAX_RUNNING_WRITE_COUNT)),
        })
    }

    pub fn create_pins(self: &Arc<Self>) -> PinnedParts {
        PinnedParts {
            cache: Arc::clone(self),
            parts: Vec::new(),
        }
    }

    /// Makes `parts` the next ones to be evicted, unless they are pinned or read again.
    pub fn mark_obsolete(&self, parts: impl Iterator<Item = PartId>) {
        let mut layout = self.layout.lock();
        parts.for_each(|part| layout.mark_obsolete(part));
    }

    /// Returns each block that is cached and matches its pointer.
    pub async fn read_blocks(
        self: &Arc<Self>,
        object: ObjectId,
        pointers: &[BlockPointer],
    ) -> Vec<Option<Bytes>> {
        let locations: Vec<_> = {
            let mut layout = self.layout.lock();
            let find_block =
                |it: &BlockPointer| layout.find_range(it.get_part(object), &it.get_range());
            pointers.iter().map(find_block).collect()
        };
        let (mut blocks, mut blocking_reads) = (vec![None; pointers.len()], Vec::new());
        for (index, file_ranges) in locations.into_iter().enumerate() {
            let Some(file_ranges) = file_ranges else {
                continue;
            };
            blocks[index] = self.read_block(&pointers[index], &file_ranges, read_without_blocking);
            if blocks[index].is_none() {
                blocking_reads.push((index, pointers[index], file_ranges));
            }
        }
        if blocking_reads.is_empty() {
            return blocks;
        }
        let cache = Arc::clone(self);
        let read = run_with_permit(&self.read_thread_permits, move || {
            Vec::from_iter(blocking_reads.iter().map(|(index, pointer, file_ranges)| {
                (
                    *index,
                    cache.read_block(pointer, file_ranges, File::read_exact_at),
                )
            }))
        });
        if let Ok(Ok(results)) = tokio::time::timeout(READ_TIMEOUT, read).await {
            results
                .into_iter()
                .for_each(|(index, block)| blocks[index] = block);
        }
        blocks
    }

    /// Writes `extents` in the background, unless the disk is too far behind.
    pub fn insert_extents(self: &Arc<Self>, extents: Vec<Extent>) {
        let size: usize = extents.iter().map(|extent| extent.contents.len()).sum();
        let permits = Arc::clone(&self.pending_write_permits);
        if let Ok(permit) = permits.try_acquire_many_owned(size.try_into().unwrap_or(u32::MAX)) {
            let cache = Arc::clone(self);
            tokio::spawn(async move {
                let _permit = permit;
                if let Err(error) = cache.write_extents(extents).await {
                    tracing::debug!(%error, "cannot write to the disk cache");
                }
            });
        }
    }

    pub async fn write_extents(self: &Arc<Self>, extents: Vec<Extent>) -> io::Result<()> {
        let cache = Arc::clone(self);
        let write = move || extents.iter().try_for_each(|it| cache.write_extent(it));
        run_with_permit(&self.write_thread_permits, write).await?
    }

    fn read_block(
        &self,
        pointer: &BlockPointer,
        file_ranges: &[Range<u64>],
        read: impl Fn(&File, &mut [u8], u64) -> io::Result<()>,
    ) -> Option<Bytes> {
        let mut block = vec![0; sum_range_sizes(file_ranges) as usize];
        let mut remaining = &mut block[..];
        for range in file_ranges {
            let target = remaining.split_off_mut(..(range.end - range.start) as usize)?;
            read(&self.file, target, range.start).ok()?;
        }
        pointer.matches(&block).then(|| block.into())
    }

    fn write_extent(&self, extent: &Extent) -> io::Result<()> {
        let file_ranges = (self.layout.lock()).allocate_ranges(extent.contents.len() as u64);
        let file_ranges = file_ranges.ok_or(io::ErrorKind::StorageFull)?;
        let mut remaining = extent.contents.clone();
        let result = file_ranges.iter().try_for_each(|range| {
            let contents = remaining.split_to((range.end - range.start) as usize);
            self.file.write_all_at(&contents, range.start)
        });
        let mut layout = self.layout.lock();
        match result {
            Ok(()) => layout.insert_ranges(
                extent.part,
                extent.offset,
                file_ranges,
                extent.is_whole_part,
            ),
            Err(_) => layout.free_ranges(file_ranges),
        }
        result
    }
}

/// Reads only what the operating system has in memory, which saves two switches of thread. The
/// checksum detects a short read.
#[cfg(target_os = "linux")]
fn read_without_blocking(file: &File, target: &mut [u8], position: u64) -> io::Result<()> {
    let (buffers, flags) = (
        &mut [io::IoSliceMut::new(target)],
        rustix::io::ReadWriteFlags::NOWAIT,
    );
    Ok(rustix::io::preadv2(file, buffers, position, flags).map(drop)?)
}

#[cfg(not(target_os = "linux"))]
fn read_without_blocking(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(io::ErrorKind::WouldBlock.into())
}

/// Holds one of `permits` until `function` returns, even if the future is dropped.
async fn run_with_permit<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let permit = Arc::clone(permits).acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        function()
    });
    Ok(task.await?)
}
