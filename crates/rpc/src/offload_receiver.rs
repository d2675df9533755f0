//! A receiver whose reads and decoding move to the [link thread](crate::link_thread) while that is in use.
//!
//! One thread at a time has the [`Receiver`], and it returns behind the last batch, so the order is kept.

use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::link_thread::with_link_thread;
use crate::{Receiver, RpcError};

/// A batch is what one read returns. Beyond this many, the link thread stops reading, and TCP slows the peer.
const MAX_QUEUED_BATCH_COUNT: usize = 16;

/// Dropping it closes the connection.
pub struct OffloadReceiver<M> {
    source: Source<M>,
    batch: std::vec::IntoIter<M>,
}

enum Source<M> {
    Local(Receiver<M>),
    LinkThread(mpsc::Receiver<Delivery<M>>),
}

enum Delivery<M> {
    Batch(Vec<M>),
    Receiver(Receiver<M>),
    Error(RpcError),
}

impl<M: DeserializeOwned + Send + 'static> OffloadReceiver<M> {
    pub fn new(receiver: Receiver<M>) -> Self {
        Self {
            source: Source::Local(receiver),
            batch: Vec::new().into_iter(),
        }
    }

    /// Returns the next message. Cancellation loses none, and any error is final.
    pub async fn receive(&mut self) -> Result<M, RpcError> {
        loop {
            if let Some(message) = self.batch.next() {
                return Ok(message);
            }
            match &mut self.source {
                Source::Local(receiver) => {
                    let message = receiver.receive().await?;
                    self.try_offload();
                    return Ok(message);
                }
                Source::LinkThread(deliveries) => match deliveries.recv().await {
                    Some(Delivery::Batch(batch)) => self.batch = batch.into_iter(),
                    Some(Delivery::Receiver(receiver)) => self.source = Source::Local(receiver),
                    Some(Delivery::Error(error)) => return Err(error),
                    None => return Err(RpcError::Closed),
                },
            }
        }
    }

    pub fn is_offloaded(&self) -> bool {
        matches!(self.source, Source::LinkThread(_))
    }

    fn try_offload(&mut self) {
        with_link_thread(|thread| {
            if let Source::Local(receiver) = &mut self.source
                && receiver.try_move_to_runtime(&thread.runtime)
                && let (deliveries, queue) = mpsc::channel(MAX_QUEUED_BATCH_COUNT)
                && let Source::Local(receiver) =
                    std::mem::replace(&mut self.source, Source::LinkThread(queue))
            {
                let (owner_runtime, is_in_use) = (Handle::current(), thread.watch_use());
                (thread.runtime).spawn(async move {
                    tokio::select! {
                        biased;
                        delivery = forward_batches(receiver, &deliveries, owner_runtime, is_in_use) => {
                            let _ = deliveries.send(delivery).await;
                        }
                        () = deliveries.closed() => {}
                    }
                });
            }
        });
    }
}

/// Returns the last delivery.
async fn forward_batches<M: DeserializeOwned>(
    mut receiver: Receiver<M>,
    deliveries: &mpsc::Sender<Delivery<M>>,
    owner_runtime: Handle,
    is_in_use: impl Fn() -> bool,
) -> Delivery<M> {
    let mut previous_length = 0;
    loop {
        let mut batch = Vec::with_capacity(previous_length);
        let result = receive_batch(&mut receiver, &mut batch).await;
        previous_length = batch.len();
        let _ = deliveries.send(Delivery::Batch(batch)).await;
        if let Err(error) = result {
            return Delivery::Error(error);
        }
        if !is_in_use() && receiver.try_move_to_runtime(&owner_runtime) {
            return Delivery::Receiver(receiver);
        }
    }
}

async fn receive_batch<M: DeserializeOwned>(
    receiver: &mut Receiver<M>,
    batch: &mut Vec<M>,
) -> Result<(), RpcError> {
    batch.push(receiver.receive().await?);
    while let Some(message) = receiver.receive_buffered()? {
        batch.push(message);
    }
    Ok(())
}
