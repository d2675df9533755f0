//! Stores the metadata and records of many logs in the journal.
//!
//! A log consists of its newest metadata entry, the appends after it, and the entries that hold its
//! untrimmed records. Everything else is garbage. Segments are released oldest first, after what is
//! live in them has been written again, so an entry that truncates a record outlives that record.

mod entry;
pub mod fuzz;
mod index;
mod read;
#[cfg(test)]
mod tests;
mod usage;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_consensus::log::{JournalEntry, LogMetadata};
use tenure_protocol::{DatabaseId, Lsn};

use self::entry::{Body, Entry};
use self::index::Extent;
use self::read::DiskRead;
pub use self::read::RecordRead;
pub use self::usage::StoredLog;
use self::usage::Usage;
use crate::journal::{self, Appender, FRAME_SIZE, JournalError, Writer};

/// A read ends with the extent that reaches this size.
const MAX_READ_SIZE: u32 = 256 << 10;
/// The garbage that is always tolerated. It gives page servers time to trim recent records, which
/// then need no relocation.
const SLACK_SEGMENT_COUNT: u64 = 8;

pub type ReplayedLogs = FxHashMap<DatabaseId, Box<(LogMetadata, StoredLog)>>;

#[derive(Debug)]
pub struct Store {
    pub journal: Appender,
    usage: Usage,
}

impl Store {
    /// Replays the journal in `path`. Each returned log has all the records that its metadata claims.
    pub fn open(
        path: &Path,
        segment_size: u32,
    ) -> Result<(Self, ReplayedLogs, Writer), JournalError> {
        let mut usage = Usage::default();
        let mut logs = ReplayedLogs::default();
        let (journal, writer) = journal::open_journal(path, segment_size, |position, payload| {
            let entry = Entry::decode(position, payload)?;
            let (metadata, log) = &mut **logs.entry(entry.database).or_default();
            usage.apply_entry(log, &entry, position, (FRAME_SIZE + payload.len()) as u32);
            if let Body::Change(change) = &entry.body {
                metadata.replay(change);
            }
            Ok(())
        })?;
        let mut store = Self { journal, usage };
        for (database, replayed) in &mut logs {
            store.repair_log(*database, &mut replayed.0, &mut replayed.1)?;
        }
        Ok((store, logs, writer))
    }

    /// Corruption can cut the journal before the relocation of records or metadata whose original
    /// is already gone. The log then ends at its first gap, and a checkpoint makes that permanent.
    fn repair_log(
        &mut self,
        database: DatabaseId,
        metadata: &mut LogMetadata,
        log: &mut StoredLog,
    ) -> Result<(), JournalError> {
        let flush_lsn = metadata.log.flush_lsn;
        let end_lsn = log.index.find_contiguous_end(metadata.log.trim_lsn);
        if end_lsn < flush_lsn {
            self.journal.mark_incomplete()?;
        }
        if end_lsn < flush_lsn || log.index.iter_after(flush_lsn).next().is_some() {
            metadata.discard_records_after(end_lsn);
            let end_lsn = metadata.log.flush_lsn;
            tracing::warn!(%database, %end_lsn, "the journal has only a prefix of this log");
            self.write_change(database, log, JournalEntry::Metadata(metadata.clone()));
        }
        Ok(())
    }

    pub fn write_change(
        &mut self,
        database: DatabaseId,
        log: &mut StoredLog,
        change: JournalEntry,
    ) {
        self.write_entry(database, log, Body::Change(change));
    }

    /// Makes the entries of `log` garbage. Until they are released, a restart replays them.
    pub fn forget_log(&mut self, log: &StoredLog) {
        self.usage.live_size -= log.get_live_size();
    }

    fn write_entry(&mut self, database: DatabaseId, log: &mut StoredLog, body: Body) {
        let is_append = matches!(body, Body::Change(JournalEntry::Append { .. }));
        let mut entry = Entry {
            database,
            previous_offset: None,
            body,
        };
        let position = self
            .journal
            .append_entry(entry.get_max_size(), |position, buffer| {
                if is_append {
                    entry.previous_offset = log.index.find_chain_head(position.segment);
                }
                entry.encode(buffer);
            });
        let size = self.journal.get_end().offset - position.offset;
        self.usage.apply_entry(log, &entry, position, size);
    }

    /// Locates a non-empty prefix of the records in `after_lsn + 1..=through_lsn`.
    ///
    /// # Panics
    /// If the range is empty or the log does not have its first record.
    pub fn read_records(
        &self,
        database: DatabaseId,
        log: &StoredLog,
        after_lsn: Lsn,
        through_lsn: Lsn,
    ) -> Result<RecordRead, JournalError> {
        let mut extents: Vec<Extent> = Vec::new();
        let mut size = 0;
        for mut extent in log.index.iter_after(after_lsn).copied() {
            let is_other_segment = extents
                .last()
                .is_some_and(|last| last.segment != extent.segment);
            if extent.after_lsn >= through_lsn || size >= MAX_READ_SIZE || is_other_segment {
                break;
            }
            extent.clip_to_range(after_lsn, through_lsn);
            size += extent.size;
            extents.push(extent);
        }
        let first = extents.first().filter(|first| first.after_lsn == after_lsn);
        let segment = first.expect("the index has each record of the log").segment;
        Ok(if self.journal.is_in_memory(segment) {
            RecordRead::Memory(read::read_extents(&mut &self.journal, database, &extents)?)
        } else {
            RecordRead::Disk(DiskRead {
                database,
                extents,
                reader: self.journal.create_disk_reader(segment),
                _pin: self.usage.segments[&segment].pin.clone(),
            })
        })
    }

    /// Returns whether the oldest segment should be released. Waiting until half of the journal is
    /// garbage bounds both its size and the bytes written again for each byte released.
    pub fn needs_compaction(&self) -> bool {
        let slack_count = if self.journal.lacks_space() {
            1
        } else {
            SLACK_SEGMENT_COUNT
        };
        let max_size = 2 * self.usage.live_size + slack_count * self.journal.get_segment_size();
        self.journal.get_finished_size() > max_size
            && self.journal.get_first_segment() < self.journal.get_synced_end().segment
    }

    /// Returns the databases with an entry in the oldest segment.
    pub fn list_oldest_databases(&self) -> Vec<DatabaseId> {
        let segment = self.usage.segments.get(&self.journal.get_first_segment());
        segment.map_or_else(Vec::new, |segment| segment.databases.clone())
    }

    /// Moves the log's metadata out of the oldest segment, and returns the extents that are still
    /// in it. The caller reads each and passes it to [`Self::relocate_extent`].
    pub fn begin_relocation(
        &mut self,
        database: DatabaseId,
        log: &mut StoredLog,
        metadata: &LogMetadata,
    ) -> Vec<Extent> {
        let segment = self.journal.get_first_segment();
        if log.checkpoint_segment <= segment {
            self.write_change(database, log, JournalEntry::Metadata(metadata.clone()));
        }
        let extents = log.index.iter_after(Lsn::ZERO);
        extents
            .filter(|extent| extent.segment == segment)
            .copied()
            .collect()
    }

    /// Returns what trimming and truncation have left of `extent`, which is in a finished segment.
    pub fn find_remainder(log: &StoredLog, extent: &Extent) -> Option<Extent> {
        let current = log.index.iter_after(extent.after_lsn).next()?;
        (current.get_head() == extent.get_head()).then_some(*current)
    }

    /// Appends a copy of those `records` of `extent` that the log still has.
    pub fn relocate_extent(
        &mut self,
        database: DatabaseId,
        log: &mut StoredLog,
        extent: &Extent,
        mut records: Vec<Bytes>,
    ) {
        if let Some(remainder) = Self::find_remainder(log, extent) {
            let after_lsn = remainder.after_lsn;
            records.truncate((remainder.get_last_lsn().0 - extent.after_lsn.0) as usize);
            records.drain(..(after_lsn.0 - extent.after_lsn.0) as usize);
            self.write_entry(database, log, Body::Relocation { after_lsn, records });
        }
    }

    /// Releases the oldest segment, all of whose logs have been relocated. Returns false, and does
    /// nothing, while a disk read uses it.
    pub fn release_oldest_segment(&mut self) -> bool {
        let segment = self.journal.get_first_segment();
        let usage = self.usage.segments.get(&segment);
        if usage.is_some_and(|usage| Arc::strong_count(&usage.pin) > 1) {
            return false;
        }
        self.usage.segments.remove(&segment);
        self.journal.release_first_segment();
        true
    }
}
