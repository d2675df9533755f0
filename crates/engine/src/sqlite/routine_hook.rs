//! Lets the SQL functions of `tenure_sql::routines` reach a [`RoutineRunner`], and wraps `patches/nested_statements.c`.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::NonNull;

use rusqlite::ffi;
use tenure_protocol::{Lsn, SqlError};
use tenure_sql::map_error;
use tenure_sql::routines::RoutineRunner;
use tenure_transaction::TreeId;

use super::{Handle, PageLogPosition};

#[repr(C)]
#[derive(Default)]
pub struct RawSubtransaction {
    savepoint_count: c_int,
    statement_count: c_int,
    tracked_change_count: i64,
}

unsafe extern "C" {
    fn tenure_list_running_trees(connection: *mut ffi::sqlite3, trees: *mut c_void) -> bool;
    fn tenure_reload_pages(connection: *mut ffi::sqlite3) -> bool;
    fn tenure_count_running_writes(connection: *mut ffi::sqlite3) -> c_int;
    fn tenure_count_running_actions(connection: *mut ffi::sqlite3) -> c_int;
    fn tenure_begin_subtransaction(
        connection: *mut ffi::sqlite3,
        output: &mut RawSubtransaction,
    ) -> c_int;
    fn tenure_load_schema(connection: *mut ffi::sqlite3) -> c_int;
    fn tenure_end_subtransaction(
        connection: *mut ffi::sqlite3,
        subtransaction: &RawSubtransaction,
        is_undone: bool,
        has_schema_change: bool,
    ) -> c_int;
}

#[unsafe(no_mangle)]
extern "C" fn tenure_add_tree(trees: &mut Vec<TreeId>, root_page: u32) {
    trees.push(TreeId(root_page));
}

/// `list_trees` passes its argument to [`tenure_add_tree`], and returns whether the list is complete.
pub(super) fn collect_trees(list_trees: impl FnOnce(*mut c_void) -> bool) -> Option<Vec<TreeId>> {
    let mut trees = Vec::new();
    list_trees((&raw mut trees).cast()).then_some(trees)
}

/// Holds a mutable borrow that nothing else is using.
pub(super) type RunnerSlot = Cell<Option<NonNull<dyn RoutineRunner>>>;

/// Gives a slot its previous value when it is dropped.
struct SlotGuard<'a>(&'a RunnerSlot, Option<NonNull<dyn RoutineRunner>>);

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        self.0.set(self.1);
    }
}

impl Handle {
    /// Runs `function`, whose statements call routines through `runner`.
    pub fn with_routine_runner<T>(
        &self,
        runner: &mut dyn RoutineRunner,
        function: impl FnOnce() -> T,
    ) -> T {
        // SAFETY: this only erases the lifetime, and the guard removes the pointer within it.
        let runner = unsafe {
            std::mem::transmute::<NonNull<dyn RoutineRunner + '_>, NonNull<dyn RoutineRunner>>(
                runner.into(),
            )
        };
        let _guard = SlotGuard(
            &self.routine_runner,
            self.routine_runner.replace(Some(runner)),
        );
        function()
    }

    /// Returns `None` outside [`Self::with_routine_runner`].
    pub(super) fn use_routine_runner<T>(
        &self,
        action: impl FnOnce(&mut dyn RoutineRunner) -> T,
    ) -> Option<T> {
        let guard = SlotGuard(&self.routine_runner, self.routine_runner.take());
        // SAFETY: the slot is empty until `action` returns, so this is the only use of the borrow.
        guard.1.map(|mut runner| action(unsafe { runner.as_mut() }))
    }

    /// SQLite's transaction must be open. Subtransactions and statements end in the reverse order of their starts.
    pub fn begin_subtransaction(&self) -> Result<RawSubtransaction, SqlError> {
        let mut subtransaction = RawSubtransaction::default();
        // SAFETY: the connection is open.
        convert_code(unsafe { tenure_begin_subtransaction(self.get_raw(), &mut subtransaction) })
            .map(|()| subtransaction)
    }

    pub fn end_subtransaction(
        &self,
        subtransaction: RawSubtransaction,
        is_undone: bool,
        has_schema_change: bool,
    ) -> Result<(), SqlError> {
        // SAFETY: the connection is open.
        convert_code(unsafe {
            tenure_end_subtransaction(
                self.get_raw(),
                &subtransaction,
                is_undone,
                has_schema_change,
            )
        })
    }

    /// Loads SQLite's schema if a statement has discarded it.
    pub fn load_schema(&self) -> Result<(), SqlError> {
        // SAFETY: the connection is open.
        match unsafe { tenure_load_schema(self.get_raw()) } {
            ffi::SQLITE_OK => Ok(()),
            code => Err(map_error(code, "cannot load the changed schema")),
        }
    }

    /// Returns the trees of the main database that the running statements use, unless some are unknown.
    pub fn list_running_trees(&self) -> Option<Vec<TreeId>> {
        // SAFETY: the connection is open.
        collect_trees(|trees| unsafe { tenure_list_running_trees(self.get_raw(), trees) })
    }

    pub fn is_read_committed(&self) -> bool {
        (self.get_tree_hook()).with_access(|access| access.is_read_committed()) == Some(true)
    }

    pub fn get_page_log_position(&self) -> PageLogPosition {
        (self
            .get_tree_hook()
            .with_access(|access| access.get_page_log_position()))
        .unwrap_or_default()
    }

    pub fn truncate_page_logs(&self, position: PageLogPosition) {
        (self.get_tree_hook()).with_access(|access| access.truncate_page_logs(position));
    }

    /// See [`TreeAccess::must_repeat_at_head`](super::TreeAccess::must_repeat_at_head).
    pub fn must_repeat_at_head(&self, error: &SqlError) -> bool {
        (self.get_tree_hook()).with_access(|access| access.must_repeat_at_head(error)) == Some(true)
    }

    /// See [`TreeAccess::try_set_snapshot_lsn`](super::TreeAccess::try_set_snapshot_lsn).
    pub fn try_set_snapshot_lsn(&self, lsn: Lsn) -> bool {
        (self.get_tree_hook()).with_access(|access| access.try_set_snapshot_lsn(lsn)) == Some(true)
    }

    /// Follows the move of buffered statements to a newer snapshot. They must end if this returns false.
    pub fn try_reload_pages(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { tenure_reload_pages(self.get_raw()) }
    }

    /// Counts the actions of foreign keys that are waiting for a trigger.
    pub fn count_running_actions(&self) -> usize {
        // SAFETY: the connection is open.
        unsafe { tenure_count_running_actions(self.get_raw()) as usize }
    }

    pub fn has_running_write(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { tenure_count_running_writes(self.get_raw()) > 0 }
    }

    /// Returns the number of writes in the transaction's buffer, unless the running statement writes pages.
    pub fn find_buffer_length(&self) -> Option<usize> {
        (self.get_tree_hook()).with_access(|access| {
            access
                .is_buffered()
                .then(|| access.get_buffer().borrow().len())
        })?
    }
}

fn convert_code(code: c_int) -> Result<(), SqlError> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(map_error(
            code,
            "cannot begin or end the subtransaction of an exception block",
        )),
    }
}
