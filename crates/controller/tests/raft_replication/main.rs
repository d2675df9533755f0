//! Replicas under crashes and disk loss. Each test ends by checking every acknowledged command.

mod cluster;
mod identity;
mod storage;

use std::fs;
use std::time::Duration;

use cluster::{Cluster, Text, copy_directory, wait_until};
use tenure_controller::raft::ReplicaError;
use tokio::time::timeout;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_commits_and_restarts() {
    let mut cluster = Cluster::start(1).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.assert_convergence().await;
    cluster.get_replica(0).confirm_leadership().await.unwrap();
    assert!(
        cluster
            .get_replica(0)
            .get_quorum_confirmation_time()
            .is_some()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_names_the_leader_and_replaces_it() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = cluster.wait_for_leader().await;
    let expected = ReplicaError::NotLeader {
        leader_address: Some(cluster.addresses[leader].clone()),
    };
    assert_eq!(
        cluster
            .get_replica(follower)
            .propose(Text("refused".into()))
            .await,
        Err(expected.clone())
    );
    assert_eq!(
        cluster.get_replica(follower).confirm_leadership().await,
        Err(expected)
    );
    let oversized = cluster
        .get_replica(leader)
        .propose(Text("x".repeat(9 << 20)))
        .await;
    assert!(matches!(
        oversized,
        Err(ReplicaError::CommandTooLarge { .. })
    ));

    cluster.stop_replica(leader).await;
    cluster.assert_convergence().await;
    cluster.start_replica(leader).await;
    cluster.assert_convergence().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_without_a_majority_confirms_nothing() {
    let mut cluster = Cluster::start(3).await;
    let [leader, first, second] = cluster.wait_for_leader().await;
    let replica = cluster.get_replica(leader).clone();
    replica.confirm_leadership().await.unwrap();
    cluster.stop_replica(first).await;
    cluster.stop_replica(second).await;
    let stop_time = std::time::Instant::now();
    let (read, write) = tokio::join!(
        replica.confirm_leadership(),
        replica.propose(Text("x".into()))
    );
    assert_eq!(read, Err(ReplicaError::Unavailable));
    assert!(write.is_err());
    assert!(replica.get_quorum_confirmation_time().unwrap() < stop_time);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_member_rejoins_on_an_empty_disk() {
    let mut cluster = Cluster::start(3).await;
    for index in cluster.wait_for_leader().await {
        cluster.stop_replica(index).await;
        fs::remove_dir_all(cluster.get_raft_directory(index)).unwrap();
        cluster.start_replica(index).await;
        cluster.assert_convergence().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_and_follower_rejoin_on_an_outdated_disk() {
    let mut cluster = Cluster::start(3).await;
    let backup = tempfile::tempdir().unwrap();
    for role in [0, 1] {
        let index = cluster.wait_for_leader().await[role];
        copy_directory(&cluster.get_raft_directory(index), backup.path());
        cluster.commit_commands(100).await;
        cluster.assert_convergence().await;
        cluster.stop_replica(index).await;
        copy_directory(backup.path(), &cluster.get_raft_directory(index));
        cluster.start_replica(index).await;
        cluster.assert_convergence().await;
    }
}

/// After a total power loss the logs end at n + 1, n and n. The two shorter ones are below their
/// floor, and must still vote for the longest.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_members_restart_with_uneven_logs() {
    let mut cluster = Cluster::start(3).await;
    let [leader, first, second] = cluster.wait_for_leader().await;
    cluster.stop_replica(first).await;
    cluster.stop_replica(second).await;
    let proposal = cluster
        .get_replica(leader)
        .propose(Text("unreplicated".into()));
    assert!(timeout(Duration::from_millis(300), proposal).await.is_err());
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.assert_convergence().await;
}

/// Commands are on the leader and one follower. That follower loses its disk and the leader stops.
/// Plain Raft would now elect the lagging member and lose the commands.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn erased_member_does_not_elect_a_lagging_member() {
    let mut cluster = Cluster::start(3).await;
    let [leader, erased, lagging] = cluster.wait_for_leader().await;
    cluster.set_reachable(lagging, false);
    cluster.commit_commands(10).await;
    cluster.stop_replica(erased).await;
    cluster.stop_replica(leader).await;
    fs::remove_dir_all(cluster.get_raft_directory(erased)).unwrap();
    cluster.set_reachable(lagging, true);

    // The old leader answers probes, but cannot start Raft while `erased` is unreachable.
    cluster.start_replica(leader).await;
    cluster
        .open_replica(cluster.create_config(erased))
        .await
        .unwrap();
    let leadership = cluster.get_replica(erased).watch_leadership();
    wait_until("the adopted vote", || {
        leadership.borrow().leader_address.clone()
    })
    .await;
    cluster.stop_replica(leader).await;
    cluster.set_reachable(erased, true);
    cluster.assert_no_election().await;

    cluster.start_replica(leader).await;
    cluster.assert_convergence().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_with_a_member_down_waits_until_the_disk_is_trusted() {
    let mut cluster = Cluster::start(3).await;
    let [leader, restarted, _] = cluster.wait_for_leader().await;
    cluster.stop_replica(restarted).await;
    cluster.stop_replica(leader).await;
    cluster.start_replica(restarted).await;
    cluster.assert_no_election().await;

    let replica = cluster.get_replica(restarted);
    assert_eq!(
        replica.list_unreachable_peers(),
        [cluster.addresses[leader].clone()]
    );
    replica.trust_disk();
    cluster.assert_convergence().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_waits_for_every_member() {
    let mut cluster = Cluster::bind(3).await;
    cluster.start_replica(0).await;
    cluster.start_replica(1).await;
    cluster.assert_no_election().await;
    cluster.start_replica(2).await;
    cluster.assert_convergence().await;
}
