//! An external merge sort of index entries, by keys that compare as bytes.
//!
//! Other threads sort each chunk while the next one is read. The sorted runs go to a spill file.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::rc::Rc;

use tenure_protocol::page::{PAGE_SIZE, Page, ZERO_PAGE};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::{record_work, suspend_until};
use tenure_runtime::memory::Reservation;
use tenure_runtime::spill_file::SpillFile;
use tenure_transaction::{KeyValue, RecordFields, encode_field};
use tokio::task::{JoinHandle, spawn_blocking};

use super::entries::EntryBatch;
use crate::sqlite::IndexOrder;
use crate::task::TaskContext;

const MAX_RUNNING_SORT_COUNT: usize = 2;
/// The records, their keys, the array that is sorted and the run.
const SORT_BYTES_PER_CHUNK_BYTE: usize = 4;
/// In the unit of [`record_work`].
const MERGE_COST: usize = 256;

/// The sizes of the key, of its prefix that must be unique, and of the record. The key and the record follow.
type EntryHeader = [[u8; 4]; 3];

#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    /// No key is a prefix of another, so the record that follows it never decides the order.
    bytes: Vec<u8>,
    key_size: usize,
    unique_size: usize,
}

/// The end of a run that is not yet in its file.
#[derive(Default)]
struct RunBuffer {
    blocks: Vec<Box<Page>>,
    /// In the last block.
    free_size: usize,
    entry_count: usize,
    max_entry_size: usize,
}

impl RunBuffer {
    fn add_entry(&mut self, key: &[u8], unique_size: usize, record: &[u8]) {
        let header: EntryHeader =
            [key.len(), unique_size, record.len()].map(|it| (it as u32).to_le_bytes());
        for mut bytes in [header.as_flattened(), key, record] {
            while !bytes.is_empty() {
                if self.free_size == 0 {
                    self.blocks.push(Box::new(ZERO_PAGE));
                    self.free_size = PAGE_SIZE;
                }
                let (part, rest) = bytes.split_at(bytes.len().min(self.free_size));
                let block = self.blocks.last_mut().expect("a block has free space");
                block[PAGE_SIZE - self.free_size..][..part.len()].copy_from_slice(part);
                (bytes, self.free_size) = (rest, self.free_size - part.len());
            }
        }
        self.entry_count += 1;
        self.max_entry_size = self.max_entry_size.max(key.len() + record.len());
    }
}

fn sort_chunk(chunk: &EntryBatch, order: &IndexOrder) -> RunBuffer {
    let (mut keys, mut items) = (Vec::new(), Vec::with_capacity(chunk.count_entries()));
    for (index, record) in (0_u32..).zip(chunk.iter_entries()) {
        let (start, mut unique_size, mut has_null) = (keys.len(), 0, false);
        for ((field_count, value), format) in
            (1..).zip(RecordFields::new(record)).zip(&order.fields)
        {
            encode_field(&mut keys, value, *format);
            has_null |= value == KeyValue::Null;
            if field_count == order.unique_field_count && !has_null {
                unique_size = keys.len() - start;
            }
        }
        let (key, mut prefix) = (&keys[start..], [0; 16]);
        prefix[..key.len().min(16)].copy_from_slice(&key[..key.len().min(16)]);
        items.push((
            u128::from_be_bytes(prefix),
            [start, keys.len(), unique_size].map(|it| it as u32),
            index,
        ));
    }
    let get_key = |[start, end, _]: [u32; 3]| &keys[start as usize..end as usize];
    items.sort_unstable_by(|left, right| {
        (left.0.cmp(&right.0)).then_with(|| get_key(left.1).cmp(get_key(right.1)))
    });
    let mut run = RunBuffer::default();
    for (_, sizes, index) in items {
        run.add_entry(
            get_key(sizes),
            sizes[2] as usize,
            chunk.get_entry(index as usize),
        );
    }
    run
}

/// Reads one sorted run.
struct Run {
    file: Rc<SpillFile>,
    next_block_index: u32,
    block: Box<Page>,
    offset: usize,
    remaining_count: usize,
    max_entry_size: usize,
}

impl Run {
    /// Returns false at the end.
    fn read_entry(&mut self, entry: &mut Entry) -> Result<bool, SqlError> {
        if self.remaining_count == 0 {
            return Ok(false);
        }
        self.remaining_count -= 1;
        let mut header = EntryHeader::default();
        self.read_bytes(header.as_flattened_mut())?;
        let [key_size, unique_size, record_size] = header.map(|it| u32::from_le_bytes(it) as usize);
        (entry.key_size, entry.unique_size) = (key_size, unique_size);
        entry.bytes.resize(key_size + record_size, 0);
        record_work(MERGE_COST + entry.bytes.len())?;
        self.read_bytes(&mut entry.bytes).map(|()| true)
    }

    #[inline]
    fn read_bytes(&mut self, mut target: &mut [u8]) -> Result<(), SqlError> {
        while self.offset + target.len() > PAGE_SIZE {
            let (part, rest) = target.split_at_mut(PAGE_SIZE - self.offset);
            part.copy_from_slice(&self.block[self.offset..]);
            self.file
                .read_block(self.next_block_index, &mut self.block)?;
            (target, self.offset, self.next_block_index) = (rest, 0, self.next_block_index + 1);
        }
        target.copy_from_slice(&self.block[self.offset..][..target.len()]);
        self.offset += target.len();
        Ok(())
    }
}

/// Every method runs on a coroutine.
pub struct SortedEntries {
    runs: Vec<Run>,
    /// The next entry of each unfinished run, with the index of that.
    heads: BinaryHeap<Reverse<Box<(Entry, usize)>>>,
    current: Entry,
}

impl SortedEntries {
    fn merge_runs(mut runs: Vec<Run>) -> Result<Self, SqlError> {
        let mut heads = BinaryHeap::new();
        for (index, run) in runs.iter_mut().enumerate() {
            let mut entry = Entry::default();
            if run.read_entry(&mut entry)? {
                heads.push(Reverse(Box::new((entry, index))));
            }
        }
        Ok(Self {
            runs,
            heads,
            current: Entry::default(),
        })
    }

    /// Returns whether the new current entry repeats the unique key of the previous one, or `None` at the end.
    fn advance(&mut self) -> Result<Option<bool>, SqlError> {
        let Some(mut head) = self.heads.peek_mut() else {
            return Ok(None);
        };
        let (entry, index) = &mut *head.0;
        let is_duplicate = entry.unique_size > 0
            && self
                .current
                .bytes
                .starts_with(&entry.bytes[..entry.unique_size]);
        std::mem::swap(entry, &mut self.current);
        if !self.runs[*index].read_entry(entry)? {
            PeekMut::pop(head);
        }
        Ok(Some(is_duplicate))
    }

    /// Returns an empty batch at the end, and `None` at a duplicate of a unique key.
    pub fn read_batch(&mut self) -> Result<Option<EntryBatch>, SqlError> {
        let mut batch = EntryBatch::default();
        while !batch.is_full()
            && let Some(is_duplicate) = self.advance()?
        {
            if is_duplicate {
                return Ok(None);
            }
            batch.add_entry(&self.current.bytes[self.current.key_size..]);
        }
        Ok(Some(batch))
    }
}

/// Every method but the constructor runs on a coroutine.
pub struct Sorter<'a> {
    context: &'a TaskContext,
    order: &'a IndexOrder,
    running_sorts: VecDeque<(JoinHandle<RunBuffer>, Reservation)>,
    file: Rc<SpillFile>,
    block_count: u32,
    runs: Vec<Run>,
}

impl<'a> Sorter<'a> {
    pub fn new(context: &'a TaskContext, order: &'a IndexOrder) -> Self {
        Self {
            context,
            order,
            running_sorts: VecDeque::new(),
            file: Rc::new(SpillFile::new(&context.spill_space)),
            block_count: 0,
            runs: Vec::new(),
        }
    }

    pub fn add_chunk(&mut self, chunk: EntryBatch) -> Result<(), SqlError> {
        let account = &self.context.memory_account;
        self.finish_sorts(if account.has_spare_memory() {
            MAX_RUNNING_SORT_COUNT - 1
        } else {
            0
        })?;
        let reservation =
            Reservation::try_new(account, chunk.get_size() * SORT_BYTES_PER_CHUNK_BYTE)?;
        let order = self.order.clone();
        self.running_sorts.push_back((
            spawn_blocking(move || sort_chunk(&chunk, &order)),
            reservation,
        ));
        Ok(())
    }

    /// The merge holds an entry of each run. Earlier passes keep those within about `max_size` bytes.
    pub fn finish(mut self, max_size: usize) -> Result<SortedEntries, SqlError> {
        self.finish_sorts(0)?;
        let count_mergeable_runs = |runs: &[Run]| {
            let entry_size = runs.iter().map(|it| it.max_entry_size).max().unwrap_or(0);
            (max_size / (entry_size + PAGE_SIZE)).max(2).min(runs.len())
        };
        while count_mergeable_runs(&self.runs) < self.runs.len() {
            let mut inputs = std::mem::take(&mut self.runs);
            self = Self::new(self.context, self.order);
            while !inputs.is_empty() {
                let start = inputs.len() - count_mergeable_runs(&inputs);
                self.write_merged_run(SortedEntries::merge_runs(inputs.split_off(start))?)?;
            }
        }
        SortedEntries::merge_runs(self.runs)
    }

    fn finish_sorts(&mut self, remaining_count: usize) -> Result<(), SqlError> {
        while self.running_sorts.len() > remaining_count
            && let Some((sort, _reservation)) = self.running_sorts.pop_front()
        {
            let buffer = suspend_until(sort)?.map_err(|error| {
                SqlError::new(
                    SqlState::INTERNAL_ERROR,
                    format!("cannot sort the index: {error}"),
                )
            })?;
            self.finish_run(self.block_count, buffer)?;
        }
        Ok(())
    }

    fn write_merged_run(&mut self, mut entries: SortedEntries) -> Result<(), SqlError> {
        let (first_block_index, mut buffer) = (self.block_count, RunBuffer::default());
        while entries.advance()?.is_some() {
            let (key, record) = entries.current.bytes.split_at(entries.current.key_size);
            buffer.add_entry(key, entries.current.unique_size, record);
            let full_count = buffer.blocks.len() - 1;
            self.write_blocks(buffer.blocks.drain(..full_count))?;
        }
        self.finish_run(first_block_index, buffer)
    }

    fn finish_run(&mut self, first_block_index: u32, buffer: RunBuffer) -> Result<(), SqlError> {
        self.runs.push(Run {
            file: self.file.clone(),
            next_block_index: first_block_index,
            block: Box::new(ZERO_PAGE),
            offset: PAGE_SIZE,
            remaining_count: buffer.entry_count,
            max_entry_size: buffer.max_entry_size,
        });
        self.write_blocks(buffer.blocks.into_iter())
    }

    fn write_blocks(&mut self, blocks: impl Iterator<Item = Box<Page>>) -> Result<(), SqlError> {
        for block in blocks {
            self.file.write_block(self.block_count, block);
            self.block_count += 1;
            self.file.flush_if_full()?;
        }
        Ok(())
    }
}
