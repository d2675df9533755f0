//! `tenure catalog backup` never replaces a good backup with a useless one, and finds the leader.

use std::fs;

use crate::disasters::*;
use crate::operator::*;
use crate::start_cluster;

#[tokio::test]
async fn backup_of_controllers_that_started_over_does_not_replace_the_previous_one() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    create_backup(&cluster).await;
    let path = get_backup_path(&cluster);
    let (command, expected) = (["catalog", "backup", &path], fs::read(&path).unwrap());
    wipe_nodes(&cluster, "controller").await;
    expect_failure(&cluster, &command, "nothing to back up").await;

    let mount_point = cluster.get_data_path().join("mount-point");
    restart_on_store(&cluster, "page-server-1", &mount_point).await;
    cluster.wait_for_node_state("page-server-1", "up").await;
    expect_failure(&cluster, &command, "is a backup of cluster").await;
    assert_eq!(fs::read(&path).unwrap(), expected);
}

#[tokio::test]
async fn backup_reaches_the_leader_past_a_paused_follower() {
    let cluster = start_cluster(&[]).await;
    let indexes = list_controllers_by_role(&cluster).await;
    let urls = Vec::from_iter(
        indexes
            .iter()
            .map(|it| cluster.manifest.admin_urls[*it].as_str()),
    )
    .join(",");
    cluster.pause_node(&cluster.list_node_ids("controller")[indexes[1]]);
    let token_path = get_flag(&cluster, "controller-1", "--admin-token-file");
    let path = cluster.get_data_path().join("new/directory/catalog.backup");
    let mut command = vec!["catalog", "backup", path.to_str().unwrap()];
    command.extend(["--admin-url", &urls, "--admin-token-file", &token_path]);
    expect_success(&cluster, &command).await;
    assert!(path.exists());
}
