//! An open transaction, as a value that needs no connection between its statements.
//!
//! Its [`StepLog`] determines everything else about it. Running the log at a snapshot builds a
//! [`Workspace`], which is how a transaction is validated, moves to a newer snapshot, and moves to
//! another writer. Its locks are in the database's lock table, under its session's id.

mod cost;
mod step_log;
mod workspace;
mod write_index;
mod write_set;

use std::rc::Rc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::ConcurrencyControl;
use tenure_protocol::statement::{CursorId, StateId};

pub use self::cost::Cost;
pub use self::step_log::{LoggedStep, StepLog};
pub use self::workspace::{Cursor, Residence, Savepoint, Workspace};
pub use self::write_set::{GeneratedRowids, WriteSet, WriteSummary};
use crate::connection::InsertForm;
use crate::locks::{Fingerprint, LockMode, LockTarget};
use crate::pages::{QueryPages, Snapshot, Version};

/// A transaction passes through `Reading`, `Locking` and `Exclusive` in this order, and may skip any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Declared `READ ONLY`. It reads a snapshot and takes no lock.
    ReadOnly,
    /// It has only read its snapshot, and holds at most predicted locks.
    Reading,
    /// It writes to private pages and locks rows. It takes the write lock only to commit.
    Locking,
    /// It holds the write lock, and runs at the head.
    Exclusive,
}

/// A read whose outcome, whether the transaction goes on to write what it read, will be learned.
#[derive(Clone, Serialize, Deserialize)]
pub struct ObservedRead {
    pub statement: Fingerprint,
    pub target: LockTarget,
    pub is_followed_by_write: bool,
}

/// What is known of a cursor whose rows a move to a newer snapshot can change.
#[derive(Clone, Serialize, Deserialize)]
pub struct CursorCheck {
    pub cursor: CursorId,
    /// It is closed until its first fetch.
    pub is_declared: bool,
    /// The step in the log that declared or opened it.
    pub step_index: usize,
    pub fetched_row_count: u64,
    /// The snapshot has moved or is about to, so replays hash its rows.
    pub is_active: bool,
    /// Its rows need no hashing, but the first fetch must choose those that the declaration has locked.
    pub is_locked: bool,
    /// For each part of its result at the declaration, the index of the first row and a digest.
    pub digests: Vec<(u64, u64)>,
    /// A fetch draws other random values than the hashing, so any change to these pages may show.
    pub random_query_pages: Option<QueryPages>,
    /// Present if the result at the current snapshot may differ after this many rows.
    pub unchanged_row_count: Option<u64>,
    /// Present if `digests` covers only the first rows, and the next fetch must hash the others.
    pub deferred_base: Option<DeferredBase>,
}

/// The version at which a cursor was opened.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeferredBase {
    pub version: Version,
    /// Keeps the pages of `version` readable.
    #[serde(skip)]
    pub snapshot: Option<Rc<Snapshot>>,
}

pub struct Transaction {
    pub id: StateId,
    pub mode: ConcurrencyControl,
    pub phase: Phase,
    pub step_count: u32,
    pub insert_form: InsertForm,
    /// `None` once it has outgrown its limit, which a `Locking` transaction avoids.
    pub log: Option<StepLog>,
    pub workspace: Workspace,
    pub cursor_checks: Vec<CursorCheck>,
    /// The locks of locking clauses that only declarations have requested. No client has relied on them.
    pub declared_locks: FxHashMap<LockTarget, LockMode>,
    pub observed_reads: Vec<ObservedRead>,
    /// Its client prefers waits to aborts, so each of its writes locks its rows.
    pub has_locking_clause: bool,
    /// Set once a predicted lock has passed its timeout, after which it takes no other.
    pub has_expired_prediction: bool,
}

impl Transaction {
    pub fn has_locks(&self) -> bool {
        matches!(self.phase, Phase::Locking | Phase::Exclusive)
    }

    pub fn locks_key_ranges(&self) -> bool {
        self.mode == ConcurrencyControl::Hybrid || self.has_locking_clause
    }

    /// Returns whether another writer must run the log to continue the transaction.
    pub fn needs_rebuild_after_move(&self) -> bool {
        self.has_locks()
            || !self.workspace.cursors.is_empty()
            || self.workspace.residence != Residence::Detached
    }
}
