//! Tells both page servers that a database is awake, and whether it is busy.
//!
//! They then keep it loaded, and copy its layers to their disks. So a cold database loads in bulk, and
//! the writer that follows a failover finds either page server warm. A database that only wakes for a
//! few statements sends nothing.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_protocol::ClusterVersion;
use tenure_protocol::messages::page_server::{KEEP_WARM_INTERVAL, PageServerRequest};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::context::ShardContext;
use crate::writer_handle::WriterHandle;

const FIRST_VERSION: ClusterVersion = ClusterVersion(7);
const FIRST_REPORT_DELAY: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A database is busy once it has this many fetches or cache hits within one window.
const BUSY_FETCH_COUNT: u64 = 32;
const BUSY_HIT_COUNT: u64 = 8192;
const WINDOW_DURATION: Duration = Duration::from_secs(4);
/// It keeps its priority for this long afterwards.
const BUSY_DURATION: Duration = Duration::from_mins(5);

pub struct Warming {
    context: Rc<ShardContext>,
    writer: Rc<WriterHandle>,
    detector: Cell<BusyDetector>,
    fetch_count: Cell<u64>,
}

/// The totals of a writer at one time.
#[derive(Clone, Copy, Debug)]
struct Sample {
    time: Instant,
    fetch_count: u64,
    hit_count: u64,
}

#[derive(Clone, Copy, Debug)]
struct BusyDetector {
    window_start: Sample,
    reported_at: Option<Instant>,
}

impl BusyDetector {
    /// Returns true at most once in each window. So a page server that has just restarted soon hears of it.
    fn poll_report(&mut self, sample: Sample) -> bool {
        let start = self.window_start;
        let is_busy = sample.fetch_count - start.fetch_count >= BUSY_FETCH_COUNT
            || sample.hit_count.saturating_sub(start.hit_count) >= BUSY_HIT_COUNT;
        if is_busy || sample.time >= start.time + WINDOW_DURATION {
            self.window_start = sample;
        }
        let is_due = is_busy
            && self
                .reported_at
                .is_none_or(|time| sample.time >= time + WINDOW_DURATION);
        if is_due {
            self.reported_at = Some(sample.time);
        }
        is_due
    }
}

impl Warming {
    pub fn start(context: &Rc<ShardContext>, writer: &Rc<WriterHandle>) -> Rc<Self> {
        let window_start = Sample {
            time: Instant::now(),
            fetch_count: 0,
            hit_count: 0,
        };
        let warming = Rc::new(Self {
            context: Rc::clone(context),
            writer: Rc::clone(writer),
            detector: Cell::new(BusyDetector {
                window_start,
                reported_at: None,
            }),
            fetch_count: Cell::new(0),
        });
        spawn_local(send_periodic_reports(Rc::downgrade(&warming)));
        warming
    }

    pub fn record_fetch(&self) {
        self.fetch_count.update(|count| count + 1);
    }

    /// Follows the writer's activity within a fraction of a second.
    pub fn report_if_busy(&self) {
        let Some(engine) = self.writer.get_engine() else {
            return;
        };
        let mut detector = self.detector.get();
        let is_due = detector.poll_report(Sample {
            time: Instant::now(),
            fetch_count: self.fetch_count.get(),
            hit_count: engine.get_statistics().hit_count,
        });
        self.detector.set(detector);
        if is_due {
            self.send_report();
        }
    }

    /// A failed call is not repeated, since the next report follows.
    fn send_report(&self) {
        let version = self.context.node.get_secret().get_cluster_version();
        if version < FIRST_VERSION || self.writer.get_engine().is_none() {
            return;
        }
        let is_busy =
            (self.detector.get().reported_at).is_some_and(|time| time.elapsed() < BUSY_DURATION);
        for peer in self.writer.get_page_servers() {
            let context = Rc::clone(&self.context);
            let request = PageServerRequest::KeepWarm((self.writer.get_log_source(), is_busy));
            spawn_local(
                async move { drop(context.pages.call(&peer, &request, CALL_TIMEOUT).await) },
            );
        }
    }
}

/// The jitter spreads the reports of the writers that one failover has started.
async fn send_periodic_reports(warming: Weak<Warming>) {
    sleep(FIRST_REPORT_DELAY.mul_f64(rand::random_range(1.0..2.0))).await;
    while warming.upgrade().inspect(|it| it.send_report()).is_some() {
        sleep(KEEP_WARM_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times in ms of the reports in 10 s, with the given rates for each second.
    fn list_report_times(fetch_rate: u64, hit_rate: u64) -> Vec<u64> {
        let origin = Instant::now();
        let create_sample = |time_ms: u64| Sample {
            time: origin + Duration::from_millis(time_ms),
            fetch_count: fetch_rate * time_ms / 1000,
            hit_count: hit_rate * time_ms / 1000,
        };
        let mut detector = BusyDetector {
            window_start: create_sample(0),
            reported_at: None,
        };
        let times_ms = (250..10_000).step_by(250);
        Vec::from_iter(times_ms.filter(|time_ms| detector.poll_report(create_sample(*time_ms))))
    }

    #[test]
    fn only_a_sustained_rate_is_reported_and_once_in_each_window() {
        assert_eq!(list_report_times(7, 2000), [0; 0]);
        assert_eq!(list_report_times(1000, 0), [250, 4250, 8250]);
        assert_eq!(list_report_times(0, 4096), [2000, 6000]);
    }
}
