//! Asks the gateways about a database's sessions, for `pg_stat_activity` and `pg_cancel_backend`.

use std::cell::RefCell;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use rustc_hash::FxHashMap;
use tenure_engine::SessionSignal;
use tenure_node::Node;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::activity::SessionActivity;
use tenure_protocol::messages::gateway_control::{
    GatewayControlService, GatewayRequest, GatewayResponse,
};
use tenure_rpc::{Client, Endpoint};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

type GatewayClient = Client<GatewayControlService>;

pub struct SessionDirectory {
    node: Node,
    clients: RefCell<FxHashMap<String, GatewayClient>>,
}

impl SessionDirectory {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            clients: RefCell::default(),
        }
    }

    /// Omits the sessions of a gateway that does not answer.
    pub async fn list_sessions(&self, database: DatabaseId) -> Vec<SessionActivity> {
        self.find_sessions(database, None)
            .map(|(_, session)| session)
            .collect()
            .await
    }

    /// Returns whether `database` has a session with `process_id`, whose gateway has taken the signal.
    pub async fn signal_session(
        &self,
        database: DatabaseId,
        process_id: i32,
        signal: SessionSignal,
    ) -> bool {
        let Some((client, session)) = self.find_sessions(database, Some(process_id)).next().await
        else {
            return false;
        };
        let request = match signal {
            // Should this arrive late, it cannot cancel a later statement.
            SessionSignal::Cancel => GatewayRequest::CancelTarget(session.cancel_target),
            SessionSignal::Terminate => GatewayRequest::TerminateSession(database, session.id),
        };
        client.call(&request, CALL_TIMEOUT).await.is_ok()
    }

    fn find_sessions(
        &self,
        database: DatabaseId,
        process_id: Option<i32>,
    ) -> impl Stream<Item = (GatewayClient, SessionActivity)> {
        let calls = self.list_clients().into_iter().map(|client| async move {
            let request = GatewayRequest::ListActivity((database, process_id));
            let sessions = match client.call(&request, CALL_TIMEOUT).await {
                Ok(GatewayResponse::Activity(sessions)) => sessions,
                _ => Vec::new(),
            };
            stream::iter(sessions).map(move |session| (client.clone(), session))
        });
        FuturesUnordered::from_iter(calls).flatten()
    }

    fn list_clients(&self) -> Vec<GatewayClient> {
        let addresses = self.node.watch_live_gateways().borrow().addresses.clone();
        let mut clients = self.clients.borrow_mut();
        clients.retain(|address, _| addresses.contains(address));
        for address in addresses {
            (clients.entry(address)).or_insert_with_key(|address| {
                Client::new(Endpoint::new(address, 0), self.node.get_secret().clone())
            });
        }
        clients.values().cloned().collect()
    }
}
