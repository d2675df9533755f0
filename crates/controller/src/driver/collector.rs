//! Asks page servers to collect garbage, ends the grace periods of deletions, and abandons
//! creations that make no progress.
//!
//! One timer serves all databases. A database is scheduled while it is awake, and after a stop
//! until its history has expired. From then on it costs nothing. The schedule is only in the
//! leader's memory, and a new leader rebuilds it from the catalog.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_node::get_unix_time_us;
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{DatabaseId, Lsn};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Controller;
use crate::catalog::{
    Catalog, Command, Database, DatabaseCommand, HistoryCommand, Lifecycle, Uptime,
};
use crate::planner::{Call, Reply};
use crate::requests::{fetch_oldest_snapshot, fetch_released_lsn};

/// Expired history takes at most this fraction of the space of the retained history.
const COLLECTIONS_PER_RETENTION: u32 = 8;
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait after a failure, or after an election, which forgets how long a wait has been.
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);
const MAX_RUNNING_COUNT: usize = 16;
/// A creation is abandoned once no call has worked on it for this long.
const CREATION_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Schedule {
    due_times: Mutex<DueTimes>,
    signal: Notify,
}

/// Holds each database at most once.
#[derive(Default)]
struct DueTimes {
    by_database: FxHashMap<DatabaseId, Instant>,
    by_time: BTreeSet<(Instant, DatabaseId)>,
}

impl Schedule {
    /// `choose_time` receives the database's present time, if it has one.
    fn set_time(&self, id: DatabaseId, choose_time: impl FnOnce(Option<Instant>) -> Instant) {
        let due_times = &mut *self.due_times.lock();
        let previous_time = due_times.by_database.get(&id).copied();
        let time = choose_time(previous_time);
        if previous_time != Some(time) {
            previous_time.inspect(|time| _ = due_times.by_time.remove(&(*time, id)));
            due_times.by_database.insert(id, time);
            due_times.by_time.insert((time, id));
            if due_times.by_time.first() == Some(&(time, id)) {
                self.signal.notify_one();
            }
        }
    }

    fn take_due_database(&self) -> Option<DatabaseId> {
        let due_times = &mut *self.due_times.lock();
        let &(time, id) = due_times.by_time.first()?;
        (time <= Instant::now()).then(|| {
            due_times.by_time.pop_first();
            due_times.by_database.remove(&id);
            id
        })
    }

    fn get_next_time(&self) -> Option<Instant> {
        let due_times = self.due_times.lock();
        due_times.by_time.first().map(|(time, _)| *time)
    }
}

pub(super) async fn run_collections(controller: Arc<Controller>) -> Infallible {
    let schedule = &controller.collection_schedule;
    *schedule.due_times.lock() = DueTimes::default();
    let interrupted_ids = controller.read_catalog(|catalog| {
        let replacements = catalog.iter_creations().filter(|it| it.replaced.is_some());
        Vec::from_iter(replacements.map(|creation| creation.database.id))
    });
    controller.schedule_all_collections();
    // Their calls ended with the previous leader, and their databases cannot wake until they are abandoned.
    for id in interrupted_ids {
        schedule.set_time(id, |_| Instant::now());
    }
    let mut tasks = JoinSet::new();
    let mut running_ids = FxHashSet::default();
    loop {
        while tasks.len() < MAX_RUNNING_COUNT
            && let Some(id) = schedule.take_due_database()
        {
            if running_ids.insert(id) {
                let controller = Arc::clone(&controller);
                tasks.spawn(async move { (id, controller.run_due_work(id).await) });
            }
        }
        let next_time = schedule.get_next_time();
        let next_time = next_time.filter(|_| tasks.len() < MAX_RUNNING_COUNT);
        tokio::select! {
            () = schedule.signal.notified() => {}
            Some(result) = tasks.join_next() => {
                let (id, success) = result.expect("collections neither panic nor are aborted");
                running_ids.remove(&id);
                let max_delay = success.map_or(MAX_RETRY_DELAY, |()| Duration::MAX);
                controller.read_catalog(|catalog| controller.schedule_within(catalog, id, max_delay));
            }
            () = tokio::time::sleep_until(next_time.unwrap_or_else(Instant::now)), if next_time.is_some() => {}
        }
    }
}

impl Controller {
    pub(super) fn schedule_collection(&self, id: DatabaseId) {
        self.read_catalog(|catalog| self.schedule_within(catalog, id, Duration::MAX));
    }

    pub(super) fn schedule_all_collections(&self) {
        self.scan_catalog(|catalog| {
            let creations = catalog.iter_creations().map(|creation| &creation.database);
            for database in catalog.iter_entries().chain(creations) {
                self.schedule_within(catalog, database.id, MAX_RETRY_DELAY);
            }
        });
    }

    /// Restarts the timeout of creation `id`, which a call may work on for `call_timeout`.
    pub fn extend_creation(&self, id: DatabaseId, call_timeout: Duration) {
        let time = Instant::now() + call_timeout + CREATION_TIMEOUT;
        self.collection_schedule.set_time(id, |_| time);
    }

    /// It never postpones a collection, so frequent wakes and stops cannot starve one.
    fn schedule_within(&self, catalog: &Catalog, id: DatabaseId, max_delay: Duration) {
        let (schedule, now) = (&self.collection_schedule, Instant::now());
        if catalog.get_creation(id).is_some() {
            schedule.set_time(id, |time| time.unwrap_or(now + CREATION_TIMEOUT));
        } else if let Some(database) = catalog.get_entry(id)
            && database.needs_collection()
        {
            let retention = Duration::from_millis(database.history.retention_ms);
            let delay = (retention / COLLECTIONS_PER_RETENTION).clamp(MIN_INTERVAL, max_delay);
            schedule.set_time(id, |time| time.unwrap_or(now + delay).min(now + delay));
        } else if let Some(remaining) = self.get_remaining_grace_period(catalog, id) {
            // The usage clock advances only with a command, so a short remainder can last for seconds.
            let delay = match remaining {
                Duration::ZERO => remaining,
                // No change of the successor's retention period reschedules a predecessor.
                _ => remaining.clamp(MIN_INTERVAL, MAX_RETRY_DELAY),
            };
            schedule.set_time(id, |_| now + delay);
        }
    }

    /// Returns `None` unless database `id` is in its grace period, has its tombstone, and is not held.
    fn get_remaining_grace_period(&self, catalog: &Catalog, id: DatabaseId) -> Option<Duration> {
        let database = catalog
            .get_entry(id)
            .filter(|entry| !entry.needs_tombstone() && !catalog.is_history_held())?;
        // A predecessor has its successor's states from before the restore, while a call can reach them.
        let is_reachable =
            |it: &&Database| it.lifecycle != Lifecycle::Deleted || it.is_in_grace_period();
        let successor = catalog.find_last_successor(database).filter(is_reachable);
        let retention = Duration::from_millis(successor.map_or(0, |it| it.history.retention_ms));
        Some(
            (self.deletion_grace_period.max(retention))
                .saturating_sub(catalog.get_deletion_age(database)?),
        )
    }

    /// Returns `None` if the work failed.
    async fn run_due_work(self: &Arc<Self>, id: DatabaseId) -> Option<()> {
        let remaining = self.read_catalog(|catalog| self.get_remaining_grace_period(catalog, id));
        if remaining == Some(Duration::ZERO) {
            tracing::info!(database = %id, "deleting the objects of a deleted database");
            let predecessor = self.read_catalog(|it| it.get_entry(id)?.get_lineage().predecessor);
            if self
                .propose_edit(id, DatabaseCommand::Delete)
                .await
                .is_err()
            {
                tokio::time::sleep(MIN_INTERVAL).await;
            } else if let Some(predecessor) = predecessor {
                self.schedule_collection(predecessor.id);
            }
            return Some(());
        }
        let command = if self.read_catalog(|catalog| catalog.get_creation(id).is_some()) {
            tracing::info!(database = %id, "abandoning a branch or import that has stalled");
            HistoryCommand::AbandonCreation
        } else if let Some(command) = self.collect_garbage(id).await? {
            command
        } else {
            return Some(());
        };
        self.propose_command(Command::History(id, command))
            .await
            .ok()
            .map(drop)
    }

    /// Returns the command that records the collection, if the catalog has anything to learn.
    async fn collect_garbage(self: &Arc<Self>, id: DatabaseId) -> Option<Option<HistoryCommand>> {
        if self.read_database(id, |_, database| database.needs_collection()) != Ok(true) {
            return Some(None);
        }
        let repair = DatabaseCommand::RepairUploader;
        if self.read_catalog(|catalog| catalog.has_effect(id, &repair, None)) {
            self.propose_edit(id, repair).await.ok()?;
        }
        let released_lsn = fetch_released_lsn(self, id).await.ok()?;
        // A deposed leader could apply a retention period that has since been extended.
        self.confirm_leadership().await.ok()?;
        let pinned_lsn = fetch_oldest_snapshot(self, id).await?;
        let read_entry = |catalog: &Catalog, database: &Database| {
            let call = build_collection_call(
                catalog,
                database,
                pinned_lsn,
                released_lsn,
                self.get_uptime(),
            )?;
            Some((
                call,
                database.history.clone(),
                database.get_seal().is_some(),
            ))
        };
        let (call, history, is_stopped) = self.read_database(id, read_entry).ok()??;
        let reply = self.execute_call(&call).await?;
        let Reply::PageServer(PageServerResponse::Collected(report)) = reply else {
            return None;
        };
        let has_changes = (is_stopped && report.is_complete)
            || report.borrowed_objects.len() < history.borrowed_objects.len();
        Some(has_changes.then_some(HistoryCommand::FinishCollection {
            changed_at: history.changed_at,
            report,
        }))
    }
}

fn build_collection_call(
    catalog: &Catalog,
    database: &Database,
    pinned_lsn: Lsn,
    released_lsn: Lsn,
    uptime: Uptime,
) -> Option<Call> {
    let uploader = database.uploader.as_ref()?;
    let node = &catalog.get_nodes()[&uploader.node];
    let retention = Duration::from_millis(database.history.retention_ms);
    let request = PageServerRequest::CollectGarbage {
        source: catalog.get_nodes().resolve_log_source(database),
        generation: uploader.generation,
        retention_ms: database.history.retention_ms,
        // A pending branch may start at any retained state.
        pinned_lsn: Some(match catalog.is_branch_pending(database.id) {
            true => Lsn::ZERO,
            false => pinned_lsn,
        }),
        is_stopped: database.get_seal().is_some(),
        released_lsn,
        leader_time_us: Some(catalog.get_retention_time_us(
            retention,
            get_unix_time_us(),
            Some(uptime),
        )),
    };
    node.is_up()
        .then(|| Call::PageServer(node.get_peer(), request))
}
