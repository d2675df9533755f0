//! What the tasks of one database share.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use tokio::sync::Semaphore;

use crate::DatabaseConfig;
use crate::cpu_share::CpuShare;
use crate::interface::Storage;
use crate::locks::Locks;
use crate::memory::{MemoryAccount, SqliteAccount};
use crate::row_tracker::RowTrackers;
use crate::sequences::Sequences;
use crate::spill_file::SpillSpace;
use crate::sqlite::{TempSpace, TempTypeRegistry};
use crate::stall_budget::StallBudget;

pub struct TaskContext {
    pub storage: Option<Weak<dyn Storage>>,
    pub locks: Locks,
    pub sequences: RefCell<Sequences>,
    pub row_trackers: RowTrackers,
    pub cpu_share: CpuShare,
    pub stall_budget: StallBudget,
    /// Admits one translation at a time to a background thread.
    pub translation_queue: Arc<Semaphore>,
    /// The same for calls of slow functions.
    pub function_queue: Arc<Semaphore>,
    pub memory_account: Arc<MemoryAccount>,
    pub sqlite_account: Rc<SqliteAccount>,
    pub temp_space: Rc<TempSpace>,
    pub temp_types: TempTypeRegistry,
    pub spill_space: Rc<SpillSpace>,
    pub max_value_size_bytes: usize,
    pub database_name: RefCell<String>,
    pub max_size_bytes: Cell<Option<u64>>,
}

impl TaskContext {
    pub fn new(config: &DatabaseConfig) -> Self {
        let limits = &config.limits;
        let memory_account = Arc::new(MemoryAccount::new(
            config.node_memory,
            limits.max_memory_bytes,
        ));
        Self {
            storage: None,
            database_name: RefCell::default(),
            max_size_bytes: Cell::new(None),
            locks: Locks::new(&memory_account),
            sequences: RefCell::default(),
            row_trackers: RowTrackers::default(),
            cpu_share: CpuShare::new(config.time_slice),
            stall_budget: StallBudget::default(),
            translation_queue: Arc::new(Semaphore::new(1)),
            function_queue: Arc::new(Semaphore::new(1)),
            temp_space: Rc::new(TempSpace::new(&memory_account, limits)),
            temp_types: TempTypeRegistry::default(),
            spill_space: Rc::new(SpillSpace::new(config)),
            sqlite_account: SqliteAccount::new(&memory_account),
            memory_account,
            max_value_size_bytes: limits.max_value_size_bytes,
        }
    }
}
