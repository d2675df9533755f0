//! The tables and views of a connection, as translation and rowid sequences need them.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::{Rc, Weak};

use tenure_protocol::{Lsn, SqlError};
use tenure_sql::schema::{Row, SchemaCache, SchemaSource};
use tenure_sql::{Environment, Translation};

use super::migration_step::MigrationState;
use super::plan::StatementCache;
use super::table_scans::ScanCache;
use crate::sqlite::{Handle, SystemEnvironment, read_rows};

/// What was derived from the schema since it last changed.
#[derive(Default)]
pub(super) struct RelationCache {
    pub schema: SchemaCache,
    pub translations: RefCell<StatementCache<Rc<Translation>>>,
}

/// The cache of the newest committed schema, which all connections at that schema use until they
/// change it, create temp objects or set a PRAGMA. It is freed with the last of them.
#[derive(Default)]
pub(super) struct SharedRelationCache {
    newest: RefCell<(Lsn, Weak<RelationCache>)>,
    pub scans: ScanCache,
    pub migrations: MigrationState,
}

impl SharedRelationCache {
    pub fn get_newest_cache(&self) -> Option<Rc<RelationCache>> {
        self.newest.borrow().1.upgrade()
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

pub(super) struct ConnectionSchema<'a> {
    pub handle: &'a Handle,
}

impl ConnectionSchema<'_> {
    /// Returns the lowercase names of the main database's relations for which SQLite may choose a plan
    /// by a literal's value: tables with a partial index, an expression index or sampled statistics,
    /// and every view if there is such a table.
    pub fn list_value_sensitive_relations(&self) -> Result<HashSet<String>, SqlError> {
        const INDEXED_SQL: &str = "SELECT lower(t.name) FROM main.sqlite_schema AS t, builtin.pragma_index_list(t.name) AS i \
             WHERE t.type = 'table' \
             AND (i.partial OR EXISTS (SELECT 1 FROM builtin.pragma_index_xinfo(i.name) WHERE cid = -2))";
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

impl SchemaSource for Handle {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.run_trusted(|connection| read_rows(connection, sql, parameters))
    }

    fn record_work(&self, cost: usize) -> Result<(), SqlError> {
        tenure_runtime::coroutine::record_work(cost)
    }

    fn get_environment(&self) -> &dyn Environment {
        &SystemEnvironment
    }

    fn has_temp_database(&self) -> bool {
        self.get_temp_version().is_some()
    }
}
