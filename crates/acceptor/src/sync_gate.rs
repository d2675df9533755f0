//! Holds replies until their entries are synced.
//!
//! The thread that has synced a batch also writes its replies to the sockets, so they need no further wakeup.

use parking_lot::Mutex;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::append::AcceptorMessage;
use tenure_rpc::Sender;
use tokio::sync::Notify;

use crate::journal::Position;

pub type ReplySender = Sender<(DatabaseId, AcceptorMessage)>;

pub struct Reply {
    /// The entry that must be synced first.
    pub entry: Position,
    pub sender: ReplySender,
    pub message: (DatabaseId, AcceptorMessage),
}

pub struct SyncGate {
    state: Mutex<State>,
    pub journal_synced: Notify,
}

struct State {
    synced_end: Position,
    held_replies: Vec<Reply>,
}

impl SyncGate {
    pub fn new(synced_end: Position) -> Self {
        Self {
            state: Mutex::new(State {
                synced_end,
                held_replies: Vec::new(),
            }),
            journal_synced: Notify::new(),
        }
    }

    pub fn get_synced_end(&self) -> Position {
        self.state.lock().synced_end
    }

    pub fn count_held_replies(&self) -> usize {
        self.state.lock().held_replies.len()
    }

    /// Sends `reply` once its entry is synced. If it has to wait, `interim_message` goes ahead of it.
    pub fn send_reply(&self, reply: Reply, interim_message: Option<AcceptorMessage>) {
        let mut state = self.state.lock();
        if reply.entry < state.synced_end {
            return reply.sender.send(&reply.message);
        }
        if let Some(message) = interim_message {
            reply.sender.send(&(reply.message.0, message));
        }
        state.held_replies.push(reply);
    }

    /// Records that the entries before `synced_end` are durable, and releases whatever waited for them.
    pub fn release_replies(&self, synced_end: Position) {
        let mut state = self.state.lock();
        state.synced_end = synced_end;
        let released = (state.held_replies).extract_if(.., |reply| reply.entry < synced_end);
        // Queuing them under the lock keeps a later reply of the same log behind them.
        let senders = Vec::from_iter(released.map(|reply| {
            reply.sender.queue_message(&reply.message);
            reply.sender
        }));
        drop(state);
        senders.iter().for_each(Sender::flush);
        self.journal_synced.notify_waiters();
    }
}
