//! The order of the steps of a restore in place.

use tenure_controller::catalog::{CatalogError, Command, DatabaseCommand, HistoryCommand, Outcome};
use tenure_protocol::messages::page_server::BorrowedObject;
use tenure_protocol::{DatabaseId, LoginAccess, Lsn};

use crate::script::Script;

fn begin_replacement(script: &mut Script) -> DatabaseId {
    let command = Command::BeginReplacement {
        database: script.get_entry().to_definition(3).into(),
        replaced: script.id,
        source: script.id,
    };
    script.apply_command(command).unwrap();
    script.get_entry().get_lineage().successor.unwrap()
}

fn finish_replacement(script: &mut Script, id: DatabaseId, first_lsn: u64) -> Outcome {
    let command = HistoryCommand::FinishCreation {
        verifier: script.get_entry().verifier.clone(),
        lsn: Lsn(first_lsn),
        borrowed_objects: vec![BorrowedObject {
            owner: script.id,
            nonce: 7,
        }],
    };
    script.apply_command(Command::History(id, command))
}

#[test]
fn name_passes_only_from_the_seal_that_precedes_the_first_lsn() {
    let script = &mut Script::create_running();
    let id = begin_replacement(script);
    assert!(script.has_call("gateway-1 RevokeSessions"));
    assert_eq!(finish_replacement(script, id, 1), Err(CatalogError::Stale));
    script.stop_writer(Lsn(9));
    script.acknowledge_all();
    assert_eq!(
        script.edit_database(DatabaseCommand::Wake),
        Err(CatalogError::ReplacementInProgress)
    );
    assert_eq!(finish_replacement(script, id, 9), Err(CatalogError::Stale));
    assert_eq!(script.catalog.find_database("main").unwrap().id, script.id);

    finish_replacement(script, id, 10).unwrap();
    assert_eq!(script.catalog.find_database("main").unwrap().id, id);
    assert_eq!(script.catalog.get_pins(script.id).nonces, [7]);
}

#[test]
fn wake_and_tombstone_wait_for_the_access_record() {
    let script = &mut Script::create_stopped();
    let id = begin_replacement(script);
    finish_replacement(script, id, 1).unwrap();
    let wake = Command::Database(id, DatabaseCommand::Wake);
    assert_eq!(
        script.apply_command(wake.clone()),
        Err(CatalogError::ReplacementInProgress)
    );
    assert!(!script.has_call("pages-1 WriteTombstone"));
    assert_eq!(
        script.edit_database(DatabaseCommand::Delete),
        Err(CatalogError::Stale)
    );

    let cleanups = script.catalog.get_entry(id).unwrap().cleanups.to_vec();
    let command = Command::Database(id, DatabaseCommand::FinishCleanups(cleanups));
    script.apply_command(command).unwrap();
    assert!(script.has_call("pages-1 WriteTombstone"));
    script.apply_command(wake).unwrap();
}

#[test]
fn abandoned_replacement_cannot_finish() {
    let script = &mut Script::create_stopped();
    let id = begin_replacement(script);
    let command = Command::History(id, HistoryCommand::AbandonCreation);
    script.apply_command(command).unwrap();
    assert_eq!(finish_replacement(script, id, 1), Err(CatalogError::Stale));
    script.edit_database(DatabaseCommand::Wake).unwrap();
}

#[test]
fn successor_has_the_revocations_from_during_the_restore() {
    let script = &mut Script::create_stopped();
    let command = DatabaseCommand::CreateLogin {
        name: "app".into(),
        verifier: script.get_entry().verifier.clone(),
        access: LoginAccess::ReadWrite,
    };
    script.edit_database(command).unwrap();
    let id = begin_replacement(script);
    for command in [
        DatabaseCommand::DeleteLogin("app".into()),
        DatabaseCommand::SetSuspended(true),
    ] {
        script.edit_database(command).unwrap();
    }
    finish_replacement(script, id, 1).unwrap();
    let successor = script.catalog.get_entry(id).unwrap();
    assert!(successor.logins.is_empty() && successor.is_suspended);
}

#[test]
fn undeletion_ignores_a_predecessor_that_was_replaced_under_a_fast_clock() {
    let script = &mut Script::create_running();
    script.catalog.set_time(600_000_000, None);
    let id = begin_replacement(script);
    script.stop_writer(Lsn(9));
    script.acknowledge_all();
    finish_replacement(script, id, 10).unwrap();
    let cleanups = script.catalog.get_entry(id).unwrap().cleanups.to_vec();
    let command = Command::Database(id, DatabaseCommand::FinishCleanups(cleanups));
    script.apply_command(command).unwrap();
    script.catalog.set_time(1_000_000, None);
    let command = Command::Database(id, DatabaseCommand::MarkDeleted(None));
    script.apply_command(command).unwrap();
    let found = script.catalog.find_deleted_database("main");
    assert_eq!(found.map(|it| it.id), Some(id));
}
