//! The rows of a statement that its client has yet to fetch.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem::swap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_pages::Snapshot;
use tenure_protocol::Lsn;
use tenure_protocol::statement::{CursorId, Execution, SessionState};
use tenure_protocol::version::FieldSince;
use tenure_sql::routines::{InputPosition, RowSet};
use tenure_sql::{Translation, Type};
use tenure_transaction::TreeId;

use crate::connection::{Connection, RunningPlan};
use crate::row_state::clause_state::{LockedRow, TempRow};
use crate::sqlite::{TableUse, WritePosition};
use crate::task::{StepInputs, Task};
use crate::workers::WorkerQuery;

pub struct Portal {
    pub id: CursorId,
    /// Whole `DataRow` messages, which precede those of `state`.
    pub rows: Bytes,
    /// What a write reports instead of the number of rows returned.
    pub change_count: Option<u64>,
    pub state: CursorState,
    /// The checksum of the settings of the query's first request, once the query has read a setting.
    pub settings_checksum: Option<u32>,
    /// Present if a locking clause has produced `rows`, or the values of a declared query, ahead of their fetch.
    pub locks: Option<BufferedLocks>,
    pub origin: RowOrigin,
    /// Its query has written for rows after those of its first fetch, which count in [`super::UnfetchedWrites`].
    pub has_written_ahead: bool,
    /// The `CloseCursor` that completes its declaration has yet to arrive.
    pub awaits_declaring_close: bool,
    /// Present for a cursor from `DECLARE`, until it moves to another writer.
    pub tables: Option<Rc<CursorTables>>,
    pub unkeyed_temp_lock: Option<Box<UnkeyedTempLock>>,
}

/// A locking clause that cannot tell which rows of its temp tables it has yet to return.
#[derive(Clone)]
pub struct UnkeyedTempLock {
    pub table_names: Vec<String>,
    /// The length of the transaction's log of page rows when its query started.
    pub page_row_position: usize,
}

/// Where the rows after [`Portal::rows`] come from.
///
/// A `DECLARE` leaves one of the two declared states, since only the first fetch has the formats of the result. That
/// fetch sends the execution again, and leads to one of the first four.
#[derive(Default)]
pub enum CursorState {
    /// There are none.
    #[default]
    Complete,
    /// An autocommit statement has stopped at its row limit, so no fetch can follow.
    Truncated,
    /// Each fetch advances the query.
    Streaming(Box<PortalQuery>),
    /// Each fetch makes the calls of the select list for rows that have been read.
    Calling(Box<PendingCalls>),
    /// The query has produced no row, and can start at its own snapshot at any time.
    DeclaredQuery(Box<PortalQuery>),
    /// The first fetch runs as a statement of its own.
    Declared(Continuation),
}

/// What a statement gets from the cursor that it continues.
#[derive(Clone)]
pub enum Continuation {
    Start(Box<PostponedStart>),
    Values(Box<DeclaredValues>),
    Calls(Box<PendingCalls>),
}

/// A declared query that starts at its first fetch, because starting it has effects.
#[derive(Clone)]
pub struct PostponedStart {
    /// Present if a later snapshot could give the query other rows: the snapshot at its `DECLARE`.
    pub snapshot: Option<Rc<Snapshot>>,
    /// The query runs at the newest state instead, and `snapshot` only shows whether its rows have changed.
    pub needs_newest_rows: bool,
    /// The transaction's writes at its `DECLARE`.
    pub position: WritePosition,
    /// `None` if they are unknown.
    pub tables: Option<Rc<CursorTables>>,
}

/// The result of a declared query that a write has made run to its end. It has yet to be encoded.
#[derive(Clone)]
pub struct DeclaredValues {
    pub rows: Rc<RowSet>,
    /// Present if the query has read a setting: the checksum of the settings at that time.
    pub settings_checksum: Option<u32>,
}

/// The values that a query has read from its tables for the calls of its select list.
#[derive(Clone)]
pub struct CallInput {
    pub rows: Rc<RowSet>,
    pub types: Rc<[Type]>,
    pub position: InputPosition,
    /// Present if the query has read a setting for `rows`: the checksum of the settings at that time.
    pub settings_checksum: Option<u32>,
    /// A locking clause has produced `rows`.
    pub has_locks: bool,
    /// One result for each of `rows`, if that clause is the client's.
    pub locks: Option<BufferedLocks>,
    /// The transaction had started locking by the last fetch, so the reads of `rows` need no further locks.
    pub has_locked_reads: bool,
}

/// A query that has read its tables, and has yet to make calls.
#[derive(Clone)]
pub struct PendingCalls {
    pub input: CallInput,
    pub translation: Rc<Translation>,
    /// The version of the schema at which `translation` was made.
    pub schema_lsn: Lsn,
    /// The execution of the first fetch, with the settings of the last.
    pub execution: Execution,
    /// The checksum of the settings of `execution`.
    pub settings_checksum: u32,
    /// They differ from those of `translation`, which may have another `search_path`.
    pub has_new_settings: bool,
}

/// The tables of a declared query.
pub struct CursorTables {
    /// The trees of the main database that its own statement opens. `None` if some are unknown.
    pub trees: Option<Vec<TreeId>>,
    /// The tables of the main database that it reads, without internal ones.
    pub user_tables: Vec<TreeId>,
    /// Has the names of its temp tables.
    pub table_use: Rc<TableUse>,
    /// It calls a routine that can read any other table at its snapshot.
    pub has_reading_call: bool,
    /// How many of the transaction's savepoints precede its declaration.
    pub savepoint_count: Cell<usize>,
}

impl CursorTables {
    /// Returns whether the rows of the query can depend on `tree`.
    pub fn may_read_tree(&self, tree: TreeId) -> bool {
        self.has_reading_call || (self.trees.as_ref()).is_none_or(|trees| trees.contains(&tree))
    }
}

impl Continuation {
    pub fn get_calls(&self) -> Option<&PendingCalls> {
        match self {
            Self::Calls(calls) => Some(calls),
            Self::Start(_) | Self::Values(_) => None,
        }
    }
}

impl CursorState {
    pub fn get_query(&self) -> Option<&PortalQuery> {
        match self {
            Self::Streaming(query) | Self::DeclaredQuery(query) => Some(query),
            _ => None,
        }
    }

    pub fn get_query_mut(&mut self) -> Option<&mut PortalQuery> {
        match self {
            Self::Streaming(query) | Self::DeclaredQuery(query) => Some(query),
            _ => None,
        }
    }

    pub fn get_calls(&self) -> Option<&PendingCalls> {
        match self {
            Self::Calling(calls) | Self::Declared(Continuation::Calls(calls)) => Some(calls),
            _ => None,
        }
    }

    pub fn get_calls_mut(&mut self) -> Option<&mut PendingCalls> {
        match self {
            Self::Calling(calls) | Self::Declared(Continuation::Calls(calls)) => Some(calls),
            _ => None,
        }
    }

    /// Returns what the statement of the next fetch continues, if that fetch is one.
    pub fn copy_continuation(&self) -> Option<Continuation> {
        match self {
            Self::Calling(calls) => Some(Continuation::Calls(calls.clone())),
            Self::Declared(continuation) => Some(continuation.clone()),
            _ => None,
        }
    }

    pub fn is_declared(&self) -> bool {
        matches!(self, Self::DeclaredQuery(_) | Self::Declared(_))
    }

    pub fn is_complete(&self) -> bool {
        matches!(self, Self::Complete)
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
    /// The time that producing those rows took, which starting the query again would repeat.
    pub run_time: Duration,
    /// It runs on its session's own connection. Temp objects and private pages have no earlier versions,
    /// so it must finish before its transaction writes again.
    pub is_private: bool,
    /// Set only in a handoff, for [`CursorState::DeclaredQuery`].
    pub is_declared: bool,
    /// The CRC-32 of the messages of the produced rows, which a repeated query must reproduce. `None` after a handoff in
    /// cluster version 6, until the query is repeated.
    #[serde(with = "FieldSince::<7>")]
    pub row_checksum: Option<u32>,
}

/// Returns the checksum of the rows with `checksum`, followed by `rows`. The checksum of no rows is 0.
pub fn extend_row_checksum(checksum: u32, rows: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(rows);
    hasher.finalize()
}

impl QueryDefinition {
    /// Precedes and follows each run of the query in `task`. All its rows thus see the inputs and the session's change
    /// counters of its start, as they do when it is repeated.
    pub fn swap_inputs(&mut self, task: &Task) {
        let mut state = task.environment.state.get();
        swap(&mut self.inputs, &mut task.environment.inputs.borrow_mut());
        swap(&mut self.state.change_count, &mut state.change_count);
        swap(
            &mut self.state.total_change_count,
            &mut state.total_change_count,
        );
        swap(
            &mut self.state.last_insert_rowid,
            &mut state.last_insert_rowid,
        );
        task.environment.state.set(state);
    }

    /// Follows the production of `row_count` rows with the messages `rows`.
    pub fn add_produced_rows(&mut self, row_count: u64, rows: &[u8]) {
        let checksum = self
            .row_checksum
            .or((self.produced_row_count == 0).then_some(0));
        self.row_checksum = checksum.map(|checksum| extend_row_checksum(checksum, rows));
        self.produced_row_count += row_count;
    }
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
            state: CursorState::Complete,
            settings_checksum: None,
            locks: None,
            origin: RowOrigin::Permanent,
            has_written_ahead: false,
            awaits_declaring_close: false,
            tables: None,
            unkeyed_temp_lock: None,
        }
    }

    pub fn create_empty() -> Self {
        Self::with_rows(Bytes::new(), None)
    }

    /// Returns whether a later fetch may return a row of a locking clause.
    pub fn locks_rows(&self) -> bool {
        self.iter_locks().next().is_some()
            || self.state.get_query().is_some_and(PortalQuery::locks_rows)
    }

    pub fn iter_locks(&self) -> impl Iterator<Item = &BufferedLocks> {
        (self.locks.iter()).chain(
            self.state
                .get_calls()
                .and_then(|it| it.input.locks.as_ref()),
        )
    }

    /// Returns whether it depends on state that no handoff transfers. The transaction has `page_row_count` page rows.
    pub fn is_immovable(&self, page_row_count: usize) -> bool {
        let has_immovable_state = match &self.state {
            CursorState::Complete => false,
            CursorState::Streaming(query) | CursorState::DeclaredQuery(query) => {
                query.has_external_reads()
                    || query.locks_rows() && query.definition.page_row_position < page_row_count
            }
            CursorState::Truncated | CursorState::Calling(_) | CursorState::Declared(_) => true,
        };
        has_immovable_state
            || self.unkeyed_temp_lock.is_some()
            || !self.rows.is_empty()
                && (self.locks.is_some() || self.origin != RowOrigin::Permanent)
    }
}

impl PortalQuery {
    /// The next fetch starts it.
    pub fn new(definition: QueryDefinition, snapshot: Rc<Snapshot>) -> Box<Self> {
        Box::new(Self {
            definition,
            snapshot,
            stream: None,
            is_snapshot_fixed: false,
        })
    }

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
