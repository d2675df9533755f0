//! The state that the steps of a transaction have built up.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::CursorId;

use super::{LoggedStep, WriteSet};
use crate::connection::RunningPlan;
use crate::memory::{MIN_RESERVED_SIZE, MemoryAccount, Reservation};
use crate::pages::{Snapshot, UndoPosition};
use crate::temp_ids::TempIds;

/// Where the effects of a transaction's steps are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Residence {
    /// In the workspace, so any connection can run the next statement.
    #[default]
    Detached,
    /// Partly in an open transaction of the session's connection. Between steps, that is so only for
    /// the holder of the write lock and after a write to a temp object.
    Attached,
    /// Only in the step log, after a move or a rollback by SQLite. The next step first runs the log.
    Unbuilt,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Savepoint {
    pub name: String,
    pub undo_position: UndoPosition,
    /// The number of rows in the write set.
    pub write_count: usize,
}

pub enum Cursor {
    /// It needs the session's connection.
    Streaming(RunningPlan),
    /// A read that was cheap and has not been fetched from. Running this step reopens it.
    Evicted(Box<LoggedStep>),
    Buffered {
        /// Whole `DataRow` messages.
        rows: Bytes,
        /// What a write reports instead of the number of rows returned.
        change_count: Option<u64>,
    },
}

#[derive(Default)]
pub struct Workspace {
    pub residence: Residence,
    /// `None` before the first statement, and for the holder of the write lock.
    pub snapshot: Option<Rc<Snapshot>>,
    /// An attached connection knows each savepoint by its index here.
    pub savepoints: Vec<Savepoint>,
    pub cursors: Vec<(CursorId, Cursor)>,
    pub write_set: WriteSet,
    pub temp_ids: TempIds,
    /// A schema change has stored the id floors. A rollback to a savepoint does not clear this.
    pub has_stored_floors: bool,
    pub defers_foreign_keys: bool,
    /// Private pages were committed while a deferred foreign key was violated. Only a replay in a
    /// single SQLite transaction shows whether it still is.
    pub has_unchecked_foreign_key: bool,
    /// It is unbuilt after a move, and had no write before.
    pub has_moved_without_writes: bool,
    /// For the private pages and the write set, or after a move for the rebuild.
    pub(crate) reservation: Option<Reservation>,
}

impl Workspace {
    /// Returns what is left if the effects of all steps are dropped. The savepoints stay, since they
    /// decide whether an error ends the transaction, and so do the ids that its rollback must keep.
    pub fn to_unbuilt(&self) -> Self {
        Self {
            residence: Residence::Unbuilt,
            snapshot: self.snapshot.clone(),
            savepoints: self.savepoints.clone(),
            temp_ids: self.temp_ids.clone(),
            ..Self::default()
        }
    }

    pub(crate) fn add_writes(&mut self, writes: WriteSet, account: &Arc<MemoryAccount>) {
        self.write_set.append(writes);
        self.reserve_memory(self.get_size(), account);
    }

    /// Returns the size of the private pages and the write set.
    pub fn get_size(&self) -> usize {
        self.write_set.get_size() + self.get_private_page_count() * PAGE_SIZE
    }

    pub fn get_buffered_size(&self) -> usize {
        (self
            .cursors
            .iter()
            .map(|(_, cursor)| cursor.get_buffered_size()))
        .sum()
    }

    pub(crate) fn reserve_memory(&mut self, size: usize, account: &Arc<MemoryAccount>) {
        self.reservation = (size >= MIN_RESERVED_SIZE).then(|| Reservation::new(account, size));
    }

    pub fn start_step(&self) {
        self.snapshot.iter().for_each(|it| it.start_step());
    }

    pub fn is_step_outdated(&self) -> bool {
        (self.snapshot.as_ref()).is_some_and(|snapshot| snapshot.is_step_outdated())
    }

    pub fn has_streaming_cursor(&self) -> bool {
        (self.cursors.iter()).any(|(_, cursor)| matches!(cursor, Cursor::Streaming(_)))
    }

    pub fn has_evicted_cursor(&self) -> bool {
        (self.cursors.iter()).any(|(_, cursor)| matches!(cursor, Cursor::Evicted(_)))
    }

    pub fn needs_connection(&self) -> bool {
        self.residence == Residence::Attached || self.has_streaming_cursor()
    }

    pub fn may_have_writes(&self) -> bool {
        match self.residence {
            // A write of the snapshot's own values changes no page, but may change the head.
            Residence::Detached => {
                self.get_private_page_count() > 0 || self.write_set.has_written_row()
            }
            Residence::Attached => true,
            Residence::Unbuilt => !self.has_moved_without_writes,
        }
    }

    pub fn get_private_page_count(&self) -> usize {
        (self.snapshot.as_ref()).map_or(0, |snapshot| snapshot.get_private_page_count())
    }
}

impl Cursor {
    pub fn create_empty() -> Self {
        Self::Buffered {
            rows: Bytes::new(),
            change_count: None,
        }
    }

    pub fn get_buffered_size(&self) -> usize {
        match self {
            Self::Streaming(_) | Self::Evicted(_) => 0,
            Self::Buffered { rows, .. } => rows.len(),
        }
    }
}
