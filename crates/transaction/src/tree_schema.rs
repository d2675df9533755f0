//! How the entries of one B-tree are identified and locked.

use crate::{FieldFormat, Key, KeyValue, RecordFields, TreeId, encode_record};

#[derive(Clone, Debug)]
pub struct TreeSchema {
    pub id: TreeId,
    /// The tree that holds the rows. It differs from `id` for an index.
    pub table: TreeId,
    /// The fields of a key: none for a rowid table, the primary key for any other table, and all fields
    /// for an index.
    pub key_fields: Vec<FieldFormat>,
    /// How many of `key_fields` are unique unless one is NULL. Zero if there is no such constraint.
    pub unique_field_count: usize,
}

impl TreeSchema {
    pub fn has_rowid_keys(&self) -> bool {
        self.key_fields.is_empty()
    }

    /// Returns the key of an entry that has no rowid key, or `None` if `record` lacks a field.
    pub fn encode_key(&self, record: &[u8], buffer: &mut Vec<u8>) -> Option<Key> {
        buffer.clear();
        encode_record(buffer, record, &self.key_fields).map(|_| Key::from(&buffer[..]))
    }

    /// Returns the key of the row whose rowid or primary key is in `key_record`.
    pub(crate) fn encode_row_key(&self, key_record: &[u8]) -> Option<Key> {
        match (self.has_rowid_keys(), RecordFields::new(key_record).next()?) {
            (true, KeyValue::Integer(rowid)) => Some(Key::from_rowid(rowid)),
            (true, _) => None,
            (false, _) => self.encode_key(key_record, &mut Vec::new()),
        }
    }

    /// Returns the key to lock for the entry with `key` and `record`, or `None` if the lock on its row
    /// covers it.
    pub fn find_lock_key(&self, key: &Key, record: &[u8]) -> Option<Key> {
        if self.id == self.table {
            return Some(key.clone());
        } else if self.unique_field_count == 0 {
            return None;
        }
        let mut bytes = Vec::with_capacity(key.len());
        let fields = &self.key_fields[..self.unique_field_count];
        (!encode_record(&mut bytes, record, fields)?.has_null).then(|| Key::from(&bytes[..]))
    }
}
