//! Classifies one writer's load during one sample.

use std::time::Duration;

use tenure_protocol::Size;
use tenure_protocol::messages::compute_control::WriterLoad;

use crate::catalog::HandoffReason;

/// CPU figures are in cores, and count the time in SQLite. Networking comes on top, so a size is
/// full this far below its number of cores.
const CPU_HEADROOM: f64 = 0.5;
const LOW_CPU: f64 = 0.02;
/// A size that the autoscaler chose is too large below this fraction of the next smaller one's limit.
const LOW_CPU_FRACTION: f64 = 0.2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Demand {
    /// The next smaller size would do.
    Low,
    Steady,
    /// It needs this size, which is larger than its node's unless that is the largest.
    High(Size, HandoffReason),
}

fn get_cpu_limit(size: Size) -> f64 {
    f64::from(size.get_core_count()) - CPU_HEADROOM
}

fn find_smallest_size(is_sufficient: impl Fn(Size) -> bool) -> Size {
    let mut sizes = Size::ALL.into_iter();
    sizes.find(|it| is_sufficient(*it)).unwrap_or(Size::Large)
}

pub(super) fn find_size_for(cores: f64) -> Size {
    find_smallest_size(|size| cores < get_cpu_limit(size))
}

pub(super) struct Sample<'a> {
    pub load: &'a WriterLoad,
    pub interval: Duration,
    /// Of the writer's node, and where a move down from it would go.
    pub size: Size,
    pub smaller_size: Option<Size>,
    /// Whether the autoscaler chose `size`.
    pub is_raised: bool,
    pub data_size_bytes: u64,
}

impl Sample<'_> {
    pub fn classify_demand(&self) -> Demand {
        let (load, interval) = (self.load, self.interval.max(Duration::from_millis(1)));
        let cpu = load.cpu_time.div_duration_f64(interval);
        let read_rate = (load.fetched_page_count + load.hit_count) as f64 / interval.as_secs_f64();
        // An absence of misses says nothing about a smaller cache.
        let fits_smaller_cache = read_rate < WriterLoad::HIGH_FETCH_RATE
            || !(self.smaller_size).is_some_and(|it| load.fills_cache(it.get_cache_size_bytes()));
        let low_cpu = (self.smaller_size.filter(|_| self.is_raised))
            .map_or(LOW_CPU, |size| LOW_CPU_FRACTION * get_cpu_limit(size));
        if load.is_thrashing(interval, self.size.get_cache_size_bytes()) {
            let size = self.find_cache_size(load.get_miss_ratio());
            Demand::High(size.max(find_size_for(cpu)), HandoffReason::CacheMisses)
        } else if cpu >= get_cpu_limit(self.size) {
            Demand::High(find_size_for(cpu), HandoffReason::HighCpu)
        } else if cpu < low_cpu && fits_smaller_cache {
            Demand::Low
        } else {
            Demand::Steady
        }
    }

    /// Most hits are on the upper levels of trees, so a load that misses a quarter of its reads
    /// misses most leaves. Its working set may then be all of its data.
    fn find_cache_size(&self, miss_ratio: f64) -> Size {
        let working_set_bytes = self.data_size_bytes * u64::from(miss_ratio >= 0.25);
        find_smallest_size(|it| it > self.size && it.get_cache_size_bytes() >= working_set_bytes)
    }
}
