//! What must happen once every fault has ended. The operator's only help is to trust the disk of a
//! restarted acceptor that waits for a destroyed one.
//!
//! A stop repairs much, and so does a wake. So the cluster must settle both while sessions keep its
//! databases awake and while it has no client, and the seed decides which comes first.

use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use tenure_controller::catalog::{Catalog, Database};
use tenure_protocol::{DatabaseId, Role};

use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::nodes::acceptor::Acceptor;
use crate::nodes::compute::Compute;
use crate::nodes::gateway::Gateway;
use crate::runtime::random::{choose, draw_bool};
use crate::runtime::{
    NodeIndex, check, get_current_node, get_time, run_with_timeout, sleep, spawn_on, trace,
};
use crate::workload::{Session, read_all_keys};

const SETTLE_TIMEOUT: Duration = Duration::from_secs(40);
/// How long restarted acceptors get to recover before the operator looks at them.
const OPERATOR_DELAY: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What is still wrong, if anything.
type Verdict = Result<(), String>;

pub async fn check_liveness() {
    let cluster = get_cluster();
    if !trust_waiting_disks().await {
        return record_event(Event::TwoDisksLost);
    }
    wait_until_settled("clients finish", check_clients_finished).await;
    if draw_bool(50) {
        wait_until_settled("idle databases stop", check_stopped).await;
    }
    let (sender, receiver) = oneshot::channel();
    spawn_on(choose(&cluster.list_nodes(Role::Gateway)), async move {
        check_awake_databases().await;
        let _ = sender.send(());
    });
    let _ = receiver.await;
    cluster.oracle.check_histories();
    wait_until_settled("idle databases stop", check_stopped).await;
}

/// Runs `tenure node trust-disk` where that is both needed and safe. Returns false if an outdated
/// disk still waits for a log that it shares with the destroyed acceptor.
async fn trust_waiting_disks() -> bool {
    let cluster = get_cluster();
    let Some(destroyed) = cluster.faults.destroyed_acceptor.get() else {
        return true;
    };
    // Until a successor has registered, the node's server is the process that it has superseded.
    let get_acceptor = |node: NodeIndex| {
        node.get_server::<Acceptor>()
            .filter(|it| !it.is_superseded.get())
    };
    let is_waiting = |node: &NodeIndex| {
        *node != destroyed && get_acceptor(*node).is_none_or(|it| it.is_recovering())
    };
    let deadline = get_time() + OPERATOR_DELAY;
    let mut waiting = cluster.list_nodes(Role::Acceptor);
    while !waiting.is_empty() && get_time() < deadline {
        sleep(POLL_INTERVAL).await;
        waiting.retain(is_waiting);
    }
    for node in waiting {
        let Some(acceptor) = get_acceptor(node) else {
            continue;
        };
        let is_blocked = |database: &Database| {
            let has_member = |node: NodeIndex| database.acceptors.contains(&node.get_id());
            let is_affected = database.iter_acceptors().any(|id| *id == node.get_id());
            has_member(destroyed) && is_affected && acceptor.is_log_recovering(database.id)
        };
        if !(cluster.raft).read_catalog(|catalog| catalog.iter_entries().any(is_blocked)) {
            continue;
        }
        if cluster.faults.is_outdated(node) {
            cluster.oracle.check_histories();
            return false;
        }
        acceptor.is_disk_trusted.set(true);
        record_event(Event::DiskTrusted);
    }
    true
}

async fn wait_until_settled(goal: &str, get_verdict: impl Fn() -> Verdict) {
    trace!("waiting until {goal}");
    let deadline = get_time() + SETTLE_TIMEOUT;
    while let Err(reason) = get_verdict() {
        check!(get_time() < deadline, "liveness, {goal}: {reason}");
        sleep(POLL_INTERVAL).await;
    }
}

async fn check_awake_databases() {
    let mut databases = get_cluster().databases.borrow().clone();
    databases.retain(|database| !get_cluster().is_deleted(*database));
    let mut sessions = Vec::new();
    for database in &databases {
        sessions.push(wait_until_served(*database).await);
    }
    wait_until_settled("operations end", check_operations_ended).await;
    for database in databases {
        wait_until_served(database).await;
    }
}

/// Returns `None` if a deletion that began before the healing has completed.
async fn wait_until_served(database: DatabaseId) -> Option<Session> {
    let gateway: Rc<Gateway> = (get_current_node().get_server()).expect("it has restarted");
    let deadline = get_time() + SETTLE_TIMEOUT;
    loop {
        let attempt = async {
            let mut session = Session::open(&gateway, database).await?;
            read_all_keys(&mut session).await.then_some(session)
        };
        if let Some(Some(session)) = run_with_timeout(SETTLE_TIMEOUT, attempt).await {
            return Some(session);
        }
        if get_cluster().is_deleted(database) {
            return None;
        }
        check!(
            get_time() < deadline,
            "liveness, databases serve: {}",
            describe_database(database)
        );
        sleep(POLL_INTERVAL).await;
    }
}

fn check_clients_finished() -> Verdict {
    for node in get_cluster().list_nodes(Role::Gateway) {
        let gateway = node.get_server::<Gateway>();
        if gateway.is_none_or(|gateway| gateway.running_client_count.get() > 0) {
            return Err(format!("a client of {node} still waits"));
        }
    }
    Ok(())
}

fn check_operations_ended() -> Verdict {
    let cluster = get_cluster();
    let destroyed = cluster.faults.destroyed_acceptor.get();
    for node in cluster.list_nodes(Role::Acceptor) {
        let acceptor = node.get_server::<Acceptor>();
        if Some(node) != destroyed && acceptor.is_none_or(|acceptor| acceptor.is_recovering()) {
            return Err(format!("{node} is recovering"));
        }
    }
    check_databases(|database| {
        let is_counted = |id| {
            let acceptor = NodeIndex::from(id).get_server::<Acceptor>();
            acceptor.is_some_and(|it| {
                database.get_seal().is_some() || !it.is_log_recovering(database.id)
            })
        };
        if database.get_active_handoff().is_some() {
            Err("a handoff is in progress")
        } else if database.next_acceptors.is_some() || !database.leaving_acceptors.is_empty() {
            Err("a membership change is in progress")
        } else if !database.acceptors.iter().all(is_counted) {
            Err("a member is gone or does not count")
        } else if (database.cleanups.iter()).any(|it| Some(it.get_node().into()) != destroyed) {
            Err("a cleanup is pending")
        } else if cluster.has_three_zones(destroyed)
            && !database.acceptors.is_empty()
            && !cluster.oracle.zones.is_spread(database.id)
        {
            Err("a zone has a majority of the log")
        } else {
            Ok(())
        }
    })
}

fn check_stopped() -> Verdict {
    check_databases(|database| {
        database
            .get_assignment()
            .map_or(Ok(()), |_| Err("it is awake"))
    })?;
    check_operations_ended()?;
    check_deleted_logs()?;
    for node in get_cluster().list_nodes(Role::Compute) {
        let writers = node.get_server::<Compute>().map(|it| it.list_writer_ids());
        if writers != Some(Vec::new()) {
            return Err(format!("a writer remains: {node} hosts {writers:?}"));
        }
    }
    Ok(())
}

fn check_deleted_logs() -> Verdict {
    let cluster = get_cluster();
    for &database in cluster.databases.borrow().iter() {
        for node in cluster.list_nodes(Role::Acceptor) {
            let has_records = |acceptor: Rc<Acceptor>| acceptor.has_records(database);
            if cluster.is_deleted(database) && node.get_server().is_some_and(has_records) {
                return Err(format!("{node} has records of deleted database {database}"));
            }
        }
    }
    Ok(())
}

fn check_databases(check_database: impl Fn(&Database) -> Result<(), &'static str>) -> Verdict {
    get_cluster().raft.read_catalog(|catalog: &Catalog| {
        catalog.iter_entries().try_for_each(|database| {
            check_database(database).map_err(|reason| format!("{reason}: {database:?}"))
        })
    })
}

fn describe_database(id: DatabaseId) -> String {
    (get_cluster().raft).read_catalog(|catalog| format!("{:?}", catalog.get_entry(id)))
}
