//! Decides when a writer's statements run on executors.
//!
//! A hop costs CPU time and latency, so it pays only while one thread could not keep up, and only if many statements
//! share it. The length of the turns shows both: it grows until the writer's thread is efficient enough for its load.
//! Sessions that wait for a hot row's lock make no long turns, and executors would not serve them any sooner.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Several turns of a saturated thread.
const WINDOW: Duration = Duration::from_millis(10);
/// A light load catches up with a stall of its thread sooner.
const STARTING_WINDOW_COUNT: u8 = 3;
/// The share of one core that SQLite takes on a saturated thread. The rest is for sockets, locks and the log.
const MIN_STARTING_LOAD: f64 = 0.3;
/// A statement costs less on an executor, whose caches hold only a part of the plans and tables.
const MIN_CONTINUING_LOAD: f64 = 0.25;

pub struct BacklogMeter {
    /// A turn is long from twice this length, and from half of it while the executors are active. Zero keeps them active.
    min_request_count: usize,
    /// The start of the window, and the database's CPU time then.
    window_start: Cell<(Instant, Duration)>,
    /// The window's requests in long turns, less those in short ones.
    long_turn_surplus: Cell<isize>,
    /// The latest consecutive windows with a backlog, up to [`STARTING_WINDOW_COUNT`].
    window_count: Cell<u8>,
}

impl BacklogMeter {
    pub fn new(min_request_count: usize) -> Self {
        Self {
            min_request_count,
            window_start: Cell::new((Instant::now(), Duration::ZERO)),
            long_turn_surplus: Cell::new(0),
            window_count: Cell::new(0),
        }
    }

    pub fn is_active(&self) -> bool {
        self.window_count.get() == STARTING_WINDOW_COUNT || self.min_request_count == 0
    }

    /// Counts a turn of `request_count` requests in the current window.
    pub fn count_turn(&self, request_count: usize) {
        let min_count = match self.is_active() {
            true => self.min_request_count / 2,
            false => self.min_request_count.saturating_mul(2),
        };
        let sign = if request_count >= min_count { 1 } else { -1 };
        (self.long_turn_surplus).update(|it| it + sign * request_count as isize);
    }

    /// Ends the window if it is over. `get_cpu_time` returns the time in SQLite on the writer's thread and on the executors.
    pub fn update_state(&self, now: Instant, get_cpu_time: impl FnOnce() -> Duration) {
        let (start, initial_cpu_time) = self.window_start.get();
        if now - start < WINDOW {
            return;
        }
        let cpu_time = get_cpu_time();
        let load = (cpu_time - initial_cpu_time).div_duration_f64(now - start);
        let min_load = match self.is_active() {
            true => MIN_CONTINUING_LOAD,
            false => MIN_STARTING_LOAD,
        };
        let has_backlog = self.long_turn_surplus.take() > 0 && load >= min_load;
        self.window_count.update(|count| match has_backlog {
            true => STARTING_WINDOW_COUNT.min(count + 1),
            false => 0,
        });
        self.window_start.set((now, cpu_time));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn executors_start_behind_a_lasting_queue_and_continue_while_the_turns_are_long() {
        let meter = BacklogMeter::new(16);
        let (mut now, mut cpu_time) = meter.window_start.get();
        let mut run_windows = |window_count, turn_lengths: &[usize], load| {
            for _ in 0..window_count {
                (now, cpu_time) = (now + WINDOW, cpu_time + WINDOW.mul_f64(load));
                turn_lengths.iter().for_each(|it| meter.count_turn(*it));
                meter.update_state(now, || cpu_time);
            }
            meter.is_active()
        };
        assert!(!run_windows(9, &[100], 0.1), "bursts of a light load");
        assert!(
            !run_windows(9, &[2], 0.9),
            "a few sessions with long statements"
        );
        assert!(!run_windows(2, &[100], 0.6), "the end of a stall");
        assert!(
            !run_windows(9, &[40, 20, 20, 20], 0.6),
            "a busy thread that keeps up"
        );
        assert!(run_windows(3, &[32], 0.6));
        assert!(run_windows(9, &[8], 3.0));
        assert!(!run_windows(1, &[8, 3, 3, 3], 3.0), "a hot row");
    }
}
