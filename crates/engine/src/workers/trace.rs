//! Records the calls that a statement on an executor makes to its transaction, and replays them on the writer's thread.
//!
//! The executor assumes that each call succeeds. If each also does in the replay, SQLite would have made the same calls
//! on the writer's thread, since it has no other input from the transaction.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::coroutine::record_work;
use tenure_runtime::locality::prefetch_value;
use tenure_runtime::task::create_stop_error;
use tenure_transaction::{
    Key, LockMode, Read, RemovedRow, RowLocation, RowWrite, SortBound, TreeId, TreeSchema,
    WriteBuffer,
};

use crate::row_state::clause_state::{ClaimId, CursorKeys};
use crate::sqlite::{
    ClauseOutcome, ClauseRow, KeyLookup, PageLogPosition, TreeAccess, WritePosition,
};
use crate::task::Task;
use crate::transaction::ReadRecording;

/// A replay cannot yield. This many calls take the writer's thread about a time slice.
const MAX_CALL_COUNT: usize = 1024;
/// The limit on what one statement adds to its buffer.
const MAX_WRITTEN_SIZE: usize = 64 << 10;
const MAX_PACKED_SIZE: usize = 4096;
/// Enough for the write of a row with a few indexes.
const INITIAL_CALL_CAPACITY: usize = 12;

/// A call of the [`TreeAccess`] method with a similar name.
#[derive(Debug, PartialEq, Eq)]
enum Call {
    Read(Read),
    TableRead(TreeId),
    LockWrittenTable(TreeId),
    LockFoundKey(TreeId, Key, KeyLookup),
    CheckParentKey(TreeId, Key),
    /// With the calls of `record_absent_key` since the last write.
    LockAbsentKeys(Vec<(TreeId, Key)>),
    Write(RowWrite),
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Trace(Vec<Call>);

impl Trace {
    pub fn prefetch(&self) {
        prefetch_value(&*self.0);
    }

    /// Moves small records into one allocation. Each costs the writer's thread a miss in the processor's cache.
    fn pack_records(&mut self) {
        let mut records = Vec::from_iter(
            self.0
                .iter_mut()
                .flat_map(|call| match call {
                    Call::Write(write) => [write.old_record.as_mut(), write.new_record.as_mut()],
                    _ => [None, None],
                })
                .flatten(),
        );
        let size = records.iter().map(|it| it.len()).sum();
        if records.len() > 1 && size <= MAX_PACKED_SIZE {
            let mut bytes = Vec::with_capacity(size);
            records.iter().for_each(|it| bytes.extend_from_slice(it));
            let mut bytes = Bytes::from(bytes);
            (records.iter_mut()).for_each(|it| **it = bytes.split_to(it.len()));
        }
    }

    /// Makes the calls on `access`, up to the first whose result differs from the assumed one.
    pub fn replay(
        self,
        access: &impl TreeAccess,
        schemas: &[Rc<TreeSchema>],
    ) -> Result<(), SqlError> {
        let find_schema =
            |tree: TreeId| (schemas.iter().find(|it| it.id == tree)).ok_or_else(create_stop_error);
        for call in self.0 {
            match call {
                Call::Read(read) => access.record_read(read),
                Call::TableRead(table) => access.record_table_read(table),
                Call::LockWrittenTable(table) => access.lock_written_table(table)?,
                Call::LockFoundKey(tree, key, lookup) => {
                    access.lock_found_key(find_schema(tree)?, key, lookup)?
                }
                Call::CheckParentKey(tree, key) => access.check_parent_key(tree, &key)?,
                Call::LockAbsentKeys(keys) => {
                    for (tree, key) in keys {
                        access.record_absent_key(find_schema(tree)?, &key);
                    }
                    access.lock_absent_keys()?
                }
                Call::Write(write) => access.write_entry(find_schema(write.tree)?, write)?,
            }
        }
        Ok(())
    }
}

/// The access of a statement on an executor.
pub struct TraceRecorder<'a> {
    task: &'a Task,
    is_query: bool,
    recording: ReadRecording,
    /// Present if the transaction has writes to other trees than these, which `buffer` lacks.
    complete_trees: Option<&'a [TreeId]>,
    buffer: RefCell<WriteBuffer>,
    /// The length that `buffer` has unless SQLite has undone a write.
    expected_length: Cell<usize>,
    max_buffer_size: usize,
    calls: RefCell<Vec<Call>>,
    absent_keys: RefCell<Vec<(TreeId, Key)>>,
    is_refused: Cell<bool>,
}

impl<'a> TraceRecorder<'a> {
    /// `writes` are the transaction's earlier ones.
    pub fn new(
        task: &'a Task,
        (is_query, recording): (bool, ReadRecording),
        writes: &[RowWrite],
        complete_trees: Option<&'a [TreeId]>,
    ) -> Self {
        let mut buffer = WriteBuffer::default();
        writes.iter().for_each(|write| buffer.push(write.clone()));
        let capacity = INITIAL_CALL_CAPACITY * usize::from(!is_query);
        Self {
            task,
            is_query,
            recording,
            complete_trees,
            expected_length: Cell::new(buffer.len()),
            max_buffer_size: buffer.get_size() + MAX_WRITTEN_SIZE,
            buffer: RefCell::new(buffer),
            calls: RefCell::new(Vec::with_capacity(capacity)),
            absent_keys: RefCell::default(),
            is_refused: Cell::new(false),
        }
    }

    /// Returns `None` if the statement has needed anything that a trace cannot express.
    pub fn finish(self) -> Option<Trace> {
        let mut trace = Trace(self.calls.into_inner());
        trace.pack_records();
        (!self.is_refused.get() && self.buffer.into_inner().len() == self.expected_length.get())
            .then_some(trace)
    }

    /// Also stops the statement at its next check for an interrupt.
    fn refuse_statement(&self) -> SqlError {
        self.is_refused.set(true);
        self.task.failure.report_error(create_stop_error());
        create_stop_error()
    }

    fn record_call(&self, call: Call) {
        let mut calls = self.calls.borrow_mut();
        match calls.len() {
            ..MAX_CALL_COUNT => calls.push(call),
            _ => drop(self.refuse_statement()),
        }
    }

    fn grant_call(&self, call: Call) -> Result<(), SqlError> {
        self.record_call(call);
        self.task.failure.check_error()
    }

    /// Whether a statement loads a type's definition depends on its connection's cache, and not on the statement.
    fn is_loading_catalog(&self) -> bool {
        self.task.environment.is_loading_catalog.get()
    }
}

/// Each method is recorded, has an answer that [`ReadRecording::covers_options`] checks, or refuses the statement.
#[deny(clippy::missing_trait_methods)]
impl TreeAccess for TraceRecorder<'_> {
    fn is_buffered(&self) -> bool {
        true
    }

    fn get_buffer(&self) -> &RefCell<WriteBuffer> {
        &self.buffer
    }

    fn get_visible_length(&self) -> usize {
        usize::MAX
    }

    fn must_merge_tree(&self, tree: TreeId) -> bool {
        if self.complete_trees.is_some_and(|it| !it.contains(&tree)) {
            self.refuse_statement();
        }
        !self.is_query
            || self.recording.records_reads
            || !self.buffer.borrow().view_tree(tree, usize::MAX).is_empty()
    }

    fn records_reads(&self) -> bool {
        self.recording.records_reads
    }

    fn records_tables(&self) -> bool {
        self.recording.records_tables
    }

    /// A uniqueness check depends on the last rowid that a write has looked up.
    fn record_read(&self, read: Read) {
        if (self.recording.records_reads || !self.is_query) && !self.is_loading_catalog() {
            self.record_call(Call::Read(read));
        }
    }

    fn record_check_read(&self, _: Read) {}

    fn record_table_read(&self, table: TreeId) {
        if !self.is_loading_catalog() {
            self.record_call(Call::TableRead(table));
        }
    }

    fn lock_written_table(&self, table: TreeId) -> Result<(), SqlError> {
        self.grant_call(Call::LockWrittenTable(table))
    }

    fn lock_found_key(
        &self,
        tree: &TreeSchema,
        key: Key,
        lookup: KeyLookup,
    ) -> Result<(), SqlError> {
        self.grant_call(Call::LockFoundKey(tree.id, key, lookup))
    }

    fn check_parent_key(&self, tree: TreeId, key: &Key) -> Result<(), SqlError> {
        self.grant_call(Call::CheckParentKey(tree, key.clone()))
    }

    fn record_absent_key(&self, tree: &Rc<TreeSchema>, key: &Key) {
        let mut keys = self.absent_keys.borrow_mut();
        match keys.len() {
            ..MAX_CALL_COUNT => keys.push((tree.id, key.clone())),
            _ => drop(self.refuse_statement()),
        }
    }

    fn lock_absent_keys(&self) -> Result<(), SqlError> {
        self.grant_call(Call::LockAbsentKeys(self.absent_keys.take()))
    }

    fn is_parent_hidden(&self, _: TreeId, _: &Key) -> Result<bool, SqlError> {
        Ok(false)
    }

    fn write_entry(&self, _: &TreeSchema, write: RowWrite) -> Result<(), SqlError> {
        let size = write.get_record().len();
        if self.buffer.borrow().get_size() + size > self.max_buffer_size {
            return Err(self.refuse_statement());
        }
        record_work(size)?;
        self.absent_keys.borrow_mut().clear();
        self.buffer.borrow_mut().push(write.clone());
        self.expected_length.update(|length| length + 1);
        self.grant_call(Call::Write(write))
    }

    // The rest belong to routines, locking clauses and page writes.

    fn is_read_committed(&self) -> bool {
        self.refuse_statement();
        false
    }

    fn try_set_snapshot_lsn(&self, _: Lsn) -> bool {
        self.refuse_statement();
        false
    }

    fn must_repeat_at_head(&self, _: &SqlError) -> bool {
        self.refuse_statement();
        true
    }

    fn record_skipping_scan(&self, _: Option<ClaimId>, _: Read) {
        self.refuse_statement();
    }

    fn set_scan_bound(&self, _: ClaimId, _: SortBound) {
        self.refuse_statement();
    }

    fn remove_scan_bound(&self, _: ClaimId, _: TreeId) {
        self.refuse_statement();
    }

    fn lock_clause_row(&self, _: ClauseRow<'_>) -> Result<ClauseOutcome, SqlError> {
        Err(self.refuse_statement())
    }

    fn track_writes(&self, _: Weak<CursorKeys>) -> Option<WritePosition> {
        self.refuse_statement();
        None
    }

    fn has_tracked_write(&self, _: WritePosition, _: TreeId, _: &Key) -> Result<bool, SqlError> {
        Err(self.refuse_statement())
    }

    fn locate_row(&self, _: &TreeSchema, _: &Key) -> RowLocation {
        self.refuse_statement();
        RowLocation::Unknown
    }

    fn prepare_page_write(&self, _: TreeId, _: bool) -> Result<(), SqlError> {
        Err(self.refuse_statement())
    }

    fn check_row_overwrite(&self, _: TreeId) -> Result<(), SqlError> {
        Err(self.refuse_statement())
    }

    fn get_page_log_position(&self) -> PageLogPosition {
        self.refuse_statement();
        PageLogPosition::default()
    }

    fn truncate_page_logs(&self, _: PageLogPosition) {
        self.refuse_statement();
    }

    fn record_page_read(&self, _: TreeId) {
        self.refuse_statement();
    }

    fn has_left_snapshot(&self) -> bool {
        false
    }

    fn count_newer_tables(&self) -> usize {
        0
    }

    fn allow_newer_tables(&self, _: usize, _: &[TreeId]) {
        self.refuse_statement();
    }

    fn has_written_table(&self, _: TreeId) -> bool {
        self.refuse_statement();
        true
    }

    fn checks_page_entries(&self) -> bool {
        self.refuse_statement();
        false
    }

    fn record_page_removal(&self, _: RemovedRow) {
        self.refuse_statement();
    }

    fn record_page_row(&self, _: TreeId, _: &Key) {
        self.refuse_statement();
    }

    fn check_page_entry(&self, _: &TreeSchema, _: Key, _: LockMode) -> Result<(), SqlError> {
        Err(self.refuse_statement())
    }
}
