//! The clock of Raft's timers, which runs slower while the links between the controllers are slow.
//!
//! `openraft` fixes its timeouts at the start, and a leader refuses every proposal unless a majority has
//! acknowledged a message that was sent within the last of them. Scaling the clock adapts all of them
//! together. It is monotonic, and its rate affects no decision's safety: no read relies on a lease.

use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::sync::LazyLock;
use std::time::Duration;

use futures::future::BoxFuture;
use openraft::async_runtime::{AsyncRuntime, Instant};
use openraft::impls::TokioRuntime;
use parking_lot::Mutex;
use tokio::time::Instant as RealInstant;

/// `openraft` reads the time without a handle, and a process has one controller.
static CLOCK: LazyLock<Mutex<Clock>> = LazyLock::new(|| Mutex::new(Clock::new(RealInstant::now())));

struct Clock {
    /// The real time of the last change of `slowdown`, and this clock's time then.
    origin: (RealInstant, RaftInstant),
    slowdown: f64,
}

impl Clock {
    fn new(now: RealInstant) -> Self {
        Self {
            origin: (now, RaftInstant(now)),
            slowdown: 1.0,
        }
    }

    fn convert_time(&self, now: RealInstant) -> RaftInstant {
        self.origin.1 + (now - self.origin.0).div_f64(self.slowdown)
    }

    fn set_slowdown(&mut self, slowdown: f64, now: RealInstant) {
        (self.origin, self.slowdown) = ((now, self.convert_time(now)), slowdown);
    }
}

/// From now on, one second of Raft's time takes `slowdown` real ones.
pub fn set_slowdown(slowdown: f64) {
    CLOCK.lock().set_slowdown(slowdown, RealInstant::now());
}

/// Returns the real time that `duration` of Raft's time takes at the current rate.
pub fn convert_to_real(duration: Duration) -> Duration {
    Duration::try_from_secs_f64(duration.as_secs_f64() * CLOCK.lock().slowdown).unwrap_or(duration)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RaftInstant(RealInstant);

impl Instant for RaftInstant {
    fn now() -> Self {
        CLOCK.lock().convert_time(RealInstant::now())
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }
}

impl Add<Duration> for RaftInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl AddAssign<Duration> for RaftInstant {
    fn add_assign(&mut self, duration: Duration) {
        self.0 += duration;
    }
}

impl Sub<Duration> for RaftInstant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl SubAssign<Duration> for RaftInstant {
    fn sub_assign(&mut self, duration: Duration) {
        self.0 -= duration;
    }
}

impl Sub for RaftInstant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}

/// Tokio, with timers on the scaled clock.
#[derive(Debug)]
pub struct RaftRuntime(TokioRuntime);

impl AsyncRuntime for RaftRuntime {
    type Instant = RaftInstant;
    type Sleep = BoxFuture<'static, ()>;
    type JoinError = <TokioRuntime as AsyncRuntime>::JoinError;
    type JoinHandle<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::JoinHandle<T>;
    type TimeoutError = <TokioRuntime as AsyncRuntime>::TimeoutError;
    type Timeout<R, F: Future<Output = R> + Send> = <TokioRuntime as AsyncRuntime>::Timeout<R, F>;
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn sleep(duration: Duration) -> Self::Sleep {
        match RaftInstant::now().checked_add(duration) {
            Some(deadline) => Self::sleep_until(deadline),
            None => Box::pin(std::future::pending()),
        }
    }

    fn sleep_until(deadline: RaftInstant) -> Self::Sleep {
        Box::pin(async move {
            // The clock may slow down during a sleep.
            loop {
                tokio::time::sleep(convert_to_real(deadline - RaftInstant::now())).await;
                if RaftInstant::now() >= deadline {
                    return;
                }
            }
        })
    }

    fn timeout<R, F: Future<Output = R> + Send>(
        duration: Duration,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(convert_to_real(duration), future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: RaftInstant,
        future: F,
    ) -> Self::Timeout<R, F> {
        Self::timeout(deadline - RaftInstant::now(), future)
    }

    fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(
        future: F,
    ) -> Self::JoinHandle<F::Output> {
        TokioRuntime::spawn(future)
    }

    fn spawn_blocking<F: FnOnce() -> T + Send + 'static, T: Send + 'static>(
        function: F,
    ) -> impl Future<Output = std::io::Result<T>> + Send {
        TokioRuntime::spawn_blocking(function)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        TokioRuntime::is_panic(error)
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        TokioRuntime::thread_rng()
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_of_the_rate_does_not_step_the_clock() {
        let start = RealInstant::now();
        let mut clock = Clock::new(start);
        for (real_s, slowdown, expected_s) in [(2, 4.0, 2), (10, 1.0, 4), (11, 2.0, 5)] {
            let now = start + Duration::from_secs(real_s);
            let expected = RaftInstant(start + Duration::from_secs(expected_s));
            assert_eq!(clock.convert_time(now), expected);
            clock.set_slowdown(slowdown, now);
            assert_eq!(clock.convert_time(now), expected);
        }
    }
}
