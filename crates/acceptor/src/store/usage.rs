//! Tracks what each log needs from the journal, and which logs each segment holds.
//!
//! Replay and normal operation both pass every entry through [`Usage::apply_entry`], so a restart
//! rebuilds the same index.

use std::collections::BTreeMap;
use std::sync::Arc;

use tenure_consensus::log::JournalEntry;
use tenure_protocol::DatabaseId;

use super::entry::{Body, Entry};
use super::index::{Extent, RecordIndex};
use crate::journal::Position;

/// Where one log is in the journal.
#[derive(Debug, Default)]
pub struct StoredLog {
    pub(super) index: RecordIndex,
    /// The start of the newest entry. The log is durable once the synced end has passed it.
    pub(super) newest_entry: Position,
    /// The segment and size of the newest metadata entry.
    pub(super) checkpoint_segment: u64,
    checkpoint_size: u32,
}

impl StoredLog {
    pub fn get_newest_entry(&self) -> Position {
        self.newest_entry
    }

    /// Returns the bytes of the entries that hold the untrimmed records.
    pub fn get_records_size(&self) -> u64 {
        self.index.get_size()
    }

    pub(super) fn get_live_size(&self) -> u64 {
        self.index.get_size() + u64::from(self.checkpoint_size)
    }
}

#[derive(Debug, Default)]
pub struct SegmentUsage {
    pub databases: Vec<DatabaseId>,
    /// Each disk read of the segment holds a clone.
    pub pin: Arc<()>,
}

#[derive(Debug, Default)]
pub struct Usage {
    /// Has no item for a segment without entries.
    pub segments: BTreeMap<u64, SegmentUsage>,
    /// The bytes of the entries that some log needs.
    pub live_size: u64,
}

impl Usage {
    pub fn apply_entry(
        &mut self,
        log: &mut StoredLog,
        entry: &Entry,
        position: Position,
        size: u32,
    ) {
        if log.newest_entry.segment != position.segment {
            let segment = self.segments.entry(position.segment).or_default();
            segment.databases.push(entry.database);
        }
        log.newest_entry = position;
        self.live_size -= log.get_live_size();
        match &entry.body {
            Body::Change(JournalEntry::Metadata(metadata)) => {
                log.index
                    .retain_range(metadata.log.trim_lsn, metadata.log.flush_lsn);
                log.checkpoint_segment = position.segment;
                log.checkpoint_size = size;
            }
            Body::Change(JournalEntry::Append {
                after_lsn, records, ..
            })
            | Body::Relocation { after_lsn, records } => {
                let extent = Extent::new(position, size, *after_lsn, records.len());
                log.index.insert(extent, entry.previous_offset);
            }
        }
        self.live_size += log.get_live_size();
    }
}
