//! What the requests of one database share, and how a session gives its resources back.

use std::cell::{Cell, RefCell, RefMut};
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use tenure_pages::{PageStore, Version};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::Request;
use tenure_protocol::statement::{PragmaSet, SchemaId, StateId};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, Lsn, SessionId};
use tenure_runtime::locality::prefetch_value;
use tenure_runtime::memory::Reservation;
use tenure_transaction::{
    CommitReads, Key, LockMode, NotificationQueue, RemovedRow, RowWrite, TreeId,
};
use tokio::time::Instant;

use super::garbage::GarbageList;
use super::{CommitQueue, Session, SessionSlot, SessionTable};
use crate::DatabaseConfig;
use crate::connection::{Connection, ConnectionPool};
use crate::locks::Locks;
use crate::sequences::{SequenceHighWaterMarks, Sequences};
use crate::sqlite::SCHEMA_TREE;
use crate::statistics::{StatisticsStore, is_empty_tree};
use crate::task::TaskContext;
use crate::transaction::{LocalStream, Portal, Stream, Transaction};
use crate::workers::Dispatcher;

pub struct DatabaseState {
    pub config: DatabaseConfig,
    pub sessions: RefCell<SessionTable>,
    /// The transactions of running requests that have paused, so that a handoff can send them ahead.
    pub paused_transactions: RefCell<FxHashMap<SessionId, Box<Transaction>>>,
    pub pool: ConnectionPool,
    pub store: Rc<PageStore>,
    pub workers: Dispatcher,
    pub executors: Dispatcher,
    pub commit_queue: CommitQueue,
    pub garbage: GarbageList,
    /// The batches of commits that an executor has applied.
    pub executor_batch_count: Cell<u64>,
    /// Those of them that had several parts.
    pub split_batch_count: Cell<u64>,
    /// The statements that have completed on the direct path, and the runs that the writer has repeated to check them.
    pub executor_statement_count: Cell<u64>,
    pub shadowed_statement_count: Cell<u64>,
    pub concurrency_control: Cell<ConcurrencyControl>,
    /// For each late read, an LSN at or before the snapshot of its transaction. The commits after it are
    /// kept until the session's next request, which brings that transaction.
    pub transit_snapshots: RefCell<FxHashMap<SessionId, Lsn>>,
    /// A `schema_lsn` of this writer, and the id under which an earlier one had that schema.
    pub inherited_schema: Cell<Option<(Lsn, SchemaId)>>,
    pub is_frozen: Cell<bool>,
    /// The head at the last freeze. A thaw record after it is not in the successor's log.
    pub frozen_head: Cell<Version>,
    /// The sessions that were in a long read at the freeze.
    pub late_readers: RefCell<Vec<SessionId>>,
    pub restart_count: Cell<u64>,
    pub task_context: Rc<TaskContext>,
    pub is_closed: Cell<bool>,
    pub has_failed_exact_marks: Cell<bool>,
    /// The last record in which this writer has stored the mark of a sequence.
    pub last_mark_lsn: Cell<Lsn>,
    pub notifications: RefCell<NotificationQueue>,
    /// No table is sampled in the background before it.
    pub next_sample_time: Cell<Option<Instant>>,
    /// The generation of the statistics in the last hints.
    pub hinted_generation: Cell<u64>,
    notification_reservation: Cell<Option<Reservation>>,
    last_state_sequence: Cell<u64>,
    reference: Weak<Self>,
}

impl DatabaseState {
    pub fn new(config: DatabaseConfig, store: Rc<PageStore>) -> Rc<Self> {
        let task_context = TaskContext {
            storage: Rc::downgrade(&store.storage).into(),
            statistics: StatisticsStore::new(Rc::downgrade(&store.storage)),
            ..TaskContext::new(&config)
        };
        Rc::new_cyclic(|reference| Self {
            config,
            sessions: RefCell::default(),
            paused_transactions: RefCell::default(),
            last_mark_lsn: Cell::new(store.get_head().lsn),
            pool: ConnectionPool::new(store.clone(), config.limits),
            store,
            workers: Dispatcher::for_workers(&config),
            executors: Dispatcher::for_executors(&config),
            commit_queue: CommitQueue::default(),
            garbage: GarbageList::default(),
            executor_batch_count: Cell::new(0),
            split_batch_count: Cell::new(0),
            executor_statement_count: Cell::new(0),
            shadowed_statement_count: Cell::new(0),
            concurrency_control: Cell::new(config.concurrency_control),
            transit_snapshots: RefCell::default(),
            inherited_schema: Cell::default(),
            frozen_head: Cell::default(),
            is_frozen: Cell::new(false),
            late_readers: RefCell::default(),
            restart_count: Cell::new(0),
            task_context: Rc::new(task_context),
            is_closed: Cell::new(false),
            has_failed_exact_marks: Cell::new(false),
            notifications: RefCell::default(),
            next_sample_time: Cell::new(None),
            hinted_generation: Cell::new(0),
            notification_reservation: Cell::new(None),
            last_state_sequence: Cell::new(0),
            reference: reference.clone(),
        })
    }

    pub fn clone_reference(&self) -> Rc<Self> {
        (self.reference.upgrade()).expect("the database exists while it is borrowed")
    }

    pub fn get_sequences(&self) -> RefMut<'_, Sequences> {
        self.task_context.sequences.borrow_mut()
    }

    /// Follows the commit of the transactions of `sessions`, which has stored `marks`.
    pub fn confirm_sequences(&self, sessions: &[SessionId], marks: SequenceHighWaterMarks) {
        let lsn = self.store.get_head().lsn;
        if !marks.values.is_empty() {
            self.last_mark_lsn.set(lsn);
        }
        self.get_sequences().confirm_commit(sessions, marks, lsn);
    }

    pub fn get_locks(&self) -> &Locks {
        &self.task_context.locks
    }

    /// Returns a connection that has loaded the head's schema, for work that never waits.
    pub fn take_idle_connection(&self, pragmas: PragmaSet) -> Option<Box<Connection>> {
        if self.is_closed.get()
            || self.is_frozen.get()
            || self.pool.get_idle_connection_count() == 0
        {
            return None;
        }
        let schema_lsn = self.store.get_head().schema_lsn;
        let connection = self.pool.take_connection(pragmas, schema_lsn).ok()?;
        if connection.has_schema(schema_lsn) {
            return Some(connection);
        }
        self.return_connection(connection);
        None
    }

    /// Rolls back SQLite's transaction, and gives `connection` to the pool if another session can use it.
    pub fn return_connection(&self, mut connection: Box<Connection>) {
        if connection.release_snapshot().is_ok() && !self.is_closed.get() {
            let has_spare_memory = self.task_context.memory_account.has_spare_memory();
            self.pool.return_connection(connection, has_spare_memory);
        }
    }

    pub fn close_stream(&self, stream: Option<Stream>) {
        if let Some(Stream::Local(LocalStream {
            plan,
            connection: Some(connection),
        })) = stream
        {
            drop(plan);
            self.return_connection(connection);
        }
    }

    pub fn close_portal(&self, mut portal: Portal) {
        self.close_stream(
            portal
                .state
                .get_query_mut()
                .and_then(|query| query.stream.take()),
        );
    }

    /// Follows the commit of `changes` on the version `base`, and precedes the release of the locks of `session`.
    pub fn record_commit(
        &self,
        session: SessionId,
        base: Version,
        (changes, reads): (&[RowWrite], Option<CommitReads>),
        removed_rows: Vec<RemovedRow>,
    ) {
        if let Some(lsn) = self.assign_commit_lsn(base, changes) {
            (self.get_locks().commits.borrow_mut().removals).record_removals(lsn, removed_rows);
            self.get_locks().record_commit(session, lsn, changes, reads);
        } else {
            self.log_reads(reads);
        }
    }

    /// Like [`Self::record_commit`], for a batch. Its statements would have taken `key_locks`.
    pub fn record_unlocked_commit(
        &self,
        base: Version,
        (changes, reads): (&[RowWrite], Option<CommitReads>),
        removed_rows: Vec<RemovedRow>,
        key_locks: Vec<(TreeId, Key, LockMode)>,
    ) {
        if let Some(lsn) = self.assign_commit_lsn(base, changes) {
            let mut commits = self.get_locks().commits.borrow_mut();
            commits.removals.record_removals(lsn, removed_rows);
            commits.record_commit_with_reads(lsn, changes, key_locks, reads);
        } else {
            self.log_reads(reads);
        }
    }

    /// Follows a commit that has changed `tree` without a list of its rows.
    pub fn request_tree_sample(&self, tree: TreeId) {
        let is_empty = (self.store.cache.borrow().get_head_page(tree.0)).is_some_and(is_empty_tree);
        if tree > SCHEMA_TREE {
            self.task_context
                .statistics
                .record_tree_change(tree, is_empty);
        }
    }

    /// For `reads` at the head, whose transaction has changed nothing.
    pub fn log_reads(&self, reads: Option<CommitReads>) {
        if let Some(reads) = reads {
            let mut log = self.get_locks().read_recorder.log.borrow_mut();
            log.record_reads(self.store.get_head().lsn, reads);
        }
    }

    /// Returns the LSN of the commit of `changes` on `base`, unless no transaction could notice it.
    fn assign_commit_lsn(&self, base: Version, changes: &[RowWrite]) -> Option<Lsn> {
        self.task_context.statistics.count_writes(changes);
        let mut lsn = self.store.get_head().content_lsn;
        if lsn == base.content_lsn {
            if changes.is_empty() || !self.has_repeatable_reader() {
                return None;
            }
            // As in PostgreSQL, an update conflicts with `REPEATABLE READ` even if it changes no value.
            self.store.append_empty_record(RecordOrigin::Internal);
            lsn = self.store.get_head().lsn;
        }
        self.trim_commit_index(base);
        Some(lsn)
    }

    fn has_repeatable_reader(&self) -> bool {
        let is_repeatable =
            |slot: &SessionSlot| slot.get_isolation() == Some(IsolationLevel::RepeatableRead);
        !self.transit_snapshots.borrow().is_empty()
            || self.sessions.borrow().values().any(is_repeatable)
    }

    fn trim_commit_index(&self, base: Version) {
        let oldest_lsn = self.store.cache.borrow().get_oldest_snapshot_lsn();
        let oldest_lsn = (self.transit_snapshots.borrow().values().copied())
            .chain(oldest_lsn)
            .min();
        let lsn = (oldest_lsn.unwrap_or(base.lsn)).min(self.store.storage.get_durable_lsn());
        self.get_locks().commits.borrow_mut().remove_before(lsn);
        (self.get_locks().read_recorder.log.borrow_mut()).remove_before(lsn);
    }

    /// Follows each change of `notifications`.
    pub fn send_notifications(&self) {
        let mut queue = self.notifications.borrow_mut();
        for (session, batch) in queue.take_batches() {
            self.store
                .storage
                .send_notifications(session, batch, self.store.get_head().lsn);
        }
        let size = queue.estimate_memory_size();
        let reserve = || Reservation::new(&self.task_context.memory_account, size);
        self.notification_reservation.set((size > 0).then(reserve));
    }

    pub fn end_transit(&self, session: SessionId) {
        let mut snapshots = self.transit_snapshots.borrow_mut();
        if !snapshots.is_empty() {
            snapshots.remove(&session);
        }
    }

    /// Gateways cache descriptions under it, so it outlasts a handoff.
    pub fn get_schema_id(&self, schema_lsn: Lsn) -> SchemaId {
        match self.inherited_schema.get() {
            Some((lsn, id)) if lsn == schema_lsn => id,
            _ => SchemaId {
                writer: self.config.writer,
                lsn: schema_lsn,
            },
        }
    }

    pub fn create_state_id(&self) -> StateId {
        self.last_state_sequence.update(|sequence| sequence + 1);
        StateId {
            writer: self.config.writer,
            sequence: self.last_state_sequence.get(),
        }
    }

    /// Starts to load the transactions that `requests` continue into the processor's cache.
    pub fn prefetch_transactions<'a>(
        &self,
        requests: impl Iterator<Item = (SessionId, &'a Request)>,
    ) {
        let mut sessions = self.sessions.borrow_mut();
        for (session, _) in requests.filter(|it| it.1.state.transaction.is_some()) {
            if let Some(transaction) =
                (sessions.get_mut(&session)).and_then(|it| it.get_idle_transaction())
            {
                prefetch_value(transaction);
            }
        }
    }

    /// Ends the transaction or autocommit statement, and rolls back whatever it has not committed.
    pub fn end_transaction(&self, session: &mut Session, id: SessionId) {
        if let Some(mut transaction) = session.transaction.take() {
            (transaction.portals.drain(..)).for_each(|portal| self.close_portal(portal));
            // A client can rely on what it has read before a `ROLLBACK`.
            if transaction.buffer.is_empty() {
                transaction.log_reads(self.get_locks());
            } else if transaction.is_autocommit {
                self.commit_queue.count_autocommit_writes(1);
            } else {
                self.commit_queue.count_writing_transaction();
            }
            self.garbage.try_take_buffer(&mut transaction.buffer);
            transaction.discard_buffer();
        }
        self.reset_connection(session);
        self.get_sequences().end_transaction(id);
        if session.temp_objects.is_none() {
            self.get_sequences().remove_temp_counters(id);
        }
        self.get_locks().release_transaction_locks(id);
    }

    /// Ends the transaction, and also releases the session-level advisory locks.
    pub fn release_locks(&self, session: &mut Session, id: SessionId) {
        std::mem::take(&mut session.advisory_locks).release_all(self.get_locks(), id);
        self.end_transaction(session, id);
    }

    /// Rolls back SQLite's transaction, and gives up the connection unless temp objects need it.
    fn reset_connection(&self, session: &mut Session) {
        let temp_objects = session.temp_objects.take();
        let Some(mut connection) = session.connection.take() else {
            return;
        };
        if !connection.temp.has_objects {
            return self.return_connection(connection);
        }
        // Otherwise closing the connection completes the rollback, and the session's next request is refused.
        if connection.release_snapshot().is_ok() {
            let is_changed = std::mem::take(&mut connection.temp.is_changed);
            session.temp_objects = (is_changed.then(|| self.create_state_id())).or(temp_objects);
            session.connection = Some(connection);
        }
    }
}
