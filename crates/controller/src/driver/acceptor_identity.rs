//! Keeps a restore from counting an acceptor's replaced disk instead of its replacement.
//!
//! The previous process cannot know that it was replaced, and the backup may be older than that. So
//! the leader records each change of an acceptor's address in the object store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::controller::{ControllerRequest, Refusal};
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{Epoch, Peer, Role};

use super::inventory::iter_peers;
use super::{Controller, InventoryError, StoreEndpoint};
use crate::catalog::{Catalog, Command, RestoreStep};
use crate::planner::Inventory;
use crate::requests::RequestError;

const RECORD_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn record_addresses(controller: Arc<Controller>) -> Infallible {
    let mut recorded = BTreeMap::new();
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        let changes = controller.read_catalog(|catalog| {
            let entries = catalog.get_acceptor_records().addresses.iter();
            let changed = entries.filter(|(id, addresses)| recorded.get(*id) != Some(*addresses));
            Vec::from_iter(changed.map(|(id, addresses)| (id.clone(), addresses.clone())))
        });
        for change in changes {
            let Some(store) = controller.choose_store_endpoint() else {
                break;
            };
            let request = PageServerRequest::WriteAcceptorAddresses(change.clone());
            match controller.query_store(&store, request, |_| Some(())).await {
                Ok(()) => recorded.extend([change]),
                Err(error) => tracing::debug!(%error, "cannot record an acceptor's address"),
            }
        }
    }
}

impl Controller {
    /// During a restore, no process takes an acceptor's id from another, and none is told that it
    /// is superseded: the order of their registrations does not show which has the current disk.
    pub(super) fn check_sole_process(
        &self,
        request: &ControllerRequest,
    ) -> Result<(), RequestError> {
        let (peer, role) = match request {
            ControllerRequest::Register(registration) => (&registration.peer, registration.role),
            ControllerRequest::CheckIncarnation(check) => (&check.peer, check.role),
            _ => return Ok(()),
        };
        if role != Role::Acceptor {
            return Ok(());
        }
        self.check_no_duplicate(peer).map_err(|error| {
            let (peer, reason) = (peer.clone(), error.to_string());
            self.refusals.record_refusal(Refusal { peer, role, reason });
            RequestError::Timeout("the restore")
        })
    }

    /// Fails if a process at another address than `peer` has registered with its id in this restore.
    pub(super) fn check_no_duplicate(&self, peer: &Peer) -> Result<(), InventoryError> {
        let registered = self.read_catalog(|catalog| {
            (catalog.is_restoring() && catalog.has_registered_in_epoch(&peer.id))
                .then(|| catalog.get_nodes()[&peer.id].get_peer())
        });
        match registered.filter(|it| it != peer) {
            Some(other) => Err(InventoryError::DuplicateAcceptor(
                peer.clone(),
                other.address,
            )),
            None => Ok(()),
        }
    }

    /// Copies the recorded addresses to the catalog. Fails if an acceptor with logs in `inventory`,
    /// or one that waits to register, is at a former address.
    pub async fn restore_acceptor_addresses(
        self: &Arc<Self>,
        epoch: Epoch,
        store: &StoreEndpoint,
        inventory: &Inventory,
        backup: &Catalog,
        is_rehearsal: bool,
    ) -> Result<(), InventoryError> {
        if !self.read_catalog(Catalog::has_acceptor_records) {
            return Ok(());
        }
        let nodes = self.read_catalog(|catalog| catalog.get_nodes().clone());
        for peer in Vec::from_iter(iter_peers(nodes.iter(), Role::Acceptor)) {
            let extract_addresses = |response| match response {
                PageServerResponse::AcceptorAddresses(addresses) => Some(addresses),
                _ => None,
            };
            let request = PageServerRequest::ReadAcceptorAddresses(peer.id.clone());
            let mut addresses = self.query_store(store, request, extract_addresses).await?;
            // No catalog has seen the change if the acceptor joined the empty one.
            if addresses.is_empty() {
                let previous = backup.get_nodes().get(&peer.id).map(|node| node.get_peer());
                addresses.extend(previous.filter(|it| *it != peer).map(|it| it.address));
            }
            let Some((current, former)) = addresses.split_last() else {
                continue;
            };
            let has_logs = (inventory.logs.values().flatten()).any(|(id, _)| *id == peer.id);
            let mut processes = self.refusals.list_peers(Role::Acceptor);
            processes.extend(has_logs.then(|| peer.clone()));
            processes.retain(|it| it.id == peer.id && former.contains(&it.address));
            if let Some(process) = processes.pop() {
                return Err(InventoryError::ReplacedAcceptor(process, current.clone()));
            }
            // A rehearsal's own acceptor replaces none of the backup's cluster.
            if is_rehearsal && !has_logs {
                continue;
            }
            let step = RestoreStep::SetAcceptorAddresses(peer.id, addresses);
            self.propose_command(Command::Restore(epoch, step)).await?;
        }
        Ok(())
    }
}
