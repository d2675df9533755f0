//! Shows that a check fails for the bug that it is meant to find.

use tenure_protocol::ClusterVersion;

use crate::scenario::Scenario;
use crate::{run_scenario, run_simulation};

/// Returns the violation of the first seed that fails.
fn find_violation(draw_scenario: fn() -> Scenario) -> String {
    let run_seed = |seed| {
        Some((
            seed,
            run_simulation(seed, false, draw_scenario, run_scenario()).violation?,
        ))
    };
    let (seed, violation) = (0..2000)
        .find_map(run_seed)
        .expect("no seed found the planted bug");
    println!("seed {seed}: {violation}");
    violation
}

#[test]
fn empty_result_that_skips_the_output_gate_is_reported() {
    let violation = find_violation(|| Scenario {
        has_ungated_results: true,
        ..Scenario::draw()
    });
    assert!(violation.starts_with("output gate:"));
}

#[test]
fn staged_record_that_takes_effect_without_its_commit_is_reported() {
    let violation = find_violation(|| Scenario {
        keeps_inherited_staged_records: true,
        ..Scenario::draw()
    });
    assert!(violation.starts_with("atomicity:"));
}

#[test]
fn spare_acceptor_in_a_used_zone_is_reported() {
    let violation = find_violation(|| Scenario {
        cluster_version: ClusterVersion(4),
        has_late_zone: false,
        ..Scenario::draw()
    });
    assert!(violation.starts_with("zone majority:"));
}

#[test]
fn serialization_failure_for_a_logged_commit_is_reported() {
    let violation = find_violation(|| Scenario {
        has_unattributed_commits: true,
        ..Scenario::draw()
    });
    assert!(violation.starts_with("history:") && violation.contains("aborted_read"));
}

#[test]
fn committed_detail_without_a_commit_is_reported() {
    let violation = find_violation(|| Scenario {
        attributes_staged_records: true,
        ..Scenario::draw()
    });
    let is_missing_write = violation.contains("lost_write") || violation.contains("stale_read");
    assert!(violation.starts_with("history:") && is_missing_write);
}
