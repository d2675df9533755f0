//! The rows and columns of a key range on which a statement's result depends.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{FieldFormat, Key, KeyRange, KeyValue, RecordFields, RowWrite, encode_field};

/// A set of a record's fields. The last bit stands for all further fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldSet(pub u64);

impl FieldSet {
    pub const ALL: Self = Self(u64::MAX);
    pub const NONE: Self = Self(0);

    pub fn insert(&mut self, field_index: usize) {
        self.0 |= 1 << field_index.min(63);
    }

    /// A field that either record lacks counts as different.
    pub fn has_difference(self, old_record: &[u8], new_record: &[u8]) -> bool {
        let [mut old_fields, mut new_fields] = [old_record, new_record].map(RecordFields::new);
        (0..u64::BITS - self.0.leading_zeros()).any(|index| {
            match (old_fields.take_raw_field(), new_fields.take_raw_field()) {
                (Some(old), Some(new)) if index < 63 => self.0 >> index & 1 == 1 && old != new,
                _ => true,
            }
        })
    }
}

/// Holds for a record whose field, encoded in the default [`FieldFormat`], is in one of `ranges`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldCondition {
    /// `None` is the rowid.
    pub field_index: Option<usize>,
    pub ranges: Vec<KeyRange>,
}

impl FieldCondition {
    /// A record lacks the field if it is truncated, or older than the column.
    fn may_hold_for(&self, key: &Key, record: &[u8]) -> bool {
        let value = match self.field_index {
            Some(index) => RecordFields::new(record).nth(index),
            None => key.to_rowid().map(KeyValue::Integer),
        };
        value.is_none_or(|value| {
            let mut key = Vec::new();
            encode_field(&mut key, value, FieldFormat::default());
            self.ranges.iter().any(|range| range.contains(&key))
        })
    }
}

/// The default accepts every change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowFilter {
    /// The fields that the statement reads, those of `conditions` included.
    pub fields: FieldSet,
    /// The statement ignores a row unless all of these hold.
    pub conditions: Option<Arc<Vec<FieldCondition>>>,
}

impl Default for RowFilter {
    fn default() -> Self {
        Self {
            fields: FieldSet::ALL,
            conditions: None,
        }
    }
}

impl RowFilter {
    /// Returns whether `write`, whose key is in the range, can change the statement's result.
    pub fn is_affected_by(&self, write: &RowWrite) -> bool {
        if let (Some(old_record), Some(new_record)) = (&write.old_record, &write.new_record)
            && self.fields != FieldSet::ALL
            && !self.fields.has_difference(old_record, new_record)
        {
            return false;
        }
        self.conditions.as_ref().is_none_or(|conditions| {
            (write.old_record.iter().chain(&write.new_record)).any(|record| {
                conditions
                    .iter()
                    .all(|it| it.may_hold_for(&write.key, record))
            })
        })
    }

    pub(crate) fn get_heap_size(&self) -> usize {
        let conditions = self.conditions.iter().flat_map(|it| it.iter());
        (conditions.flat_map(|condition| &condition.ranges))
            .map(|range| size_of::<KeyRange>() + range.get_heap_size())
            .sum()
    }
}
