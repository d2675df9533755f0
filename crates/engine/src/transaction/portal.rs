//! The rows of a statement that its client has yet to fetch.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_pages::Snapshot;
use tenure_protocol::Lsn;
use tenure_protocol::statement::{CursorId, Execution, SessionState};
use tenure_sql::routines::{InputPosition, RowSet};
use tenure_sql::{Translation, Type};
use tenure_transaction::TreeId;

use crate::connection::{Connection, RunningPlan};
use crate::row_state::clause_state::{LockedRow, TempRow};
use crate::sqlite::WritePosition;
use crate::task::StepInputs;
use crate::workers::WorkerQuery;

pub struct Portal {
    pub id: CursorId,
    /// Whole `DataRow` messages, which precede those of `query`.
    pub rows: Bytes,
    /// What a write reports instead of the number of rows returned.
    pub change_count: Option<u64>,
    pub query: Option<Box<PortalQuery>>,
    /// The checksum of the settings of the query's first request, once the query has read a setting.
    pub settings_checksum: Option<u32>,
    /// Present if a locking clause has produced `rows`, or the values of a declared query, ahead of their fetch.
    pub locks: Option<BufferedLocks>,
    pub origin: RowOrigin,
    /// Its query has written for rows after those of its first fetch, which count in [`super::UnfetchedWrites`].
    pub has_written_ahead: bool,
    /// These follow `rows`.
    pub pending_rows: Option<Box<PendingRows>>,
}

/// Values that a query has read from its tables, and that have yet to become rows of its result.
#[derive(Clone, Default)]
pub struct PendingRows {
    pub rows: Rc<RowSet>,
    pub position: InputPosition,
    /// Present if `rows` are the input of the statement's calls, and not its result.
    pub input_types: Option<Rc<[Type]>>,
    /// Present with `input_types`: the translation of those calls, and the `schema_lsn` at which it was made.
    pub translation: Option<(Rc<Translation>, Lsn)>,
    /// The transaction had started locking by the last fetch, so the reads of `rows` need no further locks.
    pub has_locked_reads: bool,
    /// The execution of the first fetch, with the settings of the last.
    pub execution: Option<Execution>,
    /// The checksum of the settings of `execution`.
    pub settings_checksum: u32,
    /// They differ from those of `translation`, which may have another `search_path`.
    pub has_new_settings: bool,
    /// Present if the query has read a setting for `rows`: the checksum at that time.
    pub input_checksum: Option<u32>,
    /// A locking clause has produced `rows`.
    pub has_locks: bool,
    /// One result for each of `rows`, if they are the input of a client's cursor with such a clause.
    pub locks: Option<BufferedLocks>,
    /// Present if the query has not even started: the snapshot and the length of the buffer at its `DECLARE`.
    pub postponed_start: Option<(Rc<Snapshot>, usize)>,
    /// The first fetch sends its execution again.
    pub is_declared: bool,
    pub precedes_declaring_close: bool,
}

impl PendingRows {
    pub fn new(rows: RowSet, input_types: Option<Rc<[Type]>>) -> Self {
        Self {
            rows: rows.into(),
            input_types,
            ..Self::default()
        }
    }
}

/// What a rollback to a savepoint does to the writes of the functions that have computed a portal's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowOrigin {
    /// They have none, or those precede every savepoint.
    Permanent,
    /// They follow the savepoint at this index.
    AfterSavepoint(usize),
    Undone,
}

/// The rows of tables that a query has locked for one row of its result.
#[derive(Clone)]
pub struct RowLocks {
    pub rows: Box<[LockedRow]>,
    /// The rows of temp tables, which have no locks.
    pub temp_rows: Box<[TempRow]>,
    /// They were locked and current at this LSN.
    pub lsn: Lsn,
}

#[derive(Clone)]
pub struct BufferedLocks {
    /// From `next_index` on, one for each message of [`Portal::rows`].
    pub results: Rc<Vec<RowLocks>>,
    pub next_index: usize,
    pub position: WritePosition,
    pub can_omit_row: bool,
    /// The trees of all [`RowLocks::temp_rows`].
    pub temp_trees: BTreeSet<TreeId>,
    /// A rollback to a savepoint has followed.
    pub may_be_released: bool,
    /// Keeps the later commits in the commit index.
    pub _snapshot: Rc<Snapshot>,
}

impl BufferedLocks {
    pub fn get_size(&self) -> usize {
        self.results.len() * (size_of::<RowLocks>() + size_of::<LockedRow>())
    }
}

/// A query that may have more rows. It sees nothing that was written after its start.
pub struct PortalQuery {
    pub definition: QueryDefinition,
    pub snapshot: Rc<Snapshot>,
    /// Without it, the next fetch starts the query again and skips the rows that it has produced.
    pub stream: Option<Stream>,
    /// A check has failed to show that it has the same rows at a newer snapshot.
    pub is_snapshot_fixed: bool,
}

/// With a snapshot, this determines the rows of a query.
#[derive(Clone, Serialize, Deserialize)]
pub struct QueryDefinition {
    pub execution: Execution,
    pub state: SessionState,
    pub inputs: StepInputs,
    /// How many writes of its transaction's buffer it sees.
    pub buffer_length: usize,
    /// How many entries of [`Transaction::page_rows`](super::Transaction::page_rows) it sees.
    #[serde(skip)]
    pub page_row_position: usize,
    pub produced_row_count: u64,
    /// A writer of another release has produced those rows, and this one has not run it yet.
    #[serde(skip)]
    pub is_from_other_release: bool,
    /// The time that producing those rows took, which starting the query again would repeat.
    pub run_time: Duration,
    /// It runs on its session's own connection. Temp objects and private pages have no earlier versions,
    /// so it must finish before its transaction writes again.
    pub is_private: bool,
    /// It only keeps the state of a `DECLARE`, until the first fetch sends the execution again.
    pub is_declared: bool,
}

/// A suspended SQLite statement.
pub enum Stream {
    Local(LocalStream),
    Worker(WorkerQuery),
}

pub struct LocalStream {
    pub plan: RunningPlan,
    /// `None` for the session's own connection.
    pub connection: Option<Box<Connection>>,
}

impl Stream {
    pub fn get_own_connection(&mut self) -> Option<&mut Box<Connection>> {
        match self {
            Self::Local(stream) => stream.connection.as_mut(),
            Self::Worker(_) => None,
        }
    }
}

impl Portal {
    pub fn with_rows(rows: Bytes, change_count: Option<u64>) -> Self {
        Self {
            id: CursorId::UNUSED,
            rows,
            change_count,
            query: None,
            settings_checksum: None,
            locks: None,
            origin: RowOrigin::Permanent,
            has_written_ahead: false,
            pending_rows: None,
        }
    }

    pub fn create_empty() -> Self {
        Self::with_rows(Bytes::new(), None)
    }

    /// Returns whether a later fetch may return a row of a locking clause.
    pub fn locks_rows(&self) -> bool {
        self.iter_locks().next().is_some() || self.query.as_ref().is_some_and(|it| it.locks_rows())
    }

    pub fn iter_locks(&self) -> impl Iterator<Item = &BufferedLocks> {
        (self.locks.iter()).chain(self.pending_rows.iter().flat_map(|it| &it.locks))
    }

    pub fn is_declared(&self) -> bool {
        (self.query.as_ref()).is_some_and(|query| query.definition.is_declared)
            || (self.pending_rows.as_ref()).is_some_and(|rows| rows.is_declared)
    }
}

impl PortalQuery {
    pub fn locks_rows(&self) -> bool {
        self.definition.inputs.clause_state.is_some()
    }

    /// Returns whether its produced rows depend on the clock or on other sessions.
    pub fn has_external_reads(&self) -> bool {
        self.definition.produced_row_count > 0 && !self.definition.inputs.external_reads.is_empty()
    }

    pub fn find_settings_checksum(&self) -> Option<u32> {
        (self.definition.inputs.has_read_setting).then_some(self.definition.state.settings_checksum)
    }

    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + self.definition.execution.get_size()
            + self.definition.inputs.external_reads.get_size()
    }
}
