//! Decides which waiting read uses storage next.
//!
//! Misses go first, then mostly wakes, and databases take turns within a class. One database
//! gets at most an eighth of the running slots and of a queue, so its slow or numerous reads leave
//! room for the others. The controller admits wakes against the spare capacity reported here.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_node::LoadSource;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::{PageServerError, ReadClass};
use tenure_protocol::messages::probe::NodeLoad;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::capacity::{Throttle, ThroughputMeter};

const DATABASE_SHARE_DIVISOR: usize = 8;
/// Only a busy database prefetches, and its clients wait until its cache is warm.
const MAX_WAKES_PER_PREFETCH: usize = 3;
/// A throttled read waits in its slot, ahead of any more urgent one that arrives later. So there is
/// only one slot for this many reads a second.
const THROTTLED_READS_PER_SLOT: usize = 20;

#[derive(Clone, Debug)]
pub struct Scheduler(Arc<Mutex<Queues>>);

/// One running slot, which is released on drop.
#[derive(Debug)]
pub struct ReadPermit {
    scheduler: Scheduler,
    database: DatabaseId,
}

type Waiter = oneshot::Sender<ReadPermit>;

#[derive(Debug)]
struct Queues {
    max_running_count: usize,
    max_queued_count: usize,
    running_count: usize,
    running_counts: FxHashMap<DatabaseId, usize>,
    /// Indexed by [`ReadClass`].
    classes: [ClassQueue; 3],
    wake_count_since_prefetch: usize,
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
    fn occupy_slot(&mut self, database: DatabaseId) {
        self.running_count += 1;
        *self.running_counts.entry(database).or_default() += 1;
    }

    fn start_next_read(&mut self) -> Option<(DatabaseId, Waiter)> {
        let max_database_count = self.max_running_count.div_ceil(DATABASE_SHARE_DIVISOR);
        while self.running_count < self.max_running_count {
            let has_slot = |database: &_| {
                self.running_counts
                    .get(database)
                    .is_none_or(|count| *count < max_database_count)
            };
            let classes = match self.wake_count_since_prefetch < MAX_WAKES_PER_PREFETCH {
                true => [ReadClass::Miss, ReadClass::Wake, ReadClass::Prefetch],
                false => [ReadClass::Miss, ReadClass::Prefetch, ReadClass::Wake],
            };
            let (class, (database, waiter)) = classes.into_iter().find_map(|class| {
                Some((class, self.classes[class as usize].pop_waiter(has_slot)?))
            })?;
            match class {
                ReadClass::Miss => {}
                ReadClass::Wake => self.wake_count_since_prefetch += 1,
                ReadClass::Prefetch => self.wake_count_since_prefetch = 0,
            }
            if !waiter.is_closed() {
                self.occupy_slot(database);
                return Some((database, waiter));
            }
        }
        None
    }
}

impl Scheduler {
    pub fn new(max_running_count: usize, max_queued_count: usize) -> Self {
        Self(Arc::new(Mutex::new(Queues {
            max_running_count,
            max_queued_count,
            running_count: 0,
            running_counts: FxHashMap::default(),
            classes: Default::default(),
            wake_count_since_prefetch: 0,
            meter: ThroughputMeter::new(Instant::now()),
            throttle: None,
        })))
    }

    pub fn limit_rate(&self, reads_per_second: NonZeroU32) {
        let mut queues = self.0.lock();
        let slot_count = (reads_per_second.get() as usize).div_ceil(THROTTLED_READS_PER_SLOT);
        queues.max_running_count = queues.max_running_count.min(slot_count);
        queues.throttle = Some(Throttle::new(reads_per_second, Instant::now()));
    }

    /// Queues a read. Dropping the receiver withdraws it.
    pub fn request_permit(
        &self,
        database: DatabaseId,
        class: ReadClass,
    ) -> Result<oneshot::Receiver<ReadPermit>, PageServerError> {
        let (waiter, permit) = oneshot::channel();
        {
            let mut queues = self.0.lock();
            let max_queued_count = queues.max_queued_count;
            let queue = &mut queues.classes[class as usize];
            let database_count = queue.waiters.get(&database).map_or(0, VecDeque::len);
            if queue.queued_count >= max_queued_count
                || database_count >= max_queued_count.div_ceil(DATABASE_SHARE_DIVISOR)
            {
                return Err(PageServerError::Overloaded);
            }
            if database_count == 0 {
                queue.rotation.push_back(database);
            }
            queue.waiters.entry(database).or_default().push_back(waiter);
            queue.queued_count += 1;
        }
        self.grant_next_permit();
        Ok(permit)
    }

    /// Grants a slot only while half of them are free and no rate limit applies.
    pub fn try_start_optional_read(&self, database: DatabaseId) -> Option<ReadPermit> {
        let mut queues = self.0.lock();
        (queues.throttle.is_none() && queues.running_count < queues.max_running_count / 2).then(
            || {
                queues.occupy_slot(database);
                ReadPermit {
                    scheduler: self.clone(),
                    database,
                }
            },
        )
    }

    /// One new waiter or one released slot lets at most one read start.
    fn grant_next_permit(&self) {
        let next_read = self.0.lock().start_next_read();
        if let Some((database, waiter)) = next_read {
            // If the receiver has just been dropped, dropping the permit passes the slot on.
            let _ = waiter.send(ReadPermit {
                scheduler: self.clone(),
                database,
            });
        }
    }
}

impl LoadSource for Scheduler {
    fn measure_load(&self) -> NodeLoad {
        let mut queues = self.0.lock();
        let capacity =
            queues.max_running_count + queues.meter.get_recent_read_count(Instant::now());
        let queued_count: usize = queues.classes.iter().map(|class| class.queued_count).sum();
        let spare_read_count = capacity.saturating_sub(queues.running_count + queued_count);
        NodeLoad::PageServer {
            spare_read_count: spare_read_count.try_into().unwrap_or(u32::MAX),
        }
    }
}

impl ReadPermit {
    pub async fn wait_for_throttle(&self) {
        let start_time = (self.scheduler.0.lock().throttle.as_mut())
            .map(|throttle| throttle.reserve_start_time(Instant::now()));
        if let Some(start_time) = start_time {
            tokio::time::sleep_until(start_time).await;
        }
    }
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        {
            let mut queues = self.scheduler.0.lock();
            queues.running_count -= 1;
            queues.meter.record_read(Instant::now());
            if let Some(count @ 2..) = queues.running_counts.remove(&self.database) {
                queues.running_counts.insert(self.database, count - 1);
            }
        }
        self.scheduler.grant_next_permit();
    }
}

#[cfg(test)]
mod tests;
