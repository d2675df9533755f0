//! The procedures of `docs/operations.md`, on clusters of real processes.

#[path = "../support/mod.rs"]
mod support;

mod abandoned_rehearsals;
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
#[cfg(target_os = "linux")]
mod full_disks;
mod idle_connections;
mod interrupted_transfers;
mod late_calls;
mod ledger;
mod node_identity;
mod nodes;
mod operator;
mod outdated_stores;
mod rehearsal;
mod released_stores;
mod released_upgrade;
mod replaced_acceptors;
mod skipped_branches;
mod store_copies;
mod store_ownership;
mod suspension;
mod trusted_disks;
mod upgrades;

use support::TestCluster;

/// Starts a cluster with one compute node, whose nodes stay down once they exit.
async fn start_cluster(arguments: &[&str]) -> TestCluster {
    TestCluster::start(&[&["--no-restart", "--compute", "small=1"], arguments].concat()).await
}
