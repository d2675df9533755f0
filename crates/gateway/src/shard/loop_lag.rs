//! Measures how long a runnable task waits for the shard's thread.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const PEAK_HALF_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LoopLag {
    last_sample: Cell<Duration>,
    peak: Cell<Duration>,
}

impl LoopLag {
    /// Returns the recent peak.
    pub fn get_lag(&self) -> Duration {
        self.peak.get()
    }

    pub async fn take_samples(&self) {
        loop {
            let deadline = Instant::now() + SAMPLE_INTERVAL;
            sleep_until(deadline).await;
            self.record_sample(deadline.elapsed());
        }
    }

    /// A single late sample, as after a pause of the process, does not count.
    fn record_sample(&self, lag: Duration) {
        let lasting_lag = lag.min(self.last_sample.replace(lag));
        let half_life_count = (SAMPLE_INTERVAL + lag).div_duration_f64(PEAK_HALF_LIFE);
        (self.peak).update(|peak| peak.mul_f64((-half_life_count).exp2()).max(lasting_lag));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_lag_counts_and_it_fades() {
        let lag = LoopLag::default();
        let record_samples = |samples_ms: &[u64]| {
            (samples_ms.iter()).for_each(|ms| lag.record_sample(Duration::from_millis(*ms)));
            lag.get_lag().as_secs_f64().mul_add(1000.0, 0.5) as u64
        };
        assert_eq!(record_samples(&[0, 30_000, 0]), 0);
        assert_eq!(record_samples(&[400, 600]), 400);
        assert_eq!(record_samples(&[0; 50]), 200);
    }
}
