//! What a transaction has done to sequences that its rollback undoes: it can rename, restart, create and
//! drop them, and insert explicit ids.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use super::counter::Counter;
use super::counters::{Counters, SequenceHighWaterMarks, Values};

/// Which counter a table has in a transaction.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) enum Source {
    #[default]
    Unchanged,
    /// The counter of the committed `table`. Before it would exceed `max_value`, the transaction gets a copy, so that
    /// the rollback of a wider type does not leave it exhausted.
    Committed {
        table: String,
        max_value: i64,
    },
    /// The index of a counter that only the transaction has.
    Private(usize),
    Dropped,
}

/// The largest id that a transaction has supplied above a counter. Its commit advances the counter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ExplicitId {
    id: i64,
    /// A later `setval` overrides the id.
    counter_version: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Binding {
    pub source: Source,
    pub explicit_id: Option<ExplicitId>,
}

/// A transaction's view of one [`Counters`], which each method takes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SequenceChanges {
    /// By table, each with the index of its last entry in `undo_log`.
    bindings: BTreeMap<String, (Binding, usize)>,
    private_counters: Vec<Counter>,
    undo_log: Vec<(String, Option<(Binding, usize)>)>,
    /// The length of `undo_log` at the last position that was saved.
    saved_length: usize,
}

impl SequenceChanges {
    pub(super) fn get_binding(&self, table: &str) -> &Binding {
        const UNCHANGED: &Binding = &Binding {
            source: Source::Unchanged,
            explicit_id: None,
        };
        self.bindings
            .get(table)
            .map_or(UNCHANGED, |(binding, _)| binding)
    }

    pub(super) fn set_binding(&mut self, table: &str, binding: Binding) {
        match self.bindings.get_mut(table) {
            Some((previous, undo_index)) if *undo_index >= self.saved_length => *previous = binding,
            _ => {
                let previous = self
                    .bindings
                    .insert(table.to_owned(), (binding, self.undo_log.len()));
                self.undo_log.push((table.to_owned(), previous));
            }
        }
    }

    pub(super) fn add_private_counter(&mut self, table: &str, counter: Counter) {
        let source = Source::Private(self.private_counters.len());
        self.private_counters.push(counter);
        self.set_binding(
            table,
            Binding {
                source,
                ..*self.get_binding(table)
            },
        );
    }

    pub(super) fn find_counter(&self, counters: &Counters, table: &str) -> Option<Counter> {
        match &self.get_binding(table).source {
            Source::Unchanged => counters.find_counter(table),
            Source::Committed { table, .. } => counters.find_counter(table),
            Source::Private(index) => self.private_counters.get(*index).copied(),
            Source::Dropped => None,
        }
    }

    /// Returns whether the sequence `counter_id` has been used, and still exists for the transaction.
    pub(super) fn has_counter_id(&self, counters: &Counters, counter_id: u64) -> bool {
        (counters.iter_tables().chain(self.bindings.keys())).any(|table| {
            self.find_counter(counters, table)
                .is_some_and(|it| it.id == counter_id)
        })
    }

    /// `stored_value` is the row of `table` in the transaction's `sqlite_sequence`.
    pub(super) fn load_counter(
        &self,
        counters: &mut Counters,
        table: &str,
        stored_value: i64,
    ) -> Counter {
        (self.find_counter(counters, table))
            .unwrap_or_else(|| counters.load_counter(table, stored_value))
    }

    /// `counter` must have been loaded for `table`.
    pub(super) fn update_counter(
        &mut self,
        counters: &mut Counters,
        table: &str,
        counter: Counter,
    ) {
        match &self.get_binding(table).source {
            Source::Unchanged => counters.set_counter(table, counter),
            Source::Committed { table, max_value } if counter.value <= *max_value => {
                counters.set_counter(table, counter)
            }
            &Source::Private(index) => self.private_counters[index] = counter,
            Source::Committed { .. } | Source::Dropped => self.add_private_counter(table, counter),
        }
    }

    /// Returns the id above which the transaction continues, if `table` has `counter`.
    pub(super) fn get_last_id(&self, table: &str, counter: &Counter) -> i64 {
        let explicit_id = (self.get_binding(table).explicit_id)
            .filter(|it| it.counter_version == counter.version);
        explicit_id.map_or(counter.value, |it| it.id.max(counter.value))
    }

    pub(super) fn record_explicit_id(&mut self, table: &str, counter: &Counter, id: i64) {
        if id > self.get_last_id(table, counter) {
            let explicit_id = Some(ExplicitId {
                id,
                counter_version: counter.version,
            });
            self.set_binding(
                table,
                Binding {
                    explicit_id,
                    ..self.get_binding(table).clone()
                },
            );
        }
    }

    /// Returns the counter that `table` would have after the commit.
    pub(super) fn find_final_counter(&self, counters: &Counters, table: &str) -> Option<Counter> {
        let mut counter = self.find_counter(counters, table)?;
        counter.advance_to(self.get_last_id(table, &counter));
        Some(counter)
    }

    fn iter_final_counters<'a>(
        &'a self,
        counters: &'a Counters,
        tables: impl Iterator<Item = &'a String>,
    ) -> impl Iterator<Item = (&'a String, Counter)> {
        (tables.chain(self.bindings.keys()))
            .filter_map(|table| Some((table, self.find_final_counter(counters, table)?)))
    }

    /// Returns the last id of each table that has a counter.
    pub fn list_exact_values(&self, counters: &Counters) -> Values {
        let final_counters = self.iter_final_counters(counters, counters.iter_tables());
        final_counters
            .map(|(table, counter)| (table.clone(), counter.to_stored_value(counter.value)))
            .collect()
    }

    /// For the commit of pages, whose `sqlite_sequence` may have outdated marks.
    pub fn list_all_marks(&self, counters: &Counters) -> SequenceHighWaterMarks {
        let mut marks = SequenceHighWaterMarks::default();
        (self.iter_final_counters(counters, counters.iter_tables()))
            .for_each(|(table, it)| marks.add_mark(table, &it));
        marks
    }

    /// For the commit of a buffer: adds the marks that its explicit ids make due.
    pub fn add_due_marks(&self, counters: &Counters, marks: &mut SequenceHighWaterMarks) {
        for (table, counter) in self.iter_final_counters(counters, std::iter::empty()) {
            if counter.is_mark_due() {
                marks.add_mark(table, &counter);
            }
        }
    }

    pub(super) fn find_version<'a>(
        &'a mut self,
        counters: &'a mut Counters,
        version: u64,
    ) -> Option<&'a mut Counter> {
        (self
            .private_counters
            .iter_mut()
            .chain(counters.iter_counters_mut()))
        .find(|it| it.version == version)
    }

    pub(super) fn removes_counter(&self) -> bool {
        self.bindings
            .values()
            .any(|(binding, _)| matches!(binding.source, Source::Dropped | Source::Private(_)))
    }

    /// Returns whether the commit would discard the counter that the committed `table` has.
    pub(super) fn replaces_counter(&self, table: &str) -> bool {
        let is_renamed = |(binding, _): &(Binding, usize)| matches!(&binding.source, Source::Committed { table: name, .. } if name == table);
        matches!(
            self.get_binding(table).source,
            Source::Dropped | Source::Private(_)
        ) && !self.bindings.values().any(is_renamed)
    }

    /// Follows the transaction's commit, and precedes [`Counters::confirm_marks`].
    pub(super) fn commit_to(mut self, counters: &mut Counters, lsn: Lsn) {
        (self.private_counters.iter_mut()).for_each(|it| it.restart_lsn = lsn);
        let tables = self.bindings.keys();
        for (table, counter) in
            Vec::from_iter(tables.map(|it| (it, self.find_final_counter(counters, it))))
        {
            match counter {
                Some(mut counter) => {
                    if matches!(&self.get_binding(table).source, Source::Committed { table: name, .. } if name != table)
                    {
                        counter.restart_lsn = lsn;
                    }
                    counters.set_counter(table, counter)
                }
                None => counters.remove_counter(table),
            }
        }
    }

    /// Only each table's first entry after `savepoint_length` is still needed, so the others are removed at times.
    pub(super) fn save_position(&mut self, savepoint_length: usize) -> usize {
        if self.undo_log.len() > savepoint_length.saturating_add(2 * self.bindings.len()) {
            for (table, previous) in self.undo_log.split_off(savepoint_length) {
                if previous
                    .as_ref()
                    .is_none_or(|(_, index)| *index < savepoint_length)
                    && let Some((_, undo_index)) = self.bindings.get_mut(&table)
                {
                    *undo_index = self.undo_log.len();
                    self.undo_log.push((table, previous));
                }
            }
        }
        self.saved_length = self.undo_log.len();
        self.saved_length
    }

    pub(super) fn roll_back_to(&mut self, length: usize) {
        self.saved_length = length.min(self.undo_log.len());
        for (table, previous) in self.undo_log.drain(self.saved_length..).rev() {
            match previous {
                Some(binding) => self.bindings.insert(table, binding),
                None => self.bindings.remove(&table),
            };
        }
    }
}
