//! The first stage of an attempt: takes the locks that a statement is known to need, and settles its snapshot.
//!
//! It neither waits nor uses a connection. Any further lock shows while the statement runs.

use tenure_protocol::Lsn;
use tenure_protocol::statement::Step;
use tenure_transaction::{LockMode, LockRequest, LockTarget, TableMode, TreeId};

use super::attempts::{AttemptFailure, Attempts};
use super::exclusive::check_writable;
use super::scope::{RequestContext, TransactionScope};
use super::snapshots::{advance_snapshot, try_advance_snapshot};
use super::table_locks::{
    iter_clause_tables, list_altered_tables, lock_shared_tables, try_lock_tables,
};
use crate::connection::{DatabaseLock, Plan, PlanDescriptor};
use crate::transaction::Restart;

/// The tables that are locked before a statement runs. Most statements have none.
#[derive(Default)]
pub struct AdmissionTables {
    /// The tables of its locking clauses.
    clause_tables: Vec<TreeId>,
    /// The tables that later steps of its request alter, unless its transaction is exclusive.
    altered_tables: Vec<TreeId>,
}

impl AdmissionTables {
    /// Looks the names up on the session's connection.
    pub fn resolve(scope: &mut TransactionScope<'_>, plan: &Plan) -> Self {
        let (context, descriptor) = (scope.context, plan.get_descriptor());
        let has_lock = descriptor.database_lock != DatabaseLock::None;
        let may_alter_later = !scope.later_steps.is_empty()
            && !scope.transaction.is_autocommit
            && (has_lock || descriptor.is_definition || needs_page_writes(scope, descriptor))
            && !context
                .get_locks()
                .holds_database_lock(context.session, true);
        let (later_steps, mut tables) = (scope.later_steps, Self::default());
        let handle = &scope.get_connection().handle;
        if has_lock {
            tables
                .clause_tables
                .extend(iter_clause_tables(handle, plan));
        }
        if may_alter_later {
            tables.altered_tables = list_altered_tables(handle, later_steps);
        }
        tables
    }
}

/// Afterwards the transaction may have a newer snapshot, at which the statement must run.
pub fn admit_statement(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    descriptor: &PlanDescriptor,
    tables: &AdmissionTables,
) -> Result<(), AttemptFailure> {
    if let Some(request) = lock_statement(scope, attempts, descriptor, tables)? {
        return choose_write_snapshot(scope, attempts, descriptor, &request);
    }
    let transaction = &*scope.transaction;
    // A routine may poll with `SKIP LOCKED` again. Only a plain query keeps the snapshot of a missed commit.
    if transaction.skipping_scans.is_some()
        && descriptor.may_have_nested_write
        && !transaction.has_unfinished_query()
    {
        try_advance_snapshot(scope);
    }
    Ok(())
}

/// Like [`admit_statement`], for a plain statement whose snapshot was settled while the head was at `head_lsn`.
pub fn admit_at_snapshot(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    descriptor: &PlanDescriptor,
    head_lsn: Lsn,
) -> Result<(), AttemptFailure> {
    let request = lock_statement(scope, attempts, descriptor, &AdmissionTables::default())?;
    let changes = &scope.context.get_locks().table_changes;
    // The lock would have excluded such a commit.
    match request.is_some_and(|it| {
        it.mode == LockMode::Exclusive || changes.has_exclusive_commit_after(head_lsn)
    }) {
        true => Err(Restart::Stale.into()),
        false => Ok(()),
    }
}

/// Returns the lock on the database that it has taken for a buffered write.
fn lock_statement(
    scope: &TransactionScope<'_>,
    attempts: &Attempts,
    descriptor: &PlanDescriptor,
    tables: &AdmissionTables,
) -> Result<Option<LockRequest>, AttemptFailure> {
    let context = scope.context;
    if descriptor.is_write {
        check_writable(scope)?;
    }
    if let Some(request) = find_interrupted_wait(context) {
        let may_change_schema =
            descriptor.writes_pages || descriptor.is_definition || descriptor.may_have_nested_write;
        return Err(Restart::ContinueWait {
            request,
            may_change_schema,
        }
        .into());
    } else if let Some(request) = lock_shared_tables(context, &tables.altered_tables) {
        return Err(Restart::Wait(request).into());
    }
    let transaction = &*scope.transaction;
    if transaction.page_writes.is_some() {
        return Ok(None);
    } else if needs_page_writes(scope, descriptor) {
        return Err(Restart::PageWrites {
            is_oversized: false,
        }
        .into());
    }
    let Some(request) =
        descriptor.find_database_request(transaction.mode, transaction.is_autocommit)
    else {
        return Ok(None);
    };
    // A migration then has read nothing that the other writers could still change.
    if !scope.transaction.is_autocommit
        && !attempts.had_started_locking
        && has_schema_change(scope.later_steps)
        && !context
            .get_locks()
            .holds_database_lock(context.session, true)
    {
        return Err(Restart::Exclusive.into());
    }
    match try_lock_statement(
        context,
        request.clone(),
        tables.clause_tables.iter().copied(),
    ) {
        Some(request) => Err(Restart::Wait(request).into()),
        None => Ok(Some(request)),
    }
}

/// Follows the lock `request` on the database.
fn choose_write_snapshot(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    descriptor: &PlanDescriptor,
    request: &LockRequest,
) -> Result<(), AttemptFailure> {
    let (context, is_exclusive) = (scope.context, request.mode == LockMode::Exclusive);
    // A cursor's scan can start long after its snapshot.
    if scope.transaction.is_serializable() && descriptor.has_skipping_clause {
        scope.start_skipping_scans();
    }
    let snapshot_lsn = scope.get_snapshot().get_version().lsn;
    if scope.transaction.is_serializable() || scope.transaction.has_statement_snapshots() {
        // If what the transaction has read is outdated, it fails now instead of at `COMMIT`.
        advance_snapshot(scope)?;
    } else if is_exclusive && snapshot_lsn < context.shared.store.get_head().lsn {
        // Another transaction has committed while the statement was compiled.
        attempts.drop_own_snapshot(scope);
    }
    Ok(())
}

/// Takes `database_request`, and then the locks on `clause_tables`. Returns the first request that must wait.
pub fn try_lock_statement(
    context: &RequestContext<'_>,
    database_request: LockRequest,
    clause_tables: impl IntoIterator<Item = TreeId>,
) -> Option<LockRequest> {
    if !context
        .get_locks()
        .try_acquire(context.session, &database_request)
    {
        return Some(database_request);
    }
    try_lock_tables(context, clause_tables, TableMode::RowShare)
}

fn needs_page_writes(scope: &TransactionScope<'_>, descriptor: &PlanDescriptor) -> bool {
    // An integrity check counts the cells of pages.
    descriptor.writes_pages || descriptor.checks_integrity && !scope.transaction.buffer.is_empty()
}

/// Returns the lock for which a resumed step is queued, if another attempt would first request a different one and so
/// leave that queue.
fn find_interrupted_wait(context: &RequestContext<'_>) -> Option<LockRequest> {
    if !context.waiter.is_resumed() {
        return None;
    }
    let request = context
        .get_locks()
        .get_table()
        .find_awaited_request(context.session)?
        .clone();
    matches!(
        (&request.target, request.mode),
        (LockTarget::Database, LockMode::Exclusive)
            | (
                _,
                LockMode::Table(TableMode::Exclusive | TableMode::AccessExclusive)
            )
    )
    .then_some(request)
}

/// Returns whether a schema change precedes the first commit in `steps`.
fn has_schema_change(steps: &[Step]) -> bool {
    let is_schema_change = |step: &Step| matches!(step, Step::Execute(it) if str::from_utf8(&it.sql).is_ok_and(tenure_sql::is_schema_statement));
    (steps
        .iter()
        .take_while(|step| !matches!(step, Step::Commit)))
    .any(is_schema_change)
}
