//! Hosts the [`Catalog`](tenure_controller::catalog::Catalog), the planners and the failure
//! detector. [`raft`] models the replication, and the other modules follow the controller's driver.

mod leader;
mod monitor;
mod raft;
mod requests;

use tenure_node::ATTEMPT_TIMEOUT;
use tenure_node::links::LeaderSearch;
use tenure_protocol::Role;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse,
};

use super::links::Links;
use crate::cluster::get_cluster;
use crate::network::{Backoff, call_path};
use crate::runtime::get_current_node;
pub use raft::{Raft, run_raft};

/// Repeats `request` until a leader decides it.
pub async fn call_controller(
    request: ControllerRequest,
) -> Result<ControllerResponse, ControllerError> {
    let controllers = get_cluster().list_nodes(Role::Controller).into_iter();
    let addresses = Vec::from_iter(controllers.map(|node| node.get_peer().address));
    let links = Links::get(get_current_node());
    let mut search = LeaderSearch::new(&addresses, links.latest_leader_path.borrow().clone());
    let mut backoff = Backoff::default();
    loop {
        for _ in 0..addresses.len() {
            let path = search.choose_path(links.monitor.borrow().get_leader_path());
            links.latest_leader_path.replace(Some(path.clone()));
            match call_path(&path, request.clone(), ATTEMPT_TIMEOUT).await {
                Some(Err(ControllerError::Unavailable(_))) => break,
                Some(Err(ControllerError::NotLeader { leader_address })) => {
                    search.record_redirect(leader_address)
                }
                Some(result) => return result,
                None => search.record_failure(),
            }
        }
        backoff.wait().await;
    }
}
