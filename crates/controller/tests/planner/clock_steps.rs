//! History outlasts its retention period although the one clock of all nodes steps.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tenure_controller::catalog::{Catalog, Command};

use crate::script::Script;

const SECOND_US: u64 = 1_000_000;
const DAY_US: u64 = 86_400 * SECOND_US;
const START_US: u64 = 20_000 * DAY_US;

fn create_catalog() -> Catalog {
    let mut script = Script::create_stopped();
    script.catalog.set_time(START_US);
    assert_eq!(compute_cutoff_us(&script.catalog, 1, START_US), 0);
    let command = Command::RecordUsage(Vec::new());
    script.apply_command(command).unwrap();
    script.catalog
}

fn compute_cutoff_us(catalog: &Catalog, retention_seconds: u64, now_us: u64) -> u64 {
    let time_us = catalog.get_retention_time_us(Duration::from_secs(retention_seconds), now_us);
    time_us.saturating_sub(retention_seconds * SECOND_US)
}

/// One commit in each second. The steps outnumber those that the catalog stores.
#[test]
fn a_clock_step_that_all_nodes_share_expires_nothing() {
    let mut random = StdRng::seed_from_u64(0);
    let (mut catalog, mut now_us) = (create_catalog(), START_US);
    let mut commit_times_us = vec![now_us];
    for _ in 0..5000 {
        now_us = match random.random_range(0..10) {
            0 => now_us + random.random_range(60 * SECOND_US..DAY_US),
            1 => now_us - random.random_range(60 * SECOND_US..DAY_US),
            _ => now_us + SECOND_US,
        };
        commit_times_us.push(now_us);
        // A collection can run before or after the first command with the new time.
        for _ in 0..2 {
            for retention_seconds in [2, 20, 4000] {
                let retained = commit_times_us.iter().rev().take(retention_seconds);
                let cutoff_us = compute_cutoff_us(&catalog, retention_seconds as u64, now_us);
                assert!(
                    cutoff_us < *retained.min().unwrap(),
                    "a shared clock step expired retained history"
                );
            }
            catalog.set_time(now_us);
        }
    }
}

#[test]
fn history_expires_on_time_before_a_step_and_one_period_after_it() {
    let mut catalog = create_catalog();
    for start_us in [START_US, START_US + DAY_US, START_US - DAY_US] {
        for second in 0..100 {
            let now_us = start_us + second * SECOND_US;
            if second > 60 {
                let cutoff_us = compute_cutoff_us(&catalog, 60, now_us);
                assert_eq!(cutoff_us, now_us - 60 * SECOND_US);
            }
            catalog.set_time(now_us);
        }
    }
}
