//! Measures what a writer uses: its current load, and its database's cumulative usage.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_protocol::messages::compute_control::WriterLoad;
use tenure_protocol::messages::usage::{DataSize, UsageChange};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{Revision, SessionId};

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
}

impl LoadMeter {
    pub fn record_fetch(&self, page_count: usize) {
        self.fetched_page_count
            .update(|count| count + page_count as u64);
    }

    /// Counts one request of each of `sessions`.
    pub fn record_requests(&self, sessions: impl IntoIterator<Item = SessionId>) {
        let mut counts = self.gateway_request_counts.borrow_mut();
        for SessionId { gateway, .. } in sessions {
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
        let is_idle = cpu_time.is_zero() && started_request_count + running_request_count == 0;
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
