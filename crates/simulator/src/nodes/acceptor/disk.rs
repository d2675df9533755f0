//! An acceptor's disk: a journal of which only a prefix is synced.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tenure_consensus::log::{JournalEntry, LogMetadata};
use tenure_protocol::{DatabaseId, Lsn};

use crate::coverage::{Event, record_event};
use crate::runtime::random::draw_integer;
use crate::statement::remove_record_requests;

/// The result of replaying one log's journal entries.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct StoredLog {
    pub metadata: LogMetadata,
    records: BTreeMap<Lsn, Bytes>,
}

impl StoredLog {
    pub fn apply_entry(&mut self, entry: &JournalEntry) {
        self.metadata.replay(entry);
        match entry {
            JournalEntry::Append {
                after_lsn, records, ..
            } => {
                let lsns = (after_lsn.0 + 1..).map(Lsn);
                self.records.extend(lsns.zip(records.iter().cloned()));
            }
            JournalEntry::Metadata(_) => self.drop_unused_records(),
        }
    }

    /// # Panics
    ///
    /// If a record in `after_lsn + 1..=through_lsn` is not stored.
    pub fn read_records(&self, after_lsn: Lsn, through_lsn: Lsn) -> Vec<Bytes> {
        let lsns = (after_lsn.0 + 1..=through_lsn.0).map(Lsn);
        lsns.map(|lsn| self.records[&lsn].clone()).collect()
    }

    pub fn has_record(&self, lsn: Lsn, record: &Bytes) -> bool {
        lsn <= self.metadata.log.trim_lsn
            || self.records.get(&lsn).map(remove_record_requests).as_ref() == Some(record)
    }

    fn drop_unused_records(&mut self) {
        let log = &self.metadata.log;
        (self.records).retain(|lsn, _| log.trim_lsn < *lsn && *lsn <= log.flush_lsn);
    }
}

#[derive(Default)]
pub struct Disk {
    pub logs: BTreeMap<DatabaseId, StoredLog>,
    pub unsynced_entries: VecDeque<(DatabaseId, JournalEntry)>,
    /// An earlier copy of `logs`.
    pub backup: BTreeMap<DatabaseId, StoredLog>,
}

impl Disk {
    pub fn sync_entries(&mut self, entry_count: usize) {
        for (database, entry) in self.unsynced_entries.drain(..entry_count) {
            self.logs.entry(database).or_default().apply_entry(&entry);
        }
    }

    /// Keeps a random prefix of the unsynced entries. A torn entry fails its checksum, so it is
    /// lost whole, with all that follow it.
    pub fn lose_power(&mut self) {
        self.sync_entries(draw_integer(0..=self.unsynced_entries.len() as u64) as usize);
        if !std::mem::take(&mut self.unsynced_entries).is_empty() {
            record_event(Event::UnsyncedEntriesLost);
        }
    }

    /// Makes one of the last records of each log fail its checksum.
    pub fn corrupt_records(&mut self) {
        for log in self.logs.values_mut() {
            let lsn = (log.metadata.log.flush_lsn.0).saturating_sub(draw_integer(1..=4));
            log.metadata.discard_records_after(Lsn(lsn));
            log.drop_unused_records();
        }
    }
}
