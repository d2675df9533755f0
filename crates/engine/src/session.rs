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
use crate::locks::AdvisoryLocks;
use crate::task::Task;
use crate::transaction::Transaction;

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
    /// Names the committed contents of the connection's temp database.
    pub temp_objects: Option<StateId>,
    pub advisory_locks: AdvisoryLocks,
}

impl SessionSlot {
    pub fn get_idle_transaction(&mut self) -> Option<&mut Transaction> {
        match self {
            Self::Idle(session) => session.transaction.as_deref_mut(),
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
        (self.connection.as_deref()).is_some_and(Connection::has_uncommitted_temp_objects)
    }

    /// Ends the transaction or autocommit statement, and rolls back whatever it has not committed.
    pub fn end_transaction(&mut self, shared: &Shared, id: SessionId) {
        if let Some(mut transaction) = self.transaction.take() {
            (transaction.portals.drain(..)).for_each(|portal| shared.close_portal(portal));
            transaction.discard_buffer();
        }
        self.reset_connection(shared);
        shared.get_sequences().end_transaction(id);
        shared.get_locks().release_transaction_locks(id);
    }

    /// Ends the transaction, and also releases the session-level advisory locks.
    pub fn release_locks(&mut self, shared: &Shared, id: SessionId) {
        std::mem::take(&mut self.advisory_locks).release_all(shared.get_locks(), id);
        self.end_transaction(shared, id);
    }

    /// Rolls back SQLite's transaction, and gives up the connection unless temp objects need it.
    fn reset_connection(&mut self, shared: &Shared) {
        let temp_objects = self.temp_objects.take();
        let Some(mut connection) = self.connection.take() else {
            return;
        };
        if !connection.temp.has_objects {
            return shared.return_connection(connection);
        }
        // Otherwise closing the connection completes the rollback, and the session's next request is refused.
        if connection.release_snapshot().is_ok() {
            let is_changed = std::mem::take(&mut connection.temp.is_changed);
            self.temp_objects = (is_changed.then(|| shared.create_state_id())).or(temp_objects);
            self.connection = Some(connection);
        }
    }
}
