//! Moves the commits since the oldest snapshot, of which one long transaction keeps tens of thousands.
//!
//! Encoding them would take a fifth of the old writer's thread, and indexing them half of the candidate's.
//! So each end gives a large amount to another thread, and works by itself if none starts.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread::{Builder, JoinHandle};

use bytes::Bytes;
use tenure_protocol::{ClusterVersion, Lsn};
use tenure_runtime::memory::{MemoryAccount, free_memory};
use tenure_transaction::{CommitDelta, CommitIndex};
use tokio::sync::watch;

use super::parts::{decode_part, encode_with_version};
use crate::interface::{EngineError, create_transfer_error};

/// As [`CommitIndex::get_size`] counts. The encoding of small rows takes about a quarter of that.
const MAX_DELTA_SIZE: usize = 512 << 10;
/// Fewer keys are left for the final part.
const MIN_AHEAD_KEY_COUNT: u64 = 64;
/// Twice the parts that a feed sends in a row.
const MAX_QUEUED_DELTA_COUNT: usize = 8;
/// A smaller first delta is not worth a thread on the candidate.
const MIN_BACKGROUND_ENCODED_SIZE: usize = 32 << 10;
/// Fewer locks and recent commits are no reason to refuse a handoff.
const MIN_CHECKED_SIZE: usize = 1 << 20;

struct QueuedDelta {
    delta: CommitDelta,
    version: ClusterVersion,
    encoding: OnceLock<Bytes>,
}

#[derive(Default)]
pub(super) struct CommitExporter {
    /// The commits through this LSN are sent or queued.
    lsn: Lsn,
    queue: VecDeque<Arc<QueuedDelta>>,
    encoder: Option<mpsc::Sender<Weak<QueuedDelta>>>,
}

impl QueuedDelta {
    /// Never waits for the other thread, which may be descheduled.
    fn get_encoding(&self) -> Bytes {
        (self.encoding.get().cloned())
            .unwrap_or_else(|| encode_with_version(self.version, &self.delta))
    }
}

impl CommitExporter {
    pub fn has_queued_deltas(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the next encoded delta, unless the unsent commits are few.
    pub fn take_ahead(&mut self, commits: &CommitIndex, version: ClusterVersion) -> Option<Bytes> {
        while self.queue.len() < MAX_QUEUED_DELTA_COUNT
            && commits.count_keys_since(self.lsn) >= MIN_AHEAD_KEY_COUNT
        {
            let queued = Arc::new(QueuedDelta {
                delta: commits.export_since(&mut self.lsn, &mut { MAX_DELTA_SIZE }),
                version,
                encoding: OnceLock::new(),
            });
            if self.has_queued_deltas() {
                let encoder = self.encoder.get_or_insert_with(start_encoder);
                let _ = encoder.send(Arc::downgrade(&queued));
            }
            self.queue.push_back(queued);
        }
        self.encoder.take_if(|_| self.queue.len() <= 1);
        Some(self.queue.pop_front()?.get_encoding())
    }

    /// Returns all remaining deltas.
    pub fn take_final(&mut self, commits: &CommitIndex, version: ClusterVersion) -> Vec<Bytes> {
        let delta = commits.export_since(&mut self.lsn, &mut { usize::MAX });
        (self.queue.drain(..).map(|queued| queued.get_encoding()))
            .chain([encode_with_version(version, &delta)])
            .collect()
    }
}

fn start_encoder() -> mpsc::Sender<Weak<QueuedDelta>> {
    let (sender, receiver) = mpsc::channel::<Weak<QueuedDelta>>();
    let _ = Builder::new().spawn(move || {
        for queued in receiver.iter().filter_map(|queued| queued.upgrade()) {
            let _ = queued.encoding.set(queued.get_encoding());
        }
    });
    sender
}

#[derive(Default)]
pub(super) struct CommitImporter {
    /// `None` before the first delta, and while `indexer` has it.
    index: Option<CommitIndex>,
    indexer: Option<Indexer>,
}

struct Indexer {
    deltas: Option<mpsc::Sender<Bytes>>,
    thread: JoinHandle<Result<CommitIndex, EngineError>>,
    /// Closes when the thread ends.
    exit: watch::Receiver<()>,
}

impl Indexer {
    fn start(account: Arc<MemoryAccount>) -> Option<Self> {
        let ((deltas, receiver), (exit_sender, exit)) = (mpsc::channel(), watch::channel(()));
        let build_index = move || {
            let (_exit_sender, mut index) = (exit_sender, CommitIndex::default());
            (receiver.iter()).try_for_each(|delta| import_delta(&mut index, delta, &account))?;
            Ok(index)
        };
        Some(Self {
            deltas: Some(deltas),
            thread: Builder::new().spawn(build_index).ok()?,
            exit,
        })
    }
}

impl CommitImporter {
    pub fn add_delta(
        &mut self,
        delta: Bytes,
        account: &Arc<MemoryAccount>,
    ) -> Result<(), EngineError> {
        let is_first = self.index.is_none() && self.indexer.is_none();
        if is_first && delta.len() >= MIN_BACKGROUND_ENCODED_SIZE {
            self.indexer = Indexer::start(account.clone());
        }
        match self.indexer.as_ref().and_then(|it| it.deltas.as_ref()) {
            Some(deltas) if deltas.send(delta.clone()).is_ok() => Ok(()),
            _ => import_delta(self.join_indexer()?, delta, account),
        }
    }

    /// Later deltas are indexed by the caller. The result closes once that would not block.
    pub fn stop_indexer(&mut self) -> Option<watch::Receiver<()>> {
        let indexer = self.indexer.as_mut()?;
        indexer.deltas = None;
        Some(indexer.exit.clone())
    }

    /// Returns the index with all deltas so far.
    pub fn join_indexer(&mut self) -> Result<&mut CommitIndex, EngineError> {
        if let Some(Indexer { deltas, thread, .. }) = self.indexer.take() {
            drop(deltas);
            let create_error = |_| create_transfer_error("indexing the recent commits panicked");
            self.index = Some(thread.join().map_err(create_error)??);
        }
        Ok(self.index.get_or_insert_default())
    }

    /// Without what the other thread has, which checks that itself.
    pub fn get_size(&self) -> usize {
        self.index.as_ref().map_or(0, CommitIndex::get_size)
    }
}

impl Drop for CommitImporter {
    fn drop(&mut self) {
        let key_count = (self.index.as_ref()).map_or(0, |it| it.count_keys_since(Lsn::ZERO));
        free_memory(self.index.take(), key_count as usize);
    }
}

fn import_delta(
    index: &mut CommitIndex,
    delta: Bytes,
    account: &MemoryAccount,
) -> Result<(), EngineError> {
    (index.import(decode_part(&delta)?)).map_err(create_transfer_error)?;
    check_staged_size(account, index.get_size())
}

/// `size` is that of the staged locks and recent commits.
pub(super) fn check_staged_size(account: &MemoryAccount, size: usize) -> Result<(), EngineError> {
    match size < MIN_CHECKED_SIZE {
        true => Ok(()),
        false => (account.check_growth(size)).map_err(EngineError::TransferMemory),
    }
}
