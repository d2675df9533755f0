//! A file as SQLite reads and writes it.

use std::cell::Cell;

use tenure_protocol::SqlError;

use crate::{PageStamp, PageView};

/// Identifies the page of which a buffer holds a copy, if that is known.
pub type BufferStamp = Cell<Option<PageStamp>>;

pub trait File {
    /// Fills the part of `target` beyond the end of the file with zeros.
    fn read(&self, offset: u64, target: &mut [u8]) -> Result<(), SqlError>;
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), SqlError>;
    fn truncate(&self, size: u64);
    fn get_size(&self) -> u64;

    fn as_page_view(&self) -> Option<&PageView> {
        None
    }

    fn is_spilled(&self) -> bool {
        false
    }

    /// Like [`Self::read`]. It may leave `target` as it is if `stamp` is current, and updates `stamp`.
    fn read_stamped(
        &self,
        offset: u64,
        target: &mut [u8],
        _stamp: &BufferStamp,
    ) -> Result<(), SqlError> {
        self.read(offset, target)
    }

    /// Like [`Self::write`], and updates the `stamp` of `data`.
    fn write_stamped(
        &self,
        offset: u64,
        data: &[u8],
        _stamp: &BufferStamp,
    ) -> Result<(), SqlError> {
        self.write(offset, data)
    }

    /// Returns whether an index build uses the free list from its trunk page `number` on.
    fn is_trunk_reserved(&self, _number: u32) -> bool {
        false
    }

    /// Precedes the first read of a transaction.
    fn begin_read(&self) {}

    /// SQLite no longer relies on anything that it has read.
    fn end_read(&self) {}

    fn try_begin_write(&self) -> bool {
        true
    }

    /// Follows every write and truncation of a transaction that commits. An error rolls it back.
    fn commit(&self) -> Result<(), SqlError> {
        Ok(())
    }

    /// Follows a commit or a rollback.
    fn end_write(&self) {}
}
