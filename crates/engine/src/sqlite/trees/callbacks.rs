//! The functions that `patches/tree_hook.h` calls.
//!
//! # Safety
//!
//! A `hook` is the pointer that `Handle::with_tree_access` has installed. A `state` comes from
//! `tenure_open_cursor`, and has not been closed. Every other pointer is valid during the call.

use std::ffi::c_int;
use std::ptr;
use std::rc::Rc;

use bytes::Bytes;
use rusqlite::ffi::{SQLITE_MISUSE, SQLITE_NOTFOUND, SQLITE_OK};
use tenure_runtime::coroutine::report_failure;
use tenure_sql::map_error;
use tenure_transaction::{
    Direction, FieldFormat, FieldSet, Key, KeyRange, LockMode, Position, Read, RemovedRow,
    StoredCursor, TreeId, TreeSchema,
};

use super::claims::find_claim;
use super::cursor::{TreeCursor, report_access_error};
use super::ffi::{
    BtCursor, CursorOperation, EntryUse, KEY_SHARE_HINT, MergedEntry, SEEK_EQUAL_HINT,
    SEEK_TERM_HINT, UnpackedRecord,
};
use super::filter::{FilterHint, ScanPurpose};
use super::hook::TreeHook;
use super::stored::{CodeResult, SearchFields, StoredTree, borrow_bytes};
use super::{KeyLookup, SCHEMA_TREE, TreeAccess};

/// The connection that owns the hook outlives its cursors.
struct CursorState<'a> {
    hook: &'a TreeHook,
    cursor: TreeCursor,
}

fn call_access(hook: &TreeHook, function: impl FnOnce(&dyn TreeAccess) -> CodeResult<()>) -> c_int {
    let result = hook.with_access(function).unwrap_or(Err(SQLITE_MISUSE));
    result.err().unwrap_or(SQLITE_OK)
}

/// Runs `operation`, and describes the cursor's position in `entry`.
fn update_entry(
    CursorState { hook, cursor }: &mut CursorState<'_>,
    entry: &mut MergedEntry,
    operation: impl FnOnce(&mut TreeCursor, &dyn TreeAccess) -> CodeResult<()>,
) -> c_int {
    let code = call_access(hook, |access| operation(cursor, access));
    (entry.record, entry.is_present) = match cursor.get_position() {
        // The cursor keeps the record until its next operation.
        Position::Buffered(key, record) => {
            (entry.rowid, entry.record_size) = (key.to_rowid().unwrap_or(0), record.len() as u32);
            (record.as_ptr(), 1)
        }
        position => (ptr::null(), matches!(position, Position::Stored).into()),
    };
    code
}

/// Leaves `state` empty if the cursor is an ordinary one.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_open_cursor<'a>(
    hook: &'a TreeHook,
    root: u32,
    is_write: c_int,
    stored: *mut BtCursor,
    state: &mut Option<Box<CursorState<'a>>>,
) -> c_int {
    let (tree, is_write) = (TreeId(root), is_write != 0);
    call_access(hook, |access| {
        // A tree that the statement is creating has no schema yet.
        if tree != SCHEMA_TREE
            && (is_write || access.records_tables())
            && let Ok(table) = hook.with_tree(tree, |it| it.schema.table)
        {
            if !is_write {
                access.record_table_read(table);
            } else if table == tree {
                access
                    .lock_written_table(table)
                    .map_err(report_access_error)?;
            }
        }
        if access.is_buffered() && tree != SCHEMA_TREE && (access.must_merge_tree(tree) || is_write)
        {
            let schema = hook.get_tree_schema(tree).map_err(report_access_error)?;
            // SAFETY: the caller opens `stored` next, and closes it after the state.
            let mut cursor = TreeCursor::new(unsafe { StoredTree::new(stored, schema) });
            cursor.is_write = is_write;
            *state = Some(Box::new(CursorState { hook, cursor }));
            return Ok(());
        } else if is_write {
            access
                .prepare_page_write(tree, false)
                .map_err(report_access_error)?;
        }
        if !(is_write && hook.are_page_writes_blind.get()) {
            access.record_read(Read::new(tree, KeyRange::all()));
        }
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn tenure_close_cursor(mut state: Box<CursorState<'_>>) {
    (state.hook).with_access(|access| state.cursor.report_scan(access));
}

#[unsafe(no_mangle)]
extern "C" fn tenure_limit_visible_writes(state: &mut CursorState<'_>, buffer_length: i64) {
    state.cursor.visible_length = buffer_length as usize;
}

#[unsafe(no_mangle)]
extern "C" fn tenure_operate_cursor(
    state: &mut CursorState<'_>,
    operation: CursorOperation,
    entry: &mut MergedEntry,
) -> c_int {
    let hook = state.hook;
    update_entry(state, entry, |cursor, access| match operation {
        CursorOperation::First => cursor.rewind(access, Direction::Forward),
        CursorOperation::Last => cursor.rewind(access, Direction::Backward),
        CursorOperation::Next => cursor.step(access, Direction::Forward),
        CursorOperation::Previous => cursor.step(access, Direction::Backward),
        // SQLite cannot be told of this error.
        CursorOperation::FinishSeek => (cursor.step(access, Direction::Backward))
            .inspect_err(|code| report_failure(map_error(*code, "cannot read a B-tree"))),
        CursorOperation::Restore => cursor.refresh_entry(access),
        CursorOperation::TestEmpty => cursor.test_emptiness(access),
        CursorOperation::LargestRowid => cursor.peek_end(access, Direction::Backward),
        CursorOperation::Delete => cursor.delete_entry(access, hook),
        CursorOperation::CheckDuplicate => {
            let table = hook
                .get_tree_schema(cursor.get_table())
                .map_err(report_access_error)?;
            cursor.lock_row(access, &table, KeyLookup::Uniqueness)
        }
        CursorOperation::LockKeyChange => cursor.lock_entry(access, KeyLookup::KeyChange),
        CursorOperation::LockUpdateTarget => cursor.lock_entry(access, KeyLookup::UpdateTarget),
        CursorOperation::LockDeleteTarget => cursor.lock_entry(access, KeyLookup::DeleteTarget),
        CursorOperation::Clear => {
            cursor.clear(access);
            Ok(())
        }
        CursorOperation::ReportReads => {
            cursor.report_scan(access);
            Ok(())
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn tenure_seek_rowid(
    state: &mut CursorState<'_>,
    rowid: i64,
    hints: c_int,
    entry: &mut MergedEntry,
) -> c_int {
    update_entry(state, entry, |cursor, access| {
        cursor.seek_rowid(access, rowid, hints & KEY_SHARE_HINT != 0)
    })
}

/// `bias` is how an entry that starts with the fields of `key` compares with them.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_seek_fields(
    state: &mut CursorState<'_>,
    key: *mut UnpackedRecord,
    field_count: c_int,
    bias: c_int,
    hints: c_int,
    entry: &mut MergedEntry,
) -> c_int {
    let field_count = state.cursor.count_key_fields().min(field_count as usize);
    let fields = unsafe { SearchFields::new(key, field_count) };
    let direction = if bias > 0 {
        Direction::Forward
    } else {
        Direction::Backward
    };
    let hook = state.hook;
    update_entry(state, entry, |cursor, access| match bias {
        0 if hints & KEY_SHARE_HINT != 0 => {
            let table = hook
                .get_tree_schema(cursor.get_table())
                .map_err(report_access_error)?;
            cursor.find_fields(access, &fields, Some(&table))
        }
        0 => cursor.find_fields(access, &fields, None),
        _ if hints & SEEK_EQUAL_HINT != 0 => cursor.start_equality_scan(access, &fields, direction),
        _ if hints & SEEK_TERM_HINT != 0 => {
            cursor.seek_bound(access, &fields, direction)?;
            cursor.limit_scan(&unsafe { SearchFields::new(key, 1) });
            Ok(())
        }
        _ => cursor.seek_bound(access, &fields, direction).map(drop),
    })
}

#[unsafe(no_mangle)]
extern "C" fn tenure_set_filter_fields(
    state: &mut CursorState<'_>,
    fields: u64,
    purpose: ScanPurpose,
) {
    if matches!(purpose, ScanPurpose::SkipLocked) {
        state.cursor.filter.claim = find_claim(state.cursor.get_table());
    }
    let filter = &mut state.cursor.filter;
    (filter.rows.fields, filter.purpose) = (FieldSet(fields), purpose);
}

/// A negative `field_index` is the rowid. Returns zero if the statement needs no conditions.
#[unsafe(no_mangle)]
extern "C" fn tenure_start_filter_condition(
    state: &mut CursorState<'_>,
    field_index: c_int,
) -> c_int {
    let is_needed = state.hook.with_access(|access| access.records_reads()) == Some(true);
    if is_needed {
        state
            .cursor
            .filter
            .start_condition(field_index.try_into().ok());
    }
    is_needed.into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_add_filter_bound(
    state: &mut CursorState<'_>,
    hint: FilterHint,
    registers: *mut UnpackedRecord,
    index: c_int,
) {
    let (registers, mut key) = (
        unsafe { SearchFields::new(registers, index as usize + 1) },
        Vec::new(),
    );
    registers.encode_field(&mut key, index as usize, FieldFormat::default());
    state.cursor.filter.add_bound(hint, key[..].into());
}

/// The record is `data`, followed by `zero_count` zeros.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_insert_entry(
    state: &mut CursorState<'_>,
    rowid: i64,
    data: *const u8,
    size: c_int,
    zero_count: c_int,
    entry: &mut MergedEntry,
) -> c_int {
    let record_size = size as usize + zero_count as usize;
    let mut record = Vec::with_capacity(record_size);
    record.extend_from_slice(unsafe { borrow_bytes(data, size as usize) });
    record.resize(record_size, 0);
    update_entry(state, entry, |cursor, access| {
        cursor.insert_entry(access, rowid, record.into())
    })
}

#[unsafe(no_mangle)]
extern "C" fn tenure_count_added_entries(state: &mut CursorState<'_>, count: &mut i64) -> c_int {
    call_access(state.hook, |access| {
        *count = state.cursor.count_added_entries(access);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn tenure_prepare_page_write(hook: &TreeHook, root: u32) -> c_int {
    call_access(hook, |access| {
        (access.prepare_page_write(TreeId(root), true)).map_err(report_access_error)
    })
}

/// `find_lock_key` returns that of the entry. A tree that the statement is creating has no schema yet.
fn check_page_entry(
    hook: &TreeHook,
    root: u32,
    mode: LockMode,
    find_lock_key: impl FnOnce(&Rc<TreeSchema>) -> CodeResult<Option<Key>>,
) -> c_int {
    let (true, Ok(schema)) = (
        TreeId(root) != SCHEMA_TREE,
        hook.get_tree_schema(TreeId(root)),
    ) else {
        return SQLITE_OK;
    };
    call_access(hook, |access| match find_lock_key(&schema)? {
        Some(key) => {
            let is_hidden = mode == LockMode::KeyShare
                && (access.is_parent_hidden(schema.id, &key)).map_err(report_access_error)?;
            match is_hidden {
                true => Err(SQLITE_NOTFOUND),
                false => (access.check_page_entry(&schema, key, mode)).map_err(report_access_error),
            }
        }
        None => Ok(()),
    })
}

fn check_row_overwrite(hook: &TreeHook, table: TreeId) -> CodeResult<()> {
    let check = |access: &dyn TreeAccess| {
        access.record_page_read(table);
        access.check_row_overwrite(table)
    };
    hook.with_access(check)
        .unwrap_or(Ok(()))
        .map_err(report_access_error)
}

#[unsafe(no_mangle)]
extern "C" fn tenure_record_page_read(hook: &TreeHook, root: u32) {
    hook.with_access(|access| {
        // An index that the transaction has created has no commits of its own.
        if access.has_left_snapshot()
            && let Ok(schema) = hook.get_tree_schema(TreeId(root))
        {
            access.record_page_read(schema.table);
        }
    });
}

#[unsafe(no_mangle)]
extern "C" fn tenure_lock_absent_keys(hook: &TreeHook) -> c_int {
    call_access(hook, |access| {
        access.lock_absent_keys().map_err(report_access_error)
    })
}

/// `number` is the size of `index_record`, or the rowid if that is null. `cursor` is null, or at an entry that the new
/// one may overwrite.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_check_new_entry(
    hook: &TreeHook,
    root: u32,
    number: i64,
    index_record: *const u8,
    cursor: *mut BtCursor,
) -> c_int {
    check_page_entry(hook, root, LockMode::Write, |schema| {
        let key = if index_record.is_null() {
            Some(Key::from_rowid(number))
        } else {
            let record = unsafe { borrow_bytes(index_record, number as usize) };
            let key = schema.encode_key(record, &mut Vec::new());
            key.and_then(|key| schema.find_lock_key(&key, record))
        };
        if let Some(key) = key.as_ref().filter(|_| schema.id == schema.table) {
            hook.with_access(|access| access.record_page_row(schema.id, key));
            if !cursor.is_null()
                && unsafe { StoredTree::new(cursor, schema.clone()) }.read_key()? == *key
            {
                check_row_overwrite(hook, schema.id)?;
            }
        }
        Ok(key)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_check_stored_entry(
    hook: &TreeHook,
    root: u32,
    cursor: *mut BtCursor,
    entry_use: EntryUse,
) -> c_int {
    let mode = match entry_use {
        EntryUse::Parent => LockMode::KeyShare,
        EntryUse::Deleted => LockMode::Delete,
        EntryUse::Updated => LockMode::Write,
    };
    check_page_entry(hook, root, mode, |schema| {
        if mode == LockMode::Delete && schema.id == schema.table {
            check_row_overwrite(hook, schema.id)?;
        }
        let mut stored = unsafe { StoredTree::new(cursor, schema.clone()) };
        Ok(schema.find_lock_key(&stored.read_key()?, &stored.read_record()?))
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_set_new_key(hook: &TreeHook, record: *const u8, size: c_int) {
    let record = Bytes::copy_from_slice(unsafe { borrow_bytes(record, size as usize) });
    hook.new_key.set(Some(record.into()));
}

/// `cursor` is at an entry that it deletes. A tree that the statement is creating has no schema yet.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_record_page_delete(
    hook: &TreeHook,
    root: u32,
    cursor: *mut BtCursor,
) -> c_int {
    let tree = TreeId(root);
    call_access(hook, |access| {
        if tree != SCHEMA_TREE
            && let Ok(schema) = hook.get_tree_schema(tree)
            && let Some(removal) = hook.take_removal(&schema)
        {
            let key = unsafe { StoredTree::new(cursor, schema) }.read_key()?;
            access.record_page_removal(RemovedRow { tree, key, removal });
        }
        Ok(())
    })
}

/// Starts one of SQLite's statement journals. A virtual table's statements nest in their caller's.
#[unsafe(no_mangle)]
extern "C" fn tenure_begin_statement(hook: &TreeHook, depth: c_int) {
    let length = hook.with_access(|access| access.get_buffer().borrow().len());
    (hook.statement_starts.borrow_mut()).extend(Some(depth).zip(length));
}

#[unsafe(no_mangle)]
extern "C" fn tenure_end_statement(hook: &TreeHook, depth: c_int, is_undone: c_int) {
    let mut starts = hook.statement_starts.borrow_mut();
    while let Some((_, length)) = starts.pop_if(|(start_depth, _)| *start_depth >= depth) {
        if is_undone != 0 {
            hook.with_access(|access| access.get_buffer().borrow_mut().truncate(length));
        }
    }
}
