//! Acceptors that restart on a current, outdated, empty or corrupt directory.

mod support;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use support::{TestCluster, Writer, list_segments, wait_until};
use tenure_acceptor::{Error, JournalError};
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest};
use tenure_protocol::messages::probe::TrustDiskResponse;
use tenure_protocol::{DatabaseId, Epoch, Lsn, Seal, Term};

const DATABASE: DatabaseId = DatabaseId(1);
const ALL: &[usize] = &[0, 1, 2];

fn copy_directory(source: &Path, target: &Path) {
    let _ = fs::remove_dir_all(target);
    fs::create_dir(target).unwrap();
    for path in list_segments(source) {
        fs::copy(&path, target.join(path.file_name().unwrap())).unwrap();
    }
}

fn corrupt_segment(directory: &Path, segment_index: usize, offset: u64) {
    let file = fs::File::options()
        .write(true)
        .open(&list_segments(directory)[segment_index]);
    file.unwrap().write_all_at(b"corrupt", offset).unwrap();
}

/// Restarts acceptor 0 after `damage`, which gets its directory and an older copy. It must keep a
/// prefix of the log, count only after a writer has caught it up, and then serve every record.
async fn check_restart(damage: impl FnOnce(&Path, &Path)) -> Lsn {
    let mut cluster = TestCluster::start(3, 16).await;
    let path = cluster.get_data_path(0);
    let old_copy = path.with_extension("old");
    let mut writer = Writer::win_election(&cluster, DATABASE, ALL).await;
    let mut expected = Vec::new();
    for is_last in [false, true] {
        expected.extend(writer.commit_records(100, 600).await);
        writer.wait_for_acceptor(&cluster, 0).await;
        assert!(cluster.crash_acceptor(0).await.is_none());
        if !is_last {
            copy_directory(&path, &old_copy);
            cluster.start_acceptor(0).await;
            writer.connect_to_acceptor(&cluster, 0).await;
        }
    }
    damage(&path, &old_copy);
    expected.extend(writer.commit_records(20, 600).await);

    cluster.start_acceptor(0).await;
    let has_term = async || {
        let status = cluster.get_status(0, DATABASE).await;
        status.is_some_and(|status| status.promised_term == Term(1))
    };
    wait_until("the acceptor has the catalog's term", has_term).await;
    let status = cluster.get_status(0, DATABASE).await.unwrap();
    assert!(status.is_recovering);
    assert_eq!(cluster.probe_acceptor(0).await, Some(true));
    let prefix = &expected[..status.commit_lsn.0 as usize];
    assert!(
        cluster
            .open_feed(0)
            .await
            .read_records(DATABASE, 0, prefix.len())
            .await
            == prefix
    );

    writer.connect_to_acceptor(&cluster, 0).await;
    writer.wait_for_acceptor(&cluster, 0).await;
    cluster.wait_until_up(0).await;
    assert!(cluster.crash_acceptor(1).await.is_none());
    expected.extend(writer.commit_records(1, 600).await);

    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    assert_eq!(
        cluster.get_status(0, DATABASE).await.unwrap().flush_lsn,
        Lsn(221)
    );
    assert!(
        cluster
            .open_feed(0)
            .await
            .read_records(DATABASE, 0, 220)
            .await
            == expected[..220]
    );
    status.flush_lsn
}

#[tokio::test]
async fn current_directory_keeps_every_record() {
    assert_eq!(check_restart(|_, _| {}).await, Lsn(200));
}

#[tokio::test]
async fn outdated_directory_catches_up() {
    assert_eq!(
        check_restart(|path, old_copy| copy_directory(old_copy, path)).await,
        Lsn(100)
    );
}

#[tokio::test]
async fn empty_directory_catches_up() {
    assert_eq!(
        check_restart(|path, _| fs::remove_dir_all(path).unwrap()).await,
        Lsn(0)
    );
}

#[tokio::test]
async fn corrupt_entry_leaves_the_prefix_before_it() {
    let flush_lsn = check_restart(|path, _| corrupt_segment(path, 2, 5000)).await;
    assert!(Lsn(0) < flush_lsn && flush_lsn < Lsn(100));
}

#[tokio::test]
async fn corrupt_first_header_leaves_nothing() {
    assert_eq!(
        check_restart(|path, _| corrupt_segment(path, 0, 20)).await,
        Lsn(0)
    );
}

#[tokio::test]
async fn missing_segment_leaves_the_prefix_before_it() {
    let flush_lsn =
        check_restart(|path, _| fs::remove_file(&list_segments(path)[1]).unwrap()).await;
    assert!(Lsn(0) < flush_lsn && flush_lsn < Lsn(100));
}

#[tokio::test]
async fn missing_first_segment_leaves_no_gap() {
    let flush_lsn =
        check_restart(|path, _| fs::remove_file(&list_segments(path)[0]).unwrap()).await;
    assert_eq!(flush_lsn, Lsn(0));
}

#[tokio::test]
async fn corruption_found_by_a_read_stops_the_node() {
    let mut cluster = TestCluster::start(1, 16).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    let expected = writer.commit_records(200, 600).await;
    corrupt_segment(&cluster.get_data_path(0), 1, 5000);
    let mut feed = cluster.open_feed(0).await;
    feed.send(
        DATABASE,
        FeedRequest::Subscribe {
            epoch: Epoch::ZERO,
            after_lsn: Lsn(0),
        },
    );
    let mut received = Vec::new();
    while let Ok((_, FeedMessage::Records { records, .. })) = feed.receiver.receive().await {
        received.extend(records);
        assert!(received.len() < 100 && expected.starts_with(&received));
    }
    wait_until("the acceptor stops by itself", async || {
        cluster.probe_acceptor(0).await.is_none()
    })
    .await;
    let error = cluster.crash_acceptor(0).await;
    assert!(matches!(
        error,
        Some(Error::Journal(JournalError::Corrupt(_)))
    ));
}

#[tokio::test]
async fn restart_of_all_acceptors_needs_all_their_votes() {
    let mut cluster = TestCluster::start(3, 16).await;
    let expected = Writer::win_election(&cluster, DATABASE, &[0, 1])
        .await
        .commit_records(50, 600)
        .await;
    for &index in ALL {
        assert!(cluster.crash_acceptor(index).await.is_none());
    }
    fs::remove_dir_all(cluster.get_data_path(0)).unwrap();
    for &index in ALL {
        cluster.start_acceptor(index).await;
    }
    // Neither of these two has a record.
    let mut writer = Writer::start_election(&cluster, DATABASE, &[0, 2]).await;
    let election = writer.run_until(|writer| writer.proposer.is_elected());
    assert!(
        tokio::time::timeout(Duration::from_millis(300), election)
            .await
            .is_err()
    );

    writer.connect_to_acceptor(&cluster, 1).await;
    writer
        .run_until(|writer| writer.proposer.is_start_committed())
        .await;
    for &index in ALL {
        writer.wait_for_acceptor(&cluster, index).await;
        cluster.wait_until_up(index).await;
        assert_eq!(
            cluster
                .open_feed(index)
                .await
                .read_records(DATABASE, 0, 50)
                .await,
            expected
        );
    }
}

#[tokio::test]
async fn trusted_disks_elect_without_the_third_acceptor() {
    let mut cluster = TestCluster::start(3, 16).await;
    Writer::win_election(&cluster, DATABASE, &[0, 1])
        .await
        .commit_records(5, 600)
        .await;
    for &index in ALL {
        assert!(cluster.crash_acceptor(index).await.is_none());
    }
    for index in [0, 2] {
        cluster.start_acceptor(index).await;
        wait_until("the acceptor waits for trust", async || {
            cluster.trust_disk(index).await == TrustDiskResponse::Trusted
        })
        .await;
        cluster.wait_until_up(index).await;
    }
    let writer = Writer::win_election(&cluster, DATABASE, &[0, 2]).await;
    assert_eq!(writer.proposer.get_commit_lsn(), Lsn(5));
}

#[tokio::test]
async fn unlisted_log_is_dropped_only_if_the_directory_belongs_to_the_catalog() {
    let mut cluster = TestCluster::start(1, 16).await;
    let listed = DatabaseId(DATABASE.0 + 1);
    for database in [DATABASE, listed] {
        let mut writer = Writer::win_election(&cluster, database, &[0]).await;
        writer.commit_records(5, 100).await;
    }
    cluster.controller.delete_log(DATABASE);
    // The first restart finds the file damaged, and writes it again.
    std::fs::write(cluster.get_data_path(0).join("cluster.id"), "1 0 damaged").unwrap();
    for expected_lsn in [Lsn(5), Lsn::ZERO] {
        assert!(cluster.crash_acceptor(0).await.is_none());
        cluster.start_acceptor(0).await;
        let mut writer = Writer::win_election(&cluster, listed, &[0]).await;
        writer.wait_for_acceptor(&cluster, 0).await;
        cluster.wait_until_up(0).await;
        assert_eq!(writer.proposer.get_commit_lsn(), Lsn(5));
        let status = cluster.get_status(0, DATABASE).await.unwrap();
        assert_eq!(status.flush_lsn, expected_lsn);
    }
}

#[tokio::test]
async fn sealed_logs_count_without_a_writer() {
    let mut cluster = TestCluster::start(1, 16).await;
    for id in 1..=2500 {
        let (term, lsn) = (Term(3), Lsn(id));
        cluster
            .controller
            .seal_log(DatabaseId(id), Seal { term, lsn });
    }
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    cluster.wait_until_up(0).await;
    for id in [1, 1000, 1001, 2500] {
        let status = cluster.get_status(0, DatabaseId(id)).await.unwrap();
        assert_eq!((status.flush_lsn, status.is_recovering), (Lsn(id), false));
    }
}

#[tokio::test]
async fn recovery_ends_when_the_awaited_logs_are_sealed_or_deleted() {
    let mut cluster = TestCluster::start(1, 16).await;
    let deleted = DatabaseId(2);
    cluster.issue_term(DATABASE);
    cluster.issue_term(deleted);
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.start_acceptor(0).await;
    wait_until("the log is listed", async || {
        cluster.get_status(0, deleted).await.is_some()
    })
    .await;
    assert_eq!(cluster.probe_acceptor(0).await, Some(true));
    let (term, lsn) = (Term(1), Lsn(9));
    cluster.controller.seal_log(DATABASE, Seal { term, lsn });
    cluster.controller.delete_log(deleted);
    cluster.wait_until_up(0).await;
    assert!(cluster.get_status(0, deleted).await.unwrap().is_recovering);
}
