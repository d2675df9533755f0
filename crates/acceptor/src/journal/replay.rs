//! Finds the valid prefix of the journal after a restart.
//!
//! It starts at the first segment with a valid header. A file before that one was released, or its
//! logs end at their first gap.
//!
//! The prefix ends at the first entry that does not verify. Usually that is a torn tail or the
//! unused rest of the last segment. If later segments exist, or more was [synced](super::synced_end),
//! entries were lost, and the prefix is the journal as it was at an earlier time. The protocol
//! tolerates that like any outdated disk.
//! The directory is marked incomplete before the evidence of a loss is removed.
//!
//! After a power loss, the synced range can be outdated, so a torn tail may be damage too.

use std::fs::{self, File};
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use super::format::{self, FRAME_SIZE, HEADER_SIZE, SegmentEnd, SegmentHeader};
use super::synced_end::{SyncedRange, read_synced_range};
use super::writer::BLOCK_SIZE;
use super::{Directory, IoContext, JournalError, Position};

#[derive(Debug, Default)]
pub struct ReplayedSegments {
    pub first_sequence: u64,
    pub ends: Vec<SegmentEnd>,
    /// Whether an invalid entry or header follows the last valid entry.
    pub has_torn_tail: bool,
}

impl ReplayedSegments {
    pub fn get_range(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.ends.len() as u64
    }

    fn get_synced_range(&self) -> SyncedRange {
        (self.ends.last()).map_or_else(SyncedRange::default, |end| SyncedRange {
            first_segment: self.first_sequence,
            end: Position {
                segment: self.get_range().end - 1,
                offset: end.length,
            },
        })
    }

    fn is_continued_by(&self, header: &SegmentHeader) -> bool {
        (self.ends.last())
            .is_none_or(|end| header.sequence == self.get_range().end && *end == header.previous)
    }
}

pub fn replay_segments(
    directory: &Directory,
    mut visit_entry: impl FnMut(Position, &[u8]) -> Result<(), JournalError>,
) -> Result<ReplayedSegments, JournalError> {
    directory.finish_removal()?;
    let sequences = directory.list_segments()?;
    let mut replayed = ReplayedSegments {
        first_sequence: sequences.first().copied().unwrap_or(1),
        ends: Vec::new(),
        has_torn_tail: false,
    };
    if sequences.is_empty() {
        directory.mark_incomplete()?;
    }
    let mut bytes = Vec::new();
    let mut unused_paths = Vec::new();
    // A released file keeps a valid header, and a new spare has only zeros and follows the chain.
    let mut has_leading_invalid_header = false;
    for sequence in sequences {
        let path = directory.get_segment_path(sequence);
        match read_segment(&path, sequence, &mut bytes)? {
            Some(header) if replayed.is_continued_by(&header) => {
                if replayed.ends.is_empty() {
                    replayed.first_sequence = sequence;
                    if has_leading_invalid_header {
                        directory.mark_incomplete()?;
                    }
                }
                let end = visit_entries(&header, &bytes, &mut visit_entry)?;
                replayed.has_torn_tail = !is_padding_intact(&bytes, end.length as usize);
                replayed.ends.push(end);
            }
            Some(header) => {
                let target = path.with_extension(format!("{:016x}.discarded", header.salt));
                tracing::error!(
                    "the journal is corrupt before segment {sequence}; its logs will recover from \
                     the cluster. The segment is kept as {}, which may be deleted",
                    target.display()
                );
                directory.mark_incomplete()?;
                fs::rename(&path, &target).add_context("rename", &path)?;
            }
            None => {
                if replayed.ends.is_empty() && SegmentHeader::decode(&bytes).is_none() {
                    has_leading_invalid_header = true;
                    if bytes.iter().any(|byte| *byte != 0) {
                        directory.mark_incomplete()?;
                    }
                } else if sequence == replayed.get_range().end
                    && SegmentHeader::decode(&bytes).is_none()
                {
                    let contents = fs::read(&path).add_context("read", &path)?;
                    replayed.has_torn_tail |= contents.iter().any(|byte| *byte != 0);
                }
                unused_paths.push(path);
            }
        }
    }
    let actual = replayed.get_synced_range();
    let expected = read_synced_range(&directory.get_synced_end_path())?;
    if expected.is_none_or(|expected| !expected.is_covered_by(&actual)) {
        tracing::error!(
            ?actual,
            ?expected,
            "the journal lacks synced entries; its logs will recover from the cluster"
        );
        directory.mark_incomplete()?;
    }
    if replayed.has_torn_tail {
        directory.mark_torn_tail()?;
    }
    for path in unused_paths {
        fs::remove_file(&path).add_context("remove", &path)?;
    }
    directory.sync()?;
    Ok(replayed)
}

/// The writer pads the last block with zeros. Later blocks of a recycled file have old contents, so
/// the next block counts only if an entry's length field would reach it.
fn is_padding_intact(segment: &[u8], end_offset: usize) -> bool {
    let block_end = (end_offset + size_of::<u32>()).next_multiple_of(BLOCK_SIZE);
    let padding = &segment[end_offset..block_end.min(segment.len())];
    padding.iter().all(|byte| *byte == 0)
}

/// Reads the file into `bytes`, unless it is a spare that has not been used as segment `sequence`.
fn read_segment(
    path: &Path,
    sequence: u64,
    bytes: &mut Vec<u8>,
) -> Result<Option<SegmentHeader>, JournalError> {
    let mut file = File::open(path).add_context("open", path)?;
    bytes.clear();
    let mut prefix = file.by_ref().take(HEADER_SIZE as u64);
    prefix.read_to_end(bytes).add_context("read", path)?;
    match SegmentHeader::decode(bytes) {
        Some(header) if header.version != format::VERSION => Err(JournalError::UnknownVersion {
            path: path.to_owned(),
            version: header.version,
        }),
        Some(header) if header.sequence == sequence => {
            // The previous process may have died between a write and its sync.
            file.sync_data().add_context("sync", path)?;
            file.read_to_end(bytes).add_context("read", path)?;
            Ok(Some(header))
        }
        _ => Ok(None),
    }
}

fn visit_entries(
    header: &SegmentHeader,
    segment: &[u8],
    visit_entry: &mut impl FnMut(Position, &[u8]) -> Result<(), JournalError>,
) -> Result<SegmentEnd, JournalError> {
    let mut position = Position {
        segment: header.sequence,
        offset: HEADER_SIZE as u32,
    };
    while let Some((frame, payload)) = format::get_entry(segment, position.offset)
        && frame.is_valid_for(header.salt, position.offset, payload)
    {
        visit_entry(position, payload)?;
        position.offset += FRAME_SIZE as u32 + frame.length;
    }
    Ok(SegmentEnd {
        salt: header.salt,
        length: position.offset,
    })
}
