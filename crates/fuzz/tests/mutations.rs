//! Runs each target on its seeds, and on mutations of them that are the same in every run.
//! A number in `TENURE_FUZZ_SEED` chooses other mutations.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, RngSeed, TestRng, TestRunner};
use tenure_fuzz::{TARGETS, Target};

const CASE_COUNT: u32 = 3000;
/// The postcard encoding of `u64::MAX`.
const MAX_VARINT: [u8; 10] = [0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0x01];

fn generate_input(seeds: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), select(&[0, 1, 2, 0x7F, 0x80, 0xFF][..])];
    let mutations = prop::collection::vec((any::<[Index; 2]>(), byte, 0..6), 1..5);
    (select(seeds.clone()), select(seeds), mutations).prop_map(|(mut input, other, mutations)| {
        for ([index, other_index], byte, kind) in mutations {
            let offset = index.index(input.len() + 1);
            let next_offset = input.len().min(offset + 1);
            let fragment = other
                .iter()
                .skip(other_index.index(other.len() + 1))
                .take(16);
            match kind {
                0 => drop(input.splice(offset..next_offset, [byte])),
                1 => drop(input.drain(offset..next_offset)),
                2 => input.insert(offset, byte),
                3 => drop(input.splice(offset..offset, fragment.copied())),
                4 => drop(input.splice(offset..next_offset, MAX_VARINT)),
                _ => input.truncate(offset),
            }
        }
        input
    })
}

fn check_target(target: &Target, rng_seed: Option<u64>) {
    let seeds = (target.list_seeds)();
    for (index, seed) in seeds.iter().enumerate() {
        // A seed that is refused at its first byte would leave the rest of the decoder untested.
        assert!((target.run)(seed), "{} refuses seed {index}", target.name);
    }
    let config = Config {
        failure_persistence: None,
        ..Config::with_cases(CASE_COUNT)
    };
    let mut runner = match rng_seed.map(RngSeed::Fixed) {
        Some(rng_seed) => TestRunner::new(Config { rng_seed, ..config }),
        None => {
            let rng = TestRng::deterministic_rng(config.rng_algorithm);
            TestRunner::new_with_rng(config, rng)
        }
    };
    let result = runner.run(&generate_input(seeds), |input| {
        (target.run)(&input);
        Ok(())
    });
    result.unwrap_or_else(|error| panic!("{}: {error}", target.name));
}

#[test]
fn no_mutated_seed_panics() {
    let rng_seed = std::env::var("TENURE_FUZZ_SEED").ok().map(|it| {
        it.parse()
            .expect("TENURE_FUZZ_SEED must be an unsigned integer")
    });
    println!("TENURE_FUZZ_SEED: {rng_seed:?}");
    std::thread::scope(|scope| {
        for target in TARGETS {
            scope.spawn(move || check_target(target, rng_seed));
        }
    });
}
