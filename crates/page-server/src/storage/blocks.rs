//! Reads blocks from memory, else from the local disk, else from the object store.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::{GetOptions, collect_bytes};
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::ReadClass;

use super::disk_cache::{Extent, PinnedParts};
use super::{BlockKey, BlockPointer, ObjectId, PartId, Storage};
use crate::StorageError;

/// Two blocks share a request if at most this many bytes lie between them.
const MAX_COALESCED_GAP: u64 = 128 << 10;
/// A client waits for all of a request, and one connection to S3 transfers this in 10 ms.
const MAX_AWAITED_REQUEST_SIZE: u64 = 1 << 20;
/// A request costs one unit of its scheduler for each started multiple of this size.
pub(super) const REQUEST_COST_SIZE: u64 = 128 << 10;

/// How the reads of a [`Storage`] use the object store.
#[derive(Clone, Copy, Debug)]
pub enum StoreAccess {
    /// The caller bounds its own requests.
    Unscheduled,
    /// Each request waits for its database's turn.
    Scheduled(DatabaseId, ReadClass),
    /// A block that is not cached fails the read with [`StorageError::NotCached`].
    Denied,
}

impl Storage {
    pub fn with_store_access(&self, store_access: StoreAccess) -> Arc<Self> {
        Arc::new(Self {
            store_access,
            ..self.clone()
        })
    }

    pub fn check_store_access(&self) -> Result<(), StorageError> {
        match self.store_access {
            StoreAccess::Denied => Err(StorageError::NotCached),
            _ => Ok(()),
        }
    }

    /// Returns verified blocks, and caches them.
    pub async fn read_blocks(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
    ) -> Result<Vec<Bytes>, StorageError> {
        let find_block = |it| self.memory_cache.get(&BlockKey::new(object, it));
        let cached = Vec::from_iter(pointers.iter().map(find_block));
        let missing = list_missing_pointers(pointers, &cached);
        if missing.is_empty() {
            return Ok(merge_blocks(cached, Vec::new()));
        }
        let blocks = self.read_stored_blocks(object, &missing, true).await?;
        for (pointer, block) in missing.iter().zip(&blocks) {
            (self.memory_cache).insert(BlockKey::new(object, pointer), block.clone());
        }
        Ok(merge_blocks(cached, blocks))
    }

    /// Like [`Self::read_blocks`], for blocks that are needed only once. It caches nothing.
    pub async fn read_blocks_once(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
    ) -> Result<Vec<Bytes>, StorageError> {
        self.read_stored_blocks(object, pointers, false).await
    }

    /// Returns verified blocks from the object store, and caches nothing.
    pub async fn fetch_blocks(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
    ) -> Result<Vec<Bytes>, StorageError> {
        self.fetch_runs(object, pointers, false).await
    }

    /// Copies a part of at most `size` bytes to the disk cache. The caller must not cancel it.
    pub async fn load_part(&self, part: PartId, size: u64) -> Result<(), StorageError> {
        let load = async {
            let contents = self.client.read_object(&part.get_path()).await?;
            metrics::counter!("tenure_page_server_warmed_bytes_total")
                .increment(contents.len() as u64);
            let extents = vec![Extent::from_part(part, contents)];
            Ok(self.disk_cache.write_extents(extents).await?)
        };
        self.load_window.run_transfer(size as usize, load).await
    }

    pub fn create_pins(&self) -> PinnedParts {
        self.disk_cache.create_pins()
    }

    pub fn mark_obsolete(&self, parts: impl Iterator<Item = PartId>) {
        self.disk_cache.mark_obsolete(parts);
    }

    pub fn get_received_size(&self) -> u64 {
        self.received_size.load(Ordering::Relaxed)
    }

    pub fn count_received_bytes(&self, bytes: &[u8]) {
        (self.received_size).fetch_add(bytes.len() as u64, Ordering::Relaxed);
    }

    async fn read_stored_blocks(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
        is_cached: bool,
    ) -> Result<Vec<Bytes>, StorageError> {
        let cached = self.disk_cache.read_blocks(object, pointers).await;
        let missing = list_missing_pointers(pointers, &cached);
        if missing.is_empty() {
            return Ok(merge_blocks(cached, Vec::new()));
        }
        let fetched = Box::pin(self.fetch_runs(object, &missing, is_cached)).await?;
        Ok(merge_blocks(cached, fetched))
    }

    async fn fetch_runs(
        &self,
        object: ObjectId,
        pointers: &[BlockPointer],
        is_cached: bool,
    ) -> Result<Vec<Bytes>, StorageError> {
        self.check_store_access()?;
        let fetch_run = |run| self.fetch_run(object, run, is_cached);
        let runs = self.split_into_runs(pointers, is_cached).into_iter();
        Ok(try_join_all(Vec::from_iter(runs.map(fetch_run)))
            .await?
            .concat())
    }

    /// Each run is in one part, and takes one request. On a remote store its blocks ascend.
    fn split_into_runs<'a>(
        &self,
        mut pointers: &'a [BlockPointer],
        is_awaited: bool,
    ) -> Vec<&'a [BlockPointer]> {
        let mut runs = Vec::new();
        while let Some(first) = pointers.first() {
            let can_join = |[left, right]: &[BlockPointer; 2]| {
                let gap = right.get_range().start.checked_sub(left.get_range().end);
                let size = right
                    .get_range()
                    .end
                    .saturating_sub(first.get_range().start);
                let is_near = gap.is_some_and(|gap| gap <= MAX_COALESCED_GAP)
                    && (!is_awaited || size <= MAX_AWAITED_REQUEST_SIZE);
                left.get_part_index() == right.get_part_index()
                    && (is_near || !self.client.is_remote())
            };
            let length = 1 + pointers
                .array_windows()
                .take_while(|it| can_join(it))
                .count();
            runs.extend(pointers.split_off(..length));
        }
        runs
    }

    async fn fetch_run(
        &self,
        object: ObjectId,
        run: &[BlockPointer],
        is_cached: bool,
    ) -> Result<Vec<Bytes>, StorageError> {
        let part = run[0].get_part(object);
        let ranges = Vec::from_iter(run.iter().map(BlockPointer::get_range));
        let create_extent = |offset, contents| Extent {
            part,
            offset,
            contents,
            is_whole_part: false,
        };
        let (blocks, extents) = if self.client.is_remote() {
            let (start, end) = (ranges[0].start, ranges[ranges.len() - 1].end);
            let contents = self.fetch_remote_range(part, start..end).await?;
            // A slice would keep the whole response in memory, uncounted.
            let copy_block = |it: &Range<u64>| {
                Bytes::copy_from_slice(
                    &contents[(it.start - start) as usize..(it.end - start) as usize],
                )
            };
            let blocks = Vec::from_iter(ranges.iter().map(copy_block));
            (blocks, vec![create_extent(start, contents)])
        } else {
            let blocks = self.read_file_ranges(part, &ranges).await?;
            let extents = ranges.iter().zip(blocks.clone());
            let extents = extents.map(|(range, block)| create_extent(range.start, block));
            (blocks, Vec::from_iter(extents))
        };
        if let Some((pointer, _)) = run
            .iter()
            .zip(&blocks)
            .find(|(it, block)| !it.matches(block))
        {
            let offset = pointer.offset;
            return Err(StorageError::Corrupt(format!(
                "the block at offset {offset} of {object}"
            )));
        }
        if is_cached {
            self.disk_cache.insert_extents(extents);
        }
        Ok(blocks)
    }

    async fn read_file_ranges(
        &self,
        part: PartId,
        ranges: &[Range<u64>],
    ) -> Result<Vec<Bytes>, StorageError> {
        self.client.usage.lock().read_count += 1;
        let _permit = self.file_read_permits.acquire().await;
        let blocks = self
            .client
            .object_store
            .get_ranges(&part.get_path(), ranges)
            .await?;
        blocks.iter().for_each(|it| self.count_received_bytes(it));
        Ok(blocks)
    }

    async fn fetch_remote_range(
        &self,
        part: PartId,
        range: Range<u64>,
    ) -> Result<Bytes, StorageError> {
        let size = range.end - range.start;
        let request = || self.request_range(part, range.clone());
        let contents = match self.store_access {
            StoreAccess::Scheduled(database, class) => {
                let cost = size.div_ceil(REQUEST_COST_SIZE) as usize;
                let _permit = self
                    .request_scheduler
                    .wait_for_permit(database, class, cost)
                    .await;
                self.client.run_hedged(request).await?
            }
            _ => request().await?,
        };
        // S3 shortens a range that passes the end of its object.
        match contents.len() as u64 == size {
            true => Ok(contents),
            false => Err(StorageError::Corrupt(format!(
                "the size of {}",
                part.get_path()
            ))),
        }
    }

    async fn request_range(&self, part: PartId, range: Range<u64>) -> Result<Bytes, StorageError> {
        let size = range.end - range.start;
        self.client.simulate_request(size as usize).await;
        if self.client.object_directory.is_some() {
            return Ok(self.read_file_ranges(part, &[range]).await?.remove(0));
        }
        self.client.usage.lock().read_count += 1;
        let options = GetOptions::new().with_range(Some(range));
        let response = self
            .client
            .object_store
            .get_opts(&part.get_path(), options)
            .await?;
        let chunks = (response.into_stream()).inspect_ok(|chunk| self.count_received_bytes(chunk));
        Ok(collect_bytes(chunks, Some(size)).await?)
    }
}

fn list_missing_pointers(pointers: &[BlockPointer], blocks: &[Option<Bytes>]) -> Vec<BlockPointer> {
    let entries = pointers.iter().zip(blocks);
    Vec::from_iter(entries.filter_map(|(pointer, block)| block.is_none().then_some(*pointer)))
}

/// Fills the gaps of `cached` with `others`, in order.
fn merge_blocks(cached: Vec<Option<Bytes>>, others: Vec<Bytes>) -> Vec<Bytes> {
    let mut others = others.into_iter();
    Vec::from_iter(
        cached
            .into_iter()
            .filter_map(|it| it.or_else(|| others.next())),
    )
}
