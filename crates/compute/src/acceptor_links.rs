//! One connection to each acceptor, shared by all writers of the shard.
//!
//! A link belongs to an id and an address. Each writer uses the addresses of its own membership, so
//! one with an outdated membership affects no other.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::messages::append::{AcceptorMessage, AppendService, ProposerMessage};
use tenure_protocol::{DatabaseId, Peer};
use tenure_rpc::{Backoff, ClusterSecret, Sender};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;

use crate::acceptor_connection::AcceptorConnection;
use crate::acceptor_rejoins::rejoin_acceptor;
use crate::writer_handle::{WriterDirectory, WriterHandle};

const TRANSFER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that closes with this many unsent bytes was in the middle of a transfer.
const MIN_INTERRUPTED_SIZE: usize = 1 << 20;

pub struct AcceptorLinks {
    secret: ClusterSecret,
    directory: Rc<WriterDirectory>,
    /// `None` while connecting.
    links: RefCell<FxHashMap<Peer, Option<Rc<AcceptorConnection>>>>,
    /// Admits one connection at a time to send a large record.
    large_append_queue: Rc<Semaphore>,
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
        let connection = links.entry(peer.clone()).or_insert_with(|| {
            spawn_local(maintain_link(Rc::clone(self), peer.clone()));
            None
        });
        connection.is_some()
    }

    pub fn send(&self, acceptor: &Peer, database: DatabaseId, message: ProposerMessage) {
        if let Some(Some(connection)) = self.links.borrow().get(acceptor) {
            connection.send_message(database, message);
        }
    }

    fn iter_users(&self, acceptor: &Peer) -> impl Iterator<Item = Rc<WriterHandle>> {
        let writers = self.directory.list_writers().into_iter();
        writers.filter(|writer| writer.uses_acceptor(acceptor))
    }

    fn report_transfer(&self, acceptor: &Peer, sender: &Sender<(DatabaseId, ProposerMessage)>) {
        if sender.take_transfer_progress() {
            for writer in self.iter_users(acceptor) {
                writer.update(|machine, _| machine.handle_acceptor_transfer(&acceptor.id));
            }
        }
    }

    fn set_connection(&self, acceptor: &Peer, connection: Option<Rc<AcceptorConnection>>) {
        self.links.borrow_mut().insert(acceptor.clone(), connection);
    }
}

async fn maintain_link(links: Rc<AcceptorLinks>, acceptor: Peer) {
    let list_users = || links.iter_users(&acceptor);
    let mut backoff = Backoff::default();
    while list_users().next().is_some() {
        match tenure_rpc::connect::<AppendService>(&(&acceptor).into(), &links.secret).await {
            Ok((sender, mut receiver)) => {
                spawn_local(report_transfers(
                    links.clone(),
                    acceptor.clone(),
                    sender.clone(),
                ));
                let connection =
                    AcceptorConnection::new(sender.clone(), links.large_append_queue.clone());
                links.set_connection(&acceptor, Some(connection.clone()));
                let (peer, writers) = (acceptor.clone(), list_users().collect());
                let rejoin = spawn_local(async move { rejoin_acceptor(&peer, writers).await });
                while let Ok((database, message)) = receiver.receive().await {
                    connection.observe_reply(database, &message);
                    if !deliver_message(&links.directory, &acceptor, database, message) {
                        break;
                    }
                    backoff.reset();
                }
                rejoin.abort();
                tracing::info!(acceptor = %acceptor.id, "lost the connection to an acceptor");
                links.set_connection(&acceptor, None);
                let is_transfer_interrupted = sender.get_queued_size() >= MIN_INTERRUPTED_SIZE;
                if is_transfer_interrupted {
                    // The connection may have lasted for less than `TRANSFER_POLL_INTERVAL`.
                    links.report_transfer(&acceptor, &sender);
                }
                list_users().for_each(|writer| {
                    writer.update(|machine, _| {
                        machine.handle_acceptor_disconnected(&acceptor.id, is_transfer_interrupted)
                    })
                });
            }
            Err(error) => {
                tracing::debug!(acceptor = %acceptor.id, %error, "cannot connect to an acceptor")
            }
        }
        backoff.wait().await;
    }
    links.links.borrow_mut().remove(&acceptor);
}

/// A large record delays every log on the connection, and on a slow link for longer than their timeouts.
async fn report_transfers(
    links: Rc<AcceptorLinks>,
    acceptor: Peer,
    sender: Sender<(DatabaseId, ProposerMessage)>,
) {
    while !sender.is_closed() {
        links.report_transfer(&acceptor, &sender);
        tokio::time::sleep(TRANSFER_POLL_INTERVAL).await;
    }
}

/// Each message names its term, so the database's other writers ignore it. Returns false if the
/// sender is a superseded process.
fn deliver_message(
    directory: &WriterDirectory,
    acceptor: &Peer,
    database: DatabaseId,
    message: AcceptorMessage,
) -> bool {
    let mut is_current = true;
    directory.visit_writers_of(database, |writers| {
        let messages = std::iter::repeat_n(message, writers.len());
        let users = writers.iter().filter(|it| it.uses_acceptor(acceptor));
        for (writer, message) in users.zip(messages) {
            is_current &=
                writer.update(|machine, _| machine.handle_acceptor_message(&acceptor.id, message));
        }
    });
    is_current
}

#[cfg(test)]
mod tests;
