//! Keeps a session's `changes()`, `total_changes()` and `last_insert_rowid()` apart from those of its connection.

use crate::sqlite::Handle;
use crate::task::Task;

/// Runs a write with the session's `last_insert_rowid()`, and updates the session's counters.
pub fn count_changes<T>(
    handle: &Handle,
    task: &Task,
    is_row_change: bool,
    write: impl FnOnce() -> T,
) -> T {
    let mut state = task.environment.state.get();
    handle.set_last_insert_rowid(state.last_insert_rowid);
    let previous_total = handle.get_total_change_count();
    let result = write();
    let added_count = handle.get_total_change_count().wrapping_sub(previous_total);
    state.last_insert_rowid = handle.get_last_insert_rowid();
    state.total_change_count = state.total_change_count.wrapping_add(added_count);
    if is_row_change {
        // A statement that fails before it starts leaves another session's count in SQLite.
        state.change_count = handle.get_change_count().min(added_count);
    }
    task.environment.state.set(state);
    result
}
