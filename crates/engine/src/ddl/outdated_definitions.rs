//! Keeps a `REPEATABLE READ` transaction from writing by definitions that have been replaced since its snapshot.
//!
//! In PostgreSQL, definitions have no snapshot. Here a statement has those of its pages, which is consistent for a
//! transaction that only reads. One that writes, with or after such a statement, gets `40001`. At any level, so
//! does the description of a write whose parameters have other types by now.

use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::statement::{Execution, Settings, TypeOid};
use tenure_protocol::{IsolationLevel, SqlError, SqlState};
use tenure_sql::SearchPath;
use tenure_sql::errors::create_unsupported_error;
use tenure_sql::schema::{DefinitionSet, DefinitionUse};
use tenure_transaction::{KeyRange, TreeId};

use crate::connection::{Connection, Plan};
use crate::statement::preparation::prepare_execution;
use crate::statement::scope::TransactionScope;

/// No tree has this root. A read of it records that a query has used an outdated definition.
const OUTDATED_DEFINITION_TREE: TreeId = TreeId(u32::MAX);

/// Returns whether the transaction's next statement needs [`check_definitions`].
pub fn has_outdated_schema(scope: &TransactionScope<'_>) -> bool {
    let transaction = &*scope.transaction;
    transaction.isolation == IsolationLevel::RepeatableRead
        && !transaction.is_autocommit
        && precedes_schema_change(scope)
}

/// Returns whether the transaction may write, and another has changed the schema since its snapshot.
pub fn precedes_schema_change(scope: &TransactionScope<'_>) -> bool {
    !scope.transaction.is_read_only && has_older_schema(scope)
}

fn has_older_schema(scope: &TransactionScope<'_>) -> bool {
    let transaction = &*scope.transaction;
    transaction.page_writes.is_none()
        && (transaction.snapshot.as_ref()).is_some_and(|it| {
            it.get_version().schema_lsn != scope.context.shared.store.get_head().schema_lsn
        })
}

pub async fn check_definitions(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
) -> Result<(), SqlError> {
    let plan = prepare_execution(scope, execution).await?;
    let checks = &scope.transaction.deferred_checks;
    // A `COMMIT` fires the deferred triggers through `SET CONSTRAINTS`.
    let fires_triggers = plan.translation.constraint_mode.is_some() && checks.has_trigger_event();
    let (is_definition, calls_routine) = (
        plan.translation.is_definition,
        plan.uses_routine() || fires_triggers,
    );
    let may_write =
        is_definition || plan.needs_write_lock || plan.may_have_nested_write() || fires_triggers;
    let mut nested_names = plan.table_use.nested_names.clone();
    if fires_triggers {
        nested_names.extend(checks.list_pending_triggers().map(str::to_owned));
    }
    drop(plan);
    let mut is_outdated =
        (scope.transaction.read_set.iter()).any(|read| read.tree == OUTDATED_DEFINITION_TREE);
    // A schema change is translated again at the head.
    if !is_outdated && !is_definition {
        let has_temp_objects = scope.get_connection().has_private_state();
        let [old, new] = load_definitions(scope).await?;
        let statement = DefinitionUse {
            sql: &String::from_utf8_lossy(&execution.sql),
            search_path: &SearchPath::for_translation(&execution.settings),
            nested_names: &nested_names,
            calls_routine,
            may_write,
            has_temp_objects,
        };
        is_outdated = old.has_relevant_change(&new, &statement);
    }
    if is_outdated && may_write {
        return Err(create_schema_change_error());
    } else if is_outdated {
        (scope.transaction.read_set).add_range(OUTDATED_DEFINITION_TREE, KeyRange::all());
    }
    Ok(())
}

/// Fails if the parameters of `plan`, which is that of `sql`, have other types at the head. A driver keeps the types
/// beyond the transaction and converts its values to them, but the statement needs those of its snapshot.
pub async fn check_parameter_types(
    scope: &mut TransactionScope<'_>,
    (sql, declared_types, settings): (&[u8], &[TypeOid], &Settings),
    plan: Rc<Plan>,
) -> Result<(), SqlError> {
    let has_write_step =
        (plan.translation.nested_use.as_ref()).is_some_and(|it| !it.steps.is_empty());
    let is_write = plan.is_row_change() || has_write_step;
    if !has_older_schema(scope) || is_write && scope.transaction.is_read_only {
        return Ok(());
    }
    let old_types = plan.translation.describe_parameters();
    drop(plan);
    if old_types == declared_types {
        return Ok(());
    }
    match find_head_parameter_types(scope, (sql, declared_types, settings)).await? {
        Some(types) if types != old_types && is_write => Err(create_schema_change_error()),
        // A transaction that only reads gets no serialization failure.
        Some(types) if types != old_types => Err(create_unsupported_error(
            "preparing a query whose parameters have changed their types since the transaction's snapshot",
            "Prepare it in a new transaction, or cast the parameters.",
        )),
        // The execution reports what else has changed.
        _ => Ok(()),
    }
}

/// Returns `None` if `sql` is invalid at the head.
async fn find_head_parameter_types(
    scope: &mut TransactionScope<'_>,
    (sql, declared_types, settings): (&[u8], &[TypeOid], &Settings),
) -> Result<Option<Vec<TypeOid>>, SqlError> {
    let (context, snapshot) = (scope.context, scope.get_snapshot());
    let head = Snapshot::open_at_head(&context.shared.store);
    // No other connection has the session's temp objects.
    let is_private = scope.get_connection().has_private_state();
    // A wait for a second connection could exhaust the pool.
    scope.release_connection();
    let mut own_connection = None;
    let connection = (scope.open_portal_connection(&head, is_private, &mut own_connection)).await?;
    let plan = connection
        .prepare_plan(&context.task, sql, declared_types, settings)
        .await;
    let types = plan.ok().map(|it| it.translation.describe_parameters());
    match own_connection {
        Some(connection) => context.shared.return_connection(connection),
        None => _ = scope.open_connection(&snapshot).await?,
    }
    context.task.check_interrupt().map(|()| types)
}

fn create_schema_change_error() -> SqlError {
    let message = "could not serialize access due to a concurrent schema change";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
}

/// Returns those of the transaction's snapshot, at which the session's connection is open, and those of the head.
async fn load_definitions(
    scope: &mut TransactionScope<'_>,
) -> Result<[DefinitionSet; 2], SqlError> {
    let context = scope.context;
    let load = |connection: &mut Connection| {
        connection.synchronize_schema()?;
        DefinitionSet::load(connection.get_session_schema())
    };
    let old = scope.get_connection().run(&context.task, load).await?;
    // A wait for a second connection could exhaust the pool.
    scope.release_connection();
    let head = Snapshot::open_at_head(&context.shared.store);
    let mut connection = context
        .take_connection(head.get_version().schema_lsn)
        .await?;
    connection.view.open_transaction_snapshot(&head, false);
    let new = connection.run(&context.task, load).await;
    context.shared.return_connection(connection);
    Ok([old, new?])
}
