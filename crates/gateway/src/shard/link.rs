//! The connection from this shard to one compute shard, shared by all databases there.

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_protocol::messages::links::NetworkPath;
use tenure_protocol::messages::session::{GatewayMessage, SessionService};
use tenure_protocol::{DatabaseId, WriterId};
use tenure_rpc::{Endpoint, FairSender, RpcError, connect_with_relay};

use super::Shard;
use crate::routing::{Envelope, HOLD_TIMEOUT, Router};

const RELAY_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// It is below the time after which a router reports a command as stalled.
const MAX_HOLD_TIME: Duration = Duration::from_millis(500);
const MIN_HOLD_INTERVAL: Duration = Duration::from_secs(2);
const MAX_HOLD_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Link {
    /// `None` while connecting.
    pub sender: Option<FairSender<(WriterId, GatewayMessage), WriterId, Envelope>>,
    /// What was sent while connecting. It has no request, since no writer has answered yet.
    backlog: Vec<Envelope>,
    /// The databases to tell when the connection ends.
    pub databases: FxHashSet<DatabaseId>,
}

impl Link {
    pub fn open(shard: &Rc<Shard>, endpoint: &Endpoint) -> Self {
        tokio::task::spawn_local(run_link(shard.clone(), endpoint.clone()));
        Self {
            sender: None,
            backlog: Vec::new(),
            databases: FxHashSet::default(),
        }
    }

    pub fn send(&mut self, envelope: Envelope) {
        match &self.sender {
            Some(sender) => sender.send(envelope.0, envelope),
            None => self.backlog.push(envelope),
        }
    }
}

async fn run_link(shard: Rc<Shard>, endpoint: Endpoint) {
    let path = shard.node.get_links().get_path(&endpoint.address);
    // The connection stays open until this future is dropped.
    let mut dispatch = pin!(dispatch_messages(&shard, &endpoint, &path));
    tokio::select! {
        biased;
        Err(error) = &mut dispatch => {
            tracing::debug!(?endpoint, %error, "no connection to a compute shard");
            remove_link(&shard, &endpoint, Router::handle_disconnect);
        }
        () = wait_until_relay_is_unneeded(&shard, &endpoint, &path), if path.relay.is_some() => {
            tracing::debug!(?endpoint, "leaving the relay to a compute shard");
            let databases = remove_link(&shard, &endpoint, Router::reconnect);
            let _ = tokio::time::timeout(HOLD_TIMEOUT, wait_for_attachments(&shard, databases)).await;
        }
    }
}

/// Returns the link's databases. There is no await in it, so each router has its `event` before it sends again.
fn remove_link(
    shard: &Rc<Shard>,
    endpoint: &Endpoint,
    event: fn(&mut Router, &Endpoint, Duration),
) -> FxHashSet<DatabaseId> {
    let link = shard.state.borrow_mut().links.remove(endpoint);
    let databases = link.map(|link| link.databases).unwrap_or_default();
    for database in &databases {
        shard.update_router(*database, |router, now| event(router, endpoint, now));
    }
    databases
}

/// Returns once the transactions of `databases` have moved to the next connection.
async fn wait_for_attachments(shard: &Shard, databases: FxHashSet<DatabaseId>) {
    let needs_old_link = |id: &DatabaseId| {
        (shard.state.borrow().databases.get(id)).is_some_and(|it| it.router.needs_old_link())
    };
    for id in databases {
        while needs_old_link(&id) {
            tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
        }
    }
}

/// Returns once another path replaces the relayed `path`, and a new connection would fail no session.
///
/// A busy connection is never idle by itself, so its new work is held at growing intervals.
async fn wait_until_relay_is_unneeded(shard: &Shard, endpoint: &Endpoint, path: &NetworkPath) {
    let links = shard.node.get_links();
    let (mut hold_deadline, mut next_hold_at) = (Duration::ZERO, Duration::ZERO);
    let mut hold_interval = MIN_HOLD_INTERVAL;
    loop {
        let is_holding = shard.started_at.elapsed() < hold_deadline;
        tokio::time::sleep(match is_holding {
            true => IDLE_CHECK_INTERVAL,
            false => RELAY_CHECK_INTERVAL,
        })
        .await;
        let has_other_path = match links.get_path(&endpoint.address).relay {
            Some(relay) => Some(relay) != path.relay,
            None => links.has_direct_path(&endpoint.address),
        };
        if !has_other_path {
            continue;
        }
        let now = shard.started_at.elapsed();
        if now >= next_hold_at {
            hold_deadline = now + MAX_HOLD_TIME;
            next_hold_at = hold_deadline + hold_interval;
            hold_interval = (hold_interval * 2).min(MAX_HOLD_INTERVAL);
        }
        let state = &mut *shard.state.borrow_mut();
        let mut can_reconnect = true;
        for id in (state.links.get(endpoint).into_iter()).flat_map(|it| &it.databases) {
            if let Some(database) = state.databases.get_mut(id) {
                (database.router).prepare_reconnection(endpoint, hold_deadline);
                can_reconnect &= database.router.can_reconnect(endpoint);
            }
        }
        if can_reconnect {
            return;
        }
    }
}

async fn dispatch_messages(
    shard: &Rc<Shard>,
    endpoint: &Endpoint,
    path: &NetworkPath,
) -> Result<Infallible, RpcError> {
    let (links, secret) = (shard.node.get_links(), shard.node.get_secret());
    let (sender, mut receiver) = tokio::select! {
        result = connect_with_relay::<SessionService>(endpoint, path.relay.as_ref(), secret) => result?,
        () = links.wait_for_other_path(path) => return Err(RpcError::Closed),
    };
    let first_hop = path.relay.as_ref().unwrap_or(&path.address).clone();
    let _closer = links.close_when_cut_off(sender.clone(), move |peer| peer.address == first_hop);
    let sender = FairSender::new(sender);
    if let Some(link) = shard.state.borrow_mut().links.get_mut(endpoint) {
        for envelope in std::mem::take(&mut link.backlog) {
            sender.send(envelope.0, envelope);
        }
        link.sender = Some(sender);
    }
    loop {
        let (writer, message) = receiver.receive().await?;
        let database = shard.state.borrow().writers.get(&writer).copied();
        if let Some(database) = database {
            shard.update_router(database, |router, now| {
                router.handle_message(writer, message, now);
            });
        }
    }
}
