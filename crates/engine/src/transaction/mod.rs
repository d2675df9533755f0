//! An open transaction, as data that needs no connection between its statements.
//!
//! Its statements read a committed [`Snapshot`] and write to a [`WriteBuffer`]. Its locks are in the
//! database's lock table, under its session's id.

mod access;
mod checkpoint;
mod errors;
mod own_writes;
mod page_removals;
mod page_row_log;
mod page_writes;
mod portal;
mod savepoint;
mod statement_scans;
mod table_reads;
mod unfetched_writes;

use std::rc::Rc;
use std::sync::Arc;

use tenure_pages::Snapshot;
use tenure_protocol::statement::{CursorId, StateId};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, Lsn};
use tenure_runtime::memory::{MemoryAccount, Reservation, free_memory};
use tenure_transaction::{
    ChannelActions, CommitIndex, CommitReads, Read, ReadSet, RemovedRow, SkippingScans, WriteBuffer,
};

pub use self::access::{
    AccessOptions, AccessOutcome, ReadRecording, Restart, StatementAccess, WriteTarget,
    get_clause_mode, get_write_mode,
};
pub use self::checkpoint::{Checkpoint, UndoLogs};
pub use self::errors::{
    create_conflict_error, create_newer_table_error, create_update_conflict_error,
};
pub use self::page_removals::PageRemovals;
pub use self::page_row_log::PageRowLog;
pub use self::page_writes::{PageChanges, PageWrites, compute_view_lock_id};
pub use self::portal::{
    BufferedLocks, CallInput, Continuation, CursorState, CursorTables, DeclaredValues, LocalStream,
    PendingCalls, Portal, PortalQuery, PostponedStart, QueryDefinition, RowLocks, RowOrigin,
    Stream, UnkeyedTempLock, extend_row_checksum,
};
pub use self::savepoint::Savepoint;
pub use self::statement_scans::StatementScans;
pub use self::table_reads::TableReads;
pub use self::unfetched_writes::{UnfetchedWrites, WriteTracker};
use crate::foreign_keys::DeferredChecks;
use crate::locks::{Locks, RecordingGuard};
use crate::sqlite::WritePosition;

/// What a serializable transaction keeps from its first query with `SKIP LOCKED` on.
pub struct SkippingState {
    pub scans: SkippingScans,
    /// Keeps the commits that `scans` may have missed in the commit index.
    pub snapshot: Rc<Snapshot>,
    pub _recording_guard: RecordingGuard,
}

pub struct Transaction {
    pub id: StateId,
    pub isolation: IsolationLevel,
    pub mode: ConcurrencyControl,
    pub is_read_only: bool,
    /// It has one statement, and ends with that statement's step.
    pub is_autocommit: bool,
    pub step_count: u32,
    /// Dropped before the session's connection, on which one may be running.
    pub portals: Vec<Portal>,
    pub unfetched_writes: UnfetchedWrites,
    /// `None` before the first statement, and between those of `READ COMMITTED`.
    pub snapshot: Option<Rc<Snapshot>>,
    /// The transaction's own, while `snapshot` is that of a statement which runs at the head.
    pub original_snapshot: Option<Rc<Snapshot>>,
    /// The length of `buffer` before the first statement that inserted a key which `snapshot` may still have.
    pub key_reuse_index: Option<usize>,
    pub buffer: WriteBuffer,
    /// No commit up to `snapshot` has changed it since it was read.
    pub read_set: ReadSet,
    pub read_tables: TableReads,
    pub skipping_scans: Option<Box<SkippingState>>,
    /// The reads of foreign key checks under a savepoint. Locks stand for them until a rollback releases those.
    pub check_reads: Vec<Read>,
    pub deferred_checks: DeferredChecks,
    pub channel_actions: ChannelActions,
    /// Present once it writes to the private pages of `snapshot`, which then include `buffer`.
    pub page_writes: Option<PageWrites>,
    pub page_rows: PageRowLog,
    pub savepoints: Vec<Savepoint>,
    pub reservation: Option<Reservation>,
}

impl Transaction {
    pub fn new(id: StateId, isolation: IsolationLevel, mode: ConcurrencyControl) -> Self {
        Self {
            id,
            isolation,
            mode,
            is_read_only: false,
            is_autocommit: false,
            step_count: 0,
            portals: Vec::new(),
            unfetched_writes: UnfetchedWrites::default(),
            snapshot: None,
            original_snapshot: None,
            key_reuse_index: None,
            buffer: WriteBuffer::default(),
            read_set: ReadSet::default(),
            read_tables: TableReads::default(),
            skipping_scans: None,
            check_reads: Vec::new(),
            deferred_checks: DeferredChecks::default(),
            channel_actions: ChannelActions::default(),
            page_writes: None,
            page_rows: PageRowLog::default(),
            savepoints: Vec::new(),
            reservation: None,
        }
    }

    /// Returns whether a statement can take the newest snapshot whatever has been read before.
    pub fn has_statement_snapshots(&self) -> bool {
        self.is_autocommit
            || self.isolation == IsolationLevel::ReadCommitted
            || self.original_snapshot.is_some()
    }

    /// Returns false if its reads cannot be validated. Only a handoff from an earlier release brings such a transaction.
    pub fn has_snapshot_for_reads(&self) -> bool {
        self.snapshot.is_some() || self.has_statement_snapshots() || self.read_set.is_empty()
    }

    /// Follows a step that has opened the snapshot and shown nothing of it.
    pub fn discard_first_snapshot(&mut self) {
        if self.page_writes.is_none() {
            (self.snapshot, self.read_set) = (None, ReadSet::default());
            self.skipping_scans = None;
        }
    }

    pub fn get_serializable_lsn(&self) -> Option<Lsn> {
        let snapshot = self.snapshot.as_ref().filter(|_| self.is_serializable())?;
        Some(snapshot.get_version().lsn)
    }

    pub fn get_original_lsn(&self) -> Option<Lsn> {
        Some(self.original_snapshot.as_ref()?.get_version().lsn)
    }

    pub fn truncate_buffer(&mut self, length: usize) {
        self.buffer.truncate(length);
        self.key_reuse_index.take_if(|index| *index >= length);
    }

    /// Makes the commit validate the elements of `check_reads` from `start` on.
    pub fn validate_check_reads(&mut self, start: usize) {
        let reads = self.check_reads.drain(start.min(self.check_reads.len())..);
        reads.for_each(|read| self.read_set.add_read(read));
        for savepoint in &mut self.savepoints {
            savepoint.check_read_count = savepoint.check_read_count.min(start);
        }
    }

    pub fn get_skipping_scans(&self) -> Option<&SkippingScans> {
        self.skipping_scans.as_ref().map(|it| &it.scans)
    }

    /// Returns `None` unless a query with `SKIP LOCKED` has missed a commit.
    pub fn find_serial_lsn(&self, commits: &CommitIndex) -> Option<Lsn> {
        self.get_skipping_scans()?.find_serial_lsn(commits)
    }

    /// Returns what its commit must add to the commit index.
    pub fn copy_commit_reads(&self, locks: &Locks) -> Option<CommitReads> {
        (locks.read_recorder.is_recording()).then(|| match self.is_serializable() {
            true => CommitReads::new(&self.read_set, self.get_skipping_scans()),
            false => CommitReads::default(),
        })
    }

    /// Precedes the end of a transaction that commits no change.
    pub fn log_reads(&self, locks: &Locks) {
        if let Some(snapshot) = &self.snapshot
            && let Some(reads) = self.copy_commit_reads(locks)
        {
            (locks.read_recorder.log.borrow_mut()).record_reads(snapshot.get_version().lsn, reads);
        }
    }

    pub fn get_skipping_scans_size(&self) -> usize {
        self.get_skipping_scans().map_or(0, SkippingScans::get_size)
    }

    pub fn is_serializable(&self) -> bool {
        self.isolation == IsolationLevel::Serializable
    }

    /// Returns whether a portal has yet to read rows from its snapshot.
    pub fn has_unfinished_query(&self) -> bool {
        self.iter_queries().next().is_some()
    }

    /// Iterates over the queries that have yet to read rows from their snapshots.
    pub fn iter_queries(&self) -> impl Iterator<Item = &PortalQuery> + Clone {
        self.portals.iter().filter_map(|it| it.state.get_query())
    }

    pub fn iter_queries_mut(&mut self) -> impl Iterator<Item = &mut PortalQuery> {
        self.portals
            .iter_mut()
            .filter_map(|it| it.state.get_query_mut())
    }

    /// Returns the writes that a query which starts now sees.
    pub fn get_write_position(&self) -> WritePosition {
        WritePosition {
            buffer_length: self.buffer.len(),
            page_row_position: self.page_rows.get_position(),
        }
    }

    /// Returns whether a portal depends on state that no handoff transfers.
    pub fn has_immovable_portal(&self) -> bool {
        let has_unfetched_writes = !self.unfetched_writes.is_empty()
            || (self.savepoints.iter()).any(|it| !it.checkpoint.unfetched_writes.is_empty());
        has_unfetched_writes
            || (self.portals.iter()).any(|it| it.is_immovable(self.page_rows.get_position()))
    }

    pub fn remove_portal(&mut self, id: CursorId) -> Option<Portal> {
        let index = self.portals.iter().position(|portal| portal.id == id)?;
        Some(self.portals.swap_remove(index))
    }

    pub fn get_page_removals(&self) -> &[RemovedRow] {
        (self.page_writes.as_ref()).map_or(&[], |it| it.changes.removals.get_rows())
    }

    /// Returns the rows that it has deleted or moved, from the first to the last.
    pub fn list_removed_rows(&self) -> Vec<RemovedRow> {
        let page_removals = self.get_page_removals().iter().cloned();
        (self.buffer.iter_removed_rows().chain(page_removals)).collect()
    }

    /// Returns the size of the rows that the portals have produced and not sent.
    pub fn get_unsent_size(&self) -> usize {
        self.portals.iter().map(|portal| portal.rows.len()).sum()
    }

    /// Estimates the bytes that it has allocated. Locks, deferred checks and rows count by themselves.
    pub fn get_size(&self) -> usize {
        let queries = self.iter_queries();
        let locks = self.portals.iter().flat_map(Portal::iter_locks);
        self.buffer.get_size()
            + self.read_set.get_size()
            + self.get_skipping_scans_size()
            + self.page_rows.get_size()
            + self.check_reads.capacity() * size_of::<Read>()
            + locks.map(|it| it.get_size()).sum::<usize>()
            + self.channel_actions.get_size()
            + (self.snapshot.as_ref()).map_or(0, |snapshot| snapshot.get_private_size())
            + queries.map(|query| query.get_size()).sum::<usize>()
    }

    /// Counts its current size against `account`.
    pub fn reserve_memory(&mut self, account: &Arc<MemoryAccount>) {
        match (self.get_size(), &mut self.reservation) {
            (size, Some(reservation)) => reservation.resize(size),
            (0, None) => {}
            (size, reservation) => *reservation = Some(Reservation::new(account, size)),
        }
    }

    /// Frees the buffer without stalling the thread.
    pub fn discard_buffer(&mut self) {
        let block_count = self.buffer.len();
        free_memory(std::mem::take(&mut self.buffer), block_count);
    }
}
