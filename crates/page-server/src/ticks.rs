//! The one timer that drives all loaded databases.
//!
//! A database gets a tick after each access to its state, and at the deadline that its last tick
//! returned. All get one when a link has closed, or while memory is short. An idle one costs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tenure_protocol::DatabaseId;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout_at};

use crate::context::Context;
use crate::database::MemoryUsage;

/// The shortest time between two rounds of ticks.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);

/// The requests for a tick in the next round.
#[derive(Debug, Default)]
pub struct TickQueue {
    ids: Mutex<Vec<DatabaseId>>,
    includes_all: AtomicBool,
    requested: Notify,
    rounds: watch::Sender<()>,
}

impl TickQueue {
    pub fn request_all_ticks(&self) {
        self.includes_all.store(true, Ordering::SeqCst);
        self.requested.notify_one();
    }

    pub fn watch_rounds(&self) -> watch::Receiver<()> {
        self.rounds.subscribe()
    }
}

/// A mutex whose every lock requests a tick, so that no change of its value can be missed.
#[derive(Debug)]
pub struct TickingMutex<T> {
    id: DatabaseId,
    value: Mutex<T>,
    /// Whether `queue` has `id`. It changes only while `value` is locked.
    is_queued: AtomicBool,
    queue: Arc<TickQueue>,
}

impl<T> TickingMutex<T> {
    pub fn new(id: DatabaseId, value: T, queue: &Arc<TickQueue>) -> Self {
        Self {
            id,
            value: Mutex::new(value),
            is_queued: AtomicBool::new(false),
            queue: Arc::clone(queue),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        let guard = self.value.lock();
        if !self.is_queued.swap(true, Ordering::Relaxed) {
            self.queue.ids.lock().push(self.id);
            self.queue.requested.notify_one();
        }
        guard
    }

    /// The caller must be the tick, which serves every request so far.
    pub fn lock_for_tick(&self) -> MutexGuard<'_, T> {
        let guard = self.value.lock();
        self.is_queued.store(false, Ordering::Relaxed);
        guard
    }

    /// Requests no tick.
    pub fn read_value<R>(&self, reader: impl FnOnce(&T) -> R) -> R {
        reader(&self.value.lock())
    }
}

/// The results of each database's last tick.
#[derive(Default)]
struct Schedule {
    /// The deadline and the size of the records in memory.
    entries: FxHashMap<DatabaseId, (Instant, usize)>,
    deadlines: BTreeSet<(Instant, DatabaseId)>,
    total_size: usize,
}

impl Schedule {
    fn get_memory_usage(&self) -> MemoryUsage {
        MemoryUsage {
            total_size: self.total_size,
            database_count: self.entries.len().max(1),
        }
    }

    fn run_round(&mut self, context: &Arc<Context>, now: Instant) {
        let (queue, usage) = (&context.tick_queue, self.get_memory_usage());
        let mut ids = std::mem::take(&mut *queue.ids.lock());
        let includes_all = queue.includes_all.swap(false, Ordering::SeqCst);
        let due = (self.deadlines.iter()).take_while(|(time, _)| includes_all || *time <= now);
        ids.extend(due.map(|(_, id)| id));
        ids.sort_unstable();
        ids.dedup();
        metrics::counter!("tenure_page_server_database_ticks_total").increment(ids.len() as u64);
        for id in ids {
            if let Some((deadline, size)) = self.entries.remove(&id) {
                self.deadlines.remove(&(deadline, id));
                self.total_size -= size;
            }
            let Some(database) = context.registry.find_database(id) else {
                continue;
            };
            let status = database.handle_tick(context, usage, now);
            self.entries
                .insert(id, (status.deadline, status.memory_size));
            self.deadlines.insert((status.deadline, id));
            self.total_size += status.memory_size;
            if status.is_unused {
                (context.registry).unload_if_unused(&database, now, &context.config);
            }
        }
        if self.get_memory_usage().has_pressure(&context.config) {
            queue.request_all_ticks();
        }
        queue.rounds.send_replace(());
    }
}

/// Unloads every database once the context shuts down.
pub async fn run_ticks(context: Arc<Context>) {
    context
        .shutdown
        .clone()
        .run_until(run_rounds(&context))
        .await;
    context.registry.unload_all();
}

async fn run_rounds(context: &Arc<Context>) {
    let mut schedule = Schedule::default();
    loop {
        let request = context.tick_queue.requested.notified();
        match schedule.deadlines.first() {
            Some(&(deadline, _)) => drop(timeout_at(deadline.into(), request).await),
            None => request.await,
        }
        let now = Instant::now();
        schedule.run_round(context, now);
        sleep_until((now + ROUND_INTERVAL).into()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_lock_after_a_tick_requests_another() {
        let (queue, id) = (Arc::<TickQueue>::default(), DatabaseId(7));
        let mutex = TickingMutex::new(id, 0, &queue);
        for _ in 0..2 {
            mutex.read_value(|_| ());
            assert_eq!(*queue.ids.lock(), []);
            *mutex.lock() += 1;
            *mutex.lock() += 1;
            assert_eq!(std::mem::take(&mut *queue.ids.lock()), [id]);
            drop(mutex.lock_for_tick());
        }
    }
}
