//! The tables and views of a connection, as translation and rowid sequences need them.

use std::cell::{OnceCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::{Rc, Weak};

use tenure_protocol::{Lsn, SqlError};
use tenure_sql::schema::{
    Namespace, Relation, RelationKind, Row, Schema, SchemaCache, SchemaSource,
};
use tenure_sql::{RowidTable, Translation, has_insert_into};

use super::plan::StatementCache;
use super::table_scans::ScanCache;
use crate::sqlite::{Handle, read_rows};

/// What was derived from the schema since it last changed.
#[derive(Default)]
pub(super) struct RelationCache {
    pub schema: SchemaCache,
    pub translations: RefCell<StatementCache<Rc<Translation>>>,
    /// By lowercase name.
    rowid_kinds: RefCell<HashMap<String, RowidKind>>,
    rowid_sources: OnceCell<RowidSources>,
}

/// What can affect a table's rowids, besides the statements that insert into it.
struct RowidSources {
    triggers: Vec<String>,
    has_sequences: bool,
}

/// The cache of the newest committed schema, which all connections at that schema use until they
/// change it, create temp objects or set a PRAGMA. It is freed with the last of them.
#[derive(Default)]
pub(super) struct SharedRelationCache {
    newest: RefCell<(Lsn, Weak<RelationCache>)>,
    pub scans: ScanCache,
}

impl SharedRelationCache {
    pub fn get_newest_cache(&self) -> Option<Rc<RelationCache>> {
        self.newest.borrow().1.upgrade()
    }

    pub fn discard_newest_cache(&self) {
        self.newest.borrow_mut().1 = Weak::new();
    }

    pub fn get_cache(&self, schema_lsn: Lsn) -> Rc<RelationCache> {
        let (newest_lsn, newest_cache) = &mut *self.newest.borrow_mut();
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
    /// A `BEFORE` trigger would notice a sequence.
    ReadEarly(Rc<RowidTable>),
    /// A trigger would bypass a sequence by inserting into the table.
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
        let relation = Schema::new(self.handle, &self.relations.schema).find_sqlite_relation(&name);
        let relation = (relation.ok()?)
            .filter(|it| it.namespace == Namespace::Main && it.kind == RelationKind::Table)?;
        let load_kind = |connection: &_| load_rowid_kind(connection, &relation, self.relations);
        let kind = self.handle.run_trusted(load_kind).ok()?;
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
    relation: &Relation,
    cache: &RelationCache,
) -> rusqlite::Result<RowidKind> {
    let table = &*relation.name;
    // Any other primary key than the rowid has an index.
    const SQL: &str = "SELECT name, pk = 1 AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk') \
         FROM pragma_table_info(?1)";
    let (column_names, rowid_flags): (Vec<_>, Vec<_>) = (connection.prepare_cached(SQL)?)
        .query_map([table], |row| <(String, bool)>::try_from(row))?
        .collect::<Result<_, _>>()?;
    let Some(rowid_index) = rowid_flags.iter().position(|is_rowid| *is_rowid) else {
        return Ok(RowidKind::Hidden);
    };
    let sources = match cache.rowid_sources.get() {
        Some(sources) => sources,
        None => {
            // Another request may load them while this one is suspended.
            let sources = load_rowid_sources(connection)?;
            cache.rowid_sources.get_or_init(|| sources)
        }
    };
    if (sources.triggers.iter()).any(|sql| has_insert_into(sql, table)) {
        return Ok(RowidKind::Unreservable);
    }
    let table = RowidTable {
        name: table.to_owned(),
        column_names,
        rowid_index,
        has_sequences: sources.has_sequences,
        has_triggers: relation.has_triggers,
    };
    Ok(
        match sources
            .triggers
            .iter()
            .any(|sql| table.is_rowid_read_early(sql))
        {
            true => RowidKind::ReadEarly(Rc::new(table)),
            false => RowidKind::Reservable(Rc::new(table)),
        },
    )
}

fn load_rowid_sources(connection: &rusqlite::Connection) -> rusqlite::Result<RowidSources> {
    const SQL: &str = "SELECT sql FROM main.sqlite_schema WHERE type = 'trigger'";
    Ok(RowidSources {
        triggers: (connection.prepare(SQL)?.query_map([], |row| row.get(0))?)
            .collect::<Result<_, _>>()?,
        has_sequences: connection.table_exists(Some("main"), "sqlite_sequence")?,
    })
}

impl SchemaSource for Handle {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.run_trusted(|connection| read_rows(connection, sql, parameters))
    }

    fn record_work(&self, cost: usize) -> Result<(), SqlError> {
        crate::coroutine::record_work(cost)
    }

    fn has_temp_database(&self) -> bool {
        self.get_temp_version().is_some()
    }
}
