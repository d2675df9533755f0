//! What a session has on the writer: a transaction, temp objects, advisory locks or a running request.
//!
//! A session with none of these has no entry in the [`SessionTable`]. A request takes the
//! [`Session`] out of the table while it runs, and leaves its task there to be interrupted.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;
use tenure_protocol::statement::StateId;

use crate::connection::Connection;
use crate::database::Shared;
use crate::locks::{AdvisoryLocks, LockScope, LockTarget, WriteGuard};
use crate::request::are_floors_enabled;
use crate::task::Task;
use crate::temp_ids::TempIds;
use crate::transaction::{Transaction, Workspace};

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
    /// Names the committed contents of the connection's temp database.
    pub temp_objects: Option<StateId>,
    /// Those of the last transaction, which the next step writes to the temp database.
    pub rolled_back_temp_ids: Option<Box<TempIds>>,
    pub advisory_locks: AdvisoryLocks,
}

impl SessionSlot {
    pub fn get_idle_transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Idle(session) => session.transaction.as_deref(),
            Self::Running(_) => None,
        }
    }
}

impl Session {
    pub fn has_state(&self) -> bool {
        self.transaction.is_some() || self.temp_objects.is_some() || !self.advisory_locks.is_empty()
    }

    /// Also drops the transaction.
    pub fn discard_temp_objects(&mut self) {
        *self = Self {
            advisory_locks: std::mem::take(&mut self.advisory_locks),
            ..Self::default()
        };
    }

    pub fn has_uncommitted_temp_writes(&self) -> bool {
        (self.connection.as_deref()).is_some_and(|it| {
            it.has_uncommitted_temp_writes()
                && (it.temp.has_objects || it.temp.may_have_new_objects)
        })
    }

    /// Returns whether SQLite holds pages of the snapshot, which therefore cannot move.
    pub fn is_snapshot_in_use(&self) -> bool {
        (self.connection.as_ref()).is_some_and(|connection| connection.view.is_locked())
    }

    /// Ends the transaction or autocommit statement, and rolls back whatever it has not committed.
    pub fn end_transaction(&mut self, shared: &Shared, id: SessionId) {
        // `last_insert_rowid()` can still show an id that no step has published. That is not worth
        // renumbering the rows of other transactions.
        let writes = self.transaction.iter().map(|it| &it.workspace.write_set);
        for (table, ids) in writes.flat_map(|it| it.get_generated_ids()).filter(|_| {
            are_floors_enabled(shared)
                && !shared
                    .get_locks()
                    .is_blocking_write(id, &LockTarget::Schema)
        }) {
            (shared.task_context.id_floors.borrow_mut()).raise_floor(*table, ids.last);
        }
        if let (Some(transaction), Some(_)) = (&mut self.transaction, self.temp_objects) {
            let mut ids = std::mem::take(&mut transaction.workspace.temp_ids);
            ids.floors.restore_floors(id, 0);
            if ids.floors.has_active_floors() {
                self.rolled_back_temp_ids = Some(ids.into());
            }
        }
        self.roll_back(shared);
        (shared.task_context.id_floors.borrow_mut()).roll_back_transaction(id);
        if !self.advisory_locks.is_empty() {
            (self.advisory_locks).release_scopes(shared, id, |it| it > LockScope::Session);
        }
        shared.release_all_locks(id);
    }

    /// Ends the transaction, and also releases the session-level advisory locks.
    pub fn release_locks(&mut self, shared: &Shared, id: SessionId) {
        std::mem::take(&mut self.advisory_locks).release_scopes(shared, id, |_| true);
        self.end_transaction(shared, id);
    }

    /// Like [`Self::end_transaction`], but keeps all locks except the write lock.
    pub fn roll_back(&mut self, shared: &Shared) {
        self.transaction = None;
        self.reset_connection(shared);
        self.write_guard = None;
    }

    /// Gives the transaction `workspace`, and returns what is left of its previous one without the
    /// connection.
    pub fn replace_workspace(&mut self, shared: &Shared, workspace: Workspace) -> Workspace {
        let Some(transaction) = &mut self.transaction else {
            return workspace;
        };
        let mut previous = std::mem::replace(&mut transaction.workspace, workspace);
        if previous.needs_connection() {
            previous = previous.to_unbuilt();
        }
        self.reset_connection(shared);
        previous
    }

    /// Leaves the effects of the transaction only in its log.
    pub fn discard_workspace(&mut self, shared: &Shared) {
        if let Some(transaction) = &self.transaction {
            self.replace_workspace(shared, transaction.workspace.to_unbuilt());
        }
    }

    /// Gives up the connection, unless the transaction or temp objects need it. No autocommit
    /// statement may be running.
    pub fn release_connection(&mut self, shared: &Shared) {
        if (self.transaction.as_ref()).is_none_or(|it| !it.workspace.needs_connection()) {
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
            let has_spare_memory = shared.task_context.memory_account.has_spare_memory();
            shared.pool.return_connection(connection, has_spare_memory);
        }
    }
}
