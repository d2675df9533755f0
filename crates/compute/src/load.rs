//! Measures what a writer uses: its current load, and its database's cumulative usage.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use tenure_protocol::messages::compute_control::{WaitTimes, WriterLoad};
use tenure_protocol::messages::thread_load::WriterDemand;
use tenure_protocol::messages::usage::{DataSize, UsageChange};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{Revision, SessionId};

use crate::thread_meter::WriterUse;
use crate::writer_handle::WriterHandle;

#[derive(Default)]
pub struct LoadMeter {
    /// The engine's totals at the last report.
    reported_cpu_time: Cell<Duration>,
    reported_hit_count: Cell<u64>,
    fetched_page_count: Cell<u64>,
    gateway_request_counts: RefCell<Vec<(Revision, u64)>>,
    /// The sum of what [`Self::take_usage`] has returned.
    reported_usage: Cell<UsageChange>,
    /// Whether the shard's next report on its thread visits this writer.
    pub is_queued: Cell<bool>,
    /// The engine's time on the writer's thread and on others, at the last such report.
    metered_times: Cell<(Duration, Duration)>,
    /// Since that report.
    request_count: Cell<u32>,
    batch_count: Cell<u32>,
    /// Estimates from each such report, since the last load.
    lock_wait: Cell<Duration>,
    thread_wait: Cell<Duration>,
}

impl LoadMeter {
    pub fn record_fetch(&self, page_count: usize) {
        self.fetched_page_count
            .update(|count| count + page_count as u64);
    }

    /// Counts one request of each of `sessions`.
    pub fn record_requests(&self, sessions: impl IntoIterator<Item = SessionId>) {
        let mut counts = self.gateway_request_counts.borrow_mut();
        self.batch_count.update(|count| count.saturating_add(1));
        for SessionId { gateway, .. } in sessions {
            self.request_count.update(|count| count.saturating_add(1));
            match counts.iter_mut().find(|(it, _)| *it == gateway) {
                Some((_, count)) => *count += 1,
                None => counts.push((gateway, 1)),
            }
        }
    }

    /// Returns the load since the previous call, unless the writer had no request.
    pub fn take_load(&self, writer: &WriterHandle) -> Option<WriterLoad> {
        let engine = writer.get_engine()?;
        let totals = engine.get_statistics();
        let cpu_time = totals.cpu_time - self.reported_cpu_time.replace(totals.cpu_time);
        let gateway_request_counts = self.gateway_request_counts.take();
        let started_request_count: u64 =
            gateway_request_counts.iter().map(|(_, count)| count).sum();
        let running_request_count = engine.count_running_requests() as u64;
        let waits = self.take_waits(writer, cpu_time);
        let is_idle =
            (cpu_time + waits.log).is_zero() && started_request_count + running_request_count == 0;
        (!is_idle).then(|| WriterLoad {
            database: writer.database,
            writer: writer.id,
            cpu_time,
            hit_count: totals.hit_count - self.reported_hit_count.replace(totals.hit_count),
            fetched_page_count: self.fetched_page_count.take(),
            cached_size_bytes: (totals.cached_page_count * PAGE_SIZE) as u64,
            started_request_count,
            running_request_count,
            gateway_request_counts,
            waits,
        })
    }

    fn take_waits(&self, writer: &WriterHandle, cpu_time: Duration) -> WaitTimes {
        let (meters, now) = (&writer.waits, Instant::now());
        let total = meters.requests.take_total(now);
        // A read-ahead is a fetch that no request waits for.
        let pages = meters.page_fetches.take_total(now).min(total);
        let locks = self.lock_wait.take().min(total - pages);
        WaitTimes {
            queue: (total - pages - locks).saturating_sub(cpu_time) + self.thread_wait.take(),
            locks,
            pages,
            log: meters.replies.take_total(now),
        }
    }

    /// Returns what the writer has used in the `interval` since the previous call, in which its thread had `delay`.
    pub fn take_use(
        &self,
        writer: &WriterHandle,
        interval: Duration,
        delay: Duration,
    ) -> Option<WriterUse> {
        let engine = writer.get_engine()?;
        let totals = engine.get_statistics();
        let times = (
            totals.cpu_time - totals.offloaded_time,
            totals.offloaded_time,
        );
        let previous_times = self.metered_times.replace(times);
        let request_count = self.request_count.take();
        // Short requests end within their turn, so only the length of a batch shows their queue.
        let batch_length = request_count / self.batch_count.take().max(1);
        let running_count = engine.count_running_requests() as u32;
        if running_count > 0 {
            self.lock_wait
                .update(|it| it + interval * engine.count_lock_waits() as u32);
        }
        self.thread_wait.update(|it| it + delay * request_count);
        Some(WriterUse {
            demand: WriterDemand {
                database: writer.database,
                writer: writer.id,
                offloaded_time: times.1 - previous_times.1,
                concurrency: batch_length.max(running_count),
                ..WriterDemand::default()
            },
            engine_time: times.0 - previous_times.0,
            request_count,
        })
    }

    /// Returns the change since the previous call, if there is one.
    pub fn take_usage(&self, writer: &WriterHandle) -> Option<UsageChange> {
        let engine = writer.get_engine()?;
        let page_count = engine.get_page_count();
        let term = writer.get_machine().get_won_term();
        let total = UsageChange {
            cpu_time: engine.get_statistics().cpu_time,
            data_size: term.map(|term| DataSize { term, page_count }),
        };
        let reported = self.reported_usage.replace(total);
        (total != reported).then(|| UsageChange {
            cpu_time: total.cpu_time - reported.cpu_time,
            ..total
        })
    }
}
