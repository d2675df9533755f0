//! Records in the object store each election that an acceptor may have missed.
//!
//! That acceptor may keep records that the election discarded. Should only its disk survive, a
//! restore needs this record to ignore them, unless the new term has uploaded a commit of its own.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::append::LogPosition;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::page_server::PageServerRequest;

use super::Controller;
use crate::catalog::{Catalog, Database, DatabaseCommand};
use crate::requests::fetch_head_lsn;

/// It keeps these writes out of the failovers themselves.
const RECORD_DELAY: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_WRITE_COUNT: usize = 16;

pub(super) async fn record_terms(controller: Arc<Controller>) -> Infallible {
    let controller = &controller;
    while controller.confirm_leadership().await.is_err() {
        tokio::time::sleep(super::PROPOSAL_RETRY_DELAY).await;
    }
    // The previous leader may have left these unrecorded.
    let ids = controller.read_catalog(|catalog| {
        let has_failed_over = |database: &&Database| {
            database
                .get_assignment()
                .is_some_and(|it| it.lost_writer.is_some())
        };
        Vec::from_iter(
            catalog
                .iter_entries()
                .filter(has_failed_over)
                .map(|it| it.id),
        )
    });
    controller.reelected_ids.lock().extend(ids);
    loop {
        let ids = std::mem::take(&mut *controller.reelected_ids.lock());
        tokio::time::sleep(RECORD_DELAY).await;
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
        if self.read_database(id, |catalog, _| catalog.has_acceptor_records()) != Ok(true) {
            return Some(());
        }
        let store = self.choose_store_endpoint()?;
        let get_term = |_: &Catalog, database: &Database| match database.get_assignment() {
            Some(assignment) => (assignment.serving_term).filter(|it| *it == assignment.grant.term),
            None => database.get_seal().map(|seal| seal.term),
        };
        let term = self.read_database(id, get_term).ok()??;
        let lsn = fetch_head_lsn(self, id).await?;
        let request = PageServerRequest::WriteTermRecord((id, LogPosition { term, lsn }));
        self.query_store(&store, request, |_| Some(())).await.ok()
    }
}
