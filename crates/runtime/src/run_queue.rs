//! Limits how many long statements of one database run at once.
//!
//! Statements that share a thread by time slice all finish late, and each holds a connection meanwhile. Under
//! overload all of them then reach their timeouts. So a statement that is known to be long waits for those of a
//! similar run time, and never for a much longer one.
//!
//! A queue is served in order of arrival. Its oldest waiter is the next to time out, however, so once waiters
//! time out, the newest one goes first. `journal/decisions/engine/run-queues.md` has the reasons.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep_until};

/// A shorter statement is seldom preempted.
const MIN_QUEUED_RUN_TIME: Duration = Duration::from_micros(250);
/// A longer statement would keep the others from starting for too long.
const MAX_QUEUED_RUN_TIME: Duration = Duration::from_secs(1);
/// The run times of one queue differ by at most this factor.
const RUN_TIME_RATIO: u32 = 4;
/// A statement stops counting after this multiple of the longest run time of its queue.
const EXPIRY_FACTOR: u32 = 8;
/// It also stops at this time after twice its own estimate, since its parameters can make it arbitrarily long.
const MAX_OVERRUN: Duration = Duration::from_millis(250);
/// Bounds the memory of a database whose statements all differ.
const MAX_ESTIMATE_COUNT: usize = 4096;

#[derive(Default)]
pub struct RunQueues {
    /// The expected run time of each statement that has ever been long, by a hash of its text.
    estimates: RefCell<FxHashMap<u64, Duration>>,
    /// By the class of their run times and by their limit.
    queues: RefCell<BTreeMap<(u32, usize), Rc<RunQueue>>>,
}

struct RunQueue {
    max_running_count: usize,
    last_id: Cell<u64>,
    /// Each ticket's id, with the time at which it expires.
    running: RefCell<Vec<(u64, Instant)>>,
    /// From the oldest to the newest.
    waiters: RefCell<VecDeque<Waiter>>,
    /// When a waiter last left without its admission, and how long it had waited.
    last_timeout: Cell<Option<(Instant, Duration)>>,
    /// Its holder expires tickets for all waiters.
    timer_lock: Mutex<()>,
}

struct Waiter {
    id: u64,
    joined_at: Instant,
    expiry_time: Duration,
    /// Dropping it wakes the waiter.
    _admission: oneshot::Sender<()>,
}

/// A statement's position in a queue, or its admission. Dropping it admits the next statement.
pub struct RunTicket {
    queue: Rc<RunQueue>,
    id: u64,
    admission: Option<oneshot::Receiver<()>>,
}

impl RunQueues {
    /// Returns the expected run time of a statement, if it should join a queue.
    #[inline]
    pub fn find_queued_run_time(&self, statement_hash: u64) -> Option<Duration> {
        (self.estimates.borrow().get(&statement_hash).copied())
            .filter(|time| (MIN_QUEUED_RUN_TIME..MAX_QUEUED_RUN_TIME).contains(time))
    }

    /// An estimate falls at once and rises by half, so a statement that is often short waits for no long one.
    /// Without `is_complete`, `run_time` is only a lower bound.
    #[inline]
    pub fn record_execution(&self, statement_hash: u64, run_time: Duration, is_complete: bool) {
        let mut estimates = self.estimates.borrow_mut();
        if let Some(estimate) = estimates.get_mut(&statement_hash) {
            if is_complete || run_time > *estimate {
                *estimate = run_time.min(*estimate + *estimate / 2 + MIN_QUEUED_RUN_TIME / 2);
            }
        } else if run_time >= MIN_QUEUED_RUN_TIME {
            if estimates.len() == MAX_ESTIMATE_COUNT {
                estimates.clear();
            }
            estimates.insert(statement_hash, run_time);
        }
    }

    /// `run_time` is from [`Self::find_queued_run_time`].
    pub fn join_queue(&self, run_time: Duration, max_running_count: usize) -> RunTicket {
        let multiple = (run_time.as_micros() / MIN_QUEUED_RUN_TIME.as_micros()) as u32;
        let class = multiple.max(1).ilog(RUN_TIME_RATIO);
        let create_queue = || {
            Rc::new(RunQueue {
                max_running_count,
                last_id: Cell::new(0),
                running: RefCell::default(),
                waiters: RefCell::default(),
                last_timeout: Cell::new(None),
                timer_lock: Mutex::new(()),
            })
        };
        let mut queues = self.queues.borrow_mut();
        let queue = (queues.entry((class, max_running_count))).or_insert_with(create_queue);
        let max_run_time = MIN_QUEUED_RUN_TIME * RUN_TIME_RATIO.pow(class + 1);
        let expiry_time = (max_run_time * EXPIRY_FACTOR).min(2 * run_time + MAX_OVERRUN);
        queue.clone().create_ticket(expiry_time)
    }
}

impl RunQueue {
    fn create_ticket(self: Rc<Self>, expiry_time: Duration) -> RunTicket {
        self.last_id.update(|id| id + 1);
        let (id, now, mut admission) = (self.last_id.get(), Instant::now(), None);
        self.admit_waiters(now);
        if self.running.borrow().len() < self.max_running_count {
            self.running.borrow_mut().push((id, now + expiry_time));
        } else {
            let (sender, receiver) = oneshot::channel();
            admission = Some(receiver);
            self.waiters.borrow_mut().push_back(Waiter {
                id,
                joined_at: now,
                expiry_time,
                _admission: sender,
            });
        }
        RunTicket {
            queue: self,
            id,
            admission,
        }
    }

    fn admit_waiters(&self, now: Instant) {
        let mut running = self.running.borrow_mut();
        running.retain(|(_, expires_at)| now < *expires_at);
        while running.len() < self.max_running_count
            && let Some(waiter) = self.take_next_waiter(now)
        {
            running.push((waiter.id, now + waiter.expiry_time));
        }
    }

    fn take_next_waiter(&self, now: Instant) -> Option<Waiter> {
        let mut waiters = self.waiters.borrow_mut();
        let oldest_time = waiters.front()?.joined_at;
        // A waiter that has outlasted twice the last timeout has a longer one, and must not starve.
        let may_time_out = (self.last_timeout.get())
            .is_some_and(|(time, wait_time)| now - time.min(oldest_time) < 2 * wait_time);
        match may_time_out {
            true => waiters.pop_back(),
            false => waiters.pop_front(),
        }
    }

    async fn expire_tickets(&self) {
        let _timer_guard = self.timer_lock.lock().await;
        loop {
            // A ticket that is admitted meanwhile can expire sooner.
            let latest_check = Instant::now() + MAX_OVERRUN;
            let first_expiry = self.running.borrow().iter().map(|it| it.1).min();
            sleep_until(first_expiry.map_or(latest_check, |it| it.min(latest_check))).await;
            self.admit_waiters(Instant::now());
        }
    }
}

impl RunTicket {
    pub fn is_admitted(&self) -> bool {
        self.admission.is_none()
    }

    pub async fn wait_for_admission(mut self) -> Self {
        if let Some(admission) = self.admission.take() {
            tokio::select! {
                biased;
                _ = admission => {}
                () = self.queue.expire_tickets() => {}
            }
        }
        self
    }
}

impl Drop for RunTicket {
    fn drop(&mut self) {
        let (queue, now) = (&self.queue, Instant::now());
        let index = (queue.waiters.borrow()).binary_search_by_key(&self.id, |waiter| waiter.id);
        match (index.ok()).and_then(|index| queue.waiters.borrow_mut().remove(index)) {
            Some(waiter) => (queue.last_timeout).set(Some((now, now - waiter.joined_at))),
            None => queue.running.borrow_mut().retain(|(id, _)| *id != self.id),
        }
        queue.admit_waiters(now);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const RUN_TIME: Duration = Duration::from_millis(10);

    /// Returns how many statements of `RUN_TIME` a session finishes in `duration`.
    async fn repeat_statement(queues: &RunQueues, time_limit: Duration, duration: Duration) -> u32 {
        let (deadline, mut finished_count) = (Instant::now() + duration, 0);
        while Instant::now() < deadline {
            let run_statement = async {
                let _ticket = queues.join_queue(RUN_TIME, 1).wait_for_admission().await;
                sleep(RUN_TIME).await;
            };
            finished_count += u32::from(timeout(time_limit, run_statement).await.is_ok());
        }
        finished_count
    }

    #[tokio::test(start_paused = true)]
    async fn overload_with_timeouts_keeps_the_capacity_and_starves_nobody() {
        let (queues, duration) = (&RunQueues::default(), Duration::from_secs(20));
        let run_session = |index: u32| async move {
            sleep(Duration::from_millis(3) * index).await;
            let time_limit = Duration::from_secs(if index == 150 { 3600 } else { 1 });
            repeat_statement(queues, time_limit, duration).await
        };
        let counts = join_all((0..300).map(run_session)).await;
        let total_count: u32 = counts.iter().sum();
        assert!((1900..2300).contains(&total_count), "{total_count}");
        assert!(counts[150] >= 9, "{}", counts[150]);
    }

    #[tokio::test(start_paused = true)]
    async fn sessions_without_timeouts_take_turns() {
        let (queues, duration) = (&RunQueues::default(), Duration::from_secs(1));
        let sessions = (0..10).map(|_| repeat_statement(queues, 3600 * duration, duration));
        let counts = join_all(sessions).await;
        assert!(counts.iter().all(|it| (10..=11).contains(it)), "{counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn endless_statement_delays_only_its_own_queue_until_it_expires() {
        let (queues, start) = (RunQueues::default(), Instant::now());
        let _endless_ticket = queues.join_queue(RUN_TIME, 1);
        assert!(queues.join_queue(RUN_TIME / 10, 1).is_admitted());
        let ticket = queues.join_queue(RUN_TIME, 1);
        assert!(!ticket.is_admitted());
        ticket.wait_for_admission().await;
        assert_eq!(start.elapsed(), Duration::from_millis(16) * EXPIRY_FACTOR);
    }

    #[tokio::test(start_paused = true)]
    async fn statement_that_overruns_a_long_estimate_soon_expires() {
        let (queues, start) = (RunQueues::default(), Instant::now());
        let run_time = Duration::from_millis(500);
        let _endless_ticket = queues.join_queue(run_time, 1);
        queues.join_queue(run_time, 1).wait_for_admission().await;
        assert_eq!(start.elapsed(), 2 * run_time + MAX_OVERRUN);
    }

    #[test]
    fn estimate_falls_at_once_and_rises_gradually() {
        let queues = RunQueues::default();
        let record_execution = |run_time, is_complete| {
            queues.record_execution(7, run_time, is_complete);
            queues.find_queued_run_time(7)
        };
        assert_eq!(record_execution(RUN_TIME, false), Some(RUN_TIME));
        assert_eq!(record_execution(Duration::ZERO, false), Some(RUN_TIME));
        assert!(record_execution(100 * RUN_TIME, true) < Some(2 * RUN_TIME));
        assert_eq!(record_execution(Duration::ZERO, true), None);
        assert_eq!(record_execution(RUN_TIME, true), None);
    }
}
