//! Records how far the journal is synced, which tells lost entries from a torn write.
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

use super::{IoContext, JournalError, Position};

const FILE_SIZE: usize = 16;
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);

fn encode_position(position: Position) -> [u8; FILE_SIZE] {
    let mut bytes = [0; FILE_SIZE];
    let (fields, mut checksum) = bytes.split_at_mut(FILE_SIZE - 4);
    let mut target = &mut *fields;
    target.put_u64_le(position.segment);
    target.put_u32_le(position.offset);
    checksum.put_u32_le(crc32fast::hash(fields));
    bytes
}

/// Returns `None` if the file is damaged. An earlier release did not write it, and a power loss can
/// leave a new one without contents. Both give the default position.
pub fn read_synced_end(path: &Path) -> Result<Option<Position>, JournalError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.add_context("read", path)?,
    };
    if bytes.iter().all(|byte| *byte == 0) {
        return Ok(Some(Position::default()));
    }
    let mut fields = &bytes[..];
    let position = Position {
        segment: fields.try_get_u64_le().unwrap_or_default(),
        offset: fields.try_get_u32_le().unwrap_or_default(),
    };
    Ok((bytes == encode_position(position)).then_some(position))
}

#[derive(Debug)]
pub struct SyncedEndWriter {
    path: PathBuf,
    /// The file, and the requests to the thread that syncs it.
    opened: Option<(File, SyncSender<()>)>,
}

impl SyncedEndWriter {
    pub fn new(path: PathBuf) -> Self {
        Self { path, opened: None }
    }

    pub fn write_position(&mut self, position: Position) -> Result<(), JournalError> {
        let (file, sync_requests) = match &mut self.opened {
            Some(opened) => opened,
            opened => opened.insert(open_file(&self.path).add_context("create", &self.path)?),
        };
        (file.write_all_at(&encode_position(position), 0)).add_context("write", &self.path)?;
        match sync_requests.try_send(()) {
            Err(mpsc::TrySendError::Disconnected(())) => Err(JournalError::ThreadStopped),
            _ => Ok(()),
        }
    }
}

fn open_file(path: &Path) -> io::Result<(File, SyncSender<()>)> {
    let mut options = File::options();
    let file = (options.write(true).create(true).truncate(false)).open(path)?;
    file.set_len(FILE_SIZE as u64)?;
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
