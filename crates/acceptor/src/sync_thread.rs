//! Syncs batches off the network thread. Those that queue up during one sync share the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tenure_node::SyncTimer;
use tokio::sync::oneshot;

use crate::journal::{Batch, FULL_DISK_RETRY_INTERVAL, JournalError, Writer};
use crate::sync_gate::SyncGate;

/// Whichever thread has it makes the next batch durable.
pub struct Syncer {
    pub writer: Writer,
    pub previous_duration: Duration,
    gate: Arc<SyncGate>,
    timer: SyncTimer,
    durations: metrics::Histogram,
    written_bytes: metrics::Counter,
}

impl Syncer {
    pub fn new(writer: Writer, gate: Arc<SyncGate>, timer: SyncTimer) -> Self {
        Self {
            writer,
            previous_duration: Duration::ZERO,
            gate,
            timer,
            durations: metrics::histogram!("tenure_acceptor_sync_seconds"),
            written_bytes: metrics::counter!("tenure_acceptor_written_bytes_total"),
        }
    }

    fn sync_batch(&mut self, batch: &Batch) -> Result<(), JournalError> {
        let started_at = Instant::now();
        self.timer.time_sync(|| self.writer.write_batch(batch))?;
        self.previous_duration = started_at.elapsed();
        self.durations.record(self.previous_duration);
        self.written_bytes.increment(batch.get_size() as u64);
        self.gate.release_replies(batch.end);
        Ok(())
    }
}

/// Dropping it ends the thread after its current sync.
pub struct SyncThread(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    is_write_blocked: Arc<AtomicBool>,
}

struct Queue {
    /// `None` while the thread syncs, and after a failure.
    syncer: Option<Box<Syncer>>,
    batches: Vec<Batch>,
    is_closed: bool,
}

impl SyncThread {
    /// Also returns the error that ends the thread. `is_write_blocked` is set while a batch waits for disk space.
    pub fn start(
        syncer: Syncer,
        is_write_blocked: Arc<AtomicBool>,
    ) -> Result<(Self, oneshot::Receiver<JournalError>), JournalError> {
        let shared = Arc::new(Shared {
            queue: Mutex::new(Queue {
                syncer: Some(syncer.into()),
                batches: Vec::new(),
                is_closed: false,
            }),
            queue_changed: Condvar::new(),
            is_write_blocked,
        });
        let (thread, (error_sender, error)) = (Self(shared.clone()), oneshot::channel());
        let run = move || {
            shared
                .sync_queued_batches()
                .map_err(|error| drop(error_sender.send(error)))
        };
        let builder = std::thread::Builder::new().name("journal-sync".into());
        builder.spawn(run).or(Err(JournalError::ThreadStopped))?;
        Ok((thread, error))
    }

    /// Syncs `batch` on the calling thread if no other batch is pending and `is_inline` agrees, and otherwise
    /// queues it. Returns whether it is synced.
    pub fn submit_batch(
        &self,
        batch: Batch,
        is_inline: impl FnOnce(&Syncer, &Batch) -> bool,
    ) -> Result<bool, JournalError> {
        let mut queue = self.0.queue.lock();
        if queue.batches.is_empty()
            && let Some(syncer) = &mut queue.syncer
            && is_inline(syncer, &batch)
        {
            match syncer.sync_batch(&batch) {
                Err(JournalError::NoSpace(_)) => {}
                result => return result.map(|()| true),
            }
        }
        queue.batches.push(batch);
        drop(queue);
        self.0.queue_changed.notify_one();
        Ok(false)
    }
}

impl Drop for SyncThread {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        (queue.is_closed, queue.syncer) = (true, None);
        self.0.queue_changed.notify_one();
    }
}

impl Shared {
    fn sync_queued_batches(&self) -> Result<(), JournalError> {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if queue.batches.is_empty() {
                self.queue_changed.wait(&mut queue);
                continue;
            }
            let mut syncer = queue.syncer.take().ok_or(JournalError::ThreadStopped)?;
            let batches = std::mem::take(&mut queue.batches).into_iter();
            MutexGuard::unlocked(&mut queue, || {
                let batch = batches.reduce(Batch::merge_with);
                self.sync_with_retries(&mut syncer, &batch.expect("a batch was queued"))
            })?;
            queue.syncer = Some(syncer);
        }
        Ok(())
    }

    fn sync_with_retries(&self, syncer: &mut Syncer, batch: &Batch) -> Result<(), JournalError> {
        loop {
            match syncer.sync_batch(batch) {
                Err(error @ JournalError::NoSpace(_)) if !self.queue.lock().is_closed => {
                    if !self.is_write_blocked.swap(true, Ordering::Relaxed) {
                        tracing::error!(
                            "{error}; nothing is acknowledged until the disk has space"
                        );
                        metrics::counter!("tenure_acceptor_disk_full_total").increment(1);
                    }
                    let is_open = |queue: &mut Queue| !queue.is_closed;
                    let queue = &mut self.queue.lock();
                    (self.queue_changed).wait_while_for(queue, is_open, FULL_DISK_RETRY_INTERVAL);
                }
                result => {
                    self.is_write_blocked.store(false, Ordering::Relaxed);
                    return result;
                }
            }
        }
    }
}
