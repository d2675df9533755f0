//! Cursors. `OPEN` reads all rows of the query, and a cursor ends with its call.
//!
//! PostgreSQL computes a row only when it is fetched. So an error after the first row waits for the fetch that reaches it.

use std::sync::Arc;

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::procedural::{RowSet, RowShape};

use super::{Frame, Result, fail};
use crate::Host;
use crate::program::{CursorOpening, FetchPosition, Query, Target};

/// In a function, PostgreSQL's `FOR` loop fetches this many rows first, and then that many at a time.
const FIRST_BATCH_SIZE: usize = 10;
const LATER_BATCH_SIZE: usize = 50;

pub(super) struct CursorRows {
    pub shape: Arc<RowShape>,
    pub rows: RowSet,
    /// Takes the place of the row after the last.
    pub error: Option<SqlError>,
}

pub(super) struct OpenCursor {
    pub slot: usize,
    result: CursorRows,
    /// The number of the current row, from 1. It is 0 before the first.
    position: i64,
}

impl<H: Host> Frame<'_, H> {
    pub(super) fn read_rows(&mut self, query: &Query) -> Result<CursorRows> {
        let (shape, result) = self.try_read_rows(query)?;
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
        Ok(CursorRows { shape, rows, error })
    }

    /// Returns how many rows of `result` reach the body of a `FOR` loop. An error discards the rest of its batch.
    pub(super) fn count_loop_rows(&self, result: &CursorRows) -> usize {
        let (row_count, is_block) = (result.rows.len(), self.compiled.routine.oid == 0);
        if result.error.is_none() || is_block || self.definition.is_procedure {
            return row_count;
        }
        (row_count.checked_sub(FIRST_BATCH_SIZE))
            .map_or(0, |later_count| row_count - later_count % LATER_BATCH_SIZE)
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

    /// Returns whether the cursor has a row at `position`.
    pub(super) fn fetch_row(
        &mut self,
        slot: usize,
        position: &FetchPosition,
        targets: &[Target],
    ) -> Result<bool> {
        let number = match position {
            FetchPosition::Absolute(sql) | FetchPosition::Relative(sql) => {
                self.evaluate_integer(sql, "relative or absolute cursor position")?
            }
            FetchPosition::Next => 1,
        };
        let index = self.find_cursor_index(slot)?;
        let cursor = &mut self.cursors[index];
        let end = cursor.result.rows.len() as i64 + 1;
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
            .and_then(|it| cursor.result.rows.get(it))
            .cloned();
        let (shape, is_found) = (cursor.result.shape.clone(), row.is_some());
        self.assign_row(targets, &shape, row).map(|()| is_found)
    }

    pub(super) fn close_cursor(&mut self, slot: usize) -> Result<()> {
        self.cursors.remove(self.find_cursor_index(slot)?);
        Ok(())
    }
}
