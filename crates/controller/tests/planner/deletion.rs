//! The tombstone and the grace period of a deletion.

use tenure_controller::catalog::{CatalogError, DatabaseCommand};

use crate::script::Script;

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
