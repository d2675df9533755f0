//! The declarations of `patches/tree_calls.h` and `patches/tree_hook.h`.

use std::ffi::{c_char, c_int, c_void};

use rusqlite::ffi::sqlite3;

/// A hint of a cursor whose scans stay within the fields of their seek.
pub const SEEK_EQUAL_HINT: c_int = 0x02;
/// A hint of a cursor that looks up the parents of a foreign key.
pub const KEY_SHARE_HINT: c_int = 0x04;
/// A hint of a cursor whose scans stay within the first field of their seek.
pub const SEEK_TERM_HINT: c_int = 0x08;

#[repr(C)]
pub struct BtCursor([u8; 0]);
#[repr(C)]
pub struct KeyInfo([u8; 0]);
#[repr(C)]
pub struct UnpackedRecord([u8; 0]);

#[repr(C)]
pub struct MergedEntry {
    pub record: *const u8,
    pub record_size: u32,
    pub is_present: c_int,
    pub rowid: i64,
}

#[repr(C)]
#[derive(Default)]
pub struct KeyField {
    pub value_type: c_int,
    pub size: c_int,
    pub zero_count: c_int,
    pub data: *const u8,
    pub integer: i64,
    pub real: f64,
}

#[repr(C)]
#[derive(Default)]
pub struct TreeDescription {
    pub table_root: u32,
    pub key_field_count: c_int,
    pub unique_field_count: c_int,
    pub collations: *const *const c_char,
    pub sort_orders: *const u8,
    /// Null for a rowid table.
    pub index_name: *const c_char,
}

#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
#[expect(dead_code, reason = "the C side constructs these")]
pub enum CursorOperation {
    First,
    Last,
    Next,
    Previous,
    Restore,
    Clear,
    FinishSeek,
    TestEmpty,
    LargestRowid,
    Delete,
    CheckDuplicate,
    LockKeyChange,
    LockUpdateTarget,
    LockDeleteTarget,
    ReportReads,
}

#[repr(C)]
#[expect(dead_code, reason = "the C side constructs these")]
pub enum EntryUse {
    Parent,
    Deleted,
    Updated,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub enum HookMode {
    None,
    Buffer,
    Pages,
    CheckedPages,
}

unsafe extern "C" {
    pub fn tenure_get_schema_version(connection: *mut sqlite3) -> u64;
    pub fn tenure_describe_tree(
        connection: *mut sqlite3,
        root: u32,
        description: *mut TreeDescription,
    ) -> c_int;
    pub fn tenure_find_temp_root(connection: *mut sqlite3, name: *const c_char) -> u32;
    pub fn tenure_find_temp_name(connection: *mut sqlite3, root: u32) -> *const c_char;
    pub fn tenure_find_table_root(connection: *mut sqlite3, name: *const c_char) -> u32;
    pub fn tenure_read_key_field(key: *mut UnpackedRecord, index: c_int, field: *mut KeyField);
    pub fn tenure_rewind_stored(cursor: *mut BtCursor, is_forward: c_int) -> c_int;
    pub fn tenure_step_stored(cursor: *mut BtCursor, is_forward: c_int) -> c_int;
    pub fn tenure_seek_stored_rowid(cursor: *mut BtCursor, rowid: i64, order: *mut c_int) -> c_int;
    pub fn tenure_seek_stored_fields(
        cursor: *mut BtCursor,
        key: *mut UnpackedRecord,
        field_count: c_int,
        bias: c_int,
        order: *mut c_int,
    ) -> c_int;
    pub fn tenure_seek_stored_record(
        cursor: *mut BtCursor,
        record: *const u8,
        size: c_int,
        field_count: c_int,
        order: *mut c_int,
    ) -> c_int;
    pub fn tenure_read_stored_entry(
        cursor: *mut BtCursor,
        rowid: *mut i64,
        local_part: *mut *const u8,
        local_size: *mut u32,
        size: *mut u32,
    ) -> c_int;
    pub fn tenure_copy_stored_record(cursor: *mut BtCursor, size: u32, output: *mut u8) -> c_int;
    pub fn tenure_insert_stored(
        cursor: *mut BtCursor,
        rowid: i64,
        record: *const u8,
        size: c_int,
        order: c_int,
    ) -> c_int;
    pub fn tenure_clear_stored(cursor: *mut BtCursor);
    pub fn tenure_delete_stored(cursor: *mut BtCursor) -> c_int;
    pub fn tenure_set_tree_hook(connection: *mut sqlite3, hook: *const c_void, mode: HookMode);
    pub fn tenure_begin_page_writes(connection: *mut sqlite3) -> c_int;
    pub fn tenure_commit_main_database(connection: *mut sqlite3) -> c_int;
    pub fn tenure_roll_back_main_database(connection: *mut sqlite3);
    pub fn tenure_report_open_scans(connection: *mut sqlite3);
    pub fn tenure_check_page_entries(connection: *mut sqlite3);
    pub fn tenure_open_tree(
        connection: *mut sqlite3,
        root: u32,
        index_name: *const c_char,
        cursor: *mut *mut BtCursor,
        key_info: *mut *mut KeyInfo,
    ) -> c_int;
    pub fn tenure_close_tree(cursor: *mut BtCursor, key_info: *mut KeyInfo);
}
