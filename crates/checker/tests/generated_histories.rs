//! Histories of a simulated serial database pass, and fail once that database has a defect.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_checker::{
    History, Isolation, Key, Operation, Outcome, Transaction, Value, ViolationKind, check_history,
    check_isolation,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    DropsCommit,
    RepeatsCommit,
    AppliesAbort,
    AcknowledgesEarly,
}

struct Scenario {
    seed: u64,
    transaction_count: u64,
    key_count: u64,
    /// The most values that a read returns.
    suffix_length: usize,
    defect: Option<Defect>,
}

type Lists = BTreeMap<Key, Vec<Value>>;

fn read_suffix(lists: &Lists, key: Key, suffix_length: usize) -> Operation {
    let list = lists.get(&key).map_or(&[][..], Vec::as_slice);
    let suffix = list[list.len().saturating_sub(suffix_length)..].to_vec();
    Operation::Read {
        key,
        length: list.len() as u64,
        suffix,
    }
}

/// Transaction `n` takes effect at time `10 * n + 1000`, inside an interval that overlaps others.
fn generate_history(scenario: &Scenario) -> History {
    let mut random = SmallRng::seed_from_u64(scenario.seed);
    let (mut lists, mut history) = (Lists::new(), History::default());
    for number in 0..scenario.transaction_count {
        let mut operations = Vec::new();
        let mut appends = Vec::new();
        for step in 0..random.random_range(1..=4) {
            let (key, value) = (
                random.random_range(0..scenario.key_count),
                number * 4 + step,
            );
            if random.random_bool(0.5) {
                operations.push(read_suffix(&lists, key, scenario.suffix_length));
                continue;
            }
            let list = lists.entry(key).or_default();
            list.push(value);
            appends.push((key, value));
            let position = random.random_bool(0.5).then_some(list.len() as u64);
            operations.push(Operation::Append {
                key,
                value,
                position,
            });
        }
        let effect_ns = 10 * number + 1000;
        let mut invoke_ns = effect_ns - random.random_range(0..100);
        let mut complete_ns = effect_ns + random.random_range(0..100);
        let (outcome, mut is_applied) = match random.random_range(0..10) {
            0 => (Outcome::Aborted, false),
            1 => (Outcome::Unknown, random.random_bool(0.5)),
            _ => (Outcome::Committed, true),
        };
        match (scenario.defect.filter(|_| random.random_bool(0.2)), outcome) {
            (Some(Defect::DropsCommit), Outcome::Committed) => is_applied = false,
            (Some(Defect::AppliesAbort), Outcome::Aborted) => is_applied = true,
            (Some(Defect::RepeatsCommit), Outcome::Committed) => {
                appends
                    .iter()
                    .for_each(|&(key, value)| lists.entry(key).or_default().push(value));
            }
            (Some(Defect::AcknowledgesEarly), Outcome::Committed) | (_, Outcome::Unknown) => {
                (invoke_ns, complete_ns) = (invoke_ns - 500, invoke_ns - 499);
            }
            _ => {}
        }
        for (key, _) in appends.iter().filter(|_| !is_applied) {
            lists.entry(*key).or_default().pop();
        }
        history.transactions.push(Transaction {
            session: 0,
            invoke_ns,
            complete_ns,
            outcome,
            operations,
        });
    }
    let end_ns = 10 * scenario.transaction_count + 2000;
    history.final_read = Some(Transaction {
        session: 0,
        invoke_ns: end_ns,
        complete_ns: end_ns,
        outcome: Outcome::Committed,
        operations: lists
            .keys()
            .map(|&key| read_suffix(&lists, key, scenario.suffix_length))
            .collect(),
    });
    history
}

#[test]
fn valid_histories_pass_whatever_they_reveal() {
    for seed in 0..600 {
        let suffix_length = [0, 1, 3, usize::MAX][seed as usize % 4];
        let scenario = Scenario {
            seed,
            transaction_count: 200,
            key_count: 1 + seed % 7,
            suffix_length,
            defect: None,
        };
        let mut history = generate_history(&scenario);
        for _ in 0..2 {
            for isolation in Isolation::ALL {
                let verdict = check_isolation(&history, isolation);
                assert!(verdict.is_valid(), "seed {seed}, {isolation:?}: {verdict}");
            }
            history.final_read = None;
        }
    }
}

#[test]
fn each_defect_is_reported_as_its_violation() {
    for (defect, expected) in [
        (Defect::DropsCommit, ViolationKind::LostWrite),
        (Defect::RepeatsCommit, ViolationKind::DuplicatedWrite),
        (Defect::AppliesAbort, ViolationKind::AbortedRead),
        (Defect::AcknowledgesEarly, ViolationKind::StaleRead),
    ] {
        for seed in 0..20 {
            let scenario = Scenario {
                seed,
                transaction_count: 1000,
                key_count: 20,
                suffix_length: usize::MAX,
                defect: Some(defect),
            };
            for isolation in Isolation::ALL {
                let verdict = check_isolation(&generate_history(&scenario), isolation);
                assert!(
                    verdict.violation_counts.contains_key(&expected),
                    "{defect:?}, seed {seed}, {isolation:?}: {verdict}"
                );
            }
        }
    }
}

/// A quadratic or recursive step would not finish this.
#[test]
fn million_operations_on_few_keys() {
    let scenario = Scenario {
        seed: 0,
        transaction_count: 400_000,
        key_count: 3,
        suffix_length: 1,
        defect: None,
    };
    let mut history = generate_history(&scenario);
    assert!(check_history(&history).is_valid());

    let is_committed = |transaction: &&mut Transaction| transaction.outcome == Outcome::Committed;
    let late = history.transactions.iter_mut().rfind(is_committed).unwrap();
    (late.invoke_ns, late.complete_ns) = (0, 0);
    assert!(!check_history(&history).is_valid());
}
