//! `ALTER DATABASE { CONVERT | KEEP } LEGACY VALUES`, which migrates what earlier releases stored.
//!
//! The engine runs it after [`SchemaSource::request_migration`](crate::schema::SchemaSource::request_migration).
//! It records a count in each legacy table's definition, so that it is requested only once. That edit also
//! invalidates the stored results of scans. No query assumes that the migration has converted a column.

mod blockers;
mod values;
mod zone_checks;

use tenure_protocol::SqlError;

use super::script::Script;
use crate::schema::definition::{TableDefinition, replace_migration_count};
use crate::schema::{Namespace, ObjectKind, StoredColumn};

pub const CONVERTING_MIGRATION: &str = "ALTER DATABASE CONVERT LEGACY VALUES";
/// Changes no row.
pub const DEFINITION_MIGRATION: &str = "ALTER DATABASE KEEP LEGACY VALUES";

pub(super) fn migrate_database(
    script: &mut Script<'_>,
    converts_values: bool,
) -> Result<(), SqlError> {
    script.require_stored_catalog("a migration")?;
    script.keeps_objects = true;
    let (mut originals, mut texts, mut has_unknown_table) = (Vec::new(), Vec::new(), false);
    for object in script
        .schema
        .list_objects_in(Namespace::Main, "type = 'table'", &[])?
    {
        match TableDefinition::parse_stored(&object.sql) {
            Ok(Some(table)) => {
                originals.push(table);
                texts.push(object.sql);
            }
            Ok(None) => {}
            // Its foreign keys could reference any column.
            Err(_) => has_unknown_table = true,
        }
    }
    let mut tables = originals.clone();
    for table in &mut tables {
        zone_checks::choose_zone_offsets(script.schema, table)?;
    }
    let updates = match converts_values && !has_unknown_table {
        true => values::plan_conversion(script.schema.without_temp(), &mut tables)?,
        false => Default::default(),
    };
    // A row from before `ADD COLUMN` reads the default, which must still match its index entries.
    for sql in updates.values() {
        script.add_statement(sql.clone())?;
    }
    for ((mut table, original), sql) in tables.into_iter().zip(originals).zip(texts) {
        let is_redefined = table != original;
        if updates.contains_key(&table.name)
            || table.migration_count == 0 && StoredColumn::list_for_table(&table).next().is_some()
        {
            table.migration_count = table.migration_count.saturating_add(1);
        }
        if is_redefined {
            script.replace_definitions(Namespace::Main, [table])?;
        } else if table != original {
            let sql = replace_migration_count(&sql, table.migration_count);
            script.edit_definition(Namespace::Main, ObjectKind::Table, &table.name, &sql)?;
            script.request_reload(Namespace::Main);
        }
    }
    Ok(())
}
