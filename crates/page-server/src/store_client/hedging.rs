//! Repeats a small read that takes much longer than usual, and uses the first response.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

const LATENCY_FACTOR: u32 = 2;
const MIN_DELAY: Duration = Duration::from_millis(50);
/// When the whole store is slow, hedges add at most one request for this many.
const REQUESTS_PER_HEDGE: u32 = 20;
const MAX_BURST_COUNT: u32 = 32;

#[derive(Debug, Default)]
pub struct Hedger(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// A moving average.
    usual_latency: Duration,
    /// Each request adds 1, and each hedge takes [`REQUESTS_PER_HEDGE`].
    credit: u32,
}

impl Hedger {
    pub async fn run_request<F: Future>(&self, request: impl Fn() -> F) -> F::Output {
        let delay = MIN_DELAY.max(self.0.lock().usual_latency * LATENCY_FACTOR);
        let (started_at, mut first) = (Instant::now(), pin!(request()));
        let output = match timeout(delay, &mut first).await {
            Ok(output) => output,
            Err(_) if self.take_credit() => {
                select(first, Box::pin(request())).await.factor_first().0
            }
            Err(_) => first.await,
        };
        let mut state = self.0.lock();
        // The limit keeps one outage from suppressing the hedges that follow it.
        state.usual_latency = (state.usual_latency * 15 + started_at.elapsed().min(delay)) / 16;
        state.credit = (state.credit + 1).min(MAX_BURST_COUNT * REQUESTS_PER_HEDGE);
        output
    }

    fn take_credit(&self) -> bool {
        let mut state = self.0.lock();
        let has_credit = state.credit >= REQUESTS_PER_HEDGE;
        if has_credit {
            state.credit -= REQUESTS_PER_HEDGE;
            metrics::counter!("tenure_page_server_hedged_requests_total").increment(1);
        }
        has_credit
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns the number of requests and the longest latency in ms, for 1,000 reads after a warmup.
    async fn run_reads(get_latency_ms: impl Fn(u64) -> u64) -> (u64, u128) {
        let (hedger, request_count) = (Hedger::default(), Cell::new(0));
        for _ in 0..100 {
            (hedger.run_request(|| tokio::time::sleep(Duration::from_millis(30)))).await;
        }
        let request = || {
            request_count.update(|count| count + 1);
            tokio::time::sleep(Duration::from_millis(get_latency_ms(request_count.get())))
        };
        let mut max_latency = Duration::ZERO;
        for _ in 0..1000 {
            let started_at = Instant::now();
            hedger.run_request(request).await;
            max_latency = max_latency.max(started_at.elapsed());
        }
        (request_count.get(), max_latency.as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_slow_request_is_overtaken() {
        let (_, max_latency_ms) = run_reads(|index| if index % 50 == 0 { 5000 } else { 30 }).await;
        assert!(max_latency_ms < 100, "{max_latency_ms}");
    }

    #[tokio::test(start_paused = true)]
    async fn frequent_slow_requests_add_a_bounded_number_of_hedges() {
        let (request_count, _) = run_reads(|index| if index % 4 == 0 { 5000 } else { 30 }).await;
        assert!((1001..=1055).contains(&request_count), "{request_count}");
    }
}
