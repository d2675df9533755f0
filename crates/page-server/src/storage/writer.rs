//! Streams the blocks of a new object to the object store, from a thread that may block.
//!
//! A large object is stored as several parts, each written with one request. Unlike the parts of an
//! S3 multipart upload they can be listed, so whatever a crash leaves is an ordinary orphan.
//! The parts for a remote store also go to the disk cache.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::{BufMut, Bytes};
use object_store::PutMode;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::StoreWrite;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::disk_cache::Extent;
use super::{BlockPointer, ObjectId, PartId, Storage};
use crate::StorageError;
use crate::index::IndexVersion;

const LAYER_MAGIC: &[u8; 4] = b"TNLY";
/// Readers skip a layer's header, so a new version needs a new version of the index.
const FORMAT_VERSION: u16 = 1;
pub const PART_SIZE: usize = 16 << 20;
/// Past this size the buffer is allocated whole, since each doubling copies it to fresh pages.
const MAX_GROWN_SIZE: u64 = 256 << 10;
const MAX_PENDING_PART_COUNT: usize = 3;

#[derive(Debug)]
pub struct ObjectWriter {
    storage: Arc<Storage>,
    object: ObjectId,
    size: u64,
    /// The contents of part `part_count`.
    buffer: Vec<u8>,
    part_count: u32,
    pending_writes: VecDeque<JoinHandle<Result<(), StorageError>>>,
    started_at: Instant,
    is_finished: bool,
}

impl Storage {
    /// Starts an object for the index `version` or a later one.
    pub fn create_writer(
        self: &Arc<Self>,
        owner: DatabaseId,
        version: IndexVersion,
    ) -> ObjectWriter {
        let mut buffer = LAYER_MAGIC.to_vec();
        buffer.put_u16_le(FORMAT_VERSION);
        ObjectWriter {
            storage: Arc::clone(self),
            object: ObjectId {
                owner,
                version,
                nonce: rand::random(),
            },
            size: buffer.len() as u64,
            buffer,
            part_count: 0,
            pending_writes: VecDeque::new(),
            started_at: Instant::now(),
            is_finished: false,
        }
    }
}

impl ObjectWriter {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn write_block(&mut self, block: &[u8]) -> Result<BlockPointer, StorageError> {
        if self.buffer.len() + block.len() > PART_SIZE {
            self.write_part()?;
        }
        if self.size >= MAX_GROWN_SIZE {
            self.buffer
                .reserve_exact(PART_SIZE.saturating_sub(self.buffer.len()));
        }
        let pointer = BlockPointer::new(self.part_count, self.buffer.len() as u32, block);
        self.buffer.put_slice(block);
        self.size += block.len() as u64;
        Ok(pointer)
    }

    /// Returns once the object is durable.
    pub fn finish(mut self) -> Result<ObjectId, StorageError> {
        self.write_part()?;
        self.wait_for_writes(0)?;
        self.is_finished = true;
        let ObjectId {
            owner,
            version,
            nonce,
        } = self.object;
        let write = StoreWrite::Layer {
            database: owner,
            version: (version.generation, version.sequence),
            nonce,
        };
        self.storage.record_write(write, Some(self.started_at));
        Ok(self.object)
    }

    fn write_part(&mut self) -> Result<(), StorageError> {
        self.wait_for_writes(MAX_PENDING_PART_COUNT - 1)?;
        let part = self.get_part(self.part_count);
        let (path, contents) = (
            part.get_path(),
            Bytes::from(std::mem::take(&mut self.buffer)),
        );
        if self.storage.client.is_remote() {
            let extent = Extent::from_part(part, contents.clone());
            self.storage.disk_cache.insert_extents(vec![extent]);
        }
        let write =
            (self.storage).start_write(self.object.owner, path, contents, PutMode::Overwrite);
        self.pending_writes.push_back(write?);
        self.part_count += 1;
        Ok(())
    }

    fn wait_for_writes(&mut self, max_pending_count: usize) -> Result<(), StorageError> {
        while self.pending_writes.len() > max_pending_count
            && let Some(write) = self.pending_writes.pop_front()
        {
            Handle::current().block_on(write)??;
        }
        Ok(())
    }

    fn get_part(&self, index: u32) -> PartId {
        let object = self.object;
        PartId { object, index }
    }
}

impl Drop for ObjectWriter {
    /// Deletes the parts of an unfinished object. If that fails, a later uploader finds them.
    fn drop(&mut self) {
        if let (false, 1.., Ok(runtime)) =
            (self.is_finished, self.part_count, Handle::try_current())
        {
            let paths = (0..self.part_count).map(|index| self.get_part(index).get_path());
            let (paths, storage) = (paths.collect(), Arc::clone(&self.storage));
            let pending_writes = std::mem::take(&mut self.pending_writes);
            runtime.spawn(async move {
                futures::future::join_all(pending_writes).await;
                storage.client.delete_paths(paths).await
            });
        }
    }
}
