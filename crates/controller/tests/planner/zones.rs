//! P8 in each operation that chooses acceptors, and the repair of databases that one zone can harm.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_controller::catalog::{
    Catalog, CatalogError, Command, Database, DatabaseCommand, Health, HealthChange,
    HistoryCommand, NewDatabase, RestoredDatabase, RestoredLog,
};
use tenure_controller::planner::{
    AUDIT_STEP_INTERVAL, RepairQueue, ZoneAudit, place_restored_databases,
};
use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::{ClusterVersion, DatabaseId, Lsn, NodeId, Role, Term, VersionRange};

use crate::script::{apply_command, build_create_command, build_registration};

/// The suffix of a node's name, such as `a1`, starts with its zone. `x` stands for no zone.
struct Fleet {
    catalog: Catalog,
    audit: ZoneAudit,
    now: Duration,
}

fn get_suffix(id: &NodeId) -> &str {
    id.as_str().rsplit_once('-').unwrap().1
}

fn describe_nodes(ids: &[NodeId]) -> String {
    let mut suffixes = Vec::from_iter(ids.iter().map(get_suffix));
    suffixes.sort();
    suffixes.join(" ")
}

fn list_ids(prefix: &str, suffixes: &str) -> Vec<NodeId> {
    let suffixes = suffixes.split_whitespace();
    suffixes
        .map(|it| format!("{prefix}-{it}").as_str().into())
        .collect()
}

fn build_definition(name: &str, acceptor_count: usize) -> Box<NewDatabase> {
    let Command::CreateDatabase(mut definition) = build_create_command(name) else {
        unreachable!("the command creates a database");
    };
    definition.acceptor_count = acceptor_count;
    definition
}

impl Fleet {
    fn new(acceptors: &str) -> Self {
        Self::with_version(acceptors, ClusterVersion::NEWEST)
    }

    fn with_version(acceptors: &str, version: ClusterVersion) -> Self {
        let mut fleet = Self {
            catalog: Catalog::default(),
            audit: ZoneAudit::default(),
            now: Duration::ZERO,
        };
        let mut first_registration = build_registration("small-a1", u64::MAX);
        first_registration.build.versions = VersionRange::new(version.0, version.0);
        fleet.apply_command(Command::Register(first_registration));
        fleet.register_nodes("acceptor", acceptors);
        fleet.register_nodes("pages", "a1 b1 c1");
        fleet.register_nodes("small", "a1 a2 b1 b2 c1 c2");
        fleet
    }

    fn apply_command(&mut self, command: Command) {
        apply_command(&mut self.catalog, command).unwrap();
    }

    fn register_node(&mut self, id: &NodeId, zone: &str) {
        let mut registration = build_registration(id.as_str(), self.catalog.get_revision().0);
        registration.build.versions.oldest = self.catalog.get_version();
        registration.failure_domain = (zone != "x").then(|| zone.to_owned());
        self.apply_command(Command::Register(registration));
    }

    fn register_nodes(&mut self, prefix: &str, suffixes: &str) {
        for id in list_ids(prefix, suffixes) {
            self.register_node(&id, &get_suffix(&id)[..1]);
        }
        self.repair_databases();
    }

    fn set_health(&mut self, prefix: &str, suffixes: &str, health: Health) {
        let changes = list_ids(prefix, suffixes)
            .into_iter()
            .map(|node| HealthChange {
                incarnation: self.catalog.get_nodes()[&node].incarnation,
                node,
                health,
            });
        self.apply_command(Command::SetHealth(changes.collect()));
        self.repair_databases();
    }

    fn expire_acceptors(&mut self, suffixes: &str) {
        self.set_health("acceptor", suffixes, Health::Expired);
    }

    fn drain_acceptor(&mut self, suffix: &str) {
        let node = list_ids("acceptor", suffix).remove(0);
        self.apply_command(Command::SetDraining {
            node,
            is_draining: true,
            policy: None,
        });
        self.repair_databases();
    }

    fn create_log(&mut self, acceptor_count: usize) -> Result<DatabaseId, CatalogError> {
        let definition = build_definition(&self.catalog.get_revision().to_string(), acceptor_count);
        apply_command(&mut self.catalog, Command::CreateDatabase(definition))?;
        Ok(DatabaseId(self.catalog.get_revision().0))
    }

    fn create_databases(&mut self, count: usize) -> Vec<DatabaseId> {
        (0..count).map(|_| self.create_log(3).unwrap()).collect()
    }

    fn get_database(&self, id: DatabaseId) -> &Database {
        self.catalog.get_database(id).unwrap()
    }

    fn describe_log(&self, id: DatabaseId) -> String {
        describe_nodes(&self.get_database(id).acceptors)
    }

    /// Returns each combination of zones with its number of logs, such as `"abc=9"`.
    fn describe_layouts(&self) -> String {
        let mut counts = BTreeMap::<String, usize>::new();
        for database in self.catalog.iter_entries() {
            let zones =
                describe_nodes(&database.acceptors).replace(|it: char| !it.is_alphabetic(), "");
            *counts.entry(zones).or_default() += 1;
        }
        Vec::from_iter(
            counts
                .iter()
                .map(|(zones, count)| format!("{zones}={count}")),
        )
        .join(" ")
    }

    fn finish_move(&mut self, id: DatabaseId) {
        let database = self.get_database(id);
        if let Some(seal) = database
            .get_seal()
            .filter(|_| database.next_acceptors.is_some())
        {
            self.apply_command(Command::Database(
                id,
                DatabaseCommand::SwapSealedAcceptors(seal),
            ));
        }
    }

    fn repair_databases(&mut self) {
        for id in Vec::from_iter(self.catalog.iter_entries().map(|it| it.id)) {
            self.apply_command(Command::Database(id, DatabaseCommand::RepairStorage));
            self.finish_move(id);
        }
    }

    /// Returns the databases whose move has started.
    fn run_audit_step(&mut self) -> Vec<DatabaseId> {
        self.now += AUDIT_STEP_INTERVAL;
        let ids = self.audit.run_step(&self.catalog, self.now);
        for id in &ids {
            self.apply_command(Command::Database(*id, DatabaseCommand::SpreadStorage));
        }
        ids
    }

    fn run_audit(&mut self) {
        for _ in 0..400 {
            for id in self.run_audit_step() {
                self.finish_move(id);
            }
        }
    }

    fn count_databases(&self, prefix: &str, suffixes: &str) -> Vec<u32> {
        let ids = list_ids(prefix, suffixes).into_iter();
        ids.map(|id| self.catalog.get_nodes()[&id].database_count)
            .collect()
    }

    /// Sends the request that `build_request` returns for the writer's newest term.
    fn send_writer_request(&mut self, id: DatabaseId, build_request: fn(Term) -> WriterRequest) {
        let assignment = self.get_database(id).get_assignment().unwrap();
        let command = DatabaseCommand::Writer(
            assignment.writer.location.id,
            build_request(assignment.grant.term),
        );
        self.apply_command(Command::Database(id, command));
    }

    /// Returns the counts for acceptors, page servers and controllers.
    fn count_databases_at_risk(&self) -> [u64; 3] {
        let counts = self
            .audit
            .get_report()
            .count_databases_at_risk(self.catalog.get_nodes());
        counts.map(|(_, count)| count)
    }

    fn join_notices(&self, name: &str) -> String {
        let node = &self.catalog.get_nodes()[&name.into()];
        self.audit
            .get_report()
            .list_notices(&self.catalog, node, 3)
            .join("\n")
    }

    fn describe_restored_log(&self, log: RestoredLog, holders: &str, fenced: &str) -> String {
        let database = RestoredDatabase {
            id: DatabaseId(1),
            definition: *build_definition("restored", 3),
            log,
            holders: list_ids("acceptor", holders),
            borrowed_objects: Vec::new(),
            is_suspended: false,
            logins: Vec::new(),
            lineage: Default::default(),
            usage: Default::default(),
            placement: None,
        };
        let (nodes, fenced) = (
            self.catalog.get_nodes().clone(),
            list_ids("acceptor", fenced),
        );
        let mut databases = place_restored_databases(nodes, &fenced, vec![database]).unwrap();
        describe_nodes(
            &databases
                .remove(0)
                .placement
                .unwrap()
                .acceptors
                .unwrap()
                .next,
        )
    }
}

const SIX_ACCEPTORS: &str = "a1 a2 b1 b2 c1 c2";

#[test]
fn outages_in_sequence_and_creations_during_them_keep_one_member_in_each_zone() {
    let mut fleet = Fleet::new(SIX_ACCEPTORS);
    fleet.create_databases(4);
    for (zone, expected) in [("a1 a2", "abc=6"), ("b1 b2", "abc=8"), ("c1 c2", "abc=10")] {
        fleet.expire_acceptors(zone);
        fleet.create_databases(2);
        fleet.run_audit();
        assert_eq!(fleet.describe_layouts(), expected);
        let name = format!("acceptor-{}", &zone[..2]);
        assert!(fleet.join_notices(&name).starts_with("its logs stay"));
        fleet.register_nodes("acceptor", zone);
        assert_eq!(fleet.join_notices(&name), "");
    }
    assert_eq!(fleet.count_databases_at_risk(), [0, 0, 0]);
}

#[test]
fn spare_is_in_the_zone_of_the_lost_member_or_in_an_unused_one() {
    let mut fleet = Fleet::new(SIX_ACCEPTORS);
    let id = fleet.create_log(3).unwrap();
    fleet.expire_acceptors("c1");
    assert_eq!(fleet.describe_log(id), "a1 b1 c2");
    fleet.expire_acceptors("c2");
    assert_eq!(fleet.describe_log(id), "a1 b1 c2");
    fleet.drain_acceptor("b1");
    assert_eq!(fleet.describe_log(id), "a1 b2 c2");
    fleet.register_nodes("acceptor", "d1");
    assert_eq!(fleet.describe_log(id), "a1 b2 d1");
}

#[test]
fn last_acceptor_of_a_zone_keeps_its_logs_when_it_drains_or_fills() {
    let mut fleet = Fleet::new("a1 b1 b2 c1");
    let id = fleet.create_log(3).unwrap();
    fleet.apply_command(Command::SetDiskFull {
        node: "acceptor-c1".into(),
        is_full: true,
    });
    fleet.drain_acceptor("a1");
    fleet.create_databases(1);
    assert_eq!(fleet.describe_layouts(), "abc=2");
    assert!(fleet.join_notices("acceptor-a1").contains("up in zone a"));
    fleet.register_nodes("acceptor", "a2");
    assert_eq!(fleet.describe_log(id), "a2 b1 c1");
}

#[test]
fn fewer_than_three_zones_use_any_spare() {
    for (acceptors, lost, expected) in [
        ("x1 x2 x3 x4", "x1", "x2 x3 x4"),
        ("a1 a2 a3 a4", "a1", "a2 a3 a4"),
        ("a1 a2 a3 b1", "b1", "a1 a2 a3"),
    ] {
        let mut fleet = Fleet::new(acceptors);
        let id = fleet.create_log(3).unwrap();
        assert!(fleet.describe_log(id).contains(lost));
        fleet.expire_acceptors(lost);
        assert_eq!(fleet.describe_log(id), expected);
    }
}

#[test]
fn logs_of_any_size_have_no_majority_in_a_zone_during_an_outage() {
    for (acceptor_count, expected) in [
        (1, "b"),
        (2, "bc"),
        (4, "bbcc"),
        (5, "abbcc"),
        (7, "abbbccc"),
    ] {
        let mut fleet = Fleet::new("a1 b1 b2 b3 b4 c1 c2 c3 c4");
        fleet.expire_acceptors("a1");
        fleet.create_log(acceptor_count).unwrap();
        fleet.repair_databases();
        assert_eq!(fleet.describe_layouts(), format!("{expected}=1"));
    }
}

#[test]
fn creation_is_refused_while_two_zones_are_gone_and_not_removed() {
    let mut fleet = Fleet::new("a1 b1 c1 c2 c3");
    fleet.expire_acceptors("a1 b1");
    assert_eq!(fleet.create_log(3), Err(CatalogError::TooFewZones));
    fleet.apply_command(Command::RemoveNode("acceptor-a1".into()));
    fleet.create_databases(1);
    assert_eq!(fleet.describe_layouts(), "ccc=1");
}

#[test]
fn zone_that_registers_late_gets_a_member_of_every_log_and_of_a_pending_branch() {
    let mut fleet = Fleet::new("a1 a2 b1 b2");
    let ancestor = fleet.create_databases(4).pop();
    let database = build_definition("branch", 3);
    let finish = HistoryCommand::FinishCreation {
        verifier: database.verifier.clone(),
        lsn: Lsn(1),
        borrowed_objects: Vec::new(),
    };
    fleet.apply_command(Command::BeginCreation { database, ancestor });
    let branch = DatabaseId(fleet.catalog.get_revision().0);
    fleet.run_audit();
    assert_eq!(fleet.count_databases_at_risk(), [4, 0, 0]);

    fleet.register_nodes("acceptor", "c1");
    fleet.apply_command(Command::History(branch, finish));
    assert!(fleet.describe_layouts().contains("abc=1"));
    fleet.run_audit();
    assert_eq!(fleet.describe_layouts(), "abc=5");
    assert_eq!(fleet.count_databases_at_risk(), [0, 0, 0]);
}

#[test]
fn acceptor_that_changes_its_zone_leaves_the_logs_and_changes_that_have_a_member_there() {
    let mut fleet = Fleet::new("a1 a2 a3 b1 c1");
    let id = fleet.create_log(3).unwrap();
    fleet.register_node(&"acceptor-a1".into(), "b");
    fleet.run_audit();
    assert_eq!(fleet.describe_log(id), "a1 a2 c1");

    let node = "acceptor-a2".into();
    fleet.apply_command(Command::SetDraining {
        node,
        is_draining: true,
        policy: None,
    });
    fleet.apply_command(Command::Database(id, DatabaseCommand::RepairStorage));
    assert_eq!(
        describe_nodes(fleet.get_database(id).get_target_acceptors()),
        "a1 a3 c1"
    );
    fleet.register_node(&"acceptor-a3".into(), "c");
    fleet.repair_databases();
    assert_eq!(fleet.describe_log(id), "a1 a2 c1");
}

#[test]
fn logs_that_version_4_moved_into_one_zone_are_reported_and_spread_at_a_limited_rate() {
    let mut fleet = Fleet::with_version(SIX_ACCEPTORS, ClusterVersion(4));
    let awake_id = fleet.create_databases(3000)[2500];
    fleet.expire_acceptors("a1 a2");
    fleet.register_nodes("acceptor", "a1 a2");
    fleet.apply_command(Command::Database(awake_id, DatabaseCommand::Wake));
    let assignment = fleet.get_database(awake_id).get_assignment().unwrap();
    let report = WriterRequest::ReportServing {
        term: assignment.grant.term,
        phases: None,
    };
    let report = DatabaseCommand::Writer(assignment.writer.location.id, report);
    fleet.apply_command(Command::Database(awake_id, report));
    fleet.run_audit();
    assert_eq!(fleet.describe_layouts(), "bbc=1500 bcc=1500");
    assert_eq!(fleet.count_databases_at_risk(), [3000, 0, 0]);
    let notice = fleet.join_notices("acceptor-b1");
    assert!(
        notice.contains("zone b can lose commits of 1500 databases"),
        "{notice}"
    );
    assert!(notice.contains("tenure cluster upgrade"), "{notice}");

    fleet.apply_command(Command::RaiseVersion(ClusterVersion(5)));
    let steps = Vec::from_iter((0..6).map(|_| fleet.run_audit_step()));
    assert_eq!(steps[0][0], awake_id);
    assert!(steps.iter().all(|ids| ids.len() <= 16));
    let is_joint = |database: &&Database| database.next_acceptors.is_some();
    assert_eq!(fleet.catalog.iter_entries().filter(is_joint).count(), 64);

    fleet.repair_databases();
    fleet.run_audit();
    // The awake log waits for its writer's joint term.
    assert_eq!(fleet.count_databases_at_risk(), [1, 0, 0]);
    // A log counts toward the load of both sets until its move ends.
    for node in fleet.catalog.get_nodes().iter_role(Role::Acceptor) {
        assert!(node.database_count.abs_diff(1500) <= 64, "{node:?}");
    }
}

#[test]
fn restore_spreads_every_log_unless_that_drops_a_copy_of_its_records() {
    use RestoredLog::{Open, Uploaded};
    let fleet = Fleet::new("a1 a2 b1 b2 b3 c1");
    let (all, two_zones) = ("a1 a2 b1 b2 b3 c1", "b1 b2 b3 c1");
    for (log, holders, fenced, expected) in [
        (Uploaded(Lsn(1)), "", all, "a1 b1 c1"),
        (Uploaded(Lsn(1)), "b2 b1 c1", all, "a1 b2 c1"),
        (Open, "a2 a1 b1 c1", all, "a2 b1 c1"),
        (Open, "b1 b2 c1", all, "b1 b2 c1"),
        (Open, "b2 c1", two_zones, "a1 b2 c1"),
        (Open, "b1", "b1 b2 b3", "b1 b2 b3"),
    ] {
        assert_eq!(fleet.describe_restored_log(log, holders, fenced), expected);
    }
}

#[test]
fn page_servers_share_a_zone_only_while_no_other_zone_has_one() {
    let mut fleet = Fleet::new(SIX_ACCEPTORS);
    let id = fleet.create_log(3).unwrap();
    fleet.register_nodes("pages", "a2");
    fleet.set_health("pages", "b1 c1", Health::Expired);
    fleet.run_audit();
    assert_eq!(
        describe_nodes(&fleet.get_database(id).page_servers),
        "a1 a2"
    );
    assert_eq!(fleet.count_databases_at_risk(), [0, 1, 0]);
    assert!(
        fleet
            .join_notices("pages-a1")
            .contains("interrupt 1 database,")
    );
    fleet.register_nodes("pages", "c1");
    fleet.run_audit();
    assert_eq!(fleet.count_databases_at_risk(), [0, 0, 0]);
}

#[test]
fn majority_of_controllers_in_a_zone_and_an_acceptor_without_one_are_reported() {
    let mut fleet = Fleet::new("a1 b1 c1 x1");
    fleet.create_databases(2);
    fleet.register_nodes("controller", "a1 a2 b1");
    fleet.run_audit();
    assert_eq!(fleet.count_databases_at_risk(), [0, 0, 2]);
    assert!(
        fleet
            .join_notices("controller-a2")
            .contains("the loss of zone a")
    );
    assert_eq!(fleet.join_notices("controller-b1"), "");
    assert!(
        fleet
            .join_notices("acceptor-x1")
            .contains("no --failure-domain")
    );
    fleet.register_node(&"controller-a2".into(), "c");
    assert_eq!(fleet.count_databases_at_risk(), [0, 0, 0]);
}

#[test]
fn writers_alternate_between_zones_and_fail_over_to_another() {
    let mut fleet = Fleet::new(SIX_ACCEPTORS);
    let ids = fleet.create_databases(3);
    let get_writer = |fleet: &Fleet, id| {
        fleet
            .get_database(id)
            .get_assignment()
            .unwrap()
            .writer
            .location
            .clone()
    };
    for id in &ids {
        fleet.apply_command(Command::Database(*id, DatabaseCommand::Wake));
    }
    let nodes = Vec::from_iter(ids.iter().map(|id| get_writer(&fleet, *id).node.id));
    assert_eq!(describe_nodes(&nodes), "a1 b1 c1");
    fleet.set_health("small", "a1", Health::Down);
    let failover = DatabaseCommand::FailOver(get_writer(&fleet, ids[0]).id);
    fleet.apply_command(Command::Database(ids[0], failover));
    assert_eq!(get_writer(&fleet, ids[0]).node.id.as_str(), "small-b2");
}

#[test]
fn new_acceptor_gets_its_share_at_a_limited_rate_and_moves_then_end() {
    for (acceptors, added, expected_count) in [
        ("a1 b1 c1", "a2", 500),
        ("a1 b1 c1", "d1", 750),
        ("x1 x2 x3", "x4", 750),
    ] {
        let mut fleet = Fleet::new(acceptors);
        fleet.create_databases(1000);
        fleet.register_nodes("acceptor", added);
        let move_count: usize = (0..20).map(|_| fleet.run_audit_step().len()).sum();
        assert_eq!(move_count, 64);
        fleet.repair_databases();
        fleet.run_audit();
        let count = fleet.count_databases("acceptor", added)[0];
        assert!(
            (expected_count * 4 / 5..=expected_count).contains(&count),
            "{added} has {count}"
        );
        assert_eq!(fleet.count_databases_at_risk(), [0, 0, 0]);
        assert!((0..100).all(|_| fleet.run_audit_step().is_empty()));
    }
}

#[test]
fn degraded_logs_do_not_move_for_balance() {
    let mut fleet = Fleet::new("a1 b1 c1");
    fleet.create_databases(200);
    fleet.set_health("acceptor", "b1", Health::Down);
    fleet.register_nodes("acceptor", "a2");
    fleet.run_audit();
    assert_eq!(fleet.count_databases("acceptor", "a2"), [0]);
}

#[test]
fn new_page_server_gets_its_share_and_no_reads_of_another_zone() {
    let mut fleet = Fleet::new("a1 b1 c1");
    fleet.create_databases(900);
    let list_reading_zones = |fleet: &Fleet| {
        let entries = fleet.catalog.iter_entries();
        String::from_iter(entries.map(|it| &get_suffix(&it.page_servers[0])[..1]))
    };
    let expected_zones = list_reading_zones(&fleet);
    fleet.register_nodes("pages", "a2");
    assert_eq!(fleet.run_audit_step().len(), 16);
    assert_eq!(fleet.count_databases("pages", "a2"), [16]);
    fleet.run_audit();
    let counts = fleet.count_databases("pages", "a1 a2 b1 c1");
    assert!(
        counts.iter().all(|it| (370..=500).contains(it)),
        "{counts:?}"
    );
    assert_eq!(list_reading_zones(&fleet), expected_zones);
    assert_eq!(fleet.count_databases_at_risk(), [0, 0, 0]);
}

#[test]
fn loss_of_a_third_of_the_acceptors_copies_a_bounded_number_of_awake_logs_at_once() {
    let mut fleet = Fleet::new("a1 a2 a3 b1 b2 b3 c1 c2 c3");
    let ids = fleet.create_databases(300);
    for id in &ids {
        fleet.apply_command(Command::Database(*id, DatabaseCommand::Wake));
        fleet.send_writer_request(*id, |term| WriterRequest::ReportServing {
            term,
            phases: None,
        });
    }
    let changes = list_ids("acceptor", "a1 b2 c3")
        .into_iter()
        .map(|node| HealthChange {
            incarnation: fleet.catalog.get_nodes()[&node].incarnation,
            node,
            health: Health::Expired,
        });
    fleet.apply_command(Command::SetHealth(changes.collect()));
    let mut queue = RepairQueue::default();
    let try_repair = |fleet: &mut Fleet, queue: &mut RepairQueue, id| {
        let command = queue.limit_command(
            &fleet.catalog,
            id,
            Some(DatabaseCommand::RepairStorage),
            fleet.now,
        );
        command
            .map(|it| fleet.apply_command(Command::Database(id, it)))
            .is_some()
    };
    let mut running_ids = ids.clone();
    running_ids.retain(|id| try_repair(&mut fleet, &mut queue, *id));
    assert_eq!(
        (running_ids.len(), queue.poll_admitted(fleet.now)),
        (64, None)
    );

    // Copies that hang give up their slots.
    fleet.now = queue.get_deadline().unwrap();
    loop {
        while let Some(id) = queue.poll_admitted(fleet.now) {
            assert!(try_repair(&mut fleet, &mut queue, id));
            running_ids.push(id);
        }
        assert!(running_ids.len() <= 128);
        let Some(id) = running_ids.pop() else { break };
        fleet.send_writer_request(id, |held_term| WriterRequest::RenewTerm {
            held_term,
            is_final_lsn_outstanding: false,
        });
        fleet.send_writer_request(id, |term| WriterRequest::ReportMembersCaughtUp { term });
        queue.limit_command(&fleet.catalog, id, None, fleet.now);
    }
    let lost_ids = list_ids("acceptor", "a1 b2 c3");
    let mut members = fleet.catalog.iter_entries().flat_map(|it| &it.acceptors);
    assert!(members.all(|id| !lost_ids.contains(id)));
    assert_eq!(queue.get_deadline(), None);
}

/// A restore takes an acceptor that its backup lacks for removed, unless the record is newer.
#[test]
fn upgrade_to_version_6_records_the_zones_removals_and_returns_of_acceptors() {
    let mut fleet = Fleet::with_version("a1 b1", ClusterVersion(5));
    let ids = list_ids("acceptor", "a1 b1");
    for (node, id) in ids.iter().cloned().zip(1..) {
        let incarnation = fleet.catalog.get_nodes()[&node].incarnation;
        let disk = DiskStatus {
            id,
            ..DiskStatus::default()
        };
        fleet.apply_command(Command::SetAcceptorDisk {
            node,
            incarnation,
            disk,
        });
    }
    fleet.expire_acceptors("a1 b1");
    for id in &ids {
        fleet.apply_command(Command::RemoveNode(id.clone()));
    }
    let backup_revision = fleet.catalog.get_revision();
    fleet.register_nodes("acceptor", "a1");
    fleet.apply_command(Command::RaiseVersion(ClusterVersion(6)));
    let records = &fleet.catalog.get_acceptor_records().by_node;
    let [returned, removed] = [&records[&ids[0]], &records[&ids[1]]];
    assert!(returned.revision > backup_revision);
    assert_eq!(
        (returned.zone.as_deref(), returned.is_removed),
        (Some("a"), false)
    );
    assert!(removed.is_removed);
}
