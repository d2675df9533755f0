//! `trust-disk` is refused for a journal that has lost synced entries.

mod support;

use std::fs;
use std::path::Path;

use support::{TestCluster, Writer, build_record, list_segments, wait_until};
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::probe::TrustDiskResponse;

const DATABASE: DatabaseId = DatabaseId(1);
/// Each record of this size starts a new 16 KiB segment.
const RECORD_SIZE: usize = 10_000;

fn invert_byte(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[RECORD_SIZE / 2] ^= 0xff;
    fs::write(path, bytes).unwrap();
}

/// Commits three records. `damage` gets the segment that has record `lsn`, and the contents of
/// `synced.end` before the third.
async fn trust_after_damage(lsn: u64, damage: impl FnOnce(&Path, &[u8])) -> TrustDiskResponse {
    let mut cluster = TestCluster::start(1, 16).await;
    let mut previous_synced_end = Vec::new();
    for record_count in [2, 1] {
        let mut writer = Writer::win_election(&cluster, DATABASE, &[0]).await;
        previous_synced_end = fs::read(cluster.get_data_path(0).join("synced.end")).unwrap();
        writer.commit_records(record_count, RECORD_SIZE).await;
    }
    assert!(cluster.crash_acceptor(0).await.is_none());
    let prefix = build_record(DATABASE, lsn, 100);
    let path = (list_segments(&cluster.get_data_path(0)).into_iter())
        .find(|path| (fs::read(path).unwrap().windows(prefix.len())).any(|it| it == prefix));
    damage(&path.unwrap(), &previous_synced_end);
    cluster.start_acceptor(0).await;
    wait_until("the acceptor reports its wait", async || {
        !cluster.send_probe(0).await.unwrap().notices.is_empty()
    })
    .await;
    cluster.trust_disk(0).await
}

#[tokio::test]
async fn intact_journal_is_trusted() {
    let response = trust_after_damage(3, |_, _| {}).await;
    assert_eq!(response, TrustDiskResponse::Trusted);
}

#[tokio::test]
async fn journal_with_a_corrupt_last_entry_is_not_trusted() {
    let response = trust_after_damage(3, |path, _| invert_byte(path)).await;
    assert_eq!(response, TrustDiskResponse::NotWaiting);
}

#[tokio::test]
async fn journal_without_its_first_segment_is_not_trusted() {
    let response = trust_after_damage(1, |path, _| fs::remove_file(path).unwrap()).await;
    assert_eq!(response, TrustDiskResponse::NotWaiting);
}

/// A power loss can leave `synced.end` as it was before the last commit.
#[tokio::test]
async fn corrupt_last_entry_is_not_trusted_after_a_power_loss() {
    let lose_power_and_invert_byte = |path: &Path, previous_synced_end: &[u8]| {
        fs::write(path.with_file_name("synced.end"), previous_synced_end).unwrap();
        invert_byte(path);
    };
    assert_ne!(
        trust_after_damage(3, lose_power_and_invert_byte).await,
        TrustDiskResponse::Trusted,
        "trust-disk accepted a journal that lacks an acknowledged record"
    );
}

#[tokio::test]
async fn corrupt_last_header_is_not_trusted_after_a_power_loss() {
    let lose_power_and_damage_header = |path: &Path, previous_synced_end: &[u8]| {
        fs::write(path.with_file_name("synced.end"), previous_synced_end).unwrap();
        let mut bytes = fs::read(path).unwrap();
        bytes[..512].fill(0);
        fs::write(path, bytes).unwrap();
    };
    let response = trust_after_damage(3, lose_power_and_damage_header).await;
    assert_eq!(response, TrustDiskResponse::NotWaiting);
}
