//! Reads and writes `sqlite_sequence`. Everything here runs on a coroutine.

use std::borrow::Cow;
use std::collections::BTreeSet;

use rusqlite::{Connection, OptionalExtension, Row};
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::run_undivided;
use tenure_sql::schema::{Namespace, defines_serial_key};
use tenure_sql::sequence_calls::{
    COUNTER_DEFINITION_PREFIX, iter_counter_names, render_uncalled_count,
};

use super::Handle;
use crate::sequences::{StoredTable, StoredTables, Values};

impl Handle {
    /// Returns the tables that may have a sequence.
    pub fn read_sequence_tables(&self, namespace: Namespace) -> Result<StoredTables, SqlError> {
        // A query would create the temp database.
        if namespace == Namespace::Temp && self.get_temp_version().is_none() {
            return Ok(StoredTables::new());
        }
        self.run_trusted(|connection| read_sequence_tables(connection, namespace))
    }

    /// Lets [`Self::has_serial_key`] answer for `table`, until [`Self::forget_serial_keys`].
    pub fn load_serial_key(&self, namespace: Namespace, table: &str) -> Result<(), SqlError> {
        if self.serial_keys.borrow()[namespace as usize].contains_key(table) {
            return Ok(());
        }
        let sql = format!(
            "SELECT sql FROM {}.sqlite_schema WHERE type = 'table' AND name = ?1",
            namespace.get_sqlite_name()
        );
        let definition = self.run_trusted(|connection| {
            let read_definition = |row: &Row<'_>| read_text(row, 0).map(Cow::into_owned);
            connection
                .prepare_cached(&sql)?
                .query_row([table], read_definition)
                .optional()
        })?;
        let is_serial = definition.is_some_and(|it| run_undivided(|| defines_serial_key(&it)));
        self.serial_keys.borrow_mut()[namespace as usize].insert(table.to_owned(), is_serial);
        Ok(())
    }

    /// Returns whether `table` takes its rowids from a sequence with PostgreSQL's rules, and not SQLite's.
    pub(super) fn has_serial_key(&self, namespace: Namespace, table: &str) -> bool {
        self.serial_keys.borrow()[namespace as usize].get(table) == Some(&true)
    }

    pub fn forget_serial_keys(&self) {
        self.serial_keys.take();
    }

    /// Writes only the rows that differ. A missing row counts as 0.
    pub fn write_sequence_values(
        &self,
        namespace: Namespace,
        values: &Values,
    ) -> Result<(), SqlError> {
        if values.is_empty() {
            return Ok(());
        }
        let schema = namespace.get_sqlite_name();
        self.run_trusted(|connection| {
            let (mut rows, mut stored_names) = (Vec::new(), BTreeSet::new());
            scan_sequence_rows(connection, schema, |rowid, name, stored_value, is_called| {
                if let Some((name, value)) = values.get_key_value(name)
                    && stored_names.insert(name)
                    && (value.value != stored_value || value.is_called == Some(!is_called))
                {
                    rows.push((Some(rowid), name, value.value, value.is_called));
                }
            })?;
            let missing_values = values
                .iter()
                .filter(|(name, value)| value.value != 0 && !stored_names.contains(name));
            rows.extend(missing_values.map(|(name, value)| (None, name, value.value, value.is_called)));
            let sql = format!(
                "REPLACE INTO {schema}.sqlite_sequence (rowid, name, seq) VALUES (?1, ?2, iif(NOT ?4, {}, ?3))", render_uncalled_count("?3")
            );
            rows.into_iter()
                .try_for_each(|row| connection.prepare_cached(&sql)?.execute(row).map(drop))
        })
    }
}

pub(super) fn read_sequence_tables(
    connection: &Connection,
    namespace: Namespace,
) -> rusqlite::Result<StoredTables> {
    let schema = namespace.get_sqlite_name();
    if !connection.table_exists(Some(schema), "sqlite_sequence")? {
        return Ok(StoredTables::new());
    }
    let sql = format!(
        "SELECT name, sql, rootpage FROM {schema}.sqlite_schema WHERE type = 'table' AND rootpage AND instr(lower(sql), 'autoincrement')"
    );
    let read_table = |row: &Row<'_>| {
        let table = StoredTable {
            sql: read_text(row, 1)?.into_owned(),
            root_page: row.get(2)?,
            ..StoredTable::default()
        };
        Ok((read_text(row, 0)?.into_owned(), table))
    };
    let mut tables: StoredTables =
        (connection.prepare_cached(&sql)?.query_map([], read_table)?).collect::<Result<_, _>>()?;
    let sql = format!("SELECT sql FROM {schema}.sqlite_schema WHERE instr(sql, ?1)");
    for definition in connection
        .prepare_cached(&sql)?
        .query_map([COUNTER_DEFINITION_PREFIX], |row| {
            read_text(row, 0).map(Cow::into_owned)
        })?
    {
        tables.extend(
            iter_counter_names(&definition?).map(|name| (name.to_owned(), StoredTable::default())),
        );
    }
    scan_sequence_rows(connection, schema, |rowid, name, value, _| {
        if let Some(table) = tables
            .get_mut(name)
            .filter(|it| it.sequence_rowid.is_none())
        {
            (table.sequence_rowid, table.value) = (Some(rowid), value);
        }
    })?;
    Ok(tables)
}

fn read_text<'a>(row: &'a Row<'_>, index: usize) -> rusqlite::Result<Cow<'a, str>> {
    Ok(String::from_utf8_lossy(row.get_ref(index)?.as_bytes()?))
}

/// Passes each row's rowid, name, value and `is_called` to `visit`. SQLite uses the first row with a table's name.
fn scan_sequence_rows(
    connection: &Connection,
    schema: &str,
    mut visit: impl FnMut(i64, &str, i64, bool),
) -> rusqlite::Result<()> {
    let sql = format!(
        "SELECT name, rowid, ifnull(CAST(seq AS INTEGER), 0), typeof(seq) = 'integer' FROM {schema}.sqlite_sequence WHERE typeof(name) = 'text'"
    );
    let mut statement = connection.prepare_cached(&sql)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        visit(row.get(1)?, &read_text(row, 0)?, row.get(2)?, row.get(3)?);
    }
    Ok(())
}
