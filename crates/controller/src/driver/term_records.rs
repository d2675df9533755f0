//! Records in the object store each election that an acceptor may have missed.
//!
//! That acceptor may keep records that the election discarded. Should only its disk survive, a
//! restore needs this record to drop them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, stream};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};
use tenure_protocol::messages::append::{LogExtent, TermHistory};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::{DatabaseId, NodeId};

use super::Controller;
use crate::catalog::{Database, DatabaseCommand, NodeEntry};
use crate::requests::fetch_head_lsn;

const RECORD_INTERVAL: Duration = Duration::from_millis(250);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);
const ACCEPTOR_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPTOR_CALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_WRITE_COUNT: usize = 16;

pub(super) async fn record_terms(controller: Arc<Controller>) -> Infallible {
    let controller = &controller;
    while controller.confirm_leadership().await.is_err() {
        tokio::time::sleep(super::PROPOSAL_RETRY_DELAY).await;
    }
    // The previous leader may have left these unrecorded.
    let ids = controller.scan_catalog(|catalog| {
        let has_failed_over = |database: &&Database| {
            database
                .get_assignment()
                .is_some_and(|it| it.lost_writer.is_some())
        };
        Vec::from_iter(
            catalog
                .iter_active_entries()
                .filter(has_failed_over)
                .map(|it| it.id),
        )
    });
    controller.reelected_ids.lock().extend(ids);
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        let ids = std::mem::take(&mut *controller.reelected_ids.lock());
        let (unelected_ids, ids): (Vec<_>, Vec<_>) = controller.scan_catalog(|catalog| {
            ids.into_iter().partition(|id| {
                let assignment = catalog.get_database(*id).and_then(Database::get_assignment);
                assignment.is_some_and(|it| it.serving_term != Some(it.grant.term))
            })
        });
        controller.reelected_ids.lock().extend(unelected_ids);
        let record_or_requeue = |id| async move {
            if controller.record_term(id).await.is_none() {
                controller.reelected_ids.lock().insert(id);
            }
        };
        (stream::iter(ids).for_each_concurrent(MAX_CONCURRENT_WRITE_COUNT, record_or_requeue))
            .await;
    }
}

impl Controller {
    /// The election of a wake or a handoff discards nothing.
    pub(super) fn schedule_term_record(&self, id: DatabaseId, command: &DatabaseCommand) {
        if let DatabaseCommand::FailOver(_)
        | DatabaseCommand::WakeUnsealed { .. }
        | DatabaseCommand::Writer(_, WriterRequest::RenewTerm { .. }) = command
        {
            self.reelected_ids.lock().insert(id);
        }
    }

    /// Returns `None` if it must be repeated.
    async fn record_term(self: &Arc<Self>, id: DatabaseId) -> Option<()> {
        if self.read_catalog(|catalog| catalog.get_database(id).is_none()) {
            return Some(());
        }
        let store = self.choose_store_endpoint()?;
        let history = self.fetch_committed_history(id).await?;
        let request = PageServerRequest::WriteTermRecord((id, history));
        let result = self.query_store(&store, request, |_| Some(())).await;
        if result.is_err() {
            tokio::time::sleep(STORE_RETRY_DELAY).await;
        }
        result.ok()
    }

    /// Returns `None` until the start of the newest term is committed.
    async fn fetch_committed_history(self: &Arc<Self>, id: DatabaseId) -> Option<TermHistory> {
        let database = self
            .read_database(id, |_, database| database.clone())
            .ok()?;
        let Some(assignment) = database.get_assignment() else {
            return database.get_seal().map(TermHistory::from);
        };
        let term = (assignment.serving_term).filter(|it| *it == assignment.grant.term)?;
        fetch_head_lsn(self, id).await?;
        // The writer's answer may have been for a later term.
        (self.read_database(id, |_, it| it.newest_term) == Ok(database.newest_term))
            .then_some(())?;
        let fetch_history = |acceptor: NodeId| {
            Box::pin(async move {
                let history = self
                    .fetch_log_extent(&acceptor, id)
                    .await
                    .map(|it| it.history);
                history.filter(|it| it.get_newest().term == term).ok_or(())
            })
        };
        let fetches = Vec::from_iter(database.iter_acceptors().cloned().map(fetch_history));
        let result = tokio::time::timeout(ACCEPTOR_TIMEOUT, select_ok(fetches)).await;
        Some(result.ok()?.ok()?.0)
    }

    pub async fn fetch_log_extent(&self, acceptor: &NodeId, id: DatabaseId) -> Option<LogExtent> {
        match self
            .call_acceptor(acceptor, AcceptorRequest::GetLogExtent(id))
            .await?
        {
            AcceptorResponse::LogExtent(extent) => Some(extent),
            _ => None,
        }
    }

    pub async fn call_acceptor(
        &self,
        id: &NodeId,
        request: AcceptorRequest,
    ) -> Option<AcceptorResponse> {
        let peer =
            self.read_catalog(|catalog| catalog.get_nodes().get(id).map(NodeEntry::get_peer))?;
        let call = self
            .clients
            .acceptors
            .call(&peer, &request, ACCEPTOR_CALL_TIMEOUT);
        call.await.ok()
    }
}
