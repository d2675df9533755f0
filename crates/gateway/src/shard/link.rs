//! The connection from this shard to one compute shard, shared by all databases there.

use std::convert::Infallible;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use tenure_protocol::messages::session::{GatewayMessage, SessionService};
use tenure_protocol::{DatabaseId, WriterId};
use tenure_rpc::{Endpoint, FairSender, RpcError};

use super::Shard;
use crate::routing::Envelope;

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
    let Err(error) = dispatch_messages(&shard, &endpoint).await;
    tracing::debug!(?endpoint, %error, "no connection to a compute shard");
    // There is no await from here on, so every router learns of the loss before it sends again.
    let link = shard.state.borrow_mut().links.remove(&endpoint);
    for database in link.into_iter().flat_map(|link| link.databases) {
        shard.update_router(database, |router, now| {
            router.handle_disconnect(&endpoint, now)
        });
    }
}

async fn dispatch_messages(shard: &Rc<Shard>, endpoint: &Endpoint) -> Result<Infallible, RpcError> {
    let connection = tenure_rpc::connect::<SessionService>(endpoint, shard.node.get_secret());
    let (sender, mut receiver) = connection.await?;
    let (links, address) = (shard.node.get_links(), endpoint.address.clone());
    let _closer = links.close_when_cut_off(sender.clone(), move |peer| peer.address == address);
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
