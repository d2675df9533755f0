//! Runs an old writer's [`Feed`] on the connection to its candidate.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture, FutureExt};
use tenure_consensus::feed::{Feed, FeedAction};
use tenure_consensus::writer::Timestamp;
use tenure_engine::Database;
use tenure_node::wait_at_failpoint;
use tenure_protocol::messages::compute_control::Blocker;
use tenure_protocol::messages::handoff::{CandidateMessage, FinalState};
use tenure_protocol::{WriterId, WriterLocation};
use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};

use super::source::EngineSource;
use crate::candidate_links::{CandidateChannel, Inbox, MIN_WINDOW_SIZE};
use crate::storage::{RecordSubscriber, WriterStorage};

pub struct HostedFeed {
    storage: Rc<WriterStorage>,
    candidate: WriterId,
    /// Unset while connecting.
    connected: OnceCell<(RefCell<Feed<EngineSource>>, CandidateChannel)>,
    is_stopped: Cell<bool>,
    changed: Notify,
}

impl HostedFeed {
    pub fn start(
        storage: &Rc<WriterStorage>,
        engine: Database,
        candidate: WriterLocation,
    ) -> Rc<Self> {
        let feed = Rc::new(Self {
            storage: Rc::clone(storage),
            candidate: candidate.id,
            connected: OnceCell::new(),
            is_stopped: Cell::new(false),
            changed: Notify::new(),
        });
        storage.subscriber.replace(Some(feed.clone()));
        spawn_local(Rc::clone(&feed).connect_and_run(engine, candidate));
        feed
    }

    pub fn handle_freeze(&self) {
        self.update_feed(|feed, _| feed.handle_freeze());
    }

    pub fn send_final_state(&self, state: Box<FinalState>) {
        self.update_feed(|feed, _| feed.send_final_state(state));
        self.changed.notify_one();
    }

    pub fn list_blockers(&self) -> Vec<Blocker> {
        let list = |(feed, _): &(RefCell<Feed<EngineSource>>, _)| {
            feed.borrow_mut().get_source_mut().list_blockers()
        };
        self.connected.get().map(list).unwrap_or_default()
    }

    pub fn stop(&self) {
        self.storage.subscriber.take();
        self.is_stopped.set(true);
        self.update_feed(|feed, _| feed.stop());
        self.changed.notify_one();
    }

    /// Reports an event to the feed, and performs its actions.
    fn update_feed(&self, report: impl FnOnce(&mut Feed<EngineSource>, Timestamp)) {
        let Some((feed, channel)) = self.connected.get() else {
            return;
        };
        let (mut feed, now) = (feed.borrow_mut(), self.storage.context.scheduler.get_time());
        report(&mut feed, now);
        feed.advance(now);
        while let Some(action) = feed.poll_action() {
            match action {
                FeedAction::Send(message) => channel.send(message),
                FeedAction::Report(report) => (self.storage.writer)
                    .update(|machine, now| report.deliver_to(machine, self.candidate, now)),
            }
        }
    }

    /// `message` is `None` once the connection has closed.
    async fn deliver_message(&self, message: Option<CandidateMessage>) {
        if let Some(CandidateMessage::Serving(_)) = message {
            wait_at_failpoint("before-retirement").await;
        }
        self.update_feed(|feed, now| match message {
            Some(message) => feed.handle_message(message, now),
            None => feed.handle_connection_closed(),
        });
    }

    async fn connect_and_run(self: Rc<Self>, engine: Database, candidate: WriterLocation) {
        let context = &self.storage.context;
        let connection = context
            .candidates
            .open(&candidate, context.node.get_secret());
        match connection.await {
            Ok(_) if self.is_stopped.get() => {}
            Ok((channel, inbox)) => {
                let is_link_slow = context.node.get_links().is_degraded(&candidate.node.id);
                let source = EngineSource::new(
                    &self.storage,
                    engine,
                    channel.get_transfer_format(),
                    is_link_slow,
                );
                let feed = RefCell::new(Feed::new(source));
                let (feed, channel) = self.connected.get_or_init(|| (feed, channel));
                self.run_feed(feed, channel, inbox).await;
            }
            Err(error) => {
                let reason = format!("cannot connect to the candidate: {error}");
                let writer = &self.storage.writer;
                writer.update(|machine, now| {
                    machine.handle_candidate_failed(candidate.id, reason, now)
                });
            }
        }
    }

    async fn run_feed(
        &self,
        feed: &RefCell<Feed<EngineSource>>,
        channel: &CandidateChannel,
        mut inbox: Inbox,
    ) {
        let scheduler = &self.storage.context.scheduler;
        let mut slots = Vec::new();
        // It outlives one iteration, to keep its position in the window's queue.
        let mut next_slot = pin!(Fuse::terminated());
        self.update_feed(|_, _| {});
        let mut started_at = Some(scheduler.get_time());
        while !feed.borrow().has_ended() {
            if !feed.borrow().needs_window_slot() {
                next_slot.set(Fuse::terminated());
            } else if next_slot.is_terminated() {
                next_slot.set(channel.get_window().acquire().fuse());
            }
            slots.truncate(feed.borrow().count_window_slots());
            let deadline = feed.borrow().get_deadline();
            tokio::select! {
                biased;
                message = inbox.recv() => {
                    if let Some(started_at) = started_at.take() {
                        channel.record_round_trip(scheduler.get_time() - started_at);
                    }
                    self.deliver_message(message).await
                }
                slot = &mut next_slot => {
                    self.update_feed(Feed::send_part);
                    if slots.len() < feed.borrow().count_window_slots() {
                        slots.push(slot);
                        // An acknowledgement that has already arrived would let no request run.
                        if channel.get_window().available_permits().is_multiple_of(MIN_WINDOW_SIZE) {
                            yield_now().await;
                        }
                    }
                }
                () = self.changed.notified() => {}
                () = scheduler.sleep_until(deadline) => self.update_feed(|_, _| {}),
            }
        }
    }
}

impl RecordSubscriber for HostedFeed {
    fn push_record(&self, record: &Bytes) {
        if let Some((feed, _)) = self.connected.get()
            && feed.borrow_mut().push_record(record)
        {
            self.changed.notify_one();
        }
    }
}
