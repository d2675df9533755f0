//! What a session asks of the lock table.

use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;

use super::{LockMode, TableMode};
use crate::{Key, TreeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AdvisoryKey {
    pub number: i64,
    /// The client passed two integers, which are keys apart from any `bigint`.
    pub is_pair: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LockTarget {
    /// Every transaction that writes or locks rows shares it.
    Database,
    Table(TreeId),
    /// A rowid, a primary key, or the key of a unique index.
    Key(TreeId, Key),
    Advisory(AdvisoryKey),
    /// The session holds it until it next releases any lock. Others only wait for it.
    Release(SessionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    /// It lasts until the transaction ends, or rolls back to an earlier savepoint.
    Transaction,
    /// It lasts until it is released by itself.
    Session,
    /// Like `Transaction`, but it only avoids a failure of validation. A deadlock ends it, or the wait.
    Optional,
    /// Like `Optional`, for a transaction that may only read. It also has a timeout.
    Predicted,
}

impl LockKind {
    pub fn is_required(self) -> bool {
        matches!(self, Self::Transaction | Self::Session)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub target: LockTarget,
    pub mode: LockMode,
    pub kind: LockKind,
    /// The table that is locked before the target, to exclude `LOCK TABLE`.
    pub table: Option<TreeId>,
    /// Its transaction will end without waiting for its client.
    pub is_autocommit: bool,
}

impl LockRequest {
    pub fn new(target: LockTarget, mode: LockMode, kind: LockKind) -> Self {
        Self {
            target,
            mode,
            kind,
            table: None,
            is_autocommit: false,
        }
    }

    /// `tree` is `table` or one of its indexes.
    pub fn for_key(table: TreeId, tree: TreeId, key: Key, mode: LockMode) -> Self {
        Self {
            table: Some(table),
            ..Self::new(LockTarget::Key(tree, key), mode, LockKind::Transaction)
        }
    }

    pub fn for_table(table: TreeId, mode: TableMode) -> Self {
        Self::new(
            LockTarget::Table(table),
            LockMode::Table(mode),
            LockKind::Transaction,
        )
    }

    pub fn for_database(is_exclusive: bool) -> Self {
        let mode = if is_exclusive {
            LockMode::Exclusive
        } else {
            LockMode::Share
        };
        Self::new(LockTarget::Database, mode, LockKind::Transaction)
    }

    /// Returns the request that must be granted before this one.
    pub fn get_parent(&self) -> Option<Self> {
        match (&self.target, self.table) {
            // Its holder writes nothing, so it can run beside an exclusive transaction.
            (LockTarget::Table(_), _) if self.mode == LockMode::Table(TableMode::AccessShare) => {
                None
            }
            (LockTarget::Table(_), _) => Some(Self::for_database(false)),
            (_, Some(table)) => Some(Self::new(
                LockTarget::Table(table),
                self.mode.get_table_mode(),
                LockKind::Transaction,
            )),
            _ => None,
        }
    }
}
