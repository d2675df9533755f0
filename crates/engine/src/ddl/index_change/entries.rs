//! Reads index entries in batches.

use futures::future::try_join_all;
use tenure_pages::PageMiss;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::Value;

use crate::sqlite::{Statement, StepResult};
use crate::statement::scope::RequestContext;
use crate::task::run_coroutine;

/// Bounds the time under the write lock, and the record behind which other commits queue.
const MAX_BATCH_SIZE: usize = 384 << 10;
/// An item that has missed this often, as in a long overflow chain, waits for its further pages.
const MAX_DEFERRED_MISS_COUNT: usize = 8;

/// Index records. A full batch is enough for one commit.
#[derive(Default)]
pub struct EntryBatch {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl EntryBatch {
    pub fn count_entries(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn get_size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.end_offsets[..])
    }

    pub fn is_full(&self) -> bool {
        self.get_size() >= MAX_BATCH_SIZE
    }

    /// Adds the next row of `query`, and returns false if it has none. Runs on a coroutine.
    pub fn read_entry(&mut self, query: &mut Statement) -> Result<bool, SqlError> {
        if query.step()? == StepResult::Done {
            return Ok(false);
        }
        let Value::Blob(record) = query.get_value(0)? else {
            return Err(SqlError::new(
                SqlState::INTERNAL_ERROR,
                "an index entry is not a record",
            ));
        };
        self.add_entry(&record);
        Ok(true)
    }

    pub fn add_entry(&mut self, record: &[u8]) {
        self.bytes.extend_from_slice(record);
        self.end_offsets.push(self.bytes.len());
    }

    pub fn get_entry(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |it| self.end_offsets[it]);
        &self.bytes[start..self.end_offsets[index]]
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.count_entries()).map(|index| self.get_entry(index))
    }
}

/// Calls `read` on a coroutine for each of `items`, in any order, and again after a page miss has failed it.
/// The misses of all items are fetched together, so one build keeps up with many writers.
pub async fn read_concurrently<T>(
    context: &RequestContext<'_>,
    mut items: Vec<T>,
    mut read: impl FnMut(&T) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let (task, mut miss_count) = (&context.task, 0);
    while !items.is_empty() {
        let mut misses = Vec::new();
        for item in std::mem::take(&mut items) {
            task.set_miss_deferral(miss_count < MAX_DEFERRED_MISS_COUNT);
            let result = run_coroutine(task, || read(&item)).await;
            task.set_miss_deferral(false);
            match (result, task.take_deferred_miss()) {
                (Err(_), Some(miss)) => {
                    items.push(item);
                    misses.push(PageMiss {
                        read_ahead_count: 0,
                        ..miss
                    });
                }
                (result, _) => result?,
            }
        }
        let started_at = tokio::time::Instant::now();
        let fetches = misses
            .into_iter()
            .map(|miss| context.shared.store.load_page(miss));
        task.control.wait(try_join_all(fetches)).await??;
        task.progress.record_page_wait(started_at);
        miss_count += 1;
    }
    Ok(())
}
