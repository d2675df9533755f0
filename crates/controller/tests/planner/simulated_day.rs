//! A day of uneven bursts in the [`Model`], against an oracle that knows every demand and moves for free.
//!
//! `cargo nextest run --test planner --run-ignored only --no-capture whole_day` prints the figures
//! of `journal/decisions/control-plane/thread-balancing.md`.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tenure_controller::catalog::SettingsPatch;
use tenure_protocol::Size;

use crate::load_model::Model;

/// The oracle fills its threads to this utilization, as the balancer does.
const ORACLE_UTILIZATION: f64 = 0.7;
/// These databases have a steady load too. The others are idle between their bursts.
const STEADY_FRACTION: f64 = 0.1;
const BURSTS_PER_DATABASE_AND_SECOND: f64 = 1e-4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    Fixed,
    Pinned,
    Migrating,
}

/// Each database's demand in each second. The same seed gives every policy the same day.
struct Workload {
    random: StdRng,
    period_s: u32,
    time_s: u32,
    steady_demands: Vec<f64>,
    /// The end and the demand of each database's burst.
    bursts: Vec<(u32, f64)>,
}

/// Draws from a distribution whose logarithm is uniform.
fn draw_between(random: &mut StdRng, min: f64, max: f64) -> f64 {
    min * (max / min).powf(random.random())
}

impl Workload {
    fn new(database_count: usize, period_s: u32) -> Self {
        let mut random = StdRng::seed_from_u64(2);
        let draw_demand = |_| {
            f64::from(random.random_bool(STEADY_FRACTION)) * draw_between(&mut random, 0.001, 0.2)
        };
        Self {
            steady_demands: (0..database_count).map(draw_demand).collect(),
            bursts: vec![(0, 0.0); database_count],
            random,
            period_s,
            time_s: 0,
        }
    }

    /// The load at noon is three times that at midnight. A tenth of the databases have half of the bursts.
    fn advance_second(&mut self) -> impl Iterator<Item = f64> {
        self.time_s += 1;
        let level = 1.0 - 0.5 * (TAU * f64::from(self.time_s) / f64::from(self.period_s)).cos();
        let (random, count, now) = (&mut self.random, self.bursts.len() as f64, self.time_s);
        if random.random_bool(count * BURSTS_PER_DATABASE_AND_SECOND * level) {
            let index = (random.random::<f64>().powf(3.3) * count) as usize;
            let duration_s = draw_between(random, 5.0, 1200.0) as u32;
            self.bursts[index] = (now + duration_s, draw_between(random, 0.03, 0.8));
        }
        (self.steady_demands.iter().zip(&self.bursts)).map(move |(steady, (end_s, burst))| {
            (steady * level).max(if now < *end_s { *burst } else { 0.0 })
        })
    }

    /// Returns the most threads that the oracle needs at any time. No request is slow under it.
    fn count_oracle_threads(mut self) -> f64 {
        let demands = (0..self.period_s).map(|_| self.advance_second().sum::<f64>());
        demands.fold(0.0, f64::max) / ORACLE_UTILIZATION
    }
}

/// Returns the slow time, with `capacity_factor` times the oracle's threads, half of them `small`.
fn simulate_period(
    database_count: usize,
    period_s: u32,
    capacity_factor: f64,
    policy: Policy,
) -> Duration {
    let oracle_thread_count = Workload::new(database_count, period_s).count_oracle_threads();
    let thread_count = (oracle_thread_count * capacity_factor).ceil() as usize;
    let mut model = Model::new();
    for index in 0..thread_count {
        let size = [Size::Small, Size::Medium, Size::Small, Size::Large][index % 4];
        let size = if policy == Policy::Migrating {
            size
        } else {
            Size::Small
        };
        model.add_node(&format!("{size}-{index}"), 1, None);
    }
    for index in 0..database_count {
        model.add_tenant(Size::Small, 0.0);
        model.tenants[index].is_pinned = policy == Policy::Pinned && index % 10 != 0;
        let is_autoscaled = Some(policy != Policy::Fixed);
        model.update_settings(
            index,
            SettingsPatch {
                is_autoscaled,
                ..SettingsPatch::default()
            },
        );
    }
    let (mut workload, mut active_time_s) = (Workload::new(database_count, period_s), 0_u64);
    for _ in 0..period_s {
        for (tenant, demand) in model.tenants.iter_mut().zip(workload.advance_second()) {
            tenant.demand = demand;
            active_time_s += u64::from(demand > 0.0);
        }
        model.run_seconds(1);
    }
    println!(
        "{policy:?}: {thread_count} threads, and the oracle {oracle_thread_count:.1}; {} moves; {:.0} of {active_time_s} active database-seconds are slow",
        model.requests.len(),
        model.slow_time.as_secs_f64(),
    );
    model.slow_time
}

#[test]
fn balancing_removes_nine_tenths_of_the_slow_time() {
    let [fixed, migrating] =
        [Policy::Fixed, Policy::Migrating].map(|it| simulate_period(600, 3600, 1.25, it));
    assert!(migrating * 10 < fixed, "{migrating:?} against {fixed:?}");
}

#[test]
#[ignore = "takes minutes on four cores"]
fn balancing_removes_nine_tenths_of_the_slow_time_of_a_whole_day() {
    let runs = [
        (1.25, Policy::Fixed),
        (1.25, Policy::Pinned),
        (1.25, Policy::Migrating),
        (1.0, Policy::Migrating),
    ];
    let threads = runs.map(|(factor, policy)| {
        std::thread::spawn(move || simulate_period(2000, 86_400, factor, policy))
    });
    let [fixed, _, migrating, _] = threads.map(|thread| thread.join().unwrap());
    assert!(migrating * 10 < fixed, "{migrating:?} against {fixed:?}");
}
