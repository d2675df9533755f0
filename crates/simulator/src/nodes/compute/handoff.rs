//! Runs the production [`Feed`] and [`Follower`] on a simulated stream and the stand-in engine.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_consensus::feed::{
    Feed, FeedAction, FeedSource, FeedTarget, FollowError, Follower, FollowerEvent,
};
use tenure_consensus::writer::Timestamp;
use tenure_protocol::messages::handoff::{
    CandidateMessage, FinalState, PredecessorMessage, StatePart,
};
use tenure_protocol::page::PageNumber;
use tenure_protocol::statement::StateId;
use tenure_protocol::{Lsn, SessionId, SqlError, WriterId, WriterLocation};

use super::Compute;
use super::engine::{Engine, Interrupt};
use super::hosted_writer::HostedWriter;
use super::transfer::TransactionExporter;
use crate::coverage::{Event, record_event};
use crate::network::{CONNECT_TIMEOUT, Call, Sender, Stream, call_node, create_stream};
use crate::runtime::{NodeIndex, Signal, check, get_local_time, run_with_timeout, sleep, spawn};

/// Real handoffs share a connection, so the end of a feed does not tell the candidate anything.
const CONNECTION_LINGER: Duration = Duration::from_secs(600);

pub(super) struct HostedFeed {
    feed: RefCell<Feed<EngineSource>>,
    has_event: Cell<bool>,
    event_reported: Signal,
}

impl HostedFeed {
    /// Reports an event, whose actions the feed's task performs.
    pub fn update_feed<T>(&self, report: impl FnOnce(&mut Feed<EngineSource>) -> T) -> T {
        self.has_event.set(true);
        self.event_reported.notify_all();
        report(&mut self.feed.borrow_mut())
    }

    async fn run_feed(
        &self,
        writer: &HostedWriter,
        candidate: WriterId,
        sender: Option<&Sender<(WriterId, PredecessorMessage)>>,
    ) {
        while let Some(timeout) = self.perform_actions(writer, candidate, sender) {
            let event = self.event_reported.wait_until(|| self.has_event.take());
            run_with_timeout(timeout.max(Duration::from_nanos(1)), event).await;
        }
    }

    /// Returns the time until the feed's deadline, or `None` if it has ended.
    fn perform_actions(
        &self,
        writer: &HostedWriter,
        candidate: WriterId,
        sender: Option<&Sender<(WriterId, PredecessorMessage)>>,
    ) -> Option<Duration> {
        let (mut feed, now) = (self.feed.borrow_mut(), get_local_time());
        feed.advance(now);
        // The window has one slot.
        while feed.needs_window_slot() && feed.count_window_slots() == 0 {
            feed.send_part(now);
            feed.advance(now);
        }
        while let Some(action) = feed.poll_action() {
            match (action, sender) {
                (FeedAction::Send(message), Some(sender)) => sender.send((candidate, message)),
                (FeedAction::Send(_), None) => {}
                (FeedAction::Report(report), _) => {
                    writer.update(|machine, _| report.deliver_to(machine, candidate, now))
                }
            }
        }
        let deadline = feed.get_deadline().unwrap_or(Duration::MAX);
        (!feed.has_ended()).then(|| deadline.saturating_sub(now))
    }
}

impl HostedWriter {
    pub(super) fn start_feed(self: &Rc<Self>, candidate: WriterLocation) {
        let source = EngineSource {
            engine: self.engine.clone(),
            pending_temp_objects: self.machine.borrow().list_movable_temp_objects(),
            sent_temp_objects: Vec::new(),
            transactions: TransactionExporter::default(),
        };
        // The stand-in engine has no pages, so its candidate needs the whole log.
        let mut feed = Feed::new(source);
        for record in &self.engine.borrow().log {
            feed.push_record(record);
        }
        let feed = Rc::new(HostedFeed {
            feed: feed.into(),
            has_event: false.into(),
            event_reported: Signal::default(),
        });
        self.feed.replace(Some(feed.clone()));
        spawn(self.clone().connect_feed(feed, candidate));
    }

    async fn connect_feed(self: Rc<Self>, feed: Rc<HostedFeed>, candidate: WriterLocation) {
        let node = NodeIndex::from(&candidate.node.id);
        let stream = call_node(node, OpenHandoffStream, CONNECT_TIMEOUT).await;
        let Some(Stream(sender, mut receiver)) = stream else {
            feed.update_feed(Feed::handle_connection_closed);
            return feed.run_feed(&self, candidate.id, None).await;
        };
        let receiving_feed = feed.clone();
        spawn(async move {
            while let Some(message) = receiver.receive().await {
                receiving_feed.update_feed(|it| it.handle_message(message, get_local_time()));
            }
            receiving_feed.update_feed(Feed::handle_connection_closed);
        });
        feed.run_feed(&self, candidate.id, Some(&sender)).await;
        sleep(CONNECTION_LINGER).await;
        sender.close();
    }
}

pub(super) struct EngineSource {
    engine: Rc<RefCell<Engine>>,
    pending_temp_objects: Vec<(SessionId, StateId)>,
    sent_temp_objects: Vec<(SessionId, StateId)>,
    transactions: TransactionExporter,
}

impl EngineSource {
    fn export_temp_objects(&mut self, session: SessionId, id: StateId) -> Option<StatePart> {
        let image = self.engine.borrow().export_temp_objects(session)?;
        self.sent_temp_objects.push((session, id));
        Some(StatePart::TempObjects { session, id, image })
    }
}

impl FeedSource for EngineSource {
    fn get_head(&self) -> (Lsn, u32) {
        (self.engine.borrow().get_head_lsn(), 0)
    }

    fn start_copy(&mut self, _cache_page_capacity: usize, _now: Timestamp) {}

    fn take_part(&mut self, _now: Timestamp) -> Option<StatePart> {
        let Some((session, id)) = self.pending_temp_objects.pop() else {
            let part = self
                .transactions
                .export_ahead(&mut self.engine.borrow_mut());
            return part.map(StatePart::StagedTransactions);
        };
        self.export_temp_objects(session, id)
    }

    fn take_final_parts(&mut self, state: &FinalState) -> Result<Vec<StatePart>, SqlError> {
        let mut parts = Vec::new();
        for lease in &state.leases {
            if let Some(id) = lease.temp_objects
                && !self.sent_temp_objects.contains(&(lease.session, id))
            {
                parts.extend(self.export_temp_objects(lease.session, id));
            }
        }
        let transactions = self.transactions.export_final(&self.engine.borrow());
        parts.push(StatePart::Transactions(transactions));
        Ok(parts)
    }

    fn take_deferred_part(&mut self) -> Option<StatePart> {
        None
    }
}

struct EngineTarget(Rc<RefCell<Engine>>);

impl FeedTarget for EngineTarget {
    type Error = Infallible;

    fn open_engine(&mut self, _lsn: Lsn, _page_count: u32) -> Result<(), Infallible> {
        Ok(())
    }

    fn get_head_lsn(&self) -> Result<Lsn, Infallible> {
        Ok(self.0.borrow().get_head_lsn())
    }

    fn get_cache_page_capacity(&self) -> u32 {
        0
    }

    fn apply_record(&mut self, record: Bytes) -> Result<(), Infallible> {
        self.0.borrow_mut().apply_record(record);
        Ok(())
    }

    fn skip_records(&mut self, _: Lsn, _: u32, _: &[PageNumber]) -> Result<(), Infallible> {
        unreachable!("no simulated log is as large as a feed's backlog")
    }

    async fn install_part(&mut self, part: StatePart) -> Result<(), Infallible> {
        let mut engine = self.0.borrow_mut();
        match part {
            StatePart::TempObjects { session, id, image } => {
                record_event(Event::TempObjectsMigrated);
                engine.import_temp_objects(session, id, &image);
            }
            StatePart::StagedTransactions(part) => engine.stage_transactions(&part),
            StatePart::Transactions(image) => engine.install_transactions(&image),
            part => unreachable!("the stand-in engine never exports {part:?}"),
        }
        Ok(())
    }

    fn discard_temp_objects(&mut self, session: SessionId) -> Result<(), Infallible> {
        (self.0.borrow_mut()).interrupt_session(session, Interrupt::Close);
        Ok(())
    }
}

#[derive(Clone, Debug)]
struct OpenHandoffStream;

impl Call for OpenHandoffStream {
    type Server = Compute;
    type Response = Stream<(WriterId, PredecessorMessage), CandidateMessage>;

    async fn handle(self, compute: Rc<Compute>, caller: NodeIndex) -> Self::Response {
        let (stream, remote) = create_stream(caller, false);
        spawn(follow_writer(compute, stream));
        remote
    }
}

async fn follow_writer(
    compute: Rc<Compute>,
    Stream(sender, mut receiver): Stream<CandidateMessage, (WriterId, PredecessorMessage)>,
) {
    let mut candidate = None;
    while let Some((id, message)) = receiver.receive().await {
        let Some(writer) = compute.get_writer(id) else {
            sender.send(CandidateMessage::Gone);
            continue;
        };
        let (writer, follower) = candidate.get_or_insert_with(|| {
            writer.predecessor.replace(Some(sender.clone()));
            let follower = Follower::new(EngineTarget(writer.engine.clone()));
            (writer, follower)
        });
        match follower.apply_message(message).await {
            Ok(Some(FollowerEvent::Send(message))) => sender.send(message),
            Ok(Some(FollowerEvent::Final(state))) => {
                record_event(Event::FinalStateReceived);
                writer.update(|machine, now| machine.handle_final_state(*state, now));
            }
            Ok(None) => {}
            Err(error) => check!(false, "handoff: {error}"),
        }
    }
    if let Some((writer, _)) = candidate.filter(|(_, follower)| !follower.is_complete()) {
        let reason = FollowError::<Infallible>::Closed.to_string();
        writer.update(|machine, _| machine.fail(reason));
    }
}
