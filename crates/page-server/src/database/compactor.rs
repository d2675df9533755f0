//! Runs a database's merges in the background, while its uploads go on.
//!
//! A merge only adds a layer, so abandoning one at any moment loses nothing but its work.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tenure_node::FailureTracker;
use tenure_protocol::Lsn;

use super::Database;
use crate::StorageError;
use crate::context::Context;
use crate::index::IndexVersion;
use crate::layer::Layer;
use crate::layer::merge::write_summary_layer;
use crate::policy::{plan_compaction, plan_expired_compaction};

/// A merge of more bytes than this counts as large.
const MAX_SMALL_MERGE_SIZE: u64 = 128 << 20;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(5);

#[derive(Debug)]
pub struct Compactor {
    shared: Arc<Shared>,
    /// The end LSN of each merge whose result has not been taken.
    running_end_lsns: BTreeSet<Lsn>,
    retry_at: Instant,
    retry_delay: Duration,
    failures: FailureTracker,
}

#[derive(Debug)]
struct Shared {
    context: Arc<Context>,
    database: Arc<Database>,
    is_cancelled: AtomicBool,
    results: Mutex<Vec<(Lsn, Result<Layer, StorageError>)>>,
}

impl Compactor {
    pub fn new(context: &Arc<Context>, database: &Arc<Database>) -> Self {
        let shared = Arc::new(Shared {
            context: Arc::clone(context),
            database: Arc::clone(database),
            is_cancelled: AtomicBool::new(false),
            results: Mutex::default(),
        });
        let operator = context.node.get_operator_channel();
        Self {
            shared,
            running_end_lsns: BTreeSet::new(),
            retry_at: Instant::now(),
            retry_delay: MIN_RETRY_DELAY,
            failures: operator.track_failures("merge layers"),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.running_end_lsns.is_empty()
    }

    pub fn has_summary(&self) -> bool {
        (self.shared.results.lock().iter()).any(|(_, result)| result.is_ok())
    }

    /// Starts a merge of part of `stack` if one is due, for the index `version` or a later one.
    pub fn start_compaction(&mut self, stack: &[Layer], oldest_lsn: Lsn, version: IndexVersion) {
        let min_start_lsn = self.running_end_lsns.last().copied().unwrap_or_default();
        // A running merge may cover some of the expired layers.
        let inputs = plan_compaction(stack, min_start_lsn).or_else(|| {
            plan_expired_compaction(stack, oldest_lsn, self.shared.database.id)
                .filter(|_| !self.is_busy())
        });
        if Instant::now() >= self.retry_at
            && let Some(inputs @ [.., newest]) = inputs
        {
            let (shared, inputs, end_lsn) =
                (Arc::clone(&self.shared), inputs.to_vec(), newest.end_lsn);
            self.running_end_lsns.insert(end_lsn);
            tokio::spawn(async move {
                let result = merge_layers(&shared, inputs, version).await;
                shared.results.lock().push((end_lsn, result));
                shared.database.work_ready.notify_one();
            });
        }
    }

    /// Returns the layers of the merges that have finished.
    pub fn take_summaries(&mut self) -> Vec<Layer> {
        let mut summaries = Vec::new();
        for (end_lsn, result) in self.shared.results.lock().drain(..) {
            self.running_end_lsns.remove(&end_lsn);
            match result {
                Ok(summary) => {
                    summaries.push(summary);
                    self.failures.record_success();
                    self.retry_delay = MIN_RETRY_DELAY;
                }
                Err(error) => {
                    let reason = self.shared.database.describe_error(&error);
                    self.failures.record_failure(reason);
                    self.retry_at = Instant::now() + self.retry_delay;
                    self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
                }
            }
        }
        summaries
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.shared.is_cancelled.store(true, Ordering::Relaxed);
    }
}

async fn merge_layers(
    shared: &Arc<Shared>,
    inputs: Vec<Layer>,
    version: IndexVersion,
) -> Result<Layer, StorageError> {
    let permits = &shared.context.permits;
    let is_small = inputs.iter().map(|layer| layer.net_size).sum::<u64>() <= MAX_SMALL_MERGE_SIZE;
    let permits = if is_small {
        &permits.small_compactions
    } else {
        &permits.large_compactions
    };
    let _permit = permits.acquire().await;
    let shared = Arc::clone(shared);
    let write_layer = move || {
        let storage = &shared.context.storage;
        let writer = storage.create_writer(shared.database.id, version);
        write_summary_layer(storage, writer, &inputs, &shared.is_cancelled)
    };
    tokio::task::spawn_blocking(write_layer).await?
}
