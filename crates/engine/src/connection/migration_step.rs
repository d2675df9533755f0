//! Runs the step of a migration that the engine's own session has prepared.

use std::cell::RefCell;
use std::collections::HashSet;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::schema::{Migration, Schema, SchemaCache, SchemaSource};
use tenure_sql::{MigrationCursor, MigrationOutcome, is_schema_edit, run_migration_step};

use super::Connection;

#[derive(Clone)]
pub struct MigrationStep {
    pub migration: Migration,
    /// `None` for the first step.
    pub cursor: Option<MigrationCursor>,
    pub row_count: usize,
}

/// Shared by the connections of one database.
#[derive(Default)]
pub struct MigrationState {
    /// A writer attempts each of them once.
    pub requested: RefCell<HashSet<Migration>>,
    /// The migrations in `requested` that read no rows, and that no statement has tried to run first.
    pub pending_definitions: RefCell<Vec<Migration>>,
    /// Present only while no client's request runs.
    pub step: RefCell<Option<Box<MigrationStep>>>,
    /// The position after `step`, unless that is the last.
    pub next_cursor: RefCell<Option<Box<MigrationCursor>>>,
}

impl Connection {
    /// Runs on a coroutine.
    pub(super) fn run_migration_step(&self) -> Result<(), SqlError> {
        let state = &self.shared_relations.migrations;
        let Some(step) = state.step.borrow().clone() else {
            return Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "ALTER DATABASE is not supported",
            ));
        };
        self.handle.require_page_writes()?;
        let cache = SchemaCache::default();
        let schema = Schema::new(self, &cache);
        let cursor = match run_migration_step(&step.migration, step.cursor, step.row_count, schema)?
        {
            MigrationOutcome::Unfinished(cursor) => Some(cursor),
            MigrationOutcome::Finished(script) => {
                script
                    .iter()
                    .try_for_each(|sql| match is_schema_edit(sql) {
                        true => self.handle.edit_schema(sql),
                        false => self.query_rows(sql, &[]).map(drop),
                    })?;
                None
            }
        };
        state.next_cursor.replace(cursor);
        Ok(())
    }
}
