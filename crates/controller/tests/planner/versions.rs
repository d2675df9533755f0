//! When the cluster version rises, and which builds may register.

use tenure_controller::catalog::{
    Catalog, CatalogError, Command, DatabaseCommand, Health, HealthChange, Outcome, stored,
};
use tenure_controller::raft::Payload;
use tenure_protocol::{ClusterVersion, DatabaseId, UnsupportedVersion, VersionRange};

use crate::script::{Script, apply_command, build_create_command, build_registration};

const OLD: VersionRange = VersionRange::new(6, 6);
const NEW: VersionRange = VersionRange::new(6, 7);

fn register_node(catalog: &mut Catalog, name: &str, versions: VersionRange) -> Outcome {
    let mut registration = build_registration(name, catalog.get_revision().0);
    registration.build.versions = versions;
    apply_command(catalog, Command::Register(registration))
}

fn raise_version(catalog: &mut Catalog, version: u16) -> Outcome {
    apply_command(catalog, Command::RaiseVersion(ClusterVersion(version)))
}

/// Returns a catalog of version 6 in which only `gateway-1` has the old build.
fn create_mixed_catalog() -> Catalog {
    let mut catalog = Catalog::default();
    register_node(&mut catalog, "gateway-1", OLD).unwrap();
    for name in ["acceptor-1", "acceptor-2", "acceptor-3", "pages-1"] {
        register_node(&mut catalog, name, NEW).unwrap();
    }
    apply_command(&mut catalog, build_create_command("main")).unwrap();
    catalog
}

#[test]
fn a_new_cluster_starts_at_the_newest_version() {
    assert_eq!(
        Script::create_stopped().catalog.get_version(),
        ClusterVersion::NEWEST
    );
}

#[test]
fn an_old_node_that_is_down_prevents_the_raise_until_it_is_removed() {
    let catalog = &mut create_mixed_catalog();
    let change = HealthChange {
        node: "gateway-1".into(),
        incarnation: catalog.get_nodes()[&"gateway-1".into()].incarnation,
        health: Health::Expired,
    };
    apply_command(catalog, Command::SetHealth(vec![change])).unwrap();
    let message = raise_version(catalog, 7).unwrap_err().to_string();
    assert!(
        message.contains("by gateway-1 (version 6, down)."),
        "{message}"
    );

    apply_command(catalog, Command::RemoveNode("gateway-1".into())).unwrap();
    raise_version(catalog, 7).unwrap();
    let expected = UnsupportedVersion::BuildTooOld(OLD, ClusterVersion(7));
    assert_eq!(
        register_node(catalog, "gateway-1", OLD),
        Err(expected.into())
    );
    assert!(matches!(
        raise_version(catalog, 6),
        Err(CatalogError::VersionLowered { .. })
    ));
}

#[test]
fn a_rollback_that_precedes_the_raise_prevents_it() {
    let catalog = &mut create_mixed_catalog();
    register_node(catalog, "gateway-1", NEW).unwrap();
    register_node(catalog, "pages-1", OLD).unwrap();
    assert!(matches!(
        raise_version(catalog, 7),
        Err(CatalogError::NodesNotUpgraded { .. })
    ));
    assert_eq!(catalog.get_version(), ClusterVersion(6));
}

#[test]
fn the_old_build_can_read_every_snapshot_until_the_raise() {
    let catalog = &mut create_mixed_catalog();
    register_node(catalog, "gateway-1", NEW).unwrap();
    let decode_as_old =
        |catalog: &Catalog| stored::decode_value::<Catalog>(&catalog.encode(), OLD.newest);

    assert_eq!(decode_as_old(catalog).unwrap(), *catalog);

    raise_version(catalog, 7).unwrap();
    assert!(decode_as_old(catalog).is_err());
}

#[test]
fn an_outdated_catalog_is_upgraded_although_a_node_never_returns() {
    let catalog = &mut Catalog::default();
    for name in ["gateway-1", "acceptor-1"] {
        register_node(catalog, name, VersionRange::new(2, 2)).unwrap();
    }
    let command = Command::Database(DatabaseId(1), DatabaseCommand::SetSuspended(true));
    assert!(catalog.check_command_version(&command).is_err());
    register_node(catalog, "gateway-1", NEW).unwrap_err();

    while let Some(step) = catalog.plan_upgrade_step() {
        apply_command(catalog, step).unwrap();
    }
    assert_eq!(catalog.get_version(), ClusterVersion::OLDEST_SUPPORTED);
    assert_eq!(catalog.check_command_version(&command), Ok(()));
    register_node(catalog, "gateway-1", NEW).unwrap();
    let message = raise_version(catalog, 7).unwrap_err().to_string();
    assert!(message.contains("by acceptor-1 (version 6"), "{message}");
}
