//! Runs short statements on an executor, as functions of immutable inputs.
//!
//! A run knows no locks and changes nothing. So either thread may drop a job or its results at any time, and
//! whatever a run cannot do is only a [`Refusal`], after which the writer's thread runs the statement itself.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tenure_pages::{RemotePages, SharedPages, Snapshot, Version};
use tenure_protocol::statement::{Execution, Output, Request, SessionState, Step};
use tenure_protocol::{SessionId, SqlError};
use tenure_runtime::locality::prefetch_value;
use tenure_transaction::RowWrite;
use tokio::sync::oneshot;
use tokio::task::yield_now;

use super::database::WorkerDatabase;
use super::executors::QueuedStatements;
use super::messages::Job;
use super::trace::{Trace, TraceRecorder};
use crate::connection::{Connection, Plan, SharedPlan};
use crate::foreign_keys::{DeferredChecks, KeyChecks};
use crate::task::{IdRefusal, IdSupply, Placement, PreparedIds, Task};
use crate::transaction::ReadRecording;

/// A longer query belongs on a worker, and a longer write needs time slices.
const MAX_RUN_TIME: Duration = Duration::from_millis(1);
const MAX_ROWS_SIZE: usize = 64 << 10;
/// After this long, a job lets the commits and the other databases run.
const TIME_SLICE: Duration = Duration::from_micros(100);

/// All that the result of a statement depends on, beside the pages of its snapshot.
pub struct StatementInput {
    pub session: SessionId,
    /// Its last step is the statement, which `BEGIN` may precede.
    pub request: Request,
    pub plan_id: u64,
    pub plan: Arc<SharedPlan>,
    pub step_time_us: u64,
    pub transaction: TransactionInput,
    pub ids: Option<Box<PreparedIds>>,
}

/// What a statement needs of its transaction.
pub struct TransactionInput {
    pub version: Version,
    pub recording: ReadRecording,
    pub is_autocommit: bool,
    /// Its earlier writes to the trees of the plan.
    pub writes: Vec<RowWrite>,
    pub has_other_writes: bool,
    pub key_checks: Option<Box<KeyChecks>>,
}

impl TransactionInput {
    /// For a transaction without writes.
    pub fn new(version: Version, recording: ReadRecording, is_autocommit: bool) -> Self {
        Self {
            version,
            recording,
            is_autocommit,
            writes: Vec::new(),
            has_other_writes: false,
            key_checks: None,
        }
    }
}

/// The fields of [`SessionState`] that a run sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateChanges {
    transaction_time_us: Option<u64>,
    last_insert_rowid: i64,
    change_count: u64,
    total_change_count: u64,
}

impl StateChanges {
    pub fn apply_to(self, state: SessionState) -> SessionState {
        SessionState {
            transaction_time_us: self.transaction_time_us,
            last_insert_rowid: self.last_insert_rowid,
            change_count: self.change_count,
            total_change_count: self.total_change_count,
            ..state
        }
    }
}

pub struct StatementOutput {
    pub trace: Trace,
    /// Those of all steps of the request.
    pub outputs: Vec<Output>,
    pub changes: StateChanges,
    /// Replaces the transaction's, unless it is absent.
    pub key_checks: Option<Box<KeyChecks>>,
    /// It has used neither random values nor the clock.
    pub is_repeatable: bool,
}

impl StatementOutput {
    pub fn prefetch(&self) {
        self.trace.prefetch();
        prefetch_value(&*self.outputs);
    }
}

#[derive(Debug)]
pub enum Refusal {
    /// An error, a page miss or a limit has stopped it.
    Failure,
    /// It uses state that only the writer's thread has.
    WriterState,
    Ids(IdRefusal),
}

pub type StatementResult = Result<StatementOutput, Refusal>;

/// Statements of one database, whose versions have the same schema.
pub struct StatementJob {
    /// The writer's thread keeps its reference, and their snapshots, until it has the results or abandons them.
    pub inputs: Arc<Vec<StatementInput>>,
    pub pages: SharedPages,
    pub database_name: String,
    /// Gets the results of a prefix of `inputs`.
    pub results: oneshot::Sender<Vec<StatementResult>>,
    pub queued_statements: QueuedStatements,
    /// Those of earlier jobs. The executor frees them, since it has read them and the writer's thread has not.
    pub finished_steps: Vec<Vec<Step>>,
}

impl From<StatementJob> for Job {
    fn from(job: StatementJob) -> Self {
        Self::Statements(Box::new(job))
    }
}

impl StatementInput {
    pub fn get_execution(&self) -> &Execution {
        match self.request.steps.last() {
            Some(Step::Execute(execution)) => execution,
            _ => unreachable!("a dispatched request ends with a statement"),
        }
    }

    /// Returns the task for one run, which cannot yield.
    pub fn create_task(&self, parent: &Task) -> Task {
        let mut task = Task::new(parent.context.clone(), self.request.state);
        (task.usage.can_yield, task.usage.speculation_limit) = (false, Some(MAX_RUN_TIME));
        task.remote_pages = parent.remote_pages.clone();
        let environment = &mut task.environment;
        environment.process_id.set(self.session.get_process_id());
        environment.inputs.get_mut().time_us = Some(self.step_time_us);
        *environment.id_supply.get_mut() = Some(IdSupply::new(self.ids.as_deref().cloned()));
        if self.request.state.transaction.is_none() {
            environment.start_transaction(&self.request.steps);
        }
        task
    }

    /// The view of `connection` must be at its version. After a refusal, SQLite's transaction must be rolled back.
    pub fn run_statement(
        &self,
        connection: &mut Connection,
        task: &Task,
        plan: &Rc<Plan>,
    ) -> StatementResult {
        let complete_trees = self
            .transaction
            .has_other_writes
            .then(|| &self.plan.trees[..]);
        let recorder = TraceRecorder::new(
            task,
            (plan.is_read_only, self.transaction.recording),
            &self.transaction.writes,
            complete_trees,
        );
        let mut outputs = Vec::with_capacity(3);
        outputs.resize(self.request.steps.len() - 1, Output::Done { row_count: 0 });
        let execute = |connection: &mut Connection| {
            let handle = connection.handle.clone();
            handle.with_tree_access(&recorder, || {
                self.execute_plan(connection, task, plan, &mut outputs)
            })
        };
        let result = connection.run(task, execute).now_or_never();
        let (environment, state) = (&task.environment, task.environment.state.get());
        if task.placement.decision.get() == Placement::Writer
            || environment.nested.borrow().count_notices() > 0
        {
            return Err(Refusal::WriterState);
        }
        let (Some(Ok(key_checks)), Some(trace)) = (result, recorder.finish()) else {
            return Err(Refusal::Failure);
        };
        (environment.id_supply.take()).map_or(Ok(()), |it| it.finish().map_err(Refusal::Ids))?;
        Ok(StatementOutput {
            trace,
            outputs,
            changes: StateChanges {
                transaction_time_us: state.transaction_time_us,
                last_insert_rowid: state.last_insert_rowid,
                change_count: state.change_count,
                total_change_count: state.total_change_count,
            },
            key_checks,
            is_repeatable: environment.inputs.borrow().is_repeatable(),
        })
    }

    /// Returns the transaction's checks, unless they are unchanged. Runs on a coroutine.
    fn execute_plan(
        &self,
        connection: &Connection,
        task: &Task,
        plan: &Rc<Plan>,
        outputs: &mut Vec<Output>,
    ) -> Result<Option<Box<KeyChecks>>, SqlError> {
        let (execution, handle) = (self.get_execution(), &*connection.handle);
        plan.check_execution(execution)?;
        let mut execute =
            || plan.execute_to_end((connection, task), execution, MAX_ROWS_SIZE, outputs);
        if plan.is_read_only {
            return execute().map(|()| None);
        }
        let mut checks = DeferredChecks::default();
        if let Some(key_checks) = &self.transaction.key_checks {
            checks.set_key_checks(KeyChecks::clone(key_checks));
        }
        let result = handle.collect_deferred_checks(&mut checks, execute);
        handle.take_conflict_action();
        result?;
        match self.transaction.is_autocommit {
            true => checks.check_all(handle).map(|()| None),
            false => Ok(checks.copy_key_checks()),
        }
    }
}

impl WorkerDatabase {
    pub async fn run_statements(self: Rc<Self>, job: Box<StatementJob>) {
        // However many jobs the database has queued, it gets one slice in each round.
        let _turn = self.statement_turn.lock().await;
        self.context.database_name.replace(job.database_name);
        let mut results = Vec::with_capacity(job.inputs.len());
        job.inputs
            .iter()
            .for_each(|it| prefetch_value(&*it.request.steps));
        while !job.results.is_closed() {
            let inputs = &job.inputs[results.len()..];
            let result = self.run_slice(inputs, &job.pages, &mut results).await;
            if result.is_err() || results.len() == job.inputs.len() {
                break;
            }
            yield_now().await;
        }
        // The writer's thread then frees the inputs that it allocated.
        drop((job.inputs, job.pages, job.queued_statements));
        let _ = job.results.send(results);
        drop(job.finished_steps);
    }

    /// Runs at least the first of `inputs`, unless no connection is available.
    async fn run_slice(
        &self,
        inputs: &[StatementInput],
        pages: &SharedPages,
        results: &mut Vec<StatementResult>,
    ) -> Result<(), SqlError> {
        let mut parent = Task::new(self.context.clone(), SessionState::default());
        let (mut connection, _) = self
            .open_connection(&parent, inputs[0].transaction.version)
            .await?;
        let (start, mut hit_count) = (Instant::now(), 0);
        // The statements at one version share SQLite's transaction.
        let mut open_lsn = None;
        for input in inputs {
            if open_lsn != Some(input.transaction.version.lsn) {
                let pages = RemotePages::from_shared(pages.clone(), input.transaction.version.lsn);
                let previous_pages = parent.remote_pages.replace(Rc::new(pages));
                hit_count += previous_pages.map_or(0, |it| it.hit_count.get());
                connection.release_snapshot()?;
                let snapshot = Snapshot::open(&self.store, input.transaction.version);
                connection.view.open_transaction_snapshot(&snapshot, false);
            }
            let result = run_input(&mut connection, &parent, input).await;
            open_lsn = result.is_ok().then_some(input.transaction.version.lsn);
            results.push(result);
            if start.elapsed() >= TIME_SLICE {
                break;
            }
        }
        self.return_connection(connection);
        hit_count += parent.remote_pages.map_or(0, |it| it.hit_count.get());
        self.usage.add_usage(start.elapsed(), hit_count);
        Ok(())
    }
}

/// Compiling takes time slices on `parent`.
async fn run_input(
    connection: &mut Connection,
    parent: &Task,
    input: &StatementInput,
) -> StatementResult {
    let plan =
        match connection.find_shared_plan(input.plan_id, input.transaction.version.schema_lsn) {
            Some(plan) => plan,
            None => {
                let plan =
                    connection.prepare_shared_plan(parent, input.plan_id, &input.plan.translation);
                Box::pin(plan).await.map_err(|_| Refusal::Failure)?
            }
        };
    if connection.handle.is_autocommit() {
        connection.begin_statement().map_err(|_| Refusal::Failure)?;
    }
    input.run_statement(connection, &input.create_task(parent), &plan)
}
