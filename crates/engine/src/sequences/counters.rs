//! The counters of the committed tables of one SQLite database, the main one or a session's temp one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::counter::{Counter, StoredValue};

/// Values for `sqlite_sequence`, by the name of their table.
pub type Values = BTreeMap<String, StoredValue>;

/// The marks that one commit stores.
#[derive(Default)]
pub struct SequenceHighWaterMarks {
    pub values: Values,
    /// The versions of the counters from which `values` were chosen.
    versions: BTreeSet<u64>,
}

impl SequenceHighWaterMarks {
    pub(super) fn add_mark(&mut self, table: &str, counter: &Counter) {
        let mark = self.values.entry(table.to_owned()).or_default();
        *mark = counter.to_stored_value(counter.choose_mark().max(mark.value));
        self.versions.insert(counter.version);
    }
}

/// A table has a counter from its first use on. Until then, every snapshot has the same mark for it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counters {
    counters: BTreeMap<String, Counter>,
    /// Includes every table whose mark is due.
    due_tables: BTreeSet<String>,
    last_version: u64,
    /// The ids that a writer of cluster version 4 has given without storing them, by [`hash_table_name`].
    floors: BTreeMap<u64, i64>,
    /// The keys of `floors` that a `setval` has left, which replace even a larger stored value.
    #[serde(skip)]
    assigned_floors: BTreeSet<u64>,
}

/// FNV-1a, by which cluster version 4 names a table.
fn hash_table_name(name: &str) -> u64 {
    let add_byte = |hash: u64, byte: u8| {
        (hash ^ u64::from(byte.to_ascii_lowercase())).wrapping_mul(0x100_0000_01b3)
    };
    name.bytes().fold(0xcbf2_9ce4_8422_2325, add_byte)
}

impl Counters {
    pub(super) fn create_version(&mut self) -> u64 {
        self.last_version += 1;
        self.last_version
    }

    pub(super) fn find_counter(&self, table: &str) -> Option<Counter> {
        self.counters.get(table).copied()
    }

    pub(super) fn iter_tables(&self) -> impl Iterator<Item = &String> {
        self.counters.keys()
    }

    pub(super) fn iter_counters_mut(&mut self) -> impl Iterator<Item = &mut Counter> {
        self.counters.values_mut()
    }

    /// Returns the counter of `table`, which starts at `stored_value` if this is its first use.
    pub(super) fn load_counter(&mut self, table: &str, stored_value: i64) -> Counter {
        self.find_counter(table).unwrap_or_else(|| {
            let mut counter = Counter::new(self.create_version(), stored_value);
            let key = hash_table_name(table);
            let floor = self.floors.remove(&key).unwrap_or(0);
            match self.assigned_floors.remove(&key) {
                true => counter.assign_value(counter.version, floor),
                false => counter.advance_to(floor),
            }
            self.set_counter(table, counter);
            counter
        })
    }

    pub(super) fn set_counter(&mut self, table: &str, counter: Counter) {
        match self.counters.get_mut(table) {
            Some(previous) => *previous = counter,
            None => drop(self.counters.insert(table.to_owned(), counter)),
        }
        if counter.is_mark_due() && !self.due_tables.contains(table) {
            self.due_tables.insert(table.to_owned());
        }
    }

    pub(super) fn remove_counter(&mut self, table: &str) {
        self.counters.remove(table);
        self.due_tables.remove(table);
    }

    pub fn has_unlogged_value(&self) -> bool {
        self.due_tables
            .iter()
            .any(|table| !self.counters[table].is_logged())
    }

    /// Like [`Self::has_unlogged_value`], but ignores the values after `value` of the counter with `version`.
    pub(super) fn is_value_unlogged(&self, version: u64, value: Option<i64>) -> bool {
        let mut counters = self.due_tables.iter().map(|table| &self.counters[table]);
        match counters.clone().find(|it| it.version == version).zip(value) {
            Some((counter, value)) => counter.mark < Some(value),
            None => counters.any(|it| it.mark.is_none()),
        }
    }

    pub fn list_due_marks(&self) -> SequenceHighWaterMarks {
        let mut marks = SequenceHighWaterMarks::default();
        (self.due_tables.iter()).for_each(|table| marks.add_mark(table, &self.counters[table]));
        marks
    }

    /// Follows the commit that has stored `marks`. No other marks may have been stored since they were chosen.
    pub fn confirm_marks(&mut self, marks: SequenceHighWaterMarks) {
        for (table, mark) in marks.values {
            if let Some(counter) = self.counters.get_mut(&table)
                && marks.versions.contains(&counter.version)
            {
                counter.mark = Some(mark.value);
            }
        }
        self.due_tables
            .retain(|table| self.counters[table].is_mark_due());
    }

    /// Returns whether a writer without these counters would continue at another value.
    pub fn has_inexact_mark(&self) -> bool {
        !self.floors.is_empty() || self.counters.values().any(|it| it.mark != Some(it.value))
    }

    /// Makes the next commit store the exact value of each counter.
    pub fn discard_inexact_marks(&mut self) {
        for (table, counter) in &mut self.counters {
            if counter.mark != Some(counter.value) || counter.is_mark_due() {
                counter.discard_mark();
                self.due_tables.insert(table.clone());
            }
        }
    }

    pub(super) fn skip_to_marks(&mut self) {
        for counter in self.counters.values_mut() {
            counter.value = counter.value.max(counter.mark.unwrap_or(0));
        }
    }

    pub fn has_floors(&self) -> bool {
        !self.floors.is_empty()
    }

    /// Turns the floors into counters. `stored_values` must yield every committed table.
    pub fn resolve_floors<'a>(&mut self, stored_values: impl Iterator<Item = (&'a String, i64)>) {
        if self.has_floors() {
            stored_values.for_each(|(table, value)| _ = self.load_counter(table, value));
            self.floors.clear();
            self.assigned_floors.clear();
        }
    }
}
