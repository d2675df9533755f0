//! Runs one step of a [`Migration`], inside the engine's transaction.
//!
//! A step covers a range of rows, and leaves a state in which every query is correct. So a migration can end after any
//! step, and stores no progress. Only its last step changes a definition.

mod blockers;
mod ranges;
mod rows;
mod values;
mod zone_checks;

use tenure_protocol::SqlError;

use self::ranges::{Range, RangeKey};
use self::values::ValueMigration;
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

/// Runs an `UPDATE` without triggers and foreign keys.
type UpdateRows<'a> = &'a dyn Fn(&str) -> Result<(), SqlError>;

#[derive(Clone)]
enum Plan {
    Values(ValueMigration),
    ZoneChecks(ZoneCheckMigration),
}

/// The position of a migration between two steps.
#[derive(Clone)]
pub struct MigrationCursor {
    /// Any other version restarts the migration, since it may have other definitions or rowids.
    schema_version: i64,
    plan: Plan,
    keys: Vec<RangeKey>,
    /// The literal of the last key that a step has covered.
    last_key: Option<String>,
}

pub enum MigrationOutcome {
    Unfinished(MigrationCursor),
    /// The transaction must run this script before it commits.
    Finished(Vec<String>),
}

/// Covers about `row_count` rows of each table, from `cursor` or else from the first. An error must roll the
/// transaction back.
pub fn run_migration_step(
    migration: &Migration,
    cursor: Option<MigrationCursor>,
    row_count: usize,
    schema: Schema<'_>,
    update_rows: UpdateRows<'_>,
) -> Result<MigrationOutcome, SqlError> {
    let schema = schema.without_temp();
    let schema_version =
        schema.query_rows("PRAGMA main.schema_version", &[])?[0][0].get_integer()?;
    let mut cursor = match cursor.filter(|it| it.schema_version == schema_version) {
        Some(cursor) => cursor,
        None => plan_migration(migration, schema, schema_version)?,
    };
    let range = Range::find_next(schema, &cursor.keys, cursor.last_key.take(), row_count)?;
    match &mut cursor.plan {
        Plan::Values(plan) => plan.convert_range(schema, &cursor.keys, &range, update_rows)?,
        Plan::ZoneChecks(plan) => plan.scan_range(schema, &cursor.keys[0], &range)?,
    }
    cursor.last_key = range.end;
    if cursor.last_key.is_some() {
        return Ok(MigrationOutcome::Unfinished(cursor));
    }
    let mut script = Script::new(schema);
    script.keeps_objects = true;
    match cursor.plan {
        Plan::Values(plan) => plan.edit_definitions(&mut script)?,
        Plan::ZoneChecks(plan) => plan.edit_definition(&mut script)?,
    }
    script.into_statements().map(MigrationOutcome::Finished)
}

fn plan_migration(
    migration: &Migration,
    schema: Schema<'_>,
    schema_version: i64,
) -> Result<MigrationCursor, SqlError> {
    let (keys, plan) = match migration {
        Migration::Values(column) => {
            let plan = ValueMigration::new(schema, column)?;
            (plan.list_range_keys(schema)?, Plan::Values(plan))
        }
        Migration::ZoneChecks(table_name) => {
            let plan = ZoneCheckMigration::new(schema, table_name)?;
            (
                vec![RangeKey::for_rows(&plan.table)?],
                Plan::ZoneChecks(plan),
            )
        }
    };
    Ok(MigrationCursor {
        schema_version,
        plan,
        keys,
        last_key: None,
    })
}
