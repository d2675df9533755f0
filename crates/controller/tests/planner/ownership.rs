//! Which object stores a catalog accepts.

use tenure_controller::catalog::{CatalogError, Command};
use tenure_controller::planner::{
    StoreMismatch, StoreProblem, check_backup_store, check_commit_times, check_record_times,
    check_store,
};
use tenure_protocol::messages::page_server::{
    StoreSample, StoreStatus, StoredDatabase, StoredIndex,
};
use tenure_protocol::{CatalogId, DatabaseId, Epoch, Lsn, Revision, StoreOwner};

use crate::script::{Script, build_create_command};

/// Takes each database's id, and the generation and end of its index.
fn build_unowned_store(indexes: &[(DatabaseId, Revision, u64)]) -> StoreStatus {
    let build_database = |&(id, generation, lsn)| {
        let index = StoredIndex {
            version: (generation, 1),
            end_lsn: Lsn(lsn),
            ..StoredIndex::default()
        };
        (id, StoredDatabase::Indexed(index))
    };
    StoreStatus::Unowned(StoreSample {
        ids: indexes.iter().map(|(id, ..)| *id).collect(),
        databases: indexes.iter().map(build_database).collect(),
        ..StoreSample::default()
    })
}

/// Returns whether the catalog accepts the store when it is live, and when it is a backup.
fn check_acceptance(script: &Script, status: &StoreStatus) -> (bool, bool) {
    let (catalog, id) = (&script.catalog, script.catalog.get_id().unwrap());
    (
        check_store(catalog, id, status, &[].into()).is_ok(),
        check_backup_store(catalog, id, status).is_ok(),
    )
}

#[test]
fn store_without_an_owner_is_adopted_only_if_it_agrees_with_the_catalog() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    let (id, later) = (script.id, Revision(1000));
    let generation = script.get_entry().uploader.as_ref().unwrap().generation;
    let cases: [(&[_], _); 8] = [
        (&[(id, generation, 7)], (true, true)),
        (&[], (false, false)),
        (&[(id, generation, 8)], (false, false)),
        (&[(id, Revision(generation.0 - 1), 7)], (false, false)),
        (
            &[(DatabaseId(1), generation, 7), (id, generation, 7)],
            (false, false),
        ),
        (&[(id, later, 9)], (false, true)),
        (&[(id, later, 6)], (false, false)),
        (
            &[(id, generation, 7), (DatabaseId(999), later, 1)],
            (false, true),
        ),
    ];
    for (indexes, expected) in cases {
        let actual = check_acceptance(&script, &build_unowned_store(indexes));
        assert_eq!(actual, expected, "{indexes:?}");
    }
}

#[test]
fn empty_store_is_refused_if_a_log_was_trimmed_or_it_has_tombstones() {
    let script = Script::create_running();
    let (id, empty) = (script.catalog.get_id().unwrap(), build_unowned_store(&[]));
    assert_eq!(check_acceptance(&script, &empty), (true, true));
    assert!(matches!(
        check_store(&script.catalog, id, &empty, &[script.id].into()),
        Err(StoreMismatch::OtherStore {
            problem: StoreProblem::MissingDatabase(_),
            ..
        })
    ));
    let sample = StoreSample {
        has_tombstones: true,
        ..StoreSample::default()
    };
    assert_eq!(
        check_acceptance(&script, &StoreStatus::Unowned(sample)),
        (false, false)
    );
}

#[test]
fn bound_catalog_accepts_only_its_store_in_its_epoch() {
    let mut script = Script::create_stopped();
    let id = script.catalog.get_id().unwrap();
    let build_owner = |cluster_id, epoch, store_id| StoreOwner {
        catalog: CatalogId {
            cluster_id,
            epoch: Epoch(epoch),
        },
        store_id,
    };
    let [own, other] = [1, 2].map(|store_id| build_owner(id.cluster_id, 0, store_id));
    script.apply_command(Command::BindObjectStore(own)).unwrap();
    let result = script.apply_command(Command::BindObjectStore(other));
    assert_eq!(result, Err(CatalogError::OtherObjectStore));
    script.change_leader();
    for (owner, expected) in [
        (own, (true, true)),
        (other, (false, false)),
        (build_owner(id.cluster_id + 1, 0, 1), (false, false)),
        (build_owner(id.cluster_id, 1, 1), (false, true)),
    ] {
        assert_eq!(
            check_acceptance(&script, &StoreStatus::Owned(owner)),
            expected,
            "{owner}"
        );
    }
    assert_eq!(
        check_acceptance(&script, &build_unowned_store(&[])),
        (false, false)
    );
    let restored_id = CatalogId {
        epoch: Epoch(1),
        ..id
    };
    assert!(matches!(
        check_store(
            &script.catalog,
            restored_id,
            &StoreStatus::Owned(own),
            &[].into()
        ),
        Err(StoreMismatch::OtherStore {
            problem: StoreProblem::EarlierEpoch,
            ..
        })
    ));
}

#[test]
fn store_of_an_identical_cluster_is_refused_for_the_time_of_its_commits() {
    assert_commit_times_are_checked(false, &[(9, false), (10, true), (20, true), (21, false)]);
}

#[test]
fn store_with_commits_after_the_oldest_retained_command_is_refused() {
    assert_commit_times_are_checked(true, &[(10, true), (20, true), (21, false)]);
}

#[test]
fn store_of_an_awake_database_must_agree_with_the_times_of_its_log() {
    let script = Script::create_running();
    let (catalog, id) = (&script.catalog, script.id);
    let index = StoredIndex {
        end_lsn: Lsn(7),
        end_timestamp_us: Some(2_000_000),
        ..StoredIndex::default()
    };
    let status = StoreStatus::Unowned(StoreSample {
        databases: vec![(id, StoredDatabase::Indexed(index))],
        ..StoreSample::default()
    });
    for (lsn, time_us, expected) in [
        (7, 2_000_000, true),
        (7, 2_000_001, false),
        (8, 3_000_000, true),
        (8, 1_950_000, true),
        (8, 1_000_000, false),
    ] {
        let times = [(id, (Lsn(lsn), time_us))].into();
        let result = check_record_times(catalog, catalog.get_id().unwrap(), &status, &times);
        assert_eq!(result.is_ok(), expected, "LSN {lsn} at {time_us}");
    }
}

/// `cases` has the second of the last commit, and whether the store is accepted. A purged log keeps
/// only its last command.
fn assert_commit_times_are_checked(is_log_purged: bool, cases: &[(u64, bool)]) {
    const SECOND_US: u64 = 1_000_000;
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    let (catalog, id) = (&script.catalog, script.id);
    let find_command = |revision: Revision| match revision.0 == id.0 {
        true => Some((build_create_command("main"), 10 * SECOND_US)),
        false => Some((Command::SetHealth(Vec::new()), 20 * SECOND_US)),
    };
    for &(commit_seconds, expected) in cases {
        let index = StoredIndex {
            end_timestamp_us: Some(commit_seconds * SECOND_US),
            ..StoredIndex::default()
        };
        let status = StoreStatus::Unowned(StoreSample {
            databases: vec![(id, StoredDatabase::Indexed(index))],
            ..StoreSample::default()
        });
        let catalog_id = catalog.get_id().unwrap();
        let result = check_commit_times(catalog, catalog_id, &status, |it| {
            find_command(it).filter(|_| !is_log_purged || it == catalog.get_revision())
        });
        assert_eq!(
            result.is_ok(),
            expected,
            "the commit at second {commit_seconds}"
        );
    }
}
