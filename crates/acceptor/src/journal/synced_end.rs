//! Records the journal's synced range, which tells lost entries from a torn write or a released segment.
//!
//! The file is written after each sync of the journal and before its acknowledgements, so it never
//! exceeds the synced entries. A background thread syncs it, so only a power loss leaves it behind.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use bytes::{Buf, BufMut};

use super::{Batch, IoContext, JournalError, Position};

const FILE_SIZE: usize = 24;
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default)]
pub struct SyncedRange {
    /// It is durable before an earlier segment is released.
    pub first_segment: u64,
    pub end: Position,
}

impl SyncedRange {
    pub fn is_covered_by(&self, replayed: &Self) -> bool {
        // An earlier release may have written a later segment, and released others meanwhile.
        self.end.segment < replayed.end.segment
            || (self.end <= replayed.end && self.first_segment >= replayed.first_segment)
    }
}

fn encode_range(range: SyncedRange) -> [u8; FILE_SIZE] {
    let mut bytes = [0; FILE_SIZE];
    let (fields, mut checksum) = bytes.split_at_mut(FILE_SIZE - 4);
    let mut target = &mut *fields;
    target.put_u64_le(range.first_segment);
    target.put_u64_le(range.end.segment);
    target.put_u32_le(range.end.offset);
    checksum.put_u32_le(crc32fast::hash(fields));
    bytes
}

/// Returns `None` if the file is damaged. An earlier release did not write it, and a power loss can
/// leave a new one without contents. Both give the default range.
pub fn read_synced_range(path: &Path) -> Result<Option<SyncedRange>, JournalError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.add_context("read", path)?,
    };
    if bytes.iter().all(|byte| *byte == 0) {
        return Ok(Some(SyncedRange::default()));
    }
    let mut fields = &bytes[..];
    let first_segment = fields.try_get_u64_le().unwrap_or_default();
    let end = Position {
        segment: fields.try_get_u64_le().unwrap_or_default(),
        offset: fields.try_get_u32_le().unwrap_or_default(),
    };
    let range = SyncedRange { first_segment, end };
    Ok((bytes == encode_range(range)).then_some(range))
}

#[derive(Debug)]
pub struct SyncedEndWriter {
    path: PathBuf,
    first_segment: u64,
    has_stored_range: bool,
    /// The file, and the requests to the thread that syncs it.
    opened: Option<(File, SyncSender<()>)>,
}

impl SyncedEndWriter {
    pub fn new(path: PathBuf, first_segment: u64) -> Result<Self, JournalError> {
        let has_stored_range =
            read_synced_range(&path)?.is_some_and(|it| it.end != Position::default());
        Ok(Self {
            path,
            first_segment,
            has_stored_range,
            opened: None,
        })
    }

    pub fn record_batch(&mut self, batch: &Batch) -> Result<(), JournalError> {
        self.first_segment = batch.release_before.unwrap_or(self.first_segment);
        let range = SyncedRange {
            first_segment: self.first_segment,
            end: batch.end,
        };
        match self.write_range(range) {
            // The directory stays like an earlier release's until its trims have freed a block.
            Err(error) if error.is_disk_full() && !self.has_stored_range => Ok(()),
            result => result,
        }
    }

    fn write_range(&mut self, range: SyncedRange) -> Result<(), JournalError> {
        let (file, sync_requests) = match &mut self.opened {
            Some(opened) => opened,
            opened => opened.insert(open_file(&self.path).add_context("create", &self.path)?),
        };
        (file.write_all_at(&encode_range(range), 0)).add_context("write", &self.path)?;
        self.has_stored_range = true;
        match sync_requests.try_send(()) {
            Err(mpsc::TrySendError::Disconnected(())) => Err(JournalError::ThreadStopped),
            _ => Ok(()),
        }
    }
}

fn open_file(path: &Path) -> io::Result<(File, SyncSender<()>)> {
    let mut options = File::options();
    let file = (options.write(true).create(true).truncate(false)).open(path)?;
    if file.metadata()?.len() > FILE_SIZE as u64 {
        file.set_len(FILE_SIZE as u64)?;
    }
    File::open(path.parent().unwrap_or(path))?.sync_all()?;
    let (sender, requests) = mpsc::sync_channel(1);
    let (synced_file, path) = (file.try_clone()?, path.to_owned());
    let sync_file = move || {
        for () in requests {
            if let Err(error) = synced_file.sync_data().add_context("sync", &path)
                && !error.is_disk_full()
            {
                return tracing::error!("{error}");
            }
            thread::sleep(MIN_SYNC_INTERVAL);
        }
    };
    (thread::Builder::new().name("journal-end".into())).spawn(sync_file)?;
    Ok((file, sender))
}
