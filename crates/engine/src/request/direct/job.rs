//! The statements that travel to one executor in one message, from their admission to their replies.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use tenure_pages::SharedPages;
use tenure_protocol::statement::{Request, Step};
use tenure_protocol::{SessionId, SqlError};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::selection::SelectedRequest;
use super::shadow::check_output;
use super::statement::DirectStatement;
use crate::commit::wait_for_commits;
use crate::state::{CommitState, DatabaseState, QueuedCommit};
use crate::statement::attempts::AttemptFailure;
use crate::statement::high_water_marks::log_due_marks;
use crate::task::IdRefusal;
use crate::workers::{
    Job, Refusal, StatementInput, StatementJob, StatementOutput, StatementResult,
};
use crate::{Completion, RequestHost};

/// The first results of a longer job would wait for the last.
const MAX_JOB_LENGTH: usize = 16;
/// A statement that needs more ids stays on the writer's thread.
const MAX_ID_COUNT: usize = 128;
/// Bounds how long a timeout of one request goes unnoticed while its commit is queued.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(50);

/// Requests that have left the direct path.
#[derive(Default)]
pub struct RequestOutcomes {
    completions: Vec<(SessionId, Completion)>,
    returned_requests: Vec<(SessionId, Request)>,
}

impl RequestOutcomes {
    /// Their [`DirectStatement`]s must have been dropped.
    pub fn report_to(self, host: &impl RequestHost) {
        if !self.completions.is_empty() {
            host.complete_requests(self.completions);
        }
        if !self.returned_requests.is_empty() {
            host.start_requests(self.returned_requests);
        }
    }

    fn complete_statement(&mut self, mut statement: DirectStatement<'_>, input: &StatementInput) {
        let shared = statement.get_context().shared;
        shared.executor_statement_count.update(|count| count + 1);
        statement.plan.record_success();
        let completion = statement.complete(get_last_step(&input.request));
        self.completions.push((input.session, completion));
    }

    /// The parameters are those of [`DirectStatement::undo`].
    fn undo_statement(
        &mut self,
        mut statement: DirectStatement<'_>,
        request: &Request,
        error: Option<SqlError>,
        are_ids_valid: bool,
    ) {
        let session = statement.get_context().session;
        match statement.undo(get_last_step(request), error, are_ids_valid) {
            Some(completion) => self.completions.push((session, completion)),
            None => self.returned_requests.push((session, request.clone())),
        }
    }

    /// Follows a run or a replay that has failed because of the statement itself, or of a conflict.
    fn fail_statement(&mut self, statement: DirectStatement<'_>, input: &StatementInput) {
        statement.plan.record_failure();
        self.undo_statement(statement, &input.request, None, true);
    }

    fn handle_refusal(
        &mut self,
        statement: DirectStatement<'_>,
        input: &StatementInput,
        refusal: Refusal,
    ) {
        let (plan, mut are_ids_valid) = (&statement.plan, true);
        match refusal {
            Refusal::Failure => plan.record_failure(),
            Refusal::Ids(IdRefusal::InvalidId) => {
                are_ids_valid = false;
                plan.record_failure()
            }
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
        self.undo_statement(statement, &input.request, None, are_ids_valid);
    }
}

fn get_last_step(request: &Request) -> &Step {
    (request.steps.last()).expect("a selected request has a statement")
}

/// Collects the next job of one executor.
pub struct JobBuilder<'a> {
    executor_index: usize,
    statements: Vec<DirectStatement<'a>>,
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

    /// A request that is not admitted goes to `outcomes`.
    pub fn add_request(
        &mut self,
        shared: &'a DatabaseState,
        selected: SelectedRequest,
        outcomes: &mut RequestOutcomes,
    ) {
        let (session, request) = (selected.session, selected.request);
        let mut statement = DirectStatement::start(shared, session, &request, selected.plan);
        match statement.admit() {
            Ok(ids) => {
                self.inputs.push(statement.create_input(request, ids));
                self.statements.push(statement);
            }
            Err(AttemptFailure::Error(error)) => {
                outcomes.undo_statement(statement, &request, Some(error), true)
            }
            Err(_) => outcomes.undo_statement(statement, &request, None, true),
        }
    }

    /// Returns `None` if it has no statement.
    pub fn send_job(
        &mut self,
        shared: &'a DatabaseState,
        pages: &SharedPages,
    ) -> Option<SentJob<'a>> {
        if self.inputs.is_empty() {
            return None;
        }
        let (executors, context) = (&shared.executors, &shared.task_context);
        let (inputs, (sender, results)) = (
            Arc::new(std::mem::take(&mut self.inputs)),
            oneshot::channel(),
        );
        let job = StatementJob {
            inputs: inputs.clone(),
            pages: pages.clone(),
            database_name: context.database_name.borrow().clone(),
            results: sender,
            queued_statements: executors.queue_statements(self.executor_index, inputs.len()),
        };
        let job = Job::Statements(job.into());
        executors.send_job(&shared.config, context, self.executor_index, job);
        Some(SentJob {
            shared,
            statements: std::mem::take(&mut self.statements),
            inputs,
            results,
        })
    }
}

/// It owns the sessions of its statements, and the only receiver of their results. So no result can reach another
/// step or attempt than its own.
pub struct SentJob<'a> {
    shared: &'a DatabaseState,
    statements: Vec<DirectStatement<'a>>,
    inputs: Arc<Vec<StatementInput>>,
    results: oneshot::Receiver<Vec<StatementResult>>,
}

/// Replayed autocommit writes. Each field has one element for each.
#[derive(Default)]
struct PendingWrites<'a, 'i> {
    statements: Vec<(DirectStatement<'a>, &'i StatementInput)>,
    commits: Vec<Rc<QueuedCommit>>,
}

impl SentJob<'_> {
    pub async fn finish(mut self, host: &impl RequestHost) {
        let (mut results, shared) = (self.wait_for_results().await.into_iter(), self.shared);
        drop(self.results);
        let (mut outcomes, mut writes) = (RequestOutcomes::default(), PendingWrites::default());
        outcomes.completions.reserve(self.inputs.len());
        let mut unlogged_statements = Vec::new();
        for (statement, input) in self.statements.into_iter().zip(self.inputs.iter()) {
            match results.next() {
                None => outcomes.undo_statement(statement, &input.request, None, true),
                Some(Err(refusal)) => outcomes.handle_refusal(statement, input, refusal),
                // A commit stores the marks by itself.
                Some(Ok(output)) if !statement.is_autocommit() && statement.has_unlogged_id() => {
                    unlogged_statements.push((statement, input, output))
                }
                Some(Ok(output)) => {
                    replay_statement(statement, input, output, &mut outcomes, &mut writes)
                }
            }
        }
        outcomes.report_to(host);
        join(
            writes.commit(shared, host),
            replay_after_marks(unlogged_statements, host),
        )
        .await;
    }

    /// Returns no result after a timeout, or an interrupt of any statement.
    async fn wait_for_results(&mut self) -> Vec<StatementResult> {
        let get_control = |index: usize| &self.statements[index].get_context().task.control;
        let controls = (0..self.statements.len()).map(get_control);
        let time_limit = (controls.clone().filter_map(|it| it.get_remaining_time()))
            .chain(self.shared.config.executors.map(|it| it.statement_timeout))
            .min();
        let results = poll_fn(|context| match self.results.poll_unpin(context) {
            Poll::Ready(results) => Poll::Ready(results.unwrap_or_default()),
            _ if (controls.clone()).any(|it| it.poll_interrupt(context).is_ready()) => {
                Poll::Ready(Vec::new())
            }
            _ => Poll::Pending,
        });
        (timeout(time_limit.unwrap_or_default(), results).await).unwrap_or_default()
    }
}

fn replay_statement<'a, 'i>(
    mut statement: DirectStatement<'a>,
    input: &'i StatementInput,
    output: StatementOutput,
    outcomes: &mut RequestOutcomes,
    writes: &mut PendingWrites<'a, 'i>,
) {
    let shared = statement.get_context().shared;
    if shared.config.executors.is_some_and(|it| it.has_shadow_mode) {
        check_output(shared, input, &output);
    }
    if !statement.replay(input, output) {
        return outcomes.fail_statement(statement, input);
    } else if !statement.is_autocommit() {
        return outcomes.complete_statement(statement, input);
    }
    match statement.prepare_commit() {
        Ok(None) => outcomes.complete_statement(statement, input),
        Ok(Some(commit)) => {
            writes.statements.push((statement, input));
            writes.commits.push(commit);
        }
        Err(_) => outcomes.fail_statement(statement, input),
    }
}

/// No id may reach a client before the log has a mark above it. Until their replay, the statements can still be undone.
async fn replay_after_marks(
    statements: Vec<(DirectStatement<'_>, &StatementInput, StatementOutput)>,
    host: &impl RequestHost,
) {
    let Some((first_statement, ..)) = statements.first() else {
        return;
    };
    // After a failure, the ordinary path logs them or reports why it cannot.
    let _ = Box::pin(log_due_marks(first_statement.get_context())).await;
    let (mut outcomes, mut writes) = (RequestOutcomes::default(), PendingWrites::default());
    for (statement, input, output) in statements {
        match statement.has_unlogged_id() {
            true => outcomes.undo_statement(statement, &input.request, None, true),
            false => replay_statement(statement, input, output, &mut outcomes, &mut writes),
        }
    }
    outcomes.report_to(host);
}

impl PendingWrites<'_, '_> {
    async fn commit(self, shared: &DatabaseState, host: &impl RequestHost) {
        if self.commits.is_empty() {
            return;
        }
        let _ = timeout(QUEUE_TIMEOUT, wait_for_commits(shared, &self.commits)).await;
        let mut outcomes = RequestOutcomes::default();
        for ((mut statement, input), commit) in self.statements.into_iter().zip(self.commits) {
            statement.leave_queue(&commit);
            match commit.get_state() {
                CommitState::Committed => outcomes.complete_statement(statement, input),
                _ => outcomes.fail_statement(statement, input),
            }
        }
        outcomes.report_to(host);
    }
}
