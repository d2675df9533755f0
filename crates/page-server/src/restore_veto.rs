//! Keeps another cluster's restore from taking the object store over while this page server runs.

use std::convert::Infallible;
use std::time::Duration;

use tenure_node::ControllerClient;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tokio::time::{sleep, timeout};

use crate::PageServer;
use crate::ownership::RESTORE_POLL_INTERVAL;

/// With the poll interval, it is well below the time that a restore waits for a veto.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest time from a restore's search for the store to the end of its wait for a veto.
const RESTORE_SEARCH_VALIDITY: Duration = Duration::from_secs(30);

impl PageServer {
    pub(crate) async fn veto_restores(&self) -> Infallible {
        let controller = self.node.create_controller_client();
        loop {
            sleep(RESTORE_POLL_INTERVAL).await;
            let result = self.storage.ownership.is_restore_requested().await;
            if let Ok(true) = result.inspect(|_| self.record_store_answer())
                && !self.is_restore_expected(&controller).await
            {
                let result = self.storage.ownership.delete_restore_request().await;
                tracing::warn!(?result, "vetoing another cluster's restore onto this store");
            }
        }
    }

    /// A store that takes no writes counts as silent, so that uploads move to another page server.
    fn record_store_answer(&self) {
        let handler = self.handler.borrow();
        if !(handler.as_ref()).is_some_and(|it| it.context.storage.has_write_fault()) {
            self.node.record_store_answer();
        }
    }

    /// Controllers without a leader may still have their catalog, and sessions work on meanwhile.
    /// Then only a restore that has called this page server, and so has its secret, may go on.
    async fn is_restore_expected(&self, controller: &ControllerClient) -> bool {
        let request = ControllerRequest::GetCatalogId;
        match timeout(LEADER_TIMEOUT, controller.call(&request)).await {
            Ok(Ok(ControllerResponse::CatalogId(catalog))) => {
                let handler = self.handler.borrow();
                (handler.as_ref()).is_none_or(|handler| handler.context.owner.catalog != catalog)
            }
            _ => (self.described_at.lock())
                .is_some_and(|time| time.elapsed() < RESTORE_SEARCH_VALIDITY),
        }
    }
}
