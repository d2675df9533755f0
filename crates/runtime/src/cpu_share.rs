//! Divides a thread between its databases.
//!
//! A time slice belongs to a database, not to a request. Once it is spent, the database's requests
//! queue behind each other, and only the first of them queues for the thread. That queue admits one
//! slice between two polls for I/O. So however many sessions of however many databases are running
//! long statements, a short one waits for at most one slice, and the others take turns by database.
//!
//! A request's first [`EXEMPT_TIME`] is outside this scheme. Most requests end within it, and a queue
//! would release them one for each turn of the event loop, so that none shared a log append.
//! Preempting a request that is about to end costs more than finishing it, so within its first
//! [`GRACE_TIME`] it may extend the slice, up to a limit for all requests together. A request with
//! priority, whose locks other sessions wait for, has [`PRIORITY_GRACE_TIME`] and twice that limit.
//! A commit always gets one extension.
//!
//! Work on a large value cannot be divided, and overruns its slice. If other databases are using
//! the thread, the database then pauses for as long as it ran, so that they can catch up. The
//! [`StallBudget`](crate::stall_budget::StallBudget) limits how often that happens.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, Semaphore};
use tokio::task::{unconstrained, yield_now};

pub const EXEMPT_TIME: Duration = Duration::from_micros(50);
/// Enough for a write in a transaction, or a commit that applies a few.
const GRACE_TIME: Duration = Duration::from_micros(200);
const PRIORITY_GRACE_TIME: Duration = Duration::from_millis(1);
/// A slice is extended by at most this many slices, and at most [`MAX_EXTENSION`].
const MAX_EXTENSION_SLICE_COUNT: u32 = 4;
const MAX_EXTENSION: Duration = Duration::from_millis(1);
/// Enough to parse a large schema and compile a statement.
const MAX_SHORT_REQUEST_TIME: Duration = Duration::from_millis(10);
/// Once this many have left the admission queue without a preemption, new requests no longer join it. It
/// admits one for each pass of the scheduler, so under load it would otherwise never become empty.
const ORDERED_ADMISSION_COUNT: usize = 8;
/// Without a value of this size, an overrun means that the kernel preempted the thread.
pub const MIN_LARGE_VALUE_SIZE: usize = 512 << 10;
/// Timers are too coarse for a shorter pause.
const MIN_PAUSE: Duration = Duration::from_millis(4);
const MAX_PAUSE: Duration = Duration::from_secs(1);

thread_local! {
    /// The CPU time of all databases.
    static THREAD_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The requests of all databases that have used any.
    static THREAD_REQUEST_COUNT: Cell<u64> = const { Cell::new(0) };
    static THREAD_QUEUE: Rc<Semaphore> = Rc::new(Semaphore::new(1));
}

/// Returns the CPU time that the requests of all databases have used on this thread.
pub fn get_thread_time() -> Duration {
    THREAD_TIME.get()
}

pub struct CpuShare {
    pub time_slice: Duration,
    /// For tests: a coroutine yields at every progress check.
    pub yields_always: Cell<bool>,
    slice_start: Cell<Instant>,
    /// The CPU time used since `slice_start`.
    slice_time: Cell<Duration>,
    total_time: Cell<Duration>,
    request_count: Cell<u64>,
    /// The CPU time of the thread's other databases, as of this one's last overrun.
    others_time: Cell<Duration>,
    has_large_value: Cell<bool>,
    queue: Semaphore,
    /// The short requests that wait for a slice.
    preempted_count: Cell<usize>,
    preemption_ended: Notify,
    admission_queue: Semaphore,
    /// The requests that have left `admission_queue` since the last preemption.
    admitted_count: Cell<usize>,
}

impl CpuShare {
    pub fn new(time_slice: Duration) -> Self {
        Self {
            time_slice,
            yields_always: Cell::new(false),
            slice_start: Cell::new(Instant::now()),
            slice_time: Cell::default(),
            total_time: Cell::default(),
            request_count: Cell::new(0),
            others_time: Cell::new(THREAD_TIME.get()),
            has_large_value: Cell::new(false),
            queue: Semaphore::new(1),
            preempted_count: Cell::new(0),
            preemption_ended: Notify::new(),
            admission_queue: Semaphore::new(1),
            admitted_count: Cell::new(0),
        }
    }

    pub fn get_total_time(&self) -> Duration {
        self.total_time.get()
    }

    /// Returns the CPU time of the thread's other databases.
    pub fn get_others_time(&self) -> Duration {
        THREAD_TIME.get() - self.total_time.get()
    }

    /// Returns how many requests of the thread's other databases have run.
    pub fn count_other_requests(&self) -> u64 {
        THREAD_REQUEST_COUNT.get() - self.request_count.get()
    }

    /// `request_time` is all that the request has used, including `duration`.
    pub fn add_time(&self, duration: Duration, request_time: Duration) {
        let charged_time = duration.min(request_time.saturating_sub(EXEMPT_TIME));
        self.slice_time.update(|time| time + charged_time);
        self.total_time.update(|time| time + duration);
        THREAD_TIME.set(THREAD_TIME.get() + duration);
        if request_time == duration {
            self.request_count.update(|count| count + 1);
            THREAD_REQUEST_COUNT.set(THREAD_REQUEST_COUNT.get() + 1);
        }
    }

    /// Reports that the current slice works on a value of `size` bytes.
    pub fn record_value(&self, size: usize) {
        if size >= MIN_LARGE_VALUE_SIZE {
            self.has_large_value.set(true);
        }
    }

    pub fn get_max_extension(&self) -> Duration {
        (self.time_slice.saturating_mul(MAX_EXTENSION_SLICE_COUNT)).min(MAX_EXTENSION)
    }

    /// Returns whether a request that has used `request_time` may run without [`Self::wait_for_slice`].
    /// A database that used at most half of the time that its slice lasted gets the next one at once.
    #[inline]
    pub fn can_continue(&self, request_time: Duration, has_priority: bool) -> bool {
        let slice_time = self.slice_time.get();
        if slice_time < self.time_slice {
            return true;
        }
        let is_light_user = self.queue.available_permits() > 0
            && self.slice_start.get().elapsed() >= 2 * slice_time;
        if is_light_user {
            self.start_slice();
        }
        let extension = self.get_max_extension();
        let (grace_time, extension) = match has_priority {
            true => (PRIORITY_GRACE_TIME, 2 * extension),
            false => (GRACE_TIME, extension),
        };
        is_light_user || request_time < grace_time && slice_time - self.time_slice < extension
    }

    /// Returns whether a new request should call [`Self::wait_for_short_requests`].
    #[inline]
    pub fn has_unfinished_short_request(&self) -> bool {
        self.preempted_count.get() > 0
            || self.admission_queue.available_permits() == 0
                && self.admitted_count.get() < ORDERED_ADMISSION_COUNT
    }

    /// Waits, in order of arrival, until no short request lacks only CPU time to finish. Starting
    /// another meanwhile would finish none of them sooner.
    pub async fn wait_for_short_requests(&self) {
        let _first_in_queue = self.admission_queue.acquire().await;
        while self.preempted_count.get() > 0 {
            self.preemption_ended.notified().await;
        }
        self.admitted_count.update(|count| count + 1);
    }

    /// `request_time` is the CPU time that the request has used.
    pub async fn wait_for_slice(&self, request_time: Duration) {
        if self.yields_always.get() {
            return yield_now().await;
        }
        let _preemption = (request_time < MAX_SHORT_REQUEST_TIME).then(|| Preemption::start(self));
        let _first_of_database = unconstrained(self.queue.acquire()).await;
        if self.slice_time.get() < self.time_slice {
            return;
        }
        if let Some(pause) = self.take_pause() {
            tokio::time::sleep(pause).await;
        }
        let thread_queue = THREAD_QUEUE.with(Rc::clone);
        let _first_of_thread = unconstrained(thread_queue.acquire()).await;
        // The first yield ends after a poll for I/O, and the second after the work that it started.
        yield_now().await;
        yield_now().await;
        self.start_slice();
    }

    fn take_pause(&self) -> Option<Duration> {
        let slice_time = self.slice_time.get();
        if slice_time < MIN_PAUSE || !self.has_large_value.get() {
            return None;
        }
        let others_time = self.get_others_time();
        (self.others_time.replace(others_time) < others_time).then(|| slice_time.min(MAX_PAUSE))
    }

    fn start_slice(&self) {
        self.slice_start.set(Instant::now());
        self.slice_time.take();
        self.has_large_value.set(false);
    }
}

/// Counts a short request while it waits for a slice.
struct Preemption<'a>(&'a CpuShare);

impl<'a> Preemption<'a> {
    fn start(share: &'a CpuShare) -> Self {
        share.preempted_count.update(|count| count + 1);
        share.admitted_count.set(0);
        Self(share)
    }
}

impl Drop for Preemption<'_> {
    fn drop(&mut self) {
        self.0.preempted_count.update(|count| count - 1);
        self.0.preemption_ended.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_requests_never_spend_the_slice() {
        let share = CpuShare::new(Duration::from_micros(250));
        (0..1000).for_each(|_| share.add_time(EXEMPT_TIME, EXEMPT_TIME));
        assert!(share.can_continue(Duration::MAX, false));
        assert_eq!(share.get_total_time(), 1000 * EXEMPT_TIME);
        share.add_time(Duration::from_secs(3600), Duration::from_secs(3600));
        assert!(!share.can_continue(Duration::MAX, false));
    }

    #[test]
    fn requests_within_the_grace_time_extend_the_slice_up_to_a_limit() {
        let share = CpuShare::new(Duration::from_micros(250));
        // A queued request keeps the database from counting as a light user.
        let _permit = share.queue.try_acquire().unwrap();
        share.add_time(share.time_slice, Duration::MAX);
        assert!(share.can_continue(GRACE_TIME / 2, false));
        assert!(!share.can_continue(GRACE_TIME, false));
        share.add_time(MAX_EXTENSION, Duration::MAX);
        assert!(!share.can_continue(GRACE_TIME / 2, false));
        assert!(share.can_continue(GRACE_TIME, true));
        assert!(!share.can_continue(PRIORITY_GRACE_TIME, true));
        share.add_time(MAX_EXTENSION, Duration::MAX);
        assert!(!share.can_continue(GRACE_TIME / 2, true));
    }

    #[tokio::test]
    async fn new_requests_stop_joining_the_admission_queue_after_a_preemption() {
        let share = CpuShare::new(Duration::from_micros(250));
        let preemption = Preemption::start(&share);
        let mut waits =
            [(); 3 * ORDERED_ADMISSION_COUNT].map(|()| Box::pin(share.wait_for_short_requests()));
        for wait in &mut waits {
            assert!(futures::poll!(wait).is_pending());
        }
        drop(preemption);
        for waits in waits.chunks_mut(ORDERED_ADMISSION_COUNT).take(2) {
            for wait in waits {
                assert!(share.has_unfinished_short_request());
                wait.await;
            }
            assert!(!share.has_unfinished_short_request());
            drop(Preemption::start(&share));
        }
    }

    #[test]
    fn pause_needs_an_overrun_a_large_value_and_a_neighbour() {
        let [share, neighbour] = [(); 2].map(|()| CpuShare::new(Duration::from_micros(250)));
        let run_slice = |time_ms, value_size, neighbour_time_us| {
            neighbour.add_time(Duration::from_micros(neighbour_time_us), Duration::MAX);
            share.start_slice();
            share.record_value(value_size);
            share.add_time(Duration::from_millis(time_ms), Duration::MAX);
            share.take_pause()
        };
        assert_eq!(run_slice(50, 1 << 20, 1), Some(Duration::from_millis(50)));
        assert_eq!(run_slice(50, 1 << 20, 0), None);
        assert_eq!(run_slice(50, 1 << 10, 1), None);
        assert_eq!(run_slice(1, 1 << 20, 1), None);
        assert_eq!(run_slice(9000, 1 << 20, 1), Some(MAX_PAUSE));
    }
}
