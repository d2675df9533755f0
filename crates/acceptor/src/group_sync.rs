//! Makes the journal durable, one batch after another.
//!
//! A sync covers whatever arrived during the previous one, so its size follows the load and no timer
//! is involved. A small batch is synced on the network thread, which saves a thread wakeup. Any
//! batch that may take long goes to the [`SyncThread`], so that the network thread keeps answering
//! and encodes the next batch meanwhile. So does any batch that would probably delay the confirmation
//! of a term. `journal/decisions/log/acceptor-journal.md` and `output-gate.md` have the measurements.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use crate::acceptor::Acceptor;
use crate::journal::{Batch, JournalError, Writer};
use crate::sync_thread::{SyncThread, Syncer};

const MAX_INLINE_SIZE: usize = 128 << 10;
/// After a sync that took longer than this, the next one runs on the sync thread.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(2);
/// While batches and confirmation rounds are both more frequent than this, syncs run on the sync thread.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(5);

/// Returns only when a write or sync fails, which must stop the node.
pub async fn sync_batches(acceptor: &Acceptor, writer: Writer) -> Result<Infallible, JournalError> {
    let syncer = Syncer::new(
        writer,
        acceptor.sync_gate.clone(),
        acceptor.sync_timer.clone(),
    );
    let (thread, error) = SyncThread::start(syncer, acceptor.is_write_blocked.clone())?;
    tokio::select! {
        biased;
        error = error => Err(error.unwrap_or(JournalError::ThreadStopped)),
        result = submit_batches(acceptor, &thread) => result,
    }
}

async fn submit_batches(
    acceptor: &Acceptor,
    thread: &SyncThread,
) -> Result<Infallible, JournalError> {
    let (mut previous_start, mut inline_from) = (Instant::now(), Instant::now());
    loop {
        let synced_end = acceptor.update_synced_end();
        if acceptor.state.borrow().store.needs_compaction() {
            acceptor.compaction_needed.notify_one();
        }
        let batch = acceptor.state.borrow_mut().store.journal.take_batch();
        let Some(batch) = batch else {
            acceptor.journal_changed.notified().await;
            continue;
        };
        let started_at = Instant::now();
        let interval = started_at - std::mem::replace(&mut previous_start, started_at);
        if acceptor.has_new_round.take() && interval < MAX_ROUND_INTERVAL {
            inline_from = started_at + MAX_ROUND_INTERVAL;
        }
        let is_inline = |syncer: &Syncer, batch: &Batch| {
            started_at >= inline_from
                && syncer.previous_duration <= MAX_INLINE_DURATION
                && batch.get_size() <= MAX_INLINE_SIZE
                && !syncer.writer.needs_spare(batch)
        };
        let finishes_segment = synced_end.segment < batch.end.segment;
        if thread.submit_batch(batch, is_inline)? {
            // Reads every socket before the next batch is taken.
            tokio::task::yield_now().await;
        } else if finishes_segment {
            // That sync may make a compaction due, and no further batch may follow to check it.
            acceptor.sync_journal().await;
        }
    }
}
