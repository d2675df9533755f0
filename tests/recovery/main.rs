//! The procedures of `docs/operations.md`, on clusters of real processes.

mod abandoned_restore_tests;
mod access_records;
mod added_nodes;
mod backups;
mod catalog_restore;
mod concurrent_restores;
mod controller_replacement;
mod deletions;
mod disasters;
mod empty_acceptors;
mod epochs;
mod failed_restores;
mod fence_lists;
#[cfg(target_os = "linux")]
mod full_disks;
mod held_history;
mod idle_connections;
mod interrupted_imports;
mod interrupted_transfers;
mod large_restores;
mod late_calls;
mod ledger;
mod logins;
mod lost_zones;
mod missing_files;
mod node_identity;
mod nodes;
mod operator;
mod outdated_stores;
mod overlapping_restores;
mod released_stores;
mod released_upgrade;
mod replaced_acceptors;
#[cfg(target_os = "linux")]
mod restore_clocks;
mod restore_in_place;
mod restore_tests;
mod rolled_back_definitions;
mod skipped_branches;
mod stopped_upgrades;
mod store_copies;
mod store_ownership;
mod suspension;
mod trusted_disks;
mod upgrades;

use support::{TestCluster, wait_until};
use tenure_test_support as support;

/// Starts a cluster with one compute node, whose nodes stay down once they exit.
async fn start_cluster(arguments: &[&str]) -> TestCluster {
    let arguments = [&["--no-restart", "--compute", "small=1"], arguments].concat();
    let cluster = TestCluster::start(&arguments).await;
    wait_for_disk_records(&cluster).await;
    cluster
}

/// The leader records a new cluster's disks in the background, and a restore needs those records.
async fn wait_for_disk_records(cluster: &TestCluster) {
    let store_path = disasters::get_store_path(cluster);
    for id in cluster.list_node_ids("acceptor") {
        let directory = store_path.join("acceptors").join(id);
        let is_recorded =
            || directory.exists() && !disasters::list_stored_ids(&directory).is_empty();
        wait_until("the disk is recorded", async || {
            !store_path.is_dir() || is_recorded()
        })
        .await;
    }
}
