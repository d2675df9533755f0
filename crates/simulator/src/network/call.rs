//! A request and its response. The request may be lost, repeated, or handled after its caller has
//! given up, and calls may overtake each other.

use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use tenure_protocol::messages::links::NetworkPath;

use super::list_hops;
use crate::cluster::get_cluster;
use crate::runtime::random::{draw_bool, draw_duration};
use crate::runtime::{
    NodeIndex, ProcessState, get_current_node, run_with_timeout, sleep, spawn_on, trace,
};

/// A request, with the type of process that handles it.
pub trait Call: Clone + Debug + 'static {
    type Server: 'static;
    type Response: Debug + 'static;

    async fn handle(self, server: Rc<Self::Server>, caller: NodeIndex) -> Self::Response;
}

/// Returns `None` if the connection is refused or closes, or at `timeout`.
pub async fn call_node<C: Call>(
    node: NodeIndex,
    request: C,
    timeout: Duration,
) -> Option<C::Response> {
    call_through(vec![node], request, timeout).await
}

pub async fn call_path<C: Call>(
    path: &NetworkPath,
    request: C,
    timeout: Duration,
) -> Option<C::Response> {
    call_through(list_hops(path), request, timeout).await
}

/// The last of `hops` handles the request.
async fn call_through<C: Call>(
    mut hops: Vec<NodeIndex>,
    request: C,
    timeout: Duration,
) -> Option<C::Response> {
    hops.insert(0, get_current_node());
    let fault_percent = get_cluster().network.call_fault_percent.get();
    if draw_bool(fault_percent) {
        drop(send_request(
            hops.clone(),
            request.clone(),
            draw_duration(100, 4_000_000),
        ));
    }
    let response = (!draw_bool(fault_percent))
        .then(|| send_request(hops.clone(), request, Duration::ZERO))
        .filter(|_| !draw_bool(fault_percent));
    hops.reverse();
    let receive_response = async {
        let response = match response {
            Some(response) => response.await.ok(),
            None => None,
        };
        if response.is_none() && hops[0].get_state() == ProcessState::PoweredOff {
            std::future::pending::<()>().await;
        }
        wait_for_delivery(&hops).await;
        response
    };
    run_with_timeout(timeout, receive_response).await?
}

fn send_request<C: Call>(
    hops: Vec<NodeIndex>,
    request: C,
    delay: Duration,
) -> oneshot::Receiver<C::Response> {
    let (sender, receiver) = oneshot::channel();
    let (caller, node) = (hops[0], hops[hops.len() - 1]);
    if node.has_process() {
        spawn_on(node, async move {
            sleep(delay).await;
            wait_for_delivery(&hops).await;
            if let Some(server) = node.get_server() {
                trace!("call from {caller}: {request:?}");
                let response = request.handle(server, caller).await;
                trace!("response to {caller}: {response:?}");
                // The caller may have timed out.
                let _ = sender.send(response);
            }
        });
    }
    receiver
}

/// `hops` starts with the sender. A relay that is not running loses the message.
async fn wait_for_delivery(hops: &[NodeIndex]) {
    let network = &get_cluster().network;
    for (&from, &to) in hops.iter().zip(&hops[1..]) {
        if from != hops[0] && !from.is_running() {
            std::future::pending::<()>().await;
        }
        sleep(network.draw_link_delay(from, to)).await;
        let is_open = || !network.is_blocked(from, to);
        network.unblocked.wait_until(is_open).await;
    }
}
