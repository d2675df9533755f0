//! What a restore concludes from an inventory, and the catalog that results.

use tenure_controller::catalog::{
    Catalog, CatalogError, Command, DatabaseCommand, RestoreStep, RestoredDatabase, RestoredLog,
};
use tenure_controller::planner::place_restored_databases;
use tenure_controller::recovery::{Damage, Inventory, Restoration, plan_restoration};
use tenure_protocol::messages::acceptor_control::{DiskStatus, FencedLog};
use tenure_protocol::messages::append::LogPosition;
use tenure_protocol::messages::page_server::{AcceptorRecord, StoredDatabase, StoredIndex};
use tenure_protocol::{DatabaseId, Epoch, Lsn, NodeId, Seal, Term, VersionRange};

use crate::script::{NODES, Script, build_create_command, build_registration, list_names};

/// An acceptor's log, as its term, trim LSN and flush LSN.
type Log = (u64, u64, u64);
const REMOVED: Log = (0, 0, 0);
const EPOCH: Epoch = Epoch(3);

/// The acceptors are `acceptor-1`, `acceptor-2` and so on.
fn build_inventory(backup: &Script, logs: &[Log], stored_lsn: Option<u64>) -> Inventory {
    let build_log = |(&(term, trim_lsn, lsn), number): (&Log, u32)| {
        let log = FencedLog {
            database: backup.id,
            promised_term: Term(9),
            position: LogPosition {
                term: Term(term),
                lsn: Lsn(lsn),
            },
            trim_lsn: Lsn(trim_lsn),
        };
        (format!("acceptor-{number}").as_str().into(), log)
    };
    Inventory {
        logs: [(backup.id, logs.iter().zip(1..).map(build_log).collect())].into(),
        stored_databases: stored_lsn
            .map(|lsn| (backup.id, build_stored(lsn)))
            .into_iter()
            .collect(),
        ..Inventory::default()
    }
}

fn plan_database(
    backup: &Script,
    logs: &[Log],
    stored_lsn: Option<u64>,
) -> Result<RestoredDatabase, Damage> {
    let inventory = build_inventory(backup, logs, stored_lsn);
    let mut restoration = plan_inventory(&backup.catalog, &inventory);
    (restoration.databases.pop()).ok_or_else(|| restoration.damaged_databases.remove(0).damage)
}

fn build_stored(lsn: u64) -> StoredDatabase {
    StoredDatabase::Indexed(StoredIndex {
        version: Default::default(),
        end_lsn: Lsn(lsn),
        ..StoredIndex::default()
    })
}

fn plan_inventory(backup: &Catalog, inventory: &Inventory) -> Restoration {
    let Command::CreateDatabase(template) = build_create_command("recovered") else {
        unreachable!("the command creates a database");
    };
    plan_restoration(backup, inventory, &template)
}

fn apply_command(catalog: &mut Catalog, command: Command) -> Result<(), CatalogError> {
    crate::script::apply_command(catalog, command).map(drop)
}

fn begin_restoration() -> Catalog {
    let mut catalog = Catalog::default();
    let nodes = NODES.map(|name| RestoreStep::AddNode {
        registration: build_registration(name, 0),
        is_draining: false,
    });
    for step in [RestoreStep::Begin {
        cluster_id: 7,
        store_id: Some(8),
    }]
    .into_iter()
    .chain(nodes)
    {
        apply_command(&mut catalog, Command::Restore(EPOCH, step)).unwrap();
    }
    catalog
}

#[test]
fn log_is_sealed_only_if_the_object_store_has_all_of_it() {
    use RestoredLog::{Open, Uploaded};
    let backup = Script::create_running();
    let cases: [(&[Log], _, _); 9] = [
        (
            &[(4, 9, 9), (4, 9, 9), (2, 0, 5)],
            Some(9),
            Some(Uploaded(Lsn(9))),
        ),
        (&[(4, 9, 9), (4, 9, 10)], Some(9), Some(Open)),
        (&[(1, 0, 3)], None, Some(Open)),
        // The longer log is from an older term, so its tail was never committed.
        (&[(2, 0, 20), (4, 9, 9)], Some(9), Some(Uploaded(Lsn(9)))),
        (&[], Some(9), Some(Uploaded(Lsn(9)))),
        // Neither a removed log nor missing objects show a deletion.
        (&[REMOVED; 3], None, Some(Uploaded(Lsn::ZERO))),
        (&[REMOVED, REMOVED, (4, 9, 12)], None, None),
        // The page servers use another object store, or an outdated copy.
        (&[(4, 9, 12); 3], None, None),
        (&[REMOVED, (4, 9, 12)], Some(5), None),
    ];
    for (logs, stored_lsn, expected) in cases {
        let result = plan_database(&backup, logs, stored_lsn);
        assert_eq!(
            result.ok().map(|database| database.log),
            expected,
            "{logs:?} {stored_lsn:?}"
        );
    }
    let unused = plan_database(&Script::create_stopped(), &[], None).unwrap();
    assert_eq!(unused.log, Uploaded(Lsn::ZERO));
}

/// Of five acceptors, those without an element of `logs` are absent, and `backup` may lack the last two.
/// The store has `newer_records`, and a record without a zone of each other acceptor that `backup` lacks.
fn lacks_majority(
    backup: &Script,
    logs: [Option<Log>; 5],
    newer_records: &[(&str, AcceptorRecord)],
) -> bool {
    let mut inventory = build_inventory(backup, &logs.map(|it| it.unwrap_or(REMOVED)), Some(9));
    for (number, log) in (1..).zip(logs) {
        let id = NodeId::from(format!("acceptor-{number}").as_str());
        if backup.catalog.get_nodes().get(&id).is_none() {
            (inventory.newer_acceptor_records).insert(id.clone(), Default::default());
        }
        let disk = DiskStatus {
            id: 1,
            ..DiskStatus::default()
        };
        inventory.disks.extend(log.map(|_| (id, disk)));
    }
    for (id, record) in newer_records {
        (inventory.newer_acceptor_records).insert((*id).into(), record.clone());
    }
    let database = &plan_inventory(&backup.catalog, &inventory).databases[0];
    let lost = inventory.list_lost_acceptors(&backup.catalog);
    inventory.lacks_majority(&backup.catalog, &lost, database)
}

/// The log is on any three of five acceptors. Each other one may have the copy of a former member.
#[test]
fn log_lacks_a_majority_whenever_two_members_may_be_absent() {
    const SEALED: Log = (4, 9, 9);
    const OPEN: Log = (4, 9, 12);
    for mut backup in [Script::create_running(), Script::create_stopped()] {
        for added_name in ["acceptor-3", "acceptor-4", "acceptor-5"] {
            backup.register_node(added_name);
            let masks = (0..32u32).flat_map(|absent| (0..32u32).map(move |it| (absent, it)));
            for (absent, members) in masks.filter(|(_, members)| members.count_ones() == 3) {
                let former_logs = [REMOVED, (1, 0, 5), SEALED, OPEN];
                for (member_log, former_log) in former_logs
                    .iter()
                    .flat_map(|it| [(SEALED, *it), (OPEN, *it)])
                {
                    let logs =
                        [0, 1, 2, 3, 4].map(|bit| match (absent >> bit & 1, members >> bit & 1) {
                            (1, _) => None,
                            (_, 1) => Some(member_log),
                            _ => Some(former_log),
                        });
                    let expected = absent.count_ones() > 1;
                    assert_eq!(lacks_majority(&backup, logs, &[]), expected, "{logs:?}");
                }
            }
        }
    }
}

/// After the backup, acceptor-4 joined, and acceptor-5 replaced it while it was down. A member that has
/// missed an election looks the same, if acceptor-5 was a spare.
#[test]
fn member_that_joined_and_left_after_the_backup_does_not_count() {
    let logs = [Some(REMOVED), None, Some((6, 9, 12)), Some((4, 0, 5)), None];
    assert!(lacks_majority(&Script::create_running(), logs, &[]));
}

/// The first log record of any database records a replacement, long before it has caught up.
#[test]
fn disk_that_has_not_caught_up_is_lost_unless_it_is_intact_and_recorded() {
    let backup = Script::create_running();
    let ids = ["acceptor-1", "acceptor-2", "acceptor-3"].map(NodeId::from);
    for (disk_ids, is_new, is_damaged, running_count, expected) in [
        (vec![2], true, false, 2, false),
        (vec![2], true, true, 3, true),
        (vec![1, 2], true, true, 3, true),
        // It had caught up, and has joined the empty catalog.
        (vec![1, 2], true, false, 3, false),
        (vec![2, 1], true, false, 3, true),
        (vec![1], true, false, 3, true),
        (vec![], true, false, 3, true),
        (vec![1, 2], false, false, 2, false),
        // Only its tail is torn.
        (vec![2], false, true, 3, false),
        (vec![2], false, true, 2, true),
    ] {
        let record = AcceptorRecord {
            disk_ids,
            ..AcceptorRecord::default()
        };
        let running_ids = ids[..running_count].iter().cloned();
        let mut inventory = Inventory {
            disks: running_ids.map(|id| (id, DiskStatus::default())).collect(),
            newer_acceptor_records: [(ids[0].clone(), record.clone())].into(),
            ..Inventory::default()
        };
        let disk = DiskStatus {
            id: 2,
            is_new,
            is_damaged,
        };
        inventory.disks.insert(ids[0].clone(), disk);
        let lost = inventory.list_lost_acceptors(&backup.catalog);
        assert_eq!(lost.contains(&&ids[0]), expected, "{record:?} {disk:?}");
    }
}

/// Zone `a` is lost, with acceptor-1 and acceptor-4.
#[test]
fn two_lost_acceptors_of_one_zone_may_be_a_majority() {
    let mut backup = Script::create_running();
    for (number, zone) in (1..).zip(["a", "b", "c", "a", "c"]) {
        let mut registration = build_registration(&format!("acceptor-{number}"), u64::MAX - 1);
        registration.failure_domain = Some(zone.to_owned());
        backup
            .apply_command(Command::Register(registration))
            .unwrap();
    }
    let log = Some((4, 9, 12));
    for (id, zone, is_removed, is_third_lost) in [
        ("acceptor-3", "c", false, false),
        ("acceptor-3", "c", true, true),
        ("acceptor-3", "a", false, true),
        ("acceptor-2", "a", false, false),
        ("acceptor-2", "b", true, false),
    ] {
        let record = AcceptorRecord {
            zone: Some(zone.to_owned()),
            is_removed,
            ..AcceptorRecord::default()
        };
        let logs = [None, log, log.filter(|_| !is_third_lost), None, log];
        let actual = lacks_majority(&backup, logs, &[(id, record)]);
        assert!(actual, "{id} {zone} {is_removed}");
    }
}

/// The lost acceptors 1 and 4 have no zone, or one has dropped its zone since the backup.
#[test]
fn acceptors_without_a_zone_are_not_in_one_zone() {
    for lost_zone in [None, Some("a")] {
        let mut backup = Script::create_running();
        for (number, zone) in (1..).zip([lost_zone, Some("b"), Some("c"), lost_zone, Some("c")]) {
            let mut registration = build_registration(&format!("acceptor-{number}"), u64::MAX - 1);
            registration.failure_domain = zone.map(str::to_owned);
            backup
                .apply_command(Command::Register(registration))
                .unwrap();
        }
        let (log, records) = (
            Some((4, 9, 12)),
            [("acceptor-1", AcceptorRecord::default())],
        );
        assert!(
            lacks_majority(&backup, [None, log, log, None, log], &records),
            "{lost_zone:?}"
        );
    }
}

/// After the backup, acceptor-4 joined zone `c`, took a log with acceptor-1, and changed to zone `a`. Its
/// record has only the last zone.
#[test]
fn added_acceptor_that_changes_its_zone_counts_toward_a_majority() {
    let mut backup = Script::create_running();
    for (number, zone) in (1..).zip(["a", "b", "c"]) {
        let mut registration = build_registration(&format!("acceptor-{number}"), u64::MAX - 1);
        registration.failure_domain = Some(zone.to_owned());
        backup
            .apply_command(Command::Register(registration))
            .unwrap();
    }
    let record = AcceptorRecord {
        zone: Some("a".to_owned()),
        ..AcceptorRecord::default()
    };
    let logs = [None, Some((4, 9, 9)), Some(REMOVED), None, Some(REMOVED)];
    let is_refused = lacks_majority(&backup, logs, &[("acceptor-4", record)]);
    assert!(is_refused, "the two members pass for a minority");
}

/// A record without a zone can also be one that the earlier release has written.
#[test]
fn acceptor_that_drops_its_zone_after_a_backup_of_version_5_counts_toward_a_majority() {
    let (mut backup, script) = (Catalog::default(), Script::create_running());
    for (number, zone) in (1..).zip(["a", "b", "c", "a", "c"]) {
        let mut registration = build_registration(&format!("acceptor-{number}"), number);
        registration.build.versions = VersionRange::new(5, 5);
        registration.failure_domain = Some(zone.to_owned());
        apply_command(&mut backup, Command::Register(registration)).unwrap();
    }
    let mut inventory = build_inventory(&script, &[REMOVED; 5], Some(9));
    let survivors = ["acceptor-2", "acceptor-3", "acceptor-5"];
    inventory.disks = survivors
        .map(|id| (id.into(), DiskStatus::default()))
        .into();
    (inventory.newer_acceptor_records).insert("acceptor-1".into(), AcceptorRecord::default());
    let database = &plan_inventory(&script.catalog, &inventory).databases[0];
    let lost = inventory.list_lost_acceptors(&backup);
    assert_eq!(lost.len(), 2);
    let is_refused = inventory.lacks_majority(&backup, &lost, database);
    assert!(is_refused, "the lost acceptors pass for one zone");
}

#[test]
fn replacement_that_an_earlier_release_has_started_is_lost_until_it_has_caught_up() {
    check_unmarked_replacement(VersionRange::new(5, 5));
    check_unmarked_replacement(VersionRange::new(6, 6));
}

/// `versions` decides the backup's cluster version.
fn check_unmarked_replacement(versions: VersionRange) {
    let mut backup = Catalog::default();
    let mut registration = build_registration("acceptor-1", 1);
    registration.build.versions = versions;
    apply_command(&mut backup, Command::Register(registration)).unwrap();
    let mut inventory = build_inventory(&Script::create_running(), &[(4, 0, 5)], None);
    let id = NodeId::from("acceptor-1");
    let record = AcceptorRecord {
        disk_ids: vec![1, 2],
        ..AcceptorRecord::default()
    };
    inventory.newer_acceptor_records.insert(id.clone(), record);
    for is_new in [false, true] {
        let disk = DiskStatus {
            id: 2,
            is_new,
            is_damaged: false,
        };
        inventory.disks.insert(id.clone(), disk);
        assert_eq!(
            inventory.list_lost_acceptors(&backup).contains(&&id),
            is_new
        );
    }
}

#[test]
fn acceptor_that_was_removed_after_the_backup_is_not_lost() {
    let (backup, log) = (Script::create_running(), Some((4, 9, 12)));
    let logs = [None, None, log, log, None];
    let record = AcceptorRecord {
        is_removed: true,
        ..AcceptorRecord::default()
    };
    let records = ["acceptor-1", "acceptor-5"].map(|id| (id, record.clone()));
    assert!(lacks_majority(&backup, logs, &records[..1]));
    assert!(lacks_majority(&backup, logs, &records[1..]));
    assert!(!lacks_majority(&backup, logs, &records));
}

#[test]
fn only_a_tombstone_or_the_backup_shows_a_deletion() {
    use RestoredLog::{Deleted, MarkedDeleted, Uploaded};
    let mut backup = Script::create_stopped();
    let (id, later_id) = (backup.id, DatabaseId(1000));
    let mut inventory = Inventory {
        stored_databases: [id, later_id].map(|id| (id, build_stored(9))).into(),
        ..Inventory::default()
    };
    let list_logs = |backup: &Script, inventory: &Inventory| {
        let restoration = plan_inventory(&backup.catalog, inventory);
        assert_eq!(restoration.damaged_databases, []);
        Vec::from_iter(
            restoration
                .databases
                .iter()
                .map(|database| (database.id, database.log)),
        )
    };
    let later = (later_id, Uploaded(Lsn(9)));
    assert_eq!(
        list_logs(&backup, &inventory),
        [(id, Uploaded(Lsn(9))), later]
    );
    inventory.tombstones = [id, later_id, DatabaseId(1001)].into();
    assert_eq!(
        list_logs(&backup, &inventory),
        [(id, MarkedDeleted), (later_id, MarkedDeleted)]
    );

    inventory.tombstones.clear();
    backup
        .edit_database(DatabaseCommand::MarkDeleted(None))
        .unwrap();
    assert_eq!(list_logs(&backup, &inventory), [(id, MarkedDeleted), later]);
    backup.acknowledge_all();
    backup.edit_database(DatabaseCommand::Delete).unwrap();
    assert_eq!(list_logs(&backup, &inventory), [later, (id, Deleted)]);
    // Objects that outlived their entry are neither restored nor deleted.
    backup.acknowledge_all();
    assert_eq!(list_logs(&backup, &inventory), [later]);
}

#[test]
fn restored_databases_get_new_terms_seals_and_writers() {
    let backup = Script::create_running();
    let sealed = plan_database(&backup, &[(4, 9, 9)], Some(9)).unwrap();
    let open = plan_database(&backup, &[REMOVED, (3, 0, 8), (4, 0, 7)], None).unwrap();
    let ids = [DatabaseId(1000), DatabaseId(1001)];
    let [first, second] = ids.map(|id| RestoredDatabase { id, ..open.clone() });
    let mut catalog = begin_restoration();
    let fenced_acceptors = Vec::from_iter(NODES[..3].iter().map(|name| (*name).into()));
    let (nodes, databases) = (catalog.get_nodes().clone(), vec![sealed, first, second]);
    let databases = place_restored_databases(nodes, &fenced_acceptors, databases).unwrap();
    let step = RestoreStep::AddDatabases(databases);
    apply_command(&mut catalog, Command::Restore(EPOCH, step)).unwrap();
    assert_eq!(catalog.iter_entries().count(), 0);
    let step = RestoreStep::Finish { fenced_acceptors };
    apply_command(&mut catalog, Command::Restore(EPOCH, step)).unwrap();

    let (term, lsn) = (EPOCH.get_first_term(), Lsn(9));
    assert_eq!(
        catalog.find_database("main").unwrap().get_seal(),
        Some(Seal { term, lsn })
    );
    assert_eq!(catalog.iter_by_name(None, |_| true).count(), 3);
    let writers = ids.map(|id| {
        let get_assignment =
            |catalog: &Catalog| catalog.get_database(id)?.get_assignment().cloned();
        let lost_writer = get_assignment(&catalog).unwrap().writer.location.id;
        apply_command(
            &mut catalog,
            Command::Database(id, DatabaseCommand::FailOver(lost_writer)),
        )
        .unwrap();
        let assignment = get_assignment(&catalog).unwrap();
        assert!(assignment.grant.term > term && assignment.grant.consumed_seal.is_none());
        assert_eq!(assignment.grant.issued_at.get_epoch(), EPOCH);
        let acceptors = list_names(&catalog.get_database(id).unwrap().acceptors);
        assert_eq!(acceptors, ["acceptor-3", "acceptor-2", "acceptor-1"]);
        assignment.writer.location.id
    });
    assert_ne!(writers[0], writers[1]);
}

#[test]
fn restoration_excludes_other_changes_and_an_earlier_attempt() {
    let begin = |epoch| {
        Command::Restore(
            epoch,
            RestoreStep::Begin {
                cluster_id: 7,
                store_id: Some(8),
            },
        )
    };
    let result = Script::create_stopped().apply_command(begin(EPOCH));
    assert_eq!(result, Err(CatalogError::NotEmpty));

    let mut catalog = begin_restoration();
    let result = apply_command(&mut catalog, build_create_command("early"));
    assert_eq!(result, Err(CatalogError::Restoring));
    assert_eq!(
        apply_command(&mut catalog, begin(EPOCH)),
        Err(CatalogError::Stale)
    );
    apply_command(&mut catalog, begin(EPOCH.next())).unwrap();
    let late_step = Command::Restore(EPOCH, RestoreStep::AddDatabases(Vec::new()));
    assert_eq!(
        apply_command(&mut catalog, late_step),
        Err(CatalogError::Stale)
    );
}

#[test]
fn records_beyond_the_seal_of_a_later_term_are_ignored() {
    let mut backup = Script::create_running();
    backup.stop_writer(Lsn(7));
    backup.acknowledge_all();
    let term = backup.get_entry().get_seal().unwrap().term.0;
    for (term, expected) in [
        (term - 1, RestoredLog::Uploaded(Lsn(7))),
        (term + 1, RestoredLog::Open),
    ] {
        assert_eq!(
            plan_database(&backup, &[(term, 7, 9)], Some(7))
                .unwrap()
                .log,
            expected
        );
    }
}
