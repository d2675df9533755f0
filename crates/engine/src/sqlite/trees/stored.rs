//! A cursor over one of SQLite's own B-trees.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ffi::c_int;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::{ptr, slice};

use rusqlite::ffi::{
    SQLITE_BLOB, SQLITE_CORRUPT, SQLITE_DONE, SQLITE_FLOAT, SQLITE_INTEGER, SQLITE_OK, SQLITE_TEXT,
};
use tenure_transaction::{
    Direction, FieldFormat, Key, KeyValue, StoredCursor, TreeSchema, encode_field,
};

use super::ffi::{self, BtCursor, KeyField, UnpackedRecord};

/// The error is one of SQLite's result codes.
pub type CodeResult<T> = Result<T, c_int>;

pub fn check_code(code: c_int) -> CodeResult<()> {
    if code == SQLITE_OK { Ok(()) } else { Err(code) }
}

/// Returns whether the cursor is at an entry.
fn check_movement(code: c_int) -> CodeResult<bool> {
    match code {
        SQLITE_DONE => Ok(false),
        code => check_code(code).map(|()| true),
    }
}

/// # Safety
///
/// Unless `size` is zero, `data` must point to that many bytes, which stay unchanged for `'a`.
pub unsafe fn borrow_bytes<'a>(data: *const u8, size: usize) -> &'a [u8] {
    match size {
        0 => &[],
        _ => unsafe { slice::from_raw_parts(data, size) },
    }
}

/// The leading fields of an index key that a statement seeks.
pub struct SearchFields {
    raw: *mut UnpackedRecord,
    pub count: usize,
}

impl SearchFields {
    /// # Safety
    ///
    /// `raw` must have at least `count` fields, and outlive the result.
    pub unsafe fn new(raw: *mut UnpackedRecord, count: usize) -> Self {
        Self { raw, count }
    }

    pub fn encode_field(&self, output: &mut Vec<u8>, index: usize, format: FieldFormat) {
        assert!(index < self.count);
        let mut field = KeyField::default();
        unsafe { ffi::tenure_read_key_field(self.raw, index as c_int, &mut field) };
        let mut bytes = Cow::from(unsafe { borrow_bytes(field.data, field.size as usize) });
        if field.zero_count > 0 {
            (bytes.to_mut()).resize(field.size as usize + field.zero_count as usize, 0);
        }
        let value = match field.value_type {
            SQLITE_INTEGER => KeyValue::Integer(field.integer),
            SQLITE_FLOAT => KeyValue::Real(field.real),
            SQLITE_TEXT => KeyValue::Text(&bytes),
            SQLITE_BLOB => KeyValue::Blob(&bytes),
            _ => KeyValue::Null,
        };
        encode_field(output, value, format);
    }
}

// SAFETY, for all its methods: `raw` is open, by the contract of `new`. SQLite copies what it is given.
pub struct StoredTree {
    raw: *mut BtCursor,
    pub schema: Rc<TreeSchema>,
    /// Reused for the encoding of each key.
    key_bytes: Vec<u8>,
}

impl StoredTree {
    /// # Safety
    ///
    /// `raw` must be an open cursor on the tree of `schema` whenever a method is called.
    pub unsafe fn new(raw: *mut BtCursor, schema: Rc<TreeSchema>) -> Self {
        Self {
            raw,
            schema,
            key_bytes: Vec::new(),
        }
    }

    pub fn encode_record_key(&mut self, record: &[u8]) -> CodeResult<Key> {
        (self.schema.encode_key(record, &mut self.key_bytes)).ok_or(SQLITE_CORRUPT)
    }

    pub fn encode_search_key(&mut self, fields: &SearchFields) -> Key {
        self.key_bytes.clear();
        for (index, format) in self.schema.key_fields[..fields.count].iter().enumerate() {
            fields.encode_field(&mut self.key_bytes, index, *format);
        }
        Key::from(&self.key_bytes[..])
    }

    /// Returns how the entry that `seek` has found compares with its key, or `None` for an empty tree.
    fn run_seek(
        &mut self,
        seek: impl FnOnce(*mut BtCursor, &mut c_int) -> c_int,
    ) -> CodeResult<Option<Ordering>> {
        let mut order = 0;
        Ok(check_movement(seek(self.raw, &mut order))?.then(|| order.cmp(&0)))
    }

    /// Seeks `key`. Unless that is a rowid, it must be the key of `record`.
    pub fn seek_entry(&mut self, key: &Key, record: &[u8]) -> CodeResult<Option<Ordering>> {
        let (size, field_count) = (record.len() as c_int, self.schema.key_fields.len() as c_int);
        match (key.to_rowid(), self.schema.has_rowid_keys()) {
            (Some(rowid), true) => self
                .run_seek(|raw, order| unsafe { ffi::tenure_seek_stored_rowid(raw, rowid, order) }),
            (None, false) if size > 0 => self.run_seek(|raw, order| unsafe {
                ffi::tenure_seek_stored_record(raw, record.as_ptr(), size, field_count, order)
            }),
            _ => Err(SQLITE_CORRUPT),
        }
    }

    /// An entry that starts with `fields` compares with them as `bias`.
    pub fn seek_fields(
        &mut self,
        fields: &SearchFields,
        bias: Ordering,
    ) -> CodeResult<Option<Ordering>> {
        let (count, bias) = (fields.count as c_int, bias as c_int);
        self.run_seek(|raw, order| unsafe {
            ffi::tenure_seek_stored_fields(raw, fields.raw, count, bias, order)
        })
    }

    /// Returns the rowid, the part of the record that is on the leaf page, and the record's size.
    fn read_entry(&self) -> CodeResult<(i64, &[u8], u32)> {
        let (mut rowid, mut data, mut local_size, mut size) = (0, ptr::null(), 0, 0);
        check_code(unsafe {
            ffi::tenure_read_stored_entry(
                self.raw,
                &mut rowid,
                &mut data,
                &mut local_size,
                &mut size,
            )
        })?;
        // SAFETY: the cursor keeps its page until it moves, which takes `&mut self`.
        Ok((
            rowid,
            unsafe { borrow_bytes(data, local_size as usize) },
            size,
        ))
    }

    /// Returns the current entry's record. In a rowid table it reads no overflow page.
    pub fn read_record(&self) -> CodeResult<Cow<'_, [u8]>> {
        let (_, local_part, size) = self.read_entry()?;
        if self.schema.has_rowid_keys() || local_part.len() >= size as usize {
            return Ok(local_part.into());
        }
        self.copy_record(size).map(Cow::from)
    }

    /// `size` is that of the current entry's record.
    fn copy_record(&self, size: u32) -> CodeResult<Vec<u8>> {
        let mut record = vec![0; size as usize];
        check_code(unsafe { ffi::tenure_copy_stored_record(self.raw, size, record.as_mut_ptr()) })?;
        Ok(record)
    }

    pub fn hash_entries(&mut self) -> CodeResult<u64> {
        let (mut hasher, mut has_entry) = (DefaultHasher::new(), self.rewind(Direction::Forward)?);
        while has_entry {
            let record = self.copy_record(self.read_entry()?.2)?;
            (self.read_key()?, record).hash(&mut hasher);
            has_entry = self.step(Direction::Forward)?;
        }
        Ok(hasher.finish())
    }

    /// Follows [`Self::seek_entry`], which returned `order`. The cursor must be a write cursor.
    pub fn insert_entry(
        &mut self,
        key: &Key,
        record: &[u8],
        order: Option<Ordering>,
    ) -> CodeResult<()> {
        let (rowid, size) = (key.to_rowid().unwrap_or(0), record.len() as c_int);
        let order = order.unwrap_or(Ordering::Less) as c_int;
        check_code(unsafe {
            ffi::tenure_insert_stored(self.raw, rowid, record.as_ptr(), size, order)
        })
    }

    /// The cursor must be a write cursor at an entry.
    pub fn delete_entry(&mut self) -> CodeResult<()> {
        check_code(unsafe { ffi::tenure_delete_stored(self.raw) })
    }
}

impl StoredCursor for StoredTree {
    type Error = c_int;

    fn rewind(&mut self, direction: Direction) -> CodeResult<bool> {
        let is_forward = (direction == Direction::Forward).into();
        check_movement(unsafe { ffi::tenure_rewind_stored(self.raw, is_forward) })
    }

    fn step(&mut self, direction: Direction) -> CodeResult<bool> {
        let is_forward = (direction == Direction::Forward).into();
        check_movement(unsafe { ffi::tenure_step_stored(self.raw, is_forward) })
    }

    fn read_key(&mut self) -> CodeResult<Key> {
        if self.schema.has_rowid_keys() {
            return Ok(Key::from_rowid(self.read_entry()?.0));
        }
        let mut key_bytes = std::mem::take(&mut self.key_bytes);
        let key = self.schema.encode_key(&self.read_record()?, &mut key_bytes);
        self.key_bytes = key_bytes;
        key.ok_or(SQLITE_CORRUPT)
    }
}
