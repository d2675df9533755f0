//! Hosts one [`AcceptorLog`] for each database over a journal with a group sync.

mod disk;
mod services;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_consensus::log::{AcceptorLog, JournalEntry};
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::append::{AcceptorMessage, LogExtent};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::{DatabaseId, Lsn, Revision, Role};

use super::controller::call_controller;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::network::Sender;
use crate::runtime::random::{draw_bool, draw_duration};
use crate::runtime::{Signal, get_current_node, sleep, spawn};
pub use disk::{Disk, StoredLog};
pub use services::{OpenAppendStream, ReadFeed, TrimLog};

const RELIST_INTERVAL: Duration = Duration::from_millis(500);

type Reply = (DatabaseId, AcceptorMessage);

pub struct Acceptor {
    incarnation: Revision,
    logs: RefCell<BTreeMap<DatabaseId, Log>>,
    written_entry_count: Cell<u64>,
    synced_entry_count: Cell<u64>,
    /// Each with the number of entries that must be synced before it leaves.
    pending_replies: RefCell<Vec<(u64, Sender<Reply>, Reply)>>,
    /// Signalled by each write, sync and commit.
    changed: Signal,
    is_recovering: Cell<bool>,
    /// Set once another process has the node's id, address and a new disk. This one still serves its
    /// open connections, until `is_disconnected` is set.
    pub is_superseded: Cell<bool>,
    is_disconnected: Cell<bool>,
    disconnected: Signal,
    /// Set by the operator.
    pub is_disk_trusted: Cell<bool>,
}

struct Log {
    machine: AcceptorLog,
    /// Includes the unsynced entries.
    stored: StoredLog,
    /// The journal's length after this log's newest entry.
    required_entry_count: u64,
    /// Whether the newest vote request was for a term issued after this process started.
    has_new_term: bool,
}

pub async fn run_acceptor() {
    with_disk(|disk| disk.sync_entries(disk.unsynced_entries.len()));
    let incarnation = super::register_node(Role::Acceptor).await;
    let logs = with_disk(|disk| disk.logs.clone()).into_iter();
    let logs = logs.map(|(database, stored)| (database, Log::new(incarnation, stored)));
    let acceptor = Rc::new(Acceptor {
        incarnation,
        logs: RefCell::new(logs.collect()),
        written_entry_count: Cell::new(0),
        synced_entry_count: Cell::new(0),
        pending_replies: RefCell::default(),
        changed: Signal::default(),
        is_recovering: Cell::new(true),
        is_superseded: Cell::new(false),
        is_disconnected: Cell::new(false),
        disconnected: Signal::default(),
        is_disk_trusted: Cell::new(false),
    });
    get_current_node().set_server(acceptor.clone());
    spawn(acceptor.clone().run_group_sync());
    spawn(acceptor.clone().remove_obsolete_logs());
    acceptor.recover_logs().await;
}

fn with_disk<T>(update: impl FnOnce(&mut Disk) -> T) -> T {
    let cluster = get_cluster();
    let mut disks = cluster.disks.borrow_mut();
    update(disks.entry(get_current_node()).or_default())
}

impl Log {
    fn new(incarnation: Revision, stored: StoredLog) -> Self {
        Self {
            machine: AcceptorLog::new(incarnation, stored.metadata.clone()),
            stored,
            required_entry_count: 0,
            has_new_term: false,
        }
    }

    fn classify_recovery(&self) -> Event {
        let metadata = self.machine.get_metadata();
        let is_announced = metadata.log.history.get_newest().term == metadata.promised_term;
        match (is_announced, self.has_new_term) {
            (true, true) => Event::RecoveredByElection,
            (true, false) if metadata.log.flush_lsn > metadata.log.trim_lsn => {
                Event::RecoveredFromLiveWriter
            }
            _ => Event::RecoveredFromSeal,
        }
    }
}

impl Acceptor {
    /// Returns whether a log that the catalog listed at the start does not count yet.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering.get()
    }

    pub fn close_connections(&self) {
        self.is_disconnected.set(true);
        self.disconnected.notify_all();
    }

    fn update_disk(&self, update: impl FnOnce(&mut Disk)) {
        if !self.is_superseded.get() {
            with_disk(update);
        }
    }

    pub fn is_log_recovering(&self, database: DatabaseId) -> bool {
        let logs = self.logs.borrow();
        (logs.get(&database)).is_none_or(|log| log.machine.is_recovering())
    }

    pub fn has_records(&self, database: DatabaseId) -> bool {
        let status = (self.logs.borrow().get(&database)).map(|log| log.machine.get_status());
        status.is_some_and(|status| status.flush_lsn > status.trim_lsn)
    }

    /// Passes an input to a log and journals the resulting entry. Returns the other result, and
    /// the number of entries that must be synced before that result leaves the node.
    fn update_log<T>(
        &self,
        database: DatabaseId,
        update: impl FnOnce(&mut Log) -> (Option<JournalEntry>, T),
    ) -> (T, u64) {
        let mut logs = self.logs.borrow_mut();
        let log = (logs.entry(database))
            .or_insert_with(|| Log::new(self.incarnation, StoredLog::default()));
        let before = log.machine.get_status();
        let (entry, result) = update(log);
        let after = log.machine.get_status();
        if entry.is_some() || after.commit_lsn != before.commit_lsn {
            self.changed.notify_all();
        }
        if let Some(entry) = entry {
            log.stored.apply_entry(&entry);
            self.update_disk(|disk| disk.unsynced_entries.push_back((database, entry)));
            self.written_entry_count.update(|count| count + 1);
            log.required_entry_count = self.written_entry_count.get();
        }

        let oracle = &get_cluster().oracle;
        let checked_lsn = before.commit_lsn.max(after.trim_lsn);
        let records = log.stored.read_records(checked_lsn, after.commit_lsn);
        oracle.check_committed_records(database, checked_lsn, &records);
        if after.trim_lsn > before.trim_lsn {
            oracle.check_trim(database, after.trim_lsn);
        }
        if before.is_recovering && !after.is_recovering && self.is_recovering() {
            record_event(log.classify_recovery());
        }
        if Lsn::ZERO < after.flush_lsn && after.flush_lsn < before.flush_lsn {
            record_event(Event::LogTruncated);
        }
        (result, log.required_entry_count)
    }

    async fn wait_until_synced(&self, entry_count: u64) {
        let is_synced = || self.synced_entry_count.get() >= entry_count;
        self.changed.wait_until(is_synced).await;
    }

    fn send_reply(&self, entry_count: u64, sender: &Sender<Reply>, reply: Reply) {
        if entry_count <= self.synced_entry_count.get() {
            sender.send(reply);
        } else {
            if let (database, AcceptorMessage::Acknowledge(acknowledgement)) = reply
                && let Some(confirmation) = acknowledgement.to_confirmation()
            {
                sender.send((database, AcceptorMessage::Confirm(confirmation)));
            }
            (self.pending_replies.borrow_mut()).push((entry_count, sender.clone(), reply));
        }
    }

    async fn run_group_sync(self: Rc<Self>) {
        let max_sync_time_us = get_cluster().scenario.max_sync_time_us;
        loop {
            let synced_count = self.synced_entry_count.get();
            let has_entries = || self.written_entry_count.get() > synced_count;
            self.changed.wait_until(has_entries).await;
            let written_count = self.written_entry_count.get();
            sleep(draw_duration(100, max_sync_time_us)).await;
            self.update_disk(|disk| {
                disk.sync_entries((written_count - synced_count) as usize);
                if draw_bool(2) {
                    disk.backup = disk.logs.clone();
                }
            });
            self.synced_entry_count.set(written_count);
            let mut replies = self.pending_replies.borrow_mut();
            for (_, sender, reply) in replies.extract_if(.., |it| it.0 <= written_count) {
                sender.send(reply);
            }
            self.changed.notify_all();
        }
    }

    async fn adopt_logs(&self, catalog: &[CatalogLog]) {
        for listed in catalog {
            self.update_log(listed.database, |log| {
                (log.machine.handle_catalog(listed), ())
            });
        }
        self.wait_until_synced(self.written_entry_count.get()).await;
    }

    /// Follows `tenure_acceptor`: drops each unlisted log once the leader confirms that it is obsolete.
    async fn remove_obsolete_logs(self: Rc<Self>) {
        loop {
            let mut logs: BTreeMap<_, _> = (self.logs.borrow().iter())
                .map(|(database, log)| (*database, log.machine.get_metadata().clone()))
                .filter(|(_, metadata)| metadata.log != LogExtent::default())
                .collect();
            for listed in list_logs().await {
                logs.remove(&listed.database);
            }
            if logs.is_empty() {
                return;
            }
            let terms = logs
                .iter()
                .map(|(id, it)| (*id, it.log.history.get_newest().term));
            let response = call_controller(ControllerRequest::FindObsoleteLogs(terms.collect()));
            if let Ok(ControllerResponse::ObsoleteLogs(databases)) = response.await {
                for database in databases {
                    let term = logs[&database].promised_term;
                    self.update_log(database, |log| (log.machine.remove(term), ()));
                }
            }
            sleep(RELIST_INTERVAL).await;
        }
    }

    /// Follows `tenure_acceptor`: lists the logs until each counts or has left.
    async fn recover_logs(&self) {
        let mut catalog = list_logs().await;
        loop {
            self.adopt_logs(&catalog).await;
            let mut awaited: BTreeSet<_> = catalog.iter().map(|listed| listed.database).collect();
            if self.is_disk_trusted.get() {
                for database in &awaited {
                    self.update_log(*database, |log| (None, log.machine.trust_disk()));
                }
            }
            awaited.retain(|database| self.is_log_recovering(*database));
            if awaited.is_empty() {
                break;
            }
            sleep(RELIST_INTERVAL).await;
            catalog = list_logs().await;
            catalog.retain(|listed| awaited.contains(&listed.database));
        }
        self.wait_until_synced(self.written_entry_count.get()).await;
        self.is_recovering.set(false);
        if !self.is_superseded.get() {
            get_cluster().faults.record_recovery(get_current_node());
        }
    }
}

async fn list_logs() -> Vec<CatalogLog> {
    let request = ControllerRequest::ListLogs {
        acceptor: get_current_node().get_id(),
        after: None,
    };
    match call_controller(request).await {
        Ok(ControllerResponse::Logs { logs, .. }) => logs,
        response => panic!("the controller answered ListLogs with {response:?}"),
    }
}
