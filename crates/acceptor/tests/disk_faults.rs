//! An acceptor whose disk stalls, fails or fills up.

#![cfg(target_os = "linux")]

mod support;

use std::path::PathBuf;
use std::time::Duration;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use support::{TestCluster, Writer, build_record};
use tenure_acceptor::{Error, JournalError};
use tenure_protocol::{DatabaseId, Lsn};

const DATABASE: DatabaseId = DatabaseId(1);
/// Each record of this size starts a new 16 KiB segment.
const RECORD_SIZE: usize = 10_000;

/// The acceptor creates this file as a spare when it starts its second segment.
fn get_fourth_segment_path(cluster: &TestCluster) -> PathBuf {
    cluster.get_data_path(0).join("0000000000000004.segment")
}

#[tokio::test]
async fn nothing_is_acknowledged_before_its_sync_and_a_failed_sync_stops_the_node() {
    let mut cluster = TestCluster::start(1, 16).await;
    let mut quiet_writer = Writer::win_election(&cluster, DatabaseId(2), &[0]).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    // Opening a FIFO blocks until it has a reader, and syncing one fails.
    let path = get_fourth_segment_path(&cluster);
    mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
    writer.commit_records(3, RECORD_SIZE).await;
    let lsn = writer
        .proposer
        .append_record(build_record(DATABASE, 4, RECORD_SIZE));
    let commit = writer.run_until(|writer| writer.proposer.get_commit_lsn() == lsn);
    let result = tokio::time::timeout(Duration::from_millis(300), commit).await;

    // Each log still confirms its term, with or without unsynced entries.
    for writer in [&mut quiet_writer, &mut writer] {
        let round = writer.proposer.request_round();
        writer
            .run_until(|writer| writer.proposer.get_confirmed_round() >= round)
            .await;
    }

    std::fs::read(&path).unwrap();
    assert!(
        result.is_err(),
        "the record was acknowledged while the disk was stalled"
    );
    writer.run_until(Writer::is_disconnected).await;
    assert_eq!(writer.proposer.get_commit_lsn(), Lsn(3));
    let error = cluster.crash_acceptor(0).await;
    assert!(
        matches!(error, Some(Error::Journal(JournalError::Io { .. }))),
        "{error:?}"
    );
}

#[tokio::test]
async fn appends_resume_once_a_full_disk_has_space() {
    let cluster = TestCluster::start(1, 16).await;
    let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
    // The acceptor removes the link as a partly written spare, which frees the disk.
    std::os::unix::fs::symlink("/dev/full", get_fourth_segment_path(&cluster)).unwrap();
    let expected: Vec<_> = (1..=8)
        .map(|lsn| build_record(DATABASE, lsn, RECORD_SIZE))
        .collect();
    for record in &expected {
        let lsn = writer.proposer.append_record(record.clone());
        while writer.proposer.get_commit_lsn() < lsn {
            if writer.is_disconnected() {
                writer.connect_to_acceptor(&cluster, 0).await;
            }
            let is_done = |writer: &Writer| {
                writer.proposer.get_commit_lsn() == lsn || writer.is_disconnected()
            };
            writer.run_until(is_done).await;
        }
    }
    writer.wait_for_acceptor(&cluster, 0).await;
    assert!(
        cluster
            .open_feed(0)
            .await
            .read_records(DATABASE, 0, 8)
            .await
            == expected
    );
}
