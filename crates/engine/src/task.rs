//! The control state of one running request: its interrupts and its deadline.
//!
//! Every wait of a request goes through its [`Task`], and SQLite consults it every few thousand
//! instructions, so an interrupt takes effect wherever the request is.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant, SystemTime};

use tenure_protocol::statement::SessionState;
use tenure_protocol::{SqlError, SqlState};
use tokio::sync::Semaphore;

use crate::DatabaseConfig;
use crate::cpu_share::{CpuShare, EXEMPT_TIME, MIN_LARGE_VALUE_SIZE};
use crate::freeze::StepProgress;
use crate::locks::Locks;
use crate::memory::{MemoryAccount, Reservation, SqliteAccount};
use crate::pages::PageMiss;
use crate::sequences::{Sequences, StatementSequences};
use crate::sqlite::TempSpace;
use crate::stall_budget::StallBudget;
use crate::step_inputs::StepInputs;

/// In ascending order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interrupt {
    /// Undoes the current step, which then runs again in another request.
    Suspend,
    /// Fails the current step.
    Cancel,
    /// Also rolls back the transaction, whatever savepoints it has.
    Abort,
    /// Also drops the session's temp objects.
    Close,
}

/// What the tasks of one database share.
pub struct TaskContext {
    pub locks: Locks,
    pub sequences: RefCell<Sequences>,
    pub cpu_share: CpuShare,
    pub stall_budget: StallBudget,
    /// Admits one translation at a time to a background thread.
    pub translation_queue: Arc<Semaphore>,
    /// The same for calls of slow functions.
    pub function_queue: Arc<Semaphore>,
    pub memory_account: Arc<MemoryAccount>,
    pub sqlite_account: Rc<SqliteAccount>,
    pub temp_space: Rc<TempSpace>,
    pub max_value_size_bytes: usize,
    pub database_name: RefCell<String>,
}

impl TaskContext {
    pub fn new(config: &DatabaseConfig) -> Self {
        let limits = &config.limits;
        let memory_account = Arc::new(MemoryAccount::new(
            config.node_memory,
            limits.max_memory_bytes,
        ));
        Self {
            database_name: RefCell::default(),
            locks: Locks::new(&memory_account),
            sequences: RefCell::default(),
            cpu_share: CpuShare::new(config.time_slice),
            stall_budget: StallBudget::default(),
            translation_queue: Arc::new(Semaphore::new(1)),
            function_queue: Arc::new(Semaphore::new(1)),
            temp_space: Rc::new(TempSpace::new(&memory_account, limits.max_temp_size_bytes)),
            sqlite_account: SqliteAccount::new(&memory_account),
            memory_account,
            max_value_size_bytes: limits.max_value_size_bytes,
        }
    }
}

pub struct Task {
    pub context: Rc<TaskContext>,
    /// The session's state, which SQL functions read and statements update.
    pub state: Cell<SessionState>,
    pub inputs: RefCell<StepInputs>,
    /// The result of `pg_backend_pid()`.
    pub process_id: Cell<i32>,
    /// Present from the first attempt of a write until its statement ends.
    pub sequences: RefCell<Option<StatementSequences>>,
    /// Those of the statement that is running.
    pub settings: RefCell<tenure_protocol::statement::Settings>,
    /// The connection from which SQL functions read the catalog.
    pub handle: RefCell<std::rc::Weak<crate::sqlite::Handle>>,
    pub progress: StepProgress,
    /// The transaction's `PRAGMA defer_foreign_keys`, for a statement that reads it.
    pub defers_foreign_keys: Cell<bool>,
    /// FTS5 has stored an option. It keeps that in the connection even after a rollback.
    pub has_changed_table_option: Cell<bool>,
    /// Bounds the size of the values that one instruction can process.
    pub largest_allocation_size: Cell<usize>,
    /// The last large value that a function built outside SQLite's memory, where it may yield.
    pub value_reservation: Cell<Option<Reservation>>,
    pub cpu_time: Cell<Duration>,
    /// The miss that ended the last execution, for its request to fetch.
    pub deferred_miss: Cell<Option<PageMiss>>,
    /// The `cpu_time` at the start of an execution whose misses are deferred.
    deferral_start: Cell<Option<Duration>>,
    /// Cleared for work that its caller cannot await.
    pub can_yield: bool,
    /// Set for a statement of a batch, which stops after this CPU time instead of yielding.
    pub speculation_limit: Option<Duration>,
    /// Set while SQLite copies the arguments of a function, which must not fail.
    pub is_loading_arguments: Cell<bool>,
    /// Other sessions wait for its session's row locks, so any delay of it delays them too.
    pub has_priority: Cell<bool>,
    interrupt: Cell<Option<Interrupt>>,
    waker: Cell<Option<Waker>>,
    deadline: Cell<Option<Instant>>,
    pub is_deadline_paused: Cell<bool>,
    /// SQLite polls for an interrupt once more after a commit, and would report it as a failure.
    is_committing: Cell<bool>,
    /// Why a callback failed. SQLite itself passes on only a result code.
    failure: RefCell<Option<SqlError>>,
    /// Set, for as long as `failure` is, by a refusal that SQLite may have ignored.
    has_refused_allocation: Cell<bool>,
}

impl Task {
    pub fn new(context: Rc<TaskContext>, state: SessionState) -> Self {
        Self {
            context,
            state: Cell::new(state),
            inputs: RefCell::default(),
            process_id: Cell::new(0),
            sequences: RefCell::default(),
            settings: RefCell::default(),
            handle: RefCell::default(),
            progress: StepProgress::default(),
            defers_foreign_keys: Cell::new(false),
            has_changed_table_option: Cell::new(false),
            interrupt: Cell::new(None),
            waker: Cell::new(None),
            deadline: Cell::new(None),
            is_deadline_paused: Cell::new(false),
            largest_allocation_size: Cell::new(0),
            value_reservation: Cell::new(None),
            cpu_time: Cell::default(),
            deferred_miss: Cell::new(None),
            deferral_start: Cell::new(None),
            can_yield: true,
            speculation_limit: None,
            is_loading_arguments: Cell::new(false),
            has_priority: Cell::new(false),
            is_committing: Cell::new(false),
            failure: RefCell::new(None),
            has_refused_allocation: Cell::new(false),
        }
    }

    /// Starts the limits of one step. A `timeout_ms` of zero disables the timeout.
    pub fn start_step(&self, timeout_ms: u32) -> Result<(), SqlError> {
        let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
        self.deadline
            .set(timeout.map(|timeout| Instant::now() + timeout));
        self.is_committing.set(false);
        self.inputs.take();
        self.take_failure();
        self.progress.restart();
        self.check_interrupt()
    }

    /// Does not count the time that `future` takes against the statement timeout.
    pub async fn run_without_deadline<T>(&self, future: impl Future<Output = T>) -> T {
        let (deadline, start) = (self.deadline.take(), Instant::now());
        let was_paused = self.is_deadline_paused.replace(true);
        let output = future.await;
        self.is_deadline_paused.set(was_paused);
        self.deadline
            .set(deadline.map(|deadline| deadline + start.elapsed()));
        output
    }

    /// Returns a Unix time that is the same throughout one step.
    pub fn get_step_time_us(&self) -> u64 {
        *self
            .inputs
            .borrow_mut()
            .time_us
            .get_or_insert_with(get_unix_time_us)
    }

    /// Records the step's time as the start of a transaction, or else clears that.
    pub fn set_transaction_time(&self, is_beginning: bool) {
        self.state.update(|state| SessionState {
            transaction_time_us: is_beginning.then(|| self.get_step_time_us()),
            ..state
        });
    }

    /// Returns the time until the statement timeout.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(
            self.deadline
                .get()?
                .saturating_duration_since(Instant::now()),
        )
    }

    pub fn interrupt(&self, interrupt: Interrupt) {
        self.interrupt
            .update(|previous| previous.max(Some(interrupt)));
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    pub fn get_interrupt(&self) -> Option<Interrupt> {
        self.interrupt.get()
    }

    pub fn check_interrupt(&self) -> Result<(), SqlError> {
        let (state, message) = match self.interrupt.get() {
            Some(Interrupt::Suspend) => return Err(create_suspension_error()),
            Some(Interrupt::Cancel) => (
                SqlState::QUERY_CANCELED,
                "canceling statement due to user request",
            ),
            Some(Interrupt::Abort | Interrupt::Close) => (
                SqlState::SERIALIZATION_FAILURE,
                "the writer rolled back the transaction",
            ),
            None if self
                .deadline
                .get()
                .is_some_and(|deadline| Instant::now() >= deadline) =>
            {
                return Err(create_timeout_error());
            }
            None if self
                .speculation_limit
                .is_some_and(|limit| self.cpu_time.get() > limit) =>
            {
                return Err(create_stop_error());
            }
            None => return Ok(()),
        };
        Err(SqlError::new(state, message))
    }

    /// Passes the point after which the current step can no longer be interrupted.
    pub fn begin_commit(&self) -> Result<(), SqlError> {
        if let Some(failure) = self.failure.borrow().as_ref() {
            return Err(failure.clone());
        }
        if !self.is_committing.get() {
            self.check_interrupt()?;
            self.is_committing.set(true);
        }
        Ok(())
    }

    /// Lets the step yield and be interrupted again, until the next [`Self::begin_commit`]. Nothing
    /// may have been published yet.
    pub fn postpone_commit(&self) {
        self.is_committing.set(false);
    }

    pub fn is_committing(&self) -> bool {
        self.is_committing.get()
    }

    pub fn must_wait_for_slice(&self) -> bool {
        self.can_yield
            && self.cpu_time.get() > EXEMPT_TIME
            && !(self.context.cpu_share).can_continue(self.cpu_time.get(), self.has_priority.get())
    }

    /// A chain of function calls never checks for an interrupt, so only a failed allocation stops it.
    pub fn must_refuse_allocation(&self, size: usize) -> bool {
        const MAX_SPECULATIVE_TIME: Duration = Duration::from_millis(1);
        self.speculation_limit.is_some()
            && (self.cpu_time.get() > MAX_SPECULATIVE_TIME || size >= MIN_LARGE_VALUE_SIZE)
    }

    pub fn set_miss_deferral(&self, is_enabled: bool) {
        (self.deferral_start).set(is_enabled.then(|| self.cpu_time.get()));
    }

    pub fn is_deferring_misses(&self) -> bool {
        self.deferral_start.get().is_some()
    }

    /// Returns whether the read must fail instead of waiting for its page. An execution that has run
    /// for a time slice waits, since repeating it would hold the write lock for as long again.
    pub fn try_defer_miss(&self, miss: PageMiss) -> bool {
        let is_short = |start| self.cpu_time.get() - start < self.context.cpu_share.time_slice;
        let is_deferred = !self.is_committing()
            && !self.progress.has_sent_partial.get()
            && self.deferral_start.get().is_some_and(is_short);
        if is_deferred {
            self.deferred_miss.update(|first| first.or(Some(miss)));
        }
        is_deferred
    }

    pub fn has_large_value(&self) -> bool {
        self.largest_allocation_size.get() >= MIN_LARGE_VALUE_SIZE
    }

    pub fn must_pause_for_stalls(&self) -> bool {
        self.can_yield
            && self.has_large_value()
            && self.context.stall_budget.is_exceeded()
            && self.check_interrupt().is_ok()
    }

    /// Keeps the first failure, of which later ones are consequences.
    pub fn report_failure(&self, failure: SqlError) {
        self.failure.borrow_mut().get_or_insert(failure);
    }

    pub fn report_refused_allocation(&self, failure: SqlError) {
        self.has_refused_allocation.set(true);
        self.report_failure(failure);
    }

    /// SQLite continues after some failed allocations, such as those of its page caches.
    pub fn check_refused_allocation(&self) -> Result<(), SqlError> {
        match self.has_refused_allocation.get() && !self.is_committing() {
            true => Err(create_stop_error()),
            false => Ok(()),
        }
    }

    pub fn has_failure(&self) -> bool {
        self.failure.borrow().is_some()
    }

    pub fn take_failure(&self) -> Option<SqlError> {
        self.has_refused_allocation.set(false);
        self.failure.take()
    }

    /// Awaits `future`, unless the task is interrupted or its deadline passes first.
    pub async fn wait<T>(&self, future: impl Future<Output = T>) -> Result<T, SqlError> {
        let future = self.wait_until_interrupt(Interrupt::Suspend, future);
        let output = match self.deadline.get() {
            // Boxed to keep the timer out of every request's future.
            Some(deadline) => Box::pin(tokio::time::timeout_at(deadline.into(), future))
                .await
                .ok()
                .flatten(),
            None => future.await,
        };
        output.ok_or_else(|| {
            self.check_interrupt()
                .err()
                .unwrap_or_else(create_timeout_error)
        })
    }

    /// Awaits `future`, or returns `None` at an interrupt of at least `level`.
    pub async fn wait_until_interrupt<T>(
        &self,
        level: Interrupt,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let mut future = pin!(future);
        poll_fn(|context| {
            if self.interrupt.get() >= Some(level) {
                return Poll::Ready(None);
            }
            let poll = future.as_mut().poll(context);
            if poll.is_pending() {
                self.waker.set(Some(context.waker().clone()));
            }
            poll.map(Some)
        })
        .await
    }
}

/// No client sees this error. Its state makes SQLite treat it as an interrupt.
pub fn create_suspension_error() -> SqlError {
    SqlError::new(
        SqlState::QUERY_CANCELED,
        "a handoff suspended the statement",
    )
}

/// The engine handles this error by running the statement again, so no client sees it. Its state makes
/// SQLite treat it as an interrupt.
pub fn create_stop_error() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "the statement must run again")
}

/// Ignores what was added to the error on its way up, such as the line of a `COPY`.
pub fn is_suspension_error(error: &SqlError) -> bool {
    let suspension = create_suspension_error();
    error.state == suspension.state && error.message == suspension.message
}

fn create_timeout_error() -> SqlError {
    SqlError::new(
        SqlState::QUERY_CANCELED,
        "canceling statement due to statement timeout",
    )
}

pub fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_micros() as u64)
}
