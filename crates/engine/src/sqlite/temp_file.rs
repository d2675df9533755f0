//! Files for temp tables, rollback journals, sorts and other intermediate results.
//!
//! SQLite is told to keep these in files, because it puts no limit on the ones it keeps in memory.
//! They are in memory here too, except that those of a write continue on disk past a threshold.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tenure_pages::File;
use tenure_protocol::page::{PAGE_SIZE, ZERO_PAGE};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::{record_allocation, record_uninterruptible_work};
use tenure_runtime::limits::{Limits, create_limit_error};
use tenure_runtime::memory::{MemoryAccount, Reservation, free_memory};
use tenure_runtime::spill_file::{SpillFile, SpillSpace};

use crate::task::{Task, with_current_task};

/// A file grows by blocks, since moving a large one to a new allocation would stall the thread.
const BLOCK_SIZE: usize = 16 << 10;

/// The total memory of one database's temp files.
pub struct TempSpace {
    /// On all threads. `reservation` covers the files of this one.
    pub used_bytes: Arc<AtomicUsize>,
    max_bytes: usize,
    max_resident_file_size: usize,
    reservation: RefCell<Reservation>,
}

impl TempSpace {
    pub fn new(
        account: &Arc<MemoryAccount>,
        used_bytes: Arc<AtomicUsize>,
        limits: &Limits,
    ) -> Self {
        Self {
            used_bytes,
            max_bytes: limits.max_temp_size_bytes,
            max_resident_file_size: limits.spill_threshold_bytes / 4,
            reservation: RefCell::new(Reservation::new(account, 0)),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    fn check_growth(&self, size: usize) -> Result<(), SqlError> {
        if self.get_used_bytes() + size > self.max_bytes {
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

pub struct TempFile {
    /// The bytes past `resident_size` are zero.
    blocks: RefCell<Vec<Box<[u8]>>>,
    resident_size: Cell<usize>,
    space: Option<Rc<TempSpace>>,
    /// Present if the file may continue on disk, from `max_resident_size` on.
    spill_space: Option<Rc<SpillSpace>>,
    max_resident_size: usize,
    spill_file: RefCell<OnceCell<SpillFile>>,
    spilled_size: Cell<usize>,
}

impl TempFile {
    /// Creates a file in memory that counts against the database of the current task.
    #[cfg(test)]
    pub fn new() -> Self {
        Self::open(|_| false)
    }

    /// Creates a file that counts against the database of the current task.
    pub fn open(can_spill: impl FnOnce(&Task) -> bool) -> Self {
        let get_spaces = |task: &Task| {
            (
                task.context.temp_space.clone(),
                can_spill(task).then(|| task.context.spill_space.clone()),
            )
        };
        let (space, spill_space) = with_current_task(get_spaces).unzip();
        let spill_space = spill_space.flatten();
        Self {
            blocks: RefCell::default(),
            resident_size: Cell::new(0),
            max_resident_size: (space.as_ref().filter(|_| spill_space.is_some()))
                .map_or(usize::MAX, |space| space.max_resident_file_size),
            space,
            spill_space,
            spill_file: RefCell::default(),
            spilled_size: Cell::new(0),
        }
    }

    /// Returns how many of the `size` bytes at `offset` are in memory, and where the others start on disk.
    fn split_range(&self, offset: usize, size: usize) -> (usize, usize) {
        (
            self.max_resident_size.saturating_sub(offset).min(size),
            offset.saturating_sub(self.max_resident_size),
        )
    }

    #[cold]
    fn read_spilled(&self, offset: usize, target: &mut [u8]) -> Result<(), SqlError> {
        record_uninterruptible_work(target.len().max(PAGE_SIZE));
        let size = self
            .spilled_size
            .get()
            .saturating_sub(offset)
            .min(target.len());
        target[size..].fill(0);
        let (file, mut block) = (self.spill_file.borrow(), ZERO_PAGE);
        let Some(file) = file.get().filter(|_| size > 0) else {
            return Ok(());
        };
        for (index, block_range, range) in split_into_blocks::<PAGE_SIZE>(offset, size) {
            file.read_block(index as u32, &mut block)?;
            target[range].copy_from_slice(&block[block_range]);
        }
        Ok(())
    }

    #[cold]
    fn write_spilled(
        &self,
        space: &Rc<SpillSpace>,
        offset: usize,
        source: &[u8],
    ) -> Result<(), SqlError> {
        let file = self.spill_file.borrow();
        let file = file.get_or_init(|| SpillFile::new(space));
        for (index, block_range, range) in split_into_blocks::<PAGE_SIZE>(offset, source.len()) {
            file.write_bytes(index as u32, block_range.start, &source[range])?;
        }
        self.spilled_size
            .update(|size| size.max(offset + source.len()));
        file.flush_if_full()
    }

    /// Sets the size of the part in memory.
    fn resize(&self, size: usize) {
        let (mut blocks, previous_size) =
            (self.blocks.borrow_mut(), self.resident_size.replace(size));
        if let Some(space) = &self.space {
            space
                .used_bytes
                .fetch_add(size.wrapping_sub(previous_size), Relaxed);
            let mut reservation = space.reservation.borrow_mut();
            let reserved_size = reservation.get_size() - previous_size + size;
            reservation.resize(reserved_size);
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
fn split_into_blocks<const BLOCK_SIZE: usize>(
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
        let (resident_size, spilled_offset) = self.split_range(offset as usize, target.len());
        if resident_size < target.len() {
            self.read_spilled(spilled_offset, &mut target[resident_size..])?;
        }
        for (index, block_range, range) in
            split_into_blocks::<BLOCK_SIZE>(offset as usize, resident_size)
        {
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
        let (resident_size, spilled_offset) = self.split_range(offset as usize, source.len());
        let start = self.max_resident_size.min(offset as usize);
        let range = start..start + resident_size;
        let growth = range.end.saturating_sub(self.resident_size.get());
        if growth > 0 {
            // A rollback, which follows a failure or runs outside a task, must be able to finish.
            if let Some(space) = &self.space
                && with_current_task(|task| !task.failure.has_error()) == Some(true)
            {
                space.check_growth(growth)?;
            }
            self.resize(range.end);
        }
        for (index, block_range, range) in split_into_blocks::<BLOCK_SIZE>(start, resident_size) {
            self.blocks.borrow_mut()[index][block_range].copy_from_slice(&source[range]);
        }
        match &self.spill_space {
            Some(space) if resident_size < source.len() => {
                self.write_spilled(space, spilled_offset, &source[resident_size..])
            }
            _ => Ok(()),
        }
    }

    fn truncate(&self, size: u64) {
        self.resize(self.resident_size.get().min(size as usize));
        let spilled_size = (size as usize).saturating_sub(self.max_resident_size);
        self.spilled_size.update(|size| size.min(spilled_size));
        if spilled_size == 0 {
            self.spill_file.take();
        }
    }

    fn get_size(&self) -> u64 {
        (self.resident_size.get() + self.spilled_size.get()) as u64
    }

    fn is_spilled(&self) -> bool {
        self.spilled_size.get() > 0
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        self.resize(0);
    }
}
