//! Keeps the writes of a query's functions from committing if PostgreSQL would not have made them.
//!
//! A query that is not [divided](tenure_sql::routines::FetchedCalls) runs to its end at once. Its cursor must then be
//! fetched as far as the last row for which it has written.

use tenure_protocol::SqlError;
use tenure_protocol::statement::CursorId;
use tenure_sql::routines::{CallTiming, create_unsupported_error};

use crate::task::with_current_task;

/// Finds the last rows of a running query for which its calls have had an effect. Runs on a coroutine.
pub struct WriteTracker {
    writes: EffectCounter,
    next_values: EffectCounter,
}

struct EffectCounter {
    count: u64,
    /// From 1. The end of the result counts as a row.
    last_row_number: u64,
}

/// Returns the numbers of writes and of calls of `nextval`.
fn count_nested_effects() -> [u64; 2] {
    let counts = with_current_task(|task| {
        let (record, actions) = (
            task.environment.nested.borrow(),
            task.environment.channel_actions.borrow(),
        );
        let action_count = actions.as_ref().map_or(0, |it| it.len() as u64);
        [
            record.write_count + record.assignment_count + action_count,
            record.next_value_count,
        ]
    });
    counts.unwrap_or_default()
}

impl EffectCounter {
    fn get_required_count(&self, timing: CallTiming, row_count: u64) -> u64 {
        match (self.last_row_number, timing) {
            (0, _) => 0,
            (_, CallTiming::FirstRow) => 1,
            (row_number, CallTiming::SameRow) => row_number,
            (row_number, CallTiming::LaterRow) => row_number.max(row_count),
        }
    }
}

impl WriteTracker {
    pub fn start() -> Self {
        let [writes, next_values] = count_nested_effects().map(|count| EffectCounter {
            count,
            last_row_number: 0,
        });
        Self {
            writes,
            next_values,
        }
    }

    /// Follows the step of the query that has produced the row `row_number`, or has reached its end there.
    pub fn record_step(&mut self, row_number: u64) {
        for (counter, count) in [&mut self.writes, &mut self.next_values]
            .into_iter()
            .zip(count_nested_effects())
        {
            if std::mem::replace(&mut counter.count, count) != count {
                counter.last_row_number = row_number;
            }
        }
    }

    /// Follows a result of `row_count` rows, of which the first fetch requests `requested_count`. Returns how many a cursor
    /// must request until PostgreSQL too has made all its writes.
    ///
    /// The values that `nextval` has given for later rows are at worst a gap, but `currval` must not show them.
    pub fn finish(self, timing: CallTiming, row_count: u64, requested_count: u64) -> u64 {
        if self.next_values.get_required_count(timing, row_count) > requested_count {
            with_current_task(|task| {
                let mut statement = task.environment.sequences.borrow_mut();
                (statement.iter_mut()).for_each(|it| {
                    it.forget_current_values(&mut task.context.sequences.borrow_mut())
                });
            });
        }
        self.writes.get_required_count(timing, row_count)
    }
}

/// The cursors that have written for rows which they have not returned, each with the number of rows that it must still
/// request. [`CursorId::UNUSED`] stands for one whose writes no fetch can justify.
#[derive(Clone, Default)]
pub struct UnfetchedWrites(Vec<(CursorId, u64)>);

impl UnfetchedWrites {
    /// More than can be open at a time, so the others have been closed.
    const MAX_CURSOR_COUNT: usize = 1024;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_cursor(&mut self, id: CursorId, required_count: u64) {
        let replaced_cursors = self.0.iter_mut().filter(|it| it.0 == id);
        replaced_cursors.for_each(|it| it.0 = CursorId::UNUSED);
        if self.0.len() == Self::MAX_CURSOR_COUNT {
            self.0 = vec![(CursorId::UNUSED, 1)];
        }
        self.0.push((id, required_count));
    }

    pub fn record_fetch(&mut self, id: CursorId, requested_count: u64) {
        self.0.retain_mut(|(cursor, required_count)| {
            if *cursor == id {
                *required_count = required_count.saturating_sub(requested_count);
            }
            *required_count > 0
        });
    }

    /// In PostgreSQL, this rollback also undoes the writes of the rows that have been fetched since `saved`.
    pub fn roll_back_to(&mut self, saved: &Self) {
        let restore_cursor = |cursor: &(CursorId, u64)| match self.0.contains(cursor) {
            true => *cursor,
            false => (CursorId::UNUSED, 1),
        };
        self.0 = saved.0.iter().map(restore_cursor).collect();
    }

    /// Precedes the end of the transaction or statement to which the cursors belong.
    pub fn check_empty(&self) -> Result<(), SqlError> {
        if self.is_empty() {
            return Ok(());
        }
        Err(create_unsupported_error(
            "keeping the writes of a cursor that has called a function for rows which were not fetched, or whose fetch was rolled back,",
            "Fetch all its rows, give the query a LIMIT, or move the call to the select list.",
        ))
    }
}
