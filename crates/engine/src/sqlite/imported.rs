//! Applies the engine's restrictions to the definitions of an imported file.
//!
//! SQLite compiles a stored definition without the authorizer, and none of them has been translated.

use rusqlite::limits::Limit;
use rusqlite::{Connection, ffi};
use tenure_protocol::SqlError;
use tenure_runtime::limits::Limits;
use tenure_sql::Type;
use tenure_sql::schema::{Row, Schema, SchemaCache, SchemaSource};
use tenure_sql_portable::{FileTypes, apply_call_limits, find_module_name, list_called_functions};

use super::authorizer::Authorizer;
use super::handle::{MAX_FUNCTION_ARGUMENT_COUNT, convert_error};
use super::read_rows;

/// Returns the text to store for the definition `sql`, or the error that creating it would give.
pub fn confine_definition(sql: &str, is_export: bool) -> Result<String, SqlError> {
    let authorize = |action, name: &str| {
        Authorizer::default()
            .authorize(action, [None, Some(name)], None, None)
            .map(drop)
    };
    if let Some(module) = find_module_name(sql) {
        return authorize(ffi::SQLITE_CREATE_VTABLE, &module).map(|()| sql.to_owned());
    }
    // The authorizer sees the calls of a view or trigger in each statement that uses it.
    let is_exempt =
        is_export && (sql.starts_with("CREATE VIEW ") || sql.starts_with("CREATE TRIGGER "));
    (list_called_functions(sql).iter().filter(|_| !is_exempt))
        .try_for_each(|name| authorize(ffi::SQLITE_FUNCTION, name))?;
    apply_call_limits(sql, MAX_FUNCTION_ARGUMENT_COUNT)
}

/// Parses the schema of `connection` again under the limits that the engine parses it with.
pub fn load_schema_with_limits(connection: &Connection) -> rusqlite::Result<()> {
    // A read-only connection parses no trigger, so they are parsed in a copy whose tables share one page.
    let copy = Connection::open_in_memory()?;
    copy.execute_batch(
        "CREATE TABLE t (a); PRAGMA writable_schema = ON; DELETE FROM sqlite_schema",
    )?;
    let sql = "SELECT type, name, tbl_name, iif(rootpage, 2, 0), sql FROM sqlite_schema WHERE lower(type) <> 'index' ORDER BY rowid";
    for row in connection.prepare(sql)?.query_map([], |row| {
        <(String, String, String, u8, String)>::try_from(row)
    })? {
        copy.execute("INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)", row?)?;
    }
    [connection, &copy]
        .into_iter()
        .try_for_each(reload_with_limits)
}

fn reload_with_limits(connection: &Connection) -> rusqlite::Result<()> {
    let max_size = Limits::default().max_value_size_bytes as i32;
    connection.set_limit(
        Limit::SQLITE_LIMIT_FUNCTION_ARG,
        MAX_FUNCTION_ARGUMENT_COUNT as i32,
    )?;
    let previous_size = connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, max_size)?;
    connection
        .execute_batch("PRAGMA writable_schema = RESET; SELECT 1 FROM sqlite_schema WHERE 0")?;
    connection
        .set_limit(Limit::SQLITE_LIMIT_LENGTH, previous_size)
        .map(drop)
}

/// A file whose values an import has converted to their stored form.
struct ConvertedFile<'a>(&'a Connection);

impl SchemaSource for ConvertedFile<'_> {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        read_rows(self.0, sql, parameters).map_err(convert_error)
    }

    fn find_scan_result(&self, _: &str) -> Result<Option<i64>, SqlError> {
        Ok(Some(0))
    }

    fn has_temp_database(&self) -> bool {
        false
    }
}

/// Returns true only if no default or trigger of `connection` can write another form than the stored one.
pub fn keeps_stored_forms(connection: &Connection) -> bool {
    let result =
        Schema::new(&ConvertedFile(connection), &SchemaCache::default()).may_store_other_forms();
    matches!(result, Ok(false))
}

/// Loads the types of `connection` that a value of `data_type` needs.
pub fn load_file_types(connection: &Connection, data_type: Type) -> Result<FileTypes, SqlError> {
    FileTypes::load(
        Schema::new(&ConvertedFile(connection), &SchemaCache::default()),
        data_type,
    )
}
