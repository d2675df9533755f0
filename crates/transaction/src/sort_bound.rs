//! The position, in a query's sort order, of the row at which the query has reached its limit.

use serde::{Deserialize, Serialize};

use crate::{FieldFormat, KeyValue, RecordFields, RowWrite, TreeId, encode_field};

/// A sort key that is a stored value of a table, in the binary collation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortField {
    /// In the table's record. `None` is the rowid.
    pub field_index: Option<usize>,
    pub is_descending: bool,
    pub are_nulls_first: bool,
}

/// The leading keys of an `ORDER BY`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortOrder {
    pub fields: Vec<SortField>,
    /// No key follows `fields`, so the query may return rows with equal `fields` in any order.
    pub is_complete: bool,
}

/// The query's result stays a right one for any change of a row that does not precede this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SortBound {
    table: TreeId,
    order: SortOrder,
    key: Vec<u8>,
}

impl SortField {
    fn encode_value(self, output: &mut Vec<u8>, value: KeyValue<'_>) {
        output.push(((value == KeyValue::Null) != self.are_nulls_first).into());
        let format = FieldFormat {
            is_descending: self.is_descending,
            ..FieldFormat::default()
        };
        encode_field(output, value, format);
    }
}

impl SortBound {
    /// `values` are those of the fields of `order` in the last row.
    pub fn new(table: TreeId, order: SortOrder, values: &[KeyValue<'_>]) -> Self {
        let mut key = Vec::new();
        for (field, value) in order.fields.iter().zip(values) {
            field.encode_value(&mut key, *value);
        }
        Self { table, order, key }
    }

    pub(crate) fn get_table(&self) -> TreeId {
        self.table
    }

    /// Iterates over the table and the index of each field of its order, other than the rowid.
    pub(crate) fn iter_fields(&self) -> impl Iterator<Item = (TreeId, usize)> {
        (self.order.fields.iter()).filter_map(|it| Some((self.table, it.field_index?)))
    }

    /// Returns whether the row that `write` stores in the table may precede the bound.
    pub(crate) fn is_preceded_by(&self, write: &RowWrite) -> bool {
        let (Some(record), mut key) = (&write.new_record, Vec::new()) else {
            return false;
        };
        for field in &self.order.fields {
            let value = match field.field_index {
                Some(index) => RecordFields::new(record).nth(index),
                None => write.key.to_rowid().map(KeyValue::Integer),
            };
            // A truncated record has only a prefix of its key, which precedes every key that starts with it.
            let Some(value) = value else { break };
            field.encode_value(&mut key, value);
        }
        key < self.key || key == self.key && !self.order.is_complete
    }

    /// Returns the later of two bounds, if they have the same order.
    pub(crate) fn find_later<'a>(&'a self, other: &'a Self) -> Option<&'a Self> {
        ((self.table, &self.order) == (other.table, &other.order))
            .then_some(if self.key < other.key { other } else { self })
    }
}
