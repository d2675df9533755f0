//! What the tasks of one database share.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use rustc_hash::FxHashMap;
use tenure_pages::Storage;
use tenure_runtime::cpu_share::CpuShare;
use tenure_runtime::memory::{MemoryAccount, SqliteAccount};
use tenure_runtime::run_queue::RunQueues;
use tenure_runtime::spill_file::SpillSpace;
use tenure_runtime::stall_budget::StallBudget;
use tenure_sql::{OidHighWaterMark, TempOidCounter};
use tenure_transaction::TreeId;
use tokio::sync::Semaphore;

use crate::DatabaseConfig;
use crate::counters::{CounterRegistry, Counters};
use crate::locks::Locks;
use crate::row_state::row_tracker::RowTrackers;
use crate::sequences::Sequences;
use crate::sqlite::{TempSpace, TempTypeRegistry};
use crate::statistics::StatisticsStore;

pub struct TaskContext {
    pub storage: Option<Weak<dyn Storage>>,
    pub locks: Locks,
    pub sequences: RefCell<Sequences>,
    /// The last plain rowid that was chosen in each table, above which the next is probably free.
    pub last_rowids: RefCell<FxHashMap<TreeId, i64>>,
    pub row_trackers: RowTrackers,
    /// Empty on a worker, whose plans come with their estimates.
    pub statistics: StatisticsStore,
    pub counters: Counters,
    pub cpu_share: CpuShare,
    pub stall_budget: StallBudget,
    pub run_queues: RunQueues,
    /// Admits one translation at a time to a background thread.
    pub translation_queue: Arc<Semaphore>,
    /// Admits one call of a slow function at a time to a background thread.
    pub function_queue: Arc<Semaphore>,
    pub memory_account: Arc<MemoryAccount>,
    pub sqlite_account: Rc<SqliteAccount>,
    pub temp_space: Rc<TempSpace>,
    pub temp_types: TempTypeRegistry,
    pub spill_space: Rc<SpillSpace>,
    pub max_value_size_bytes: usize,
    pub database_name: RefCell<String>,
    pub max_size_bytes: Cell<Option<u64>>,
    pub oid_floor: OidHighWaterMark,
    pub temp_oid_counter: TempOidCounter,
}

/// The limits that hold for all threads of one database together.
pub struct SharedBudgets {
    memory_account: Arc<MemoryAccount>,
    temp_bytes: Arc<AtomicUsize>,
    counters: CounterRegistry,
    function_queue: Arc<Semaphore>,
}

impl TaskContext {
    pub fn new(config: &DatabaseConfig) -> Self {
        let memory_account = MemoryAccount::new(config.node_memory, config.limits.max_memory_bytes);
        let budgets = SharedBudgets {
            memory_account: Arc::new(memory_account),
            temp_bytes: Arc::default(),
            counters: CounterRegistry::default(),
            function_queue: Arc::new(Semaphore::new(1)),
        };
        Self::with_budgets(config, budgets)
    }

    pub fn share_budgets(&self) -> SharedBudgets {
        SharedBudgets {
            memory_account: self.memory_account.clone(),
            temp_bytes: self.temp_space.used_bytes.clone(),
            counters: self.counters.registry.clone(),
            function_queue: self.function_queue.clone(),
        }
    }

    pub fn with_budgets(config: &DatabaseConfig, budgets: SharedBudgets) -> Self {
        let (limits, memory_account) = (&config.limits, budgets.memory_account);
        Self {
            storage: None,
            database_name: RefCell::default(),
            max_size_bytes: Cell::new(None),
            oid_floor: OidHighWaterMark::default(),
            temp_oid_counter: TempOidCounter::new(config.writer.0),
            locks: Locks::new(&memory_account),
            sequences: RefCell::default(),
            last_rowids: RefCell::default(),
            row_trackers: RowTrackers::default(),
            statistics: StatisticsStore::default(),
            counters: Counters::new(budgets.counters),
            cpu_share: CpuShare::new(config.time_slice),
            stall_budget: StallBudget::default(),
            run_queues: RunQueues::default(),
            translation_queue: Arc::new(Semaphore::new(1)),
            function_queue: budgets.function_queue,
            temp_space: Rc::new(TempSpace::new(&memory_account, budgets.temp_bytes, limits)),
            temp_types: TempTypeRegistry::default(),
            spill_space: Rc::new(SpillSpace::new(config.spill_directory, limits)),
            sqlite_account: SqliteAccount::new(&memory_account),
            memory_account,
            max_value_size_bytes: limits.max_value_size_bytes,
        }
    }
}
