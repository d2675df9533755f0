//! Reports how much each page server uses the object store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse, StoreUsage};
use tenure_protocol::{NodeId, Role};

use super::ApiResult;
use super::snapshots::call_page_server;
use crate::catalog::NodeEntry;
use crate::driver::Controller;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The usage is `None` for a page server that does not answer.
pub(super) async fn list_store_usage(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Json<BTreeMap<NodeId, Option<StoreUsage>>>> {
    controller.confirm_leadership().await?;
    let peers: Vec<_> = controller.read_catalog(|catalog| {
        let page_servers = catalog.get_nodes().iter_role(Role::PageServer);
        page_servers.map(NodeEntry::get_peer).collect()
    });
    let (controller, request) = (&controller, &PageServerRequest::GetStoreUsage);
    let calls = peers.into_iter().map(|peer| async move {
        match call_page_server(controller, &peer, request, CALL_TIMEOUT).await {
            Ok(PageServerResponse::StoreUsage(usage)) => (peer.id, Some(usage)),
            _ => (peer.id, None),
        }
    });
    Ok(Json(BTreeMap::from_iter(join_all(calls).await)))
}
