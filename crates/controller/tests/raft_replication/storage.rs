//! Snapshots, and damaged or misplaced directories.

use std::fs;
use std::path::Path;

use tenure_controller::raft::restart::Vote;
use tenure_controller::raft::{OpenError, ReplicaConfig};

use crate::cluster::{Cluster, Text, wait_until};

fn flip_byte(path: &Path, offset: usize) {
    let mut contents = fs::read(path).unwrap();
    contents[offset] ^= 0xff;
    fs::write(path, contents).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn corrupt_log_is_quarantined_and_refilled() {
    let mut cluster = Cluster::start(3).await;
    let directory = cluster.get_raft_directory(0);
    cluster.stop_replica(0).await;
    flip_byte(&directory.join("log"), 60);
    cluster.start_replica(0).await;
    assert!(directory.with_extension("corrupt-1").join("log").exists());
    cluster.assert_convergence().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn torn_write_is_dropped_but_a_corrupt_only_copy_is_refused() {
    let mut cluster = Cluster::start(1).await;
    let path = cluster.get_raft_directory(0).join("log");
    cluster.stop_all().await;
    fs::write(
        &path,
        [fs::read(&path).unwrap(), vec![7; 20], vec![0; 100]].concat(),
    )
    .unwrap();
    cluster.start_all().await;
    cluster.assert_convergence().await;

    cluster.stop_all().await;
    flip_byte(&path, 60);
    let result = cluster.open_replica(cluster.create_config(0)).await;
    assert!(
        matches!(result, Err(OpenError::CorruptOnlyCopy { .. })),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_to_the_last_command_of_the_only_copy_is_no_torn_write() {
    let mut cluster = Cluster::start(1).await;
    cluster
        .get_replica(0)
        .propose(Text("last".into()))
        .await
        .unwrap();
    cluster.stop_all().await;
    let path = cluster.get_raft_directory(0).join("log");
    let offset = fs::read(&path)
        .unwrap()
        .windows(4)
        .rposition(|bytes| bytes == b"last");
    flip_byte(&path, offset.unwrap());
    let result = cluster.open_replica(cluster.create_config(0)).await;
    assert!(
        matches!(result, Err(OpenError::CorruptOnlyCopy { .. })),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_of_another_process_or_member_list_is_refused() {
    let mut cluster = Cluster::start(1).await;
    let result = cluster.open_replica(cluster.create_config(0)).await;
    assert!(
        matches!(result, Err(OpenError::Locked { .. })),
        "{result:?}"
    );

    cluster.stop_all().await;
    let members = vec![cluster.addresses[0].clone(); 3];
    let result = cluster
        .open_replica(ReplicaConfig {
            members,
            ..cluster.create_config(0)
        })
        .await;
    assert!(
        matches!(result, Err(OpenError::Incompatible { .. })),
        "{result:?}"
    );
}

/// Covers a snapshot built on an earlier one, a transfer in several chunks, and a start from one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshots_bound_the_log_and_restore_a_member() {
    let mut cluster = Cluster::start(3).await;
    for _ in 0..45 {
        cluster.commit_commands(1000).await;
    }
    cluster.assert_convergence().await;
    let get_size = |index, name| {
        fs::metadata(cluster.get_raft_directory(index).join(name)).map_or(0, |file| file.len())
    };
    for index in 0..3 {
        let is_compacted = || get_size(index, "log") * 2 < get_size(index, "snapshot");
        wait_until("a compacted log", || is_compacted().then_some(())).await;
    }

    cluster.stop_replica(1).await;
    flip_byte(&cluster.get_raft_directory(1).join("snapshot"), 1000);
    cluster.start_replica(1).await;
    assert!(
        cluster
            .get_raft_directory(1)
            .with_extension("corrupt-1")
            .exists()
    );
    cluster.assert_convergence().await;

    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.assert_convergence().await;
}

/// Appends a frame with one change, the first variant, which sets the vote.
fn append_vote(path: &Path, vote: Vote) {
    let payload = postcard::to_vec(&vec![(0_u8, vote)]).unwrap();
    let fields = [payload.len() as u32, crc32fast::hash(&payload)];
    let prefix = fields.map(u32::to_le_bytes).concat();
    let checksum = crc32fast::hash(&prefix).to_le_bytes().to_vec();
    let contents = [fs::read(path).unwrap(), prefix, checksum, payload];
    fs::write(path, contents.concat()).unwrap();
}

/// Member 0 won the first election and lost its disk before it replicated an entry.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_leader_initializes_again_after_it_lost_its_disk() {
    for vote in [Vote::new(7, 0), Vote::new_committed(7, 0)] {
        let mut cluster = Cluster::bind(3).await;
        for index in [1, 2] {
            cluster.start_replica(index).await;
            cluster.stop_replica(index).await;
            append_vote(&cluster.get_raft_directory(index).join("log"), vote);
        }
        cluster.start_all().await;
        cluster.assert_convergence().await;
        let leader = cluster.get_replica(cluster.wait_for_leader().await[0]);
        assert!(leader.watch_leadership().borrow().local_term > Some(7));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_with_a_missing_file_is_quarantined_and_refilled() {
    for name in ["origin", "log"] {
        let mut cluster = Cluster::start(3).await;
        cluster.assert_convergence().await;
        let directory = cluster.get_raft_directory(1);
        cluster.stop_replica(1).await;
        fs::remove_file(directory.join(name)).unwrap();
        cluster.start_replica(1).await;
        assert!(directory.with_extension("corrupt-1").exists(), "{name}");
        cluster.assert_convergence().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_copy_opens_without_its_origin_but_not_without_its_log() {
    for (name, expected) in [("origin", true), ("log", false)] {
        let mut cluster = Cluster::start(1).await;
        cluster.stop_all().await;
        fs::remove_file(cluster.get_raft_directory(0).join(name)).unwrap();
        let result = cluster.open_replica(cluster.create_config(0)).await;
        assert_eq!(result.is_ok(), expected, "{name}: {result:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_that_started_empty_is_marked_until_it_has_caught_up() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop_all().await;
    fs::remove_dir_all(cluster.get_raft_directory(0)).unwrap();
    cluster.start_replica(0).await;
    cluster.stop_replica(0).await;
    // Any log that a later start finds may be only the first part of the leader's.
    assert!(cluster.get_raft_directory(0).join("log.torn").exists());
    cluster.start_all().await;
    cluster.assert_convergence().await;
    cluster.get_replica(0).wait_until_rejoined().await;
    assert!(!cluster.get_replica(0).has_torn_tail());
}
