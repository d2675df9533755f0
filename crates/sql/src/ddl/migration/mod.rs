//! Runs one step of a [`Migration`], inside the engine's transaction.
//!
//! A step reads a range of rows, and changes none. So a migration can end after any
//! step, and stores no progress. Only its last step changes a definition.

mod ranges;
mod zone_checks;

use tenure_protocol::SqlError;

use self::ranges::RowRanges;
use self::zone_checks::ZoneCheckMigration;
use super::script::{SCHEMA_EDIT_PREFIX, Script};
use crate::schema::{Migration, Schema};

/// Its script has the edit that [`is_migration_step`] recognizes. The engine refuses it from a client.
pub const MIGRATION_STATEMENT: &str = "ALTER DATABASE TENURE_MIGRATE";
const MIGRATION_CALL: &str = "CALL run_migration_step()";

/// Returns whether a [schema edit](crate::is_schema_edit) stands for a call of [`run_migration_step`].
pub fn is_migration_step(script_statement: &str) -> bool {
    script_statement.strip_prefix(SCHEMA_EDIT_PREFIX) == Some(MIGRATION_CALL)
}

pub(super) fn add_step(script: &mut Script<'_>) -> Result<(), SqlError> {
    script.add_statement([SCHEMA_EDIT_PREFIX, MIGRATION_CALL].concat())?;
    // The engine would compile the only statement of a script.
    script.add_statement("SELECT 1".to_owned())
}

/// The position of a migration between two steps.
#[derive(Clone)]
pub struct MigrationCursor {
    /// Any other version restarts the migration, since it may have other definitions or rowids.
    schema_version: i64,
    plan: ZoneCheckMigration,
    ranges: RowRanges,
}

pub enum MigrationOutcome {
    Unfinished(Box<MigrationCursor>),
    /// The transaction must run this script before it commits.
    Finished(Vec<String>),
}

/// Covers about `row_count` rows, from `cursor` or else from the first. An error must roll the
/// transaction back.
pub fn run_migration_step(
    migration: &Migration,
    cursor: Option<MigrationCursor>,
    row_count: usize,
    schema: Schema<'_>,
) -> Result<MigrationOutcome, SqlError> {
    let schema = schema.without_temp();
    let schema_version =
        schema.query_rows("PRAGMA main.schema_version", &[])?[0][0].get_integer()?;
    let mut cursor = match cursor.filter(|it| it.schema_version == schema_version) {
        Some(cursor) => cursor,
        None => plan_migration(migration, schema, schema_version)?,
    };
    let range_clauses = cursor.ranges.take_range(schema, row_count)?;
    cursor.plan.scan_range(schema, &range_clauses)?;
    if cursor.ranges.last_key.is_some() {
        return Ok(MigrationOutcome::Unfinished(Box::new(cursor)));
    }
    let mut script = Script::new(schema);
    script.keeps_objects = true;
    cursor.plan.edit_definition(&mut script)?;
    script.into_statements().map(MigrationOutcome::Finished)
}

fn plan_migration(
    migration: &Migration,
    schema: Schema<'_>,
    schema_version: i64,
) -> Result<MigrationCursor, SqlError> {
    let Migration::ZoneChecks(table_name) = migration;
    let plan = ZoneCheckMigration::new(schema, table_name)?;
    Ok(MigrationCursor {
        schema_version,
        ranges: RowRanges::new(&plan.table)?,
        plan,
    })
}
