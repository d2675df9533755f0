//! Decides what an import must change in a file, and changes it in a copy.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension};
use tenure_sql_portable::{
    TypedTable, list_changed_names, remove_outdated_sources, restore_exported_sql,
};

use super::imported_comparisons::check_comparisons;
use super::imported_indexes::{count_orphans, list_full_text_indexes, list_stale_tables};
use super::imported_values::{DefaultChange, TableConversion, check_row_sizes};
use super::schema_edit::{
    SchemaObject, list_objects, open_for_edits, quote_name, replace_definitions,
};

/// What an import checks and converts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    Definitions,
    DefinitionsAndRows,
    /// Queries convert a legacy column's values, and refuse those that contradict its type.
    AllButLegacyValues,
}

pub struct Conversion {
    scope: Scope,
    /// The tables whose indexes must be built again.
    stale_table_names: Vec<String>,
    /// The objects whose text changes, with the new text.
    objects: Vec<SchemaObject>,
    tables: Vec<TableConversion>,
    default_changes: Vec<DefaultChange>,
}

impl Conversion {
    /// Reads every value that has a type. Fails for a file that Tenure cannot serve.
    pub fn plan(connection: &Connection, scope: Scope, is_export: bool) -> anyhow::Result<Self> {
        let originals = list_objects(connection)?;
        let mut objects = originals.clone();
        let changed_names = originals
            .iter()
            .flat_map(|it| list_changed_names(&it.sql))
            .collect();
        for object in &mut objects {
            let sql = restore_exported_sql(&object.sql)
                .map(|sql| remove_outdated_sources(&sql, &changed_names))
                .and_then(|sql| tenure_engine::confine_definition(&sql, is_export));
            object.sql = sql.map_err(|error| anyhow!("{object}: {}", error.message))?;
        }
        replace_quoted_strings(&mut objects)?;
        let (mut tables, mut stale_table_names) = (Vec::new(), Vec::new());
        let mut default_changes = Vec::new();
        if scope != Scope::Definitions {
            for table in objects
                .iter_mut()
                .filter(|it| it.kind == "table" && !it.name.starts_with("sqlite_"))
            {
                check_row_sizes(connection, table)?;
                tables.extend(TableConversion::plan(
                    connection,
                    table,
                    scope == Scope::AllButLegacyValues,
                    is_export,
                )?);
            }
            check_comparisons(connection, &objects, &tables)?;
            default_changes.extend(tables.iter_mut().filter_map(|it| it.default_change.take()));
            tables.retain(TableConversion::changes_rows);
            stale_table_names = list_stale_tables(connection, is_export)?;
        }
        let changes = objects
            .into_iter()
            .zip(originals)
            .filter(|(new, old)| new.sql != old.sql);
        let objects = changes.map(|(new, _)| new).collect();
        Ok(Self {
            scope,
            stale_table_names,
            objects,
            tables,
            default_changes,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.objects.is_empty() && self.tables.is_empty() && self.stale_table_names.is_empty()
    }

    /// `path` is a copy of the planned file.
    pub fn apply_to(mut self, path: &Path) -> anyhow::Result<()> {
        let connection = open_for_edits(path)?;
        // `VACUUM` has renumbered the rows of `sqlite_schema`.
        let copies = index_objects(&connection)?;
        let originals = self.default_changes.iter_mut().map(|it| &mut it.original);
        for object in self.objects.iter_mut().chain(originals) {
            object.rowid = copies
                .get(&object.to_string())
                .with_context(|| format!("its copy lacks {object}"))?
                .rowid;
        }
        replace_definitions(&connection, &self.objects)?;
        if self.scope == Scope::Definitions {
            return Ok(());
        }
        self.rewrite_rows_with_original_defaults(&connection)?;
        for name in &self.stale_table_names {
            rebuild_indexes(&connection, name)?;
        }
        Self::convert_tables(&connection, self.tables)?;
        (self.objects.iter().filter(|it| it.kind == "table"))
            .try_for_each(|table| check_restored_table(&connection, table))
    }

    fn rewrite_rows_with_original_defaults(&self, connection: &Connection) -> anyhow::Result<()> {
        if self.default_changes.is_empty() {
            return Ok(());
        }
        let originals = Vec::from_iter(self.default_changes.iter().map(|it| it.original.clone()));
        replace_definitions(connection, &originals)?;
        for change in &self.default_changes {
            if self.stale_table_names.contains(&change.original.name) {
                rebuild_indexes(connection, &change.original.name)?;
            }
            change.rewrite_rows(connection)?;
        }
        replace_definitions(connection, &self.objects)?;
        Ok(())
    }

    fn convert_tables(connection: &Connection, tables: Vec<TableConversion>) -> anyhow::Result<()> {
        if tables.is_empty() {
            return Ok(());
        }
        let (orphan_counts, full_text_indexes) = (
            count_orphans(connection)?,
            list_full_text_indexes(connection, &tables)?,
        );
        tables
            .into_iter()
            .try_for_each(|table| table.apply_to(connection))?;
        ensure!(
            count_orphans(connection)?
                .iter()
                .zip(&orphan_counts)
                .all(|(new, old)| new <= old),
            "converting its values breaks a foreign key; declare one type for the columns at both ends"
        );
        full_text_indexes
            .into_iter()
            .try_for_each(|index| index.rebuild_if_changed(connection))
    }
}

fn rebuild_indexes(connection: &Connection, table_name: &str) -> anyhow::Result<()> {
    (connection.execute_batch(&format!("REINDEX main.{}", quote_name(table_name))))
        .with_context(|| format!("cannot rebuild the indexes of table {table_name:?}"))
}

/// In an export, the substitute of a check can accept rows that the original refuses.
fn check_restored_table(connection: &Connection, table: &SchemaObject) -> anyhow::Result<()> {
    let Ok(Some(definition)) = TypedTable::parse(&table.sql) else {
        return Ok(());
    };
    for (name, query) in definition.list_violation_queries() {
        let row_label: Option<String> = (connection
            .query_row(&query, [], |row| row.get(0))
            .optional())
        .with_context(|| format!("{table}, constraint {name:?}"))?;
        if let Some(row_label) = row_label {
            bail!("{table}, {row_label}: the row violates the check {name:?}");
        }
    }
    Ok(())
}

fn index_objects(connection: &Connection) -> rusqlite::Result<HashMap<String, SchemaObject>> {
    Ok(list_objects(connection)?
        .into_iter()
        .map(|object| (object.to_string(), object))
        .collect())
}

/// By default SQLite reads `"text"` as a string if no column has that name, and the engine does not.
/// Renaming any column makes SQLite respell every such string, so that is done in an empty copy.
fn replace_quoted_strings(objects: &mut [SchemaObject]) -> anyhow::Result<()> {
    let connection = open_for_edits(Path::new(":memory:"))?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DDL, true)?;
    for object in &*objects {
        // This fails for SQLite's own tables, which keep their text.
        let _ = connection.execute(&object.sql, []);
    }
    // With `writable_schema`, SQLite skips a view that does not compile.
    connection.execute_batch(
        "PRAGMA writable_schema = ON; CREATE TABLE \"tenure import\" (a); \
         ALTER TABLE \"tenure import\" RENAME a TO b",
    )?;
    let mut copies = index_objects(&connection)?;
    for object in objects {
        if let Some(copy) = copies.remove(&object.to_string())
            && copy.sql.matches('"').count() < object.sql.matches('"').count()
        {
            object.sql = copy.sql;
        }
    }
    Ok(())
}
