//! `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT`, with which the sessions of a parallel dump read one state.
//!
//! An identifier names a transaction and the LSN of its snapshot. Both outlast a handoff, so an export stores nothing.

use tenure_pages::{Snapshot, Version};
use tenure_protocol::statement::{Column, Description, Execution, Format, Output, StateId};
use tenure_protocol::{IsolationLevel, SqlError, SqlState};
use tenure_sql::directives::{EXPORT_SNAPSHOT_QUERY, IMPORT_SNAPSHOT_PREFIX};
use tenure_sql::{NoEnvironment, RowWriter, Value, oid};

use crate::OutputSink;
use crate::state::DatabaseState;
use crate::statement::output::OutputBuffer;
use crate::statement::scope::TransactionScope;

pub fn is_snapshot_command(execution: &Execution) -> bool {
    execution.sql == EXPORT_SNAPSHOT_QUERY
        || execution.sql.starts_with(IMPORT_SNAPSHOT_PREFIX.as_bytes())
}

pub fn run_snapshot_command(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    // At the other levels, a snapshot can advance.
    if scope.transaction.isolation != IsolationLevel::RepeatableRead
        || scope.transaction.is_autocommit
    {
        let message = "only a REPEATABLE READ transaction can export or import a snapshot";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Start it with BEGIN ISOLATION LEVEL REPEATABLE READ."));
    }
    let (mut columns, mut row) = (Vec::new(), Vec::new());
    if let Some(identifier) = execution
        .sql
        .strip_prefix(IMPORT_SNAPSHOT_PREFIX.as_bytes())
    {
        import_snapshot(scope, &String::from_utf8_lossy(identifier))?;
    } else {
        let identifier = export_snapshot(scope)?;
        columns.push(Column::new("pg_export_snapshot", oid::TEXT));
        let format = Format::select(&execution.result_formats, 0);
        let mut writer = RowWriter::begin(&mut row, 1);
        writer.write_value(
            &Value::from(&*identifier),
            &columns[0],
            format,
            &NoEnvironment,
        )?;
        writer.finish();
    }
    let row_count = u64::from(!row.is_empty());
    if execution.result_types.is_none() {
        outputs.push(Output::Description(Description {
            columns,
            ..Description::default()
        }));
    }
    outputs.push_rows(row.into());
    outputs.push(Output::Done { row_count });
    Ok(())
}

fn format_identifier(transaction: StateId, version: Version) -> String {
    format!(
        "{:08X}-{:08X}-{:X}",
        transaction.writer.0, transaction.sequence, version.lsn.0
    )
}

fn export_snapshot(scope: &mut TransactionScope<'_>) -> Result<String, SqlError> {
    if !scope.transaction.savepoints.is_empty() {
        let message = "cannot export a snapshot from a subtransaction";
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
    }
    Ok(format_identifier(
        scope.transaction.id,
        scope.get_snapshot().get_version(),
    ))
}

fn import_snapshot(scope: &mut TransactionScope<'_>, identifier: &str) -> Result<(), SqlError> {
    let (shared, transaction) = (scope.context.shared, &mut *scope.transaction);
    if transaction.snapshot.is_some() || !transaction.savepoints.is_empty() {
        let message = "SET TRANSACTION SNAPSHOT must be called before any query";
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
    }
    let version = find_exported_version(shared, identifier).ok_or_else(|| {
        SqlError::new(
            SqlState::UNDEFINED_OBJECT,
            format!("snapshot \"{identifier}\" does not exist"),
        )
        .with_hint("The transaction that exported it must still be open.")
    })?;
    transaction.snapshot = Some(Snapshot::open(&shared.store, version));
    // A write is checked against the commits since the snapshot, which a handoff omits for a read-only exporter.
    transaction.is_read_only = true;
    Ok(())
}

fn find_exported_version(shared: &DatabaseState, identifier: &str) -> Option<Version> {
    let version = shared.sessions.borrow().values().find_map(|slot| {
        let readiness = slot.get_transfer_readiness();
        let (transaction, version) = readiness.transaction.zip(readiness.snapshot_version)?;
        (format_identifier(transaction, version) == identifier).then_some(version)
    })?;
    // A running statement may have closed the snapshot that it started with.
    let open_lsn = shared
        .store
        .cache
        .borrow()
        .find_snapshot_lsn_from(version.lsn);
    (open_lsn == Some(version.lsn)).then_some(version)
}
