//! Decides when a writer's statements run on executors.
//!
//! A hop costs CPU time and latency, so it pays only while one thread could not keep up. A long queue shows that at
//! first. The queue disappears once the executors run, so from then on only the demand for CPU time counts.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Several turns of a saturated thread.
const WINDOW: Duration = Duration::from_millis(10);
/// The share of one core that SQLite takes on a saturated thread. The rest is for sockets, locks and the log.
const MIN_STARTING_LOAD: f64 = 0.4;
/// A statement costs less on an executor, whose caches hold only a part of the plans and tables.
const MIN_CONTINUING_LOAD: f64 = 0.35;

pub struct BacklogMeter {
    /// Zero makes every turn a backlog.
    min_request_count: usize,
    /// The start of the window, and the database's CPU time then.
    window_start: Cell<(Instant, Duration)>,
    has_long_turn: Cell<bool>,
    /// Four times the window's requests that continue a transaction, less all its requests.
    transaction_surplus: Cell<isize>,
    is_active: Cell<bool>,
    has_transactions: Cell<bool>,
}

impl BacklogMeter {
    pub fn new(min_request_count: usize) -> Self {
        Self {
            min_request_count,
            window_start: Cell::new((Instant::now(), Duration::ZERO)),
            has_long_turn: Cell::new(false),
            transaction_surplus: Cell::new(0),
            is_active: Cell::new(min_request_count == 0),
            has_transactions: Cell::new(min_request_count == 0),
        }
    }

    pub fn is_active(&self) -> bool {
        self.is_active.get()
    }

    /// Returns whether at least a quarter of the recent requests continue a transaction. Otherwise the turns have enough
    /// autocommit statements for the writer's own batches.
    pub fn has_transactions(&self) -> bool {
        self.has_transactions.get()
    }

    /// Precedes a turn of `request_count` requests, of which `continuing_count` continue a transaction. `get_cpu_time` returns the time in SQLite on the writer's thread and
    /// on the executors.
    pub fn record_turn(
        &self,
        (request_count, continuing_count): (usize, usize),
        now: Instant,
        get_cpu_time: impl FnOnce() -> Duration,
    ) {
        (self.has_long_turn).update(|it| it || request_count >= self.min_request_count);
        let surplus = 4 * continuing_count as isize - request_count as isize;
        self.transaction_surplus.update(|it| it + surplus);
        let (start, initial_cpu_time) = self.window_start.get();
        if now - start < WINDOW || self.min_request_count == 0 {
            return;
        }
        let cpu_time = get_cpu_time();
        let load = (cpu_time - initial_cpu_time).div_duration_f64(now - start);
        let is_starting = self.has_long_turn.take() && load >= MIN_STARTING_LOAD;
        (self.is_active).update(|it| is_starting || it && load >= MIN_CONTINUING_LOAD);
        (self.has_transactions).set(self.transaction_surplus.take() >= 0);
        self.window_start.set((now, cpu_time));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn executors_start_behind_a_queue_and_continue_while_the_load_lasts() {
        let meter = BacklogMeter::new(16);
        let (mut now, mut cpu_time) = meter.window_start.get();
        let mut run_window = |request_count, load| {
            (now, cpu_time) = (now + WINDOW, cpu_time + WINDOW.mul_f64(load));
            meter.record_turn((request_count, 0), now, || cpu_time);
            meter.is_active()
        };
        assert!(!run_window(100, 0.1), "a burst of a light load");
        assert!(!run_window(2, 0.9), "a few sessions with long statements");
        assert!(run_window(16, 0.6));
        assert!(run_window(1, 3.0));
        assert!(!run_window(100, 0.1));
    }
}
