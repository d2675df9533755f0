//! What an operator runs and reads, and direct calls to nodes.

use tenure_protocol::DatabaseId;
use tenure_protocol::messages::acceptor_control::{
    AcceptorControlService, AcceptorRequest, AcceptorResponse, LogStatus,
};
use tenure_rpc::{Client, ClusterSecret, Endpoint};

use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Returns whether `tenure` succeeded, and what it printed on both streams.
async fn run_command(cluster: &TestCluster, arguments: &[&str]) -> (bool, String) {
    let output = cluster.run_cli(arguments).await;
    let text = String::from_utf8([output.stdout, output.stderr].concat());
    (output.status.success(), text.unwrap())
}

pub async fn expect_success(cluster: &TestCluster, arguments: &[&str]) -> String {
    let (is_success, text) = run_command(cluster, arguments).await;
    assert!(is_success, "{arguments:?}: {text}");
    text
}

pub async fn expect_failure(cluster: &TestCluster, arguments: &[&str], expected: &str) -> String {
    let (is_success, text) = run_command(cluster, arguments).await;
    assert!(
        !is_success && text.contains(expected),
        "{arguments:?}: {text}"
    );
    text
}

pub async fn wait_for_node_list(cluster: &TestCluster, expected: &str) {
    wait_until(&format!("the node list says {expected:?}"), async || {
        let (_, text) = run_command(cluster, &["node", "list"]).await;
        text.contains(expected)
    })
    .await;
}

pub async fn wait_for_log(cluster: &TestCluster, id: &str, expected: &str) {
    let description = format!("{id} logs {expected:?}");
    wait_until(&description, async || {
        cluster.read_log(id).contains(expected)
    })
    .await;
}

pub fn get_flag(cluster: &TestCluster, id: &str, flag: &str) -> String {
    let argv = cluster.get_node(id).argv.into_iter();
    argv.skip_while(|argument| argument != flag).nth(1).unwrap()
}

pub fn set_flag(argv: &mut [String], flag: &str, value: &str) {
    let index = argv.iter().position(|argument| argument == flag).unwrap();
    argv[index + 1] = value.to_owned();
}

pub fn read_secret(cluster: &TestCluster) -> ClusterSecret {
    let path = get_flag(cluster, "controller-1", "--secret-file");
    ClusterSecret::new(std::fs::read_to_string(path).unwrap().trim())
}

pub async fn get_log_status(cluster: &TestCluster, id: &str, database: DatabaseId) -> LogStatus {
    find_log_status(cluster, id, database).await.unwrap()
}

/// An acceptor trims only what it knows to be committed, so one that lags waits for the next upload.
pub async fn get_max_trim_lsn(cluster: &TestCluster, database: DatabaseId) -> u64 {
    let mut max_lsn = 0;
    for id in cluster.list_node_ids("acceptor") {
        max_lsn = max_lsn.max(get_log_status(cluster, &id, database).await.trim_lsn.0);
    }
    max_lsn
}

pub async fn find_log_status(
    cluster: &TestCluster,
    id: &str,
    database: DatabaseId,
) -> Option<LogStatus> {
    match call_acceptor(cluster, id, AcceptorRequest::GetLogStatus(database)).await {
        AcceptorResponse::LogStatus(status) => status,
        response => panic!("unexpected {response:?}"),
    }
}

pub async fn call_acceptor(
    cluster: &TestCluster,
    id: &str,
    request: AcceptorRequest,
) -> AcceptorResponse {
    (try_call_acceptor(cluster, id, request).await).expect("the acceptor answers")
}

pub async fn try_call_acceptor(
    cluster: &TestCluster,
    id: &str,
    request: AcceptorRequest,
) -> Option<AcceptorResponse> {
    let endpoint = Endpoint::new(get_flag(cluster, id, "--listen"), 0);
    let client = Client::<AcceptorControlService>::new(endpoint, read_secret(cluster));
    client.call(&request, TIMEOUT).await.ok()
}

/// Returns the id of the killed controller.
pub async fn kill_leader(cluster: &TestCluster) -> String {
    let index = list_controllers_by_role(cluster).await.pop().unwrap();
    let id = cluster.list_node_ids("controller").remove(index);
    cluster.kill_node(&id).await;
    id
}

/// Returns the indexes of the controllers, the leader's last.
pub async fn list_controllers_by_role(cluster: &TestCluster) -> Vec<usize> {
    let response = cluster.get("/v1/nodes").await.expect_status(200);
    let mut nodes = response["nodes"].as_array().unwrap().iter();
    let leader = nodes.find(|node| node["is_leader"] == true).unwrap();
    let ids = cluster.list_node_ids("controller");
    let mut indexes = Vec::from_iter(0..ids.len());
    indexes.sort_by_key(|index| leader["id"] == ids[*index]);
    indexes
}
