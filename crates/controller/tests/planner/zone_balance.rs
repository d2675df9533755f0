//! Where writers start and return to, in a cluster of 300 nodes in three zones.

use tenure_controller::catalog::{Catalog, Command, DatabaseCommand};
use tenure_controller::planner::{Autoscaler, LoadReports, Placer, SAMPLE_INTERVAL};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::{DatabaseId, Role, Term, WriterId};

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
    [
        &assignment.writer.location.node.id,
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

#[test]
fn empty_zone_gets_its_share_of_idle_writers_at_a_limited_rate_and_moves_then_end() {
    let mut catalog = Catalog::default();
    for zone in ["a", "b"] {
        register_zone(&mut catalog, zone);
    }
    for zone in ["a", "b"].repeat(1500) {
        start_database(&mut catalog, zone);
    }
    register_zone(&mut catalog, "c");
    let nodes = catalog.get_nodes().iter_role(Role::Compute);
    let shards = nodes.flat_map(|node| [0, 1].map(|shard| (node.get_id().clone(), shard)));
    let reports = LoadReports::from_iter(shards.map(|shard| (shard, Default::default())));
    let mut autoscaler = Autoscaler::new(SAMPLE_INTERVAL);
    let mut move_count = 0;
    for round in 0..60 {
        let commands = autoscaler.plan_round(&catalog, &reports, SAMPLE_INTERVAL * round);
        assert!(
            commands.len() <= if round < 40 { 64 } else { 0 },
            "round {round}"
        );
        for (id, command) in commands {
            apply_command(&mut catalog, Command::Database(id, command)).unwrap();
            let assignment = catalog.get_database(id).unwrap().get_assignment().unwrap();
            let candidate = assignment.candidate.as_ref().unwrap().instance.location.id;
            let request = WriterRequest::IssueHandoffTerm {
                held_term: assignment.grant.term,
                candidate,
            };
            let command = DatabaseCommand::Writer(assignment.writer.location.id, request);
            let grant = unwrap_grant(apply_command(&mut catalog, Command::Database(id, command)));
            report_serving(&mut catalog, id, candidate, grant.term);
            move_count += 1;
        }
    }
    assert_eq!(count_writers(&catalog, "c"), move_count);
    assert!((850..=1150).contains(&move_count), "{move_count}");
}
