//! What the writers of one shard share: its budgets, its scheduler and its connections.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tenure_consensus::writer::Timestamp;
use tenure_engine::DatabaseConfig;
use tenure_node::Node;
use tokio::runtime::Handle;

use crate::acceptor_links::AcceptorLinks;
use crate::candidate_links::CandidateLinks;
use crate::controller_calls::ControllerCalls;
use crate::gateway_links::GatewayLinks;
use crate::page_client::PageClient;
use crate::scheduler::Scheduler;
use crate::session_directory::SessionDirectory;
use crate::size::Resources;
use crate::usage::UsageBuffer;
use crate::writer_handle::WriterDirectory;

pub struct ShardContext {
    pub node: Node,
    pub resources: Resources,
    /// The part that all writers of the node share.
    pub engine_config: DatabaseConfig,
    pub scheduler: Rc<Scheduler>,
    pub directory: Rc<WriterDirectory>,
    pub controller: ControllerCalls,
    pub gateways: GatewayLinks,
    pub sessions: SessionDirectory,
    pub acceptors: Rc<AcceptorLinks>,
    pub candidates: CandidateLinks,
    /// Runs the connections of handoffs on other threads. Their system calls, encryption and page
    /// faults are most of the work of copying a cache.
    pub feed_runtime: Handle,
    pub pages: PageClient,
    pub next_prefetch_at: Cell<Timestamp>,
    pub usage: RefCell<UsageBuffer>,
    /// Kept so that a commit does not look the counter up by name.
    pub record_counter: metrics::Counter,
}

impl ShardContext {
    pub fn new(
        node: Node,
        resources: Resources,
        engine_config: DatabaseConfig,
        feed_runtime: Handle,
    ) -> Self {
        let scheduler = Rc::new(Scheduler::new());
        let directory = Rc::new(WriterDirectory::default());
        Self {
            controller: ControllerCalls::new(node.create_controller_client()),
            gateways: GatewayLinks::default(),
            sessions: SessionDirectory::new(node.clone()),
            acceptors: AcceptorLinks::new(node.get_secret().clone(), Rc::clone(&directory)),
            candidates: CandidateLinks::new(feed_runtime.clone()),
            feed_runtime,
            pages: PageClient::new(
                node.get_secret(),
                node.get_links().clone(),
                node.get_operator_channel(),
                {
                    let node = node.clone();
                    move || node.get_catalog_id()
                },
            ),
            next_prefetch_at: Cell::default(),
            usage: RefCell::default(),
            record_counter: metrics::counter!("tenure_compute_records_total"),
            node,
            resources,
            engine_config,
            scheduler,
            directory,
        }
    }
}
