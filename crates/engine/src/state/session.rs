//! What a session has on the writer: a transaction, temp objects, advisory locks or a running request.
//!
//! A session with none of these has no entry in the [`SessionTable`]. A request takes the
//! [`Session`] out of the table while it runs, and leaves its task there to be interrupted.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_protocol::statement::StateId;
use tenure_protocol::{IsolationLevel, SessionId};

use crate::connection::Connection;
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
    pub fn get_isolation(&self) -> Option<IsolationLevel> {
        match self {
            Self::Idle(session) => session.transaction.as_ref().map(|it| it.isolation),
            Self::Running(task) => Some(task.environment.state.get().isolation.get_level()),
        }
    }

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
}
