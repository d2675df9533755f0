//! Registers the page server for as long as the catalog accepts its object store.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tenure_node::NodeError;
use tenure_protocol::StoreOwner;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_rpc::Backoff;
use tokio::time::{sleep, timeout};

use crate::PageServer;
use crate::error::OwnershipError;
use crate::storage::RESTORE_POLL_INTERVAL;
use crate::store_copies::{PeerFilter, check_recent_uploads, check_store_is_shared};

/// A description of the store is made anew if no controller has judged it within this time.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);
/// Describing a store without an owner takes many listings. A new owner or catalog ends the delay.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
const CHANGE_POLL_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(10), Duration::from_millis(500));

impl PageServer {
    pub(crate) async fn maintain_registration(&self) -> Result<Infallible, NodeError> {
        loop {
            let owner = self.wait_for_accepted_owner().await;
            let incarnation = self.node.register(self.node.create_registration()).await?;
            if self.node.get_catalog_id() != Some(owner.catalog) {
                continue;
            }
            // A new handler has no attachments, and only a new incarnation brings them back.
            let mut handlers = self.handler.subscribe();
            let wait_for_new_handler = handlers.wait_for(|handler| {
                (handler.as_ref()).is_none_or(|handler| handler.context.owner != owner)
            });
            tokio::select! {
                () = self.node.wait_until_superseded(incarnation) => {}
                _ = wait_for_new_handler => {}
                never = self.object_to_restores(owner) => match never {},
            }
        }
    }

    async fn wait_for_accepted_owner(&self) -> StoreOwner {
        let controller = self.node.create_controller_client();
        let read_inputs = async || {
            let catalog = controller.call(&ControllerRequest::GetCatalogId).await;
            (catalog, self.refresh_owner().await.ok())
        };
        let mut backoff = RETRY_BACKOFF;
        loop {
            let inputs = read_inputs().await;
            let reason = match self.join_catalog().await {
                Ok(owner) => return owner,
                Err(error) => error.to_string(),
            };
            self.is_store_accepted.store(false, Ordering::SeqCst);
            // Another page server has claimed the store meanwhile.
            if read_inputs().await != inputs {
                continue;
            }
            let wait_for_change = async {
                let mut backoff = CHANGE_POLL_BACKOFF;
                while read_inputs().await == inputs {
                    backoff.wait().await;
                }
            };
            tokio::select! {
                () = backoff.wait() => {}
                () = wait_for_change => {}
                never = self.node.report_refusal(reason) => match never {},
            }
        }
    }

    /// Has the catalog check the store, and claims it if it has no owner and the catalog agrees.
    async fn join_catalog(&self) -> Result<StoreOwner, OwnershipError> {
        let controller = self.node.create_controller_client();
        loop {
            let owner = self.refresh_owner().await?;
            let status = self.storage.describe_store(owner).await?;
            let request = ControllerRequest::CheckObjectStore(status);
            let response = timeout(CONTROLLER_TIMEOUT, controller.call(&request)).await;
            let Some(ControllerResponse::StoreAccepted { catalog, evidence }) =
                response.ok().transpose()?
            else {
                return Err(OwnershipError::Undecided);
            };
            check_recent_uploads(&self.storage, &evidence.recent_uploads).await?;
            if let Some(owner) = owner {
                // Set first, so that of two page servers that join at once, one sees the other.
                self.is_store_accepted.store(true, Ordering::SeqCst);
                let (peers, filter) = (&evidence.page_servers, PeerFilter::Accepted);
                check_store_is_shared(&self.node, &self.storage, owner, peers, filter).await?;
                return Ok(owner);
            }
            let store_id = rand::random();
            (self.storage.create_owner(StoreOwner { catalog, store_id })).await?;
        }
    }

    /// Keeps another cluster's restore from taking the store over while this catalog is alive.
    async fn object_to_restores(&self, owner: StoreOwner) -> Infallible {
        let controller = (self.node.create_controller_client()).with_catalog(owner.catalog);
        // Only the owner's catalog answers this, and only outside a restore.
        let request = ControllerRequest::ValidateGenerations(Vec::new());
        loop {
            sleep(RESTORE_POLL_INTERVAL).await;
            if let Ok(true) = self.storage.is_restore_requested().await
                && let Ok(Ok(_)) = timeout(CONTROLLER_TIMEOUT, controller.call(&request)).await
            {
                let result = self.storage.delete_restore_request().await;
                tracing::warn!(
                    ?result,
                    "objecting to another cluster's restore onto this store"
                );
            }
        }
    }
}
