//! Where writers start and return to, in a cluster of 300 nodes in three zones.

use std::time::Duration;

use tenure_controller::catalog::{Catalog, Command, DatabaseCommand, Health, HealthChange};
use tenure_controller::planner::{
    Autoscaler, LoadReports, Placer, Planner, SAMPLE_INTERVAL, ScanQueue,
};
use tenure_protocol::messages::compute_control::WriterLoad;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::{DatabaseId, Role, Size, Term, WriterId};

use crate::script::{apply_command, build_create_command, build_registration, unwrap_grant};

fn register_zone(catalog: &mut Catalog, zone: &str) {
    for (prefix, count) in [
        ("small", 40),
        ("acceptor", 25),
        ("pages", 15),
        ("gateway", 20),
    ] {
        for index in 0..count {
            let mut registration = build_registration(&format!("{prefix}-{zone}{index}"), 1);
            registration.failure_domain = Some(zone.to_owned());
            apply_command(catalog, Command::Register(registration)).unwrap();
        }
    }
}

fn report_serving(catalog: &mut Catalog, id: DatabaseId, writer: WriterId, term: Term) {
    let request = WriterRequest::ReportServing { term, phases: None };
    apply_command(
        catalog,
        Command::Database(id, DatabaseCommand::Writer(writer, request)),
    )
    .unwrap();
}

/// Returns the zones of the new database's writer and uploader.
fn start_database(catalog: &mut Catalog, client_zone: &str) -> [String; 2] {
    apply_command(
        catalog,
        build_create_command(&catalog.get_revision().to_string()),
    )
    .unwrap();
    let (id, placer) = (DatabaseId(catalog.get_revision().0), Placer::default());
    placer.record_waking_gateway(id, &format!("gateway-{client_zone}0").as_str().into());
    let command = Command::Database(id, DatabaseCommand::Wake);
    let reservation = placer.reserve_nodes(catalog, &command);
    catalog
        .apply_with_placement(
            catalog.get_revision().next(),
            command,
            reservation.get_placement(),
        )
        .unwrap();
    let database = catalog.get_database(id).unwrap().clone();
    let assignment = database.get_assignment().unwrap();
    report_serving(
        catalog,
        id,
        assignment.writer.location.id,
        assignment.grant.term,
    );
    find_zones(catalog, id)
}

/// Returns the zones of the writer and the uploader.
fn find_zones(catalog: &Catalog, id: DatabaseId) -> [String; 2] {
    let database = catalog.get_database(id).unwrap();
    [
        &database.get_assignment().unwrap().writer.location.node.id,
        &database.uploader.as_ref().unwrap().node,
    ]
    .map(|node| catalog.get_nodes()[node].get_zone().unwrap().to_owned())
}

fn count_writers(catalog: &Catalog, zone: &str) -> u32 {
    let nodes = catalog.get_nodes().iter_role(Role::Compute);
    nodes
        .filter(|it| it.get_zone() == Some(zone))
        .map(|it| it.database_count)
        .sum()
}

#[test]
fn writer_and_page_server_start_in_the_clients_zone_until_it_has_half_of_the_writers() {
    let mut catalog = Catalog::default();
    for zone in ["a", "b", "c"] {
        register_zone(&mut catalog, zone);
    }
    for zone in ["c", "c", "c", "b", "a", "b"] {
        assert_eq!(start_database(&mut catalog, zone), [zone, zone]);
    }
    for _ in 6..400 {
        start_database(&mut catalog, "b");
    }
    assert!((200..=208).contains(&count_writers(&catalog, "b")));
}

struct Fleet {
    catalog: Catalog,
    autoscaler: Autoscaler,
    round_count: u32,
    /// What each database receives through the gateways of zones a, b and c, and fetches, in one second.
    request_counts: [u64; 3],
    fetched_page_count: u64,
}

impl Fleet {
    /// Starts a database for each of `client_zones`, and then registers the rest of the three zones.
    fn new(initial_zone_count: usize, client_zones: &[&str]) -> Self {
        let mut catalog = Catalog::default();
        let (initial_zones, late_zones) = ["a", "b", "c"].split_at(initial_zone_count);
        for zone in initial_zones {
            register_zone(&mut catalog, zone);
        }
        for zone in client_zones {
            start_database(&mut catalog, zone);
        }
        for zone in late_zones {
            register_zone(&mut catalog, zone);
        }
        Self {
            catalog,
            autoscaler: Autoscaler::new(SAMPLE_INTERVAL * 10),
            round_count: 0,
            request_counts: [0; 3],
            fetched_page_count: 0,
        }
    }

    fn get_first_id(&self) -> DatabaseId {
        self.catalog.iter_entries().next().unwrap().id
    }

    fn find_first_zones(&self) -> [String; 2] {
        find_zones(&self.catalog, self.get_first_id())
    }

    fn build_reports(&self) -> LoadReports {
        let nodes = self.catalog.get_nodes();
        let shards = (nodes.iter_role(Role::Compute))
            .flat_map(|node| [0, 1].map(|shard| (node.get_id().clone(), shard)));
        let mut reports = LoadReports::from_iter(shards.map(|shard| (shard, Default::default())));
        let gateways =
            ["gateway-a0", "gateway-b0", "gateway-c0"].map(|id| nodes[&id.into()].incarnation);
        for database in (self.catalog.iter_entries()).filter(|_| self.request_counts != [0; 3]) {
            let location = &database.get_assignment().unwrap().writer.location;
            let report = reports.get_mut(&(location.node.id.clone(), location.shard));
            report.unwrap().writers.push(WriterLoad {
                database: database.id,
                writer: location.id,
                fetched_page_count: self.fetched_page_count,
                gateway_request_counts: gateways.into_iter().zip(self.request_counts).collect(),
                ..WriterLoad::default()
            });
        }
        reports
    }

    /// Returns the number of commands.
    fn run_seconds(&mut self, seconds: u32) -> usize {
        (0..seconds).map(|_| self.run_round()).sum()
    }

    fn run_round(&mut self) -> usize {
        self.round_count += 1;
        let (reports, now) = (self.build_reports(), SAMPLE_INTERVAL * self.round_count);
        let catalog = &mut self.catalog;
        let commands = self.autoscaler.plan_round(catalog, &reports, now);
        assert!(commands.len() <= 64);
        for (id, command) in commands.iter().cloned() {
            apply_command(catalog, Command::Database(id, command)).unwrap();
            let assignment = catalog.get_database(id).unwrap().get_assignment().unwrap();
            let Some(candidate) = &assignment.candidate else {
                continue;
            };
            let candidate = candidate.instance.location.id;
            let request = WriterRequest::IssueHandoffTerm {
                held_term: assignment.grant.term,
                candidate,
            };
            let command = DatabaseCommand::Writer(assignment.writer.location.id, request);
            let grant = unwrap_grant(apply_command(catalog, Command::Database(id, command)));
            report_serving(catalog, id, candidate, grant.term);
        }
        commands.len()
    }
}

#[test]
fn empty_zone_gets_its_share_of_idle_writers_at_a_limited_rate_and_moves_then_end() {
    let mut fleet = Fleet::new(2, &["a", "b"].repeat(1500));
    fleet.autoscaler = Autoscaler::new(SAMPLE_INTERVAL);
    let move_count = fleet.run_seconds(40);
    assert_eq!(fleet.run_seconds(20), 0);
    assert_eq!(count_writers(&fleet.catalog, "c") as usize, move_count);
    assert!((850..=1150).contains(&move_count), "{move_count}");
}

#[test]
fn writer_follows_a_lasting_majority_of_its_requests_and_its_page_server_follows_its_reads() {
    let mut fleet = Fleet::new(3, &["a"]);
    // A narrow lead, a few requests, and bursts.
    for (request_counts, seconds) in [([100, 140, 100], 60), ([0, 1, 0], 60)]
        .into_iter()
        .chain([([0, 5000, 0], 1), ([50, 0, 0], 25)].repeat(5))
    {
        fleet.request_counts = request_counts;
        assert_eq!(fleet.run_seconds(seconds), 0, "{request_counts:?}");
    }
    fleet.request_counts = [10, 10, 100];
    assert_eq!(fleet.run_seconds(30), 1);
    assert_eq!(fleet.find_first_zones(), ["c", "a"]);
    fleet.fetched_page_count = 10;
    assert_eq!(fleet.run_seconds(30), 1);
    assert_eq!(fleet.find_first_zones(), ["c", "c"]);

    // It moves at most once in ten quiet periods.
    fleet.request_counts = [100, 0, 0];
    assert_eq!(fleet.run_seconds(40), 0);
    assert_eq!(fleet.run_seconds(100), 2);
    assert_eq!(fleet.find_first_zones(), ["a", "a"]);
}

#[test]
fn writers_follow_their_requests_only_until_that_zone_has_half_of_them() {
    let mut fleet = Fleet::new(3, &["a", "b", "c"].repeat(200));
    fleet.request_counts = [0, 100, 0];
    fleet.run_seconds(40);
    assert_eq!(fleet.run_seconds(200), 0);
    let writer_count = count_writers(&fleet.catalog, "b");
    assert!((280..=310).contains(&writer_count), "{writer_count}");
}

#[test]
fn failover_prefers_the_zone_of_the_remaining_page_server() {
    let mut fleet = Fleet::new(3, &["b", "a", "a"]);
    let id = fleet.get_first_id();
    let database = fleet.catalog.get_database(id).unwrap();
    assert!(database.page_servers[1].as_str().starts_with("pages-a"));
    let writer = database.get_assignment().unwrap().writer.clone();
    let change = HealthChange {
        node: writer.location.node.id,
        incarnation: writer.node_incarnation,
        health: Health::Down,
    };
    apply_command(&mut fleet.catalog, Command::SetHealth(vec![change])).unwrap();
    let failover = DatabaseCommand::FailOver(writer.location.id);
    apply_command(&mut fleet.catalog, Command::Database(id, failover)).unwrap();
    assert_eq!(fleet.find_first_zones()[0], "a");
}

#[test]
fn large_database_fails_over_first_without_a_waiting_client() {
    let mut catalog = Fleet::new(3, &["a"; 3]).catalog;
    let awaited_id = catalog.iter_entries().next().unwrap().id;
    let mut command = build_create_command("large");
    if let Command::CreateDatabase(database) = &mut command {
        database.size = Size::Large;
    }
    apply_command(&mut catalog, command).unwrap();
    let large_id = DatabaseId(catalog.get_revision().0);
    apply_command(
        &mut catalog,
        Command::Database(large_id, DatabaseCommand::Wake),
    )
    .unwrap();
    let changes = catalog
        .get_nodes()
        .iter_role(Role::Compute)
        .map(|node| HealthChange {
            node: node.get_id().clone(),
            incarnation: node.incarnation,
            health: Health::Down,
        });
    let command = Command::SetHealth(changes.collect());
    apply_command(&mut catalog, command).unwrap();
    let urgent_ids = ScanQueue::default().scan_catalog(&catalog, |id| id == awaited_id);
    assert_eq!(urgent_ids, [large_id, awaited_id]);
}

#[test]
fn after_a_zones_loss_waiting_clients_go_first_then_other_failovers_then_paced_calls() {
    let mut catalog = Fleet::new(3, &["a", "b", "c"].repeat(1100)).catalog;
    let nodes = catalog.get_nodes().iter();
    let changes = nodes
        .filter(|it| it.get_zone() == Some("a"))
        .map(|node| HealthChange {
            node: node.get_id().clone(),
            incarnation: node.incarnation,
            health: Health::Down,
        });
    let command = Command::SetHealth(changes.collect());
    apply_command(&mut catalog, command).unwrap();
    let awaited_id = catalog.iter_entries().nth(1500).unwrap().id;
    let mut queue = ScanQueue::default();
    assert_eq!(
        queue.scan_catalog(&catalog, |id| id == awaited_id),
        [awaited_id]
    );

    let run_pass = |queue: &mut ScanQueue, catalog: &Catalog, id, now| {
        queue.record_pass(catalog, id, &Planner::new(id).run_pass(catalog, now), now);
    };
    let run_due_passes = |queue: &mut ScanQueue, catalog: &Catalog, now| {
        Vec::from_iter(std::iter::from_fn(|| {
            (queue.poll_database(true, now)).inspect(|id| run_pass(queue, catalog, *id, now))
        }))
    };
    for expected_count in [16, 32, 64, 128, 256, 512] {
        let ids = run_due_passes(&mut queue, &catalog, Duration::ZERO);
        assert_eq!(ids.len(), expected_count);
        for id in ids {
            let get_assignment = |it: &Catalog| {
                it.get_database(id)
                    .unwrap()
                    .get_assignment()
                    .unwrap()
                    .clone()
            };
            let failover = DatabaseCommand::FailOver(get_assignment(&catalog).writer.location.id);
            apply_command(&mut catalog, Command::Database(id, failover)).unwrap();
            let assignment = get_assignment(&catalog);
            report_serving(
                &mut catalog,
                id,
                assignment.writer.location.id,
                assignment.grant.term,
            );
            run_pass(&mut queue, &catalog, id, Duration::ZERO);
        }
    }
    assert_eq!(
        run_due_passes(&mut queue, &catalog, Duration::ZERO).len(),
        91 + 1001
    );
    assert!(queue.get_deadline(Duration::ZERO).is_some());
    for (seconds, expected_count) in [(1, 1001), (2, 198)] {
        let ids = run_due_passes(&mut queue, &catalog, Duration::from_secs(seconds));
        assert_eq!(ids.len(), expected_count);
    }
    assert_eq!(queue.get_deadline(Duration::from_secs(2)), None);
}
