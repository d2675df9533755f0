//! Applies the locking clause of a routine's cursor to each row at its fetch.
//!
//! The query runs to its end when the cursor opens. Meanwhile its clause only collects keys, unless a limit or an outer
//! query depends on which rows pass.

use tenure_protocol::Lsn;

use super::{NestedRunner, Result};
use crate::clause_state::ClauseState;
use crate::request::portal_locks::create_omission_error;
use crate::sqlite::WritePosition;
use crate::transaction::get_clause_mode;

pub struct CursorLocks {
    state: Box<ClauseState>,
    position: WritePosition,
    /// That of the query's snapshot.
    lsn: Lsn,
}

impl NestedRunner<'_> {
    /// Follows the query that has filled `state`, and started at `lsn`.
    pub(super) fn create_cursor_locks(
        &self,
        state: Box<ClauseState>,
        lsn: Lsn,
    ) -> Option<CursorLocks> {
        let tables = state.result_locks.iter().flatten().map(|row| row.table);
        let position = self.connection.handle.track_writes(tables.collect())?;
        Some(CursorLocks {
            state,
            position,
            lsn,
        })
    }

    /// Returns false if the cursor must omit the row at `index` of its result.
    pub(super) fn lock_fetched_row(&mut self, cursor: &CursorLocks, index: usize) -> Result<bool> {
        let (handle, state) = (self.connection.handle.clone(), &cursor.state);
        let (locks, session) = (self.context.get_locks(), self.context.session);
        let lock_position = locks.get_position(session);
        for row in &state.result_locks[index] {
            match (
                handle.has_tracked_write(cursor.position, row.table, &row.key)?,
                state.defers_locks,
            ) {
                (true, true) => return Ok(false),
                (true, false) => return Err(create_omission_error()),
                (false, true) if !handle.lock_deferred_row(&state.clauses[0], row)? => {
                    return Ok(false);
                }
                (false, true) => {}
                (false, false) => continue,
            }
            // The lock has found only a change after the newest snapshot of the routine.
            let mode = get_clause_mode(row.lock.strength);
            if self.prerequisite.is_none()
                && cursor.lsn < self.connection.view.get_lsn()
                && (locks.commits.borrow()).is_stale(row.table, &row.key, mode, cursor.lsn)
            {
                self.repeat_at_newer_snapshot();
            }
        }
        self.check_snapshot_after_locks(lock_position)
            .map(|()| true)
    }
}
