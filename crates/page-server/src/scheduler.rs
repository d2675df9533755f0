//! Decides which waiting read or request runs next.
//!
//! Misses go first, then wakes, and databases take turns within a class. Prefetches get a fixed share
//! beside them. One database gets only a part of the capacity and of a queue, so its slow or numerous
//! reads leave room for the others.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::{PageServerError, ReadClass};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::capacity::{Throttle, ThroughputMeter};

const QUEUE_SHARE_DIVISOR: usize = 8;
/// Only a busy database prefetches, and its clients wait until its cache is warm. So no more than
/// this many others overtake the next prefetch.
const MAX_OVERTAKE_COUNT: usize = 3;
/// A throttled read waits in its slot, ahead of any more urgent one that arrives later. So there is
/// only one slot for this many reads a second.
const THROTTLED_READS_PER_SLOT: usize = 20;

#[derive(Clone, Debug)]
pub struct Scheduler(Arc<Mutex<Queues>>);

/// A part of the capacity, which is released on drop.
#[derive(Debug)]
pub struct Permit {
    scheduler: Scheduler,
    database: DatabaseId,
    cost: usize,
}

#[derive(Debug)]
struct Waiter {
    sender: oneshot::Sender<Permit>,
    cost: usize,
}

/// Work starts while the running cost is below its limit, so the last one may exceed that.
#[derive(Debug)]
struct Queues {
    max_cost: usize,
    max_database_cost: usize,
    max_queued_count: usize,
    running_cost: usize,
    running_costs: FxHashMap<DatabaseId, usize>,
    /// Indexed by [`ReadClass`].
    classes: [ClassQueue; 3],
    overtake_count: usize,
    meter: ThroughputMeter,
    throttle: Option<Throttle>,
}

#[derive(Debug, Default)]
struct ClassQueue {
    queued_count: usize,
    /// The keys of `waiters`, in the order of their turns.
    rotation: VecDeque<DatabaseId>,
    waiters: FxHashMap<DatabaseId, VecDeque<Waiter>>,
}

impl ClassQueue {
    fn pop_waiter(
        &mut self,
        has_slot: impl Fn(&DatabaseId) -> bool,
    ) -> Option<(DatabaseId, Waiter)> {
        let database = self
            .rotation
            .remove(self.rotation.iter().position(has_slot)?)?;
        let waiters = self.waiters.get_mut(&database)?;
        let waiter = waiters.pop_front()?;
        self.queued_count -= 1;
        if waiters.is_empty() {
            self.waiters.remove(&database);
        } else {
            self.rotation.push_back(database);
        }
        Some((database, waiter))
    }
}

impl Queues {
    fn add_running_cost(&mut self, database: DatabaseId, cost: usize) {
        self.running_cost += cost;
        *self.running_costs.entry(database).or_default() += cost;
    }

    fn start_next_waiter(&mut self) -> Option<(DatabaseId, Waiter)> {
        while self.running_cost < self.max_cost {
            let has_slot = |database: &_| {
                (self.running_costs.get(database)).is_none_or(|cost| *cost < self.max_database_cost)
            };
            let classes = match self.overtake_count < MAX_OVERTAKE_COUNT {
                true => [ReadClass::Miss, ReadClass::Wake, ReadClass::Prefetch],
                false => [ReadClass::Prefetch, ReadClass::Miss, ReadClass::Wake],
            };
            let (class, (database, waiter)) = classes.into_iter().find_map(|class| {
                Some((class, self.classes[class as usize].pop_waiter(has_slot)?))
            })?;
            let has_overtaken = class != ReadClass::Prefetch
                && self.classes[ReadClass::Prefetch as usize].queued_count > 0;
            self.overtake_count = if has_overtaken {
                self.overtake_count + 1
            } else {
                0
            };
            if !waiter.sender.is_closed() {
                self.add_running_cost(database, waiter.cost);
                return Some((database, waiter));
            }
        }
        None
    }
}

impl Scheduler {
    pub fn new(max_cost: usize, max_database_cost: usize, max_queued_count: usize) -> Self {
        Self(Arc::new(Mutex::new(Queues {
            max_cost,
            max_database_cost,
            max_queued_count,
            running_cost: 0,
            running_costs: FxHashMap::default(),
            classes: Default::default(),
            overtake_count: 0,
            meter: ThroughputMeter::new(Instant::now()),
            throttle: None,
        })))
    }

    pub fn limit_rate(&self, reads_per_second: NonZeroU32) {
        let mut queues = self.0.lock();
        let slot_count = (reads_per_second.get() as usize).div_ceil(THROTTLED_READS_PER_SLOT);
        if slot_count < queues.max_cost {
            queues.max_database_cost =
                (queues.max_database_cost * slot_count).div_ceil(queues.max_cost);
            queues.max_cost = slot_count;
        }
        queues.throttle = Some(Throttle::new(reads_per_second, Instant::now()));
    }

    pub fn is_throttled(&self) -> bool {
        self.0.lock().throttle.is_some()
    }

    /// Queues for `cost` units of the capacity. Dropping the receiver withdraws the request.
    pub fn request_permit(
        &self,
        database: DatabaseId,
        class: ReadClass,
        cost: usize,
    ) -> Result<oneshot::Receiver<Permit>, PageServerError> {
        let (sender, permit) = oneshot::channel();
        {
            let mut queues = self.0.lock();
            let max_queued_count = queues.max_queued_count;
            let queue = &mut queues.classes[class as usize];
            let database_count = queue.waiters.get(&database).map_or(0, VecDeque::len);
            if queue.queued_count >= max_queued_count
                || database_count >= max_queued_count.div_ceil(QUEUE_SHARE_DIVISOR)
            {
                return Err(PageServerError::Overloaded);
            }
            if database_count == 0 {
                queue.rotation.push_back(database);
            }
            let waiters = queue.waiters.entry(database).or_default();
            waiters.push_back(Waiter { sender, cost });
            queue.queued_count += 1;
        }
        self.grant_permits();
        Ok(permit)
    }

    /// Returns `None` at once if the queue is full.
    pub async fn wait_for_permit(
        &self,
        database: DatabaseId,
        class: ReadClass,
        cost: usize,
    ) -> Option<Permit> {
        self.request_permit(database, class, cost).ok()?.await.ok()
    }

    /// Grants one unit only while half of the capacity is free.
    pub fn try_start_optional_read(&self, database: DatabaseId) -> Option<Permit> {
        let mut queues = self.0.lock();
        (queues.running_cost < queues.max_cost / 2).then(|| {
            queues.add_running_cost(database, 1);
            self.create_permit(database, 1)
        })
    }

    /// Returns how many more reads could finish soon, if each costs one unit.
    pub fn count_spare_reads(&self) -> usize {
        let mut queues = self.0.lock();
        let capacity = queues.max_cost + queues.meter.get_recent_read_count(Instant::now());
        let queued_count: usize = queues.classes.iter().map(|class| class.queued_count).sum();
        capacity.saturating_sub(queues.running_cost + queued_count)
    }

    fn create_permit(&self, database: DatabaseId, cost: usize) -> Permit {
        Permit {
            scheduler: self.clone(),
            database,
            cost,
        }
    }

    fn grant_permits(&self) {
        let start_next_waiter = || self.0.lock().start_next_waiter();
        while let Some((database, Waiter { sender, cost })) = start_next_waiter() {
            // If the receiver has just been dropped, dropping the permit passes it on.
            let _ = sender.send(self.create_permit(database, cost));
        }
    }
}

impl Permit {
    pub async fn wait_for_throttle(&self) {
        let start_time = (self.scheduler.0.lock().throttle.as_mut())
            .map(|throttle| throttle.reserve_start_time(Instant::now()));
        if let Some(start_time) = start_time {
            tokio::time::sleep_until(start_time).await;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        {
            let mut queues = self.scheduler.0.lock();
            queues.running_cost -= self.cost;
            queues.meter.record_read(Instant::now());
            if let Some(cost) = queues.running_costs.remove(&self.database)
                && cost > self.cost
            {
                queues.running_costs.insert(self.database, cost - self.cost);
            }
        }
        self.scheduler.grant_permits();
    }
}

#[cfg(test)]
mod tests;
