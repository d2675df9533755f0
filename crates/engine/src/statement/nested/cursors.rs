//! Applies the locking clause of a routine's cursor to each row at its fetch.
//!
//! The query runs to its end when the cursor opens. Meanwhile its clause only collects keys, unless a limit or an outer
//! query depends on which rows `SKIP LOCKED` passes.

use std::rc::Rc;

use tenure_protocol::Lsn;

use super::{NestedRunner, Result};
use crate::cursor::row_locks::create_omission_error;
use crate::row_state::clause_state::{ClauseState, CursorKeys};
use crate::sqlite::{Tracker, WritePosition};
use crate::transaction::get_clause_mode;

pub struct CursorLocks {
    state: Box<ClauseState>,
    keys: Rc<CursorKeys>,
    position: WritePosition,
    /// For each table of the first clause that is a temp table.
    temp_trackers: Vec<Option<Tracker>>,
    /// The LSN of the query's snapshot.
    lsn: Lsn,
}

impl NestedRunner<'_> {
    /// Follows the query that has filled `state`, and started at `lsn`.
    pub(super) fn create_cursor_locks(
        &mut self,
        mut state: Box<ClauseState>,
        lsn: Lsn,
    ) -> Result<Option<CursorLocks>> {
        let (handle, row_count) = (self.connection.handle.clone(), state.result_locks.len());
        if state.defers_locks && state.locked_rows.as_ref().is_some_and(|it| !it.is_empty()) {
            state.finish_result_row();
        } else if row_count == 0 {
            return Ok(None);
        }
        let keys = Rc::new(CursorKeys::new(std::mem::take(&mut state.result_locks)));
        let Some(position) = handle.track_writes(Rc::downgrade(&keys)) else {
            return Ok(None);
        };
        let temp_trackers = (state.clauses[0].tables.iter()).map(|it| {
            it.is_temp
                .then(|| Tracker::start_for_cursor(&handle, &it.name))
                .transpose()
        });
        let cursor = CursorLocks {
            temp_trackers: temp_trackers.collect::<Result<_>>()?,
            state,
            keys,
            position,
            lsn,
        };
        // These have passed the clause after the last row of the result, so no fetch would lock them.
        if cursor.keys.rows.len() > row_count {
            self.lock_rows_at(&cursor, row_count)?;
        }
        Ok(Some(cursor))
    }

    /// Returns false if the cursor must omit the row at `index` of its result.
    pub(super) fn lock_fetched_row(&mut self, cursor: &CursorLocks, index: usize) -> Result<bool> {
        cursor.keys.checked_count.set(index + 1);
        let keys = &cursor.state.temp_keys;
        let is_changed = (keys[keys.partition_point(|it| it.0 < index)..].iter())
            .take_while(|it| it.0 == index)
            .any(|(_, table_index, (_, key))| {
                (cursor.temp_trackers[*table_index].as_ref())
                    .is_some_and(|it| it.get_rows().has_changed_row(key))
            });
        match is_changed {
            true => omit_row(&cursor.state),
            false => self.lock_rows_at(cursor, index),
        }
    }

    fn lock_rows_at(&mut self, cursor: &CursorLocks, index: usize) -> Result<bool> {
        let (handle, state) = (self.connection.handle.clone(), &cursor.state);
        let (locks, session) = (self.context.get_locks(), self.context.session);
        let lock_position = locks.get_position(session);
        for row in &cursor.keys.rows[index] {
            if handle.has_tracked_write(cursor.position, row.table, &row.key)? {
                return omit_row(state);
            } else if !state.defers_locks {
                continue;
            } else if !handle.lock_deferred_row(&state.clauses[0], row)? {
                return omit_row(state);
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

/// Fails if the other rows of the result depend on the omitted one.
fn omit_row(state: &ClauseState) -> Result<bool> {
    match state.defers_locks && state.can_omit_row() {
        true => Ok(false),
        false => Err(create_omission_error()),
    }
}
