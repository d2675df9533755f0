//! One connection to each shard that hosts a candidate, shared by all handoffs to it.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_engine::TransferFormat;
use tenure_protocol::messages::handoff::{CandidateMessage, HandoffService, PredecessorMessage};
use tenure_protocol::{WriterId, WriterLocation};
use tenure_rpc::{ClusterSecret, Endpoint, Receiver, RpcError, Sender};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc};

/// A candidate sends one message for each acknowledgement request, and one at its end.
const MAX_QUEUED_MESSAGES: usize = 8;
/// The unacknowledged parts on a link: one for each of the four threads that a part passes. All
/// handoffs share them, or many at once would keep both shards from their requests, and each final
/// state would queue behind the others' parts.
const WINDOW_SIZE: usize = 4;

pub struct CandidateLinks {
    runtime: Handle,
    links: RefCell<FxHashMap<Endpoint, Rc<Mutex<Option<Link>>>>>,
}

/// Ends when the connection closes.
pub type Inbox = mpsc::Receiver<CandidateMessage>;
type Inboxes = Rc<RefCell<FxHashMap<WriterId, mpsc::Sender<CandidateMessage>>>>;

#[derive(Clone)]
struct Link {
    sender: Sender<(WriterId, PredecessorMessage)>,
    /// Another thread encodes these for `sender`. Each feed bounds what it has sent without an acknowledgement.
    outbox: mpsc::UnboundedSender<(WriterId, PredecessorMessage)>,
    inboxes: Inboxes,
    window: Rc<Semaphore>,
}

/// One handoff's share of a link.
pub struct CandidateChannel {
    candidate: WriterId,
    link: Link,
}

impl CandidateLinks {
    pub fn new(runtime: Handle) -> Self {
        Self {
            runtime,
            links: RefCell::default(),
        }
    }

    pub async fn open(
        &self,
        candidate: &WriterLocation,
        secret: &ClusterSecret,
    ) -> Result<(CandidateChannel, Inbox), RpcError> {
        let endpoint = Endpoint::from(candidate);
        let slot = Rc::clone(self.links.borrow_mut().entry(endpoint.clone()).or_default());
        let mut slot = slot.lock().await;
        let link = match slot.take().filter(|link| !link.sender.is_closed()) {
            Some(link) => link,
            None => {
                let secret = secret.clone();
                let connect =
                    async move { tenure_rpc::connect::<HandoffService>(&endpoint, &secret).await };
                let (sender, receiver) =
                    (self.runtime.spawn(connect).await).map_err(|_| RpcError::Closed)??;
                let inboxes = Inboxes::default();
                tokio::task::spawn_local(dispatch_messages(receiver, Rc::clone(&inboxes)));
                let (outbox, messages) = mpsc::unbounded_channel();
                self.runtime.spawn(send_messages(messages, sender.clone()));
                Link {
                    sender,
                    outbox,
                    inboxes,
                    window: Rc::new(Semaphore::new(WINDOW_SIZE)),
                }
            }
        };
        let (inbox_sender, inbox) = mpsc::channel(MAX_QUEUED_MESSAGES);
        link.inboxes.borrow_mut().insert(candidate.id, inbox_sender);
        let channel = CandidateChannel {
            candidate: candidate.id,
            link: slot.insert(link).clone(),
        };
        Ok((channel, inbox))
    }
}

async fn send_messages(
    mut messages: mpsc::UnboundedReceiver<(WriterId, PredecessorMessage)>,
    sender: Sender<(WriterId, PredecessorMessage)>,
) {
    while let Some(message) = messages.recv().await {
        sender.send(&message);
    }
}

async fn dispatch_messages(mut receiver: Receiver<(WriterId, CandidateMessage)>, inboxes: Inboxes) {
    while let Ok((candidate, message)) = receiver.receive().await {
        if let Some(inbox) = inboxes.borrow().get(&candidate) {
            let _ = inbox.try_send(message);
        }
    }
    inboxes.borrow_mut().clear();
}

impl CandidateChannel {
    pub fn send(&self, message: PredecessorMessage) {
        let _ = self.link.outbox.send((self.candidate, message));
    }

    pub fn get_transfer_format(&self) -> TransferFormat {
        TransferFormat::for_peer(self.link.sender.get_newest_version())
    }

    /// A part needs one of its permits until it is acknowledged.
    pub fn get_window(&self) -> &Semaphore {
        &self.link.window
    }
}

impl Drop for CandidateChannel {
    fn drop(&mut self) {
        self.link.inboxes.borrow_mut().remove(&self.candidate);
    }
}
