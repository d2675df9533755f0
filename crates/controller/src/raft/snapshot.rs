//! Snapshots, built without stopping the live state.
//!
//! A snapshot is a clone of the state, which a blocking thread encodes into the file in parts.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use openraft::storage::RaftSnapshotBuilder;

use super::StateMachine;
use super::file_format::{self, MemberIdentity, ReadError};
use super::types::{LogId, Snapshot, SnapshotData, SnapshotMeta, Types};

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
                snapshot: SnapshotData::Encoded(contents.slice_ref(state)),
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
        self.replace_current(None);
    }

    /// Makes `state` durable and current, unless the current snapshot is newer. Blocks.
    pub fn save_if_newer(
        &self,
        meta: SnapshotMeta,
        state: impl StateMachine,
    ) -> io::Result<Snapshot> {
        let _guard = self
            .write_lock
            .lock()
            .expect("no thread panics while it writes a snapshot");
        let order = meta.last_log_id.cmp(&self.get_last_log_id());
        if order.is_gt() {
            file_format::replace_file_with(&self.path, self.identity, |file| {
                file_format::write_frame(file, &file_format::encode_value(&meta)?)?;
                file_format::stream_frame(file, |writer| state.write_encoding(writer))
            })?;
        }
        let snapshot = Snapshot {
            meta,
            snapshot: SnapshotData::State(Arc::new(move || state.encode())),
        };
        if order.is_ge() && snapshot.meta.last_log_id.is_some() {
            self.replace_current(Some(snapshot.clone()));
        }
        Ok(snapshot)
    }

    /// Returns the previous snapshot, which may take long to drop.
    fn replace_current(&self, snapshot: Option<Snapshot>) -> Option<Snapshot> {
        let mut current = self
            .current
            .lock()
            .expect("no thread panics while it holds the snapshot");
        std::mem::replace(&mut current, snapshot)
    }
}

pub struct SnapshotBuilder<S> {
    pub file: Arc<SnapshotFile>,
    pub state: S,
    pub meta: SnapshotMeta,
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for SnapshotBuilder<S> {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (file, meta) = (self.file.clone(), self.meta.clone());
        let state = self.state.clone();
        tokio::task::spawn_blocking(move || file.save_if_newer(meta, state)).await?
    }
}
