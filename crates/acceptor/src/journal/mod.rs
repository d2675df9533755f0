//! One append-only sequence of checksummed entries, shared by all databases.
//!
//! The journal is a chain of fixed-size segment files. Each is written in full before its first
//! use, so a sync changes no file metadata. The [`Appender`] assigns positions and buffers entries
//! in memory, the [`Writer`] makes a whole [`Batch`] of them durable with one sync, and a
//! background thread prepares and recycles segments. Entries are opaque bytes here.
//!
//! `docs/journal-format.md` specifies the files.

mod appender;
mod directory;
pub mod format;
mod pool;
mod reader;
mod replay;
mod synced_end;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use appender::{Appender, Batch};
use directory::Directory;
pub use format::FRAME_SIZE;
pub use pool::FULL_DISK_RETRY_INTERVAL;
pub use reader::{DiskReader, EntrySource};
pub use writer::Writer;

/// The address of an entry. Positions are ordered as the entries were appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub segment: u64,
    pub offset: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error("data directory {0} is locked by another process")]
    Locked(PathBuf),
    #[error(
        "{path} has format version {version}; this build reads version {}",
        format::VERSION
    )]
    UnknownVersion { path: PathBuf, version: u32 },
    #[error("the journal entry at offset {} of segment {} is corrupt", .0.offset, .0.segment)]
    Corrupt(Position),
    /// An entry larger than a segment extends its file, and a copy-on-write file system allocates
    /// for every write.
    #[error("the disk has no space for a write to {0}")]
    NoSpace(PathBuf),
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("a journal thread has stopped")]
    ThreadStopped,
}

impl JournalError {
    fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. }
            if matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge))
    }
}

trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, JournalError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, JournalError> {
        self.map_err(|cause| JournalError::Io {
            operation,
            path: path.to_owned(),
            cause,
        })
    }
}

/// Locks the journal in `path`, creating it if necessary, and passes each entry of its valid prefix
/// to `visit_entry`. Those entries are durable when this returns. New ones start a new segment.
pub fn open_journal(
    path: &Path,
    segment_size: u32,
    visit_entry: impl FnMut(Position, &[u8]) -> Result<(), JournalError>,
) -> Result<(Appender, Writer), JournalError> {
    let directory = Arc::new(Directory::lock(path)?);
    let replayed = replay::replay_segments(&directory, visit_entry)?;
    let pool = pool::Pool::start(directory.clone(), segment_size, replayed.get_range())?;
    let synced_end =
        synced_end::SyncedEndWriter::new(directory.get_synced_end_path(), replayed.first_sequence)?;
    let appender = Appender::new(directory, segment_size, replayed, pool.get_full_flag());
    Ok((appender, Writer::new(pool, synced_end)))
}
