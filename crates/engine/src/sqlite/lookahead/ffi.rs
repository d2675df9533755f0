//! The declarations of `patches/lookahead.h`.

use std::ffi::c_int;

use rusqlite::ffi::sqlite3;

use crate::sqlite::trees::ffi::{BtCursor, KeyField};

#[repr(C)]
pub struct Vdbe([u8; 0]);

/// A class of opcodes. The operands have the meaning that SQLite documents for them.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[expect(dead_code, reason = "the C side constructs these")]
pub enum Operation {
    #[default]
    Ignore,
    Stop,
    Goto,
    StartCoroutine,
    Yield,
    Constant,
    Copy,
    IfPositive,
    CountDown,
    Column,
    Rowid,
    NullRow,
    Rewind,
    Step,
    SeekRow,
    SeekIndexedRow,
    SeekRange,
    TestRange,
    Find,
    ChangeEntry,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Instruction {
    pub operation: Operation,
    pub p1: c_int,
    pub p2: c_int,
    pub p3: c_int,
    pub field_count: c_int,
    pub is_forward: bool,
    pub is_inclusive: bool,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct CursorDescription {
    pub is_main: bool,
    pub has_rowid_keys: bool,
    pub is_positioned: bool,
}

unsafe extern "C" {
    pub fn tenure_set_lookahead_flag(connection: *mut sqlite3, flag: *const bool);
    pub fn tenure_count_lookups(connection: *mut sqlite3) -> u32;
    pub fn tenure_read_instruction(
        program: *mut Vdbe,
        address: c_int,
        instruction: *mut Instruction,
    );
    pub fn tenure_read_constant(program: *mut Vdbe, address: c_int, value: *mut KeyField) -> c_int;
    pub fn tenure_read_register(program: *mut Vdbe, index: c_int, value: *mut KeyField) -> c_int;
    pub fn tenure_copy_cursor(
        program: *mut Vdbe,
        index: c_int,
        description: *mut CursorDescription,
    ) -> *mut BtCursor;
    pub fn tenure_compare_stored_key(
        cursor: *mut BtCursor,
        fields: *const KeyField,
        field_count: c_int,
        bias: c_int,
        is_seek: c_int,
        order: *mut c_int,
    ) -> c_int;
    pub fn tenure_locate_stored_entry(cursor: *mut BtCursor, index: *mut c_int) -> c_int;
    pub fn tenure_find_sibling_page(cursor: *mut BtCursor, offset: c_int) -> u32;
}
