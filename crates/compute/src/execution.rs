//! Runs requests in the engine and reports their output to the state machine.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_consensus::writer::{Execution, Timestamp, Writer};
use tenure_engine::{Completion, Database, OutputSink, RequestHost, pin_in_place};
use tenure_node::wait_at_failpoint;
use tenure_protocol::statement::{Output, Request, SnapshotId, Step};
use tenure_protocol::{Lsn, SessionId};
use tokio::sync::Semaphore;

use crate::load::LoadMeter;
use crate::writer_handle::WriterHandle;

/// A request pauses once this many partial results await the client. Two keep the link busy.
const MAX_UNCONSUMED_PARTIAL_COUNT: usize = 2;
/// Well below the 1 s that a gateway waits for a silent writer after `statement_timeout`.
const REOPEN_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the 10 s that a handoff may delay a session. After that the gateway's timeout applies.
const MAX_REOPEN_REPORT_COUNT: usize = 40;

/// Flow control for the requests that are streaming a large result.
#[derive(Default)]
pub struct Credits(RefCell<FxHashMap<SessionId, Rc<Semaphore>>>);

impl Credits {
    pub fn grant(&self, session: SessionId) {
        if let Some(credit) = self.0.borrow().get(&session) {
            credit.add_permits(1);
        }
    }
}

struct Sink {
    writer: Rc<WriterHandle>,
    credits: Rc<Credits>,
    engine: Database,
    session: SessionId,
    credit: Option<Rc<Semaphore>>,
}

impl Sink {
    fn describe_execution(&self, gate_lsn: Option<Lsn>, snapshot: Option<SnapshotId>) -> Execution {
        Execution {
            session: self.session,
            gate_lsn,
            snapshot,
            is_writing: self.engine.is_writing(self.session),
        }
    }

    /// Keeps the gateway from counting the reopening of a moved cursor against `statement_timeout`.
    async fn execute_with_reopen_reports(&mut self, request: Request) -> Completion {
        let (writer, engine, session) = (self.writer.clone(), self.engine.clone(), self.session);
        let mut execution = std::pin::pin!(engine.execute(session, request, self));
        for _ in 0..MAX_REOPEN_REPORT_COUNT {
            match tokio::time::timeout(REOPEN_REPORT_INTERVAL, &mut execution).await {
                Ok(completion) => return completion,
                Err(_) if engine.is_reopening_cursor(session) => {
                    writer.update(|machine, _| machine.report_reopening(session));
                }
                Err(_) => {}
            }
        }
        execution.await
    }
}

impl OutputSink for Sink {
    async fn send_partial(&mut self, outputs: Vec<Output>, gate_lsn: Lsn) {
        let execution = self.describe_execution(Some(gate_lsn), None);
        self.writer
            .update(|machine, now| machine.handle_partial(execution, outputs, now));
        let credit = self.credit.get_or_insert_with(|| {
            let credit = Rc::new(Semaphore::new(MAX_UNCONSUMED_PARTIAL_COUNT - 1));
            self.credits
                .0
                .borrow_mut()
                .insert(self.session, Rc::clone(&credit));
            credit
        });
        if let Ok(permit) = credit.acquire().await {
            permit.forget();
        }
    }
}

/// Takes the requests that leave the direct path.
struct DirectHost {
    writer: Rc<WriterHandle>,
    credits: Rc<Credits>,
    engine: Database,
}

impl RequestHost for DirectHost {
    fn complete_requests(&self, completions: Vec<(SessionId, Completion)>) {
        self.writer.update(|machine, now| {
            for (session, completion) in completions {
                self.engine.count_completion(&completion, false);
                let has_transaction = completion.reply.state.transaction.is_some();
                let execution = Execution {
                    session,
                    gate_lsn: completion.gate_lsn,
                    snapshot: completion.snapshot,
                    is_writing: has_transaction && self.engine.is_writing(session),
                };
                if has_transaction {
                    self.engine.record_held_reply(session);
                }
                let (reply, resume_step) = (completion.reply, completion.resume_step);
                machine.handle_completion(execution, reply, resume_step, || None, now);
            }
        });
    }

    fn start_requests(&self, requests: Vec<(SessionId, Request)>) {
        start_batch(&self.writer, &self.credits, &self.engine, requests);
    }
}

/// Starts `request`, in one batch with `next_requests`.
pub fn start_executions(
    writer: &Rc<WriterHandle>,
    credits: &Rc<Credits>,
    load_meter: &LoadMeter,
    engine: &Database,
    (session, request): (SessionId, Request),
    mut next_requests: impl Iterator<Item = (SessionId, Request)>,
) {
    engine.set_max_size_bytes(writer.get_limits().max_size_bytes.map(u64::from));
    engine.set_concurrency_control(writer.get_concurrency_control());
    let next_request = next_requests.next();
    if next_request.is_none() && !engine.has_active_executors() {
        load_meter.record_requests([session]);
        engine.count_lone_request();
        return start_execution(writer, credits, engine.clone(), session, request);
    }
    let mut requests = vec![(session, request)];
    requests.extend(next_request.into_iter().chain(next_requests));
    load_meter.record_requests(requests.iter().map(|(session, _)| *session));
    // The gateway may not know of a new limit yet.
    let limits = writer.get_limits();
    (requests.iter_mut()).for_each(|(_, request)| limits.limit_timeouts(&mut request.timeouts));
    let create_host = || DirectHost {
        writer: Rc::clone(writer),
        credits: Rc::clone(credits),
        engine: engine.clone(),
    };
    if let Some(batch) = engine.try_start_direct_batch(&mut requests, create_host) {
        tokio::task::spawn_local(batch);
    }
    engine.prefetch_transactions(&requests);
    let Some(batch) = engine.try_start_worker_batch(&mut requests) else {
        start_batch(writer, credits, engine, requests);
        return;
    };
    let (writer, credits, engine) = (Rc::clone(writer), Rc::clone(credits), engine.clone());
    tokio::task::spawn_local(async move {
        let (completions, other_requests) = batch.wait_for_completions().await;
        report_batched_completions(&writer, &engine, completions);
        start_batch(&writer, &credits, &engine, other_requests);
    });
}

fn report_batched_completions(
    writer: &WriterHandle,
    engine: &Database,
    completions: Vec<(SessionId, Completion)>,
) {
    writer.update(|machine, now| {
        for (session, completion) in completions {
            report_batched_completion(machine, engine, session, completion, now);
        }
    });
}

fn report_batched_completion(
    machine: &mut Writer,
    engine: &Database,
    session: SessionId,
    completion: Completion,
    now: Timestamp,
) {
    engine.count_completion(&completion, false);
    let execution = Execution {
        session,
        gate_lsn: completion.gate_lsn,
        snapshot: completion.snapshot,
        is_writing: false,
    };
    machine.handle_completion(execution, completion.reply, None, || None, now);
}

/// Runs `requests`, while an executor applies the commits among them if they are many.
fn start_batch(
    writer: &Rc<WriterHandle>,
    credits: &Rc<Credits>,
    engine: &Database,
    mut requests: Vec<(SessionId, Request)>,
) {
    if requests.is_empty() {
        return;
    }
    let queued_batch = engine.try_start_queued_batch(&mut requests);
    start_local_batch(writer, credits, engine, requests);
    let Some(queued_batch) = queued_batch else {
        return;
    };
    let (writer, credits, engine) = (Rc::clone(writer), Rc::clone(credits), engine.clone());
    // The executor has usually finished by now, so the commits still leave with this turn's append.
    run_or_spawn(&Rc::clone(&writer), || async move {
        let outcome = queued_batch.await;
        report_batched_completions(&writer, &engine, outcome.completions);
        start_local_batch(&writer, &credits, &engine, outcome.other_requests);
    });
}

/// Runs `requests` in a batch on this thread, and starts those that it leaves.
fn start_local_batch(
    writer: &Rc<WriterHandle>,
    credits: &Rc<Credits>,
    engine: &Database,
    mut requests: Vec<(SessionId, Request)>,
) {
    let mut completions = engine.execute_batch(&requests).into_iter();
    writer.update(|machine, now| {
        requests.retain(|&(session, _)| {
            let Some(completion) = completions.next().flatten() else {
                return true;
            };
            report_batched_completion(machine, engine, session, completion, now);
            false
        })
    });
    for (session, request) in requests {
        start_execution(writer, credits, engine.clone(), session, request);
    }
}

/// Runs `request` until it first waits, and only then gives it a task. Most requests never wait,
/// and one that does is known to the engine before any later action can try to abort it.
fn start_execution(
    writer: &Rc<WriterHandle>,
    credits: &Rc<Credits>,
    engine: Database,
    session: SessionId,
    mut request: Request,
) {
    // The gateway may not know of a new limit yet.
    (writer.get_limits()).limit_timeouts(&mut request.timeouts);
    let mut sink = Sink {
        writer: Rc::clone(writer),
        credits: Rc::clone(credits),
        engine: engine.clone(),
        session,
        credit: None,
    };
    run_or_spawn(writer, || async move {
        let is_rollback = matches!(request.steps.last(), Some(Step::Rollback));
        let completion = if request.timeouts.statement_ms > 0 && request.state.transaction.is_some()
        {
            pin_in_place(|| sink.execute_with_reopen_reports(request)).await
        } else {
            engine.execute(session, request, &mut sink).await
        };
        engine.count_completion(&completion, is_rollback);
        if sink.credit.is_some() {
            sink.credits.0.borrow_mut().remove(&session);
        }
        match &completion.reply.error {
            None => wait_at_failpoint("before-reply").await,
            Some(error) => wait_at_failpoint(&format!("before-error-{}", error.state)).await,
        }
        let execution = sink.describe_execution(completion.gate_lsn, completion.snapshot);
        engine.record_held_reply(session);
        let (reply, resume_step) = (completion.reply, completion.resume_step);
        let export_transaction = || engine.export_late_transaction(session);
        sink.writer.update(|machine, now| {
            machine.handle_completion(execution, reply, resume_step, export_transaction, now)
        });
    });
}

/// Runs the future until it first waits, and only then gives it a task.
#[inline]
fn run_or_spawn<F: Future<Output = ()> + 'static>(
    writer: &Rc<WriterHandle>,
    create_future: impl FnOnce() -> F,
) {
    let mut running = pin_in_place(create_future);
    if running
        .as_mut()
        .poll(&mut Context::from_waker(Waker::noop()))
        .is_pending()
    {
        let writer = Rc::clone(writer);
        tokio::task::spawn_local(async move {
            let _waiter = writer.waits.requests.start_wait();
            running.await
        });
    }
}
