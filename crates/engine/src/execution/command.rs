//! Runs the engine's own SQL and settings as statements of a transaction.

use tenure_protocol::statement::SessionState;
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql::schema::SchemaSource;

use super::write::{end_write, flush_write, prepare_write};
use crate::connection::Connection;
use crate::cursor::portal::finish_private_queries;
use crate::foreign_keys::DeferredChecks;
use crate::sqlite::PragmaAssignment;
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::latest_snapshot_retry::{
    restore_original_snapshot, start_at_head_after_key_reuse,
};
use crate::statement::outcome::{AttemptOutcome, apply_outcome};
use crate::statement::preparation::prepare_plan;
use crate::statement::scope::TransactionScope;

/// Runs the engine's own SQL as a statement of the transaction, with one call of `command` for each attempt.
pub async fn run_command(
    scope: &mut TransactionScope<'_>,
    command: impl Fn(&mut Connection, &mut DeferredChecks) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let mut attempts = Attempts::start(scope);
    let mut result = Ok(());
    start_at_head_after_key_reuse(scope);
    while result.is_ok()
        && let Err(failure) = attempt_command(scope, &attempts, &command).await
    {
        result = attempts.handle_attempt_failure(scope, failure).await;
    }
    restore_original_snapshot(scope);
    result
}

async fn attempt_command(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    command: impl FnOnce(&mut Connection, &mut DeferredChecks) -> Result<(), SqlError>,
) -> Result<(), AttemptFailure> {
    prepare_plan(scope, b"", &[], &Default::default()).await?;
    prepare_write(scope).await?;
    let (task, options) = (&scope.context.task, scope.create_access_options(false));
    let run = |connection: &mut Connection, checks: &mut DeferredChecks| {
        connection.begin_statement()?;
        command(connection, checks)?;
        flush_write(connection, task, options.write_target)
    };
    let (result, access) = scope.run_with_access(None, options, run).await;
    let outcome = AttemptOutcome {
        result,
        options,
        access,
        miss: None,
    };
    let result = apply_outcome(scope, attempts, None, outcome);
    end_write(scope, result)
}

pub(super) async fn assign_pragma(
    scope: &mut TransactionScope<'_>,
    assignment: PragmaAssignment,
) -> Result<(), AttemptFailure> {
    // SQLite does not apply some settings while a statement is running.
    finish_private_queries(scope).await?;
    if let PragmaAssignment::DeferForeignKeys(is_deferred) = assignment {
        run_command(scope, |it, checks| {
            checks.set_defers_all(&*it.handle, is_deferred)
        })
        .await?;
    }
    let state = scope.context.task.environment.state.get();
    let pragmas = assignment.apply(state.pragmas, !scope.transaction.is_autocommit)?;
    if pragmas.is_import_mode() && scope.get_connection().get_cluster_version() < ClusterVersion(7)
    {
        let message = "PRAGMA import_mode needs cluster version 7";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).into());
    }
    scope
        .context
        .task
        .environment
        .state
        .set(SessionState { pragmas, ..state });
    Ok(())
}
