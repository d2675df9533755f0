//! Decides from a list-append history whether a `40P01` had a cause.

use std::collections::BTreeSet;

use tenure_bench::{ClientError, LoadResult};
use tenure_checker::{History, Key, Operation, Outcome, Transaction};

const DEADLOCK_MESSAGE: &str = "deadlock detected";

fn list_written_keys(transaction: &Transaction) -> Vec<Key> {
    (transaction.operations.iter())
        .filter(|it| matches!(it, Operation::Append { .. }))
        .map(Operation::get_key)
        .collect()
}

/// Returns whether `error` is a `40P01` that PostgreSQL could give too: through the orders in which
/// concurrent transactions wrote their keys, the key of the failed write leads to one that its transaction held.
pub fn is_real_deadlock(error: &ClientError, history: &History) -> bool {
    if error.label != "40P01" || !error.message.contains(DEADLOCK_MESSAGE) {
        return false;
    }
    let Some(victim) = (history.transactions.iter())
        .filter(|it| it.session == error.session && it.complete_ns <= error.time_ns)
        .max_by_key(|it| it.complete_ns)
        .filter(|it| it.outcome == Outcome::Aborted)
    else {
        return false;
    };
    let is_concurrent = |it: &&Transaction| {
        it.session != victim.session
            && it.invoke_ns <= victim.complete_ns
            && victim.invoke_ns <= it.complete_ns
    };
    let key_orders = Vec::from_iter(
        history
            .transactions
            .iter()
            .filter(is_concurrent)
            .map(list_written_keys),
    );
    let mut held_keys = list_written_keys(victim);
    let (mut pending_keys, mut awaited_keys) = (Vec::from_iter(held_keys.pop()), BTreeSet::new());
    pending_keys.retain(|key| !held_keys.contains(key));
    while let Some(key) = pending_keys.pop() {
        let later_keys =
            (key_orders.iter()).flat_map(|keys| keys.iter().skip_while(|it| **it != key));
        pending_keys.extend(later_keys.filter(|it| awaited_keys.insert(**it)));
    }
    held_keys.iter().any(|key| awaited_keys.contains(key))
}

/// Permits only `40001` and real deadlocks.
pub fn assert_only_conflicts(result: &LoadResult) {
    assert_eq!(result.error_counts.get("not_sent"), None);
    for error in &result.errors {
        assert!(
            error.label == "40001" || is_real_deadlock(error, &result.history),
            "{error:?}"
        );
    }
}
