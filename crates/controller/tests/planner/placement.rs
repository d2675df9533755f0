//! Capacity and failure domains.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use tenure_controller::catalog::{
    CatalogError, Command, DatabaseCommand, HandoffRequest, HandoffRequester, Health, Outcome,
};
use tenure_protocol::Size;
use tenure_protocol::messages::controller::Registration;

use crate::script::{Script, build_create_command, build_handoff_command, build_registration};

fn register_compute_node(script: &mut Script, name: &str, max_writer_count: u32) {
    let registration = Registration {
        max_writer_count: NonZeroU32::new(max_writer_count),
        ..build_registration(name, u64::MAX)
    };
    script
        .apply_command(Command::Register(registration))
        .unwrap();
}

fn create_and_wake(script: &mut Script) -> Outcome {
    let name = script.catalog.get_revision().to_string();
    script.apply_command(build_create_command(&name)).unwrap();
    let id = script.catalog.find_database(&name).unwrap().id;
    script.apply_command(Command::Database(id, DatabaseCommand::Wake))
}

#[test]
fn wakes_fill_nodes_in_proportion_and_only_the_autoscaler_waits_for_room() {
    const NODES: [(&str, u32); 4] = [
        ("small-1", 2),
        ("small-2", 6),
        ("large-1", 1),
        ("large-2", 1),
    ];
    let count_writers = |script: &Script| {
        NODES.map(|(name, _)| script.catalog.get_nodes()[&name.into()].database_count)
    };
    let mut script = Script::create_stopped();
    for (name, max_writer_count) in NODES {
        register_compute_node(&mut script, name, max_writer_count);
    }
    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.start_writer();
    (0..3).for_each(|_| drop(create_and_wake(&mut script).unwrap()));
    assert_eq!(count_writers(&script), [1, 3, 0, 0]);
    (0..6).for_each(|_| drop(create_and_wake(&mut script).unwrap()));
    assert_eq!(count_writers(&script), [2, 6, 1, 1]);

    let request = DatabaseCommand::RequestHandoff(HandoffRequest {
        size: Some(Size::Large),
        ..HandoffRequest::new(HandoffRequester::Autoscaler)
    });
    assert!(matches!(
        script.edit_database(request),
        Err(CatalogError::NoHandoffTarget(_))
    ));
    script.set_health("small-1", Health::Down);
    assert_eq!(count_writers(&script), [1, 7, 1, 1]);
    create_and_wake(&mut script).unwrap();
    assert_eq!(count_writers(&script), [1, 8, 1, 1]);
    script.start_writer();
    script
        .edit_database(build_handoff_command(Some(Size::Large), None))
        .unwrap();
    assert_eq!(count_writers(&script), [1, 8, 2, 1]);
}

#[test]
fn replicas_are_in_distinct_failure_domains() {
    let mut script = Script::create_stopped();
    for (index, domain) in ["a", "a", "a", "a", "b", "c"].into_iter().enumerate() {
        for role in ["acceptor", "pages"] {
            let registration = Registration {
                failure_domain: Some(domain.to_owned()),
                ..build_registration(&format!("{role}-{}", index + 1), u64::MAX)
            };
            script
                .apply_command(Command::Register(registration))
                .unwrap();
        }
    }
    for name in (0..20).map(|index| format!("database-{index}")) {
        script.apply_command(build_create_command(&name)).unwrap();
        let (database, nodes) = (
            script.catalog.find_database(&name).unwrap(),
            script.catalog.get_nodes(),
        );
        for replicas in [&database.acceptors, &database.page_servers] {
            let domains = replicas
                .iter()
                .map(|id| &nodes[id].registration.failure_domain);
            assert_eq!(domains.collect::<BTreeSet<_>>().len(), replicas.len());
        }
    }
}
