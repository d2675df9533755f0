//! What a freeze, the output gate and an operator must know of a running request.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_pages::Version;
use tenure_protocol::Lsn;
use tenure_protocol::messages::compute_control::{CommitProgress, IndexProgress};
use tenure_protocol::statement::StateId;
use tenure_transaction::TreeId;
use tokio::time::Instant;

/// A step that took longer than this between two checks has mostly waited for a stalled thread.
const MAX_TIME_PER_CHECK: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockReason {
    /// A statement that cannot be undone, or is too long to repeat in a session that writes or holds a lock.
    LongStatement,
    /// A transaction that is too large to move, or whose cursors are too slow to open again.
    LargeTransaction,
    /// A transaction with uncommitted writes to temp objects.
    TempWrites,
}

/// What a freeze must know of a session whose request has taken it out of the session table.
#[derive(Clone, Copy, Default)]
pub struct TransferReadiness {
    pub block_reason: Option<BlockReason>,
    pub transaction: Option<StateId>,
    pub snapshot_version: Option<Version>,
    /// The memory of all that can be sent ahead of a freeze.
    pub size: usize,
    /// The memory of what only the final part can have, which includes the statement of each unfinished cursor.
    pub unstaged_size: usize,
    pub reopen_time: Duration,
    /// Its later writes are checked against the commits after its snapshot.
    pub needs_recent_commits: bool,
    /// Temp objects, advisory locks and cursors move only at the freeze, and not after a late read.
    pub is_tied_to_connection: bool,
    /// A successor would have to skip the rows that a cursor has produced.
    pub has_started_cursor: bool,
}

impl TransferReadiness {
    pub fn with_cursor(self, opens_cursor: bool) -> Self {
        Self {
            is_tied_to_connection: self.is_tied_to_connection || opens_cursor,
            ..self
        }
    }
}

/// What the result of one attempt of a statement depends on.
#[derive(Clone, Copy)]
pub struct StatementObservation {
    pub lsn: Lsn,
    pub may_show_sequence_value: bool,
}

/// How far the current step of a request has come.
#[derive(Default)]
pub struct StepProgress {
    pub transfer_readiness: Cell<TransferReadiness>,
    /// A freeze has let it finish. Its transaction may then move without locks, also after a thaw.
    pub is_late: Cell<bool>,
    /// It has started to change anything but its outputs.
    pub is_writing: Cell<bool>,
    /// Its temp database is a copy of the main one.
    pub is_vacuum: Cell<bool>,
    pub is_waiting_for_lock: Cell<bool>,
    pub has_sent_partial: Cell<bool>,
    /// It has an effect that a suspension would not undo, so it postpones a freeze until it ends.
    pub has_irreversible_effect: Cell<bool>,
    /// The running attempt will be undone, and only goes on to collect its locks.
    pub is_attempt_stale: Cell<bool>,
    /// The start of the running attempt's first `pg_sleep`.
    pub first_sleep_time: Cell<Option<Instant>>,
    /// Mostly for pages.
    pub wait_count: Cell<u32>,
    page_wait_time: Cell<Duration>,
    pub lookahead: super::lookahead::LookaheadCell,
    /// One for about 10 µs of work since its query started. Unlike CPU time, this excludes any stall of the thread.
    pub check_count: Cell<u32>,
    /// Its CPU time, without the stalls of the thread.
    pub work_time: Cell<Duration>,
    /// Counted in batches.
    pub read_page_count: Cell<u64>,
    pub changed_page_count: Cell<u64>,
    pub commit: Cell<Option<CommitProgress>>,
    pub index: Cell<Option<IndexProgress>>,
    /// One for each attempt, each later part of a query, and each query of a built-in function.
    pub access_count: Cell<u32>,
    pub observation: Cell<Option<StatementObservation>>,
    /// The LSN of its transaction's snapshot, if the transaction is serializable.
    pub serializable_lsn: Cell<Option<Lsn>>,
    /// Present if the transaction can read no other tree at `serializable_lsn`.
    pub read_trees: RefCell<Option<Vec<TreeId>>>,
}

impl StepProgress {
    pub fn count_access(&self) {
        self.access_count.update(|count| count.saturating_add(1));
    }

    pub fn set_serializable_lsn(&self, lsn: Option<Lsn>) {
        self.serializable_lsn.set(lsn);
        self.read_trees.take();
    }

    pub fn restart(&self) {
        self.is_writing.set(false);
        self.is_vacuum.set(false);
        self.has_sent_partial.set(false);
        self.has_irreversible_effect.set(false);
        self.restart_attempt();
        self.wait_count.set(0);
        self.check_count.set(0);
        self.work_time.take();
        self.read_page_count.set(0);
        self.changed_page_count.set(0);
        self.index.set(None);
        self.access_count.set(0);
        self.observation.set(None);
        self.page_wait_time.take();
        self.lookahead.reset();
    }

    pub fn restart_attempt(&self) {
        self.is_attempt_stale.set(false);
        self.first_sleep_time.set(None);
    }

    /// Postpones a freeze until the session's transfer readiness is next computed.
    pub fn forbid_move(&self) {
        self.transfer_readiness
            .update(|transfer_readiness| TransferReadiness {
                block_reason: Some(BlockReason::LargeTransaction),
                ..transfer_readiness
            });
    }

    pub fn record_sleep(&self) {
        (self.first_sleep_time).update(|time| time.or_else(|| Some(Instant::now())));
    }

    pub fn record_page_wait(&self, started_at: Instant) {
        self.lookahead.record_miss();
        self.page_wait_time
            .update(|time| time + started_at.elapsed());
    }

    /// Returns how long the step would take again, without its waits for locks and for the thread.
    pub fn get_run_time(&self) -> Duration {
        self.work_time.get() + self.page_wait_time.get()
    }

    /// `duration` is the time for which the step has run since its last check.
    pub fn add_work_time(&self, duration: Duration) {
        self.work_time
            .update(|time| time + duration.min(MAX_TIME_PER_CHECK));
    }
}
