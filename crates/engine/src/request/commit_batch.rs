//! Validates and commits the transactions of several sessions in one SQLite transaction.
//!
//! On a busy database nearly every commit must replay its log, and most change the same few pages. In a
//! batch, each of those pages is copied, compared and logged once. The logs run in the order of their
//! requests, so the outcome is that of committing one after another. If any result differs, or any
//! write meets a lock, nothing is committed and the transactions are left to the ordinary path.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use tenure_protocol::SessionId;
use tenure_protocol::statement::{Execution, Output, Request, SessionState, Step};

use super::RunningRequest;
use super::batch::{Batch, EXCLUSION_COUNT, MAX_DATA_SIZE, execute_plan, find_batchable_plan};
use super::output::compute_digest;
use super::reservation::{choose_plan, has_bypassed_sequence};
use crate::Completion;
use crate::connection::Plan;
use crate::cpu_share::EXEMPT_TIME;
use crate::database::Shared;
use crate::pages::Staleness;
use crate::session::{SessionSlot, SessionTable};
use crate::task::Task;
use crate::trace::TraceOptions;
use crate::transaction::{LoggedStep, Phase, Residence, StepLog, WriteSet};

const MAX_TRANSACTIONS_PER_COMMIT: usize = 16;
const MAX_PRIVATE_PAGE_COUNT: usize = 32;
/// Limits one replay, and the time that all replays of a batch take beyond their exempt time.
const MAX_REPLAY_TIME: Duration = Duration::from_millis(1);

struct BatchedCommit<'a> {
    /// The position among the caller's requests.
    index: usize,
    session: SessionId,
    request: &'a Request,
    /// One for each statement of the log.
    plans: Vec<Rc<Plan>>,
}

/// Returns whether `request` only commits a small transaction, which needs a replay and no lock.
pub(super) fn is_batchable_commit(shared: &Shared, id: SessionId, request: &Request) -> bool {
    if !matches!(request.steps[..], [Step::Commit]) || shared.has_suspended_waiter(id) {
        return false;
    }
    let sessions = shared.sessions.borrow();
    let Some(SessionSlot::Idle(session)) = sessions.get(&id) else {
        return false;
    };
    let Some(transaction) = &session.transaction else {
        return false;
    };
    let (workspace, state) = (&transaction.workspace, &request.state);
    (Some(transaction.id), transaction.step_count) == (state.transaction, state.step_count)
        && (session.temp_objects, state.temp_objects) == (None, None)
        && session.advisory_locks.id == state.advisory_locks
        && transaction.phase == Phase::Locking
        && workspace.residence == Residence::Detached
        && (1..=MAX_PRIVATE_PAGE_COUNT).contains(&workspace.get_private_page_count())
        // Its replay would reserve rowids, which a rollback of the batch does not return.
        && !has_bypassed_sequence(shared, &workspace.write_set)
        && (transaction.log.as_ref())
            .is_some_and(|log| log.get_size() <= MAX_DATA_SIZE && !log.has_expensive_query())
        && workspace.snapshot.as_ref().is_some_and(|snapshot| {
            snapshot.get_version().schema_lsn == shared.store.get_head().schema_lsn
                && snapshot.check_reads() != Staleness::Current
        })
        && (workspace
            .write_set
            .list_blocking_targets(shared.get_locks(), id))
        .is_empty()
}

fn find_log(sessions: &SessionTable, id: SessionId) -> Option<&StepLog> {
    sessions.get(&id)?.get_idle_transaction()?.log.as_ref()
}

/// Yields `None` for a step that a batch cannot run. It skips descriptions, which depend only on the
/// schema.
fn iter_statements(log: &StepLog) -> impl Iterator<Item = Option<(&LoggedStep, &Execution)>> {
    log.steps.iter().filter_map(|logged| match &logged.step {
        _ if logged.result.is_err() => Some(None),
        Step::Describe { .. } => None,
        Step::Execute(execution) if execution.row_limit.is_none() => {
            Some(Some((logged, execution)))
        }
        _ => Some(None),
    })
}

impl Batch<'_> {
    /// The requests at `indexes` have passed [`is_batchable_commit`].
    pub(super) fn run_commits(
        &mut self,
        requests: &[(SessionId, Request)],
        indexes: &[usize],
        completions: &mut [Option<Completion>],
    ) -> Option<()> {
        let find_plans = |&index: &usize| self.find_commit_plans(index, &requests[index]);
        let commits = Vec::from_iter(indexes.iter().filter_map(find_plans));
        let mut excess_time = Duration::ZERO;
        for commits in commits.chunks(MAX_TRANSACTIONS_PER_COMMIT) {
            let final_states = self.run_in_write_transaction(commits[0].session, |batch| {
                let replay_in_time = |commit| {
                    (excess_time < MAX_REPLAY_TIME)
                        .then(|| batch.replay_log(commit, &mut excess_time))
                };
                commits
                    .iter()
                    .map_while(replay_in_time)
                    .collect::<Option<Vec<_>>>()
            })?;
            for (commit, state) in commits.iter().zip(final_states) {
                completions[commit.index] = Some(finish_commit(self.shared, commit, state));
            }
        }
        Some(())
    }

    fn find_commit_plans<'a>(
        &mut self,
        index: usize,
        (session, request): &'a (SessionId, Request),
    ) -> Option<BatchedCommit<'a>> {
        let sessions = self.shared.sessions.borrow();
        let log = find_log(&sessions, *session)?;
        let plans = iter_statements(log).map(|statement| {
            find_batchable_plan(self.connection, &log.initial_state, statement?.1, |plan| {
                &plan.replay_exclusion_count
            })
        });
        Some(BatchedCommit {
            index,
            session: *session,
            request,
            plans: plans.collect::<Option<_>>()?,
        })
    }

    /// Returns the session's state after the last statement.
    fn replay_log(
        &mut self,
        commit: &BatchedCommit<'_>,
        excess_time: &mut Duration,
    ) -> Option<SessionState> {
        let sessions = self.shared.sessions.borrow();
        let log = find_log(&sessions, commit.session)?;
        let task = self.create_speculative_task(commit.request.state, MAX_REPLAY_TIME);
        task.state.set(log.initial_state);
        for (statement, plan) in iter_statements(log).zip(&commit.plans) {
            let Some(writes) =
                self.replay_statement(&task, (commit.session, log), statement?, plan)
            else {
                plan.replay_exclusion_count.set(EXCLUSION_COUNT);
                return None;
            };
            if !(writes.list_blocking_targets(self.shared.get_locks(), commit.session)).is_empty() {
                return None;
            }
        }
        *excess_time += task.cpu_time.get().saturating_sub(EXEMPT_TIME);
        Some(task.state.get())
    }

    /// Returns `None` unless the statement gives the outputs that its client saw.
    fn replay_statement(
        &mut self,
        task: &Task,
        (session, log): (SessionId, &StepLog),
        (logged, execution): (&LoggedStep, &Execution),
        plan: &Rc<Plan>,
    ) -> Option<WriteSet> {
        let options = TraceOptions {
            records_writes: true,
            is_replay: true,
            ..TraceOptions::default()
        };
        task.replace_step_time_us(logged.inputs.time_us);
        task.trace.start(logged.inputs.clone(), options);
        let mut plan = plan.clone();
        if plan.is_row_change() {
            let sessions = self.shared.sessions.borrow();
            let form = sessions.get(&session)?.get_idle_transaction()?.insert_form;
            let future = choose_plan(self.shared, session, self.connection, task, plan, form);
            plan = future.now_or_never()?.ok()?;
        }
        let future = (self.connection).run(task, |it| execute_plan(it, task, &plan, execution));
        let outputs = future.now_or_never()?.ok()??;
        task.rowid_source.take();
        (compute_digest(log.digest_key, &outputs) == logged.digest)
            .then(|| WriteSet::from_step(&mut task.trace.finish()))
    }
}

/// Ends a transaction whose writes have been committed.
fn finish_commit(shared: &Shared, commit: &BatchedCommit<'_>, state: SessionState) -> Completion {
    let Ok(Some(mut request)) = RunningRequest::start(shared, commit.session, commit.request)
    else {
        unreachable!("a batch runs only the idle sessions of a database that is serving");
    };
    request.task.state.set(state);
    request.record_observed_reads();
    request.commit_id_floors();
    request.end_transaction();
    request.outputs.push(Output::Done { row_count: 0 });
    request.finish(Ok(None))
}
