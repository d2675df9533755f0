//! Runs wake admission: feeds it the page servers' reports, and starts the wakes that it admits.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::messages::probe::NodeLoad;
use tenure_protocol::{DatabaseId, Role};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Controller, RequestError};
use crate::catalog::{Catalog, Database, DatabaseCommand, NodeEntry};
use crate::planner::{Admission, AdmissionResult, Call, PROBE_INTERVAL};

pub(super) struct Wakes {
    origin: Instant,
    admission: Mutex<Admission>,
    wake_finished: Notify,
}

impl Wakes {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            admission: Mutex::default(),
            wake_finished: Notify::new(),
        }
    }

    pub fn finish_wake(&self, id: DatabaseId) {
        self.update(|admission, now| admission.finish_wake(id, now));
        self.wake_finished.notify_one();
    }

    fn update<T>(&self, operation: impl FnOnce(&mut Admission, Duration) -> T) -> T {
        operation(&mut self.admission.lock(), self.origin.elapsed())
    }
}

impl Controller {
    /// Wakes database `id`, or queues its wake. Either outcome notifies the database's watchers.
    pub(super) async fn request_wake(self: &Arc<Self>, id: DatabaseId) -> Result<(), RequestError> {
        // A database that is still stopping is warm everywhere, and needs no admission.
        let page_server = self.read_database(id, |catalog, database| {
            find_page_server(catalog, database).map(|node| node.get_id().clone())
        });
        let verdict = match page_server {
            Ok(Some(node)) => {
                (self.wakes).update(|admission, now| admission.request_wake(id, &node, now))
            }
            Ok(None) | Err(_) => AdmissionResult::Admitted,
        };
        match verdict {
            AdmissionResult::Admitted => self.propose_wake(id).await,
            AdmissionResult::Queued => Ok(()),
            AdmissionResult::Refused => Err(RequestError::WakeQueueFull),
        }
    }

    async fn propose_wake(self: &Arc<Self>, id: DatabaseId) -> Result<(), RequestError> {
        self.preload_index(id);
        let result = self.propose_edit(id, DatabaseCommand::Wake).await;
        result.map(drop).inspect_err(|_| self.wakes.finish_wake(id))
    }

    /// Lets the page server read the object store while the catalog commits the wake.
    fn preload_index(self: &Arc<Self>, id: DatabaseId) {
        let call = self.read_database(id, |catalog, database| {
            let peer = find_page_server(catalog, database)?.get_peer();
            let source = catalog.get_nodes().resolve_log_source(database);
            Some(Call::PageServer(peer, PageServerRequest::Preload(source)))
        });
        if let Ok(Some(call)) = call {
            let controller = Arc::clone(self);
            tokio::spawn(async move { controller.execute_call(&call).await });
        }
    }

    fn record_spare_capacity(&self) {
        let mut reports = Vec::new();
        self.read_catalog(|catalog| {
            for node in catalog.get_nodes().iter_role(Role::PageServer) {
                let load = self.read_failure_detector(|detector| detector.get_load(node));
                if let Some(NodeLoad::PageServer { spare_read_count }) = load {
                    reports.push((node.get_id().clone(), spare_read_count));
                }
            }
        });
        self.wakes.update(|admission, now| {
            for (node, spare_read_count) in reports {
                admission.record_spare_capacity(&node, spare_read_count, now);
            }
        });
    }
}

/// Returns the page server that a wake would read from, or `None` unless `database` is stopped.
fn find_page_server<'a>(catalog: &'a Catalog, database: &Database) -> Option<&'a NodeEntry> {
    database.get_seal()?;
    let mut page_servers = (database.page_servers.iter()).map(|id| &catalog.get_nodes()[id]);
    page_servers.find(|node| node.is_up())
}

/// A queued wake starts here and not in the request that queued it, which may be between retries.
pub(super) async fn admit_wakes(controller: Arc<Controller>) -> Infallible {
    let wakes = &controller.wakes;
    let mut proposals = JoinSet::new();
    let mut ticks = tokio::time::interval(PROBE_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    wakes.update(|admission, _| *admission = Admission::default());
    loop {
        tokio::select! {
            () = wakes.wake_finished.notified() => {}
            _ = ticks.tick() => {
                controller.record_spare_capacity();
                wakes.update(Admission::handle_tick);
            }
        }
        while proposals.try_join_next().is_some() {}
        while let Some((id, verdict)) = wakes.update(|admission, _| admission.poll_decision()) {
            if verdict == AdmissionResult::Admitted {
                let controller = Arc::clone(&controller);
                proposals.spawn(async move { controller.propose_wake(id).await });
            } else {
                controller.watchers.notify(id, None);
            }
        }
    }
}
