//! Lets the first statement of a transaction wait for the migration of a definition, which it may need.

use tenure_protocol::SqlError;
use tenure_sql::schema::Migration;

use super::migration::{execute_migration_statement, take_pending_migration};
use crate::statement::attempts::Attempts;
use crate::statement::scope::TransactionScope;

/// Follows the translation of the statement, which requests the migrations.
pub fn find_pending_migration(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
) -> Option<Migration> {
    let context = scope.context;
    let pending = &context
        .shared
        .pool
        .get_migration_state()
        .pending_definitions;
    let can_wait = !pending.borrow().is_empty()
        && !attempts.had_snapshot
        && scope.transaction.portals.is_empty()
        && !context.has_started_locking()
        && (scope.connection.iter()).all(|it| !it.has_private_state());
    can_wait.then(|| take_pending_migration(context.shared, context.session))?
}

/// If the migration fails, the statement runs without it, and [`crate::Database::migrate`] tries it again.
pub async fn run_pending_migration(
    scope: &mut TransactionScope<'_>,
    migration: Migration,
) -> Result<(), SqlError> {
    scope.release_connection();
    scope.transaction.discard_first_snapshot();
    let request = execute_migration_statement(scope.context.shared, &migration);
    scope.context.task.control.wait(request).await.map(drop)
}
