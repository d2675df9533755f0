//! Compares the surviving logs of a restore with the history that was committed.
//!
//! An acceptor that missed an election may have records that it discarded. The object store's
//! record of the election shows that, and so does a commit that a page server has ingested.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};
use tenure_protocol::messages::append::LogExtent;
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{DatabaseId, Epoch, Lsn, NodeId, Role};

use super::{Inventory, RestoreError};
use crate::catalog::RestoredDatabase;
use crate::driver::{Controller, MAX_CONCURRENT_CALL_COUNT, StoreEndpoint};

impl Controller {
    /// `inventory` must have its logs and indexes. It changes no acceptor.
    pub(super) async fn find_discarded_records(
        &self,
        store: &StoreEndpoint,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
        let mut ids = Vec::from_iter(inventory.logs.keys().copied());
        ids.retain(|id| {
            let mut logs = inventory.logs[id].iter();
            logs.any(|(_, log)| log.position.lsn > inventory.get_uploaded_lsn(*id))
        });
        let extract_history = |response| match response {
            PageServerResponse::TermRecord(history) => Some(history),
            _ => None,
        };
        let build_request = PageServerRequest::ReadTermRecord;
        let histories: BTreeMap<_, _> =
            (self.query_databases(store, ids, build_request, extract_history)).await?;
        for (id, history) in histories {
            for acceptor in inventory.list_outdated_holders(id, &history) {
                let Some(extent) = self.fetch_log_extent(&acceptor, id).await else {
                    return Err(RestoreError::SilentAcceptor(acceptor));
                };
                let lsn = extent.find_resume_lsn(&history);
                inventory.omit_discarded_records(acceptor, id, extent, lsn);
            }
        }
        Ok(())
    }

    /// Does the same for the logs that lack a copy, with the commits in the page servers' memory.
    pub(super) async fn find_replaced_records(
        &self,
        store: &StoreEndpoint,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
        let mut logs = Vec::new();
        for &id in inventory.logs.keys() {
            let mut holders = inventory.list_logs(id);
            holders.retain(|(_, log)| log.position.lsn > inventory.get_uploaded_lsn(id));
            if holders.len() * 2 <= self.acceptors_per_database {
                logs.extend(holders.iter().map(|(acceptor, _)| (acceptor.clone(), id)));
            }
        }
        if logs.is_empty() {
            return Ok(());
        }
        let page_servers = self.list_running_page_servers(store).await;
        for (acceptor, id, extent) in self.fetch_log_extents(logs).await? {
            let epoch = id.get_term_epoch(extent.get_position().term);
            let mut end_lsn = extent.flush_lsn;
            for page_server in &page_servers {
                while let Some(lsn) = self
                    .find_replaced_lsn(page_server, &acceptor, (id, epoch, end_lsn))
                    .await?
                {
                    end_lsn = Lsn(lsn.0 - 1);
                }
            }
            inventory.omit_discarded_records(acceptor, id, extent, end_lsn);
        }
        Ok(())
    }

    async fn list_running_page_servers(&self, store: &StoreEndpoint) -> Vec<StoreEndpoint> {
        let probe_page_server = async |page_server| {
            let response = self.send_probe(&page_server).await;
            response.map(|_| StoreEndpoint {
                page_server,
                catalog: store.catalog,
            })
        };
        let peers = self.list_known_peers(Role::PageServer).into_iter();
        let endpoints = join_all(Vec::from_iter(peers.map(probe_page_server))).await;
        endpoints.into_iter().flatten().collect()
    }

    /// Returns the last LSN through `max_lsn` that `page_server` has ingested, if `acceptor` has another record there.
    async fn find_replaced_lsn(
        &self,
        page_server: &StoreEndpoint,
        acceptor: &NodeId,
        (id, epoch, max_lsn): (DatabaseId, Epoch, Lsn),
    ) -> Result<Option<Lsn>, RestoreError> {
        let extract_commit = |response| match response {
            PageServerResponse::IngestedCommit(commit) => Some(commit),
            _ => None,
        };
        let request = PageServerRequest::FindIngestedCommit((id, epoch, max_lsn));
        let Some((lsn, timestamp_us)) = self
            .query_store(page_server, request, extract_commit)
            .await?
        else {
            return Ok(None);
        };
        match self
            .call_acceptor(acceptor, AcceptorRequest::DescribeRecord((id, lsn)))
            .await
        {
            Some(AcceptorResponse::Record(record)) => {
                Ok((!record.is_committed && record.timestamp_us != timestamp_us).then_some(lsn))
            }
            Some(_) => Ok(None),
            None => Err(RestoreError::SilentAcceptor(acceptor.clone())),
        }
    }

    /// An empty acceptor gets a writer's terms before its records, so its position understates its epoch.
    pub(super) async fn find_announced_epochs(
        &self,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
        let find_lagging_log = |id: &DatabaseId| {
            let ((acceptor, log), index) = (
                *inventory.list_logs(*id).first()?,
                inventory.get_index(*id)?,
            );
            (log.position.lsn <= index.end_lsn
                && id.get_term_epoch(log.position.term) < index.end_epoch)
                .then(|| (acceptor.clone(), *id))
        };
        let logs = Vec::from_iter(inventory.logs.keys().filter_map(find_lagging_log));
        for (_, id, extent) in self.fetch_log_extents(logs).await? {
            let epoch = id.get_term_epoch(extent.history.get_newest().term);
            inventory.announced_epochs.insert(id, epoch);
        }
        Ok(())
    }

    async fn fetch_log_extents(
        &self,
        logs: Vec<(NodeId, DatabaseId)>,
    ) -> Result<Vec<(NodeId, DatabaseId, LogExtent)>, RestoreError> {
        let fetch_extent = |(acceptor, id): (NodeId, DatabaseId)| async move {
            match self.fetch_log_extent(&acceptor, id).await {
                Some(extent) => Ok((acceptor, id, extent)),
                None => Err(RestoreError::SilentAcceptor(acceptor)),
            }
        };
        stream::iter(logs)
            .map(fetch_extent)
            .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
            .try_collect()
            .await
    }

    /// Removes the discarded records of `databases` from the acceptors that `epoch` has fenced.
    pub async fn truncate_logs(
        &self,
        epoch: Epoch,
        inventory: &Inventory,
        databases: &[RestoredDatabase],
    ) -> Result<(), RestoreError> {
        let restored_ids = BTreeSet::from_iter(databases.iter().map(|it| it.id));
        for (acceptor, id, lsn) in &inventory.truncations {
            let request = AcceptorRequest::TruncateFencedLog((*id, epoch.get_first_term(), *lsn));
            if restored_ids.contains(id) && self.call_acceptor(acceptor, request).await.is_none() {
                return Err(RestoreError::SilentAcceptor(acceptor.clone()));
            }
        }
        Ok(())
    }
}
