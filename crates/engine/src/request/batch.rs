//! Runs the short autocommit statements of several sessions in one SQLite transaction.
//!
//! Beginning and committing cost more than a point read or a one-row write does. So the reads of a
//! batch share one snapshot, and its writes then share one buffer, one commit and one log record.
//!
//! A batch is speculative. It never waits or yields, so it needs no lock, no cancel, timeout or freeze
//! falls inside it, and it reports no error. A read that fails or would have to wait is left to the
//! ordinary path. Such a write leaves all writes to it. `journal/decisions/transactions/autocommit-batches.md`
//! has the measurements.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use tenure_protocol::statement::{Execution, Output, Reply, Request, SessionState, Step};
use tenure_protocol::{IsolationLevel, SessionId, SqlError};
use tenure_runtime::cpu_share::EXEMPT_TIME;
use tenure_runtime::task::create_stop_error;
use tenure_transaction::{
    CommitReads, Key, LockMode, LockRequest, Read, ReadSet, RowWrite, TableMode, TreeId,
    TreeSchema, WriteBuffer,
};

use super::commit_batch::{is_commit, run_commits};
use crate::Completion;
use crate::commit::{CommitBatch, MAX_BATCH_BUFFER_SIZE};
use crate::connection::{Connection, Plan};
use crate::sequences::{SequenceHighWaterMarks, StatementSequences};
use crate::sqlite::{KeyLookup, TreeAccess};
use crate::state::{DatabaseState, PendingCommit};
use crate::statement::sequences::enable_sequences;
use crate::task::Task;
use crate::transaction::get_write_mode;

/// Bounds the work that one failure discards.
pub const MAX_WRITES_PER_COMMIT: usize = 32;
/// Applies to a statement with its parameters, and to its rows.
const MAX_DATA_SIZE: usize = 16 << 10;
/// A plan that has failed in a batch stays out of them for this many executions.
const EXCLUSION_COUNT: u8 = 64;

pub struct BatchedStatement<'a> {
    /// The position among the caller's requests.
    index: usize,
    session: SessionId,
    state: &'a SessionState,
    execution: &'a Execution,
    plan: Rc<Plan>,
}

impl<'a> BatchedStatement<'a> {
    /// [`find_execution`] must have accepted `request`.
    pub fn new(index: usize, (session, request): &'a (SessionId, Request), plan: Rc<Plan>) -> Self {
        let [Step::Execute(execution)] = &request.steps[..] else {
            unreachable!("a batched request has one statement");
        };
        Self {
            index,
            session: *session,
            state: &request.state,
            execution,
            plan,
        }
    }
}

/// Writes that have run, and are not committed yet. Each field has one element for each.
pub struct ExecutedWrites {
    sessions: Vec<SessionId>,
    replies: Vec<Reply>,
    sequence_uses: Vec<StatementSequences>,
}

impl ExecutedWrites {
    pub fn roll_back(self, shared: &DatabaseState) {
        let mut sequences = shared.get_sequences();
        (self.sequence_uses.into_iter().rev())
            .for_each(|it| drop(it.release_values(&mut sequences)));
        (self.sessions.into_iter()).for_each(|session| sequences.end_transaction(session));
    }

    /// Follows their commit.
    pub fn into_completions(self, shared: &DatabaseState) -> impl Iterator<Item = Completion> {
        (shared.commit_queue).count_autocommit_writes(self.replies.len());
        (self.replies.into_iter().zip(self.sequence_uses)).map(|(mut reply, statement)| {
            let use_count = &mut reply.state.sequence_use_count;
            *use_count = statement.keep_current_values(&mut shared.get_sequences(), *use_count);
            create_completion(shared, reply)
        })
    }
}

fn create_completion(shared: &DatabaseState, reply: Reply) -> Completion {
    Completion {
        reply,
        gate_lsn: Some(shared.store.get_head().lsn),
        snapshot: None,
        resume_step: None,
    }
}

/// Runs `writes` at the head, for a later commit. The first session gets all their locks, which the caller must release.
/// The returned reads must be unchanged at that commit.
pub fn execute_locked_writes(
    shared: &DatabaseState,
    connection: &mut Connection,
    writes: &[BatchedStatement<'_>],
) -> Option<(ExecutedWrites, PendingCommit, ReadSet)> {
    let access = BatchAccess {
        takes_locks: true,
        reads: Some(RefCell::default()),
        ..BatchAccess::new(shared, writes[0].session)
    };
    let mut batch = Batch {
        shared,
        connection,
        completions: &mut [],
        sequence_uses: Vec::new(),
    };
    let executed = batch.execute_writes(writes, &access);
    // The connection's next use reports a failed rollback.
    let _ = connection.release_snapshot();
    shared.get_locks().finish_statement(access.session);
    let executed = executed?;
    let commit = access.create_commit(&executed);
    Some((
        executed,
        commit,
        access.reads.unwrap_or_default().into_inner(),
    ))
}

pub fn execute_batch(
    shared: &DatabaseState,
    requests: &[(SessionId, Request)],
) -> Vec<Option<Completion>> {
    let mut completions = vec![None; requests.len()];
    let is_candidate = |(id, request): &&(SessionId, Request)| {
        is_commit(request) || find_execution(shared, *id, request).is_some()
    };
    let Some(mut connection) = requests
        .iter()
        .find(is_candidate)
        .and_then(|it| shared.take_idle_connection(it.1.state.pragmas))
    else {
        return completions;
    };
    // The commits go first, since they release locks.
    run_commits(shared, &mut connection, requests, &mut completions);
    connection.view.open_snapshot();
    let find_statement = |index: usize| {
        let (session, request) = &requests[index];
        let execution = find_execution(shared, *session, request)?;
        let plan = find_batchable_plan(&mut connection, &request.state, execution)?;
        Some(BatchedStatement::new(index, &requests[index], plan))
    };
    let (reads, writes): (Vec<_>, Vec<_>) =
        ((0..requests.len()).filter_map(find_statement)).partition(|it| it.plan.is_read_only);
    let mut batch = Batch {
        shared,
        connection: &mut connection,
        completions: &mut completions,
        sequence_uses: Vec::new(),
    };
    if batch.run_reads(&reads).is_some() {
        (writes.chunks(MAX_WRITES_PER_COMMIT)).try_for_each(|writes| batch.run_writes(writes));
    }
    drop((reads, writes));
    shared.return_connection(connection);
    completions
}

/// Returns false if `request` always runs by itself.
pub fn may_join_batch(request: &Request) -> bool {
    let is_autocommit = request.state.transaction.is_none();
    is_commit(request) || is_autocommit && matches!(request.steps[..], [Step::Execute(_)])
}

/// Returns the statement of a request that has only one, from a session without state on the writer.
pub fn find_execution<'a>(
    shared: &DatabaseState,
    session: SessionId,
    request: &'a Request,
) -> Option<&'a Execution> {
    let [Step::Execute(execution)] = &request.steps[..] else {
        return None;
    };
    (request.state.transaction.is_none()
        && request.state.temp_objects.is_none()
        && request.state.advisory_locks.is_none()
        && execution.row_limit.is_none()
        && execution.get_size() <= MAX_DATA_SIZE
        && !shared.sessions.borrow().contains_key(&session)
        && !shared.get_locks().has_suspended_step(session))
    .then_some(execution)
}

pub fn find_batchable_plan(
    connection: &mut Connection,
    state: &SessionState,
    execution: &Execution,
) -> Option<Rc<Plan>> {
    let plan = connection.find_execution_plan(state, execution)?;
    let exclusion_count = &plan.batch_exclusion_count;
    let is_excluded = exclusion_count.replace(exclusion_count.get().saturating_sub(1)) > 0;
    let is_permitted = plan.is_read_only || !state.is_login_read_only;
    (!is_excluded
        && is_permitted
        && plan.is_plain_statement()
        && plan.check_execution(execution).is_ok())
    .then_some(plan)
}

/// After a method has returned `None`, SQLite's transaction must be rolled back.
struct Batch<'a> {
    shared: &'a DatabaseState,
    connection: &'a mut Connection,
    completions: &'a mut [Option<Completion>],
    /// One for each write that has run since the last commit.
    sequence_uses: Vec<StatementSequences>,
}

impl Batch<'_> {
    fn run_reads(&mut self, reads: &[BatchedStatement<'_>]) -> Option<()> {
        if reads.len() > 1 {
            self.connection.begin_statement().ok()?;
        }
        for read in reads {
            if let Some(reply) = self.run_read(read) {
                self.completions[read.index] = Some(create_completion(self.shared, reply));
            }
        }
        self.connection.release_snapshot().ok()
    }

    fn run_read(&mut self, read: &BatchedStatement<'_>) -> Option<Reply> {
        if !self.shared.get_locks().read_recorder.is_recording()
            || read.state.isolation.get_level() != IsolationLevel::Serializable
        {
            return self.run_statement(read);
        }
        let (access, handle) = (
            BatchAccess::new(self.shared, read.session),
            self.connection.handle.clone(),
        );
        let reply = handle.with_tree_access(&access, || self.run_statement(read))?;
        self.shared.log_reads(access.copy_reads());
        Some(reply)
    }

    fn run_writes(&mut self, writes: &[BatchedStatement<'_>]) -> Option<()> {
        let shared = self.shared;
        if shared.get_locks().write_lock.get_holder().is_some() {
            return None;
        }
        let access = BatchAccess::new(shared, writes[0].session);
        let executed = self.execute_writes(writes, &access)?;
        if self.try_commit_writes(&executed, access).is_none() {
            executed.roll_back(shared);
            return None;
        }
        for (write, completion) in writes.iter().zip(executed.into_completions(shared)) {
            self.completions[write.index] = Some(completion);
        }
        Some(())
    }

    fn execute_writes(
        &mut self,
        writes: &[BatchedStatement<'_>],
        access: &BatchAccess<'_>,
    ) -> Option<ExecutedWrites> {
        access
            .request_lock(&LockRequest::for_database(false))
            .ok()?;
        self.connection.view.open_snapshot();
        let replies = self.connection.handle.clone().with_tree_access(access, || {
            self.connection.begin_statement().ok()?;
            let replies = writes.iter().map(|write| self.run_statement(write));
            let replies: Vec<_> = replies.collect::<Option<_>>()?;
            let task = self.create_speculative_task(SessionState::default());
            let flush = self.connection.run(&task, |it| it.flush_statement());
            flush.now_or_never()?.ok().map(|()| replies)
        });
        let mut executed = ExecutedWrites {
            sessions: Vec::from_iter(writes.iter().map(|it| it.session)),
            replies: Vec::new(),
            sequence_uses: std::mem::take(&mut self.sequence_uses),
        };
        let Some(replies) = replies else {
            executed.roll_back(self.shared);
            return None;
        };
        executed.replies = replies;
        Some(executed)
    }

    fn try_commit_writes(
        &mut self,
        writes: &ExecutedWrites,
        access: BatchAccess<'_>,
    ) -> Option<()> {
        let (shared, mut commit) = (self.shared, access.create_commit(writes));
        let (base, changes) = (shared.store.get_head(), commit.changes.clone());
        let removed_rows = std::mem::take(&mut commit.removed_rows);
        if (shared.get_locks().find_scan_lock(access.session, &changes)).is_some() {
            return None;
        }
        let mut marks = SequenceHighWaterMarks::default();
        if !changes.is_empty() || writes.sequence_uses.iter().any(|it| it.has_unlogged_value) {
            let mut batch = CommitBatch::default();
            batch.add_commit(commit);
            marks = batch.try_commit(shared, self.connection)?;
        }
        shared.confirm_sequences(&writes.sessions, marks);
        let (reads, key_locks) = (access.copy_reads(), access.key_locks.take());
        shared.record_unlocked_commit(base, (&changes, reads), removed_rows, key_locks);
        Some(())
    }

    fn create_speculative_task(&self, state: SessionState) -> Task {
        let mut task = Task::new(self.shared.task_context.clone(), state);
        (task.usage.can_yield, task.usage.speculation_limit) = (false, Some(EXEMPT_TIME));
        task.set_miss_deferral(true);
        task
    }

    fn run_statement(&mut self, statement: &BatchedStatement<'_>) -> Option<Reply> {
        let exclusion_count = &statement.plan.batch_exclusion_count;
        if exclusion_count.get() > 0 {
            return None;
        }
        let task = self.create_speculative_task(*statement.state);
        task.environment
            .process_id
            .set(statement.session.get_process_id());
        task.environment.set_transaction_time(false);
        let execute = |connection: &mut Connection| {
            execute_plan(connection, &task, &statement.plan, statement.execution)
        };
        if !statement.plan.is_read_only {
            enable_sequences(&task, statement.session, self.connection.view.get_lsn());
        }
        let result = self.connection.run(&task, execute).now_or_never();
        self.sequence_uses.extend(task.environment.sequences.take());
        let Some(Ok(outputs)) = result else {
            // A read's page miss discards no other work, and its plan's next execution may need other pages.
            if !(statement.plan.is_read_only && task.has_deferred_miss()) {
                exclusion_count.set(EXCLUSION_COUNT);
            }
            return None;
        };
        Some(Reply {
            outputs,
            error: None,
            state: SessionState {
                step_count: 0,
                ..task.environment.state.get()
            },
        })
    }
}

/// Runs on a coroutine. Also fails if a transaction of the statement's own could end differently.
pub fn execute_plan(
    connection: &Connection,
    task: &Task,
    plan: &Rc<Plan>,
    execution: &Execution,
) -> Result<Vec<Output>, SqlError> {
    let initial_change_count = task.environment.state.get().total_change_count;
    let mut outputs = Vec::with_capacity(2);
    plan.execute_to_end((connection, task), execution, MAX_DATA_SIZE, &mut outputs)?;
    let state = task.environment.state.get();
    // A virtual table postpones some of its indirect changes, which would count for another session.
    let has_indirect_changes =
        state.total_change_count != initial_change_count.wrapping_add(state.change_count);
    match plan.is_row_change() && has_indirect_changes {
        true => Err(create_stop_error()),
        false => Ok(outputs),
    }
}

/// Collects the writes of a batch, and stops at one for which a statement would wait.
struct BatchAccess<'a> {
    shared: &'a DatabaseState,
    /// Stands for all sessions of the batch.
    session: SessionId,
    /// Otherwise the batch commits before anything else runs, and only checks that its locks are available.
    takes_locks: bool,
    buffer: RefCell<WriteBuffer>,
    key_locks: RefCell<Vec<(TreeId, Key, LockMode)>>,
    /// Present while reads are recorded.
    reads: Option<RefCell<ReadSet>>,
}

impl<'a> BatchAccess<'a> {
    fn new(shared: &'a DatabaseState, session: SessionId) -> Self {
        Self {
            shared,
            session,
            takes_locks: false,
            buffer: RefCell::default(),
            key_locks: RefCell::default(),
            reads: (shared.get_locks().read_recorder.is_recording()).then(RefCell::default),
        }
    }

    fn copy_reads(&self) -> Option<CommitReads> {
        (self.reads.as_ref()).map(|it| CommitReads::new(&it.borrow(), None))
    }

    fn check_lock(&self, tree: &TreeSchema, key: Key, mode: LockMode) -> Result<(), SqlError> {
        self.request_lock(&LockRequest::for_key(tree.table, tree.id, key, mode))
    }

    fn request_lock(&self, request: &LockRequest) -> Result<(), SqlError> {
        let locks = self.shared.get_locks();
        let is_granted = match self.takes_locks {
            true => locks.try_acquire(self.session, request),
            false => locks.is_empty() || locks.is_available(self.session, request),
        };
        is_granted.then_some(()).ok_or_else(create_stop_error)
    }

    fn create_commit(&self, writes: &ExecutedWrites) -> PendingCommit {
        let buffer = self.buffer.borrow();
        PendingCommit {
            sessions: writes.sessions.clone(),
            changes: Arc::new(Vec::from_iter(buffer.iter_changes())),
            buffer_size: buffer.get_size(),
            logged_reads: None,
            removed_rows: buffer.iter_removed_rows().collect(),
        }
    }
}

impl TreeAccess for BatchAccess<'_> {
    fn is_buffered(&self) -> bool {
        true
    }

    fn get_buffer(&self) -> &RefCell<WriteBuffer> {
        &self.buffer
    }

    fn get_visible_length(&self) -> usize {
        usize::MAX
    }

    fn must_merge_tree(&self, _: TreeId) -> bool {
        true
    }

    fn records_reads(&self) -> bool {
        self.reads.is_some()
    }

    fn record_read(&self, read: Read) {
        if let Some(reads) = &self.reads {
            reads.borrow_mut().add_read(read);
        }
    }

    fn lock_written_table(&self, table: TreeId) -> Result<(), SqlError> {
        self.request_lock(&LockRequest::for_table(table, TableMode::RowExclusive))
    }

    fn lock_found_key(
        &self,
        tree: &TreeSchema,
        key: Key,
        lookup: KeyLookup,
    ) -> Result<(), SqlError> {
        if !self.takes_locks && matches!(lookup, KeyLookup::ForeignKeyParent | KeyLookup::KeyChange)
        {
            self.key_locks
                .borrow_mut()
                .push((tree.id, key.clone(), lookup.get_lock_mode()));
        }
        self.check_lock(tree, key, lookup.get_lock_mode())
    }

    fn write_entry(&self, tree: &TreeSchema, write: RowWrite) -> Result<(), SqlError> {
        let (locks, mut buffer) = (self.shared.get_locks(), self.buffer.borrow_mut());
        if !locks.is_empty() {
            let key = tree.find_lock_key(&write.key, write.get_record());
            key.map_or(Ok(()), |key| {
                self.check_lock(tree, key, get_write_mode(&write))
            })?;
        }
        if buffer.get_size() + write.get_record().len() > 4 * MAX_BATCH_BUFFER_SIZE
            || locks
                .get_table()
                .find_reader(self.session, &write)
                .is_some()
        {
            return Err(create_stop_error());
        }
        buffer.push(write);
        Ok(())
    }

    fn prepare_page_write(&self, _: TreeId, _: bool) -> Result<(), SqlError> {
        Err(create_stop_error())
    }
}
