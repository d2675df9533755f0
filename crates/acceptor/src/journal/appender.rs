//! Assigns positions to entries and keeps the newest segments in memory.
//!
//! Entries are encoded straight into the image of their segment. The images are both the queue of
//! unwritten entries and the cache from which recent ones are read, so no log needs a cache of its
//! own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};

use super::format::{self, FRAME_SIZE, Frame, HEADER_SIZE, SegmentEnd, SegmentHeader};
use super::replay::ReplayedSegments;
use super::writer::BLOCK_SIZE;
use super::{Directory, DiskReader, EntrySource, JournalError, Position};

/// The number of images kept, beyond which only unsynced ones stay.
const CACHED_SEGMENT_COUNT: usize = 4;
/// How long the disk counts as short of space after it refused an entry, whose writer will repeat it.
const SHORTAGE_DURATION: Duration = Duration::from_secs(10);

/// The entries that one sync makes durable.
#[derive(Debug)]
pub struct Batch {
    /// The bytes for each segment, starting at a block boundary.
    pub(super) writes: Vec<(Position, Bytes)>,
    /// Once the writes are durable, the segments before this one are not needed.
    pub(super) release_before: Option<u64>,
    pub end: Position,
}

impl Batch {
    pub fn get_size(&self) -> usize {
        self.writes.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Adds the batch that was taken directly after this one.
    pub fn merge_with(mut self, next: Self) -> Self {
        for (start, bytes) in next.writes {
            match self.writes.last_mut() {
                Some((previous_start, previous)) if *previous_start == start => *previous = bytes,
                Some((previous_start, previous)) if previous_start.segment == start.segment => {
                    let mut merged = BytesMut::from(std::mem::take(previous));
                    merged.truncate((start.offset - previous_start.offset) as usize);
                    merged.extend_from_slice(&bytes);
                    *previous = merged.freeze();
                }
                _ => self.writes.push((start, bytes)),
            }
        }
        self.release_before = next.release_before.or(self.release_before);
        self.end = next.end;
        self
    }
}

/// The bytes of one segment.
#[derive(Debug)]
enum Image {
    Growable(Vec<u8>),
    /// Has one entry that is larger than a segment. Copying it would stall every other log.
    Oversized(Bytes),
}

impl Image {
    fn get_bytes(&self) -> &[u8] {
        match self {
            Self::Growable(bytes) => bytes,
            Self::Oversized(bytes) => bytes,
        }
    }
}

#[derive(Debug)]
pub struct Appender {
    /// Whether replay dropped a torn tail. It stands in for the marker file on a full disk.
    pub has_torn_tail: bool,
    directory: Arc<Directory>,
    segment_size: u32,
    first_segment: u64,
    /// One for each segment from `first_segment` on. The last is the open one.
    ends: VecDeque<SegmentEnd>,
    /// The disk space of the segments before the open one.
    finished_size: u64,
    /// The bytes of the last segments, the open one included.
    images: VecDeque<Image>,
    batched_end: Position,
    synced_end: Position,
    is_release_pending: bool,
    refused_at: Option<Instant>,
    is_disk_full: Arc<AtomicBool>,
}

impl Appender {
    pub(super) fn new(
        directory: Arc<Directory>,
        segment_size: u32,
        replayed: ReplayedSegments,
        is_disk_full: Arc<AtomicBool>,
    ) -> Self {
        let start = Position {
            segment: replayed.get_range().end,
            offset: 0,
        };
        let mut appender = Self {
            has_torn_tail: replayed.has_torn_tail,
            directory,
            segment_size,
            first_segment: replayed.first_sequence,
            finished_size: (replayed.ends.iter().rev().skip(1))
                .map(|end| u64::from(end.length.max(segment_size)))
                .sum(),
            ends: replayed.ends.into(),
            images: VecDeque::new(),
            batched_end: start,
            synced_end: start,
            is_release_pending: false,
            refused_at: None,
            is_disk_full,
        };
        appender.start_segment();
        appender
    }

    /// Appends the entry that `encode` writes, given the entry's position. It goes into a new
    /// segment unless `max_size` bytes fit in the open one. An entry larger than a segment gets a
    /// longer file to itself.
    pub fn append_entry(
        &mut self,
        max_size: usize,
        encode: impl FnOnce(Position, &mut Vec<u8>),
    ) -> Position {
        let length = self.get_end().offset as usize;
        if length > HEADER_SIZE && length + FRAME_SIZE + max_size > self.segment_size as usize {
            self.start_segment();
        }
        let position = self.get_end();
        let (Some(Image::Growable(image)), Some(end)) =
            (self.images.back_mut(), self.ends.back_mut())
        else {
            unreachable!("a segment with space is always open");
        };
        image.reserve_exact(FRAME_SIZE + max_size);
        image.extend_from_slice(&[0; FRAME_SIZE]);
        encode(position, image);
        let (frame, payload) = image[position.offset as usize..].split_at_mut(FRAME_SIZE);
        Frame::new(end.salt, position.offset, payload).encode(frame);
        end.length = image.len() as u32;
        if end.length > self.segment_size {
            let bytes = std::mem::take(image).into();
            self.images.pop_back();
            self.images.push_back(Image::Oversized(bytes));
        }
        position
    }

    fn start_segment(&mut self) {
        let sequence = self.first_segment + self.ends.len() as u64;
        self.finished_size += self.get_file_size(self.ends.back());
        let mut image = Vec::new();
        while self.images.len() >= CACHED_SEGMENT_COUNT
            && sequence - (self.images.len() as u64) < self.synced_end.segment
        {
            if let Some(Image::Growable(oldest)) = self.images.pop_front() {
                image = oldest;
            }
        }
        image.clear();
        image.shrink_to(self.segment_size as usize);
        image.reserve_exact(self.segment_size as usize);
        let header = SegmentHeader {
            version: format::VERSION,
            sequence,
            salt: rand::random(),
            previous: self.ends.back().copied().unwrap_or_default(),
        };
        header.encode(&mut image);
        self.images.push_back(Image::Growable(image));
        self.ends.push_back(SegmentEnd {
            salt: header.salt,
            length: HEADER_SIZE as u32,
        });
    }

    /// Returns the position after the last entry.
    pub fn get_end(&self) -> Position {
        Position {
            segment: self.first_segment + self.ends.len() as u64 - 1,
            offset: self.ends.back().map_or(0, |end| end.length),
        }
    }

    pub fn get_synced_end(&self) -> Position {
        self.synced_end
    }

    pub fn get_first_segment(&self) -> u64 {
        self.first_segment
    }

    pub fn get_segment_size(&self) -> u64 {
        self.segment_size.into()
    }

    pub fn get_finished_size(&self) -> u64 {
        self.finished_size
    }

    fn get_file_size(&self, end: Option<&SegmentEnd>) -> u64 {
        end.map_or(0, |end| end.length.max(self.segment_size).into())
    }

    /// Returns how many bytes wait for a sync.
    pub fn get_unsynced_size(&self) -> usize {
        let count = self.get_end().segment - self.synced_end.segment + 1;
        let images = self.images.iter().rev().take(count as usize);
        images.map(|image| image.get_bytes().len()).sum::<usize>() - self.synced_end.offset as usize
    }

    /// Records that replay has found a log without some of its entries.
    pub fn mark_incomplete(&self) -> Result<(), JournalError> {
        self.directory.mark_incomplete()
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Ordering::Relaxed)
    }

    /// Returns whether the disk has space for an entry of `size` bytes. One that outgrows its spare
    /// and finds no space would block all later entries, including the trims that free the disk.
    pub fn admit_entry(&mut self, size: usize) -> bool {
        // The margin covers the entry's encoding.
        if size < self.segment_size as usize / 2 {
            return true;
        }
        // The pool replaces the spares meanwhile.
        let required_size = (size + self.get_unsynced_size()) as u64 + 3 * self.get_segment_size();
        let is_admitted =
            (self.directory.get_available_size()).is_none_or(|it| it >= required_size);
        if !is_admitted {
            self.refused_at = Some(Instant::now());
        }
        is_admitted
    }

    /// Returns whether the disk is full, or has recently refused a large entry.
    pub fn lacks_space(&self) -> bool {
        self.is_disk_full() || (self.refused_at).is_some_and(|it| it.elapsed() < SHORTAGE_DURATION)
    }

    /// Releases the oldest segment, which is not the open one. Its file is reused once the entries
    /// appended so far are durable.
    pub fn release_first_segment(&mut self) {
        assert!(self.first_segment < self.synced_end.segment);
        self.first_segment += 1;
        self.finished_size -= self.get_file_size(self.ends.front());
        self.ends.pop_front();
        if self.images.len() > self.ends.len() {
            self.images.pop_front();
        }
        self.is_release_pending = true;
    }

    /// Returns what was appended or released since the previous batch, if anything.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let end = self.get_end();
        if end == self.batched_end && !self.is_release_pending {
            return None;
        }
        let start = std::mem::replace(&mut self.batched_end, end);
        let writes = (start.segment..=end.segment).filter_map(|segment| {
            let image = self.get_image(segment).expect("unsynced images are kept");
            let written = if segment == start.segment {
                start.offset
            } else {
                0
            };
            let offset = written - written % BLOCK_SIZE as u32;
            (image.get_bytes().len() > written as usize).then(|| {
                let bytes = match image {
                    Image::Growable(bytes) => Bytes::copy_from_slice(&bytes[offset as usize..]),
                    Image::Oversized(bytes) => bytes.slice(offset as usize..),
                };
                (Position { segment, offset }, bytes)
            })
        });
        Some(Batch {
            writes: writes.collect(),
            release_before: std::mem::take(&mut self.is_release_pending)
                .then_some(self.first_segment),
            end,
        })
    }

    pub fn mark_synced(&mut self, end: Position) {
        self.synced_end = end;
    }

    fn get_image(&self, segment: u64) -> Option<&Image> {
        let age = self.get_end().segment.checked_sub(segment)?;
        self.images.iter().nth_back(age as usize)
    }

    /// An oversized entry is read from disk once it is there, so that another thread copies it.
    pub fn is_in_memory(&self, segment: u64) -> bool {
        self.get_image(segment).is_some_and(|image| match image {
            Image::Growable(_) => true,
            Image::Oversized(bytes) => {
                let offset = bytes.len() as u32;
                self.synced_end < Position { segment, offset }
            }
        })
    }

    /// Returns a reader, usable on any thread, for a retained segment that is not in memory.
    pub fn create_disk_reader(&self, segment: u64) -> DiskReader {
        let end = self.ends[(segment - self.first_segment) as usize];
        DiskReader::new(self.directory.get_segment_path(segment), end)
    }
}

impl EntrySource for &Appender {
    fn read_entry(&mut self, position: Position) -> Result<&[u8], JournalError> {
        let image = self.get_image(position.segment);
        let entry = image.and_then(|image| format::get_entry(image.get_bytes(), position.offset));
        Ok(entry.ok_or(JournalError::Corrupt(position))?.1)
    }
}
