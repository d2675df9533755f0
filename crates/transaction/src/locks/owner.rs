//! What one session holds and waits for.

use serde::{Deserialize, Serialize};

use super::intentions::Intentions;
use super::lock::Lock;
use super::{LockKind, LockMode, LockRequest, LockTarget};
use crate::Read;

/// Enough for a transaction that writes two or three rows.
const INITIAL_ACQUISITION_CAPACITY: usize = 10;

/// A point in the sequence of a transaction's acquisitions. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockPosition(pub(super) usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitOutcome {
    /// The target became available. The request may still have to wait for another one.
    Granted,
    /// The lock is not required, and the session goes on without it.
    Abandoned,
    Deadlock,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Acquisition {
    Lock(LockTarget, LockMode, LockKind),
    Read(Box<Read>, LockKind),
}

impl Acquisition {
    /// Estimates the bytes that it takes in the whole table, unused capacity included.
    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Lock(target, ..) => {
                    let key_size = if let LockTarget::Key(_, key) = target {
                        key.get_heap_size()
                    } else {
                        0
                    };
                    2 * (size_of::<(LockTarget, Lock)>() + key_size)
                }
                Self::Read(read, _) => size_of::<Read>() + read.get_size(),
            }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Wait {
    pub request: LockRequest,
    /// The statement will run again from its start, so no result depends on the locks that it has taken.
    pub is_statement_undone: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Owner {
    /// The acquisitions of the kinds `Transaction` and `Optional`, in order. An optional one may have been revoked.
    pub acquisitions: Vec<Acquisition>,
    /// The acquisitions of the kind `Predicted`.
    pub predictions: Vec<Acquisition>,
    pub session_lock_count: usize,
    /// The number of `acquisitions` before the current statement.
    pub statement_start: usize,
    pub wait: Option<Wait>,
    /// The outcome of the last wait, until the session takes it.
    pub outcome: Option<WaitOutcome>,
    /// A deadlock has let a write ignore the read locks of its transaction.
    pub was_deadlocked: bool,
    /// The `acquisitions` that the table's locks do not list. An importer lists them all.
    #[serde(skip)]
    pub intentions: Intentions,
    /// It is false only if no lock on a key or a release has had the session as a holder together with a waiter.
    #[serde(skip)]
    pub may_be_awaited: bool,
}

impl Owner {
    /// Returns the number of bytes that it adds to the table.
    pub fn record_acquisition(&mut self, acquisition: Acquisition) -> usize {
        let (Acquisition::Lock(.., kind) | Acquisition::Read(_, kind)) = acquisition;
        let size = acquisition.get_size();
        if self.acquisitions.capacity() == 0 {
            self.acquisitions.reserve(INITIAL_ACQUISITION_CAPACITY);
        }
        match kind {
            LockKind::Transaction | LockKind::Optional => self.acquisitions.push(acquisition),
            LockKind::Predicted => self.predictions.push(acquisition),
            LockKind::Session => self.session_lock_count += 1,
        }
        size
    }

    pub fn get_statement_acquisitions(&self) -> &[Acquisition] {
        self.acquisitions
            .get(self.statement_start..)
            .unwrap_or_default()
    }

    pub fn count_locks(&self) -> usize {
        self.acquisitions.len() + self.predictions.len() + self.session_lock_count
    }
}
