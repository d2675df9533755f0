//! Limits the bytes that are on their way to or from the object store, to what its link carries in time.
//!
//! Concurrent requests share the link. If together they need longer than the request timeout, all
//! of them fail and start over, and none ever finishes. So large transfers queue for a *window* that
//! grows while they finish quickly, and halves when one is slow or fails.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::PART_SIZE;

#[derive(Clone, Copy, Debug)]
pub struct WindowLimits {
    target_duration: Duration,
    initial_size: usize,
    max_size: usize,
    /// A transfer of at most this size does not count.
    max_unqueued_size: usize,
}

pub const UPLOAD_LIMITS: WindowLimits = WindowLimits {
    // A sixth of the S3 client's request timeout.
    target_duration: Duration::from_secs(5),
    initial_size: PART_SIZE,
    max_size: 512 << 20,
    // An index or a small layer, which a stop waits for, does not queue behind backlogs.
    max_unqueued_size: 256 << 10,
};

/// For the parts that are loaded into the disk cache. Misses share the link with them.
pub const LOAD_LIMITS: WindowLimits = WindowLimits {
    target_duration: Duration::from_secs(1),
    initial_size: 2 * PART_SIZE,
    max_size: 8 * PART_SIZE,
    max_unqueued_size: 0,
};

#[derive(Debug)]
pub struct TransferWindow {
    limits: WindowLimits,
    state: Mutex<State>,
    /// Admits transfers in order of arrival.
    queue: tokio::sync::Mutex<()>,
    transfer_ended: Notify,
}

#[derive(Debug)]
struct State {
    window_size: usize,
    in_flight_size: usize,
}

impl State {
    /// A transfer that is larger than the window goes alone.
    fn try_admit(&mut self, size: usize) -> bool {
        let has_space = self.in_flight_size == 0 || self.in_flight_size + size <= self.window_size;
        if has_space {
            self.in_flight_size += size;
        }
        has_space
    }

    fn finish_transfer(&mut self, size: usize, max_window_size: usize, is_within_target: bool) {
        if !is_within_target {
            self.window_size /= 2;
        } else if 2 * self.in_flight_size >= self.window_size {
            // A window that is not in use has shown nothing about a larger one.
            self.window_size = (self.window_size + size).min(max_window_size);
        }
        self.in_flight_size -= size;
    }
}

impl TransferWindow {
    pub fn new(limits: WindowLimits) -> Self {
        Self {
            limits,
            state: Mutex::new(State {
                window_size: limits.initial_size,
                in_flight_size: 0,
            }),
            queue: Default::default(),
            transfer_ended: Notify::new(),
        }
    }

    /// Runs `transfer`, which moves `size` bytes, once it fits. The caller must not cancel it.
    pub async fn run_transfer<T, E>(
        &self,
        size: usize,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        if size <= self.limits.max_unqueued_size {
            return transfer.await;
        }
        let queue_guard = self.queue.lock().await;
        while !self.state.lock().try_admit(size) {
            self.transfer_ended.notified().await;
        }
        drop(queue_guard);
        let started_at = Instant::now();
        let result = transfer.await;
        let is_within_target =
            result.is_ok() && started_at.elapsed() <= self.limits.target_duration;
        self.state
            .lock()
            .finish_transfer(size, self.limits.max_size, is_within_target);
        self.transfer_ended.notify_one();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
    const REQUEST_LATENCY: Duration = Duration::from_millis(100);
    const STEP: Duration = Duration::from_millis(10);

    /// Returns the share of a link that `part_count` writes use, or `None` if they take an hour.
    async fn measure_utilization(
        window: Option<&TransferWindow>,
        megabits_per_second: f64,
        part_count: usize,
    ) -> Option<f64> {
        let (rate, transfer_count) = (megabits_per_second * 125_000.0, &Cell::new(0.0));
        let transfer_part = async || {
            let (started_at, mut remaining_size) = (Instant::now(), PART_SIZE as f64);
            sleep(REQUEST_LATENCY).await;
            transfer_count.update(|count| count + 1.0);
            while remaining_size > 0.0 && started_at.elapsed() < REQUEST_TIMEOUT {
                let step_size = rate * STEP.as_secs_f64() / transfer_count.get();
                sleep(STEP).await;
                remaining_size -= step_size;
            }
            transfer_count.update(|count| count - 1.0);
            (remaining_size <= 0.0).then_some(()).ok_or(())
        };
        let write_part = async || match window {
            Some(window) => window.run_transfer(PART_SIZE, transfer_part()).await,
            None => transfer_part().await,
        };
        let started_at = Instant::now();
        let writes = (0..part_count).map(async |_| while write_part().await.is_err() {});
        timeout(Duration::from_hours(1), join_all(writes))
            .await
            .ok()?;
        Some((part_count * PART_SIZE) as f64 / rate / started_at.elapsed().as_secs_f64())
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_fills_a_link_of_any_speed() {
        assert_eq!(measure_utilization(None, 100.0, 32).await, None);
        for (rate, part_count) in [(5.0, 10), (100.0, 50), (10_000.0, 1000)] {
            let window = TransferWindow::new(UPLOAD_LIMITS);
            let utilization = measure_utilization(Some(&window), rate, part_count).await;
            assert!(utilization > Some(0.9), "{utilization:?} at {rate} Mbit/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_grown_window_adapts_to_a_slower_link() {
        let window = TransferWindow::new(UPLOAD_LIMITS);
        measure_utilization(Some(&window), 10_000.0, 1000).await;
        let utilization = measure_utilization(Some(&window), 100.0, 50).await;
        assert!(utilization > Some(0.6), "{utilization:?}");
    }
}
