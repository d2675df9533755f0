//! Performs one [`Writer`]'s actions, as `tenure_compute` does.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::select_ok;
use tenure_consensus::writer::{Action, Timestamp, Writer};
use tenure_protocol::messages::compute_control::{MAX_PENDING_TIME, WriterSpec};
use tenure_protocol::messages::controller::{ControllerRequest, WriterRequest};
use tenure_protocol::messages::handoff::CandidateMessage;
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::messages::session::{Notice, SessionResponse, WriterMessage};
use tenure_protocol::outcome::{RecordOrigin, RequestOutcome};
use tenure_protocol::{DatabaseId, Lsn, Peer, WriterId};

use super::Compute;
use super::engine::{Engine, Interrupt};
use super::handoff::HostedFeed;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::network::{Backoff, Sender, call_path};
use crate::nodes::controller::call_controller;
use crate::nodes::links::Links;
use crate::nodes::page_server::{LoadLog, LoadedLog};
use crate::runtime::{Signal, get_current_node, get_local_time, run_with_timeout, sleep, spawn};

const HEDGE_DELAY: Duration = Duration::from_millis(20);
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);

pub struct HostedWriter {
    pub id: WriterId,
    pub database: DatabaseId,
    pub machine: RefCell<Writer>,
    pub acceptors: RefCell<Vec<Peer>>,
    pub(super) engine: Rc<RefCell<Engine>>,
    pub(super) engine_changed: Signal,
    pub(super) feed: RefCell<Option<Rc<HostedFeed>>>,
    pub(super) predecessor: RefCell<Option<Sender<CandidateMessage>>>,
    compute: Weak<Compute>,
    is_engine_closed: Cell<bool>,
    has_exited: Cell<bool>,
    needs_turn: Cell<bool>,
    turn_requested: Signal,
    observed: RefCell<Observed>,
}

/// What the checks and the coverage counters have seen of a writer.
#[derive(Default)]
struct Observed {
    commit_lsn: Lsn,
    has_served: bool,
    is_draining: bool,
}

impl HostedWriter {
    /// The writer is pending until its first event.
    pub fn create(compute: &Rc<Compute>, spec: WriterSpec) -> Rc<Self> {
        let writer = Rc::new(Self {
            id: spec.location.id,
            database: spec.database,
            engine: Rc::new(Engine::new(spec.location.id).into()),
            machine: Writer::new(spec).into(),
            acceptors: RefCell::default(),
            engine_changed: Signal::default(),
            feed: RefCell::default(),
            predecessor: RefCell::default(),
            compute: Rc::downgrade(compute),
            is_engine_closed: Cell::new(false),
            has_exited: Cell::new(false),
            needs_turn: Cell::new(false),
            turn_requested: Signal::default(),
            observed: RefCell::default(),
        });
        (writer.machine.borrow_mut()).set_cluster_version(get_cluster().scenario.cluster_version);
        spawn(writer.clone().run_turns());
        writer
    }

    /// Reports an event, whose actions are performed in the writer's next turn.
    pub fn update<T>(&self, report: impl FnOnce(&mut Writer, Timestamp) -> T) -> T {
        self.needs_turn.set(true);
        self.turn_requested.notify_all();
        report(&mut self.machine.borrow_mut(), get_local_time())
    }

    /// Passes the records that `update` commits locally to the writer and the feed.
    pub(super) fn update_engine<T>(&self, update: impl FnOnce(&mut Engine) -> T) -> T {
        let mut engine = self.engine.borrow_mut();
        let record_count = engine.log.len();
        let result = update(&mut engine);
        let origins = std::mem::take(&mut engine.origins);
        for (record, origin) in engine.log[record_count..].iter().zip(origins) {
            self.update(|machine, _| machine.append_record(record.clone(), &origin));
            if let Some(feed) = &*self.feed.borrow() {
                feed.update_feed(|feed| feed.push_record(record));
            }
            record_event(Event::RecordAppended);
        }
        self.engine_changed.notify_all();
        result
    }

    async fn run_turns(self: Rc<Self>) {
        let first_event = self.turn_requested.wait_until(|| self.needs_turn.get());
        run_with_timeout(MAX_PENDING_TIME, first_event).await;
        loop {
            self.check_commits();
            self.perform_early_actions();
            self.perform_actions();
            self.needs_turn.set(false);
            self.machine.borrow_mut().flush(get_local_time());
            self.check_commits();
            self.perform_actions();
            if self.has_exited.get() {
                return;
            }
            let deadline = self.machine.borrow().get_deadline();
            let timeout = (deadline.unwrap_or(Duration::MAX)).saturating_sub(get_local_time());
            let request = self.turn_requested.wait_until(|| self.needs_turn.get());
            // A deadline that has passed still takes time, so a busy loop shows as such.
            run_with_timeout(timeout.max(Duration::from_nanos(1)), request).await;
        }
    }

    fn perform_early_actions(self: &Rc<Self>) {
        let perform_all = |take_actions: &dyn Fn(&mut Writer) -> Vec<Action>| {
            let actions = take_actions(&mut self.machine.borrow_mut());
            for action in actions {
                let compute = self.compute.upgrade().expect("a task dies with its node");
                self.perform_action(&compute, action);
            }
        };
        perform_all(&|machine| machine.take_safe_replies(get_local_time()));
        perform_all(&|machine| {
            let requests = machine.take_early_requests(|id, request| {
                request.state.transaction.is_some() && self.engine.borrow().is_writing(id)
            });
            (requests
                .into_iter()
                .map(|(id, request)| Action::Execute(id, request)))
            .collect()
        });
        perform_all(&|machine| machine.take_appends(get_local_time()));
    }

    pub(super) fn check_commits(&self) {
        let (mut observed, engine) = (self.observed.borrow_mut(), self.engine.borrow());
        let commit_lsn = (self.machine.borrow().get_commit_lsn()).min(engine.get_head_lsn());
        if commit_lsn > observed.commit_lsn {
            let records = &engine.log[observed.commit_lsn.0 as usize..commit_lsn.0 as usize];
            let oracle = &get_cluster().oracle;
            oracle.check_committed_records(self.database, observed.commit_lsn, records);
            observed.commit_lsn = commit_lsn;
        }
    }

    fn perform_actions(self: &Rc<Self>) {
        let compute = self.compute.upgrade().expect("a task dies with its node");
        let poll_action = || self.machine.borrow_mut().poll_action();
        while let Some(action) = poll_action() {
            self.observe_action(&action);
            self.perform_action(&compute, action);
        }
    }

    fn perform_action(self: &Rc<Self>, compute: &Rc<Compute>, action: Action) {
        let interrupt = |id, kind| self.update_engine(|it| it.interrupt_session(id, kind));
        match action {
            Action::ReadNotifications(..) => unreachable!("no session listens"),
            Action::ConnectAcceptors(membership) => {
                (self.acceptors).replace(membership.iter_peers().cloned().collect());
                for peer in membership.iter_peers() {
                    let is_open = compute.connect_acceptor(peer);
                    self.update(|machine, _| match is_open {
                        true => machine.handle_acceptor_connected(&peer.id),
                        false => machine.handle_acceptor_disconnected(&peer.id, false),
                    });
                }
            }
            Action::SendToAcceptor(acceptor, message) => {
                if let Some(peer) = self.acceptors.borrow().iter().find(|it| it.id == acceptor)
                    && let Some(Some(sender)) = compute.acceptor_links.borrow().get(peer)
                {
                    sender.send((self.database, message));
                }
            }
            Action::SendToGateway(link, message) => {
                if let Some(sender) = compute.gateway_links.borrow().get(&link) {
                    sender.send((self.id, message));
                }
            }
            Action::CallController(request) => spawn(self.clone().call_controller(request)),
            Action::OpenEngine(lsn) => spawn(self.clone().load_log(lsn)),
            Action::Execute(session, request) => self.start_request(session, request),
            // The stand-in engine sends at most one partial result, which needs no credit.
            Action::Continue(_) => {}
            Action::Cancel(session) => interrupt(session, Interrupt::Cancel),
            Action::AbortTransaction(session) => interrupt(session, Interrupt::Abort),
            Action::ReleaseAdvisoryLocks(_) => {
                unreachable!("no simulated client takes an advisory lock")
            }
            Action::CloseSession(session) => interrupt(session, Interrupt::Close),
            Action::AppendThawRecord | Action::DiscardStagedRecords => {
                self.update_engine(|it| it.commit_writes(Vec::new(), RecordOrigin::Internal))
            }
            Action::CloseEngine => {
                self.is_engine_closed.set(true);
                self.update_engine(Engine::close_all_sessions);
            }
            Action::ListBlockers => {
                let blockers = self.engine.borrow().list_blockers();
                self.update(|machine, now| machine.handle_blockers(blockers, now));
            }
            Action::FreezeEngine => {
                self.update_oldest_snapshot();
                let result = self.update_engine(Engine::try_freeze);
                let feed = self.feed.borrow().clone().filter(|_| result.is_ok());
                self.update(|machine, now| machine.handle_freeze_result(result, now));
                feed.inspect(|feed| feed.update_feed(|feed| feed.handle_freeze()));
            }
            Action::ThawEngine => self.update_engine(|engine| engine.is_frozen = false),
            Action::InstallTransaction(_, image) => {
                let snapshot_lsn = self.update_engine(|it| it.install_late_transaction(&image));
                (get_cluster().oracle.snapshots).check_read(self.database, snapshot_lsn);
            }
            Action::FeedCandidate(candidate) => self.start_feed(candidate),
            Action::SendFinalState(state) => {
                if let Some(feed) = &*self.feed.borrow() {
                    feed.update_feed(|feed| feed.send_final_state(state));
                }
            }
            Action::StopFeedingCandidate => {
                if let Some(feed) = self.feed.take() {
                    feed.update_feed(|feed| feed.stop());
                }
            }
            Action::ReleasePredecessor(route) => {
                get_cluster().oracle.record_candidate_elected(&route);
                self.notify_predecessor(CandidateMessage::Serving(route));
            }
            Action::Exit => {
                let message = self.machine.borrow().build_exit_message();
                self.notify_predecessor(message);
                self.has_exited.set(true);
                compute.remove_writer(self.id);
            }
        }
    }

    fn observe_action(&self, action: &Action) {
        let mut observed = self.observed.borrow_mut();
        let event = match action {
            Action::SendToGateway(_, WriterMessage::Response(.., SessionResponse::NotExecuted)) => {
                Event::RequestNotExecuted
            }
            Action::SendToGateway(_, WriterMessage::Notice(notice)) => {
                let is_frozen = *notice == Notice::Frozen;
                match std::mem::replace(&mut observed.is_draining, is_frozen) {
                    false if is_frozen => Event::Frozen,
                    true if matches!(notice, Notice::Serving(_)) => Event::DrainUndone,
                    _ => return,
                }
            }
            Action::SendToGateway(_, WriterMessage::Outcome((_, outcome))) => match outcome {
                RequestOutcome::NotCommitted => Event::CommitNotFound,
                RequestOutcome::Committed { .. } => Event::CommitFound,
                RequestOutcome::Unknown => Event::LogScanIncomplete,
            },
            Action::SendFinalState(_) => {
                observed.is_draining = false;
                Event::FinalStateSent
            }
            Action::InstallTransaction(..) => Event::LateTransactionMoved,
            Action::AppendThawRecord => Event::ThawRecordAppended,
            Action::CallController(WriterRequest::ReportLost { .. }) => Event::WriterGaveUp,
            Action::CallController(WriterRequest::IssueHandoffTerm { .. }) => {
                Event::HandoffTermRequested
            }
            Action::CallController(WriterRequest::ListSessions) => Event::LeasesVerified,
            Action::CallController(WriterRequest::ReportServing { .. }) => {
                match std::mem::replace(&mut observed.has_served, true) {
                    true => Event::ReelectedInPlace,
                    false => Event::WriterElected,
                }
            }
            _ => return,
        };
        record_event(event);
    }

    fn notify_predecessor(&self, message: CandidateMessage) {
        if let Some(sender) = self.predecessor.take() {
            sender.send(message);
        }
    }

    async fn call_controller(self: Rc<Self>, request: WriterRequest) {
        let response = call_controller(ControllerRequest::Writer {
            database: self.database,
            writer: self.id,
            request: request.clone(),
        });
        let response = response.await;
        self.update(|machine, now| machine.handle_controller_response(&request, response, now));
    }

    async fn read_log(
        &self,
        page_server: Peer,
        lsn: Lsn,
        delay: Duration,
    ) -> Result<LoadedLog, ()> {
        sleep(delay).await;
        let source = LogSource {
            database: self.database,
            acceptors: self.acceptors.borrow().clone(),
        };
        let links = Links::get(get_current_node());
        let path = links
            .monitor
            .borrow()
            .get_plan()
            .get_path(&page_server.address);
        let response = call_path(&path, LoadLog { source, lsn }, LOAD_TIMEOUT).await;
        response.flatten().ok_or(())
    }

    async fn load_log(self: Rc<Self>, lsn: Lsn) {
        self.machine.borrow_mut().handle_log_end_verified();
        let mut backoff = Backoff::default();
        while !self.is_engine_closed.get() {
            let page_servers = self.machine.borrow().get_config().page_servers.clone();
            let reads = (0..)
                .zip(page_servers)
                .map(|(index, peer)| Box::pin(self.read_log(peer, lsn, HEDGE_DELAY * index)));
            if let Ok((log, _)) = select_ok(reads).await {
                (log.0.into_iter()).for_each(|it| self.engine.borrow_mut().apply_record(it));
                return self.update(|machine, now| machine.handle_engine_opened(now));
            }
            backoff.wait().await;
        }
    }
}
