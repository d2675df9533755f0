//! Gives a statement its snapshot, a connection at that snapshot, and a plan.

use std::rc::Rc;

use tenure_pages::Version;
use tenure_protocol::statement::{Execution, Settings, TypeOid};
use tenure_protocol::{IsolationLevel, SqlError};
use tenure_transaction::{KeyRange, TreeId};

use super::attempts::AttemptFailure;
use super::scope::TransactionScope;
use super::snapshots::choose_snapshot;
use crate::connection::Plan;
use crate::cursor::portal::close_outdated_streams;
use crate::sqlite::SCHEMA_TREE;
use crate::transaction::Restart;

/// Chooses the statement's snapshot, and gives the session a connection at it.
pub async fn prepare_plan(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    parameter_types: &[TypeOid],
    settings: &Settings,
) -> Result<Rc<Plan>, SqlError> {
    choose_snapshot(scope)?;
    prepare_at_snapshot(scope, sql, parameter_types, settings).await
}

/// Like [`prepare_plan`], at the snapshot that the transaction has.
pub async fn prepare_at_snapshot(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    parameter_types: &[TypeOid],
    settings: &Settings,
) -> Result<Rc<Plan>, SqlError> {
    close_outdated_streams(scope).await?;
    let (task, snapshot) = (&scope.context.task, scope.get_snapshot());
    (task.environment.defers_foreign_keys).set(scope.transaction.deferred_checks.defers_all());
    let result = scope
        .open_connection(&snapshot)
        .await?
        .prepare_plan(task, sql, parameter_types, settings)
        .await;
    if result.is_err() && task.control.get_interrupt().is_none() {
        record_schema_read(scope, SCHEMA_TREE);
    }
    result
}

/// Like [`prepare_plan`], for the values of the parameters of `execution`.
pub async fn prepare_execution(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
) -> Result<Rc<Plan>, SqlError> {
    let (types, task) = (&execution.parameter_types, &scope.context.task);
    let plan = prepare_plan(scope, &execution.sql, types, &execution.settings).await?;
    scope
        .get_connection()
        .choose_variant(task, plan, execution)
        .await
}

pub fn record_schema_read(scope: &mut TransactionScope<'_>, tree: TreeId) {
    let transaction = &mut *scope.transaction;
    if transaction.isolation != IsolationLevel::ReadCommitted
        && !transaction.is_autocommit
        && transaction.snapshot.is_some()
    {
        transaction.read_set.add_range(tree, KeyRange::all());
    }
}

/// Moves the session's connection from `version`, at which the statement was compiled, to the transaction's snapshot.
pub fn move_connection(
    scope: &mut TransactionScope<'_>,
    version: Version,
) -> Result<(), AttemptFailure> {
    let snapshot = scope.get_snapshot();
    if snapshot.get_version().lsn != version.lsn {
        let connection = scope.get_connection();
        connection.end_read();
        if snapshot.get_version().schema_lsn != version.schema_lsn || connection.view.is_locked() {
            return Err(AttemptFailure::Restart(Restart::Repeat));
        }
        connection.view.open_transaction_snapshot(&snapshot, false);
    }
    Ok(())
}
