//! Probes the acceptors that stalled writers wait for. The shard's writers share each probe.
//!
//! A probe has its own connection and touches no disk, so neither a backlog of appends nor a slow
//! sync delays it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tenure_consensus::writer::{Reachability, Timestamp};
use tenure_node::Node;
use tenure_protocol::messages::probe::{Probe, ProbeService};
use tenure_protocol::{NodeId, Peer};
use tenure_rpc::{Client, Endpoint};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::scheduler::Scheduler;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The probes, and with them the connection, end this many intervals after the last request.
const PROBES_PER_REQUEST: u32 = 3;

pub struct AcceptorProbes {
    node: Node,
    scheduler: Rc<Scheduler>,
    probers: RefCell<FxHashMap<NodeId, Rc<Prober>>>,
}

#[derive(Default)]
struct Prober {
    answered_at: Cell<Option<Timestamp>>,
    /// In the membership of the writer that asked last.
    address: RefCell<SmolStr>,
    /// Positive while a task probes.
    remaining_count: Cell<u32>,
}

impl AcceptorProbes {
    pub fn new(node: Node, scheduler: Rc<Scheduler>) -> Self {
        Self {
            node,
            scheduler,
            probers: RefCell::default(),
        }
    }

    pub fn request_probes(&self, peer: &Peer) {
        let mut probers = self.probers.borrow_mut();
        let prober = probers.entry(peer.id.clone()).or_default();
        prober.address.replace(peer.address.clone());
        if prober.remaining_count.replace(PROBES_PER_REQUEST) == 0 {
            spawn_local(
                Rc::clone(prober).run_probes(self.node.clone(), Rc::clone(&self.scheduler)),
            );
        }
    }

    pub fn get_reachability(&self, acceptor: &NodeId) -> Reachability {
        let probers = self.probers.borrow();
        Reachability {
            answered_at: probers.get(acceptor).and_then(|it| it.answered_at.get()),
            is_live: self.node.is_acceptor_live(acceptor),
        }
    }
}

impl Prober {
    async fn run_probes(self: Rc<Self>, node: Node, scheduler: Rc<Scheduler>) {
        let get_endpoint = || Endpoint::new(self.address.borrow().clone(), 0);
        let connect = || Client::<ProbeService>::new(get_endpoint(), node.get_secret().clone());
        let mut client = connect();
        while self.remaining_count.get() > 0 {
            match client.call(&Probe::default(), PROBE_TIMEOUT).await {
                Ok(_) => self.answered_at.set(Some(scheduler.get_time())),
                // The acceptor may have moved.
                Err(_) => client = connect(),
            }
            sleep(PROBE_INTERVAL).await;
            self.remaining_count.update(|count| count - 1);
        }
    }
}
