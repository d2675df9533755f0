//! One Raft term of a controller: its view of the catalog, and a [`Planner`] for each database.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join3;
use tenure_controller::catalog::{Catalog, Command, DatabaseCommand, Outcome};
use tenure_controller::planner::{
    AUDIT_STEP_INTERVAL, Call, FailureDetector, Placer, Planner, Reply, ZoneAudit,
    iter_unsettled_databases, list_lost_databases, plan_announcements,
};
use tenure_controller::requests::{ProvenLinks, Watchers, fetch_head_lsn, fetch_oldest_snapshot};
use tenure_protocol::messages::gateway_control::GatewayRequest;
use tenure_protocol::messages::links::NetworkPath;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::{DatabaseId, Peer};

use super::raft::can_reach_majority;
use crate::cluster::get_cluster;
use crate::network::{self, call_path};
use crate::runtime::random::{draw_bool, draw_duration};
use crate::runtime::{
    NodeIndex, Signal, check, get_local_time, run_with_timeout, sleep, spawn, spawn_on,
};

pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const STORAGE_CALL_TIMEOUT: Duration = Duration::from_secs(30);
const BRANCH_INTERVAL: Duration = Duration::from_millis(200);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Leader {
    pub node: NodeIndex,
    pub catalog: RefCell<Catalog>,
    /// Another leader has been elected, although this one may not know.
    pub is_deposed: Cell<bool>,
    pub has_stepped_down: Cell<bool>,
    pub watchers: Watchers,
    pub proven_links: ProvenLinks,
    pub placer: Placer,
    pub detector: RefCell<FailureDetector>,
    /// Set when the detector may have work before its next round.
    pub needs_detector_turn: Cell<bool>,
    /// Signalled when `ready_databases`, `needs_scan`, `needs_detector_turn` or `has_stepped_down` changes.
    pub changed: Signal,
    /// Each planner with its deadline.
    planners: RefCell<BTreeMap<DatabaseId, (Planner, Option<Duration>)>>,
    ready_databases: RefCell<BTreeSet<DatabaseId>>,
    needs_scan: Cell<bool>,
}

impl Leader {
    pub fn start(node: NodeIndex, catalog: Catalog) -> Rc<Self> {
        let replace_after = get_cluster().scenario.replace_after;
        let leader = Rc::new(Self {
            node,
            detector: FailureDetector::new(node.get_peer(), catalog.get_nodes(), replace_after)
                .into(),
            needs_detector_turn: Cell::new(false),
            catalog: catalog.into(),
            is_deposed: Cell::new(false),
            has_stepped_down: Cell::new(false),
            watchers: Watchers::default(),
            proven_links: ProvenLinks::default(),
            placer: Placer::default(),
            changed: Signal::default(),
            planners: RefCell::default(),
            ready_databases: RefCell::default(),
            needs_scan: Cell::new(false),
        });
        node.set_server(leader.clone());
        leader.schedule_consequences(&Command::SetHealth(Vec::new()));
        let task_leader = leader.clone();
        spawn_on(node, async move {
            join3(
                task_leader.run_planners(),
                task_leader.monitor_nodes(),
                join3(
                    task_leader.collect_garbage(),
                    task_leader.check_heads(),
                    task_leader.audit_zones(),
                ),
            )
            .await;
        });
        leader
    }

    pub fn step_down(&self) {
        self.has_stepped_down.set(true);
        self.changed.notify_all();
    }

    pub fn has_quorum(&self) -> bool {
        let server = self.node.get_server::<Self>();
        !self.is_deposed.get()
            && server.is_some_and(|server| std::ptr::eq(&*server, self))
            && can_reach_majority(self.node)
    }

    /// Returns `None` if the outcome is unknown.
    pub async fn propose_command(&self, command: Command) -> Option<Outcome> {
        if !self.is_deposed.get()
            && let Some(outcome) = get_cluster().raft.propose(command).await
        {
            return Some(outcome);
        }
        sleep(PROPOSAL_RETRY_DELAY).await;
        None
    }

    pub fn schedule_consequences(&self, command: &Command) {
        let mut ready = self.ready_databases.borrow_mut();
        if let Command::Database(id, _) = command {
            ready.insert(*id);
            self.watchers.notify(*id, None);
        } else if !matches!(command, Command::FailOverWriters(_)) {
            self.needs_scan.set(true);
            self.watchers.notify_all();
        }
        self.changed.notify_all();
    }

    pub fn update_planner(&self, id: DatabaseId, update: impl FnOnce(&mut Planner)) {
        let mut planners = self.planners.borrow_mut();
        update(
            &mut (planners
                .entry(id)
                .or_insert_with(|| (Planner::new(id), None)))
            .0,
        );
        self.ready_databases.borrow_mut().insert(id);
        self.changed.notify_all();
    }

    /// Some failovers are left to the planners, as when a batch fails.
    async fn fail_over_lost_writers(self: &Rc<Self>) {
        let ids = list_lost_databases(&self.catalog.borrow(), |_| false);
        let batch = self.placer.place_failovers(&self.catalog.borrow(), &ids);
        if !batch.groups.is_empty() && draw_bool(80) {
            self.propose_command(Command::FailOverWriters(batch)).await;
        }
        let catalog = self.catalog.borrow();
        for call in plan_announcements(&catalog, catalog.iter_active_entries()) {
            let leader = self.clone();
            spawn(async move { drop(leader.execute_call(call).await) });
        }
    }

    /// A pending writer without a waiting client is planned late, as behind thousands of others.
    fn scan_catalog(self: &Rc<Self>) {
        let catalog = self.catalog.borrow();
        for database in iter_unsettled_databases(&catalog) {
            let (id, leader) = (database.id, self.clone());
            if (database.get_assignment()).is_some_and(|it| it.is_pending(catalog.get_nodes()))
                && !self.watchers.is_watched(id)
            {
                spawn(async move {
                    sleep(draw_duration(1_000, 5_000_000)).await;
                    leader.update_planner(id, |_| {});
                });
            } else {
                self.ready_databases.borrow_mut().insert(id);
            }
        }
    }

    async fn run_planners(self: &Rc<Self>) {
        while !self.has_stepped_down.get() {
            if self.needs_scan.take() {
                self.fail_over_lost_writers().await;
                self.scan_catalog();
            }
            let now = get_local_time();
            let mut ready = self.ready_databases.take();
            for (id, (_, deadline)) in self.planners.borrow().iter() {
                ready.extend(deadline.filter(|time| *time <= now).map(|_| *id));
            }
            for id in ready {
                self.plan_database(id, now);
            }
            let deadline = self.planners.borrow().values().filter_map(|it| it.1).min();
            let timeout = deadline.unwrap_or(Duration::MAX).saturating_sub(now);
            let has_work = || {
                self.has_stepped_down.get()
                    || self.needs_scan.get()
                    || !self.ready_databases.borrow().is_empty()
            };
            run_with_timeout(timeout, self.changed.wait_until(has_work)).await;
        }
    }

    async fn audit_zones(&self) {
        let mut audit = ZoneAudit::default();
        while !self.has_stepped_down.get() {
            let ids = audit.run_step(&self.catalog.borrow(), get_local_time());
            for id in ids {
                self.propose_command(Command::Database(id, DatabaseCommand::SpreadStorage))
                    .await;
            }
            sleep(AUDIT_STEP_INTERVAL).await;
        }
    }

    /// The retention period is zero, so only open transactions keep any history.
    async fn collect_garbage(&self) {
        let cluster = get_cluster();
        while !self.has_stepped_down.get() {
            sleep(COLLECTION_INTERVAL).await;
            let databases = cluster.databases.borrow().clone();
            for id in databases {
                if let Some(lsn) = fetch_oldest_snapshot(self, id).await {
                    cluster.oracle.snapshots.record_collection(id, lsn);
                }
            }
        }
    }

    /// Finds the LSNs at which branches of the heads would start.
    async fn check_heads(&self) {
        let cluster = get_cluster();
        while !self.has_stepped_down.get() {
            sleep(BRANCH_INTERVAL).await;
            let databases = cluster.databases.borrow().clone();
            for id in databases {
                self.check_head(id).await;
            }
        }
    }

    pub(super) async fn check_head(&self, id: DatabaseId) {
        let min_lsn = get_cluster().oracle.get_commit_lsn(id);
        if let Some(lsn) = fetch_head_lsn(self, id).await {
            check!(
                lsn >= min_lsn,
                "branch: the head of database {id} was found at LSN {lsn}, before its commit at {min_lsn}"
            );
        }
    }

    fn plan_database(self: &Rc<Self>, id: DatabaseId, now: Duration) {
        let mut planners = self.planners.borrow_mut();
        let mut planner = (planners.remove(&id)).map_or_else(|| Planner::new(id), |entry| entry.0);
        let plan = planner.run_pass(&self.catalog.borrow(), now);
        if !planner.is_idle() {
            planners.insert(id, (planner, plan.deadline));
        }
        if let Some(command) = plan.command {
            let leader = self.clone();
            spawn(async move {
                leader.propose_command(Command::Database(id, command)).await;
                leader.update_planner(id, Planner::finish_command);
            });
        }
        for (call_id, call) in plan.calls {
            let leader = self.clone();
            spawn(async move {
                let reply = leader.execute_call(call).await;
                leader.update_planner(id, |it| it.record_reply(call_id, reply, get_local_time()));
            });
        }
    }

    pub async fn call_peer<C: network::Call>(
        &self,
        peer: &Peer,
        request: C,
        timeout: Duration,
    ) -> Option<C::Response> {
        network::find_peer(peer)?;
        let relayed_paths = self
            .detector
            .borrow()
            .list_relayed_paths(self.catalog.borrow().get_nodes());
        call_path(
            &NetworkPath::choose(&relayed_paths, &peer.address),
            request,
            timeout,
        )
        .await
    }

    pub async fn execute_call(&self, planned: Call) -> Option<Reply> {
        Some(match planned {
            Call::Compute(peer, _, request) => {
                Reply::Compute(self.call_peer(&peer, request, CALL_TIMEOUT).await?)
            }
            Call::Acceptor(peer, request) => {
                Reply::Acceptor(self.call_peer(&peer, request, CALL_TIMEOUT).await?)
            }
            Call::Gateway(peer, request) => {
                Reply::Gateway(self.call_peer(&peer, request, CALL_TIMEOUT).await?)
            }
            Call::AnnounceRoute(gateways, id, route) => {
                let request = GatewayRequest::UpdateRoutes(vec![(id, route)]);
                let calls = gateways
                    .iter()
                    .map(|it| self.call_peer(it, request.clone(), CALL_TIMEOUT));
                let responses = futures::future::join_all(calls).await;
                Reply::Gateway(responses.into_iter().reduce(Option::and)??)
            }
            Call::PageServer(peer, request) => {
                let timeout = match request {
                    PageServerRequest::Flush { .. } => STORAGE_CALL_TIMEOUT,
                    _ => CALL_TIMEOUT,
                };
                Reply::PageServer(self.call_peer(&peer, request, timeout).await??)
            }
        })
    }
}
