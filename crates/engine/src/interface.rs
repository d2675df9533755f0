//! What the engine returns to its host.

use tenure_protocol::page::PageNumber;
use tenure_protocol::record::RecordError;
use tenure_protocol::statement::{Output, Reply, Request, SnapshotId};
use tenure_protocol::{Lsn, SessionId, SqlError};

/// Receives the parts of a large result.
pub trait OutputSink {
    /// Takes `outputs`, which may reach the client once `gate_lsn` is durable. The request continues
    /// when the future completes. An abort or a close drops the future. A cancel or a statement timeout
    /// does so only under a savepoint, and after the first poll, which must take `outputs`.
    fn send_partial(&mut self, outputs: Vec<Output>, gate_lsn: Lsn) -> impl Future<Output = ()>;
}

/// Receives the requests that leave a [`DirectBatch`](crate::DirectBatch). Its methods may call the database.
pub trait RequestHost {
    fn complete_requests(&self, completions: Vec<(SessionId, Completion)>);

    /// Takes requests that have had no effect. They must start without executors before the thread yields, or they
    /// could miss an interrupt.
    fn start_requests(&self, requests: Vec<(SessionId, Request)>);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    pub reply: Reply,
    /// Covers everything that the reply could have observed or written. `None` only if the request
    /// has done nothing but change savepoints or close cursors of a write transaction.
    pub gate_lsn: Option<Lsn>,
    /// Set if the reply depends only on this snapshot, and the session neither writes nor holds a lock.
    pub snapshot: Option<SnapshotId>,
    /// Set if a freeze suspended the request. The steps before this index have run, and `reply` has
    /// their outputs. The others had no effect, and must be sent again with `reply.state`.
    pub resume_step: Option<usize>,
}

/// A failure outside any request. It leaves the database unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("page {number} has {size} bytes, or is outside a database of {page_count} pages")]
    InvalidPage {
        number: PageNumber,
        size: usize,
        page_count: u32,
    },
    #[error("cannot skip from LSN {head_lsn} back to LSN {lsn}")]
    BackwardSkip { head_lsn: Lsn, lsn: Lsn },
    #[error(
        "SQLITE_CONFIG_{option} failed with code {code}: SQLite must be thread-safe, and unused before the engine configures it"
    )]
    SqliteConfiguration { option: &'static str, code: i32 },
    #[error("SQLite must be built without SQLITE_ENABLE_MEMORY_MANAGEMENT")]
    SharedPageCache,
    #[error("cannot import the predecessor's transactions: {0}")]
    InvalidTransfer(String),
    #[error("the open transactions do not fit: {0}")]
    TransferMemory(SqlError),
}

pub(crate) fn create_transfer_error(problem: impl ToString) -> EngineError {
    EngineError::InvalidTransfer(problem.to_string())
}
