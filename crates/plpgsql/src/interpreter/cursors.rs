//! Cursors. `OPEN` reads the tables of the query, and a cursor ends with its call.
//!
//! PostgreSQL computes a row only when it is fetched. So an error after the first row waits for the fetch that reaches it,
//! and so do the lock on a row and the volatile calls for it.

use std::sync::Arc;

use tenure_protocol::statement::CursorId;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::Value;
use tenure_sql::routines::{FetchedCalls, RowSet, RowShape};
use tenure_sql::schema::Row;

use super::cursor_calls::CursorCalls;
use super::queries::{RowDemand, check_columns, run_plan};
use super::{Frame, Result, fail};
use crate::cache::PreparedSql;
use crate::program::{CursorOpening, FetchPosition, Query, Target};
use crate::{Host, RunOptions};

/// In a function, PostgreSQL's `FOR` loop fetches this many rows first, and then that many at a time.
const FIRST_BATCH_SIZE: usize = 10;
const LATER_BATCH_SIZE: usize = 50;

pub(super) struct CursorRows<H: Host> {
    pub shape: Arc<RowShape>,
    /// The result, or else the input of `calls`.
    rows: RowSet,
    /// Takes the place of the row after the last.
    error: Option<SqlError>,
    locks: Option<LockProgress<H>>,
    calls: Option<Box<CursorCalls<H>>>,
    /// Present if the query has written for `rows`: its id, and how many of those have been requested.
    writes: Option<(CursorId, usize)>,
}

struct LockProgress<H: Host> {
    locks: H::CursorLocks,
    checked_count: usize,
    /// The indexes of the checked rows that the cursor does not omit.
    locked_indexes: Vec<usize>,
}

impl<H: Host> LockProgress<H> {
    /// Locks the cursor's `row_count` rows until it has `min_count` or no more, and returns how many it has.
    fn lock_rows(&mut self, host: &mut H, min_count: usize, row_count: usize) -> Result<usize> {
        while self.locked_indexes.len() < min_count && self.checked_count < row_count {
            if host.lock_cursor_row(&self.locks, self.checked_count)? {
                self.locked_indexes.push(self.checked_count);
            }
            self.checked_count += 1;
        }
        Ok(self.locked_indexes.len())
    }
}

impl<H: Host> CursorRows<H> {
    /// Returns the index in the result of the cursor's row that follows `position` others.
    fn find_index(&self, position: usize) -> Option<usize> {
        match (&self.calls, &self.locks) {
            (Some(calls), _) => (position < calls.result.len()).then_some(position),
            (None, Some(progress)) => progress.locked_indexes.get(position).copied(),
            (None, None) => (position < self.rows.len()).then_some(position),
        }
    }

    fn get_result(&mut self) -> &mut RowSet {
        (self.calls.as_mut()).map_or(&mut self.rows, |it| &mut it.result)
    }

    pub fn take_row(&mut self, index: usize) -> Option<Row> {
        self.get_result().take_row(index)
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
        let (prepared, arguments) = self.prepare_query(query, true)?;
        let mut parameters = RowSet::default();
        let values = self.read_parameters(&prepared.statement, &self.slots, arguments.as_ref())?;
        let values = values.into_iter().map(Value::into_owned).collect();
        parameters.push_row(values, self.environment)?;
        if let Some(divided) = &prepared.divided {
            let max_size = FetchedCalls::MAX_INPUT_SIZE;
            let mut input =
                self.run_cursor_plan(&prepared, Some(&divided.input), &parameters[0], max_size)?;
            if input.rows.get_size() <= max_size {
                input.calls =
                    Some(CursorCalls::new(&prepared, divided, parameters, &input.rows).into());
                return Ok(input);
            }
        }
        self.run_cursor_plan(
            &prepared,
            prepared.plan.as_ref(),
            &parameters[0],
            usize::MAX,
        )
    }

    /// Runs `plan`, which belongs to `prepared`, until its rows exceed `max_size` bytes.
    fn run_cursor_plan(
        &mut self,
        prepared: &PreparedSql<H::Plan>,
        plan: Option<&H::Plan>,
        parameters: &[Value<'_>],
        max_size: usize,
    ) -> Result<CursorRows<H>> {
        let caller = self.describe_caller(Some(prepared.text.clone()), false);
        let options = RunOptions {
            max_size,
            opens_cursor: true,
            ..self.create_run_options(RowDemand::All)
        };
        let result = plan.map_or(Ok(Default::default()), |plan| {
            run_plan(self.host, caller, plan, (parameters, None), options)
        });
        let locks = self.host.take_cursor_locks().map(|locks| LockProgress {
            locks,
            checked_count: 0,
            locked_indexes: Vec::new(),
        });
        let (rows, error, required_count) = match result {
            Ok(result) => (result.rows, None, result.required_count),
            Err(failure)
                if failure.rows.is_empty()
                    || failure.may_have_written
                    || !matches!(
                        failure.error.get_origin(),
                        ErrorOrigin::Program | ErrorOrigin::DateOrder
                    ) =>
            {
                return Err(failure.error);
            }
            Err(failure) => (failure.rows, Some(failure.error), 0),
        };
        check_columns(&prepared.statement)?;
        Ok(CursorRows {
            shape: prepared.statement.result.clone(),
            rows,
            error,
            locks,
            calls: None,
            writes: (required_count > 0)
                .then(|| (self.host.add_unfetched_writes(required_count), 0)),
        })
    }

    /// Computes and locks rows until `result` has `min_count` or no more, and returns how many it has.
    fn request_rows(&mut self, result: &mut CursorRows<H>, min_count: usize) -> Result<usize> {
        if let Some(calls) = &mut result.calls {
            while let Some(batch) = calls.take_batch(&result.rows, min_count, self.environment)? {
                if let Some(locks) = &mut result.locks {
                    locks.lock_rows(self.host, calls.get_input_index(), result.rows.len())?;
                }
                self.make_cursor_calls(calls, batch)?;
            }
            return Ok(calls.result.len());
        }
        let row_count = match &mut result.locks {
            Some(locks) => locks.lock_rows(self.host, min_count, result.rows.len())?,
            None => result.rows.len(),
        };
        if let Some((cursor, requested_count)) = &mut result.writes {
            let count = match &result.locks {
                _ if row_count < min_count => usize::MAX,
                Some(progress) => progress.checked_count,
                None => min_count,
            };
            (self.host).record_fetch(*cursor, count.saturating_sub(*requested_count) as u64);
            *requested_count = count.max(*requested_count);
        }
        Ok(row_count)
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
        let row_count = self.request_rows(result, batch_end)?;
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
        let mut cursor = self.cursors.swap_remove(index);
        let min_count = match position {
            FetchPosition::Absolute(_) => usize::try_from(number).unwrap_or(usize::MAX),
            _ => usize::try_from(cursor.position + number).unwrap_or(0),
        };
        let row_count = self.request_rows(&mut cursor.result, min_count);
        self.cursors.push(cursor);
        let end = row_count? as i64 + 1;
        let cursor = self.cursors.last_mut().expect("it has just been added");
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
            .and_then(|it| cursor.result.find_index(it))
            .and_then(|it| cursor.result.get_result().get(it).cloned());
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
