//! Undoes an attempt of a statement, and gets what the next one needs.
//!
//! No output of a statement leaves before its last attempt. The locks of the earlier ones stay, so that
//! the statement cannot lose the same row twice.

use std::rc::Rc;

use tenure_pages::{PageMiss, Snapshot};
use tenure_protocol::SqlError;
use tenure_protocol::statement::SessionState;
use tenure_transaction::{LockPosition, LockRequest, LockTarget, ReadSet};

use super::exclusive::{
    OVERTAKE_DELAY, acquire_database, become_exclusive, end_page_writes, may_stall_writers,
    start_page_writes, wait_until_writers_stall,
};
use super::latest_snapshot_retry::{restore_original_snapshot, start_head_attempts};
use super::scope::TransactionScope;
use super::sequences::undo_sequence_use;
use super::snapshots::{refresh_stale_snapshot, try_advance_reader};
use crate::cursor::snapshots::advance_with_portals;
use crate::ddl::index_change::{IndexPreparation, IndexTarget};
use crate::transaction::{
    Checkpoint, Continuation, PendingCalls, PostponedStart, Restart, TableReads,
};

/// A statement waits for any further page on its connection, so a scan does not keep starting again.
const MAX_DEFERRED_MISS_COUNT: usize = 4;

/// Why an attempt has no result.
pub enum AttemptFailure {
    Error(SqlError),
    Restart(Restart),
    /// A statement that waited for the page would hold a connection and a stack.
    Miss(PageMiss),
    /// Most of its work can precede its exclusive lock.
    IndexChange(Box<IndexTarget>),
}

impl From<SqlError> for AttemptFailure {
    fn from(error: SqlError) -> Self {
        Self::Error(error)
    }
}

impl From<Restart> for AttemptFailure {
    fn from(restart: Restart) -> Self {
        Self::Restart(restart)
    }
}

/// The state before a statement's first attempt.
pub struct Attempts {
    state: SessionState,
    pub checkpoint: Checkpoint,
    pub lock_position: LockPosition,
    pub had_snapshot: bool,
    pub had_started_locking: bool,
    had_page_writes: bool,
    miss_count: usize,
    /// How often the reads of an autocommit statement have changed before its commit.
    pub conflict_count: usize,
    /// The last [`Restart::RunAtHead`] was requested to check a constraint.
    pub is_constraint_check: bool,
    pub index_preparation: IndexPreparation,
    /// Present if the statement continues a portal.
    pub continuation: Option<Continuation>,
    /// Replaces the head until an attempt has to restart for more than a page.
    pub declared_snapshot: Option<Rc<Snapshot>>,
}

impl Attempts {
    pub fn start(scope: &mut TransactionScope<'_>) -> Self {
        let context = scope.context;
        let lock_position = context.get_statement_lock_position();
        Self {
            state: context.task.environment.state.get(),
            checkpoint: Checkpoint::new(scope),
            had_snapshot: scope.transaction.snapshot.is_some(),
            had_started_locking: context.had_started_locking_at(lock_position),
            had_page_writes: scope.transaction.page_writes.is_some(),
            lock_position,
            miss_count: 0,
            conflict_count: 0,
            is_constraint_check: false,
            index_preparation: IndexPreparation::default(),
            continuation: None,
            declared_snapshot: None,
        }
    }

    pub fn get_pending_calls(&self) -> Option<&PendingCalls> {
        self.continuation.as_ref()?.get_calls()
    }

    pub fn get_postponed_start(&self) -> Option<&PostponedStart> {
        match &self.continuation {
            Some(Continuation::Start(start)) => Some(start),
            _ => None,
        }
    }

    pub fn can_defer_miss(&self) -> bool {
        self.miss_count < MAX_DEFERRED_MISS_COUNT
    }

    /// A transaction starts only after the schema change or exclusive transaction for which its first
    /// statement waits.
    pub fn drop_own_snapshot(&self, scope: &mut TransactionScope<'_>) {
        if !self.had_snapshot {
            scope.transaction.discard_first_snapshot();
        }
    }

    /// Undoes the attempt that has ended with `failure`, without waiting. Its locks stay.
    pub fn undo_attempt(
        &mut self,
        scope: &mut TransactionScope<'_>,
        failure: &AttemptFailure,
    ) -> Result<(), SqlError> {
        let (context, task) = (scope.context, &scope.context.task);
        self.checkpoint.roll_back(scope);
        self.declared_snapshot
            .take_if(|_| !matches!(failure, AttemptFailure::Miss(_)));
        if scope.transaction.is_autocommit {
            scope.transaction.read_set = ReadSet::default();
            scope.transaction.read_tables = TableReads::default();
            scope.transaction.skipping_scans = None;
        }
        if !matches!(failure, AttemptFailure::Error(_)) {
            task.environment.state.set(self.state);
            undo_sequence_use(context, self.lock_position);
            task.environment.inputs.borrow_mut().rewind();
            task.environment.inputs.borrow_mut().external_reads = Default::default();
            task.environment.nested.borrow_mut().take_notices();
            task.environment.nested.borrow_mut().has_slept = false;
            task.progress.restart_attempt();
            task.check_interrupt()?;
        }
        Ok(())
    }

    /// Undoes the last attempt. Unless that has failed, the next one can start afterwards.
    pub async fn handle_attempt_failure(
        &mut self,
        scope: &mut TransactionScope<'_>,
        failure: AttemptFailure,
    ) -> Result<(), SqlError> {
        self.undo_attempt(scope, &failure)?;
        let (context, task) = (scope.context, &scope.context.task);
        let is_restart = !matches!(failure, AttemptFailure::Error(_));
        (context.shared.restart_count).update(|count| count + u64::from(is_restart));
        match failure {
            AttemptFailure::Error(error) => Err(error),
            AttemptFailure::IndexChange(target) => {
                Box::pin(self.index_preparation.prepare_change(scope, &target)).await
            }
            AttemptFailure::Miss(miss) => {
                self.miss_count += 1;
                scope.release_connection();
                let started_at = tokio::time::Instant::now();
                task.control
                    .wait(context.shared.store.load_page(miss))
                    .await??;
                task.progress.record_page_wait(started_at);
                Ok(())
            }
            AttemptFailure::Restart(Restart::Wait(request)) => {
                self.wait_for_lock(scope, request).await
            }
            AttemptFailure::Restart(Restart::ContinueWait {
                request,
                may_change_schema,
            }) => {
                self.drop_own_snapshot(scope);
                if request.target != LockTarget::Database {
                    return self.wait_for_lock(scope, request).await;
                }
                context.suspend_if_frozen()?;
                scope.release_connection();
                acquire_database(context, may_change_schema.then_some(OVERTAKE_DELAY)).await
            }
            AttemptFailure::Restart(Restart::Stale) => refresh_stale_snapshot(scope),
            AttemptFailure::Restart(Restart::StaleBesidePortals) => {
                Box::pin(advance_with_portals(scope)).await
            }
            AttemptFailure::Restart(Restart::RunAtHead {
                is_constraint_check,
            }) => {
                self.is_constraint_check = is_constraint_check;
                start_head_attempts(scope);
                Ok(())
            }
            AttemptFailure::Restart(Restart::Repeat) => Ok(()),
            AttemptFailure::Restart(Restart::Exclusive) => {
                self.drop_own_snapshot(scope);
                become_exclusive(scope, None).await
            }
            AttemptFailure::Restart(Restart::PageWrites { is_oversized }) => {
                restore_original_snapshot(scope);
                self.drop_own_snapshot(scope);
                start_page_writes(scope, is_oversized).await
            }
        }
    }

    async fn wait_for_lock(
        &self,
        scope: &mut TransactionScope<'_>,
        mut request: LockRequest,
    ) -> Result<(), SqlError> {
        let (context, task) = (scope.context, &scope.context.task);
        request.is_autocommit = scope.transaction.is_autocommit;
        context.suspend_if_frozen()?;
        // The holder could not commit otherwise.
        let ends_page_writes = !self.had_page_writes && scope.transaction.page_writes.is_some();
        if ends_page_writes {
            end_page_writes(scope, self.lock_position);
            self.drop_own_snapshot(scope);
        }
        scope.release_connection();
        if request.target == LockTarget::Database {
            self.drop_own_snapshot(scope);
        }
        let get_lock_position = || context.get_locks().get_position(context.session);
        let lock_position = get_lock_position();
        match may_stall_writers(scope, &request) {
            true => Box::pin(wait_until_writers_stall(context, &request)).await?,
            false => context.waiter.wait_before_restart(task, &request).await?,
        }
        if get_lock_position() < lock_position {
            task.environment.record_lock_loss();
        }
        (context.waiter.has_awaited_page_write_lock).update(|it| it || ends_page_writes);
        // A wait can end with only a parent of the lock, which the next attempt would release again.
        while ends_page_writes
            && request.kind.is_required()
            && !context.get_locks().try_acquire(context.session, &request)
        {
            context.waiter.wait_before_restart(task, &request).await?;
        }
        // The previous holder has probably changed the rows.
        try_advance_reader(scope);
        Ok(())
    }
}
