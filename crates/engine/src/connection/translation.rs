//! Translates on a background thread: long statements and changes beside a long view, because
//! translation cannot yield, and a candidate's many statements, so that its own thread can install pages meanwhile.
//!
//! The schema belongs to the connection's thread, so the statement's coroutine runs the queries on it.

use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_runtime::coroutine::{run_undivided, suspend_until};
use tenure_runtime::coroutine_stack::STACK_SIZE;
use tenure_runtime::memory::{MIN_RESERVED_SIZE, MemoryAccount, Reservation};
use tenure_sql::schema::{
    FormRecord, Migration, Row, ScanResult, Schema, SchemaCache, SchemaSource, StoredColumn,
};
use tenure_sql::{SearchPath, Translation, check_token_count, estimate_tree_size, translate};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::HotStatement;
use crate::task::with_current_task;

/// A shorter statement takes neither a time slice nor a deep stack.
const MIN_UNDIVIDED_SQL_SIZE: usize = 128;
const MIN_BACKGROUND_SQL_SIZE: usize = 16 << 10;
/// For the stored text of a view, which has its source too. A rename resolves it several times.
const MIN_BACKGROUND_VIEW_SIZE: usize = 64 << 10;
/// The copies of the text take at most about this much.
const TRANSLATION_BYTES_PER_BYTE: usize = 8;
/// For the whole process, since a drain starts hundreds of candidates.
const MAX_BATCH_THREAD_COUNT: usize = 4;

type Lookup = Box<dyn FnOnce(&dyn SchemaSource) + Send>;

struct RemoteSource {
    lookups: mpsc::Sender<Lookup>,
    has_temp_database: bool,
    is_import_mode: bool,
    cluster_version: ClusterVersion,
}

impl RemoteSource {
    fn run_lookup<T: Send + 'static>(
        &self,
        query: impl FnOnce(&dyn SchemaSource) -> Result<T, SqlError> + Send + 'static,
    ) -> Result<T, SqlError> {
        let (sender, rows) = oneshot::channel();
        let lookup = move |source: &dyn SchemaSource| drop(sender.send(query(source)));
        let _ = self.lookups.blocking_send(Box::new(lookup));
        rows.blocking_recv().map_err(create_thread_error)?
    }
}

impl SchemaSource for RemoteSource {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        let sql = sql.to_owned();
        let parameters = Vec::from_iter(parameters.iter().copied().map(str::to_owned));
        self.run_lookup(move |source| {
            source.query_rows(&sql, &Vec::from_iter(parameters.iter().map(String::as_str)))
        })
    }

    fn find_scan_result(&self, identity: &str) -> Result<Option<i64>, SqlError> {
        let identity = identity.to_owned();
        self.run_lookup(move |source| source.find_scan_result(&identity))
    }

    fn save_scan_result(&self, identity: &str, result: i64) -> Result<(), SqlError> {
        let identity = identity.to_owned();
        self.run_lookup(move |source| source.save_scan_result(&identity, result))
    }

    fn scan_table(&self, column: &StoredColumn, sql: &str) -> Result<Vec<Row>, SqlError> {
        let (column, sql) = (column.clone(), sql.to_owned());
        self.run_lookup(move |source| source.scan_table(&column, &sql))
    }

    fn finish_scan(&self, column: &StoredColumn, results: Vec<ScanResult>) -> Result<(), SqlError> {
        let column = column.clone();
        self.run_lookup(move |source| source.finish_scan(&column, results))
    }

    fn request_migration(&self, migration: Migration) -> Result<(), SqlError> {
        self.run_lookup(|source| source.request_migration(migration))
    }

    fn read_form_record(&self) -> Result<FormRecord, SqlError> {
        self.run_lookup(|source| source.read_form_record())
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Ends the translation of a statement that no longer waits for it.
    fn record_work(&self, _cost: usize) -> Result<(), SqlError> {
        match self.lookups.is_closed() {
            true => Err(create_thread_error("the statement has ended")),
            false => Ok(()),
        }
    }

    fn is_import_mode(&self) -> bool {
        self.is_import_mode
    }

    fn has_temp_database(&self) -> bool {
        self.has_temp_database
    }
}

/// Runs on a coroutine. The reservation covers the copies of a long statement's text.
pub(super) fn translate_statement(
    sql: &str,
    parameter_types: &[TypeOid],
    search_path: &SearchPath,
    source: &dyn SchemaSource,
    cache: &SchemaCache,
) -> Result<(Translation, Option<Reservation>), SqlError> {
    let is_long = sql.len() >= MIN_BACKGROUND_SQL_SIZE
        || Schema::new(source, cache).may_resolve_view(sql, MIN_BACKGROUND_VIEW_SIZE)?;
    let context = is_long.then(|| with_current_task(|task| task.context.clone()));
    let Some(context) = context.flatten() else {
        let translate_inline = || {
            translate(
                sql,
                parameter_types,
                Schema::new(source, cache).with_search_path(search_path),
            )
        };
        let translation = match sql.len() < MIN_UNDIVIDED_SQL_SIZE {
            true => translate_inline(),
            false => run_undivided(translate_inline),
        };
        return Ok((translation?, None));
    };
    let permit = suspend_until(context.translation_queue.clone().acquire_owned())?;
    let (sql, parameter_types) = (sql.to_owned(), parameter_types.to_vec());
    let (account, search_path) = (context.memory_account.clone(), search_path.clone());
    run_in_background(source, move |source| {
        let _permit = permit;
        let (reservation, cache) = (reserve_translation(&sql, &account)?, SchemaCache::default());
        let translation = translate(
            &sql,
            &parameter_types,
            Schema::new(source, &cache).with_search_path(&search_path),
        )?;
        Ok((translation, reservation))
    })?
}

/// Sends the translation of each of `statements` that is short and valid, from the last to the first, and
/// adds the relations that they use to `cache`. Runs on a coroutine.
pub(super) fn translate_batch(
    statements: Arc<[HotStatement]>,
    translations: mpsc::UnboundedSender<Option<Translation>>,
    source: &dyn SchemaSource,
    cache: &SchemaCache,
) -> Result<(), SqlError> {
    static THREADS: Semaphore = Semaphore::const_new(MAX_BATCH_THREAD_COUNT);
    let permit = suspend_until(THREADS.acquire())?;
    // Each query from the other thread would wait for this one.
    let batch_cache = SchemaCache::default();
    Schema::new(source, &batch_cache).read_all_objects()?;
    let batch_cache = run_in_background(source, move |source| {
        let (_permit, cache) = (permit, batch_cache);
        let translate_short = |statement: &HotStatement| {
            let sql = (str::from_utf8(&statement.sql).ok())
                .filter(|sql| sql.len() < MIN_BACKGROUND_SQL_SIZE)?;
            translate(sql, &statement.parameter_types, Schema::new(source, &cache)).ok()
        };
        let _ = (statements.iter().rev()).all(|it| translations.send(translate_short(it)).is_ok());
        cache
    })?;
    cache.add_relations(batch_cache);
    Ok(())
}

fn run_in_background<T: Send + 'static>(
    source: &dyn SchemaSource,
    job: impl FnOnce(&dyn SchemaSource) -> T + Send + 'static,
) -> Result<T, SqlError> {
    let (lookups, mut receiver) = mpsc::channel::<Lookup>(1);
    let remote_source = RemoteSource {
        lookups,
        has_temp_database: source.has_temp_database(),
        is_import_mode: source.is_import_mode(),
        cluster_version: source.get_cluster_version(),
    };
    // The deepest statement needs more stack than the threads of Tokio's blocking pool have.
    let (sender, result) = oneshot::channel();
    (std::thread::Builder::new().stack_size(STACK_SIZE))
        .spawn(move || drop(sender.send(job(&remote_source))))
        .map_err(create_thread_error)?;
    while let Some((lookup, returned_receiver)) =
        suspend_until(async move { Some((receiver.recv().await?, receiver)) })?
    {
        lookup(source);
        receiver = returned_receiver;
    }
    suspend_until(result)?.map_err(create_thread_error)
}

fn create_thread_error(error: impl std::fmt::Display) -> SqlError {
    let message = format!("the statement's translation failed: {error}");
    SqlError::new(SqlState::INTERNAL_ERROR, message)
}

/// Accounts for the memory that translating `sql` takes, which SQLite does not allocate.
fn reserve_translation(
    sql: &str,
    account: &Arc<MemoryAccount>,
) -> Result<Option<Reservation>, SqlError> {
    if sql.len() < MIN_RESERVED_SIZE {
        return Ok(None);
    }
    check_token_count(sql)?;
    let size = estimate_tree_size(sql) + sql.len() * TRANSLATION_BYTES_PER_BYTE;
    Reservation::try_new(account, size).map(Some)
}
