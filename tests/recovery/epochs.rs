//! Nothing that a restore has discarded returns, and an empty catalog decides nothing.

use std::time::Duration;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::start_cluster;
use crate::support::get_sqlstate;

#[tokio::test]
async fn empty_controllers_end_no_session_and_deny_no_database() {
    let cluster = start_cluster(&["--gateways", "2"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let database = ledger.database.clone();
    let (holder, waiter) = tokio::join!(ledger.connect(&cluster), ledger.connect(&cluster));
    holder.batch_execute("BEGIN IMMEDIATE").await.unwrap();
    let start_empty_controllers = async {
        wipe_nodes(&cluster, "controller").await;
        cluster.restart_node("gateway-2").await;
        cluster.wait_for_node_state("gateway-2", "up").await;
        // Meanwhile the first gateway asks for the route of the writer that does not answer.
        tokio::time::sleep(Duration::from_secs(3)).await;
        holder.batch_execute("COMMIT").await
    };
    let (insert, commit) = tokio::join!(ledger.insert_row(&waiter), start_empty_controllers);
    insert.and(commit).unwrap();
    let logins = [0, 1].map(|gateway_index| cluster.try_connect(&database, gateway_index));
    for login in futures::future::join_all(logins).await {
        assert_eq!(get_sqlstate(&login), Some("57P03"), "{login:?}");
    }

    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}
