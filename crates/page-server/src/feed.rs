//! One connection to each acceptor, shared by all databases.
//!
//! A link is never reopened. Its subscriptions end with it, and each database that finds its link
//! closed picks another acceptor at the next tick.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::log_feed::{FeedRequest, LogFeedService};
use tenure_protocol::{DatabaseId, Peer};
use tenure_rpc::{ClusterSecret, RpcError, Sender};

use crate::context::Context;

#[derive(Debug)]
pub struct Feed {
    secret: ClusterSecret,
    links: Mutex<FxHashMap<Peer, Arc<Link>>>,
}

#[derive(Debug)]
pub struct Link {
    pub peer: Peer,
    outbox: Mutex<Outbox>,
    is_closed: AtomicBool,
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
        let outbox = Mutex::new(Outbox::Connecting(Vec::new()));
        let link = Arc::new(Link {
            peer: peer.clone(),
            outbox,
            is_closed: AtomicBool::new(false),
        });
        tokio::spawn(run_link(Arc::clone(context), Arc::clone(&link)));
        link
    });
    Arc::clone(link)
}

impl Link {
    pub fn send_request(&self, database: DatabaseId, request: FeedRequest) {
        match &mut *self.outbox.lock() {
            Outbox::Connecting(queue) => queue.push((database, request)),
            Outbox::Open(sender) => sender.send(&(database, request)),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }
}

async fn run_link(context: Arc<Context>, link: Arc<Link>) {
    let shutdown = context.shutdown.clone();
    if let Some(Err(error)) = shutdown.run_until(receive_messages(&context, &link)).await {
        tracing::debug!(acceptor = %link.peer.id, %error, "the log feed closed");
    }
    context.feed.links.lock().remove(&link.peer);
    link.is_closed.store(true, Ordering::Relaxed);
}

async fn receive_messages(
    context: &Context,
    link: &Arc<Link>,
) -> Result<std::convert::Infallible, RpcError> {
    let (sender, mut receiver) =
        tenure_rpc::connect::<LogFeedService>(&(&link.peer).into(), &context.feed.secret).await?;
    {
        let mut outbox = link.outbox.lock();
        if let Outbox::Connecting(queue) = &*outbox {
            queue.iter().for_each(|request| sender.send(request));
        }
        *outbox = Outbox::Open(sender);
    }
    loop {
        let mut received = Some(receiver.receive().await?);
        let now = Instant::now();
        while let Some((id, message)) = received {
            if let Some(database) = context.registry.find_database(id) {
                database.handle_feed_message(link, message, now);
            }
            received = receiver.receive_buffered()?;
        }
    }
}
