//! The simulated processes. Each hosts its role's production state machines as the real process
//! does, with simulated connections, timers and disks in place of Tokio's.

pub mod acceptor;
pub mod compute;
pub mod controller;
pub mod gateway;
pub mod links;
pub mod page_server;

use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse, Registration};
use tenure_protocol::{NodeId, Peer, Revision, Role, Size};

use crate::cluster::get_cluster;
use crate::runtime::random::draw_integer;
use crate::runtime::{NodeIndex, ProcessState, get_current_node, spawn_on};

pub fn start_process(node: NodeIndex) {
    node.start();
    links::Links::start(node);
    match get_cluster().get_role(node) {
        Some(Role::Acceptor) => spawn_on(node, acceptor::run_acceptor()),
        Some(Role::Compute) => spawn_on(node, compute::run_compute()),
        Some(Role::Gateway) => spawn_on(node, gateway::run_gateway()),
        Some(Role::PageServer) => spawn_on(node, page_server::run_page_server()),
        Some(Role::Controller) => {
            spawn_on(node, async { _ = register_node(Role::Controller).await })
        }
        None => {}
    }
}

pub fn kill_process(node: NodeIndex, state: ProcessState) {
    node.kill(state);
    get_cluster().incarnations.borrow_mut().remove(&node);
}

/// Returns the new incarnation of the current node.
async fn register_node(role: Role) -> Revision {
    let node = get_current_node();
    let nonce = draw_integer(0..=u64::MAX);
    let mut registration = build_registration(node.get_id(), role, nonce);
    registration.peer = node.get_peer();
    registration.failure_domain = (get_cluster().get_zone(node)).map(|zone| format!("zone-{zone}"));
    let version = get_cluster().scenario.cluster_version.0;
    registration.build.versions = tenure_protocol::VersionRange::new(version, version);
    loop {
        let request = ControllerRequest::Register(registration.clone());
        crate::faults::inject_late_request(&request);
        match controller::call_controller(request).await {
            Ok(ControllerResponse::Registered { incarnation, .. }) => {
                (get_cluster().incarnations.borrow_mut()).insert(node, incarnation);
                return incarnation;
            }
            Ok(ControllerResponse::NotRegistered { incarnation }) => {
                registration.replaced_incarnation = incarnation;
            }
            response => panic!("the controller answered a registration with {response:?}"),
        }
    }
}

pub fn build_registration(id: NodeId, role: Role, nonce: u64) -> Registration {
    let address = id.as_str().into();
    Registration {
        peer: Peer { id, address },
        role,
        size: (role == Role::Compute).then_some(Size::Small),
        shard_count: 1,
        max_writer_count: None,
        failure_domain: None,
        sql_address: None,
        nonce,
        replaced_incarnation: Revision::ZERO,
        store_location: None,
        previous_store_locations: Vec::new(),
        build: tenure_protocol::Build::default(),
    }
}
