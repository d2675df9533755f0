//! Decides whether a candidate answers promptly enough for a freeze, which lasts at least as long
//! as one of its answers.

use std::time::Duration;

const MIN_LAG_LIMIT: Duration = Duration::from_millis(25);
/// While the candidate is late, the limit doubles at this interval, so a slow one converges.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DOUBLING_COUNT: u32 = 5;
/// A candidate that is late for this long is given up, and the controller tries another node.
pub const MAX_LATE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CandidateStatus {
    Ready,
    Late,
    TooSlow,
}

#[derive(Debug, Default)]
pub struct Readiness {
    /// The total lag of the consecutive late answers.
    late_time: Duration,
    /// Lets a candidate at the end of a slow link stay ready.
    accepted_lag: Duration,
    previous_lag: Duration,
}

impl Readiness {
    /// Returns how long the next acknowledgement may take.
    pub fn get_lag_limit(&self) -> Duration {
        let doubling_count = self.late_time.div_duration_f64(DOUBLING_INTERVAL) as u32;
        (self.accepted_lag).max(MIN_LAG_LIMIT * (1 << doubling_count.min(MAX_DOUBLING_COUNT)))
    }

    /// A late answer never shows readiness: the records of that time have not been sent yet.
    pub fn evaluate_lag(&mut self, lag: Duration) -> CandidateStatus {
        if lag <= self.get_lag_limit() {
            self.accepted_lag = self.get_lag_limit().min(lag * 2);
            self.late_time = Duration::ZERO;
            return CandidateStatus::Ready;
        }
        self.late_time += lag;
        // A constant lag is distance, which no wait shortens.
        let is_constant = std::mem::replace(&mut self.previous_lag, lag).abs_diff(lag) < lag / 8;
        if is_constant && self.late_time >= DOUBLING_INTERVAL {
            self.accepted_lag = (lag * 5 / 4).min(MIN_LAG_LIMIT * (1 << MAX_DOUBLING_COUNT));
        }
        match self.late_time < MAX_LATE_TIME {
            true => CandidateStatus::Late,
            false => CandidateStatus::TooSlow,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of late answers before the verdict changes, and that verdict.
    fn evaluate_constant_lag(lag_ms: u64) -> (usize, CandidateStatus) {
        let mut readiness = Readiness::default();
        std::iter::repeat_with(|| readiness.evaluate_lag(Duration::from_millis(lag_ms)))
            .enumerate()
            .find(|(_, verdict)| *verdict != CandidateStatus::Late)
            .unwrap()
    }

    #[test]
    fn slow_candidate_converges_and_stalled_one_is_given_up() {
        assert_eq!(evaluate_constant_lag(5), (0, CandidateStatus::Ready));
        assert_eq!(evaluate_constant_lag(100), (5, CandidateStatus::Ready));
        assert_eq!(evaluate_constant_lag(450), (2, CandidateStatus::Ready));
        assert_eq!(evaluate_constant_lag(1000), (9, CandidateStatus::TooSlow));
    }

    #[test]
    fn candidate_stays_ready_at_the_lag_at_which_it_converged() {
        let mut readiness = Readiness::default();
        let mut evaluate_lag = |lag_ms| readiness.evaluate_lag(Duration::from_millis(lag_ms));
        while evaluate_lag(450) == CandidateStatus::Late {}
        let expected = [
            CandidateStatus::Ready,
            CandidateStatus::Ready,
            CandidateStatus::Late,
        ];
        assert_eq!([460, 5, 450].map(evaluate_lag), expected);
    }
}
