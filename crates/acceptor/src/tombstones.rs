//! Forgets removed logs, so that deleted databases cost no memory and no journal space.
//!
//! A removed log is a *tombstone*: it has no records, and its promise refuses the former writers.
//! Forgetting that promise is a restart on an empty disk for that log. So the logs that are created
//! afterwards get a later incarnation, a revision at which every forgotten term had been issued,
//! and the rules for a restart keep a former writer from counting this node.

use std::convert::Infallible;
use std::time::Duration;

use tenure_node::Node;
use tenure_protocol::Term;
use tenure_protocol::messages::append::LogExtent;

use crate::acceptor::{Acceptor, Log};
use crate::recovery::{is_listed, list_logs};

/// The removals of this period share one listing of the catalog.
const BATCH_DELAY: Duration = Duration::from_secs(5);

pub async fn forget_tombstones(acceptor: &Acceptor, node: &Node) -> Infallible {
    let client = node.create_controller_client();
    // The journal may have replayed some.
    acceptor.log_removed.notify_one();
    loop {
        acceptor.log_removed.notified().await;
        tokio::time::sleep(BATCH_DELAY).await;
        let tombstones: Vec<_> = (acceptor.state.borrow().logs.iter())
            .filter_map(|(database, log)| Some((*database, get_tombstone_term(log)?)))
            .collect();
        if tombstones.is_empty() {
            continue;
        }
        let (revision, catalog) = list_logs(&client, node).await;
        // A listed log keeps the present incarnation, or a term already issued could not count it.
        for listed in &catalog {
            acceptor.update_log(listed.database, |_| (None, ()));
        }
        acceptor.raise_incarnation(revision);
        let state = &mut *acceptor.state.borrow_mut();
        for (database, term) in tombstones {
            let log = &state.logs[&database];
            if get_tombstone_term(log) == Some(term) && !is_listed(&catalog, database) {
                state.store.forget_log(&log.stored);
                state.logs.remove(&database);
                let epoch = Some(database.get_term_epoch(term));
                acceptor.forgotten_epoch.update(|it| it.max(epoch));
            }
        }
    }
}

fn get_tombstone_term(log: &Log) -> Option<Term> {
    let metadata = log.machine.get_metadata();
    let is_tombstone = log.machine.is_recovering() && metadata.log == LogExtent::default();
    is_tombstone.then_some(metadata.promised_term)
}
