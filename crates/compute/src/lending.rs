//! Lends a node's idle workers and spare memory to the writers that a session pins, which cannot
//! move to a larger size. The autoscaler moves every other writer instead.

use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_consensus::writer::Timestamp;
use tenure_engine::Database;
use tenure_protocol::messages::compute_control::WriterLoad;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{Size, WriterId};

use crate::context::ShardContext;
use crate::writer_handle::WriterHandle;

/// Memory is lent while the node's caches use less than the first fraction of their budget, and is
/// returned while they use more than the second.
const MAX_LENDING_FRACTION: f64 = 0.5;
const MAX_BORROWED_FRACTION: f64 = 0.75;
/// A cache grows by this factor each time that it is full and misses often.
const GROWTH_FACTOR: usize = 4;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Evicting this much occupies the thread for about a millisecond.
const SHRINK_STEP_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Lender {
    /// When each writer with a larger cache last had a request.
    borrowers: RefCell<FxHashMap<WriterId, Timestamp>>,
}

impl Lender {
    /// Adjusts what `writer` may borrow to its `load` during the last `interval`.
    pub fn record_load(
        &self,
        context: &ShardContext,
        writer: &WriterHandle,
        load: &WriterLoad,
        interval: Duration,
    ) {
        let Some(engine) = writer.get_engine() else {
            return;
        };
        let size_bytes = engine.get_cache_size_bytes();
        let is_thrashing = load.is_thrashing(interval, size_bytes as u64);
        let machine = writer.get_machine();
        let may_borrow = (is_thrashing || load.running_request_count > 1)
            && machine.get_config().is_autoscaled
            && machine.has_pins();
        engine.set_borrowing_limit(
            usize::from(may_borrow) * usize::from(Size::Large.get_core_count()),
        );
        if may_borrow && is_thrashing {
            let node_memory = context.engine_config.node_memory;
            let new_size_bytes = (size_bytes * GROWTH_FACTOR)
                .min(size_bytes + node_memory.get_spare_cache_bytes(MAX_LENDING_FRACTION))
                .min(Size::Large.get_cache_size_bytes() as usize);
            engine.set_cache_size_bytes(new_size_bytes);
        }
        if engine.get_cache_size_bytes() > context.resources.cache_size_bytes {
            (self.borrowers.borrow_mut()).insert(writer.id, context.scheduler.get_time());
        }
    }

    /// Shrinks the caches whose memory the node needs, or their writers no longer do.
    pub async fn reclaim_memory(&self, context: &ShardContext) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let ids = Vec::from_iter(self.borrowers.borrow().keys().copied());
            for id in ids {
                while let Some(engine) = self.find_shrinking_engine(context, id) {
                    // The part of the limit that is not filled costs nothing to return.
                    let used_bytes = engine.get_statistics().cached_page_count * PAGE_SIZE;
                    let size_bytes = (engine.get_cache_size_bytes().min(used_bytes))
                        .saturating_sub(SHRINK_STEP_BYTES);
                    engine.set_cache_size_bytes(size_bytes.max(context.resources.cache_size_bytes));
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Returns the engine of writer `id` if it must return memory, and forgets a writer that has none to return.
    fn find_shrinking_engine(&self, context: &ShardContext, id: WriterId) -> Option<Database> {
        let writer = context.directory.get_writer(id);
        let engine = (writer.as_ref().and_then(|it| it.get_engine()))
            .filter(|it| it.get_cache_size_bytes() > context.resources.cache_size_bytes);
        let mut borrowers = self.borrowers.borrow_mut();
        if engine.is_none() {
            borrowers.remove(&id);
        }
        let node_memory = context.engine_config.node_memory;
        let is_due = context.scheduler.get_time() >= *borrowers.get(&id)? + IDLE_TIMEOUT
            || node_memory.get_spare_cache_bytes(MAX_BORROWED_FRACTION) == 0
            || !writer?.get_machine().get_config().is_autoscaled;
        engine.filter(|_| is_due)
    }
}
