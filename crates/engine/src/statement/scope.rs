//! A transaction while one of its steps runs, and the connection that it uses meanwhile.

use std::cell::RefMut;
use std::future::poll_fn;
use std::rc::Rc;

use bytes::Bytes;
use tenure_pages::Snapshot;
use tenure_protocol::statement::Step;
use tenure_protocol::{Lsn, SessionId, SqlError, SqlState};
use tenure_runtime::memory;
use tenure_runtime::task::Interrupt;
use tenure_transaction::{ChannelActions, LockPosition, LockTarget, SkippingScans, WriteBuffer};

use crate::connection::Connection;
use crate::foreign_keys::DeferredChecks;
use crate::locks::{AdvisoryLocks, LockWaiter, Locks, WriteGuard};
use crate::sequences::{SequencePosition, Sequences};
use crate::sqlite::{PageLogPosition, SCHEMA_TREE};
use crate::state::DatabaseState;
use crate::task::Task;
use crate::transaction::{
    AccessOptions, AccessOutcome, Portal, ReadRecording, Restart, SkippingState, StatementAccess,
    Transaction, UndoLogs, UnfetchedWrites, WriteTarget, create_newer_table_error,
};

/// The limit on a write buffer while its database or node is short of memory.
const MAX_SMALL_BUFFER_SIZE: usize = 256 << 10;

/// What stays the same throughout one request.
pub struct RequestContext<'a> {
    pub shared: &'a DatabaseState,
    pub session: SessionId,
    pub task: Rc<Task>,
    pub waiter: LockWaiter,
}

impl<'a> RequestContext<'a> {
    pub fn get_locks(&self) -> &'a Locks {
        self.shared.get_locks()
    }

    pub fn get_sequences(&self) -> RefMut<'a, Sequences> {
        self.shared.get_sequences()
    }

    pub async fn acquire_mark_lock(&self) -> Result<WriteGuard, SqlError> {
        self.task
            .control
            .wait(self.get_locks().mark_lock.acquire(self.session))
            .await
    }

    pub async fn wait_for_log_capacity(&self) -> Result<(), SqlError> {
        let storage = &self.shared.store.storage;
        let capacity = poll_fn(|context| storage.poll_write_capacity(context));
        self.task.control.wait(capacity).await
    }

    /// A long read that the freeze let finish may not go on to another step, a lock or a write.
    pub fn suspend_if_frozen(&self) -> Result<(), SqlError> {
        // A suspension outlasts a thaw.
        if !self.shared.is_frozen.get()
            && !self.task.progress.is_late.get()
            && self.task.control.get_interrupt() != Some(Interrupt::Suspend)
        {
            return Ok(());
        }
        self.task.control.interrupt(Interrupt::Suspend);
        self.task.check_interrupt()
    }

    /// Returns whether the transaction has started to write or to lock rows.
    pub fn has_started_locking(&self) -> bool {
        self.get_locks().holds_database_lock(self.session, false)
    }

    /// Like [`Self::has_started_locking`], without the locks after `position`.
    pub fn had_started_locking_at(&self, position: LockPosition) -> bool {
        // Only a resumed step starts with locks of its own.
        let is_own_lock = || {
            let table = self.get_locks().get_table();
            let count_database_locks = |position| {
                (table.iter_locks_after(self.session, position))
                    .filter(|(target, _)| **target == LockTarget::Database)
                    .count()
            };
            count_database_locks(position) == count_database_locks(LockPosition::default())
        };
        self.has_started_locking() && !(self.waiter.is_resumed() && is_own_lock())
    }

    /// Returns the position of the locks before the statement that is about to start. If a freeze has suspended its step,
    /// it already has some.
    pub fn get_statement_lock_position(&self) -> LockPosition {
        let table = self.get_locks().get_table();
        // An earlier statement of a `COMMIT` must keep the locks of its writes.
        match self.task.progress.is_writing.get() {
            true => table.get_position(self.session),
            false => table.get_statement_position(self.session),
        }
    }

    pub fn reserve_rows(&self, rows: Vec<u8>) -> Bytes {
        memory::reserve_rows(&self.task.context.memory_account, rows)
    }

    /// Takes a connection from the pool, if possible one that has the schema of `schema_lsn`.
    pub async fn take_connection(&self, schema_lsn: Lsn) -> Result<Box<Connection>, SqlError> {
        let (pool, task) = (&self.shared.pool, &self.task);
        let cpu_share = &task.context.cpu_share;
        // A preempted request keeps its connection. Taking a colder one would compile the statement again,
        // which spends the slice and so preempts the next request.
        if cpu_share.has_unfinished_short_request()
            && !task.usage.has_priority.get()
            && self.get_locks().write_lock.get_holder() != Some(self.session)
            && pool.has_many_statements()
        {
            Box::pin(task.control.wait(cpu_share.wait_for_short_requests())).await?;
        }
        let pragmas = task.environment.state.get().pragmas;
        match pool.try_take_connection(pragmas, schema_lsn)? {
            Some(connection) => Ok(connection),
            None => {
                Box::pin(
                    task.control
                        .wait(pool.wait_for_connection(pragmas, schema_lsn)),
                )
                .await?
            }
        }
    }
}

pub struct TransactionScope<'a> {
    pub context: &'a RequestContext<'a>,
    pub transaction: &'a mut Transaction,
    /// The session's.
    pub connection: &'a mut Option<Box<Connection>>,
    pub advisory_locks: &'a mut AdvisoryLocks,
    /// The steps that follow in the same request.
    pub later_steps: &'a [Step],
}

impl TransactionScope<'_> {
    /// Returns the transaction's snapshot, which is the head if it had none.
    pub fn get_snapshot(&mut self) -> Rc<Snapshot> {
        (self.transaction.snapshot.clone()).unwrap_or_else(|| self.move_to_head())
    }

    /// Replaces the transaction's snapshot, without validating its reads.
    pub fn move_to_head(&mut self) -> Rc<Snapshot> {
        let snapshot = Snapshot::open_at_head(&self.context.shared.store);
        self.transaction.snapshot = Some(snapshot.clone());
        (self.context.task.progress).set_serializable_lsn(self.transaction.get_serializable_lsn());
        snapshot
    }

    /// Gives the session a connection, unless it has one.
    pub async fn acquire_connection(
        &mut self,
        schema_lsn: Lsn,
    ) -> Result<&mut Connection, SqlError> {
        if self.connection.is_none() {
            *self.connection = Some(self.context.take_connection(schema_lsn).await?);
        }
        let has_changed_schema = (self.transaction.page_writes.as_ref())
            .is_some_and(|it| it.changes.written_trees.contains(&SCHEMA_TREE));
        let connection = self.get_connection();
        if has_changed_schema {
            connection.adopt_uncommitted_schema();
        }
        Ok(connection)
    }

    /// Gives the session a connection whose view is at `snapshot`.
    pub async fn open_connection(
        &mut self,
        snapshot: &Rc<Snapshot>,
    ) -> Result<&mut Connection, SqlError> {
        let can_write = self.transaction.page_writes.is_some();
        let connection = self
            .acquire_connection(snapshot.get_version().schema_lsn)
            .await?;
        connection.end_read();
        connection
            .view
            .open_transaction_snapshot(snapshot, can_write);
        Ok(connection)
    }

    /// Returns a connection at `snapshot` for a portal: the session's if `is_private`, and otherwise a new
    /// `own_connection`.
    pub async fn open_portal_connection<'c>(
        &'c mut self,
        snapshot: &Rc<Snapshot>,
        is_private: bool,
        own_connection: &'c mut Option<Box<Connection>>,
    ) -> Result<&'c mut Connection, SqlError> {
        let version = snapshot.get_version();
        if !is_private {
            let connection =
                own_connection.insert(self.context.take_connection(version.schema_lsn).await?);
            connection.view.open_transaction_snapshot(snapshot, false);
            return Ok(connection);
        }
        for other in self.transaction.iter_queries_mut() {
            if other.definition.is_private
                && other.snapshot.get_version().content_lsn != version.content_lsn
            {
                self.context.shared.close_stream(other.stream.take());
            }
        }
        self.open_connection(snapshot).await
    }

    pub fn get_connection(&mut self) -> &mut Connection {
        self.connection
            .as_mut()
            .expect("the step has opened a connection")
    }

    /// Precedes a wait and the end of a step. The session keeps a connection that has private state.
    pub fn release_connection(&mut self) {
        let is_shareable = |connection: &mut Box<Connection>| {
            !connection.has_private_state() && self.transaction.page_writes.is_none()
        };
        match (self.connection.take_if(is_shareable), &*self.connection) {
            (Some(connection), _) => {
                // No statement may be running on a connection of the pool.
                let queries = self.transaction.iter_queries_mut();
                (queries.filter(|it| it.definition.is_private))
                    .for_each(|it| self.context.shared.close_stream(it.stream.take()));
                self.context.shared.return_connection(connection)
            }
            (None, Some(connection)) => connection.end_read(),
            (None, None) => {}
        }
    }

    /// Returns how many more bytes of rows the transaction may hold.
    pub fn get_free_row_size(&self) -> usize {
        let max_size = self
            .context
            .shared
            .config
            .limits
            .max_buffered_rows_size_bytes;
        max_size.saturating_sub(self.transaction.get_unsent_size())
    }

    /// Makes the step's error end the whole transaction.
    pub fn forbid_recovery(&mut self) {
        self.transaction.savepoints.clear();
    }

    /// Returns the options for a statement at the transaction's snapshot.
    pub fn create_access_options(&mut self, is_query: bool) -> AccessOptions {
        let snapshot_lsn = self.get_snapshot().get_version().lsn;
        let (transaction, shared) = (&*self.transaction, self.context.shared);
        let mut max_size = shared
            .config
            .limits
            .get_max_buffer_size(transaction.buffer.get_size());
        if !is_query && !shared.task_context.memory_account.has_spare_memory() {
            max_size = max_size.min(MAX_SMALL_BUFFER_SIZE);
        }
        let compares_reads =
            !transaction.has_statement_snapshots() && transaction.page_writes.is_none();
        let can_write_buffer = !transaction.is_read_only && transaction.page_writes.is_none();
        let recording = match transaction.is_autocommit {
            true => {
                ReadRecording::for_autocommit(shared.get_locks(), transaction.isolation, is_query)
            }
            false => ReadRecording::for_transaction(transaction.isolation, can_write_buffer),
        };
        AccessOptions {
            snapshot_lsn,
            durable_lsn: (compares_reads.then(|| shared.store.storage.get_durable_lsn()))
                .filter(|lsn| *lsn < snapshot_lsn),
            original_lsn: transaction.get_original_lsn(),
            page_original_lsn: (transaction.page_writes.as_ref())
                .and_then(|it| it.changes.original_lsn),
            write_target: match transaction.page_writes {
                Some(_) => WriteTarget::Pages,
                None => WriteTarget::Buffer { max_size },
            },
            visible_length: usize::MAX,
            page_row_position: usize::MAX,
            records_page_rows: transaction.page_writes.is_some()
                && transaction.portals.iter().any(Portal::locks_rows),
            records_reads: recording.records_reads,
            records_tables: recording.records_tables,
            records_check_reads: transaction.is_serializable()
                && (!transaction.savepoints.is_empty() || transaction.skipping_scans.is_some()),
            omits_routine_reads: false,
            records_catalog_use: true,
            is_query,
            can_restart: true,
            is_replay: false,
            isolation: transaction.isolation,
            can_refresh: transaction.has_statement_snapshots() || transaction.is_serializable(),
        }
    }

    /// Precedes a serializable query with `SKIP LOCKED`.
    pub fn start_skipping_scans(&mut self) -> &mut SkippingState {
        let (version, context) = (self.get_snapshot().get_version(), self.context);
        self.transaction.skipping_scans.get_or_insert_with(|| {
            Box::new(SkippingState {
                scans: SkippingScans::default(),
                snapshot: Snapshot::open(&context.shared.store, version),
                _recording_guard: context.get_locks().start_recording_reads(),
            })
        })
    }

    /// Returns whether a query with `SKIP LOCKED` has missed a commit.
    pub fn has_missed_commit(&mut self) -> bool {
        let (store, has_portal) = (
            &self.context.shared.store,
            self.transaction.has_unfinished_query(),
        );
        let (Some(state), Some(snapshot)) = (
            &mut self.transaction.skipping_scans,
            &self.transaction.snapshot,
        ) else {
            return false;
        };
        let commits = self.context.get_locks().commits.borrow();
        let has_miss = state
            .scans
            .update_valid_lsns(&commits, store.get_head().lsn);
        if !has_miss && !has_portal {
            state.snapshot = Snapshot::open(store, snapshot.get_version());
        }
        has_miss
    }

    /// `portal_lsn` is the snapshot of a portal whose query has continued.
    pub(super) fn record_skipping_scans(
        &mut self,
        outcome: &mut AccessOutcome,
        portal_lsn: Option<Lsn>,
    ) {
        if outcome.skipping_scans.is_empty() {
            return;
        }
        let (context, lsn) = (self.context, self.get_snapshot().get_version().lsn);
        let known = &mut self.start_skipping_scans().scans;
        (std::mem::take(&mut outcome.skipping_scans).into_scans(portal_lsn.unwrap_or(lsn)))
            .for_each(|scans| known.add_scans(scans));
        (context.get_locks().commits.borrow_mut()).keep_scanned_fields(known);
        (context.get_locks().scan_locks.borrow_mut()).update_lock(context.session, known);
    }

    /// Runs `function` on a coroutine, where SQL sees and extends the transaction's writes. It uses
    /// `connection`, or else the session's.
    pub async fn run_with_access<T>(
        &mut self,
        connection: Option<&mut Connection>,
        options: AccessOptions,
        function: impl FnOnce(&mut Connection, &mut DeferredChecks) -> Result<T, SqlError>,
    ) -> (Result<T, SqlError>, AccessOutcome) {
        let (
            RequestContext {
                task,
                waiter,
                session,
                ..
            },
            transaction,
        ) = (self.context, &mut *self.transaction);
        let connection = (connection.or(self.connection.as_deref_mut()))
            .expect("the step has opened a connection");
        task.progress.count_access();
        let channel_actions = &task.environment.channel_actions;
        if !options.is_query {
            channel_actions.replace(Some(std::mem::take(&mut transaction.channel_actions)));
        }
        let access = StatementAccess::new(
            task,
            waiter,
            *session,
            options,
            std::mem::take(&mut transaction.buffer),
            (&transaction.page_rows, &transaction.read_tables),
            (transaction.page_writes.as_ref()).map(|it| &it.changes),
        );
        let run_function = |connection: &mut Connection| {
            let handle = connection.handle.clone();
            handle.with_tree_access(&access, || {
                function(connection, &mut transaction.deferred_checks)
            })
        };
        let mut result = connection.run(task, run_function).await;
        if let Some(actions) = channel_actions.take() {
            transaction.channel_actions = actions;
        }
        let (buffer, mut outcome) = access.finish();
        // A queued check reads its own row again before it reports a violation.
        let is_violation =
            matches!(&result, Err(it) if it.state == SqlState::FOREIGN_KEY_VIOLATION);
        if !outcome.newer_tables.is_empty()
            && !is_violation
            && outcome.restart.is_none()
            && task.check_interrupt().is_ok()
        {
            self.forbid_recovery();
            result = Err(create_newer_table_error());
        }
        self.end_access(options, buffer, &mut outcome, result.as_ref().err());
        (result, outcome)
    }

    /// Like [`Self::run_with_access`], for the calls that a statement has made on an executor.
    pub fn replay_access(
        &mut self,
        mut options: AccessOptions,
        replay: impl FnOnce(&StatementAccess<'_>) -> Result<(), SqlError>,
    ) -> (Result<(), SqlError>, AccessOutcome) {
        let (context, transaction) = (self.context, &mut *self.transaction);
        context.task.progress.count_access();
        options.is_replay = true;
        let access = StatementAccess::new(
            &context.task,
            &context.waiter,
            context.session,
            options,
            std::mem::take(&mut transaction.buffer),
            (&transaction.page_rows, &transaction.read_tables),
            None,
        );
        let result = replay(&access);
        let (buffer, mut outcome) = access.finish();
        self.end_access(options, buffer, &mut outcome, result.as_ref().err());
        (result, outcome)
    }

    /// Returns `buffer` to the transaction, after [`StatementAccess::finish`]. `error` has ended that access.
    pub(super) fn end_access(
        &mut self,
        options: AccessOptions,
        buffer: WriteBuffer,
        outcome: &mut AccessOutcome,
        error: Option<&SqlError>,
    ) {
        self.transaction.buffer = buffer;
        if let Some(page_writes) = &mut self.transaction.page_writes {
            (page_writes.changes.newer_copies).append(&mut outcome.newer_copies);
        }
        if !options.can_restart {
            self.record_skipping_scans(outcome, Some(options.snapshot_lsn));
        }
        // The child may have left its parent.
        if outcome.has_found_outdated_row
            && error.is_some_and(|error| error.state == SqlState::FOREIGN_KEY_VIOLATION)
        {
            outcome.restart.get_or_insert(Restart::RunAtHead {
                is_constraint_check: true,
            });
        }
    }
}

impl UndoLogs for TransactionScope<'_> {
    fn get_buffer_length(&self) -> usize {
        self.transaction.buffer.len()
    }

    fn truncate_buffer(&mut self, length: usize) {
        self.transaction.truncate_buffer(length);
    }

    fn with_channel_actions<T>(
        &mut self,
        action: impl FnOnce(&mut ChannelActions) -> T,
    ) -> Option<T> {
        Some(action(&mut self.transaction.channel_actions))
    }

    fn with_deferred_checks<T>(
        &mut self,
        action: impl FnOnce(&mut DeferredChecks) -> T,
    ) -> Option<T> {
        Some(action(&mut self.transaction.deferred_checks))
    }

    fn save_sequence_position(&self) -> SequencePosition {
        // The position stays valid until the next call, or for as long as a savepoint has it.
        let last_position =
            (self.transaction.savepoints.last()).map(|it| it.checkpoint.get_sequence_position());
        (self.context.get_sequences())
            .save_position(self.context.session, last_position.unwrap_or_default())
    }

    fn roll_back_sequences(&mut self, position: SequencePosition) {
        (self.context.get_sequences()).roll_back_to(self.context.session, position);
    }

    fn get_page_log_position(&self) -> PageLogPosition {
        PageLogPosition {
            removal_count: self.transaction.get_page_removals().len(),
            row_count: self.transaction.page_rows.get_position(),
        }
    }

    fn truncate_page_logs(&mut self, position: PageLogPosition) {
        self.transaction.page_rows.truncate(position.row_count);
        if let Some(page_writes) = &mut self.transaction.page_writes {
            (page_writes.changes.removals).truncate(position.removal_count);
        }
    }

    fn get_unfetched_writes(&mut self) -> &mut UnfetchedWrites {
        &mut self.transaction.unfetched_writes
    }
}
