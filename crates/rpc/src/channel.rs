//! Typed messages over an authenticated socket.
//!
//! A frame is a little-endian `u32` length and a `postcard` message. An empty frame is a keepalive.
//! A version marker precedes the first frame of each newer cluster version. A node learns of a commit
//! from such a marker, so it never answers in an older version than it was asked in.
//! A marker is followed by the id of the cluster that has committed the version.
//!
//! The connection closes when its [`Receiver`] is dropped, on [`Sender::close`], when the peer is
//! silent for five seconds, or when the peer leaves too much unread.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_protocol::record::MAX_RECORD_SIZE;
use tenure_protocol::version::with_message_version;
use tenure_protocol::{ClusterVersion, VersionRange};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::frames::{Frames, LENGTH_SIZE, VERSION_FLAG};
use crate::known_versions::CommittedVersion;
use crate::link_thread::{LinkThread, with_link_thread};
use crate::socket::{ReadHalf, Socket, WriteHalf};
use crate::used_peers::UseFlag;
use crate::{ClusterSecret, RpcError};

/// The largest message: a record of the largest size, with room for a batch around it.
pub const MAX_MESSAGE_SIZE: usize = MAX_RECORD_SIZE + (16 << 20);
/// A sender that queues more than this has ignored flow control, and loses its connection.
const MAX_QUEUED_SIZE: usize = 2 * MAX_MESSAGE_SIZE;
const READ_SIZE: usize = 64 << 10;
/// A buffer that grew past this size is freed once it is empty.
const MAX_RETAINED_CAPACITY: usize = 4 << 20;
/// A large message lets the thread's other tasks run each time that about this much has passed.
const MAX_UNINTERRUPTED_SIZE: usize = 256 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Silence is counted in intervals that this process itself ran, so its own pause closes nothing.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;

#[derive(Debug)]
struct Outbox {
    frames: Frames,
    /// The latest marker in each direction.
    sent_marker: CommittedVersion,
    received_marker: CommittedVersion,
    /// The update count of the known versions for which `sent_marker` is current.
    checked_update_count: Option<u64>,
    /// The size of the batch that the socket has not fully accepted yet.
    writing_size: usize,
    write_state: WriteState,
    /// The empty buffer of the previous batch.
    spare_frames: Frames,
    is_closed: bool,
}

/// Who may use the socket's write half. A writer also takes the frames that are queued during its write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WriteState {
    Idle,
    /// Any thread, in [`Shared::write_without_waiting`].
    Direct,
    /// The rest needs a wait, or the end of a TLS record is unsent.
    AwaitingTask,
    Task,
}

impl Outbox {
    fn start_write(&mut self, write_state: WriteState) -> Frames {
        (self.writing_size, self.write_state) = (self.frames.get_size(), write_state);
        std::mem::replace(&mut self.frames, std::mem::take(&mut self.spare_frames))
    }

    fn finish_write(&mut self, mut batch: Frames) {
        batch.clear(MAX_RETAINED_CAPACITY);
        (self.writing_size, self.write_state) = (0, WriteState::Idle);
        self.spare_frames = batch;
    }
}

#[derive(Debug)]
struct Shared {
    secret: ClusterSecret,
    /// The versions that both ends support.
    versions: VersionRange,
    outbox: Mutex<Outbox>,
    /// The connection's task owns it.
    write_half: Weak<WriteHalf>,
    frames_queued: Notify,
    frames_written: Notify,
    close_requested: Notify,
    is_receiver_waiting: AtomicBool,
    silent_interval_count: AtomicU32,
    has_transfer_progress: AtomicBool,
}

impl Shared {
    fn new(secret: &ClusterSecret, versions: VersionRange, write_half: Weak<WriteHalf>) -> Self {
        Self {
            write_half,
            secret: secret.clone(),
            versions,
            outbox: Mutex::new(Outbox {
                frames: Frames::default(),
                sent_marker: CommittedVersion::new(versions.oldest, 0),
                // It can be sent back, and `versions.oldest` need not be committed.
                received_marker: CommittedVersion::INITIAL,
                checked_update_count: None,
                writing_size: 0,
                write_state: WriteState::Idle,
                spare_frames: Frames::default(),
                is_closed: false,
            }),
            frames_queued: Notify::new(),
            frames_written: Notify::new(),
            close_requested: Notify::new(),
            is_receiver_waiting: AtomicBool::new(false),
            silent_interval_count: AtomicU32::new(0),
            has_transfer_progress: AtomicBool::new(false),
        }
    }

    fn close(&self) {
        let mut outbox = self.outbox.lock();
        outbox.is_closed = true;
        self.close_requested.notify_one();
        self.frames_written.notify_waiters();
    }

    #[cold]
    fn update_marker(&self, outbox: &mut Outbox) {
        let own = self.secret.known_versions.get_current();
        let own = CommittedVersion::new(own.version.min(self.versions.newest), own.cluster_id);
        let marker = std::cmp::max_by_key(outbox.received_marker, own, |it| it.version);
        if marker != outbox.sent_marker && marker.version >= outbox.sent_marker.version {
            outbox.sent_marker = marker;
            outbox.frames.push_version(marker);
        }
    }

    fn queue_frame(&self, message: &impl Serialize, payloads: &[Bytes]) {
        if self.push_frame(message, payloads) {
            self.frames_queued.notify_one();
        }
    }

    /// Returns whether the frame is the first of its batch.
    fn push_frame(&self, message: &impl Serialize, payloads: &[Bytes]) -> bool {
        let mut outbox = self.outbox.lock();
        if outbox.is_closed {
            return false;
        }
        let queued_size = outbox.frames.get_size();
        let update_count = self.secret.known_versions.get_update_count();
        if outbox.checked_update_count.replace(update_count) != Some(update_count) {
            self.update_marker(&mut outbox);
        }
        let length = with_message_version(outbox.sent_marker.version, || {
            outbox.frames.push_message(message, payloads)
        });
        if length.is_none_or(|length| length > MAX_MESSAGE_SIZE)
            || outbox.frames.get_size() > MAX_QUEUED_SIZE
        {
            match length {
                Some(length) => {
                    tracing::warn!(length, queued_size, "closing an overfull connection")
                }
                None => {
                    tracing::error!(version = %outbox.sent_marker.version, "closing a connection whose version cannot encode a message")
                }
            }
            outbox.frames = Frames::default();
            drop(outbox);
            self.close();
            return false;
        }
        queued_size == 0
    }

    /// Writes the queued frames on the calling thread, and leaves what the socket does not accept at once to the
    /// connection's task. If another thread is writing, that one takes them next.
    fn write_without_waiting(&self) {
        let Some(write_half) = self.write_half.upgrade() else {
            return;
        };
        let mut outbox = self.outbox.lock();
        while outbox.write_state == WriteState::Idle && outbox.frames.get_size() > 0 {
            if !outbox.frames.is_contiguous() || outbox.frames.get_size() > MAX_UNINTERRUPTED_SIZE {
                outbox.write_state = WriteState::AwaitingTask;
                break;
            }
            let mut batch = outbox.start_write(WriteState::Direct);
            let is_complete = MutexGuard::unlocked(&mut outbox, || {
                batch.write_prefix(|bytes| write_half.try_write(bytes)) && write_half.try_flush()
            });
            if is_complete {
                outbox.finish_write(batch);
            } else {
                outbox.frames.prepend(batch);
                (outbox.writing_size, outbox.write_state) = (0, WriteState::AwaitingTask);
            }
            self.frames_written.notify_waiters();
        }
        if outbox.write_state == WriteState::AwaitingTask {
            self.frames_queued.notify_one();
        }
    }

    /// Returns the batch that the connection's task has to write.
    fn take_batch(self: &Arc<Self>) -> Option<Frames> {
        let mut outbox = self.outbox.lock();
        match outbox.write_state {
            WriteState::Direct | WriteState::Task => None,
            WriteState::Idle if outbox.frames.get_size() == 0 => None,
            WriteState::Idle if !outbox.is_closed && self.try_offload_write() => None,
            WriteState::Idle | WriteState::AwaitingTask => {
                Some(outbox.start_write(WriteState::Task))
            }
        }
    }

    /// Returns false if the caller has to write the queued frames itself.
    fn try_offload_write(self: &Arc<Self>) -> bool {
        let queue_write = |thread: &LinkThread| {
            let shared = Arc::clone(self);
            thread.queue_job(move || shared.write_without_waiting())
        };
        with_link_thread(queue_write).is_some()
    }
}

pub(crate) fn open_channel<S, R>(
    socket: Socket,
    secret: &ClusterSecret,
    use_flag: Option<UseFlag>,
) -> (Sender<S>, Receiver<R>) {
    let Socket {
        read_half,
        write_half,
        versions,
    } = socket;
    let write_half = Arc::new(write_half);
    let shared = Arc::new(Shared::new(secret, versions, Arc::downgrade(&write_half)));
    tokio::spawn(run_connection(write_half, Arc::clone(&shared)));
    let sender = Sender {
        shared: Arc::clone(&shared),
        use_flag,
        message_type: PhantomData,
    };
    (
        sender,
        Receiver {
            read_half,
            buffer: BytesMut::new(),
            version: versions.oldest,
            shared,
            message_type: PhantomData,
        },
    )
}

async fn run_connection(write_half: Arc<WriteHalf>, shared: Arc<Shared>) {
    // The keepalive has its own task so that waking this one for a batch polls no timer.
    let keepalive = tokio::spawn(run_keepalive(Arc::clone(&shared)));
    tokio::select! {
        biased;
        _ = write_frames(&write_half, &shared) => {}
        () = shared.close_requested.notified() => write_last_frames(&shared).await,
    }
    keepalive.abort();
    shared.close();
    write_half.shut_down();
}

async fn write_frames(write_half: &WriteHalf, shared: &Arc<Shared>) -> std::io::Result<()> {
    loop {
        shared.frames_queued.notified().await;
        let Some(batch) = shared.take_batch() else {
            continue;
        };
        for part in batch.iter_parts() {
            for (index, chunk) in part.chunks(MAX_UNINTERRUPTED_SIZE).enumerate() {
                if index > 0 {
                    yield_now().await;
                }
                write_half.write_all(chunk).await?;
                if index > 0 {
                    // A peer that takes a large message is alive, although its own frames may be unread.
                    shared.silent_interval_count.store(0, Ordering::Relaxed);
                    shared.has_transfer_progress.store(true, Ordering::Relaxed);
                    shared.outbox.lock().writing_size -= chunk.len();
                }
            }
        }
        // `Sender::flush` may have left part of a TLS record.
        poll_fn(|context| write_half.poll_flush(context)).await?;
        let mut outbox = shared.outbox.lock();
        outbox.finish_write(batch);
        if outbox.frames.get_size() > 0 {
            shared.frames_queued.notify_one();
        }
        shared.frames_written.notify_waiters();
    }
}

/// Writes the frames that were left to the link thread, or waits for its write.
async fn write_last_frames(shared: &Shared) {
    loop {
        let frames_written = shared.frames_written.notified();
        shared.write_without_waiting();
        if shared.outbox.lock().write_state != WriteState::Direct {
            return;
        }
        frames_written.await;
    }
}

async fn run_keepalive(shared: Arc<Shared>) {
    let generation = shared.secret.get_connection_generation();
    loop {
        if shared.secret.get_connection_generation() != generation {
            return shared.close();
        }
        shared.queue_frame(&(), &[]);
        if shared.is_receiver_waiting.load(Ordering::Relaxed)
            && shared.silent_interval_count.fetch_add(1, Ordering::Relaxed)
                >= MAX_SILENT_INTERVAL_COUNT
        {
            return shared.close();
        }
        tokio::time::sleep(compute_keepalive_delay()).await;
    }
}

/// All connections of a process share one phase, so their keepalives cost each thread one wakeup.
fn compute_keepalive_delay() -> Duration {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let phase =
        (ORIGIN.elapsed() + KEEPALIVE_INTERVAL / 2).as_nanos() % KEEPALIVE_INTERVAL.as_nanos();
    KEEPALIVE_INTERVAL * 3 / 2 - Duration::from_nanos(phase as u64)
}

/// The sending half of a connection. Clones share it, on any thread.
pub struct Sender<M> {
    shared: Arc<Shared>,
    use_flag: Option<UseFlag>,
    message_type: PhantomData<fn(M)>,
}

impl<M: Serialize> Sender<M> {
    /// Queues `message`. On a closed connection it is dropped; the [`Receiver`] reports the closure.
    pub fn send(&self, message: &M) {
        self.send_as(message);
    }

    /// Queues a value that serializes exactly like an `M`, such as a tuple of references.
    pub fn send_as(&self, message: &impl Serialize) {
        self.send_sharing(message, &[]);
    }

    /// Like [`Self::send_as`], without copying the large ones among `payloads`, which `message` contains.
    pub fn send_sharing(&self, message: &impl Serialize, payloads: &[Bytes]) {
        if let Some(flag) = &self.use_flag {
            flag.record_use();
        }
        self.shared.queue_frame(message, payloads);
    }

    /// Queues `message` without waking the connection's task. [`Self::flush`] must follow.
    pub fn queue_message(&self, message: &M) {
        self.queue_as(message);
    }

    /// Like [`Self::queue_message`], for a value that serializes exactly like an `M`.
    pub(crate) fn queue_as(&self, message: &impl Serialize) {
        self.shared.push_frame(message, &[]);
    }
}

impl<M> Sender<M> {
    /// Writes the queued messages on the calling thread, which may be any. What the socket does not accept at once is
    /// left to the connection's task.
    pub fn flush(&self) {
        self.shared.write_without_waiting();
    }

    /// Returns the newest cluster version that the builds at both ends support, committed or not.
    pub fn get_newest_version(&self) -> ClusterVersion {
        self.shared.versions.newest
    }

    /// Returns the newest committed cluster version that both ends support.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        (self.shared.secret.get_cluster_version()).min(self.get_newest_version())
    }

    /// Returns the number of bytes that the socket has not accepted yet.
    pub fn get_queued_size(&self) -> usize {
        let outbox = self.shared.outbox.lock();
        outbox.frames.get_size() + outbox.writing_size
    }

    /// Returns whether part of a large message has been sent or received since the previous call.
    pub fn take_transfer_progress(&self) -> bool {
        (self.shared.has_transfer_progress).swap(false, Ordering::Relaxed)
    }

    /// Waits until at most `max_queued_size` bytes are queued, or the connection is closed.
    pub async fn wait_for_capacity(&self, max_queued_size: usize) {
        loop {
            let frames_written = self.shared.frames_written.notified();
            if self.get_queued_size() <= max_queued_size || self.is_closed() {
                return;
            }
            frames_written.await;
        }
    }

    pub fn is_closed(&self) -> bool {
        self.shared.outbox.lock().is_closed
    }

    /// Closes the connection. Queued messages are sent only if the socket accepts them at once.
    pub fn close(&self) {
        self.shared.close();
    }
}

impl<M> Clone for Sender<M> {
    fn clone(&self) -> Self {
        Self {
            shared: Arc::clone(&self.shared),
            use_flag: self.use_flag.clone(),
            message_type: PhantomData,
        }
    }
}

impl<M> std::fmt::Debug for Sender<M> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Sender").finish_non_exhaustive()
    }
}

/// The receiving half of a connection. Dropping it closes the connection.
#[derive(Debug)]
pub struct Receiver<M> {
    read_half: ReadHalf,
    buffer: BytesMut,
    /// The version of the next frame.
    version: ClusterVersion,
    shared: Arc<Shared>,
    message_type: PhantomData<fn() -> M>,
}

impl<M: DeserializeOwned> Receiver<M> {
    /// Returns the next message. Cancellation loses none, and any error is final.
    pub async fn receive(&mut self) -> Result<M, RpcError> {
        loop {
            if let Some(message) = self.receive_buffered()? {
                return Ok(message);
            }
            if self.buffer.is_empty() && self.buffer.capacity() > MAX_RETAINED_CAPACITY {
                self.buffer = BytesMut::new();
            }
            let missing_size = self.get_missing_size();
            if missing_size > MAX_UNINTERRUPTED_SIZE {
                yield_now().await;
            }
            self.buffer.reserve(missing_size + READ_SIZE);
            self.shared
                .is_receiver_waiting
                .store(true, Ordering::Relaxed);
            let read_size = self.read_half.read_into(&mut self.buffer).await?;
            self.shared
                .is_receiver_waiting
                .store(false, Ordering::Relaxed);
            self.shared
                .silent_interval_count
                .store(0, Ordering::Relaxed);
            if read_size == 0 {
                return Err(RpcError::Closed);
            }
            if missing_size > MAX_UNINTERRUPTED_SIZE {
                (self.shared.has_transfer_progress).store(true, Ordering::Relaxed);
            }
        }
    }

    /// Has `runtime` poll the socket from now on. Returns false if it cannot do that yet.
    pub(crate) fn try_move_to_runtime(&mut self, runtime: &Handle) -> bool {
        let Some(write_half) = self.shared.write_half.upgrade() else {
            return false;
        };
        // A write that waits for the socket would never be woken.
        let (outbox, _runtime) = (self.shared.outbox.lock(), runtime.enter());
        outbox.write_state == WriteState::Idle && self.read_half.register_again(&write_half).is_ok()
    }

    /// Returns how much the buffer lacks of its first frame. Reserving that at once copies a large
    /// message less often than doubling does.
    pub fn get_missing_size(&self) -> usize {
        let first_frame = self.buffer.split_first_chunk::<LENGTH_SIZE>();
        first_frame.map_or(0, |(length, rest)| match u32::from_le_bytes(*length) {
            VERSION_FLAG.. => 0,
            length => length as usize - rest.len(),
        })
    }

    /// Returns the next message if an earlier read already holds all of it.
    pub fn receive_buffered(&mut self) -> Result<Option<M>, RpcError> {
        while let Some((length, rest)) = self.buffer.split_first_chunk::<LENGTH_SIZE>() {
            let length = u32::from_le_bytes(*length);
            if let Ok(version) = u16::try_from(length ^ VERSION_FLAG) {
                if !self.switch_version(ClusterVersion(version))? {
                    break;
                }
                continue;
            }
            let length = length as usize;
            if length > MAX_MESSAGE_SIZE {
                return Err(RpcError::Malformed(format!(
                    "frame length {length} exceeds the limit"
                )));
            }
            let Some(body) = rest.get(..length) else {
                break;
            };
            let message = (length > 0)
                .then(|| with_message_version(self.version, || postcard::from_bytes_exact(body)))
                .transpose();
            let message = message.map_err(|error| RpcError::Malformed(error.to_string()))?;
            self.buffer.advance(LENGTH_SIZE + length);
            if message.is_some() {
                return Ok(message);
            }
        }
        Ok(None)
    }

    /// Consumes the marker of `version` at the start of the buffer. Returns false if it is incomplete.
    #[cold]
    fn switch_version(&mut self, version: ClusterVersion) -> Result<bool, RpcError> {
        let versions = self.shared.versions;
        if !versions.contains(version) {
            return Err(RpcError::Malformed(format!(
                "a frame has version {version}, and the connection has {versions}"
            )));
        }
        let mut rest = &self.buffer[LENGTH_SIZE..];
        let Ok(cluster_id) = rest.try_get_u64_le() else {
            return Ok(false);
        };
        self.buffer.advance(self.buffer.len() - rest.len());
        self.version = version;
        let marker = CommittedVersion::new(version, cluster_id);
        self.shared.secret.known_versions.record_commit(marker);
        let mut outbox = self.shared.outbox.lock();
        (outbox.received_marker, outbox.checked_update_count) = (marker, None);
        Ok(true)
    }
}

impl<M> Drop for Receiver<M> {
    fn drop(&mut self) {
        self.shared.close();
    }
}
