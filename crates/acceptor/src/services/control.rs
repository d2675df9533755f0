//! Answers the controller. Each response waits until what it reports is durable.

use tenure_protocol::Term;
use tenure_protocol::messages::acceptor_control::{
    AcceptorControlService, AcceptorRequest, AcceptorResponse, CatalogLog, FencedLog,
};
use tenure_rpc::Incoming;
use tokio::sync::Notify;

use crate::acceptor::Acceptor;

/// Other connections get a turn after this many logs.
const LOGS_PER_STEP: usize = 512;

/// The controller of another cluster has other databases under the same ids. It may only fence,
/// as the first step of a restore. Any other request closes the connection, so that the controller
/// names its cluster again after the restore.
pub async fn serve_control(acceptor: &Acceptor, incoming: Incoming) {
    let (is_other_cluster, request_refused) = (incoming.is_from_other_cluster(), &Notify::new());
    let handler = |request| async move {
        if is_other_cluster && !matches!(request, AcceptorRequest::Fence { .. }) {
            request_refused.notify_one();
            return std::future::pending().await;
        }
        handle_request(acceptor, request).await
    };
    tokio::select! {
        () = incoming.serve_calls::<AcceptorControlService, _>(handler) => {}
        () = request_refused.notified() => tracing::debug!("refused a controller of another cluster"),
    }
}

async fn handle_request(acceptor: &Acceptor, request: AcceptorRequest) -> AcceptorResponse {
    match request {
        AcceptorRequest::GetLogStatus(database) => {
            let found = (acceptor.state.borrow().logs.get(&database))
                .map(|log| (log.machine.get_status(), log.stored.get_newest_entry()));
            if let Some((_, entry)) = found {
                acceptor.wait_until_synced(entry).await;
            }
            AcceptorResponse::LogStatus(found.map(|(status, _)| status))
        }
        AcceptorRequest::Adopt(catalog) => {
            adopt_logs(acceptor, &catalog).await;
            AcceptorResponse::Done
        }
        AcceptorRequest::Remove { database, term } => {
            let ((), entry) = acceptor.update_log(database, |log| (log.remove(term), ()));
            acceptor.log_removed.notify_one();
            acceptor.wait_until_synced(entry).await;
            AcceptorResponse::Done
        }
        AcceptorRequest::Fence { acceptor: id, .. } if id != acceptor.id => AcceptorResponse::Done,
        AcceptorRequest::Fence { term, .. } => {
            let logs = fence_logs(acceptor, term);
            acceptor.sync_journal().await;
            AcceptorResponse::Fenced(logs)
        }
    }
}

fn fence_logs(acceptor: &Acceptor, term: Term) -> Vec<FencedLog> {
    let databases = Vec::from_iter(acceptor.state.borrow().logs.keys().copied());
    let fence_log = |database| {
        acceptor.update_log(database, |log| {
            let metadata = log.get_metadata();
            let report = FencedLog {
                database,
                promised_term: metadata.promised_term,
                position: metadata.log.get_position(),
                trim_lsn: metadata.log.trim_lsn,
            };
            // A newer database has terms from 1, which the late fence of an abandoned restore exceeds.
            let is_older = database.get_epoch().get_first_term() < term;
            (is_older.then(|| log.fence(term)).flatten(), report)
        })
    };
    databases
        .into_iter()
        .map(fence_log)
        .map(|(report, _)| report)
        .collect()
}

pub async fn adopt_logs(acceptor: &Acceptor, catalog: &[CatalogLog]) {
    for step in catalog.chunks(LOGS_PER_STEP) {
        for listed in step {
            acceptor.update_log(listed.database, |log| (log.handle_catalog(listed), ()));
        }
        tokio::task::yield_now().await;
    }
    acceptor.sync_journal().await;
}
