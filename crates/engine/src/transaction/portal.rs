//! The rows of a statement that its client has yet to fetch.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{CursorId, Execution, SessionState};

use crate::connection::{Connection, RunningPlan};
use crate::pages::Snapshot;
use crate::step_inputs::StepInputs;
use crate::workers::WorkerQuery;

pub struct Portal {
    pub id: CursorId,
    /// Whole `DataRow` messages, which precede those of `query`.
    pub rows: Bytes,
    /// What a write reports instead of the number of rows returned.
    pub change_count: Option<u64>,
    pub query: Option<Box<PortalQuery>>,
    /// That of the query's first request, once it has read a setting.
    pub settings_checksum: Option<u32>,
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
    pub produced_row_count: u64,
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
        }
    }

    pub fn create_empty() -> Self {
        Self::with_rows(Bytes::new(), None)
    }

    pub fn is_declared(&self) -> bool {
        (self.query.as_ref()).is_some_and(|query| query.definition.is_declared)
    }
}

impl PortalQuery {
    pub fn find_settings_checksum(&self) -> Option<u32> {
        (self.definition.inputs.has_read_setting).then_some(self.definition.state.settings_checksum)
    }

    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.definition.execution.get_size()
    }
}
