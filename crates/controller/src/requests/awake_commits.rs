//! Compares a store of version 0.1.0 with the records that the acceptors have of awake databases.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};
use tenure_protocol::messages::page_server::{StoreStatus, StoredDatabase};
use tenure_protocol::{DatabaseId, Lsn};

use super::object_store::read_catalog_id;
use super::{Decision, Leader, read_database, run_until};
use crate::planner::{Call, Reply, check_record_times};

const RECORD_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn check_awake_commits(
    leader: &impl Leader,
    status: &StoreStatus,
) -> Decision<()> {
    let StoreStatus::Unowned(sample) = status else {
        return Ok(());
    };
    if sample.databases.is_empty() {
        return Ok(());
    }
    let catalog_id = read_catalog_id(leader).await?;
    let fetches = Vec::from_iter(
        sample
            .databases
            .iter()
            .filter_map(|(id, stored)| match stored {
                StoredDatabase::Indexed(index) => {
                    Some(fetch_record_time(leader, *id, index.end_lsn))
                }
                _ => None,
            }),
    );
    let times = BTreeMap::from_iter(join_all(fetches).await.into_iter().flatten());
    Ok(leader.read_catalog(|catalog| check_record_times(catalog, catalog_id, status, &times))?)
}

/// Returns the LSN and time of the committed record at `end_lsn`, or else of any record that follows it.
async fn fetch_record_time(
    leader: &impl Leader,
    id: DatabaseId,
    end_lsn: Lsn,
) -> Option<(DatabaseId, (Lsn, u64))> {
    let peers = read_database(leader, id, |catalog, database| {
        (database.get_assignment()).map(|_| catalog.get_nodes().resolve_peers(&database.acceptors))
    })?;
    let mut calls = Vec::new();
    for lsn in [end_lsn, end_lsn.next()] {
        for peer in peers.clone() {
            calls.push(async move {
                let call = Call::Acceptor(peer, AcceptorRequest::DescribeRecord((id, lsn)));
                match run_until(leader.sleep(RECORD_TIMEOUT), leader.call_node(call)).await?? {
                    Reply::Acceptor(AcceptorResponse::Record(record)) => (record.is_committed
                        || lsn > end_lsn)
                        .then_some((id, (lsn, record.timestamp_us))),
                    _ => None,
                }
            });
        }
    }
    join_all(calls).await.into_iter().flatten().next()
}
