//! Registers the page server for as long as the catalog accepts its object store.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_node::{ControllerClient, NodeError};
use tenure_protocol::StoreOwner;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::StoreStatus;
use tenure_rpc::Backoff;

use crate::context::Context;
use crate::error::OwnershipError;
use crate::store_copies::check_recent_changes;
use crate::verifier::request_acceptance;
use crate::{PageServer, StorageError};

/// Describing a store without an owner takes many listings. A new owner or catalog ends the delay.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
const BACKFILL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));
const CHANGE_POLL_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(10), Duration::from_millis(500));

impl PageServer {
    pub(crate) async fn maintain_registration(&self) -> Result<Infallible, NodeError> {
        loop {
            let context = self.wait_for_verified_store().await;
            let mut registration = self.node.create_registration();
            registration.store_location = context.storage.ownership.compute_location();
            registration.previous_store_locations = context.verifier.list_previous_locations();
            let incarnation = self.node.register(registration).await?;
            if self.node.get_catalog_id() != Some(context.owner.catalog) {
                continue;
            }
            // A new handler has no attachments, and only a new incarnation brings them back.
            let wait_for_new_handler = context.shutdown.clone().run_until(self.follow_owner());
            tokio::select! {
                () = self.node.wait_until_superseded(incarnation) => {}
                _ = wait_for_new_handler => {}
                never = ensure_reserve(&context) => match never {},
                never = backfill_records(&context) => match never {},
                never = context.storage.probe_writes() => match never {},
                never = context.write_exchange.run_exchanges() => match never {},
                () = context.verifier.wait_for_other_copy() => self.discard_handler(),
            }
        }
    }

    async fn wait_for_verified_store(&self) -> Arc<Context> {
        let controller = self.node.create_controller_client();
        let read_inputs = async || {
            let catalog = controller.call(&ControllerRequest::GetCatalogId).await;
            (
                catalog,
                self.storage.ownership.read_owner_object().await.ok(),
            )
        };
        let mut backoff = RETRY_BACKOFF;
        loop {
            let inputs = read_inputs().await;
            if let (Ok(ControllerResponse::CatalogId(catalog)), Some(Some(object))) = &inputs
                && let Err(error) = self
                    .storage
                    .ownership
                    .repair_owner(object.owner, *catalog)
                    .await
            {
                tracing::warn!(%error, "cannot repair the object store's owner");
            }
            let error = match self.join_catalog(&controller).await {
                Ok(context) => return context,
                Err(error) => error,
            };
            // A node that answered too late is no verdict on the store, and its recovery changes no input.
            if matches!(inputs.1, Some(Some(_)))
                && matches!(
                    *error,
                    OwnershipError::Undecided | OwnershipError::SilentPeer(_)
                )
            {
                backoff.reset();
            }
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
                never = self.node.report_refusal(error.to_string()) => match never {},
            }
        }
    }

    async fn join_catalog(
        &self,
        controller: &ControllerClient,
    ) -> Result<Arc<Context>, Arc<OwnershipError>> {
        let context = self.ensure_owner(controller).await?;
        let result = context.verifier.verify_store().await;
        if result.as_ref().is_err_and(|error| error.is_copy()) && context.verifier.is_verified() {
            self.discard_handler();
        }
        result?;
        match self.check_conditional_writes().await {
            Ok(()) => {}
            Err(error @ OwnershipError::UnconditionalWrites) => return Err(error.into()),
            // A full store takes no probe, and needs a page server to free its space.
            Err(error) => tracing::warn!(%error, "cannot check the store's conditional writes"),
        }
        Ok(context)
    }

    /// Claims the store if it has no owner and the catalog agrees. Two clusters can write equal ids and
    /// LSNs, so a store with databases also needs the operator's declaration.
    async fn ensure_owner(
        &self,
        controller: &ControllerClient,
    ) -> Result<Arc<Context>, OwnershipError> {
        loop {
            if self.refresh_owner().await?.is_some()
                && let Some(handler) = &*self.handler.borrow()
            {
                return Ok(Arc::clone(&handler.context));
            }
            let status = self.storage.describe_store(None).await?;
            let is_empty = matches!(&status, StoreStatus::Unowned(sample) if sample.ids.is_empty());
            let (catalog, evidence) = request_acceptance(controller, status).await?;
            (check_recent_changes(&self.storage, &evidence).await?).finish_check()?;
            if !is_empty && !self.config.adopts_store {
                return Err(StorageError::UnconfirmedAdoption.into());
            }
            self.check_conditional_writes().await?;
            let store_id = rand::random();
            (self
                .storage
                .ownership
                .create_owner(StoreOwner { catalog, store_id }))
            .await?;
        }
    }

    async fn check_conditional_writes(&self) -> Result<(), OwnershipError> {
        match self.storage.ownership.supports_conditional_writes().await? {
            true => Ok(()),
            false => Err(OwnershipError::UnconditionalWrites),
        }
    }
}

async fn ensure_reserve(context: &Context) -> Infallible {
    let mut backoff = BACKFILL_BACKOFF;
    while let Err(error) = context.storage.client.ensure_bucket_reserve().await {
        tracing::debug!(%error, "cannot write the object store's reserve");
        backoff.wait().await;
    }
    std::future::pending().await
}

async fn backfill_records(context: &Context) -> Infallible {
    let mut backoff = BACKFILL_BACKOFF;
    while let Err(error) = context.storage.backfill_records().await {
        tracing::warn!(%error, "cannot add the records that an earlier release did not write");
        backoff.wait().await;
    }
    std::future::pending().await
}
