//! The cluster version, and the builds that decide whether it can rise.
//!
//! Raft orders registrations and raises. So either a raise sees a node's old build and fails, or that
//! build's registration sees the new version and fails.

use tenure_protocol::messages::controller::Registration;
use tenure_protocol::{Build, ClusterVersion, Lsn, NodeId, Revision};

use super::{Catalog, CatalogError, Command, Effect, NodeEntry, Outcome, stored};

impl Catalog {
    pub fn get_version(&self) -> ClusterVersion {
        self.version.unwrap_or(ClusterVersion::FIRST_NEGOTIATED)
    }

    /// Returns the version in which commands, snapshots and backups are encoded.
    pub fn get_format_version(&self) -> ClusterVersion {
        self.get_version().max(ClusterVersion::OLDEST_SUPPORTED)
    }

    /// Returns whether the version is one that no node can register with.
    pub fn is_outdated(&self) -> bool {
        self.version
            .is_some_and(|version| version < ClusterVersion::OLDEST_SUPPORTED)
    }

    /// Returns the next command that takes an [outdated](Self::is_outdated) catalog to the oldest
    /// supported version. A process without that version cannot connect, so its build no longer counts.
    pub fn plan_upgrade_step(&self) -> Option<Command> {
        let version = self
            .is_outdated()
            .then_some(ClusterVersion::OLDEST_SUPPORTED)?;
        let mut nodes = self.nodes.iter();
        Some(
            match nodes.find(|node| !node.registration.build.versions.contains(version)) {
                Some(node) => Command::SetBuild {
                    node: node.get_id().clone(),
                    incarnation: node.incarnation,
                    build: Build::create_unknown(version),
                },
                None => Command::RaiseVersion(version),
            },
        )
    }

    /// Returns false while the next registration would choose the version.
    pub fn has_version(&self) -> bool {
        self.version.is_some()
    }

    /// Fails if `command` must not be proposed, because another controller may be unable to apply it.
    pub fn check_command_version(&self, command: &Command) -> Result<(), CatalogError> {
        self.require_version(stored::get_required_version(command))
    }

    pub fn require_version(&self, required: ClusterVersion) -> Result<(), CatalogError> {
        let actual = self.get_version();
        (required <= actual)
            .then_some(())
            .ok_or(CatalogError::VersionRequired { actual, required })
    }

    pub(super) fn register_node(&mut self, registration: Registration) -> Outcome {
        let versions = registration.build.versions;
        if let Some(version) = self.version {
            versions.check_version(version)?;
        }
        self.cluster_id.get_or_insert(registration.nonce);
        let previous = (self.nodes.0.get(&registration.peer.id)).map(NodeEntry::get_peer);
        let was_removed = self.nodes.get(&registration.peer.id).is_none();
        let effect = self.nodes.register(self.revision, registration)?;
        if let Some(previous) = previous {
            if was_removed {
                self.record_return(&previous.id);
            }
            self.record_address(&previous.id, previous.address);
        }
        if versions.newest >= ClusterVersion::FIRST_NEGOTIATED {
            self.version.get_or_insert(versions.newest);
        }
        Ok(effect)
    }

    pub(super) fn set_build(
        &mut self,
        id: &NodeId,
        incarnation: Revision,
        build: Build,
    ) -> Outcome {
        let node = self.nodes.get_mut(id)?;
        if node.incarnation == incarnation {
            node.registration.build = build;
        }
        Ok(Effect::Done)
    }

    pub(super) fn raise_version(&mut self, version: ClusterVersion) -> Outcome {
        let actual = self.get_version();
        if version < actual {
            return Err(CatalogError::VersionLowered {
                actual,
                requested: version,
            });
        }
        let is_unsupported =
            |node: &&NodeEntry| !node.registration.build.versions.contains(version);
        let nodes = Vec::from_iter(self.nodes.iter().filter(is_unsupported).map(describe_build));
        if !nodes.is_empty() {
            return Err(CatalogError::NodesNotUpgraded { version, nodes });
        }
        if actual < ClusterVersion(4) && version >= ClusterVersion(4) {
            self.databases.update_matching(
                |database| database.get_last_sealed_lsn() > Lsn::ZERO,
                |database| database.history.advanced_at = Some(self.revision),
            );
        }
        self.version = Some(version);
        if actual < ClusterVersion(6) && version >= ClusterVersion(6) {
            self.renew_acceptor_records();
        }
        Ok(Effect::Done)
    }
}

fn describe_build(node: &NodeEntry) -> String {
    let state = if node.is_up() { "" } else { ", down" };
    format!(
        "{} ({}{state})",
        node.get_id(),
        node.registration.build.versions
    )
}
