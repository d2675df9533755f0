//! Tells the operator what keeps the autoscaler from ending an overload.

use tenure_protocol::{DatabaseId, NodeId};

use crate::catalog::Catalog;
use crate::planner::Obstacles;

const MAX_NAME_COUNT: usize = 3;
const PIN_REMEDY: &str = "session state, such as a driver's prepared statements, pins the writer. \
    Set session_state to \"migrate\" on the database or as the cluster's default";
const CROWDED_NOTICE: &str =
    "a thread is overloaded, and no other has room for its writers; add a compute node";
const SLOW_NOTICE: &str = "its threads wait for a core for over a third of their time; \
    its host is overloaded, or has fewer cores than the node uses";

pub(super) fn list_database_notices(obstacles: &Obstacles, id: DatabaseId) -> Vec<String> {
    let is_pinned = obstacles.pinned_ids.contains(&id);
    Vec::from_iter(is_pinned.then(|| format!("it needs more CPU than it gets, but {PIN_REMEDY}")))
}

pub(super) fn list_node_notices(
    obstacles: &Obstacles,
    catalog: &Catalog,
    id: &NodeId,
) -> Vec<String> {
    let databases = obstacles
        .pinned_ids
        .iter()
        .filter_map(|it| catalog.get_database(*it));
    let hosted = databases.filter(|database| {
        (database.get_assignment()).is_some_and(|it| it.writer.location.node.id == *id)
    });
    let mut names = Vec::from_iter(hosted.map(|database| database.name.clone()));
    if names.len() > MAX_NAME_COUNT {
        let other_count = names.split_off(MAX_NAME_COUNT).len();
        names.push(format!("and {other_count} more"));
    }
    let names = names.join(", ");
    let notices = [
        (!names.is_empty()).then(|| format!("short of CPU: {names}. In each, {PIN_REMEDY}")),
        (obstacles.crowded_nodes.contains(id)).then(|| CROWDED_NOTICE.to_owned()),
        (obstacles.slow_nodes.contains(id)).then(|| SLOW_NOTICE.to_owned()),
    ];
    notices.into_iter().flatten().collect()
}
