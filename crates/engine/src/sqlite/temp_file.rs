//! In-memory files for temp tables, sorts and other intermediate results.
//!
//! SQLite is told to keep these in files, because it puts no limit on the ones it keeps in memory.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};

use super::File;
use crate::config::create_limit_error;
use crate::coroutine::{record_allocation, with_current_task};
use crate::memory::{MemoryAccount, Reservation, free_memory};

/// A file grows by blocks, since moving a large one to a new allocation would stall the thread.
const BLOCK_SIZE: usize = 16 << 10;

/// The total size of one database's temp files.
pub struct TempSpace {
    used_bytes: Cell<usize>,
    max_bytes: usize,
    reservation: RefCell<Reservation>,
}

impl TempSpace {
    pub fn new(account: &Arc<MemoryAccount>, max_bytes: usize) -> Self {
        Self {
            used_bytes: Cell::new(0),
            max_bytes,
            reservation: RefCell::new(Reservation::new(account, 0)),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.get()
    }

    fn check_growth(&self, size: usize) -> Result<(), SqlError> {
        if self.used_bytes.get() + size > self.max_bytes {
            let subject = "the space for temp tables and intermediate results";
            return Err(create_limit_error(
                SqlState::DISK_FULL,
                subject,
                self.max_bytes as u64,
            ));
        }
        self.reservation.borrow().check_growth(size)
    }
}

pub(super) struct TempFile {
    /// The bytes past `size` are zero.
    blocks: RefCell<Vec<Box<[u8]>>>,
    size: Cell<usize>,
    space: Option<Rc<TempSpace>>,
}

impl TempFile {
    /// Creates a file that counts against the database of the current task.
    pub fn new() -> Self {
        Self {
            blocks: RefCell::default(),
            size: Cell::new(0),
            space: with_current_task(|task| task.context.temp_space.clone()),
        }
    }

    fn resize(&self, size: usize) {
        let (mut blocks, previous_size) = (self.blocks.borrow_mut(), self.size.replace(size));
        if let Some(space) = &self.space {
            space
                .used_bytes
                .update(|used_bytes| used_bytes - previous_size + size);
            space
                .reservation
                .borrow_mut()
                .resize(space.used_bytes.get());
        }
        let block_count = size.div_ceil(BLOCK_SIZE);
        if size >= previous_size {
            return blocks.resize_with(block_count, || vec![0; BLOCK_SIZE].into());
        }
        let excess_count = blocks.len() - block_count;
        free_memory(blocks.split_off(block_count), excess_count);
        if let Some(block) = blocks.get_mut(size / BLOCK_SIZE) {
            block[size % BLOCK_SIZE..].fill(0);
        }
    }
}

/// Splits `size` bytes at `offset` into pieces: the index of a block, the range in it, and the range
/// in those bytes.
fn split_into_blocks(
    offset: usize,
    size: usize,
) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / BLOCK_SIZE..(offset + size).div_ceil(BLOCK_SIZE)).map(move |index| {
        let base = index * BLOCK_SIZE;
        let (start, end) = (offset.max(base), (offset + size).min(base + BLOCK_SIZE));
        (
            index,
            start - base..end - base,
            start - offset..end - offset,
        )
    })
}

impl File for TempFile {
    fn read(&self, offset: u64, target: &mut [u8]) -> Result<(), SqlError> {
        for (index, block_range, range) in split_into_blocks(offset as usize, target.len()) {
            match self.blocks.borrow().get(index) {
                Some(block) => target[range].copy_from_slice(&block[block_range]),
                None => target[range].fill(0),
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, source: &[u8]) -> Result<(), SqlError> {
        // One instruction of a sort writes many megabytes.
        record_allocation(source.len());
        let range = offset as usize..offset as usize + source.len();
        let growth = range.end.saturating_sub(self.size.get());
        if growth > 0 {
            // A rollback, which follows a failure or runs outside a task, must be able to finish.
            if let Some(space) = &self.space
                && with_current_task(|task| !task.failure.has_error()) == Some(true)
            {
                space.check_growth(growth)?;
            }
            self.resize(range.end);
        }
        for (index, block_range, range) in split_into_blocks(range.start, source.len()) {
            self.blocks.borrow_mut()[index][block_range].copy_from_slice(&source[range]);
        }
        Ok(())
    }

    fn truncate(&self, size: u64) {
        self.resize(size.min(self.get_size()) as usize);
    }

    fn get_size(&self) -> u64 {
        self.size.get() as u64
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        self.resize(0);
    }
}
