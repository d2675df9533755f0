//! Keeps a restore from counting an acceptor's replaced disk instead of its replacement.
//!
//! The previous process cannot know that it was replaced, and the backup may be older than that. So
//! the leader records each acceptor's addresses and disks in the object store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use smol_str::SmolStr;
use tenure_protocol::messages::controller::{ControllerRequest, Refusal};
use tenure_protocol::messages::page_server::{AcceptorRecord, PageServerRequest};
use tenure_protocol::{NodeId, Peer, Role};

use super::{Controller, StoreError};
use crate::catalog::Command;
use crate::requests::RequestError;

const RECORD_INTERVAL: Duration = Duration::from_millis(250);
/// The next attempt may choose another page server.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
#[error(
    "processes at {address} and {1} both run as {id}. Stop the one that was replaced, and repeat the restore",
    address = .0.address, id = .0.id
)]
pub(crate) struct DuplicateAcceptor(Peer, SmolStr);

pub(super) async fn record_acceptors(controller: Arc<Controller>) -> Infallible {
    let mut recorded_revisions = BTreeMap::new();
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        let incarnation = controller.find_newest_page_server_incarnation();
        let mut records = controller.read_catalog(|it| it.get_acceptor_records().by_node.clone());
        records.retain(|id, record| {
            recorded_revisions.get(id) != Some(&(record.revision, incarnation))
        });
        for (id, record) in records {
            let revision = record.revision;
            match tokio::time::timeout(WRITE_TIMEOUT, controller.record_acceptor(&id, record)).await
            {
                Ok(Ok(())) => _ = recorded_revisions.insert(id, (revision, incarnation)),
                result => tracing::debug!(?result, "cannot record acceptor {id}"),
            }
        }
    }
}

impl Controller {
    /// Writes every record now, since [`record_acceptors`] may not have, and a restore asks for them.
    /// A backup or a node's removal must not depend on the object store, so a failure is only logged.
    pub async fn flush_acceptor_records(self: &Arc<Self>) {
        let records = self.read_catalog(|it| it.get_acceptor_records().by_node.clone());
        let write_record = |(id, record): (NodeId, AcceptorRecord)| async move {
            self.record_acceptor(&id, record).await
        };
        let writes = try_join_all(Vec::from_iter(records.into_iter().map(write_record)));
        let result = tokio::time::timeout(FLUSH_TIMEOUT, writes).await;
        if !matches!(result, Ok(Ok(_))) {
            tracing::warn!(?result, "cannot record the acceptors' disks");
        }
    }

    async fn record_acceptor(
        self: &Arc<Self>,
        id: &NodeId,
        record: AcceptorRecord,
    ) -> Result<(), StoreError> {
        let store = (self.choose_store_endpoint()).ok_or(StoreError::NoPageServer)?;
        let command = Command::FinishAcceptorRecord(id.clone(), record.revision);
        let request = PageServerRequest::WriteAcceptorRecord((id.clone(), record));
        self.query_store(&store, request, |_| Some(())).await?;
        if self.read_catalog(|it| it.get_acceptor_records().unrecorded_ids.contains(id)) {
            self.propose_command(command).await?;
        }
        Ok(())
    }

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
    pub fn check_no_duplicate(&self, peer: &Peer) -> Result<(), DuplicateAcceptor> {
        let registered = self.read_catalog(|catalog| {
            (catalog.is_restoring() && catalog.has_registered_in_epoch(&peer.id))
                .then(|| catalog.get_nodes()[&peer.id].get_peer())
        });
        match registered.filter(|it| it != peer) {
            Some(other) => Err(DuplicateAcceptor(peer.clone(), other.address)),
            None => Ok(()),
        }
    }
}
