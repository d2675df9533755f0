//! One SQLite connection, confined to its main file and to the engine's limits.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::rc::Rc;
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags, StatementStatus, ffi};
use rustc_hash::FxHashMap;
use tenure_pages::File;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::{record_instructions, report_failure};
use tenure_runtime::limits::Limits;
use tenure_sql::map_error;
use tenure_sql::schema::{CatalogCache, update_stored_catalog};

use super::authorizer::{Authorizer, Decision, Effects, Origin, TableUse};
use super::functions::register_functions;
use super::functions::text::register_text_functions;
use super::key_hook::{KeyPointers, enable_key_queue};
use super::page_snapshots::PageSnapshots;
use super::pager_cache::PagerCache;
use super::routine_hook::RunnerSlot;
use super::row_hook::set_row_hook;
use super::statement::{ConflictAction, Statement, convert_string};
use super::trees::{TreeHook, register_lock_functions};
use super::vfs::{VFS_NAME, attach_main_file};
use crate::task::with_current_task;

const INSTRUCTIONS_PER_PROGRESS_CHECK: c_int = 32;
const MAX_LIKE_PATTERN_SIZE: usize = 4096;
/// One call can scan a large value once for each argument, and nothing interrupts it.
pub(super) const MAX_FUNCTION_ARGUMENT_COUNT: usize = 127;
const MAX_TRIGGER_DEPTH: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionState {
    None,
    Read,
    Write,
}

// SAFETY, for all of this file: the raw connection is open for as long as `connection` lives, and is
// used on one thread.
pub struct Handle {
    connection: Connection,
    /// SQLite has pointers to these, so they are dropped after `connection`.
    pub(super) authorizer: Rc<Authorizer>,
    /// Belongs to the schema that the connection's statements were translated for.
    pub catalog_cache: RefCell<CatalogCache>,
    /// Other connections use the same `catalog_cache`.
    pub has_shared_catalog: Cell<bool>,
    /// For main and temp: whether each table that a compiled plan inserts into has a serial or identity key.
    pub(super) serial_keys: RefCell<[FxHashMap<String, bool>; 2]>,
    pub temp_types: Rc<super::TempTypes>,
    tree_hook: Rc<TreeHook>,
    /// The `ON CONFLICT` action of the last client statement that failed.
    pub(super) conflict_action: Cell<ConflictAction>,
    pub(super) routine_runner: RunnerSlot,
    pub(super) key_pointers: Cell<KeyPointers>,
    pub(super) page_snapshots: PageSnapshots,
}

impl Handle {
    /// Opens a connection without reading `main_file`.
    pub fn open(main_file: Rc<dyn File>, limits: &Limits) -> Result<Rc<Self>, SqlError> {
        let connection = open_connection(main_file).map_err(convert_error)?;
        restrict_connection(&connection, limits).map_err(convert_error)?;
        let tree_hook = Rc::new(TreeHook::new(unsafe { connection.handle() }));
        // SAFETY: the handle owns both, each statement owns the handle, and none of them is `Send`.
        unsafe { register_lock_functions(&connection, &tree_hook) }.map_err(convert_error)?;
        register_functions(&connection, limits.max_value_size_bytes).map_err(convert_error)?;
        enable_key_queue(&connection);
        let handle = Self {
            tree_hook,
            connection,
            authorizer: Rc::default(),
            conflict_action: Cell::default(),
            routine_runner: Cell::new(None),
            key_pointers: Cell::default(),
            page_snapshots: PageSnapshots::default(),
            catalog_cache: RefCell::default(),
            serial_keys: RefCell::default(),
            has_shared_catalog: Cell::new(false),
            temp_types: Rc::default(),
        };
        let (raw, authorizer) = (
            handle.get_raw(),
            Rc::as_ptr(&handle.authorizer).cast_mut().cast(),
        );
        unsafe {
            ffi::sqlite3_set_authorizer(raw, Some(authorize_action), authorizer);
            ffi::sqlite3_progress_handler(
                raw,
                INSTRUCTIONS_PER_PROGRESS_CHECK,
                Some(handle_progress),
                ptr::null_mut(),
            );
            ffi::sqlite3_commit_hook(raw, Some(handle_commit), ptr::null_mut());
        }
        set_row_hook(&handle, true);
        handle.check_result(register_text_functions(raw))?;
        Ok(Rc::new(handle))
    }

    pub fn prepare_client_statement(
        self: &Rc<Self>,
        sql: &str,
        has_volatile_call: bool,
    ) -> Result<(Option<Statement>, Effects), SqlError> {
        self.authorizer.effects.take();
        self.authorizer.table_use.take();
        // With the hook, SQLite would compile `DELETE FROM t` to visit and rewrite every page.
        set_row_hook(self, false);
        let result = self.run_as(Origin::Client, || {
            Statement::prepare(self, sql, has_volatile_call)
        });
        set_row_hook(self, true);
        Ok((result?, self.authorizer.effects.take()))
    }

    /// Returns the tables of the client statement that was prepared last.
    pub fn take_table_use(&self) -> TableUse {
        self.authorizer.table_use.take()
    }

    /// Makes SQLite drop its copy of the schema and disconnect its virtual tables.
    pub fn reset_schema(&self) -> Result<(), SqlError> {
        self.execute_trusted("PRAGMA writable_schema = RESET")
    }

    /// Runs the engine's own SQL, which the authorizer does not restrict.
    pub fn run_trusted<T>(
        &self,
        function: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, SqlError> {
        self.run_as(Origin::Engine, || function(&self.connection))
            .map_err(convert_error)
    }

    /// Runs a query with a client's privileges, and returns whether it has a row.
    pub fn query_has_row(
        &self,
        sql: &str,
        parameter: impl rusqlite::ToSql,
    ) -> Result<bool, SqlError> {
        self.run_as(Origin::Client, || {
            self.connection.prepare_cached(sql)?.exists([parameter])
        })
        .map_err(convert_error)
    }

    pub fn execute_trusted(&self, sql: &str) -> Result<(), SqlError> {
        self.run_trusted(|connection| connection.execute_batch(sql))
    }

    /// Like [`Self::execute_trusted`], for one statement that is worth keeping prepared.
    pub fn execute_cached(&self, sql: &str) -> Result<(), SqlError> {
        self.run_trusted(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            // The instructions of earlier executions would add up to a progress check, which
            // would interrupt the `ROLLBACK` of a task that has failed.
            statement.reset_status(StatementStatus::VmStep);
            statement.raw_execute().map(drop)
        })
    }

    /// Runs the engine's own UPDATE of `sqlite_schema`. The caller must then make SQLite reload it.
    pub fn edit_schema(&self, sql: &str) -> Result<(), SqlError> {
        self.run_trusted(|connection| {
            let set_writable = |is_writable: bool| {
                connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, !is_writable)?;
                connection.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_writable)
            };
            let result =
                set_writable(true).and_then(|_| match tenure_sql::is_catalog_update(sql) {
                    true => Ok(update_stored_catalog(self)),
                    false => connection.execute_batch(sql).map(Ok),
                });
            set_writable(false).and(result)
        })?
    }

    fn run_as<T>(&self, origin: Origin, function: impl FnOnce() -> T) -> T {
        let previous_origin = self.authorizer.origin.replace(origin);
        let set_trusted = |is_trusted| {
            with_current_task(|task| task.usage.is_running_trusted_sql.replace(is_trusted))
        };
        let was_trusted = set_trusted(origin == Origin::Engine);
        let output = function();
        set_trusted(was_trusted == Some(true));
        self.authorizer.origin.set(previous_origin);
        output
    }

    pub fn take_conflict_action(&self) -> ConflictAction {
        self.conflict_action.take()
    }

    pub fn is_autocommit(&self) -> bool {
        self.connection.is_autocommit()
    }

    pub fn get_transaction_state(&self, schema: &CStr) -> TransactionState {
        match unsafe { ffi::sqlite3_txn_state(self.get_raw(), schema.as_ptr()) } {
            ffi::SQLITE_TXN_READ => TransactionState::Read,
            ffi::SQLITE_TXN_WRITE => TransactionState::Write,
            _ => TransactionState::None,
        }
    }

    pub fn get_last_insert_rowid(&self) -> i64 {
        self.connection.last_insert_rowid()
    }

    pub fn set_last_insert_rowid(&self, rowid: i64) {
        unsafe { ffi::sqlite3_set_last_insert_rowid(self.get_raw(), rowid) };
    }

    pub fn get_change_count(&self) -> u64 {
        self.connection.changes()
    }

    pub fn get_total_change_count(&self) -> u64 {
        self.connection.total_changes()
    }

    /// Returns a number that changes at each commit to the temp database, once that is open.
    pub fn get_temp_version(&self) -> Option<u32> {
        let mut version = 0_u32;
        let argument = (&raw mut version).cast();
        let code = unsafe {
            ffi::sqlite3_file_control(
                self.get_raw(),
                c"temp".as_ptr(),
                ffi::SQLITE_FCNTL_DATA_VERSION,
                argument,
            )
        };
        (code == ffi::SQLITE_OK).then_some(version)
    }

    pub fn release_memory(&self) {
        unsafe { ffi::sqlite3_db_release_memory(self.get_raw()) };
    }

    pub(super) fn get_tree_hook(&self) -> &TreeHook {
        &self.tree_hook
    }

    pub(super) fn get_raw(&self) -> *mut ffi::sqlite3 {
        unsafe { self.connection.handle() }
    }

    pub(super) fn check_result(&self, code: c_int) -> Result<(), SqlError> {
        if code == ffi::SQLITE_OK {
            Ok(())
        } else {
            Err(self.get_error())
        }
    }

    pub(super) fn is_out_of_memory(&self) -> bool {
        unsafe { ffi::sqlite3_errcode(self.get_raw()) == ffi::SQLITE_NOMEM }
    }

    pub(super) fn get_error(&self) -> SqlError {
        let error = get_last_error(&self.connection);
        if unsafe { ffi::sqlite3_errcode(self.get_raw()) } != ffi::SQLITE_TOOBIG {
            return error;
        }
        let limit = self
            .connection
            .limit(Limit::SQLITE_LIMIT_LENGTH)
            .unwrap_or_default();
        error.with_hint(format!(
            "A string, blob or row may have at most {limit} bytes."
        ))
    }
}

pub(super) fn open_connection(main_file: Rc<dyn File>) -> rusqlite::Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
        | OpenFlags::SQLITE_OPEN_NO_MUTEX
        | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE;
    let (result, cache) =
        PagerCache::capture_cache(|| Connection::open_with_flags_and_vfs("main", flags, VFS_NAME));
    let connection = result?;
    // A busy handler would sleep on the thread that the lock's holder needs.
    connection.busy_timeout(Duration::ZERO)?;
    attach_main_file(&connection, main_file, cache);
    Ok(connection)
}

fn restrict_connection(connection: &Connection, limits: &Limits) -> rusqlite::Result<()> {
    for (option, value) in [
        (DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true),
        (DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, true),
        // Otherwise SQLite compiles some statements again for each set of parameter values.
        (DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true),
        (DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false),
        (DbConfig::SQLITE_DBCONFIG_DQS_DML, false),
        (DbConfig::SQLITE_DBCONFIG_DQS_DDL, false),
        (DbConfig::SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, false),
    ] {
        connection.set_db_config(option, value)?;
    }
    for (limit, value) in [
        (Limit::SQLITE_LIMIT_LENGTH, limits.max_value_size_bytes),
        (
            Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH,
            MAX_LIKE_PATTERN_SIZE,
        ),
        (
            Limit::SQLITE_LIMIT_FUNCTION_ARG,
            MAX_FUNCTION_ARGUMENT_COUNT,
        ),
        (Limit::SQLITE_LIMIT_TRIGGER_DEPTH, MAX_TRIGGER_DEPTH),
        // VACUUM needs one.
        (Limit::SQLITE_LIMIT_ATTACHED, 1),
        (Limit::SQLITE_LIMIT_WORKER_THREADS, 0),
    ] {
        connection.set_limit(limit, value.try_into().unwrap_or(i32::MAX))?;
    }
    connection.execute_batch("PRAGMA temp_store = FILE")
}

fn get_last_error(connection: &Connection) -> SqlError {
    unsafe {
        let message = CStr::from_ptr(ffi::sqlite3_errmsg(connection.handle())).to_string_lossy();
        map_error(ffi::sqlite3_extended_errcode(connection.handle()), &message)
    }
}

pub(super) fn convert_error(error: rusqlite::Error) -> SqlError {
    match error.sqlite_error() {
        Some(failure) => map_error(failure.extended_code.get(), &error.to_string()),
        None => SqlError::new(SqlState::INTERNAL_ERROR, error.to_string()),
    }
}

unsafe extern "C" fn authorize_action(
    authorizer: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    schema: *const c_char,
    trigger_or_view: *const c_char,
) -> c_int {
    let decision = unsafe {
        let arguments = [convert_string(first), convert_string(second)];
        (*authorizer.cast::<Authorizer>()).authorize(
            action,
            arguments,
            convert_string(schema),
            convert_string(trigger_or_view),
        )
    };
    match decision.map_err(report_failure) {
        Ok(Decision::Allow) => ffi::SQLITE_OK,
        Ok(Decision::Ignore) => ffi::SQLITE_IGNORE,
        Err(()) => ffi::SQLITE_DENY,
    }
}

extern "C" fn handle_progress(_: *mut c_void) -> c_int {
    let result = record_instructions(INSTRUCTIONS_PER_PROGRESS_CHECK as usize);
    result.map_err(report_failure).is_err().into()
}

/// Turns the commit into a rollback if the task has failed or been interrupted, or if there is none.
extern "C" fn handle_commit(_: *mut c_void) -> c_int {
    let is_allowed = with_current_task(|task| task.begin_commit().map_err(report_failure).is_ok());
    (is_allowed != Some(true)).into()
}
