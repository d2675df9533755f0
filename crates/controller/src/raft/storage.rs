//! Opens a controller's data directory: `raft/log`, `raft/snapshot`, `raft/origin` and `raft.lock`.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::{io, thread};

use tenure_node::{SyncTimer, remove_file_durably, sync_parent_directory};
use tokio::sync::mpsc;

use super::file_format::{MemberIdentity, ReadError};
use super::log_file::{Log, LogWriter};
use super::log_store::LogStore;
use super::origin::{LogOrigin, OriginFile};
use super::snapshot::SnapshotFile;

/// Log writes that may wait for the disk. When the queue is full, Raft waits.
const WRITE_QUEUE_LENGTH: usize = 1024;
/// An empty file. It exists from a start that drops a torn last frame, or has no log, until the replica has rejoined.
const TORN_FILE_NAME: &str = "log.torn";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("member_index {index} is not in the list of {count} controllers")]
    NotMember { index: usize, count: usize },
    #[error("cannot open the catalog in {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("another process uses the catalog in {path}")]
    Locked { path: PathBuf },
    #[error("cannot use the catalog in {path}: {reason}")]
    Incompatible { path: PathBuf, reason: String },
    #[error("the catalog in {path} is corrupt ({reason}), and no other controller has a copy")]
    CorruptOnlyCopy { path: PathBuf, reason: String },
}

pub struct Storage {
    pub directory: PathBuf,
    pub origin_file: OriginFile,
    pub sync_timer: SyncTimer,
    pub log_store: LogStore,
    pub snapshot_file: SnapshotFile,
    /// Holds the directory lock, and ends once `log_store` is dropped.
    pub writer_thread: thread::JoinHandle<()>,
}

/// Reads the stored state. A corrupt directory is renamed, and the controller starts empty. Blocks.
pub fn open_storage(data_dir: &Path, identity: MemberIdentity) -> Result<Storage, OpenError> {
    let wrap_io_error = |source| OpenError::Io {
        path: data_dir.to_owned(),
        source,
    };
    let directory = std::path::absolute(data_dir)
        .map_err(wrap_io_error)?
        .join("raft");
    fs::create_dir_all(data_dir).map_err(wrap_io_error)?;
    let lock_file = File::create(directory.with_extension("lock")).map_err(wrap_io_error)?;
    lock_file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => OpenError::Locked {
            path: data_dir.to_owned(),
        },
        TryLockError::Error(source) => wrap_io_error(source),
    })?;

    let mut contents = read_directory(&directory, identity);
    if let Err(ReadError::Corrupt(reason)) = &contents
        && identity.count > 1
    {
        let path = quarantine_directory(&directory, "corrupt").map_err(wrap_io_error)?;
        tracing::error!(%reason, path = %path.display(), "moved the corrupt catalog; starting empty");
        contents = read_directory(&directory, identity);
    }
    let path = data_dir.to_owned();
    let (log, snapshot_file, origin_file) = contents.map_err(|error| match error {
        ReadError::Io(source) => wrap_io_error(source),
        ReadError::Incompatible(reason) => OpenError::Incompatible { path, reason },
        // Starting empty would issue database ids and terms a second time.
        ReadError::Corrupt(reason) => OpenError::CorruptOnlyCopy { path, reason },
    })?;

    origin_file.ensure_file().map_err(wrap_io_error)?;
    if log.has_torn_tail {
        tracing::warn!("the last write to the catalog's log is torn or damaged, and is dropped");
    }
    if log.has_torn_tail || log.get_last_log_id().is_none() {
        mark_torn_tail(&directory).map_err(wrap_io_error)?;
    }
    let writer =
        LogWriter::create(directory.join("log"), identity, log.clone()).map_err(wrap_io_error)?;
    let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
    let sync_timer = SyncTimer::default();
    let writer_timer = sync_timer.clone();
    let writer_thread = thread::Builder::new()
        .name("raft-log".into())
        .spawn(move || {
            writer.serve_requests(receiver, &writer_timer);
            drop(lock_file);
        })
        .map_err(wrap_io_error)?;
    Ok(Storage {
        directory,
        origin_file,
        sync_timer,
        log_store: LogStore::new(log, sender),
        snapshot_file,
        writer_thread,
    })
}

fn mark_torn_tail(directory: &Path) -> io::Result<()> {
    let path = directory.join(TORN_FILE_NAME);
    File::create(&path)?.sync_all()?;
    sync_parent_directory(&path)
}

pub fn has_torn_tail(directory: &Path) -> bool {
    !matches!(directory.join(TORN_FILE_NAME).try_exists(), Ok(false))
}

/// If this fails, the next start only refuses `trust-disk`. Blocks.
pub fn clear_torn_tail(directory: &Path) -> io::Result<()> {
    remove_file_durably(&directory.join(TORN_FILE_NAME))
}

fn read_directory(
    directory: &Path,
    identity: MemberIdentity,
) -> Result<(Log, SnapshotFile, OriginFile), ReadError> {
    create_directory(directory)?;
    let mut log = Log::read_file(&directory.join("log"), identity)?;
    let snapshot_file = SnapshotFile::open(directory.join("snapshot"), identity)?;
    let origin_file = OriginFile::open(directory.join("origin"), identity)?;
    let has_origin = origin_file.get_origin() != LogOrigin::default();
    let snapshot_log_id = snapshot_file.get_last_log_id();
    // Only a comparison with other members needs the origin.
    let requires_origin = log.requires_origin_file && identity.count > 1;
    for (name, is_required) in [
        ("log", snapshot_log_id.is_some() || has_origin),
        ("origin", requires_origin),
    ] {
        if is_required && !directory.join(name).try_exists()? {
            return Err(ReadError::Corrupt(format!("the file {name} is missing")));
        }
    }
    if snapshot_log_id < log.last_purged_log_id {
        return Err(ReadError::Corrupt(
            "the snapshot is older than the start of the log".into(),
        ));
    }
    // After a crash between installing a snapshot and purging the log, probes must report the
    // snapshot's position. Every entry in such a log is covered or superseded by the snapshot.
    if snapshot_log_id > log.get_last_log_id() {
        log.entries.clear();
        log.last_purged_log_id = snapshot_log_id;
    }
    Ok((log, snapshot_file, origin_file))
}

fn create_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    (directory.ancestors().take(2)).try_for_each(sync_parent_directory)
}

/// Replaces `directory` with an empty one, and returns where its contents are now. Blocks.
pub fn replace_directory(directory: &Path) -> io::Result<PathBuf> {
    let path = quarantine_directory(directory, "replaced")?;
    create_directory(directory)?;
    mark_torn_tail(directory).map(|()| path)
}

fn quarantine_directory(directory: &Path, reason: &str) -> io::Result<PathBuf> {
    let path = (1..)
        .map(|number| directory.with_extension(format!("{reason}-{number}")))
        .find(|path| !path.exists())
        .expect("the sequence of names is endless");
    fs::rename(directory, &path)?;
    Ok(path)
}
