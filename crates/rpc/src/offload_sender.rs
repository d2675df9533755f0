//! A sender whose encoding and writes move to the [link thread](crate::link_thread) while that is in use.
//!
//! Messages return to the calling thread only when the link thread has encoded all earlier ones, so the order is kept.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde::Serialize;
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_local};

use crate::link_thread::{LinkThread, with_link_thread};
use crate::{FairSender, Sender};

/// A [`FairSender`] for a runtime on which `spawn_local` works. Its callers bound the waiting messages.
pub struct OffloadSender<M, K> {
    shared: Rc<Shared<M, K>>,
    submit_task: JoinHandle<()>,
}

struct Shared<M, K> {
    sender: FairSender<M, K>,
    /// Present from the first offloaded message on.
    link_thread: RefCell<Option<LinkThread>>,
    batch: RefCell<Vec<(K, M)>>,
    previous_batch_length: Cell<usize>,
    batch_started: Notify,
    /// Counts `batch`, unless it is empty, and the batches that the link thread has yet to encode.
    unsent_batch_count: Arc<AtomicUsize>,
}

impl<M: Serialize + Send + 'static, K: Copy + Ord + Send + 'static> OffloadSender<M, K> {
    pub fn new(sender: Sender<M>) -> Self {
        let shared = Rc::new(Shared {
            sender: FairSender::new(sender),
            link_thread: RefCell::default(),
            batch: RefCell::default(),
            previous_batch_length: Cell::new(0),
            batch_started: Notify::new(),
            unsent_batch_count: Arc::default(),
        });
        Self {
            submit_task: spawn_local(Rc::clone(&shared).submit_batches()),
            shared,
        }
    }

    pub fn send(&self, key: K, message: M) {
        let shared = &self.shared;
        let mut batch = shared.batch.borrow_mut();
        if batch.is_empty() {
            let is_offloaded = with_link_thread(|thread| {
                (shared.link_thread.borrow_mut()).get_or_insert_with(|| thread.clone());
            });
            if is_offloaded.is_none() && shared.unsent_batch_count.load(Ordering::Acquire) == 0 {
                return shared.sender.send(key, message);
            }
            shared.unsent_batch_count.fetch_add(1, Ordering::Relaxed);
            shared.batch_started.notify_one();
            batch.reserve(shared.previous_batch_length.get());
        }
        batch.push((key, message));
    }
}

impl<M: Serialize + Send + 'static, K: Copy + Ord + Send + 'static> Shared<M, K> {
    async fn submit_batches(self: Rc<Self>) {
        loop {
            self.batch_started.notified().await;
            let (sender, batch) = (self.sender.clone(), self.batch.take());
            self.previous_batch_length.set(batch.len());
            let unsent_batch_count = Arc::clone(&self.unsent_batch_count);
            let link_thread = self.link_thread.borrow();
            let link_thread = link_thread.as_ref().expect("a batch has a link thread");
            link_thread.queue_job(move || {
                sender.write_batch(batch);
                unsent_batch_count.fetch_sub(1, Ordering::Release);
            });
        }
    }
}

/// The current batch is dropped.
impl<M, K> Drop for OffloadSender<M, K> {
    fn drop(&mut self) {
        self.submit_task.abort();
    }
}
