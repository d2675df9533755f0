//! The tombstone and the grace period of a deletion.

use std::time::Duration;

use tenure_controller::catalog::{CatalogError, Command, DatabaseCommand, HistoryCommand};
use tenure_protocol::{DatabaseId, Lsn};

use crate::script::{Script, apply_command, build_create_command};

fn list_page_server_calls(script: &Script) -> Vec<String> {
    let mut calls = script.list_calls();
    calls.retain(|call| call.starts_with("pages"));
    calls
}

#[test]
fn objects_are_deleted_only_after_the_tombstone_and_the_grace_period() {
    let mut script = Script::create_stopped();
    script
        .edit_database(DatabaseCommand::MarkDeleted(None))
        .unwrap();
    assert_eq!(script.catalog.find_database("main"), None);
    assert_eq!(list_page_server_calls(&script), ["pages-1 WriteTombstone"]);
    assert_eq!(
        script.edit_database(DatabaseCommand::Delete),
        Err(CatalogError::Stale)
    );

    // The first page server is slow, so the second one writes it.
    script.advance_time(500);
    script.acknowledge_call("pages-2 WriteTombstone");
    assert!(!script.get_entry().needs_tombstone());
    script.acknowledge_all();
    script.change_leader();
    assert!(script.planner.is_idle() && script.get_entry().is_in_grace_period());

    script.edit_database(DatabaseCommand::Delete).unwrap();
    assert_eq!(
        list_page_server_calls(&script),
        ["pages-1 Delete", "pages-2 Delete"]
    );
    script.acknowledge_all();
    assert_eq!(script.catalog.get_entry(script.id), None);
}

#[test]
fn only_a_writer_that_does_not_serve_is_abandoned() {
    let mut running = Script::create_running();
    for writer in [None, Some(running.get_writer())] {
        let result = running.edit_database(DatabaseCommand::MarkDeleted(writer));
        assert_eq!(result, Err(CatalogError::Stale));
    }
    let mut starting = Script::create_stopped();
    starting.edit_database(DatabaseCommand::Wake).unwrap();
    let removal = format!("{} Remove", starting.get_writer_node());
    let command = DatabaseCommand::MarkDeleted(Some(starting.get_writer()));
    starting.edit_database(command).unwrap();
    assert!(starting.has_call(&removal), "{:?}", starting.list_calls());
}

#[test]
fn a_step_of_the_clock_does_not_shorten_the_grace_period() {
    const DAY_US: u64 = 86_400_000_000;
    let mut script = Script::create_stopped();
    script.catalog.set_time(10 * DAY_US, None);
    script
        .apply_command(Command::RecordUsage(Vec::new()))
        .unwrap();
    assert_eq!(script.catalog.get_deletion_age(script.get_entry()), None);
    script
        .edit_database(DatabaseCommand::MarkDeleted(None))
        .unwrap();
    for day in [12, 8, 10] {
        script.catalog.set_time(day * DAY_US, None);
        script.catalog.set_time(day * DAY_US + 5_000_000, None);
    }
    let age = script.catalog.get_deletion_age(script.get_entry());
    assert_eq!(age, Some(Duration::from_secs(15)));
}

#[test]
fn undeletion_finds_the_database_that_was_deleted_last() {
    let script = Script::create_stopped();
    let mut database = Box::new(script.get_entry().to_definition(3));
    database.name = "shop".into();
    let finish_import = HistoryCommand::FinishCreation {
        verifier: database.verifier.clone(),
        lsn: Lsn(1),
        borrowed_objects: Vec::new(),
    };
    let (mut catalog, mut time_us) = (script.catalog, 0);
    let mut apply = |command| {
        time_us += 1_000_000;
        catalog.set_time(time_us, None);
        apply_command(&mut catalog, command).unwrap();
        DatabaseId(catalog.get_revision().0)
    };
    let ancestor = None;
    let imported_id = apply(Command::BeginCreation { database, ancestor });
    let other_id = apply(build_create_command("shop"));
    apply(Command::Database(
        other_id,
        DatabaseCommand::MarkDeleted(None),
    ));
    apply(Command::History(imported_id, finish_import));
    apply(Command::Database(
        imported_id,
        DatabaseCommand::MarkDeleted(None),
    ));
    let found_id = catalog.find_deleted_database("shop").unwrap().id;
    assert_eq!(
        found_id, imported_id,
        "the earlier deletion would be undone"
    );
}
