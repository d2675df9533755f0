//! Runs one request in the engine, and reports its output to the writer.

use std::cell::RefMut;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use tenure_consensus::writer::Execution;
use tenure_protocol::statement::{Output, Reply, Request, SessionState, Step};
use tenure_protocol::{SessionId, SqlError, SqlState};

use super::hosted_writer::HostedWriter;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::runtime::random::{draw_bool, draw_duration};
use crate::runtime::{run_with_timeout, sleep, spawn};
use crate::statement::{Row, encode_value, get_run_time, is_append};

/// These commits stand for those that are too large for one record.
const STAGED_COMMIT_PERCENT: u64 = 30;
/// These stand for the commits that an executor applies, and whose batch another request publishes.
const QUEUED_COMMIT_PERCENT: u64 = 10;
/// Longer than a writer at first waits for its requests after a freeze.
const MAX_FROZEN_DELAY: Duration = Duration::from_secs(1);

impl HostedWriter {
    /// Runs `request` until it first waits, so that the engine knows it before any later action.
    pub(super) fn start_request(self: &Rc<Self>, session: SessionId, request: Request) {
        let mut running = Box::pin(self.clone().run_request(session, request));
        let mut context = Context::from_waker(Waker::noop());
        if running.as_mut().poll(&mut context).is_pending() {
            spawn(running);
        }
    }

    async fn run_request(self: Rc<Self>, session: SessionId, request: Request) {
        let (mut state, mut rows) = (request.state, Vec::new());
        let initial_snapshot = {
            let engine = self.engine.borrow();
            engine
                .find_snapshot(session)
                .filter(|_| !engine.is_writing(session))
        };
        let result = self
            .run_steps(session, &request, &mut state, &mut rows)
            .await;
        self.update_engine(|engine| engine.finish_request(session, result.is_err(), &mut state));

        let engine = self.engine.borrow();
        let is_writing = engine.is_writing(session);
        let has_rows = rows
            .iter()
            .any(|row| row.length > 0 || !row.values.is_empty());
        let skips_gate = get_cluster().scenario.has_ungated_results
            && is_writing
            && !has_rows
            && (request.steps.iter()).all(|step| matches!(step, Step::Begin(_)) || is_append(step));
        let scenario = &get_cluster().scenario;
        let mut snapshot = match request.steps[..] {
            [Step::Commit | Step::Rollback] => initial_snapshot,
            _ => engine.find_snapshot(session).filter(|_| !is_writing),
        }
        .filter(|_| result == Ok(None));
        let gate_lsn = snapshot.map_or(engine.get_head_lsn(), |it| it.lsn);
        if scenario.has_unconfirmed_writes {
            snapshot = snapshot.or(engine.find_snapshot(session));
        } else if let Some(snapshot) = snapshot
            .as_mut()
            .filter(|_| scenario.has_unconfirmed_first_reads)
        {
            snapshot.transaction.sequence = 0;
        }
        let execution = Execution {
            session,
            gate_lsn: (!skips_gate).then_some(gate_lsn),
            snapshot,
            is_writing,
        };
        let mut outputs: Vec<_> = rows
            .iter()
            .map(|row| Output::Rows(encode_value(row)))
            .collect();
        if has_rows && draw_bool(10) {
            let outputs = std::mem::take(&mut outputs);
            self.update(|machine, now| machine.handle_partial(execution, outputs, now));
        }
        let resume_step = result.as_ref().map_or(None, |step| *step);
        if resume_step > Some(0) {
            record_event(Event::RequestSuspended);
        }
        if self.machine.borrow().has_late_reads() {
            record_event(Event::LateReadFinished);
        }
        let reply = Reply {
            outputs,
            error: result.err(),
            state,
        };
        let export = || engine.export_late_transaction(session);
        self.update(|machine, now| {
            machine.handle_completion(execution, reply, resume_step, export, now)
        });
    }

    /// Returns the step at which a freeze has suspended the request, if any.
    async fn run_steps(
        &self,
        session: SessionId,
        request: &Request,
        state: &mut SessionState,
        rows: &mut Vec<Row>,
    ) -> Result<Option<usize>, SqlError> {
        self.update_engine(|engine| engine.start_request(session, state))?;
        for (index, step) in request.steps.iter().enumerate() {
            let is_queued = !matches!(step, Step::Begin(_))
                && self.engine.borrow().needs_write_lock(session, step)
                && draw_bool(QUEUED_COMMIT_PERCENT);
            if is_queued && self.wait_for_next_poll().await && !self.engine.borrow().is_frozen {
                record_event(Event::CommitDelayedAcrossThaw);
            }
            if !self.wait_until_runnable(session, step).await {
                self.update_engine(|engine| engine.suspend_step(session));
                return Ok(Some(index));
            }
            if *step == Step::Commit && draw_bool(STAGED_COMMIT_PERCENT) {
                self.stage_writes(session).await;
            }
            rows.extend(self.update_engine(|engine| engine.run_step(session, step, state))?);
            if is_queued && self.wait_for_next_poll().await {
                record_event(Event::CompletionDelayedAcrossFreeze);
            }
            if let Some(run_time) = get_run_time(step) {
                self.run_long_read(session, run_time).await?;
            }
            if let Some(lsn) = self.engine.borrow_mut().finish_read(session) {
                (get_cluster().oracle.snapshots).check_read(self.database, lsn);
            }
        }
        Ok(None)
    }

    /// Waits for the write lock and for pages. Returns `false` if the engine freezes first.
    async fn wait_until_runnable(&self, session: SessionId, step: &Step) -> bool {
        let is_frozen = || self.engine.borrow().is_frozen;
        if self.engine.borrow().needs_write_lock(session, step) {
            let poll_lock = || self.engine.borrow_mut().poll_write_lock(session);
            self.engine_changed.wait_until(poll_lock).await;
        }
        if !is_frozen() && draw_bool(10) {
            let fetch_time = draw_duration(100, get_cluster().scenario.max_execution_time_us);
            run_with_timeout(fetch_time, self.engine_changed.wait_until(is_frozen)).await;
        }
        !is_frozen()
    }

    /// Neither a freeze nor an interrupt ends this wait. Returns whether the engine has frozen during it.
    async fn wait_for_next_poll(&self) -> bool {
        let freeze_count = self.engine.borrow().freeze_count;
        sleep(draw_duration(
            100,
            get_cluster().scenario.max_execution_time_us,
        ))
        .await;
        let has_frozen = self.engine.borrow().freeze_count > freeze_count;
        if has_frozen && draw_bool(50) {
            let thaw = (self.engine_changed).wait_until(|| !self.engine.borrow().is_frozen);
            run_with_timeout(MAX_FROZEN_DELAY, thaw).await;
        }
        has_frozen
    }

    async fn stage_writes(&self, session: SessionId) {
        while self.update_engine(|engine| engine.stage_write(session)) {
            sleep(draw_duration(
                100,
                get_cluster().scenario.max_execution_time_us,
            ))
            .await;
        }
    }

    async fn run_long_read(&self, id: SessionId, run_time: Duration) -> Result<(), SqlError> {
        let get_session = || RefMut::map(self.engine.borrow_mut(), |it| it.get_session(id));
        get_session().is_in_long_read = true;
        let interrupt = self
            .engine_changed
            .wait_until(|| get_session().interrupt.is_some());
        let is_interrupted = run_with_timeout(run_time, interrupt).await.is_some();
        get_session().is_in_long_read = false;
        match is_interrupted {
            true => Err(SqlError::new(SqlState::QUERY_CANCELED, "interrupted")),
            false => Ok(()),
        }
    }
}
