//! History outlasts its retention period although the one clock of all nodes steps.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tenure_controller::catalog::{Catalog, Command, DatabaseCommand, Uptime};

use crate::script::Script;

const SECOND_US: u64 = 1_000_000;
const DAY_US: u64 = 86_400 * SECOND_US;
const START_US: u64 = 20_000 * DAY_US;

fn create_catalog() -> Catalog {
    let mut script = Script::create_stopped();
    script.catalog.set_time(START_US, None);
    assert_eq!(compute_cutoff_us(&script.catalog, 1, START_US), 0);
    let command = Command::RecordUsage(Vec::new());
    script.apply_command(command).unwrap();
    script.catalog
}

fn compute_cutoff_us(catalog: &Catalog, retention_seconds: u64, now_us: u64) -> u64 {
    let time_us =
        catalog.get_retention_time_us(Duration::from_secs(retention_seconds), now_us, None);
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
            catalog.set_time(now_us, None);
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
            catalog.set_time(now_us, None);
        }
    }
}

fn build_uptime(process_nonce: u64, seconds: u64) -> Option<Uptime> {
    Some(Uptime {
        process_nonce,
        elapsed: Duration::from_secs(seconds),
    })
}

/// One commit in each second, and a new leader in every hundredth.
#[test]
fn small_clock_steps_expire_nothing() {
    const RETENTION_SECONDS: u64 = 20;
    let mut random = StdRng::seed_from_u64(0);
    let (mut catalog, mut now_us) = (create_catalog(), START_US);
    catalog.set_time(now_us, build_uptime(0, 0));
    let mut commit_times_us = vec![now_us];
    for second in 1..1100 {
        now_us += SECOND_US;
        if second < 1000 && random.random_bool(0.3) {
            now_us = now_us + random.random_range(0..50 * SECOND_US) - 25 * SECOND_US;
        }
        commit_times_us.push(now_us);
        let uptime = build_uptime(second / 100, second);
        for _ in 0..2 {
            let retention = Duration::from_secs(RETENTION_SECONDS);
            let time_us = catalog.get_retention_time_us(retention, now_us, uptime);
            let retained = commit_times_us
                .iter()
                .rev()
                .take(RETENTION_SECONDS as usize);
            assert!(time_us < retained.min().unwrap() + RETENTION_SECONDS * SECOND_US);
            assert!(second < 1050 || time_us == now_us, "history expires late");
            catalog.set_time(now_us, uptime);
        }
    }
}

#[test]
fn small_clock_steps_and_reordered_proposals_do_not_shorten_a_grace_period() {
    let mut catalog = create_catalog();
    catalog.set_time(START_US, build_uptime(0, 0));
    let id = catalog.iter_entries().next().unwrap().id;
    let edit_entry = |catalog: &mut Catalog, command| {
        catalog
            .apply(
                catalog.get_revision().next(),
                Command::Database(id, command),
            )
            .unwrap();
    };
    edit_entry(&mut catalog, DatabaseCommand::MarkDeleted(None));
    let cleanups = catalog.get_entry(id).unwrap().cleanups.to_vec();
    edit_entry(&mut catalog, DatabaseCommand::FinishCleanups(cleanups));
    for second in [1, 3, 2, 4] {
        catalog.set_time(START_US + second * 10 * SECOND_US, build_uptime(0, second));
    }
    let age = catalog.get_deletion_age(catalog.get_entry(id).unwrap());
    assert_eq!(age, Some(Duration::from_secs(4)));
}
