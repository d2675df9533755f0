//! One connection to each shard that hosts a candidate, shared by all handoffs to it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_engine::TransferFormat;
use tenure_protocol::messages::handoff::{CandidateMessage, HandoffService, PredecessorMessage};
use tenure_protocol::{WriterId, WriterLocation};
use tenure_rpc::{ClusterSecret, Endpoint, Receiver, RpcError, Sender};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc};

/// A candidate sends one message for each acknowledgement request, and one at its end.
const MAX_QUEUED_MESSAGES: usize = MAX_WINDOW_SIZE + 4;
/// The unacknowledged parts on a link without delay: one for each of the four threads that a part
/// passes. All handoffs share them, or many at once would keep both shards from their requests, and
/// each final state would queue behind the others' parts.
pub const MIN_WINDOW_SIZE: usize = 4;
/// The window has a further part for each such time in a round trip, which is about what copying one takes.
const PART_TIME: Duration = Duration::from_micros(350);
const MAX_WINDOW_SIZE: usize = 16;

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
    window: Rc<Window>,
}

struct Window {
    slots: Semaphore,
    size: Cell<usize>,
    /// A longer one includes the time for which a busy candidate made the message wait.
    min_round_trip: Cell<Duration>,
}

impl Window {
    fn new() -> Self {
        Self {
            slots: Semaphore::new(MIN_WINDOW_SIZE),
            size: Cell::new(MIN_WINDOW_SIZE),
            min_round_trip: Cell::new(Duration::MAX),
        }
    }

    /// Slots that are in use are removed by a later call.
    fn record_round_trip(&self, round_trip: Duration) {
        self.min_round_trip.update(|it| it.min(round_trip));
        let part_count = self.min_round_trip.get().div_duration_f64(PART_TIME) as usize;
        let (size, new_size) = (
            self.size.get(),
            (MIN_WINDOW_SIZE + part_count).min(MAX_WINDOW_SIZE),
        );
        self.slots.add_permits(new_size.saturating_sub(size));
        let removed_count = self.slots.forget_permits(size.saturating_sub(new_size));
        self.size.set(size.max(new_size) - removed_count);
    }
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
                    window: Rc::new(Window::new()),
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
        &self.link.window.slots
    }

    /// Adapts the window to an answer that the candidate had to do next to nothing for.
    pub fn record_round_trip(&self, round_trip: Duration) {
        self.link.window.record_round_trip(round_trip);
    }
}

impl Drop for CandidateChannel {
    fn drop(&mut self) {
        self.link.inboxes.borrow_mut().remove(&self.candidate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_shortest_round_trip() {
        let window = Window::new();
        let measure_size = |round_trip_us| {
            window.record_round_trip(Duration::from_micros(round_trip_us));
            window.slots.available_permits()
        };
        assert_eq!([50_000, 2000, 9000].map(measure_size), [16, 9, 9]);
        let slots = window.slots.try_acquire_many(7).unwrap();
        assert_eq!(measure_size(100), 0);
        drop(slots);
        assert_eq!(measure_size(100), MIN_WINDOW_SIZE);
    }
}
