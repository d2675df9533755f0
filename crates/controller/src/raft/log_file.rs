//! The Raft log and vote on disk: a sequence of [`Change`]s whose replay gives a [`Log`].
//!
//! One thread writes every queued change as one frame under one sync. A purge rewrites the file
//! with only what remains, which bounds its size.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use openraft::storage::IOFlushed;
use serde::{Deserialize, Serialize};
use tenure_node::SyncTimer;
use tokio::sync::mpsc;

use super::file_format::{self, MemberIdentity, ReadError};
use super::types::{Entry, LogId, Types, Vote};

/// The file grows by this many zeros at a time. A sync that changes the size also commits the file
/// system's journal, which is several times slower and delays every other sync on that disk.
const GROWTH_SIZE: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    SetVote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    PurgeThrough(LogId),
    /// Rewrites the file, and so is never stored.
    Clear,
}

#[derive(Clone, Debug, Default)]
pub struct Log {
    pub vote: Option<Vote>,
    pub last_purged_log_id: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    /// Whether the file ended with an invalid frame, which may be a synced one that is damaged.
    pub has_torn_tail: bool,
    pub requires_origin_file: bool,
}

impl Log {
    pub fn read_file(path: &Path, identity: MemberIdentity) -> Result<Self, ReadError> {
        let mut log = Self::default();
        if let Some(contents) = file_format::read_optional_file(path)? {
            let (payloads, tail) = file_format::split_file(&contents, identity)?;
            log.has_torn_tail = tail.iter().any(|byte| *byte != 0);
            log.requires_origin_file = file_format::requires_origin_file(&contents);
            for payload in payloads {
                for change in file_format::decode_value::<Vec<Change>>(payload)? {
                    log.apply_change(&change);
                }
            }
        }
        Ok(log)
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        let last_entry = self.entries.values().next_back();
        last_entry
            .map(|entry| entry.log_id)
            .or(self.last_purged_log_id)
    }

    pub fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Clear => *self = Self::default(),
            Change::SetVote(vote) => self.vote = Some(*vote),
            Change::Append(entries) => {
                self.entries.extend(
                    entries
                        .iter()
                        .map(|entry| (entry.log_id.index, entry.clone())),
                );
            }
            Change::TruncateAfter(log_id) => {
                self.entries
                    .split_off(&log_id.map_or(0, |log_id| log_id.index + 1));
            }
            Change::PurgeThrough(log_id) => {
                self.entries = self.entries.split_off(&(log_id.index + 1));
                self.last_purged_log_id = Some(*log_id);
            }
        }
    }

    fn write_file(&self, path: &Path, identity: MemberIdentity) -> io::Result<File> {
        let changes: Vec<Change> = (self.vote.map(Change::SetVote).into_iter())
            .chain(self.last_purged_log_id.map(Change::PurgeThrough))
            .chain([Change::Append(self.entries.values().cloned().collect())])
            .collect();
        // The empty last frame keeps damage to the synced contents from passing as a torn write.
        let empty_frame = file_format::encode_value(&Vec::<Change>::new())?;
        file_format::replace_file(
            path,
            identity,
            &[&file_format::encode_value(&changes)?, &empty_frame],
        )
    }
}

/// A change, and the callback to invoke once it is durable.
pub type WriteRequest = (Change, IOFlushed<Types>);

pub struct LogWriter {
    path: PathBuf,
    identity: MemberIdentity,
    /// Positioned after the last frame.
    file: File,
    /// The end of the zeros, or 0 while the file has none.
    allocated_size: u64,
    /// What the file holds. Entry payloads are shared with the log that readers see.
    log: Log,
}

impl LogWriter {
    /// Rewrites the file from `log`, which drops a torn last frame and makes the rest durable.
    pub fn create(path: PathBuf, identity: MemberIdentity, log: Log) -> io::Result<Self> {
        let file = log.write_file(&path, identity)?;
        Ok(Self {
            path,
            identity,
            file,
            allocated_size: 0,
            log,
        })
    }

    /// Serves `requests` until the channel closes or a write fails. A failed sync is final, because
    /// the kernel may have dropped the dirty pages.
    pub fn serve_requests(mut self, mut requests: mpsc::Receiver<WriteRequest>, timer: &SyncTimer) {
        let mut batch = Vec::new();
        while requests.blocking_recv_many(&mut batch, usize::MAX) > 0 {
            let (changes, callbacks): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            let result = timer.time_sync(|| self.write_changes(&changes));
            for callback in callbacks {
                callback.io_completed(result.as_ref().copied().map_err(|error| {
                    io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
                }));
            }
            if result.is_err() {
                return;
            }
        }
    }

    fn write_changes(&mut self, changes: &[Change]) -> io::Result<()> {
        changes
            .iter()
            .for_each(|change| self.log.apply_change(change));
        if changes
            .iter()
            .any(|change| matches!(change, Change::PurgeThrough(_) | Change::Clear))
        {
            self.file = self.log.write_file(&self.path, self.identity)?;
            self.allocated_size = 0;
            return Ok(());
        }
        self.sync_frame(changes)?;
        // Damage to the last frame passes as a torn write, which only peers can repair.
        match self.identity.count {
            1 => self.sync_frame(&[]),
            _ => Ok(()),
        }
    }

    fn sync_frame(&mut self, changes: &[Change]) -> io::Result<()> {
        // With two writes, a killed process could leave a torn frame.
        let mut frame = Vec::new();
        file_format::write_frame(&mut frame, &file_format::encode_value(&changes)?)?;
        self.file.write_all(&frame)?;
        let end_offset = self.file.stream_position()?;
        if end_offset >= self.allocated_size {
            self.file.write_all_at(&vec![0; GROWTH_SIZE], end_offset)?;
            self.allocated_size = end_offset + GROWTH_SIZE as u64;
        }
        tenure_node::delay_at_failpoint("slow-raft-sync", std::time::Duration::from_millis(1200));
        if cfg!(debug_assertions) {
            let name = format!("slow-raft-sync-of-member-{}", self.identity.index);
            tenure_node::delay_at_failpoint(&name, std::time::Duration::from_millis(2200));
        }
        self.file.sync_data()
    }
}
