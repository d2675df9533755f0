//! Samples tables in the background, and passes their statistics to later writers.

use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::SqlError;
use tenure_protocol::page::MAX_WRITER_HINTS_SIZE;
use tenure_protocol::statement::{PragmaSet, SessionState};
use tenure_transaction::TreeId;
use tokio::time::{Instant, sleep, sleep_until};

use crate::connection::Connection;
use crate::locks::Predictions;
use crate::statistics::{SampleSize, TableStatistics};
use crate::task::{Task, run_coroutine};
use crate::{Completion, Database};

/// Sampling takes at most one part in this many of a thread, after a burst of this much CPU time.
const TIME_FACTOR: u32 = 50;
const MAX_BURST_TIME: Duration = Duration::from_millis(200);
/// A series of small commits to one table then leads to one sample.
const START_DELAY: Duration = Duration::from_millis(10);
const MAX_TRANSFER_SIZE: usize = 1 << 20;

impl Database {
    /// Runs what [`Storage::request_statistics`](tenure_pages::Storage::request_statistics) has requested, until no table is
    /// due or the database is closed. It takes no lock and writes nothing. [`Self::take_new_hints`] should follow.
    pub async fn refresh_statistics(&self) {
        let (shared, store) = (&self.shared, &self.shared.task_context.statistics);
        while !shared.is_closed.get() && store.has_due_tree() {
            sleep(START_DELAY).await;
            while let Some(tree) =
                store.take_due_tree(shared.get_locks().write_lock.can_be_bypassed())
            {
                if let Some(time) = shared
                    .next_sample_time
                    .get()
                    .filter(|it| *it > Instant::now())
                {
                    sleep_until(time).await;
                }
                if shared.is_closed.get() {
                    return;
                }
                let task = Task::new(shared.task_context.clone(), SessionState::default());
                // After an error, the next plan or commit that needs the sample requests it again.
                let _ = self.sample_table(&task, tree).await;
                let earliest_time = Instant::now().checked_sub(MAX_BURST_TIME * TIME_FACTOR);
                let time = shared
                    .next_sample_time
                    .get()
                    .max(earliest_time)
                    .unwrap_or_else(Instant::now);
                (shared.next_sample_time).set(Some(time + task.usage.cpu_time.get() * TIME_FACTOR));
                tokio::task::yield_now().await;
            }
        }
        store.is_refresh_requested.set(false);
    }

    /// Samples the table that has `tree` at the head. It holds a connection only to read the table's definition.
    async fn sample_table(&self, task: &Task, tree: TreeId) -> Result<(), SqlError> {
        let (shared, store) = (&self.shared, &self.shared.task_context.statistics);
        let (pragmas, schema_lsn) = (PragmaSet::default(), shared.store.get_head().schema_lsn);
        let mut connection = shared.pool.wait_for_connection(pragmas, schema_lsn).await?;
        connection.view.open_snapshot();
        store.start_sample(tree);
        let describe_table = |connection: &mut Connection| {
            connection.synchronize_schema()?;
            let (handle, layout) = (
                &connection.handle,
                connection.handle.find_layout_by_tree(tree),
            );
            let name = layout.as_ref().map(|it| it.name.as_str());
            store.remove_former_table(tree, name, |name| handle.find_table_tree(name).is_some());
            Ok(layout.map(|it| (it, connection.view.open_copy())))
        };
        let result = connection.run(task, describe_table).await;
        let is_current = connection.view.get_lsn() == shared.store.get_head().lsn;
        shared.return_connection(connection);
        let Some((layout, view)) = result?.filter(|it| !store.is_uncommitted(it.0.root)) else {
            return Ok(());
        };
        if is_current {
            (layout.indexes.iter().map(|it| it.root).chain([layout.root]))
                .for_each(|it| store.start_sample(it));
        }
        let analysis_count = store.analysis_count.get();
        let sample = || TableStatistics::sample(&view, &layout, SampleSize::BACKGROUND);
        match run_coroutine(task, sample).await? {
            Some(statistics) if store.analysis_count.get() == analysis_count => {
                store.update_table(&layout.name, statistics)
            }
            // An `ANALYZE` may have seen newer rows.
            Some(_) => store.request_sample(tree),
            None => {}
        }
        Ok(())
    }

    /// Returns the statistics for a candidate's [`Self::install_statistics`], if they have changed since `generation`, which it updates.
    pub fn export_statistics(&self, generation: &mut Option<u64>) -> Option<Bytes> {
        let store = &self.shared.task_context.statistics;
        let is_new = generation.replace(store.generation.get()) != Some(store.generation.get());
        let bytes = (is_new && store.is_enabled()).then(|| store.encode(MAX_TRANSFER_SIZE))?;
        (!bytes.is_empty()).then(|| bytes.into())
    }

    pub fn install_statistics(&self, bytes: &[u8]) {
        (self.shared.task_context.statistics).decode(bytes, self.get_page_count());
    }

    /// Follows each request. It has ended with a `ROLLBACK` if `is_rollback`.
    pub fn count_completion(&self, completion: &Completion, is_rollback: bool) {
        if completion.reply.state.transaction.is_none() && completion.resume_step.is_none() {
            let is_rollback = is_rollback || completion.reply.error.is_some();
            (self.shared.task_context.counters)
                .count_transactions((!is_rollback).into(), is_rollback.into());
        }
    }

    /// Returns the counters of the statistics views for a successor's [`Self::add_counters`].
    pub fn export_counters(&self) -> Option<Bytes> {
        let context = &self.shared.task_context;
        let encode = || postcard::to_vec(&context.counters.sum_totals()).ok();
        context
            .statistics
            .is_enabled()
            .then(encode)?
            .map(Into::into)
    }

    /// Ignores counters that it cannot decode.
    pub fn add_counters(&self, bytes: &[u8]) {
        if let Ok(totals) = postcard::from_bytes_exact(bytes) {
            self.shared.task_context.counters.add_totals(&totals);
        }
    }

    /// The hints have the predictions of locks, and then the statistics.
    pub(super) fn install_hints(&self, hints: &[u8]) {
        let (predictions, statistics) = Predictions::from_hints(hints);
        self.shared.get_locks().predictions.replace(predictions);
        self.install_statistics(statistics);
        (self.shared.hinted_generation).set(self.shared.task_context.statistics.generation.get());
    }

    /// Returns the [`StartupImage::writer_hints`](tenure_protocol::page::StartupImage::writer_hints) for a later writer, if they have changed.
    pub fn take_new_hints(&self) -> Option<Bytes> {
        let store = &self.shared.task_context.statistics;
        let has_new_statistics = self
            .shared
            .hinted_generation
            .replace(store.generation.get())
            != store.generation.get();
        let mut predictions = self.shared.get_locks().predictions.borrow_mut();
        (std::mem::take(&mut predictions.has_new_hints) || has_new_statistics).then(|| {
            let mut hints = predictions.encode_hints();
            hints.append(&mut store.encode(MAX_WRITER_HINTS_SIZE - hints.len()));
            hints.into()
        })
    }
}
