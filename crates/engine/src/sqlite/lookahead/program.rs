//! Safe access to a program that is suspended before an instruction, and to copies of its cursors.

use std::cmp::Ordering;
use std::ffi::c_int;
use std::ptr;

use rusqlite::ffi::{
    SQLITE_BLOB, SQLITE_CORRUPT, SQLITE_DONE, SQLITE_FLOAT, SQLITE_INTEGER, SQLITE_OK, SQLITE_TEXT,
};
use smallvec::SmallVec;
use tenure_protocol::page::PageNumber;
use tenure_transaction::{KeyValue, RecordFields};

use super::ffi::{self, CursorDescription, Instruction, Vdbe};
use crate::sqlite::trees::ffi::{self as trees, BtCursor, KeyField};
use crate::sqlite::trees::stored::{CodeResult, borrow_bytes};
use crate::sqlite::vfs::SKIPPED_READ_CODE;

/// A larger value is unlikely to be a key, and not worth copying.
const MAX_VALUE_SIZE: usize = 512;

/// A value that is not NULL.
#[derive(Clone)]
pub enum Value {
    Integer(i64),
    Real(f64),
    Text(SmallVec<[u8; 40]>),
    Blob(SmallVec<[u8; 40]>),
}

impl Value {
    fn copy_from(value: KeyValue<'_>) -> Option<Self> {
        match value {
            KeyValue::Integer(integer) => Some(Self::Integer(integer)),
            KeyValue::Real(real) => Some(Self::Real(real)),
            KeyValue::Text(text) if text.len() <= MAX_VALUE_SIZE => Some(Self::Text(text.into())),
            KeyValue::Blob(blob) if blob.len() <= MAX_VALUE_SIZE => Some(Self::Blob(blob.into())),
            _ => None,
        }
    }

    pub fn to_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(integer) => Some(*integer),
            _ => None,
        }
    }

    /// The result points into `self`.
    fn to_field(&self) -> KeyField {
        let (value_type, integer, real, bytes): (_, _, _, &[u8]) = match self {
            Self::Integer(integer) => (SQLITE_INTEGER, *integer, 0.0, &[]),
            Self::Real(real) => (SQLITE_FLOAT, 0, *real, &[]),
            Self::Text(text) => (SQLITE_TEXT, 0, 0.0, text),
            Self::Blob(blob) => (SQLITE_BLOB, 0, 0.0, blob),
        };
        KeyField {
            value_type,
            size: bytes.len() as c_int,
            zero_count: 0,
            data: bytes.as_ptr(),
            integer,
            real,
        }
    }
}

pub struct Program {
    raw: *mut Vdbe,
    pub instruction_count: c_int,
}

// SAFETY, for its methods: the contract of `new`. The C side checks the indexes of registers and cursors.
impl Program {
    /// # Safety
    ///
    /// `raw` must have that many instructions, and must not run while the result or its cursors exist.
    pub unsafe fn new(raw: *mut Vdbe, instruction_count: c_int) -> Self {
        Self {
            raw,
            instruction_count,
        }
    }

    pub fn read_instruction(&self, address: c_int) -> Option<Instruction> {
        (0..self.instruction_count).contains(&address).then(|| {
            let mut instruction = Instruction::default();
            unsafe { ffi::tenure_read_instruction(self.raw, address, &mut instruction) };
            instruction
        })
    }

    pub fn read_register(&self, index: c_int) -> Option<Value> {
        self.read_value(ffi::tenure_read_register, index)
    }

    pub fn read_constant(&self, address: c_int) -> Option<Value> {
        (0..self.instruction_count)
            .contains(&address)
            .then_some(())?;
        self.read_value(ffi::tenure_read_constant, address)
    }

    fn read_value(
        &self,
        read: unsafe extern "C" fn(*mut Vdbe, c_int, *mut KeyField) -> c_int,
        index: c_int,
    ) -> Option<Value> {
        let mut field = KeyField::default();
        (unsafe { read(self.raw, index, &mut field) } != 0).then_some(())?;
        let bytes = unsafe { borrow_bytes(field.data, field.size as usize) };
        Value::copy_from(match field.value_type {
            SQLITE_INTEGER => KeyValue::Integer(field.integer),
            SQLITE_FLOAT => KeyValue::Real(field.real),
            SQLITE_TEXT => KeyValue::Text(bytes),
            _ => KeyValue::Blob(bytes),
        })
    }

    /// Returns `None` unless that cursor is open on a B-tree.
    pub fn copy_cursor(&self, index: c_int) -> Option<Cursor> {
        let mut description = CursorDescription::default();
        let raw = unsafe { ffi::tenure_copy_cursor(self.raw, index, &mut description) };
        (!raw.is_null()).then(|| Cursor { raw, description })
    }
}

/// A move that needs a page which is not cached leaves it without a position, and is no error.
pub struct Cursor {
    raw: *mut BtCursor,
    description: CursorDescription,
}

// SAFETY, for its methods: `raw` is open, and each checks the position and the kind of tree that its call needs.
impl Cursor {
    pub fn is_main(&self) -> bool {
        self.description.is_main
    }

    pub fn has_rowid_keys(&self) -> bool {
        self.description.has_rowid_keys
    }

    pub fn clear_position(&mut self) {
        self.description.is_positioned = false;
        unsafe { trees::tenure_clear_stored(self.raw) };
    }

    /// Returns whether the cursor is at an entry. The statement may never need a corrupt page.
    fn finish_move(&mut self, code: c_int) -> CodeResult<bool> {
        self.description.is_positioned = code == SQLITE_OK;
        if code != SQLITE_OK {
            self.clear_position();
        }
        match code {
            SQLITE_OK | SQLITE_DONE | SQLITE_CORRUPT | SKIPPED_READ_CODE => Ok(code == SQLITE_OK),
            _ => Err(code),
        }
    }

    pub fn rewind(&mut self, is_forward: bool) -> CodeResult<bool> {
        self.finish_move(unsafe { trees::tenure_rewind_stored(self.raw, is_forward.into()) })
    }

    pub fn step(&mut self, is_forward: bool) -> CodeResult<bool> {
        Ok(self.description.is_positioned
            && self
                .finish_move(unsafe { trees::tenure_step_stored(self.raw, is_forward.into()) })?)
    }

    /// Moves next to `key`, and returns how that entry compares with it. In an index, an entry that starts
    /// with `key` compares as `bias`.
    pub fn seek_key(&mut self, key: &[Value], bias: Ordering) -> CodeResult<Option<Ordering>> {
        let mut order = 0;
        let code = match (self.has_rowid_keys(), key) {
            (true, [Value::Integer(rowid)]) => unsafe {
                trees::tenure_seek_stored_rowid(self.raw, *rowid, &mut order)
            },
            (true, _) => SQLITE_DONE,
            (false, _) => self.compare_fields(key, bias, true, &mut order),
        };
        Ok(self.finish_move(code)?.then(|| order.cmp(&0)))
    }

    /// Returns how the start of an index's entry compares with `key`.
    pub fn compare_key(&self, key: &[Value]) -> Option<Ordering> {
        let mut order = 0;
        (self.description.is_positioned
            && !self.has_rowid_keys()
            && self.compare_fields(key, Ordering::Equal, false, &mut order) == SQLITE_OK)
            .then(|| order.cmp(&0))
    }

    fn compare_fields(
        &self,
        key: &[Value],
        bias: Ordering,
        is_seek: bool,
        order: &mut c_int,
    ) -> c_int {
        let fields = SmallVec::<[_; 4]>::from_iter(key.iter().map(Value::to_field));
        let (count, bias) = (fields.len() as c_int, bias as c_int);
        unsafe {
            ffi::tenure_compare_stored_key(
                self.raw,
                fields.as_ptr(),
                count,
                bias,
                is_seek.into(),
                order,
            )
        }
    }

    /// Returns the rowid of a table's entry, and the fields that are on the entry's page.
    fn read_entry(&self) -> Option<(i64, RecordFields<'_>)> {
        let (mut rowid, mut data, mut local_size, mut size) = (0, ptr::null(), 0, 0);
        let code = unsafe {
            trees::tenure_read_stored_entry(
                self.raw,
                &mut rowid,
                &mut data,
                &mut local_size,
                &mut size,
            )
        };
        let is_complete = self.has_rowid_keys() || local_size == size;
        (code == SQLITE_OK && is_complete).then(|| {
            (
                rowid,
                RecordFields::new(unsafe { borrow_bytes(data, local_size as usize) }),
            )
        })
    }

    pub fn read_column(&self, index: c_int) -> Option<Value> {
        Value::copy_from(self.read_entry()?.1.nth(index as usize)?)
    }

    pub fn read_rowid(&self) -> Option<Value> {
        let (rowid, fields) = self.read_entry()?;
        match self.has_rowid_keys() {
            true => Some(Value::Integer(rowid)),
            false => Value::copy_from(fields.last()?),
        }
    }

    /// On a leaf that has a parent, returns how many of its entries a scan has passed, and how many it has.
    pub fn locate_entry(&self, is_forward: bool) -> Option<(usize, usize)> {
        let mut index = 0;
        self.description.is_positioned.then_some(())?;
        let count = unsafe { ffi::tenure_locate_stored_entry(self.raw, &mut index) };
        let passed_count = if is_forward { index } else { count - 1 - index };
        (index < count).then_some((passed_count as usize, count as usize))
    }

    /// Lists the cursor's page, and those that a scan reaches next under the same parent.
    pub fn iter_sibling_pages(&self, is_forward: bool) -> impl Iterator<Item = PageNumber> {
        let offsets = (0..).map(move |distance| if is_forward { distance } else { -distance });
        (offsets.take_while(|_| self.description.is_positioned))
            .map(|offset| unsafe { ffi::tenure_find_sibling_page(self.raw, offset) })
            .take_while(|number| *number != 0)
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        // SAFETY: `raw` comes from `tenure_copy_cursor`, and borrows its key's description.
        unsafe { trees::tenure_close_tree(self.raw, ptr::null_mut()) };
    }
}
