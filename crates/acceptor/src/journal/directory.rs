//! The locked data directory and the names of the files in it.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::{FULL_DISK_RETRY_INTERVAL, IoContext, JournalError};

const SEGMENT_SUFFIX: &str = ".segment";
/// The name of a segment between its release and its deletion.
const RELEASED_NAME: &str = "released";
const SYNCED_END_NAME: &str = "synced.end";

#[derive(Debug)]
pub struct Directory {
    path: PathBuf,
    /// Holds the lock. It is on the directory itself, so there is no lock file to delete or copy.
    handle: File,
}

impl Directory {
    pub(super) fn lock(path: &Path) -> Result<Self, JournalError> {
        let path = std::path::absolute(path).add_context("resolve", path)?;
        let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&path).add_context("create", &path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            File::open(parent)
                .and_then(|handle| handle.sync_all())
                .add_context("sync", parent)?;
        }
        let handle = File::open(&path).add_context("open", &path)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path, handle }),
            Err(TryLockError::WouldBlock) => Err(JournalError::Locked(path)),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &path),
        }
    }

    pub(super) fn get_segment_path(&self, sequence: u64) -> PathBuf {
        self.path.join(format!("{sequence:016x}{SEGMENT_SUFFIX}"))
    }

    pub(super) fn get_synced_end_path(&self) -> PathBuf {
        self.path.join(SYNCED_END_NAME)
    }

    /// On a full disk, the release that follows matters more than a false report after a power loss.
    pub(super) fn sync_range_file(&self) -> Result<(), JournalError> {
        let path = self.get_synced_end_path();
        let result = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.and_then(|file| file.sync_data()),
        };
        match result.add_context("sync", &path) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    /// Returns the sequence numbers of the segment files in ascending order.
    pub(super) fn list_segments(&self) -> Result<Vec<u64>, JournalError> {
        let mut sequences = Vec::new();
        for entry in fs::read_dir(&self.path).add_context("list", &self.path)? {
            let name = entry.add_context("list", &self.path)?.file_name();
            let stem = name
                .to_str()
                .and_then(|name| name.strip_suffix(SEGMENT_SUFFIX));
            sequences.extend(stem.and_then(|stem| u64::from_str_radix(stem, 16).ok()));
        }
        sequences.sort_unstable();
        Ok(sequences)
    }

    /// A file system may free a file's blocks before its unlink is durable. So the segment first
    /// loses its name, and a power loss cannot return it to the chain with damaged contents.
    pub(super) fn remove_segment(&self, sequence: u64) -> Result<(), JournalError> {
        let path = self.get_segment_path(sequence);
        fs::rename(&path, self.path.join(RELEASED_NAME)).add_context("rename", &path)?;
        self.finish_removal()
    }

    /// Makes all renames durable, and deletes the released segment if there is one.
    pub(super) fn finish_removal(&self) -> Result<(), JournalError> {
        self.sync()?;
        let path = self.path.join(RELEASED_NAME);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.add_context("remove", &path),
        }
    }

    /// Records that entries may have been lost, so that `trust-disk` is refused. It waits for space,
    /// because replay goes on to remove the evidence.
    pub(super) fn mark_incomplete(&self) -> Result<(), JournalError> {
        retry_while_disk_full(|| {
            // A directory that has only joined another cluster is incomplete too, but has lost nothing.
            crate::disk_identity::mark_torn_tail(&self.path).add_context("write to", &self.path)?;
            crate::disk_identity::mark_incomplete(&self.path).add_context("write to", &self.path)
        })
    }

    /// A full disk can itself tear a write, so this does not wait for the space that only trims free.
    pub(super) fn mark_torn_tail(&self) -> Result<(), JournalError> {
        tracing::warn!(
            "the journal's last write is torn or damaged; its logs will recover from the cluster"
        );
        match crate::disk_identity::mark_torn_tail(&self.path).add_context("write to", &self.path) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    /// Returns `None` if the file system reports no capacity.
    pub(super) fn get_available_size(&self) -> Option<u64> {
        let status = rustix::fs::fstatvfs(&self.handle).ok()?;
        (status.f_blocks > 0).then(|| status.f_bavail.saturating_mul(status.f_frsize))
    }

    pub(super) fn sync(&self) -> Result<(), JournalError> {
        self.handle.sync_all().add_context("sync", &self.path)
    }
}

pub(super) fn retry_while_disk_full(
    mut write: impl FnMut() -> Result<(), JournalError>,
) -> Result<(), JournalError> {
    let mut is_logged = false;
    loop {
        match write() {
            Err(error) if error.is_disk_full() => {
                if !std::mem::replace(&mut is_logged, true) {
                    tracing::error!("{error}; the node does not start until the disk has space");
                }
                std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}
