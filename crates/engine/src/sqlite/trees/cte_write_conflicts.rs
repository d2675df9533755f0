//! Implements [`tenure_sql::routines::EARLIER_CHANGE_FUNCTION`], with the trackers of `patches/changed_rows.c`.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::NonNull;

use rusqlite::ffi;
use rusqlite::functions::Context;
use rusqlite::types::ValueRef;
use tenure_protocol::SqlError;
use tenure_sql::map_error;
use tenure_sql::routines::EarlierChange;
use tenure_sql::schema::Namespace;
use tenure_transaction::TreeId;

use super::hook::TreeHook;
use crate::row_state::changed_rows::{ChangedRows, RowKey};
use crate::sqlite::{Handle, convert_value};

type TableName = (Namespace, String);

unsafe extern "C" {
    fn tenure_start_part_tracker(
        connection: *mut ffi::sqlite3,
        database_index: c_int,
        table: *const c_char,
        is_for_calls: bool,
    ) -> Option<NonNull<c_void>>;
    fn tenure_get_tracked_rows(tracker: NonNull<c_void>) -> *const c_void;
    fn tenure_track_all_changes(tracker: NonNull<c_void>);
    fn tenure_pause_part_tracker(tracker: NonNull<c_void>);
    fn tenure_end_part_tracker(tracker: NonNull<c_void>);
}

// SAFETY, for all its methods: the tracker is live until the drop, which precedes that of its connection.
pub struct Tracker(NonNull<c_void>);

impl Tracker {
    fn start(handle: &Handle, table: &TableName, is_for_calls: bool) -> Result<Self, SqlError> {
        let raw = CString::new(&*table.1).ok().and_then(|name| unsafe {
            tenure_start_part_tracker(
                handle.get_raw(),
                table.0 as c_int,
                name.as_ptr(),
                is_for_calls,
            )
        });
        (raw.map(Self))
            .ok_or_else(|| map_error(ffi::SQLITE_NOMEM, "cannot track a table's changes"))
    }

    /// The result gets every later change of the temp table `name`.
    pub fn start_for_cursor(handle: &Handle, name: &str) -> Result<Self, SqlError> {
        let tracker = Self::start(handle, &(Namespace::Temp, name.to_owned()), true)?;
        unsafe { tenure_track_all_changes(tracker.0) };
        Ok(tracker)
    }

    /// Like [`Self::start_for_cursor`], if a temp table has `name`.
    pub fn start_if_present(handle: &Handle, name: &str) -> Result<Option<Self>, SqlError> {
        handle.load_schema()?;
        (handle.get_tree_hook().find_temp_tree(name))
            .map(|_| Self::start_for_cursor(handle, name))
            .transpose()
    }

    /// Like [`Self::start_for_cursor`], for the temp table at `tree` if there is one.
    pub fn start_for_tree(handle: &Handle, tree: TreeId) -> Result<Option<Self>, SqlError> {
        handle.load_schema()?;
        let name = unsafe { super::ffi::tenure_find_temp_name(handle.get_raw(), tree.0) };
        // SAFETY: the name is a C string, and the schema does not change during its use.
        let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) }.to_string_lossy());
        name.map(|it| Self::start_for_cursor(handle, &it))
            .transpose()
    }

    /// No statement may write during the borrow.
    pub fn get_rows(&self) -> &ChangedRows {
        unsafe { &*tenure_get_tracked_rows(self.0).cast() }
    }

    fn pause(&self) {
        unsafe { tenure_pause_part_tracker(self.0) }
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        unsafe { tenure_end_part_tracker(self.0) }
    }
}

/// What a statement with writes inside `WITH` has changed in the target of one of its parts.
pub(super) struct TableChanges {
    table: TableName,
    /// The index of the last part that asks for them.
    last_part_index: usize,
    by_parts: Tracker,
    /// The rows changed by the functions and triggers that the parts call.
    by_routines: Tracker,
}

impl Handle {
    /// Runs the parts of one statement. `targets` has an element for each, which is its table if it asks for
    /// earlier changes. [`Self::start_statement_part`] must precede each part.
    pub fn track_statement_parts<'a, T>(
        &self,
        targets: impl Iterator<Item = Option<&'a TableName>>,
        run_parts: impl FnOnce() -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let mut tables: Vec<TableChanges> = Vec::new();
        for (index, table) in targets
            .enumerate()
            .skip(1)
            .filter_map(|it| Some((it.0, it.1?)))
        {
            match tables.iter_mut().find(|it| it.table == *table) {
                Some(changes) => changes.last_part_index = index,
                None => tables.push(TableChanges {
                    table: table.clone(),
                    last_part_index: index,
                    by_parts: Tracker::start(self, table, false)?,
                    by_routines: Tracker::start(self, table, true)?,
                }),
            }
        }
        let slot = &self.get_tree_hook().earlier_parts;
        let outer_tables = slot.replace(tables);
        let output = run_parts();
        slot.replace(outer_tables);
        output
    }

    pub fn start_statement_part(&self, index: usize) {
        let tables = self.get_tree_hook().earlier_parts.borrow();
        for changes in tables.iter().filter(|it| it.last_part_index == index) {
            changes.by_parts.pause();
            changes.by_routines.pause();
        }
    }
}

pub(super) fn create_row_key<'a>(
    values: impl ExactSizeIterator<Item = ValueRef<'a>>,
) -> Result<RowKey, SqlError> {
    let (mut key, field_count) = (RowKey::default(), values.len());
    for (index, value) in values.enumerate() {
        key.push_field(convert_value(value)?, index + 1 == field_count);
    }
    Ok(key)
}

/// The arguments of `context` after the first two are the key of a row of `table`.
pub(super) fn find_earlier_change(
    hook: &TreeHook,
    table: (Namespace, &str),
    context: &Context<'_>,
) -> Result<EarlierChange, SqlError> {
    let tables = hook.earlier_parts.borrow();
    let Some(changes) = tables.iter().find(|it| (it.table.0, &*it.table.1) == table) else {
        return Ok(EarlierChange::None);
    };
    let key = create_row_key((2..context.len()).map(|index| context.get_raw(index)))?;
    let (by_parts, by_routines) = (changes.by_parts.get_rows(), changes.by_routines.get_rows());
    // The first change of the snapshot's row decides. Only an upsert reaches a newer row.
    Ok(if by_parts.has_changed_row(&key) {
        EarlierChange::ByPart
    } else if by_routines.has_changed_row(&key) || by_routines.has_new_row(&key) {
        EarlierChange::ByRoutine
    } else if by_parts.has_new_row(&key) {
        EarlierChange::ByPart
    } else {
        EarlierChange::None
    })
}
