//! Schedules Poisson arrivals and hands each to the queue of a Zipf-chosen database.
//!
//! Any idle session of that database takes it, as from a connection pool. The scheduler has its own
//! thread because Tokio's timers round to a millisecond, which is as long as a commit.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::Workload;
use crate::load::Shared;
use crate::session::Recording;

/// Bounds how long a stop takes at a low rate.
const MAX_SLEEP: Duration = Duration::from_millis(50);

pub fn schedule_arrivals(shared: &Shared, rate: u32) -> Recording {
    // The default slack delays each wakeup by up to 50 µs. Failing to lower it only costs that.
    let _ = nix::sys::prctl::set_timerslack(1);
    let mut random = SmallRng::seed_from_u64(shared.options.seed);
    let databases = Zipf::new(shared.databases.len() as f64, shared.options.zipf_exponent)
        .expect("the options are validated");
    let rate = match shared.options.workload {
        Workload::Application => 2.0 * f64::from(rate),
        _ => f64::from(rate),
    };
    let mut recording = Recording::default();
    let mut arrival_ns = shared.get_time_ns();
    while !shared.is_stopping.load(Relaxed) {
        let now_ns = shared.get_time_ns();
        if now_ns < arrival_ns {
            std::thread::sleep(Duration::from_nanos(arrival_ns - now_ns).min(MAX_SLEEP));
            continue;
        }
        let index = random.sample(databases) as usize - 1;
        if shared.databases[index]
            .arrival_sender
            .try_send(arrival_ns)
            .is_err()
        {
            recording.record_unsent_arrival(index, arrival_ns, now_ns);
        }
        arrival_ns += (random.sample::<f64, _>(Exp1) * 1e9 / rate).round() as u64;
    }
    recording
}
