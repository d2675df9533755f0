//! Upgrades the catalog of a stopped cluster, and passes the catalog's version to this controller's
//! connections, from which it spreads to all nodes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_node::{get_build, wait_at_failpoint};
use tenure_protocol::UnsupportedVersion;
use tenure_protocol::messages::controller::{Refusal, Registration};

use super::{Controller, PROPOSAL_RETRY_DELAY};
use crate::catalog::{Catalog, Command};
use crate::requests::RequestError;

const FIRST_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Each step depends only on the catalog, so the next leader continues an interrupted upgrade.
pub(super) async fn upgrade_outdated_catalog(controller: Arc<Controller>) -> Infallible {
    let operator = controller.node.get_operator_channel();
    let mut failures = operator.track_failures("upgrade the catalog");
    while let Some(command) = controller.read_catalog(Catalog::plan_upgrade_step) {
        match controller.propose_command(command).await {
            Ok(_) => {
                failures.record_success();
                wait_at_failpoint("after-upgrade-step").await;
            }
            Err(error) => {
                failures.record_failure(error.to_string());
                tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
            }
        }
    }
    std::future::pending().await
}

impl Controller {
    /// Fails if the catalog's version does not permit `command`.
    pub(super) fn check_proposal_version(&self, command: &Command) -> Result<(), RequestError> {
        self.read_catalog(|catalog| {
            if catalog.is_outdated()
                && !matches!(command, Command::SetBuild { .. } | Command::RaiseVersion(_))
            {
                return Err(RequestError::Timeout("the upgrade of the catalog"));
            }
            Ok(catalog.check_command_version(command)?)
        })
    }

    /// Returns once the catalog is too new for this build.
    pub async fn follow_cluster_version(&self) -> UnsupportedVersion {
        let mut revisions = self.replica.watch_revision();
        loop {
            let version = self.read_catalog(Catalog::get_version);
            // An older version may be one that the replay of the log passes through.
            if let Err(error @ UnsupportedVersion::BuildTooOld(..)) =
                get_build().versions.check_version(version)
            {
                return error;
            }
            // A leader calls nodes before it has registered.
            if let Some(cluster_id) = self.read_catalog(Catalog::get_cluster_id) {
                (self.node.get_secret()).record_cluster_version(cluster_id, version);
                self.node.get_secret().set_cluster_id(cluster_id);
            }
            // The wait fails only without a sender, which the replica holds.
            let _ = revisions.changed().await;
        }
    }

    /// Makes every later message carry the catalog's version, which [`Self::follow_cluster_version`] does only soon.
    pub fn announce_cluster_version(&self, cluster_id: u64) {
        let version = self.read_catalog(Catalog::get_version);
        (self.node.get_secret()).record_cluster_version(cluster_id, version);
    }

    /// An empty catalog gets its version from the first registration, just after the election.
    pub async fn wait_for_cluster_version(&self) -> Result<(), RequestError> {
        let mut revisions = self.replica.watch_revision();
        let wait = async {
            while !self.read_catalog(Catalog::has_version) && revisions.changed().await.is_ok() {}
        };
        (tokio::time::timeout(FIRST_REGISTRATION_TIMEOUT, wait).await)
            .map_err(|_| RequestError::Timeout("the leader's registration"))
    }

    /// Shows the operator a build that the catalog is about to refuse. Also keeps a newer build than
    /// the leader's from choosing the version of a new cluster.
    pub(super) fn check_build(&self, registration: &Registration) -> Result<(), RequestError> {
        let versions = registration.build.versions;
        if !self.read_catalog(Catalog::has_version) {
            return (versions.newest <= get_build().versions.newest)
                .then_some(())
                .ok_or(RequestError::Timeout("the leader's registration"));
        }
        if let Err(error) = versions.check_version(self.read_catalog(Catalog::get_format_version)) {
            self.refusals.record_refusal(Refusal {
                peer: registration.peer.clone(),
                role: registration.role,
                reason: error.to_string(),
            });
        }
        Ok(())
    }
}
