//! The tables and views of a connection, as type inference and rowid sequences need them.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::Arc;

use rusqlite::OptionalExtension;
use tenure_protocol::SqlError;
use tenure_sql::schema::{Row, SchemaSource};
use tenure_sql::{Relation, RelationColumn, RowidTable, Schema, has_insert_into};

use crate::sqlite::{Handle, read_rows};

/// What was found since the schema last changed, by lowercase name.
#[derive(Default)]
pub(super) struct RelationCache {
    pub schema: tenure_sql::schema::SchemaCache,
    relations: RefCell<HashMap<String, Arc<Relation>>>,
    rowid_kinds: RefCell<HashMap<String, RowidKind>>,
}

#[derive(Clone)]
pub enum RowidKind {
    /// No column holds the rowid.
    Hidden,
    Reservable(Rc<RowidTable>),
    /// A trigger inserts into the table, and would bypass a sequence.
    Unreservable,
}

pub(super) struct ConnectionSchema<'a> {
    pub handle: &'a Handle,
    pub relations: &'a RelationCache,
}

impl ConnectionSchema<'_> {
    /// Finds only ordinary tables of the main database that no temp object hides.
    pub fn find_rowid_kind(&self, table: &str) -> Option<RowidKind> {
        let (name, kinds) = (table.to_ascii_lowercase(), &self.relations.rowid_kinds);
        if let Some(kind) = kinds.borrow().get(&name) {
            return Some(kind.clone());
        }
        let has_temp_database = self.handle.get_temp_version().is_some();
        let kind = (self.handle)
            .run_trusted(|connection| load_rowid_kind(connection, &name, has_temp_database));
        let kind = kind.ok()??;
        kinds.borrow_mut().insert(name, kind.clone());
        Some(kind)
    }

    /// Returns the lowercase names of the main database's relations for which SQLite may choose a plan
    /// by a literal's value: tables with a partial index, an expression index or sampled statistics,
    /// and every view if there is such a table.
    pub fn list_value_sensitive_relations(&self) -> Result<HashSet<String>, SqlError> {
        const INDEXED_SQL: &str = "SELECT lower(t.name) FROM main.sqlite_schema AS t, pragma_index_list(t.name) AS i \
             WHERE t.type = 'table' \
             AND (i.partial OR EXISTS (SELECT 1 FROM pragma_index_xinfo(i.name) WHERE cid = -2))";
        const SAMPLED_SQL: &str = "SELECT lower(tbl) FROM main.sqlite_stat4";
        const VIEWS_SQL: &str = "SELECT lower(name) FROM main.sqlite_schema WHERE type = 'view'";
        self.handle.run_trusted(|connection| {
            let list_names = |sql| -> rusqlite::Result<HashSet<String>> {
                let mut statement = connection.prepare(sql)?;
                statement.query_map([], |row| row.get(0))?.collect()
            };
            let mut names = list_names(INDEXED_SQL)?;
            if connection.table_exists(Some("main"), "sqlite_stat4")? {
                names.extend(list_names(SAMPLED_SQL)?);
            }
            if !names.is_empty() {
                names.extend(list_names(VIEWS_SQL)?);
            }
            Ok(names)
        })
    }
}

fn load_rowid_kind(
    connection: &rusqlite::Connection,
    table: &str,
    has_temp_database: bool,
) -> rusqlite::Result<Option<RowidKind>> {
    const TEMP_SQL: &str = "SELECT 1 FROM temp.sqlite_schema WHERE name = ?1 COLLATE NOCASE";
    const TABLE_SQL: &str = "SELECT name, EXISTS (SELECT 1 FROM main.sqlite_schema WHERE name = 'sqlite_sequence') \
         FROM main.sqlite_schema WHERE name = ?1 COLLATE NOCASE AND type = 'table' AND rootpage > 0";
    // Any other primary key than the rowid has an index.
    const COLUMN_SQL: &str = "SELECT name, pk = 1 AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk') \
         FROM pragma_table_info(?1)";
    const TRIGGER_SQL: &str = "SELECT sql FROM main.sqlite_schema WHERE type = 'trigger'";
    if has_temp_database && connection.prepare(TEMP_SQL)?.exists([table])? {
        return Ok(None);
    }
    let read_pair = |row: &rusqlite::Row<'_>| <(String, bool)>::try_from(row);
    let Some((name, has_sequences)) = connection
        .query_row(TABLE_SQL, [table], read_pair)
        .optional()?
    else {
        return Ok(None);
    };
    let (column_names, rowid_flags): (Vec<_>, Vec<_>) = (connection.prepare(COLUMN_SQL)?)
        .query_map([table], read_pair)?
        .collect::<Result<_, _>>()?;
    let Some(rowid_index) = rowid_flags.iter().position(|is_rowid| *is_rowid) else {
        return Ok(Some(RowidKind::Hidden));
    };
    for sql in (connection.prepare(TRIGGER_SQL)?).query_map([], |row| row.get::<_, String>(0))? {
        if has_insert_into(&sql?, table) {
            return Ok(Some(RowidKind::Unreservable));
        }
    }
    Ok(Some(RowidKind::Reservable(Rc::new(RowidTable {
        name,
        column_names,
        rowid_index,
        has_sequences,
    }))))
}

impl SchemaSource for Handle {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.run_trusted(|connection| read_rows(connection, sql, parameters))
    }

    fn has_temp_database(&self) -> bool {
        self.get_temp_version().is_some()
    }
}

impl Schema for ConnectionSchema<'_> {
    fn list_referenced_tables(&self, table: &str) -> Vec<String> {
        let names = self.handle.run_trusted(|connection| {
            let sql = "SELECT DISTINCT \"table\" FROM pragma_foreign_key_list(?1)";
            let mut statement = connection.prepare_cached(sql)?;
            statement.query_map([table], |row| row.get(0))?.collect()
        });
        names.unwrap_or_default()
    }

    fn find_relation(&self, name: &str) -> Option<Arc<Relation>> {
        let name = name.to_ascii_lowercase();
        if let Some(relation) = self.relations.relations.borrow().get(&name) {
            return Some(relation.clone());
        }
        let has_temp_database = self.handle.get_temp_version().is_some();
        // A view that no longer compiles is an error only for statements that read it, and SQLite
        // reports that itself. A failed page read fails the task regardless.
        let relation = self
            .handle
            .run_trusted(|connection| load_relation(connection, &name, has_temp_database));
        let relation = Arc::new(relation.ok().flatten()?);
        self.relations
            .relations
            .borrow_mut()
            .insert(name, relation.clone());
        Some(relation)
    }
}

fn load_relation(
    connection: &rusqlite::Connection,
    name: &str,
    has_temp_database: bool,
) -> rusqlite::Result<Option<Relation>> {
    let columns: Vec<_> = connection
        .prepare_cached("SELECT name, type, hidden FROM pragma_table_xinfo(?1)")?
        .query_map([name], |row| {
            Ok(RelationColumn {
                name: row.get(0)?,
                declared_type: row.get(1)?,
                hidden: row.get(2)?,
            })
        })?
        .collect::<Result<_, _>>()?;
    if columns.is_empty() {
        return Ok(None);
    }
    let schemas = if has_temp_database {
        &["temp", "main"][..]
    } else {
        &["main"]
    };
    for schema in schemas {
        let sql = format!(
            "SELECT iif(type = 'view', sql, NULL) FROM {schema}.sqlite_schema \
             WHERE type IN ('table', 'view') AND name = ?1 COLLATE NOCASE"
        );
        if let Some(view_sql) = connection
            .prepare_cached(&sql)?
            .query_row([name], |row| row.get(0))
            .optional()?
        {
            return Ok(Some(Relation { columns, view_sql }));
        }
    }
    Ok(Some(Relation {
        columns,
        view_sql: None,
    }))
}
