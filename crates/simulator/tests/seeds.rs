//! The fixed seeds that CI runs.

use tenure_simulator::{Event, run_seed, run_seeds};

const SEED_COUNT: u64 = 2000;

#[test]
fn fixed_seeds_pass_every_check_and_reach_every_event() {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(run_seed, 0..SEED_COUNT, thread_count.min(4), 1);
    if let Some((seed, violation)) = summary.failures.first() {
        panic!("{violation}\nReplay it with `cargo run -p tenure-simulator -- replay {seed}`.");
    }
    assert_eq!(summary.seed_count, SEED_COUNT);
    let mut missed_events = Event::ALL.to_vec();
    missed_events.retain(|event| !summary.coverage.contains_key(event));
    assert_eq!(missed_events, []);
}

#[test]
fn a_seed_replays_exactly_on_any_thread_and_after_any_other_seed() {
    for seed in 0..20 {
        let first = run_seed(seed, true);
        let second = std::thread::spawn(move || run_seed(seed, true));
        assert!(first == second.join().unwrap(), "seed {seed} diverged");
        assert!(first.trace != run_seed(seed + 1, true).trace);
    }
}

#[test]
fn tracing_does_not_change_a_run() {
    for seed in 0..20 {
        let mut traced = run_seed(seed, true);
        assert!(!std::mem::take(&mut traced.trace).is_empty());
        assert_eq!(traced, run_seed(seed, false), "seed {seed}");
    }
}
