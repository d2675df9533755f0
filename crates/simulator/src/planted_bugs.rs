//! Shows that a check fails for the bug that it is meant to find.

use crate::scenario::Scenario;
use crate::{run_scenario, run_seeds, run_simulation};

#[test]
fn empty_result_that_skips_the_output_gate_is_reported() {
    let run_seed = |seed, is_traced| {
        let draw_scenario = || Scenario {
            has_ungated_results: true,
            ..Scenario::draw()
        };
        run_simulation(seed, is_traced, draw_scenario, run_scenario())
    };
    let failures = run_seeds(run_seed, 0..2000, 1, 1).failures;
    let (seed, violation) = failures.first().expect("no seed found the planted bug");
    println!("seed {seed}: {violation}");
    assert!(violation.starts_with("output gate:"));
}
