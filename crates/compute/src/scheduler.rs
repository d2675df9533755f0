//! Decides when each writer gets a turn.
//!
//! Connection tasks only record events and queue the writer. One task then gives every queued
//! writer a turn, after which the transport writes each connection once. So whatever arrived
//! together leaves together, across databases, and only [coalescing](crate::coalescing) waits for a timer.
//!
//! A hot row admits one transaction at a time, so the latency of its holder limits the whole database. Such a
//! request runs before the turns, and its append does not wait for them. See `journal/decisions/transactions/lock-holder-priority.md`.
//! A [divided turn](crate::divided_turn) continues after a poll for I/O, in which the holder's messages can arrive.
//!
//! A starting writer opens SQLite and compiles its first statements, which costs as much as dozens of commits.
//! Its turns therefore follow the others', and the thread polls for I/O again after a few of them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::future::{pending, poll_fn};
use std::task::Poll;
use std::time::Duration;

use tenure_consensus::writer::Timestamp;
use tenure_engine::get_thread_time;
use tenure_protocol::WriterId;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::coalescing::CoalescingPolicy;
use crate::offload::OffloadPolicy;

/// The most engine time by which runnable requests put off the turns.
const MAX_TURN_DELAY: Duration = Duration::from_millis(1);

/// Within these bounds, starting writers run for as long as they have waited.
const MIN_STARTING_TIME_SLICE: Duration = Duration::from_micros(200);
const MAX_STARTING_TIME_SLICE: Duration = Duration::from_millis(5);

pub struct Scheduler {
    pub coalescing: CoalescingPolicy,
    origin: Instant,
    queue: RefCell<VecDeque<WriterId>>,
    starting_queue: RefCell<VecDeque<WriterId>>,
    unfinished_turns: RefCell<Vec<WriterId>>,
    /// The requests that have started since the last turns ended.
    request_count: Cell<usize>,
    writer_queued: Notify,
    timers: RefCell<BTreeSet<(Timestamp, WriterId)>>,
    earliest_timer_changed: Notify,
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            coalescing: CoalescingPolicy::default(),
            origin: Instant::now(),
            queue: RefCell::default(),
            starting_queue: RefCell::default(),
            unfinished_turns: RefCell::default(),
            request_count: Cell::new(0),
            writer_queued: Notify::new(),
            timers: RefCell::default(),
            earliest_timer_changed: Notify::new(),
        }
    }

    pub fn get_time(&self) -> Timestamp {
        self.origin.elapsed()
    }

    pub fn queue_turn(&self, writer: WriterId, is_starting: bool) {
        let mut queue = match is_starting {
            true => self.starting_queue.borrow_mut(),
            false => self.queue.borrow_mut(),
        };
        if queue.is_empty() {
            self.writer_queued.notify_one();
        }
        queue.push_back(writer);
    }

    /// Continues the turn of `writer` after the next poll for I/O. Only that turn may call this.
    pub fn queue_unfinished_turn(&self, writer: WriterId) {
        self.unfinished_turns.borrow_mut().push(writer);
    }

    pub fn record_request(&self) {
        self.request_count.update(|count| count + 1);
    }

    /// Moves the timer of `writer` from `previous` to `deadline`.
    pub fn set_timer(
        &self,
        writer: WriterId,
        previous: Option<Timestamp>,
        deadline: Option<Timestamp>,
    ) {
        let mut timers = self.timers.borrow_mut();
        if let Some(previous) = previous {
            timers.remove(&(previous, writer));
        }
        if let Some(deadline) = deadline {
            if timers
                .first()
                .is_none_or(|(earliest, _)| deadline < *earliest)
            {
                self.earliest_timer_changed.notify_one();
            }
            timers.insert((deadline, writer));
        }
    }

    /// Never returns if `deadline` is `None`.
    pub async fn sleep_until(&self, deadline: Option<Timestamp>) {
        match deadline.and_then(|deadline| self.origin.checked_add(deadline)) {
            Some(deadline) => tokio::time::sleep_until(deadline).await,
            None => pending().await,
        }
    }

    pub async fn run_turns(
        &self,
        wakeup_interval: Duration,
        mut offload_policy: OffloadPolicy,
        prepare_turn: impl Fn(WriterId) -> bool,
        send_appends: impl Fn(WriterId),
        run_turn: impl Fn(WriterId),
    ) {
        let pop_writer = || self.queue.borrow_mut().pop_front();
        let (mut preempted_at, mut contended_writers) = (None, Vec::new());
        loop {
            self.writer_queued.notified().await;
            let now = Instant::now();
            if self.coalescing.should_coalesce(now - self.origin) {
                tenure_node::defer_next_poll(Some(now.into_std() + wakeup_interval));
            }
            contended_writers.extend(self.queue.borrow().iter());
            contended_writers.retain(|writer| prepare_turn(*writer));
            // This also lets the connections write, and the next holders of released locks run.
            yield_to_runnable_requests().await;
            if !contended_writers.is_empty() {
                contended_writers.drain(..).for_each(&send_appends);
                yield_to_runnable_requests().await;
            }
            while let Some(writer) = pop_writer() {
                run_turn(writer);
            }
            let request_count = self.request_count.take();
            tenure_rpc::use_link_thread(offload_policy.record_turn(request_count, now));
            if !self.starting_queue.borrow().is_empty() {
                let wait_start = preempted_at.unwrap_or(now);
                preempted_at = self.run_starting_turns(wait_start, &run_turn).await;
            }
            if !self.unfinished_turns.borrow().is_empty() {
                (self.unfinished_turns.borrow_mut().drain(..))
                    .for_each(|writer| self.queue_turn(writer, false));
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the end of the time slice, if writers remain.
    async fn run_starting_turns(
        &self,
        wait_start: Instant,
        run_turn: impl Fn(WriterId),
    ) -> Option<Instant> {
        self.coalescing.suspend_coalescing();
        // The connections first write what the running writers have sent.
        tokio::task::yield_now().await;
        let pop_writer = || self.starting_queue.borrow_mut().pop_front();
        let time_slice =
            (wait_start.elapsed()).clamp(MIN_STARTING_TIME_SLICE, MAX_STARTING_TIME_SLICE);
        let deadline = Instant::now() + time_slice;
        loop {
            run_turn(pop_writer()?);
            let now = Instant::now();
            if now >= deadline && !self.starting_queue.borrow().is_empty() {
                self.writer_queued.notify_one();
                tokio::task::yield_now().await;
                return Some(now);
            }
        }
    }

    pub async fn run_timers(&self, handle_timer: impl Fn(WriterId)) {
        loop {
            let now = self.get_time();
            while let Some(writer) = self.pop_expired_timer(now) {
                handle_timer(writer);
            }
            let earliest = self.timers.borrow().first().map(|(deadline, _)| *deadline);
            tokio::select! {
                biased;
                () = self.earliest_timer_changed.notified() => {}
                () = self.sleep_until(earliest) => {}
            }
        }
    }

    fn pop_expired_timer(&self, now: Timestamp) -> Option<WriterId> {
        let mut timers = self.timers.borrow_mut();
        timers.first().filter(|(deadline, _)| *deadline <= now)?;
        timers.pop_first().map(|(_, writer)| writer)
    }
}

/// Requests that queued for a time slice or the write lock wake each other one at a time. A turn
/// between any two would give each commit its own append.
async fn yield_to_runnable_requests() {
    let (max_time, mut previous_time) = (get_thread_time() + MAX_TURN_DELAY, None);
    // Unlike `yield_now`, this does not wait for a poll for I/O.
    poll_fn(|context| {
        let time = get_thread_time();
        if previous_time.replace(time) == Some(time) || time >= max_time {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offload::OffloadMode;

    #[tokio::test]
    async fn unfinished_turn_continues_after_a_poll_for_io() {
        let (scheduler, finished) = (Scheduler::new(), Notify::new());
        let (input, output) = std::os::unix::net::UnixStream::pair().unwrap();
        output.set_nonblocking(true).unwrap();
        let output = tokio::net::UnixStream::from_std(output).unwrap();
        let reader = tokio::spawn(async move { output.readable().await });
        let reads = RefCell::new(Vec::new());
        let run_turn = |id| {
            let mut reads = reads.borrow_mut();
            reads.push(reader.is_finished());
            if reads.len() > 1 {
                return finished.notify_one();
            }
            std::io::Write::write_all(&mut &input, b"request").unwrap();
            scheduler.queue_unfinished_turn(id);
        };
        scheduler.queue_turn(WriterId(1), false);
        tokio::select! {
            () = scheduler.run_turns(Duration::ZERO, OffloadPolicy::new(OffloadMode::Never), |_| false, drop, run_turn) => {}
            () = finished.notified() => {}
        }
        assert_eq!(reads.take(), [false, true]);
    }

    #[tokio::test]
    async fn running_writer_overtakes_a_burst_of_starting_ones() {
        let (scheduler, turns) = (Scheduler::new(), RefCell::new(Vec::new()));
        (1..=1000).for_each(|id| scheduler.queue_turn(WriterId(id), true));
        let finished = Notify::new();
        let run_turn = |id: WriterId| {
            let mut turns = turns.borrow_mut();
            turns.push(id.0);
            if !turns.contains(&0) {
                std::thread::sleep(Duration::from_millis(20));
            }
            match id.0 {
                1 => scheduler.queue_turn(WriterId(0), false),
                1000 => finished.notify_one(),
                _ => {}
            }
        };
        tokio::select! {
            () = scheduler.run_turns(Duration::ZERO, OffloadPolicy::new(OffloadMode::Never), |_| false, drop, run_turn) => {}
            () = finished.notified() => {}
        }
        let turns = turns.take();
        assert_eq!((turns.len(), turns.last()), (1001, Some(&1000)));
    }
}
