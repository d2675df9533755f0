//! Merges the routes of concurrent failovers, so that the cost of one does not grow with the gateways.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};
use tenure_protocol::{DatabaseId, Peer, Route};

use super::Controller;
use crate::batcher::{Batcher, SharedResult};
use crate::planner::{Call, Reply};

/// How long a batch keeps the next one from starting.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

type Routes = Vec<(DatabaseId, Route)>;
/// Tells whether every gateway has answered.
#[derive(Clone)]
struct Delivery(Shared<BoxFuture<'static, bool>>);
type Batchers<K, I, R> = Mutex<FxHashMap<K, Arc<Batcher<I, R>>>>;

#[derive(Default)]
pub(super) struct RouteBatchers {
    by_recipients: Batchers<Vec<Peer>, (DatabaseId, Route), Delivery>,
    /// A slow gateway gets larger batches, and delays no other.
    by_gateway: Batchers<Peer, Arc<Routes>, bool>,
}

fn get_batcher<K: Eq + std::hash::Hash + Clone, I, R>(
    batchers: &Batchers<K, I, R>,
    key: &K,
) -> Arc<Batcher<I, R>> {
    let mut batchers = batchers.lock();
    if !batchers.contains_key(key) {
        batchers.retain(|_, batcher| Arc::strong_count(batcher) > 1);
        batchers.insert(key.clone(), Arc::default());
    }
    Arc::clone(&batchers[key])
}

impl Controller {
    /// Executes a [`Call::AnnounceRoute`].
    pub(super) async fn announce_route(
        self: &Arc<Self>,
        gateways: Vec<Peer>,
        route: (DatabaseId, Route),
    ) -> Option<Reply> {
        let batcher = get_batcher(&self.clients.route_batchers.by_recipients, &gateways);
        let controller = Arc::clone(self);
        let start_delivery = |routes| async move {
            let routes = Arc::new(routes);
            let calls = join_all(
                gateways
                    .into_iter()
                    .map(|it| controller.send_routes(it, &routes)),
            );
            tokio::time::sleep(BATCH_INTERVAL).await;
            Delivery(
                calls
                    .map(|results| results.iter().all(|it| *it == Some(true)))
                    .boxed()
                    .shared(),
            )
        };
        let is_delivered = batcher.submit_item(route, start_delivery).await?.0.await;
        is_delivered.then_some(Reply::Gateway(GatewayResponse::Done))
    }

    fn send_routes(self: &Arc<Self>, gateway: Peer, routes: &Arc<Routes>) -> SharedResult<bool> {
        let batcher = get_batcher(&self.clients.route_batchers.by_gateway, &gateway);
        let controller = Arc::clone(self);
        batcher.submit_item(Arc::clone(routes), |batch| async move {
            let routes = batch.iter().flat_map(|it| it.iter().cloned()).collect();
            let call = Call::Gateway(gateway, GatewayRequest::UpdateRoutes(routes));
            controller.execute_call(&call).await.is_some()
        })
    }
}
