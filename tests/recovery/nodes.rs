//! Late registrations, removing a node, and a leader without its majority.

use tenure_node::ControllerClient;
use tenure_protocol::messages::compute_control::{
    ComputeControlService, ComputeRequest, ComputeResponse,
};
use tenure_protocol::messages::controller::{
    ControllerRequest, ControllerResponse, ControllerService, Registration,
};
use tenure_protocol::{Lsn, Peer, Revision, Role, Size};
use tenure_rpc::{Client, Endpoint};

use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TIMEOUT, TestCluster, wait_until};

pub async fn call_leader(cluster: &TestCluster, request: ControllerRequest) -> ControllerResponse {
    let addresses = get_flag(cluster, "controller-1", "--controllers");
    let addresses: Vec<_> = addresses.split(',').map(String::from).collect();
    let client = ControllerClient::new(&addresses, &read_secret(cluster));
    client.call(&request).await.unwrap()
}

/// In production, only a restored catalog replaces the incarnation of a live process.
#[tokio::test]
async fn every_role_refuses_a_late_registration_and_outlasts_a_replaced_incarnation() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    for (id, role) in [
        ("acceptor-1", Role::Acceptor),
        ("acceptor-2", Role::Acceptor),
        ("compute-small-1", Role::Compute),
        ("controller-2", Role::Controller),
        ("gateway-1", Role::Gateway),
        ("page-server-1", Role::PageServer),
    ] {
        let mut registration = Registration {
            peer: Peer {
                id: id.into(),
                address: "127.0.0.1:0".into(),
            },
            role,
            size: (role == Role::Compute).then_some(Size::Small),
            shard_count: 1,
            max_writer_count: None,
            failure_domain: None,
            sql_address: None,
            nonce: 0,
            replaced_incarnation: Revision::ZERO,
            store_location: None,
            previous_store_locations: Vec::new(),
            build: tenure_protocol::Build::default(),
        };
        let request = ControllerRequest::Register(registration.clone());
        let ControllerResponse::NotRegistered { incarnation } =
            call_leader(&cluster, request).await
        else {
            panic!("a predecessor at another address has replaced {id}");
        };
        cluster.wait_for_node_state(id, "up").await;

        registration.peer.address = get_flag(&cluster, id, "--listen").into();
        registration.replaced_incarnation = incarnation;
        let response = call_leader(&cluster, ControllerRequest::Register(registration)).await;
        assert!(matches!(response, ControllerResponse::Registered { .. }));
        // A node is `up` only once it has answered a probe with the catalog's incarnation.
        cluster.wait_for_node_state(id, "up").await;
        ledger.assert_complete(&cluster).await;
    }
    // The compute process still had the writer of its previous incarnation.
    let endpoint = Endpoint::new(get_flag(&cluster, "compute-small-1", "--listen"), 0);
    let client = Client::<ComputeControlService>::new(endpoint, read_secret(&cluster));
    ledger.stop(&cluster).await;
    wait_until("the compute node has no writer", async || {
        let response = client.call(&ComputeRequest::ListWriters, TIMEOUT).await;
        response.unwrap() == ComputeResponse::Writers(Vec::new())
    })
    .await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn removed_acceptor_drops_its_records_if_it_returns() {
    let cluster = start_cluster(&["--acceptors", "4"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let database_name = ledger.database.name.clone();
    let request = ControllerRequest::GetCredentials {
        user: String::new(),
        database_name,
        gateway: None,
    };
    let ControllerResponse::Credentials(credentials) = call_leader(&cluster, request).await else {
        panic!("expected credentials");
    };
    let database = cluster.get_database("ledger").await;
    let id = database["acceptors"][0].as_str().unwrap();
    wait_until("the acceptor has records", async || {
        get_log_status(&cluster, id, credentials.database)
            .await
            .flush_lsn
            > Lsn::ZERO
    })
    .await;

    expect_failure(&cluster, &["node", "remove", id], "is not down").await;
    cluster.kill_node(id).await;
    cluster.wait_for_node_state(id, "down").await;
    expect_failure(&cluster, &["node", "remove", id], "still has").await;
    wait_until("the acceptor can be removed", async || {
        cluster
            .run_cli(&["node", "remove", id])
            .await
            .status
            .success()
    })
    .await;
    assert!(
        !expect_success(&cluster, &["node", "list"])
            .await
            .contains(id)
    );
    expect_failure(&cluster, &["node", "remove", id], "does not exist").await;
    ledger.assert_complete(&cluster).await;

    cluster.start_node(id);
    cluster.wait_for_node_state(id, "up").await;
    let status = get_log_status(&cluster, id, credentials.database).await;
    assert_eq!(status.flush_lsn, Lsn::ZERO);
    ledger.assert_complete(&cluster).await;
}

/// The leader cannot tell dead followers from ones that have elected another and replaced the password.
#[tokio::test]
async fn leader_serves_no_credentials_that_a_majority_has_not_confirmed() {
    let cluster = start_cluster(&[]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    let ids = cluster.list_node_ids("controller");
    let mut followers = list_controllers_by_role(&cluster).await;
    let address = get_flag(&cluster, &ids[followers.pop().unwrap()], "--listen");
    let client = Client::<ControllerService>::new(Endpoint::new(address, 0), read_secret(&cluster));
    let request = ControllerRequest::GetCredentials {
        user: String::new(),
        database_name: "ledger".into(),
        gateway: None,
    };
    for index in &followers {
        cluster.kill_node(&ids[*index]).await;
    }
    let response = client.call(&(None, request), TIMEOUT).await.unwrap();
    assert!(response.is_err(), "the leader served credentials");
    (followers.iter()).for_each(|index| cluster.start_node(&ids[*index]));
    ledger.connect(&cluster).await;
}
