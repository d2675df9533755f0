//! Finds the commits that a reply reveals, which must be durable before it leaves.
//!
//! A step reveals the whole log, unless it is known to depend on less. A plain statement depends on its
//! snapshot. If no commit after the durable LSN has changed what it read or locked, it has the same result
//! without those commits, and need not wait for their sync while its transaction holds locks.

use tenure_protocol::Lsn;
use tenure_protocol::statement::{SnapshotId, Step, TransactionMode};

use super::scope::{RequestContext, TransactionScope};
use crate::connection::ResultDependency;
use crate::state::Session;
use crate::task::StatementObservation;
use crate::transaction::{AccessOptions, AccessOutcome};

/// Follows the last attempt of a statement.
pub fn observe_statement(
    scope: &TransactionScope<'_>,
    dependency: ResultDependency,
    options: &AccessOptions,
    outcome: &AccessOutcome,
) {
    let context = scope.context;
    if dependency == ResultDependency::Unknown
        || scope.transaction.is_autocommit && !options.is_query
    {
        return;
    }
    let is_unchanged_since = |lsn: &Lsn| {
        !outcome.has_undurable_dependency
            && !(context.get_locks().commits.borrow()).has_changed(&outcome.reads, *lsn)
    };
    let observation = StatementObservation {
        lsn: (options.durable_lsn.filter(is_unchanged_since)).unwrap_or(options.snapshot_lsn),
        may_show_sequence_value: matches!(dependency, ResultDependency::Columns { reads_rowid } if reads_rowid || context.has_started_locking()),
    };
    context.task.progress.observation.set(Some(observation));
}

/// What the steps of one request reveal.
pub struct RequestObservation {
    /// A step that has failed, or has run in a batch, is never added.
    missing_step_count: usize,
    lsn: Lsn,
    snapshot: Option<SnapshotId>,
    /// A step depends on more than `snapshot`.
    has_other_dependency: bool,
}

impl RequestObservation {
    pub fn new(step_count: usize) -> Self {
        Self {
            missing_step_count: step_count,
            lsn: Lsn::ZERO,
            snapshot: None,
            has_other_dependency: false,
        }
    }

    /// Follows the success of `step`, and precedes the end of its transaction.
    pub fn add_step(&mut self, context: &RequestContext<'_>, session: &Session, step: &Step) {
        let (head, snapshot) = (
            context.shared.store.get_head(),
            find_reader_snapshot(context, session),
        );
        self.missing_step_count -= 1;
        let lsn = match step {
            Step::Begin(TransactionMode::Deferred | TransactionMode::ReadOnly) => return,
            Step::Execute(_) => find_statement_lsn(context),
            Step::Commit | Step::Rollback => snapshot.map(|_| Lsn::ZERO),
            Step::Describe { .. } => Some(Lsn::ZERO),
            _ => (!can_observe_data(step)).then_some(Lsn::ZERO),
        };
        self.lsn = (self.lsn).max(lsn.map_or(head.lsn, |lsn| lsn.max(head.schema_lsn)));
        self.snapshot = self.snapshot.or(snapshot);
        self.has_other_dependency |=
            lsn.is_none() || snapshot.is_none() || snapshot != self.snapshot;
    }

    pub fn get_lsn(&self, context: &RequestContext<'_>) -> Lsn {
        match self.missing_step_count {
            0 => self.lsn,
            _ => context.shared.store.get_head().lsn,
        }
    }

    /// Returns the snapshot that alone determines the reply, if there is one.
    pub fn get_snapshot(&self) -> Option<SnapshotId> {
        self.snapshot
            .filter(|_| self.missing_step_count == 0 && !self.has_other_dependency)
    }
}

pub fn can_observe_data(step: &Step) -> bool {
    !matches!(
        step,
        Step::Savepoint(_)
            | Step::ReleaseSavepoint(_)
            | Step::RollbackToSavepoint(_)
            | Step::CloseCursor(_)
    )
}

/// Returns `None` if the statement has restarted, read on or run a function's query, or is not a plain one.
fn find_statement_lsn(context: &RequestContext<'_>) -> Option<Lsn> {
    let progress = &context.task.progress;
    let observation = (progress.observation.get()).filter(|_| progress.access_count.get() == 1)?;
    Some(match observation.may_show_sequence_value {
        true => observation.lsn.max(context.shared.last_mark_lsn.get()),
        false => observation.lsn,
    })
}

/// Returns the snapshot of the session's transaction, unless the session writes or holds a lock.
fn find_reader_snapshot(context: &RequestContext<'_>, session: &Session) -> Option<SnapshotId> {
    let transaction = session.transaction.as_ref()?;
    let has_lock = || {
        let table = context.get_locks().get_table();
        (table.iter_transaction_locks(context.session).next()).is_some()
    };
    let is_reader = !transaction.has_statement_snapshots()
        && transaction.buffer.is_empty()
        && transaction.page_writes.is_none()
        && !context.task.is_committing()
        && session.advisory_locks.is_empty()
        && !has_lock();
    let snapshot = transaction.snapshot.as_ref().filter(|_| is_reader)?;
    Some(SnapshotId {
        transaction: transaction.id,
        lsn: snapshot.get_version().lsn,
    })
}
