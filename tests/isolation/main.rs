//! What keeps tenants apart, as clients see it on a cluster of real processes.

mod confinement;
mod credentials;
mod limits;
mod memory;
mod operator_limits;
mod protocol;
mod read_only_logins;
mod runaways;
mod stalls;
mod tls;

use serde_json::json;
use support::{TestCluster, TestDatabase, query_integer, wait_for_value};
use tenure_test_support as support;
use tokio_postgres::Client;

const COMPUTE_NODE: &str = "compute-small-1";
const GATEWAY: &str = "gateway-1";
/// The arguments of `tenure up` for the smallest cluster. All its databases share one compute node.
const CLUSTER_ARGUMENTS: &[&str] = &[
    "--controllers=1",
    "--acceptors=1",
    "--page-servers=1",
    "--compute=small=1",
    "--no-restart",
];
/// They share its thread too.
const SINGLE_THREAD: &[(&str, &str)] = &[("TENURE_COMPUTE_THREADS", "1")];

async fn start_cluster() -> TestCluster {
    TestCluster::start_with_environment(CLUSTER_ARGUMENTS, SINGLE_THREAD).await
}

async fn start_capped_cluster(limit_mib: usize, flags: &[(&str, &str)]) -> TestCluster {
    let cluster = start_cluster().await;
    limit_memory(&cluster, limit_mib, flags).await;
    cluster
}

/// Restarts the compute node and the gateway with `flags`, under the kernel's `RLIMIT_DATA`.
async fn limit_memory(cluster: &TestCluster, limit_mib: usize, flags: &[(&str, &str)]) {
    for id in [COMPUTE_NODE, GATEWAY] {
        cluster.kill_node(id).await;
        cluster.start_node_with(id, |argv| {
            set_flags(argv, flags);
            let limit = format!("--data={}", limit_mib << 20);
            argv.splice(..0, ["prlimit".into(), limit, "--core=0".into()]);
        });
    }
}

/// A database with the table `items`, and a session that checks that nothing is lost from it.
struct Tenant {
    database: TestDatabase,
    session: Client,
    item_count: i64,
}

impl Tenant {
    /// Waits for nodes that are restarting.
    async fn create(cluster: &TestCluster, name: &str) -> Self {
        let database = cluster.create_database(name, json!({})).await;
        let connect = async || cluster.try_connect(&database, 0).await.ok();
        let session = wait_for_value("the gateway admits a client", connect).await;
        let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, body BLOB)";
        session.batch_execute(schema).await.unwrap();
        Self {
            database,
            session,
            item_count: 0,
        }
    }

    /// Commits one more item, and checks that the table has exactly the committed ones.
    async fn commit_and_check(&mut self) {
        let insert = "INSERT INTO items (body) VALUES (randomblob(100))";
        self.session.batch_execute(insert).await.unwrap();
        self.item_count += 1;
        let item_count = query_integer(&self.session, "SELECT count(*) FROM items").await;
        assert_eq!(item_count.unwrap(), self.item_count);
    }
}

/// Restarts the node `id` with each of `flags` replaced or added. It does not wait for the node.
async fn restart_with_flags(cluster: &TestCluster, id: &str, flags: &[(&str, &str)]) {
    cluster.kill_node(id).await;
    cluster.start_node_with(id, |argv| set_flags(argv, flags));
}

/// An empty value stands for a flag that takes none.
fn set_flags(argv: &mut Vec<String>, flags: &[(&str, &str)]) {
    for &(name, value) in flags {
        match argv.iter().position(|argument| argument == name) {
            Some(index) => argv[index + 1] = value.to_owned(),
            None if value.is_empty() => argv.push(name.to_owned()),
            None => argv.extend([name.to_owned(), value.to_owned()]),
        }
    }
}
