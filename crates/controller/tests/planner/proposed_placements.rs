//! What happens between the leader's choice of nodes and the catalog's use of them.

use tenure_controller::catalog::{CatalogError, Command, DatabaseCommand, Health, Outcome};
use tenure_controller::planner::{Placer, Reservation};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::{Lsn, Role};

use crate::script::{Script, build_create_command, build_handoff_command};

fn apply_reserved(script: &mut Script, command: Command, reservation: &Reservation) -> Outcome {
    let revision = script.catalog.get_revision().next();
    (script.catalog).apply_with_placement(revision, command, reservation.get_placement())
}

/// Asserts that `change` outdates the placement of `command`, and that a second one succeeds.
#[track_caller]
fn assert_second_attempt(script: &mut Script, command: Command, change: impl FnOnce(&mut Script)) {
    let placer = Placer::default();
    let reservation = placer.reserve_nodes(&script.catalog, &command);
    change(script);
    let outcome = apply_reserved(script, command.clone(), &reservation);
    assert_eq!(outcome, Err(CatalogError::PlacementOutdated));
    assert_eq!(reservation.finish_attempt(outcome, 1), None);
    script.apply_command(command).unwrap();
}

#[test]
fn simultaneous_wakes_see_each_others_load() {
    let (mut script, placer) = (Script::create_stopped(), Placer::default());
    for index in 0..39 {
        script
            .apply_command(build_create_command(&index.to_string()))
            .unwrap();
    }
    let proposals = Vec::from_iter(script.catalog.iter_entries().map(|database| {
        let command = Command::Database(database.id, DatabaseCommand::Wake);
        (placer.reserve_nodes(&script.catalog, &command), command)
    }));
    for (reservation, command) in proposals {
        apply_reserved(&mut script, command, &reservation).unwrap();
    }
    for name in ["small-1", "small-2"] {
        let node = &script.catalog.get_nodes()[&name.into()];
        assert_eq!([0, 1].map(|shard| node.get_shard_load(shard)), [10, 10]);
    }
}

#[test]
fn dropped_reservation_no_longer_counts() {
    let (script, placer) = (Script::create_stopped(), Placer::default());
    let command = Command::Database(script.id, DatabaseCommand::Wake);
    let reserve_nodes = || placer.reserve_nodes(&script.catalog, &command);
    let first = reserve_nodes();
    let placement = first.get_placement().cloned();
    assert_ne!(reserve_nodes().get_placement(), placement.as_ref());
    drop(first);
    assert_eq!(reserve_nodes().get_placement(), placement.as_ref());
}

#[test]
fn writer_and_candidate_avoid_a_node_that_fails_after_the_choice() {
    let mut script = Script::create_stopped();
    let wake = Command::Database(script.id, DatabaseCommand::Wake);
    assert_second_attempt(&mut script, wake, |it| {
        it.set_health("small-1", Health::Down)
    });
    assert_eq!(script.get_writer_node(), "small-2");

    let mut script = Script::create_running();
    script.register_node("small-3");
    let handoff = Command::Database(script.id, build_handoff_command(None, None));
    assert_second_attempt(&mut script, handoff, |it| it.set_draining("small-2", true));
    assert_eq!(script.get_handoff().to_nodes, ["small-3".into()]);
}

#[test]
fn creation_considers_an_acceptor_that_registers_after_the_choice() {
    let mut script = Script::create_stopped();
    assert_second_attempt(&mut script, build_create_command("new"), |it| {
        it.register_node("acceptor-4")
    });
    assert_eq!(
        script.catalog.get_nodes()[&"acceptor-4".into()].database_count,
        1
    );
}

#[test]
fn change_of_acceptors_is_not_undone_after_it_has_completed() {
    let mut script = Script::create_stopped();
    script.register_node("acceptor-4");
    script.set_draining("acceptor-3", true);
    // The planner must not see this yet, or it would abandon the change itself.
    let is_full = Command::SetDiskFull {
        node: "acceptor-4".into(),
        is_full: true,
    };
    script
        .catalog
        .apply(script.catalog.get_revision().next(), is_full)
        .unwrap();
    let swap = DatabaseCommand::SwapSealedAcceptors(script.get_entry().get_seal().unwrap());
    let repair = Command::Database(script.id, DatabaseCommand::RepairStorage);
    assert_second_attempt(&mut script, repair, |it| {
        drop(it.edit_database(swap).unwrap())
    });
    assert!(
        script
            .get_entry()
            .get_target_acceptors()
            .contains(&"acceptor-4".into())
    );
}

#[test]
fn seal_starts_a_wake_that_was_requested_after_its_proposal() {
    let mut script = Script::create_running();
    script
        .send_writer_request(script.get_writer(), WriterRequest::ReportIdle)
        .unwrap();
    let (writer, newest_term) = (script.get_writer(), script.get_entry().newest_term);
    let stop = script.get_assignment().stop.unwrap().id;
    let seal = Command::Database(
        script.id,
        DatabaseCommand::Seal {
            stop,
            newest_term,
            lsn: Lsn(1),
        },
    );
    assert_second_attempt(&mut script, seal, |it| {
        drop(it.edit_database(DatabaseCommand::Wake).unwrap())
    });
    assert_ne!(script.get_writer(), writer);
}

#[test]
fn lack_of_nodes_is_reported_once_a_commit_has_confirmed_the_catalog() {
    let (mut script, placer) = (Script::create_stopped(), Placer::default());
    let mut command = build_create_command("new");
    if let Command::CreateDatabase(definition) = &mut command {
        definition.acceptor_count = 5;
    }
    let outcomes = [1, 2].map(|attempt_count| {
        let reservation = placer.reserve_nodes(&script.catalog, &command);
        let outcome = apply_reserved(&mut script, command.clone(), &reservation);
        reservation.finish_attempt(outcome, attempt_count)
    });
    let error = CatalogError::TooFewNodes {
        role: Role::Acceptor,
        required_count: 5,
        actual_count: 3,
    };
    assert_eq!(outcomes, [None, Some(Err(error))]);
}
