//! Runs one step of a [`Migration`], inside the engine's transaction.
//!
//! A step reads a range of rows, and changes none. So a migration can end after any
//! step, and stores no progress. Only its last step changes a definition.

mod definitions;
mod ranges;
mod zone_checks;

use tenure_protocol::{ClusterVersion, SqlError};
use tenure_sql_core::quoting::{quote_string, unquote_text};

pub(crate) use self::definitions::list_counterless_sequences;
use self::ranges::{RowRanges, create_migration_error};
use self::zone_checks::ZoneCheckMigration;
use super::script::{SCHEMA_EDIT_PREFIX, Script};
use crate::schema::definition::Parser;
use crate::schema::{Migration, Schema};

/// Without an operand, its script has the edit that [`is_migration_step`] recognizes, and a client cannot run it.
pub(super) const MIGRATION_STATEMENT: &str = "ALTER DATABASE TENURE_MIGRATE";
const MIGRATION_CALL: &str = "CALL run_migration_step()";

impl Migration {
    /// Returns the statement of each step.
    pub fn render_statement(&self) -> String {
        match self {
            Self::ZoneChecks(_) => MIGRATION_STATEMENT.to_owned(),
            Self::Sequence(name) => {
                format!("{MIGRATION_STATEMENT} SEQUENCE {}", quote_string(name))
            }
            Self::InvertedIndex(name) => {
                format!("{MIGRATION_STATEMENT} INDEX {}", quote_string(name))
            }
            Self::AsciiRules(name) => {
                format!("{MIGRATION_STATEMENT} COLLATE {}", quote_string(name))
            }
        }
    }

    /// Until this version, the cluster can return to a release that needs the data unchanged.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        match self {
            Self::ZoneChecks(_) | Self::Sequence(_) => ClusterVersion(5),
            Self::AsciiRules(_) => ClusterVersion(6),
            Self::InvertedIndex(_) => Self::INVERTED_INDEX_VERSION,
        }
    }

    /// Returns whether it does more than change a definition.
    pub fn reads_rows(&self) -> bool {
        matches!(self, Self::ZoneChecks(_) | Self::InvertedIndex(_))
    }
}

/// Returns whether a [schema edit](crate::is_schema_edit) stands for a call of [`run_migration_step`].
pub fn is_migration_step(script_statement: &str) -> bool {
    script_statement.strip_prefix(SCHEMA_EDIT_PREFIX) == Some(MIGRATION_CALL)
}

pub(super) fn add_step(parser: &mut Parser<'_>, script: &mut Script<'_>) -> Result<(), SqlError> {
    if let Ok(keyword) = parser.take_phrase(&["SEQUENCE", "COLLATE", "INDEX"]) {
        let name = unquote_text(parser.advance().ok_or_else(|| parser.create_error())?.text);
        return match keyword {
            "SEQUENCE" => definitions::add_counter(script, &name),
            "INDEX" => super::table::build_inverted_index(script, &name),
            _ => definitions::apply_ascii_rules(script, &name),
        };
    }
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
    let Migration::ZoneChecks(table_name) = migration else {
        return Err(create_migration_error(format!(
            "{migration:?} reads no rows"
        )));
    };
    let plan = ZoneCheckMigration::new(schema, table_name)?;
    Ok(MigrationCursor {
        schema_version,
        ranges: RowRanges::new(&plan.table)?,
        plan,
    })
}
