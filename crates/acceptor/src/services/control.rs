//! Answers the controller. Each response waits until what it reports is durable.

use tenure_protocol::messages::acceptor_control::{
    AcceptorControlService, AcceptorRequest, AcceptorResponse, CatalogLog, FencedLog, RecordStatus,
};
use tenure_protocol::record::Record;
use tenure_protocol::{DatabaseId, Lsn, Term};
use tenure_rpc::Incoming;
use tokio::sync::Notify;

use crate::acceptor::Acceptor;

/// Other connections get a turn after this many logs.
const LOGS_PER_STEP: usize = 512;

/// The controller of another cluster has other databases under the same ids. It may only make
/// the calls of a restore. Any other request closes the connection, so that the controller
/// names its cluster again after the restore.
pub async fn serve_control(acceptor: &Acceptor, incoming: Incoming) {
    let (is_other_cluster, request_refused) = (incoming.is_from_other_cluster(), &Notify::new());
    let handler = |request| async move {
        if is_other_cluster
            && !matches!(
                request,
                AcceptorRequest::Fence { .. }
                    | AcceptorRequest::DescribeRecord(_)
                    | AcceptorRequest::DescribeDisk(())
                    | AcceptorRequest::GetLogExtent(_)
                    | AcceptorRequest::TruncateFencedLog(_)
            )
        {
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
        AcceptorRequest::GetLogExtent(database) => {
            let found = (acceptor.state.borrow().logs.get(&database)).map(|log| {
                (
                    log.machine.get_metadata().log.clone(),
                    log.stored.get_newest_entry(),
                )
            });
            let Some((extent, entry)) = found else {
                return AcceptorResponse::Done;
            };
            acceptor.wait_until_synced(entry).await;
            AcceptorResponse::LogExtent(extent)
        }
        AcceptorRequest::TruncateFencedLog((database, term, lsn)) => {
            let ((), entry) =
                acceptor.update_log(database, |log| (log.truncate_fenced_log(term, lsn), ()));
            acceptor.wait_until_synced(entry).await;
            AcceptorResponse::Done
        }
        AcceptorRequest::DescribeDisk(()) => AcceptorResponse::Disk(acceptor.describe_disk()),
        AcceptorRequest::DescribeRecord((database, lsn)) => {
            let status = describe_record(acceptor, database, lsn).await;
            status.map_or(AcceptorResponse::Done, AcceptorResponse::Record)
        }
    }
}

/// Returns `None` if the record is not stored, or cannot be read.
async fn describe_record(
    acceptor: &Acceptor,
    database: DatabaseId,
    lsn: Lsn,
) -> Option<RecordStatus> {
    let (read, commit_lsn) = {
        let state = acceptor.state.borrow();
        let log = state.logs.get(&database)?;
        let status = log.machine.get_status();
        (status.trim_lsn < lsn && lsn <= status.flush_lsn).then_some(())?;
        let read = (state.store).read_records(database, &log.stored, Lsn(lsn.0 - 1), lsn);
        (read.ok()?, status.commit_lsn)
    };
    let records = read.finish().await.ok()?;
    Some(RecordStatus {
        timestamp_us: Record::decode(records.first()?).ok()?.timestamp_us,
        is_committed: lsn <= commit_lsn,
    })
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
