//! Reads and replaces the definitions of a local SQLite file.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

use anyhow::Context;
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::functions::FunctionFlags;
use tenure_sql_portable::{list_called_functions, list_collation_names};

/// A row of `sqlite_schema` that has a definition.
#[derive(Clone)]
pub struct SchemaObject {
    pub rowid: i64,
    pub kind: String,
    pub name: String,
    pub table_name: String,
    pub sql: String,
}

impl fmt::Display for SchemaObject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}", self.kind, self.name)
    }
}

pub fn list_objects(connection: &Connection) -> rusqlite::Result<Vec<SchemaObject>> {
    let sql = "SELECT rowid, lower(type), name, tbl_name, sql FROM sqlite_schema WHERE sql IS NOT NULL ORDER BY rowid";
    let read_object = |row: &rusqlite::Row<'_>| {
        let (rowid, kind, name, table_name, sql) = row.try_into()?;
        Ok(SchemaObject {
            rowid,
            kind,
            name,
            table_name,
            sql,
        })
    };
    connection
        .prepare(sql)?
        .query_map([], read_object)?
        .collect()
}

/// Opens a temporary file, which a failure discards.
pub fn open_for_edits(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    tenure_engine::register_dialect_functions(&connection)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    connection.execute_batch(
        "PRAGMA trusted_schema = OFF; PRAGMA foreign_keys = OFF; \
         PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF",
    )?;
    Ok(connection)
}

/// Lets `VACUUM` create a table whose definition names a collation or function of another application.
/// It copies such rows without a comparison or a call, unless an index has the collation.
pub fn declare_unknown_names(connection: &Connection) -> rusqlite::Result<()> {
    let list_names = |sql| -> rusqlite::Result<BTreeSet<String>> {
        connection
            .prepare(sql)?
            .query_map([], |row| row.get(0))?
            .collect()
    };
    let functions = list_names("SELECT lower(name) FROM pragma_function_list")?;
    let mut called_names = BTreeSet::new();
    for table in list_objects(connection)?
        .iter()
        .filter(|it| it.kind == "table")
    {
        called_names.extend(list_called_functions(&table.sql));
        for name in list_collation_names(&table.sql) {
            let sql = "SELECT 1 FROM sqlite_schema i, pragma_index_xinfo(i.name) k WHERE k.key AND k.coll = ?1 COLLATE NOCASE";
            if connection
                .prepare(&format!("SELECT '' < '' COLLATE {}", quote_name(&name)))
                .is_err()
                && !connection.prepare(sql)?.exists([&name])?
            {
                connection.create_collation(&*name, str::cmp)?;
            }
        }
    }
    // A longer name is that of a type or a constraint.
    for name in called_names
        .difference(&functions)
        .filter(|it| it.len() <= 255)
    {
        let message = format!("no such function: {name}");
        let flags = FunctionFlags::default()
            | FunctionFlags::SQLITE_DETERMINISTIC
            | FunctionFlags::SQLITE_INNOCUOUS;
        connection.create_scalar_function(&**name, -1, flags, move |_| {
            Err::<bool, _>(rusqlite::Error::UserFunctionError(message.clone().into()))
        })?;
    }
    Ok(())
}

/// Stores the text of each of `objects`, and rebuilds the indexes whose keys that may change.
pub fn replace_definitions(
    connection: &Connection,
    objects: &[SchemaObject],
) -> anyhow::Result<()> {
    let old_collations = list_index_collations(connection)?;
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    for object in objects {
        connection.execute(
            "UPDATE sqlite_schema SET sql = ?2 WHERE rowid = ?1",
            (object.rowid, &object.sql),
        )?;
    }
    connection.execute_batch("PRAGMA writable_schema = RESET")?;
    let new_collations = list_index_collations(connection)?;
    let mut names = BTreeSet::from_iter(
        new_collations
            .difference(&old_collations)
            .map(|(name, _)| name.clone()),
    );
    for object in objects {
        if object.kind == "table" && names.remove(&object.name) {
            sort_table(connection, &object.name)
                .with_context(|| format!("cannot sort {object}"))?;
        }
        // The values of a changed table's virtual columns may differ.
        let sql = "SELECT name FROM pragma_index_list(?1) \
                   WHERE name = ?2 OR EXISTS (SELECT 1 FROM pragma_table_xinfo(?2) WHERE hidden = 2)";
        for name in connection
            .prepare_cached(sql)?
            .query_map([&object.table_name, &object.name], |row| row.get(0))?
        {
            names.insert(name?);
        }
    }
    for name in names {
        let sql = format!("REINDEX main.{}", quote_name(&name));
        connection
            .execute_batch(&sql)
            .with_context(|| format!("cannot rebuild index {name:?}"))?;
    }
    Ok(())
}

/// `REINDEX` skips the primary key of a `WITHOUT ROWID` table, so this inserts the rows again. Neither the
/// scan nor a `DELETE` without a condition compares keys.
fn sort_table(connection: &Connection, table_name: &str) -> rusqlite::Result<()> {
    let sql = "SELECT name FROM pragma_table_info(?1)";
    // With a unary plus, the copy's columns have no affinity.
    let read_operand =
        |row: &rusqlite::Row<'_>| Ok(format!("+{}", quote_name(&row.get::<_, String>(0)?)));
    let operands: Vec<_> = connection
        .prepare(sql)?
        .query_map([table_name], read_operand)?
        .collect::<Result<_, _>>()?;
    let (operands, table) = (operands.join(", "), quote_name(table_name));
    connection.execute_batch(&format!(
        "CREATE TEMP TABLE unsorted AS SELECT {operands} FROM main.{table} NOT INDEXED; \
         DELETE FROM main.{table}; PRAGMA ignore_check_constraints = ON; \
         INSERT OR ABORT INTO main.{table} SELECT * FROM temp.unsorted; \
         PRAGMA ignore_check_constraints = OFF; DROP TABLE temp.unsorted"
    ))
}

/// A `WITHOUT ROWID` table counts as an index.
fn list_index_collations(connection: &Connection) -> rusqlite::Result<BTreeSet<(String, String)>> {
    let sql = "SELECT i.name, group_concat(k.coll) FROM sqlite_schema i, pragma_index_xinfo(i.name) k \
               WHERE i.type = 'index' OR i.type = 'table' AND k.key GROUP BY i.name";
    connection
        .prepare(sql)?
        .query_map([], |row| row.try_into())?
        .collect()
}

pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
