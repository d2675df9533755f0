//! Derives what a schema change, or a client's write to `sqlite_sequence`, has done to the sequences.
//!
//! Such a statement starts with the exact values in `sqlite_sequence`, and SQLite maintains them while it runs.

use std::collections::BTreeMap;

use tenure_sql::schema::parse_max_id;

use super::changes::{Binding, SequenceChanges, Source};
use super::counter::Counter;
use super::counters::Counters;

/// By name. It may include tables without `AUTOINCREMENT`.
pub type StoredTables = BTreeMap<String, StoredTable>;

#[derive(Clone, Default, PartialEq, Eq)]
pub struct StoredTable {
    /// 0 for the counter of a sequence that generates no rowids.
    pub root_page: u32,
    pub sql: String,
    /// The rowid of its row of `sqlite_sequence`, which a restart changes.
    pub sequence_rowid: Option<i64>,
    pub value: i64,
}

impl StoredTable {
    /// A sequence keeps its row when it starts or stops generating a table's rowids.
    fn has_taken_row_of(&self, old: &Self) -> bool {
        (self.root_page == 0) != (old.root_page == 0) && self.sequence_rowid == old.sequence_rowid
    }

    fn continues_sequence_of(&self, old: &Self, has_conversion: bool) -> bool {
        match self.root_page == old.root_page {
            true => (self.sequence_rowid, self.value) == (old.sequence_rowid, old.value),
            // Another increment gives the count another origin.
            false if has_conversion && self.has_taken_row_of(old) => self.value == old.value,
            // The rows that a rebuild copies can raise the value.
            false => self.value >= old.value,
        }
    }
}

impl SequenceChanges {
    /// Takes the tables before and after one statement, which `has_conversion` if it changes an increment.
    pub fn record_redefinitions(
        &mut self,
        counters: &mut Counters,
        old_tables: &StoredTables,
        new_tables: &StoredTables,
        has_conversion: bool,
    ) {
        let removed_tables = old_tables
            .iter()
            .filter(|(name, _)| !new_tables.contains_key(*name));
        // A renamed table keeps its root page.
        let removed_pages = BTreeMap::from_iter(
            removed_tables
                .clone()
                .map(|entry| (entry.1.root_page, entry)),
        );
        for (name, table) in new_tables
            .iter()
            .filter(|(name, table)| old_tables.get(*name) != Some(table))
        {
            match (old_tables.get_key_value(name))
                .or(removed_pages
                    .get(&table.root_page)
                    .copied()
                    .filter(|_| table.root_page != 0))
                .or_else(|| {
                    removed_tables
                        .clone()
                        .find(|(_, old)| table.has_taken_row_of(old))
                }) {
                Some(old_entry) if table.continues_sequence_of(old_entry.1, has_conversion) => {
                    self.continue_sequence(counters, old_entry, (name, table))
                }
                old_entry => {
                    let mut counter = Counter::new(counters.create_version(), table.value);
                    if let Some((old_name, old)) = old_entry {
                        counter.id = self.load_counter(counters, old_name, old.value).id;
                    }
                    self.add_private_counter(name, counter);
                }
            }
        }
        for (name, _) in removed_tables {
            self.set_binding(
                name,
                Binding {
                    source: Source::Dropped,
                    explicit_id: None,
                },
            );
        }
    }

    fn continue_sequence(
        &mut self,
        counters: &mut Counters,
        (old_name, old): (&String, &StoredTable),
        (name, new): (&String, &StoredTable),
    ) {
        let counter = self.load_counter(counters, old_name, old.value);
        let mut binding = self.get_binding(old_name).clone();
        if let Source::Unchanged = binding.source {
            let max_value = parse_max_id(&old.sql).unwrap_or(i64::MAX);
            binding.source = Source::Committed {
                table: old_name.clone(),
                max_value,
            };
        }
        self.set_binding(name, binding);
        self.record_explicit_id(name, &counter, new.value);
    }
}
