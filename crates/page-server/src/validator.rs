//! Confirms that generations are current and that the store has neither changed its owner nor
//! lost a write, with one round of requests for all that are waiting.

use std::sync::Arc;
use std::time::Duration;

use tenure_node::{ControllerClient, Node};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::Pins;
use tenure_protocol::{DatabaseId, Revision, StoreOwner};
use tenure_rpc::Backoff;
use tokio::sync::{mpsc, oneshot};

use crate::StorageError;
use crate::context::Shutdown;
use crate::error::OwnershipError;
use crate::storage::Storage;
use crate::write_exchange::WriteExchange;

const MAX_BATCH_SIZE: usize = 1024;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(2));

type Validation = ((DatabaseId, Revision), oneshot::Sender<Option<Pins>>);

#[derive(Debug)]
pub struct Validator {
    requests: mpsc::Sender<Validation>,
}

impl Validator {
    pub fn start(
        node: &Node,
        storage: &Arc<Storage>,
        owner: StoreOwner,
        write_exchange: &Arc<WriteExchange>,
        shutdown: &Shutdown,
    ) -> Self {
        let (requests, receiver) = mpsc::channel(MAX_BATCH_SIZE);
        let task = ValidationTask {
            node: node.clone(),
            controller: node.create_controller_client().with_catalog(owner.catalog),
            storage: Arc::clone(storage),
            write_exchange: Arc::clone(write_exchange),
        };
        tokio::spawn(shutdown.clone().run_until(task.run_validations(receiver)));
        Self { requests }
    }

    /// Returns the database's pins at some moment after this call began, or `None` if `generation`
    /// was not current then. It waits for as long as no controller answers, or the store is not theirs.
    pub async fn validate_generation(
        &self,
        database: DatabaseId,
        generation: Revision,
    ) -> Result<Option<Pins>, StorageError> {
        let (sender, validity) = oneshot::channel();
        // A failed send drops `sender`, which the wait below reports.
        let _ = self.requests.send(((database, generation), sender)).await;
        validity.await.map_err(|_| StorageError::Cancelled)
    }
}

struct ValidationTask {
    node: Node,
    controller: ControllerClient,
    storage: Arc<Storage>,
    write_exchange: Arc<WriteExchange>,
}

impl ValidationTask {
    async fn run_validations(self, mut receiver: mpsc::Receiver<Validation>) {
        let mut batch = Vec::new();
        while receiver.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
            let generations = Vec::from_iter(batch.iter().map(|(entry, _)| *entry));
            let (mut backoff, mut notice) = (RETRY_BACKOFF, None);
            let validity = loop {
                let text = match self.validate_batch(&generations).await {
                    Ok(validity) => break validity,
                    Err(error) => format!("cannot trim logs or delete objects: {error}"),
                };
                if (notice.replace(self.node.get_operator_channel().post_notice(&text))).is_none() {
                    tracing::warn!("{text}");
                }
                backoff.wait().await;
            };
            for ((_, sender), pins) in batch.drain(..).zip(validity) {
                let _ = sender.send(pins);
            }
        }
    }

    async fn validate_batch(
        &self,
        generations: &[(DatabaseId, Revision)],
    ) -> Result<Vec<Option<Pins>>, OwnershipError> {
        let request = ControllerRequest::ValidateGenerations(generations.to_vec());
        let validate = async { Ok(self.controller.call(&request).await?) };
        match tokio::try_join!(validate, self.write_exchange.exchange_writes())?.0 {
            ControllerResponse::Validity(validity) if validity.len() == generations.len() => {
                tokio::try_join!(
                    self.storage.ownership.check_owner(),
                    self.storage.check_recent_writes()
                )?;
                Ok(validity)
            }
            _ => Err(OwnershipError::Undecided),
        }
    }
}
