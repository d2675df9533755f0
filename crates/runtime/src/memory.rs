//! Bounds the memory of all databases of a node together.
//!
//! There are two budgets. Page caches share one and shrink to stay within it. Everything else that
//! grows with a client's statements shares the other, and a statement that would exceed it fails.
//! The last quarter of that budget is kept for databases that use little, so the refusal hits the
//! databases that caused it. Plans have an allowance beyond that budget, because an allocation cannot
//! evict those of its own connection or of another thread.
//!
//! Memory that no reservation covers still shows in the heap's size. While that is excessive, each
//! statement that has itself allocated much fails.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{SqlError, SqlState};

use crate::counting_allocator::get_process_heap_bytes;
use crate::limits::create_limit_error;

/// The node counts a database's memory in whole units, so most allocations touch nothing shared.
const UNIT_SIZE: usize = 64 << 10;
/// Buffers of a request or a result that are smaller are not worth a [`Reservation`].
pub const MIN_RESERVED_SIZE: usize = 64 << 10;
const MAX_LIGHT_USE_BYTES: usize = 4 << 20;
/// Plans may take this fraction of a limit without counting against it.
const PROGRAM_ALLOWANCE_DIVISOR: usize = 8;
/// Sessions keep caches of their own only while their database reserves less than this fraction of the limit.
const SESSION_CACHE_DIVISOR: usize = 16;
/// A statement that has allocated less continues even in a heap that exceeds its limit.
const MIN_REFUSED_GROWTH: usize = 256 << 10;

#[derive(Debug)]
pub struct NodeMemory {
    max_working_bytes: usize,
    working_bytes: AtomicUsize,
    /// The part of `working_bytes` that plans hold.
    programs: ProgramBudget,
    max_cached_page_count: usize,
    cached_page_count: AtomicUsize,
    cache_count: AtomicUsize,
    max_heap_bytes: usize,
}

impl NodeMemory {
    pub const fn new(max_working_bytes: usize, max_cache_bytes: usize) -> Self {
        Self {
            max_working_bytes,
            working_bytes: AtomicUsize::new(0),
            programs: ProgramBudget::new(max_working_bytes),
            max_cached_page_count: max_cache_bytes / PAGE_SIZE,
            cached_page_count: AtomicUsize::new(0),
            cache_count: AtomicUsize::new(0),
            max_heap_bytes: usize::MAX,
        }
    }

    /// Limits all that the process allocates through a [`CountingAllocator`](crate::counting_allocator::CountingAllocator).
    #[must_use]
    pub const fn with_heap_limit(mut self, max_heap_bytes: usize) -> Self {
        self.max_heap_bytes = max_heap_bytes;
        self
    }

    pub fn get_working_bytes(&self) -> usize {
        self.working_bytes.load(Relaxed)
    }

    /// Counts memory that no database owns. A test causes and ends a shortage with it.
    pub fn add_working_bytes(&self, change: isize) {
        self.working_bytes
            .fetch_add(change.cast_unsigned(), Relaxed);
    }

    pub fn get_cached_page_count(&self) -> usize {
        self.cached_page_count.load(Relaxed)
    }

    /// Returns how far the caches are below `fraction` of their budget.
    pub fn get_spare_cache_bytes(&self, fraction: f64) -> usize {
        let max_count = (self.max_cached_page_count as f64 * fraction) as usize;
        max_count.saturating_sub(self.get_cached_page_count()) * PAGE_SIZE
    }

    /// Returns whether some cache holds more than its share.
    pub fn is_cache_budget_exceeded(&self) -> bool {
        self.get_cached_page_count() > self.max_cached_page_count
    }
}

/// One page cache's part of the node's budget.
pub struct CacheShare {
    node: &'static NodeMemory,
    page_count: usize,
}

impl CacheShare {
    pub fn new(node: &'static NodeMemory) -> Self {
        node.cache_count.fetch_add(1, Relaxed);
        Self {
            node,
            page_count: 0,
        }
    }

    pub fn set_page_count(&mut self, page_count: usize) {
        let previous_count = std::mem::replace(&mut self.page_count, page_count);
        if page_count != previous_count {
            let change = page_count.wrapping_sub(previous_count);
            self.node.cached_page_count.fetch_add(change, Relaxed);
        }
    }

    /// A cache may hold whatever the others leave free, and always an equal share.
    pub fn get_max_page_count(&self) -> usize {
        let max_count = self.node.max_cached_page_count;
        let other_count = self.node.get_cached_page_count() - self.page_count;
        let equal_share = max_count / self.node.cache_count.load(Relaxed);
        max_count.saturating_sub(other_count).max(equal_share)
    }
}

impl Drop for CacheShare {
    fn drop(&mut self) {
        self.set_page_count(0);
        self.node.cache_count.fetch_sub(1, Relaxed);
    }
}

/// Has its own cache line, because every allocation on a worker thread reads the fields around it.
#[derive(Default)]
#[repr(align(64))]
struct PaddedCounter(AtomicUsize);

/// The working memory of one database. A [`Reservation`] may be dropped on any thread.
pub struct MemoryAccount {
    node: &'static NodeMemory,
    max_sqlite_bytes: usize,
    /// The sum of the [`SqliteAccount`]s, each rounded down to whole units.
    sqlite_bytes: AtomicUsize,
    /// The sum of the [`Reservation`]s.
    reserved_bytes: PaddedCounter,
    /// The part of `sqlite_bytes` that plans hold.
    programs: ProgramBudget,
}

impl MemoryAccount {
    pub fn new(node: &'static NodeMemory, max_sqlite_bytes: usize) -> Self {
        Self {
            node,
            max_sqlite_bytes,
            sqlite_bytes: AtomicUsize::new(0),
            reserved_bytes: PaddedCounter::default(),
            programs: ProgramBudget::new(max_sqlite_bytes),
        }
    }

    fn get_sqlite_bytes(&self) -> usize {
        self.sqlite_bytes.load(Relaxed)
    }

    /// Returns whether the database and the node each use less than half of their limit.
    #[inline]
    pub fn has_spare_memory(&self) -> bool {
        self.get_sqlite_bytes() < self.max_sqlite_bytes / 2
            && self.node.get_working_bytes() < self.node.max_working_bytes / 2
    }

    pub fn can_keep_session_cache(&self) -> bool {
        self.has_spare_memory()
            && self.reserved_bytes.0.load(Relaxed)
                < self.node.max_working_bytes / SESSION_CACHE_DIVISOR
    }

    /// Fails if a statement that has allocated `growth` bytes, reserved or not, must stop to protect the node.
    pub fn check_heap(&self, growth: usize) -> Result<(), SqlError> {
        let (limit, heap_bytes) = (self.node.max_heap_bytes, get_process_heap_bytes());
        let cache_bytes = self.node.get_cached_page_count() * PAGE_SIZE;
        if growth > MAX_LIGHT_USE_BYTES && heap_bytes.saturating_sub(cache_bytes) > limit / 4 * 3
            || growth > MIN_REFUSED_GROWTH && heap_bytes > limit
        {
            return Err(create_node_error("the memory of the compute node", limit));
        }
        Ok(())
    }

    /// Returns the node's limit for a growth of this database by `size` bytes, if that would exceed it.
    #[inline]
    fn find_exceeded_limit(&self, size: usize) -> Option<usize> {
        let is_exceeded = |limit: &usize| {
            self.node.get_working_bytes() + size > self.node.programs.extend_limit(*limit)
        };
        let limit = self.node.max_working_bytes;
        let heavy_use_limit = Some(limit - limit / 4).filter(is_exceeded)?;
        let own_bytes = self.get_sqlite_bytes() + self.reserved_bytes.0.load(Relaxed) + size;
        match own_bytes > MAX_LIGHT_USE_BYTES {
            true => Some(heavy_use_limit),
            false => Some(limit).filter(is_exceeded),
        }
    }

    /// Fails if the node has no room for `size` more bytes of this database.
    pub fn check_growth(&self, size: usize) -> Result<(), SqlError> {
        let Some(limit) = self.find_exceeded_limit(size) else {
            return Ok(());
        };
        let subject = "the memory of all statements and transactions on the compute node";
        Err(create_node_error(subject, limit))
    }

    /// Follows a change of one of the account's counters. Returns the wrapping change in whole units.
    #[inline]
    fn update_node(&self, old_bytes: usize, new_bytes: usize) -> usize {
        let round_down = |size: usize| size - size % UNIT_SIZE;
        let change = round_down(new_bytes).wrapping_sub(round_down(old_bytes));
        if change != 0 {
            self.node.working_bytes.fetch_add(change, Relaxed);
        }
        change
    }
}

fn create_node_error(subject: &str, limit_bytes: usize) -> SqlError {
    create_limit_error(SqlState::OUT_OF_MEMORY, subject, limit_bytes as u64)
        .with_hint("Retry later, split the work, or move to a larger size.")
}

/// Counts the blocks of one database on one thread. Only a change of whole units needs atomic updates.
pub struct SqliteAccount {
    account: Arc<MemoryAccount>,
    own_bytes: Cell<usize>,
}

impl SqliteAccount {
    pub fn new(account: &Arc<MemoryAccount>) -> Rc<Self> {
        Rc::new(Self {
            account: account.clone(),
            own_bytes: Cell::new(0),
        })
    }

    /// Returns the size of the database's blocks on all threads.
    pub fn get_total_bytes(&self) -> usize {
        self.account.get_sqlite_bytes() + self.own_bytes.get() % UNIT_SIZE
    }

    #[inline]
    pub fn resize_block(&self, old_size: usize, new_size: usize) {
        let old_bytes = self.own_bytes.get();
        let new_bytes = old_bytes + new_size - old_size;
        self.own_bytes.set(new_bytes);
        let change = self.account.update_node(old_bytes, new_bytes);
        if change != 0 {
            self.account.sqlite_bytes.fetch_add(change, Relaxed);
        }
    }

    #[inline]
    pub fn has_capacity_for(&self, size: usize) -> bool {
        self.is_within_limit(size) && self.account.find_exceeded_limit(size).is_none()
    }

    pub fn check_growth(&self, size: usize) -> Result<(), SqlError> {
        if !self.is_within_limit(size) {
            let subject = "the memory of the database's statements and transactions";
            let limit = self.account.max_sqlite_bytes as u64;
            return Err(create_limit_error(SqlState::OUT_OF_MEMORY, subject, limit));
        }
        self.account.check_growth(size)
    }

    fn is_within_limit(&self, size: usize) -> bool {
        let account = &self.account;
        self.get_total_bytes() + size <= account.programs.extend_limit(account.max_sqlite_bytes)
    }
}

#[derive(Debug)]
struct ProgramBudget {
    allowance_bytes: usize,
    used_bytes: AtomicUsize,
}

impl ProgramBudget {
    const fn new(limit_bytes: usize) -> Self {
        Self {
            allowance_bytes: limit_bytes / PROGRAM_ALLOWANCE_DIVISOR,
            used_bytes: AtomicUsize::new(0),
        }
    }

    #[inline]
    fn extend_limit(&self, limit_bytes: usize) -> usize {
        limit_bytes.saturating_add(self.used_bytes.load(Relaxed).min(self.allowance_bytes))
    }

    fn is_exceeded(&self) -> bool {
        self.used_bytes.load(Relaxed) > self.allowance_bytes
    }
}

/// Counts a plan's program against the allowances of its database and node, until it is dropped.
pub struct ProgramCharge {
    account: Arc<MemoryAccount>,
    pub size: usize,
}

impl ProgramCharge {
    pub fn new(account: &Arc<MemoryAccount>, size: usize) -> Self {
        let account = Arc::clone(account);
        let charge = Self { account, size };
        for budget in charge.get_budgets() {
            budget.used_bytes.fetch_add(size, Relaxed);
        }
        charge
    }

    pub fn is_allowance_exceeded(&self) -> bool {
        self.get_budgets()
            .into_iter()
            .any(ProgramBudget::is_exceeded)
    }

    fn get_budgets(&self) -> [&ProgramBudget; 2] {
        [&self.account.programs, &self.account.node.programs]
    }
}

impl Drop for ProgramCharge {
    fn drop(&mut self) {
        for budget in self.get_budgets() {
            budget.used_bytes.fetch_sub(self.size, Relaxed);
        }
    }
}

/// Counts memory that SQLite did not allocate, until it is dropped.
pub struct Reservation {
    account: Arc<MemoryAccount>,
    size: usize,
}

impl Reservation {
    pub fn new(account: &Arc<MemoryAccount>, size: usize) -> Self {
        let mut reservation = Self {
            account: Arc::clone(account),
            size: 0,
        };
        reservation.resize(size);
        reservation
    }

    pub fn try_new(account: &Arc<MemoryAccount>, size: usize) -> Result<Self, SqlError> {
        account.check_growth(size)?;
        Ok(Self::new(account, size))
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Never fails, so check first with [`Self::check_growth`] wherever a failure is possible.
    #[inline]
    pub fn resize(&mut self, size: usize) {
        let (account, old_size) = (&self.account, std::mem::replace(&mut self.size, size));
        let change = size.wrapping_sub(old_size);
        let old_bytes = account.reserved_bytes.0.fetch_add(change, Relaxed);
        account.update_node(old_bytes, old_bytes.wrapping_add(change));
    }

    pub fn check_growth(&self, size: usize) -> Result<(), SqlError> {
        self.account.check_growth(size)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Returns `rows` as bytes that count against `account` for as long as any slice of them lives.
pub fn reserve_rows(account: &Arc<MemoryAccount>, rows: Vec<u8>) -> Bytes {
    struct ReservedRows {
        rows: Vec<u8>,
        _reservation: Reservation,
    }
    impl AsRef<[u8]> for ReservedRows {
        fn as_ref(&self) -> &[u8] {
            &self.rows
        }
    }

    if rows.len() < MIN_RESERVED_SIZE {
        return rows.into();
    }
    let _reservation = Reservation::new(account, rows.capacity());
    Bytes::from_owner(ReservedRows { rows, _reservation })
}

/// Drops `value`, which owns `block_count` allocations, on another thread if that would stall this one.
pub fn free_memory(value: impl Send + 'static, block_count: usize) {
    const MAX_INLINE_BLOCK_COUNT: usize = 1024;
    if block_count > MAX_INLINE_BLOCK_COUNT {
        // If no thread starts, the closure drops it here.
        let _ = std::thread::Builder::new().spawn(move || drop(value));
    }
}
