//! The catalog is restored while one of three zones is gone.

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::set_flag;
use crate::start_cluster;
use crate::support::wait_until;

#[tokio::test]
async fn open_log_starts_without_one_zone_and_regains_its_member_there() {
    restore_without_first_zone("acceptor-1").await;
}

#[tokio::test]
async fn open_log_starts_without_one_zone_and_takes_a_new_acceptor_there() {
    restore_without_first_zone("acceptor-4").await;
}

async fn restore_without_first_zone(third_acceptor: &str) {
    let cluster = start_cluster(&["--zones", "3"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    ledger.assert_complete(&cluster).await;
    cluster.kill_node("acceptor-1").await;
    cluster.wipe_node("acceptor-1");
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, "acceptor-2,acceptor-3").await;
    assert_ne!(cluster.get_database("ledger").await["state"], "stopped");
    ledger.assert_complete(&cluster).await;

    match third_acceptor {
        "acceptor-1" => cluster.start_node(third_acceptor),
        id => cluster.start_duplicate("acceptor-1", id, |argv| set_flag(argv, "--node-id", id)),
    }
    cluster.wait_for_node_state(third_acceptor, "up").await;
    wait_until("the log has a member in each zone", async || {
        let database = cluster.get_database("ledger").await;
        database["acceptors"].as_array().unwrap().len() == 3
    })
    .await;
    cluster.kill_node("acceptor-2").await;
    ledger.assert_complete(&cluster).await;
}
