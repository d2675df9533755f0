//! Exchanges the page servers' last writes through the leader, so that each detects a rollback of
//! the object store that has lost only another's.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_node::{ControllerClient, Node};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::StoreWrite;
use tenure_protocol::{NodeId, StoreOwner};
use tokio::sync::Mutex;

use crate::error::OwnershipError;
use crate::storage::Storage;

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct WriteExchange {
    node: Node,
    controller: ControllerClient,
    storage: Arc<Storage>,
    /// `None` until the first exchange.
    known_writes: Mutex<Option<FxHashMap<NodeId, StoreWrite>>>,
}

impl WriteExchange {
    pub fn new(node: &Node, storage: &Arc<Storage>, owner: StoreOwner) -> Self {
        Self {
            node: node.clone(),
            controller: node.create_controller_client().with_catalog(owner.catalog),
            storage: Arc::clone(storage),
            known_writes: Mutex::default(),
        }
    }

    pub async fn run_exchanges(&self) -> Infallible {
        loop {
            if let Err(error) = self.exchange_writes().await {
                tracing::debug!(%error, "cannot exchange the last writes to the object store");
            }
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// Reports a write that is acknowledged without a validation. The next exchange repeats a failed report.
    pub async fn report_last_write(&self) {
        let _ = tokio::time::timeout(EXCHANGE_INTERVAL, self.exchange_writes()).await;
    }

    pub async fn exchange_writes(&self) -> Result<(), OwnershipError> {
        let last_write = self.storage.get_last_write();
        let report = last_write.map(|write| (self.node.get_peer().id.clone(), write));
        let request = ControllerRequest::ExchangeStoreWrites(report);
        let ControllerResponse::StoreWrites(writes) = self.controller.call(&request).await? else {
            return Err(OwnershipError::Undecided);
        };
        let mut known_writes = self.known_writes.lock().await;
        for (peer, write) in writes.iter().filter(|(_, it)| Some(*it) != last_write) {
            let is_new = match &*known_writes {
                Some(known_writes) => known_writes.get(peer) != Some(write),
                // The verifier has accepted the store without the writes that it lacks now.
                None => self.storage.find_write(*write, &[]).await?.is_some(),
            };
            if is_new {
                self.storage.record_peer_write(peer.clone(), *write);
            }
        }
        known_writes.get_or_insert_default().extend(writes);
        Ok(())
    }
}
