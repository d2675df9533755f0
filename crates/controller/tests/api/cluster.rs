//! Starts the controllers and mock nodes, and calls them as operators and gateways do.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tenure_controller::Options;
use tenure_node::{ControllerClient, NodeOptions};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse, Credentials};
use tenure_protocol::{DatabaseId, Route, Term};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::mock_node::{MockState, start_mock_node};

pub const TOKEN: &str = "an-admin-token-for-tests";
pub const CONTROLLER_COUNT: usize = 3;
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);
const MOCK_NODES: [&str; 8] = [
    "acceptor-1",
    "acceptor-2",
    "acceptor-3",
    "gateway-1",
    "large-1",
    "pages-1",
    "small-1",
    "small-2",
];

/// A controller with its own runtime. Dropping it ends every task, as a crash would.
struct ControllerProcess {
    stop_signal: Option<oneshot::Sender<()>>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Drop for ControllerProcess {
    fn drop(&mut self) {
        self.stop_signal = None;
        let _ = self.thread.take().unwrap().join();
    }
}

pub struct Cluster {
    pub state: Arc<Mutex<MockState>>,
    pub client: ControllerClient,
    pub nodes: BTreeMap<&'static str, JoinSet<()>>,
    controllers: BTreeMap<usize, ControllerProcess>,
    addresses: Vec<String>,
    admin_addresses: Vec<String>,
    http: reqwest::Client,
    directory: TempDir,
}

pub async fn wait_until<T>(description: &str, condition: impl AsyncFn() -> Option<T>) -> T {
    let poll = async {
        loop {
            match condition().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, poll).await;
    result.unwrap_or_else(|_| panic!("timed out waiting for {description}"))
}

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped controller.
const FIRST_PORT: u16 = 19_000;

/// Returns an address that no other cluster uses, so that fixed ports cannot collide.
fn allocate_loopback_address() -> Ipv4Addr {
    static CLUSTER_COUNT: AtomicU8 = AtomicU8::new(0);
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(
        127,
        1 + CLUSTER_COUNT.fetch_add(1, Ordering::Relaxed),
        high,
        low,
    )
}

impl Cluster {
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let secret = format!("the secret of {}", directory.path().display());
        std::fs::write(directory.path().join("secret"), &secret).unwrap();
        std::fs::write(
            directory.path().join("token"),
            format!("\u{feff}{TOKEN}\r\n"),
        )
        .unwrap();
        let host = allocate_loopback_address();
        let ports = (FIRST_PORT..).take(2 * CONTROLLER_COUNT);
        let mut addresses: Vec<_> = ports.map(|port| format!("{host}:{port}")).collect();
        let mut cluster = Self {
            state: Arc::default(),
            admin_addresses: addresses.split_off(CONTROLLER_COUNT),
            client: ControllerClient::new(&addresses, &tenure_rpc::ClusterSecret::new(&secret)),
            nodes: BTreeMap::new(),
            controllers: BTreeMap::new(),
            addresses,
            http: reqwest::Client::builder().no_proxy().build().unwrap(),
            directory,
        };
        (0..CONTROLLER_COUNT).for_each(|index| cluster.start_controller(index));
        for name in MOCK_NODES {
            cluster.start_node(name).await;
        }
        cluster.wait_for_nodes().await;
        cluster
    }

    pub async fn start_node(&mut self, name: &'static str) {
        let options = self.build_node_options(name, "127.0.0.1:0");
        let node = start_mock_node(options, Arc::clone(&self.state)).await;
        self.nodes.insert(name, node);
    }

    fn build_node_options(&self, name: &str, listen: &str) -> NodeOptions {
        NodeOptions {
            node_id: name.to_owned(),
            listen: listen.to_owned(),
            advertise: None,
            controllers: self.addresses.clone(),
            secret_file: self.directory.path().join("secret"),
            node_tls: Default::default(),
            monitoring_listen: None,
            failure_domain: None,
        }
    }

    pub fn start_controller(&mut self, index: usize) {
        let name = format!("controller-{index}");
        let options = Options {
            node: self.build_node_options(&name, &self.addresses[index]),
            data_dir: self.directory.path().join(name),
            admin_listen: self.admin_addresses[index].clone(),
            admin_token_file: self.directory.path().join("token"),
            tls: Default::default(),
            acceptors_per_database: 3,
            replace_after_ms: 10_000,
            deletion_grace_seconds: 0,
            scale_down_after_seconds: 60,
        };
        let (stop_signal, stopped) = oneshot::channel::<()>();
        let thread = std::thread::spawn(move || {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(2).enable_all().build().unwrap();
            runtime.block_on(async {
                tokio::select! {
                    Err(error) = tenure_controller::serve_controller(options, runtime.handle().clone()) => panic!("{error}"),
                    _ = stopped => {}
                }
            });
        });
        let process = ControllerProcess {
            stop_signal: Some(stop_signal),
            thread: Some(thread),
        };
        self.controllers.insert(index, process);
    }

    pub fn kill_controller(&mut self, index: usize) {
        self.controllers.remove(&index);
    }

    /// Waits until every running controller lists all running nodes as up.
    pub async fn wait_for_nodes(&self) {
        for index in self.controllers.keys() {
            wait_until("all nodes to be up", async || {
                let request = self
                    .build_request(*index, "GET /v1/nodes")
                    .bearer_auth(TOKEN);
                let body: Value = request.send().await.ok()?.json().await.ok()?;
                let up_nodes = body["nodes"]
                    .as_array()?
                    .iter()
                    .filter(|node| node["state"] == "up");
                (up_nodes.count() == self.controllers.len() + self.nodes.len()).then_some(())
            })
            .await;
        }
    }

    /// `line` is a method and a path, such as `GET /v1/nodes`.
    pub fn build_request(&self, index: usize, line: &str) -> reqwest::RequestBuilder {
        let (method, path) = line.split_once(' ').unwrap();
        let url = format!("http://{}{path}", self.admin_addresses[index]);
        self.http.request(method.parse().unwrap(), url)
    }

    pub async fn call_controller(&self, index: usize, line: &str, body: &str) -> (u16, Value) {
        let request = self.build_request(index, line).bearer_auth(TOKEN);
        let response = request.body(body.to_owned()).send().await.unwrap();
        match response.status().as_u16() {
            204 => (204, Value::Null),
            status => (status, response.json().await.unwrap()),
        }
    }

    /// Calls the first running controller, and returns the body after checking the status.
    pub async fn call_api(&self, line: &str, body: &str, expected_status: u16) -> Value {
        let index = *self.controllers.keys().next().unwrap();
        let (status, body) = self.call_controller(index, line, body).await;
        assert_eq!(status, expected_status, "{line}: {body}");
        body
    }

    /// Polls `line` until its body has this `state`, and returns the body.
    pub async fn wait_for_state(&self, line: &str, state: &str) -> Value {
        let condition =
            async || Some(self.call_api(line, "", 200).await).filter(|body| body["state"] == state);
        wait_until(state, condition).await
    }

    pub async fn create_database(&self, name: &str) -> DatabaseId {
        self.call_api(
            "POST /v1/databases",
            &json!({"name": name}).to_string(),
            201,
        )
        .await;
        self.get_credentials(name).await.database
    }

    pub async fn call_leader(&self, request: ControllerRequest) -> ControllerResponse {
        let result = tokio::time::timeout(WAIT_TIMEOUT, self.client.call(&request)).await;
        result.unwrap().unwrap()
    }

    pub async fn get_credentials(&self, name: &str) -> Credentials {
        let database_name = name.to_owned();
        match self
            .call_leader(ControllerRequest::GetCredentials {
                user: String::new(),
                database_name,
                gateway: None,
            })
            .await
        {
            ControllerResponse::Credentials(credentials) => credentials,
            response => panic!("unexpected {response:?}"),
        }
    }

    pub async fn get_route(&self, database: DatabaseId, unreachable_term: Option<Term>) -> Route {
        match self
            .call_leader(ControllerRequest::GetRoute {
                database,
                unreachable_term,
                gateway: "gateway-1".into(),
            })
            .await
        {
            ControllerResponse::Route(route) => route,
            response => panic!("unexpected {response:?}"),
        }
    }
}
