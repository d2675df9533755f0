//! Makes the volatile calls of a cursor's query for the rows of each fetch.

use std::rc::Rc;

use tenure_protocol::SqlState;
use tenure_sql::Environment;
use tenure_sql::routines::{InputPosition, RowSet};

use super::queries::{RowDemand, run_plan};
use super::{Frame, Result, fail};
use crate::cache::PreparedSql;
use crate::{DividedQuery, Host};

pub(super) struct CursorCalls<H: Host> {
    plan: Rc<H::Plan>,
    /// The one in which `plan` was compiled.
    schema_version: u64,
    text: Rc<str>,
    /// One row, with the values at the cursor's `OPEN`.
    parameters: RowSet,
    position: InputPosition,
    /// The rows that the calls have produced so far.
    pub result: RowSet,
    /// A batch has started and not succeeded.
    has_failed: bool,
}

impl<H: Host> CursorCalls<H> {
    pub fn new(
        prepared: &PreparedSql<H::Plan>,
        divided: &DividedQuery<H::Plan>,
        parameters: RowSet,
        input: &RowSet,
    ) -> Self {
        Self {
            plan: divided.output.clone(),
            schema_version: prepared.schema_version,
            text: prepared.text.clone(),
            parameters,
            position: divided.calls.get_initial_position(input),
            result: RowSet::default(),
            has_failed: false,
        }
    }

    /// Returns how many rows of the input it has taken.
    pub fn get_input_index(&self) -> usize {
        self.position.next_index
    }

    /// Returns the next rows of `input`, unless it has no more or the result has `min_count`.
    pub fn take_batch(
        &mut self,
        input: &RowSet,
        min_count: usize,
        environment: &dyn Environment,
    ) -> Result<Option<RowSet>> {
        if self.has_failed {
            let message = "a cursor cannot be run after one of its fetches has failed";
            return fail(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        let missing_count = min_count.saturating_sub(self.result.len()) as u64;
        let batch = self.position.take_rows(input, missing_count, environment)?;
        self.has_failed = !batch.is_empty();
        Ok(self.has_failed.then_some(batch))
    }
}

impl<H: Host> Frame<'_, H> {
    /// `batch` is the result of [`CursorCalls::take_batch`].
    pub(super) fn make_cursor_calls(
        &mut self,
        calls: &mut CursorCalls<H>,
        batch: RowSet,
    ) -> Result<()> {
        let schema_version = self.host.get_schema_version();
        if calls.schema_version != schema_version {
            calls.plan = self.host.recompile_plan(&calls.plan)?.into();
            calls.schema_version = schema_version;
        }
        let caller = self.describe_caller(Some(calls.text.clone()), false);
        let options = self.create_run_options(RowDemand::All);
        let inputs = (&calls.parameters[0][..], Some(batch));
        let mut output =
            run_plan(self.host, caller, &calls.plan, inputs, options).map_err(|it| it.error)?;
        if calls.position.accept_output(output.row_count) {
            for row in (0..).map_while(|index| output.rows.take_row(index)) {
                calls.result.push_row(row, self.environment)?;
            }
        }
        calls.has_failed = false;
        Ok(())
    }
}
