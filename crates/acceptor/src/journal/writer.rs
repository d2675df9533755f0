//! Writes batches to segment files and syncs them.
//!
//! Writes are whole aligned blocks, as direct I/O requires. The last, partial block is padded with
//! zeros and written again by the next batch, with the same bytes at its start.

use std::os::unix::fs::FileExt;

use super::pool::{Pool, SegmentFile};
use super::synced_end::SyncedEndWriter;
use super::{Batch, IoContext, JournalError};

pub const BLOCK_SIZE: usize = 4096;
const MAX_WRITE_SIZE: usize = 1 << 20;

#[derive(Debug)]
pub struct Writer {
    pool: Pool,
    synced_end: SyncedEndWriter,
    current: Option<(u64, SegmentFile)>,
    /// Contains an aligned region of `MAX_WRITE_SIZE` bytes.
    buffer: Box<[u8]>,
}

impl Writer {
    pub(super) fn new(pool: Pool, synced_end: SyncedEndWriter) -> Self {
        Self {
            pool,
            synced_end,
            current: None,
            buffer: vec![0; MAX_WRITE_SIZE + BLOCK_SIZE].into(),
        }
    }

    /// Returns whether `batch` starts a segment, for whose file a write may have to wait.
    pub fn needs_spare(&self, batch: &Batch) -> bool {
        (self.current.as_ref()).is_none_or(|(sequence, _)| *sequence != batch.end.segment)
    }

    /// Returns once `batch` is durable. After [`JournalError::NoSpace`] the call may be repeated.
    /// After any other error a repeated sync could report success for lost data, so the caller must
    /// stop the node.
    pub fn write_batch(&mut self, batch: &Batch) -> Result<(), JournalError> {
        let padding = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
        let buffer = &mut self.buffer[padding..][..MAX_WRITE_SIZE];
        for (start, bytes) in &batch.writes {
            let (_, segment) = match &mut self.current {
                Some(current) if current.0 == start.segment => current,
                Some((sequence, _)) if *sequence > start.segment => continue,
                current => current.insert((start.segment, self.pool.take_spare()?)),
            };
            let offsets = (u64::from(start.offset)..).step_by(MAX_WRITE_SIZE);
            for (chunk, offset) in bytes.chunks(MAX_WRITE_SIZE).zip(offsets) {
                let blocks = &mut buffer[..chunk.len().next_multiple_of(BLOCK_SIZE)];
                blocks[..chunk.len()].copy_from_slice(chunk);
                blocks[chunk.len()..].fill(0);
                let result = segment.file.write_all_at(blocks, offset);
                (result.add_context("write", &segment.path)).map_err(convert_write_error)?;
            }
            // Each segment is durable before the next one's header names its end.
            segment
                .file
                .sync_data()
                .add_context("sync", &segment.path)?;
        }
        (self.synced_end.record_batch(batch)).map_err(convert_write_error)?;
        if let Some(sequence) = batch.release_before {
            self.pool.release_before(sequence);
        }
        Ok(())
    }
}

fn convert_write_error(error: JournalError) -> JournalError {
    match (error.is_disk_full(), error) {
        (true, JournalError::Io { path, .. }) => JournalError::NoSpace(path),
        (_, error) => error,
    }
}
