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
use tenure_transaction::RowWrite;
use tokio::sync::oneshot;
use tokio::task::yield_now;

use super::database::WorkerDatabase;
use super::executors::QueuedStatements;
use super::trace::{Trace, TraceRecorder};
use crate::connection::{Connection, Plan, SharedPlan};
use crate::foreign_keys::{DeferredChecks, KeyChecks};
use crate::task::{IdRefusal, IdSupply, Placement, PreparedIds, Task};
use crate::transaction::AccessOptions;

/// A longer query belongs on a worker, and a longer write needs time slices.
const MAX_RUN_TIME: Duration = Duration::from_millis(1);
const MAX_ROWS_SIZE: usize = 64 << 10;
/// After this long, a job lets the commits and the other databases run.
const TIME_SLICE: Duration = Duration::from_micros(100);

/// All that the result of a statement depends on, beside the pages of `version`.
pub struct StatementInput {
    pub session: SessionId,
    /// Its last step is the statement, which `BEGIN` may precede.
    pub request: Request,
    pub plan_id: u64,
    pub plan: Arc<SharedPlan>,
    pub version: Version,
    pub options: AccessOptions,
    pub is_autocommit: bool,
    pub transaction_time_us: Option<u64>,
    pub step_time_us: u64,
    /// The transaction's earlier writes to the trees of `plan`.
    pub writes: Vec<RowWrite>,
    pub has_other_writes: bool,
    pub key_checks: Option<Box<KeyChecks>>,
    pub ids: Option<PreparedIds>,
}

pub struct StatementOutput {
    pub trace: Trace,
    /// Those of all steps of the request.
    pub outputs: Vec<Output>,
    /// The session's `last_insert_rowid`, `change_count` and `total_change_count`.
    pub counters: (i64, u64, u64),
    /// Replaces the transaction's, unless it is absent.
    pub key_checks: Option<Box<KeyChecks>>,
    /// It has used neither random values nor the clock.
    pub is_repeatable: bool,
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
        let state = SessionState {
            transaction_time_us: self.transaction_time_us,
            ..self.request.state
        };
        let mut task = Task::new(parent.context.clone(), state);
        (task.usage.can_yield, task.usage.speculation_limit) = (false, Some(MAX_RUN_TIME));
        task.remote_pages = parent.remote_pages.clone();
        let environment = &mut task.environment;
        environment.process_id.set(self.session.get_process_id());
        environment.inputs.get_mut().time_us = Some(self.step_time_us);
        *environment.id_supply.get_mut() = Some(IdSupply::new(self.ids.clone()));
        task
    }

    /// The view of `connection` must be at its version. After a refusal, SQLite's transaction must be rolled back.
    pub fn run_statement(
        &self,
        connection: &mut Connection,
        task: &Task,
        plan: &Rc<Plan>,
    ) -> StatementResult {
        let complete_trees = self.has_other_writes.then(|| &self.plan.trees[..]);
        let recorder = TraceRecorder::new(task, &self.options, &self.writes, complete_trees);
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
            counters: (
                state.last_insert_rowid,
                state.change_count,
                state.total_change_count,
            ),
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
        if self.options.is_query {
            return execute().map(|()| None);
        }
        let mut checks = DeferredChecks::default();
        if let Some(key_checks) = &self.key_checks {
            checks.set_key_checks(KeyChecks::clone(key_checks));
        }
        let result = handle.collect_deferred_checks(&mut checks, execute);
        handle.take_conflict_action();
        result?;
        match self.is_autocommit {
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
    }

    /// Runs at least the first of `inputs`, unless no connection is available.
    async fn run_slice(
        &self,
        inputs: &[StatementInput],
        pages: &SharedPages,
        results: &mut Vec<StatementResult>,
    ) -> Result<(), SqlError> {
        let mut parent = Task::new(self.context.clone(), SessionState::default());
        let (mut connection, _) = self.open_connection(&parent, inputs[0].version).await?;
        let (start, mut hit_count) = (Instant::now(), 0);
        // The statements at one version share SQLite's transaction.
        let mut open_lsn = None;
        for input in inputs {
            if open_lsn != Some(input.version.lsn) {
                let pages = RemotePages::from_shared(pages.clone(), input.version.lsn);
                let previous_pages = parent.remote_pages.replace(Rc::new(pages));
                hit_count += previous_pages.map_or(0, |it| it.hit_count.get());
                connection.release_snapshot()?;
                let snapshot = Snapshot::open(&self.store, input.version);
                connection.view.open_transaction_snapshot(&snapshot, false);
            }
            let result = run_input(&mut connection, &parent, input).await;
            open_lsn = result.is_ok().then_some(input.version.lsn);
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
    let plan = match connection.find_shared_plan(input.plan_id, input.version.schema_lsn) {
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
