//! The limits and intervals of a page server.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

/// A quiet database gets a layer once in this many upload intervals.
const BUNDLES_PER_LAYER: u32 = 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// The root of the object store, if it is a directory.
    pub object_directory: Option<PathBuf>,
    /// The absolute path or the URL of the object store.
    pub object_location: String,
    /// The simulated latency of each request to the object store.
    pub store_delay: Duration,
    /// Whether the operator has declared a store without an owner to be this cluster's.
    pub adopts_store: bool,
    /// A database is uploaded once its records in memory reach this size in bytes.
    pub upload_size: usize,
    /// Every record is uploaded within this time, in a layer or in a bundle.
    pub upload_interval: Duration,
    /// The limit in bytes on records in memory, across all databases.
    pub memory_limit: usize,
    /// The capacity in bytes of the block cache in memory.
    pub block_cache_size: u64,
    /// The capacity in bytes of the block cache on the local disk.
    pub disk_cache_size: u64,
    /// The most superseded layers that an index lists before they move to its archive.
    pub max_inline_history_count: usize,
    /// A database without requests or records for this long is unloaded.
    pub idle_timeout: Duration,
    /// The longest wait of a request for the index, for ingest or for its turn to read.
    pub wait_timeout: Duration,
    /// A feed that is silent for this long while a request needs it moves to the next acceptor.
    pub stall_timeout: Duration,
    /// The most reads that use the caches at once.
    pub max_running_read_count: usize,
    /// The most reads of one class that wait for their turn.
    pub max_queued_read_count: usize,
    /// The most reads that start in a second.
    pub max_reads_per_second: Option<NonZeroU32>,
}

impl Config {
    /// Returns the age at which records that are in a bundle also get a layer.
    pub(crate) fn get_layer_interval(&self) -> Duration {
        self.upload_interval * BUNDLES_PER_LAYER
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            object_directory: None,
            object_location: String::new(),
            store_delay: Duration::ZERO,
            adopts_store: false,
            // Its layer fits one part of an object.
            upload_size: 14 << 20,
            upload_interval: Duration::from_mins(1),
            memory_limit: 4 << 30,
            block_cache_size: 256 << 20,
            disk_cache_size: 10 << 30,
            max_inline_history_count: 64,
            idle_timeout: Duration::from_mins(2),
            wait_timeout: Duration::from_secs(5),
            stall_timeout: Duration::from_millis(200),
            max_running_read_count: 64,
            max_queued_read_count: 8192,
            max_reads_per_second: None,
        }
    }
}
