//! A restore finds the running nodes that were added after its backup.

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

async fn remove_node(cluster: &TestCluster, id: &str) {
    cluster.kill_node(id).await;
    cluster.wait_for_node_state(id, "down").await;
    expect_success(cluster, &["node", "remove", id]).await;
}

pub async fn lose_catalog_after_adding_acceptors() -> (TestCluster, Ledger) {
    let (cluster, ledger) = move_log_to_added_acceptors().await;
    wipe_nodes(&cluster, "controller").await;
    (cluster, ledger)
}

/// Those are the acceptors 4 to 6, which the backup lacks.
async fn move_log_to_added_acceptors() -> (TestCluster, Ledger) {
    let cluster = start_cluster(&["--acceptors", "6"]).await;
    let acceptors = cluster.list_node_ids("acceptor");
    let (original_ids, added_ids) = acceptors.split_at(3);
    cluster
        .delete("/v1/databases/demo")
        .await
        .expect_status(204);
    for id in added_ids {
        remove_node(&cluster, id).await;
    }
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    for (original_id, added_id) in original_ids.iter().zip(added_ids) {
        cluster.start_node(added_id);
        cluster.wait_for_node_state(added_id, "up").await;
        expect_success(&cluster, &["node", "drain", original_id, "--wait"]).await;
    }
    ledger.assert_complete(&cluster).await;
    (cluster, ledger)
}

#[tokio::test]
async fn restore_includes_added_acceptors_without_their_restart() {
    let (cluster, mut ledger) = lose_catalog_after_adding_acceptors().await;
    let acceptors = cluster.list_node_ids("acceptor");
    for id in &acceptors {
        wait_for_node_list(&cluster, id).await;
    }
    let report = restore_backup(&cluster, ACCEPTORS).await;
    assert_eq!(report["acceptors"], json!(acceptors));
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn repeated_restore_requires_added_acceptors_until_they_are_removed() {
    let (cluster, mut ledger) = lose_catalog_after_adding_acceptors().await;
    let added_ids = &cluster.list_node_ids("acceptor")[3..];
    for id in added_ids {
        wait_for_node_list(&cluster, id).await;
    }
    let failpoint = cluster.arm_failpoint("restore-claimed");
    let kill_added_acceptors = async {
        failpoint.wait_until_reached().await;
        for id in added_ids {
            cluster.kill_node(id).await;
        }
        drop(failpoint);
    };
    let expect_refusal = || expect_restore_failure(&cluster, "does not answer");
    tokio::join!(expect_refusal(), kill_added_acceptors);
    for id in cluster.list_node_ids("controller") {
        cluster.restart_node(&id).await;
    }
    cluster.wait_for_node_state("controller-1", "up").await;
    expect_refusal().await;

    cluster.wait_for_node_state(&added_ids[0], "down").await;
    expect_success(&cluster, &["node", "remove", &added_ids[0]]).await;
    added_ids[1..].iter().for_each(|id| cluster.start_node(id));
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_uses_an_added_page_server_without_its_restart() {
    let cluster = start_cluster(&[]).await;
    cluster
        .delete("/v1/databases/demo")
        .await
        .expect_status(204);
    remove_node(&cluster, "page-server-2").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    cluster.start_node("page-server-2");
    cluster.wait_for_node_state("page-server-2", "up").await;
    cluster.kill_node("page-server-1").await;
    wipe_nodes(&cluster, "controller").await;
    wait_for_node_list(&cluster, "page-server-2").await;
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

/// The only survivor missed the last wake, and has nothing but the seal before it.
#[tokio::test]
async fn restore_refuses_to_omit_two_added_acceptors() {
    let (cluster, mut ledger) = move_log_to_added_acceptors().await;
    ledger.stop(&cluster).await;
    for id in ["acceptor-5", "acceptor-6"] {
        let directory = get_store_path(&cluster).join("acceptors").join(id);
        wait_until("the return is recorded", async || {
            list_stored_ids(&directory).len() > 1
        })
        .await;
    }
    cluster.kill_node("acceptor-4").await;
    ledger.assert_complete(&cluster).await;
    for id in ["compute-small-1", "acceptor-5", "acceptor-6"] {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    for id in ["compute-small-1", "acceptor-4"] {
        cluster.start_node(id);
    }
    let acceptors = cluster.list_node_ids("acceptor");
    expect_restore_failure_with(&cluster, &acceptors[..4].join(","), MINORITY_ERROR).await;
    acceptors[4..].iter().for_each(|id| cluster.start_node(id));
    restore_backup(&cluster, &acceptors.join(",")).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_needs_no_acceptor_that_was_retired_after_the_backup() {
    let (cluster, mut ledger) = move_log_to_added_acceptors().await;
    ledger.stop(&cluster).await;
    let acceptors = cluster.list_node_ids("acceptor");
    for id in &acceptors[..3] {
        remove_node(&cluster, id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, &acceptors[3..].join(",")).await;
    ledger.assert_complete(&cluster).await;
    // The restored catalog has the retired acceptors again.
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, &acceptors[3..].join(",")).await;
    ledger.assert_complete(&cluster).await;
}

/// All three former members have the same seal, as if the two absent acceptors were spares.
#[tokio::test]
async fn restore_does_not_count_members_that_were_replaced_while_they_were_down() {
    let cluster = start_cluster(&["--acceptors", "5"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let status = cluster.get_database("ledger").await;
    let former_ids: Vec<String> = serde_json::from_value(status["acceptors"].clone()).unwrap();
    let mut spare_ids = cluster.list_node_ids("acceptor");
    spare_ids.retain(|id| !former_ids.contains(id));
    create_backup(&cluster).await;
    for id in &former_ids[..2] {
        cluster.kill_node(id).await;
        expect_success(&cluster, &["node", "drain", id, "--wait"]).await;
    }
    cluster.kill_node(&former_ids[2]).await;
    ledger.assert_complete(&cluster).await;
    cluster.kill_node("compute-small-1").await;
    for id in &spare_ids {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node("compute-small-1");
    former_ids.iter().for_each(|id| cluster.start_node(id));
    expect_restore_failure_with(&cluster, &former_ids.join(","), MINORITY_ERROR).await;
    spare_ids.iter().for_each(|id| cluster.start_node(id));
    restore_backup(&cluster, &cluster.list_node_ids("acceptor").join(",")).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_without_two_acceptors_of_one_zone_needs_consent() {
    let cluster = start_cluster(&["--zones", "3", "--acceptors", "4"]).await;
    let lost_ids = ["acceptor-1", "acceptor-4"];
    let zones = lost_ids.map(|id| get_flag(&cluster, id, "--failure-domain"));
    assert_eq!(zones[0], zones[1]);
    expect_success(&cluster, &["node", "drain", "acceptor-4", "--wait"]).await;
    remove_node(&cluster, "acceptor-4").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    // It is not up until the store has recorded its return.
    cluster.start_node("acceptor-4");
    cluster.wait_for_node_state("acceptor-4", "up").await;
    for id in lost_ids {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    expect_restore_failure_with(&cluster, "acceptor-2,acceptor-3", MINORITY_ERROR).await;
    restore_with_trusted_disks(&cluster, "acceptor-2,acceptor-3").await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_counts_removed_acceptors_that_have_returned() {
    let cluster = start_cluster(&["--acceptors", "5"]).await;
    Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let returned_ids = ["acceptor-4", "acceptor-5"];
    for id in returned_ids {
        expect_success(&cluster, &["node", "drain", id, "--wait"]).await;
        remove_node(&cluster, id).await;
    }
    for id in returned_ids {
        cluster.start_node(id);
        cluster.wait_for_node_state(id, "up").await;
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    expect_restore_failure(&cluster, "absent or empty are [acceptor-4, acceptor-5]").await;
}
