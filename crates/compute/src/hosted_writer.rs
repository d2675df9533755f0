//! Performs the actions of one writer's state machine, on its engine and the shard's connections.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use tenure_consensus::writer::{Action, Timestamp};
use tenure_engine::{BlockReason, Database};
use tenure_node::wait_at_failpoint;
use tenure_protocol::messages::compute_control::{Blocker, MAX_PENDING_TIME, WriterSpec};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::handoff::CandidateMessage;
use tenure_protocol::messages::session::{PinReason, WriterMessage};
use tenure_protocol::statement::Request;
use tenure_protocol::{Lsn, Membership, SessionId};
use tenure_rpc::Backoff;
use tokio::task::{spawn_local, yield_now};

use crate::context::ShardContext;
use crate::divided_turn::DividedTurn;
use crate::execution::{Credits, start_executions};
use crate::handoff::{Candidacy, HostedFeed};
use crate::standby::Standby;
use crate::storage::WriterStorage;
use crate::writer_handle::WriterHandle;

/// Pending writers start at this many different times, so that a batch does not start at once.
const PENDING_TIME_COUNT: u64 = 10_000;
const PENDING_TIME_STEP: Duration = Duration::from_millis(1);

pub struct HostedWriter {
    pub handle: Rc<WriterHandle>,
    pub storage: Rc<WriterStorage>,
    pub candidacy: Rc<Candidacy>,
    /// Whether anything has happened since the last sweep for idle writers.
    pub has_recent_event: Cell<bool>,
    /// Whether the shard's next poll of page servers visits this writer.
    pub is_poll_queued: Cell<bool>,
    context: Rc<ShardContext>,
    credits: Rc<Credits>,
    /// Set while this writer hands off.
    feed: RefCell<Option<Rc<HostedFeed>>>,
    /// The lost writer's standby, until the election has found the end of the log.
    standby: Cell<Option<Standby>>,
    timer: Cell<Option<Timestamp>>,
    divided_turn: DividedTurn,
    has_exited: Cell<bool>,
}

impl HostedWriter {
    pub fn new(context: &Rc<ShardContext>, spec: WriterSpec, standby: Option<Standby>) -> Self {
        let handle = Rc::new(WriterHandle::new(spec, Rc::clone(&context.scheduler)));
        let storage = Rc::new(WriterStorage::new(context, &handle));
        Self {
            candidacy: Rc::new(Candidacy::new(&storage)),
            has_recent_event: Cell::new(false),
            is_poll_queued: Cell::new(false),
            context: Rc::clone(context),
            credits: Rc::default(),
            feed: RefCell::default(),
            standby: Cell::new(standby),
            timer: Cell::new(None),
            divided_turn: DividedTurn::default(),
            has_exited: Cell::new(false),
            handle,
            storage,
        }
    }

    pub fn has_exited(&self) -> bool {
        self.has_exited.get()
    }

    /// Moves the usage since the previous call to the shard's buffer.
    pub fn collect_usage(&self) {
        if let Some(change) = self.storage.load_meter.take_usage(&self.handle) {
            (self.context.usage.borrow_mut()).add_change(self.handle.database, change);
        }
    }

    /// Ensures a turn by [`MAX_PENDING_TIME`].
    pub fn limit_pending_time(&self) {
        if self.timer.get().is_none() {
            let (id, scheduler) = (self.handle.id, &self.context.scheduler);
            let delay = MAX_PENDING_TIME - PENDING_TIME_STEP * (id.0 % PENDING_TIME_COUNT) as u32;
            self.timer.set(Some(scheduler.get_time() + delay));
            scheduler.set_timer(id, None, self.timer.get());
        }
    }

    pub fn handle_timer(&self) {
        self.timer.set(None);
        self.handle.queue_turn();
    }

    /// Sends the confirmed replies, and runs the requests for whose locks other sessions wait, so that
    /// neither waits for the turn's other statements. Returns whether it has run a request.
    pub fn prepare_turn(self: &Rc<Self>) -> bool {
        for reply in self.handle.take_safe_replies() {
            self.perform_action(reply);
        }
        self.start_early_requests(self.handle.take_awaited_requests())
    }

    /// Returns whether `requests` has any.
    fn start_early_requests(&self, requests: Vec<(SessionId, Request)>) -> bool {
        let mut requests = requests.into_iter();
        let Some(first_request) = requests.next() else {
            return false;
        };
        self.start_requests(first_request, requests);
        true
    }

    /// Lets the acceptors work on the output of [`Self::prepare_turn`] during the turn.
    pub fn send_appends(self: &Rc<Self>) {
        for append in self.handle.take_appends() {
            self.perform_action(append);
        }
    }

    /// Runs the requests that have arrived, and then sends what they produced as one batch.
    pub fn run_turn(self: &Rc<Self>) {
        if self.start_early_requests(self.divided_turn.take_part(&self.handle)) {
            return self.context.scheduler.queue_unfinished_turn(self.handle.id);
        }
        if self.candidacy.final_part.start_turn(&self.handle) {
            let handle = Rc::clone(&self.handle);
            spawn_local(yield_now().map(move |()| handle.queue_turn()));
        }
        self.perform_actions();
        (self.handle).flush_events(self.context.node.get_secret().get_cluster_version());
        self.perform_actions();
        self.storage.release_capacity_waiter();

        // A timer that is too early only causes an empty turn, so a busy writer seldom moves it.
        let deadline = self.handle.get_machine().get_deadline();
        if deadline.is_some_and(|deadline| self.timer.get().is_none_or(|timer| deadline < timer)) {
            self.context.scheduler.set_timer(
                self.handle.id,
                self.timer.replace(deadline),
                deadline,
            );
        }
    }

    fn perform_actions(self: &Rc<Self>) {
        while let Some(action) = self.handle.poll_action() {
            self.perform_action(action);
        }
    }

    fn perform_action(self: &Rc<Self>, action: Action) {
        if self.feed.borrow().is_some() || is_latency_sensitive(&action) {
            self.context.scheduler.coalescing.suspend_coalescing();
        }
        match action {
            Action::ConnectAcceptors(membership) => self.connect_acceptors(&membership),
            Action::SendToAcceptor(acceptor, message) => {
                let peers = self.handle.acceptors.borrow();
                if let Some(peer) = peers.iter().find(|peer| peer.id == acceptor) {
                    (self.context.acceptors).send(peer, self.handle.database, message);
                }
            }
            Action::SendToGateway(link, message) => {
                if let WriterMessage::Response(session, ..) = &message
                    && let Some(engine) = self.handle.get_engine()
                {
                    engine.record_sent_reply(*session);
                }
                self.context.gateways.send(link, self.handle.id, message)
            }
            Action::CallController(request) => {
                drop(spawn_local(Rc::clone(self).call_controller(request)))
            }
            Action::OpenEngine(lsn) => drop(spawn_local(Rc::clone(self).load_startup_image(lsn))),
            Action::Execute(session, request) => {
                let next_requests = std::iter::from_fn(|| self.handle.poll_execution());
                self.start_requests((session, request), next_requests)
            }
            Action::Continue(session) => self.credits.grant(session),
            Action::Cancel(session) => self.with_engine(|engine| engine.cancel(session)),
            Action::ReadNotifications(session, read) => {
                self.with_engine(|engine| engine.read_notifications(session, read))
            }
            Action::AbortTransaction(session) => {
                self.with_engine(|engine| engine.abort_transaction(session))
            }
            Action::CloseSession(session) => {
                self.with_engine(|engine| engine.close_session(session))
            }
            Action::ReleaseAdvisoryLocks(session) => {
                self.with_engine(|engine| engine.release_advisory_locks(session))
            }
            Action::AppendThawRecord | Action::DiscardStagedRecords => self.with_engine(|engine| {
                engine.append_empty_record();
            }),
            Action::CloseEngine => {
                self.collect_usage();
                self.handle.close_engine();
            }
            Action::ListBlockers => self.with_engine(|engine| {
                let mut blockers = convert_blockers(engine.list_blockers());
                blockers.extend(self.list_feed_blockers());
                self.handle
                    .update(|machine, now| machine.handle_blockers(blockers, now));
            }),
            Action::FreezeEngine => self.with_engine(|engine| {
                self.handle.update_oldest_snapshot();
                let result = match self.list_feed_blockers() {
                    blockers if blockers.is_empty() => {
                        engine.try_freeze().map_err(convert_blockers)
                    }
                    blockers => Err(blockers),
                };
                let feed = self.feed.borrow().clone().filter(|_| result.is_ok());
                self.handle
                    .update(|machine, now| machine.handle_freeze_result(result, now));
                feed.inspect(|feed| feed.handle_freeze());
            }),
            Action::ThawEngine => self.with_engine(|engine| engine.thaw()),
            Action::InstallTransaction(session, image) => self.with_engine(|engine| {
                // The engine then refuses the session's request, whose transaction it lacks.
                if let Err(error) = engine.install_late_transaction(&image) {
                    tracing::warn!(%session, %error, "cannot install a transaction");
                }
            }),
            Action::FeedCandidate(candidate) => self.with_engine(|engine| {
                let feed = HostedFeed::start(&self.storage, engine, candidate);
                self.feed.replace(Some(feed));
            }),
            Action::SendFinalState(state) => {
                if let Some(feed) = &*self.feed.borrow() {
                    feed.send_final_state(state);
                }
            }
            Action::StopFeedingCandidate => {
                if let Some(feed) = self.feed.take() {
                    feed.stop();
                }
            }
            Action::ReleasePredecessor(route) => self
                .candidacy
                .report_outcome(CandidateMessage::Serving(route)),
            Action::Exit => {
                let message = self.handle.get_machine().build_exit_message();
                self.candidacy.report_outcome(message);
                (self.context.scheduler).set_timer(self.handle.id, self.timer.take(), None);
                self.standby.take();
                self.has_exited.set(true);
            }
        }
    }

    fn start_requests(
        &self,
        first: (SessionId, Request),
        others: impl Iterator<Item = (SessionId, Request)>,
    ) {
        self.with_engine(|engine| {
            self.handle.record_execution();
            let (credits, load_meter) = (&self.credits, &self.storage.load_meter);
            let scheduler = &self.context.scheduler;
            scheduler.record_request();
            if engine.has_active_executors() {
                scheduler.coalescing.suspend_coalescing();
            }
            let others = others.inspect(|_| scheduler.record_request());
            start_executions(&self.handle, credits, load_meter, &engine, first, others);
        })
    }

    fn list_feed_blockers(&self) -> Vec<Blocker> {
        let feed = self.feed.borrow();
        feed.iter().flat_map(|feed| feed.list_blockers()).collect()
    }

    fn with_engine(&self, operation: impl FnOnce(Database)) {
        self.candidacy.final_part.install_part(&self.handle);
        if let Some(engine) = self.handle.get_engine() {
            operation(engine);
        }
    }

    fn connect_acceptors(self: &Rc<Self>, membership: &Membership) {
        self.handle
            .acceptors
            .replace(membership.iter_peers().cloned().collect());
        for peer in membership.iter_peers() {
            let is_open = self.context.acceptors.connect(peer);
            self.handle.update(|machine, _| match is_open {
                true => machine.handle_acceptor_connected(&peer.id),
                false => machine.handle_acceptor_disconnected(&peer.id, false),
            });
        }
    }

    async fn call_controller(self: Rc<Self>, request: WriterRequest) {
        let (database, writer) = (self.handle.database, self.handle.id);
        if let WriterRequest::ReportLost { reason }
        | WriterRequest::ReportHandoffFailed { reason, .. } = &request
        {
            tracing::warn!(%database, %writer, reason, "reporting a failure to the controller");
        }
        if let WriterRequest::ReportServing {
            phases: Some(phases),
            ..
        } = request
            && let Some(freeze) = phases.get_freeze()
        {
            metrics::histogram!("tenure_compute_handoff_freeze_seconds").record(freeze);
        }
        if let WriterRequest::ReportServing { .. } = request {
            wait_at_failpoint("before-serving-report").await;
        }
        let call = (self.context.controller).send_request(database, writer, request.clone());
        let Some(response) = call.await else {
            return;
        };
        if let WriterRequest::IssueHandoffTerm { .. } = request {
            wait_at_failpoint("after-handoff-term").await;
        }
        self.handle
            .update(|machine, now| machine.handle_controller_response(&request, response, now));
    }

    async fn load_startup_image(self: Rc<Self>, lsn: Lsn) {
        let promotion = (self.standby.take())
            .map(|standby| standby.start_promotion(self.handle.get_log_source(), lsn));
        let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(5));
        let image = loop {
            match self
                .context
                .pages
                .fetch_startup_image(&self.handle, lsn)
                .await
            {
                Ok(image) => break image,
                Err(_) if self.handle.is_engine_closed() => return,
                Err(error) => {
                    tracing::warn!(database = %self.handle.database, %error, "no startup image yet");
                    backoff.wait().await;
                }
            }
        };
        if image.is_lsn_staged {
            (self.handle).update(|machine, _| machine.handle_staged_log_end());
        }
        let cache = match promotion {
            Some(promotion) => promotion.take_cache(&image).await,
            None => None,
        };
        match self.storage.open_engine(image, cache) {
            Ok(()) => self
                .handle
                .update(|machine, now| machine.handle_engine_opened(now)),
            Err(error) => self
                .handle
                .fail(format!("cannot open the database at LSN {lsn}: {error}")),
        }
    }
}

/// Returns whether `action` is one of a sequence of round trips: an election, a transaction or a stream.
fn is_latency_sensitive(action: &Action) -> bool {
    match action {
        Action::Execute(_, request) => request.state.transaction.is_some(),
        _ => matches!(
            action,
            Action::ConnectAcceptors(_) | Action::OpenEngine(_) | Action::Continue(_)
        ),
    }
}

fn convert_blockers(blockers: Vec<tenure_engine::Blocker>) -> Vec<Blocker> {
    let convert = |blocker: tenure_engine::Blocker| Blocker {
        session: blocker.session,
        reason: match blocker.reason {
            BlockReason::TempWrites => PinReason::TempObject,
            BlockReason::LongStatement | BlockReason::LargeTransaction => {
                PinReason::OpenTransaction
            }
        },
    };
    blockers.into_iter().map(convert).collect()
}
