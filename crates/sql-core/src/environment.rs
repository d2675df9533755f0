//! What functions and codecs need from the engine that runs them.

use std::sync::Arc;
use std::time::Duration;

use jiff::tz::TimeZone;
use tenure_protocol::messages::activity::SessionActivity;
use tenure_protocol::statement::{IntervalStyle, Settings, TypeOid};
use tenure_protocol::{SessionIsolation, SqlError, SqlState};

use crate::functions::ExportedAddresses;
use crate::routines::{MemoryReservation, RoutineRunner};
use crate::types::{Type, UserType};
use crate::value::{Row, Value};

/// Applies where the engine sets no limit.
const MAX_VALUE_SIZE: usize = 64 << 20;

/// The sources of nondeterminism, which a restarted statement repeats, and the limits on time and memory.
pub trait Environment {
    /// Returns when the current statement started.
    fn get_unix_time_micros(&self) -> i64;

    /// Returns the Unix time at which the current transaction started.
    fn get_transaction_time_micros(&self) -> i64 {
        self.get_unix_time_micros()
    }

    fn get_time_zone(&self) -> TimeZone {
        TimeZone::UTC
    }

    fn get_interval_style(&self) -> IntervalStyle {
        IntervalStyle::default()
    }

    fn get_database_name(&self) -> String {
        String::new()
    }

    /// Such a login has the privileges of `PUBLIC`, and may read every table.
    fn is_login_read_only(&self) -> bool {
        false
    }

    /// Notes that the statement has called `current_setting` or read `pg_settings`.
    fn record_setting_read(&self) {}

    /// Returns the last count that the writer has given from the counter `table`, if it has used that counter.
    fn find_sequence_count(&self, _is_temp: bool, _table: &str) -> Option<i64> {
        None
    }

    /// Calls `action` with the addresses of the client's running statement.
    fn use_exported_addresses(
        &self,
        action: &mut dyn FnMut(&mut ExportedAddresses) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        action(&mut ExportedAddresses::default())
    }

    fn get_process_id(&self) -> i32 {
        0
    }

    /// Returns the process ids of the sessions for whose locks the one with `process_id` waits.
    fn list_blocking_processes(&self, _process_id: i64) -> Vec<i32> {
        Vec::new()
    }

    /// Unlike the statement's time, it advances.
    fn read_clock_micros(&self) -> i64 {
        self.get_unix_time_micros()
    }

    fn list_locks(&self) -> Vec<LockStatus> {
        Vec::new()
    }

    /// Returns the column `name` of `pg_stat_all_tables` for the stored table `table`, or that of `pg_stat_all_indexes` for
    /// its `index`, which is empty for a rowid. A time is in Unix microseconds. `reltuples` and `page_count` are names too.
    fn find_relation_statistic(
        &self,
        _table: &str,
        _index: Option<&str>,
        _name: &str,
    ) -> Option<i64> {
        None
    }

    /// Returns the rows of `tenure_statements()`, or else that of `tenure_database_counters()`.
    fn list_counters(&self, _lists_statements: bool) -> Vec<crate::value::Row> {
        Vec::new()
    }

    fn reset_counters(&self, _resets_statements: bool) -> Result<(), SqlError> {
        Ok(())
    }

    fn list_sessions(&self) -> Result<Vec<SessionActivity>, SqlError> {
        Ok(Vec::new())
    }

    /// Returns false if no session of the database has `process_id`.
    fn signal_session(&self, _process_id: i32, _signal: SessionSignal) -> Result<bool, SqlError> {
        Ok(false)
    }

    fn get_isolation(&self) -> SessionIsolation {
        SessionIsolation::default()
    }

    /// Returns the settings of the current statement.
    fn get_settings(&self) -> Settings {
        Settings::default()
    }

    /// Returns the catalog of the schema that the current statement sees.
    fn get_catalog(&self) -> Result<Arc<dyn SystemCatalog>, SqlError> {
        Err(create_no_database_error())
    }

    /// Returns a type of the schema that the current statement sees.
    fn get_user_type(&self, _type_oid: TypeOid) -> Result<Arc<UserType>, SqlError> {
        Err(create_no_database_error())
    }

    /// Runs a read-only query in SQLite's dialect, on the current statement's connection.
    fn query_rows(&self, _sql: &str, _parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        Err(create_no_database_error())
    }

    /// Like [`Self::query_rows`] with a client's privileges, for a query that reads no table.
    fn query_has_row(&self, _sql: &str, _parameter: &Value<'_>) -> Result<bool, SqlError> {
        Err(create_no_database_error())
    }

    /// Returns whether a temp object of another session uses the type `type_oid`.
    fn is_type_used_by_other_session(&self, _type_oid: TypeOid) -> bool {
        false
    }

    /// Calls `action` once, unless the current statement cannot run routines.
    fn use_routine_runner(
        &self,
        _action: &mut dyn FnMut(&mut dyn RoutineRunner),
    ) -> Result<(), SqlError> {
        Err(SqlError::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "a stored function cannot run in this context",
        ))
    }

    /// Counts `size` bytes against the database's memory until the result is dropped.
    fn reserve_memory(&self, _size: usize) -> Result<MemoryReservation, SqlError> {
        Ok(Box::new(()))
    }

    /// Returns what the running statement has allocated, less what it has freed, or 0 if that is unknown.
    fn get_heap_growth(&self) -> isize {
        0
    }

    /// Lets other work run for `duration`, and fails if the statement is interrupted.
    fn sleep(&self, _duration: Duration) -> Result<(), SqlError> {
        Ok(())
    }

    fn fill_random(&self, bytes: &mut [u8]);

    /// Lets other work run, and fails if the statement is interrupted. A `cost` of 1 is about that of
    /// scanning one byte.
    fn record_work(&self, _cost: usize) -> Result<(), SqlError> {
        Ok(())
    }

    /// Fails if a value of `size` bytes would be too large, or memory has no room for it.
    fn check_value_size(&self, size: usize) -> Result<(), SqlError> {
        check_size_limit(size, MAX_VALUE_SIZE)
    }
}

pub const SESSION_AUTHORIZATION: &str = "session_authorization";

impl dyn Environment + '_ {
    /// A database's one user has the database's name, unless the client has logged in with another.
    pub fn get_user_name(&self) -> String {
        self.get_settings()
            .get(SESSION_AUTHORIZATION)
            .map_or_else(|| self.get_database_name(), str::to_owned)
    }
}

/// What codecs, functions and row sources read from the result of `tenure_sql::load_catalog`.
pub trait SystemCatalog: Send + Sync {
    /// Returns the OID that `name` denotes as a value of the `reg*` type `data_type`.
    fn resolve_name(
        &self,
        data_type: Type,
        name: &str,
        environment: &dyn Environment,
    ) -> Result<u32, SqlError>;

    /// The inverse of [`Self::resolve_name`]. Returns `None` if no object has `oid`.
    fn format_name(
        &self,
        data_type: Type,
        oid: u32,
        environment: &dyn Environment,
    ) -> Result<Option<String>, SqlError>;

    fn call_function(
        &self,
        name: &str,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<Value<'static>, SqlError>;

    /// Returns the indexes of a table's rows. With `key`, it may omit those with another value in that column.
    fn find_rows(
        &self,
        table_index: usize,
        key: Option<(usize, &Value<'_>)>,
        environment: &dyn Environment,
    ) -> Result<Vec<u32>, SqlError>;

    fn read_value(
        &self,
        table_index: usize,
        row_index: u32,
        column_index: usize,
        environment: &dyn Environment,
    ) -> Value<'_>;
}

fn create_no_database_error() -> SqlError {
    SqlError::new(
        SqlState::FEATURE_NOT_SUPPORTED,
        "the catalog cannot be read in this context",
    )
}

pub(crate) fn check_size_limit(size: usize, limit: usize) -> Result<(), SqlError> {
    if size <= limit {
        return Ok(());
    }
    let message = format!("a value exceeds the limit of {limit} bytes");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// For code whose result an index may store, and that therefore must not see a session.
pub struct NoEnvironment;

impl Environment for NoEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        // Out of range, so that text such as `now` is refused.
        i64::MAX / 2
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(0);
    }
}

#[derive(Clone, Copy)]
pub enum SessionSignal {
    Cancel,
    Terminate,
}

/// A row of `pg_locks`.
pub struct LockStatus {
    pub process_id: i32,
    pub object: LockObject,
    pub mode: &'static str,
    pub is_granted: bool,
}

pub enum LockObject {
    Table {
        root_page: u32,
    },
    Advisory {
        number: i64,
        is_pair: bool,
    },
    /// The end of another session's transaction.
    Transaction,
}
