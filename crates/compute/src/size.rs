//! What each node size gives a writer.
//!
//! A writer runs on one thread, and uses whatever time that thread's other writers leave. So a size
//! sets the CPU share by limiting how many writers a thread hosts, and no CPU idles behind a quota.
//! Behind a backlog, its short statements and commits run on a group of the node's executors.
//! Its long queries run on the node's worker threads, of which it may use only a part. A pinned writer
//! cannot change threads, so even a `small` node has several, and [lends](crate::lending) what is spare.

use std::num::NonZeroUsize;
use std::time::Duration;

use tenure_protocol::Size;

const MAX_DEFAULT_SHARD_COUNT: usize = 4;
/// The cores that a busy writer needs beside its executors: for its own thread, and for its sockets.
const WRITER_CORE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// The page cache of each writer.
    pub cache_size_bytes: usize,
    /// How long a statement runs before other work on its thread gets a turn.
    pub time_slice: Duration,
    /// How many worker threads the queries of one database may use at the same time.
    pub max_workers_per_database: u16,
    pub default_shard_count: u16,
    /// How many executors one database uses while it has a backlog.
    pub executors_per_database: u16,
    /// How many executors the machine has cores for.
    max_executor_count: u16,
    pub default_max_writers_per_shard: u32,
}

impl Resources {
    pub fn for_size(size: Size) -> Self {
        let (time_slice_us, min_shard_count, executor_count, default_max_writers_per_shard) =
            match size {
                Size::Small => (250, 1, 0, 8192),
                Size::Medium => (500, 2, 2, 2048),
                Size::Large => (1000, 4, 6, 512),
            };
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            cache_size_bytes: size.get_cache_size_bytes() as usize,
            time_slice: Duration::from_micros(time_slice_us),
            max_workers_per_database: size.get_core_count(),
            default_shard_count: core_count.clamp(min_shard_count, MAX_DEFAULT_SHARD_COUNT) as u16,
            executors_per_database: executor_count,
            max_executor_count: core_count
                .saturating_sub(WRITER_CORE_COUNT)
                .try_into()
                .unwrap_or(u16::MAX),
            default_max_writers_per_shard,
        }
    }

    /// Gives one busy writer on each shard executors of its own, as far as the machine has cores for them.
    pub fn get_default_executor_count(&self, shard_count: u16) -> u16 {
        (self.executors_per_database.saturating_mul(shard_count)).min(self.max_executor_count)
    }

    /// Leaves other databases a free worker while one uses all that it may.
    pub fn get_default_worker_count(&self, shard_count: u16) -> u16 {
        shard_count
            .max(self.max_workers_per_database)
            .saturating_mul(2)
    }
}
