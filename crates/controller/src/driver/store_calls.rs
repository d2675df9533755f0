//! Reads and writes the object store through a page server.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::IteratorRandom;
use tenure_protocol::messages::page_server::{AccessRecord, PageServerRequest, PageServerResponse};
use tenure_protocol::{CatalogId, DatabaseId, NodeId, Peer, Revision, Role};

use super::Controller;
use crate::requests::RequestError;

/// One call may list all databases, or write the indexes of thousands. A dead peer fails it sooner.
const STORE_CALL_TIMEOUT: Duration = Duration::from_mins(10);
pub(crate) const MAX_CONCURRENT_CALL_COUNT: usize = 128;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("no page server answers, and a restore needs the object store")]
    NoPageServer,
    #[error("page server {node} cannot use the object store: {reason}")]
    ObjectStore { node: NodeId, reason: String },
}

/// Calls name the restore's own catalog, so that they fail once a later restore has the store.
pub(crate) struct StoreEndpoint {
    pub page_server: Peer,
    pub catalog: Option<CatalogId>,
}

impl Controller {
    /// Returns any page server that is up, except during a restore.
    pub(super) fn choose_store_endpoint(&self) -> Option<StoreEndpoint> {
        self.read_catalog(|catalog| {
            let nodes = catalog.get_nodes().iter_role(Role::PageServer);
            let node = nodes.filter(|node| node.is_up()).choose(&mut rand::rng())?;
            (!catalog.is_restoring()).then(|| StoreEndpoint {
                page_server: node.get_peer(),
                catalog: catalog.get_id(),
            })
        })
    }

    /// A page server registers again whenever it changes to a copy of the store.
    pub(super) fn find_newest_page_server_incarnation(&self) -> Option<Revision> {
        self.read_catalog(|catalog| {
            let nodes = catalog.get_nodes().iter_role(Role::PageServer);
            nodes.map(|node| node.incarnation).max()
        })
    }

    /// The inner error is the revision of a corrupt record.
    pub async fn read_access_record(
        &self,
        store: &StoreEndpoint,
        id: DatabaseId,
    ) -> Result<Result<Option<Box<AccessRecord>>, Revision>, StoreError> {
        let request = PageServerRequest::ReadAccessRecord((id, Revision(u64::MAX)));
        self.query_store(store, request, extract_access_record)
            .await
    }

    pub async fn list_stored_ids(
        &self,
        store: &StoreEndpoint,
        request: PageServerRequest,
    ) -> Result<Vec<DatabaseId>, StoreError> {
        let extract_ids = |response| match response {
            PageServerResponse::StoredIds(ids) => Some(ids),
            _ => None,
        };
        self.query_store(store, request, extract_ids).await
    }

    pub async fn write_to_store(
        &self,
        store: &StoreEndpoint,
        requests: Vec<PageServerRequest>,
    ) -> Result<(), StoreError> {
        stream::iter(requests)
            .map(|request| self.query_store(store, request, |_| Some(())))
            .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
            .try_collect()
            .await
    }

    pub async fn query_store<T>(
        &self,
        store: &StoreEndpoint,
        request: PageServerRequest,
        extract_result: impl FnOnce(PageServerResponse) -> Option<T>,
    ) -> Result<T, StoreError> {
        let (peer, call) = (&store.page_server, (store.catalog, request));
        let reason = match self
            .clients
            .page_servers
            .call(peer, &call, STORE_CALL_TIMEOUT)
            .await
        {
            Ok(Ok(response)) => match extract_result(response) {
                Some(result) => return Ok(result),
                None => "the response does not match the request".to_owned(),
            },
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        let node = peer.id.clone();
        Err(StoreError::ObjectStore { node, reason })
    }
}

pub(crate) fn extract_access_record(
    response: PageServerResponse,
) -> Option<Result<Option<Box<AccessRecord>>, Revision>> {
    match response {
        PageServerResponse::AccessRecord(record) => Some(Ok(record)),
        PageServerResponse::CorruptAccessRecord(revision) => Some(Err(revision)),
        _ => None,
    }
}
