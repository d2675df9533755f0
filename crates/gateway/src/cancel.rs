//! Carries a cancel request to its session.
//!
//! The request arrives on a connection of its own, so at any shard and, behind a load balancer, at any
//! gateway. Its connection closes only once it has taken effect: the client then sends its next
//! statement, which a late request would cancel.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashMap;
use tenure_node::Node;
use tenure_protocol::messages::gateway_control::{
    CancelKey, GatewayControlService, GatewayRequest, GatewayResponse,
};
use tenure_rpc::{Client, Endpoint};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

const FORWARD_TIMEOUT: Duration = Duration::from_secs(2);
/// A cancel request needs no login, so further ones wait.
const MAX_CONCURRENT_REQUESTS: usize = 1024;

pub(crate) struct CancelRequest {
    pub key: CancelKey,
    /// Dropped when the request has taken effect, or has found no session.
    pub completion: oneshot::Sender<()>,
}

/// Serves `requests` until they end. `ask_shards` passes one to this gateway's sessions.
pub(crate) async fn serve_cancel_requests<F: Future<Output = GatewayResponse> + Send + 'static>(
    node: &Node,
    requests: &mut mpsc::Receiver<CancelRequest>,
    ask_shards: impl Fn(GatewayRequest) -> F,
) {
    let (live_gateways, mut tasks) = (node.watch_live_gateways(), JoinSet::new());
    let mut peers = FxHashMap::<String, Client<GatewayControlService>>::default();
    while let Some(CancelRequest { key, completion }) = requests.recv().await {
        while tasks.try_join_next().is_some() {}
        if tasks.len() >= MAX_CONCURRENT_REQUESTS {
            tasks.join_next().await;
        }
        let addresses = &live_gateways.borrow().addresses;
        peers.retain(|address, _| addresses.contains(address));
        for address in addresses
            .iter()
            .filter(|it| **it != node.get_peer().address)
        {
            let create_client =
                || Client::new(Endpoint::new(address, 0), node.get_secret().clone());
            peers.entry(address.clone()).or_insert_with(create_client);
        }
        let local_response = ask_shards(GatewayRequest::CancelStatement(key));
        let peers = peers.clone();
        tasks.spawn(async move {
            if local_response.await != GatewayResponse::Done {
                let calls = peers.values().map(|peer| forward_request(peer, key));
                calls
                    .collect::<FuturesUnordered<_>>()
                    .any(std::future::ready)
                    .await;
            }
            drop(completion);
        });
    }
}

/// Returns whether `peer` has the session.
async fn forward_request(peer: &Client<GatewayControlService>, key: CancelKey) -> bool {
    let call = async |request| peer.call(&request, FORWARD_TIMEOUT).await;
    let Ok(GatewayResponse::CancelTarget(target)) =
        call(GatewayRequest::FindCancelTarget(key)).await
    else {
        return false;
    };
    let _ = call(GatewayRequest::CancelTarget(target)).await;
    true
}
