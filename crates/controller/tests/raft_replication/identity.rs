//! Logs that were initialized separately, and two processes of one member.

use std::time::Duration;

use tenure_controller::raft::ReplicaConfig;
use tokio::time::timeout;

use crate::cluster::{Cluster, Text, copy_directory, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn log_of_an_earlier_group_never_joins_and_is_replaced_after_a_restore() {
    let mut earlier = Cluster::start(3).await;
    earlier.commit_commands(50).await;
    earlier.assert_convergence().await;
    earlier.stop_all().await;

    let mut cluster = Cluster::start(3).await;
    cluster.stop_all().await;
    let directory = cluster.get_raft_directory(2);
    copy_directory(&earlier.get_raft_directory(2), &directory);
    cluster.start_all().await;
    let has_conflict = || cluster.get_replica(2).has_origin_conflict().then_some(());
    wait_until("the conflict of origins", has_conflict).await;
    cluster.commit_commands(5).await;
    assert!(cluster.get_replica(2).read(|list| list.0.is_empty()).1);
    assert!(!directory.with_extension("replaced-1").exists());

    assert!(cluster.get_replica(2).can_trust_disk());
    let replica = cluster.get_replica(2).clone();
    let trust_end = tokio::spawn(async move { replica.wait_until_disk_is_incomplete().await });
    let mut is_restored = false;
    while !is_restored {
        let leader = cluster.get_replica(cluster.wait_for_leader().await[0]);
        is_restored = leader.propose(Text("restore".into())).await.is_ok();
    }
    cluster.assert_convergence().await;
    assert!(directory.with_extension("replaced-1").join("log").exists());
    timeout(Duration::from_secs(30), trust_end)
        .await
        .unwrap()
        .unwrap();
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.assert_convergence().await;
}

/// The predecessor has the replacement's address, as when a host name moves to another machine.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_leader_commits_nothing_even_after_a_peer_restarts() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = cluster.wait_for_leader().await;
    let predecessor = cluster.detach_replica(leader);
    let config = cluster.create_config(leader);
    let data_dir = config.data_dir.with_extension("replacement");
    cluster
        .open_replica(ReplicaConfig { data_dir, ..config })
        .await
        .unwrap();
    cluster.set_reachable(leader, true);
    let rejoin = cluster.get_replica(leader).wait_until_rejoined();
    timeout(Duration::from_secs(30), rejoin).await.unwrap();
    for _ in 0..2 {
        let result = predecessor
            .propose(Text("from the predecessor".into()))
            .await;
        assert!(result.is_err(), "{result:?}");
        cluster.stop_replica(follower).await;
        cluster.start_replica(follower).await;
        cluster.assert_convergence().await;
    }
    predecessor.shut_down().await;
}
