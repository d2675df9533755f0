//! Writes the entries of a new index in short commits, to pages that only this writer knows to be in use.
//!
//! The tree first gets the sorted entries of one snapshot. Each later round moves it to a newer snapshot: it
//! deletes the old entries of all rows that changed between the two, and then inserts their new ones. So a
//! duplicate key is always one that a committed state has.

use std::cell::Cell;
use std::ffi::CStr;
use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::messages::compute_control::{IndexPhase, IndexProgress};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::coroutine::record_work;
use tenure_runtime::memory::free_memory;
use tenure_transaction::{LockRequest, TreeId};

use super::entries::{EntryBatch, read_concurrently};
use super::sorter::{SortedEntries, Sorter};
use super::target::{IndexDefinition, find_schema_row};
use crate::connection::Connection;
use crate::locks::WriteGuard;
use crate::row_state::row_tracker::{ChangedRows, RowTracker};
use crate::sqlite::{EntryOperation, IndexQuery, IndexTree, PreparedIndexChange, Statement};
use crate::statement::nested::serve_query_calls;
use crate::statement::scope::RequestContext;
use crate::task::run_coroutine;

/// Each may split a leaf of its own.
const MAX_ROWS_PER_COMMIT: usize = 128;
/// The last round, which excludes other writers, follows one during which at most this many rows changed.
const MAX_FINAL_ROW_COUNT: usize = 256;
/// Beyond this many changed rows and a quarter of the entries, sorting again is faster than a round.
const MIN_REBUILD_ROW_COUNT: usize = 1 << 20;
/// In the unit of [`record_work`].
const APPEND_COST: usize = 256;
const CHANGE_COST: usize = 8192;

pub enum BuildError {
    Failed(SqlError),
    /// The table has changed in a way that the build cannot follow.
    Outdated,
}

impl From<SqlError> for BuildError {
    fn from(error: SqlError) -> Self {
        Self::Failed(error)
    }
}

/// A connection that stays at one snapshot.
struct TableReader {
    connection: Box<Connection>,
    /// [`IndexQuery::RowEntry`], and the schema for which it was compiled.
    lookup: Option<(Statement, Lsn)>,
}

struct BuiltIndex {
    tree: IndexTree,
    tracker: Rc<RowTracker>,
    reserved_trunk: Option<Rc<PageNumber>>,
    is_taken: Cell<bool>,
}

pub struct IndexBuild<'a> {
    context: &'a RequestContext<'a>,
    definition: &'a IndexDefinition,
    index: BuiltIndex,
    /// Between rounds, it is at the snapshot whose entries the tree has.
    reader: TableReader,
    writer: Box<Connection>,
    write_guard: Option<WriteGuard>,
    /// It doubles after a round that fails to gain on the table's writers, which slows them down.
    commits_per_turn: usize,
    commit_count: usize,
    last_commit_lsn: Lsn,
    loaded_entry_count: usize,
}

impl<'a> IndexBuild<'a> {
    pub async fn start(
        context: &'a RequestContext<'a>,
        definition: &'a IndexDefinition,
    ) -> Result<Self, BuildError> {
        let (shared, task) = (context.shared, &context.task);
        let mut writer = shared.pool.open_connection()?;
        writer.view.open_snapshot();
        let create_tree = |it: &Connection| {
            let tree = it.handle.create_index_tree(&definition.statement)?;
            it.handle.read_free_list().map(|()| tree)
        };
        let tree = compile_for_table(context, &mut writer, definition, create_tree).await?;
        writer.release_snapshot()?;
        let max_size = shared.config.limits.spill_threshold_bytes;
        let tracker = RowTracker::new(
            definition.table.tree,
            definition.has_rowids,
            tree.fields,
            max_size,
        );
        let mut build = Self {
            context,
            definition,
            index: BuiltIndex {
                tree,
                tracker: Rc::new(tracker),
                reserved_trunk: None,
                is_taken: Cell::new(false),
            },
            reader: TableReader {
                connection: shared.pool.open_connection()?,
                lookup: None,
            },
            writer,
            write_guard: None,
            commits_per_turn: 1,
            commit_count: 0,
            last_commit_lsn: Lsn::ZERO,
            loaded_entry_count: 0,
        };
        build.acquire_write_lock().await?;
        task.context
            .row_trackers
            .register_tracker(&build.index.tracker);
        let create_root = |index: &mut BuiltIndex| {
            let trunk = index.tree.add_first_trunk()?;
            index.reserved_trunk = Some(shared.store.index_pages.reserve_trunk(trunk));
            index.tree.apply_operation(EntryOperation::Append, [])
        };
        build.commit_change(create_root).await?;
        build.advance_reader().await?;
        Ok(build)
    }

    pub async fn load_entries(&mut self) -> Result<(), BuildError> {
        let task = &self.context.task;
        self.report_progress(IndexPhase::Sorting, 0);
        let mut entries = run_coroutine(task, || self.sort_entries()).await?;
        while let Some(batch) = run_coroutine(task, || entries.read_batch()).await? {
            if batch.count_entries() == 0 {
                return Ok(());
            }
            self.commit_entries(EntryOperation::Append, &batch).await?;
            self.loaded_entry_count += batch.count_entries();
            self.report_progress(IndexPhase::Loading, 0);
        }
        Err(self.create_violation_error().await)
    }

    /// Runs on a coroutine.
    fn sort_entries(&mut self) -> Result<SortedEntries, SqlError> {
        let (handle, order) = (
            &self.reader.connection.handle,
            self.index.tree.describe_order()?,
        );
        let mut query =
            handle.prepare_index_query(&self.definition.statement, IndexQuery::AllEntries)?;
        let (mut sorter, mut has_more) = (Sorter::new(&self.context.task.context, &order), true);
        let max_size = self.context.shared.config.limits.spill_threshold_bytes;
        while has_more {
            let mut chunk = EntryBatch::default();
            serve_query_calls(self.context, &mut self.reader.connection, || {
                while has_more && chunk.get_size() <= max_size / 16 {
                    has_more = chunk.read_entry(&mut query)?;
                }
                Ok::<_, SqlError>(())
            })?;
            sorter.add_chunk(chunk)?;
        }
        sorter.finish(max_size / 2)
    }

    /// Returns what an exclusive `CREATE UNIQUE INDEX` reports at a duplicate.
    async fn create_violation_error(&self) -> BuildError {
        let (handle, statement) = (&self.reader.connection.handle, &self.definition.statement);
        let run_query = || {
            handle
                .prepare_index_query(statement, IndexQuery::Violation)?
                .step()
        };
        (run_coroutine(&self.context.task, run_query).await)
            .expect_err("the query always fails")
            .into()
    }

    /// Runs rounds until the next one would be short.
    pub async fn reduce_lag(&mut self) -> Result<(), BuildError> {
        let mut row_count = self.index.tracker.count_rows();
        while row_count > MAX_FINAL_ROW_COUNT {
            if row_count > MIN_REBUILD_ROW_COUNT.max(self.loaded_entry_count / 4) {
                return Err(BuildError::Outdated);
            }
            self.run_round().await?;
            let previous_count = std::mem::replace(&mut row_count, self.index.tracker.count_rows());
            if row_count > previous_count / 4 * 3 {
                self.commits_per_turn = self.commits_per_turn.saturating_mul(2);
            }
        }
        self.report_progress(IndexPhase::WaitingForWriters, 0);
        self.check_tracker()
    }

    /// Returns whether a large commit has followed [`Self::reduce_lag`].
    pub fn has_large_lag(&self) -> bool {
        self.index.tracker.count_rows() > 8 * MAX_FINAL_ROW_COUNT
    }

    /// No other transaction may commit from here on.
    pub async fn finish(mut self) -> Result<Rc<dyn PreparedIndexChange>, BuildError> {
        self.commits_per_turn = usize::MAX;
        self.run_round().await?;
        Ok(Rc::new(self.index))
    }

    async fn run_round(&mut self) -> Result<(), BuildError> {
        self.acquire_write_lock().await?;
        let (rows, snapshot) = self.take_changes();
        self.end_commit();
        self.apply_rows(EntryOperation::Delete, &rows).await?;
        self.move_reader(&snapshot).await?;
        self.apply_rows(EntryOperation::Insert, &rows).await?;
        self.release_write_lock();
        let row_count = rows.row_count;
        free_memory(rows, row_count);
        Ok(())
    }

    /// Skips the changes so far, while the tree is empty.
    async fn advance_reader(&mut self) -> Result<(), BuildError> {
        self.acquire_write_lock().await?;
        let (_, snapshot) = self.take_changes();
        self.release_write_lock();
        self.move_reader(&snapshot).await
    }

    /// Needs the write lock.
    fn take_changes(&self) -> (ChangedRows, Rc<Snapshot>) {
        (
            self.index.tracker.take_rows(),
            Snapshot::open_at_head(&self.context.shared.store),
        )
    }

    async fn move_reader(&mut self, snapshot: &Rc<Snapshot>) -> Result<(), BuildError> {
        let TableReader { connection, lookup } = &mut self.reader;
        let (statement, schema_lsn) = (
            &self.definition.statement,
            snapshot.get_version().schema_lsn,
        );
        // Until the index exists, nothing keeps its functions from being replaced.
        if lookup.take_if(|(_, lsn)| *lsn != schema_lsn).is_some() && self.definition.calls_routine
        {
            return Err(BuildError::Outdated);
        }
        connection.release_snapshot()?;
        connection.view.open_transaction_snapshot(snapshot, false);
        if lookup.is_none() {
            let compile = |it: &Connection| {
                it.handle
                    .prepare_index_query(statement, IndexQuery::RowEntry)
            };
            let query =
                compile_for_table(self.context, connection, self.definition, compile).await?;
            *lookup = Some((query, schema_lsn));
        }
        Ok(())
    }

    /// Applies `operation` to the entries that `rows` have at the reader's snapshot.
    async fn apply_rows(
        &mut self,
        operation: EntryOperation,
        rows: &ChangedRows,
    ) -> Result<(), BuildError> {
        let (mut remaining_rows, mut postponed_rows) = (rows.iter_rows(), Vec::new());
        loop {
            let mut batch_rows = std::mem::take(&mut postponed_rows);
            batch_rows.extend(
                remaining_rows
                    .by_ref()
                    .take(MAX_ROWS_PER_COMMIT - batch_rows.len()),
            );
            if batch_rows.is_empty() {
                return Ok(());
            }
            self.report_progress(IndexPhase::CatchingUp, rows.row_count);
            let (lookup, _) = self
                .reader
                .lookup
                .as_mut()
                .expect("the reader has a snapshot");
            // SQL functions look up routines and types on the connection that the task has last used.
            let handle = Rc::downgrade(&self.reader.connection.handle);
            self.context.task.environment.handle.replace(handle);
            let mut batch = EntryBatch::default();
            read_concurrently(self.context, batch_rows, |row| {
                if batch.is_full() {
                    postponed_rows.push(row.clone());
                    return Ok(());
                }
                let result = (lookup.bind_parameter(0, row)).and_then(|()| {
                    serve_query_calls(self.context, &mut self.reader.connection, || {
                        while batch.read_entry(lookup)? {}
                        Ok(())
                    })
                });
                lookup.reset();
                result
            })
            .await?;
            // `fetch_leaves` reads the tree at the head, where a `VACUUM` may have reused its pages.
            self.check_tracker()?;
            self.fetch_leaves(&batch).await?;
            self.commit_entries(operation, &batch).await?;
        }
    }

    /// Keeps the commit of `batch` from waiting for most of its pages under the write lock.
    async fn fetch_leaves(&mut self, batch: &EntryBatch) -> Result<(), SqlError> {
        let (tree, handle) = (&self.index.tree, &self.writer.handle);
        self.writer.view.open_snapshot();
        read_concurrently(self.context, batch.iter_entries().collect(), |entry| {
            let result = tree.apply_operation(EntryOperation::Seek, [Ok(*entry)]);
            handle.roll_back_main_database();
            result.map(drop)
        })
        .await?;
        self.writer.release_snapshot()
    }

    async fn commit_entries(
        &mut self,
        operation: EntryOperation,
        batch: &EntryBatch,
    ) -> Result<(), BuildError> {
        let cost = match operation {
            EntryOperation::Append => APPEND_COST,
            _ => CHANGE_COST,
        };
        let entries =
            (batch.iter_entries()).map(|entry| record_work(cost + entry.len()).map(|()| entry));
        self.commit_change(|index| index.tree.apply_operation(operation, entries))
            .await
    }

    /// `change` returns false at a duplicate key.
    async fn commit_change(
        &mut self,
        change: impl FnOnce(&mut BuiltIndex) -> Result<bool, SqlError>,
    ) -> Result<(), BuildError> {
        self.acquire_write_lock().await?;
        let (task, index) = (&self.context.task, &mut self.index);
        let commit = |connection: &mut Connection| match change(index)? {
            true => connection.handle.commit_main_database().map(|()| true),
            false => Ok(false),
        };
        self.writer.view.allow_writes();
        task.defer_preemption();
        task.record_origin.set(RecordOrigin::Internal);
        let result = self.writer.run(task, commit).await;
        task.record_origin.take();
        task.postpone_commit();
        let release_result = self.writer.release_snapshot();
        self.last_commit_lsn = self.context.shared.store.get_head().lsn;
        self.end_commit();
        match result? {
            true => Ok(release_result?),
            false => Err(self.create_violation_error().await),
        }
    }

    /// Fails if the tree's pages may have been reused.
    async fn acquire_write_lock(&mut self) -> Result<(), BuildError> {
        if self.write_guard.is_some() {
            return Ok(());
        }
        let context @ RequestContext { task, waiter, .. } = self.context;
        if !context
            .get_locks()
            .holds_database_lock(context.session, true)
        {
            // No other commit then queues behind more than one turn of the build.
            let (storage, phase) = (
                context.shared.store.storage.clone(),
                task.progress.index.get().map(|it| it.phase),
            );
            task.control
                .wait(storage.wait_for_index_turn(self.last_commit_lsn, phase))
                .await?;
            context.wait_for_log_capacity().await?;
            waiter
                .acquire(task, &LockRequest::for_database(false))
                .await?;
        }
        loop {
            let guard = waiter.acquire_write_lock(task).await?;
            if !context
                .get_locks()
                .get_table()
                .is_overtaken(context.session)
            {
                self.write_guard = Some(guard);
                return self.check_tracker();
            }
            drop(guard);
            waiter
                .acquire(task, &LockRequest::for_database(false))
                .await?;
        }
    }

    fn check_tracker(&self) -> Result<(), BuildError> {
        (self.index.tracker.is_complete().then_some(())).ok_or(BuildError::Outdated)
    }

    fn end_commit(&mut self) {
        self.commit_count += 1;
        if self.commit_count >= self.commits_per_turn {
            self.release_write_lock();
        }
    }

    /// An exclusive lock on the database stays, with those on tables.
    fn release_write_lock(&mut self) {
        let (locks, session) = (self.context.get_locks(), self.context.session);
        (self.write_guard, self.commit_count) = (None, 0);
        if !locks.holds_database_lock(session, true) {
            locks.release_transaction_locks(session);
        }
    }

    fn report_progress(&self, phase: IndexPhase, round_row_count: usize) {
        self.context.task.progress.index.set(Some(IndexProgress {
            phase,
            loaded_entry_count: self.loaded_entry_count as u64,
            changed_row_count: (round_row_count + self.index.tracker.count_rows()) as u64,
        }));
    }
}

/// Calls `compile` if the table has its definition at the connection's snapshot. A name that another
/// statement has taken meanwhile also needs a new translation.
async fn compile_for_table<T>(
    context: &RequestContext<'_>,
    connection: &mut Connection,
    IndexDefinition {
        table, index_name, ..
    }: &IndexDefinition,
    compile: impl FnOnce(&Connection) -> Result<T, SqlError>,
) -> Result<T, BuildError> {
    const NAME_SQL: &str =
        "SELECT 1 FROM main.sqlite_schema WHERE name = ?1 COLLATE NOCASE AND type <> 'trigger'";
    let check_and_compile = |connection: &mut Connection| {
        connection.synchronize(context.task.environment.state.get().pragmas)?;
        let handle = &connection.handle;
        let is_current = find_schema_row(handle, &table.table_name)?.as_ref() == Some(table)
            && !handle.run_trusted(|it| it.prepare(NAME_SQL)?.exists([index_name]))?;
        is_current.then(|| compile(connection)).transpose()
    };
    (connection.run(&context.task, check_and_compile).await?).ok_or(BuildError::Outdated)
}

impl PreparedIndexChange for BuiltIndex {
    fn take_built_tree(&self, table: TreeId, definition: &CStr) -> Option<&IndexTree> {
        let Self { tree, tracker, .. } = self;
        let is_current =
            tracker.table == table && tracker.is_complete() && tracker.count_rows() == 0;
        (is_current
            && tenure_sql::have_same_entries(
                &tree.definition.to_string_lossy(),
                &definition.to_string_lossy(),
            )
            && !self.is_taken.replace(true))
        .then_some(tree)
    }
}
