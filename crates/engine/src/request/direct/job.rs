//! The statements that travel to one executor in one message, from their dispatch to their replies.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tenure_pages::{SharedPages, Snapshot};
use tenure_protocol::SessionId;
use tenure_protocol::statement::Request;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::outcomes::RequestOutcomes;
use super::selection::{Selection, find_plain_transaction};
use super::shadow::check_output;
use super::statement::DirectStatement;
use crate::RequestHost;
use crate::commit::{is_queue_open, wait_for_commits};
use crate::connection::DispatchPlan;
use crate::state::{CommitState, DatabaseState, QueuedCommit};
use crate::statement::attempts::AttemptFailure;
use crate::task::IdRefusal;
use crate::workers::{
    InterruptLog, Job, Refusal, StatementInput, StatementJob, StatementOutput, StatementResult,
};

/// The first results of a longer job would wait for the last.
const MAX_JOB_LENGTH: usize = 16;
/// A statement that needs more ids stays on the writer's thread.
const MAX_ID_COUNT: usize = 128;
/// Bounds how long an interrupt or a timeout of one request goes unnoticed while it waits for the commit queue.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(50);

/// What the jobs of one turn share.
pub struct Turn<'a> {
    pub shared: &'a DatabaseState,
    /// The Unix time of each step.
    pub time_us: u64,
    /// Keeps the pages that the executors read, and the commits that the replays check.
    pub head: Rc<Snapshot>,
    pub pages: SharedPages,
    pub interrupts: Rc<InterruptLog>,
}

/// The writer's side of a statement on an executor.
struct SentStatement<'a> {
    plan: Rc<DispatchPlan>,
    /// Present if its request has started before the run.
    started: Option<Box<DirectStatement<'a>>>,
}

/// Collects the next job of one executor.
pub struct JobBuilder<'a> {
    executor_index: usize,
    statements: Vec<SentStatement<'a>>,
    /// One for each of `statements`.
    inputs: Vec<StatementInput>,
}

impl<'a> JobBuilder<'a> {
    pub fn new(executor_index: usize) -> Self {
        Self {
            executor_index,
            statements: Vec::new(),
            inputs: Vec::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.inputs.len() == MAX_JOB_LENGTH
    }

    /// A request that must start first, and is not admitted, goes to `outcomes`.
    pub fn add_request(
        &mut self,
        turn: &Turn<'a>,
        (session, request): (SessionId, Request),
        Selection {
            plan, transaction, ..
        }: Selection,
        outcomes: &mut RequestOutcomes,
    ) {
        let (mut started, mut ids) = (None, None);
        turn.shared.end_transit(session);
        // A commit after `SKIP LOCKED` looks for readers in the session table.
        if plan.id_demand.borrow().is_some() || turn.shared.get_locks().read_recorder.is_recording()
        {
            let statement = DirectStatement::start(turn.shared, session, &request);
            let statement = started.insert(Box::new(statement));
            let result = (statement.admit(&plan, transaction.version, &turn.head))
                .and_then(|()| statement.prepare_ids(&plan));
            match result {
                Ok(prepared_ids) => ids = prepared_ids,
                Err(failure) => return undo_admission(statement, &request, failure, outcomes),
            }
        }
        if self.inputs.is_empty() {
            self.inputs.reserve_exact(MAX_JOB_LENGTH);
            self.statements.reserve_exact(MAX_JOB_LENGTH);
        }
        self.inputs.push(StatementInput {
            session,
            request,
            plan_id: plan.id,
            plan: plan.shared.clone(),
            step_time_us: turn.time_us,
            transaction,
            ids,
        });
        self.statements.push(SentStatement { plan, started });
    }

    /// Adds its job to `jobs` with the executor's index, unless it has no statement.
    pub fn finish_job<'t>(
        &mut self,
        turn: &'t Turn<'a>,
        jobs: &mut Vec<(usize, Job)>,
    ) -> Option<SentJob<'a, 't>> {
        if self.inputs.is_empty() {
            return None;
        }
        let (shared, executor_index) = (turn.shared, self.executor_index);
        let (inputs, (sender, results)) = (
            Arc::new(std::mem::take(&mut self.inputs)),
            oneshot::channel(),
        );
        let job = StatementJob {
            inputs: inputs.clone(),
            pages: turn.pages.clone(),
            database_name: shared.task_context.database_name.borrow().clone(),
            results: sender,
            queued_statements: (shared.executors).queue_statements(executor_index, inputs.len()),
            finished_steps: shared.executors.take_finished_steps(executor_index),
        };
        jobs.push((executor_index, job.into()));
        Some(SentJob {
            turn,
            executor_index,
            statements: std::mem::take(&mut self.statements),
            inputs,
            results,
        })
    }
}

fn undo_admission(
    statement: &mut DirectStatement<'_>,
    request: &Request,
    failure: AttemptFailure,
    outcomes: &mut RequestOutcomes,
) {
    let error = match failure {
        AttemptFailure::Error(error) => Some(error),
        _ => None,
    };
    outcomes.undo_statement(statement, request, error);
}

/// It has the only receiver of its results, so none can reach another request or attempt than its own.
pub struct SentJob<'a, 't> {
    turn: &'t Turn<'a>,
    executor_index: usize,
    statements: Vec<SentStatement<'a>>,
    inputs: Arc<Vec<StatementInput>>,
    results: oneshot::Receiver<Vec<StatementResult>>,
}

impl SentJob<'_, '_> {
    pub async fn finish(mut self, host: &impl RequestHost) {
        let (results, turn) = (self.wait_for_results().await, self.turn);
        drop(self.results);
        let requests = self.inputs.iter().map(|it| (it.session, &it.request));
        turn.shared.prefetch_transactions(requests);
        results.iter().flatten().for_each(StatementOutput::prefetch);
        let (mut replays, mut results) =
            (Replays::new(turn, self.inputs.len()), results.into_iter());
        for (statement, input) in self.statements.into_iter().zip(self.inputs.iter()) {
            replays.add_result(statement, input, results.next());
        }
        replays.outcomes.report_to(host);
        if !replays.writes.is_empty() || !replays.unlogged_statements.is_empty() {
            let commit = commit_writes(turn.shared, replays.writes, host);
            let replay = replay_after_marks(turn, replays.unlogged_statements, host);
            Box::pin(join(commit, replay)).await;
        }
        if let Some(inputs) = Arc::into_inner(self.inputs) {
            let steps = inputs.into_iter().map(|it| it.request.steps);
            (turn.shared.executors).add_finished_steps(self.executor_index, steps);
        }
    }

    /// Returns no result after a timeout, a freeze, or an interrupt of any statement.
    async fn wait_for_results(&mut self) -> Vec<StatementResult> {
        if let Ok(results) = self.results.try_recv() {
            return results;
        }
        let sessions = self.inputs.iter().map(|it| it.session);
        let results = async {
            tokio::select! {
                biased;
                results = &mut self.results => results.unwrap_or_default(),
                () = self.turn.interrupts.wait_for_interrupt(sessions) => Vec::new(),
            }
        };
        let time_limit = self
            .turn
            .shared
            .config
            .executors
            .map(|it| it.statement_timeout);
        (timeout(time_limit.unwrap_or_default(), results).await).unwrap_or_default()
    }
}

/// A replayed autocommit write.
struct QueuedWrite<'a, 'i> {
    statement: Box<DirectStatement<'a>>,
    plan: Rc<DispatchPlan>,
    input: &'i StatementInput,
    commit: Rc<QueuedCommit>,
}

type UnloggedStatement<'a, 'i> = (SentStatement<'a>, &'i StatementInput, StatementOutput);

/// Handles the results of one job.
struct Replays<'a, 't, 'i> {
    turn: &'t Turn<'a>,
    outcomes: RequestOutcomes,
    writes: Vec<QueuedWrite<'a, 'i>>,
    /// No id may reach a client before the log has a mark above it. Until their replay, these can still be undone.
    unlogged_statements: Vec<UnloggedStatement<'a, 'i>>,
}

impl<'a, 't, 'i> Replays<'a, 't, 'i> {
    fn new(turn: &'t Turn<'a>, statement_count: usize) -> Self {
        Self {
            turn,
            outcomes: RequestOutcomes::with_capacity(statement_count),
            writes: Vec::new(),
            unlogged_statements: Vec::new(),
        }
    }

    fn add_result(
        &mut self,
        statement: SentStatement<'a>,
        input: &'i StatementInput,
        result: Option<StatementResult>,
    ) {
        let (shared, transaction) = (self.turn.shared, &input.transaction);
        if statement.started.is_none()
            && let Some(interrupt) = self.turn.interrupts.find_interrupt(input.session)
        {
            return self.outcomes.interrupt_request(shared, input, interrupt);
        }
        match result {
            None => self.return_statement(statement, input),
            Some(Err(refusal)) => {
                record_refusal(&statement.plan, input, refusal);
                self.return_statement(statement, input)
            }
            // A commit stores the marks by itself.
            Some(Ok(output))
                if !transaction.is_autocommit
                    && (statement.started.as_ref()).is_some_and(|it| it.has_unlogged_id()) =>
            {
                self.unlogged_statements.push((statement, input, output))
            }
            Some(Ok(output)) => self.add_output(statement, input, output),
        }
    }

    fn return_statement(&mut self, sent: SentStatement<'a>, input: &StatementInput) {
        match sent.started {
            Some(mut it) => (self.outcomes).undo_statement(&mut it, &input.request, None),
            None => (self.outcomes).return_request(input.session, input.request.clone()),
        }
    }

    fn add_output(
        &mut self,
        sent: SentStatement<'a>,
        input: &'i StatementInput,
        output: StatementOutput,
    ) {
        let (shared, transaction, plan) = (self.turn.shared, &input.transaction, sent.plan);
        if shared.config.executors.is_some_and(|it| it.has_shadow_mode) {
            check_output(shared, input, &output);
        }
        let mut statement = match sent.started {
            Some(statement) => statement,
            None if transaction.is_autocommit && plan.is_query => {
                record_success(shared, &plan);
                return self.outcomes.complete_query(input, output);
            }
            None if can_start_late(shared, input) => {
                let mut statement = Box::new(DirectStatement::start(
                    shared,
                    input.session,
                    &input.request,
                ));
                if let Err(failure) = statement.admit(&plan, transaction.version, &self.turn.head) {
                    plan.record_failure();
                    return undo_admission(
                        &mut statement,
                        &input.request,
                        failure,
                        &mut self.outcomes,
                    );
                }
                statement
            }
            None => return (self.outcomes).return_request(input.session, input.request.clone()),
        };
        match statement.replay(&plan, input, output) {
            Ok(Some(commit)) => self.writes.push(QueuedWrite {
                statement,
                plan,
                input,
                commit,
            }),
            Ok(None) => {
                record_success(shared, &plan);
                self.outcomes.complete_statement(&mut statement, input);
            }
            Err(_) => {
                plan.record_failure();
                (self.outcomes).undo_statement(&mut statement, &input.request, None);
            }
        }
    }
}

/// Returns whether the request of `input` can start now, as if it had done so before its run.
fn can_start_late(shared: &DatabaseState, input: &StatementInput) -> bool {
    let sessions = shared.sessions.borrow();
    !shared.is_frozen.get()
        && !shared.is_closed.get()
        && shared.store.get_head().schema_lsn == input.transaction.version.schema_lsn
        && find_plain_transaction(shared, &sessions, input.session, &input.request).is_some()
}

fn record_success(shared: &DatabaseState, plan: &DispatchPlan) {
    shared.executor_statement_count.update(|count| count + 1);
    plan.record_success();
}

fn record_refusal(plan: &DispatchPlan, input: &StatementInput, refusal: Refusal) {
    match refusal {
        Refusal::Failure | Refusal::Ids(IdRefusal::InvalidId) => plan.record_failure(),
        Refusal::Ids(IdRefusal::OtherDemand(Some(demand)))
            if input.ids.is_none() && plan.can_prepare_ids && demand.count <= MAX_ID_COUNT =>
        {
            plan.id_demand.replace(Some(demand));
        }
        // A varying demand would leave gaps.
        Refusal::Ids(IdRefusal::OtherDemand(_)) | Refusal::WriterState => {
            plan.exclude_permanently()
        }
    }
}

async fn replay_after_marks<'a>(
    turn: &Turn<'a>,
    statements: Vec<UnloggedStatement<'a, '_>>,
    host: &impl RequestHost,
) {
    if statements.is_empty() {
        return;
    }
    // After a failure, the ordinary path logs the marks or reports why it cannot.
    if is_queue_open(turn.shared) {
        let commits = [QueuedCommit::for_marks()];
        let _ = timeout(QUEUE_TIMEOUT, wait_for_commits(turn.shared, &commits)).await;
    }
    let mut replays = Replays::new(turn, statements.len());
    for (statement, input, output) in statements {
        match (statement.started.as_ref()).is_some_and(|it| it.has_unlogged_id()) {
            true => replays.return_statement(statement, input),
            false => replays.add_output(statement, input, output),
        }
    }
    replays.outcomes.report_to(host);
}

async fn commit_writes(
    shared: &DatabaseState,
    writes: Vec<QueuedWrite<'_, '_>>,
    host: &impl RequestHost,
) {
    if writes.is_empty() {
        return;
    }
    let commits = Vec::from_iter(writes.iter().map(|it| it.commit.clone()));
    let _ = timeout(QUEUE_TIMEOUT, wait_for_commits(shared, &commits)).await;
    let mut outcomes = RequestOutcomes::with_capacity(writes.len());
    for mut write in writes {
        write.statement.leave_queue(&write.commit);
        if write.commit.get_state() == CommitState::Committed {
            record_success(shared, &write.plan);
            outcomes.complete_statement(&mut write.statement, write.input);
        } else {
            write.plan.record_failure();
            outcomes.undo_statement(&mut write.statement, &write.input.request, None);
        }
    }
    outcomes.report_to(host);
}
