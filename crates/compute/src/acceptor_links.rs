//! One connection to each acceptor, shared by all writers of the shard.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tenure_protocol::messages::append::{AcceptorMessage, AppendService, ProposerMessage};
use tenure_protocol::{DatabaseId, NodeId, Peer};
use tenure_rpc::{Backoff, ClusterSecret};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;

use crate::acceptor_connection::AcceptorConnection;
use crate::writer_handle::WriterDirectory;

pub struct AcceptorLinks {
    secret: ClusterSecret,
    directory: Rc<WriterDirectory>,
    links: RefCell<FxHashMap<NodeId, Link>>,
    /// Admits one connection at a time to send a large record.
    large_append_queue: Rc<Semaphore>,
}

struct Link {
    /// The address in the most recent membership, which the next connection uses.
    address: SmolStr,
    connection: Option<Rc<AcceptorConnection>>,
}

impl AcceptorLinks {
    pub fn new(secret: ClusterSecret, directory: Rc<WriterDirectory>) -> Rc<Self> {
        Rc::new(Self {
            secret,
            directory,
            links: RefCell::default(),
            large_append_queue: Rc::new(Semaphore::new(1)),
        })
    }

    /// Keeps a connection to `peer` while a writer uses it. Returns whether it is open now.
    pub fn connect(self: &Rc<Self>, peer: &Peer) -> bool {
        let mut links = self.links.borrow_mut();
        let link = links.entry(peer.id.clone()).or_insert_with(|| {
            spawn_local(maintain_link(Rc::clone(self), peer.id.clone()));
            Link {
                address: SmolStr::default(),
                connection: None,
            }
        });
        link.address.clone_from(&peer.address);
        link.connection.is_some()
    }

    pub fn send(&self, acceptor: &NodeId, database: DatabaseId, message: ProposerMessage) {
        if let Some(link) = self.links.borrow().get(acceptor)
            && let Some(connection) = &link.connection
        {
            connection.send_message(database, message);
        }
    }

    fn set_connection(&self, acceptor: &NodeId, connection: Option<Rc<AcceptorConnection>>) {
        if let Some(link) = self.links.borrow_mut().get_mut(acceptor) {
            link.connection = connection;
        }
    }
}

async fn maintain_link(links: Rc<AcceptorLinks>, acceptor: NodeId) {
    let list_users = || {
        let writers = links.directory.list_writers().into_iter();
        writers.filter(|writer| writer.uses_acceptor(&acceptor))
    };
    let mut backoff = Backoff::default();
    while list_users().next().is_some() {
        let endpoint =
            tenure_rpc::Endpoint::new(links.links.borrow()[&acceptor].address.clone(), 0);
        match tenure_rpc::connect::<AppendService>(&endpoint, &links.secret).await {
            Ok((sender, mut receiver)) => {
                let connection = AcceptorConnection::new(sender, links.large_append_queue.clone());
                links.set_connection(&acceptor, Some(connection.clone()));
                list_users().for_each(|writer| {
                    writer.update(|machine, _| machine.handle_acceptor_connected(&acceptor))
                });
                while let Ok((database, message)) = receiver.receive().await {
                    backoff.reset();
                    connection.observe_reply(database, &message);
                    deliver_message(&links.directory, &acceptor, database, message);
                }
                tracing::info!(%acceptor, "lost the connection to an acceptor");
                links.set_connection(&acceptor, None);
                list_users().for_each(|writer| {
                    writer.update(|machine, _| machine.handle_acceptor_disconnected(&acceptor))
                });
            }
            Err(error) => tracing::debug!(%acceptor, %error, "cannot connect to an acceptor"),
        }
        backoff.wait().await;
    }
    links.links.borrow_mut().remove(&acceptor);
}

/// Each message names its term, so the database's other writers ignore it.
fn deliver_message(
    directory: &WriterDirectory,
    acceptor: &NodeId,
    database: DatabaseId,
    message: AcceptorMessage,
) {
    directory.visit_writers_of(database, |writers| {
        for (writer, message) in writers
            .iter()
            .zip(std::iter::repeat_n(message, writers.len()))
        {
            writer.update(|machine, _| machine.handle_acceptor_message(acceptor, message));
        }
    });
}
