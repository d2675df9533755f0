//! Obtains an incarnation, and finds out when it has ended.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tenure_protocol::messages::controller::{
    ControllerRequest, ControllerResponse, IncarnationCheck, IncarnationStatus, Refusal,
    Registration,
};
use tenure_protocol::{CatalogId, Revision, Role};

use super::Node;
use crate::{NodeError, get_build};

const REFUSAL_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A process that gets no probe for this long asks the leader whether it is still current.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const ADDRESS_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// Returns this node's registration with a fresh nonce, for the role to complete.
    pub fn create_registration(&self) -> Registration {
        Registration {
            peer: self.shared.peer.clone(),
            role: self.shared.role,
            size: None,
            shard_count: 1,
            max_writer_count: None,
            sql_address: None,
            failure_domain: self.shared.options.failure_domain.clone(),
            nonce: rand::random(),
            replaced_incarnation: Revision::ZERO,
            store_location: None,
            previous_store_locations: Vec::new(),
            build: get_build().clone(),
        }
    }

    /// Waits until a controller has recorded `registration`, and returns the new incarnation.
    pub async fn register(&self, registration: Registration) -> Result<Revision, NodeError> {
        let (catalog, incarnation) = self.request_incarnation(registration).await?;
        self.adopt_incarnation(catalog, incarnation);
        Ok(incarnation)
    }

    /// Like [`Self::register`], but returns `None` instead of joining another catalog than `expected`.
    pub async fn register_with_catalog(
        &self,
        registration: Registration,
        expected: CatalogId,
    ) -> Result<Option<Revision>, NodeError> {
        let (catalog, incarnation) = self.request_incarnation(registration).await?;
        if catalog != expected {
            return Ok(None);
        }
        self.adopt_incarnation(catalog, incarnation);
        Ok(Some(incarnation))
    }

    fn adopt_incarnation(&self, catalog: CatalogId, incarnation: Revision) {
        self.shared.secret.set_cluster_id(catalog.cluster_id);
        let previous = self.shared.catalog_id.lock().replace(catalog);
        // The revisions of two clusters are not comparable.
        if previous.is_some_and(|previous| previous.cluster_id != catalog.cluster_id) {
            self.shared.live_gateways.send_replace(Default::default());
        }
        tracing::info!(%incarnation, address = %self.shared.peer.address, "registered");
        self.set_incarnation(Some(incarnation));
        self.shared.has_successor.store(false, Ordering::SeqCst);
    }

    async fn request_incarnation(
        &self,
        mut registration: Registration,
    ) -> Result<(CatalogId, Revision), NodeError> {
        // Two processes would otherwise take the id from each other without end. A probe for a later
        // incarnation shows that the successor's address leads here. A former leader probes for this one.
        if self.has_successor() {
            // A restored catalog probes the backup's address, and would count outdated logs.
            let required_epoch = (*self.shared.catalog_id.lock())
                .filter(|_| self.shared.role == Role::Acceptor)
                .map(|catalog| catalog.epoch);
            let superseded = *self.shared.last_incarnation.lock();
            let is_for_successor = |probed: Revision| {
                probed > superseded && required_epoch.is_none_or(|it| probed.get_epoch() == it)
            };
            let mut probed = self.shared.probed_incarnation.subscribe();
            while probed.changed().await.is_ok() && !is_for_successor(*probed.borrow()) {}
        }
        let client = self.create_controller_client();
        let reason = loop {
            let request = ControllerRequest::Register(registration.clone());
            match client.call(&request).await {
                Ok(ControllerResponse::Registered {
                    incarnation,
                    cluster_id,
                }) => {
                    let epoch = incarnation.get_epoch();
                    return Ok((CatalogId { cluster_id, epoch }, incarnation));
                }
                Ok(ControllerResponse::NotRegistered { incarnation }) => {
                    registration.replaced_incarnation = incarnation;
                }
                Ok(response) => break format!("unexpected {response:?}"),
                Err(error) => break error.to_string(),
            }
        };
        Err(NodeError::RegistrationRefused(reason))
    }

    /// Ends the incarnation, so that the node counts as down, and keeps telling the controllers
    /// and through them the operator why it does not register.
    pub async fn report_refusal(&self, reason: String) -> Infallible {
        self.set_incarnation(None);
        self.send_refusals(reason).await
    }

    pub(super) async fn send_refusals(&self, reason: String) -> Infallible {
        tracing::error!("{reason}");
        let request = ControllerRequest::ReportRefusal(Refusal {
            peer: self.shared.peer.clone(),
            role: self.shared.role,
            reason,
        });
        let client = self.create_controller_client();
        loop {
            // The next report takes the place of one that failed.
            let _ = client.call(&request).await;
            tokio::time::sleep(REFUSAL_REPORT_INTERVAL).await;
        }
    }

    /// Returns once `incarnation` has ended. If another process has taken the id, this one closes its
    /// connections, and its next registration waits.
    pub async fn wait_until_superseded(&self, incarnation: Revision) {
        let mut probed = self.shared.probed_incarnation.subscribe();
        loop {
            tokio::select! {
                biased;
                // The wait fails only without a sender, which `self` holds.
                _ = probed.changed() => if *probed.borrow_and_update() > incarnation {
                    break;
                },
                () = self.poll_incarnation(incarnation) => break,
            }
        }
        tracing::warn!(%incarnation, "the catalog has replaced this incarnation");
    }

    /// Returns once the leader says that `incarnation` is not current.
    async fn poll_incarnation(&self, incarnation: Revision) {
        loop {
            tokio::time::sleep(PROBE_TIMEOUT).await;
            match self.fetch_incarnation_status(incarnation).await {
                None | Some(IncarnationStatus::Current) => {}
                Some(IncarnationStatus::Ended) => return,
                Some(IncarnationStatus::Superseded { address }) => {
                    let id = &self.shared.peer.id;
                    tracing::error!("a process at {address} has registered as {id}; stop this one");
                    self.shared.has_successor.store(true, Ordering::SeqCst);
                    return self.shared.secret.close_connections();
                }
            }
        }
    }

    async fn fetch_incarnation_status(&self, incarnation: Revision) -> Option<IncarnationStatus> {
        let request = ControllerRequest::CheckIncarnation(IncarnationCheck {
            peer: self.shared.peer.clone(),
            role: self.shared.role,
            incarnation,
        });
        match self.create_controller_client().call(&request).await {
            Ok(ControllerResponse::IncarnationStatus(status)) => Some(status),
            _ => None,
        }
    }

    /// Returns whether the catalog may have this node's id at another address.
    pub async fn has_other_registered_address(&self) -> bool {
        // The controllers may start over meanwhile, and then do not answer.
        let status = tokio::time::timeout(
            ADDRESS_CHECK_TIMEOUT,
            self.fetch_incarnation_status(Revision::ZERO),
        )
        .await;
        status.map_or(true, |status| {
            matches!(status, Some(IncarnationStatus::Superseded { address }) if address != self.shared.peer.address)
        })
    }

    pub(super) fn has_successor(&self) -> bool {
        self.shared.has_successor.load(Ordering::SeqCst)
    }

    /// Registers, and does so again whenever the incarnation is superseded.
    pub async fn maintain_registration(
        &self,
        create_registration: impl Fn() -> Registration,
    ) -> Result<Infallible, NodeError> {
        loop {
            let incarnation = self.register(create_registration()).await?;
            let knows_database =
                || self.shared.role == Role::Controller || self.is_bound_to_cluster();
            tokio::select! {
                () = self.wait_until_superseded(incarnation) => {}
                () = self.wait_for_other_cluster(knows_database) => {}
            }
        }
    }
}
