//! Adopts the catalog's view of this node's logs after a start, and reports when they all count.
//!
//! The catalog, not the disk, says which logs this node has: the disk may be empty or outdated. A
//! sealed log counts at once. Any other is *awaited* until a writer has caught it up.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_node::{ControllerClient, Node};
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::{DatabaseId, Revision};
use tenure_rpc::Backoff;

use crate::acceptor::Acceptor;
use crate::services::adopt_logs;

const MIN_RELIST_DELAY: Duration = Duration::from_millis(250);
const MAX_RELIST_DELAY: Duration = Duration::from_secs(10);

/// `is_trustable` says that the data directory has caught up with this catalog before.
pub async fn recover_logs(acceptor: &Acceptor, node: &Node, is_trustable: bool) {
    let client = node.create_controller_client();
    let (_, catalog) = list_logs(&client, node).await;
    adopt_logs(acceptor, &catalog).await;
    let awaited = mark_awaited_logs(acceptor, &catalog);
    tracing::info!(
        log_count = catalog.len(),
        recovering_count = awaited.len(),
        "adopted the catalog"
    );
    drop(catalog);
    if !awaited.is_empty() {
        let wait_for_writers = async {
            while acceptor.state.borrow().awaited_count > 0 {
                acceptor.recovery_finished.notified().await;
            }
        };
        let operator = node.get_operator_channel();
        tokio::select! {
            () = wait_for_writers => {}
            () = follow_catalog(acceptor, &client, node, awaited) => {}
            () = operator.wait_for_trust(), if is_trustable => trust_logs(acceptor),
            never = operator.report_wait(|| describe_wait(acceptor, node, is_trustable)) => match never {},
        }
        acceptor.sync_journal().await;
    }
    tracing::info!("every log counts");
}

fn mark_awaited_logs(acceptor: &Acceptor, catalog: &[CatalogLog]) -> FxHashSet<DatabaseId> {
    let state = &mut *acceptor.state.borrow_mut();
    let is_recovering = |database: &DatabaseId| {
        (state.logs.get(database)).is_some_and(|log| log.machine.is_recovering())
    };
    let databases = catalog.iter().map(|listed| listed.database);
    let awaited: FxHashSet<_> = databases.filter(is_recovering).collect();
    for (database, log) in &mut state.logs {
        log.is_awaited = awaited.contains(database);
    }
    state.awaited_count = awaited.len();
    awaited
}

fn trust_logs(acceptor: &Acceptor) {
    let state = &mut *acceptor.state.borrow_mut();
    for log in state.logs.values_mut().filter(|log| log.is_awaited) {
        log.machine.trust_disk();
        acceptor.stop_awaiting(log, &mut state.awaited_count);
    }
}

fn describe_wait(acceptor: &Acceptor, node: &Node, is_trustable: bool) -> String {
    let count = acceptor.state.borrow().awaited_count;
    let wait = format!(
        "waiting for the writers of {count} logs, whose election needs a majority of acceptors \
         that are up, or all of them"
    );
    match is_trustable {
        true => format!(
            "{wait}; if one cannot return and this disk is current, run `tenure node trust-disk {}`",
            node.get_peer().id
        ),
        false => format!("{wait}; this disk may lack entries and cannot be trusted"),
    }
}

/// An awaited log may be sealed, deleted or moved while the controller cannot reach this node.
async fn follow_catalog(
    acceptor: &Acceptor,
    client: &ControllerClient,
    node: &Node,
    mut awaited: FxHashSet<DatabaseId>,
) {
    let mut backoff = Backoff::new(MIN_RELIST_DELAY, MAX_RELIST_DELAY);
    while !awaited.is_empty() {
        backoff.wait().await;
        let (_, mut catalog) = list_logs(client, node).await;
        catalog.retain(|listed| awaited.remove(&listed.database));
        adopt_logs(acceptor, &catalog).await;
        let state = &mut *acceptor.state.borrow_mut();
        for unlisted in awaited {
            if let Some(log) = state.logs.get_mut(&unlisted) {
                acceptor.stop_awaiting(log, &mut state.awaited_count);
            }
        }
        awaited = catalog.iter().map(|listed| listed.database).collect();
    }
}

pub fn is_listed(catalog: &[CatalogLog], database: DatabaseId) -> bool {
    (catalog.binary_search_by_key(&database, |listed| listed.database)).is_ok()
}

/// Also returns the revision of the first page, which no later page precedes.
pub async fn list_logs(client: &ControllerClient, node: &Node) -> (Revision, Vec<CatalogLog>) {
    let mut first_revision = None;
    let mut failures = node
        .get_operator_channel()
        .track_failures("list this node's logs");
    let mut catalog: Vec<CatalogLog> = Vec::new();
    let mut backoff = Backoff::new(MIN_RELIST_DELAY, MAX_RELIST_DELAY);
    loop {
        let request = ControllerRequest::ListLogs {
            acceptor: node.get_peer().id.clone(),
            after: catalog.last().map(|listed| listed.database),
        };
        match client.call(&request).await {
            Ok(ControllerResponse::Logs { revision, logs }) => {
                let revision = *first_revision.get_or_insert(revision);
                if logs.is_empty() {
                    return (revision, catalog);
                }
                catalog.extend(logs);
            }
            response => {
                failures.record_failure(format!("the controller answered {response:?}"));
                backoff.wait().await;
            }
        }
    }
}
