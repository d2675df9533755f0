//! Unnamed files for what a large transaction cannot keep in memory.
//!
//! Nothing in them outlives its transaction, so they are never synced. Writes are buffered and cannot
//! fail. Only a flush can, and it then keeps its blocks, so a rollback still finds them on a full disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};

use rustix::io::{Errno, ReadWriteFlags, preadv2};
use tenure_protocol::page::{PAGE_SIZE, Page, ZERO_PAGE, compute_checksum};
use tenure_protocol::{SqlError, SqlState};

use crate::coroutine::run_blocking;
use crate::limits::{Limits, create_limit_error};
use crate::memory::free_memory;
use crate::writeback::start_writeback;

/// Other roles may share the disk, so a spill leaves this much of it free, or a twentieth if that is less.
const MIN_FREE_BYTES: u64 = 1 << 30;
const MAX_BLOCKS_PER_WRITE: usize = 64;

type Blocks = BTreeMap<u32, Box<Page>>;

/// The spill files of one database.
pub struct SpillSpace {
    directory: &'static Path,
    max_bytes: u64,
    max_buffered_block_count: usize,
    used_bytes: Cell<u64>,
}

impl SpillSpace {
    pub fn new(directory: &'static Path, limits: &Limits) -> Self {
        Self {
            directory,
            max_bytes: limits.max_spill_size_bytes,
            max_buffered_block_count: limits.spill_threshold_bytes / 32 / PAGE_SIZE,
            used_bytes: Cell::new(0),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.get()
    }
}

/// An array of blocks that are zero until they are written. One task uses it at a time.
pub struct SpillFile {
    space: Rc<SpillSpace>,
    /// The first flush creates it.
    file: Arc<OnceLock<File>>,
    buffered_blocks: RefCell<Blocks>,
    /// Of each block in the file.
    checksums: RefCell<Vec<u32>>,
}

impl SpillFile {
    pub fn new(space: &Rc<SpillSpace>) -> Self {
        Self {
            space: space.clone(),
            file: Arc::default(),
            buffered_blocks: RefCell::default(),
            checksums: RefCell::default(),
        }
    }

    pub fn write_block(&self, index: u32, block: Box<Page>) {
        self.buffered_blocks.borrow_mut().insert(index, block);
    }

    /// Overwrites the bytes from `offset` of one block. It may suspend the coroutine.
    pub fn write_bytes(&self, index: u32, offset: usize, bytes: &[u8]) -> Result<(), SqlError> {
        let range = offset..offset + bytes.len();
        if let Some(block) = self.buffered_blocks.borrow_mut().get_mut(&index) {
            block[range].copy_from_slice(bytes);
            return Ok(());
        }
        let mut block = Box::new(ZERO_PAGE);
        if bytes.len() < PAGE_SIZE {
            self.read_block(index, &mut block)?;
        }
        block[range].copy_from_slice(bytes);
        self.write_block(index, block);
        Ok(())
    }

    /// The block will not be read before it is written again.
    pub fn discard_block(&self, index: u32) {
        self.buffered_blocks.borrow_mut().remove(&index);
    }

    /// It may suspend the coroutine.
    pub fn read_block(&self, index: u32, target: &mut Page) -> Result<(), SqlError> {
        if let Some(block) = self.buffered_blocks.borrow().get(&index) {
            *target = **block;
            return Ok(());
        }
        let checksum = self.checksums.borrow().get(index as usize).copied();
        let Some((checksum, file)) = checksum.zip(self.file.get()) else {
            target.fill(0);
            return Ok(());
        };
        let offset = get_offset(index as usize);
        let result = match preadv2(
            file,
            &mut [IoSliceMut::new(target)],
            offset,
            ReadWriteFlags::NOWAIT,
        ) {
            Ok(PAGE_SIZE) => Ok(()),
            // A thread for each read would cost ten times as much as the read.
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => file.read_exact_at(target, offset),
            _ => self.read_from_disk(offset).map(|block| *target = block),
        };
        result.map_err(convert_error)?;
        if compute_checksum(target) != checksum {
            return Err(convert_error(io::Error::other(
                "a block does not match its checksum",
            )));
        }
        Ok(())
    }

    fn read_from_disk(&self, offset: u64) -> io::Result<Page> {
        let (file, mut block) = (self.file.clone(), ZERO_PAGE);
        run_blocking(move || {
            file.wait()
                .read_exact_at(&mut block, offset)
                .map(|()| block)
        })?
    }

    /// Writes the buffered blocks if there are many. It may suspend the coroutine.
    pub fn flush_if_full(&self) -> Result<(), SqlError> {
        let blocks = self.buffered_blocks.borrow();
        let last_index = blocks.keys().next_back().copied();
        let is_full = blocks.len() > self.space.max_buffered_block_count;
        drop(blocks);
        let Some(last_index) = last_index.filter(|_| is_full) else {
            return Ok(());
        };
        let old_count = self.checksums.borrow().len();
        let block_count = old_count.max(last_index as usize + 1);
        let (space, growth) = (&self.space, get_offset(block_count - old_count));
        if space.used_bytes.get() + growth > space.max_bytes {
            let subject = "the disk space for the database's large transactions";
            return Err(create_limit_error(
                SqlState::DISK_FULL,
                subject,
                space.max_bytes,
            ));
        }
        let (file, directory, blocks) = (
            self.file.clone(),
            space.directory,
            self.buffered_blocks.take(),
        );
        let write = move || {
            write_blocks(&file, directory, &blocks, get_offset(old_count))
                .map_err(|error| (error, blocks))
        };
        let written = run_blocking(write)
            .map_err(convert_error)?
            .map_err(|(error, blocks)| {
                self.buffered_blocks.replace(blocks);
                convert_error(error)
            })?;
        space.used_bytes.update(|size| size + growth);
        let mut checksums = self.checksums.borrow_mut();
        checksums.resize(block_count, compute_checksum(&ZERO_PAGE));
        for (index, checksum) in written {
            checksums[index as usize] = checksum;
        }
        Ok(())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        let block_count = self.checksums.get_mut().len();
        (self.space.used_bytes).update(|size| size - get_offset(block_count));
        let total_count = block_count + self.buffered_blocks.get_mut().len();
        free_memory(
            (std::mem::take(&mut self.file), self.buffered_blocks.take()),
            total_count,
        );
    }
}

fn get_offset(block_index: usize) -> u64 {
    block_index as u64 * PAGE_SIZE as u64
}

/// Returns the index and the checksum of each block.
fn write_blocks(
    file: &OnceLock<File>,
    directory: &Path,
    blocks: &Blocks,
    old_size: u64,
) -> io::Result<Vec<(u32, u32)>> {
    let file = match file.get() {
        Some(file) => file,
        None => tempfile::tempfile_in(directory).map(|created| file.get_or_init(|| created))?,
    };
    let disk = rustix::fs::fstatvfs(file)?;
    let min_free_bytes = MIN_FREE_BYTES.min(disk.f_blocks / 20 * disk.f_frsize);
    if disk.f_blocks > 0
        && disk.f_bavail.saturating_mul(disk.f_frsize) < min_free_bytes + get_offset(blocks.len())
    {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let (blocks, mut buffer) = (Vec::from_iter(blocks), Vec::new());
    let runs = blocks.chunk_by(|(left, _), (right, _)| **left + 1 == **right);
    for run in runs.flat_map(|run| run.chunks(MAX_BLOCKS_PER_WRITE)) {
        buffer.clear();
        run.iter()
            .for_each(|(_, block)| buffer.extend_from_slice(&block[..]));
        let offset = get_offset(*run[0].0 as usize);
        file.write_all_at(&buffer, offset)?;
        // An overwritten block may change many more times before the kernel writes it.
        if offset >= old_size {
            start_writeback(file, offset, buffer.len());
        }
    }
    Ok(Vec::from_iter(
        blocks
            .iter()
            .map(|(index, block)| (**index, compute_checksum(block))),
    ))
}

fn convert_error(error: io::Error) -> SqlError {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    let state = match error.kind() {
        StorageFull | QuotaExceeded | FileTooLarge => SqlState::DISK_FULL,
        _ => SqlState::IO_ERROR,
    };
    SqlError::new(
        state,
        format!("cannot spill the transaction to the compute node's disk: {error}"),
    )
    .with_hint(
        "Split the work into several transactions, or ask the operator to check --spill-dir.",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_disk_fails_the_flush_and_keeps_its_blocks() {
        let space = Rc::new(SpillSpace::new(Path::new("/tmp"), &Limits::default()));
        let (file, mut block) = (SpillFile::new(&space), ZERO_PAGE);
        let device = File::options().write(true).open("/dev/full").unwrap();
        file.file.set(device).unwrap();
        (0..1000).for_each(|index| file.write_block(index, Box::new([7; PAGE_SIZE])));
        let error = file.flush_if_full().unwrap_err();
        assert_eq!(error.state, SqlState::DISK_FULL, "{error}");
        file.read_block(999, &mut block).unwrap();
        assert_eq!((block, space.get_used_bytes()), ([7; PAGE_SIZE], 0));
    }
}
