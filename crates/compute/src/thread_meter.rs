//! Measures a shard's thread for the controller's balancer: its utilization, its queueing delay,
//! and each writer's share.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tenure_engine::get_thread_time;
use tenure_protocol::messages::thread_load::{ThreadLoad, WriterDemand};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// After a probe interval with under [`MIN_BUSY_FRACTION`] in the engine, so that an idle thread costs little.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(125);
const MIN_BUSY_FRACTION: f64 = 0.01;
/// From this utilization on, a report also has that many writers below [`MIN_BUSY_FRACTION`].
const BUSY_UTILIZATION: f64 = 0.8;
const MAX_SMALL_WRITER_COUNT: usize = 48;
/// The runtime rounds a deadline up to the next millisecond, and then its timeout again.
const TIMER_GRANULARITY: Duration = Duration::from_millis(2);
/// About what a request costs the thread outside the engine.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(20);
/// A writer's share is at most this multiple of its weight. The rest is no request's work, such as a wake.
const MAX_OVERHEAD_FACTOR: f64 = 5.0;

/// What one writer has used since the previous report.
pub struct WriterUse {
    /// Without its `thread_time`.
    pub demand: WriterDemand,
    /// On this thread.
    pub engine_time: Duration,
    pub request_count: u32,
}

impl WriterUse {
    fn get_weight(&self) -> Duration {
        self.engine_time + REQUEST_OVERHEAD * self.request_count
    }
}

#[derive(Clone, Copy)]
struct Clocks {
    time: Instant,
    busy_time: Duration,
    cpu_time: Duration,
}

impl Clocks {
    fn read() -> Self {
        Self {
            time: Instant::now(),
            busy_time: Handle::current().metrics().worker_total_busy_duration(0),
            cpu_time: read_cpu_time(),
        }
    }
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Sums of the probes' delays, each multiplied by the seconds that it stands for.
#[derive(Default)]
struct Delays {
    probed_time: Duration,
    delay: Duration,
    host_delay: Duration,
}

impl Delays {
    /// A timer of `interval` has fired after `lateness`, and the thread has used `cpu_time` since it was set.
    fn record_probe(&mut self, interval: Duration, lateness: Duration, cpu_time: Duration) {
        // The events that arrive during the lateness wait for half of it on average.
        let seconds = (interval + lateness / 2).as_secs_f64();
        self.probed_time += interval + lateness;
        self.delay += lateness.mul_f64(seconds);
        self.host_delay += lateness.saturating_sub(cpu_time).mul_f64(seconds);
    }

    fn get_mean(&self, sum: Duration) -> Duration {
        sum.div_f64(self.probed_time.max(PROBE_INTERVAL).as_secs_f64())
    }
}

pub struct ThreadMeter {
    reported_clocks: Cell<Clocks>,
    delays: RefCell<Delays>,
}

impl ThreadMeter {
    /// Call it, and every other method, on the thread to measure.
    pub fn new() -> Self {
        Self {
            reported_clocks: Cell::new(Clocks::read()),
            delays: RefCell::default(),
        }
    }

    /// Measures how late a timer fires, which is how long a message waits too.
    pub async fn probe_delay(&self) {
        let (mut interval, mut cpu_time) = (PROBE_INTERVAL, read_cpu_time());
        loop {
            let (deadline, engine_time) = (Instant::now() + interval, get_thread_time());
            sleep_until(deadline).await;
            let lateness = deadline.elapsed().saturating_sub(TIMER_GRANULARITY);
            let previous_cpu_time = std::mem::replace(&mut cpu_time, read_cpu_time());
            let used_time = cpu_time.saturating_sub(previous_cpu_time);
            (self.delays.borrow_mut()).record_probe(interval, lateness, used_time);
            let is_busy = get_thread_time() - engine_time >= interval.mul_f64(MIN_BUSY_FRACTION);
            interval = match is_busy {
                true => PROBE_INTERVAL,
                false => IDLE_PROBE_INTERVAL,
            };
        }
    }

    /// Returns those that the next report will have.
    pub fn get_interval_and_delay(&self) -> (Duration, Duration) {
        let delays = self.delays.borrow();
        (
            self.reported_clocks.get().time.elapsed(),
            delays.get_mean(delays.delay),
        )
    }

    /// Returns the load since the previous call.
    pub fn take_load(&self, uses: Vec<WriterUse>) -> ThreadLoad {
        let (clocks, delays) = (Clocks::read(), self.delays.take());
        let previous = self.reported_clocks.replace(clocks);
        let interval = clocks.time - previous.time;
        let cpu_time = clocks.cpu_time.saturating_sub(previous.cpu_time);
        // The runtime does not count its polls for I/O as busy.
        let busy_time = (clocks.busy_time.saturating_sub(previous.busy_time)).max(cpu_time);
        ThreadLoad {
            interval,
            busy_time,
            cpu_time,
            delay: delays.get_mean(delays.delay),
            host_delay: delays.get_mean(delays.host_delay),
            writers: divide_busy_time(uses, busy_time, interval),
        }
    }
}

fn divide_busy_time(
    uses: Vec<WriterUse>,
    busy_time: Duration,
    interval: Duration,
) -> Vec<WriterDemand> {
    let total_weight: Duration = uses.iter().map(WriterUse::get_weight).sum();
    let factor = (busy_time.div_duration_f64(total_weight)).min(MAX_OVERHEAD_FACTOR);
    let demands = uses.into_iter().map(|it| WriterDemand {
        thread_time: it.get_weight().mul_f64(factor),
        ..it.demand
    });
    let mut demands = Vec::from_iter(demands);
    let get_time = |it: &WriterDemand| it.thread_time + it.offloaded_time;
    demands.sort_unstable_by_key(|it| Reverse(get_time(it)));
    let mut count =
        demands.partition_point(|it| get_time(it) >= interval.mul_f64(MIN_BUSY_FRACTION));
    if busy_time >= interval.mul_f64(BUSY_UTILIZATION) {
        count += MAX_SMALL_WRITER_COUNT;
    }
    demands.truncate(count);
    demands
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Each use is milliseconds in the engine, and a number of requests.
    fn list_shares_ms(uses: &[(u32, u32)], busy_time_ms: u32) -> Vec<u32> {
        let uses = uses.iter().map(|&(time_ms, request_count)| WriterUse {
            demand: WriterDemand::default(),
            engine_time: MILLISECOND * time_ms,
            request_count,
        });
        let (busy_time, interval) = (MILLISECOND * busy_time_ms, MILLISECOND * 1000);
        let demands = divide_busy_time(uses.collect(), busy_time, interval).into_iter();
        Vec::from_iter(
            demands.map(|it| it.thread_time.div_duration_f64(MILLISECOND).round() as u32),
        )
    }

    #[test]
    fn busy_time_is_divided_by_engine_time_and_requests() {
        assert_eq!(
            list_shares_ms(&[(300, 0), (46, 5000), (4, 0)], 900),
            [600, 292, 8]
        );
        assert_eq!(list_shares_ms(&[(4, 0), (296, 0)], 600), [592]);
        assert_eq!(list_shares_ms(&[(10, 0)], 900), [50]);
        assert!(list_shares_ms(&[(0, 0)], 0).is_empty());
    }

    #[test]
    fn delay_counts_against_the_host_unless_the_thread_was_computing() {
        let measure_delays_ms = |cpu_time_ms| {
            let mut delays = Delays::default();
            (0..9).for_each(|_| delays.record_probe(PROBE_INTERVAL, Duration::ZERO, MILLISECOND));
            delays.record_probe(PROBE_INTERVAL, MILLISECOND * 100, MILLISECOND * cpu_time_ms);
            [delays.delay, delays.host_delay]
                .map(|sum| (delays.get_mean(sum).as_micros() + 500) / 1000)
        };
        assert_eq!(measure_delays_ms(0), [30, 30]);
        assert_eq!(measure_delays_ms(110), [30, 0]);
    }
}
