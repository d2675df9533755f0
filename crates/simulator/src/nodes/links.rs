//! Hosts the [`LinkMonitor`] that every process has.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tenure_node::links::{LinkMonitor, ROUND_INTERVAL, RoundTrip};
use tenure_protocol::Peer;
use tenure_protocol::messages::links::{LINK_CHECK_TIMEOUT, LinkPlan, NetworkPath};

use crate::network::{Call, close_session_streams, ping_on_new_connection, send_ping, start_ping};
use crate::runtime::random::draw_integer;
use crate::runtime::{NodeIndex, Signal, get_time, run_with_timeout, sleep, spawn, spawn_on};

#[derive(Default)]
pub struct Links {
    pub monitor: RefCell<LinkMonitor>,
    /// The path of the latest attempt to call the leader.
    pub latest_leader_path: RefCell<Option<NetworkPath>>,
    pub plan_changed: Signal,
    started_at: Duration,
}

impl Links {
    pub fn start(node: NodeIndex) {
        let links = Rc::new(Self {
            started_at: get_time(),
            ..Self::default()
        });
        node.set_server(links.clone());
        spawn_on(node, links.run_rounds());
    }

    /// # Panics
    /// If `node` has no process.
    pub fn get(node: NodeIndex) -> Rc<Self> {
        node.get_server().expect("every process monitors its links")
    }

    pub fn set_plan(&self, node: NodeIndex, plan: LinkPlan) {
        let mut monitor = self.monitor.borrow_mut();
        for peer in &plan.cut_off_peers {
            if !monitor.get_plan().cut_off_peers.contains(peer) {
                close_session_streams(node, (&peer.id).into());
            }
        }
        if *monitor.get_plan() != plan {
            self.plan_changed.notify_all();
        }
        monitor.set_plan(plan);
    }

    /// Describes a round trip to `peer` that has just ended.
    pub fn describe_round_trip(&self, peer: NodeIndex, elapsed: Duration) -> RoundTrip {
        let remote_delay = peer
            .get_server::<Self>()
            .map(|links| links.get_scheduling_delay());
        RoundTrip {
            elapsed,
            scheduling_delay: self.get_scheduling_delay() + remote_delay.unwrap_or_default(),
        }
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        let monitor = self.monitor.borrow();
        monitor.get_scheduling_delay(get_time() - self.started_at)
    }

    async fn run_rounds(self: Rc<Self>) {
        sleep(ROUND_INTERVAL * draw_integer(0..=200) as u32 / 100).await;
        loop {
            let addresses = self
                .monitor
                .borrow_mut()
                .begin_round(get_time() - self.started_at);
            for address in addresses {
                let links = self.clone();
                start_ping(&address.clone().into(), move |result| {
                    let round_trip = result.map(|it| {
                        links.describe_round_trip(NodeIndex::find_by_address(&address), it)
                    });
                    links
                        .monitor
                        .borrow_mut()
                        .record_ping(&address, round_trip.ok());
                });
            }
            for address in self.monitor.borrow().list_hedged_pings() {
                let links = self.clone();
                spawn(async move {
                    if ping_on_new_connection(address.clone().into()).await {
                        links.monitor.borrow_mut().record_hedged_answer(&address);
                    }
                });
            }
            sleep(ROUND_INTERVAL).await;
        }
    }
}

#[derive(Clone, Debug)]
pub struct CheckLinks(pub Vec<Peer>);

impl Call for CheckLinks {
    type Server = Links;
    type Response = Vec<Option<Duration>>;

    async fn handle(self, links: Rc<Links>, _: NodeIndex) -> Self::Response {
        let check_link = async |peer: Peer| {
            let result = run_with_timeout(LINK_CHECK_TIMEOUT, send_ping(peer.address.into())).await;
            Some(
                links
                    .describe_round_trip((&peer.id).into(), result?.ok()?)
                    .get_network_delay(),
            )
        };
        join_all(self.0.into_iter().map(check_link)).await
    }
}
