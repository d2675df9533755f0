//! Infers the order of each list, and which transactions of unknown outcome committed.
//!
//! All observations of a committed transaction count, and an aborted one's reads of the lists that it
//! did not append to. One of unknown outcome counts as committed as soon as such a read sees its append.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::verdict::Name;
use crate::{Isolation, Key, Operation, Outcome, Transaction, Value, Verdict, ViolationKind};

#[derive(Clone, Copy)]
pub struct OperationId {
    pub transaction: usize,
    /// An index into that transaction's operations.
    pub index: usize,
}

pub struct Append {
    pub id: OperationId,
    pub value: Value,
    /// Whether it is its transaction's last append to this key.
    pub is_last: bool,
    pub position: Option<usize>,
}

/// The length that a list had before a transaction's own appends.
pub struct Observation {
    pub id: OperationId,
    pub length: usize,
}

#[derive(Default)]
pub struct List {
    /// Every attempted append, whatever its outcome.
    pub appends: Vec<Append>,
    /// For each position, the index into `appends`, or `None` where no transaction saw the value.
    pub order: Vec<Option<usize>>,
    pub observations: Vec<Observation>,
}

pub struct Versions {
    pub lists: FxHashMap<Key, List>,
    pub is_committed: Vec<bool>,
}

struct Inference<'a> {
    transactions: &'a [&'a Transaction],
    isolation: Isolation,
    verdict: &'a mut Verdict,
    versions: Versions,
    append_indexes: FxHashMap<(Key, Value), usize>,
    /// The transactions whose observations are not recorded yet.
    pending: Vec<usize>,
}

impl Versions {
    pub fn infer(
        transactions: &[&Transaction],
        isolation: Isolation,
        verdict: &mut Verdict,
    ) -> Self {
        let is_committed: Vec<_> = transactions
            .iter()
            .map(|transaction| transaction.outcome == Outcome::Committed)
            .collect();
        let mut inference = Inference {
            transactions,
            isolation,
            verdict,
            pending: (0..transactions.len())
                .rev()
                .filter(|&index| transactions[index].outcome != Outcome::Unknown)
                .collect(),
            versions: Self {
                lists: FxHashMap::default(),
                is_committed,
            },
            append_indexes: FxHashMap::default(),
        };
        (0..transactions.len()).for_each(|index| inference.index_appends(index));
        let mut operations = Vec::new();
        while let Some(index) = inference.pending.pop() {
            operations.clear();
            operations.extend(transactions[index].operations.iter().enumerate());
            operations.sort_by_key(|(_, operation)| operation.get_key());
            for group in
                operations.chunk_by(|(_, first), (_, second)| first.get_key() == second.get_key())
            {
                if inference.versions.is_committed[index]
                    || (group.iter()).all(|(_, it)| matches!(it, Operation::Read { .. }))
                {
                    inference.record_key_operations(index, group);
                }
            }
        }
        inference.versions
    }
}

impl Inference<'_> {
    fn index_appends(&mut self, index: usize) {
        let transaction = self.transactions[index];
        if transaction.complete_ns < transaction.invoke_ns {
            self.verdict
                .add_violation(ViolationKind::MalformedHistory, || {
                    format!("{} has complete_ns before invoke_ns", Name(index))
                });
        }
        for (operation_index, operation) in transaction.operations.iter().enumerate() {
            let &Operation::Append { key, value, .. } = operation else {
                continue;
            };
            let Entry::Vacant(entry) = self.append_indexes.entry((key, value)) else {
                self.verdict
                    .add_violation(ViolationKind::MalformedHistory, || {
                        format!(
                            "{} appends {value} to key {key}, and values must be unique",
                            Name(index)
                        )
                    });
                continue;
            };
            let appends = &mut self.versions.lists.entry(key).or_default().appends;
            entry.insert(appends.len());
            if let Some(previous) = appends.last_mut() {
                previous.is_last &= previous.id.transaction != index;
            } else {
                // Most keys of an insert workload get one append.
                appends.reserve_exact(1);
            }
            appends.push(Append {
                id: OperationId {
                    transaction: index,
                    index: operation_index,
                },
                value,
                is_last: true,
                position: None,
            });
        }
    }

    /// Splits one transaction's `operations` on one key into those that share a state of the list.
    fn record_key_operations(&mut self, index: usize, mut operations: &[(usize, &Operation)]) {
        while self.isolation == Isolation::ReadCommitted
            && let [read @ (_, Operation::Read { .. }), _, ..] = operations
        {
            self.record_operations(index, &[*read]);
            operations = &operations[1..];
        }
        self.record_operations(index, operations);
    }

    /// Records what `operations` reveal. They find the list at one length and their appends follow
    /// directly, so each of them must imply that length.
    fn record_operations(&mut self, index: usize, operations: &[(usize, &Operation)]) {
        let (first_index, key) = (operations[0].0, operations[0].1.get_key());
        let mut own_values = Vec::new();
        let mut initial_length = None;
        for (_, operation) in operations {
            let (length, suffix) = match operation {
                Operation::Append {
                    value, position, ..
                } => {
                    own_values.push(*value);
                    let Some(position) = position else { continue };
                    (*position, &[][..])
                }
                Operation::Read { length, suffix, .. } => (*length, &suffix[..]),
            };
            let Some(suffix_start) = length.checked_sub(suffix.len() as u64) else {
                return self
                    .verdict
                    .add_violation(ViolationKind::MalformedHistory, || {
                        format!(
                            "{} reads key {key} with a suffix longer than length {length}",
                            Name(index)
                        )
                    });
            };
            let implied_length = length.checked_sub(own_values.len() as u64);
            let has_own_values =
                (suffix.iter().rev().zip(own_values.iter().rev())).all(|(seen, own)| seen == own);
            if implied_length.is_none()
                || !has_own_values
                || initial_length.or(implied_length) != implied_length
            {
                return self
                    .verdict
                    .add_violation(ViolationKind::InternalInconsistency, || {
                        format!(
                            "{} contradicts itself on key {key}: {operations:?}",
                            Name(index)
                        )
                    });
            }
            initial_length = implied_length;
            for (offset, &value) in suffix.iter().enumerate() {
                self.record_position(index, key, value, suffix_start + offset as u64 + 1);
            }
        }
        let Some(length) = initial_length else { return };
        for (offset, &value) in (1..).zip(&own_values) {
            self.record_position(index, key, value, length.saturating_add(offset));
        }
        if let Some(list) = self.extend_list(index, key, length) {
            list.observations.push(Observation {
                id: OperationId {
                    transaction: index,
                    index: first_index,
                },
                length: length as usize,
            });
        }
    }

    /// Returns the list with at least `length` positions, unless its appends cannot fill them.
    fn extend_list(&mut self, observer: usize, key: Key, length: u64) -> Option<&mut List> {
        let list = self.versions.lists.get_mut(&key);
        let append_count = list.as_ref().map_or(0, |list| list.appends.len());
        if length > append_count as u64 {
            self.verdict
                .add_violation(ViolationKind::DuplicatedWrite, || {
                    format!(
                        "{} saw {length} values at key {key}, which had {append_count} appends",
                        Name(observer)
                    )
                });
            return None;
        }
        let list = list?;
        list.order
            .resize(list.order.len().max(length as usize), None);
        Some(list)
    }

    fn record_position(&mut self, observer: usize, key: Key, value: Value, position: u64) {
        let describe_observation = || {
            format!(
                "{} saw {value} at position {position} of key {key}",
                Name(observer)
            )
        };
        let Some(&append_index) = self.append_indexes.get(&(key, value)) else {
            return self.verdict.add_violation(ViolationKind::WrongAnswer, || {
                format!("{}, and no transaction appended it", describe_observation())
            });
        };
        let Some(list) = self.extend_list(observer, key, position) else {
            return;
        };
        let position = position as usize;
        let Append {
            id: OperationId {
                transaction: writer,
                ..
            },
            position: known_position,
            ..
        } = list.appends[append_index];
        let existing_append = list.order[position - 1].map(|index| &list.appends[index]);
        let existing_append = existing_append.map(|append| (append.id.transaction, append.value));
        match (known_position, existing_append) {
            (Some(known), _) if known == position => {}
            (Some(known), _) => self
                .verdict
                .add_violation(ViolationKind::DuplicatedWrite, || {
                    format!(
                        "{}, and that append of {} is also at position {known}",
                        describe_observation(),
                        Name(writer)
                    )
                }),
            _ if self.transactions[writer].outcome == Outcome::Aborted => {
                self.verdict.add_violation(ViolationKind::AbortedRead, || {
                    format!(
                        "{}, and {}, which appended it, aborted",
                        describe_observation(),
                        Name(writer)
                    )
                });
            }
            (None, Some((other, other_value))) => {
                self.verdict
                    .add_violation(ViolationKind::ConflictingOrder, || {
                        format!(
                            "{}, where {other_value} of {} was also seen",
                            describe_observation(),
                            Name(other)
                        )
                    });
            }
            (None, None) => {
                let list = self
                    .versions
                    .lists
                    .get_mut(&key)
                    .expect("the key has an append");
                list.order[position - 1] = Some(append_index);
                list.appends[append_index].position = Some(position);
                if !std::mem::replace(&mut self.versions.is_committed[writer], true) {
                    self.pending.push(writer);
                }
            }
        }
    }
}
