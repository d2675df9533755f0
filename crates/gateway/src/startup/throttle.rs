//! Limits the rate of logins from an address whose logins keep failing.
//!
//! Only failures spend a budget, so a burst of valid logins from one address is never slowed. Once a
//! budget is spent, attempts queue for it instead of being refused. So a client with a stale password
//! delays the valid clients behind the same proxy, and does not lock them out.
//!
//! The wait is between the client's proof and its answer. Any earlier, many attempts could pass before
//! the first of them has failed.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tenure_protocol::{SqlError, SqlState};

const MAX_DELAY: Duration = Duration::from_secs(5);
/// Keys share a fixed number of buckets, so no client can make this grow.
const BUCKET_COUNT: usize = 1 << 14;

pub(crate) struct LoginThrottle {
    origin: Instant,
    /// For one database from one address.
    by_database: RateLimit,
    /// Also covers an address that tries many names.
    by_address: RateLimit,
}

impl LoginThrottle {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            by_database: RateLimit::new(50, 100),
            by_address: RateLimit::new(500, 1000),
        }
    }

    /// Returns how long an attempt would wait, and fails if that is too long.
    pub fn check_delay(
        &self,
        address: IpAddr,
        database: &str,
        now: Instant,
    ) -> Result<Duration, SqlError> {
        let buckets = self.find_buckets(address, database);
        let delays = buckets.map(|bucket| bucket.get_delay(now - self.origin));
        let delay = delays[0].max(delays[1]);
        if delay > MAX_DELAY {
            let message = format!("too many logins from {address} have failed");
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message)
                .with_hint("Stop the clients that have a wrong password, and retry."));
        }
        Ok(delay)
    }

    /// Returns how long the answer to a proof must wait. Unless that is zero, even a valid one is charged.
    pub fn record_attempt(
        &self,
        address: IpAddr,
        database: &str,
        is_valid: bool,
        now: Instant,
    ) -> Result<Duration, SqlError> {
        let delay = self.check_delay(address, database, now)?;
        if !is_valid || !delay.is_zero() {
            for bucket in self.find_buckets(address, database) {
                bucket.charge_attempt(now - self.origin);
            }
        }
        Ok(delay)
    }

    fn find_buckets(&self, address: IpAddr, database: &str) -> [Bucket<'_>; 2] {
        // An IPv6 host chooses the low half of its address.
        let host = match address.to_canonical() {
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
            address => address,
        };
        [
            self.by_database.find_bucket((host, database)),
            self.by_address.find_bucket(host),
        ]
    }
}

struct RateLimit {
    interval: Duration,
    burst_count: u32,
    hasher: RandomState,
    /// When each bucket is full again, in microseconds since the throttle's origin.
    refill_times_us: Box<[AtomicU64]>,
}

impl RateLimit {
    fn new(attempts_per_second: u32, burst_count: u32) -> Self {
        Self {
            interval: Duration::from_secs(1) / attempts_per_second,
            burst_count,
            hasher: RandomState::new(),
            refill_times_us: (0..BUCKET_COUNT).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    fn find_bucket(&self, key: impl Hash) -> Bucket<'_> {
        let index = self.hasher.hash_one(key) as usize % BUCKET_COUNT;
        Bucket {
            limit: self,
            refill_time_us: &self.refill_times_us[index],
        }
    }
}

#[derive(Clone, Copy)]
struct Bucket<'a> {
    limit: &'a RateLimit,
    refill_time_us: &'a AtomicU64,
}

impl Bucket<'_> {
    fn get_delay(self, now: Duration) -> Duration {
        let burst_time = self.limit.interval * (self.limit.burst_count - 1);
        Duration::from_micros(self.refill_time_us.load(Relaxed)).saturating_sub(now + burst_time)
    }

    fn charge_attempt(self, now: Duration) {
        (self.refill_time_us).fetch_max(now.as_micros() as u64, Relaxed);
        (self.refill_time_us).fetch_add(self.limit.interval.as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    #[test]
    fn valid_logins_are_never_delayed() {
        let throttle = LoginThrottle::new();
        for _ in 0..100_000 {
            let delay = throttle.record_attempt(ADDRESS, "shop", true, throttle.origin);
            assert_eq!(delay, Ok(Duration::ZERO));
        }
    }

    #[test]
    fn failures_delay_and_then_refuse_until_the_budget_refills() {
        let throttle = LoginThrottle::new();
        let now = throttle.origin;
        for _ in 0..100 {
            let delay = throttle.record_attempt(ADDRESS, "shop", false, now);
            assert_eq!(delay, Ok(Duration::ZERO));
        }
        for index in 1..=250 {
            let delay = throttle.record_attempt(ADDRESS, "shop", true, now);
            assert_eq!(delay, Ok(index * Duration::from_millis(20)));
        }
        let error = throttle
            .record_attempt(ADDRESS, "shop", true, now)
            .unwrap_err();
        assert_eq!(error.state, SqlState::TOO_MANY_CONNECTIONS);

        // One other name could share the bucket.
        let is_admitted =
            |name| throttle.record_attempt(ADDRESS, name, true, now) == Ok(Duration::ZERO);
        assert!(["blog", "wiki", "mail"].into_iter().any(is_admitted));
        let delay = throttle.record_attempt(ADDRESS, "shop", true, now + 2 * MAX_DELAY);
        assert_eq!(delay, Ok(Duration::ZERO));
    }

    #[test]
    fn failures_on_many_names_delay_their_address() {
        let throttle = LoginThrottle::new();
        let now = throttle.origin;
        for index in 0..1000 {
            throttle
                .record_attempt(ADDRESS, &index.to_string(), false, now)
                .unwrap();
        }
        let delay = throttle.record_attempt(ADDRESS, "shop", true, now);
        assert_eq!(delay, Ok(Duration::from_millis(2)));
    }
}
