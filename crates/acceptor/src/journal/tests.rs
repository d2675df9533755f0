//! What replay makes of torn, recycled, foreign and unwritable segment files.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::format::{SegmentEnd, SegmentHeader};
use super::{Appender, EntrySource, FRAME_SIZE, IoContext, JournalError, Position, Writer};
use crate::disk_identity;

const SEGMENT_SIZE: u32 = 16 << 10;

struct TestJournal {
    appender: Appender,
    writer: Writer,
    replayed: Vec<Vec<u8>>,
}

impl TestJournal {
    fn open(path: &Path) -> Result<Self, JournalError> {
        let mut replayed = Vec::new();
        let (appender, writer) = super::open_journal(path, SEGMENT_SIZE, |_, payload| {
            replayed.push(payload.to_vec());
            Ok(())
        })?;
        Ok(Self {
            appender,
            writer,
            replayed,
        })
    }

    fn write_entry(&mut self, payload: &[u8]) -> Result<Position, JournalError> {
        let position = self
            .appender
            .append_entry(payload.len(), |_, buffer| buffer.extend(payload));
        let batch = self.appender.take_batch().unwrap();
        self.writer.write_batch(&batch)?;
        self.appender.mark_synced(batch.end);
        Ok(position)
    }
}

fn get_segment_path(directory: &Path, sequence: u64) -> PathBuf {
    directory.join(format!("{sequence:016x}.segment"))
}

fn overwrite_bytes(directory: &Path, position: Position, bytes: &[u8]) {
    let file = fs::File::options()
        .write(true)
        .open(get_segment_path(directory, position.segment));
    file.unwrap()
        .write_all_at(bytes, position.offset.into())
        .unwrap();
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn entries_after_a_torn_one_never_return() {
    for torn_byte in 0..FRAME_SIZE as u32 + 4 {
        let directory = tempfile::tempdir().unwrap();
        let mut journal = TestJournal::open(directory.path()).unwrap();
        journal.write_entry(b"kept").unwrap();
        let mut position = journal.write_entry(b"torn").unwrap();
        journal.write_entry(b"intact, but after a gap").unwrap();
        drop(journal);
        position.offset += torn_byte;
        let bytes = fs::read(get_segment_path(directory.path(), 1)).unwrap();
        overwrite_bytes(
            directory.path(),
            position,
            &[!bytes[position.offset as usize]],
        );

        let mut journal = TestJournal::open(directory.path()).unwrap();
        assert_eq!(journal.replayed, [b"kept"]);
        journal.write_entry(b"next").unwrap();
        drop(journal);
        assert_eq!(
            TestJournal::open(directory.path()).unwrap().replayed,
            [b"kept", b"next"]
        );
    }
}

#[test]
fn previous_contents_of_a_recycled_segment_are_not_replayed() {
    // Each entry ends on a block boundary, so no padding hides the stale entry after the last one.
    let write_block = |journal: &mut TestJournal, byte| {
        let offset = match journal.appender.get_end().offset {
            SEGMENT_SIZE => super::format::HEADER_SIZE,
            offset => offset as usize % 4096,
        };
        journal
            .write_entry(&vec![byte; 4096 - offset - FRAME_SIZE])
            .unwrap()
    };
    let directory = tempfile::tempdir().unwrap();
    let mut journal = TestJournal::open(directory.path()).unwrap();
    for byte in 0.. {
        let position = write_block(&mut journal, byte);
        if journal.appender.get_first_segment() < position.segment {
            journal.appender.release_first_segment();
        }
        let bytes = fs::read(get_segment_path(directory.path(), position.segment)).unwrap();
        if position.offset == 4096 && bytes[8192] != 0 {
            drop(journal);
            let replayed = TestJournal::open(directory.path()).unwrap().replayed;
            let first_bytes: Vec<u8> = replayed.iter().map(|payload| payload[0]).collect();
            return assert_eq!(first_bytes, [byte - 1, byte]);
        }
    }
}

#[test]
fn segment_of_another_history_is_set_aside() {
    let [directory, other_directory] = [b"mine", b"else"].map(|payload| {
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            TestJournal::open(directory.path())
                .unwrap()
                .write_entry(payload)
                .unwrap();
        }
        directory
    });
    let get_path = |directory: &tempfile::TempDir| get_segment_path(directory.path(), 2);
    fs::copy(get_path(&other_directory), get_path(&directory)).unwrap();
    assert_eq!(
        TestJournal::open(directory.path()).unwrap().replayed,
        [b"mine"]
    );
    let mut paths = fs::read_dir(directory.path())
        .unwrap()
        .map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| path.extension().unwrap() == "discarded"));
}

#[test]
fn unknown_version_is_refused_and_left_alone() {
    let directory = tempfile::tempdir().unwrap();
    let mut bytes = Vec::new();
    let header = SegmentHeader {
        version: 2,
        sequence: 1,
        salt: 0,
        previous: SegmentEnd::default(),
    };
    header.encode(&mut bytes);
    let path = get_segment_path(directory.path(), 1);
    fs::write(&path, &bytes).unwrap();
    let result = TestJournal::open(directory.path());
    assert!(matches!(
        result,
        Err(JournalError::UnknownVersion { version: 2, .. })
    ));
    assert_eq!(fs::read(path).unwrap(), bytes);
}

#[test]
#[cfg(target_os = "linux")]
fn full_disk_is_reported_and_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let mut journal = TestJournal::open(directory.path()).unwrap();
    std::os::unix::fs::symlink("/dev/full", get_segment_path(directory.path(), 4)).unwrap();
    let entries: Vec<_> = (0..6).map(|byte| vec![byte; 10_000]).collect();
    for (index, entry) in entries.iter().enumerate() {
        journal.write_entry(entry).unwrap();
        if index == 1 {
            wait_until(|| journal.appender.is_disk_full());
        }
    }
    wait_until(|| !journal.appender.is_disk_full());
    drop(journal);
    assert_eq!(
        TestJournal::open(directory.path()).unwrap().replayed,
        entries
    );
}

#[test]
fn other_disk_errors_reach_the_writer() {
    let directory = tempfile::tempdir().unwrap();
    let mut journal = TestJournal::open(directory.path()).unwrap();
    fs::create_dir(get_segment_path(directory.path(), 4)).unwrap();
    for _ in 0..3 {
        journal.write_entry(&[0; 10_000]).unwrap();
    }
    let result = journal.write_entry(&[0; 10_000]);
    assert!(matches!(
        result,
        Err(JournalError::Io {
            operation: "create",
            ..
        })
    ));
}

#[test]
fn oversized_entry_is_read_from_memory_only_until_its_sync() {
    let directory = tempfile::tempdir().unwrap();
    let mut journal = TestJournal::open(directory.path()).unwrap();
    let payload = Vec::from_iter((0..3 * SEGMENT_SIZE + 1).map(|index| index as u8));
    let appender = &mut journal.appender;
    let position = appender.append_entry(payload.len(), |_, buffer| buffer.extend(&payload));
    assert!(appender.is_in_memory(position.segment));
    assert_eq!((&*appender).read_entry(position).unwrap(), payload);

    let batch = appender.take_batch().unwrap();
    journal.writer.write_batch(&batch).unwrap();
    appender.mark_synced(batch.end);
    assert!(!appender.is_in_memory(position.segment));
    let mut reader = appender.create_disk_reader(position.segment);
    assert_eq!(reader.read_entry(position).unwrap(), payload);

    journal.write_entry(b"next").unwrap();
    drop(journal);
    let replayed = TestJournal::open(directory.path()).unwrap().replayed;
    assert_eq!(replayed, [payload, b"next".to_vec()]);
}

#[test]
fn released_segment_that_returns_without_its_blocks_hides_no_later_one() {
    let directory = tempfile::tempdir().unwrap();
    for payload in [b"gone", b"kept", b"last"] {
        let mut journal = TestJournal::open(directory.path()).unwrap();
        journal.write_entry(payload).unwrap();
    }
    let zeros = [0; SEGMENT_SIZE as usize];
    fs::write(get_segment_path(directory.path(), 1), zeros).unwrap();
    for _ in 0..2 {
        let journal = TestJournal::open(directory.path()).unwrap();
        assert_eq!(journal.replayed, [b"kept", b"last"]);
    }
}

#[test]
fn segment_loses_its_name_before_its_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let locked = super::Directory::lock(directory.path()).unwrap();
    // A directory can be renamed but not unlinked, which stops the removal between its steps.
    fs::create_dir(get_segment_path(directory.path(), 1)).unwrap();
    locked.remove_segment(1).unwrap_err();
    assert_eq!(locked.list_segments().unwrap(), [0; 0]);
}

#[test]
fn entry_larger_than_the_free_space_is_refused_and_blocks_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let mut appender = TestJournal::open(directory.path()).unwrap().appender;
    assert!(appender.admit_entry(3 * SEGMENT_SIZE as usize) && !appender.lacks_space());
    assert!(!appender.admit_entry(usize::MAX / 2) && appender.lacks_space());
    assert!(appender.admit_entry(1) && !appender.is_disk_full());
}

#[test]
fn detected_loss_of_entries_marks_the_directory_incomplete() {
    let is_complete_after = |damage: &dyn Fn(&Path, Position)| {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let [position, _] = [b"one", b"two"].map(|payload| {
            TestJournal::open(path)
                .unwrap()
                .write_entry(payload)
                .unwrap()
        });
        disk_identity::mark_complete(path);
        damage(path, position);
        // The second start finds no damage.
        for _ in 0..2 {
            TestJournal::open(path).unwrap();
        }
        disk_identity::is_complete(path)
    };
    assert!(is_complete_after(&|_, _| {}));
    assert!(!is_complete_after(&|path, position| overwrite_bytes(
        path, position, &[7; 8]
    )));
    for byte in [0, 7] {
        assert!(!is_complete_after(&|path, position| {
            overwrite_bytes(
                path,
                Position {
                    offset: 0,
                    ..position
                },
                &[byte; 512],
            );
        }));
    }
    assert!(!is_complete_after(&|path, _| {
        fs::remove_dir_all(path).unwrap();
        fs::create_dir(path).unwrap();
    }));
}

/// Syncs three entries in the second segment, and passes their positions to `damage`. `trust-disk` is
/// refused only for a directory that is marked incomplete.
fn is_complete_after_damage(damage: impl FnOnce(&Path, [Position; 3])) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    TestJournal::open(path).unwrap().write_entry(b"0").unwrap();
    let mut journal = TestJournal::open(path).unwrap();
    let positions = [b"1", b"2", b"3"].map(|payload| journal.write_entry(payload).unwrap());
    drop(journal);
    disk_identity::mark_complete(path);
    damage(path, positions);
    // The first start overwrites the evidence.
    for _ in 0..2 {
        TestJournal::open(path).unwrap().write_entry(b"4").unwrap();
    }
    let is_complete = disk_identity::is_complete(path);
    disk_identity::mark_complete(path);
    TestJournal::open(path).unwrap();
    assert!(
        disk_identity::is_complete(path),
        "the loss is reported again"
    );
    is_complete
}

#[test]
fn corrupt_last_segment_marks_the_directory_incomplete() {
    for bytes in [&[7; 8][..], &[0; 4096]] {
        for index in 0..3 {
            assert!(!is_complete_after_damage(|path, positions| {
                overwrite_bytes(path, positions[index], bytes)
            }));
        }
        assert!(!is_complete_after_damage(|path, [position, ..]| {
            overwrite_bytes(
                path,
                Position {
                    offset: 0,
                    ..position
                },
                bytes,
            )
        }));
    }
    assert!(!is_complete_after_damage(|path, [.., position]| {
        let file = fs::File::options()
            .write(true)
            .open(get_segment_path(path, 2));
        file.unwrap().set_len(position.offset.into()).unwrap();
    }));
    for sequence in [1, 2] {
        assert!(!is_complete_after_damage(|path, _| {
            fs::remove_file(get_segment_path(path, sequence)).unwrap()
        }));
    }
    assert!(!is_complete_after_damage(|path, _| {
        fs::write(path.join("synced.end"), [7; 100]).unwrap()
    }));
}

#[test]
fn torn_write_and_earlier_release_leave_the_directory_complete() {
    assert!(is_complete_after_damage(|path, [.., mut position]| {
        position.offset += FRAME_SIZE as u32 + 1;
        overwrite_bytes(path, position, &[7; 100]);
    }));
    assert!(is_complete_after_damage(|path, _| {
        fs::remove_file(path.join("synced.end")).unwrap()
    }));
    assert!(is_complete_after_damage(|path, _| {
        fs::write(path.join("synced.end"), [0; 24]).unwrap()
    }));
}

#[test]
fn released_segment_leaves_the_directory_complete() {
    for is_earlier_release in [false, true] {
        assert!(is_complete_after_damage(|path, _| {
            let bytes = fs::read(path.join("synced.end")).unwrap();
            let mut journal = TestJournal::open(path).unwrap();
            journal.appender.release_first_segment();
            journal.write_entry(b"4").unwrap();
            drop(journal);
            assert!(!get_segment_path(path, 1).exists());
            if is_earlier_release {
                fs::write(path.join("synced.end"), bytes).unwrap();
            }
        }));
    }
}

#[test]
fn write_of_the_incomplete_marker_waits_for_space() {
    let mut results = vec![Ok(()), Err(std::io::ErrorKind::StorageFull.into())];
    let write = || {
        results
            .pop()
            .unwrap()
            .add_context("write to", Path::new("."))
    };
    super::directory::retry_while_disk_full(write).unwrap();
    assert!(results.is_empty());
}

#[test]
#[cfg(target_os = "linux")]
fn earlier_releases_directory_on_a_full_disk_still_releases_segments() {
    let directory = tempfile::tempdir().unwrap();
    let (path, end_path) = (directory.path(), directory.path().join("synced.end"));
    TestJournal::open(path).unwrap().write_entry(b"1").unwrap();
    fs::remove_file(&end_path).unwrap();
    let mut journal = TestJournal::open(path).unwrap();
    std::os::unix::fs::symlink("/dev/full", &end_path).unwrap();
    journal.write_entry(b"2").unwrap();
    fs::remove_file(&end_path).unwrap();
    journal.appender.release_first_segment();
    journal.write_entry(b"3").unwrap();
    wait_until(|| !get_segment_path(path, 1).exists());
}

#[test]
fn merged_batches_store_every_entry() {
    let sizes = [10, 20, 5000, 30, 4000, 9000, 1, 40_000, 7, 8, 16_000, 300];
    let entries = sizes.map(|size| Vec::from_iter((0..size).map(|index| (index % 251) as u8)));
    for batch_count in 1..=entries.len() {
        let directory = tempfile::tempdir().unwrap();
        let mut journal = TestJournal::open(directory.path()).unwrap();
        for entries in entries.chunks(batch_count) {
            let batches = entries.iter().map(|entry| {
                (journal.appender).append_entry(entry.len(), |_, buffer| buffer.extend(entry));
                journal.appender.take_batch().unwrap()
            });
            let batch = batches.reduce(super::Batch::merge_with).unwrap();
            assert_eq!(batch.end, journal.appender.get_end());
            journal.writer.write_batch(&batch).unwrap();
        }
        drop(journal);
        assert!(TestJournal::open(directory.path()).unwrap().replayed == entries);
    }
}
