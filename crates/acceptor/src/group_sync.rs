//! Makes the journal durable, one batch after another.
//!
//! A batch is whatever arrived during the previous sync, so its size follows the load and no timer
//! is involved. A small batch is synced on the network thread, which saves two thread wakeups. Any
//! batch that may take long goes to a blocking thread, so that the network thread keeps answering
//! and encodes the next batch meanwhile. So does any batch that would probably delay the confirmation
//! of a term. `journal/decisions/log/acceptor-journal.md` and `output-gate.md` have the measurements.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use crate::acceptor::Acceptor;
use crate::journal::{Batch, FULL_DISK_RETRY_INTERVAL, JournalError, Writer};

const MAX_INLINE_SIZE: usize = 128 << 10;
/// After a sync that took longer than this, the next one runs on a blocking thread.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(2);
/// While batches and confirmation rounds are both more frequent than this, syncs run on a blocking thread.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(5);

/// Returns only when a write or sync fails, which must stop the node.
pub async fn sync_batches(
    acceptor: &Acceptor,
    mut writer: Writer,
) -> Result<Infallible, JournalError> {
    let mut previous_duration = Duration::ZERO;
    let sync_durations = metrics::histogram!("tenure_acceptor_sync_seconds");
    let written_bytes = metrics::counter!("tenure_acceptor_written_bytes_total");
    let (mut previous_start, mut inline_from) = (Instant::now(), Instant::now());
    loop {
        let batch = acceptor.state.borrow_mut().store.journal.take_batch();
        let Some(mut batch) = batch else {
            acceptor.journal_changed.notified().await;
            continue;
        };
        let started_at = Instant::now();
        let interval = started_at - std::mem::replace(&mut previous_start, started_at);
        if acceptor.has_new_round.take() && interval < MAX_ROUND_INTERVAL {
            inline_from = started_at + MAX_ROUND_INTERVAL;
        }
        let is_inline = started_at >= inline_from
            && previous_duration <= MAX_INLINE_DURATION
            && batch.get_size() <= MAX_INLINE_SIZE
            && !writer.needs_spare(&batch);
        let mut result;
        if is_inline {
            result = writer.write_batch(&batch);
        } else {
            (writer, batch, result) = write_on_blocking_thread(acceptor, writer, batch).await?;
        }
        if let Err(error @ JournalError::NoSpace(_)) = &result {
            tracing::error!("{error}; nothing is acknowledged until the disk has space");
            metrics::counter!("tenure_acceptor_disk_full_total").increment(1);
            acceptor.is_write_blocked.set(true);
        }
        while let Err(JournalError::NoSpace(_)) = result {
            tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
            (writer, batch, result) = write_on_blocking_thread(acceptor, writer, batch).await?;
        }
        result?;
        acceptor.is_write_blocked.set(false);
        previous_duration = started_at.elapsed();
        sync_durations.record(previous_duration);
        written_bytes.increment(batch.get_size() as u64);
        acceptor.finish_batch(&batch);
        // Sends the replies and reads every socket before the next batch is taken.
        tokio::task::yield_now().await;
    }
}

/// A sync that hangs on the network thread needs no timer, since it also stops the probes.
async fn write_on_blocking_thread(
    acceptor: &Acceptor,
    mut writer: Writer,
    batch: Batch,
) -> Result<(Writer, Batch, Result<(), JournalError>), JournalError> {
    let timer = acceptor.sync_timer.clone();
    let write_batch = move || {
        let result = timer.time_sync(|| writer.write_batch(&batch));
        (writer, batch, result)
    };
    tokio::task::spawn_blocking(write_batch)
        .await
        .or(Err(JournalError::ThreadStopped))
}
