//! Drops the logs that were deleted or moved while this disk was away.
//!
//! That the catalog does not list a log for this node proves nothing: the disk may be another
//! node's, or a restore may have missed the database. So the leader must confirm each one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_consensus::log::LogMetadata;
use tenure_node::Node;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::append::LogExtent;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_rpc::Backoff;

use crate::acceptor::Acceptor;
use crate::recovery::{is_listed, list_logs};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));

/// Returns whether an unlisted log remains.
pub async fn remove_obsolete_logs(acceptor: &Acceptor, node: &Node) -> bool {
    let client = node.create_controller_client();
    // A log that this node joins from here on promises a higher term, so its removal does nothing.
    let mut logs = list_stored_logs(acceptor);
    let (_, catalog) = list_logs(&client, node).await;
    logs.retain(|database, _| !is_listed(&catalog, *database));
    let terms = logs
        .iter()
        .map(|(id, it)| (*id, it.log.history.get_newest().term));
    let request = ControllerRequest::FindObsoleteLogs(terms.collect());
    if !logs.is_empty()
        && let Ok(ControllerResponse::ObsoleteLogs(databases)) = client.call(&request).await
    {
        for (database, metadata) in databases.iter().filter_map(|it| logs.remove_entry(it)) {
            acceptor.update_log(database, |log| (log.remove(metadata.promised_term), ()));
            acceptor.log_removed.notify_one();
        }
    }
    if let Some(first_database) = logs.keys().min() {
        let log_count = logs.len();
        tracing::warn!(log_count, %first_database, "keeping logs that the catalog does not list");
    }
    !logs.is_empty()
}

/// The evidence for an unlisted log may come later, as with its database's next term.
pub async fn retry_removal(acceptor: &Acceptor, node: &Node, mut has_unlisted_log: bool) {
    let mut backoff = RETRY_BACKOFF;
    while has_unlisted_log {
        backoff.wait().await;
        has_unlisted_log = remove_obsolete_logs(acceptor, node).await;
    }
}

/// Omits the logs that have been removed.
fn list_stored_logs(acceptor: &Acceptor) -> FxHashMap<DatabaseId, LogMetadata> {
    let logs = &acceptor.state.borrow().logs;
    logs.iter()
        .map(|(database, log)| (*database, log.machine.get_metadata().clone()))
        .filter(|(_, metadata)| metadata.log != LogExtent::default())
        .collect()
}
