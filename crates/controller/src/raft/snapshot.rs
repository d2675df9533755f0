//! Snapshots, built without stopping the live state.
//!
//! A snapshot is a clone of the state, which a blocking thread encodes.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use openraft::storage::RaftSnapshotBuilder;

use super::StateMachine;
use super::file_format::{self, MemberIdentity, ReadError};
use super::types::{LogId, Snapshot, SnapshotMeta, Types};

/// The newest snapshot, on disk and in memory.
pub struct SnapshotFile {
    path: PathBuf,
    identity: MemberIdentity,
    current: Mutex<Option<Snapshot>>,
    /// Orders a local build and an installation from the leader, which can overlap.
    write_lock: Mutex<()>,
}

impl SnapshotFile {
    pub fn open(path: PathBuf, identity: MemberIdentity) -> Result<Self, ReadError> {
        let mut current = None;
        if let Some(contents) = file_format::read_optional_file(&path)?.map(Bytes::from) {
            let [meta, state] = file_format::parse_file(&contents, identity)?[..] else {
                return Err(ReadError::Corrupt("the snapshot is incomplete".into()));
            };
            let meta = file_format::decode_value(meta)?;
            current = Some(Snapshot {
                meta,
                snapshot: contents.slice_ref(state),
            });
        }
        Ok(Self {
            path,
            identity,
            current: Mutex::new(current),
            write_lock: Mutex::default(),
        })
    }

    pub fn get_current(&self) -> Option<Snapshot> {
        self.current
            .lock()
            .expect("no thread panics while it holds the snapshot")
            .clone()
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.get_current()
            .and_then(|snapshot| snapshot.meta.last_log_id)
    }

    /// The file's directory has been moved away.
    pub fn clear(&self) {
        *self
            .current
            .lock()
            .expect("no thread panics while it holds the snapshot") = None;
    }

    /// Makes `snapshot` durable and current, unless the current one is at least as new. Blocks.
    pub fn save_if_newer(&self, snapshot: &Snapshot) -> io::Result<()> {
        let _guard = self
            .write_lock
            .lock()
            .expect("no thread panics while it writes a snapshot");
        if snapshot.meta.last_log_id > self.get_last_log_id() {
            let meta = file_format::encode_value(&snapshot.meta)?;
            file_format::replace_file(&self.path, self.identity, &[&meta, &snapshot.snapshot])?;
            *self
                .current
                .lock()
                .expect("no thread panics while it holds the snapshot") = Some(snapshot.clone());
        }
        Ok(())
    }
}

pub struct SnapshotBuilder<S> {
    pub file: Arc<SnapshotFile>,
    pub state: S,
    pub meta: SnapshotMeta,
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for SnapshotBuilder<S> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (file, meta) = (self.file.clone(), self.meta.clone());
        let state = self.state.clone();
        let build = move || {
            let snapshot = Snapshot {
                meta,
                snapshot: state.encode().into(),
            };
            file.save_if_newer(&snapshot)?;
            Ok(snapshot)
        };
        tokio::task::spawn_blocking(build).await?
    }
}
