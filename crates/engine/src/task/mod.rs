//! The state of one running request that SQLite's callbacks can reach.
//!
//! Every wait of a request goes through its [`TaskControl`], and SQLite consults that every few thousand
//! instructions, so an interrupt takes effect wherever the request is. [`Task`] itself only makes the
//! decisions that depend on several of its parts.

mod context;
mod coroutine;
mod environment;
mod lookahead;
mod misses;
mod nested;
mod page_access;
mod placement;
mod prepared_ids;
mod progress;
mod step_inputs;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tenure_pages::RemotePages;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::SessionState;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::task::{CallbackFailure, ResourceUsage, TaskControl, create_stop_error};

pub use self::context::{SharedBudgets, TaskContext};
pub use self::coroutine::{run_coroutine, with_current_task};
use self::environment::StatementEnvironment;
pub use self::lookahead::{Lookahead, get_lookahead_flag};
use self::misses::MissDeferral;
pub use self::page_access::with_page_task;
pub use self::placement::Placement;
use self::placement::StepPlacement;
pub use self::prepared_ids::{IdDemand, IdRefusal, IdSupply, PreparedIds};
use self::progress::StepProgress;
pub use self::progress::{BlockReason, StatementObservation, TransferReadiness};
pub use self::step_inputs::StepInputs;

pub type CommitCheck = Box<dyn Fn() -> Result<(), SqlError>>;

pub struct Task {
    pub context: Rc<TaskContext>,
    pub control: TaskControl,
    pub environment: StatementEnvironment,
    pub failure: CallbackFailure,
    pub progress: StepProgress,
    pub usage: ResourceUsage,
    pub is_login_read_only: bool,
    /// Set for the engine's own writes, and for a commit that only deletes.
    pub ignores_size_limit: Cell<bool>,
    /// Runs in each [`Self::begin_commit`]. No other request runs between the last one and the commit.
    pub commit_check: RefCell<Option<CommitCheck>>,
    /// The origin of the next record that the task commits, which takes it.
    pub record_origin: Cell<RecordOrigin>,
    pub placement: StepPlacement,
    /// Present on a worker thread.
    pub remote_pages: Option<Rc<RemotePages>>,
    misses: MissDeferral,
    /// SQLite polls for an interrupt once more after a commit, and would report it as a failure.
    is_committing: Cell<bool>,
}

impl Task {
    pub fn new(context: Rc<TaskContext>, state: SessionState) -> Self {
        Self {
            context,
            control: TaskControl::default(),
            environment: StatementEnvironment {
                state: Cell::new(state),
                ..Default::default()
            },
            failure: CallbackFailure::default(),
            progress: StepProgress::default(),
            usage: ResourceUsage {
                can_yield: true,
                ..Default::default()
            },
            is_login_read_only: state.is_login_read_only,
            ignores_size_limit: Cell::new(false),
            commit_check: RefCell::default(),
            record_origin: Cell::default(),
            placement: StepPlacement::default(),
            remote_pages: None,
            misses: MissDeferral::default(),
            is_committing: Cell::new(false),
        }
    }

    /// Starts the limits of one step. A `timeout_ms` of zero disables the timeout.
    pub fn start_step(&self, timeout_ms: u32) -> Result<(), SqlError> {
        self.control.set_timeout(timeout_ms);
        self.is_committing.set(false);
        self.environment.inputs.take();
        // `now()` must precede the step's work and its snapshot, however late it is evaluated.
        self.environment.get_step_time_us();
        self.environment.nested.take();
        self.failure.take_error();
        self.progress.restart();
        self.placement.decision.take();
        self.check_interrupt()
    }

    pub fn check_interrupt(&self) -> Result<(), SqlError> {
        self.control.check_interrupt()?;
        match self.exceeds_speculation_limit() {
            true => Err(create_stop_error()),
            false => Ok(()),
        }
    }

    /// Precedes each effect that outlasts the session, or that other sessions can observe.
    pub fn check_write_access(&self) -> Result<(), SqlError> {
        match self.is_login_read_only {
            true => Err(SqlError::new(
                SqlState::READ_ONLY_SQL_TRANSACTION,
                "cannot write with a read-only login",
            )),
            false => Ok(()),
        }
    }

    pub fn get_max_size_bytes(&self) -> Option<u64> {
        (self.context.max_size_bytes.get()).filter(|_| !self.ignores_size_limit.get())
    }

    /// The time alone would also stop a short statement during which the thread has stalled.
    fn exceeds_speculation_limit(&self) -> bool {
        const MIN_CHECK_COUNT: u32 = 3;
        (self.usage.speculation_limit).is_some_and(|limit| self.usage.cpu_time.get() > limit)
            && self.progress.check_count.get() >= MIN_CHECK_COUNT
    }

    /// Precedes an effect that a suspension would not undo. A cancel can still fail the step afterwards.
    pub fn record_irreversible_effect(&self) -> Result<(), SqlError> {
        self.check_interrupt()?;
        self.progress.has_irreversible_effect.set(true);
        Ok(())
    }

    /// Passes the point after which the current step can no longer be interrupted.
    pub fn begin_commit(&self) -> Result<(), SqlError> {
        self.failure.check_error()?;
        (self.commit_check.borrow().as_ref()).map_or(Ok(()), |check| check())?;
        if !self.is_committing.get() {
            self.check_interrupt()?;
            self.is_committing.set(true);
        }
        Ok(())
    }

    /// Follows a commit that another request has published for this one.
    pub fn confirm_commit(&self) {
        self.is_committing.set(true);
    }

    /// Lets the step yield and be interrupted again, until the next [`Self::begin_commit`]. Nothing
    /// may have been published yet.
    pub fn postpone_commit(&self) {
        self.is_committing.set(false);
    }

    pub fn is_committing(&self) -> bool {
        self.is_committing.get()
    }

    /// Precedes a commit under the write lock. Preempting that would stop every other commit, and restart
    /// every statement that locks its reads.
    pub fn defer_preemption(&self) {
        let duration = self.context.cpu_share.get_max_extension();
        (self.usage.min_preemption_time).set(self.usage.cpu_time.get() + duration);
    }
}
