//! Converts a legacy column to the stored form of its type.
//!
//! SQLite matches foreign keys by form. So the columns that keys link are converted together, and all their rows with
//! one value in the same step.

use std::collections::BTreeMap;

use tenure_protocol::SqlError;

use super::UpdateRows;
use super::blockers::{check_definitions, create_blocker_error};
use super::ranges::{Range, RangeKey};
use super::rows::convert_rows;
use crate::ddl::script::Script;
use crate::ddl::table::list_linked_columns;
use crate::functions::Forms;
use crate::schema::definition::{TableDefinition, replace_migration_count};
use crate::schema::{Namespace, ObjectKind, Schema, StoredColumn};
use crate::types::Type;

#[derive(Clone)]
struct Target {
    table: TableDefinition,
    column: StoredColumn,
}

#[derive(Clone)]
pub(super) struct ValueMigration {
    targets: Vec<Target>,
    /// A stored or cached scan result may list a form that no row has any more.
    has_outdated_scan: bool,
}

impl ValueMigration {
    pub fn new(schema: Schema<'_>, start: &StoredColumn) -> Result<Self, SqlError> {
        if start.data_type == Type::Bytea {
            return Err(create_blocker_error(
                "SQLite's own functions treat text unlike bytes",
            ));
        }
        let objects = schema.list_objects("sql IS NOT NULL", &[])?;
        let mut tables = Vec::new();
        for object in objects.iter().filter(|it| it.kind == ObjectKind::Table) {
            tables.extend(TableDefinition::parse_stored(&object.sql)?);
        }
        let mut names = vec![(start.relation_name.clone(), start.name.clone())];
        names.extend(list_linked_columns(&tables, names[0].clone()));
        let (mut targets, mut has_outdated_scan, mut first_affinity) = (Vec::new(), false, None);
        for (table_name, name) in &names {
            let create_error = |problem| {
                create_blocker_error(format!(
                    "column \"{name}\" of table \"{table_name}\" {problem}"
                ))
            };
            let table = tables
                .iter()
                .find(|it| it.name.eq_ignore_ascii_case(table_name));
            let (table, definition) = table
                .and_then(|table| Some((table, &table.columns[table.find_stored_column(name)?])))
                .ok_or_else(|| create_error("does not exist"))?;
            let affinity = definition.type_name.get_affinity();
            if definition.data_type.without_modifier() != start.data_type
                || definition.collation.is_some()
            {
                return Err(create_error("has a collation or another type"));
            } else if !definition.is_legacy {
                continue;
            } else if definition.generated.is_some()
                || *first_affinity.get_or_insert(affinity) != affinity
            {
                return Err(create_error("is generated or has another affinity"));
            }
            let column = StoredColumn {
                relation_name: table_name.clone(),
                name: name.clone(),
                ..start.clone()
            };
            check_definitions(&objects, table, &column)?;
            // New rows would differ from the converted ones. Rows from before `ADD COLUMN` read the default, so it never changes.
            if schema.classify_default(&column)? != Forms::Stored {
                return Err(create_error("has a default that may yield another form"));
            }
            has_outdated_scan |= schema.has_recorded_forms(&column)?;
            targets.push(Target {
                table: table.clone(),
                column,
            });
        }
        if targets.is_empty() {
            return Err(create_blocker_error(format!(
                "column \"{}\" is not legacy",
                start.name
            )));
        }
        Ok(Self {
            targets,
            has_outdated_scan,
        })
    }

    /// Returns the key of each target.
    pub fn list_range_keys(&self, schema: Schema<'_>) -> Result<Vec<RangeKey>, SqlError> {
        let create_key = |target: &Target| match self.targets.len() {
            1 => RangeKey::for_rows(&target.table),
            _ => RangeKey::for_values(schema, &target.table, &target.column.name),
        };
        self.targets.iter().map(create_key).collect()
    }

    pub fn convert_range(
        &mut self,
        schema: Schema<'_>,
        keys: &[RangeKey],
        range: &Range,
        update_rows: UpdateRows<'_>,
    ) -> Result<(), SqlError> {
        for (Target { table, column, .. }, key) in self.targets.iter().zip(keys) {
            self.has_outdated_scan |= convert_rows(
                schema,
                table,
                column,
                &range.render_condition(key),
                update_rows,
            )?;
        }
        Ok(())
    }

    pub fn edit_definitions(self, script: &mut Script<'_>) -> Result<(), SqlError> {
        if !self.has_outdated_scan {
            return Ok(());
        }
        let counts = BTreeMap::from_iter(
            self.targets
                .iter()
                .map(|it| (&it.column.relation_name, it.table.migration_count)),
        );
        for object in script.schema.list_objects("type = 'table'", &[])? {
            if let Some(count) = counts.get(&object.name.to_ascii_lowercase()) {
                let sql = replace_migration_count(&object.sql, count.wrapping_add(1));
                script.edit_definition(Namespace::Main, ObjectKind::Table, &object.name, &sql)?;
                script.request_reload(Namespace::Main);
            }
        }
        Ok(())
    }
}
