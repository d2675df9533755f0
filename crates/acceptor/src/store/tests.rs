//! Compares the store with a list of records, under random appends, truncations, trims,
//! relocations and restarts.

use std::path::Path;

use bytes::Bytes;
use proptest::prelude::*;
use tenure_consensus::log::{JournalEntry, LogMetadata};
use tenure_protocol::{DatabaseId, Lsn, Term};

use super::{RecordRead, ReplayedLogs, Store};
use crate::journal::Writer;

const SEGMENT_SIZE: u32 = 16 << 10;
const DATABASE_COUNT: usize = 3;

#[derive(Clone, Debug)]
enum Change {
    Append { record_count: usize, size: usize },
    Truncate(u64),
    Trim(u64),
}

#[derive(Clone, Debug)]
enum Step {
    Change(usize, Change),
    /// The change happens between the read of each extent and its relocation.
    Compact {
        change: Change,
        is_released: bool,
    },
    Restart,
}

fn generate_change() -> impl Strategy<Value = Change> {
    let size = prop_oneof![20 => 8..200_usize, 3 => 200..5000_usize, 1 => Just(20_000)];
    prop_oneof![
        6 => (1..4_usize, size).prop_map(|(record_count, size)| Change::Append { record_count, size }),
        1 => (1..6_u64).prop_map(Change::Truncate),
        1 => (1..8_u64).prop_map(Change::Trim),
    ]
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        40 => (0..DATABASE_COUNT, generate_change()).prop_map(|(index, change)| Step::Change(index, change)),
        3 => (generate_change(), prop::bool::weighted(0.8))
            .prop_map(|(change, is_released)| Step::Compact { change, is_released }),
        1 => Just(Step::Restart),
    ]
}

struct TestStore {
    store: Store,
    logs: ReplayedLogs,
    writer: Writer,
    /// Every record of each log, trimmed ones included.
    expected: [Vec<Bytes>; DATABASE_COUNT],
}

impl TestStore {
    fn open(path: &Path, expected: [Vec<Bytes>; DATABASE_COUNT]) -> Self {
        let (store, logs, writer) = Store::open(path, SEGMENT_SIZE).unwrap();
        Self {
            store,
            logs,
            writer,
            expected,
        }
    }

    fn sync_journal(&mut self) {
        if let Some(batch) = self.store.journal.take_batch() {
            self.writer.write_batch(&batch).unwrap();
            self.store.journal.mark_synced(batch.end);
        }
    }

    fn apply_change(&mut self, database: DatabaseId, change: &Change) {
        let expected = &mut self.expected[database.0 as usize];
        let (metadata, log) = &mut **self.logs.entry(database).or_default();
        let mut changed = metadata.clone();
        let (trim_lsn, flush_lsn) = (metadata.log.trim_lsn.0, metadata.log.flush_lsn.0);
        if log.checkpoint_segment == 0 {
            self.store.write_change(
                database,
                log,
                JournalEntry::Metadata(LogMetadata::default()),
            );
        }
        let entry = match *change {
            Change::Append { record_count, size } => {
                let end = self.store.journal.get_end();
                let build_record = |index| {
                    let label = format!("{index}:{}:{};", end.offset, end.segment);
                    label.bytes().cycle().take(size).collect()
                };
                let records: Vec<Bytes> = (0..record_count).map(build_record).collect();
                expected.extend(records.clone());
                JournalEntry::Append {
                    term: Term::ZERO,
                    after_lsn: Lsn(flush_lsn),
                    records,
                    commit_lsn: Lsn(trim_lsn),
                }
            }
            Change::Truncate(count) => {
                changed.log.flush_lsn.0 = flush_lsn.saturating_sub(count).max(trim_lsn);
                expected.truncate(changed.log.flush_lsn.0 as usize);
                JournalEntry::Metadata(changed)
            }
            Change::Trim(count) => {
                changed.log.trim_lsn.0 = (trim_lsn + count).min(flush_lsn);
                changed.log.commit_lsn = changed.log.trim_lsn;
                JournalEntry::Metadata(changed)
            }
        };
        metadata.replay(&entry);
        self.store.write_change(database, log, entry);
    }

    fn read_records(&self, database: DatabaseId, after_lsn: Lsn, through_lsn: Lsn) -> Vec<Bytes> {
        let log = &self.logs[&database].1;
        match self
            .store
            .read_records(database, log, after_lsn, through_lsn)
            .unwrap()
        {
            RecordRead::Memory(records) => records,
            RecordRead::Disk(read) => read.read_records().unwrap(),
        }
    }

    fn compact_oldest_segment(&mut self, change: &Change, is_released: bool) {
        self.sync_journal();
        if self.store.journal.get_first_segment() == self.store.journal.get_end().segment {
            return;
        }
        for database in self.store.list_oldest_databases() {
            let (metadata, log) = &mut **self.logs.get_mut(&database).unwrap();
            for extent in self.store.begin_relocation(database, log, metadata) {
                if let Some(extent) = Store::find_remainder(&self.logs[&database].1, &extent) {
                    let records =
                        self.read_records(database, extent.after_lsn, extent.get_last_lsn());
                    self.apply_change(database, change);
                    let log = &mut self.logs.get_mut(&database).unwrap().1;
                    self.store.relocate_extent(database, log, &extent, records);
                }
            }
        }
        assert!(!is_released || self.store.release_oldest_segment());
    }

    fn check_records(&self) {
        for (index, expected) in self.expected.iter().enumerate() {
            let database = DatabaseId(index as u64);
            let log = self
                .logs
                .get(&database)
                .map(|log| log.0.log.clone())
                .unwrap_or_default();
            assert_eq!(log.flush_lsn.0, expected.len() as u64);
            let mut lsn = log.trim_lsn;
            while lsn < log.flush_lsn {
                let records = self.read_records(database, lsn, log.flush_lsn.min(Lsn(lsn.0 + 7)));
                assert!(!records.is_empty() && expected[lsn.0 as usize..].starts_with(&records));
                lsn.0 += records.len() as u64;
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn store_returns_exactly_the_live_records(steps in prop::collection::vec(generate_step(), 0..300)) {
        let directory = tempfile::tempdir().unwrap();
        let mut store = TestStore::open(directory.path(), Default::default());
        for step in steps.iter().chain([&Step::Restart]) {
            match step {
                Step::Change(index, change) => store.apply_change(DatabaseId(*index as u64), change),
                Step::Compact { change, is_released } => store.compact_oldest_segment(change, *is_released),
                Step::Restart => {
                    store.sync_journal();
                    let (expected, live_size) = (store.expected.clone(), store.store.usage.live_size);
                    drop(store);
                    store = TestStore::open(directory.path(), expected);
                    prop_assert!(store.store.usage.live_size <= live_size);
                }
            }
            store.check_records();
        }
    }
}

#[test]
fn segment_is_not_released_during_a_disk_read() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open(directory.path(), Default::default());
    let database = DatabaseId(0);
    for _ in 0..10 {
        store.apply_change(
            database,
            &Change::Append {
                record_count: 1,
                size: 10_000,
            },
        );
        store.sync_journal();
    }
    let read = store
        .store
        .read_records(database, &store.logs[&database].1, Lsn(0), Lsn(1));
    assert!(matches!(read, Ok(RecordRead::Disk(_))));
    store.compact_oldest_segment(&Change::Trim(10), false);
    assert!(!store.store.release_oldest_segment());
    drop(read);
    assert!(store.store.release_oldest_segment());
}

#[test]
fn log_ends_before_a_record_whose_relocation_was_lost() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open(directory.path(), Default::default());
    let append = Change::Append {
        record_count: 1,
        size: 10_000,
    };
    for _ in 0..3 {
        store.apply_change(DatabaseId(0), &append);
    }
    // Segment 3 gets the checkpoint, and segment 4 the copy of record 1.
    store.compact_oldest_segment(&Change::Trim(0), true);
    store.sync_journal();
    drop(store);
    std::fs::remove_file(directory.path().join("0000000000000004.segment")).unwrap();

    let mut expected = Default::default();
    for _ in 0..3 {
        let mut store = TestStore::open(directory.path(), expected);
        store.check_records();
        store.apply_change(DatabaseId(0), &append);
        store.sync_journal();
        expected = store.expected;
    }
}
