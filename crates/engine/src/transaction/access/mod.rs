//! Connects the cursors of one running statement to its transaction's buffer, reads and locks.

mod clause_locks;
mod key_locks;
mod options;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_protocol::{ErrorOrigin, IsolationLevel, Lsn, SessionId, SqlError, SqlState};
use tenure_runtime::coroutine::record_work;
use tenure_runtime::memory::{MIN_RESERVED_SIZE, Reservation};
use tenure_runtime::task::create_stop_error;
use tenure_sql::LockStrength;
use tenure_transaction::{
    Key, KeyRange, LockMode, LockRequest, Read, RemovedRow, RowLocation, RowWrite, SortBound,
    TableMode, TreeId, TreeSchema, WriteBuffer,
};

pub use self::options::{AccessOptions, AccessOutcome, ReadRecording, Restart, WriteTarget};
use super::table_reads::create_overwrite_error;
use super::{PageChanges, PageRowLog, TableReads, create_update_conflict_error};
use crate::locks::LockWaiter;
use crate::row_state::clause_state::{ClaimId, CursorKeys};
use crate::sqlite::{
    ClauseOutcome, ClauseRow, KeyLookup, PageLogPosition, SCHEMA_TREE, TreeAccess, WritePosition,
};
use crate::task::Task;

/// The cost of a lock and a buffer entry, in the unit of [`record_work`].
const WRITE_COST: usize = 2048;
const MAX_LOOKUP_COUNT: usize = 16;

pub struct StatementAccess<'a> {
    task: &'a Task,
    waiter: &'a LockWaiter,
    session: SessionId,
    options: AccessOptions,
    /// Starts as that of `options`.
    snapshot_lsn: Cell<Lsn>,
    initial_cpu_time: Duration,
    buffer: RefCell<WriteBuffer>,
    page_rows: &'a PageRowLog,
    /// The tables that the transaction's earlier statements have read.
    read_tables: &'a TableReads,
    /// Those of the transaction's earlier statements.
    page_changes: Option<&'a PageChanges>,
    /// The size of the buffer that is counted against the node, and the part of it that this statement holds.
    reserved_growth: RefCell<(usize, Vec<Reservation>)>,
    /// The latest reads of single keys. If the statement inserts such a key, its lock replaces the read.
    lookups: RefCell<Vec<Read>>,
    /// The rowid that a write has looked up last, until it writes or finds a duplicate.
    last_rowid: Cell<Option<(TreeId, i64)>>,
    /// The keys that its uniqueness checks have not found since its last write.
    absent_keys: RefCell<Vec<(Rc<TreeSchema>, Key)>>,
    /// The tables that the cursors of its routines lock.
    tracked_cursors: RefCell<Vec<Weak<CursorKeys>>>,
    last_tracked_position: Cell<usize>,
    page_log_error: RefCell<Option<SqlError>>,
    outcome: RefCell<AccessOutcome>,
}

/// Returns the mode in which `write` locks its key.
pub fn get_write_mode(write: &RowWrite) -> LockMode {
    match (&write.old_record, &write.new_record) {
        (None, _) => LockMode::Insert,
        (Some(_), Some(_)) => LockMode::Write,
        (Some(_), None) => LockMode::Delete,
    }
}

/// Returns the mode in which a locking clause locks a row.
pub fn get_clause_mode(strength: LockStrength) -> LockMode {
    match strength {
        LockStrength::KeyShare => LockMode::KeyShare,
        LockStrength::Share => LockMode::Share,
        LockStrength::NoKeyUpdate => LockMode::NoKeyExclusive,
        LockStrength::Update => LockMode::Exclusive,
    }
}

impl<'a> StatementAccess<'a> {
    pub fn new(
        task: &'a Task,
        waiter: &'a LockWaiter,
        session: SessionId,
        options: AccessOptions,
        buffer: WriteBuffer,
        (page_rows, read_tables): (&'a PageRowLog, &'a TableReads),
        page_changes: Option<&'a PageChanges>,
    ) -> Self {
        Self {
            task,
            waiter,
            session,
            options,
            snapshot_lsn: Cell::new(options.snapshot_lsn),
            initial_cpu_time: task.usage.cpu_time.get(),
            reserved_growth: RefCell::new((buffer.get_size(), Vec::new())),
            buffer: RefCell::new(buffer),
            page_rows,
            read_tables,
            page_changes,
            lookups: RefCell::default(),
            last_rowid: Cell::new(None),
            absent_keys: RefCell::default(),
            tracked_cursors: RefCell::default(),
            last_tracked_position: Cell::new(0),
            page_log_error: RefCell::default(),
            outcome: RefCell::default(),
        }
    }

    pub fn finish(self) -> (WriteBuffer, AccessOutcome) {
        self.keep_lookups();
        if self.task.environment.has_used_catalog.take()
            && self.options.records_reads
            && self.options.records_catalog_use
        {
            (self.outcome.borrow_mut().reads).add_range(SCHEMA_TREE, KeyRange::all());
        }
        (self.buffer.into_inner(), self.outcome.into_inner())
    }

    /// Returns the error that ends the attempt.
    fn stop_for(&self, restart: Restart) -> SqlError {
        self.outcome.borrow_mut().restart.get_or_insert(restart);
        self.task.progress.is_attempt_stale.set(true);
        create_stop_error()
    }

    /// Page writes need no locks, and less memory for each row.
    fn handle_memory_error(&self, error: SqlError) -> SqlError {
        match self.options.can_restart && self.is_buffered() {
            true => self.stop_for(Restart::PageWrites { is_oversized: true }),
            false => error,
        }
    }

    fn has_buffered_write(&self, tree: TreeId, key: &Key) -> bool {
        let buffer = self.buffer.borrow();
        buffer.view_tree(tree, usize::MAX).find_write(key).is_some()
    }

    fn check_buffered_overwrite(&self, table: TreeId, key: &Key) -> Result<(), SqlError> {
        let (result, changes) = (
            self.check_row_overwrite(table),
            &self.task.context.locks.table_changes,
        );
        // A routine has read the table at an earlier snapshot of this statement.
        let is_attempt_outdated =
            (self.outcome.borrow().read_tables).could_overwrite_change(changes, table);
        if result.is_ok() && !is_attempt_outdated || self.has_buffered_write(table, key) {
            return Ok(());
        }
        result?;
        Err(self.stop_for(Restart::Stale))
    }

    fn keep_lookups(&self) {
        let reads = &mut self.outcome.borrow_mut().reads;
        self.lookups
            .borrow_mut()
            .drain(..)
            .for_each(|read| reads.add_read(read));
    }

    fn mark_stale(&self) -> Result<(), SqlError> {
        let error = self.stop_for(Restart::Stale);
        self.options.can_refresh.then_some(()).ok_or(error)
    }

    /// Returns whether the transaction has written `key` since this portal's query started.
    fn has_later_write(&self, tree: TreeId, key: &Key) -> Result<bool, SqlError> {
        let position = WritePosition {
            buffer_length: self.options.visible_length,
            page_row_position: self.options.page_row_position,
        };
        position.has_later_write((&self.buffer.borrow(), self.page_rows), tree, key)
    }

    /// Once the memory does not suffice for its key, it logs only the table.
    fn push_page_row(&self, table: TreeId, key: Option<&Key>) {
        let needs_row = |cursor: &Weak<CursorKeys>| {
            cursor
                .upgrade()
                .is_some_and(|it| it.may_check_row(table, key))
        };
        if !self.options.records_page_rows && !self.tracked_cursors.borrow().iter().any(needs_row) {
            return;
        }
        let (rows, account) = (
            &mut self.outcome.borrow_mut().page_rows,
            &self.task.context.memory_account,
        );
        // A cursor that was opened after the table's last entry needs a further one.
        if self.page_log_error.borrow().is_some()
            && rows.has_write(&(table, None), self.last_tracked_position.get())
        {
            return;
        } else if rows.get_size() >= MIN_RESERVED_SIZE
            && let Err(error) = account.check_growth(rows.get_size())
        {
            self.page_log_error.replace(Some(error));
        }
        rows.push((
            table,
            key.filter(|_| self.page_log_error.borrow().is_none())
                .cloned(),
        ));
    }

    fn reserve_buffer(&self, size: usize) -> Result<(), SqlError> {
        let (reserved_size, reservations) = &mut *self.reserved_growth.borrow_mut();
        if size >= *reserved_size + MIN_RESERVED_SIZE {
            let growth = size - std::mem::replace(reserved_size, size);
            reservations.push(Reservation::try_new(
                &self.task.context.memory_account,
                growth,
            )?);
        }
        Ok(())
    }
}

impl TreeAccess for StatementAccess<'_> {
    fn is_buffered(&self) -> bool {
        self.options.write_target != WriteTarget::Pages
    }

    fn get_buffer(&self) -> &RefCell<WriteBuffer> {
        &self.buffer
    }

    fn get_visible_length(&self) -> usize {
        self.options.visible_length
    }

    fn is_read_committed(&self) -> bool {
        self.options.isolation == IsolationLevel::ReadCommitted
    }

    fn try_set_snapshot_lsn(&self, lsn: Lsn) -> bool {
        // The buffer of a stale attempt does not apply to a newer snapshot.
        let is_valid = self.outcome.borrow().restart.is_none();
        if is_valid {
            self.snapshot_lsn.set(lsn);
        }
        is_valid
    }

    fn must_repeat_at_head(&self, error: &SqlError) -> bool {
        self.outcome.borrow().has_found_outdated_row
            && error.state == SqlState::FOREIGN_KEY_VIOLATION
    }

    fn must_merge_tree(&self, tree: TreeId) -> bool {
        !self.options.is_query
            || self.options.records_reads
            || !(self
                .buffer
                .borrow()
                .view_tree(tree, self.options.visible_length))
            .is_empty()
    }

    fn records_reads(&self) -> bool {
        self.options.records_reads
    }

    fn record_read(&self, read: Read) {
        if let Some(rowid) = read.range.start.to_rowid() {
            self.last_rowid.set(Some((read.tree, rowid)));
        }
        let is_schema_read =
            read.tree == SCHEMA_TREE || self.task.environment.is_loading_catalog.get();
        if !self.options.records_reads
            || is_schema_read && !self.options.is_query
            || self.options.omits_routine_reads
                && self.task.environment.nested.borrow().volatile_depth > 0
        {
            return;
        } else if self.options.is_query || read.range.get_prefix().is_none() {
            return self.outcome.borrow_mut().reads.add_read(read);
        } else if self.lookups.borrow().len() == MAX_LOOKUP_COUNT {
            self.keep_lookups();
        }
        self.lookups.borrow_mut().push(read);
    }

    fn record_check_read(&self, read: Read) {
        if self.options.records_check_reads {
            self.outcome.borrow_mut().check_reads.push(read);
        }
    }

    fn record_skipping_scan(&self, claim: Option<ClaimId>, read: Read) {
        self.update_skipping_scans(|scans| scans.add_read(claim, read));
    }

    fn set_scan_bound(&self, claim: ClaimId, bound: SortBound) {
        self.update_skipping_scans(|scans| scans.set_bound(claim, bound));
    }

    fn remove_scan_bound(&self, claim: ClaimId, table: TreeId) {
        self.update_skipping_scans(|scans| scans.remove_bound(claim, table));
    }

    fn records_tables(&self) -> bool {
        self.options.records_tables
    }

    fn record_table_read(&self, table: TreeId) {
        (self.outcome.borrow_mut().read_tables).add_table(table, self.snapshot_lsn.get());
    }

    fn lock_written_table(&self, table: TreeId) -> Result<(), SqlError> {
        let locks = &self.task.context.locks;
        let request = LockRequest::for_table(table, TableMode::RowExclusive);
        if !self.is_buffered() {
            self.wait_until_available(request)?;
        } else {
            if !locks.try_acquire(self.session, &request) {
                self.wait_for_lock(request)?;
            }
            // PostgreSQL takes the statement's snapshot after this lock.
            if self.options.can_refresh
                && (locks.table_changes).has_lock_after(table, self.snapshot_lsn.get())
            {
                self.mark_stale()?;
            }
        }
        Ok(())
    }

    fn check_row_overwrite(&self, table: TreeId) -> Result<(), SqlError> {
        let changes = &self.task.context.locks.table_changes;
        match self.read_tables.could_overwrite_change(changes, table) {
            true => Err(create_overwrite_error()),
            false => Ok(()),
        }
    }

    fn lock_found_key(
        &self,
        tree: &TreeSchema,
        key: Key,
        lookup: KeyLookup,
    ) -> Result<(), SqlError> {
        // PostgreSQL waits for another insert of the primary key before it checks the other keys.
        if lookup == KeyLookup::Uniqueness
            && let Some((table, rowid)) = self.last_rowid.take().filter(|it| it.0 == tree.table)
        {
            let request = LockRequest::for_key(
                table,
                table,
                Key::from_rowid(rowid),
                LockMode::DuplicateCheck,
            );
            if !self.task.context.locks.is_available(self.session, &request) {
                self.wait_for_lock(request)?;
            }
            if !self.options.can_refresh
                && self.is_stale(
                    table,
                    &Key::from_rowid(rowid),
                    LockMode::Write,
                    self.snapshot_lsn.get(),
                )
            {
                return self.handle_changed_key(true);
            }
        }
        if lookup == KeyLookup::ForeignKeyParent
            && !self.options.can_refresh
            && self.is_stale(tree.id, &key, LockMode::Write, self.snapshot_lsn.get())
        {
            self.outcome.borrow_mut().has_found_outdated_row = true;
        }
        self.lock_key(tree, key, lookup.get_lock_mode())
    }

    fn check_parent_key(&self, tree: TreeId, key: &Key) -> Result<(), SqlError> {
        self.check_original_snapshot(tree, key, LockMode::KeyShare)?;
        self.check_durability(tree, key, LockMode::KeyShare);
        match self.is_stale(tree, key, LockMode::KeyShare, self.snapshot_lsn.get()) {
            true => self.handle_changed_key(false),
            false => Ok(()),
        }
    }

    fn record_absent_key(&self, tree: &Rc<TreeSchema>, key: &Key) {
        let mut keys = self.absent_keys.borrow_mut();
        // A key of an earlier row that was not written has the same tree.
        keys.retain(|it| it.0.id != tree.id && it.0.table == tree.table);
        keys.push((tree.clone(), key.clone()));
    }

    fn lock_absent_keys(&self) -> Result<(), SqlError> {
        (self.absent_keys.take().into_iter())
            .try_for_each(|(tree, key)| self.lock_key(&tree, key, LockMode::Insert))
    }

    fn is_parent_hidden(&self, tree: TreeId, key: &Key) -> Result<bool, SqlError> {
        // The entry of a tree that the transaction has written in pages may be its own.
        let page_lsn = (self.options.page_original_lsn).filter(|_| !self.has_written_pages(tree));
        let Some(lsn) = self.options.original_lsn.or(page_lsn) else {
            return Ok(false);
        };
        if !(self.task.context.locks.commits.borrow()).has_inserted(tree, key, lsn)
            || self
                .buffer
                .borrow()
                .view_tree(tree, usize::MAX)
                .has_prefix(key)
        {
            return Ok(false);
        } else if !self.is_stale(tree, key, LockMode::KeyShare, lsn) {
            return Ok(true);
        }
        // The original snapshot may have another row with that key.
        self.outcome.borrow_mut().has_found_newer_row = true;
        page_lsn.map_or(Ok(false), |_| Err(create_update_conflict_error()))
    }

    fn has_left_snapshot(&self) -> bool {
        self.options.page_original_lsn.is_some()
    }

    fn record_page_read(&self, table: TreeId) {
        let (Some(lsn), Some(changes)) = (self.options.page_original_lsn, self.page_changes) else {
            return;
        };
        let outcome = &mut *self.outcome.borrow_mut();
        if !outcome.newer_tables.contains(&table)
            && (changes.newer_copies.contains(&table)
                || outcome.newer_copies.contains(&table)
                || self.is_stale(table, &Key::default(), LockMode::Write, lsn)
                    && changes.is_initial_table(table))
        {
            outcome.newer_tables.push(table);
        }
    }

    fn count_newer_tables(&self) -> usize {
        self.outcome.borrow().newer_tables.len()
    }

    fn allow_newer_tables(&self, start: usize, copies: &[TreeId]) {
        let outcome = &mut *self.outcome.borrow_mut();
        if outcome.newer_tables.drain(start..).count() > 0 {
            outcome.newer_copies.extend(copies);
        }
    }

    fn has_written_table(&self, table: TreeId) -> bool {
        self.has_written_pages(table)
            || !(self.buffer.borrow().view_tree(table, usize::MAX)).is_empty()
    }

    fn lock_clause_row(&self, row: ClauseRow<'_>) -> Result<ClauseOutcome, SqlError> {
        match (self.options.can_restart, self.options.isolation) {
            (false, IsolationLevel::ReadCommitted) if row.can_recheck => {
                self.lock_newest_version(&row)
            }
            _ => self.lock_row_at(&row, &row.key),
        }
    }

    fn track_writes(&self, cursor: Weak<CursorKeys>) -> Option<WritePosition> {
        let mut cursors = self.tracked_cursors.borrow_mut();
        cursors.retain(|it| it.strong_count() > 0);
        cursors.push(cursor);
        (self.last_tracked_position).set(self.outcome.borrow().page_rows.get_position());
        Some(WritePosition {
            buffer_length: self.buffer.borrow().len(),
            page_row_position: self.last_tracked_position.get(),
        })
    }

    fn has_tracked_write(
        &self,
        position: WritePosition,
        table: TreeId,
        key: &Key,
    ) -> Result<bool, SqlError> {
        position
            .has_later_write(
                (&self.buffer.borrow(), &self.outcome.borrow().page_rows),
                table,
                key,
            )
            .map_err(|error| self.page_log_error.borrow().clone().unwrap_or(error))
    }

    fn locate_row(&self, table: &TreeSchema, key: &Key) -> RowLocation {
        (self.task.context.locks.commits.borrow()).locate_row(table, key, self.snapshot_lsn.get())
    }

    fn write_entry(&self, tree: &TreeSchema, write: RowWrite) -> Result<(), SqlError> {
        let (WriteTarget::Buffer { max_size }, false) =
            (self.options.write_target, self.options.is_query)
        else {
            let message = "a read-only statement attempted a write";
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message)
                .with_origin(ErrorOrigin::Tenure));
        };
        self.last_rowid.set(None);
        self.absent_keys.borrow_mut().clear();
        if write.old_record.is_some() && tree.id == tree.table {
            self.check_buffered_overwrite(tree.id, &write.key)?;
        }
        let record = write.get_record();
        let size = self.buffer.borrow().get_size() + record.len();
        if size > max_size {
            return Err(self.stop_for(Restart::PageWrites {
                is_oversized: max_size > 0,
            }));
        }
        record_work(WRITE_COST + record.len())?;
        self.reserve_buffer(size)
            .map_err(|error| self.handle_memory_error(error))?;
        if let Some(key) = tree.find_lock_key(&write.key, record) {
            let is_own_key =
                |read: &Read| read.tree == tree.id && read.range.get_prefix() == Some(&key);
            let mode = match get_write_mode(&write) {
                // A rollback turns an insert's lock back into its read, and a generated rowid has none.
                LockMode::Insert
                    if self.options.isolation == IsolationLevel::Serializable
                        && !self.lookups.borrow().iter().any(is_own_key) =>
                {
                    LockMode::Write
                }
                mode => mode,
            };
            match write.old_record {
                // Only the last lookup is that of the constraint. The others must hold at the original snapshot.
                None if self.options.original_lsn.is_some() => {
                    let mut lookups = self.lookups.borrow_mut();
                    if let Some(index) = lookups.iter().rposition(is_own_key) {
                        lookups.remove(index);
                    }
                }
                None => self.lookups.borrow_mut().retain(|read| !is_own_key(read)),
                Some(_) => self.keep_lookups(),
            }
            self.lock_key(tree, key, mode)?;
        } else if write.new_record.is_none() {
            // SQLite seeks a row's index entry to delete it, before it writes the row. A lock on that read
            // would stop the row's next writer outside the row's queue.
            self.lookups
                .borrow_mut()
                .pop_if(|read| read.tree == tree.id && read.range.get_prefix() == Some(&write.key));
        }
        if let Some(request) =
            (self.task.context.locks).find_read_lock_conflict(self.session, &write)
        {
            self.wait_for_lock(request)?;
        }
        self.buffer.borrow_mut().push(write);
        Ok(())
    }

    fn prepare_page_write(&self, tree: TreeId, is_whole_tree: bool) -> Result<(), SqlError> {
        if self.is_buffered() {
            return Err(self.stop_for(Restart::PageWrites {
                is_oversized: false,
            }));
        }
        self.outcome.borrow_mut().written_trees.insert(tree);
        if !is_whole_tree {
            return Ok(());
        }
        self.task.context.row_trackers.record_rewrite(Some(tree));
        self.push_page_row(tree, None);
        (self.outcome.borrow_mut().page_removals.unknown_trees).insert(tree);
        self.wait_until_available(LockRequest::for_table(tree, TableMode::Exclusive))
    }

    fn record_page_removal(&self, row: RemovedRow) {
        self.push_page_row(row.tree, Some(&row.key));
        self.outcome.borrow_mut().page_removals.push(row);
    }

    fn record_page_row(&self, table: TreeId, key: &Key) {
        self.push_page_row(table, Some(key));
    }

    fn get_page_log_position(&self) -> PageLogPosition {
        let outcome = self.outcome.borrow();
        PageLogPosition {
            removal_count: outcome.page_removals.get_rows().len(),
            row_count: outcome.page_rows.get_position(),
        }
    }

    fn truncate_page_logs(&self, position: PageLogPosition) {
        let mut outcome = self.outcome.borrow_mut();
        outcome.page_removals.truncate(position.removal_count);
        outcome.page_rows.truncate(position.row_count);
    }

    fn checks_page_entries(&self) -> bool {
        let context = &self.task.context;
        context.locks.has_other_writer(self.session)
            || !context.row_trackers.is_empty()
            || self.options.records_page_rows
            || self.options.page_original_lsn.is_some()
            || !(self
                .read_tables
                .list_outdated_tables(&context.locks.table_changes))
            .is_empty()
    }

    fn check_page_entry(
        &self,
        tree: &TreeSchema,
        key: Key,
        mode: LockMode,
    ) -> Result<(), SqlError> {
        if mode != LockMode::KeyShare {
            self.task.context.row_trackers.record_key(tree.id, &key);
        }
        self.wait_until_available(LockRequest::for_key(tree.table, tree.id, key, mode))
    }
}
