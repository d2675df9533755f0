//! `openraft`'s view of the log: reads come from memory, and writes are queued for the
//! [log file](super::log_file).

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex, MutexGuard};

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, Membership, OptionalSend};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::log_file::{Change, Log, WriteRequest};
use super::restart::MemberState;
use super::timeouts::VoteWrite;
use super::types::{EncodedCommand, Entry, LogId, Types, Vote};

/// A replication message stops growing at this many bytes of commands.
const REPLICATION_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct LogReader(Arc<Mutex<Log>>);

impl LogReader {
    pub fn get_member_state(&self) -> MemberState {
        let log = self.lock_log();
        MemberState {
            vote: log.vote,
            last_log_id: log.get_last_log_id(),
        }
    }

    pub fn has_entry(&self, index: u64) -> bool {
        self.lock_log().entries.contains_key(&index)
    }

    pub fn find_command(&self, index: u64) -> Option<EncodedCommand> {
        match &self.lock_log().entries.get(&index)?.payload {
            EntryPayload::Normal(command) => Some(command.clone()),
            _ => None,
        }
    }

    pub fn sum_command_sizes(&self, indexes: impl RangeBounds<u64>) -> usize {
        let get_size = |(_, entry): (_, &Entry)| match &entry.payload {
            EntryPayload::Normal(command) => command.0.len(),
            _ => 0,
        };
        self.lock_log().entries.range(indexes).map(get_size).sum()
    }

    fn lock_log(&self) -> MutexGuard<'_, Log> {
        self.0
            .lock()
            .expect("no thread panics while it holds the log")
    }
}

impl RaftLogReader<Types> for LogReader {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + OptionalSend,
    {
        Ok(self
            .lock_log()
            .entries
            .range(range)
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut byte_count = 0;
        entries.retain(|entry| {
            let has_capacity = byte_count < REPLICATION_BATCH_BYTES;
            if let EntryPayload::Normal(command) = &entry.payload {
                byte_count += command.0.len();
            }
            has_capacity
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.lock_log().vote)
    }
}

#[derive(Clone)]
pub struct LogStore {
    pub reader: LogReader,
    pub last_vote_write: watch::Sender<VoteWrite>,
    writer: mpsc::Sender<WriteRequest>,
}

impl LogStore {
    pub fn new(log: Log, writer: mpsc::Sender<WriteRequest>) -> Self {
        Self {
            reader: LogReader(Arc::new(Mutex::new(log))),
            last_vote_write: watch::Sender::default(),
            writer,
        }
    }

    /// Writes the first entry, which names the members. `Raft::initialize` would write the same one,
    /// but it refuses a node that has a vote.
    pub async fn initialize(&mut self, member_count: usize) -> io::Result<()> {
        let voters = (0..member_count as u64).collect();
        let entry = Entry {
            log_id: LogId::new(Vote::new(0, 0).leader_id, 0),
            payload: EntryPayload::Membership(Membership::new_with_defaults(vec![voters], [])),
        };
        self.sync_change(Change::Append(vec![entry])).await
    }

    /// Returns once every earlier change is durable.
    pub async fn sync_log(&mut self) -> io::Result<()> {
        self.sync_change(Change::Append(Vec::new())).await
    }

    pub async fn clear(&mut self) -> io::Result<()> {
        self.sync_change(Change::Clear).await
    }

    async fn submit_change(
        &mut self,
        change: Change,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.reader.lock_log().apply_change(&change);
        self.writer
            .send((change, callback))
            .await
            .map_err(|_| create_writer_stopped_error())
    }

    async fn sync_change(&mut self, change: Change) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.submit_change(change, IOFlushed::signal(sender))
            .await?;
        receiver.await.map_err(|_| create_writer_stopped_error())?
    }
}

fn create_writer_stopped_error() -> io::Error {
    io::Error::other("the log writer stopped after a failed write")
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = LogReader;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.reader.lock_log();
        Ok(LogState {
            last_purged_log_id: log.last_purged_log_id,
            last_log_id: log.get_last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> LogReader {
        self.reader.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.last_vote_write.send_modify(|write| {
            write.duration = None;
            write.undecided_count = match vote.is_committed() {
                true => 0,
                false => write.undecided_count.saturating_add(1),
            };
        });
        let started_at = Instant::now();
        let result = self.sync_change(Change::SetVote(*vote)).await;
        (self.last_vote_write).send_modify(|write| write.duration = Some(started_at.elapsed()));
        result
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + OptionalSend,
    {
        self.submit_change(Change::Append(entries.into_iter().collect()), callback)
            .await
    }

    /// Waits for the sync, so that a snapshot installed next never lands beside conflicting entries.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.sync_change(Change::TruncateAfter(last_log_id)).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_change(Change::PurgeThrough(log_id), IOFlushed::noop())
            .await
    }
}
