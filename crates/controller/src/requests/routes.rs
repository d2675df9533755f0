//! Answers a gateway's request for a route, which is what wakes a database.

use std::time::Duration;

use tenure_protocol::{DatabaseId, NodeId, Route, Term, WriterId};

use super::{Decision, Leader, read_database, run_until};

/// How long a gateway that cannot reach a seemingly healthy writer waits for a newer route. A dead
/// node is found within it, by the probe that the request triggers.
const NEWER_ROUTE_TIMEOUT: Duration = Duration::from_millis(200);

/// Waits without a bound of its own. The caller drops it at the request's timeout.
pub(super) async fn get_route(
    leader: &impl Leader,
    id: DatabaseId,
    unreachable_term: Option<Term>,
    gateway: &NodeId,
) -> Decision<Route> {
    let mut watcher = leader.get_watchers().subscribe(id);
    let is_newer = |route: &Route| Some(route.term) > unreachable_term;
    let mut same_route_timeout = None;
    loop {
        // `None` if the database needs a wake.
        let state = read_database(leader, id, |catalog, database| {
            let stop = database.get_assignment()?.stop;
            stop.is_none_or(|stop| stop.is_wake_requested)
                .then(|| catalog.get_nodes().get_usable_route(database))
        });
        let early_route = match state {
            // The proposal's outcome is linearizable, and so is an unknown database.
            None => {
                leader.request_wake(id, gateway).await?;
                watcher.wait_for_change().await
            }
            Some(Some(route)) if is_newer(&route) => return Ok(route),
            Some(Some(route)) => {
                let timeout = same_route_timeout.get_or_insert_with(|| {
                    suspect_writer(leader, id, gateway.clone());
                    Box::pin(leader.sleep(NEWER_ROUTE_TIMEOUT))
                });
                match run_until(timeout, watcher.wait_for_change()).await {
                    Some(early_route) => early_route,
                    None => return Ok(route),
                }
            }
            Some(None) => {
                leader.expedite_database(id);
                watcher.wait_for_change().await
            }
        };
        if let Some(route) = early_route.filter(is_newer) {
            return Ok(route);
        }
    }
}

fn suspect_writer(leader: &impl Leader, id: DatabaseId, gateway: NodeId) {
    let nodes = read_database(leader, id, |_, database| {
        let instances = database.get_assignment()?.iter_instances();
        Some(Vec::from_iter(
            instances.map(|it| it.location.node.id.clone()),
        ))
    });
    for node in nodes.unwrap_or_default() {
        leader.request_probe(node);
    }
    leader.suspect_writer(id, gateway);
}

/// Answers the gateways that wait for `writer`. They need not wait for the catalog to record its
/// report: the acceptors, not the route, make a writer's term safe.
pub(super) fn publish_early_route(
    leader: &impl Leader,
    id: DatabaseId,
    writer: WriterId,
    term: Term,
) {
    let route = read_database(leader, id, |_, database| {
        database
            .get_assignment()
            .filter(|assignment| assignment.serving_term < Some(term))?
            .build_route(writer, term)
    });
    if route.is_some() {
        leader.finish_wake(id);
        leader.get_watchers().notify(id, route);
    }
}
