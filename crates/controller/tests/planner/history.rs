//! The catalog's rules for pins, in the interleavings that a cluster test cannot arrange.

use tenure_controller::catalog::{
    Catalog, CatalogError, Command, DatabaseCommand, Effect, HistoryCommand, Outcome,
};
use tenure_protocol::messages::page_server::{BorrowedObject, CollectionReport};
use tenure_protocol::{DatabaseId, Lsn};

use crate::script::{NODES, apply_command, build_create_command, build_registration};

fn begin_branch(catalog: &mut Catalog, name: &str, ancestor: DatabaseId) -> DatabaseId {
    let Command::CreateDatabase(database) = build_create_command(name) else {
        unreachable!("the command creates a database");
    };
    let ancestor = Some(ancestor);
    apply_command(catalog, Command::BeginCreation { database, ancestor }).unwrap();
    DatabaseId(catalog.get_revision().0)
}

fn finish_branch(catalog: &mut Catalog, id: DatabaseId, object: BorrowedObject) -> Outcome {
    let command = HistoryCommand::FinishCreation {
        verifier: catalog.get_creation(id).unwrap().database.verifier.clone(),
        lsn: Lsn(9),
        borrowed_objects: vec![object],
    };
    apply_command(catalog, Command::History(id, command))
}

/// Reports a complete collection after which `id` refers to no ancestor.
fn release_pins(catalog: &mut Catalog, id: DatabaseId) -> Effect {
    let command = HistoryCommand::FinishCollection {
        changed_at: catalog.get_entry(id).unwrap().history.changed_at,
        report: CollectionReport {
            borrowed_objects: Vec::new(),
            is_complete: true,
        },
    };
    apply_command(catalog, Command::History(id, command)).unwrap()
}

/// Returns a catalog with a database, its branch, and the object that the branch pins.
fn create_catalog() -> (Catalog, DatabaseId, BorrowedObject) {
    let mut catalog = Catalog::default();
    for node in NODES {
        apply_command(&mut catalog, Command::Register(build_registration(node, 1))).unwrap();
    }
    apply_command(&mut catalog, build_create_command("root")).unwrap();
    let owner = DatabaseId(catalog.get_revision().0);
    let object = BorrowedObject { owner, nonce: 7 };
    let child = begin_branch(&mut catalog, "child", owner);
    assert!(catalog.get_pins(owner).is_branch_pending && catalog.find_database("child").is_none());
    finish_branch(&mut catalog, child, object).unwrap();
    (catalog, child, object)
}

#[test]
fn a_pending_branch_keeps_the_pins_of_its_ancestor() {
    let (mut catalog, child, object) = create_catalog();
    // It may have read the child's index from before the collection.
    let grandchild = begin_branch(&mut catalog, "grandchild", child);
    release_pins(&mut catalog, child);
    assert_eq!(catalog.get_pins(object.owner).nonces, [object.nonce]);

    finish_branch(&mut catalog, grandchild, object).unwrap();
    assert_eq!(release_pins(&mut catalog, child), Effect::Done);
    assert!(!catalog.get_entry(object.owner).unwrap().needs_collection());
    let effect = release_pins(&mut catalog, grandchild);
    assert_eq!(effect, Effect::PinsReleased(vec![object.owner]));
    assert_eq!(catalog.get_pins(object.owner), Default::default());
    assert!(catalog.get_entry(object.owner).unwrap().needs_collection());
}

#[test]
fn a_collection_that_began_before_a_release_of_pins_is_not_the_last() {
    let (mut catalog, child, object) = create_catalog();
    let command = HistoryCommand::FinishCollection {
        changed_at: catalog.get_entry(object.owner).unwrap().history.changed_at,
        report: CollectionReport {
            borrowed_objects: Vec::new(),
            is_complete: true,
        },
    };
    apply_command(
        &mut catalog,
        Command::Database(child, DatabaseCommand::Delete),
    )
    .unwrap();
    apply_command(&mut catalog, Command::History(object.owner, command)).unwrap();
    assert!(catalog.get_entry(object.owner).unwrap().needs_collection());
    release_pins(&mut catalog, object.owner);
    assert!(!catalog.get_entry(object.owner).unwrap().needs_collection());
}

#[test]
fn of_two_creations_with_one_name_only_the_first_finishes() {
    let (mut catalog, child, object) = create_catalog();
    let [first, second] = [(); 2].map(|()| begin_branch(&mut catalog, "copy", child));
    finish_branch(&mut catalog, first, object).unwrap();
    let expected = Err(CatalogError::DatabaseExists("copy".into()));
    assert_eq!(finish_branch(&mut catalog, second, object), expected);
    // A late abandonment of a creation that has finished changes nothing.
    let command = Command::History(first, HistoryCommand::AbandonCreation);
    assert_eq!(
        apply_command(&mut catalog, command),
        Err(CatalogError::Stale)
    );
    assert_eq!(catalog.find_database("copy").unwrap().id, first);
}

#[test]
fn a_deleted_branch_keeps_its_pins_during_the_grace_period() {
    let (mut catalog, child, object) = create_catalog();
    let command = Command::Database(child, DatabaseCommand::MarkDeleted(None));
    apply_command(&mut catalog, command).unwrap();
    assert_eq!(catalog.get_pins(object.owner).nonces, [object.nonce]);
    let cleanups = catalog.get_entry(child).unwrap().cleanups.to_vec();
    for command in [
        DatabaseCommand::FinishCleanups(cleanups),
        DatabaseCommand::Delete,
    ] {
        apply_command(&mut catalog, Command::Database(child, command)).unwrap();
    }
    assert_eq!(catalog.get_pins(object.owner), Default::default());
}

#[test]
fn a_creation_leaves_the_acceptors_that_were_drained_meanwhile() {
    let (mut catalog, child, object) = create_catalog();
    let id = begin_branch(&mut catalog, "grandchild", child);
    let node = catalog.get_creation(id).unwrap().database.acceptors[0].clone();
    let spare = build_registration("acceptor-4", 1);
    apply_command(&mut catalog, Command::Register(spare)).unwrap();
    let command = Command::SetDraining {
        node: node.clone(),
        is_draining: true,
        policy: None,
    };
    apply_command(&mut catalog, command).unwrap();
    finish_branch(&mut catalog, id, object).unwrap();
    let acceptors = &catalog.get_database(id).unwrap().acceptors;
    assert!(
        acceptors.len() == 3 && !acceptors.contains(&node),
        "{acceptors:?}"
    );
}
