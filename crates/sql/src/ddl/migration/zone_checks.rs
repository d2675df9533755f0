//! Decides which offsets a check with an unmarked `AT TIME ZONE` accepts for early times.
//!
//! deaca46 evaluated that text without the zones' histories, and 48f26e56 with them. Only the rows tell which applies.

use std::collections::BTreeSet;

use tenure_protocol::SqlError;
use tenure_sql_core::datetime::{accept_earlier_offsets, has_unmarked_zone_call, mark_zone_calls};

use super::ranges::create_migration_error;
use crate::ddl::script::Script;
use crate::schema::definition::{ConstraintKind, TableDefinition};
use crate::schema::{Namespace, Schema};

#[derive(Clone)]
pub(super) struct ZoneCheckMigration {
    pub table: TableDefinition,
    /// The conditions that a row satisfies only with the earlier offsets.
    earlier_conditions: BTreeSet<String>,
}

impl ZoneCheckMigration {
    pub fn new(schema: Schema<'_>, table_name: &str) -> Result<Self, SqlError> {
        let objects = schema.list_objects("type = 'table' AND name = ?1", &[table_name])?;
        let table = objects
            .first()
            .map_or(Ok(None), |it| TableDefinition::parse_stored(&it.sql))?;
        Ok(Self {
            table: table.ok_or_else(|| {
                create_migration_error(format!("table \"{table_name}\" does not exist"))
            })?,
            earlier_conditions: BTreeSet::new(),
        })
    }

    pub fn scan_range(&mut self, schema: Schema<'_>, range_clauses: &str) -> Result<(), SqlError> {
        for check in self
            .table
            .iter_checks()
            .filter(|it| has_unmarked_zone_call(&it.sql))
        {
            let query = format!(
                "SELECT 1 {range_clauses} AND NOT ({}) AND ({}) IS NOT 0 LIMIT 1",
                mark_zone_calls(&check.sql),
                accept_earlier_offsets(&check.sql)
            );
            if !schema.query_rows(&query, &[])?.is_empty() {
                self.earlier_conditions.insert(check.sql.clone());
            }
        }
        Ok(())
    }

    pub fn edit_definition(mut self, script: &mut Script<'_>) -> Result<(), SqlError> {
        for constraint in &mut self.table.constraints {
            if let ConstraintKind::Check { condition, .. } = &mut constraint.kind {
                condition.sql = match self.earlier_conditions.contains(&condition.sql) {
                    true => accept_earlier_offsets(&condition.sql),
                    false => mark_zone_calls(&condition.sql),
                };
            }
        }
        script.replace_definitions(Namespace::Main, [self.table])
    }
}
