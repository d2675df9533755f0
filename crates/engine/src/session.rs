//! What a session has on the writer: a transaction, temp objects, or a request in progress.
//!
//! A session with none of these has no entry in the [`SessionTable`]. A request takes the
//! [`Session`] out of the table while it runs, and leaves its task there to be interrupted.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_protocol::statement::{CursorId, StateId};
use tenure_protocol::{Lsn, SessionId};

use crate::concurrency::{ExclusionGuard, WriterGuard};
use crate::connection::Connection;
use crate::database::Shared;
use crate::request::{Cursor, StepLog};
use crate::row_locks::RowGuard;
use crate::task::Task;
use crate::write_lock::WriteGuard;

pub type SessionTable = FxHashMap<SessionId, SessionSlot>;

pub enum SessionSlot {
    Idle(Session),
    Running(Rc<Task>),
}

/// The fields are dropped in this order, which a rollback also follows.
#[derive(Default)]
pub struct Session {
    pub transaction: Option<Box<Transaction>>,
    pub connection: Option<Box<Connection>>,
    pub write_guard: Option<WriteGuard>,
    pub exclusion_guard: Option<ExclusionGuard>,
    /// Names the committed contents of the connection's temp database.
    pub temp_objects: Option<StateId>,
}

/// SQLite's own transaction starts only with the first statement, so that a transaction that waits
/// for the write lock needs no connection. It can also be started again, on a newer snapshot.
pub struct Transaction {
    pub id: StateId,
    pub is_read_only: bool,
    pub is_started: bool,
    pub has_schema_change: bool,
    /// The schema that a statement's outcome depended on. SQLite keeps a compiled schema, so an error
    /// for a missing table, for example, reads no page and starts no snapshot.
    pub observed_schema_lsn: Option<Lsn>,
    pub defers_foreign_keys: bool,
    /// SQLite knows each savepoint by its index here.
    pub savepoints: Vec<String>,
    pub cursors: Vec<(CursorId, Cursor)>,
    /// Present until the transaction is exclusive without a savepoint, or reads too much to replay.
    pub log: Option<StepLog>,
    /// Present from the first write until the transaction becomes exclusive.
    pub writer: Option<WriterGuard>,
    pub row_guards: Vec<RowGuard>,
}

impl Session {
    pub fn has_state(&self) -> bool {
        self.transaction.is_some() || self.temp_objects.is_some()
    }

    /// Ends the transaction or autocommit statement, and rolls back whatever it has not committed.
    pub fn end_transaction(&mut self, shared: &Shared) {
        let has_schema_change = self
            .transaction
            .take()
            .is_some_and(|transaction| transaction.has_schema_change);
        if let Some(connection) = self.connection.as_mut().filter(|_| has_schema_change) {
            connection.clear_plans();
        }
        self.reset_connection(shared);
        self.write_guard = None;
        self.exclusion_guard = None;
    }

    /// Releases the snapshot and the connection, unless a transaction or temp objects need them. No
    /// autocommit statement may be running.
    pub fn release_connection(&mut self, shared: &Shared) {
        if (self.connection.as_ref()).is_some_and(|connection| connection.handle.is_autocommit()) {
            self.reset_connection(shared);
        }
    }

    /// Rolls back SQLite's transaction, and gives up the connection unless temp objects need it.
    fn reset_connection(&mut self, shared: &Shared) {
        let Some(mut connection) = self.connection.take() else {
            return;
        };
        // Closing the connection completes the rollback, and the session's next request is refused if
        // it had temp objects.
        if connection.release_snapshot().is_err() {
            self.temp_objects = None;
            return;
        }
        if std::mem::take(&mut connection.temp.is_changed) {
            self.temp_objects = connection
                .temp
                .has_objects
                .then(|| shared.create_state_id());
        }
        if connection.temp.has_objects {
            self.connection = Some(connection);
        } else if !shared.is_closed.get() {
            let writer_count = shared.concurrency.get_writer_count();
            let has_spare_memory = shared.task_context.memory_account.has_spare_memory();
            (shared.pool).return_connection(connection, writer_count, has_spare_memory);
        }
    }
}
