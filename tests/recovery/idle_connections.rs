//! Idle HTTP connections leave a node the descriptors that it needs.

use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::ledger::Ledger;
use crate::operator::get_flag;
use crate::start_cluster;

const DESCRIPTOR_LIMIT: usize = 256;

#[tokio::test]
async fn idle_admin_and_monitoring_connections_do_not_exhaust_a_controllers_descriptors() {
    let cluster = start_cluster(&["--controllers", "1"]).await;
    cluster.kill_node("controller-1").await;
    cluster.start_node_with("controller-1", |argv| {
        let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\"");
        argv.splice(..0, ["sh", "-c", &script, "sh"].map(String::from));
    });
    cluster.wait_for_node_state("controller-1", "up").await;
    let use_cluster = async {
        let mut sockets = Vec::new();
        for flag in ["--admin-listen", "--monitoring-listen"] {
            let address = get_flag(&cluster, "controller-1", flag);
            for _ in 0..DESCRIPTOR_LIMIT {
                sockets.push(TcpStream::connect(&address).await.unwrap());
            }
        }
        assert!(cluster.run_cli(&["node", "list"]).await.status.success());
        Ledger::create(&cluster, "ledger")
            .await
            .stop(&cluster)
            .await;
    };
    let result = timeout(Duration::from_mins(2), use_cluster).await;
    result.expect("the controller accepts no connection");
}
