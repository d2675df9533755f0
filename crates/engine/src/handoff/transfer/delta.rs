//! The parts of a transaction that can be large, as far as the candidate lacks them.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{CursorId, StateId};
use tenure_runtime::memory::{MemoryAccount, Reservation, reserve_rows};
use tenure_transaction::{
    BufferMark, LogSuffix, Read, ReadSet, RowWrite, WriteBuffer, measure_write,
};

use super::page_delta::{PageDelta, SentPages, StagedPages};
use crate::interface::{EngineError, create_transfer_error};
use crate::transaction::{Portal, Transaction};

/// A smaller transaction is no reason to refuse a handoff.
const MIN_CHECKED_SIZE: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct TransactionDelta {
    writes: LogSuffix<RowWrite>,
    /// Continues the earlier reads, or replaces all of them.
    reads: LogSuffix<Read>,
    pages: PageDelta,
    /// For each portal that has rows. `None` if they are a suffix of those that were sent.
    portal_rows: Vec<(CursorId, Option<Bytes>)>,
}

/// What the candidate has of one transaction.
pub(super) struct SentTransaction {
    pub id: StateId,
    /// See [`Transaction::get_transfer_size`]. This is as of the last delta, without what that left out.
    pub size: usize,
    write_count: usize,
    buffer_mark: BufferMark,
    read_count: usize,
    read_merge_count: u32,
    pages: SentPages,
    portal_rows: FxHashMap<CursorId, Bytes>,
}

#[derive(Default)]
pub(super) struct StagedTransaction {
    pub buffer: WriteBuffer,
    pub read_set: ReadSet,
    pub pages: StagedPages,
    pub portal_rows: FxHashMap<CursorId, Bytes>,
    read_count: usize,
    reservation: Option<Reservation>,
}

impl SentTransaction {
    pub fn new(id: StateId) -> Self {
        Self {
            id,
            size: 0,
            write_count: 0,
            buffer_mark: BufferMark::default(),
            read_count: 0,
            read_merge_count: 0,
            pages: SentPages::default(),
            portal_rows: FxHashMap::default(),
        }
    }

    /// Returns the size of what the candidate lacks. It stops counting at about `max_size`.
    pub fn measure_unsent(&self, transaction: &mut Transaction, max_size: usize) -> usize {
        let pages = transaction
            .snapshot
            .iter()
            .map(|it| self.pages.measure_unsent(&it.get_private_pages()));
        let portals = transaction
            .portals
            .iter()
            .filter(|portal| !self.has_rows_of(portal));
        let writes =
            &transaction.buffer.get_writes()[self.count_sent_writes(&transaction.buffer)..];
        let (reads, merge_count) = transaction.read_set.enable_log();
        let mut sizes = (pages.chain(portals.map(|portal| portal.rows.len())))
            .chain(writes.iter().map(measure_write))
            .chain(
                reads[self.count_sent_reads(merge_count)..]
                    .iter()
                    .map(Read::get_size),
            );
        let add_size = |sum, size| Some(sum + size).filter(|sum| *sum < max_size);
        sizes.try_fold(0, add_size).unwrap_or(max_size)
    }

    /// Takes about `remaining_size` bytes, and subtracts them from it.
    pub fn take_delta(
        &mut self,
        transaction: &mut Transaction,
        remaining_size: &mut usize,
    ) -> TransactionDelta {
        let (buffer, initial_size) = (&transaction.buffer, *remaining_size);
        let first_index = self.count_sent_writes(buffer);
        let writes = LogSuffix::new(
            buffer.get_writes(),
            first_index,
            remaining_size,
            measure_write,
        );
        (self.write_count, self.buffer_mark) = (writes.get_end_index(), buffer.get_mark());

        let (log, merge_count) = transaction.read_set.enable_log();
        let reads = LogSuffix::new(
            log,
            self.count_sent_reads(merge_count),
            remaining_size,
            Read::get_size,
        );
        (self.read_count, self.read_merge_count) = (reads.get_end_index(), merge_count);

        let pages = (transaction.snapshot.as_ref()).map(|snapshot| {
            self.pages
                .take_delta(&snapshot.get_private_pages(), remaining_size)
        });
        let portal_rows = self.take_portal_rows(&transaction.portals, remaining_size);
        self.size = match *remaining_size {
            0 => transaction
                .get_transfer_size()
                .min(self.size + initial_size),
            _ => transaction.get_transfer_size(),
        };
        TransactionDelta {
            writes,
            reads,
            pages: pages.unwrap_or_default(),
            portal_rows,
        }
    }

    fn take_portal_rows(
        &mut self,
        portals: &[Portal],
        remaining_size: &mut usize,
    ) -> Vec<(CursorId, Option<Bytes>)> {
        let (mut delta, mut sent_rows) = (Vec::new(), FxHashMap::default());
        for portal in portals.iter().filter(|portal| !portal.rows.is_empty()) {
            if self.has_rows_of(portal) {
                delta.push((portal.id, None));
            } else if *remaining_size > 0 {
                *remaining_size = remaining_size.saturating_sub(portal.rows.len());
                delta.push((portal.id, Some(portal.rows.clone())));
            } else {
                continue;
            }
            sent_rows.insert(portal.id, portal.rows.clone());
        }
        self.portal_rows = sent_rows;
        delta
    }

    /// `portal_rows` keeps each allocation alive, so no other rows can have its addresses.
    fn has_rows_of(&self, portal: &Portal) -> bool {
        self.portal_rows.get(&portal.id).is_some_and(|sent| {
            sent.len() >= portal.rows.len()
                && sent.as_ptr_range().end == portal.rows.as_ptr_range().end
        })
    }

    fn count_sent_writes(&self, buffer: &WriteBuffer) -> usize {
        self.write_count
            .min(buffer.count_unchanged(self.buffer_mark))
    }

    fn count_sent_reads(&self, merge_count: u32) -> usize {
        if merge_count == self.read_merge_count {
            self.read_count
        } else {
            0
        }
    }
}

impl StagedTransaction {
    pub fn apply_delta(
        &mut self,
        delta: TransactionDelta,
        account: &Arc<MemoryAccount>,
    ) -> Result<(), EngineError> {
        let TransactionDelta {
            writes,
            reads,
            pages,
            portal_rows,
        } = delta;
        writes
            .check_continuity(self.buffer.len())
            .map_err(create_transfer_error)?;
        self.buffer.truncate(writes.first_index);
        writes
            .entries
            .into_iter()
            .for_each(|write| self.buffer.push(write));

        match reads.first_index {
            0 => self.read_set = ReadSet::default(),
            index if index == self.read_count => {}
            index => {
                return Err(create_transfer_error(format!(
                    "{} reads continue at index {index}",
                    self.read_count
                )));
            }
        }
        self.read_count = reads.get_end_index();
        reads
            .entries
            .into_iter()
            .for_each(|read| self.read_set.add_read(read));

        self.pages.apply_delta(pages)?;
        let mut earlier_rows = std::mem::take(&mut self.portal_rows);
        for (id, rows) in portal_rows {
            let rows = rows
                .map(|rows| reserve_rows(account, rows.into()))
                .or_else(|| earlier_rows.remove(&id));
            self.portal_rows.extend(rows.map(|rows| (id, rows)));
        }
        self.reserve_memory(account)
    }

    fn reserve_memory(&mut self, account: &Arc<MemoryAccount>) -> Result<(), EngineError> {
        let row_size: usize = self.portal_rows.values().map(Bytes::len).sum();
        let size = self.buffer.get_size() + self.read_set.get_size() + self.pages.get_size();
        self.reservation = None;
        if size + row_size >= MIN_CHECKED_SIZE {
            self.reservation =
                Some(Reservation::try_new(account, size).map_err(EngineError::TransferMemory)?);
        }
        Ok(())
    }
}
