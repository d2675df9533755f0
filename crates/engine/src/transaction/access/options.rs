//! What a statement's access is given, and what it leaves.

use std::collections::BTreeSet;

use tenure_protocol::{IsolationLevel, Lsn};
use tenure_transaction::{LockRequest, Read, ReadSet, TreeId};

use crate::locks::{Locks, RecordingGuard};
use crate::transaction::{PageRemovals, PageRowLog, StatementScans, TableReads};

/// Why an attempt of a statement must be undone, and what precedes the next one.
pub enum Restart {
    Wait(LockRequest),
    /// A commit after its snapshot has changed a key that it has locked.
    Stale,
    /// Like `Stale`, for a predicted lock beside unfinished portals. See `cursor/snapshots.rs`.
    StaleBesidePortals,
    /// Like `Stale`, for a snapshot that cannot advance. See `statement/latest_snapshot_retry.rs`.
    RunAtHead {
        /// It has met a changed unique key or a new child, and not a change of a row that it writes.
        is_constraint_check: bool,
    },
    /// It already has what it lacked.
    Repeat,
    /// A freeze has suspended it in the queue of `request`, which excludes all writers of a table or of the database.
    ContinueWait {
        request: LockRequest,
        may_change_schema: bool,
    },
    /// It needs the exclusive lock on the database.
    Exclusive,
    /// It must write pages, because its buffer is full or else cannot hold its kind of change.
    PageWrites {
        is_oversized: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteTarget {
    /// A buffer that would exceed `max_size` bytes causes [`Restart::PageWrites`].
    Buffer {
        max_size: usize,
    },
    Pages,
}

#[derive(Clone, Copy)]
pub struct AccessOptions {
    pub snapshot_lsn: Lsn,
    /// Set if it is below `snapshot_lsn`, and the statement's reads show whether it depends on a later commit.
    pub durable_lsn: Option<Lsn>,
    /// The snapshot LSN of a `REPEATABLE READ` transaction whose statement runs at a newer snapshot.
    pub original_lsn: Option<Lsn>,
    /// See [`PageChanges::original_lsn`](crate::transaction::PageChanges::original_lsn).
    pub page_original_lsn: Option<Lsn>,
    pub write_target: WriteTarget,
    /// How many writes of the buffer the statement sees.
    pub visible_length: usize,
    /// How many entries of the transaction's [`PageRowLog`] the statement sees.
    pub page_row_position: usize,
    /// The transaction has a locking cursor.
    pub records_page_rows: bool,
    pub records_reads: bool,
    /// The reads of volatile routines, which have snapshots of their own, are not recorded.
    pub omits_routine_reads: bool,
    /// Whether to fill [`AccessOutcome::read_tables`].
    pub records_tables: bool,
    /// Whether to fill [`AccessOutcome::check_reads`].
    pub records_check_reads: bool,
    /// False for a statement that looks a sequence up there, since sequences are outside transactions.
    pub records_catalog_use: bool,
    /// Only a query's own reads of `sqlite_schema` are part of its result.
    pub is_query: bool,
    /// False once the client may have some of its rows.
    pub can_restart: bool,
    /// A restart gets a newer snapshot, so a stale attempt goes on to collect its other locks.
    pub can_refresh: bool,
    /// The calls come from a trace, outside a coroutine, so none can wait.
    pub is_replay: bool,
    pub isolation: IsolationLevel,
}

/// The fields of [`AccessOptions`] that decide which of its reads a statement reports.
#[derive(Clone, Copy)]
pub struct ReadRecording {
    pub records_reads: bool,
    pub records_tables: bool,
}

impl ReadRecording {
    pub fn for_autocommit(locks: &Locks, isolation: IsolationLevel, is_query: bool) -> Self {
        Self {
            records_reads: isolation == IsolationLevel::Serializable
                && (!is_query || locks.read_recorder.is_recording()),
            records_tables: false,
        }
    }

    /// `REPEATABLE READ` needs its reads only if it goes on to write pages.
    pub fn for_transaction(isolation: IsolationLevel, can_write_buffer: bool) -> Self {
        let is_read_committed = isolation == IsolationLevel::ReadCommitted;
        Self {
            records_reads: !is_read_committed,
            records_tables: is_read_committed && can_write_buffer,
        }
    }

    /// Returns whether a trace with these reads suffices for a replay with `options`.
    pub fn covers_options(self, options: &AccessOptions) -> bool {
        self.records_reads >= options.records_reads
            && self.records_tables == options.records_tables
            && !options.records_check_reads
            && options.original_lsn.or(options.page_original_lsn).is_none()
    }
}

#[derive(Default)]
pub struct AccessOutcome {
    pub restart: Option<Restart>,
    pub reads: ReadSet,
    pub read_tables: TableReads,
    pub check_reads: Vec<Read>,
    /// Empty unless the transaction is serializable.
    pub skipping_scans: StatementScans,
    /// Present with `skipping_scans`.
    pub recording_guard: Option<RecordingGuard>,
    /// Beyond `reads`, it may depend on a commit after [`AccessOptions::durable_lsn`].
    pub has_undurable_dependency: bool,
    /// A foreign key check has found a row that has changed since a snapshot which cannot advance.
    pub has_found_outdated_row: bool,
    /// A constraint check has found a row that is newer than [`AccessOptions::original_lsn`].
    pub has_found_newer_row: bool,
    /// It has removed a key that may have gained a child since [`AccessOptions::original_lsn`].
    pub has_newer_child: bool,
    /// It has inserted a key that a commit after [`AccessOptions::original_lsn`] has freed.
    pub has_reused_key: bool,
    /// The tables that it has read although they have changed since [`AccessOptions::page_original_lsn`].
    pub newer_tables: Vec<TreeId>,
    /// See [`PageChanges::newer_copies`](crate::transaction::PageChanges::newer_copies).
    pub newer_copies: Vec<TreeId>,
    /// Empty unless the statement writes pages.
    pub written_trees: BTreeSet<TreeId>,
    pub page_removals: PageRemovals,
    pub page_rows: PageRowLog,
}
