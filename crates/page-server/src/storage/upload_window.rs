//! Limits the bytes that are on their way to the object store, to what its link carries in time.
//!
//! Concurrent requests share the link. If together they need longer than the request timeout, all
//! of them fail and start over, and none ever finishes. So large writes queue for a *window* that
//! grows while they finish quickly, and halves when one is slow or fails.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A sixth of the S3 client's request timeout.
const TARGET_DURATION: Duration = Duration::from_secs(5);
/// One part of an object.
const INITIAL_WINDOW_SIZE: usize = 16 << 20;
const MAX_WINDOW_SIZE: usize = 512 << 20;
/// An index or a small layer, which a stop waits for, does not queue behind backlogs.
const MAX_UNQUEUED_SIZE: usize = 256 << 10;

#[derive(Debug, Default)]
pub struct UploadWindow {
    state: Mutex<State>,
    /// Admits writes in order of arrival.
    queue: tokio::sync::Mutex<()>,
    write_ended: Notify,
}

#[derive(Debug)]
struct State {
    window_size: usize,
    in_flight_size: usize,
}

impl Default for State {
    fn default() -> Self {
        Self {
            window_size: INITIAL_WINDOW_SIZE,
            in_flight_size: 0,
        }
    }
}

impl State {
    /// A write that is larger than the window goes alone.
    fn try_admit(&mut self, size: usize) -> bool {
        let has_space = self.in_flight_size == 0 || self.in_flight_size + size <= self.window_size;
        if has_space {
            self.in_flight_size += size;
        }
        has_space
    }

    fn finish_write(&mut self, size: usize, is_within_target: bool) {
        if !is_within_target {
            self.window_size /= 2;
        } else if 2 * self.in_flight_size >= self.window_size {
            // A window that is not in use has shown nothing about a larger one.
            self.window_size = (self.window_size + size).min(MAX_WINDOW_SIZE);
        }
        self.in_flight_size -= size;
    }
}

impl UploadWindow {
    /// Runs `write`, which sends `size` bytes, once it fits. The caller must not cancel it.
    pub async fn run_write<T, E>(
        &self,
        size: usize,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        if size <= MAX_UNQUEUED_SIZE {
            return write.await;
        }
        let queue_guard = self.queue.lock().await;
        while !self.state.lock().try_admit(size) {
            self.write_ended.notified().await;
        }
        drop(queue_guard);
        let started_at = Instant::now();
        let result = write.await;
        let is_within_target = result.is_ok() && started_at.elapsed() <= TARGET_DURATION;
        self.state.lock().finish_write(size, is_within_target);
        self.write_ended.notify_one();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const PART_SIZE: usize = 16 << 20;
    const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
    const REQUEST_LATENCY: Duration = Duration::from_millis(100);
    const STEP: Duration = Duration::from_millis(10);

    /// Returns the share of a link that `part_count` writes use, or `None` if they take an hour.
    async fn measure_utilization(
        window: Option<&UploadWindow>,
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
            Some(window) => window.run_write(PART_SIZE, transfer_part()).await,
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
            let window = UploadWindow::default();
            let utilization = measure_utilization(Some(&window), rate, part_count).await;
            assert!(utilization > Some(0.9), "{utilization:?} at {rate} Mbit/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_grown_window_adapts_to_a_slower_link() {
        let window = UploadWindow::default();
        measure_utilization(Some(&window), 10_000.0, 1000).await;
        let utilization = measure_utilization(Some(&window), 100.0, 50).await;
        assert!(utilization > Some(0.6), "{utilization:?}");
    }
}
