//! The rows of its target table that have changed since a statement started, and PostgreSQL's rules for writing one.

use std::collections::HashMap;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::Value;
use tenure_sql::routines::create_unsupported_error;

use crate::foreign_keys::MemoryCharge;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Upsert,
    Update,
    Delete,
}

/// A row's key as a position in a sparse bitmap, so that a run of integer keys takes one bit for each.
#[derive(Clone, Default)]
pub struct RowKey {
    word_key: Vec<u8>,
    bit_index: u8,
}

impl RowKey {
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.word_key[..], &[self.bit_index]].concat()
    }

    /// `is_last` is true for the last field of the key.
    pub fn push_field(&mut self, value: Value<'_>, is_last: bool) {
        let mut append_field = |type_code: u8, bytes: &[u8]| {
            self.word_key.push(type_code);
            self.word_key.extend((bytes.len() as u32).to_le_bytes());
            self.word_key.extend(bytes);
        };
        let value = match value {
            // A record can store such a number as an integer.
            Value::Real(number) if number as i64 as f64 == number => Value::Integer(number as i64),
            value => value,
        };
        match value {
            Value::Integer(number) if is_last => {
                append_field(b'i', &number.div_euclid(64).to_le_bytes());
                self.bit_index = number.rem_euclid(64) as u8;
            }
            Value::Integer(number) => append_field(b'i', &number.to_le_bytes()),
            Value::Real(number) => append_field(b'r', &number.to_le_bytes()),
            Value::Text(text) => append_field(b't', text.as_bytes()),
            Value::Blob(bytes) => append_field(b'b', &bytes),
            Value::Null => append_field(b'n', &[]),
        }
    }
}

pub struct ChangedRows {
    operation: Operation,
    /// The keys of the snapshot's rows that have been updated or deleted, and the keys of the new row versions.
    bitmaps: [HashMap<Vec<u8>, u64>; 2],
    /// The number of each change that has set a bit, with `is_new` and the key.
    undo_log: Vec<(i64, bool, RowKey)>,
    /// The number of the first change that has deleted all rows.
    clear_number: Option<i64>,
    /// The row that the statement is about to write.
    target: RowKey,
    size: usize,
    charge: MemoryCharge,
}

/// Includes the spare capacity of the entry's collection.
fn estimate_entry_size(key: &RowKey) -> usize {
    2 * size_of::<RowKey>() + key.word_key.len()
}

impl ChangedRows {
    pub fn new(operation: Operation) -> Self {
        Self {
            operation,
            bitmaps: Default::default(),
            undo_log: Vec::new(),
            clear_number: None,
            target: RowKey::default(),
            size: 0,
            charge: MemoryCharge::default(),
        }
    }

    fn has_key(&self, is_new: bool, key: &RowKey) -> bool {
        let word = self.bitmaps[usize::from(is_new)].get(&key.word_key);
        word.is_some_and(|word| word >> key.bit_index & 1 == 1)
    }

    /// Returns whether the row that had `key` at the start has been updated or deleted.
    pub fn has_changed_row(&self, key: &RowKey) -> bool {
        self.clear_number.is_some() || self.has_key(false, key)
    }

    /// Yields the keys for which [`Self::has_changed_row`] holds, if all changes have a number. `None` stands for all keys.
    pub fn iter_changed_keys(&self) -> impl Iterator<Item = Option<&RowKey>> {
        let old_keys = self.undo_log.iter().filter(|(_, is_new, _)| !is_new);
        (old_keys.map(|(_, _, key)| Some(key))).chain(self.clear_number.map(|_| None))
    }

    /// Also counts inserts, if all changes have a number.
    pub fn has_any_change(&self) -> bool {
        self.clear_number.is_some() || !self.undo_log.is_empty()
    }

    pub fn has_new_row(&self, key: &RowKey) -> bool {
        self.has_key(true, key)
    }

    /// `change_number` is `None` for a write of the statement itself, which no exception block can undo.
    pub fn record_key(
        &mut self,
        change_number: Option<i64>,
        is_new: bool,
        key: RowKey,
    ) -> Result<(), SqlError> {
        if self.has_key(true, &key) || self.has_key(is_new, &key) {
            return Ok(());
        }
        let bitmap = &mut self.bitmaps[usize::from(is_new)];
        *bitmap.entry(key.word_key.clone()).or_insert_with(|| {
            self.size += estimate_entry_size(&key);
            0
        }) |= 1 << key.bit_index;
        if let Some(number) = change_number {
            self.size += estimate_entry_size(&key);
            self.undo_log.push((number, is_new, key));
        }
        self.charge.grow_to(self.size)
    }

    pub fn record_table_clear(&mut self, change_number: i64) {
        self.clear_number.get_or_insert(change_number);
    }

    pub fn undo_changes_after(&mut self, change_number: i64) {
        self.clear_number.take_if(|it| *it > change_number);
        while let Some((_, is_new, key)) = self.undo_log.pop_if(|it| it.0 > change_number) {
            self.size -= estimate_entry_size(&key);
            (self.bitmaps[usize::from(is_new)].entry(key.word_key))
                .and_modify(|word| *word &= !(1 << key.bit_index));
        }
    }

    /// Returns false if the row at `key` is newer than the statement, which then skips it.
    pub fn check_target(&mut self, key: RowKey) -> Result<bool, SqlError> {
        let is_new = self.has_key(true, &key);
        if is_new && self.operation == Operation::Upsert {
            let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
            return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
        }
        self.target = key;
        self.recheck_target().map(|()| !is_new)
    }

    pub fn recheck_target(&self) -> Result<(), SqlError> {
        if !self.has_changed_row(&self.target) {
            return Ok(());
        }
        let action = match self.operation {
            Operation::Delete => "deleted",
            Operation::Update | Operation::Upsert => "updated",
        };
        let message = format!(
            "tuple to be {action} was already modified by an operation triggered by the current command"
        );
        Err(
            SqlError::new(SqlState::TRIGGERED_DATA_CHANGE_VIOLATION, message)
                .with_hint("Change the statement's rows in an AFTER trigger."),
        )
    }

    /// Fails if a scan of the table's current state could miss a row of the statement's snapshot.
    pub fn check_unbuffered_scan(&self) -> Result<(), SqlError> {
        if self.clear_number.is_none() && self.undo_log.iter().all(|(_, is_new, _)| *is_new) {
            return Ok(());
        }
        let feature = "a BEFORE STATEMENT trigger that updates or deletes rows of its own table";
        Err(
            create_unsupported_error(feature, "Use an AFTER trigger.").with_detail(
                "This applies to the action of a foreign key, and to a trigger in SQLite's syntax.",
            ),
        )
    }
}
