//! Accepts or refuses a page server's object store, and binds the catalog to the first one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse, LogStatus};
use tenure_protocol::messages::controller::{ControllerResponse, ReleasedLsns, StoreEvidence};
use tenure_protocol::messages::page_server::StoreStatus;
use tenure_protocol::{CatalogId, DatabaseId, Lsn, NodeId, Peer, Revision, Role};

use super::{Decision, Leader, RequestError, read_database, run_until};
use crate::catalog::{Catalog, CatalogError, Command, Database, NodeEntry, Nodes};
use crate::planner::{Call, Reply, check_commit_times, check_store};

const MAX_CHECKED_LOG_COUNT: usize = 32;
const RECENT_DATABASE_COUNT: usize = 16;
const RELEASED_LSNS_PER_RESPONSE: usize = 128;
const ACCEPTOR_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn read_catalog_id(leader: &impl Leader) -> Decision<CatalogId> {
    leader.confirm_leadership().await?;
    let id = leader.read_catalog(Catalog::get_id);
    id.ok_or(RequestError::Timeout("a controller to register"))
}

pub(super) async fn check_object_store(leader: &impl Leader, status: &StoreStatus) -> Decision {
    let id = read_catalog_id(leader).await?;
    let trimmed_ids = find_missing_trimmed_logs(leader, status).await?;
    leader.scan_catalog(|catalog| {
        check_store(catalog, id, status, &trimmed_ids)?;
        check_commit_times(catalog, id, status, |revision| {
            leader.find_command(revision)
        })
    })?;
    if let StoreStatus::Owned(owner) = status
        && leader.read_catalog(Catalog::get_store_id).is_none()
    {
        leader
            .commit_command(Command::BindObjectStore(*owner))
            .await?;
    }
    let recent_uploads = list_recent_uploads(leader).await?;
    let evidence = leader.scan_catalog(|catalog| {
        let iter_nodes = || catalog.get_nodes().iter_role(Role::PageServer);
        let up_nodes = iter_nodes().filter(|node| node.is_up());
        StoreEvidence {
            recent_uploads: recent_uploads.lsns,
            page_servers: iter_nodes().map(NodeEntry::get_peer).collect(),
            up_page_servers: up_nodes.map(|node| node.get_id().clone()).collect(),
            unreachable_log: recent_uploads.unreachable_log,
            locations: iter_nodes()
                .filter_map(|node| node.registration.store_location)
                .collect(),
            recent_deletions: list_recent_ids(catalog, |database| {
                (database.history.deleted_at_us).filter(|_| !database.needs_tombstone())
            }),
        }
    });
    Ok(ControllerResponse::StoreAccepted {
        catalog: id,
        evidence,
    })
}

/// Returns whether only other acceptors than those of the awake `database` are up. While too few are up
/// for any commit, no database needs a page server, so the check of its store waits.
fn is_log_unreachable(catalog: &Catalog, database: &Database) -> bool {
    let nodes = catalog.get_nodes();
    database.get_assignment().is_some()
        && !database.acceptors.iter().any(|id| nodes[id].is_up())
        && nodes
            .iter_role(Role::Acceptor)
            .filter(|node| node.is_up())
            .count()
            * 2
            > database.acceptors.len()
}

/// Returns the databases for which `get_time` returns the greatest values.
fn list_recent_ids<T: Ord>(
    catalog: &Catalog,
    get_time: impl Fn(&Database) -> Option<T>,
) -> Vec<DatabaseId> {
    let databases = catalog.iter_entries();
    let mut changes = Vec::from_iter(databases.filter_map(|it| Some((get_time(it)?, it.id))));
    changes.sort_unstable();
    let recent = changes.into_iter().rev().take(RECENT_DATABASE_COUNT);
    recent.map(|(_, id)| id).collect()
}

/// Returns the released LSNs of the databases that were written, sealed, created and woken last.
async fn list_recent_uploads(leader: &impl Leader) -> Decision<ReleasedLsns> {
    let has_sealed_data = |it: &Database| it.get_seal().is_some_and(|seal| seal.lsn > Lsn::ZERO);
    let get_generation = |it: &Database| it.uploader.as_ref().map(|uploader| uploader.generation);
    let ids = leader.scan_catalog(|catalog| {
        [
            list_recent_ids(catalog, |it| {
                catalog.get_database(it.id)?.history.advanced_at
            }),
            list_recent_ids(catalog, |it| {
                has_sealed_data(it).then(|| it.history.changed_at.or(get_generation(it)))
            }),
            list_recent_ids(catalog, |it| has_sealed_data(it).then_some(it.id)),
            list_recent_ids(catalog, |it| {
                Some(
                    it.get_assignment()?
                        .grant
                        .consumed_seal
                        .map(|seal| seal.consumed_at),
                )
            }),
        ]
    });
    let ids = BTreeSet::from_iter(ids.into_iter().flatten().chain(leader.list_validated_ids()));
    let mut uploads = fetch_released_lsns(leader, ids).await?;
    uploads.lsns.retain(|(_, lsn)| *lsn > Lsn::ZERO);
    Ok(uploads)
}

/// A trim changes no catalog entry, so a new leader cannot tell which awake database had the last.
pub(super) async fn list_released_lsns(
    leader: &impl Leader,
    after: Option<DatabaseId>,
    verified_revision: Revision,
) -> Decision {
    let has_later_upload = |database: &Database| {
        database.get_last_sealed_lsn() > Lsn::ZERO
            && (database.history.advanced_at).is_none_or(|revision| revision > verified_revision)
    };
    let ids = leader.scan_catalog(|catalog| {
        let databases = catalog.iter_entries_after(after);
        databases
            .filter(|database| database.get_assignment().is_some() || has_later_upload(database))
            .map(|it| it.id)
            .take(RELEASED_LSNS_PER_RESPONSE)
            .collect()
    });
    (fetch_released_lsns(leader, ids).await).map(ControllerResponse::ReleasedLsns)
}

async fn fetch_released_lsns(
    leader: &impl Leader,
    ids: BTreeSet<DatabaseId>,
) -> Decision<ReleasedLsns> {
    let fetches = Vec::from_iter(ids.iter().map(|id| poll_released_lsn(leader, *id)));
    let mut uploads = ReleasedLsns::default();
    for (id, result) in ids.into_iter().zip(join_all(fetches).await) {
        let (lsn, is_conclusive) = result.or_else(|error| {
            leader.read_catalog(|catalog| match catalog.get_database(id) {
                Some(it) if is_log_unreachable(catalog, it) => {
                    Ok((it.get_last_sealed_lsn(), false))
                }
                Some(_) => Err(error),
                None => Ok((Lsn::ZERO, true)),
            })
        })?;
        uploads.lsns.push((id, lsn));
        if !is_conclusive {
            uploads.unreachable_log = Some(id);
        }
    }
    Ok(uploads)
}

/// The catalog does not know whether a database that has never stopped has uploaded anything.
async fn find_missing_trimmed_logs(
    leader: &impl Leader,
    status: &StoreStatus,
) -> Decision<BTreeSet<DatabaseId>> {
    let ids = leader.scan_catalog(|catalog| match (status, catalog.get_store_id()) {
        (StoreStatus::Unowned(sample), None) => (catalog.iter_entries())
            .filter(|database| database.get_assignment().is_some())
            .map(|database| database.id)
            .filter(|id| !sample.has_database(*id))
            .take(MAX_CHECKED_LOG_COUNT)
            .collect(),
        _ => Vec::new(),
    });
    let fetches = Vec::from_iter(ids.iter().map(|id| fetch_released_lsn(leader, *id)));
    let logs = ids.into_iter().zip(try_join_all(fetches).await?);
    Ok(logs
        .filter_map(|(id, lsn)| (lsn > Lsn::ZERO).then_some(id))
        .collect())
}

/// Returns an LSN through which the log of `id` was sealed or trimmed, and so must be in the store.
pub(crate) async fn fetch_released_lsn(leader: &impl Leader, id: DatabaseId) -> Decision<Lsn> {
    Ok(poll_released_lsn(leader, id).await?.0)
}

/// Also returns whether all acceptors have answered, or a majority that has the log.
async fn poll_released_lsn(leader: &impl Leader, id: DatabaseId) -> Decision<(Lsn, bool)> {
    let log = read_database(leader, id, |catalog, database| {
        let acceptors = database.get_assignment().map(|_| &database.acceptors);
        let peers = acceptors.map(|ids| choose_polled_acceptors(catalog.get_nodes(), ids));
        Some((database.get_last_sealed_lsn(), peers))
    });
    let (sealed_lsn, acceptors) = log.ok_or(CatalogError::UnknownDatabase)?;
    let Some(acceptors) = acceptors else {
        return Ok((sealed_lsn, true));
    };
    let statuses = join_all(acceptors.into_iter().map(|peer| async move {
        let call = leader.call_node(Call::Acceptor(peer?, AcceptorRequest::GetLogStatus(id)));
        match run_until(leader.sleep(ACCEPTOR_TIMEOUT), call).await?? {
            Reply::Acceptor(AcceptorResponse::LogStatus(status)) => Some(status),
            _ => None,
        }
    }));
    let answers = statuses.await;
    let trim_lsns = answers
        .iter()
        .flatten()
        .map(|status| status.as_ref().map_or(Lsn::ZERO, |it| it.trim_lsn));
    let trim_lsn = trim_lsns
        .max()
        .ok_or(RequestError::Timeout("an acceptor"))?;
    Ok((
        sealed_lsn.max(trim_lsn),
        are_answers_conclusive(&answers, sealed_lsn),
    ))
}

/// Replaces a minority that is down with `None`. Each poll would otherwise last for its whole timeout.
fn choose_polled_acceptors(nodes: &Nodes, ids: &[NodeId]) -> Vec<Option<Peer>> {
    let is_majority_up = ids.iter().filter(|id| nodes[*id].is_up()).count() * 2 > ids.len();
    let get_peer = |id| (nodes[id].is_up() || !is_majority_up).then(|| nodes[id].get_peer());
    ids.iter().map(get_peer).collect()
}

/// The recovery of an empty acceptor creates a log that ends at `sealed_lsn` at most, and knows no trim.
fn are_answers_conclusive(answers: &[Option<Option<LogStatus>>], sealed_lsn: Lsn) -> bool {
    let statuses = answers.iter().flatten().flatten();
    let informed = statuses.filter(|it| !it.is_recovering || it.flush_lsn > sealed_lsn);
    !answers.contains(&None) || informed.count() * 2 > answers.len()
}
