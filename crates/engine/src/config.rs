//! The settings of one database.

use std::path::Path;
use std::time::Duration;

use tenure_protocol::{ConcurrencyControl, WriterId};
use tenure_runtime::limits::Limits;
use tenure_runtime::memory::NodeMemory;

use crate::{ExecutorConfig, WorkerConfig};

static UNLIMITED_MEMORY: NodeMemory = NodeMemory::new(usize::MAX, usize::MAX);

#[derive(Clone, Copy, Debug)]
pub struct DatabaseConfig {
    /// Makes this database's transaction and temp-object ids unique across the cluster.
    pub writer: WriterId,
    /// The limit on cached pages, including the old versions kept for open snapshots.
    pub cache_size_bytes: usize,
    /// What the databases of one node may use together.
    pub node_memory: &'static NodeMemory,
    /// Holds the unnamed files of large transactions.
    pub spill_directory: &'static Path,
    /// How long the database's requests run before they let other work on the thread run.
    pub time_slice: Duration,
    /// A freeze does not undo a step that has run for longer.
    pub max_repeated_cpu_time: Duration,
    pub concurrency_control: ConcurrencyControl,
    pub limits: Limits,
    /// Without it, every statement runs on the thread of the database.
    pub workers: Option<WorkerConfig>,
    /// Without it, every commit is applied on the thread of the database.
    pub executors: Option<ExecutorConfig>,
}

impl Default for DatabaseConfig {
    fn default() -> Self {
        Self {
            writer: WriterId::ZERO,
            cache_size_bytes: 64 << 20,
            node_memory: &UNLIMITED_MEMORY,
            spill_directory: Path::new("/tmp"),
            time_slice: Duration::from_micros(500),
            max_repeated_cpu_time: Duration::from_millis(20),
            concurrency_control: ConcurrencyControl::default(),
            limits: Limits::default(),
            workers: None,
            executors: None,
        }
    }
}
