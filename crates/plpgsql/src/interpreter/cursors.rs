//! Cursors. `OPEN` reads all rows of the query, and a cursor ends with its call.
//!
//! PostgreSQL computes a row only when it is fetched. So an error after the first row waits for the fetch that reaches it,
//! and so does the lock on a row.

use std::sync::Arc;

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::procedural::{RowSet, RowShape};

use super::queries::RowDemand;
use super::{Frame, Result, fail};
use crate::Host;
use crate::program::{CursorOpening, FetchPosition, Query, Target};

/// In a function, PostgreSQL's `FOR` loop fetches this many rows first, and then that many at a time.
const FIRST_BATCH_SIZE: usize = 10;
const LATER_BATCH_SIZE: usize = 50;

pub(super) struct CursorRows<H: Host> {
    pub shape: Arc<RowShape>,
    pub rows: RowSet,
    /// Takes the place of the row after the last.
    error: Option<SqlError>,
    locks: Option<LockProgress<H>>,
}

struct LockProgress<H: Host> {
    locks: H::CursorLocks,
    checked_count: usize,
    /// Those of the checked rows that the cursor does not omit.
    locked_indexes: Vec<usize>,
}

impl<H: Host> CursorRows<H> {
    /// Locks rows until it has `min_count` or no more, and returns how many it has.
    fn lock_rows(&mut self, host: &mut H, min_count: usize) -> Result<usize> {
        let Some(progress) = &mut self.locks else {
            return Ok(self.rows.len());
        };
        while progress.locked_indexes.len() < min_count && progress.checked_count < self.rows.len()
        {
            if host.lock_cursor_row(&progress.locks, progress.checked_count)? {
                progress.locked_indexes.push(progress.checked_count);
            }
            progress.checked_count += 1;
        }
        Ok(progress.locked_indexes.len())
    }

    /// Returns the index in `rows` of the cursor's row that follows `position` others.
    fn find_index(&self, position: usize) -> Option<usize> {
        match &self.locks {
            Some(progress) => progress.locked_indexes.get(position).copied(),
            None => (position < self.rows.len()).then_some(position),
        }
    }
}

pub(super) struct OpenCursor<H: Host> {
    pub slot: usize,
    result: CursorRows<H>,
    /// The number of the current row, from 1. It is 0 before the first.
    position: i64,
}

impl<H: Host> Frame<'_, H> {
    pub(super) fn read_rows(&mut self, query: &Query) -> Result<CursorRows<H>> {
        let outcome = self.try_read_rows(query, RowDemand::Cursor);
        let locks = self.host.take_cursor_locks().map(|locks| LockProgress {
            locks,
            checked_count: 0,
            locked_indexes: Vec::new(),
        });
        let (shape, result) = outcome?;
        let (rows, error) = match result {
            Ok(result) => (result.rows, None),
            Err(failure)
                if failure.rows.is_empty()
                    || failure.may_have_written
                    || failure.error.get_origin() != ErrorOrigin::Program =>
            {
                return Err(failure.error);
            }
            Err(failure) => (failure.rows, Some(failure.error)),
        };
        Ok(CursorRows {
            shape,
            rows,
            error,
            locks,
        })
    }

    /// Returns the index of the row that a `FOR` loop gets after `position` others. An error discards the rest of its batch.
    pub(super) fn find_loop_row(
        &mut self,
        result: &mut CursorRows<H>,
        position: usize,
    ) -> Result<Option<usize>> {
        // PostgreSQL fetches single rows only where the routine could commit.
        let batch_end = match position.checked_sub(FIRST_BATCH_SIZE) {
            _ if self.could_commit() => position + 1,
            None => FIRST_BATCH_SIZE,
            Some(later_count) => position + LATER_BATCH_SIZE - later_count % LATER_BATCH_SIZE,
        };
        let row_count = result.lock_rows(self.host, batch_end)?;
        match &result.error {
            Some(error) if row_count < batch_end => Err(error.clone()),
            _ => Ok(result.find_index(position)),
        }
    }

    pub(super) fn open_cursor(&mut self, opening: &CursorOpening) -> Result<()> {
        let variable = &self.compiled.program.variables[opening.slot];
        if self.find_cursor_index(opening.slot).is_ok() {
            return fail(
                SqlState::DUPLICATE_CURSOR,
                format!("cursor \"{}\" already in use", variable.name),
            );
        }
        let definition = variable
            .cursor
            .as_ref()
            .expect("the parser has checked the variable");
        for (slot, argument) in definition.parameter_slots.iter().zip(&opening.arguments) {
            let datum = self.evaluate_expression(argument)?;
            self.assign_slot(*slot, datum)?;
        }
        let query = opening.query.as_ref().or(definition.query.as_ref());
        let result = self.read_rows(query.expect("the parser has required a query"))?;
        self.cursors.push(OpenCursor {
            slot: opening.slot,
            result,
            position: 0,
        });
        Ok(())
    }

    fn find_cursor_index(&self, slot: usize) -> Result<usize> {
        let name = &self.compiled.program.variables[slot].name;
        (self.cursors.iter().position(|it| it.slot == slot)).map_or_else(
            || {
                fail(
                    SqlState::INVALID_CURSOR_NAME,
                    format!("cursor \"{name}\" does not exist"),
                )
            },
            Ok,
        )
    }

    /// Returns how many rows the cursor has passed or reached.
    pub(super) fn fetch_row(
        &mut self,
        slot: usize,
        position: &FetchPosition,
        targets: &[Target],
    ) -> Result<u64> {
        const SUBJECT: &str = "relative or absolute cursor position";
        const ALL_ROWS_COUNT: i64 = i64::MAX / 2;
        let number = match position {
            FetchPosition::Absolute(sql) | FetchPosition::Relative(sql) => {
                self.evaluate_integer(sql, SUBJECT)?
            }
            FetchPosition::Rows { count, is_backward } => {
                let count = match count {
                    Some(sql) => self.evaluate_integer(sql, SUBJECT)?,
                    None => ALL_ROWS_COUNT,
                };
                if *is_backward { -count } else { count }
            }
            FetchPosition::Next => 1,
        };
        let index = self.find_cursor_index(slot)?;
        let cursor = &mut self.cursors[index];
        let min_count = match position {
            FetchPosition::Absolute(_) => usize::try_from(number).unwrap_or(usize::MAX),
            _ => usize::try_from(cursor.position + number).unwrap_or(0),
        };
        let end = cursor.result.lock_rows(self.host, min_count)? as i64 + 1;
        let origin = match position {
            FetchPosition::Absolute(_) if number < 0 => end,
            FetchPosition::Absolute(_) => 0,
            _ => cursor.position,
        };
        if let Some(error) = &cursor.result.error
            && origin.max(origin + number) >= end
        {
            return Err(error.clone());
        }
        cursor.position = (origin + number).clamp(0, end);
        let row = usize::try_from(cursor.position - 1)
            .ok()
            .and_then(|it| cursor.result.rows.get(cursor.result.find_index(it)?))
            .cloned();
        let row_count = match position {
            // The positions 0 and `end` have no row.
            FetchPosition::Rows { .. } if cursor.position != origin => {
                cursor.position.abs_diff(origin) - u64::from(row.is_none())
            }
            _ => row.is_some().into(),
        };
        let shape = cursor.result.shape.clone();
        self.assign_row(targets, &shape, row).map(|()| row_count)
    }

    pub(super) fn close_cursor(&mut self, slot: usize) -> Result<()> {
        self.cursors.remove(self.find_cursor_index(slot)?);
        Ok(())
    }
}
