//! Every case of the link matrix, once.

use tenure_simulator::{LinkCase, run_link_seed, run_seeds};

#[test]
fn service_recovers_in_time_from_every_link_fault() {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let case_count = LinkCase::list_all().len() as u64;
    let summary = run_seeds(run_link_seed, 0..case_count, thread_count.min(4), 1);
    if let Some((seed, violation)) = summary.failures.first() {
        panic!(
            "{violation}\nReplay it with `cargo run -p tenure-simulator -- replay --link-matrix {seed}`."
        );
    }
    assert_eq!(summary.seed_count, case_count);
}
