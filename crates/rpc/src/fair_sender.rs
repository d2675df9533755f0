//! Shares one connection between senders that have no flow control in common.
//!
//! While the socket keeps up, messages go straight to it. Otherwise they wait, unserialized, in one
//! queue for each key, and the queues take turns. So a burst of large messages for one key neither
//! overfills the connection nor gets ahead of the other keys by more than one message.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;

use crate::Sender;

const MAX_QUEUED_SIZE: usize = 4 << 20;

/// Sends values of type `T`, which must serialize like an `M`, in order for each key of type `K`.
/// Its callers bound the waiting messages. Clones share the queues.
pub struct FairSender<M, K, T = M> {
    sender: Sender<M>,
    /// No queue is empty, and a task drains them while there is one.
    backlog: Arc<Mutex<BTreeMap<K, VecDeque<T>>>>,
}

impl<M, K, T> Clone for FairSender<M, K, T> {
    fn clone(&self) -> Self {
        Self {
            sender: self.sender.clone(),
            backlog: Arc::clone(&self.backlog),
        }
    }
}

impl<M, K, T> FairSender<M, K, T>
where
    M: Serialize + 'static,
    K: Copy + Ord + Send + 'static,
    T: Serialize + Send + 'static,
{
    pub fn new(sender: Sender<M>) -> Self {
        Self {
            sender,
            backlog: Arc::default(),
        }
    }

    pub fn send(&self, key: K, message: T) {
        self.admit_message(key, message, |message| self.sender.send_as(message));
    }

    /// Sends `messages`, and writes the socket on the calling thread.
    pub(crate) fn write_batch(&self, messages: Vec<(K, T)>) {
        for (key, message) in messages {
            self.admit_message(key, message, |message| self.sender.queue_as(message));
        }
        self.sender.flush();
    }

    /// Calls `encode`, unless `message` has to wait.
    fn admit_message(&self, key: K, message: T, encode: impl FnOnce(&T)) {
        let mut backlog = self.backlog.lock();
        if !backlog.contains_key(&key) && self.sender.get_queued_size() <= MAX_QUEUED_SIZE {
            return encode(&message);
        }
        if backlog.is_empty() {
            tokio::spawn(drain_backlog(self.sender.clone(), self.backlog.clone()));
        }
        backlog.entry(key).or_default().push_back(message);
    }

    pub fn close(&self) {
        self.sender.close();
    }
}

/// On a closed connection this runs to its end at once, and the messages are dropped.
async fn drain_backlog<M: Serialize, K: Copy + Ord, T: Serialize>(
    sender: Sender<M>,
    backlog: Arc<Mutex<BTreeMap<K, VecDeque<T>>>>,
) {
    loop {
        let keys: Vec<K> = backlog.lock().keys().copied().collect();
        for key in keys {
            sender.wait_for_capacity(MAX_QUEUED_SIZE).await;
            let mut backlog = backlog.lock();
            let queue = backlog.get_mut(&key).expect("only this task removes a key");
            sender.send_as(&queue.pop_front().expect("no queue is empty"));
            if queue.is_empty() {
                backlog.remove(&key);
            }
            if backlog.is_empty() {
                return;
            }
        }
    }
}
