//! Sends the pings that the [`LinkMonitor`] asks for, and publishes the leader's plan.
//!
//! A ping has its own connection, and is answered by the thread that accepts connections. So neither
//! a backlog of requests nor a slow disk delays it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tenure_protocol::messages::links::{
    LINK_CHECK_TIMEOUT, LinkPlan, LinkStatus, NetworkPath, PeerDirectory, PingService,
};
use tenure_protocol::{NodeId, Peer, Revision};
use tenure_rpc::{ClientPool, ClusterSecret, Endpoint, Sender};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{LinkMonitor, PING_TIMEOUT, ROUND_INTERVAL, RoundTrip};

#[derive(Debug)]
pub struct Links {
    monitor: Mutex<LinkMonitor>,
    plan: watch::Sender<LinkPlan>,
    clients: ClientPool<PingService>,
    secret: ClusterSecret,
    created_at: Instant,
}

impl Links {
    pub fn new(secret: &ClusterSecret) -> Arc<Self> {
        Arc::new(Self {
            monitor: Mutex::default(),
            plan: watch::Sender::default(),
            clients: ClientPool::new(secret),
            secret: secret.clone(),
            created_at: Instant::now(),
        })
    }

    /// Describes a round trip that has just ended. `remote_delay` is the peer's scheduling delay.
    pub fn measure_round_trip(&self, sent_at: Instant, remote_delay: Duration) -> RoundTrip {
        RoundTrip {
            elapsed: sent_at.elapsed(),
            scheduling_delay: remote_delay.min(PING_TIMEOUT) + self.get_scheduling_delay(),
        }
    }

    pub(crate) fn get_scheduling_delay(&self) -> Duration {
        self.monitor
            .lock()
            .get_scheduling_delay(self.created_at.elapsed())
    }

    /// See [`LinkMonitor::is_responsive`].
    pub fn is_responsive(&self, peer: &NodeId) -> bool {
        self.monitor.lock().is_responsive(peer)
    }

    pub async fn wait_until_unresponsive(&self, peer: &NodeId) {
        while self.is_responsive(peer) {
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    pub fn is_degraded(&self, peer: &NodeId) -> bool {
        let mut links = self.list_abnormal_links().into_iter();
        links.any(|(id, status)| id == *peer && status.is_degraded())
    }

    pub fn get_path(&self, address: &SmolStr) -> NetworkPath {
        self.plan.borrow().get_path(address)
    }

    /// Returns whether the leader neither relays the link to `address` nor finds it cut.
    pub fn has_direct_path(&self, address: &SmolStr) -> bool {
        let plan = self.plan.borrow();
        plan.get_path(address).relay.is_none()
            && plan.cut_off_peers.iter().all(|it| it.address != *address)
    }

    pub async fn wait_for_other_path(&self, path: &NetworkPath) {
        self.wait_for_plan(|plan| plan.get_path(&path.address) != *path)
            .await;
    }

    /// Waits until a leader takes over that is not at `address`.
    pub(crate) async fn wait_for_other_leader(&self, address: &str) {
        let previous = self.plan.borrow().leader.clone();
        let is_other = |plan: &LinkPlan| {
            plan.leader != previous && plan.leader.as_ref().is_some_and(|it| it.address != address)
        };
        self.wait_for_plan(is_other).await;
    }

    /// Closes the connection of `sender` when the leader next declares its peer cut off, unless the
    /// result has been dropped.
    pub fn close_when_cut_off<M: 'static>(
        self: &Arc<Self>,
        sender: Sender<M>,
        is_peer: impl Fn(&Peer) -> bool + Send + Sync + 'static,
    ) -> JoinSet<()> {
        let links = Arc::clone(self);
        JoinSet::from_iter([async move {
            links.wait_for_new_cut(is_peer).await;
            sender.close();
        }])
    }

    /// A cut in a process's first plan is no new one: the leader has it from the previous process.
    async fn wait_for_new_cut(&self, is_peer: impl Fn(&Peer) -> bool) {
        let is_cut_off = |plan: &LinkPlan| plan.cut_off_peers.iter().any(&is_peer);
        (self.wait_for_plan(|plan| plan.leader.is_some() && !is_cut_off(plan))).await;
        self.wait_for_plan(is_cut_off).await;
    }

    pub(crate) fn is_cut_off_from_all_peers(&self) -> bool {
        let plan = self.plan.borrow();
        !plan.peers.is_empty() && plan.peers.iter().all(|it| plan.cut_off_peers.contains(it))
    }

    /// Returns a path to the leader that works, if one is known.
    pub fn get_leader_path(&self) -> Option<NetworkPath> {
        self.monitor.lock().get_leader_path()
    }

    pub(crate) fn set_plan(&self, plan: LinkPlan) {
        let mut monitor = self.monitor.lock();
        monitor.set_plan(plan);
        self.publish_plan(monitor.get_plan());
    }

    pub(crate) fn set_directory(&self, directory: PeerDirectory) {
        self.monitor.lock().set_directory(directory);
    }

    pub(crate) fn get_directory_revision(&self) -> Revision {
        self.monitor.lock().get_directory_revision()
    }

    pub(crate) fn list_abnormal_links(&self) -> Vec<(NodeId, LinkStatus)> {
        self.monitor.lock().list_abnormal_links()
    }

    pub(crate) async fn check_links(self: Arc<Self>, peers: Vec<Peer>) -> Vec<Option<Duration>> {
        let links = &self;
        let check_link = |peer: Peer| async move {
            let round_trip = links.send_ping((&peer).into(), LINK_CHECK_TIMEOUT).await;
            let delay = round_trip.map(RoundTrip::get_network_delay);
            links.monitor.lock().record_check(peer.id, delay);
            delay
        };
        join_all(peers.into_iter().map(check_link)).await
    }

    pub(crate) async fn run_rounds(self: Arc<Self>) -> Infallible {
        let mut pings = JoinSet::new();
        loop {
            let now = Instant::now();
            while pings.try_join_next().is_some() {}
            self.monitor
                .lock()
                .record_used_peers(self.secret.take_used_peers());
            let addresses = self.monitor.lock().begin_round(now - self.created_at);
            let hedged_addresses = self.monitor.lock().list_hedged_pings();
            let endpoints = self.list_endpoints();
            self.clients
                .retain_endpoints(|endpoint| endpoints.get(&endpoint.address) == Some(endpoint));
            for endpoint in addresses.iter().filter_map(|it| endpoints.get(it)).cloned() {
                let (links, address) = (Arc::clone(&self), endpoint.address.clone());
                pings.spawn(async move {
                    let round_trip = links.send_ping(endpoint, PING_TIMEOUT).await;
                    links.monitor.lock().record_ping(&address, round_trip);
                });
            }
            for endpoint in hedged_addresses.iter().filter_map(|it| endpoints.get(it)) {
                pings.spawn(Arc::clone(&self).send_hedged_ping(endpoint.clone()));
            }
            self.publish_plan(self.monitor.lock().get_plan());
            sleep_until(now + ROUND_INTERVAL).await;
        }
    }

    fn publish_plan(&self, plan: &LinkPlan) {
        if *self.plan.borrow() != *plan {
            self.plan.send_replace(plan.clone());
        }
    }

    /// Returns the endpoint of each pinged address.
    fn list_endpoints(&self) -> HashMap<SmolStr, Endpoint> {
        let mut endpoints = HashMap::new();
        for peer in self.monitor.lock().iter_pinged_peers() {
            // Two nodes share an address only until the leader finds that one of them is down.
            (endpoints.entry(peer.address.clone()))
                .and_modify(|endpoint: &mut Endpoint| endpoint.node = None)
                .or_insert_with(|| peer.into());
        }
        endpoints
    }

    async fn wait_for_plan(&self, is_match: impl FnMut(&LinkPlan) -> bool) {
        // The wait fails only without a sender, which `self` holds.
        let _ = self.plan.subscribe().wait_for(is_match).await;
    }

    async fn send_hedged_ping(self: Arc<Self>, endpoint: Endpoint) {
        let clients = ClientPool::<PingService>::new(&self.secret);
        let address = endpoint.address.clone();
        if clients
            .call(endpoint, None, &(), PING_TIMEOUT)
            .await
            .is_ok()
        {
            self.monitor.lock().record_hedged_answer(&address);
        }
    }

    async fn send_ping(&self, endpoint: Endpoint, timeout: Duration) -> Option<RoundTrip> {
        let sent_at = Instant::now();
        let remote_delay = self.clients.call(endpoint, None, &(), timeout).await.ok()?;
        Some(self.measure_round_trip(sent_at, remote_delay))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn connection_from_before_the_first_plan_outlasts_the_cut_in_that_plan() {
        let [leader, peer] = ["controller", "compute"].map(|id| Peer {
            id: id.into(),
            address: format!("{id}:1").into(),
        });
        let cases = [
            [(true, false), (false, false), (true, true)],
            [(false, false), (false, false), (true, true)],
        ];
        for plans in cases {
            let links = Links::new(&ClusterSecret::new("a secret"));
            let mut cut = Box::pin(links.wait_for_new_cut(|it| *it == peer));
            assert_eq!((&mut cut).now_or_never(), None);
            for (is_cut_off, expected) in plans {
                links.set_plan(LinkPlan {
                    leader: Some(leader.clone()),
                    cut_off_peers: Vec::from_iter(is_cut_off.then(|| peer.clone())),
                    ..LinkPlan::default()
                });
                assert_eq!((&mut cut).now_or_never().is_some(), expected, "{plans:?}");
            }
        }
    }
}
