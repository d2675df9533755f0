//! The tables and views of a connection, as translation and rowid sequences need them.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::rc::{Rc, Weak};

use rusqlite::OptionalExtension;
use tenure_protocol::{Lsn, SqlError};
use tenure_sql::schema::{Row, SchemaCache, SchemaSource};
use tenure_sql::{RowidTable, Translation, has_insert_into};

use super::foreign_keys::KeyCache;
use super::plan::StatementCache;
use crate::sqlite::{Handle, read_rows};

/// What was derived from the schema since it last changed.
#[derive(Default)]
pub(super) struct RelationCache {
    pub schema: SchemaCache,
    pub translations: RefCell<StatementCache<Rc<Translation>>>,
    pub keys: KeyCache,
    /// By lowercase name.
    rowid_kinds: RefCell<HashMap<String, RowidKind>>,
}

/// The cache of the newest committed schema, which all connections at that schema use until they
/// change it, create temp objects or set a PRAGMA. It is freed with the last of them.
#[derive(Default)]
pub(super) struct SharedRelationCache(RefCell<(Lsn, Weak<RelationCache>)>);

impl SharedRelationCache {
    pub fn get_newest_cache(&self) -> Option<Rc<RelationCache>> {
        self.0.borrow().1.upgrade()
    }

    pub fn get_cache(&self, schema_lsn: Lsn) -> Rc<RelationCache> {
        let (newest_lsn, newest_cache) = &mut *self.0.borrow_mut();
        let cache = newest_cache
            .upgrade()
            .filter(|_| *newest_lsn == schema_lsn)
            .unwrap_or_default();
        if schema_lsn >= *newest_lsn {
            (*newest_lsn, *newest_cache) = (schema_lsn, Rc::downgrade(&cache));
        }
        cache
    }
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
