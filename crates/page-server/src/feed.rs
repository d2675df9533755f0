//! One connection to each acceptor, shared by all databases.
//!
//! A link is never reopened. Its subscriptions end with it, and each database that finds its link
//! closed picks another acceptor at the next tick. The closed link stays in place during a backoff.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest, LogFeedService};
use tenure_protocol::{DatabaseId, Peer};
use tenure_rpc::{Backoff, ClusterSecret, RpcError, Sender};
use tokio::sync::Notify;

use crate::context::Context;

const RECONNECT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(10), Duration::from_millis(500));
/// After a failure, an acceptor that gets no request for this long is forgotten.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A message of this size shows a bulk load or a catch-up, for [`BACKLOG_DURATION`].
const MIN_BACKLOG_SIZE: usize = 128 << 10;
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Feed {
    secret: ClusterSecret,
    links: Mutex<FxHashMap<Peer, Arc<Link>>>,
}

#[derive(Debug)]
pub struct Link {
    pub peer: Peer,
    outbox: Mutex<Outbox>,
    request_queued: Notify,
    is_closed: AtomicBool,
    backlogged_until: Mutex<Instant>,
    is_receiving: AtomicBool,
}

#[derive(Debug)]
enum Outbox {
    /// The handshake's timeout bounds this queue.
    Connecting(Vec<(DatabaseId, FeedRequest)>),
    Open(Sender<(DatabaseId, FeedRequest)>),
}

impl Feed {
    pub fn new(secret: ClusterSecret) -> Self {
        Self {
            secret,
            links: Mutex::default(),
        }
    }
}

/// Returns the link to `peer`, which may still be connecting.
pub fn open_link(context: &Arc<Context>, peer: &Peer) -> Arc<Link> {
    let mut links = context.feed.links.lock();
    let link = links.entry(peer.clone()).or_insert_with(|| {
        let link = Link::new(peer);
        tokio::spawn(run_link(Arc::clone(context), Arc::clone(&link)));
        link
    });
    Arc::clone(link)
}

impl Link {
    fn new(peer: &Peer) -> Arc<Self> {
        Arc::new(Self {
            peer: peer.clone(),
            outbox: Mutex::new(Outbox::Connecting(Vec::new())),
            request_queued: Notify::new(),
            is_closed: AtomicBool::new(false),
            is_receiving: AtomicBool::new(false),
            backlogged_until: Mutex::new(Instant::now()),
        })
    }

    pub fn send_request(&self, database: DatabaseId, request: FeedRequest) {
        match &mut *self.outbox.lock() {
            _ if self.is_closed() => {}
            Outbox::Connecting(queue) => {
                queue.push((database, request));
                self.request_queued.notify_one();
            }
            Outbox::Open(sender) => sender.send(&(database, request)),
        }
    }

    /// Returns whether a database's records may be queued behind those of others.
    pub fn has_backlog(&self, now: Instant) -> bool {
        now < *self.backlogged_until.lock()
    }

    /// Returns whether one large message occupies the link, and is making progress.
    pub fn is_receiving(&self) -> bool {
        self.is_receiving.load(Ordering::Relaxed)
    }

    fn mark_closed(&self, context: &Context) {
        self.is_closed.store(true, Ordering::Relaxed);
        context.tick_queue.request_all_ticks();
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }
}

/// Runs `link` and its successors, for as long as they are used.
async fn run_link(context: Arc<Context>, mut link: Arc<Link>) {
    let (links, peer) = (&context.feed.links, link.peer.clone());
    let operator = context.node.get_operator_channel();
    let mut failures = operator.track_failures("reach an acceptor");
    let mut backoff = RECONNECT_BACKOFF;
    loop {
        let connection = receive_messages(&context, &link, || {
            failures.record_success();
            backoff.reset();
        });
        let Some(Err(error)) = context.shutdown.clone().run_until(connection).await else {
            break;
        };
        link.mark_closed(&context);
        failures.record_failure(format!("{}: {error}", peer.id));
        backoff.wait().await;
        link = Link::new(&peer);
        links.lock().insert(peer.clone(), Arc::clone(&link));
        let request = tokio::time::timeout(IDLE_TIMEOUT, link.request_queued.notified());
        if request.await.is_err() {
            break;
        }
    }
    links.lock().remove(&peer);
    link.mark_closed(&context);
}

async fn receive_messages(
    context: &Context,
    link: &Arc<Link>,
    handle_connected: impl FnOnce(),
) -> Result<std::convert::Infallible, RpcError> {
    let (sender, mut receiver) =
        tenure_rpc::connect::<LogFeedService>(&(&link.peer).into(), &context.feed.secret).await?;
    handle_connected();
    {
        let mut outbox = link.outbox.lock();
        if let Outbox::Connecting(queue) = &*outbox {
            queue.iter().for_each(|request| sender.send(request));
        }
        *outbox = Outbox::Open(sender);
    }
    let record_counter = metrics::counter!("tenure_page_server_received_records_total");
    // Only a database with demand reads `is_receiving`, and rounds do not pause while there is one.
    let mut rounds = context.tick_queue.watch_rounds();
    let mut has_received = false;
    let (mut missing_size, mut progressed_at) = (0, Instant::now());
    loop {
        let mut received = tokio::select! {
            received = receiver.receive() => Some(received?),
            Ok(()) = rounds.changed() => {
                if missing_size != receiver.get_missing_size() {
                    (missing_size, progressed_at) = (receiver.get_missing_size(), Instant::now());
                }
                let is_receiving = !std::mem::take(&mut has_received)
                    && missing_size > 0
                    && progressed_at.elapsed() < BACKLOG_DURATION;
                link.is_receiving.store(is_receiving, Ordering::Relaxed);
                continue;
            }
        };
        has_received = true;
        let now = Instant::now();
        while let Some((id, message)) = received {
            if let FeedMessage::Records { records, .. } = &message {
                record_counter.increment(records.len() as u64);
                if records.iter().map(Bytes::len).sum::<usize>() >= MIN_BACKLOG_SIZE {
                    *link.backlogged_until.lock() = now + BACKLOG_DURATION;
                }
            }
            if let Some(database) = context.registry.find_database(id) {
                database.handle_feed_message(link, message, now);
            }
            received = receiver.receive_buffered()?;
        }
    }
}
