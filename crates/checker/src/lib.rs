//! Checks a recorded history of transactions for strict serializability, or for a lower [`Isolation`].
//!
//! Each key holds a list, and a transaction appends unique values to lists and reads them. Every
//! read, and every append that learns its position, reveals part of a list's one true order. Once
//! that order is known, so are the dependencies between transactions, and the history is strictly
//! serializable only if they form no cycle with the real-time order. No search is needed, so the
//! check takes time `O(n log n)` in the size of the history.
//!
//! The checker is sound: it reports only what no valid execution explains. It is as complete as the
//! observations, and orders nothing that no transaction saw.

mod graph;
mod history;
mod isolation;
mod reads;
mod verdict;
mod versions;

pub use history::{History, Key, Operation, Outcome, ReadHistoryError, Transaction, Value};
pub use isolation::Isolation;
pub use verdict::{Verdict, Violation, ViolationKind};

/// Checks that `history` is strictly serializable.
pub fn check_history(history: &History) -> Verdict {
    check_isolation(history, Isolation::Serializable)
}

/// Checks `history`. A violation names a transaction by its number from 1, which is also its line
/// in the JSON lines form. The final read comes last.
pub fn check_isolation(history: &History, isolation: Isolation) -> Verdict {
    let transactions: Vec<_> = history
        .transactions
        .iter()
        .chain(&history.final_read)
        .collect();
    let final_index = history
        .final_read
        .as_ref()
        .map(|_| history.transactions.len());
    let mut verdict = Verdict::new(history.transactions.len());
    let versions = versions::Versions::infer(&transactions, isolation, &mut verdict);
    let mut graph = graph::DependencyGraph::new(&transactions, isolation);
    for (&key, list) in &versions.lists {
        let checker = reads::ListChecker::new(key, list, &transactions, &versions.is_committed);
        checker.check_list(final_index, &mut graph, &mut verdict);
    }
    graph.report_cycles(&versions.is_committed, &mut verdict);
    verdict
}
