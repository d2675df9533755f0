//! Sums the time for which a writer's requests wait, by cause. A wait counts while it lasts.

use std::cell::Cell;
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct WaitMeters {
    /// The requests that did not end in their first turn, for any cause.
    pub requests: WaitMeter,
    pub page_fetches: WaitMeter,
    /// The replies at the output gate.
    pub replies: WaitMeter,
}

#[derive(Default)]
pub struct WaitMeter {
    waiter_count: Cell<u32>,
    /// The time up to which `total` has the current waits. It is `None` without one.
    updated_at: Cell<Option<Instant>>,
    total: Cell<Duration>,
}

/// Ends its wait when it is dropped.
pub struct Waiter<'a>(&'a WaitMeter);

impl WaitMeter {
    pub fn start_wait(&self) -> Waiter<'_> {
        self.set_waiter_count(self.waiter_count.get() + 1);
        Waiter(self)
    }

    pub fn set_waiter_count(&self, count: u32) {
        if count != self.waiter_count.get() {
            self.update_total(count, Instant::now());
        }
    }

    fn update_total(&self, new_count: u32, now: Instant) {
        let count = self.waiter_count.replace(new_count);
        if let Some(start) = self.updated_at.replace((new_count > 0).then_some(now)) {
            self.total.update(|total| total + (now - start) * count);
        }
    }

    /// Returns the sum of the waits since the previous call.
    pub fn take_total(&self, now: Instant) -> Duration {
        self.update_total(self.waiter_count.get(), now);
        self.total.take()
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.set_waiter_count(self.0.waiter_count.get() - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_waits_count_once_in_each_interval() {
        let (meter, origin) = (WaitMeter::default(), Instant::now());
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        meter.update_total(3, get_time(1));
        assert_eq!(meter.take_total(get_time(2)).as_secs(), 3);
        meter.update_total(1, get_time(4));
        meter.update_total(0, get_time(5));
        assert_eq!(meter.take_total(get_time(9)).as_secs(), 7);
    }
}
