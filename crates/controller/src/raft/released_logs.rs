//! Replays the Raft logs of a released build, and expects the catalog that the same build backed up.
//!
//! A failure means that a released command has a new effect. After an upgrade, the catalog would
//! then depend on where each controller's snapshot ends. Use a new variant for the new effect.

use std::path::Path;
use std::{fs, process};

use base64::prelude::{BASE64_STANDARD, Engine};
use openraft::EntryPayload;
use tempfile::TempDir;
use tenure_protocol::Revision;

use super::file_format::MemberIdentity;
use super::log_file::Log;
use super::snapshot::SnapshotFile;
use super::{Payload, StateMachine};
use crate::catalog::Catalog;

const RELEASES: [&str; 5] = ["23ea805", "deaca46", "48f26e56", "fdb380dc", "92af5969"];
const IDENTITY: MemberIdentity = MemberIdentity { index: 0, count: 3 };

fn assert_replay_matches_backup(
    release: &str,
    raft_path: &str,
    backup_path: &str,
    has_snapshot: bool,
) {
    let fixture = format!("../../tests/storage/fixtures/{release}/killed-cluster.tar.xz");
    let directory = TempDir::new().unwrap();
    let mut tar = process::Command::new("tar");
    tar.args(["--extract", "--no-same-owner", "--file"])
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture))
        .args([raft_path, backup_path]);
    assert!(tar.current_dir(&directory).status().unwrap().success());

    let backup = fs::read(directory.path().join(backup_path)).unwrap();
    let backup: serde_json::Value = serde_json::from_slice(&backup).unwrap();
    let encoded = BASE64_STANDARD.decode(backup["catalog"].as_str().unwrap());
    let expected = Catalog::decode(&encoded.unwrap()).unwrap();

    let raft_path = directory.path().join(raft_path);
    let snapshot_file = SnapshotFile::open(raft_path.join("snapshot"), IDENTITY).unwrap();
    let snapshot = snapshot_file.get_current();
    assert_eq!(snapshot.is_some(), has_snapshot);
    let mut actual = snapshot.map_or_else(Catalog::default, |snapshot| {
        Catalog::decode(&snapshot.snapshot.into_bytes()).unwrap()
    });
    let log = Log::read_file(&raft_path.join("log"), IDENTITY).unwrap();
    let indexes = actual.get_revision().get_index() + 1..=expected.get_revision().get_index();
    assert!(!indexes.is_empty());
    for (index, entry) in log.entries.range(indexes) {
        if let EntryPayload::Normal(command) = &entry.payload {
            let command = Payload::decode(&command.0).unwrap();
            let _ = StateMachine::apply(&mut actual, Revision(*index), command);
        }
    }
    for (actual, expected) in actual.iter_entries().zip(expected.iter_entries()) {
        assert_eq!(actual, expected);
    }
    assert_eq!(actual, expected);
}

#[test]
fn the_log_after_a_released_snapshot_has_its_released_effect() {
    for release in RELEASES {
        assert_replay_matches_backup(
            release,
            "./nodes/controller-1/raft",
            "./catalog.backup",
            true,
        );
    }
}

#[test]
fn the_log_of_a_released_restore_has_its_released_effect() {
    for release in RELEASES {
        assert_replay_matches_backup(
            release,
            "./after-restore/raft",
            "./after-restore/catalog.backup",
            false,
        );
    }
}
