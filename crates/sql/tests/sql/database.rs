//! A minimal engine: the front end on an in-memory SQLite database.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use rusqlite::functions::FunctionFlags;
use rusqlite::types::{Value as StoredValue, ValueRef};
use rusqlite::{Connection, config::DbConfig};
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Format, Settings, TypeOid};
use tenure_sql::schema::{
    CatalogCache, Row, Schema, SchemaCache, SchemaSource, load_user_type, update_stored_catalog,
};
use tenure_sql::{
    Environment, FUNCTIONS, NoEnvironment, Optimizations, RowWriter, SystemCatalog, Translation,
    UserType, Value, classify_statement, decode_parameter, describe_violation,
    encode_function_error, load_catalog, map_error, split_statements, translate,
};

pub struct Database {
    pub connection: Rc<Connection>,
    /// The queries that translations have run.
    pub query_count: Cell<usize>,
    pub optimizations: Cell<Optimizations>,
}

#[derive(Debug, Default)]
pub struct QueryResult {
    pub columns: Vec<Column>,

    /// In text format, with `|` between values and `; ` between rows.
    pub rows: String,
}

thread_local! {
    /// The connection that is running a statement, and its catalog.
    static CURRENT_DATABASE: RefCell<(Weak<Connection>, CatalogCache)> = RefCell::default();
}

/// The time is 2024-05-06 07:08:09.5 UTC.
struct FixedEnvironment;

fn get_current_database() -> (Database, CatalogCache) {
    let (connection, cache) = CURRENT_DATABASE.with_borrow(Clone::clone);
    let database = Database {
        connection: connection.upgrade().unwrap(),
        query_count: Cell::new(0),
        optimizations: Cell::new(Optimizations::ALL),
    };
    (database, cache)
}

impl Environment for FixedEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        1_714_979_289_500_000
    }

    fn get_settings(&self) -> Settings {
        Settings::from_iter([(
            tenure_sql::settings::SESSION_AUTHORIZATION,
            &*self.get_database_name(),
        )])
    }

    fn get_catalog(&self) -> Result<Arc<dyn SystemCatalog>, SqlError> {
        let (database, cache) = get_current_database();
        if let Some(catalog) = cache.system_catalog.get() {
            return Ok(catalog.clone());
        }
        let catalog = load_catalog(&database)?;
        Ok(cache.system_catalog.get_or_init(|| catalog).clone())
    }

    fn get_user_type(&self, type_oid: TypeOid) -> Result<Arc<UserType>, SqlError> {
        let (database, cache) = get_current_database();
        load_user_type(&database, &cache, type_oid)
    }

    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        get_current_database().0.query_rows(sql, parameters)
    }

    fn query_has_row(&self, sql: &str, parameter: &Value<'_>) -> Result<bool, SqlError> {
        let sql = sql.replacen("?1", &parameter.to_sql_literal(), 1);
        Ok(!get_current_database().0.query_rows(&sql, &[])?.is_empty())
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(0x11);
    }
}

impl Database {
    pub fn new(script: &str) -> Self {
        let connection = Connection::open_in_memory().unwrap();
        for option in [
            DbConfig::SQLITE_DBCONFIG_DQS_DML,
            DbConfig::SQLITE_DBCONFIG_DQS_DDL,
            DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA,
        ] {
            connection.set_db_config(option, false).unwrap();
        }
        tenure_engine::register_dialect_functions(&connection).unwrap();
        tenure_engine::enable_key_queue(&connection);
        // With one session, every lock is granted and no locked row has changed.
        for (name, result) in [
            (tenure_sql::LOCK_ROWS_FUNCTION, Some(true)),
            (tenure_sql::START_CLAIM_FUNCTION, Some(false)),
            (tenure_sql::IS_RECHECKED_FUNCTION, Some(false)),
            (tenure_sql::RECHECK_VALUE_FUNCTION, None),
            (tenure_sql::ANALYZE_FUNCTION, None),
        ] {
            let flags = FunctionFlags::SQLITE_UTF8;
            (connection.create_scalar_function(name, -1, flags, move |_| Ok(result))).unwrap();
        }
        // These replace the engine's registrations, which read the real clock.
        for function in FUNCTIONS.iter() {
            let mut flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
            flags.set(
                FunctionFlags::SQLITE_DETERMINISTIC,
                function.is_deterministic,
            );
            let call = |context: &mut rusqlite::functions::Context<'_>| {
                let arguments: Vec<_> = (0..context.len())
                    .map(|index| convert_from_sqlite(context.get_raw(index)))
                    .collect();
                (function.call)(&arguments, &FixedEnvironment)
                    .map(convert_to_sqlite)
                    .map_err(|error| {
                        rusqlite::Error::UserFunctionError(encode_function_error(&error).into())
                    })
            };
            connection
                .create_scalar_function(function.name, function.argument_count, flags, call)
                .unwrap();
        }
        // Nothing here can check or run the body of a routine.
        for name in ["tenure_check_routine", "tenure_check_bindings"] {
            let flags = FunctionFlags::SQLITE_UTF8;
            (connection.create_scalar_function(name, 1, flags, |_| Ok(true))).unwrap();
        }
        tenure_engine::register_row_source(&connection, &(&FixedEnvironment as _)).unwrap();
        let database = Self {
            connection: connection.into(),
            query_count: Cell::new(0),
            optimizations: Cell::new(Optimizations::ALL),
        };
        database.run_script(script).unwrap();
        database
    }

    pub fn translate(
        &self,
        sql: &str,
        declared_types: &[TypeOid],
    ) -> Result<Translation, SqlError> {
        translate(
            sql,
            declared_types,
            Schema::new(self, &SchemaCache::default()),
        )
    }

    /// Runs each statement and returns the last one's result.
    pub fn run_script(&self, script: &str) -> Result<QueryResult, SqlError> {
        split_statements(script).try_fold(QueryResult::default(), |_, sql| {
            self.run_statement(sql, &[], &[])
                .map_err(|error| describe_violation(error, self, &NoEnvironment))
        })
    }

    /// Runs one statement with text parameters. Missing ones are NULL.
    pub fn run_statement(
        &self,
        sql: &str,
        declared_types: &[TypeOid],
        parameters: &[&str],
    ) -> Result<QueryResult, SqlError> {
        classify_statement(sql)?;
        let translation = self.translate(sql, declared_types)?;
        let syntax_check = format!("{}{sql}", tenure_sql::SYNTAX_CHECK_DIRECTIVE);
        if translation.is_definition
            && let Err(error) = self.translate(&syntax_check, &[])
        {
            panic!("the syntax check refuses {sql}: {error}");
        }
        if translation.statements.len() <= 1 {
            return self.run_translation(&translation, parameters);
        }
        self.connection.execute_batch("SAVEPOINT script").unwrap();
        let result = self.run_translation(&translation, parameters);
        let end = match result {
            Ok(_) => "RELEASE script",
            Err(_) => "ROLLBACK TO script; RELEASE script",
        };
        self.connection.execute_batch(end).unwrap();
        result
    }

    pub fn run_translation(
        &self,
        translation: &Translation,
        parameters: &[&str],
    ) -> Result<QueryResult, SqlError> {
        let mut result = QueryResult::default();
        for sql in &translation.statements {
            CURRENT_DATABASE.set((Rc::downgrade(&self.connection), CatalogCache::default()));
            if tenure_sql::is_catalog_update(sql) {
                self.connection
                    .execute_batch("PRAGMA writable_schema = ON")
                    .unwrap();
                update_stored_catalog(self)?;
                self.connection
                    .execute_batch("PRAGMA writable_schema = OFF")
                    .unwrap();
            } else if tenure_sql::is_schema_edit(sql) {
                let script =
                    format!("PRAGMA writable_schema = ON; {sql}; PRAGMA writable_schema = OFF");
                self.connection
                    .execute_batch(&script)
                    .map_err(convert_error)?;
            } else {
                result = self.run_translated(sql, translation, parameters)?;
            }
        }
        Ok(result)
    }

    fn run_translated(
        &self,
        sql: &str,
        translation: &Translation,
        parameters: &[&str],
    ) -> Result<QueryResult, SqlError> {
        let mut statement = self.connection.prepare(sql).map_err(convert_error)?;
        for (index, (text, type_oid)) in parameters
            .iter()
            .zip(&translation.parameter_types)
            .enumerate()
        {
            let value = decode_parameter(
                *type_oid,
                Format::Text,
                Some(text.as_bytes()),
                &NoEnvironment,
            )?;
            statement
                .raw_bind_parameter(index + 1, convert_to_sqlite(value))
                .map_err(convert_error)?;
        }
        let columns = translation.describe_columns(&Vec::from_iter(statement.column_names()));
        let mut rendered_rows = Vec::new();
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next().map_err(convert_error)? {
            let render = |(index, column)| {
                let bytes = encode_value(
                    &convert_from_sqlite(row.get_ref_unwrap(index)),
                    column,
                    Format::Text,
                )?;
                Ok(bytes.map_or("NULL".to_owned(), |bytes| String::from_utf8(bytes).unwrap()))
            };
            rendered_rows.push(
                columns
                    .iter()
                    .enumerate()
                    .map(render)
                    .collect::<Result<Vec<_>, SqlError>>()?
                    .join("|"),
            );
        }
        Ok(QueryResult {
            columns,

            rows: rendered_rows.join("; "),
        })
    }

    pub fn get_type_names(&self, types: impl IntoIterator<Item = TypeOid>) -> Vec<String> {
        types.into_iter().map(get_type_name).collect()
    }
}

impl SchemaSource for Database {
    fn get_optimizations(&self) -> Optimizations {
        self.optimizations.get()
    }

    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.query_count.update(|count| count + 1);
        let mut statement = self.connection.prepare_cached(sql).map_err(convert_error)?;
        let indexes = 0..statement.column_count();
        let rows = statement.query_map(rusqlite::params_from_iter(parameters), |row| {
            let read_value = |index| convert_from_sqlite(row.get_ref_unwrap(index)).into_owned();
            Ok(indexes.clone().map(read_value).collect())
        });
        rows.and_then(Iterator::collect).map_err(convert_error)
    }
}

pub fn get_type_name(type_oid: TypeOid) -> String {
    match tenure_sql::Type::from_oid(type_oid).unwrap() {
        tenure_sql::Type::Unknown => "?".to_owned(),
        tenure_sql::Type::Array(element) => format!("_{}", element.get_type().get_catalog_name()),
        data_type => data_type.get_catalog_name().to_owned(),
    }
}

/// Returns the bytes of `value` in a `DataRow`, after checking the message's framing.
pub fn encode_value(
    value: &Value<'_>,
    column: &Column,
    format: Format,
) -> Result<Option<Vec<u8>>, SqlError> {
    let mut message = Vec::new();
    let mut writer = RowWriter::begin(&mut message, 1);
    writer.write_value(value, column, format, &FixedEnvironment)?;
    writer.finish();
    let read_length =
        |offset: usize| i32::from_be_bytes(message[offset..offset + 4].try_into().unwrap());
    assert_eq!(
        (message[0], read_length(1) as usize, &message[5..7]),
        (b'D', message.len() - 1, &[0, 1][..])
    );
    let length = usize::try_from(read_length(7)).ok();
    assert_eq!(length.unwrap_or(0), message.len() - 11);
    Ok(length.map(|_| message[11..].to_vec()))
}

/// Compares `get_actual(input)` with the expected text of each case, and reports all mismatches.
#[track_caller]
pub fn check_cases(cases: &[(&str, &str)], get_actual: impl Fn(&str) -> String) {
    let failures: Vec<String> = cases
        .iter()
        .map(|(input, expected)| (input, expected, get_actual(input)))
        .filter(|(_, expected, actual)| actual != *expected)
        .map(|(input, expected, actual)| {
            format!("{input}\n  expected: {expected}\n  actual:   {actual}")
        })
        .collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

fn convert_error(error: rusqlite::Error) -> SqlError {
    match error {
        rusqlite::Error::SqliteFailure(code, message) => {
            map_error(code.extended_code.into(), &message.unwrap_or_default())
        }
        rusqlite::Error::SqlInputError { error, msg, .. } => {
            map_error(error.extended_code.into(), &msg)
        }
        other => panic!("unexpected error from rusqlite: {other:?}"),
    }
}

fn convert_from_sqlite(value: ValueRef<'_>) -> Value<'_> {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text)),
        ValueRef::Blob(blob) => Value::Blob(blob.into()),
    }
}

fn convert_to_sqlite(value: Value<'_>) -> StoredValue {
    match value {
        Value::Null => StoredValue::Null,
        Value::Integer(integer) => StoredValue::Integer(integer),
        Value::Real(real) => StoredValue::Real(real),
        Value::Text(text) => StoredValue::Text(text.into_owned()),
        Value::Blob(blob) => StoredValue::Blob(blob.into_owned()),
    }
}
