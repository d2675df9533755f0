//! Reports what a writer uses, for the controller's autoscaler.

use std::cell::Cell;
use std::time::Duration;

use tenure_protocol::messages::compute_control::WriterLoad;
use tenure_protocol::page::PAGE_SIZE;

use crate::writer_handle::WriterHandle;

#[derive(Default)]
pub struct LoadMeter {
    /// The engine's totals at the last report.
    reported_cpu_time: Cell<Duration>,
    reported_hit_count: Cell<u64>,
    fetched_page_count: Cell<u64>,
}

impl LoadMeter {
    pub fn record_fetch(&self, page_count: usize) {
        self.fetched_page_count
            .update(|count| count + page_count as u64);
    }

    /// Returns the load since the previous call, unless the writer ran no statement.
    pub fn take_load(&self, writer: &WriterHandle) -> Option<WriterLoad> {
        let totals = writer.get_engine()?.get_statistics();
        let cpu_time = totals.cpu_time - self.reported_cpu_time.replace(totals.cpu_time);
        (!cpu_time.is_zero()).then(|| WriterLoad {
            database: writer.database,
            writer: writer.id,
            cpu_time,
            hit_count: totals.hit_count - self.reported_hit_count.replace(totals.hit_count),
            fetched_page_count: self.fetched_page_count.take(),
            cached_size_bytes: (totals.cached_page_count * PAGE_SIZE) as u64,
        })
    }
}
